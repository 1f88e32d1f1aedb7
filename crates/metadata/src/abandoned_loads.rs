//! Aborts each load that has staged no file for `max_purge_delay_seconds`, because no purge rewrites its files.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use waterline_columnar::manifest::Manifest;
use waterline_protocol::LogClient;
use waterline_types::job::JobChange;
use waterline_types::record::CatalogChange;
use waterline_types::{Commit, JobId, Lsn, Record, Result, SessionId, TransactionId};

use crate::service::Node;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

fn find_abandoned_load(manifest: &Manifest, max_idle_time: Duration, now_unix_ms: u64) -> Option<JobId> {
    let now = UNIX_EPOCH + Duration::from_millis(now_unix_ms);
    let loads = manifest.control.bulk.jobs.iter().filter(|(_, job)| job.definition.source.is_none());
    loads.map(|(&id, _)| id).find(|&id| {
        let creation_times =
            manifest.staged_files.iter_job_files(id).map(|(_, file)| file.get_id().get_creation_time());
        creation_times.max().is_some_and(|time| now.duration_since(time).is_ok_and(|age| age >= max_idle_time))
    })
}

async fn abort_job(log: &LogClient, job: JobId) -> Result<()> {
    let session = SessionId(log.submit(Record::OpenSession { client_name: "purge".to_owned() }).await?.lsn.0);
    let commit = Commit {
        transaction: TransactionId { session, slot: 0, sequence: 1 },
        schema_lsn: Lsn::MAX,
        catalog_changes: vec![CatalogChange::Job(JobChange::Abort(job))],
        ..Commit::default()
    };
    let result = log.submit(Record::Commit(commit)).await;
    log.submit(Record::FenceSession(session)).await.and(result).map(drop)
}

pub async fn abort_abandoned_loads(node: Arc<Node>) {
    let max_idle_time = Duration::from_secs(node.context.config.settings.max_purge_delay_seconds);
    // The manifest names an aborted job until the next fold.
    let mut last_aborted_job = None;
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let job = find_abandoned_load(&node.reader.get_cached_latest(), max_idle_time, node.read_expiry_clock());
        let Some(job) = job.filter(|&job| Some(job) != last_aborted_job) else { continue };
        match abort_job(&node.log, job).await {
            Ok(()) => {
                tracing::warn!(%job, "discarded a load that has made no progress for max_purge_delay_seconds");
                last_aborted_job = Some(job);
            }
            Err(error) => tracing::warn!(%error, %job, "cannot discard an abandoned load"),
        }
    }
}
