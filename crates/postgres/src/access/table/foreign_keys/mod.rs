//! Makes the requests of a statement's foreign key triggers in batches, instead of waiting for them row by row.
//!
//! PostgreSQL's trigger functions are wrapped. A trigger's row has a handle, and the handles after it are the rows of
//! the next triggers. The first row always goes through the original function, which checks privileges.
//!
//! Invariant: a batch locks rows only if no trigger that runs before theirs can wait for another transaction.

mod deferred;
mod deletes;
mod event_runs;
mod inserts;
mod partitions;

use std::cell::Cell;
use std::ffi::c_void;

use pgrx::pg_sys::{self, Oid, TriggerData};

pub use self::deferred::{DeferredTriggers, can_capture_triggers, capture_triggers};
pub use self::event_runs::{RowEvent, record_event};
use super::modify::ChangedColumns;
use crate::access::relation::TableLayout;
use crate::access::slot;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;
use crate::transaction::{snapshot, speculation};

/// The columns of `pg_constraint` that list the referring and the referenced columns.
const CONKEY_ATTRIBUTE: i16 = 21;
const CONFKEY_ATTRIBUTE: i16 = 22;
/// Of the handles that one batch looks through.
const MAX_BATCH_BYTES: u64 = 1024 * 1024;

static ARE_CONSTRAINTS_SET: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

/// Must run at SET CONSTRAINTS.
pub fn record_constraint_setting() {
    ARE_CONSTRAINTS_SET.set(true);
}

/// Iterates over the enabled triggers of `table` whose type has `flags` among those in `mask`.
unsafe fn iter_triggers<'a>(
    table: pg_sys::Relation,
    mask: u32,
    flags: u32,
) -> impl Iterator<Item = &'a pg_sys::Trigger> {
    ffi::get_triggers(table).iter().filter(move |trigger| {
        trigger.tgtype as u32 & mask == flags && trigger.tgenabled as u8 != pg_sys::TRIGGER_DISABLED
    })
}

pub unsafe fn install_hooks() {
    inserts::wrap_triggers();
    deletes::wrap_triggers();
    deferred::wrap_triggers();
    pg_sys::RegisterXactCallback(Some(handle_transaction_event), std::ptr::null_mut());
    pg_sys::RegisterSubXactCallback(Some(handle_subtransaction_event), std::ptr::null_mut());
}

/// A batch relies on the locks that it took.
fn clear_batches() {
    inserts::clear_batches();
    deletes::clear_batches();
}

unsafe extern "C-unwind" fn handle_transaction_event(_event: pg_sys::XactEvent::Type, _argument: *mut c_void) {
    clear_batches();
    event_runs::clear_runs();
    ARE_CONSTRAINTS_SET.set(false);
}

unsafe extern "C-unwind" fn handle_subtransaction_event(
    event: pg_sys::SubXactEvent::Type,
    _id: pg_sys::SubTransactionId,
    _parent_id: pg_sys::SubTransactionId,
    _argument: *mut c_void,
) {
    if event == pg_sys::SubXactEvent::SUBXACT_EVENT_ABORT_SUB {
        clear_batches();
    }
}

/// Returns `None` if the call cannot use a batch. Under a transaction's snapshot, a trigger must also compare the newest
/// rows with that snapshot.
unsafe fn get_batchable_trigger<'a>(call: pg_sys::FunctionCallInfo) -> Option<&'a TriggerData> {
    (*call).context.as_ref().filter(|node| node.type_ == pg_sys::NodeTag::T_TriggerData)?;
    let trigger = &*(*call).context.cast::<TriggerData>();
    slot::as_row_slot(trigger.tg_trigslot)?;
    (!snapshot::uses_transaction_snapshot() && !speculation::is_reading_cache()).then_some(trigger)
}

/// Iterates over the first 64 foreign keys of `table`, each with its bit in a set of references and its referring columns.
unsafe fn iter_references(
    table: pg_sys::Relation,
    layout: &TableLayout,
) -> impl Iterator<Item = (u64, &(Oid, Vec<usize>))> {
    let references = layout.references.get_or_init(|| {
        let checks =
            ffi::get_triggers(table).iter().filter(|trigger| trigger.tgfoid.to_u32() == pg_sys::F_RI_FKEY_CHECK_UPD);
        let list_columns = |constraint| read_column_pairs(constraint).into_iter().map(|pair| pair.0).collect();
        checks.map(|trigger| (trigger.tgconstraint, list_columns(trigger.tgconstraint))).collect()
    });
    (0..u64::BITS).map(|index| 1 << index).zip(references)
}

/// Returns the set of the foreign keys that have one of `changes` among their referring columns.
#[inline]
pub unsafe fn find_changed_references(table: pg_sys::Relation, layout: &TableLayout, changes: &ChangedColumns) -> u64 {
    iter_references(table, layout)
        .filter(|(_, (_, positions))| changes.contains_any(positions))
        .map(|(bit, _)| bit)
        .sum()
}

/// Returns the positions of each referring column and of the column that it refers to.
unsafe fn read_column_pairs(constraint: Oid) -> Vec<(usize, usize)> {
    let cache = pg_sys::SysCacheIdentifier::CONSTROID as i32;
    let tuple = pg_sys::SearchSysCache1(cache, constraint.into());
    let [positions, parent_positions] = [CONKEY_ATTRIBUTE, CONFKEY_ATTRIBUTE].map(|attribute| {
        ffi::with_array_elements(pg_sys::SysCacheGetAttrNotNull(cache, tuple, attribute), |_, numbers| {
            numbers.flatten().map(|number| number.value() as i16 as usize - 1).collect::<Vec<_>>()
        })
    });
    pg_sys::ReleaseSysCache(tuple);
    positions.into_iter().zip(parent_positions).collect()
}
