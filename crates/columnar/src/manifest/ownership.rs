//! Decides whether the newest manifest in a bucket belongs to a log.

use waterline_protocol::log_client::LogIdentity;
use waterline_types::{Error, Lsn, Result, error};

use super::Manifest;

const SETTINGS: &str = "object_store.endpoint, bucket and prefix";

pub(super) fn check_ownership(manifest: &Manifest, log: &LogIdentity) -> Result<()> {
    let (own_id, id) = (log.cluster.id, manifest.cluster.as_ref().map(|cluster| cluster.id));
    // Once the id has been folded, this refuses every bucket without one.
    let is_behind_log = manifest.number >= log.watermark.manifest_number && manifest.watermark < log.watermark.lsn;
    // An epoch is an LSN too.
    if (id.is_some() || !is_behind_log) && log.cluster.matches_state(id, manifest.watermark.max(Lsn(manifest.epoch.0)))
    {
        return check_timeline(manifest, log);
    }
    let owner = id.map_or_else(|| "a cluster of an earlier format".to_owned(), |id| format!("cluster {id}"));
    if manifest.cluster.as_ref().is_some_and(|cluster| cluster.ancestor_ids.contains(&own_id)) {
        return Err(error!(
            ClusterFenced,
            "cluster {own_id} is fenced: its bucket holds {owner}, which was restored from it. If that one replaces \
             it, stop this cluster's nodes; otherwise correct {SETTINGS}"
        ));
    }
    // A restore would drop the commits of a log that has had a bucket.
    let restore_advice = match log.watermark.manifest_number {
        0 => ". Only if that cluster has lost its log and no longer runs, continue it with `waterline restore`",
        _ => "",
    };
    Err(error!(
        WrongCluster,
        "the bucket holds {owner}, but the log is that of cluster {own_id}. Check {SETTINGS}{restore_advice}"
    ))
}

fn check_timeline(manifest: &Manifest, log: &LogIdentity) -> Result<()> {
    match manifest.cluster.as_ref().and_then(|cluster| cluster.find_divergence(&log.cluster)) {
        Some(lsn) if lsn <= manifest.watermark => Err(error!(
            ClusterFenced,
            "{} is fenced: the bucket has the records from LSN {lsn} to {} of another timeline, which `waterline log \
             accept-data-loss-risk` has dropped from the log. Stop every node, and continue with `waterline restore`",
            log.cluster.get_history(),
            manifest.watermark
        )),
        _ => Ok(()),
    }
}

/// For a bucket that lacks manifest `number` and its successors.
pub(super) fn build_missing_error(number: u64) -> Error {
    error!(
        Corrupt,
        "manifest {number} is missing from the object store. Check {SETTINGS}, and that the store has its data. Keep \
         the log nodes' directories"
    )
}
