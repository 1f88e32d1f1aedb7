//! `waterline branch`: writable clusters over the column files of their parent.
//!
//! Invariant: while a branch has a manifest, the parent's bucket records a pin at its position. The pin is created first,
//! never moves, and is released only by `delete_branch`, after the branch's objects are gone.

mod local;

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use futures::{StreamExt, TryStreamExt, future};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use waterline_client::Client;
use waterline_columnar::manifest::format::BRANCH_RECORD_PATH;
use waterline_columnar::manifest::registry::load_registry;
use waterline_columnar::manifest::{Manifest, ManifestReader};
use waterline_columnar::{BRANCHES_PREFIX, BranchRecord, BranchState, FileId, build_branch_config, open_object_store};
use waterline_metadata::restore::{RestoreCopy, complete_restore, is_unused_restore};
use waterline_protocol::config::ObjectStoreConfig;
use waterline_protocol::log::GetControlState;
use waterline_protocol::transport::Transport;
use waterline_protocol::{ClusterConfig, LogClient};
use waterline_types::fail_points::pause_if_enabled;
use waterline_types::record::LeaseHolder;
use waterline_types::{ClusterVersion, ControlState, Lsn};

use self::local::LocalBranch;
use crate::local::TopologyOptions;
use crate::pin::{check_name, get_pinned_lsn, replace_pin};
use crate::position::Position;
use crate::target::Target;
use crate::tier::request_fold;

#[derive(Subcommand)]
pub enum BranchCommand {
    /// Create a branch and print its position. With --dir, start it as a local cluster in DIR/branches/NAME
    Create(Box<CreateArguments>),
    /// Print each branch's name, position and state
    List(Target),
    /// Delete a branch with all its data, and let the files that only it needs be collected
    Delete(DeleteArguments),
}

#[derive(Args)]
pub struct BranchName {
    /// The parent
    #[command(flatten)]
    target: Target,
    /// Lowercase letters, digits and underscores
    name: String,
}

#[derive(Args)]
pub struct CreateArguments {
    #[command(flatten)]
    branch: BranchName,
    #[command(flatten)]
    position: Position,
    #[command(
        flatten,
        next_help_heading = "Options of a local branch, which default to the parent's values and free ports"
    )]
    topology: TopologyOptions,
}

#[derive(Args)]
pub struct DeleteArguments {
    #[command(flatten)]
    branch: BranchName,
    /// Confirm that the nodes of a branch that is not a local cluster under --dir are stopped
    #[arg(long)]
    nodes_are_stopped: bool,
}

struct Parent {
    config: ClusterConfig,
    transport: Transport,
    log: Arc<LogClient>,
    control: ControlState,
}

struct Branch<'a> {
    name: &'a str,
    holder: LeaseHolder,
    store_config: ObjectStoreConfig,
    store: Arc<dyn ObjectStore>,
    pinned_lsn: Option<Lsn>,
    record: Option<BranchRecord>,
}

impl Parent {
    async fn connect(target: &Target) -> Result<Self> {
        let config = target.load_config()?;
        let transport = Transport::new(&config)?;
        let log = LogClient::new(&config, &transport);
        let control = log.call_leader(&GetControlState).await?;
        Ok(Self { config, transport, log, control })
    }

