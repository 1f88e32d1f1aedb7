//! Makes the numbers in generated cursor names, such as `<unnamed portal 1>`, follow the session.
//!
//! PostgreSQL counts them in a variable that has no symbol. The backend finds it as the only word of the server's zeroed data
//! that follows the names of several new portals.

use std::cell::Cell;
use std::ffi::CStr;

use pgrx::pg_sys;

use super::settings::with_optional_transaction;
use crate::pg::local::BackendLocal;

const PROBE_COUNT: usize = 4;

/// Null if the search has failed. The numbers then belong to the process.
static COUNTER: BackendLocal<Cell<*mut u32>> = BackendLocal::new(Cell::new(std::ptr::null_mut()));

unsafe fn generate_number() -> Option<u32> {
    let portal = pg_sys::CreateNewPortal();
    let name = CStr::from_ptr((*portal).name).to_string_lossy().into_owned();
    pg_sys::PortalDrop(portal, false);
    name.trim_matches(|character: char| !character.is_ascii_digit()).parse().ok()
}

unsafe fn search_counter() -> Option<*mut u32> {
    let [start, end] = [c"__bss_start", c"_end"].map(|name| libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) as usize);
    // Another object may define these symbols too, so they must enclose a variable of the server.
    (start != 0 && (start..end).contains(&(&raw const pg_sys::ActivePortal as usize))).then_some(())?;
    let addresses = (start.next_multiple_of(size_of::<u32>())..=end - size_of::<u32>()).step_by(size_of::<u32>());
    let first_number = generate_number()?;
    let mut candidates: Vec<_> =
        addresses.map(|address| address as *mut u32).filter(|word| word.read_volatile() == first_number).collect();
    for _ in 1..PROBE_COUNT {
        let number = generate_number()?;
        candidates.retain(|word| word.read_volatile() == number);
    }
    let [counter] = candidates[..] else { return None };
    counter.write_volatile(first_number - 1);
    Some(counter)
}

/// Must run before the first batch.
pub unsafe fn find_counter() {
    with_optional_transaction(true, || COUNTER.set(search_counter().unwrap_or_default()));
}

pub unsafe fn get_last_number() -> u32 {
    COUNTER.get().as_ref().copied().unwrap_or_default()
}

pub unsafe fn set_last_number(number: u32) {
    if let Some(counter) = COUNTER.get().as_mut() {
        *counter = number;
    }
}
