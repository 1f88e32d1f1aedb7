//! Forwards the rest of a streamed batch to the backend's socket: COPY data, large messages, and pipelines whose client
//! waits for replies before its Sync.
//!
//! **Invariant.** The backend reads a Flush before each statement that has arrived after the dispatch. It then does what it does before
//! a batch: it drops its read position, and checks its catalog. A flag in the mailbox replaces the Flush before a Query or FunctionCall
//! that follows extended messages. PostgreSQL would raise their `statement_timeout` at that Flush, and skip all input until a Sync.

use std::io;
use std::os::fd::AsRawFd;

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use waterline_client::gateway::QueueHandle;
use waterline_ipc::dispatch::BatchKind;

use super::batch::{Batch, MAX_NAME_BYTES, StatementAccess, find_statement, get_message_length};
use crate::frontend::wire::{FLUSH_MESSAGE, HEADER_BYTES, READY_FOR_QUERY};
use crate::frontend::{ClientStream, EndCause, Session};

const READ_BYTES: usize = 128 * 1024;
/// The start of a Parse or Close message, through its name.
const INSPECTED_BYTES: usize = HEADER_BYTES + 1 + MAX_NAME_BYTES;
/// A stream ends at its next Sync or Query once it has recorded this many changes of statements.
const MAX_CHANGE_COUNT: usize = 16 * 1024;

#[derive(Default)]
pub struct Relay {
    /// How much of the input, buffered or not, belongs to messages that were inspected.
    inspected_bytes: usize,
    /// Input has arrived since the dispatch or the last queued Flush.
    needs_flush: bool,
    /// The part of that Flush that is yet to be written. It precedes the inspected bytes.
    unsent_flush: &'static [u8],
    /// The last inspected message leads to ReadyForQuery.
    is_at_batch_end: bool,
    /// The last inspected message is a Parse, Bind, Describe, Execute or Close, or follows one with no Sync in between.
    needs_sync: bool,
    /// The extended messages of the dispatch or after it may have left the timer of `statement_timeout` running.
    may_have_timer: bool,
    has_terminate_message: bool,
    /// The backend has sent ReadyForQuery since the last message that begins a batch.
    is_backend_ready: bool,
    /// The last message is one of COPY. After an error PostgreSQL skips those, and only a Flush lets the backend end the stream.
    ends_with_copy_message: bool,
    /// The statements that the forwarded messages parse or close.
    pub changed_names: Vec<Bytes>,
}

impl Relay {
    pub fn new(batch: &Batch) -> Self {
        Self { may_have_timer: batch.kind == BatchKind::Streamed && !batch.input.is_empty(), ..Self::default() }
    }

    /// Must run for the output of the stream.
    pub fn observe_output(&mut self, output: &[u8]) {
        self.is_backend_ready |=
            output.split_last().is_some_and(|(_, rest)| rest.ends_with(&READY_FOR_QUERY[..HEADER_BYTES]));
    }

    /// Forwards input until the client closes the connection, and adds its messages to `batch`. Cancel safe.
    pub async fn forward_input(
        &mut self,
        session: &Session,
        client: &mut ClientStream,
        input: &mut BytesMut,
        socket: &mut UnixStream,
        handle: &QueueHandle,
        batch: &mut Batch,
    ) -> io::Result<()> {
        loop {
            // A draining node ends a session only between two batches.
            let should_end =
                session.is_draining() || self.changed_names.len() + batch.unnamed_changes.len() > MAX_CHANGE_COUNT;
            let is_stopped = self.inspect_messages(input, handle, batch, should_end);
            if self.has_terminate_message {
                session.record_end_cause(EndCause::TerminateMessage);
            }
            if !self.unsent_flush.is_empty() {
                let written_bytes = socket.write(self.unsent_flush).await?;
                self.unsent_flush.advance(written_bytes);
                continue;
            }
            let byte_count = self.inspected_bytes.min(input.len());
            if byte_count > 0 {
                let written_bytes = socket.write(&input[..byte_count]).await?;
                input.advance(written_bytes);
                self.inspected_bytes -= written_bytes;
                continue;
            }
            if self.is_backend_ready && self.inspected_bytes == 0 && std::mem::take(&mut self.ends_with_copy_message) {
                self.unsent_flush = FLUSH_MESSAGE;
                continue;
            }
            if is_stopped {
                return std::future::pending().await;
            }
            input.reserve(READ_BYTES);
            let read_bytes =
                client.read_buf(input).await.inspect_err(|_| session.record_end_cause(EndCause::ClientEof))?;
            self.needs_flush = true;
            if read_bytes == 0 {
                session.record_end_cause(EndCause::ClientEof);
                // PostgreSQL can reject a truncated message by its type.
                self.inspected_bytes = input.len();
                if input.is_empty() {
                    return Ok(());
                }
            }
        }
    }

    /// Returns true if `should_end` is true and the next message begins another batch.
    fn inspect_messages(&mut self, input: &[u8], handle: &QueueHandle, batch: &mut Batch, should_end: bool) -> bool {
        while let Some(rest) = input.get(self.inspected_bytes..)
            && let Some(length) = get_message_length(rest)
            && let Some(start) =
                rest.get(..if matches!(rest[0], b'P' | b'C') { length.min(INSPECTED_BYTES) } else { HEADER_BYTES })
        {
            let tag = start[0];
            let needs_sync = matches!(tag, b'P' | b'B' | b'D' | b'E' | b'C');
            let begins_batch = needs_sync || matches!(tag, b'Q' | b'F');
            // COPY ignores a Sync, and needs the other messages.
            if should_end && self.is_at_batch_end && begins_batch {
                return true;
            }
            if self.needs_flush && self.may_have_timer && matches!(tag, b'Q' | b'F') {
                handle.record_new_input();
            } else if self.needs_flush && begins_batch {
                if self.inspected_bytes > 0 {
                    return false;
                }
                (self.needs_flush, self.unsent_flush) = (false, FLUSH_MESSAGE);
            }
            self.may_have_timer = needs_sync || self.may_have_timer && !matches!(tag, b'S' | b'Q' | b'F');
            self.needs_sync = tag != b'S' && self.needs_sync || needs_sync;
            self.is_at_batch_end = !self.needs_sync && matches!(tag, b'S' | b'Q' | b'F');
            match find_statement(start) {
                None | Some((StatementAccess::Use, _)) => batch.ends_with_execute |= start[0] == b'E',
                Some((StatementAccess::Close, [])) => batch.add_streamed_change(None),
                Some((StatementAccess::Parse, [])) => {
                    batch.add_streamed_change(Some(Bytes::copy_from_slice(rest.get(..length).unwrap_or_default())));
                }
                Some((_, name)) => self.changed_names.push(Bytes::copy_from_slice(name)),
            }
            batch.next_position.advance_past_request(start[0]);
            batch.has_inexact_positions |= matches!(tag, b'Q' | b'F' | b'd' | b'c' | b'f');
            self.is_backend_ready &= !begins_batch;
            self.ends_with_copy_message = matches!(tag, b'd' | b'c' | b'f');
            self.has_terminate_message |= tag == b'X';
            batch.streamed_bytes += length;
            self.inspected_bytes += length;
        }
        false
    }

    /// Returns whether the backend has read every inspected message.
    #[allow(unsafe_code)]
    pub fn is_drained(&self, socket: &UnixStream) -> bool {
        let mut unread_bytes: libc::c_int = 0;
        // SAFETY: the request writes one `c_int`.
        let status = unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut unread_bytes) };
        self.inspected_bytes == 0 && self.unsent_flush.is_empty() && status == 0 && unread_bytes == 0
    }
}
