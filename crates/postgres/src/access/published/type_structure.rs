//! Finds the parts of a type whose output has the names of objects.

use pgrx::pg_sys::{self, FormData_pg_attribute, FormData_pg_type, Oid};

use crate::pg::ffi::get_attributes;
use crate::transaction::catalog::{ATTRIBUTE, FIRST_USER_OID, find_cached_row, get_form};
use crate::transaction::past::rows::PastCatalog;

/// Their output functions look up names.
const NAMING_TYPES: [Oid; 12] = [
    pg_sys::ACLITEMOID,
    pg_sys::REGCLASSOID,
    pg_sys::REGCOLLATIONOID,
    pg_sys::REGCONFIGOID,
    pg_sys::REGDICTIONARYOID,
    pg_sys::REGNAMESPACEOID,
    pg_sys::REGOPERATOROID,
    pg_sys::REGOPEROID,
    pg_sys::REGPROCEDUREOID,
    pg_sys::REGPROCOID,
    pg_sys::REGROLEOID,
    pg_sys::REGTYPEOID,
];
const RANGE_CATALOG: u32 = 3541;

/// The first columns of `pg_range`.
#[repr(C)]
struct RangeForm {
    range_type: Oid,
    subtype: Oid,
    multirange_type: Oid,
}

#[derive(Clone, Copy, PartialEq)]
pub enum ContainerKind {
    Array,
    Composite,
    Range,
    Multirange,
}

pub enum TypeStructure {
    /// No part of it has a name.
    Plain(Oid),
    Name(Oid),
    /// Has the type of each field, or the one type of its elements or bounds.
    Container(ContainerKind, Vec<TypeStructure>),
}

/// Reads `past`, or else the current catalog.
pub unsafe fn find_type<'a>(oid: Oid, past: Option<PastCatalog>) -> Option<&'a FormData_pg_type> {
    match past.filter(|_| oid.to_u32() >= FIRST_USER_OID) {
        Some(past) => past.find_form(pg_sys::TypeRelationId.into(), oid),
        None => find_cached_row(pg_sys::SysCacheIdentifier::TYPEOID, oid).map(|row| &*get_form(row)),
    }
}

pub fn is_array_type(definition: &FormData_pg_type) -> bool {
    definition.typelem != Oid::INVALID && definition.typlen == -1
}

unsafe fn list_field_types(definition: &FormData_pg_type, past: Option<PastCatalog>) -> Vec<Oid> {
    let attributes: Vec<&FormData_pg_attribute> = match past {
        Some(past) => past.list_forms(ATTRIBUTE, Some(definition.typrelid)),
        None => get_attributes(pg_sys::lookup_rowtype_tupdesc_copy(definition.oid, -1)).iter().collect(),
    };
    let mut fields = Vec::from_iter(attributes.into_iter().filter(|field| field.attnum > 0 && !field.attisdropped));
    fields.sort_by_key(|field| field.attnum);
    fields.into_iter().map(|field| field.atttypid).collect()
}

/// `oid` is a range or a multirange.
unsafe fn list_bound_types(oid: Oid, past: Option<PastCatalog>) -> Vec<Oid> {
    let Some(past) = past else {
        let range_type = Some(pg_sys::get_multirange_range(oid)).filter(|&range_type| range_type != Oid::INVALID);
        return vec![pg_sys::get_range_subtype(range_type.unwrap_or(oid))];
    };
    let ranges = past.list_forms::<RangeForm>(RANGE_CATALOG, None).into_iter();
    ranges.filter(|range| range.range_type == oid || range.multirange_type == oid).map(|range| range.subtype).collect()
}

impl TypeStructure {
    /// Reads `past`, or else the current catalog.
    pub unsafe fn for_type(oid: Oid, past: Option<PastCatalog>) -> Self {
        pg_sys::check_stack_depth();
        if NAMING_TYPES.contains(&oid) {
            return Self::Name(oid);
        }
        let past = past.filter(|_| oid.to_u32() >= FIRST_USER_OID);
        let Some(definition) = find_type(oid, past) else { return Self::Plain(oid) };
        let (kind, part_types) = match definition.typtype as u8 {
            pg_sys::TYPTYPE_DOMAIN => return Self::for_type(definition.typbasetype, past),
            pg_sys::TYPTYPE_COMPOSITE => (ContainerKind::Composite, list_field_types(definition, past)),
            pg_sys::TYPTYPE_RANGE => (ContainerKind::Range, list_bound_types(oid, past)),
            pg_sys::TYPTYPE_MULTIRANGE => (ContainerKind::Multirange, list_bound_types(oid, past)),
            _ if is_array_type(definition) => (ContainerKind::Array, vec![definition.typelem]),
            _ => return Self::Plain(oid),
        };
        let parts = Vec::from_iter(part_types.into_iter().map(|part_type| Self::for_type(part_type, past)));
        if parts.iter().any(Self::has_names) { Self::Container(kind, parts) } else { Self::Plain(oid) }
    }

    pub fn has_names(&self) -> bool {
        !matches!(self, Self::Plain(_))
    }
}
