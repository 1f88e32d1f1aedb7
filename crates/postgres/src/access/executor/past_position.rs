//! Decides which value of `waterline.read_lsn` applies to a statement.

use std::cell::RefCell;
use std::collections::BTreeMap;

use pgrx::pg_sys::{self, NodeTag, QueryDesc};
use waterline_types::Lsn;

use crate::pg::local::BackendLocal;
use crate::pg::{ffi, settings};
use crate::transaction::catalog::FIRST_USER_OID;
use crate::transaction::snapshot;

/// The open queries that started while the setting had a value.
static START_LSNS: BackendLocal<RefCell<BTreeMap<usize, Lsn>>> = BackendLocal::new(RefCell::new(BTreeMap::new()));

#[inline]
pub(super) unsafe fn start_query(query: *mut QueryDesc) {
    if settings::get_configured_read_lsn().is_some() && changes_shared_table(&*query) {
        snapshot::check_writable();
    }
    // A query that failed has not ended, and another can have its address.
    end_query(query);
    START_LSNS.borrow_mut().extend(settings::get_read_lsn().map(|lsn| (query.addr(), lsn)));
}

/// Also returns true if no row matches, since the current rows may match where those of the position do not.
unsafe fn changes_shared_table(query: &QueryDesc) -> bool {
    let is_explain_only = (*query.estate).es_top_eflags as u32 & pg_sys::EXEC_FLAG_EXPLAIN_ONLY != 0;
    !is_explain_only
        && ffi::iter_pointers::<pg_sys::RangeTblEntry>((*query.plannedstmt).rtable).map(|entry| &*entry).any(|entry| {
            entry.rellockmode == pg_sys::RowExclusiveLock as i32
                && matches!(entry.relkind as u8, pg_sys::RELKIND_RELATION | pg_sys::RELKIND_PARTITIONED_TABLE)
                && entry.relid.to_u32() >= FIRST_USER_OID
                && pg_sys::get_rel_persistence(entry.relid) as u8 != pg_sys::RELPERSISTENCE_TEMP
        })
}

#[inline]
pub(super) fn end_query(query: *mut QueryDesc) {
    START_LSNS.borrow_mut().remove(&query.addr());
}

/// Calls `run` with the value under which `query` was planned and started, since a cursor can outlive it.
#[inline]
pub(super) unsafe fn run_query(query: *mut QueryDesc, run: impl FnOnce()) {
    let lsn = START_LSNS.borrow().get(&query.addr()).copied();
    let run = || {
        let _scope = settings::ReadLsnScope::keep_value();
        run();
    };
    if lsn == settings::get_read_lsn() {
        return run();
    }
    settings::run_with_lsn(settings::READ_TIME_SETTING, None, || {
        settings::run_with_lsn(settings::READ_LSN_SETTING, lsn, run);
    });
}

/// The statements that check a constraint or a partition bound, or rewrite a table, need its current rows.
pub(super) unsafe fn suspend_for_validation(statement: *mut pg_sys::Node) -> Option<settings::ReadLsnSuspension> {
    matches!(
        (*statement).type_,
        NodeTag::T_AlterTableStmt
            | NodeTag::T_AlterDomainStmt
            | NodeTag::T_CreateStmt
            | NodeTag::T_ClusterStmt
            | NodeTag::T_VacuumStmt
    )
    .then(settings::suspend_read_lsn)?
}
