//! The background tasks of the active metadata service. Each is safe to run on a node that has been deposed.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use waterline_columnar::manifest::format::list_checkpoints;
use waterline_columnar::manifest::rpc::EndHistory;
use waterline_columnar::manifest::{CompactionEdit, Edit, Manifest};
use waterline_protocol::log::{COLLECTION_PROBLEM_PREFIX, GetControlState};
use waterline_types::record::{Lease, LeaseHolder};
use waterline_types::schema::MOVED_ROWS;
use waterline_types::{ControlState, ErrorKind, Lsn, Record, Result, TableId};

use crate::abandoned_indexes::drop_purged_indexes;
use crate::collector::{Collector, SweepResult};
use crate::planner::is_purge_finished;
use crate::service::{ActiveService, Node};
use crate::writer::write_checkpoint;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Collections per retention period, and the bounds on their interval.
const COLLECTIONS_PER_RETENTION: u32 = 8;
const COLLECTION_INTERVAL_LIMITS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(900));
/// The retention while a purge ends the history. A snapshot of this age has a lease.
pub const ERASURE_RETENTION: Duration = Duration::from_secs(30);
/// A checkpoint is written after one delta for each this many files, so its cost for each delta is constant.
const FILES_PER_CHECKPOINT_DELTA: u64 = 128;
const CHECKPOINT_INTERVAL_LIMITS: (u64, u64) = (64, 1024);

async fn wait_for_manifest(node: &Node, predicate: impl Fn(&Manifest) -> bool) -> Arc<Manifest> {
    let mut latest = node.latest.subscribe();
    let manifest = latest.wait_for(|manifest| manifest.as_deref().is_some_and(&predicate)).await;
    manifest.expect("the node holds the sender").clone().expect("the predicate requires a manifest")
}

/// Until the fold of its activation record, the writer may be in a copy of the bucket. A transcoder publishes only after
/// it has read the writer's newest manifest in its own bucket.
fn is_activation_folded(manifest: &Manifest) -> bool {
    manifest.epoch.0 <= manifest.watermark.0
}

/// Returns whether all deltas after the last logged manifest are known to be fences that keep the cluster's identity.
async fn has_only_unlogged_fences(node: &Node, head: &Manifest) -> bool {
    let Ok(log_state) = node.log.call_leader(&GetControlState).await else { return false };
    let deltas = node.reader.read_deltas(log_state.watermark.manifest_number + 1..=head.number);
    head.control.cluster == head.cluster
        && deltas.all(|delta| std::future::ready(delta.is_ok_and(|delta| matches!(delta.edit, Edit::Fence)))).await
}

