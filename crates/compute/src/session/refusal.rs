//! Ends a batch that no backend has run, after a timeout or a cancel request in a queue.
//!
//! PostgreSQL's BEGIN and SET wait for nothing, so clients send the statements that depend on them without reading the reply.
//!
//! **Invariant.** After a refused batch that starts a block, the session is in a failed block. No batch runs that the client had
//! sent behind a refused one when the error left the gateway.

use std::time::Duration;

use bytes::{Buf, Bytes};
use waterline_client::gateway::dispatch::{BatchKind, Completion, TransactionModes};

use super::batch::{Batch, get_message_length};
use super::control::{Command, iter_commands};
use super::{End, PooledSession, READY_FOR_QUERY};
use crate::frontend::wire::{ErrorResponse, HEADER_BYTES, parse_client_message};

/// The replies are held back until the client has sent nothing for this long, so that what it sends in reaction to them runs.
const INPUT_PAUSE: Duration = Duration::from_millis(10);
const MAX_HELD_BYTES: usize = 1024 * 1024;

pub fn build_pipeline_error() -> ErrorResponse {
    ErrorResponse::error(
        "40001",
        "the statement was not run, because an earlier one of the pipeline failed while it waited",
    )
}

impl PooledSession {
    pub(super) fn has_only_set_commands(&self, batch: &Batch) -> bool {
        let mut commands = self.iter_batch_commands(batch);
        commands.next() == Some(Command::Set) && commands.all(|command| command == Command::Set)
    }

    /// Refuses the batches behind a SET that a backend has failed while it waited for its catalog. In a block they fail anyway.
    pub(super) fn check_failed_set(&mut self, batch: &Batch, completion: &Completion) {
        if completion.has_transient_error && !completion.is_in_transaction && self.has_only_set_commands(batch) {
            self.held_output.get_or_insert_default();
        }
    }

    /// Returns the rest of the reply.
    pub(super) async fn refuse_batch(&mut self, batch: &Batch, error: &ErrorResponse) -> Result<Bytes, End> {
        if let Some(output) = self.try_answer_command(batch) {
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
        let mut output = self.fail_first_message(batch, error);
        let held_output = self.held_output.get_or_insert_default();
        if batch.kind == BatchKind::Streamed {
            held_output.extend(output.split_to(output.len() - READY_FOR_QUERY.len()));
            self.discard_stream(batch.input.is_empty()).await?;
        }
        Ok(output)
    }

    /// Discards the input that PostgreSQL would skip after an error: through the next Sync, or a first message that implies one.
    async fn discard_stream(&mut self, mut is_first_message: bool) -> Result<(), End> {
        loop {
            let mut remaining_bytes = loop {
                match get_message_length(&self.input) {
                    Some(length) => break length,
                    None => self.wait_for_refused_input().await?,
                }
            };
            parse_client_message(&self.input[..HEADER_BYTES])?;
            let tag = self.input[0];
            while remaining_bytes > self.input.len() {
                remaining_bytes -= self.input.len();
                self.input.clear();
                self.wait_for_refused_input().await?;
            }
            self.input.advance(remaining_bytes);
            match tag {
                b'X' => return Err(End::default()),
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
        let is_paused = !self.wait_for_input(Some(INPUT_PAUSE)).await?;
        if let Some(output) = self.held_output.as_mut().filter(|output| is_paused || output.len() > MAX_HELD_BYTES) {
            let output = std::mem::take(output);
            self.send_output(&output).await?;
        }
        Ok(is_paused)
    }
}
