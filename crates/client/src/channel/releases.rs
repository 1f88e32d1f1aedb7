//! Bounds the wait for a release of some of a transaction's locks, which no cancel request or timeout can end.
//!
//! **Invariant.** No request locks or commits while an earlier release is in progress. That wait can be canceled.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use tokio_util::task::AbortOnDropHandle;
use waterline_protocol::page::{PollLockConflicts, Release};
use waterline_transaction::lock_slots::SlotNumber;
use waterline_types::{Result, ShardSet};

use super::Channel;
use super::commit::ROLLBACK_WAIT;
use crate::cluster::{Router, Target};
use crate::request::Reply;

/// Bounds the wait for an owner that does not answer. A cancel request ends it earlier.
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct PendingRelease {
    request_numbers: RangeInclusive<u32>,
    /// If it fails, the locks are held until the transaction ends.
    task: AbortOnDropHandle<Result<()>>,
}

pub(super) async fn send_release(router: &Router, shards: ShardSet, release: &Release) -> Result<()> {
    let request_numbers = release.request_numbers.clone().unwrap_or(0..=u32::MAX);
    router.get_lock_registry().remove_requests(release.transaction, &request_numbers);
    router.call_shards(shards, Target::LockOwner, |_| release.clone(), |_, ()| Ok(())).await
}

impl Channel {
    /// Continues in the background after `ROLLBACK_WAIT`, or at once if an earlier release is still there.
    pub(super) async fn release_with_timeout(&mut self, request_numbers: RangeInclusive<u32>) -> Result<Reply> {
        let Some(transaction) = &mut self.open_transaction else { return Ok(Reply::Done) };
        transaction.background.cancel_locks(&request_numbers).await;
        let (client, shards) = (self.client.clone(), transaction.requested_shards);
        let release = Release { transaction: transaction.id, request_numbers: Some(request_numbers.clone()) };
        let mut call = Box::pin(async move { send_release(&client.0.router, shards, &release).await });
        let is_blocked = transaction.pending_releases.iter().any(|release| !release.task.is_finished());
        match tokio::time::timeout(if is_blocked { Duration::ZERO } else { ROLLBACK_WAIT }, &mut call).await {
            Ok(result) => result.map(|()| transaction.remove_requests(request_numbers))?,
            Err(_) => {
                let task = AbortOnDropHandle::new(self.client.0.runtime.spawn(call));
                transaction.pending_releases.push_back(PendingRelease { request_numbers, task });
            }
        }
        Ok(Reply::Done)
    }

    /// Sends the revocations that a conflict on each lock would cause. An owner answers that poll when the resolver's next one
    /// replaces it. If the call fails, the locks are held until a conflict revokes them or the transaction ends.
    pub(super) async fn release_unclaimed_locks(&mut self, slot_numbers: Range<SlotNumber>) -> Reply {
        if let Some(transaction) = &self.open_transaction
            && let Some(requests) = &transaction.provisional_requests
        {
            let poll =
                PollLockConflicts { session: transaction.id.session, resolutions: requests.revoke_slots(slot_numbers) };
            let (router, shards) = (&self.client.0.router, transaction.requested_shards);
            router.get_lock_registry().record_revocations(&poll.resolutions);
            if !poll.resolutions.is_empty() {
                let call = router.call_shards(shards, Target::LockOwner, |_| poll.clone(), |_, _| Ok(()));
                let _ = tokio::time::timeout(REVOCATION_TIMEOUT, call).await;
            }
        }
        Reply::Done
    }

    /// Cancel safe.
    pub(super) async fn wait_for_pending_releases(&mut self) {
        let Some(transaction) = &mut self.open_transaction else { return };
        while let Some(PendingRelease { request_numbers, task }) = transaction.pending_releases.front_mut() {
            let request_numbers = request_numbers.clone();
            if let Ok(Ok(())) = task.await {
                transaction.remove_requests(request_numbers);
            }
            transaction.pending_releases.pop_front();
        }
    }
}