    async fn open_branch<'a>(&self, name: &'a str) -> Result<Branch<'a>> {
        check_name("branch", name)?;
        let (holder, store_config) =
            (LeaseHolder::for_branch(name), build_branch_config(&self.config.object_store, name));
        let store = open_object_store(&store_config)?;
        let (pinned_lsn, record) = (get_pinned_lsn(&self.control, &holder), BranchRecord::read_record(&*store).await?);
        Ok(Branch { name, holder, store_config, store, pinned_lsn, record })
    }

    /// Returns once the bucket records the pin, so that it outlasts the loss of the log.
    async fn replace_branch_pin(&self, branch: &Branch<'_>, lsn: Option<Lsn>) -> Result<()> {
        let state = replace_pin(&self.log, &branch.holder, branch.pinned_lsn.filter(|_| lsn.is_none()), lsn).await?;
        ensure!(
            get_pinned_lsn(&state, &branch.holder) == lsn,
            "another command has created a branch named {:?}",
            branch.name
        );
        request_fold(&self.config, &self.transport, state.lsn).await.map(drop)
    }

    /// An interrupted run has fixed the position.
    async fn select_position(&self, branch: &Branch<'_>, position: &Position) -> Result<Lsn> {
        if let Some(lsn) = branch.pinned_lsn {
            eprintln!(
                "continuing the interrupted creation at LSN {lsn}; for another position, delete the branch first"
            );
            return Ok(lsn);
        }
        let prefix = &branch.store_config.prefix;
        ensure!(
            branch.store.list(None).try_next().await?.is_none(),
            "the prefix {prefix:?} of the bucket is not empty"
        );
        if position.is_latest() {
            return request_fold(&self.config, &self.transport, self.control.lsn).await;
        }
        position.resolve_in_cluster(&Client::connect(&self.config, "branch", 0).await?).await
    }

    /// Returns the manifest that the branch's log starts from, and the record to store once the branch is complete.
    async fn publish_branch(&self, branch: &Branch<'_>, lsn: Lsn) -> Result<(Arc<Manifest>, BranchRecord)> {
        let reader = ManifestReader::new(open_object_store(&self.config.object_store)?);
        reader.load_latest().await?;
        // The pin keeps the files of this manifest, and not those of later ones with the same watermark.
        let source = reader.load_first_for_lsn(lsn).await?;
        let max_inherited_id = source.iter_object_ids().max().unwrap_or_default();
        let record = BranchRecord { max_inherited_id, state: BranchState::Creating };
        record.write_record(&*branch.store).await?;
        pause_if_enabled("branch_create_after_record");
        let latest = ManifestReader::new(branch.store.clone()).load_latest().await?;
        let manifest = if is_unused_restore(&latest) {
            complete_restore(&branch.store, latest).await?
        } else {
            eprintln!("publishing a manifest over {} files of the parent", source.get_file_count());
            let members = self.config.iter_initial_log_members().map(|node| node.name.clone()).collect();
            let copy = RestoreCopy::open(&self.config.object_store, source, lsn, &branch.store_config)?;
            copy.inherit_files().run_copy(members).await?
        };
        Ok((manifest, BranchRecord { state: BranchState::Ready, ..record }))
    }
}

pub async fn run_command(command: BranchCommand) -> Result<()> {
    match command {
        BranchCommand::Create(arguments) => create_branch(&arguments).await,
        BranchCommand::List(target) => print_branches(&Parent::connect(&target).await?).await,
        BranchCommand::Delete(arguments) => delete_branch(&arguments).await,
    }
}

async fn create_branch(arguments: &CreateArguments) -> Result<()> {
    let BranchName { target, name } = &arguments.branch;
    let parent = Parent::connect(target).await?;
    parent.control.version.require_version(ClusterVersion::V6.0, "a branch")?;
    let local_branch = LocalBranch::lock_branch(target, name)?;
    let branch = parent.open_branch(name).await?;
    match branch.record.map(|record| record.state) {
        Some(BranchState::Ready) => bail!("a branch named {name:?} exists"),
        Some(BranchState::Deleting) => bail!("the deletion of branch {name:?} was interrupted; run it again"),
        Some(BranchState::Creating) | None => {}
    }
    let local_config =
        local_branch.as_ref().map(|local| local.build_config(&branch, &arguments.topology)).transpose()?;
    let lsn = parent.select_position(&branch, &arguments.position).await?;
    eprintln!("pinning LSN {lsn}");
    parent.replace_branch_pin(&branch, Some(lsn)).await?;
    pause_if_enabled("branch_create_after_pin");
    let (manifest, record) = parent.publish_branch(&branch, lsn).await?;
    pause_if_enabled("branch_create_after_manifest");
    if let Some((local, config)) = local_branch.as_ref().zip(local_config) {
        local.prepare_directory(&config, &manifest.control)?;
    }
    pause_if_enabled("branch_create_after_directory");
    // No lock excludes a `branch delete --config`.
    ensure!(
        get_pinned_lsn(&parent.log.call_leader(&GetControlState).await?, &branch.holder) == Some(lsn),
        "another command has deleted branch {name:?} during its creation; if objects remain, delete it again"
    );
    record.write_record(&*branch.store).await?;
    println!("{name} {lsn}");
    match local_branch {
        Some(local) => local.start_cluster().await,
        None => {
            let prefix = &branch.store_config.prefix;
            println!(
                "Give its configuration this bucket with prefix = {prefix:?}, and run `waterline restore` for each log node."
            );
            Ok(())
        }
    }
}

