//! The requests of a large transaction that run while its caller continues: locks and intents.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::task::Poll;

use tokio_util::task::AbortOnDropHandle;
use waterline_types::{Intent, Record, Result, WriteBatch, error};

use super::Channel;
use super::locks::{Grant, LockCall, build_check_target};
use crate::WaitPolicy;
use crate::request::{LockRequest, Reply};

/// Enough to overlap building an intent with the network and with the log's disks.
pub(super) const MAX_UNCONFIRMED_INTENTS: usize = 4;

type Task<T> = AbortOnDropHandle<Result<T>>;

#[derive(Default)]
pub(super) struct BackgroundRequests {
    /// With its request number.
    locks: Option<(u32, Task<Grant>)>,
    /// Oldest first.
    intents: VecDeque<Task<()>>,
    pub files: Option<super::files::FileTransfer>,
}

impl BackgroundRequests {
    /// Must precede the release of `request_numbers`, so that the lock registry records no grant of theirs afterwards.
    pub async fn cancel_locks(&mut self, request_numbers: &RangeInclusive<u32>) {
        if let Some((_, task)) = self.locks.take_if(|(number, _)| request_numbers.contains(number)) {
            task.abort();
            let _ = task.await;
        }
    }

    /// Waits until at most `max_count` intents are unconfirmed.
    pub async fn wait_for_intents(&mut self, max_count: usize) -> Result<()> {
        while self.intents.len() > max_count {
            let outcome = (&mut self.intents[0]).await;
            self.intents.pop_front();
            outcome.map_err(|cause| error!(Internal, "the task that submits an intent failed: {cause}"))??;
        }
        Ok(())
    }
}

impl Channel {
    pub(super) fn start_locks(&mut self, request: LockRequest) -> Reply {
        let (client, transaction) = self.get_or_begin_transaction();
        let provisional_wait = transaction.register_provisional_request(client, &request);
        let LockRequest { request_number, checks, targets, min_lsn, .. } = request;
        let check_count = checks.len();
        let targets: Vec<_> = checks.into_iter().map(build_check_target).chain(targets).collect();
        let id = transaction.create_lock_call(client, request_number, &targets).transaction;
        let task_client = client.clone();
        let task = client.0.runtime.spawn(async move {
            // The position shows which owners are deposed, and the schema that the others must have applied.
            task_client.fetch_read_position().await?;
            let call = LockCall {
                min_lsn,
                provisional_wait,
                checks: (0, check_count),
                ..LockCall::new(&task_client, id, request_number)
            };
            call.lock_targets(&targets, WaitPolicy::NoWait).await
        });
        transaction.background.locks = Some((request_number, AbortOnDropHandle::new(task)));
        Reply::Done
    }

    pub(super) async fn finish_locks(&mut self) -> Result<Reply> {
        let (client, transaction) = self.get_or_begin_transaction();
        let Some((_, task)) = transaction.background.locks.take() else { return Ok(Reply::AttemptFailed) };
        let Ok(Ok(Grant { epochs, versions, applied_lsn, .. })) = task.await else {
            return Ok(Reply::AttemptFailed);
        };
        transaction.record_granted_epochs(client, &epochs).map(|()| Reply::Locked {
            versions,
            applied_lsn,
            has_waited: false,
        })
    }

    /// A failure is reported by a later intent or by the commit.
    pub(super) async fn write_intent(&mut self, writes: WriteBatch, changes: bytes::Bytes) -> Result<Reply> {
        let permit = self.take_write_permit();
        let (client, transaction) = self.get_or_begin_transaction();
        transaction.background.wait_for_intents(MAX_UNCONFIRMED_INTENTS - 1).await?;
        transaction.is_submitted = true;
        let intent = Intent { transaction: transaction.id, index: transaction.intent_count, writes, changes };
        transaction.intent_count += 1;
        let log = client.0.log.clone();
        let mut submission = Box::pin(async move {
            let _permit = permit;
            log.submit(Record::Intent(intent)).await.map(drop)
        });
        // The first poll sends the record, so intents arrive in order. The log makes a premature one retry.
        match futures::poll!(&mut submission) {
            Poll::Ready(outcome) => outcome?,
            Poll::Pending => {
                transaction.background.intents.push_back(AbortOnDropHandle::new(client.0.runtime.spawn(submission)));
            }
        }
        Ok(Reply::Done)
    }
}
