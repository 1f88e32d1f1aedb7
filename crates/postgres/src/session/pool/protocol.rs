//! Connects PostgreSQL's protocol layer to the gateway's mailbox.
//!
//! Output is captured by replacing `PqCommMethods`. Input is supplied through the port's `raw_buf`, which PostgreSQL
//! reads before its socket. Both avoid system calls.

use std::cell::{Cell, RefCell};
use std::ffi::{c_char, c_int, c_void};
use std::time::{Duration, Instant};

use bytes::Bytes;
use pgrx::{pg_guard, pg_sys};
use waterline_ipc::dispatch::IGNORED_MESSAGE_TYPES;

use super::fatal_errors;
use super::output::{ERROR_RESPONSE, NOTICE_RESPONSE};
use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;
use crate::transaction::state::BATCH;

pub const READY_FOR_QUERY: u8 = b'Z';
/// The length of a Sync message.
pub const SYNC_BYTES: usize = 5;
/// The initial size of PostgreSQL's send buffer.
const MAX_UNFLUSHED_BYTES: usize = 8 << 10;
/// The send buffer never shrinks, so a larger message is sent in blocking writes.
const MAX_BUFFERED_MESSAGE_BYTES: usize = 64 << 20;
/// `PQ_LARGE_MESSAGE_LIMIT`.
const MAX_MESSAGE_BYTES: c_int = (1 << 30) - 2;

/// `PQcommMethods` in `libpq/libpq.h`.
#[repr(C)]
#[derive(Clone, Copy)]
struct ProtocolMethods {
    reset: usize,
    flush: unsafe extern "C-unwind" fn() -> c_int,
    flush_if_writable: unsafe extern "C-unwind" fn() -> c_int,
    is_send_pending: unsafe extern "C-unwind" fn() -> bool,
    put_message: unsafe extern "C-unwind" fn(c_char, *const c_char, usize) -> c_int,
    /// Enlarges the send buffer, and calls the installed `put_message`.
    put_message_without_blocking: unsafe extern "C-unwind" fn(c_char, *const c_char, usize),
}

type AuthenticationHook = Option<unsafe extern "C-unwind" fn(*mut c_void, c_int)>;

unsafe extern "C" {
    static mut PqCommMethods: *const ProtocolMethods;
    static mut ClientAuthentication_hook: AuthenticationHook;
    static BlockSig: libc::sigset_t;
    fn waterline_set_port_input(input: *const u8, byte_count: usize);
    fn waterline_count_port_input() -> usize;
    fn waterline_get_port_socket() -> c_int;
}

unsafe extern "C-unwind" {
    fn pq_startmsgread();
    fn pq_endmsgread();
    fn pq_peekbyte() -> c_int;
    fn pq_getbyte() -> c_int;
    fn pq_getmessage(buffer: pg_sys::StringInfo, max_bytes: c_int) -> c_int;
}

static NEXT_AUTHENTICATION_HOOK: BackendLocal<Cell<AuthenticationHook>> = BackendLocal::new(Cell::new(None));
static SOCKET_METHODS: BackendLocal<Cell<*const ProtocolMethods>> = BackendLocal::new(Cell::new(std::ptr::null()));
static METHODS: BackendLocal<Cell<Option<ProtocolMethods>>> = BackendLocal::new(Cell::new(None));
static IS_BUFFERING_MESSAGE: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// The next flush is that of a dropped notice.
static IS_NOTICE_DROPPED: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
static UNFLUSHED_BYTES: BackendLocal<Cell<usize>> = BackendLocal::new(Cell::new(0));
/// The port points into it.
static INPUT: BackendLocal<RefCell<Bytes>> = BackendLocal::new(RefCell::new(Bytes::new()));

pub unsafe fn install_hooks() {
    NEXT_AUTHENTICATION_HOOK.set((&raw mut ClientAuthentication_hook).replace(Some(observe_login)));
}

pub unsafe fn set_input(input: Bytes) {
    waterline_set_port_input(input.as_ptr(), input.len());
    INPUT.replace(input);
}

/// Returns the number of bytes that PostgreSQL can read without its socket.
pub unsafe fn count_unread_bytes() -> usize {
    waterline_count_port_input()
}

