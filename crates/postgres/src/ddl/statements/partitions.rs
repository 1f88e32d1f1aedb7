//! Keeps a partitioned table readable as one Iceberg table, whose files must agree on the field id of each column.
//!
//! A partition has its columns at other positions than the root if it was created after a column was dropped, or was
//! attached with another column order.
//!
//! Only stored partitions are linked to their parent. A table with other descendants is hidden from analytics, which
//! would otherwise return a part of its rows.

use std::cell::OnceCell;

use pgrx::pg_sys::{self, AlterTableType, Oid};
use waterline_types::{ControlState, TableDescriptor};

use super::adaptations::find_shared_relation;
use super::type_changes::rewrite_table;
use crate::access::relation::{describe_relation, is_stored};
use crate::ddl::locks::HeldLock;
use crate::ddl::peers;
use crate::pg::ffi::{call_guarded, get_attributes, iter_oids, iter_pointers};
use crate::transaction::catalog::{OpenRelation, store};

/// Above the most columns that a table can have.
const FIRST_UNMATCHED_FIELD_ID: i32 = 10_000;

unsafe extern "C-unwind" {
    fn find_all_inheritors(parent: Oid, lock_mode: i32, parent_counts: *mut *mut pg_sys::List) -> *mut pg_sys::List;
    fn get_default_partition_oid(parent: Oid) -> Oid;
    fn get_partition_parent(relation: Oid, even_if_detached: bool) -> Oid;
    fn get_partition_ancestors(partition: Oid) -> *mut pg_sys::List;
}

/// A row of `pg_inherits`.
#[repr(C)]
pub struct InheritanceForm {
    pub child: Oid,
    pub parent: Oid,
    sequence_number: i32,
    pub is_detach_pending: bool,
}

/// The descriptors in storage, which are fetched at their first use.
#[derive(Default)]
pub struct StoredTables(OnceCell<ControlState>);

impl StoredTables {
    /// Returns the field id that each column of `table` has or will get in storage, if `field_ids` are requested for it.
    unsafe fn resolve_field_ids(&self, table: &OpenRelation, field_ids: Vec<i32>) -> Vec<i32> {
        let control = self.0.get_or_init(|| store::run_separately(store::fetch_current_control_state));
        let mut descriptor = TableDescriptor { field_ids, ..describe_relation(table.0) };
        control.tables.get(&descriptor.id).inspect(|previous| descriptor.keep_field_ids(previous));
        descriptor.iter_field_ids().collect()
    }
}

/// Starts with the parent, and ends before a link whose detach is pending.
pub unsafe fn iter_ancestors(relation: Oid) -> impl Iterator<Item = Oid> {
    iter_oids(call_guarded!(get_partition_ancestors(relation)))
}

/// The triggers of a row that moved between partitions are queued on an ancestor.
pub unsafe fn has_pending_triggers(table: Oid) -> bool {
    iter_ancestors(table).chain([table]).any(|oid| pg_sys::AfterTriggerPendingOnRel(oid))
}

pub unsafe fn get_parent(partition: Oid) -> Oid {
    call_guarded!(get_partition_parent(partition, true))
}

pub unsafe fn get_default_partition(parent: Oid) -> Oid {
    call_guarded!(get_default_partition_oid(parent))
}

pub unsafe fn iter_inheritors(relation: Oid) -> impl Iterator<Item = Oid> {
    iter_oids(call_guarded!(find_all_inheritors(relation, pg_sys::NoLock as i32, std::ptr::null_mut())))
}

/// Returns whether `table` has a permanent inheritance child or a foreign partition, at any level.
pub unsafe fn has_unlinked_descendant(table: Oid) -> bool {
    let is_unlinked = |oid| match pg_sys::get_rel_relkind(oid) as u8 {
        pg_sys::RELKIND_FOREIGN_TABLE => true,
        pg_sys::RELKIND_RELATION => {
            !pg_sys::get_rel_relispartition(oid)
                && pg_sys::get_rel_persistence(oid) as u8 != pg_sys::RELPERSISTENCE_TEMP
        }
        _ => false,
    };
    iter_inheritors(table).skip(1).any(is_unlinked)
}

