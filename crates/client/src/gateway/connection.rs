//! The blocking side of a gateway connection. It starts no threads.

use std::fs::File;
use std::io::{ErrorKind as IoErrorKind, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::FutureExt;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recv, recvmsg};
use waterline_types::{Error, ErrorKind, Result, error};

use super::doorbell::Doorbell;
use super::mailbox::Mailbox;
use super::{Message, SHARED_FILE_COUNT, encode_frame, get_payload};
use crate::request::{Reply, Request};
use crate::{RowCache, Storage};

/// A wait with a timeout is also interrupted by any signal, whether or not its handler has `SA_RESTART`.
const INTERRUPT_POLL_INTERVAL: Duration = Duration::from_millis(100);

const MAX_RETAINED_BYTES: usize = 4 * 1024 * 1024;

/// Runs a call on a `Transaction<Connection>`, whose futures block instead of yielding.
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    future.now_or_never().expect("a gateway connection never yields")
}

/// After an error of the connection every request fails, because the gateway has rolled the transaction back.
pub struct Connection {
    socket: UnixStream,
    path: PathBuf,
    is_interrupted: fn() -> bool,
    set_slow: fn(bool),
    client_index: usize,
    mailbox: Mailbox,
    doorbell: Doorbell,
    row_cache: RowCache,
    output: Vec<u8>,
    input: Vec<u8>,
    has_reads: bool,
    is_closed: bool,
}

/// Waits until the gateway has accepted the connection, which it does once it has a session.
fn receive_shared_files(
    socket: &UnixStream,
    is_interrupted: fn() -> bool,
) -> Result<(usize, [File; SHARED_FILE_COUNT])> {
    socket.set_read_timeout(Some(INTERRUPT_POLL_INTERVAL))?;
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(SHARED_FILE_COUNT))];
    let (mut control, mut index_bytes) = (RecvAncillaryBuffer::new(&mut space), [0; _]);
    while let Err(cause) =
        recvmsg(socket, &mut [IoSliceMut::new(&mut index_bytes)], &mut control, RecvFlags::CMSG_CLOEXEC)
    {
        if !matches!(cause.kind(), IoErrorKind::Interrupted | IoErrorKind::WouldBlock) || is_interrupted() {
            return Err(std::io::Error::from(cause).into());
        }
    }
    let files = match control.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(descriptors)) => descriptors.map(File::from).collect(),
        _ => Vec::new(),
    };
    Ok((usize::from_ne_bytes(index_bytes), files.try_into().map_err(|_| error!(Unavailable, "connection closed"))?))
}

impl Connection {
    /// A request is canceled when `is_interrupted` returns true while it waits.
    pub fn connect(path: &Path, is_interrupted: fn() -> bool) -> Result<Self> {
        Self::open(path, is_interrupted).map_err(|cause| {
            let kind = if is_interrupted() { ErrorKind::Canceled } else { ErrorKind::Unavailable };
            Error::new(kind, format!("cannot connect to the gateway at {}: {cause}", path.display()))
        })
    }

    fn open(path: &Path, is_interrupted: fn() -> bool) -> Result<Self> {
        let socket = UnixStream::connect(path)?;
        let (client_index, [row_cache, mailbox, doorbell, event]) = receive_shared_files(&socket, is_interrupted)?;
        Ok(Self {
            socket,
            path: path.into(),
            is_interrupted,
            set_slow: |_| (),
            client_index,
            mailbox: Mailbox::map_file(&mailbox)?,
            doorbell: Doorbell::map_file(&doorbell, event)?,
            row_cache: RowCache::map_file(&row_cache)?,
            output: Vec::new(),
            input: Vec::new(),
            has_reads: false,
            is_closed: false,
        })
    }

    /// Calls `set_slow(true)` when a request has waited for `INTERRUPT_POLL_INTERVAL`, and `set_slow(false)` at its end.
    pub fn with_slow_request_observer(self, set_slow: fn(bool)) -> Self {
        Self { set_slow, ..self }
    }

    fn check_gateway_alive(&self) -> Result<()> {
        match recv(&self.socket, &mut [0], RecvFlags::DONTWAIT) {
            Err(rustix::io::Errno::AGAIN) => Ok(()),
            _ => Err(error!(Unavailable, "connection closed")),
        }
    }

    fn send_message(&mut self, message: &Message) -> Result<()> {
        if self.is_closed {
            return Err(error!(Unavailable, "connection closed"));
        }
        encode_frame(&mut self.output, message)?;
        let (requests, mut rest) = (self.mailbox.get_requests(), &self.output[..]);
        while !rest.is_empty() {
            if requests.try_write(&mut rest) {
                self.doorbell.ring(self.client_index)?;
            } else if !requests.wait_until_writable(INTERRUPT_POLL_INTERVAL) {
                self.check_gateway_alive()?;
            }
        }
        self.output.clear();
        self.output.shrink_to(MAX_RETAINED_BYTES);
        Ok(())
    }

    fn receive_reply(&mut self, is_slow: &mut bool) -> Result<Result<Reply>> {
        let mut is_canceled = false;
        loop {
            if let Some(payload) = get_payload(&self.input) {
                let reply = postcard::from_bytes(payload)?;
                self.input.clear();
                self.input.shrink_to(MAX_RETAINED_BYTES);
                return Ok(reply);
            }
            let replies = self.mailbox.get_replies();
            match replies.try_read(&mut self.input) {
                Some(true) => self.doorbell.ring(self.client_index)?,
                Some(false) => {}
                None if replies.wait_until_readable(INTERRUPT_POLL_INTERVAL) => {}
                None => {
                    self.check_gateway_alive()?;
                    if !std::mem::replace(is_slow, true) {
                        (self.set_slow)(true);
                    }
                    if !is_canceled && (self.is_interrupted)() {
                        is_canceled = true;
                        self.send_message(&Message::Cancel)?;
                    }
                }
            }
        }
    }

    fn close_after_error(&mut self, cause: &Error, kind: ErrorKind) -> Error {
        self.is_closed = true;
        let _ = self.socket.shutdown(std::net::Shutdown::Both);
        Error::new(kind, format!("lost the gateway at {}: {cause}", self.path.display()))
    }
}

impl Storage for Connection {
    async fn execute(&mut self, request: Request) -> Result<Reply> {
        let is_commit = matches!(request, Request::Commit(_));
        self.has_reads = !is_commit && !matches!(request, Request::Rollback);
        self.send_message(&Message::Execute(request))
            .map_err(|cause| self.close_after_error(&cause, ErrorKind::Unavailable))?;
        let kind = if is_commit { ErrorKind::OutcomeUnknown } else { ErrorKind::Unavailable };
        let mut is_slow = false;
        let reply = self.receive_reply(&mut is_slow);
        if is_slow {
            (self.set_slow)(false);
        }
        reply.map_err(|cause| self.close_after_error(&cause, kind))?
    }

    fn get_row_cache(&self) -> Option<&RowCache> {
        Some(&self.row_cache)
    }

    fn end_reads(&mut self) {
        if std::mem::take(&mut self.has_reads) {
            self.mailbox.signal_end_of_reads();
            self.doorbell.mark_client(self.client_index);
        }
    }
}
