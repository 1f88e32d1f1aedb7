//! Makes one transaction's commit depend on the locks of another, as a session's writes do on its advisory locks.
//!
//! The log rejects the commit if the locks were lost with their session or their owner. It does not see a release, so the
//! holder delays that until the commit is decided.

use std::ops::RangeInclusive;

use tokio::time::timeout;
use waterline_protocol::page::Release;
use waterline_types::{Result, ShardSet, error};

use super::commit::ROLLBACK_WAIT;
use super::releases::send_release;
use super::{Channel, OpenTransaction};
use crate::Client;
use crate::request::{LockDependency, Reply};

impl Channel {
    pub(super) async fn get_lock_dependency(&mut self, shards: ShardSet) -> Result<Reply> {
        let (client, transaction) = self.get_or_begin_transaction();
        // The commit would fail anyway. With current routes, the error names the cause.
        client.fetch_read_position().await?;
        let session = transaction.id.session;
        if session != client.0.session.get_id() {
            return Err(error!(SessionFenced, "session {session} was fenced"));
        }
        transaction.delayed_releases.get_or_insert_default();
        transaction.advance_epochs(client, |shard| shards.contains(shard)).await?;
        let epochs = transaction.granted_epochs.iter().copied().filter(|&(shard, _)| shards.contains(shard)).collect();
        Ok(Reply::LockDependency(LockDependency { holder: transaction.id, epochs }))
    }

    pub(super) fn require_locks(&mut self, proof: LockDependency) -> Result<Reply> {
        let (client, transaction) = self.get_or_begin_transaction();
        client.0.session.set_required_holder(&transaction.slot, proof.holder);
        transaction.required_locks = Some(Box::new(proof));
        Ok(Reply::Done)
    }

    /// Releases the locks once the commits that depend on them are decided, and their owners answer.
    pub(super) async fn release_eventually(
        &mut self,
        request_numbers: RangeInclusive<u32>,
        held_shards: ShardSet,
    ) -> Result<Reply> {
        let Some(transaction) = &mut self.open_transaction else { return Ok(Reply::Done) };
        // A new owner of another shard takes nothing from the holder, and must not fail its later requests.
        transaction.granted_epochs.retain(|(shard, _)| held_shards.contains(*shard));
        let (client, shards) = (self.client.clone(), transaction.requested_shards);
        let release = Release { transaction: transaction.id, request_numbers: Some(request_numbers.clone()) };
        let is_blocked = !transaction.delayed_releases.get_or_insert_default().is_empty()
            || client.0.session.has_dependents(transaction.id);
        if !is_blocked && matches!(timeout(ROLLBACK_WAIT, self.release_requests(request_numbers)).await, Ok(Ok(_))) {
            return Ok(Reply::Done);
        }
        self.get_or_begin_transaction().1.delayed_releases.get_or_insert_default().spawn(async move {
            client.0.session.wait_for_dependents(release.transaction).await;
            while send_release(&client.0.router, shards, &release).await.is_err() {
                tokio::time::sleep(ROLLBACK_WAIT).await;
            }
        });
        // A release that nothing delays any more must take effect before the reply.
        let _ = timeout(ROLLBACK_WAIT, self.wait_for_delayed_releases()).await;
        Ok(Reply::Done)
    }

    /// A delayed release must not free a key that the transaction has locked again.
    pub(super) async fn wait_for_delayed_releases(&mut self) {
        if let Some(OpenTransaction { delayed_releases: Some(releases), .. }) = &mut self.open_transaction {
            while releases.join_next().await.is_some() {}
        }
    }
}

impl OpenTransaction {
    /// The log accepts a commit only while its session and its epochs are current, so it checks the proof too.
    pub(super) fn adopt_required_locks(&mut self, client: &Client) -> Result<()> {
        let Some(proof) = &self.required_locks else { return Ok(()) };
        if proof.holder.session != self.id.session {
            return Err(error!(SessionFenced, "locks were lost: session {} was fenced", proof.holder.session));
        }
        self.record_granted_epochs(client, &proof.epochs.clone())
    }
}