/// Returns whether PostgreSQL has input to read within `timeout`.
pub unsafe fn wait_for_input(timeout: Duration) -> bool {
    let deadline = Instant::now() + timeout;
    let mut request = libc::pollfd { fd: waterline_get_port_socket(), events: libc::POLLIN, revents: 0 };
    while count_unread_bytes() == 0 {
        let remaining_ms = deadline.saturating_duration_since(Instant::now()).as_millis() as c_int;
        // A signal interrupts the call.
        if let ready_count @ 0.. = libc::poll(&mut request, 1, remaining_ms) {
            return ready_count > 0;
        }
    }
    true
}

/// Waits until the client's socket has `socket_event` or the latch is set.
unsafe fn wait_for_socket(socket_event: u32, wait_event: u32) {
    let events = (pg_sys::WL_LATCH_SET | pg_sys::WL_EXIT_ON_PM_DEATH | socket_event) as c_int;
    // The wait would register its event set with the resource owner, which a failed block has already released.
    let owner = (&raw mut pg_sys::CurrentResourceOwner).replace(std::ptr::null_mut());
    pg_sys::WaitLatchOrSocket(pg_sys::MyLatch, events, waterline_get_port_socket(), -1, wait_event);
    pg_sys::CurrentResourceOwner = owner;
    pg_sys::ResetLatch(pg_sys::MyLatch);
}

/// Must run between two batches. Discards the messages that have no effect there, and returns whether another batch has arrived.
pub unsafe fn has_later_batch() -> bool {
    let buffer = pg_sys::makeStringInfo();
    while wait_for_input(Duration::ZERO) {
        call_guarded!(pq_startmsgread());
        let tag = u8::try_from(call_guarded!(pq_peekbyte())).ok();
        if !tag.is_some_and(|tag| IGNORED_MESSAGE_TYPES.contains(&tag)) {
            call_guarded!(pq_endmsgread());
            return tag.is_some_and(|tag| tag != b'X');
        }
        call_guarded!(pq_getbyte());
        // As in PostgreSQL, a truncated message or an invalid length ends the session.
        if call_guarded!(pq_getmessage(buffer, MAX_MESSAGE_BYTES)) != 0 {
            exit_without_message(0);
        }
    }
    false
}

/// Sends the ErrorResponse `body`, whose severity must be FATAL, and ends the process.
pub unsafe fn exit_with_error(body: &[u8]) -> ! {
    let methods = *PqCommMethods;
    call_guarded!((methods.put_message)(ERROR_RESPONSE as c_char, body.as_ptr().cast(), body.len()));
    call_guarded!((methods.flush)());
    exit_without_message(1)
}

/// PostgreSQL does the same when it loses its client.
pub unsafe fn exit_without_message(exit_code: c_int) -> ! {
    pg_sys::whereToSendOutput = pg_sys::CommandDest::DestNone;
    pg_sys::proc_exit(exit_code);
    unreachable!("proc_exit does not return")
}

unsafe fn set_methods(methods: ProtocolMethods) {
    PqCommMethods = (*METHODS.as_ptr()).insert(methods);
}

#[pg_guard]
unsafe extern "C-unwind" fn observe_login(port: *mut c_void, status: c_int) {
    if let Some(hook) = NEXT_AUTHENTICATION_HOOK.get() {
        call_guarded!(hook(port, status));
    }
    super::defaults::record_server_assignments();
    SOCKET_METHODS.set(PqCommMethods);
    set_methods(ProtocolMethods { put_message: put_login_message, ..*PqCommMethods });
}

/// The login ends with the first ReadyForQuery.
#[pg_guard]
unsafe extern "C-unwind" fn put_login_message(message_type: c_char, body: *const c_char, length: usize) -> c_int {
    let socket_methods = SOCKET_METHODS.get();
    match message_type as u8 {
        READY_FOR_QUERY if crate::pg::settings::is_pooled() => {
            set_methods(ProtocolMethods { flush: flush_login, ..*socket_methods })
        }
        READY_FOR_QUERY if crate::ddl::is_peer_session() => PqCommMethods = socket_methods,
        READY_FOR_QUERY => set_methods(ProtocolMethods {
            put_message: put_dedicated_message,
            put_message_without_blocking: buffer_dedicated_message,
            flush: flush_dedicated_messages,
            ..*socket_methods
        }),
        _ => {}
    }
    call_guarded!(((*socket_methods).put_message)(message_type, body, length))
}

