//! Buffers the messages for the client.
//!
//! **Invariant.** Output leaves the buffer before the end of its batch only if it depends on no unvalidated read.

use std::cell::RefCell;

use bytes::{BufMut, Bytes};
use waterline_ipc::dispatch::{BackendEvent, MessagePosition};

use super::protocol::READY_FOR_QUERY;
use super::{checks, unnamed, unprepared};
use crate::pg::local::BackendLocal;
use crate::transaction::speculation;

const MAX_BUFFERED_BYTES: usize = 64 * 1024;
const PARSE_COMPLETE: u8 = b'1';
const BIND_COMPLETE: u8 = b'2';
const CLOSE_COMPLETE: u8 = b'3';
const COMMAND_COMPLETE: u8 = b'C';
const ROW_DESCRIPTION: u8 = b'T';
const PARAMETER_DESCRIPTION: u8 = b't';
const NO_DATA: u8 = b'n';
const DATA_ROW: u8 = b'D';
const COPY_DATA: u8 = b'd';
pub const ERROR_RESPONSE: u8 = b'E';
const COPY_IN_RESPONSE: u8 = b'G';
pub const NOTICE_RESPONSE: u8 = b'N';

struct Output {
    bytes: Vec<u8>,
    /// The length of `bytes` before a speculation's first result, or when the commit or the insert checks were deferred.
    valid_byte_count: usize,
    /// The value of `position` at `valid_byte_count`.
    valid_position: MessagePosition,
    /// Every message since `begin_speculative_output` is within `valid_byte_count`.
    is_all_valid: bool,
    /// For each row that follows an unchecked insert, the transaction's check count and the row's offset in `bytes`.
    unchecked_rows: Vec<(u64, usize)>,
    last_message_type: u8,
    /// The replies to the dispatch's prefix are still to come.
    is_in_prefix: bool,
    /// The client's message that the next reply answers.
    position: MessagePosition,
    failed_messages: Vec<MessagePosition>,
    /// A part of the output has left before the end of the batch.
    is_split: bool,
    /// The last message is a notice or an error, and its flush is still to come.
    is_reporting: bool,
}

impl Output {
    fn mark_valid(&mut self) {
        self.valid_byte_count = self.bytes.len();
        self.valid_position = self.position;
    }
}

/// What the buffer ends with.
pub enum Ending {
    Nothing,
    ReadyForQuery,
    CopyInResponse,
    Other,
}

static OUTPUT: BackendLocal<RefCell<Output>> = BackendLocal::new(RefCell::new(Output {
    bytes: Vec::new(),
    valid_byte_count: 0,
    valid_position: MessagePosition::FIRST,
    is_all_valid: false,
    unchecked_rows: Vec::new(),
    last_message_type: 0,
    is_in_prefix: false,
    position: MessagePosition::FIRST,
    failed_messages: Vec::new(),
    is_split: false,
    is_reporting: false,
}));

pub fn begin_batch(has_prefix: bool) {
    let mut output = OUTPUT.borrow_mut();
    output.bytes.clear();
    output.is_in_prefix = has_prefix;
    output.position = MessagePosition::FIRST;
    output.failed_messages.clear();
    output.is_split = false;
}

/// Marks the end of the output that is valid whatever becomes of the transaction.
pub fn mark_valid_output() {
    let mut output = OUTPUT.borrow_mut();
    output.mark_valid();
    output.is_all_valid = false;
}

/// Like `mark_valid_output`, but includes the next replies that carry no result. An error that replaces the rest is then
/// one of the current statement's execution.
pub fn begin_speculative_output() {
    let mut output = OUTPUT.borrow_mut();
    output.mark_valid();
    output.is_all_valid = true;
}

pub fn get_valid_byte_count() -> usize {
    OUTPUT.borrow().valid_byte_count
}

/// Keeps the next row in the buffer, where `discard_rows_after_check` can remove it. Returns false if the buffer is full.
pub fn try_hold_row(check_count: u64) -> bool {
    let output = &mut *OUTPUT.borrow_mut();
    output.unchecked_rows.push((check_count, output.bytes.len()));
    output.bytes.len() <= MAX_BUFFERED_BYTES
}

/// The inserts before the held rows must have been checked.
pub fn release_rows() {
    OUTPUT.borrow_mut().unchecked_rows.clear();
}

/// Removes the held rows that follow more than `check_count` checks. An error must end the statement.
pub fn discard_rows_after_check(check_count: u64) {
    let output = &mut *OUTPUT.borrow_mut();
    if let Some((_, offset)) = output.unchecked_rows.drain(..).find(|&(count, _)| count > check_count) {
        output.bytes.truncate(offset);
    }
}

pub fn is_split() -> bool {
    OUTPUT.borrow().is_split
}

/// Must run at each flush. Returns whether it is that of a notice or an error, which can come in the middle of a statement.
pub fn take_report_flag() -> bool {
    std::mem::take(&mut OUTPUT.borrow_mut().is_reporting)
}

/// Returns whether PostgreSQL has answered a message of the batch.
pub fn has_replies() -> bool {
    OUTPUT.borrow().position != MessagePosition::FIRST
}

