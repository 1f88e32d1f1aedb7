//! Retires the old log before a restore in place, or refuses. [`waterline_columnar::manifest::registry`] has the proof.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use object_store::ObjectStore;
use waterline_columnar::manifest::Manifest;
use waterline_columnar::manifest::registry::{MemberRegistry, NodeLocation, load_registry, update_registry};
use waterline_log::read_machine_identity;
use waterline_metadata::restore::draw_cluster_id;
use waterline_types::{ClusterIdentity, Lsn, NodeName};

const DEFAULT_WAIT_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const COPY_ADVICE: &str = "`waterline restore --from` restores the bucket into another bucket or prefix instead";

/// Keeps a log node from starting at a location until it is dropped.
struct LocationGuard {
    _listener: TcpListener,
    _directory_lock: Option<File>,
}

fn hold_location(location: &NodeLocation) -> Result<LocationGuard> {
    ensure!(location.machine == read_machine_identity(), "it runs on {}", location.machine);
    let (address, path) = (location.listen_address, Path::new(&location.data_directory));
    let listener = TcpListener::bind(address).with_context(|| format!("cannot bind its address {address}"))?;
    let directory = match File::open(path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => None,
        result => Some(result.with_context(|| format!("cannot open its data directory {}", path.display()))?),
    };
    if let Some(directory) = &directory {
        directory.try_lock().with_context(|| format!("cannot lock its data directory {}", path.display()))?;
        ensure!(path.read_dir()?.next().is_none(), "its data directory {} is not empty", path.display());
    }
    Ok(LocationGuard { _listener: listener, _directory_lock: directory })
}

/// Returns the identity of the cluster that replaces the writer of `latest`, once that writer's log can no longer commit.
pub(super) async fn retire_log(
    store: &dyn ObjectStore,
    latest: &Manifest,
    wait_timeout: Option<Duration>,
) -> Result<ClusterIdentity> {
    ensure!(
        latest.watermark > Lsn::ZERO,
        "the bucket has no manifest under this prefix, so there is nothing to restore"
    );
    let describe_missing_registry = || {
        format!(
            "the bucket does not record the members of its log, as in formats 1 to 3, so a restore in place cannot prove \
             that the old log no longer commits. {COPY_ADVICE}"
        )
    };
    let cluster = latest.cluster.as_ref().with_context(describe_missing_registry)?;
    // Another run has retired the log and taken over the manifest, but has not committed the restore.
    if let Some(folded_cluster) = latest.control.cluster.as_ref().filter(|folded| folded.id != cluster.id)
        && load_registry(store, folded_cluster.id).await?.is_some_and(|old| old.successor_id == Some(cluster.id))
    {
        return Ok(cluster.clone());
    }
    let mut registry = load_registry(store, cluster.id).await?.with_context(describe_missing_registry)?;

    let (mut held_locations, mut hold_results, mut has_remote_node) = (BTreeMap::new(), BTreeMap::new(), false);
    for (name, location) in registry.locations.iter().filter_map(|(name, location)| Some((name, location.as_ref()?))) {
        let result = match registry.unconfirmed_names.contains(name) {
            true => Err(anyhow!("the log has not confirmed its last location, so it may still run at a former one")),
            false => hold_location(location),
        };
        held_locations.extend(result.is_ok().then(|| (name.clone(), location.clone())));
        hold_results.insert(name.clone(), result);
        has_remote_node |= location.machine != read_machine_identity();
    }
    let needs_other_runs = has_remote_node && !held_locations.is_empty();
    let wait_timeout = wait_timeout.unwrap_or(if needs_other_runs { DEFAULT_WAIT_TIMEOUT } else { Duration::ZERO });
    let holds_majority =
        |registry: &MemberRegistry| registry.has_retired_majority(|name| held_locations.contains_key(name));
    if registry.successor_id.is_none() && !holds_majority(&registry) && !wait_timeout.is_zero() {
        eprintln!(
            "waiting up to {} s for `waterline restore` on the other log nodes' machines",
            wait_timeout.as_secs()
        );
    }

    let (proposed_id, start_time) = (draw_cluster_id(), Instant::now());
    loop {
        if let Some(successor_id) = registry.successor_id {
            return Ok(ClusterIdentity::for_restore(successor_id, Some(cluster)));
        }
        if !holds_majority(&registry) && start_time.elapsed() >= wait_timeout {
            return Err(build_refusal(&registry, &hold_results));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        let advance = |registry: &mut MemberRegistry| registry.advance_restore(proposed_id, &held_locations);
        registry = update_registry(store, cluster.id, advance).await?.with_context(describe_missing_registry)?;
    }
}

fn build_refusal(registry: &MemberRegistry, hold_results: &BTreeMap<NodeName, Result<LocationGuard>>) -> anyhow::Error {
    let describe_member = |name: &NodeName| match hold_results.get(name) {
        Some(Ok(_)) => format!("\n  {name} can be retired"),
        Some(Err(error)) => format!("\n  {name} cannot be retired here: {error:#}"),
        None if registry.locations.contains_key(name) => format!("\n  {name} has never run"),
        None => format!("\n  {name} cannot be retired: the bucket does not record its location"),
    };
    let memberships: String = (registry.plan.memberships.iter())
        .map(|members| format!("\nOf these members:{}", members.iter().map(describe_member).collect::<String>()))
        .collect();
    anyhow!(
        "the old log may still commit, so nothing was restored. A restore in place must retire a majority of its \
         members.{memberships}\nIf a majority still have their disks, start them: that loses nothing. Otherwise stop \
         them, empty their data directories, and run this command on their machines at the same time. If those \
         machines are lost, {COPY_ADVICE}"
    )
}
