//! Ends a batch after a timeout or a cancel request in a queue, and refuses the batches behind one that PostgreSQL might have run.
//!
//! PostgreSQL's BEGIN and SET wait for nothing, so clients send the statements that depend on them without reading the reply.
//!
//! **Invariant.** After a refused batch that starts a block, the session is in a failed block. No batch runs on a backend between a
//! refused one and the next pause of the input, whatever their text: a view or a trigger can change the role or a setting too.
//! After that pause, a backend enforces the invariant of `waterline_ipc::refused_statements`.

use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use waterline_ipc::control::{Command, iter_commands};
use waterline_ipc::dispatch::{BatchKind, INPUT_PAUSE, PIPELINE_ERROR_MESSAGE, REFUSAL_TIMEOUT, TransactionModes};
use waterline_ipc::refused_statements::{MAX_TEXT_BYTES, RefusedStatements, Source};

use super::batch::{Batch, get_message_length};
use super::signals::build_cancellation;
use super::state::{PortableState, UnnamedStatement};
use super::{End, PooledSession, READY_FOR_QUERY};
use crate::frontend::EndCause;
use crate::frontend::wire::{ErrorResponse, HEADER_BYTES, iter_messages, parse_client_message};

const MAX_HELD_BYTES: usize = 1024 * 1024;
/// Half of Linux's initial receive window.
const MIN_WINDOW_BYTES: usize = 32 * 1024;
/// How long input that flow control has stopped may take to resume.
const FLOW_CONTROL_TIMEOUT: Duration = Duration::from_millis(500);
/// No more of the time between two batches counts against `REFUSAL_TIMEOUT`, because the gateway itself may have stalled.
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Refusal {
    pub held_output: Vec<u8>,
    /// The deadline, and the start of the last batch. `None` until a batch arrives, and again after a pause or a backend's execution.
    deadline: Option<(Instant, Instant)>,
    /// The input that was refused since `min_end_time` last advanced.
    refused_bytes: usize,
    /// Until then a pause may be the round trip that reopens the receive window, with more of the pipeline already sent.
    min_end_time: Option<Instant>,
}

impl Refusal {
    pub fn record_input(&mut self, byte_count: usize) {
        self.refused_bytes += byte_count;
        if self.refused_bytes >= MIN_WINDOW_BYTES {
            (self.refused_bytes, self.min_end_time) = (0, Some(Instant::now() + FLOW_CONTROL_TIMEOUT));
        }
    }
}

/// Adds `message`, or its start, to `statements`.
fn record_message(statements: &mut RefusedStatements, state: &PortableState, message: &[u8]) {
    let find_source = |name: &[u8]| match state.get_statement_text(name).map(Bytes::copy_from_slice) {
        Some(text) if name.is_empty() => Some(Source::ClientText(text)),
        Some(text) => Some(Source::Text(text)),
        None if name.is_empty() => {
            matches!(state.unnamed_statement, UnnamedStatement::InBackend(_)).then_some(Source::Unknown)
        }
        // The gateway does not know the named statements of a pinned session.
        None => state.is_pinned.then(|| Source::Prepared(Bytes::copy_from_slice(name))),
    };
    statements.insert_message(message[0], &message[HEADER_BYTES..], state.is_in_transaction, find_source);
}

impl PooledSession {
    /// Must run before each batch. Ends the session if a refusal outlasts `REFUSAL_TIMEOUT`: without a pause, each batch has arrived
    /// before the error of the previous one has left.
    pub(super) fn check_refusal_deadline(&mut self) -> Result<(), End> {
        let Some(refusal) = &mut self.refusal else { return Ok(()) };
        let now = Instant::now();
        let (deadline, batch_time) = refusal.deadline.get_or_insert((now + REFUSAL_TIMEOUT, now));
        *deadline += (now - std::mem::replace(batch_time, now)).saturating_sub(MAX_BATCH_INTERVAL);
        if now < *deadline {
            return Ok(());
        }
        let message = "terminating connection because its pipeline continues behind a failed statement that may change the session";
        Err(ErrorResponse::fatal("40001", message).into())
    }

    /// Returns the rest of the reply to a batch behind a refused one.
    pub(super) async fn refuse_pipelined_batch(&mut self, batch: Batch) -> Result<Bytes, End> {
        if !self.state.has_backend_transaction() {
            return self.refuse_batch(&batch, &ErrorResponse::error("40001", PIPELINE_ERROR_MESSAGE)).await;
        }
        // Only the backend can fail or end its block. It sends errors directly, so the earlier replies must go first.
        self.send_held_output().await?;
        self.clear_refusal_deadline();
        self.run_attempts(batch).await
    }

