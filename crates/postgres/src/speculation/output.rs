//! Holds back the protocol messages of a speculative statement: its rows, their description and its notices.

use std::cell::{Cell, RefCell};
use std::ffi::{c_char, c_int};

use pgrx::{pg_guard, pg_sys};
use waterline_client::gateway::block_on;

use crate::local::BackendLocal;
use crate::{ffi, transaction};

/// A statement that has more output than this is validated, so that the rest can be streamed.
const MAX_HELD_BYTES: usize = 64 * 1024;
const ERROR_MESSAGE: c_char = b'E' as c_char;
const TEXT_FORMAT: i16 = 0;
const BINARY_FORMAT: i16 = 1;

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

/// Returns whether sending the stored rows of `portal` can raise an error: the client's encoding may lack a character,
/// and a type may lack a binary form.
pub unsafe fn may_fail_to_format(portal: &pg_sys::PortalData) -> bool {
    let has_binary_form = |type_oid| {
        let element_type = pg_sys::get_base_element_type(type_oid);
        let scalar_type = if element_type == pg_sys::Oid::INVALID { type_oid } else { element_type };
        let tuple = pg_sys::SearchSysCache1(pg_sys::SysCacheIdentifier::TYPEOID as c_int, scalar_type.into());
        let definition = &*pg_sys::heap_tuple_get_struct::<pg_sys::FormData_pg_type>(tuple);
        let is_scalar = matches!(definition.typtype as u8, pg_sys::TYPTYPE_BASE | pg_sys::TYPTYPE_ENUM);
        let has_send_function = definition.typsend != pg_sys::Oid::INVALID;
        pg_sys::ReleaseSysCache(tuple);
        is_scalar && has_send_function
    };
    let may_fail = |(index, column): (usize, &pg_sys::FormData_pg_attribute)| match *portal.formats.add(index) {
        TEXT_FORMAT => false,
        BINARY_FORMAT => !has_binary_form(pg_sys::getBaseType(column.atttypid)),
        _ => true,
    };
    pg_sys::pg_get_client_encoding() != pg_sys::pg_enc::PG_UTF8 as c_int
        || !portal.formats.is_null() && ffi::get_attributes(portal.tupDesc).iter().enumerate().any(may_fail)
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
        let _ = transaction::with_active(|transaction| block_on(transaction.validate_speculation()));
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
