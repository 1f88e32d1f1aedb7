//! Aborts each load or index build that has written no file for `max_purge_delay_seconds`, because deletions do not reach
//! its files, and a build's lease retains the replaced files of all tables.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use waterline_columnar::manifest::Manifest;
use waterline_types::job::JobChange;
use waterline_types::record::CatalogChange;
use waterline_types::{JobId, Lsn};

use crate::service::Node;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// For each job, when it was first folded. That is when a job without files became idle.
type StartTimes = BTreeMap<JobId, SystemTime>;

fn convert_unix_ms(unix_ms: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_millis(unix_ms)
}

async fn update_start_times(node: &Node, manifest: &Manifest, start_times: &mut StartTimes) {
    let jobs = &manifest.control.bulk.jobs;
    start_times.retain(|id, _| jobs.contains_key(id));
    for &id in jobs.keys() {
        if let Entry::Vacant(entry) = start_times.entry(id) {
            // A load has no lease, so its first manifest may have expired before this process started.
            let first_manifest = node.reader.load_first_for_lsn(Lsn(id.0)).await;
            entry.insert(convert_unix_ms(first_manifest.map_or(node.read_expiry_clock(), |first| first.unix_ms)));
        }
    }
}

/// Returns a job whose last progress was no later than `cutoff_time`.
fn find_abandoned_load(manifest: &Manifest, start_times: &StartTimes, cutoff_time: SystemTime) -> Option<JobId> {
    manifest.control.bulk.jobs.iter().find_map(|(&id, job)| {
        let staged_ids = manifest.staged_files.iter_job_files(id).map(|(_, file)| file.get_id());
        let indexes = job.definition.tables.iter().filter(|_| job.definition.source.is_some());
        let index_ids = indexes.filter_map(|index| manifest.tables.get(index)?.get_data_files().keys().max().copied());
        let progress_time = staged_ids.chain(index_ids).max().map_or(start_times[&id], |id| id.get_creation_time());
        (progress_time <= cutoff_time).then_some(id)
    })
}

pub async fn abort_abandoned_loads(node: Arc<Node>) {
    let max_idle_ms = node.context.config.settings.max_purge_delay_seconds.saturating_mul(1000);
    let mut start_times = StartTimes::new();
    // The manifest names an aborted job until the next fold.
    let mut last_aborted_job = None;
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let manifest = node.reader.get_cached_latest();
        update_start_times(&node, &manifest, &mut start_times).await;
        let cutoff_time = convert_unix_ms(node.read_expiry_clock().saturating_sub(max_idle_ms));
        let job = find_abandoned_load(&manifest, &start_times, cutoff_time);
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
