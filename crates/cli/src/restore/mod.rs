//! `waterline restore`: prepares a new cluster's bucket and log from an old cluster's bucket.

mod retirement;

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};
use serde::Deserialize;
use waterline_columnar::manifest::format::RESTORES_PREFIX;
use waterline_columnar::manifest::registry::{MemberNames, load_registry};
use waterline_columnar::manifest::{Manifest, ManifestReader};
use waterline_columnar::open_object_store;
use waterline_metadata::restore::{RestoreCopy, complete_restore, is_unused_restore, restore_in_place};
use waterline_protocol::config::{ObjectStoreConfig, parse_toml};
use waterline_protocol::log::MIN_REDUNDANT_MEMBER_COUNT;
use waterline_protocol::{ClusterConfig, NodeConfig, Role};
use waterline_types::{Lsn, NodeName};

use self::retirement::retire_log;
use crate::position::Position;
use crate::status::StatusClient;
use crate::target::Target;

const OBJECT_STORE_START_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Args)]
pub struct RestoreArguments {
    /// The new cluster, which must not be running
    #[command(flatten)]
    target: Target,
    /// Copy from the bucket in this file's [object_store] section [default: continue in the cluster's own bucket]
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
    #[command(flatten)]
    position: Position,
    /// The log nodes whose data directories are on this machine [default with --dir: all]
    #[arg(long = "log-node", value_name = "NODE", required_unless_present = "directory")]
    log_nodes: Vec<String>,
    /// How long a restore in place waits for the same command on the other log nodes' machines [default: 300, or 0 if
    /// all log nodes or none ran on this machine]
    #[arg(long = "wait", value_name = "SECONDS", conflicts_with = "from")]
    wait_seconds: Option<u64>,
}

#[derive(Deserialize)]
struct SourceConfig {
    object_store: ObjectStoreConfig,
}

pub async fn restore_cluster(arguments: &RestoreArguments) -> Result<()> {
    ensure!(
        arguments.from.is_some() || arguments.position.is_latest(),
        "--at-lsn, --at-time and --pin need --from: an earlier position is restored into another bucket or prefix"
    );
    let config = arguments.target.load_config()?;
    let log_nodes: Vec<&NodeConfig> = match &arguments.log_nodes[..] {
        [] => config.iter_initial_log_members().collect(),
        names => names.iter().map(|name| config.require_node(name)).collect::<Result<_>>()?,
    };
    check_cluster_is_new(&config, &log_nodes).await?;
    if let Some(cluster) = arguments.target.get_local_cluster()? {
        let stores: Vec<_> = config.iter_nodes(Role::ObjectStore).cloned().collect();
        stores.iter().try_for_each(|node| cluster.spawn_node(&node.name))?;
        cluster.wait_until_ready(&config, &stores, OBJECT_STORE_START_TIMEOUT).await?;
    }
    let store = open_object_store(&config.object_store)?;
    let manifest = prepare_bucket(arguments, &config, &store, &log_nodes).await?;
    check_restored_members(&config, &store, &manifest).await?;
    for node in log_nodes {
        waterline_log::seed_directory(&config, node, &manifest.control)?;
        if rustix::process::geteuid().is_root() {
            copy_owner(&arguments.target.get_config_path()?, &node.data_directory)
                .with_context(|| format!("cannot change the owner of {}", node.data_directory.display()))?;
        }
        let marker_path = get_marker_path(&manifest, node);
        store.put(&marker_path, PutPayload::new()).await.with_context(|| format!("cannot write {marker_path}"))?;
    }
    let restored_lsn = if arguments.from.is_some() { manifest.watermark } else { manifest.control.commit_lsn };
    println!("restored_lsn {restored_lsn}");
    println!("The cluster has every commit at or below that LSN, and none above it.");
    println!("Its log continues at LSN {}. Start it once every log node is restored.", manifest.watermark.next());
    Ok(())
}

