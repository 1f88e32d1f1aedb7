//! Drops the storage of each index that has entries which no writer maintains, because deletions do not reach them.
//!
//! An index gets entries only from a job until it is ready, and the commit that makes it ready also ends the job. So one that
//! has entries and no job, and is not ready, never becomes ready, whatever has ended its job. It stays in PostgreSQL's
//! catalog, and REINDEX gives it new storage.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use waterline_columnar::manifest::Manifest;
use waterline_columnar::postgres_catalog::list_unready_indexes;
use waterline_columnar::{FileReader, View};
use waterline_protocol::log::GetControlState;
use waterline_types::record::CatalogChange;
use waterline_types::schema::IndexCoverage;
use waterline_types::{Lsn, Result, TableDescriptor, TableId};

use crate::planner::get_min_purge_delay;
use crate::service::Node;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const CACHE_BYTES: u64 = 16 << 20;

/// Returns the invalid indexes that have entries and no job.
fn list_candidates(manifest: &Manifest) -> BTreeSet<TableId> {
    let control = &manifest.control;
    let has_jobs = control.version.require_version(4, "a job").is_ok();
    let may_be_invalid = |table: &TableDescriptor| match table.index.map(|index| index.coverage) {
        Some(IndexCoverage::Complete | IndexCoverage::Partial) => false,
        Some(IndexCoverage::Unmaintained) => true,
        Some(IndexCoverage::Invalid) => has_jobs,
        // Formats 1 and 2 described an invalid index as a hidden table.
        None => has_jobs && table.is_hidden && table.id >= TableId::FIRST_USER,
    };
    let has_entries = |id: &TableId| manifest.tables.get(id).is_some_and(|files| !files.get_data_files().is_empty());
    let ids = control.tables.values().filter(|table| may_be_invalid(table)).map(|table| table.id);
    ids.filter(|id| has_entries(id) && control.bulk.find_index_job(*id).is_none()).collect()
}

async fn select_abandoned_indexes(
    node: &Node,
    manifest: &Arc<Manifest>,
    candidates: &BTreeSet<TableId>,
) -> Result<BTreeSet<TableId>> {
    if candidates.is_empty() {
        return Ok(BTreeSet::new());
    }
    let view = View::new(FileReader::new(node.store.clone(), CACHE_BYTES), manifest.clone(), manifest.watermark);
    Ok(candidates & &list_unready_indexes(&view).await?)
}

/// Skips an index that a commit after the newest manifest has dropped.
async fn drop_indexes(node: &Node, mut ids: BTreeSet<TableId>) -> Result<()> {
    if !ids.is_empty() {
        let control = node.log.call_leader(&GetControlState).await?;
        ids.retain(|id| control.tables.contains_key(id));
    }
    if ids.is_empty() {
        return Ok(());
    }
    tracing::info!(?ids, "dropping the storage of indexes that writers no longer maintain");
    node.commit_catalog_changes(ids.into_iter().map(CatalogChange::DropTable).collect()).await
}

/// Drops the abandoned indexes among `tables`, and those whose descriptors name no existing table.
pub async fn drop_purged_indexes(node: &Node, manifest: &Arc<Manifest>, tables: &[TableId]) -> Result<()> {
    let descriptors = &manifest.control.tables;
    let mut candidates = list_candidates(manifest);
    candidates.retain(|id| {
        tables.contains(id) || descriptors[id].index.is_none_or(|index| !descriptors.contains_key(&index.table))
    });
    drop_indexes(node, select_abandoned_indexes(node, manifest, &candidates).await?).await
}

#[derive(Default)]
struct IndexMonitor {
    /// The schema position and the candidates for which the catalog was last read.
    checked_state: (Lsn, BTreeSet<TableId>),
    detection_times: BTreeMap<TableId, Instant>,
}

impl IndexMonitor {
    async fn drop_expired_indexes(&mut self, node: &Node, delay: Duration) -> Result<()> {
        let manifest = node.reader.get_cached_latest();
        let state = (manifest.control.schema_lsn, list_candidates(&manifest));
        if state != self.checked_state {
            let ids = select_abandoned_indexes(node, &manifest, &state.1).await?;
            let get_detection_time = |id| self.detection_times.get(&id).copied().unwrap_or_else(Instant::now);
            self.detection_times = ids.into_iter().map(|id| (id, get_detection_time(id))).collect();
            self.checked_state = state;
        }
        let expired = self.detection_times.iter().filter(|(_, time)| time.elapsed() >= delay);
        drop_indexes(node, expired.map(|(&id, _)| id).collect()).await
    }
}

/// The drop fails each open transaction that has written to the index, so it waits for half of the shortest purge delay.
pub async fn drop_abandoned_indexes(node: Arc<Node>) {
    let settings = &node.context.config.settings;
    let delay = get_min_purge_delay(settings).min(Duration::from_secs(settings.max_purge_delay_seconds)) / 2;
    let mut monitor = IndexMonitor::default();
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        if let Err(error) = monitor.drop_expired_indexes(&node, delay).await {
            tracing::warn!(%error, "cannot drop the storage of abandoned indexes");
        }
    }
}
