//! The client of a running START_REPLICATION: its messages, keepalives and timeout.
//!
//! Invariant: the sender calls `poll_consumer` for each change and during each storage wait, and never blocks in a write. So
//! it always processes interrupts, answers status requests and enforces `wal_sender_timeout`.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut};
use pgrx::pg_sys;
use waterline_ipc::Connection;
use waterline_types::Lsn;

use super::wire::{WalPosition, poll_message, put_message, try_flush_messages, wait_for_socket};
use crate::pg::error::{OrRaise, Report};
use crate::pg::local::BackendLocal;
use crate::pg::settings;
use crate::transaction::{self, catalog::store::Storage};

/// The shortest interval between two keepalives that report a new position.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(100);
/// How often the client's messages are read within a transaction or a wait.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_UNFLUSHED_BYTES: usize = 8 << 10;
/// The size of a standby status update after its type: three positions, a time and a flag.
const STATUS_UPDATE_BYTES: usize = 33;

/// `None` outside START_REPLICATION.
static CONSUMER: BackendLocal<RefCell<Option<Consumer>>> = BackendLocal::new(RefCell::new(None));

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ClientState {
    Streaming,
    SentCopyDone,
    Disconnected,
}

pub struct Consumer {
    pub state: ClientState,
    pub flushed_lsn: Lsn,
    reported_lsn: Lsn,
    last_reply_time: Instant,
    last_keepalive_time: Instant,
    last_poll_time: Instant,
    is_waiting_for_reply: bool,
    unflushed_bytes: usize,
    buffer: Vec<u8>,
}

/// Makes the client the backend's consumer until it is dropped.
pub struct ConsumerScope(());

impl ConsumerScope {
    pub unsafe fn start_stream(confirmed_lsn: Lsn) -> Self {
        let now = Instant::now();
        let mut consumer = Consumer {
            state: ClientState::Streaming,
            flushed_lsn: Lsn::ZERO,
            reported_lsn: confirmed_lsn,
            last_reply_time: now,
            last_keepalive_time: now,
            last_poll_time: now,
            is_waiting_for_reply: false,
            unflushed_bytes: 0,
            buffer: Vec::new(),
        };
        // CopyBothResponse, without columns.
        put_message(b'W', &[0; 3]);
        consumer.send_keepalive(false);
        CONSUMER.replace(Some(consumer));
        Self(())
    }

    /// `function` must not use storage.
    #[inline]
    pub fn with_consumer<T>(&self, function: impl FnOnce(&mut Consumer) -> T) -> T {
        function(CONSUMER.borrow_mut().as_mut().expect("the scope has a consumer"))
    }
}

impl Drop for ConsumerScope {
    fn drop(&mut self) {
        CONSUMER.take();
    }
}

/// Serves the consumer, if there is one. Returns false once it has ended the stream.
#[inline]
pub unsafe fn poll_consumer() -> bool {
    CONSUMER.borrow_mut().as_mut().is_none_or(|consumer| {
        if consumer.last_poll_time.elapsed() >= POLL_INTERVAL {
            consumer.poll_client();
        }
        consumer.state == ClientState::Streaming
    })
}

/// Opens a connection to the gateway whose waits serve the consumer.
pub fn connect_storage() -> Storage {
    fn poll_during_wait() -> bool {
        // SAFETY: a storage wait runs on the backend's thread, and never inside a read or write of the client's socket.
        unsafe { poll_consumer() };
        transaction::is_interrupted()
    }
    let connection = Connection::connect(&settings::get_gateway_socket(), poll_during_wait).or_raise();
    Storage::new(connection.with_slow_request_observer(transaction::waits::set_storage_wait))
}

impl Consumer {
    pub unsafe fn send_data(&mut self, position: WalPosition, send_time: i64, payload: &[u8]) {
        if self.state != ClientState::Streaming {
            return;
        }
        self.buffer.clear();
        self.buffer.put_u8(b'w');
        [position.0, position.0, send_time as u64].into_iter().for_each(|field| self.buffer.put_u64(field));
        self.buffer.put_slice(payload);
        put_message(b'd', &self.buffer);
        self.unflushed_bytes += self.buffer.len();
        if self.unflushed_bytes >= MAX_UNFLUSHED_BYTES {
            self.flush_messages();
        }
    }

    unsafe fn send_keepalive(&mut self, requests_reply: bool) {
        let mut body = vec![b'k'];
        body.put_u64(WalPosition::for_record_end(self.reported_lsn).0);
        body.put_i64(pg_sys::GetCurrentTimestamp());
        body.put_u8(requests_reply.into());
        put_message(b'd', &body);
        self.last_keepalive_time = Instant::now();
        self.is_waiting_for_reply |= requests_reply;
    }

    unsafe fn read_replies(&mut self) {
        while self.state == ClientState::Streaming
            && let Some((tag, body)) = poll_message()
        {
            (self.last_reply_time, self.is_waiting_for_reply) = (Instant::now(), false);
            match (tag, &body[..]) {
                (b'd', [b'r', update @ ..]) if update.len() == STATUS_UPDATE_BYTES => {
                    self.flushed_lsn = self.flushed_lsn.max(WalPosition((&update[8..]).get_u64()).to_lsn());
                    if update.last() != Some(&0) {
                        self.send_keepalive(false);
                    }
                }
                // Hot standby feedback.
                (b'd', [b'h', ..]) => {}
                (b'c', _) => self.state = ClientState::SentCopyDone,
                (b'X', _) => self.state = ClientState::Disconnected,
                _ => {
                    Report::new("08P01", format!("invalid standby message of type \"{}\"", tag.escape_ascii())).raise()
                }
            }
        }
    }

    /// Returns whether nothing is left to send.
    unsafe fn try_flush_messages(&mut self) -> bool {
        if self.state != ClientState::Disconnected {
            match try_flush_messages() {
                Some(is_flushed) => return is_flushed,
                None => self.state = ClientState::Disconnected,
            }
        }
        true
    }

    /// Waits until the socket has accepted every message, or the client has disconnected or timed out.
    pub unsafe fn flush_messages(&mut self) {
        while !self.try_flush_messages() {
            wait_for_socket(POLL_INTERVAL, self.state == ClientState::Streaming);
            self.poll_client();
        }
        self.unflushed_bytes = 0;
    }

    /// Reads the client's messages, requests one after half of `wal_sender_timeout`, and enforces that timeout. Never waits.
    pub unsafe fn poll_client(&mut self) {
        self.read_replies();
        self.last_poll_time = Instant::now();
        let timeout = Duration::from_millis(pg_sys::wal_sender_timeout as u64);
        let idle_time = self.last_reply_time.elapsed();
        if self.state != ClientState::Disconnected && !timeout.is_zero() && idle_time >= timeout / 2 {
            if !self.is_waiting_for_reply {
                self.send_keepalive(true);
            } else if idle_time >= timeout {
                pgrx::log!("terminating walsender process due to replication timeout");
                self.state = ClientState::Disconnected;
            }
        }
        self.try_flush_messages();
    }

    /// Every transaction through `lsn` must have been sent, unless the client has ended the stream.
    pub unsafe fn report_progress(&mut self, lsn: Lsn) {
        if self.state == ClientState::Streaming
            && lsn > self.reported_lsn
            && self.last_keepalive_time.elapsed() >= KEEPALIVE_INTERVAL
        {
            self.reported_lsn = lsn;
            self.send_keepalive(false);
        }
    }
}