async fn print_branches(parent: &Parent) -> Result<()> {
    for (holder, lease) in &parent.control.leases {
        let Some(name) = holder.get_branch_name() else { continue };
        let state = parent.open_branch(name).await?.record.map_or(BranchState::Creating, |record| record.state);
        println!("{name} {} {}", lease.lsn, format!("{state:?}").to_lowercase());
    }
    Ok(())
}

/// Returns the names of the branches that have objects.
pub async fn list_stored_branches(store: &dyn ObjectStore) -> Result<Vec<String>> {
    let prefixes = store.list_with_delimiter(Some(&BRANCHES_PREFIX.into())).await?.common_prefixes;
    Ok(prefixes.iter().filter_map(Path::filename).map(str::to_owned).collect())
}

async fn require_no_children(branch: &Branch<'_>) -> Result<()> {
    let names = list_stored_branches(&*branch.store).await?;
    ensure!(names.is_empty(), "branch {:?} has the branches {}; delete them first", branch.name, names.join(", "));
    Ok(())
}

/// The bucket records where the log nodes have run, but not whether they still do.
async fn require_no_registered_nodes(branch: &Branch<'_>) -> Result<()> {
    let latest = ManifestReader::new(branch.store.clone()).load_latest().await?;
    let Some(cluster) = &latest.cluster else { return Ok(()) };
    let locations = load_registry(&*branch.store, cluster.id).await?.unwrap_or_default().locations;
    let descriptions: Vec<_> = locations
        .iter()
        .filter_map(|(name, location)| Some(format!("{name} on {}", location.as_ref()?.machine)))
        .collect();
    ensure!(descriptions.is_empty(), "its log has been started: {}", descriptions.join(", "));
    Ok(())
}

async fn delete_branch(arguments: &DeleteArguments) -> Result<()> {
    let BranchName { target, name } = &arguments.branch;
    let local_branch = LocalBranch::lock_branch(target, name)?;
    let parent = Parent::connect(target).await?;
    let branch = parent.open_branch(name).await?;
    ensure!(branch.pinned_lsn.is_some() || branch.record.is_some(), "no branch is named {name:?}");
    require_no_children(&branch).await?;
    if let Some(local) = &local_branch
        && local.stop_cluster().await?
    {
        // A child may have been created until the log stopped.
        require_no_children(&branch).await?;
    } else if !arguments.nodes_are_stopped && branch.record.is_some_and(|record| record.state != BranchState::Deleting)
    {
        require_no_registered_nodes(&branch).await.with_context(|| {
            format!("branch {name:?} may be running; stop its nodes and add --nodes-are-stopped, or use --dir if it is local")
        })?;
    }
    let max_inherited_id = branch.record.map_or(FileId::default(), |record| record.max_inherited_id);
    BranchRecord { max_inherited_id, state: BranchState::Deleting }.write_record(&*branch.store).await?;
    pause_if_enabled("branch_delete_after_record");
    local_branch.as_ref().map(LocalBranch::remove_directory).transpose()?;
    eprintln!("deleting the objects under {:?}", branch.store_config.prefix);
    let paths = branch.store.list(None).map_ok(|object| object.location);
    let paths = paths.try_filter(|path| future::ready(path.as_ref() != BRANCH_RECORD_PATH));
    branch.store.delete_stream(paths.boxed()).try_for_each(|_| future::ok(())).await?;
    pause_if_enabled("branch_delete_after_objects");
    if branch.pinned_lsn.is_some() {
        parent.replace_branch_pin(&branch, None).await?;
    }
    pause_if_enabled("branch_delete_after_pin");
    branch.store.delete(&BRANCH_RECORD_PATH.into()).await.context("cannot delete the record of the branch")
}
