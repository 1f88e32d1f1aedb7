//! Corrects the number of distinct values of a primary key's first column, if ANALYZE read only runs of the table.
//!
//! PostgreSQL takes the runs for a uniform sample, and so assumes that the rest of the table repeats their values. Its
//! estimate of the rows for one value then grows with the table. The share of adjacent rows that differ has no such bias.

use std::cell::RefCell;
use std::collections::BTreeMap;

use pgrx::pg_sys::{self, FormData_pg_statistic, Oid};
use waterline_types::key::split_first_component;

use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::{self, OpenRelation, get_form};

/// With fewer changes the values are few and frequent, which PostgreSQL estimates well.
const MIN_CHANGE_COUNT: u64 = 100;

/// The distinct values for each row, by table and column number.
static PENDING_SHARES: BackendLocal<RefCell<BTreeMap<(u32, i16), f32>>> =
    BackendLocal::new(RefCell::new(BTreeMap::new()));

/// `AttributeOpts` of `utils/attoptcache.h`.
#[repr(C)]
struct AttributeOptions {
    varlena_header: i32,
    n_distinct: f64,
    n_distinct_inherited: f64,
}

unsafe extern "C-unwind" {
    fn get_attribute_options(table: Oid, column_number: i32) -> *const AttributeOptions;
}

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
        let prefix = split_first_component(key).map_or(key, |(prefix, _)| prefix);
        if !self.previous_prefix.is_empty() {
            self.pair_count += 1;
            self.change_count += u64::from(self.previous_prefix != prefix);
        }
        prefix.clone_into(&mut self.previous_prefix);
    }

    /// Stores the estimate when the transaction commits, since ANALYZE has yet to write its own. The column's
    /// `n_distinct` option takes precedence.
    pub unsafe fn schedule_correction(&self, table: Oid, column_position: usize) {
        let column_number = column_position as i16 + 1;
        let options = call_guarded!(get_attribute_options(table, column_number.into())).as_ref();
        if self.change_count >= MIN_CHANGE_COUNT && options.is_none_or(|options| options.n_distinct == 0.0) {
            let share = self.change_count as f32 / self.pair_count as f32;
            PENDING_SHARES.borrow_mut().insert((table.to_u32(), column_number), share);
        }
    }
}

/// Skips the statistics that this transaction did not write, as when it analyzed other columns or dropped the table.
#[inline]
pub unsafe fn store_corrections() {
    for ((table, column_number), share) in PENDING_SHARES.take() {
        pg_sys::CommandCounterIncrement();
        let cache = pg_sys::SysCacheIdentifier::STATRELATTINH as i32;
        let tuple =
            pg_sys::SearchSysCacheCopy(cache, Oid::from(table).into(), column_number.into(), false.into(), 0.into());
        if !tuple.is_null()
            && pg_sys::TransactionIdIsCurrentTransactionId(pg_sys::HeapTupleHeaderGetXmin((*tuple).t_data))
        {
            get_form::<FormData_pg_statistic>(tuple).stadistinct = -share;
            let statistics = OpenRelation::open(catalog::STATISTIC.into(), pg_sys::RowExclusiveLock);
            pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
            pg_sys::CatalogTupleUpdate(statistics.0, &raw mut (*tuple).t_self, tuple);
            pg_sys::PopActiveSnapshot();
            pg_sys::CommandCounterIncrement();
        }
    }
}

pub fn discard_corrections() {
    PENDING_SHARES.take();
}
