//! Rewrites a table that loses its primary key.
//!
//! Its rows would keep their keys, and with them values that a later UPDATE replaces and that no background purge can remove.

use std::cell::RefCell;

use pgrx::pg_sys::{self, Oid};
use waterline_types::TableId;

use super::type_changes::rewrite_table;
use crate::access::relation::{get_storage_id, is_stored};
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::OpenRelation;

/// The tables whose primary key the running statement has dropped, each with the storage that is keyed by it.
pub static UNKEYED_TABLES: BackendLocal<RefCell<Vec<(Oid, TableId)>>> = BackendLocal::new(RefCell::new(Vec::new()));

/// Must run before the relation `oid` is dropped.
pub unsafe fn record_dropped_relation(oid: Oid) {
    if pg_sys::get_rel_relkind(oid) as u8 == pg_sys::RELKIND_INDEX
        && let Some(index) = OpenRelation::try_open(oid, pg_sys::NoLock)
        && let definition = &*(*index.0).rd_index
        && definition.indisprimary
        && definition.indimmediate
        && let Some(table) = OpenRelation::try_open(definition.indrelid, pg_sys::AccessExclusiveLock)
        && is_stored(table.0)
    {
        UNKEYED_TABLES.borrow_mut().push((definition.indrelid, get_storage_id(table.0)));
    }
}

/// Must run when the statement has ended, because it may also have dropped or rewritten the table.
pub unsafe fn rewrite_unkeyed_tables() {
    for (oid, keyed_storage_id) in UNKEYED_TABLES.take() {
        pg_sys::CommandCounterIncrement();
        let has_former_keys = |table: OpenRelation| {
            get_storage_id(table.0) == keyed_storage_id
                && pg_sys::RelationGetPrimaryKeyIndex(table.0, false) == Oid::INVALID
        };
        if OpenRelation::try_open(oid, pg_sys::NoLock).is_some_and(has_former_keys) {
            rewrite_table(oid);
        }
    }
}
