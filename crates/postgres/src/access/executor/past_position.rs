//! Decides which value of `waterline.read_lsn` applies to a statement.

use std::cell::RefCell;
use std::collections::BTreeMap;

use pgrx::pg_sys::{self, NodeTag, QueryDesc};
use waterline_types::Lsn;

use crate::pg::local::BackendLocal;
use crate::pg::settings;

/// The open queries that started while the setting had a value.
static START_LSNS: BackendLocal<RefCell<BTreeMap<usize, Lsn>>> = BackendLocal::new(RefCell::new(BTreeMap::new()));

#[inline]
pub fn start_query(query: *mut QueryDesc) {
    // A query that failed has not ended, and another can have its address.
    end_query(query);
    START_LSNS.borrow_mut().extend(settings::get_read_lsn().map(|lsn| (query.addr(), lsn)));
}

#[inline]
pub fn end_query(query: *mut QueryDesc) {
    START_LSNS.borrow_mut().remove(&query.addr());
}

/// Calls `run` with the value under which `query` was planned and started, since a cursor can outlive it.
#[inline]
pub unsafe fn run_query(query: *mut QueryDesc, run: impl FnOnce()) {
    let lsn = START_LSNS.borrow().get(&query.addr()).copied();
    let run = || {
        let _scope = settings::ReadLsnScope::keep_value();
        run();
    };
    if lsn == settings::get_read_lsn() { run() } else { settings::run_with_lsn(settings::READ_LSN_SETTING, lsn, run) }
}

/// The statements that check a constraint or a partition bound, or rewrite a table, need its current rows.
pub unsafe fn suspend_for_validation(statement: *mut pg_sys::Node) -> Option<settings::ReadLsnSuspension> {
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
