//! Passes contended rows to their next waiters when a commit is submitted.

use bytes::Bytes;
use waterline_protocol::page::{Contention, LockTarget, ReleaseLockEarly};
use waterline_protocol::transport::FlushPolicy;
use waterline_transaction::row_cache::Conflict;
use waterline_types::key::hash_table_key;
use waterline_types::{TableId, WriteBatch};

use super::OpenTransaction;
use super::locks::Grant;
use crate::Client;

/// A transaction that contends for more rows is too slow for a hand-over to matter.
const MAX_CONTENDED_KEY_COUNT: usize = 8;

pub(super) type ContendedKeys = Vec<(TableId, Bytes, FlushPolicy)>;

impl OpenTransaction {
    pub(super) fn record_contention(&mut self, client: &Client, targets: &[LockTarget], reply: &Grant) {
        self.predecessor = self.predecessor.or(reply.predecessor);
        self.lock_free.conditions.unmarked_locks.extend(reply.unmarked_lock);
        let [target] = targets else { return };
        let flush_policy = match reply.contention {
            Contention::None => return,
            // There may be no waiter, so the hand-over is not worth a packet of its own.
            Contention::Recent => FlushPolicy::Deferred,
            Contention::Current => FlushPolicy::Immediate,
        };
        if self.contended_keys.len() < MAX_CONTENDED_KEY_COUNT {
            self.contended_keys.push((target.table, target.key.clone(), flush_policy));
        }
        if let (Contention::Current, Some(cache)) = (reply.contention, &client.0.row_cache) {
            cache.record_conflict(hash_table_key(target.table, &target.key), Conflict::Lock);
        }
    }

    /// The commit of `writes` must have been sent to the log, so that it arrives before its successor's.
    pub(super) fn hand_over_rows(&self, client: &Client, writes: &WriteBatch) {
        for (table, key, flush_policy) in &self.contended_keys {
            let write = writes.iter().find(|write| write.table == *table && write.key == key);
            if let Some((shard, row)) =
                write.and_then(|write| Some((write.shard, writes.as_bytes().slice_ref(write.row?))))
            {
                let request = ReleaseLockEarly { transaction: self.id, table: *table, key: key.clone(), row };
                client.0.router.send_to_owner(shard, &request, *flush_policy);
            }
        }
    }
}
