//! Derives the changes of storage's own catalog, which analytics reads, from the captured catalog rows.
//!
//! A relation's id in storage is its relfilenumber, so TRUNCATE and rewrites drop one table and create another. A
//! partitioned table has no file and uses its OID.

use std::collections::{BTreeMap, BTreeSet};

use pgrx::pg_sys::{self, FormData_pg_class, FormData_pg_namespace, Oid};
use waterline_ipc::block_on;
use waterline_types::record::CatalogChange;
use waterline_types::{ControlState, SequenceId, TableDescriptor, TableId};

use super::capture::{CapturedCatalog, CapturedRow, RowState};
use crate::access::relation::{describe_relation, is_stored};
use crate::ddl::statements::partitions::{self, InheritanceForm, StoredTables};
use crate::pg::error::raise_unsupported;
use crate::transaction::catalog::{
    self, FIRST_USER_OID, OpenRelation, get_form, has_new_storage, scan_catalog, store, to_string,
};

pub fn get_storage_id(class: &FormData_pg_class) -> Option<u32> {
    let id = if class.relkind as u8 == pg_sys::RELKIND_PARTITIONED_TABLE { class.oid } else { class.relfilenode };
    (id != Oid::INVALID && class.oid.to_u32() >= FIRST_USER_OID).then_some(id.into())
}

pub fn has_storage_id(class: &FormData_pg_class) -> bool {
    get_storage_id(class).is_some()
}

pub fn get_drop_change(class: &FormData_pg_class) -> Option<CatalogChange> {
    let id = get_storage_id(class)?;
    Some(match class.relkind as u8 {
        pg_sys::RELKIND_SEQUENCE => CatalogChange::DropSequence(SequenceId(id)),
        _ => CatalogChange::DropTable(TableId(id)),
    })
}

/// REFRESH MATERIALIZED VIEW CONCURRENTLY makes a temporary table in storage, whose writes must not be committed.
pub unsafe fn discard_temporary_storage(captured: &[CapturedCatalog]) {
    for row in captured.iter().filter(|each| each.catalog.oid == catalog::CLASS).flat_map(|each| &each.rows) {
        let class = get_form::<FormData_pg_class>(row.tuple);
        if class.relpersistence as u8 != pg_sys::RELPERSISTENCE_TEMP
            || class.relkind as u8 != pg_sys::RELKIND_RELATION
            || class.relam == pg_sys::HEAP_TABLE_AM_OID
        {
            continue;
        }
        if row.state == RowState::Inserted {
            raise_unsupported("a temporary table with another access method", "Omit the access method.");
        }
        let change = CatalogChange::DropTable(TableId(class.relfilenode.into()));
        crate::transaction::with_active(|storage| storage.add_catalog_change(change));
    }
}

/// `altered_relations` are those whose definition changed while their writers were excluded.
pub unsafe fn derive_changes(captured: &[CapturedCatalog], mut altered_relations: BTreeSet<u32>) -> Vec<CatalogChange> {
    let get_rows = |oid| captured.iter().filter(move |each| each.catalog.oid == oid).flat_map(|each| &each.rows);
    let mut dropped = BTreeMap::new();
    for row in get_rows(catalog::CLASS).filter(|row| row.state != RowState::Inserted) {
        let class = get_form::<FormData_pg_class>(row.tuple);
        dropped.extend(get_storage_id(class).zip(get_drop_change(class)));
    }
    let old_ids: BTreeSet<_> = get_rows(catalog::CLASS)
        .filter(|row| row.state == RowState::Deleted)
        .filter_map(|row| get_storage_id(get_form(row.tuple)))
        .collect();
    for row in get_rows(catalog::CLASS).filter(|row| row.state == RowState::Inserted) {
        let class = get_form::<FormData_pg_class>(row.tuple);
        if let Some(id) = get_storage_id(class) {
            dropped.remove(&id);
            altered_relations.extend((!old_ids.contains(&id)).then_some(class.oid.to_u32()));
        }
    }
    altered_relations.extend(list_relations_of_renamed_namespaces(&get_rows(catalog::NAMESPACE).collect::<Vec<_>>()));
    let ancestors =
        get_rows(catalog::INHERITS).flat_map(|row| partitions::iter_affected_ancestors(get_form(row.tuple)));
    altered_relations.extend(ancestors.map(Oid::to_u32));
    let stored_tables = StoredTables::default();
    let puts = altered_relations.into_iter().filter_map(|oid| {
        get_put_change(&OpenRelation::try_open(oid.into(), pg_sys::AccessShareLock)?, &stored_tables)
    });
    let new_rows =
        [catalog::INHERITS, catalog::INDEX].into_iter().flat_map(|oid| get_rows(oid).map(move |row| (oid, row)));
    let old_indexes: Vec<_> = get_rows(catalog::INDEX)
        .filter(|row| row.state == RowState::Deleted)
        .map(|row| get_form::<pg_sys::FormData_pg_index>(row.tuple))
        .collect();
    let maintained_indexes: Vec<_> =
        old_indexes.iter().filter_map(|index| index.indisready.then_some(index.indexrelid)).collect();
    let validates_index = old_indexes.iter().any(|index| !index.indisvalid)
        && can_validate_index(&store::run_separately(|storage| block_on(storage.fetch_control_state())));
    let concurrent_changes = new_rows
        .filter(|(_, row)| row.state == RowState::Inserted)
        .filter_map(|(catalog, row)| get_concurrent_change(catalog, row.tuple, &maintained_indexes))
        .filter(|change| validates_index || !matches!(change, CatalogChange::ValidateIndex { .. }));
    dropped.into_values().chain(puts).chain(concurrent_changes).collect()
}

