//! START_REPLICATION: sends changes, and stores the positions that the client confirms.

use std::time::{Duration, Instant};

use pgrx::pg_sys;
use waterline_types::Lsn;

use super::consumer::{ClientState, ConsumerScope, poll_consumer};
use super::decoder::Decoder;
use super::options::OutputOptions;
use super::pgoutput::Encoder;
use super::slots::OwnedSlot;
use super::wire::put_message;

/// The shortest interval between two log records of the slot.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(200);

/// Returns when the client ends the stream.
pub unsafe fn stream_changes(slot: OwnedSlot, options: OutputOptions, start_lsn: Lsn) {
    let (mut decoder, mut encoder) = (Decoder::new(slot, start_lsn), Encoder::new(options, pg_sys::PortalContext));
    let scope = ConsumerScope::start_stream(decoder.slot.get_position().confirmed_lsn);
    let (mut is_streaming, mut confirmation_time) = (true, Instant::now());
    while is_streaming {
        // DDL on this node must not wait for a transaction that waits for the client.
        pg_sys::CommitTransactionCommand();
        scope.with_consumer(|consumer| consumer.flush_messages());
        pg_sys::StartTransactionCommand();
        let mut send_time = None;
        decoder.read_batch(Lsn::MAX, |transaction| {
            let send_time = *send_time.get_or_insert_with(|| pg_sys::GetCurrentTimestamp());
            encoder.encode_transaction(transaction, &mut |position, _, payload| {
                scope.with_consumer(|consumer| consumer.send_data(position, send_time, payload))
            });
            poll_consumer()
        });
        let flushed_lsn;
        (is_streaming, flushed_lsn) = scope.with_consumer(|consumer| {
            consumer.poll_client();
            consumer.report_progress(decoder.through_lsn);
            (consumer.state == ClientState::Streaming, consumer.flushed_lsn)
        });
        if !is_streaming
            || decoder.should_store_confirmation(flushed_lsn) && confirmation_time.elapsed() >= CONFIRMATION_INTERVAL
        {
            decoder
                .confirm_position(flushed_lsn)
                .into_iter()
                .for_each(|position| decoder.slot.advance_position(position));
            confirmation_time = Instant::now();
        }
        pgrx::check_for_interrupts!();
    }
    decoder.slot.release_slot();
    scope.with_consumer(|consumer| {
        // PostgreSQL sends the rest with blocking writes.
        consumer.flush_messages();
        if consumer.state == ClientState::Disconnected {
            pg_sys::whereToSendOutput = pg_sys::CommandDest::DestNone;
            pg_sys::proc_exit(0);
        }
    });
    put_message(b'c', &[]);
    put_message(b'C', b"COPY 0\0");
}