async fn check_cluster_is_new(config: &ClusterConfig, log_nodes: &[&NodeConfig]) -> Result<()> {
    let nodes: Vec<_> = config.nodes.iter().filter(|node| node.role != Role::ObjectStore).collect();
    let reports = StatusClient::new(config)?.fetch_reports(nodes.iter().copied()).await;
    for (node, report) in nodes.iter().zip(reports) {
        ensure!(report.is_none(), "{} is running; stop every node before a restore", node.name);
    }
    if let Some(node) = log_nodes.iter().find(|node| node.role != Role::Log || node.standby) {
        anyhow::bail!("--log-node {} is not a log node, or is a standby", node.name);
    }
    for node in nodes.iter().filter(|node| node.role != Role::Log || node.standby).chain(log_nodes) {
        ensure!(
            node.data_directory.read_dir().map_or(true, |mut entries| entries.next().is_none()),
            "the data directory {} of {} is not empty; a restore needs empty ones, and loses every commit that is only in the log",
            node.data_directory.display(),
            node.name
        );
    }
    Ok(())
}

/// A standby that has replaced a member keeps its flag in the configuration, which would leave it out of the new log.
async fn check_member_count(config: &ClusterConfig, old_store: &dyn ObjectStore, old: &Manifest) -> Result<()> {
    let standby_names: Vec<_> =
        config.iter_nodes(Role::Log).filter(|node| node.standby).map(|node| &*node.name).collect();
    let Some(cluster) = old.cluster.as_ref().filter(|_| !standby_names.is_empty()) else { return Ok(()) };
    let memberships = load_registry(old_store, cluster.id).await?.map(|registry| registry.plan.memberships);
    let old_count = memberships.iter().flatten().map(MemberNames::len).min().unwrap_or(0);
    // A log has an even number of members during a replacement.
    let required_count = (old_count.saturating_sub(1) | 1).max(MIN_REDUNDANT_MEMBER_COUNT);
    let member_count = config.iter_initial_log_members().count();
    ensure!(
        member_count >= required_count,
        "the restored log would have {member_count} instead of {required_count} members, because a standby is none; \
         remove `standby = true` from {} of {}",
        (required_count - member_count).min(standby_names.len()),
        standby_names.join(", ")
    );
    Ok(())
}

/// Runs whose configurations name different log nodes would prepare two logs with one cluster id.
async fn check_restored_members(config: &ClusterConfig, store: &dyn ObjectStore, manifest: &Manifest) -> Result<()> {
    let Some(cluster) = &manifest.cluster else { return Ok(()) };
    let members: MemberNames = config.iter_initial_log_members().map(|node| node.name.clone()).collect();
    ensure!(
        load_registry(store, cluster.id).await?.is_none_or(|registry| registry.plan.memberships == [members]),
        "another run has restored this bucket for other log nodes. Use its configuration, or run this command again \
         without --from to replace that restore"
    );
    Ok(())
}

/// The object exists once a directory of `node` has been prepared from `manifest`. It tells a further machine of one
/// restore from the first machine of the next.
fn get_marker_path(manifest: &Manifest, node: &NodeConfig) -> object_store::path::Path {
    format!("{RESTORES_PREFIX}/{:032x}/{}", manifest.id, node.name).into()
}

/// The object exists if an option has selected `lsn` for a copy. A run for the last watermark must not complete that copy.
fn get_position_marker_path(lsn: Lsn) -> object_store::path::Path {
    format!("{RESTORES_PREFIX}/selected/{lsn}").into()
}

async fn has_object(store: &dyn ObjectStore, path: &object_store::path::Path) -> Result<bool> {
    match store.head(path).await {
        Err(object_store::Error::NotFound { .. }) => Ok(false),
        result => Ok(result.map(|_| true)?),
    }
}

async fn list_prepared_nodes<'a>(
    store: &dyn ObjectStore,
    manifest: &Manifest,
    config: &'a ClusterConfig,
) -> Result<Vec<&'a NodeName>> {
    let mut names = Vec::new();
    for node in config.iter_initial_log_members() {
        names.extend(has_object(store, &get_marker_path(manifest, node)).await?.then_some(&node.name));
    }
    Ok(names)
}

/// Returns whether `latest` is a restore for `members`, in whose log none of `log_nodes` has run.
async fn can_join_restore(
    store: &dyn ObjectStore,
    latest: &Manifest,
    members: &MemberNames,
    log_nodes: &[&NodeConfig],
) -> Result<bool> {
    let Some(cluster) = latest.cluster.as_ref().filter(|_| is_unused_restore(latest)) else { return Ok(false) };
    Ok(load_registry(store, cluster.id).await?.is_some_and(|registry| {
        registry.successor_id.is_none()
            && registry.plan.memberships == std::slice::from_ref(members)
            && log_nodes.iter().all(|node| registry.locations.get(&node.name) == Some(&None))
    }))
}

