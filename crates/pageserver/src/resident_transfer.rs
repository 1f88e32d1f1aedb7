//! Completes the copy of a resident table from other replicas. Column files are sorted by key and shards are hashes, so
//! loading any shard from them reads the whole table.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tokio::task::block_in_place;
use tokio::time::Instant;
use waterline_protocol::change_batch::Change;
use waterline_protocol::page::{Changes, GetChanges, GetLayerSummary};
use waterline_types::{Direction, ErrorKind, KeyRange, Lsn, Result, ShardId, ShardSet, TableId, error};

use crate::peers::PagePeer;
use crate::server::Server;
use crate::store::{Entry, TransferredRows};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// A request also scans the rows of the source's other shards.
const PAGE_ROW_COUNT: u32 = 8192;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub struct ResidentTransfer<'a> {
    pub server: &'a Server,
    pub table: TableId,
    /// The space for the complete copy.
    pub max_bytes: u64,
}

impl ResidentTransfer<'_> {
    /// Makes the copy cover `shards`. Fails with `LimitExceeded` if it does not fit, and with `Unavailable` if none of
    /// `peers` has every row of a missing shard.
    pub async fn complete_copy(&self, peers: &[PagePeer], shards: ShardSet) -> Result<()> {
        let Self { server, table, .. } = *self;
        let missing_shards = shards.subtract(&server.store.get_view().get_resident_shards(table));
        let byte_count = AtomicU64::new(0);
        let sources = self.find_sources(peers, missing_shards).await?;
        let parts =
            try_join_all(sources.into_iter().map(|(peer, shards)| self.fetch_rows(peer, shards, &byte_count))).await?;
        metrics::counter!("waterline_pageserver_transferred_resident_bytes_total").increment(byte_count.into_inner());
        let lsn = server.get_evictable_lsn();
        block_in_place(|| server.store.extend_resident_table(table, parts, lsn, shards))?;
        tracing::info!(%table, %lsn, shard_count = missing_shards.len(), "loaded a resident table from other replicas");
        Ok(())
    }

    async fn find_sources<'a>(
        &self,
        peers: &'a [PagePeer],
        mut shards: ShardSet,
    ) -> Result<Vec<(&'a PagePeer, ShardSet)>> {
        let replies = join_all(peers.iter().map(|peer| self.list_complete_shards(peer, shards))).await;
        let mut sources = Vec::new();
        for (peer, complete_shards) in peers.iter().zip(replies) {
            let source_shards = complete_shards.unwrap_or(ShardSet::EMPTY).intersect(&shards);
            shards = shards.subtract(&source_shards);
            sources.extend((!source_shards.is_empty()).then_some((peer, source_shards)));
        }
        if !shards.is_empty() {
            return Err(error!(Unavailable, "no replica has all rows of {} shards", shards.len()));
        }
        Ok(sources)
    }

    /// Returns those of `shards` for which `peer` needs no column files.
    async fn list_complete_shards(&self, peer: &PagePeer, shards: ShardSet) -> Result<ShardSet> {
        let lsn = self.server.get_applied_lsn();
        let summary = peer.call_with_timeout(&GetLayerSummary { shards, lsn }, PROBE_TIMEOUT).await?;
        let probe_shard = |shard: ShardId| async move {
            // The reply for an empty range has only the base, which is 0 if the peer has every row.
            let range = KeyRange { start: KeyRange::ALL.end, ..KeyRange::ALL };
            let request = GetChanges { base_lsn: None, ..self.build_request(ShardSet::from_iter([shard]), range, lsn) };
            let reply = peer.call_with_timeout(&request, PROBE_TIMEOUT).await;
            reply.is_ok_and(|reply| reply.base_lsn == Lsn::ZERO).then_some(shard)
        };
        let probes: Vec<_> = summary.shards.iter().map(probe_shard).collect();
        Ok(join_all(probes).await.into_iter().flatten().collect())
    }

    /// `total_bytes` counts the rows of all sources.
    async fn fetch_rows(&self, peer: &PagePeer, shards: ShardSet, total_bytes: &AtomicU64) -> Result<TransferredRows> {
        let min_lsn = self.server.get_evictable_lsn();
        let mut writer = self.server.store.create_layer_writer()?;
        let mut range = KeyRange::ALL;
        loop {
            let page = self.fetch_page(peer, shards, &range).await?;
            let previous_bytes = writer.get_byte_count();
            let push_row = |Change { key, lsn, row }| writer.push_entry(self.table, Entry { key, lsn, row });
            block_in_place(|| page.changes.iter().try_for_each(push_row))?;
            let added_bytes = writer.get_byte_count() - previous_bytes;
            if total_bytes.fetch_add(added_bytes, Ordering::Relaxed) + added_bytes > self.max_bytes {
                return Err(error!(LimitExceeded, "the copy exceeds {} bytes", self.max_bytes));
            }
            match page.changes.get_last().filter(|_| !page.is_complete) {
                Some(last) => range.start = KeyRange::for_key(last.key).end,
                None => return Ok(TransferredRows { writer, shards, min_lsn }),
            }
        }
    }

    /// Reads at the current watermark, since a transfer may outlast the history that `peer` keeps. The peer refuses
    /// that LSN if it has loaded a newer manifest first, and has evicted or refreshed its copy.
    async fn fetch_page(&self, peer: &PagePeer, shards: ShardSet, range: &KeyRange) -> Result<Changes> {
        let deadline = Instant::now() + PAGE_TIMEOUT;
        loop {
            let request = self.build_request(shards, range.clone(), self.server.get_evictable_lsn());
            match peer.call_with_timeout(&request, PAGE_TIMEOUT).await {
                Err(error)
                    if error.kind == ErrorKind::BelowHorizon
                        && Instant::now() < deadline
                        && self.list_complete_shards(peer, shards).await? == shards =>
                {
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                result => return result,
            }
        }
    }

    fn build_request(&self, shards: ShardSet, range: KeyRange, lsn: Lsn) -> GetChanges {
        GetChanges {
            table: self.table,
            range,
            shards,
            base_lsn: Some(Lsn::ZERO),
            lsn,
            tiered_lsn: Some(lsn),
            direction: Direction::Forward,
            max_count: PAGE_ROW_COUNT,
        }
    }
}
