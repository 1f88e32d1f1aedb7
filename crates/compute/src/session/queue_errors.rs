//! Waits for admission or a backend, and ends a batch or its session if that wait fails.
//!
//! PostgreSQL's BEGIN and SET wait for nothing, so clients send the statements that depend on them without reading the reply. Any
//! statement can change the role or a setting, through a function, a view or a trigger.
//!
//! **Invariant.** No batch runs after one that a limit of the node has failed. After one that `statement_timeout` or a cancel request
//! has failed before its start, no batch runs that had arrived by then. The session ends instead. The extension's
//! `session::pool::fatal_errors` enforces the same for the waits of a backend.

use std::pin::pin;

use bytes::{Buf, Bytes};
use futures::FutureExt;
use tokio::io::AsyncReadExt;
use waterline_ipc::control::{Command, iter_commands};
use waterline_ipc::dispatch::{BatchKind, CANCELED_PIPELINE_MESSAGE, IGNORED_MESSAGE_TYPES, TransactionModes};
use waterline_ipc::get_monotonic_ns;

use super::attempt::Execution;
use super::batch::{Batch, get_message_length};
use super::signals::{Deadline, Interruption, QUERY_CANCELED, build_cancellation};
use super::{End, PooledSession, READ_BYTES, READY_FOR_QUERY};
use crate::frontend::EndCause;
use crate::frontend::wire::{ErrorResponse, HEADER_BYTES, parse_client_message};

/// A later batch is assumed behind more ignored input than this.
const MAX_READ_AHEAD_BYTES: usize = 1024 * 1024;
const EXHAUSTION_MESSAGE: &str =
    "all backends of max_backends are held by sessions that are idle in a transaction block or pinned";

impl PooledSession {
    pub(super) async fn wait_for_capacity<T>(
        &mut self,
        execution: &mut Execution,
        queue_deadline: Option<Deadline>,
        wait: impl Future<Output = T>,
    ) -> Result<T, Interruption> {
        let exhaustion = pin!(self.scheduler.held_backends.wait_for_exhaustion());
        let value = tokio::select! {
            biased;
            result = self.wait_in_queue(queue_deadline, wait) => result?,
            () = exhaustion => return Err(Interruption::error("53300", EXHAUSTION_MESSAGE)),
        };
        // A timeout that this wait has shortened would end the session of a pipeline.
        if self.statement_deadline.is_some()
            && !execution.has_run
            && execution.batch.kind != BatchKind::Streamed
            && self.has_later_batch()
        {
            self.start_statement_timer(&execution.batch);
            execution.arrival_time_ns = get_monotonic_ns();
        }
        Ok(value)
    }

    /// Returns the rest of the reply to a `batch` whose wait for admission or a backend has ended with `error`.
    pub(super) async fn fail_queued_batch(&mut self, batch: &Batch, error: ErrorResponse) -> Result<Bytes, End> {
        if let Some(output) = self.try_answer_command(batch).or_else(|| self.try_answer_cleanup(batch)) {
            if error == *build_cancellation() {
                self.forward_cancel_request(batch, &output);
            }
            return Ok(output);
        }
        if error.sqlstate != QUERY_CANCELED {
            return Err(End::with_error(&[], &error));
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
        let mut output = self.fail_first_message(batch, &error)?;
        if batch.kind == BatchKind::Streamed {
            // The client may wait for the error before it sends its Sync.
            self.send_output(&output.split_to(output.len() - READY_FOR_QUERY.len())).await?;
            self.discard_stream(batch).await?;
        }
        self.check_no_later_batch(&[])?;
        Ok(output)
    }

    /// Must run at the end of a batch that was canceled before its start. `replies` precede the error that ends the session.
    pub(super) fn check_no_later_batch(&mut self, replies: &[u8]) -> Result<(), End> {
        match self.has_later_batch() {
            true => Err(End::with_error(replies, &ErrorResponse::fatal(QUERY_CANCELED, CANCELED_PIPELINE_MESSAGE))),
            false => Ok(()),
        }
    }

    /// Returns whether the first message of another batch has arrived. `input` must start at the end of the current batch.
    fn has_later_batch(&mut self) -> bool {
        let mut offset = 0;
        while offset < MAX_READ_AHEAD_BYTES {
            let rest = self.input.get(offset..).unwrap_or_default();
            match (rest.first().copied(), get_message_length(rest)) {
                (Some(tag), _) if !IGNORED_MESSAGE_TYPES.contains(&tag) => return tag != b'X',
                (_, Some(length)) => offset += length,
                (_, None) if self.try_read_input() => {}
                (_, None) => return false,
            }
        }
        true
    }

    /// Returns whether it has read any input without a wait. The next read reports a lost client again.
    pub(super) fn try_read_input(&mut self) -> bool {
        self.input.reserve(READ_BYTES.max(self.input.len()));
        // An exhausted budget of the task would hide the input.
        matches!(tokio::task::unconstrained(self.client.read_buf(&mut self.input)).now_or_never(), Some(Ok(1..)))
    }

    /// Discards the input that PostgreSQL would skip after an error: through the next Sync, or a first message that implies one.
    async fn discard_stream(&mut self, batch: &Batch) -> Result<(), End> {
        let mut is_first_message = batch.input.is_empty();
        loop {
            let mut remaining_bytes = loop {
                match get_message_length(&self.input) {
                    Some(length) => break length,
                    None => self.wait_for_discarded_input().await?,
                }
            };
            parse_client_message(&self.input[..HEADER_BYTES])?;
            let tag = self.input[0];
            while remaining_bytes > self.input.len() {
                remaining_bytes -= self.input.len();
                self.input.clear();
                self.wait_for_discarded_input().await?;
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

    async fn wait_for_discarded_input(&mut self) -> Result<(), End> {
        self.signals.check_end(self.state.is_in_transaction)?;
        self.wait_for_input(None).await.map(drop)
    }
}
