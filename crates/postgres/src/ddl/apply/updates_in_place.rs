//! Replicates the columns of `pg_class` that CREATE INDEX, REINDEX and ANALYZE overwrite without a new row version.
//!
//! GRANT takes no lock on its relation, so a local transaction may have an uncommitted version of the row. Every version is
//! overwritten, and that transaction reads its version again when it publishes it. So neither waits for the other, and
//! neither change is lost. As in PostgreSQL, a rollback does not undo the update.

use pgrx::pg_sys::{self, FormData_pg_class, Oid};
use serde::{Deserialize, Serialize};

use crate::transaction::catalog::{CLASS, CLASS_OID_INDEX, OpenRelation, build_oid_key, get_form};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdateInPlace {
    relation: u32,
    has_index: bool,
    page_count: i32,
    /// The bits of `reltuples`, which may be NaN.
    row_count_bits: u32,
    visible_page_count: i32,
    frozen_page_count: i32,
}

impl UpdateInPlace {
    pub fn from_class(class: &FormData_pg_class) -> Self {
        Self {
            relation: class.oid.into(),
            has_index: class.relhasindex,
            page_count: class.relpages,
            row_count_bits: class.reltuples.to_bits(),
            visible_page_count: class.relallvisible,
            frozen_page_count: class.relallfrozen,
        }
    }

    /// Never clears `relhasindex`, which an uncommitted local index may have set.
    fn write_columns(self, class: &mut FormData_pg_class) {
        class.relhasindex |= self.has_index;
        class.relpages = self.page_count;
        class.reltuples = f32::from_bits(self.row_count_bits);
        class.relallvisible = self.visible_page_count;
        class.relallfrozen = self.frozen_page_count;
    }

    fn is_applied(self, class: &FormData_pg_class) -> bool {
        Self::from_class(class) == Self { has_index: self.has_index || class.relhasindex, ..self }
    }

    pub unsafe fn apply_to_catalog(self) {
        let classes = OpenRelation::open(CLASS.into(), pg_sys::RowExclusiveLock);
        // A local transaction may copy a version before it is overwritten.
        while self.overwrite_versions(&classes) {}
        if pg_sys::get_rel_relkind(self.relation.into()) != 0 {
            pg_sys::CacheInvalidateRelcacheByRelid(self.relation.into());
        }
    }

    /// Returns whether any version of the row was outdated.
    unsafe fn overwrite_versions(self, classes: &OpenRelation) -> bool {
        let (mut key, snapshot) = (build_oid_key(1, self.relation.into()), &raw mut pg_sys::SnapshotAnyData);
        let scan = pg_sys::systable_beginscan(classes.0, Oid::from(CLASS_OID_INDEX), true, snapshot, 1, &mut key);
        let mut has_outdated_version = false;
        while let Some(tuple) = pg_sys::systable_getnext(scan).as_mut() {
            if self.is_applied(get_form(tuple)) {
                continue;
            }
            // This is `heap_inplace_lock` without its wait for the transaction that has replaced `tuple`.
            let buffer = (*(*scan).slot.cast::<pg_sys::BufferHeapTupleTableSlot>()).buffer;
            let tuple = std::ptr::from_mut(tuple);
            pg_sys::CacheInvalidateHeapTupleInplace(classes.0, tuple);
            pg_sys::LockTuple(classes.0, &raw mut (*tuple).t_self, pg_sys::InplaceUpdateTupleLock as i32);
            pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_EXCLUSIVE as i32);
            let new_tuple = pg_sys::heap_copytuple(tuple);
            self.write_columns(get_form(new_tuple));
            pg_sys::heap_inplace_update_and_unlock(classes.0, tuple, new_tuple, buffer);
            has_outdated_version = true;
        }
        pg_sys::systable_endscan(scan);
        has_outdated_version
    }
}
