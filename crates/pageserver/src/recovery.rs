//! Makes the rows below the horizon of newly served shards local: from the layers that an earlier process saved, and
//! otherwise from the shards' other replica.
//!
//! Replay starts at the newest watermark and does not wait for any of this, so every failure here costs only cold reads.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::task::block_in_place;
use waterline_columnar::manifest::Delta;
use waterline_columnar::manifest::format::{get_delta_path, read_object};
use waterline_protocol::LogFeed;
use waterline_protocol::log::FeedFilter;
use waterline_types::{Lsn, Result, ShardSet, error};

use crate::node::Node;
use crate::peers::PagePeer;
use crate::replica_copy::{ReplicaCopy, find_replicas};
use crate::server::Server;
use crate::store::{Lineage, RecordApplier, ReplayPosition, SavedStore};

/// The feed retries without limit while no log node has the records.
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

impl Server {
    /// Does nothing until the layers of the previous checkpoint have been recovered or discarded.
    pub fn save_checkpoint(&self) -> Result<()> {
        if self.is_recovering_layers() {
            return Ok(());
        }
        self.store.save_checkpoint(|| {
            let manifest = Arc::clone(self.cold.get_newest_view().get_manifest());
            let watermark = ReplayPosition { lsn: manifest.watermark, restart_lsn: manifest.get_restart_lsn() };
            Lineage { timeline: self.timeline, manifest_number: manifest.number, manifest_id: manifest.id, watermark }
        })
    }

    /// Returns whether a manifest has been loaded since the last call.
    pub fn save_manifest(&self) -> bool {
        self.saved_manifest.save_manifest(self.cold.get_newest_view().get_manifest())
    }

    fn is_recovering_layers(&self) -> bool {
        self.saved_store.lock().is_some()
    }
}

/// Calls `finish_shards` with each group of `shards` for which nothing more will be recovered.
pub async fn recover_rows(
    node: &Node,
    server: &Server,
    peers: &[PagePeer],
    shards: ShardSet,
    finish_shards: impl Fn(ShardSet),
) {
    let mut recovered_shards = ShardSet::EMPTY;
    let saved = server.saved_store.lock().clone();
    if let Some(saved) = saved {
        let start = Instant::now();
        match recover_saved_layers(node, server, peers, &saved, shards).await {
            Ok(shards) => {
                tracing::info!(shard_count = shards.len(), elapsed = ?start.elapsed(), "recovered the saved layers");
                metrics::counter!("waterline_pageserver_recovered_shards_total").increment(shards.len() as u64);
                recovered_shards = shards;
            }
            Err(error) => tracing::warn!(%error, "discarding the saved layers"),
        }
        *server.saved_store.lock() = None;
    }
    let copies = find_replicas(server, peers, shards.subtract(&recovered_shards)).await;
    finish_shards(copies.iter().fold(shards, |shards, copy| shards.subtract(&copy.summary.shards)));
    let copy_rows = async |copy: &ReplicaCopy<'_>| {
        match copy.copy_all_rows().await {
            Ok(()) => tracing::info!(shard_count = copy.summary.shards.len(), "copied the rows of another replica"),
            Err(error) => tracing::warn!(%error, "cannot copy all rows of another replica"),
        }
        finish_shards(copy.summary.shards);
    };
    join_all(copies.iter().map(copy_rows).collect::<Vec<_>>()).await;
}

/// Returns those of `shards` whose saved layers are now linked.
async fn recover_saved_layers(
    node: &Node,
    server: &Server,
    peers: &[PagePeer],
    saved: &SavedStore,
    shards: ShardSet,
) -> Result<ShardSet> {
    check_lineage(server, &saved.lineage).await?;
    let shards = shards.intersect(&saved.store.get_view().get_served_shards());
    let horizon = server.store.get_view().get_horizon(&shards)?;
    let Err(error) = replay_missing_commits(node, saved, shards, horizon).await else {
        return Ok(server.store.link_older_store(&saved.store, shards, horizon));
    };
    tracing::info!(%error, "copying the versions above LSN {} from other replicas", saved.position.lsn);
    saved.discard_replayed_versions();
    let copies = find_replicas(server, peers, shards).await;
    let copies = copies.iter().filter(|copy| copy.summary.min_base_lsn <= saved.position.lsn);
    for error in
        join_all(copies.map(|copy| copy.copy_versions(saved.position.lsn))).await.into_iter().filter_map(Result::err)
    {
        tracing::warn!(%error, "cannot copy the recent versions of another replica");
    }
    Ok(server.store.link_older_store(&saved.store, shards, saved.position.lsn))
}

/// A manifest's id is random and names all its predecessors. If the bucket has it, every saved version at or below its
/// watermark belongs to this database, unless the process had replayed commits that the log then lost.
async fn check_lineage(server: &Server, lineage: &Lineage) -> Result<()> {
    let Lineage { timeline, manifest_number, manifest_id, .. } = *lineage;
    if timeline != server.timeline {
        return Err(error!(Corrupt, "they are of timeline {timeline}, and the log is of timeline {}", server.timeline));
    }
    if server.cold.get_newest_view().get_manifest().id == manifest_id {
        return Ok(());
    }
    let object_store = server.cold.column_store.get_reader().get_object_store();
    let delta: Option<Delta> = read_object(&**object_store, &get_delta_path(manifest_number)).await?;
    if delta.is_none_or(|delta| delta.id != manifest_id) {
        return Err(error!(Corrupt, "the bucket has no manifest {manifest_number} with id {manifest_id:x}"));
    }
    Ok(())
}

/// Applies the commits in (`saved.position`, `end_lsn`] to the saved store, and flushes it.
async fn replay_missing_commits(node: &Node, saved: &SavedStore, shards: ShardSet, end_lsn: Lsn) -> Result<()> {
    let SavedStore { store, position, .. } = saved;
    let flush_memory_tables = || -> Result<()> {
        while store.flush_memory_table()? {}
        Ok(())
    };
    let mut feed = LogFeed::new(Arc::clone(&node.log), position.restart_lsn, FeedFilter::Shards(shards));
    let mut applier = RecordApplier::new(*position, shards);
    while feed.get_position().max(position.lsn) < end_lsn {
        let batch = tokio::time::timeout(FETCH_TIMEOUT, feed.read_batch()).await;
        let batch = batch.map_err(|_| error!(Unavailable, "no log node answered within {FETCH_TIMEOUT:?}"))??;
        block_in_place(|| {
            let mut records = batch.records.iter().take_while(|(lsn, _)| *lsn <= end_lsn);
            records.try_for_each(|(lsn, record)| applier.apply_record(store, *lsn, record))?;
            flush_memory_tables()
        })?;
    }
    store.freeze_memory_table();
    block_in_place(flush_memory_tables)
}
