//! START_REPLICATION: sends changes and keepalives, and stores the positions that the client confirms.

use std::time::{Duration, Instant};

use bytes::{Buf, BufMut};
use pgrx::pg_sys;
use waterline_types::Lsn;

use super::decoder::Decoder;
use super::options::OutputOptions;
use super::pgoutput::Encoder;
use super::slots::OwnedSlot;
use super::wire::{WalPosition, flush_messages, poll_message, put_message};
use crate::pg::error::Report;

/// The shortest intervals between two keepalives that report a new position, and between two log records of the slot.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(100);
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(200);
/// A confirmation is itself a record, so without a new commit one is logged only for this many records.
const MAX_UNCONFIRMED_RECORD_COUNT: u64 = 1000;
/// The client's messages are also read within a large transaction.
const MESSAGES_PER_POLL: u64 = 4096;
/// The size of a standby status update after its type: three positions, a time and a flag.
const STATUS_UPDATE_BYTES: usize = 33;

#[derive(Clone, Copy, PartialEq, Eq)]
enum ClientState {
    Streaming,
    SentCopyDone,
    Disconnected,
}

struct Connection {
    state: ClientState,
    flushed_lsn: Lsn,
    reported_lsn: Lsn,
    last_reply_time: Instant,
    last_keepalive_time: Instant,
    is_waiting_for_reply: bool,
    message_count: u64,
    buffer: Vec<u8>,
}

impl Connection {
    unsafe fn send_data(&mut self, position: WalPosition, send_time: i64, payload: &[u8]) {
        self.buffer.clear();
        self.buffer.put_u8(b'w');
        [position.0, position.0, send_time as u64].into_iter().for_each(|field| self.buffer.put_u64(field));
        self.buffer.put_slice(payload);
        put_message(b'd', &self.buffer);
        self.message_count += 1;
        if self.message_count.is_multiple_of(MESSAGES_PER_POLL) {
            self.read_replies();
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

    /// Every transaction through `lsn` must have been sent.
    unsafe fn report_progress(&mut self, lsn: Lsn) {
        let timeout = Some(Duration::from_millis(pg_sys::wal_sender_timeout as u64)).filter(|each| !each.is_zero());
        let idle_time = self.last_reply_time.elapsed();
        if timeout.is_some_and(|timeout| idle_time >= timeout) && self.is_waiting_for_reply {
            pgrx::log!("terminating walsender process due to replication timeout");
            self.state = ClientState::Disconnected;
        }
        let requests_reply = timeout.is_some_and(|timeout| idle_time >= timeout / 2) && !self.is_waiting_for_reply;
        if requests_reply || lsn > self.reported_lsn && self.last_keepalive_time.elapsed() >= KEEPALIVE_INTERVAL {
            self.reported_lsn = self.reported_lsn.max(lsn);
            self.send_keepalive(requests_reply);
        }
    }
}

/// Returns when the client ends the stream.
pub unsafe fn stream_changes(slot: OwnedSlot, options: OutputOptions, start_lsn: Lsn) {
    let mut connection = Connection {
        state: ClientState::Streaming,
        flushed_lsn: Lsn::ZERO,
        reported_lsn: slot.get_position().confirmed_lsn,
        last_reply_time: Instant::now(),
        last_keepalive_time: Instant::now(),
        is_waiting_for_reply: false,
        message_count: 0,
        buffer: Vec::new(),
    };
    let (mut decoder, mut encoder) = (Decoder::new(slot, start_lsn), Encoder::new(options, pg_sys::PortalContext));
    // CopyBothResponse, without columns.
    put_message(b'W', &[0; 3]);
    connection.send_keepalive(false);
    let mut confirmation_time = Instant::now();
    while connection.state == ClientState::Streaming {
        // DDL on this node must not wait for a transaction that waits for the client.
        pg_sys::CommitTransactionCommand();
        flush_messages();
        pg_sys::StartTransactionCommand();
        let mut send_time = None;
        decoder.read_batch(Lsn::MAX, |transaction| {
            let send_time = *send_time.get_or_insert_with(|| pg_sys::GetCurrentTimestamp());
            encoder.encode_transaction(transaction, &mut |position, _, payload| {
                connection.send_data(position, send_time, payload)
            });
            true
        });
        connection.read_replies();
        connection.report_progress(decoder.through_lsn);
        let confirmed_lsn = decoder.slot.get_position().confirmed_lsn;
        let has_progress = decoder.commit_lsn > confirmed_lsn
            || connection.flushed_lsn.0 > confirmed_lsn.0 + MAX_UNCONFIRMED_RECORD_COUNT;
        if connection.state != ClientState::Streaming
            || has_progress && confirmation_time.elapsed() >= CONFIRMATION_INTERVAL
        {
            decoder.confirm_position(connection.flushed_lsn);
            confirmation_time = Instant::now();
        }
        pgrx::check_for_interrupts!();
    }
    decoder.slot.release_slot();
    if connection.state == ClientState::Disconnected {
        pg_sys::proc_exit(0);
    }
    put_message(b'c', &[]);
    put_message(b'C', b"COPY 0\0");
}
