//! Reports duplicate keys as PostgreSQL's btree does. Storage may find one long after the insert, so the indexed
//! values are computed again from the buffered row or, if that could call a user's function, described in advance.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ffi::{CStr, c_int, c_void};

use bytes::Bytes;
use pgrx::pg_sys::{self, Oid, Relation};
use waterline_ipc::block_on;
use waterline_transaction::{CommandId, MAX_PENDING_CHECK_COUNT, Origin, RowRef, Violation};
use waterline_types::{ErrorKind, TableId};

use super::layout::{Evaluator, IndexLayout};
use crate::access::{executor, relation, sequence, slot};
use crate::ddl;
use crate::pg::error::{Report, raise_error};
use crate::pg::ffi::{self, Datums};
use crate::pg::local::BackendLocal;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::{self, handle, snapshot};

unsafe extern "C-unwind" {
    fn CopyFromErrorCallback(state: *mut c_void);
}

/// The user and security context of the inserts that are not checked yet. A duplicate can be found while another user is
/// current, as in a foreign key check, but its report may show only the values that the inserting user may see.
static INSERTING_USER: BackendLocal<Cell<(Oid, c_int)>> = BackendLocal::new(Cell::new((Oid::INVALID, 0)));

/// A key, with the result of `describe_values`.
type DescribedKey = (Violation, Option<String>);

/// The newest keys of unique indexes with reverse entries.
static DESCRIPTIONS: BackendLocal<RefCell<VecDeque<DescribedKey>>> = BackendLocal::new(RefCell::new(VecDeque::new()));

/// Must be called just before `key` is inserted.
pub fn save_description(table: TableId, key: &[u8], description: Option<String>) {
    let mut descriptions = DESCRIPTIONS.borrow_mut();
    if transaction::with_active(|transaction| transaction.has_pending_checks()) != Some(true) {
        descriptions.clear();
    }
    descriptions.truncate(MAX_PENDING_CHECK_COUNT);
    descriptions.push_front((Violation { table, key: Bytes::copy_from_slice(key) }, description));
}

/// Returns `(columns)=(values)`, or `None` if the user may not see the values.
pub unsafe fn describe_values(index: Relation, values: Datums) -> Option<String> {
    let text = pg_sys::BuildIndexValueDescription(index, values.values, values.null_flags);
    (!text.is_null()).then(|| CStr::from_ptr(text).to_string_lossy().into_owned())
}

unsafe fn raise_for_index(index: Relation, message: &str, detail: Option<String>) -> ! {
    let table = relation::open_relation((*(*index).rd_index).indrelid);
    let index_name = ffi::get_relation_name(index);
    let report = Report::new("23505", format!("{message} \"{}\"", index_name.to_string_lossy()))
        .with_field(pg_sys::PG_DIAG_SCHEMA_NAME, CStr::from_ptr(pg_sys::get_namespace_name(table.namespace_oid())))
        .with_field(pg_sys::PG_DIAG_TABLE_NAME, ffi::get_relation_name(table.as_ptr()))
        .with_field(pg_sys::PG_DIAG_CONSTRAINT_NAME, index_name);
    detail.into_iter().fold(report, Report::with_detail).raise()
}

pub unsafe fn raise_duplicate(index: Relation, description: Option<String>) -> ! {
    let detail = description.map(|key| format!("Key {key} already exists."));
    raise_for_index(index, "duplicate key value violates unique constraint", detail)
}

pub unsafe fn raise_duplicate_in_build(index: Relation, values: Datums) -> ! {
    let detail = describe_values(index, values)
        .map_or("Duplicate keys exist.".into(), |key| format!("Key {key} is duplicated."));
    raise_for_index(index, "could not create unique index", Some(detail))
}

unsafe fn describe_row(index: Relation, slot: *mut pg_sys::TupleTableSlot) -> Option<String> {
    Evaluator::with(index, |evaluator| evaluator.with_values(slot, |values| describe_values(index, values))?)
}

/// Must precede the report that `key`, whose insert is not buffered, is a duplicate.
fn check_committed_duplicate(table: TableId, key: &Bytes) {
    if !crate::access::table::has_own_write_since(table, key, 0) {
        snapshot::check_concurrent_insert(table, key);
    }
}

/// Reports that the row in `slot`, which is not inserted yet, duplicates `key` of `locked_table`.
pub unsafe fn raise_duplicate_in_slot(
    layout: &IndexLayout,
    locked_table: TableId,
    key: &Bytes,
    slot: *mut pg_sys::TupleTableSlot,
) -> ! {
    prepare_side_effect(SideEffect::Ordered);
    check_committed_duplicate(locked_table, key);
    let index = relation::open_relation(layout.oid);
    raise_duplicate(index.as_ptr(), describe_row(index.as_ptr(), slot))
}

