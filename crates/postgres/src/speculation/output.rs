//! Holds back the protocol messages of a speculative statement: its rows, their description and its notices.

use std::cell::{Cell, RefCell};
use std::ffi::{c_char, c_int};

use pgrx::pg_guard;
use waterline_client::gateway::block_on;

use crate::local::BackendLocal;
use crate::{ffi, transaction};

/// A statement that has more output than this is validated, so that the rest can be streamed.
const MAX_HELD_BYTES: usize = 64 * 1024;
const ERROR_MESSAGE: c_char = b'E' as c_char;

type PutMessage = unsafe extern "C-unwind" fn(c_char, *const c_char, usize) -> c_int;

/// `PQcommMethods` in `libpq/libpq.h`.
#[repr(C)]
#[derive(Clone, Copy)]
struct ProtocolMethods {
    reset_and_flush_methods: [usize; 4],
    put_message: Option<PutMessage>,
    put_message_without_blocking: usize,
}

unsafe extern "C" {
    static mut PqCommMethods: *const ProtocolMethods;
    static BlockSig: libc::sigset_t;
}

#[derive(Default)]
struct HeldMessages {
    bodies: Vec<u8>,
    /// The type of each message, and the end of its body.
    ends: Vec<(c_char, usize)>,
}

static ORIGINAL_METHODS: BackendLocal<Cell<*const ProtocolMethods>> = BackendLocal::new(Cell::new(std::ptr::null()));
static HOLDING_METHODS: BackendLocal<Cell<Option<ProtocolMethods>>> = BackendLocal::new(Cell::new(None));
static MESSAGES: BackendLocal<RefCell<HeldMessages>> =
    BackendLocal::new(RefCell::new(HeldMessages { bodies: Vec::new(), ends: Vec::new() }));

pub unsafe fn hold() {
    ORIGINAL_METHODS.set(PqCommMethods);
    PqCommMethods =
        (*HOLDING_METHODS.as_ptr()).insert(ProtocolMethods { put_message: Some(hold_message), ..*PqCommMethods });
}

/// Stops holding messages back. Sends those that are held if `is_valid`, and otherwise discards them.
pub unsafe fn release(is_valid: bool) {
    PqCommMethods = ORIGINAL_METHODS.get();
    let mut messages = MESSAGES.take();
    let mut start = 0;
    for (message_type, end) in messages.ends.drain(..).filter(|_| is_valid) {
        send_message(message_type, &messages.bodies[std::mem::replace(&mut start, end)..end]);
    }
    messages.bodies.clear();
    messages.bodies.shrink_to(MAX_HELD_BYTES);
    MESSAGES.replace(messages);
}

unsafe fn send_message(message_type: c_char, body: &[u8]) -> c_int {
    let put_message = (*PqCommMethods).put_message.expect("every protocol can send a message");
    ffi::call_guarded!(put_message(message_type, body.as_ptr().cast(), body.len()))
}

/// Whether this call comes from `quickdie`, the handler of SIGQUIT, which alone adds that signal to `BlockSig`.
unsafe fn is_in_quit_handler() -> bool {
    libc::sigismember(&raw const BlockSig, libc::SIGQUIT) == 1
}

#[pg_guard]
unsafe extern "C-unwind" fn hold_message(message_type: c_char, body: *const c_char, length: usize) -> c_int {
    let body = if length == 0 { &[] } else { std::slice::from_raw_parts(body.cast::<u8>(), length) };
    // The signal may have interrupted a commit. An error raised here would tell the client that it had failed.
    if is_in_quit_handler() {
        PqCommMethods = ORIGINAL_METHODS.get();
        return send_message(message_type, body);
    }
    let is_over_limit = MESSAGES.borrow().bodies.len() + length > MAX_HELD_BYTES;
    if is_over_limit {
        // This may run inside the report of a notice, so a failure is raised only when the statement ends.
        let _ = transaction::try_with(|transaction| block_on(transaction.validate_speculation()));
    }
    // Only a fatal error is sent while a statement runs.
    if message_type == ERROR_MESSAGE || !super::is_speculating() {
        release(message_type != ERROR_MESSAGE);
        return send_message(message_type, body);
    }
    if !is_over_limit {
        let HeldMessages { bodies, ends } = &mut *MESSAGES.borrow_mut();
        bodies.extend_from_slice(body);
        ends.push((message_type, bodies.len()));
    }
    0
}
