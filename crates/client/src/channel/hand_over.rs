//! Passes contended rows to their next waiters when a commit is submitted.

use std::time::Duration;

use bytes::Bytes;
use waterline_protocol::page::{Contention, HandOverRow, LockReply, LockTarget};
use waterline_protocol::transport::Urgency;
use waterline_types::key::hash_table_key;
use waterline_types::{Lsn, Result, RowVersion, TableId, WriteBatch, error};

use super::{Channel, OpenTransaction};
use crate::Client;
use crate::fast_path::FastPath;
use crate::request::Request;
use crate::row_cache::Conflict;

/// A transaction that contends for more rows is too slow for a hand-over to matter.
const MAX_CONTENDED_KEY_COUNT: usize = 8;
/// Deadlock detection does not see the wait for a member of a group, so the waiter gives up and runs again.
const GROUP_TIMEOUT: Duration = Duration::from_millis(100);

pub(super) type ContendedKeys = Vec<(TableId, Bytes, Urgency)>;

/// Completes a grant whose row comes from the previous member of its group, in this process.
pub(super) async fn receive_group_row(client: &Client, targets: &[LockTarget], reply: &mut LockReply) -> Result<()> {
    let (Some(predecessor), [target], [version @ None]) = (reply.predecessor, targets, &mut reply.versions[..]) else {
        return Ok(());
    };
    match tokio::time::timeout(GROUP_TIMEOUT, client.0.session.subscribe_to_submitted_row(predecessor)).await {
        Ok(Ok(HandOverRow { table, key, row, .. })) if table == target.table && key == target.key => {
            FastPath::GroupHandOver.count_use();
            *version = Some(RowVersion { lsn: Lsn::MAX, row });
            Ok(())
        }
        _ => Err(error!(SerializationFailure, "the preceding transaction {predecessor} did not pass on the row")),
    }
}

impl OpenTransaction {
    pub(super) fn record_contention(&mut self, client: &Client, targets: &[LockTarget], reply: &LockReply) {
        self.predecessor = self.predecessor.or(reply.predecessor);
        let [target] = targets else { return };
        let urgency = match reply.contention {
            Contention::None => return,
            // There may be no waiter, so the hand-over is not worth a packet of its own.
            Contention::Recent => Urgency::Deferred,
            Contention::Current => Urgency::Immediate,
        };
        if self.contended_keys.len() < MAX_CONTENDED_KEY_COUNT {
            self.contended_keys.push((target.table, target.key.clone(), urgency));
        }
        if let (Contention::Current, Some(cache)) = (reply.contention, &client.0.row_cache) {
            cache.record_conflict(hash_table_key(target.table, &target.key), Conflict::Lock);
        }
    }

    /// The commit of `writes` must have been sent to the log, so that it arrives before its successor's.
    pub(super) fn hand_over_rows(&self, client: &Client, writes: &WriteBatch) {
        for (index, (table, key, urgency)) in self.contended_keys.iter().enumerate() {
            let write = writes.iter().find(|write| write.table == *table && write.key == key);
            if let Some((shard, row)) =
                write.and_then(|write| Some((write.shard, writes.as_bytes().slice_ref(write.row?))))
            {
                let request = HandOverRow { transaction: self.id, table: *table, key: key.clone(), row };
                client.0.router.send_to_owner(shard, &request, *urgency);
                // A row that was handed over is the last that the transaction locked.
                if self.predecessor.is_some() && index + 1 == self.contended_keys.len() {
                    client.0.session.publish_submitted_row(request);
                }
            }
        }
    }
}

impl Channel {
    /// A transaction that was handed an uncommitted row can only end: a read would miss its predecessor's other rows.
    pub(super) fn check_no_predecessor(&self, request: &Request) -> Result<()> {
        let is_allowed = matches!(request, Request::Commit(_) | Request::Rollback | Request::Submit(_));
        match self.open_transaction.as_ref().and_then(|transaction| transaction.predecessor) {
            Some(predecessor) if !is_allowed => {
                Err(error!(SerializationFailure, "the outcome of the preceding transaction {predecessor} is not known"))
            }
            _ => Ok(()),
        }
    }
}
