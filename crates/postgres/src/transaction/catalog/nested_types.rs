//! Lists the user-defined types that a stored value depends on.

use std::collections::BTreeSet;

use pgrx::pg_sys::{self, Oid};

use super::FIRST_USER_OID;
use crate::pg::ffi::get_attributes;

/// Adds `type_oid` and the types inside it, unless they are built in.
pub unsafe fn add_nested_types(type_oid: Oid, types: &mut BTreeSet<u32>) {
    if type_oid.to_u32() < FIRST_USER_OID || !types.insert(type_oid.into()) {
        return;
    }
    let getters =
        [pg_sys::get_element_type, pg_sys::getBaseType, pg_sys::get_range_subtype, pg_sys::get_multirange_range];
    getters.into_iter().for_each(|get_inner_type| add_nested_types(get_inner_type(type_oid), types));
    if pg_sys::get_typtype(type_oid) as u8 == pg_sys::TYPTYPE_COMPOSITE {
        let columns = get_attributes(pg_sys::lookup_rowtype_tupdesc_copy(type_oid, -1));
        columns.iter().for_each(|column| add_nested_types(column.atttypid, types));
    }
}

/// Returns the types of the columns of `relation` and the types inside them, unless they are built in.
pub unsafe fn list_nested_types(relation: pg_sys::Relation) -> BTreeSet<u32> {
    let mut types = BTreeSet::new();
    let column_types: Vec<_> = get_attributes((*relation).rd_att).iter().map(|column| column.atttypid).collect();
    column_types.into_iter().for_each(|oid| add_nested_types(oid, &mut types));
    types
}
