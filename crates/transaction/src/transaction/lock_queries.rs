//! Requests about locks and locked rows that take no lock themselves.

use std::ops::RangeInclusive;

use bytes::Bytes;
use waterline_protocol::page::{ReportWaits, TraceVersions, WaitEdge};
use waterline_types::{ColumnMask, Lsn, Result, ShardSet, TableId};

use super::Transaction;
use super::mode::Access;
use crate::request::{LockDependency, LockWaits, Reply, Request, expect_reply};
use crate::{Row, Storage};

impl<S: Storage> Transaction<S> {
    /// Fails if the transaction is known to have lost its locks in `shards`.
    pub async fn get_lock_dependency(&mut self, shards: ShardSet) -> Result<LockDependency> {
        let reply = self.execute_request(Access::Pessimistic, |_| Request::GetLockDependency(shards)).await?;
        expect_reply!(reply, Reply::LockDependency(proof) => Ok(proof))
    }

    /// Like `release_locks`, for locks that outlast the transactions that rely on them. If one of those is undecided or an
    /// owner does not answer, the release continues in the background, and later lock requests wait for it.
    pub async fn release_locks_eventually(
        &mut self,
        request_numbers: RangeInclusive<u32>,
        held_shards: ShardSet,
    ) -> Result<()> {
        self.clear_cached_locks();
        self.execute_request(Access::Independent, |_| Request::ReleaseEventually(request_numbers, held_shards))
            .await
            .map(drop)
    }

    /// Makes the commit fail if the locks behind `proof` are lost before it.
    pub async fn require_locks(&mut self, proof: LockDependency) -> Result<()> {
        let build_request = |transaction: &mut Self| {
            transaction.request_number += 1;
            Request::RequireLocks(proof)
        };
        self.execute_request(Access::Pessimistic, build_request).await.map(drop)
    }

    /// Returns whether the key of `versions` was absent at some point between them, and the committed row of
    /// `other_key` at `max_lsn` or, if that is lower, at the newest known position.
    pub async fn trace_row(
        &mut self,
        versions: TraceVersions,
        other_key: (TableId, Bytes),
        max_lsn: Lsn,
    ) -> Result<(bool, Option<Row>)> {
        let build_request =
            |transaction: &mut Self| Request::TraceRow(versions, other_key, transaction.newest_known_lsn.min(max_lsn));
        let reply = self.execute_request(Access::Pessimistic, build_request).await?;
        expect_reply!(reply, Reply::RowTrace { was_absent, version } => Ok((was_absent, version.map(Row::from))))
    }

    /// Returns whether a commit in `(after, through]` updated `key` under a lock in mode `Update`, or `None` if
    /// that is not known.
    pub async fn has_exclusive_update(
        &mut self,
        table: TableId,
        key: Bytes,
        after: Lsn,
        through: Lsn,
    ) -> Result<Option<bool>> {
        let request = Request::GetChangedColumns { table, key, after: after.max(self.min_snapshot_lsn), through };
        let reply = self.execute_request(Access::Pessimistic, |_| request).await?;
        let columns = expect_reply!(reply, Reply::ChangedColumns(columns) => columns);
        Ok((columns != ColumnMask::ALL).then(|| columns.intersects(ColumnMask::EXCLUSIVE_LOCK)))
    }

    pub async fn list_lock_waits(&mut self) -> Result<LockWaits> {
        let reply = self.execute_request(Access::Independent, |_| Request::ListLockWaits).await?;
        expect_reply!(reply, Reply::LockWaits(waits) => Ok(waits))
    }

    /// Returns the waits of all clients, and those that compute nodes have reported.
    pub async fn fetch_wait_graph(&mut self) -> Result<Vec<WaitEdge>> {
        let reply = self.execute_request(Access::Independent, |_| Request::GetWaitGraph).await?;
        expect_reply!(reply, Reply::WaitGraph(edges) => Ok(edges))
    }

    /// Returns the edges of the previous report that must fail to break a deadlock.
    pub async fn report_waits(&mut self, node: u32, edges: Vec<WaitEdge>) -> Result<Vec<WaitEdge>> {
        let request = Request::ReportWaits(ReportWaits { node, edges });
        let reply = self.execute_request(Access::Independent, |_| request).await?;
        expect_reply!(reply, Reply::Victims(victims) => Ok(victims))
    }
}