/// Returns the table or index of this database whose storage is `id`.
pub unsafe fn find_relation_oid(id: TableId) -> Option<Oid> {
    unsafe extern "C-unwind" {
        fn RelidByRelfilenumber(tablespace: Oid, relfilenumber: Oid) -> Oid;
    }
    Some(ffi::call_guarded!(RelidByRelfilenumber(Oid::INVALID, id.0.into()))).filter(|&oid| oid != Oid::INVALID)
}

fn get_own_row(table: TableId, key: &[u8]) -> Option<Bytes> {
    transaction::with_active(|transaction| transaction.get_own_write(table, key).ok()??)
        .flatten()
        .map(|version| version.row)
}

/// `inserted_row` is the table row or the index entry that was inserted under the violation's key.
unsafe fn raise_violation(violation: &Violation, inserted_row: Option<Bytes>) {
    let Some(oid) = find_relation_oid(violation.table) else { return };
    let violated = relation::open_relation(oid);
    let table = relation::open_relation(violated.rd_index.as_ref().map_or(oid, |index| index.indrelid));
    let layout = relation::get_layout(table.as_ptr());
    let (index_layout, row) = if violated.rd_index.is_null() {
        let Some(primary_key) = &layout.primary_key else { return };
        (primary_key, inserted_row)
    } else {
        // CONCURRENTLY may have withdrawn the index since the insert.
        let Some(index) = layout.find_index(oid) else { raise_duplicate(violated.as_ptr(), None) };
        (index, inserted_row.and_then(|entry| get_own_row(layout.id, &index.get_row_key(&violation.key, &entry))))
    };
    let index = relation::open_relation(index_layout.oid);
    if index_layout.has_reverse_entries {
        let saved = DESCRIPTIONS.borrow().iter().find(|(saved_key, _)| saved_key == violation).cloned();
        raise_duplicate(index.as_ptr(), saved.and_then(|(_, description)| description));
    }
    // The error that follows restores the current user.
    let (user, security_context) = INSERTING_USER.get();
    pg_sys::SetUserIdAndSecContext(user, security_context);
    let description = row.and_then(|row| {
        slot::with_slot(table.as_ptr(), |slot| {
            let row = RowRef { key: &[], origin: Origin::Own { number: 0, command: 0 }, row: &row };
            slot::store_row(slot, &layout.codec, row, handle::get_placeholder(0));
            describe_row(index.as_ptr(), slot)
        })
    });
    raise_duplicate(index.as_ptr(), description)
}

/// Returns only if the violation is not in a table or an index of this database.
pub unsafe fn raise_deferred_violation(violation: Violation) {
    executor::discard_rows_after_duplicate();
    crate::access::sequence::restore_values_before_duplicate();
    // COPY would name the line that it has reached, which is not the duplicate's.
    if let Some(context) = pg_sys::error_context_stack.as_ref()
        && context.callback.is_some_and(|callback| callback as *const () == CopyFromErrorCallback as *const ())
    {
        pg_sys::error_context_stack = context.previous;
    }
    snapshot::check_concurrent_insert(violation.table, &violation.key);
    raise_violation(&violation, get_own_row(violation.table, &violation.key));
}

/// Inserts a table row or a unique index entry. A duplicate raises an error now or at the next check.
#[inline]
pub unsafe fn insert_unique_key(table: TableId, key: &[u8], row: &[u8], command: CommandId, is_generated: bool) {
    let mut user = (Oid::INVALID, 0);
    pg_sys::GetUserIdAndSecContext(&mut user.0, &mut user.1);
    if user != INSERTING_USER.get() {
        prepare_side_effect(SideEffect::Ordered);
        INSERTING_USER.set(user);
    }
    let snapshot_lsn = snapshot::uses_transaction_snapshot().then(snapshot::get_fixed_lsn).flatten();
    let result = transaction::try_with(|transaction| {
        snapshot_lsn.into_iter().for_each(|lsn| transaction.detect_reinserted_keys(lsn));
        block_on(transaction.set_check_wait_policy(ddl::get_wait_policy()))?;
        let check_count = transaction.get_check_count();
        block_on(transaction.insert(table, key, row, command))?;
        if !is_generated && transaction.get_check_count() > check_count {
            sequence::require_checks();
        }
        Ok(())
    });
    let Err(error) = result else { return };
    if error.kind == ErrorKind::UniqueViolation
        && let Some(violation) = transaction::with_active(|transaction| transaction.take_violation()).flatten()
    {
        if violation.table == table && violation.key == key {
            check_committed_duplicate(table, &violation.key);
            raise_violation(&violation, Some(Bytes::copy_from_slice(row)));
        } else {
            raise_deferred_violation(violation);
        }
    }
    raise_error(error)
}
