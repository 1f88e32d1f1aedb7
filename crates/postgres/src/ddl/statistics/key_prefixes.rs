//! Corrects the number of distinct values of a primary key's first column, if ANALYZE read only runs of the table.
//!
//! PostgreSQL takes the runs for a uniform sample, and so assumes that the rest of the table repeats their values. Its
//! estimate of the lines of one order then grows with the history. The share of adjacent rows that differ has no such bias.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::c_void;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FormData_pg_statistic, Oid};
use waterline_types::key::skip_components;

use crate::ddl::catalog::{self, OpenRelation, get_form};
use crate::local::BackendLocal;

/// With fewer changes the values are few and frequent, which PostgreSQL estimates well.
const MIN_CHANGE_COUNT: u64 = 100;

/// The distinct values for each row, by table and column number.
static PENDING_SHARES: BackendLocal<RefCell<BTreeMap<(u32, i16), f32>>> =
    BackendLocal::new(RefCell::new(BTreeMap::new()));

#[derive(Default)]
pub struct PrefixCounter {
    /// Empty at the start of a run.
    previous_prefix: Vec<u8>,
    pair_count: u64,
    change_count: u64,
}

impl PrefixCounter {
    pub fn start_run(&mut self) {
        self.previous_prefix.clear();
    }

    pub fn add_key(&mut self, key: &[u8]) {
        let prefix = &key[..key.len() - skip_components(key, 1).map_or(0, <[u8]>::len)];
        if !self.previous_prefix.is_empty() {
            self.pair_count += 1;
            self.change_count += u64::from(self.previous_prefix != prefix);
        }
        prefix.clone_into(&mut self.previous_prefix);
    }

    /// Stores the estimate when the transaction commits, since ANALYZE has yet to write its own.
    pub fn schedule_correction(&self, table: Oid, column_position: usize) {
        if self.change_count >= MIN_CHANGE_COUNT {
            let share = self.change_count as f32 / self.pair_count as f32;
            PENDING_SHARES.borrow_mut().insert((table.to_u32(), column_position as i16 + 1), share);
        }
    }
}

/// Must follow the registration of the callback that publishes catalog changes, because later callbacks run first.
pub unsafe fn register() {
    pg_sys::RegisterXactCallback(Some(handle_transaction_event), std::ptr::null_mut());
}

#[pg_guard]
unsafe extern "C-unwind" fn handle_transaction_event(event: pg_sys::XactEvent::Type, _argument: *mut c_void) {
    for ((table, column_number), share) in PENDING_SHARES.take() {
        if event == pg_sys::XactEvent::XACT_EVENT_PRE_COMMIT {
            store_distinct_share(table.into(), column_number, share);
        }
    }
}

/// Leaves statistics alone that this transaction did not write, as when it analyzed other columns.
unsafe fn store_distinct_share(table: Oid, column_number: i16, share: f32) {
    pg_sys::CommandCounterIncrement();
    let cache = pg_sys::SysCacheIdentifier::STATRELATTINH as i32;
    let tuple = pg_sys::SearchSysCacheCopy(cache, table.into(), column_number.into(), false.into(), Datum::null());
    if !tuple.is_null() && pg_sys::TransactionIdIsCurrentTransactionId(pg_sys::HeapTupleHeaderGetXmin((*tuple).t_data))
    {
        get_form::<FormData_pg_statistic>(tuple).stadistinct = -share;
        let statistics = OpenRelation::open(catalog::STATISTIC.into(), pg_sys::RowExclusiveLock);
        pg_sys::CatalogTupleUpdate(statistics.0, &raw mut (*tuple).t_self, tuple);
        pg_sys::CommandCounterIncrement();
    }
}
