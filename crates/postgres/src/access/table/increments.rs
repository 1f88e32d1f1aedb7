//! Runs `UPDATE ... SET n = n + expression` on one primary key as an increment, in a speculation.
//!
//! The executor runs unchanged on a cached version whose counters may be outdated. That is equivalent to running on the
//! newest version if each counter is used only in its own addition and in comparisons with a bound, and the sum stays
//! within those bounds. Any other column that the statement uses is an ordinary validated read.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use pgrx::pg_sys::{self, ItemPointerData, ModifyTableState, TupleTableSlot};
use waterline_transaction::{CommandId, Row, RowRef};

use super::increment_plan::IncrementPlan;
use crate::access::relation::TableLayout;
use crate::access::slot;
use crate::pg::local::BackendLocal;
use crate::pg::{ffi, settings};
use crate::transaction::handle::{self, Handle};
use crate::transaction::{self, speculation};

/// PostgreSQL's timeouts do not cover the wait of a commit, so it takes at most this share of them.
const TIMEOUT_DIVISOR: u32 = 10;
/// For a queue that advances. A waiting increment has no snapshot, so its wait shows only once it has run again.
const MAX_LOCK_TIMEOUT: Duration = Duration::from_secs(10);

/// An UPDATE whose input is one index scan. It lives in the query's memory.
pub struct KeyedUpdate {
    node: *mut ModifyTableState,
    /// `None` until a speculation first runs the statement.
    plan: Option<Option<IncrementPlan>>,
}

/// The handle position of the last row that was read for an increment, and the statement that read it.
static LAST_READ: BackendLocal<Cell<Option<(u64, *mut KeyedUpdate)>>> = BackendLocal::new(Cell::new(None));

impl KeyedUpdate {
    pub unsafe fn create(node: *mut ModifyTableState) -> *mut Self {
        let update = pg_sys::MemoryContextAlloc((*(*node).ps.state).es_query_cxt, size_of::<Self>()).cast::<Self>();
        update.write(Self { node, plan: None });
        update
    }

    /// Returns whether it has stored a version of `key` in `slot`.
    #[inline]
    pub unsafe fn store_cached_row(&mut self, layout: &TableLayout, key: &Bytes, slot: *mut TupleTableSlot) -> bool {
        if !speculation::is_reading_cache() || !settings::are_increments_enabled() {
            return false;
        }
        let Some(plan) = self.plan.get_or_insert_with(|| {
            let _switch = ffi::ContextSwitch::new((*(*self.node).ps.state).es_query_cxt);
            IncrementPlan::analyze_update(&*self.node)
        }) else {
            return false;
        };
        let row = transaction::with(|transaction| transaction.read_for_increment(layout.id, key, plan.read_columns));
        let Some(Row { origin, row }) = row else { return false };
        let row = RowRef { key, origin, row: &row };
        let identifier = handle::create_unique_handle(layout.id, row);
        slot::store_row(slot, &layout.get_slot_codec(slot), row, identifier);
        LAST_READ.set(Some((handle::get_position(identifier), self)));
        true
    }
}

/// Returns whether the update of `old` to `new_row` was buffered as an increment. It must change no indexed column.
#[inline]
pub unsafe fn try_increment(identifier: ItemPointerData, old: &Handle, new_row: &[u8], command: CommandId) -> bool {
    let last_read = LAST_READ.take().filter(|&(position, _)| position == handle::get_position(identifier));
    let Some(changes) = last_read.and_then(|(_, update)| (*update).plan??.list_changes(&old.row, new_row)) else {
        return false;
    };
    let timeouts_ms = [pg_sys::LockTimeout, pg_sys::StatementTimeout, pg_sys::TransactionTimeout];
    let timeouts = timeouts_ms.into_iter().filter(|&timeout_ms| timeout_ms > 0);
    let timeouts = timeouts.map(|timeout_ms| Duration::from_millis(timeout_ms as u64) / TIMEOUT_DIVISOR);
    let lock_timeout = timeouts.fold(MAX_LOCK_TIMEOUT, Duration::min);
    let version = (old.table, &old.key, old.origin);
    transaction::with(|transaction| transaction.try_increment(version, new_row, changes, lock_timeout, command))
}
