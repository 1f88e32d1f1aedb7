//! The blocking side of a gateway connection. It starts no threads.

use std::io::{ErrorKind as IoErrorKind, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::FutureExt;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use waterline_types::{Error, ErrorKind, Result, error};

use super::{Message, encode_frame, get_payload};
use crate::request::{Reply, Request};
use crate::{RowCache, Storage};

/// A read with a timeout is also interrupted by any signal, whether or not its handler has `SA_RESTART`.
const INTERRUPT_POLL_INTERVAL: Duration = Duration::from_millis(100);
const BUFFER_BYTES: usize = 16 * 1024;
const MAX_RETAINED_BYTES: usize = 4 * 1024 * 1024;

/// Runs a call on a `Transaction<Connection>`, whose futures block instead of yielding.
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    future.now_or_never().expect("a gateway connection never yields")
}

/// After a socket error every request fails, because the gateway has rolled the transaction back.
pub struct Connection {
    socket: UnixStream,
    path: PathBuf,
    is_interrupted: fn() -> bool,
    output: Vec<u8>,
    input: Vec<u8>,
    has_reads: bool,
    /// Received ahead of the first reply.
    row_cache: Option<RowCache>,
}

impl Connection {
    /// A request is canceled when `is_interrupted` returns true while it waits.
    pub fn connect(path: &Path, is_interrupted: fn() -> bool) -> Result<Self> {
        let socket = UnixStream::connect(path)
            .map_err(|cause| error!(Unavailable, "cannot connect to the gateway at {}: {cause}", path.display()))?;
        socket.set_read_timeout(Some(INTERRUPT_POLL_INTERVAL))?;
        let input = vec![0; BUFFER_BYTES];
        Ok(Self {
            socket,
            path: path.into(),
            is_interrupted,
            output: Vec::new(),
            input,
            has_reads: false,
            row_cache: None,
        })
    }

    fn send_message(&mut self, message: &Message) -> Result<()> {
        encode_frame(&mut self.output, message)?;
        self.socket.write_all(&self.output)?;
        self.output.clear();
        self.output.shrink_to(MAX_RETAINED_BYTES);
        Ok(())
    }

    fn receive_reply(&mut self) -> Result<Result<Reply>> {
        let (mut length, mut is_canceled) = (0, false);
        loop {
            if let Some(payload) = get_payload(&self.input[..length]) {
                let reply = postcard::from_bytes(payload)?;
                self.input.truncate(MAX_RETAINED_BYTES);
                self.input.shrink_to(MAX_RETAINED_BYTES);
                return Ok(reply);
            }
            if length == self.input.len() {
                self.input.resize(2 * length, 0);
            }
            if self.row_cache.is_none() {
                self.receive_row_cache()?;
            }
            match self.wait_for_input().and_then(|()| self.socket.read(&mut self.input[length..])) {
                Ok(0) => return Err(error!(Unavailable, "connection closed")),
                Ok(byte_count) => length += byte_count,
                Err(cause) if matches!(cause.kind(), IoErrorKind::Interrupted | IoErrorKind::WouldBlock) => {
                    if !is_canceled && (self.is_interrupted)() {
                        is_canceled = true;
                        self.send_message(&Message::Cancel)?;
                    }
                }
                Err(cause) => return Err(cause.into()),
            }
        }
    }

    /// A process that sleeps in `read` on a Unix socket is also woken when its peer consumes the request, which doubles
    /// its context switches. `poll` wakes it only for input.
    #[allow(unsafe_code)]
    fn wait_for_input(&self) -> std::io::Result<()> {
        let mut descriptor = libc::pollfd { fd: self.socket.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        // SAFETY: `descriptor` is one valid `pollfd`.
        match unsafe { libc::poll(&mut descriptor, 1, INTERRUPT_POLL_INTERVAL.as_millis() as libc::c_int) } {
            0 => Err(IoErrorKind::WouldBlock.into()),
            1 => Ok(()),
            _ => Err(std::io::Error::last_os_error()),
        }
    }

    /// Waits until the gateway has accepted the connection, which it does once it has a session.
    fn receive_row_cache(&mut self) -> Result<()> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        while let Err(cause) =
            recvmsg(&self.socket, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)
        {
            if !matches!(cause.kind(), IoErrorKind::Interrupted | IoErrorKind::WouldBlock) || (self.is_interrupted)() {
                return Err(std::io::Error::from(cause).into());
            }
        }
        let descriptor = match control.drain().next() {
            Some(RecvAncillaryMessage::ScmRights(mut descriptors)) => descriptors.next(),
            _ => None,
        };
        let file = descriptor.ok_or_else(|| error!(Unavailable, "connection closed"))?.into();
        self.row_cache = Some(RowCache::map_file(&file)?);
        Ok(())
    }

    fn close_after_error(&self, cause: &Error, kind: ErrorKind) -> Error {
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
        self.receive_reply().map_err(|cause| self.close_after_error(&cause, kind))?
    }

    fn get_row_cache(&self) -> Option<&RowCache> {
        self.row_cache.as_ref()
    }

    fn end_reads(&mut self) {
        if std::mem::take(&mut self.has_reads)
            && let Err(cause) = self.send_message(&Message::EndReads)
        {
            self.close_after_error(&cause, ErrorKind::Unavailable);
        }
    }
}
