//! Keeps the verifier of `credentials.postgres_password` out of the stored catalog.
//!
//! Any ALTER ROLE stores the role's whole row, which replaces the bootstrapped one at every start. A stored verifier
//! of the configured password would therefore outlast a change of that password.

use pgrx::pg_sys::{self, FormData_pg_authid, HeapTuple};

use super::{OpenRelation, get_form};
use crate::pg::error::OrRaise;
use crate::pg::ffi::get_varlena_bytes;

/// In the data directory. The bootstrap script writes it.
const VERIFIER_PATH: &str = "configured_verifier";
/// PostgreSQL stores only hashes in `rolpassword`, so no statement can set this value.
const PLACEHOLDER: &str = "credentials.postgres_password";

/// Returns the form in which the row `tuple` of `catalog` is stored.
pub unsafe fn hide_verifier(catalog: u32, tuple: HeapTuple) -> HeapTuple {
    if is_bootstrap_superuser(catalog, tuple) { replace_password(tuple, &read_verifier(), PLACEHOLDER) } else { tuple }
}

/// The inverse of `hide_verifier`, with this node's configuration.
pub unsafe fn restore_verifier(catalog: u32, tuple: HeapTuple) -> HeapTuple {
    if is_bootstrap_superuser(catalog, tuple) { replace_password(tuple, PLACEHOLDER, &read_verifier()) } else { tuple }
}

unsafe fn is_bootstrap_superuser(catalog: u32, tuple: HeapTuple) -> bool {
    catalog == pg_sys::AuthIdRelationId.to_u32()
        && get_form::<FormData_pg_authid>(tuple).oid.to_u32() == pg_sys::BOOTSTRAP_SUPERUSERID
}

fn read_verifier() -> String {
    std::fs::read_to_string(VERIFIER_PATH).map_err(waterline_types::Error::from).or_raise().trim_end().to_owned()
}

unsafe fn replace_password(tuple: HeapTuple, old_password: &str, new_password: &str) -> HeapTuple {
    let roles = OpenRelation::open(pg_sys::AuthIdRelationId, pg_sys::AccessShareLock);
    let (descriptor, column, mut is_null) = ((*roles.0).rd_att, pg_sys::Anum_pg_authid_rolpassword as i32, false);
    let password = pg_sys::heap_getattr(tuple, column, descriptor, &mut is_null);
    if is_null || get_varlena_bytes(password) != old_password.as_bytes() {
        return tuple;
    }
    let value = pg_sys::cstring_to_text_with_len(new_password.as_ptr().cast(), new_password.len() as i32).into();
    pg_sys::heap_modify_tuple_by_cols(tuple, descriptor, 1, &column, &value, &false)
}
