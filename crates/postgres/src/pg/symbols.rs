//! Redirects the calls that other libraries make to PostgreSQL's C functions.
//!
//! The dynamic linker binds a library's imports when it loads it, through the server's symbol table. This module changes entries of
//! that table in the postmaster, and no code. So a redirection affects every library that is loaded later, in any process, and
//! neither the server's own calls nor this library's, which is the first that uses those functions.

use std::cell::RefCell;
use std::ffi::{CStr, c_void};
use std::ptr::null_mut;

use pgrx::pg_guard;
use waterline_types::{Result, error};

use crate::pg::builtin::overwrite_constant;
use crate::pg::error::OrRaise;
use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;

/// From `dlfcn.h`.
const RTLD_DL_SYMENT: libc::c_int = 1;

/// Stands for every function with at most nine arguments, if those and the result are integers or pointers. The C calling convention
/// gives each its own register or stack word, and lets the callee ignore further ones.
type Function = unsafe extern "C-unwind" fn(usize, usize, usize, usize, usize, usize, usize, usize, usize) -> usize;
/// The function's name, the original and the handler.
type Interception = (&'static CStr, Function, &'static dyn Fn(&Call) -> usize);

/// A library's call of an intercepted function.
pub struct Call {
    pub name: &'static CStr,
    original: Function,
    arguments: [usize; 9],
}

/// In the order of `ENTRY_POINTS`.
static INTERCEPTIONS: BackendLocal<RefCell<Vec<Interception>>> = BackendLocal::new(RefCell::new(Vec::new()));

macro_rules! list_entry_points {
    ($($index:literal)*) => { list_entry_points!(@rows [$($index)*] $($index)*) };
    (@rows $columns:tt $($row:literal)*) => { [$(list_entry_points!(@row $row $columns)),*] };
    (@row $row:literal [$($column:literal)*]) => { [$(enter_function::<$row, $column>),*] };
}

const ROW_LENGTH: usize = 18;
/// C passes no context, so each interception needs a function of its own.
static ENTRY_POINTS: [[Function; ROW_LENGTH]; ROW_LENGTH] =
    list_entry_points!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17);

/// Owns nothing that needs dropping, so an error may jump over it.
#[allow(clippy::too_many_arguments)]
unsafe extern "C-unwind" fn enter_function<const ROW: usize, const COLUMN: usize>(
    a: usize,
    b: usize,
    c: usize,
    d: usize,
    e: usize,
    f: usize,
    g: usize,
    h: usize,
    i: usize,
) -> usize {
    run_handler(ROW * ROW_LENGTH + COLUMN, &[a, b, c, d, e, f, g, h, i])
}

#[pg_guard]
#[inline(never)]
unsafe extern "C-unwind" fn run_handler(index: usize, arguments: &[usize; 9]) -> usize {
    let (name, original, handler) = INTERCEPTIONS.borrow()[index];
    handler(&Call { name, original, arguments: *arguments })
}

impl Call {
    pub fn get_pointer<T>(&self, index: usize) -> *mut T {
        std::ptr::with_exposed_provenance_mut(self.arguments[index])
    }

    /// For an `int` or an `Oid`. The remaining bits of its word are undefined.
    pub fn get_integer(&self, index: usize) -> u32 {
        self.arguments[index] as u32
    }

    pub fn get_boolean(&self, index: usize) -> bool {
        self.arguments[index] as u8 != 0
    }

    pub unsafe fn run_original(&self) -> usize {
        let [a, b, c, d, e, f, g, h, i] = self.arguments;
        call_guarded!((self.original)(a, b, c, d, e, f, g, h, i))
    }
}

/// Binds later imports of `name` to `address`. Fails unless the server defines the symbol, and it was not redirected before.
pub unsafe fn redirect_symbol(name: &CStr, address: usize) -> Result<usize> {
    let (original, mut entry) = (libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()), null_mut::<c_void>());
    let mut description: libc::Dl_info = std::mem::zeroed();
    if libc::dladdr1(original, &mut description, &mut entry, RTLD_DL_SYMENT) == 0
        || entry.is_null()
        || CStr::from_ptr(description.dli_sname) != name
    {
        return Err(error!(Unsupported, "this PostgreSQL does not export the function {name:?}"));
    }
    // The value is relative to the server's base address.
    let value = &raw const (*entry.cast::<libc::Elf64_Sym>()).st_value;
    overwrite_constant(value, (*value).wrapping_add(address.wrapping_sub(original as usize) as u64))?;
    if libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) as usize != address {
        return Err(error!(Unsupported, "the dynamic linker ignores the redirection of {name:?}"));
    }
    Ok(original as usize)
}

/// Makes the libraries that are loaded later call `handler` instead of the function `name`, whose type must fit [`Function`].
pub unsafe fn intercept_function(name: &'static CStr, handler: impl Fn(&Call) -> usize + 'static) {
    let index = INTERCEPTIONS.borrow().len();
    let original = redirect_symbol(name, ENTRY_POINTS.as_flattened()[index] as usize).or_raise();
    let original = std::mem::transmute::<usize, Function>(original);
    INTERCEPTIONS.borrow_mut().push((name, original, Box::leak(Box::new(handler))));
}
