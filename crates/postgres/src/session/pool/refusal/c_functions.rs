//! Decides which functions in C may assign a parameter, or run their arguments as SQL.
//!
//! Those of PostgreSQL's bundled extensions are listed. Any other may if it is VOLATILE, and its library imports a function for that.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::{CStr, OsStr};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use pgrx::pg_sys::{self, Oid};

use crate::pg::local::BackendLocal;

/// The symbols of the functions that assign a parameter, of `pg_trgm` and `isn`.
const ASSIGNING_SYMBOLS: [&[u8]; 2] = [b"set_limit", b"accept_weak_input"];
/// The prefixes of PostgreSQL's functions that assign a parameter or run a statement.
const ASSIGNING_IMPORTS: [&str; 7] = [
    "set_config_",
    "SetConfigOption",
    "SetPGVariable",
    "SetCurrentRoleId",
    "SetSessionAuthorization",
    "SPI_exec",
    "SPI_cursor_open",
];
/// These have such imports, but their unlisted functions change no setting of the session.
const KNOWN_LIBRARIES: [&str; 9] =
    ["dblink", "isn", "libwaterline", "pg_trgm", "pgxml", "plpgsql", "postgres_fdw", "refint", "tablefunc"];

/// The result of `has_assigning_import` for each library.
static LIBRARY_RESULTS: BackendLocal<RefCell<BTreeMap<Vec<u8>, bool>>> =
    BackendLocal::new(RefCell::new(BTreeMap::new()));

/// A function that runs a query from its arguments. Users may declare one under any name.
pub struct QueryFunction {
    pub oid: Oid,
    pub name: String,
    pub argument_count: usize,
    pub sql_argument_indexes: &'static [usize],
}

/// Returns the indexes of the arguments that the function `symbol`, of `tablefunc` or `xml2`, puts into a query without quoting.
pub fn get_sql_argument_indexes(symbol: &[u8]) -> Option<&'static [usize]> {
    match symbol {
        b"crosstab" => Some(&[0]),
        b"crosstab_hash" => Some(&[0, 1]),
        b"connectby_text" => Some(&[0, 1, 2]),
        b"connectby_text_serial" => Some(&[0, 1, 2, 3]),
        b"xpath_table" => Some(&[0, 1, 2, 4]),
        _ => None,
    }
}

/// Returns whether a call of `function`, which is `symbol` in `library`, may assign a parameter by itself.
pub unsafe fn may_assign_parameter(function: &pg_sys::FormData_pg_proc, library: &[u8], symbol: &[u8]) -> bool {
    // No statement names a handler, or a function that supports a type or an index. Many are VOLATILE only by default.
    let has_support_argument = |type_oid: &Oid| [pg_sys::INTERNALOID, pg_sys::CSTRINGOID].contains(type_oid);
    let is_support_function =
        function.proargtypes.values.as_slice(function.pronargs as usize).iter().any(has_support_argument)
            || pg_sys::get_typtype(function.prorettype) as u8 == pg_sys::TYPTYPE_PSEUDO
                && ![pg_sys::VOIDOID, pg_sys::RECORDOID, pg_sys::TRIGGEROID, pg_sys::ANYELEMENTOID]
                    .contains(&function.prorettype);
    let is_volatile = function.provolatile as u8 == pg_sys::PROVOLATILE_VOLATILE;
    ASSIGNING_SYMBOLS.contains(&symbol)
        || is_volatile
            && !is_support_function
            && *LIBRARY_RESULTS.borrow_mut().entry(library.into()).or_insert_with(|| has_assigning_import(library))
}

/// Also returns true if the file is not found. Loading it would run its initialization.
unsafe fn has_assigning_import(library: &[u8]) -> bool {
    let name = Path::new(OsStr::from_bytes(library.strip_prefix(b"$libdir/").unwrap_or(library)));
    if KNOWN_LIBRARIES.iter().any(|known_name| name == Path::new(known_name)) {
        return false;
    }
    let directory = CStr::from_ptr((&raw const pg_sys::pkglib_path).cast());
    let mut path = Path::new(OsStr::from_bytes(directory.to_bytes())).join(name).into_os_string();
    let contents = std::fs::read(&path).or_else(|_| {
        path.push(".so");
        std::fs::read(&path)
    });
    let Ok(contents) = contents else { return true };
    let has_import = |import: &&str| {
        !libc::memmem(contents.as_ptr().cast(), contents.len(), import.as_ptr().cast(), import.len()).is_null()
    };
    ASSIGNING_IMPORTS.iter().any(has_import)
}
