//! Detects a valid index whose storage has been dropped, which page servers would read as empty.
//!
//! A scan normally finds the id in `StoredIndexes`, and makes no request. The log decides about any other id.

use std::cell::RefCell;
use std::collections::BTreeSet;

use pgrx::pg_sys;
use waterline_types::{Lsn, TableId};

use crate::access::relation::get_storage_id;
use crate::pg::error::Report;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::index_storage::iter_index_ids;
use crate::transaction::catalog::shared::get_state;
use crate::transaction::catalog::{has_new_storage, progress, store};

/// The ids that the log has confirmed to this backend, and the node's schema position at that time.
static CONFIRMED_INDEXES: BackendLocal<RefCell<(Lsn, BTreeSet<TableId>)>> =
    BackendLocal::new(RefCell::new((Lsn::ZERO, BTreeSet::new())));

/// Raises XX002 if the secondary index `index` has no storage.
#[inline]
pub unsafe fn check_index_storage(index: pg_sys::Relation) {
    let id = get_storage_id(index);
    if !get_state().stored_indexes.contains_id(id) && !has_new_storage(index) {
        check_control_state(index, id);
    }
}

#[cold]
unsafe fn check_control_state(index: pg_sys::Relation, id: TableId) {
    let schema_lsn = crate::ddl::get_schema_lsn();
    let is_confirmed = matches!(&*CONFIRMED_INDEXES.borrow(), (lsn, ids) if *lsn == schema_lsn && ids.contains(&id));
    // The current control state does not describe the position of a node that keeps a past catalog.
    let has_fixed_catalog = get_state().freshness.get_synchronized_lsn() == Lsn::MAX;
    if is_confirmed || has_fixed_catalog {
        return;
    }
    let control = store::run_separately(store::fetch_current_control_state);
    CONFIRMED_INDEXES.replace((schema_lsn, iter_index_ids(&control).collect()));
    if !control.tables.contains_key(&id) {
        // Raises 40001 if this node has yet to apply the statement that has dropped or rebuilt the index.
        progress::wait_for_schema(control.schema_lsn);
        let name = ffi::get_relation_name(index).to_string_lossy();
        Report::new("XX002", format!("the storage {id} of index \"{name}\" has been dropped"))
            .with_hint("Run REINDEX INDEX on it.")
            .raise();
    }
}
