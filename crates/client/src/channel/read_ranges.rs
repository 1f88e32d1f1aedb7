//! Shared locks on key ranges: the reads of a SERIALIZABLE transaction, and the table locks of DDL.

use waterline_protocol::page::{ReadValidation, SERIALIZATION_MESSAGE, ValidateReads};
use waterline_types::{KeyRange, Lsn, Result, SessionId, ShardSet, TableId, error};

use super::Channel;
use crate::cluster::{RangeScan, Target};
use crate::request::{ReadSet, Reply, ScanSpec};
use crate::{Client, RowBatch, ScanOptions};

const MAX_CONCURRENT_COMPARISONS: usize = 16;

impl Channel {
    /// Returns whether a page server could not check its part of the ranges.
    async fn lock_ranges(&mut self, reads: &ReadSet, exempt_sessions: &[SessionId]) -> Result<bool> {
        let ReadSet { request_number, snapshot_lsn, ref ranges } = *reads;
        let (client, transaction) = self.get_or_begin_transaction();
        client.0.session.set_waits_exposed(transaction.id, true);
        let shards =
            ranges.iter().map(|(_, range)| range.get_single_shard()).collect::<Option<_>>().unwrap_or(ShardSet::ALL);
        transaction.record_request(request_number, shards.iter());
        let (router, id, mut is_below_horizon) = (&client.0.router, transaction.id, false);
        let build_request = |group: &ShardSet| {
            let ranges =
                ranges.iter().filter(|(_, range)| range.get_single_shard().is_none_or(|shard| group.contains(shard)));
            ValidateReads {
                transaction: id,
                request_number,
                shards: *group,
                ranges: ranges.cloned().collect(),
                snapshot_lsn,
                min_lsn: router.get_commit_lsn().max(router.get_layout_lsn()),
                exempt_sessions: exempt_sessions.to_vec(),
            }
        };
        let accept_reply = |group: &ShardSet, reply: ReadValidation| {
            is_below_horizon |= reply.is_below_horizon;
            router.get_lock_registry().record_ranges(build_request(group), &reply.epochs)?;
            transaction.record_granted_epochs(client, &reply.epochs)
        };
        router.call_shards(shards, Target::LockOwner, build_request, accept_reply).await?;
        Ok(is_below_horizon)
    }

    /// If the changes since the snapshot were evicted, reads the ranges again. They are locked by then.
    /// Returns a schema position at which writers maintain their tables and indexes. No lock keeps that true.
    pub(super) async fn validate_reads(&mut self, reads: ReadSet) -> Result<Lsn> {
        let client = self.client.clone();
        let (is_below_horizon, schema_lsn) =
            tokio::try_join!(self.lock_ranges(&reads, &[]), check_storage(&client, &reads))?;
        if !is_below_horizon {
            return Ok(schema_lsn);
        }
        let lsns = [reads.snapshot_lsn, self.client.fetch_read_position().await?.lsn];
        for ranges in reads.ranges.chunks(MAX_CONCURRENT_COMPARISONS) {
            let comparisons = ranges.iter().map(|(table, range)| compare_versions(&self.client, *table, range, lsns));
            futures::future::try_join_all(comparisons).await?;
        }
        Ok(schema_lsn)
    }

    /// Replies with a position that covers every writer that was waited for.
    pub(super) async fn lock_tables(
        &mut self,
        tables: Vec<TableId>,
        request_number: u32,
        exempt_clients: Vec<String>,
    ) -> Result<Reply> {
        let sessions = self.client.fetch_control_state().await?.sessions.into_iter();
        let exempt_sessions: Vec<_> =
            sessions.filter(|(_, session)| exempt_clients.contains(&session.client_name)).map(|(id, _)| id).collect();
        self.mark_tables(&tables).await?;
        let ranges = tables.into_iter().map(|table| (table, KeyRange::ALL)).collect();
        let reads = ReadSet { request_number, snapshot_lsn: Lsn::MAX, ranges };
        self.lock_ranges(&reads, &exempt_sessions).await?;
        self.client.fetch_read_position().await.map(Reply::Position)
    }
}

/// Fails if writers no longer change a table or index of `reads`, whose ranges would therefore always be valid.
/// Returns the schema position that it has checked.
async fn check_storage(client: &Client, reads: &ReadSet) -> Result<Lsn> {
    let schema_lsn = client.fetch_read_position().await?.schema_lsn;
    if schema_lsn <= reads.snapshot_lsn {
        return Ok(schema_lsn);
    }
    let tables = client.fetch_control_state().await?.tables;
    match reads.ranges.iter().find(|(id, _)| tables.get(id).is_none_or(|table| table.is_unmaintained_index())) {
        Some((id, _)) => Err(error!(
            SerializationFailure,
            "{SERIALIZATION_MESSAGE}: table or index {id} was dropped or rewritten after LSN {}", reads.snapshot_lsn
        )),
        None => Ok(schema_lsn),
    }
}

/// Fails unless `range` has the same row versions at both positions.
async fn compare_versions(client: &Client, table: TableId, range: &KeyRange, lsns: [Lsn; 2]) -> Result<()> {
    let open_scan = |lsn| {
        let options = ScanOptions { columns: Some(Vec::new()), ..ScanOptions::default() };
        RangeScan::open(client.clone(), ScanSpec { table, range: range.clone(), lsn, options })
    };
    let (old_scan, new_scan) = tokio::try_join!(open_scan(lsns[0]), open_scan(lsns[1]))?;
    let mut sources = [(old_scan, RowBatch::default()), (new_scan, RowBatch::default())];
    loop {
        for (scan, batch) in sources.iter_mut().filter(|(_, batch)| batch.is_empty()) {
            *batch = scan.read_batch().await?;
        }
        match sources.each_mut().map(|(_, batch)| batch.next_row().map(|row| (row.key, row.origin))) {
            [None, None] => return Ok(()),
            [old_version, new_version] if old_version == new_version => {}
            _ => {
                return Err(error!(
                    SerializationFailure,
                    "{SERIALIZATION_MESSAGE}: another changed rows that were read in table {table}"
                ));
            }
        }
    }
}