    /// Returns the rest of the reply.
    pub(super) async fn refuse_batch(&mut self, batch: &Batch, error: &ErrorResponse) -> Result<Bytes, End> {
        if let Some(output) = self.try_answer_command(batch).or_else(|| self.try_answer_cleanup(batch)) {
            self.refusal.iter_mut().for_each(|refusal| refusal.record_input(batch.input.len()));
            return Ok(output);
        }
        // A long Query is still arriving.
        let streamed_text = match &self.input[..] {
            [b'Q', _, _, _, _, text @ ..] if batch.input.is_empty() => text,
            _ => &[],
        };
        let is_begin = |command| matches!(command, Command::Begin(..));
        let has_begin = self.iter_batch_commands(batch).chain(iter_commands(streamed_text)).any(is_begin);
        if has_begin && !self.state.is_in_transaction {
            self.begin_deferred_block(TransactionModes::default());
        }
        self.refusal.get_or_insert_default().record_input(batch.input.len());
        // A cancel request can fail a SET in PostgreSQL too.
        let should_record = *error != *build_cancellation();
        if should_record {
            self.record_refused_statements(batch);
        }
        let mut output = self.fail_first_message(batch, error);
        if let Some(Refusal { held_output, .. }) = self.refusal.as_mut().filter(|_| batch.kind == BatchKind::Streamed) {
            held_output.extend(output.split_to(output.len() - READY_FOR_QUERY.len()));
            self.discard_stream(batch, should_record).await?;
        }
        Ok(output)
    }

    /// Must run once `batch` has been refused, and the session is in its failed block, if any.
    pub(super) fn record_refused_statements(&mut self, batch: &Batch) {
        for message in iter_messages(&batch.input) {
            record_message(&mut self.refused_statements, &self.state, message.bytes);
        }
    }

    /// Discards the input that PostgreSQL would skip after an error: through the next Sync, or a first message that implies one.
    async fn discard_stream(&mut self, batch: &Batch, should_record: bool) -> Result<(), End> {
        let mut is_first_message = batch.input.is_empty();
        loop {
            let mut remaining_bytes = loop {
                match get_message_length(&self.input) {
                    Some(length) => break length,
                    None => self.wait_for_refused_input().await?,
                }
            };
            parse_client_message(&self.input[..HEADER_BYTES])?;
            let tag = self.input[0];
            self.refusal.get_or_insert_default().record_input(remaining_bytes);
            if should_record {
                let length =
                    remaining_bytes.min(if matches!(tag, b'Q' | b'P' | b'B' | b'E') { MAX_TEXT_BYTES } else { 0 });
                while self.input.len() < length {
                    self.wait_for_refused_input().await?;
                }
                let message = &self.input[..length.max(HEADER_BYTES)];
                record_message(&mut self.refused_statements, &self.state, message);
            }
            while remaining_bytes > self.input.len() {
                remaining_bytes -= self.input.len();
                self.input.clear();
                self.wait_for_refused_input().await?;
            }
            self.input.advance(remaining_bytes);
            match tag {
                b'X' => return Err(self.record_end(EndCause::TerminateMessage)),
                b'S' => return Ok(()),
                b'Q' | b'F' if is_first_message => return Ok(()),
                _ => is_first_message = false,
            }
        }
    }

    /// Waits for more of a batch that will be refused.
    pub(super) async fn wait_for_refused_input(&mut self) -> Result<(), End> {
        self.signals.check_end(self.state.is_in_transaction)?;
        if self.release_held_output().await? {
            self.wait_for_input(None).await?;
        }
        Ok(())
    }

    /// Returns true after it has sent the held output in a pause of the input, and false after input or a signal.
    pub(super) async fn release_held_output(&mut self) -> Result<bool, End> {
        let min_end_time = self.refusal.as_ref().and_then(|refusal| refusal.min_end_time);
        let min_pause = min_end_time.map_or(Duration::ZERO, |time| time.saturating_duration_since(Instant::now()));
        let is_paused = !self.wait_for_input(Some(INPUT_PAUSE.max(min_pause))).await?;
        if is_paused {
            self.clear_refusal_deadline();
        }
        if is_paused || self.refusal.as_ref().is_some_and(|refusal| refusal.held_output.len() > MAX_HELD_BYTES) {
            self.send_held_output().await?;
        }
        Ok(is_paused)
    }

    fn clear_refusal_deadline(&mut self) {
        self.refusal.iter_mut().for_each(|refusal| refusal.deadline = None);
    }

    async fn send_held_output(&mut self) -> Result<(), End> {
        let output = self.refusal.as_mut().map(|refusal| std::mem::take(&mut refusal.held_output));
        self.send_output(&output.unwrap_or_default()).await
    }
}
