//! Runs a session's batch through the queue of a backend that another session has.

use std::sync::LazyLock;

use bytes::Bytes;
use metrics::Counter;
use waterline_ipc::dispatch::{BatchKind, SessionState};

use super::attempt::Execution;
use super::batch::Batch;
use super::state::UnnamedStatement;
use super::{End, PooledSession};
use crate::pool::BatchQueue;

static QUEUED_BATCHES: LazyLock<Counter> =
    LazyLock::new(|| metrics::counter!("waterline_compute_queued_batches_total"));

/// Returns what `Backend::unnamed_statement` will be at most after `batch`, which does not use an earlier batch's.
pub fn predict_unnamed_statement(batch: &Batch, current: &Option<Bytes>) -> Option<Bytes> {
    let may_exist = batch.kind != BatchKind::Simple && (!batch.unnamed_changes.is_empty() || current.is_some());
    may_exist.then(Bytes::new)
}

impl PooledSession {
    /// Returns whether `batch` may follow another session's, and be followed. The session then needs its backend afterwards
    /// only for reasons that the backend knows.
    pub(super) fn can_queue(&self, batch: &Batch) -> bool {
        let keeps_unnamed = matches!(self.state.unnamed_statement, UnnamedStatement::InBackend(_))
            || !batch.ends_with_execute && batch.unnamed_changes.iter().any(|change| change.parse_message.is_some());
        self.has_short_batches
            && self.pool.queue_depth > 0
            && batch.kind != BatchKind::Streamed
            && !(self.state.has_backend_transaction() || self.state.is_pinned || batch.needs_unnamed || keeps_unnamed)
            && !self.may_block_keep_backend()
    }

    /// Gives the session the queue's backend, which is running its batch, unless the queue is closed before that.
    pub(super) async fn follow_queue(&mut self, queue: &BatchQueue, execution: &Execution) -> Result<(), End> {
        let mut has_prefix = false;
        let build_dispatch = |unnamed_statement: &mut Option<Bytes>| {
            let prefix = self.state.restore_unnamed_statement(&execution.batch, unnamed_statement);
            *unnamed_statement = predict_unnamed_statement(&execution.batch, unnamed_statement);
            has_prefix = !prefix.is_empty();
            self.build_dispatch(
                execution,
                prefix,
                Some(SessionState { is_new_client: true, ..self.build_session_state() }),
            )
        };
        let Some(receiver) = self.pool.try_follow(queue, &self.state.settings, build_dispatch) else { return Ok(()) };
        if let Some(mut backend) = receiver.await.map_err(|_| End::default())? {
            QUEUED_BATCHES.increment(1);
            backend.session_number = self.session.number;
            backend.unnamed_statement.take_if(|_| has_prefix);
            self.backend = Some(backend);
        }
        Ok(())
    }
}
