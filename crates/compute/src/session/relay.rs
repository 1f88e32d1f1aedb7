//! Forwards the rest of a streamed batch to the backend's socket: COPY data, large messages, and pipelines whose client
//! waits for replies before its Sync.

use std::io;
use std::os::fd::AsRawFd;

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use super::batch::{Batch, MAX_NAME_BYTES, StatementAccess, find_statement, get_message_length};
use crate::frontend::ClientStream;
use crate::frontend::wire::HEADER_BYTES;

const READ_BYTES: usize = 128 * 1024;
/// The start of a Parse or Close message, through its name.
const INSPECTED_BYTES: usize = HEADER_BYTES + 1 + MAX_NAME_BYTES;

#[derive(Default)]
pub struct Relay {
    /// How much of the input, buffered or not, belongs to messages that were inspected.
    inspected_bytes: usize,
    /// The statements that the forwarded messages parse or close.
    pub changed_names: Vec<Bytes>,
}

impl Relay {
    /// Forwards input until the client closes the connection, and adds its messages to `batch`. Cancel safe.
    pub async fn forward_input(
        &mut self,
        client: &mut ClientStream,
        input: &mut BytesMut,
        socket: &mut UnixStream,
        batch: &mut Batch,
    ) -> io::Result<()> {
        loop {
            self.inspect_messages(input, batch);
            let byte_count = self.inspected_bytes.min(input.len());
            if byte_count > 0 {
                let written_bytes = socket.write(&input[..byte_count]).await?;
                input.advance(written_bytes);
                self.inspected_bytes -= written_bytes;
                continue;
            }
            input.reserve(READ_BYTES);
            if client.read_buf(input).await? == 0 {
                // PostgreSQL can reject a truncated message by its type.
                self.inspected_bytes = input.len();
                if input.is_empty() {
                    return Ok(());
                }
            }
        }
    }

    fn inspect_messages(&mut self, input: &[u8], batch: &mut Batch) {
        while let Some(rest) = input.get(self.inspected_bytes..)
            && let Some(length) = get_message_length(rest)
            && let Some(start) =
                rest.get(..if matches!(rest[0], b'P' | b'C') { length.min(INSPECTED_BYTES) } else { HEADER_BYTES })
        {
            match find_statement(start) {
                None | Some((StatementAccess::Use, _)) => batch.ends_with_execute |= start[0] == b'E',
                Some((StatementAccess::Close, [])) => batch.add_streamed_change(None),
                Some((StatementAccess::Parse, [])) => {
                    batch.add_streamed_change(Some(Bytes::copy_from_slice(rest.get(..length).unwrap_or_default())));
                }
                Some((_, name)) => self.changed_names.push(Bytes::copy_from_slice(name)),
            }
            batch.next_position.advance_past_request(start[0]);
            batch.has_inexact_positions |= matches!(start[0], b'Q' | b'F' | b'd' | b'c' | b'f');
            self.inspected_bytes += length;
        }
    }

    /// Returns whether the backend has read every inspected message.
    #[allow(unsafe_code)]
    pub fn is_drained(&self, socket: &UnixStream) -> bool {
        let mut unread_bytes: libc::c_int = 0;
        // SAFETY: the request writes one `c_int`.
        let status = unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut unread_bytes) };
        self.inspected_bytes == 0 && status == 0 && unread_bytes == 0
    }
}
