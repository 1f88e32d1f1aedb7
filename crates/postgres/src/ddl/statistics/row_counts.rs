//! Gives a large relation its row count as soon as a query has filled it.
//!
//! Tools such as dbt read a new table at once, long before autovacuum analyzes it. Without a row count, no query on it would go
//! to a query server.

use pgrx::pg_sys::{self, Node, NodeTag};

use crate::access::relation::is_stored;
use crate::transaction::catalog::{CLASS, OpenRelation, find_cached_row, get_form, has_new_storage};

/// The planner assumes this count for a table without statistics, so smaller tables keep their plans.
const MIN_ROW_COUNT: u64 = 100_000;

/// Calls `run_statement`, which fills in `completion` unless that is null.
///
/// `statement` is read before that call, because a procedure that ends its transaction frees it.
pub unsafe fn record_row_count(
    statement: *mut Node,
    completion: *mut pg_sys::QueryCompletion,
    run_statement: impl FnOnce(),
) {
    let name = match (*statement).type_ {
        NodeTag::T_CreateTableAsStmt => (*(*statement.cast::<pg_sys::CreateTableAsStmt>()).into).rel,
        NodeTag::T_RefreshMatViewStmt => (*statement.cast::<pg_sys::RefreshMatViewStmt>()).relation,
        _ => return run_statement(),
    };
    run_statement();
    let Some(completion) = completion.as_ref().filter(|completion| completion.nprocessed >= MIN_ROW_COUNT) else {
        return;
    };
    pg_sys::CommandCounterIncrement();
    let (lock_mode, flags) = (pg_sys::NoLock as pg_sys::LOCKMODE, pg_sys::RVROption::RVR_MISSING_OK);
    let oid = pg_sys::RangeVarGetRelidExtended(name, lock_mode, flags, None, std::ptr::null_mut());
    // A temporary table can hide the new one. The transaction's exclusive lock keeps others from changing the row.
    if pg_sys::CheckRelationOidLockedByMe(oid, pg_sys::AccessExclusiveLock as pg_sys::LOCKMODE, false)
        && let Some(table) = OpenRelation::try_open(oid, pg_sys::NoLock)
        && is_stored(table.0)
        && has_new_storage(table.0)
        && let Some(tuple) = find_cached_row(pg_sys::SysCacheIdentifier::RELOID, oid)
    {
        get_form::<pg_sys::FormData_pg_class>(tuple).reltuples = completion.nprocessed as f32;
        let classes = OpenRelation::open(CLASS.into(), pg_sys::RowExclusiveLock);
        pg_sys::CatalogTupleUpdate(classes.0, &raw mut (*tuple).t_self, tuple);
        pg_sys::CommandCounterIncrement();
    }
}