#[pg_guard]
unsafe extern "C-unwind" fn put_dedicated_message(message_type: c_char, body: *const c_char, length: usize) -> c_int {
    let put_blocking = || call_guarded!(((*SOCKET_METHODS.get()).put_message)(message_type, body, length));
    if IS_BUFFERING_MESSAGE.take() {
        return put_blocking();
    }
    match message_type as u8 {
        ERROR_RESPONSE => fatal_errors::observe_error(std::slice::from_raw_parts(body.cast(), length)),
        READY_FOR_QUERY => {
            crate::transaction::temporary_tables::update_disk_usage();
            super::interrupts::clear_shortened_timeout();
            fatal_errors::check_no_later_batch();
            BATCH.was_canceled_before_start.set(false);
        }
        _ => {}
    }
    if length > MAX_BUFFERED_MESSAGE_BYTES || is_in_quit_handler() {
        return put_blocking();
    }
    buffer_dedicated_message(message_type, body, length);
    UNFLUSHED_BYTES.set(UNFLUSHED_BYTES.get() + 1 + size_of::<u32>() + length);
    if UNFLUSHED_BYTES.get() >= MAX_UNFLUSHED_BYTES { flush_dedicated_messages() } else { 0 }
}

#[pg_guard]
unsafe extern "C-unwind" fn buffer_dedicated_message(message_type: c_char, body: *const c_char, length: usize) {
    IS_BUFFERING_MESSAGE.set(true);
    call_guarded!(((*SOCKET_METHODS.get()).put_message_without_blocking)(message_type, body, length));
}

/// PostgreSQL's blocking write absorbs no signal barrier, so a client that does not read would stall DROP DATABASE.
#[pg_guard]
unsafe extern "C-unwind" fn flush_dedicated_messages() -> c_int {
    let methods = *SOCKET_METHODS.get();
    UNFLUSHED_BYTES.set(0);
    // That write handles a termination, and nothing may be absorbed while interrupts are held.
    while pg_sys::InterruptHoldoffCount == 0 && !is_in_quit_handler() && !crate::transaction::is_terminating() {
        let status = call_guarded!((methods.flush_if_writable)());
        if status != 0 || !call_guarded!((methods.is_send_pending)()) {
            return status;
        }
        wait_for_socket(pg_sys::WL_SOCKET_WRITEABLE, pg_sys::WaitEventClient::WAIT_EVENT_CLIENT_WRITE);
    }
    call_guarded!((methods.flush)())
}

#[pg_guard]
unsafe extern "C-unwind" fn flush_login() -> c_int {
    let socket_methods = *SOCKET_METHODS.get();
    let status = call_guarded!((socket_methods.flush)());
    PqCommMethods = SOCKET_METHODS.get();
    // The gateway no longer reads the socket.
    let destination = (&raw mut pg_sys::whereToSendOutput).replace(pg_sys::CommandDest::DestNone);
    super::join_pool();
    pg_sys::whereToSendOutput = destination;
    set_methods(ProtocolMethods { put_message, flush, ..socket_methods });
    super::wait_for_batch();
    status
}

/// Whether this call comes from `quickdie`, the handler of SIGQUIT, which alone adds that signal to `BlockSig`. It may
/// have interrupted any code, so its warning is dropped.
unsafe fn is_in_quit_handler() -> bool {
    libc::sigismember(&raw const BlockSig, libc::SIGQUIT) == 1
}

#[pg_guard]
unsafe extern "C-unwind" fn put_message(message_type: c_char, body: *const c_char, length: usize) -> c_int {
    if is_in_quit_handler() {
        return 0;
    }
    // A notice between two batches follows the settings of the previous session, and would reach the next one.
    if message_type as u8 == NOTICE_RESPONSE && super::is_parked() {
        IS_NOTICE_DROPPED.set(true);
    } else {
        let body = if length == 0 { &[] } else { std::slice::from_raw_parts(body.cast::<u8>(), length) };
        match message_type as u8 {
            ERROR_RESPONSE => fatal_errors::observe_error(body),
            READY_FOR_QUERY if !super::is_batch_buffered() => fatal_errors::check_no_later_batch(),
            _ => {}
        }
        super::output::put_message(message_type as u8, body);
    }
    0
}

#[pg_guard]
unsafe extern "C-unwind" fn flush() -> c_int {
    if !is_in_quit_handler() && !IS_NOTICE_DROPPED.take() {
        super::flush_output();
    }
    0
}
