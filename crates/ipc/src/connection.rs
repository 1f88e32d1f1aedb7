//! The blocking side of a gateway connection. It starts no threads.

use std::fs::File;
use std::io::{ErrorKind as IoErrorKind, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::FutureExt;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recv, recvmsg};
use serde::de::DeserializeOwned;
use waterline_transaction::request::{Reply, Request};
use waterline_transaction::{LockSlots, RowCache, Storage};
use waterline_types::{Error, ErrorKind, Result, error};

use crate::dispatch::{BackendEvent, Dispatch, Instruction};
use crate::doorbell::{Doorbell, Doorbells};
use crate::frame::{MAX_SHARED_FILE_COUNT, Message, encode_frame, get_payload};
use crate::mailbox::Mailbox;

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
    lock_slots: LockSlots,
    doorbells: Doorbells,
    row_cache: RowCache,
    output: Vec<u8>,
    input: Vec<u8>,
    has_reads: bool,
    is_closed: bool,
}

/// Waits until the gateway has accepted the connection, which it does once it has a session.
fn receive_shared_files(socket: &UnixStream, is_interrupted: fn() -> bool) -> Result<(usize, Vec<File>)> {
    socket.set_read_timeout(Some(INTERRUPT_POLL_INTERVAL))?;
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_SHARED_FILE_COUNT))];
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
    Ok((usize::from_ne_bytes(index_bytes), files))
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
        let (client_index, files) = receive_shared_files(&socket, is_interrupted)?;
        let mut files = files.into_iter();
        let (Some(row_cache), Some(mailbox), Some(doorbells)) = (files.next(), files.next(), files.next()) else {
            return Err(error!(Unavailable, "connection closed"));
        };
        let mailbox = Mailbox::map_file(&mailbox)?;
        Ok(Self {
            socket,
            path: path.into(),
            is_interrupted,
            set_slow: |_| (),
            client_index,
            lock_slots: mailbox.get_lock_slots(),
            mailbox,
            doorbells: Doorbells::map_file(&doorbells, files.collect())?,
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

    fn get_doorbell(&self) -> Doorbell<'_> {
        self.doorbells.get_doorbell(self.mailbox.get_loop_index())
    }

    fn check_gateway_alive(&self) -> Result<()> {
        match recv(&self.socket, &mut [0], RecvFlags::DONTWAIT) {
            Err(rustix::io::Errno::AGAIN) => Ok(()),
            _ => Err(error!(Unavailable, "connection closed")),
        }
    }

    fn send_message(&mut self, message: &Message) -> Result<()> {
        self.send_message_unless(message, || false)
    }

    fn send_message_unless(&mut self, message: &Message, should_give_up: fn() -> bool) -> Result<()> {
        if self.is_closed {
            return Err(error!(Unavailable, "connection closed"));
        }
        if !matches!(message, Message::Backend(BackendEvent::Completed(_))) {
            self.mailbox.get_dispatch_queue().close();
        }
        encode_frame(&mut self.output, message)?;
        let (requests, mut rest) = (self.mailbox.get_requests(), &self.output[..]);
        while !rest.is_empty() {
            if requests.try_append(&mut rest) {
                self.get_doorbell().ring(self.client_index)?;
            } else if !requests.wait_until_writable(INTERRUPT_POLL_INTERVAL) {
                self.check_gateway_alive()?;
                if should_give_up() {
                    return Err(error!(Canceled, "the message was not sent"));
                }
            }
        }
        self.output.clear();
        self.output.shrink_to(MAX_RETAINED_BYTES);
        Ok(())
    }

    /// Calls `should_wait` after each signal and each `INTERRUPT_POLL_INTERVAL`, and returns `None` if it says false.
    fn receive_message<T: DeserializeOwned>(
        &mut self,
        mut should_wait: impl FnMut(&mut Self) -> Result<bool>,
    ) -> Result<Option<T>> {
        loop {
            if let Some(payload) = get_payload(&self.input) {
                let message = postcard::from_bytes(payload)?;
                self.input.clear();
                self.input.shrink_to(MAX_RETAINED_BYTES);
                return Ok(Some(message));
            }
            let replies = self.mailbox.get_replies();
            match replies.try_read(&mut self.input) {
                Some(true) => self.get_doorbell().ring(self.client_index)?,
                Some(false) => {}
                None if replies.wait_until_readable(INTERRUPT_POLL_INTERVAL) => {}
                None if should_wait(self)? => self.check_gateway_alive()?,
                None => return Ok(None),
            }
        }
    }

    fn receive_reply<T: DeserializeOwned>(&mut self) -> Result<T> {
        let (mut is_slow, mut is_canceled) = (false, false);
        let reply = self.receive_message(|connection| {
            if !std::mem::replace(&mut is_slow, true) {
                (connection.set_slow)(true);
            }
            if !is_canceled && (connection.is_interrupted)() {
                is_canceled = true;
                connection.send_message(&Message::Cancel)?;
            }
            Ok(true)
        });
        if is_slow {
            (self.set_slow)(false);
        }
        Ok(reply?.expect("the wait was not abandoned"))
    }

    /// Gives up if the gateway does not read and `is_terminating` returns true.
    pub fn send_event(&mut self, event: BackendEvent, is_terminating: fn() -> bool) -> Result<()> {
        let result = self.send_message_unless(&Message::Backend(event), is_terminating);
        result.map_err(|cause| self.close_after_error(&cause, ErrorKind::Unavailable))
    }

    pub fn receive_event_reply<T: DeserializeOwned>(&mut self) -> Result<T> {
        self.receive_reply()
    }

    /// Returns `None` after a signal or a short time. The backend must then wait on its socket.
    pub fn receive_instruction(&mut self, has_signal: bool) -> Result<Option<Instruction>> {
        if has_signal && self.mailbox.try_park_backend() {
            return Ok(None);
        }
        let instruction = self.receive_message(|connection| Ok(!connection.mailbox.try_park_backend()))?;
        Ok(instruction.inspect(|_| self.mailbox.release_claim()))
    }

    /// Must precede each completion. Returns the dispatch that the backend must run next, without an instruction.
    pub fn take_queued_dispatch(&mut self, can_serve_another_session: bool) -> Result<Option<Dispatch>> {
        let queue = self.mailbox.get_dispatch_queue();
        if !can_serve_another_session {
            queue.close();
        }
        Ok(queue.take_or_close(&mut self.output).then(|| postcard::from_bytes(&self.output)).transpose()?)
    }

    /// See `QueueHandle::set_cancel_request`.
    pub fn has_cancel_request(&self) -> bool {
        self.mailbox.has_cancel_request()
    }

    pub fn take_cancel_request(&self) -> bool {
        self.mailbox.take_cancel_request()
    }

    /// See `QueueHandle::record_new_input`.
    pub fn take_new_input_flag(&self) -> bool {
        self.mailbox.take_new_input_flag()
    }

    pub fn get_deferred_commit_count(&self) -> u64 {
        self.mailbox.get_deferred_commit_count().load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Keeps the backend from waiting on its socket until the gateway releases the claim or sends an instruction.
    pub fn claim_backend(&self) {
        self.mailbox.claim_backend();
    }

    /// Must run before the backend releases the table locks of a transaction whose commit it leaves to the gateway.
    pub fn record_deferred_commit(&mut self) {
        self.has_reads = false;
        self.mailbox.get_deferred_commit_count().fetch_add(1, std::sync::atomic::Ordering::SeqCst);
    }

    /// Waits for the outcome of each commit that a backend of this node has deferred so far.
    pub fn wait_for_deferred_commits(&mut self) -> Result<()> {
        let reply = self.send_message(&Message::WaitForDeferredCommits).and_then(|()| self.receive_reply());
        reply.map_err(|cause| self.close_after_error(&cause, ErrorKind::Unavailable))?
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
        self.receive_reply().map_err(|cause| self.close_after_error(&cause, kind))?
    }

    fn get_row_cache(&self) -> Option<&RowCache> {
        Some(&self.row_cache)
    }

    fn get_lock_slots(&self) -> Option<&LockSlots> {
        Some(&self.lock_slots)
    }

    fn end_reads(&mut self) {
        if std::mem::take(&mut self.has_reads) {
            self.mailbox.signal_end_of_reads();
            self.get_doorbell().mark_client(self.client_index);
        }
    }
}