/// Returns whether the last message of this batch was ReadyForQuery.
pub fn is_after_ready_for_query() -> bool {
    has_replies() && OUTPUT.borrow().last_message_type == READY_FOR_QUERY
}

pub fn take_failed_messages() -> Vec<MessagePosition> {
    std::mem::take(&mut OUTPUT.borrow_mut().failed_messages)
}

pub fn get_ending() -> Ending {
    let output = OUTPUT.borrow();
    match output.last_message_type {
        _ if output.bytes.is_empty() => Ending::Nothing,
        READY_FOR_QUERY => Ending::ReadyForQuery,
        COPY_IN_RESPONSE => Ending::CopyInResponse,
        _ => Ending::Other,
    }
}

pub fn take_bytes() -> Bytes {
    let buffer = &mut OUTPUT.borrow_mut().bytes;
    if buffer.len() > 2 * MAX_BUFFERED_BYTES {
        return std::mem::take(buffer).into();
    }
    let bytes = Bytes::copy_from_slice(buffer);
    buffer.clear();
    bytes
}

/// Appends messages that `take_bytes` has returned. An error may follow only those up to `valid_byte_count`.
pub fn restore_bytes(bytes: &[u8]) {
    let output = &mut *OUTPUT.borrow_mut();
    output.bytes.put_slice(bytes);
    output.position = output.valid_position;
}

/// Sends the buffer in the middle of a batch, after validating the speculation.
pub fn send_early() {
    if speculation::has_deferred_commit() || checks::are_deferred() || !OUTPUT.borrow().unchecked_rows.is_empty() {
        return;
    }
    if speculation::try_validate() {
        OUTPUT.borrow_mut().is_split = true;
        super::send_event(BackendEvent::Output(take_bytes()));
    } else {
        discard_unvalidated_output();
    }
}

fn discard_unvalidated_output() {
    let output = &mut *OUTPUT.borrow_mut();
    output.bytes.truncate(output.valid_byte_count);
    output.position = output.valid_position;
}

pub fn find_field(body: &[u8], field_type: u8) -> &[u8] {
    body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(&[field_type])).unwrap_or_default()
}

pub fn put_message(message_type: u8, body: &[u8]) {
    let body = if message_type == COMMAND_COMPLETE { unprepared::correct_command_tag(body) } else { body };
    match message_type {
        NOTICE_RESPONSE => unprepared::forbid_caching(),
        // SAFETY: PostgreSQL has just started the message's portal.
        BIND_COMPLETE => unsafe { unprepared::complete_bind() },
        // SAFETY: no statement is running.
        READY_FOR_QUERY => unsafe { unprepared::end_messages() },
        _ => {}
    }
    if message_type == NOTICE_RESPONSE
        && (!checks::are_deferred() && !crate::access::executor::prepare_notice() || !crate::ddl::record_notice(body))
    {
        OUTPUT.borrow_mut().is_reporting = true;
        return;
    }
    if message_type == ERROR_RESPONSE
        && speculation::handle_error(find_field(body, b'C'), find_field(body, b'R'), find_field(body, b'V') != b"ERROR")
            | checks::handle_error()
    {
        discard_unvalidated_output();
    }
    let mut output = OUTPUT.borrow_mut();
    let position = output.position;
    output.is_reporting = matches!(message_type, NOTICE_RESPONSE | ERROR_RESPONSE);
    if message_type == PARSE_COMPLETE {
        // SAFETY: PostgreSQL has just saved the statement's plan.
        unsafe { unnamed::observe_parse((!output.is_in_prefix).then_some(position)) };
    }
    match message_type {
        NOTICE_RESPONSE if output.is_in_prefix => return,
        PARSE_COMPLETE | CLOSE_COMPLETE if std::mem::take(&mut output.is_in_prefix) => return,
        ERROR_RESPONSE => {
            output.is_in_prefix = false;
            output.failed_messages.push(position);
            super::block::record_error(find_field(body, b'C'));
        }
        _ => output.position.advance_past_reply(message_type),
    }
    if !matches!(message_type, DATA_ROW | COPY_DATA) {
        output.unchecked_rows.clear();
    }
    output.last_message_type = message_type;
    output.bytes.put_u8(message_type);
    output.bytes.put_u32((size_of::<u32>() + body.len()) as u32);
    output.bytes.put_slice(body);
    match message_type {
        PARSE_COMPLETE | BIND_COMPLETE | CLOSE_COMPLETE | ROW_DESCRIPTION | PARAMETER_DESCRIPTION | NO_DATA
            if output.is_all_valid =>
        {
            output.mark_valid()
        }
        _ => output.is_all_valid = false,
    }
    // PostgreSQL flushes after these messages.
    if output.bytes.len() > MAX_BUFFERED_BYTES
        && output.unchecked_rows.is_empty()
        && !matches!(message_type, READY_FOR_QUERY | COPY_IN_RESPONSE | ERROR_RESPONSE)
    {
        drop(output);
        send_early();
    }
}