pub fn can_validate_index(control: &ControlState) -> bool {
    control.version.require_version(5, "the validation of an index").is_ok()
}

/// Returns the change for the first phase of a concurrent detach or index drop, after which the statement may stop for good,
/// or for the last phase of a concurrent index build.
/// `maintained_indexes` are the changed indexes that were ready for writers before this transaction.
pub unsafe fn get_concurrent_change(
    catalog: u32,
    tuple: pg_sys::HeapTuple,
    maintained_indexes: &[Oid],
) -> Option<CatalogChange> {
    let find_id = |oid| {
        let class = catalog::find_cached_row(pg_sys::SysCacheIdentifier::RELOID, oid)?;
        get_storage_id(get_form(class)).map(TableId)
    };
    if catalog == catalog::INDEX {
        let index = get_form::<pg_sys::FormData_pg_index>(tuple);
        let id = find_id(index.indexrelid)?;
        let is_partial = !pg_sys::heap_attisnull(tuple, pg_sys::Anum_pg_index_indpred as i32, std::ptr::null_mut());
        Some(match (index.indisvalid, !index.indisready && maintained_indexes.contains(&index.indexrelid)) {
            (true, _) => CatalogChange::ValidateIndex { index: id, is_partial },
            (false, true) => CatalogChange::EndIndexMaintenance(id),
            (false, false) => CatalogChange::InvalidateIndex(id),
        })
    } else {
        let link = get_form::<InheritanceForm>(tuple);
        find_id(link.child).filter(|_| link.is_detach_pending).map(CatalogChange::UnlinkPartition)
    }
}

unsafe fn list_relations_of_renamed_namespaces(rows: &[&CapturedRow]) -> Vec<u32> {
    let is_renamed = |old: &&FormData_pg_namespace| {
        let name = pg_sys::get_namespace_name(old.oid);
        !name.is_null() && to_string(name) != to_string(old.nspname.data.as_ptr())
    };
    let old_rows = rows.iter().filter(|row| row.state == RowState::Deleted).map(|row| &*get_form(row.tuple));
    let namespaces: Vec<_> = old_rows.filter(is_renamed).map(|namespace| namespace.oid).collect();
    if namespaces.is_empty() {
        return Vec::new();
    }
    let relation = OpenRelation::open(catalog::CLASS.into(), pg_sys::AccessShareLock);
    let classes =
        scan_catalog(&relation, Oid::INVALID, &mut []).into_iter().map(|tuple| get_form::<FormData_pg_class>(tuple));
    classes.filter(|class| namespaces.contains(&class.relnamespace)).map(|class| class.oid.into()).collect()
}

unsafe fn get_put_change(relation: &OpenRelation, stored_tables: &StoredTables) -> Option<CatalogChange> {
    let class = relation.get_class();
    let id = get_storage_id(class).filter(|_| class.relpersistence as u8 != pg_sys::RELPERSISTENCE_TEMP)?;
    match class.relkind as u8 {
        pg_sys::RELKIND_SEQUENCE => {
            let state = has_new_storage(relation.0).then(|| crate::access::sequence::read_page(relation.0))?;
            return Some(CatalogChange::SetSequence(SequenceId(id), state));
        }
        pg_sys::RELKIND_RELATION | pg_sys::RELKIND_MATVIEW if !is_stored(relation.0) => {
            raise_unsupported("a permanent table with another access method", "Omit the USING clause.")
        }
        // CREATE INDEX CONCURRENTLY commits the index before its build could refuse it.
        pg_sys::RELKIND_INDEX => _ = crate::access::index::describe_columns(relation.0),
        _ => {}
    }
    let has_parent = class.relkind as u8 != pg_sys::RELKIND_INDEX
        && partitions::iter_ancestors(class.oid).next().is_some()
        && class.relispartition;
    let mut descriptor = describe_relation(relation.0);
    if (*relation.0).rd_index.is_null() {
        crate::ddl::apply::sql_types::add_sql_types(relation, &mut descriptor);
    }
    Some(CatalogChange::PutTable(TableDescriptor {
        database: to_string(pg_sys::get_database_name(pg_sys::MyDatabaseId)),
        namespace: to_string(pg_sys::get_namespace_name(class.relnamespace)),
        name: to_string(class.relname.data.as_ptr()),
        parent: has_parent.then(|| TableId(partitions::get_parent(class.oid).into())),
        field_ids: if has_parent { partitions::list_field_ids(relation, stored_tables) } else { Vec::new() },
        is_hidden: descriptor.is_hidden || !class.relispopulated || partitions::has_unlinked_descendant(class.oid),
        ..descriptor
    }))
}
