//! The epochs under which a transaction holds its locks.
//!
//! **Invariant.** An epoch is replaced by a later one only if `get_lock_status` shows that the locks were recovered. That
//! requires that the lock registry has recorded every grant in the shard.

use waterline_protocol::page::ShardEpochs;
use waterline_types::{Commit, Epoch, Error, Result, ShardId, error};

use super::{Channel, OpenTransaction};
use crate::Client;
use crate::cluster::LockStatus;

fn build_loss_error(shard: ShardId) -> Error {
    error!(SerializationFailure, "locks were lost: the owner of shard {shard} changed")
}

impl OpenTransaction {
    fn get_lock_status(&self, client: &Client, shard: ShardId, epoch: Epoch) -> LockStatus {
        let holders = std::iter::once(self.id).chain(self.required_locks.as_ref().map(|proof| proof.holder));
        match client.0.session.lock_registry.get_status(holders, shard, epoch) {
            status if status == LockStatus::Held(epoch) || !self.unrecoverable_shards.contains(shard) => status,
            _ => LockStatus::Lost,
        }
    }

    /// Records the epochs of reservations, or of anything else that the lock registry lacks. They end with their owner.
    pub(super) fn record_unrecoverable_epochs(&mut self, client: &Client, epochs: &ShardEpochs) -> Result<()> {
        epochs.iter().for_each(|&(shard, _)| self.unrecoverable_shards.insert(shard));
        self.record_granted_epochs(client, epochs)
    }

    /// Records the epochs of a grant that the lock registry has accepted.
    pub(super) fn record_granted_epochs(&mut self, client: &Client, epochs: &ShardEpochs) -> Result<()> {
        for &(shard, epoch) in epochs {
            match self.granted_epochs.binary_search_by_key(&shard, |&(granted_shard, _)| granted_shard) {
                Err(index) => self.granted_epochs.insert(index, (shard, epoch)),
                Ok(index) if self.granted_epochs[index].1 == epoch => {}
                Ok(index) => {
                    let older_epoch = epoch.min(self.granted_epochs[index].1);
                    self.granted_epochs[index].1 = match self.get_lock_status(client, shard, older_epoch) {
                        LockStatus::Held(current_epoch) => current_epoch,
                        LockStatus::Recovering => older_epoch,
                        LockStatus::Lost => return Err(build_loss_error(shard)),
                    };
                }
            }
        }
        Ok(())
    }

    /// Advances the epochs of the selected shards to those of the routes, or fails if the locks were not recovered.
    pub(super) async fn advance_epochs(
        &mut self,
        client: &Client,
        is_selected: impl Fn(ShardId) -> bool,
    ) -> Result<()> {
        for index in 0..self.granted_epochs.len() {
            let (shard, epoch) = self.granted_epochs[index];
            if is_selected(shard) && epoch < client.0.router.get_epoch(shard) {
                self.granted_epochs[index].1 = Box::pin(self.wait_for_recovery(client, shard, epoch)).await?;
            }
        }
        Ok(())
    }

    async fn wait_for_recovery(&self, client: &Client, shard: ShardId, epoch: Epoch) -> Result<Epoch> {
        let wait = async {
            loop {
                let epoch_changed = client.0.session.lock_registry.epoch_changed.notified();
                match self.get_lock_status(client, shard, epoch) {
                    LockStatus::Held(current_epoch) => return Some(current_epoch),
                    LockStatus::Recovering => epoch_changed.await,
                    LockStatus::Lost => return None,
                }
            }
        };
        let current_epoch = tokio::time::timeout(client.0.router.retry_timeout, wait).await.ok().flatten();
        current_epoch.ok_or_else(|| build_loss_error(shard))
    }

    /// A shard that granted nothing is listed too, so that its owner learns the outcome.
    pub(super) fn list_commit_epochs(&self) -> ShardEpochs {
        let mut lock_epochs = self.granted_epochs.clone();
        let mut ungranted_shards = self.requested_shards;
        lock_epochs.iter().for_each(|&(shard, _)| ungranted_shards.remove(shard));
        lock_epochs.extend(ungranted_shards.iter().map(|shard| (shard, Epoch::NO_GRANT)));
        lock_epochs
    }

    /// Prepares the next submission of a `commit` that failed with `StaleEpoch`. If the locks are lost, the log aborts it.
    pub(super) async fn renew_commit_epochs(&mut self, client: &Client, commit: &mut Commit) {
        let is_recovered =
            client.fetch_read_position().await.is_ok() && self.advance_epochs(client, |_| true).await.is_ok();
        let stale_epochs = std::mem::replace(&mut commit.lock_epochs, self.list_commit_epochs());
        commit.validation_set.get_or_insert_default().can_renew_epochs =
            is_recovered && stale_epochs != commit.lock_epochs;
    }
}

impl Channel {
    /// Fails if the routes show that an owner has lost a shard in which it granted locks, unless they are recovered.
    pub(super) async fn check_granted_epochs(&mut self) -> Result<()> {
        let Some(transaction) = &mut self.open_transaction else { return Ok(()) };
        transaction.advance_epochs(&self.client, |_| true).await
    }

    /// Must follow the request for a read position. Others may have changed the rows of lost locks by then, which
    /// contradicts the transaction's cached versions and its writes.
    pub(crate) async fn check_held_locks(&mut self) -> Result<()> {
        match &self.open_transaction {
            Some(transaction) if !transaction.granted_epochs.is_empty() => {
                transaction.check_session(&self.client)?;
                self.check_granted_epochs().await
            }
            _ => Ok(()),
        }
    }
}
