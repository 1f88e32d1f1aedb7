//! Which client each backend is serving.

use std::cell::Cell;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicI32, Ordering};

use foldhash::HashMap;
use pgrx::{pg_guard, pg_sys};
use waterline_ipc::sessions::{ClientIdentity, FIRST_SESSION_NUMBER};

use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;

unsafe extern "C" {
    fn waterline_set_client_address(session_number: i32, ip: *const u8, ip_length: usize, port: u16);
}

/// Shared memory of one backend, alone in its cache line.
#[repr(align(64))]
struct Slot {
    /// 0 unless the process serves clients.
    pid: AtomicI32,
    /// 0 while the backend is idle in the pool.
    session_number: AtomicI32,
}

static SLOTS: BackendLocal<Cell<&[Slot]>> = BackendLocal::new(Cell::new(&[]));
static CLIENT: BackendLocal<Cell<Option<ClientIdentity>>> = BackendLocal::new(Cell::new(None));
static mut NEXT_REQUEST_HOOK: pg_sys::shmem_request_hook_type = None;
static mut NEXT_STARTUP_HOOK: pg_sys::shmem_startup_hook_type = None;

pub unsafe fn install_hooks() {
    NEXT_REQUEST_HOOK = pg_sys::shmem_request_hook;
    pg_sys::shmem_request_hook = Some(request_memory);
    NEXT_STARTUP_HOOK = pg_sys::shmem_startup_hook;
    pg_sys::shmem_startup_hook = Some(attach_memory);
}

#[pg_guard]
unsafe extern "C-unwind" fn request_memory() {
    if let Some(next_hook) = NEXT_REQUEST_HOOK {
        call_guarded!(next_hook());
    }
    pg_sys::RequestAddinShmemSpace(pg_sys::MaxBackends as usize * size_of::<Slot>());
}

#[pg_guard]
unsafe extern "C-unwind" fn attach_memory() {
    if let Some(next_hook) = NEXT_STARTUP_HOOK {
        call_guarded!(next_hook());
    }
    let count = pg_sys::MaxBackends as usize;
    let slots =
        pg_sys::ShmemInitStruct(c"waterline clients".as_ptr(), count * size_of::<Slot>(), &mut false).cast::<Slot>();
    slots.write_bytes(0, count);
    SLOTS.set(std::slice::from_raw_parts(slots, count));
}

unsafe fn get_own_slot() -> &'static Slot {
    &SLOTS.get()[pg_sys::MyProcNumber as usize]
}

pub unsafe fn register_backend() {
    get_own_slot().pid.store(pg_sys::MyProcPid, Ordering::Release);
    pg_sys::on_shmem_exit(Some(unregister_backend), pg_sys::Datum::null());
}

#[pg_guard]
unsafe extern "C-unwind" fn unregister_backend(_exit_code: i32, _argument: pg_sys::Datum) {
    get_own_slot().pid.store(0, Ordering::Release);
}

#[inline]
pub unsafe fn set_client(client: Option<ClientIdentity>) {
    CLIENT.set(client);
    get_own_slot().session_number.store(client.map_or(0, |client| client.session_number), Ordering::Release);
    if let Some(client) = client {
        let address = SocketAddr::from(client.client_address);
        let set_address =
            |ip: &[u8]| waterline_set_client_address(client.session_number, ip.as_ptr(), ip.len(), address.port());
        match address.ip() {
            IpAddr::V4(ip) => set_address(&ip.octets()),
            IpAddr::V6(ip) => set_address(&ip.octets()),
        }
    }
}

#[inline]
pub fn get_client() -> Option<ClientIdentity> {
    CLIENT.get()
}

/// Yields the process id of each backend for clients, and the number of the session that it serves.
pub fn iter_backends() -> impl Iterator<Item = (i32, Option<i32>)> {
    SLOTS.get().iter().filter_map(|slot| {
        let pid = slot.pid.load(Ordering::Acquire);
        (pid != 0).then(|| (pid, Some(slot.session_number.load(Ordering::Acquire)).filter(|&number| number != 0)))
    })
}

/// Returns the process id of the backend that serves the session `visible_pid`, or else `visible_pid` itself.
pub fn resolve_pid(visible_pid: i32) -> i32 {
    if visible_pid < FIRST_SESSION_NUMBER {
        return visible_pid;
    }
    iter_backends().find(|&(_, number)| number == Some(visible_pid)).map_or(visible_pid, |(pid, _)| pid)
}

/// Translates the process ids in the result of an observation.
pub struct PidMap(HashMap<i32, Option<i32>>);

impl PidMap {
    pub fn capture_around<T>(observe: impl FnOnce() -> T) -> (Self, T) {
        let mut numbers: HashMap<_, _> = iter_backends().collect();
        let result = observe();
        for (pid, number) in iter_backends() {
            let earlier_number = numbers.entry(pid).or_default();
            if *earlier_number != number {
                *earlier_number = None;
            }
        }
        (Self(numbers), result)
    }

    /// Returns `None` for a backend that did not serve one session throughout. What was observed of it has ended, and
    /// must not be attributed to its next session.
    pub fn to_visible_pid(&self, pid: i32) -> Option<i32> {
        self.0.get(&pid).copied().unwrap_or(Some(pid))
    }
}