/// Returns the manifest that the new log starts from. A run on a further machine finds the first run's.
async fn prepare_bucket(
    arguments: &RestoreArguments,
    config: &ClusterConfig,
    store: &Arc<dyn ObjectStore>,
    log_nodes: &[&NodeConfig],
) -> Result<Arc<Manifest>> {
    let latest = ManifestReader::new(store.clone()).load_latest().await?;
    let prepared_nodes = list_prepared_nodes(store, &latest, config).await?;
    let members: MemberNames = config.iter_initial_log_members().map(|node| node.name.clone()).collect();
    let Some(path) = &arguments.from else {
        // A run for some of the nodes joins the others, also if it repeats one.
        if prepared_nodes.len().min(log_nodes.len()) < members.len()
            && can_join_restore(store, &latest, &members, log_nodes).await?
        {
            return Ok(complete_restore(store, latest).await?);
        }
        check_member_count(config, store, &latest).await?;
        let cluster = retire_log(store, &latest, arguments.wait_seconds.map(Duration::from_secs)).await?;
        return Ok(restore_in_place(store, &cluster, members).await?);
    };
    let source_config = load_source_config(path)?;
    let source = open_object_store(&source_config)?;
    let (lsn, manifest) = arguments.position.load_manifest(&source).await?;
    ensure!(lsn.0 > 0, "the bucket in {} has nothing to restore at LSN 0", path.display());
    let source_id = manifest.cluster.as_ref().map(|cluster| cluster.id);
    let copied_id = latest.cluster.as_ref().map(|cluster| cluster.ancestor_ids.last().copied());
    // The source may have advanced since the first machine's run. A copy of an earlier format has no markers.
    let is_further_machine = arguments.position.is_latest()
        && copied_id.is_some()
        && log_nodes.iter().all(|node| !prepared_nodes.contains(&&node.name))
        && !(prepared_nodes.is_empty() && has_object(store, &get_position_marker_path(latest.watermark)).await?);
    if is_unused_restore(&latest)
        && copied_id.is_none_or(|id| id == source_id)
        && (latest.watermark == lsn || is_further_machine)
    {
        if latest.watermark != lsn {
            eprintln!("continuing the restore at LSN {}, although the source has reached {lsn}", latest.watermark);
        }
        return Ok(complete_restore(store, latest).await?);
    }
    check_member_count(config, &source, &manifest).await?;
    if !arguments.position.is_latest() && latest.watermark == Lsn::ZERO {
        let marker_path = get_position_marker_path(lsn);
        store.put(&marker_path, PutPayload::new()).await.with_context(|| format!("cannot write {marker_path}"))?;
    }
    eprintln!("copying {} files at LSN {lsn}", manifest.get_file_count());
    Ok(RestoreCopy::open(&source_config, manifest, lsn, &config.object_store)?.run_copy(members).await?)
}

fn load_source_config(path: &Path) -> Result<ObjectStoreConfig> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let config: SourceConfig =
        parse_toml(&text).with_context(|| format!("invalid [object_store] section in {}", path.display()))?;
    if let Err(message) = config.object_store.check_url(&config.object_store.endpoint) {
        anyhow::bail!("object_store.endpoint in {}: {message}", path.display());
    }
    let ca_certificate = config.object_store.ca_certificate.as_ref().map(|file| path.with_file_name("").join(file));
    Ok(ObjectStoreConfig { ca_certificate, ..config.object_store })
}

/// Root runs the command, but the nodes run as the user who owns the configuration.
fn copy_owner(config_path: &Path, data_directory: &Path) -> std::io::Result<()> {
    let owner = config_path.metadata()?;
    let file_paths = data_directory.read_dir()?.map(|entry| entry.map(|entry| entry.path()));
    file_paths
        .chain([Ok(data_directory.to_owned())])
        .try_for_each(|path| std::os::unix::fs::lchown(path?, Some(owner.uid()), Some(owner.gid())))
}
