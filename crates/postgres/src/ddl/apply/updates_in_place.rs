//! Replicates the columns of `pg_class` that CREATE INDEX, REINDEX and ANALYZE overwrite without a new row version.
//!
//! GRANT takes no lock on its relation, so a local transaction may have an uncommitted version of the row. Every version is
//! overwritten, and that transaction reads its version again when it publishes it. So neither waits for the other, and
//! neither change is lost. As in PostgreSQL, a rollback does not undo the update.

use std::collections::BTreeSet;

use pgrx::pg_sys::{self, FormData_pg_class, Oid};
use serde::{Deserialize, Serialize};

use crate::ddl::statements::partitions::InheritanceForm;
use crate::transaction::catalog::constraints::{CONSTRAINT, ConstraintForm};
use crate::transaction::catalog::{
    self, CLASS, CLASS_OID_INDEX, FIRST_USER_OID, OpenRelation, RowChange, build_oid_key, get_form,
};

const REWRITE: u32 = 2618;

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

    pub unsafe fn apply_to_catalog(self) {
        overwrite_class(self.relation, |class| self.write_columns(class));
        if pg_sys::get_rel_relkind(self.relation.into()) != 0 {
            pg_sys::CacheInvalidateRelcacheByRelid(self.relation.into());
        }
    }
}

/// A stored relation has no tuples with transaction ids, and each node has its own counters.
pub fn clear_transaction_ids(class: &mut FormData_pg_class) {
    if class.oid.to_u32() >= FIRST_USER_OID {
        (class.relfrozenxid, class.relminmxid) = (pg_sys::InvalidTransactionId, pg_sys::InvalidTransactionId);
    }
}

/// Sets the flag without which PostgreSQL would ignore each index, rule, trigger or child in `changes`, which are of one catalog.
///
/// ANALYZE clears a flag on its own node, and DDL writes a `pg_class` row only if the flag is clear on its own node. The
/// cached knowledge that a domain has no constraint ends here too.
pub unsafe fn set_hint_flags(changes: &[RowChange]) {
    let set_flags = |get_relation: &dyn Fn(pg_sys::HeapTuple) -> Oid, set_flag: fn(&mut FormData_pg_class)| {
        let tuples = changes.iter().filter(|change| !change.is_deleted).map(|change| change.to_tuple());
        let relations: BTreeSet<u32> = tuples.map(|tuple| get_relation(tuple).into()).collect();
        relations.into_iter().for_each(|relation| overwrite_class(relation, set_flag));
    };
    match changes[0].catalog {
        catalog::INDEX => {
            set_flags(&|row| get_form::<pg_sys::FormData_pg_index>(row).indrelid, |class| class.relhasindex = true)
        }
        catalog::INHERITS => {
            set_flags(&|row| get_form::<InheritanceForm>(row).parent, |class| class.relhassubclass = true)
        }
        REWRITE => set_flags(&|row| get_form::<RuleForm>(row).relation, |class| class.relhasrules = true),
        oid if oid == pg_sys::TriggerRelationId.to_u32() => {
            set_flags(&|row| get_form::<pg_sys::FormData_pg_trigger>(row).tgrelid, |class| class.relhastriggers = true)
        }
        oid if oid == CONSTRAINT.to_u32() => {
            changes.iter().filter(|change| !change.is_deleted).for_each(|change| invalidate_domain_plans(change))
        }
        _ => {}
    }
}

/// A plan omits the check of a domain without constraints. ALTER DOMAIN changes no row of `pg_type` for a new constraint, and
/// sends that invalidation itself, which no other statement does for a system cache.
unsafe fn invalidate_domain_plans(constraint: &RowChange) {
    let domain = get_form::<ConstraintForm>(constraint.to_tuple()).contypid;
    if let Some(tuple) = catalog::find_cached_row(pg_sys::SysCacheIdentifier::TYPEOID, domain) {
        let types = catalog::OpenRelation::open(pg_sys::TypeRelationId, pg_sys::AccessShareLock);
        pg_sys::CacheInvalidateHeapTuple(types.0, tuple, std::ptr::null_mut());
    }
}

/// The leading columns of `pg_rewrite`.
#[repr(C)]
struct RuleForm {
    oid: Oid,
    name: pg_sys::NameData,
    relation: Oid,
}

/// Applies `write_columns`, which must be idempotent, to every version of the `pg_class` row of `relation`.
pub unsafe fn overwrite_class(relation: u32, write_columns: impl Fn(&mut FormData_pg_class)) {
    let classes = OpenRelation::open(CLASS.into(), pg_sys::RowExclusiveLock);
    // A local transaction may copy a version before it is overwritten.
    while overwrite_versions(&classes, relation, &write_columns) {}
}

/// Returns whether any version of the row was outdated.
unsafe fn overwrite_versions(
    classes: &OpenRelation,
    relation: u32,
    write_columns: impl Fn(&mut FormData_pg_class),
) -> bool {
    let (mut key, snapshot) = (build_oid_key(1, relation.into()), &raw mut pg_sys::SnapshotAnyData);
    let scan = pg_sys::systable_beginscan(classes.0, Oid::from(CLASS_OID_INDEX), true, snapshot, 1, &mut key);
    let build_new_tuple = |tuple| {
        let new_tuple = pg_sys::heap_copytuple(tuple);
        write_columns(get_form(new_tuple));
        new_tuple
    };
    let get_columns = |tuple| {
        let fixed_bytes = std::mem::offset_of!(FormData_pg_class, relminmxid) + size_of::<pg_sys::MultiXactId>();
        std::slice::from_raw_parts(pg_sys::GETSTRUCT(tuple).cast::<u8>(), fixed_bytes)
    };
    let mut has_outdated_version = false;
    while let Some(tuple) = pg_sys::systable_getnext(scan).as_mut().map(std::ptr::from_mut) {
        if get_columns(build_new_tuple(tuple)) == get_columns(tuple) {
            continue;
        }
        // This is `heap_inplace_lock` without its wait for the transaction that has replaced `tuple`.
        let buffer = (*(*scan).slot.cast::<pg_sys::BufferHeapTupleTableSlot>()).buffer;
        pg_sys::CacheInvalidateHeapTupleInplace(classes.0, tuple);
        pg_sys::LockTuple(classes.0, &raw mut (*tuple).t_self, pg_sys::InplaceUpdateTupleLock as i32);
        pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_EXCLUSIVE as i32);
        pg_sys::heap_inplace_update_and_unlock(classes.0, tuple, build_new_tuple(tuple), buffer);
        has_outdated_version = true;
    }
    pg_sys::systable_endscan(scan);
    has_outdated_version
}
