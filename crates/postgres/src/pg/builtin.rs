//! Replaces entries of PostgreSQL's built-in function table, for the behaviour that has no hook.
//!
//! It runs in the postmaster, so every backend inherits the result, and it refuses to start unless an entry is exactly
//! the expected one. JIT-compiled code does not call through the table, so the executor hook disables compilation.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::CStr;
use std::ptr;

use pgrx::pg_sys::{self, Datum, FunctionCallInfo};
use waterline_types::{Result, error};

use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;
use crate::pg::symbols::intercept_function;

pub type BuiltinFunction = unsafe extern "C-unwind" fn(FunctionCallInfo) -> Datum;

/// `FmgrBuiltin` in `utils/fmgrtab.h`.
#[repr(C)]
struct BuiltinEntry {
    oid: pg_sys::Oid,
    argument_count: i16,
    is_strict: bool,
    returns_set: bool,
    name: *const libc::c_char,
    function: Option<BuiltinFunction>,
}

unsafe extern "C" {
    static fmgr_builtins: BuiltinEntry;
    static fmgr_nbuiltins: libc::c_int;
    static fmgr_last_builtin_oid: u32;
    static fmgr_builtin_oid_index: u16;
}

/// The OID and the replacement for each C symbol.
static REPLACEMENTS: BackendLocal<RefCell<BTreeMap<&CStr, (u32, BuiltinFunction)>>> =
    BackendLocal::new(RefCell::new(BTreeMap::new()));

/// Makes every call through the entry of `function_oid` reach `replacement`, and returns the original function.
/// `name` is the entry's C symbol.
pub fn replace_function(function_oid: u32, name: &CStr, replacement: BuiltinFunction) -> Result<BuiltinFunction> {
    // SAFETY: the two symbols are the length and the first element of a static array in the server binary.
    let entries = unsafe { std::slice::from_raw_parts(&raw const fmgr_builtins, fmgr_nbuiltins as usize) };
    let entry = entries
        .iter()
        .find(|entry| entry.oid.to_u32() == function_oid)
        .ok_or_else(|| error!(Unsupported, "this PostgreSQL has no built-in function with OID {function_oid}"))?;
    // SAFETY: `entry.name` is a static C string, and `dlsym` only reads `name`.
    let (entry_name, symbol) = unsafe { (CStr::from_ptr(entry.name), libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr())) };
    let original = entry
        .function
        .filter(|&function| entry_name == name && function as usize == symbol as usize)
        .ok_or_else(|| error!(Unsupported, "built-in function {function_oid} is not PostgreSQL's own {name:?}"))?;
    // SAFETY: the entry is part of a constant table, and this is the postmaster.
    unsafe { overwrite_constant(&raw const entry.function, Some(replacement))? };
    REPLACEMENTS.borrow_mut().entry(entry_name).or_insert((function_oid, replacement));
    Ok(original)
}

/// Makes other libraries' direct calls of the replaced functions reach the replacements too. None can be added afterwards.
pub unsafe fn export_replacements() {
    for (name, (function_oid, replacement)) in REPLACEMENTS.take() {
        intercept_function(name, move |call| call_directly(function_oid, replacement, call.get_pointer(0)).value());
    }
}

/// A replacement identifies its function by `flinfo`, which in a direct call is null or describes the caller.
unsafe fn call_directly(function_oid: u32, replacement: BuiltinFunction, call: FunctionCallInfo) -> Datum {
    struct Restoration(FunctionCallInfo, *mut pg_sys::FmgrInfo, pg_sys::Oid);

    impl Drop for Restoration {
        fn drop(&mut self) {
            // SAFETY: both descriptors outlive the call.
            unsafe { ((*(*self.0).flinfo).fn_oid, (*self.0).flinfo) = (self.2, self.1) };
        }
    }

    let mut own_info = pg_sys::FmgrInfo { fn_mcxt: pg_sys::CurrentMemoryContext, ..Default::default() };
    let caller_info = (*call).flinfo;
    // A set-returning function keeps the address of its caller's descriptor, so that one cannot be copied.
    (*call).flinfo = if caller_info.is_null() { &raw mut own_info } else { caller_info };
    let caller_oid = std::mem::replace(&mut (*(*call).flinfo).fn_oid, function_oid.into());
    let _restoration = Restoration(call, caller_info, caller_oid);
    call_guarded!(replacement(call))
}

/// Makes this process look up `function` in `pg_proc`, and so consult `needs_fmgr_hook`. The lookup gives the same entry.
pub unsafe fn disable_fast_lookup(function: pg_sys::Oid) -> Result<()> {
    /// `InvalidOidBuiltinMapping`.
    const NO_ENTRY: u16 = u16::MAX;
    if function.to_u32() > fmgr_last_builtin_oid {
        return Ok(());
    }
    overwrite_constant((&raw const fmgr_builtin_oid_index).wrapping_add(function.to_u32() as usize), NO_ENTRY)
}

/// No other thread may write the page. `field` must be in a constant table of the server.
pub unsafe fn overwrite_constant<T>(field: *const T, value: T) -> Result<()> {
    let address = field.expose_provenance();
    set_page_protection(address, libc::PROT_READ | libc::PROT_WRITE)?;
    ptr::write_volatile(address as *mut T, value);
    set_page_protection(address, libc::PROT_READ)
}

/// Returns the OID of the entry that a call reached. A function in language `internal` is another name for one.
pub unsafe fn get_builtin_oid(function: pg_sys::Oid) -> u32 {
    if function.to_u32() < pg_sys::FirstNormalObjectId {
        return function.into();
    }
    let cache = pg_sys::SysCacheIdentifier::PROCOID as i32;
    let tuple = pg_sys::SearchSysCache1(cache, function.into());
    let source = pg_sys::SysCacheGetAttrNotNull(cache, tuple, pg_sys::Anum_pg_proc_prosrc as i16);
    let oid = pg_sys::fmgr_internal_function(pg_sys::text_to_cstring(source.cast_mut_ptr()));
    pg_sys::ReleaseSysCache(tuple);
    oid.into()
}

fn set_page_protection(address: usize, protection: libc::c_int) -> Result<()> {
    // SAFETY: the page belongs to a constant table in the middle of the server's read-only data.
    let status = unsafe {
        let page_size = libc::sysconf(libc::_SC_PAGESIZE) as usize;
        libc::mprotect((address - address % page_size) as *mut libc::c_void, page_size, protection)
    };
    if status == 0 { Ok(()) } else { Err(std::io::Error::last_os_error().into()) }
}