/// Returns the tables for which adding or removing `link` may change [`has_unlinked_descendant`].
pub unsafe fn iter_affected_ancestors(link: &InheritanceForm) -> impl Iterator<Item = Oid> + use<> {
    let is_table = |&oid: &Oid| {
        matches!(pg_sys::get_rel_relkind(oid) as u8, pg_sys::RELKIND_RELATION | pg_sys::RELKIND_PARTITIONED_TABLE)
    };
    iter_ancestors(link.parent).chain([link.parent]).filter(is_table)
}

pub unsafe fn is_partitioned(relation: Oid) -> bool {
    matches!(
        pg_sys::get_rel_relkind(relation) as u8,
        pg_sys::RELKIND_PARTITIONED_TABLE | pg_sys::RELKIND_PARTITIONED_INDEX
    )
}

/// Returns a table or an index, and its partitions at all levels.
pub unsafe fn list_partitions(relation: Oid) -> Vec<Oid> {
    if is_partitioned(relation) { iter_inheritors(relation).collect() } else { vec![relation] }
}

/// Returns the root's field id for each column of `partition`, or nothing if those are its attribute numbers.
pub unsafe fn list_field_ids(partition: &OpenRelation, stored_tables: &StoredTables) -> Vec<i32> {
    let Some(root) = iter_ancestors((*partition.0).rd_id).last() else { return Vec::new() };
    // A root that was a partition keeps the ids of its own former root.
    let root_ids = stored_tables.resolve_field_ids(&OpenRelation::open(root, pg_sys::NoLock), Vec::new());
    let columns = get_attributes((*partition.0).rd_att);
    let get_root_id = |column: &pg_sys::FormData_pg_attribute| {
        root_ids[pg_sys::get_attnum(root, column.attname.data.as_ptr()) as usize - 1]
    };
    // A dropped column must not keep an id that the root may give to a new one.
    let has_own_number = |column: &pg_sys::FormData_pg_attribute| match column.attisdropped {
        true => root_ids.contains(&column.attnum.into()),
        false => get_root_id(column) == i32::from(column.attnum),
    };
    if columns.iter().all(has_own_number) {
        return Vec::new();
    }
    let get_field_id = |column: &pg_sys::FormData_pg_attribute| match column.attisdropped {
        true => FIRST_UNMATCHED_FIELD_ID + i32::from(column.attnum),
        false => get_root_id(column),
    };
    columns.iter().map(get_field_id).collect()
}

/// Storage keeps the field ids of existing files, so an attached table whose ids differ gets new files.
pub unsafe fn rewrite_attached_tables(statement: &pg_sys::AlterTableStmt) {
    let commands = iter_pointers::<pg_sys::AlterTableCmd>(statement.cmds);
    let attachments = commands.filter(|&command| (*command).subtype == AlterTableType::AT_AttachPartition);
    let tables =
        attachments.filter_map(|command| find_shared_relation((*(*command).def.cast::<pg_sys::PartitionCmd>()).name));
    let stored_tables = StoredTables::default();
    for oid in tables.flat_map(|table| list_partitions(table)) {
        pg_sys::CommandCounterIncrement();
        let table = OpenRelation::open(oid, pg_sys::AccessShareLock);
        if !(*table.0).rd_index.is_null() || !is_stored(table.0) {
            continue;
        }
        let field_ids = list_field_ids(&table, &stored_tables);
        let expected = TableDescriptor { field_ids: field_ids.clone(), ..describe_relation(table.0) };
        if !expected.iter_field_ids().eq(stored_tables.resolve_field_ids(&table, field_ids)) {
            drop(table);
            rewrite_table(oid);
        }
    }
}

pub unsafe fn is_concurrent_detach(statement: &pg_sys::AlterTableStmt) -> bool {
    iter_pointers::<pg_sys::AlterTableCmd>(statement.cmds).any(|command| match (*command).subtype {
        AlterTableType::AT_DetachPartition => (*(*command).def.cast::<pg_sys::PartitionCmd>()).concurrent,
        subtype => subtype == AlterTableType::AT_DetachPartitionFinalize,
    })
}

/// DETACH PARTITION CONCURRENTLY has waited only for the local statements that may still route rows to the partition.
pub unsafe fn wait_for_users_of_parent(statement: &pg_sys::AlterTableStmt) {
    if is_concurrent_detach(statement)
        && let Some(parent) = find_shared_relation(statement.relation)
    {
        peers::acquire_locks(&[HeldLock::for_barrier(parent)]);
    }
}
