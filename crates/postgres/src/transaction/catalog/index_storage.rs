//! Detects a valid index whose storage has been dropped, which page servers would read as empty.
//!
//! The launcher copies the ids of the indexes from each new control state to a table in shared memory, so a scan normally
//! makes no request. The log decides about an id that this table lacks.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use pgrx::pg_sys;
use waterline_types::{ControlState, Lsn, TableId};

use super::shared::get_state;
use super::{has_new_storage, progress, store};
use crate::access::relation::get_storage_id;
use crate::ddl::apply::fixed_catalog;
use crate::pg::error::Report;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;

/// A prime, because the OID ranges of the nodes start at multiples of a power of two.
const SLOT_COUNT: usize = 65_521;

/// The ids that the log has confirmed to this backend, and the node's schema position at that time.
static CONFIRMED_INDEXES: BackendLocal<RefCell<(Lsn, BTreeSet<TableId>)>> =
    BackendLocal::new(RefCell::new((Lsn::ZERO, BTreeSet::new())));

/// A direct-mapped cache of the ids of indexes that have storage. All zeros is the initial state.
pub struct StoredIndexes([AtomicU32; SLOT_COUNT]);

impl StoredIndexes {
    fn get_slot(&self, id: TableId) -> &AtomicU32 {
        &self.0[id.0 as usize % SLOT_COUNT]
    }

    pub fn update_ids(&self, control: &ControlState) {
        let is_dropped = |id| id != 0 && !control.tables.contains_key(&TableId(id));
        self.0.iter().filter(|slot| is_dropped(slot.load(Relaxed))).for_each(|slot| slot.store(0, Relaxed));
        iter_index_ids(control).for_each(|id| self.get_slot(id).store(id.0, Relaxed));
    }
}

/// Formats 1 and 2 described an index only as a hidden table.
fn iter_index_ids(control: &ControlState) -> impl Iterator<Item = TableId> {
    control.tables.values().filter(|table| table.is_hidden).map(|table| table.id)
}

/// Raises XX002 if the secondary index `index` has no storage.
#[inline]
pub unsafe fn check_index_storage(index: pg_sys::Relation) {
    let id = get_storage_id(index);
    if get_state().stored_indexes.get_slot(id).load(Relaxed) != id.0 && !has_new_storage(index) {
        check_control_state(index, id);
    }
}

#[cold]
unsafe fn check_control_state(index: pg_sys::Relation, id: TableId) {
    let schema_lsn = crate::ddl::get_schema_lsn();
    let is_confirmed = matches!(&*CONFIRMED_INDEXES.borrow(), (lsn, ids) if *lsn == schema_lsn && ids.contains(&id));
    // The current control state does not describe the position of a fixed catalog.
    if is_confirmed || fixed_catalog::get_catalog_lsn().is_some() {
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
