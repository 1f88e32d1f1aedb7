//! Gives storage's descriptors the PostgreSQL types of their columns, which analytics needs to interpret stored text.

use std::collections::BTreeSet;

use pgrx::pg_sys::{self, Oid};
use waterline_ipc::block_on;
use waterline_types::{SqlType, TableDescriptor};

use crate::access::relation::{get_storage_id, is_stored};
use crate::pg::codec::key::{get_collation_order, is_builtin_c_utf8};
use crate::pg::ffi::get_attributes;
use crate::transaction::catalog::{OpenRelation, list_databases, store, to_string};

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
            has_byte_equality: order.is_some() && !contains_nondeterministic_text(base_type),
            has_default_case_rules: is_builtin_c_utf8(collation),
        });
    }
}

/// Returns whether an element, field or bound of `type_oid`, at any depth, is `citext` or has a nondeterministic
/// collation. Returns false for an OID that the local catalog lacks.
pub unsafe fn contains_nondeterministic_text(type_oid: Oid) -> bool {
    pg_sys::check_stack_depth();
    let is_nondeterministic = |component_type: Oid, collation: Oid| {
        if component_type == Oid::INVALID {
            return false;
        }
        let base_type = pg_sys::getBaseType(component_type);
        collation != Oid::INVALID && get_collation_order(collation).is_none()
            || to_string(pg_sys::format_type_be(base_type)).rsplit('.').next() == Some("citext")
            || contains_nondeterministic_text(base_type)
    };
    match pg_sys::get_typtype(type_oid) as u8 {
        pg_sys::TYPTYPE_COMPOSITE => OpenRelation::try_open(pg_sys::get_typ_typrelid(type_oid), pg_sys::NoLock)
            .is_some_and(|relation| {
                let mut fields = get_attributes((*relation.0).rd_att).iter().filter(|field| !field.attisdropped);
                fields.any(|field| is_nondeterministic(field.atttypid, field.attcollation))
            }),
        pg_sys::TYPTYPE_RANGE => {
            is_nondeterministic(pg_sys::get_range_subtype(type_oid), pg_sys::get_range_collation(type_oid))
        }
        pg_sys::TYPTYPE_MULTIRANGE => is_nondeterministic(pg_sys::get_multirange_range(type_oid), Oid::INVALID),
        _ => is_nondeterministic(pg_sys::get_element_type(type_oid), Oid::INVALID),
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

/// Skips the names that no database has. No transaction may be open.
pub unsafe fn find_database_oids<'a>(names: impl Iterator<Item = &'a str>) -> BTreeSet<u32> {
    pg_sys::StartTransactionCommand();
    let (names, mut databases) = (BTreeSet::from_iter(names), list_databases());
    databases.retain(|database| names.contains(&*to_string(database.datname.data.as_ptr())));
    let oids = databases.iter().map(|database| database.oid.into()).collect();
    pg_sys::AbortCurrentTransaction();
    oids
}
