//! Gives storage's descriptors the PostgreSQL types of their columns, which analytics needs to interpret stored text.

use std::collections::BTreeSet;
use std::ffi::CString;

use pgrx::pg_sys::{self, Oid};
use waterline_client::gateway::block_on;
use waterline_types::record::CatalogChange;
use waterline_types::{Result, SqlType, TableDescriptor};

use crate::codec::key::{get_collation_order, is_builtin_c_utf8};
use crate::ddl::catalog::store::{self, Storage};
use crate::ddl::catalog::{OpenRelation, to_string};
use crate::ddl::shared::get_state;
use crate::ffi::get_attributes;
use crate::relation::{get_storage_id, is_stored};

pub unsafe fn add_sql_types(relation: &OpenRelation, descriptor: &mut TableDescriptor) {
    let key_index = OpenRelation::try_open(pg_sys::RelationGetPrimaryKeyIndex(relation.0, false), pg_sys::NoLock);
    let key_numbers = key_index.as_ref().map_or(&[][..], |index| {
        let definition = &*(*index.0).rd_index;
        definition.indkey.values.as_slice(definition.indnkeyatts as usize)
    });
    let columns = descriptor.columns.iter_mut().zip(get_attributes((*relation.0).rd_att));
    for (column, attribute) in columns.filter(|(column, _)| !column.is_dropped) {
        let mut modifier = attribute.atttypmod;
        let base_type = pg_sys::getBaseTypeAndTypmod(attribute.atttypid, &mut modifier);
        let has_collation = attribute.attcollation != Oid::INVALID;
        let collation = if has_collation { attribute.attcollation } else { pg_sys::DEFAULT_COLLATION_OID };
        let order = get_collation_order(collation);
        column.sql_type = Some(SqlType {
            oid: base_type.into(),
            modifier,
            name: to_string(pg_sys::format_type_be(base_type)),
            is_enum: pg_sys::type_is_enum(base_type),
            is_primary_key: key_numbers.contains(&attribute.attnum),
            was_primary_key: false,
            has_byte_order: order == Some(true),
            has_byte_equality: order.is_some(),
            has_default_case_rules: is_builtin_c_utf8(collation),
        });
    }
}

/// Returns whether the keys of the rows of `relation` may hold the values of a dropped column.
pub unsafe fn has_dropped_key_column(relation: &OpenRelation) -> bool {
    let attributes = get_attributes((*relation.0).rd_att);
    if !is_stored(relation.0)
        || !attributes.iter().any(|attribute| attribute.attisdropped)
        || pg_sys::RelationGetPrimaryKeyIndex(relation.0, false) != Oid::INVALID
    {
        return false;
    }
    let control = store::run_separately(|storage| block_on(storage.fetch_control_state()));
    // Storage that this transaction has created has no descriptor yet.
    control.tables.get(&get_storage_id(relation.0)).is_none_or(|table| {
        let dropped_columns = table.columns.iter().zip(attributes).filter(|(_, attribute)| attribute.attisdropped);
        dropped_columns
            .flat_map(|(column, _)| &column.sql_type)
            .any(|known| known.is_primary_key || known.was_primary_key)
    })
}

/// Returns the descriptors of format version 1 that analytics reads.
fn list_untyped_tables(storage: &mut Storage) -> Result<Vec<TableDescriptor>> {
    let control = block_on(storage.fetch_control_state())?;
    let tables = control.tables.values().filter(|table| !table.is_hidden && table.lacks_sql_types());
    Ok(tables.map(|table| TableDescriptor::clone(table)).collect())
}

/// Returns the databases that need [`upgrade_descriptors`]. No transaction may be open.
pub unsafe fn list_databases_to_upgrade() -> Result<BTreeSet<u32>> {
    let tables = store::try_run_separately(list_untyped_tables)?;
    Ok(find_database_oids(tables.iter().map(|table| &*table.database)))
}

/// Skips the names that no database has. No transaction may be open.
pub unsafe fn find_database_oids<'a>(names: impl Iterator<Item = &'a str>) -> BTreeSet<u32> {
    pg_sys::StartTransactionCommand();
    let names = BTreeSet::from_iter(names).into_iter().filter_map(|name| CString::new(name).ok());
    let oids =
        names.map(|name| pg_sys::get_database_oid(name.as_ptr(), true).to_u32()).filter(|&oid| oid != 0).collect();
    pg_sys::AbortCurrentTransaction();
    oids
}

/// Adds the SQL types to the descriptors of the current database, unless the local catalog is behind.
///
/// The lock on the head keeps the catalog from changing. Relations are not locked, because a transaction that holds one
/// may be waiting for the head.
pub unsafe fn upgrade_descriptors(storage: &mut Storage) -> Result<()> {
    if store::try_lock_head(storage)?.is_none_or(|head| head.version != get_state().get_applied_version()) {
        return Ok(());
    }
    let database = to_string(pg_sys::get_database_name(pg_sys::MyDatabaseId));
    for mut table in list_untyped_tables(storage)?.into_iter().filter(|table| table.database == database) {
        for column in table.columns.iter_mut().filter(|column| !column.is_dropped) {
            column.sql_type = Some(SqlType::for_column_type(column.column_type));
        }
        let [namespace, name] = [&table.namespace, &table.name].map(|text| CString::new(&**text).unwrap_or_default());
        let oid = pg_sys::get_relname_relid(name.as_ptr(), pg_sys::get_namespace_oid(namespace.as_ptr(), true));
        if let Some(relation) = OpenRelation::try_open(oid, pg_sys::NoLock) {
            add_sql_types(&relation, &mut table);
        }
        storage.add_catalog_change(CatalogChange::PutTable(table));
    }
    store::commit(storage).map(drop)
}
