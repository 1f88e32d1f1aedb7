//! Reads a row that the next speculation is predicted to increment, so that its commit needs no lock request.
//!
//! A lock that was taken on a wrong prediction would show, to NOWAIT or in a deadlock. So the owner only reserves the row,
//! and a conflicting writer revokes that by logging the transaction's abort. Only the commit of a speculation, which can
//! run again, continues under that transaction id. Any other use of the channel releases the reservation first.

use bytes::Bytes;
use waterline_protocol::page::{Lock, LockMode, LockReply, LockTarget, LockWait};
use waterline_types::{Result, ShardId, ShardSet, TableId};

use super::Channel;
use super::deferred_locks::IncrementBase;
use super::locks::check_epochs;
use crate::cluster::Target;
use crate::fast_path::FastPath;
use crate::request::Validation;

/// Below those that a `Transaction` uses.
const RESERVATION_REQUEST_NUMBER: u32 = 0;

impl Channel {
    /// Puts the row in the row cache. Does nothing if the channel's transaction has begun.
    pub async fn prefetch_for_increment(&mut self, table: TableId, key: &Bytes) -> Result<()> {
        if self.open_transaction.as_ref().is_some_and(|transaction| !transaction.is_revocable) {
            return Ok(());
        }
        let (client, transaction) = self.get_or_begin_transaction();
        let shard = ShardId::for_key(key);
        transaction.is_revocable = true;
        transaction.record_request(RESERVATION_REQUEST_NUMBER, std::iter::once(shard));
        let (router, id) = (&client.0.router, transaction.id);
        let build_request = |_: &ShardSet| Lock {
            transaction: id,
            request_number: RESERVATION_REQUEST_NUMBER,
            targets: vec![LockTarget { table, key: key.clone(), mode: LockMode::Increment, returns_row: true }],
            wait: LockWait::Revocable,
            accepts_hand_over: false,
            replaced_number: None,
            min_lsn: router.get_schema_lsn().max(router.get_layout_lsn()),
        };
        let accept_reply = |_: &ShardSet, LockReply { epochs, applied_lsn, mut versions, .. }| {
            check_epochs(router, &epochs)?;
            let Some(version) = versions.pop().flatten() else { return Ok(()) };
            client.get_row_cache_writer()?.insert_read(table, key, version.lsn, &version.row, applied_lsn);
            if !epochs.is_empty() {
                transaction.increment_bases.push(IncrementBase {
                    table,
                    key: key.clone(),
                    version,
                    valid_lsn: applied_lsn,
                });
            }
            transaction.record_unrecoverable_epochs(client, &epochs)
        };
        router.call_shards(ShardSet::from_iter([shard]), Target::LockOwner, build_request, accept_reply).await
    }

    /// Removes the deferred lock that the reservation stands in for. The commit must follow.
    pub(super) fn adopt_row_reservation(&mut self, validation: &mut Validation) {
        if let Some(transaction) = self.open_transaction.as_mut().filter(|transaction| transaction.is_revocable)
            && let [base] = &transaction.increment_bases[..]
            && let Some(index) = validation.locks.iter().position(|lock| {
                (lock.target.mode, lock.target.table, &lock.target.key) == (LockMode::Increment, base.table, &base.key)
            })
        {
            validation.locks.remove(index);
            transaction.is_revocable = false;
            FastPath::ReservedIncrementCommit.count_use();
        }
    }

    #[inline]
    pub(super) fn release_row_reservation(&mut self) {
        if self.open_transaction.as_ref().is_some_and(|transaction| transaction.is_revocable) {
            self.spawn_abort();
        }
    }
}
