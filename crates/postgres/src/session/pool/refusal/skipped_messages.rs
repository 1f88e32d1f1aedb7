//! Reads the messages that PostgreSQL skips between an error and the next Sync, so that they count as refused.
//!
//! PostgreSQL has no hook there, and does not show whether it skips. But it resets `MessageContext` before each message, which calls
//! the callbacks of that context and its children. At the first reset after the error, a Flush is put before the input. If PostgreSQL
//! reads that without having sent ReadyForQuery, it is skipping, and the second reset reads the messages up to the Sync.

use std::cell::RefCell;
use std::ffi::{c_int, c_void};
use std::time::Duration;

use bytes::Bytes;
use pgrx::pg_guard;
use pgrx::pg_sys;
use waterline_ipc::refused_statements::Source;

use super::super::{protocol, register_reset_callback, unnamed};
use super::{STATEMENTS, find_prepared_text, get_plan_text};
use crate::pg::ffi::{self, call_guarded};
use crate::pg::local::BackendLocal;

const FLUSH_MESSAGE: &[u8] = b"H\0\0\0\x04";
/// The types of the messages that PostgreSQL skips after an error.
const SKIPPED_TAGS: &[u8] = b"QFPBDECHdcf";
/// The types of the messages that have no effect and no reply after ReadyForQuery: Flush, and those of a failed COPY.
const IGNORED_TAGS: &[u8] = b"Hdcf";
/// `PQ_LARGE_MESSAGE_LIMIT` and `PQ_SMALL_MESSAGE_LIMIT`.
const MAX_LARGE_MESSAGE_BYTES: c_int = (1 << 30) - 2;
const MAX_SMALL_MESSAGE_BYTES: c_int = 10_000;

unsafe extern "C-unwind" {
    fn pq_startmsgread();
    fn pq_endmsgread();
    fn pq_peekbyte() -> c_int;
    fn pq_getbyte() -> c_int;
    fn pq_getbytes(buffer: *mut c_void, byte_count: usize) -> c_int;
    fn pq_getmessage(buffer: pg_sys::StringInfo, max_bytes: c_int) -> c_int;
}

struct Failure {
    /// The failed message's statement. A Bind of a name that does not exist refers to it, if that message was its Parse.
    source: Option<Source>,
    is_in_block: bool,
    /// The input behind the Flush, once that has been inserted.
    input: Option<Bytes>,
}

static FAILURE: BackendLocal<RefCell<Option<Failure>>> = BackendLocal::new(RefCell::new(None));

/// Must run while PostgreSQL reports the error of a message, whose statement is `source`.
pub unsafe fn begin_recording(source: Option<Source>, is_in_block: bool) {
    end_recording();
    FAILURE.replace(Some(Failure { source, is_in_block, input: None }));
    register_reset_callback(pg_sys::MessageContext, insert_flush);
}

/// Must run before each ReadyForQuery.
#[inline]
pub unsafe fn end_recording() {
    if let Some(Failure { input: Some(input), .. }) = FAILURE.take() {
        protocol::set_input(input);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn insert_flush(_argument: *mut c_void) {
    if FAILURE.borrow().as_ref().is_none_or(|failure| failure.input.is_some()) {
        return;
    }
    let (mut input, byte_count) = (FLUSH_MESSAGE.to_vec(), protocol::count_unread_bytes());
    input.resize(FLUSH_MESSAGE.len() + byte_count, 0);
    let buffer = input[FLUSH_MESSAGE.len()..].as_mut_ptr();
    call_guarded!({
        pq_startmsgread();
        pq_getbytes(buffer.cast(), byte_count);
        pq_endmsgread();
    });
    let input = Bytes::from(input);
    FAILURE.borrow_mut().iter_mut().for_each(|failure| failure.input = Some(input.slice(FLUSH_MESSAGE.len()..)));
    protocol::set_input(input);
    // This reset has already deleted the children.
    register_reset_callback(ffi::create_context(pg_sys::MessageContext, c"Skipped messages"), record_messages);
}

#[pg_guard]
unsafe extern "C-unwind" fn record_messages(_argument: *mut c_void) {
    // Without a Flush, this is the callback of an earlier error.
    let Some(failure) = FAILURE.borrow_mut().take_if(|failure| failure.input.is_some()) else { return };
    let unnamed_source = unnamed::find_unnamed_plan().map(|plan| get_plan_text(plan));
    let find_source = |name: &[u8]| {
        let source = if name.is_empty() { unnamed_source.clone() } else { find_prepared_text(name) };
        source.or_else(|| failure.source.clone()).or(Some(Source::Unknown))
    };
    // PostgreSQL discards a cancel request that arrives between two messages.
    pg_sys::QueryCancelHoldoffCount += 1;
    // An error would lose a message, and would start another recording.
    let should_exit_on_error = (&raw mut pg_sys::ExitOnAnyError).replace(true);
    let buffer = pg_sys::makeStringInfo();
    while let Some(tag) = read_message(buffer, SKIPPED_TAGS) {
        let body = std::slice::from_raw_parts((*buffer).data.cast(), (*buffer).len as usize);
        STATEMENTS.borrow_mut().insert_message(tag, body, failure.is_in_block, find_source);
    }
    pg_sys::ExitOnAnyError = should_exit_on_error;
    pg_sys::QueryCancelHoldoffCount -= 1;
}

/// Must run between two batches. Returns whether a message that is not ignored arrives before the input has paused for `min_pause`.
pub unsafe fn wait_for_batch_start(min_pause: Duration) -> bool {
    let buffer = pg_sys::makeStringInfo();
    while protocol::wait_for_input(min_pause) {
        if read_message(buffer, IGNORED_TAGS).is_none() {
            return true;
        }
    }
    false
}

/// Reads the next message into `buffer` and returns its type, if that is one of `tags`.
unsafe fn read_message(buffer: pg_sys::StringInfo, tags: &[u8]) -> Option<u8> {
    protocol::wait_for_input_or_exit();
    call_guarded!(pq_startmsgread());
    if !u8::try_from(call_guarded!(pq_peekbyte())).is_ok_and(|tag| tags.contains(&tag)) {
        call_guarded!(pq_endmsgread());
        return None;
    }
    let tag = call_guarded!(pq_getbyte()) as u8;
    let max_bytes = if b"QFPBd".contains(&tag) { MAX_LARGE_MESSAGE_BYTES } else { MAX_SMALL_MESSAGE_BYTES };
    // As in PostgreSQL, a truncated message or an invalid length ends the session.
    if call_guarded!(pq_getmessage(buffer, max_bytes)) != 0 {
        pg_sys::whereToSendOutput = pg_sys::CommandDest::DestNone;
        pg_sys::proc_exit(0);
    }
    Some(tag)
}
