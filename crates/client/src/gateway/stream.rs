//! The gateway's end of the mailboxes.

use std::fs::File;
use std::io::IoSlice;
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use serde::Serialize;
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncReadExt, Interest};
use tokio::net::UnixStream;
use tokio::sync::Notify;
use waterline_types::{Result, error};

use super::doorbell::{Doorbell, MAX_CLIENT_COUNT};
use super::mailbox::Mailbox;
use super::{HEADER_BYTES, Message, SHARED_FILE_COUNT, encode_frame, get_payload};

const MAX_RETAINED_BYTES: usize = 64 * 1024;
/// Bounds the delay of a marked client, and of all others if a client dies while it rings.
const DOORBELL_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Signal {
    has_rung: Notify,
    is_closed: AtomicBool,
}

/// Passes the rings of the doorbell on to the streams.
pub(super) struct Dispatcher {
    doorbell: Doorbell,
    doorbell_file: File,
    /// By client index. One that only this list refers to is free.
    signals: Mutex<Vec<Arc<Signal>>>,
}

impl Dispatcher {
    pub fn new() -> Result<Self> {
        let (doorbell, doorbell_file) = Doorbell::create()?;
        Ok(Self { doorbell, doorbell_file, signals: Mutex::default() })
    }

    #[allow(unsafe_code)]
    pub async fn dispatch_rings(self: Arc<Self>) -> Result<()> {
        // SAFETY: `self` keeps the descriptor open for longer than `event` lives.
        let event = unsafe { AsyncFd::register_with_interest(self.doorbell.event.as_fd(), Interest::READABLE) };
        let event = event.map_err(std::io::Error::from)?;
        let mut timer = tokio::time::interval(DOORBELL_POLL_INTERVAL);
        loop {
            tokio::select! {
                biased;
                readiness = event.readable() => readiness?.clear_ready(),
                _ = timer.tick() => {}
            }
            let signals = self.signals.lock();
            self.doorbell.take_rings(signals.len(), |index| signals[index].has_rung.notify_one());
        }
    }

    fn allocate_signal(&self) -> Result<(usize, Arc<Signal>)> {
        let mut signals = self.signals.lock();
        let index = signals.iter().position(|signal| Arc::strong_count(signal) == 1).unwrap_or(signals.len());
        if index == MAX_CLIENT_COUNT {
            return Err(error!(LimitExceeded, "the gateway already has {MAX_CLIENT_COUNT} clients"));
        }
        let signal = Arc::<Signal>::default();
        match signals.get_mut(index) {
            Some(free_signal) => *free_signal = signal.clone(),
            None => signals.push(signal.clone()),
        }
        Ok((index, signal))
    }
}

/// Dropping it closes the client's socket.
pub(super) struct MessageStream {
    pub client_pid: i32,
    mailbox: Mailbox,
    signal: Arc<Signal>,
    input: Vec<u8>,
    output: Vec<u8>,
    _socket_watcher: tokio_util::task::AbortOnDropHandle<()>,
}

impl MessageStream {
    /// Sends the client its index and the shared files. A new socket has room for that, so this does not block.
    pub fn open(dispatcher: &Dispatcher, mut socket: UnixStream, row_cache_file: &File) -> Result<Self> {
        let ((index, signal), mailbox_file) = (dispatcher.allocate_signal()?, Mailbox::create_file()?);
        let mailbox = Mailbox::map_file(&mailbox_file)?;
        let files: [&File; SHARED_FILE_COUNT] =
            [row_cache_file, &mailbox_file, &dispatcher.doorbell_file, &dispatcher.doorbell.event];
        let descriptors = files.map(File::as_fd);
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(SHARED_FILE_COUNT))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        sendmsg(&socket, &[IoSlice::new(&index.to_ne_bytes())], &mut control, SendFlags::NOSIGNAL)
            .map_err(std::io::Error::from)?;

        let client_pid = socket.peer_cred()?.pid().unwrap_or_default();
        let close_signal = signal.clone();
        let socket_watcher = tokio::spawn(async move {
            let _ = socket.read_u8().await;
            close_signal.is_closed.store(true, Ordering::Release);
            close_signal.has_rung.notify_one();
        });
        Ok(Self {
            client_pid,
            mailbox,
            signal,
            input: Vec::new(),
            output: Vec::new(),
            _socket_watcher: tokio_util::task::AbortOnDropHandle::new(socket_watcher),
        })
    }

    async fn wait_for_ring(&self) -> Result<()> {
        if self.signal.is_closed.load(Ordering::Acquire) {
            return Err(error!(Unavailable, "connection closed"));
        }
        self.signal.has_rung.notified().await;
        Ok(())
    }

    /// Cancel safe.
    pub async fn read_message(&mut self) -> Result<Message> {
        loop {
            // A request in `input` was sent after the signal.
            if self.mailbox.take_end_of_reads() {
                return Ok(Message::EndReads);
            }
            if let Some(payload) = get_payload(&self.input) {
                let (message, length) = (postcard::from_bytes(payload)?, payload.len());
                self.input.drain(..HEADER_BYTES + length);
                self.input.shrink_to(MAX_RETAINED_BYTES);
                return Ok(message);
            }
            match self.mailbox.get_requests().try_read(&mut self.input) {
                Some(true) => self.mailbox.get_requests().wake_blocked_peer(),
                Some(false) => {}
                None => self.wait_for_ring().await?,
            }
        }
    }

    pub async fn write_message(&mut self, message: &impl Serialize) -> Result<()> {
        encode_frame(&mut self.output, message)?;
        let (replies, mut rest) = (self.mailbox.get_replies(), &self.output[..]);
        while !rest.is_empty() {
            match replies.try_write(&mut rest) {
                true => replies.wake_blocked_peer(),
                false => self.wait_for_ring().await?,
            }
        }
        self.output.clear();
        self.output.shrink_to(MAX_RETAINED_BYTES);
        Ok(())
    }
}
