//! Aborts each load or index build that has written no file for `max_purge_delay_seconds`, because deletions do not reach
//! its files.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use waterline_columnar::manifest::Manifest;
use waterline_types::JobId;
use waterline_types::job::JobChange;
use waterline_types::record::CatalogChange;

use crate::service::Node;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

fn find_abandoned_load(manifest: &Manifest, max_idle_time: Duration, now_unix_ms: u64) -> Option<JobId> {
    let now = UNIX_EPOCH + Duration::from_millis(now_unix_ms);
    manifest.control.bulk.jobs.iter().find_map(|(&id, job)| {
        let staged_ids = manifest.staged_files.iter_job_files(id).map(|(_, file)| file.get_id());
        let indexes = job.definition.tables.iter().filter(|_| job.definition.source.is_some());
        let index_ids = indexes.filter_map(|index| manifest.tables.get(index)?.get_data_files().keys().max().copied());
        let creation_time = staged_ids.chain(index_ids).max()?.get_creation_time();
        now.duration_since(creation_time).is_ok_and(|age| age >= max_idle_time).then_some(id)
    })
}

pub async fn abort_abandoned_loads(node: Arc<Node>) {
    let max_idle_time = Duration::from_secs(node.context.config.settings.max_purge_delay_seconds);
    // The manifest names an aborted job until the next fold.
    let mut last_aborted_job = None;
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let job = find_abandoned_load(&node.reader.get_cached_latest(), max_idle_time, node.read_expiry_clock());
        let Some(job) = job.filter(|&job| Some(job) != last_aborted_job) else { continue };
        match node.commit_catalog_changes(vec![CatalogChange::Job(JobChange::Abort(job))]).await {
            Ok(()) => {
                tracing::warn!(%job, "discarded a load or index build that has made no progress for max_purge_delay_seconds");
                last_aborted_job = Some(job);
            }
            Err(error) => tracing::warn!(%error, %job, "cannot discard an abandoned load or index build"),
        }
    }
}
