//! Requests about locks and locked rows that take no lock themselves.

use bytes::Bytes;
use waterline_protocol::page::{ReportWaits, TraceVersions, WaitEdge};
use waterline_types::{Lsn, Result, ShardSet, TableId};

use super::Transaction;
use crate::request::{LockProof, LockWaits, Reply, Request, execute};
use crate::{Row, Storage};

impl<S: Storage> Transaction<S> {
    /// Fails if the transaction is known to have lost its locks in `shards`.
    pub async fn get_lock_proof(&mut self, shards: ShardSet) -> Result<LockProof> {
        execute!(self.storage, Request::GetLockProof(shards), Reply::LockProof(proof) => Ok(proof))
    }

    /// Makes the commit fail if the locks behind `proof` are lost before it.
    pub async fn require_locks(&mut self, proof: LockProof) -> Result<()> {
        self.request_number += 1;
        execute!(self.storage, Request::RequireLocks(proof), Reply::Done => Ok(()))
    }

    /// Returns whether the key of `versions` was absent at some point between them, and the committed row of
    /// `other_key` at `max_lsn` or, if that is lower, at the newest known position.
    pub async fn trace_row(
        &mut self,
        versions: TraceVersions,
        other_key: (TableId, Bytes),
        max_lsn: Lsn,
    ) -> Result<(bool, Option<Row>)> {
        self.validate_speculation().await?;
        let request = Request::TraceRow(versions, other_key, self.newest_known_lsn.min(max_lsn));
        execute!(self.storage, request, Reply::RowTrace { was_absent, version } => Ok((was_absent, version.map(Row::from))))
    }

    pub async fn list_lock_waits(&mut self) -> Result<LockWaits> {
        execute!(self.storage, Request::ListLockWaits, Reply::LockWaits(waits) => Ok(waits))
    }

    /// Returns the edges of the previous report that must fail to break a deadlock.
    pub async fn report_waits(&mut self, node: u32, edges: Vec<WaitEdge>) -> Result<Vec<WaitEdge>> {
        execute!(self.storage, Request::ReportWaits(ReportWaits { node, edges }), Reply::Victims(victims) => Ok(victims))
    }
}
