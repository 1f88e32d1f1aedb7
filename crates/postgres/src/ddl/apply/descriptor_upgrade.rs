//! Corrects the descriptors that earlier builds have stored, from the catalog that a starting node has loaded.

use std::ffi::CString;

use pgrx::pg_sys::{self, Oid};
use waterline_types::record::CatalogChange;
use waterline_types::schema::IndexCoverage;
use waterline_types::{ControlState, Result, SqlType, TableDescriptor, TableId};

use super::sql_types::{add_sql_types, contains_nondeterministic_text};
use crate::ddl::publish::descriptors::{can_validate_index, get_concurrent_change};
use crate::transaction::catalog::shared::get_state;
use crate::transaction::catalog::store::{self, Storage};
use crate::transaction::catalog::{self, OpenRelation, scan_catalog, to_string};

/// Returns false if the descriptors of the current database may still be outdated. A head above the local catalog means that
/// another node has corrected them, since none serves clients before.
///
/// The lock on the head keeps the catalog from changing. Relations are not locked, because a transaction that holds one
/// may be waiting for the head.
pub unsafe fn upgrade_descriptors(storage: &mut Storage) -> Result<bool> {
    if list_corrections(&store::fetch_current_control_state(storage)?).is_empty() {
        return Ok(true);
    }
    let Some(head) = store::try_lock_head(storage)? else { return Ok(false) };
    // Another starting node may have held the head meanwhile.
    let changes = list_corrections(&store::fetch_current_control_state(storage)?);
    if !changes.is_empty() && head.version == get_state().get_applied_version() {
        changes.into_iter().for_each(|change| storage.add_catalog_change(change));
        store::commit(storage)?;
    }
    Ok(true)
}

unsafe fn list_corrections(control: &ControlState) -> Vec<CatalogChange> {
    let database = to_string(pg_sys::get_database_name(pg_sys::MyDatabaseId));
    let tables = control.tables.values().filter(|table| !table.is_hidden && table.database == database);
    let mut changes: Vec<_> = tables.filter_map(|table| correct_table(table)).map(CatalogChange::PutTable).collect();
    let get_coverage = |id: &TableId| control.tables.get(id).and_then(|table| table.index).map(|index| index.coverage);
    let is_missing = |change: &CatalogChange| match change {
        CatalogChange::UnlinkPartition(id) => control.tables.get(id).is_some_and(|table| table.parent.is_some()),
        CatalogChange::InvalidateIndex(id) => {
            matches!(get_coverage(id), Some(IndexCoverage::Complete | IndexCoverage::Partial))
        }
        CatalogChange::ValidateIndex { index, .. } => {
            matches!(get_coverage(index), Some(IndexCoverage::Invalid | IndexCoverage::Unmaintained))
                && can_validate_index(control)
        }
        _ => false,
    };
    for oid in [catalog::INHERITS, catalog::INDEX] {
        let rows = scan_catalog(&OpenRelation::open(oid.into(), pg_sys::AccessShareLock), Oid::INVALID, &mut []);
        changes.extend(rows.into_iter().filter_map(|row| get_concurrent_change(oid, row, &[])).filter(is_missing));
    }
    changes
}

/// Format version 1 has no SQL types, and up to version 3 `has_byte_equality` ignores the components of a type.
unsafe fn has_outdated_sql_types(table: &TableDescriptor) -> bool {
    let mut sql_types = table.columns.iter().filter(|column| !column.is_dropped).flat_map(|column| &column.sql_type);
    table.lacks_sql_types()
        || sql_types.any(|sql_type| sql_type.has_byte_equality && contains_nondeterministic_text(sql_type.oid.into()))
}

/// Updates the SQL types, and hides an unpopulated materialized view. Returns `None` if `table` is correct.
unsafe fn correct_table(table: &TableDescriptor) -> Option<TableDescriptor> {
    let [namespace, name] = [&table.namespace, &table.name].map(|text| CString::new(&**text).unwrap_or_default());
    let oid = pg_sys::get_relname_relid(name.as_ptr(), pg_sys::get_namespace_oid(namespace.as_ptr(), true));
    let class = catalog::find_cached_row(pg_sys::SysCacheIdentifier::RELOID, oid);
    let is_hidden = class.is_some_and(|row| !catalog::get_form::<pg_sys::FormData_pg_class>(row).relispopulated);
    let is_outdated = has_outdated_sql_types(table);
    let mut corrected = (is_hidden || is_outdated).then(|| TableDescriptor { is_hidden, ..table.clone() })?;
    if is_outdated {
        for column in corrected.columns.iter_mut().filter(|column| !column.is_dropped) {
            column.sql_type = Some(SqlType::for_column_type(column.column_type));
        }
        if let Some(relation) = OpenRelation::try_open(oid, pg_sys::NoLock) {
            add_sql_types(&relation, &mut corrected);
        }
    }
    Some(corrected)
}
