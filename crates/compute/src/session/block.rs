//! Keeps a transaction block between its batches, validates their speculations, and ends it without a backend.
//!
//! **Invariant.** `state.block` has the effects of exactly the batches whose output the client gets. Its locks are released only
//! after its commit is decided, and before the client learns of its end.

use std::sync::LazyLock;

use bytes::Bytes;
use metrics::Counter;
use waterline_client::request::{CommitRequest, Request};
use waterline_client::{EarlyPosition, Storage, Transaction};
use waterline_ipc::control::Command;
use waterline_ipc::dispatch::{Completion, DetachedBlock};
use waterline_ipc::sessions::SessionCounter;
use waterline_types::Result;

use super::batch::Batch;
use super::pending::RequestFailure;
use super::{End, PooledSession};
use crate::frontend::wire::iter_messages;

/// The body of an Execute message for the unnamed portal, without a row limit.
const EXECUTE_ALL_ROWS: &[u8] = &[0; 5];

static DETACHED_BATCHES: LazyLock<Counter> =
    LazyLock::new(|| metrics::counter!("waterline_compute_detached_batches_total"));

fn get_request_number(block: Option<&DetachedBlock>) -> u32 {
    block.and_then(|block| block.transaction.as_ref()).map_or(0, |transaction| transaction.request_number)
}

impl PooledSession {
    /// Takes the state of the transaction from a valid `completion`.
    pub(super) fn accept_transaction_state(&mut self, completion: &mut Completion) {
        if let Some(begin) = completion.deferred_begin {
            DETACHED_BATCHES.increment(1);
            if self.state.deferred_begin.is_none_or(|previous| previous.start_time != begin.start_time) {
                self.session.set_transaction_start_time(begin.start_time);
            }
        }
        self.state.is_in_transaction = completion.is_in_transaction;
        self.state.deferred_begin = completion.deferred_begin;
        self.state.block = completion.block.take();
    }

    pub(super) fn holds_row_locks(&self) -> bool {
        get_request_number(self.state.block.as_ref()) > 0
    }

    /// Returns true for a detached block while waiters of row locks exhaust `max_backends`. A backend that it gave up would go to
    /// another waiter, until that one is evicted.
    pub(super) fn may_block_keep_backend(&self) -> bool {
        self.state.deferred_begin.is_some()
            && self.pool.is_at_max_backends()
            && self.scheduler.blocked_backends.is_half_of_budget_used()
    }

    pub(super) fn should_block_keep_backend(&self) -> bool {
        self.holds_row_locks()
            && !self.state.has_failed_block()
            && self
                .backend
                .as_ref()
                .is_some_and(|own| !(own.reserve.is_some() || own.was_signaled || own.queue.is_used()))
            && self.may_block_keep_backend()
    }

    /// Returns whether `batch` continues a detached block outside savepoints, and runs each of its portals to completion.
    pub(super) fn can_speculate_in_block(&self, batch: &Batch) -> bool {
        let mut has_open_portal = false;
        self.state.deferred_begin.is_some()
            && self.state.block.as_ref().is_none_or(|block| !block.has_savepoints)
            && iter_messages(&batch.input).all(|message| match message.tag {
                b'B' => !std::mem::replace(&mut has_open_portal, true) && message.body.starts_with(b"\0"),
                b'E' => std::mem::take(&mut has_open_portal) && message.body == EXECUTE_ALL_ROWS,
                _ => true,
            })
            && !has_open_portal
    }

    /// Executes the `request` of `PendingRequest::Validation`. After a failure the block is as it was before the batch.
    pub(super) async fn validate_statements(
        &mut self,
        request: Box<Request>,
        early_position: Option<EarlyPosition>,
        completion: &mut Completion,
    ) -> Result<(), RequestFailure> {
        let result = tokio::select! {
            biased;
            result = self.channel.validate_statements(*request, early_position) => result.map_err(RequestFailure::Storage),
            cause = self.signals.wait_for_interruption(self.statement_deadline) => Err(RequestFailure::Interrupted(cause)),
        };
        self.channel.end_reads();
        if let Ok(lsn) = result {
            self.state.known_lsn = self.state.known_lsn.max(lsn);
            self.accept_transaction_state(completion);
        } else {
            let last_number = get_request_number(completion.block.as_ref());
            let release = match get_request_number(self.state.block.as_ref()) {
                0 => Some(Request::Rollback),
                number => (number < last_number).then(|| Request::Release(number + 1..=last_number)),
            };
            self.skip_request_numbers(last_number);
            if let Some(release) = release {
                // If this fails, the locks are held until the block ends, which is safe.
                let _ = Box::pin(self.channel.execute(release)).await;
            }
            // The next attempt resumes no block, so its backend would not clear the slot.
            if self.state.block.is_none() {
                self.release_block();
            }
        }
        result.map(drop)
    }

