//! Classifies types by what their input functions read.

use pgrx::pg_sys::{self, Oid};

/// Returns whether `type_oid` is or contains a domain, whose constraints may read anything, or `timetz`, which reads the date.
pub unsafe fn has_unstable_input(type_oid: Oid) -> bool {
    if type_oid.to_u32() < pg_sys::FirstGenbkiObjectId {
        return [pg_sys::TIMETZOID, pg_sys::TIMETZARRAYOID].contains(&type_oid);
    }
    match pg_sys::get_typtype(type_oid) as u8 {
        pg_sys::TYPTYPE_DOMAIN => true,
        pg_sys::TYPTYPE_RANGE => has_unstable_input(pg_sys::get_range_subtype(type_oid)),
        pg_sys::TYPTYPE_MULTIRANGE => has_unstable_input(pg_sys::get_multirange_range(type_oid)),
        pg_sys::TYPTYPE_COMPOSITE => {
            let descriptor = pgrx::PgTupleDesc::from_pg(pg_sys::lookup_rowtype_tupdesc(type_oid, -1));
            descriptor.iter().any(|attribute| has_unstable_input(attribute.atttypid))
        }
        _ => has_unstable_input(pg_sys::get_element_type(type_oid)),
    }
}
