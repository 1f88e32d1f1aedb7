//! Records a TRUNCATE statement as one change of all its tables, between its BEFORE and AFTER triggers.

use std::cell::{Cell, RefCell};
use std::ffi::{c_int, c_void};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Oid};
use waterline_types::change::Change;

use super::describe_published_table;
use crate::access::relation::open_relation;
use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;
use crate::transaction;

struct Truncation {
    /// Those that PostgreSQL has checked and that are not recorded yet, with partitions and cascades.
    tables: Vec<Oid>,
    is_cascade: bool,
    restarts_identity: bool,
}

/// Restores the statement whose trigger runs the current one.
struct EnclosingTruncation(Option<Truncation>);

static CURRENT: BackendLocal<RefCell<Option<Truncation>>> = BackendLocal::new(RefCell::new(None));
static NEXT_ACCESS_HOOK: BackendLocal<Cell<pg_sys::object_access_hook_type>> = BackendLocal::new(Cell::new(None));

impl Drop for EnclosingTruncation {
    fn drop(&mut self) {
        CURRENT.replace(self.0.take());
    }
}

pub(super) unsafe fn install_hooks() {
    NEXT_ACCESS_HOOK.set((&raw mut pg_sys::object_access_hook).replace(Some(collect_table)));
}

#[pg_guard]
unsafe extern "C-unwind" fn collect_table(
    access: pg_sys::ObjectAccessType::Type,
    catalog: Oid,
    object: Oid,
    column: c_int,
    argument: *mut c_void,
) {
    if access == pg_sys::ObjectAccessType::OAT_TRUNCATE
        && let Some(truncation) = CURRENT.borrow_mut().as_mut().filter(|each| !each.tables.contains(&object))
    {
        truncation.tables.push(object);
    }
    if let Some(next_hook) = NEXT_ACCESS_HOOK.get() {
        call_guarded!(next_hook(access, catalog, object, column, argument));
    }
}

pub unsafe fn run_truncation(statement: &pg_sys::TruncateStmt, run_statement: impl FnOnce()) {
    let is_cascade = statement.behavior == pg_sys::DropBehavior::DROP_CASCADE;
    let truncation = Truncation { tables: Vec::new(), is_cascade, restarts_identity: statement.restart_seqs };
    let _enclosing = EnclosingTruncation(CURRENT.replace(Some(truncation)));
    run_statement();
    // A partitioned table without partitions has no storage to replace.
    record_truncation();
}

/// Must run when `table` gets new storage.
pub unsafe fn observe_new_storage(table: Oid) {
    if CURRENT.borrow().as_ref().is_some_and(|truncation| truncation.tables.contains(&table)) {
        record_truncation();
    }
}

unsafe fn record_truncation() {
    let take_tables = |each: &mut Truncation| Truncation { tables: std::mem::take(&mut each.tables), ..*each };
    let Some(Truncation { tables, is_cascade, restarts_identity }) = CURRENT.borrow_mut().as_mut().map(take_tables)
    else {
        return;
    };
    // PostgreSQL also checks a table that lost its name while the statement waited for it.
    let is_locked = |&oid: &Oid| pg_sys::CheckRelationOidLockedByMe(oid, pg_sys::AccessExclusiveLock as c_int, false);
    let tables =
        tables.into_iter().filter(is_locked).filter_map(|oid| describe_published_table(open_relation(oid).as_ptr()));
    let descriptions: Vec<_> =
        tables.filter(|table| table.operations.has_truncate).map(|table| table.description).collect();
    if !descriptions.is_empty() {
        let change = Change::Truncate { descriptions, is_cascade, restarts_identity };
        transaction::with(|transaction| transaction.record_change(&change));
    }
}