    /// Must run after a discarded attempt, whose lock requests had numbers up to `last_number`.
    pub(super) fn skip_request_numbers(&mut self, last_number: u32) {
        if let Some(transaction) = self.state.block.as_mut().and_then(|block| block.transaction.as_mut()) {
            transaction.request_number = transaction.request_number.max(last_number);
        }
    }

    /// Returns the reply if `batch` only ends the block, and needs no backend for that.
    pub(super) async fn try_end_block(&mut self, batch: &Batch) -> Result<Option<Bytes>, End> {
        let was_aborted = self.state.has_failed_block();
        let is_commit = match self.iter_batch_commands(batch).next() {
            Some(Command::Commit) => !was_aborted,
            Some(Command::Rollback) => false,
            _ => return Ok(None),
        };
        // Only a backend can tell whether a catalog change affects the block.
        let event_count = self.block_slot.as_ref().map(|slot| slot.get_catalog_event_count());
        let needs_backend =
            |block: &DetachedBlock| block.has_deferred_triggers || Some(block.catalog_event_count) != event_count;
        if is_commit && self.state.block.as_ref().is_some_and(needs_backend) {
            return Ok(None);
        }
        let mut block = self.state.block.take();
        let Some(mut output) = self.try_answer_command(batch) else {
            self.state.block = block;
            return Ok(None);
        };
        self.state.timeouts = block.as_ref().map_or(self.state.timeouts, |block| block.session_timeouts);
        let mut counter = if is_commit { SessionCounter::Commits } else { SessionCounter::Rollbacks };
        let table_counts = block.as_mut().map(|block| std::mem::take(&mut block.table_counts));
        match block {
            None => {}
            Some(block) if is_commit => {
                if let Err(failure) = Box::pin(self.commit_block(block, batch)).await {
                    let earlier_replies = iter_messages(&output).take_while(|message| message.tag != b'C');
                    let valid_bytes = earlier_replies.map(|message| message.bytes.len()).sum();
                    output = self.fail_batch(&output[..valid_bytes], &failure.into_response()?)?;
                    counter = SessionCounter::Rollbacks;
                }
                self.release_block();
            }
            Some(_) => Box::pin(self.roll_back_block()).await,
        }
        self.session.increment_counter(counter);
        self.session.add_table_counts(table_counts.unwrap_or_default(), matches!(counter, SessionCounter::Commits));
        Ok(Some(output))
    }

    async fn commit_block(&mut self, block: DetachedBlock, batch: &Batch) -> Result<(), RequestFailure> {
        match self.build_commit_request(block).await {
            Ok(Some(request)) => self.run_deferred_commit(request, batch).await,
            Ok(None) => Ok(()),
            Err(error) => {
                Box::pin(self.roll_back_block()).await;
                Err(RequestFailure::Storage(error))
            }
        }
    }

    async fn build_commit_request(&mut self, block: DetachedBlock) -> Result<Option<Box<CommitRequest>>> {
        let Some(suspended) = block.transaction else { return Ok(None) };
        let mut transaction = Transaction::new(&mut *self.channel);
        transaction.resume(&suspended)?;
        transaction.take_commit_request(block.schema_lsn).await
    }

    pub(super) async fn roll_back_block(&mut self) {
        // The channel repeats a release that fails.
        let _ = self.channel.execute(Request::Rollback).await;
        self.release_block();
    }

    fn release_block(&mut self) {
        if let Some(block) = self.state.block.take() {
            self.state.timeouts = block.session_timeouts;
            self.session.add_table_counts(block.table_counts, false);
        }
        self.permit = None;
        self.block_slot.iter().for_each(|owned| owned.slot.end_block());
    }
}
