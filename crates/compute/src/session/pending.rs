//! Executes the request that a backend has left to the gateway with `Outcome::Pending`.

use std::sync::LazyLock;

use metrics::Counter;
use waterline_client::request::CommitRequest;
use waterline_ipc::dispatch::{Completion, PendingRequest};
use waterline_types::{Error, ErrorKind};

use super::attempt::Execution;
use super::batch::Batch;
use super::signals::Interruption;
use super::{End, PooledSession};
use crate::frontend::wire::ErrorResponse;

static DEFERRED_COMMITS: LazyLock<Counter> =
    LazyLock::new(|| metrics::counter!("waterline_compute_deferred_commits_total"));

/// Why a request that the gateway makes for a batch did not succeed.
pub(super) enum RequestFailure {
    Storage(Error),
    Interrupted(Interruption),
}

impl RequestFailure {
    pub(super) fn into_response(self) -> Result<ErrorResponse, End> {
        match self {
            Self::Storage(error) => Ok(error.into()),
            Self::Interrupted(Interruption::Error(error)) => Ok(*error),
            Self::Interrupted(Interruption::End(end)) => Err(end),
        }
    }
}

impl PooledSession {
    pub(super) async fn execute_pending_request(
        &mut self,
        request: PendingRequest,
        execution: &mut Execution,
        completion: &mut Completion,
    ) -> Result<(), RequestFailure> {
        match request {
            PendingRequest::InsertChecks(_) => unreachable!("the exchange runs the checks, while it has the backend"),
            PendingRequest::Validation { request, .. } => {
                Box::pin(self.validate_statements(request, execution.early_position.take(), completion)).await
            }
            PendingRequest::Commit(request) => {
                assert!(!completion.is_in_transaction, "a deferred commit must be the last action of its batch");
                self.run_deferred_commit(request, &execution.batch).await
            }
        }
    }

    pub(super) async fn run_deferred_commit(
        &mut self,
        request: Box<CommitRequest>,
        batch: &Batch,
    ) -> Result<(), RequestFailure> {
        DEFERRED_COMMITS.increment(1);
        let admission = self.scheduler.admission.as_ref().filter(|_| !request.is_read_only);
        let mut timer = admission.map(|admission| admission.time_commit());
        // PostgreSQL does not time a commit, but a speculation's validation stands for a part of its statement.
        if self.statement_deadline.is_some() && batch.has_many_statements() {
            self.start_statement_timer(batch);
        }
        let deadline = request.validation.as_ref().and(self.statement_deadline);
        let mut interruption = None;
        let wait_for_interruption = async { interruption = Some(self.signals.wait_for_interruption(deadline).await) };
        match self.channel.run_deferred_commit(request, wait_for_interruption).await {
            Ok(lsn) => {
                timer.iter_mut().for_each(|timer| timer.has_succeeded = true);
                self.state.known_lsn = self.state.known_lsn.max(lsn);
                Ok(())
            }
            Err(error) => {
                assert!(interruption.is_none() || error.kind == ErrorKind::Canceled);
                Err(interruption.map_or(RequestFailure::Storage(error), RequestFailure::Interrupted))
            }
        }
    }
}