/// Logs a watermark record for the newest manifest, whenever there is a new one. Every node requires a logged manifest,
/// so fences that may be in a copy of the bucket are left to the record of the next fold.
pub async fn log_watermarks(node: Arc<Node>) {
    let mut logged_number = 0;
    loop {
        let manifest = wait_for_manifest(&node, |manifest| manifest.number > logged_number).await;
        if !is_activation_folded(&manifest) && has_only_unlogged_fences(&node, &manifest).await {
            logged_number = manifest.number;
            continue;
        }
        match node.log.submit(Record::Watermark(manifest.to_watermark())).await {
            Ok(_) => logged_number = manifest.number,
            Err(error) => {
                tracing::warn!(%error, manifest = manifest.number, "cannot log the watermark");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

async fn finish_purge(node: &Node, manifest: &Arc<Manifest>, tables: &[TableId], lsn: Lsn) -> Result<()> {
    drop_purged_indexes(node, manifest, tables).await?;
    node.log.submit(Record::FinishPurge(lsn)).await.map(drop)
}

/// Logs each requested purge for which no column file is left to rewrite. The page servers then purge their layers.
pub async fn finish_purges(node: Arc<Node>) {
    loop {
        let manifest = wait_for_manifest(&node, |manifest| !manifest.control.purge_requests.is_empty()).await;
        for (&lsn, tables) in &manifest.control.purge_requests {
            if is_purge_finished(&manifest, tables, lsn)
                && let Err(error) = finish_purge(&node, &manifest, tables, lsn).await
            {
                tracing::warn!(%error, %lsn, "cannot log the end of a purge");
            }
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

pub async fn write_checkpoints(node: Arc<Node>) {
    let checkpoints = list_checkpoints(&*node.store).await.unwrap_or_default();
    let mut checkpoint_number = checkpoints.last().map_or(0, |name| name.number);
    loop {
        let manifest = wait_for_manifest(&node, |manifest| {
            let interval = manifest.get_file_count() as u64 / FILES_PER_CHECKPOINT_DELTA;
            let (min_interval, max_interval) = CHECKPOINT_INTERVAL_LIMITS;
            manifest.number >= checkpoint_number + interval.clamp(min_interval, max_interval)
        })
        .await;
        match write_checkpoint(&*node.store, manifest.clone()).await {
            Ok(()) => checkpoint_number = manifest.number,
            Err(error) => {
                tracing::warn!(%error, manifest = manifest.number, "cannot write a checkpoint");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

pub async fn collect_garbage(service: Arc<ActiveService>) {
    let retention = Duration::from_secs(service.node.context.config.settings.retention_seconds);
    let (min_interval, max_interval) = COLLECTION_INTERVAL_LIMITS;
    let mut finished_state = (0, Vec::new());
    let collector = Collector::new(service.node.store.clone(), service.node.reader.clone());
    loop {
        tokio::time::sleep((retention / COLLECTIONS_PER_RETENTION).clamp(min_interval, max_interval)).await;
        // The collections of `end_history` would delete the manifests that this one reads.
        let exclusion_guard = service.finished_history_request.lock().await;
        let failure = run_collection(&service, &collector, retention, &mut finished_state).await.err();
        drop(exclusion_guard);
        if let Some(error) = &failure {
            tracing::warn!(%error, "garbage collection failed and will be repeated");
        }
        // An outage is reported by the nodes that it affects, and ends long before the next collection.
        let damage = failure.filter(|error| error.kind == ErrorKind::Corrupt);
        service.node.set_collection_problem(damage.map(|error| format!("{COLLECTION_PROBLEM_PREFIX}: {error}")));
    }
}

/// A catalog's lease lasts for hours, whether or not its client still reads. It also stands for later positions.
async fn advance_catalog_leases(node: &Node, control: &ControlState, lsn: Lsn) -> Result<()> {
    let lsn = lsn.max(control.retention_floor);
    for (holder, lease) in control.leases.clone() {
        if matches!(holder, LeaseHolder::Catalog(_)) && lease.lsn < lsn {
            node.log
                .submit(Record::SetLease { holder: LeaseHolder::Catalog(lsn), lease: Lease { lsn, ..lease } })
                .await?;
            node.log.submit(Record::ReleaseLease(holder)).await?;
        }
    }
    Ok(())
}

/// Returns whether a session reads a position below `lsn` that no pin keeps. The retention floor passes the lease of an
/// old snapshot, but the collector keeps its files.
fn has_unpinned_reader(control: &ControlState, lsn: Lsn) -> bool {
    let is_pinned = |lsn: Lsn| {
        let mut leases = control.leases.iter().filter(|(_, lease)| lease.lsn == lsn);
        leases.any(|(holder, _)| matches!(holder, LeaseHolder::Pin(_)) && holder.get_branch_name().is_none())
    };
    control.leases.iter().filter(|(_, lease)| lease.lsn < lsn).any(|(holder, lease)| match holder {
        LeaseHolder::Session(_) => true,
        LeaseHolder::PinReader(..) => !is_pinned(lease.lsn),
        LeaseHolder::Catalog(_) | LeaseHolder::Pin(_) | LeaseHolder::Job(_) => false,
    })
}

/// Serves [`EndHistory`].
pub async fn end_history(service: &ActiveService, request: EndHistory) -> Result<Option<String>> {
    let node = &service.node;
    // A collection can outlast the request, which is then repeated.
    let Ok(mut finished_request) = service.finished_history_request.try_lock() else {
        return Ok(Some("a collection is running".to_owned()));
    };
    if *finished_request == Some(request) {
        return Ok(None);
    }
    let control = node.log.call_leader(&GetControlState).await?;
    if has_unpinned_reader(&control, request.lsn) {
        return Ok(Some("a transaction or a scan reads an earlier position; `waterline status` names its node".into()));
    }
    advance_catalog_leases(node, &control, request.lsn).await?;
    let retention = Duration::from_secs(node.context.config.settings.retention_seconds).min(ERASURE_RETENTION);
    let mut collector = Collector::new(node.store.clone(), node.reader.clone());
    // Until then there may be a day of deltas.
    if control.retention_floor >= request.lsn {
        collector = collector.scan_all_successors();
    }
    if let Some((oldest, result)) = run_collection(service, &collector, retention, &mut Default::default()).await?
        && oldest.watermark >= request.lsn
    {
        if result.min_undecided_file_id.is_none_or(|id| id > request.max_file_id) {
            *finished_request = Some(request);
            return Ok(None);
        }
        // It raises `min_new_file_id` also in an idle database.
        service.publish_edit(Edit::Fence).await?;
    }
    Ok(Some("recent snapshots and running compactions may need the replaced files".to_owned()))
}

/// `finished_state` is the oldest manifest and the pinned positions of the last collection that left nothing to do.
/// Returns the oldest manifest and the result of the sweep, if there was one.
async fn run_collection(
    service: &ActiveService,
    collector: &Collector,
    retention: Duration,
    finished_state: &mut (u64, Vec<Lsn>),
) -> Result<Option<(Arc<Manifest>, SweepResult)>> {
    let node = &service.node;
    let mut control = node.log.call_leader(&GetControlState).await?;
    let now_unix_ms = node.read_expiry_clock();
    let min_job_watermark = service.use_scheduler(|scheduler, _, now| scheduler.get_min_job_watermark(now));
    let min_leased_lsn = control.get_min_leased_lsn(now_unix_ms).min(control.watermark.lsn).min(min_job_watermark);
    let cutoff_unix_ms = now_unix_ms.saturating_sub(retention.as_millis().try_into().unwrap_or(u64::MAX));
    let oldest = collector.find_oldest_needed(control.retention_floor, cutoff_unix_ms, min_leased_lsn).await?;
    let floor = oldest.watermark.min(min_leased_lsn);
    if floor > control.retention_floor {
        node.log.submit(Record::RaiseRetentionFloor { floor, now_unix_ms }).await?;
        control = node.log.call_leader(&GetControlState).await?;
    }
    remove_expired_files(service, control.retention_floor).await?;
    let leased_lsns = control.leases.values().map(|lease| lease.lsn);
    let state = (oldest.number, leased_lsns.filter(|&lsn| lsn <= oldest.min_readable_lsn).collect());
    // A lease that was taken meanwhile may have held the floor back.
    if state == *finished_state || control.retention_floor <= oldest.min_readable_lsn {
        return Ok(None);
    }
    let result = collector.collect_below(&oldest, &state.1).await?;
    tracing::info!(oldest_manifest = oldest.number, ?result, "collected garbage");
    match result.min_undecided_file_id {
        // In an idle database no manifest would ever rule these files out.
        Some(id) if node.reader.get_cached_latest().watermark == oldest.watermark => {
            if id < service.get_min_new_file_id() {
                service.publish_edit(Edit::Fence).await?;
            }
        }
        // The pin's other files become garbage when it is repaired.
        _ if result.pin_damage.is_some() => {}
        _ => *finished_state = state,
    }
    result.pin_damage.clone().map_or(Ok(Some((oldest, result))), Err)
}

/// Removes from the newest manifest the files that no position above `retention_floor` needs.
async fn remove_expired_files(service: &ActiveService, retention_floor: Lsn) -> Result<()> {
    let manifest = service.node.reader.get_cached_latest();
    let move_files = manifest.tables.get(&MOVED_ROWS).into_iter().flat_map(|files| files.get_data_files().values());
    let inputs: Vec<_> =
        move_files.filter(|file| file.info.max_lsn <= retention_floor).map(|file| file.get_id()).collect();
    if !inputs.is_empty() && is_activation_folded(&manifest) {
        let expiry = CompactionEdit { table: MOVED_ROWS, inputs, ..CompactionEdit::default() };
        service.publish_edit(Edit::Compactions(vec![Arc::new(expiry)])).await?;
    } else if manifest.watermark <= retention_floor && manifest.has_fold_history() {
        // In an idle database the manifest would have no successor.
        service.publish_edit(Edit::Fence).await?;
    }
    Ok(())
}
