//! `waterline local`: a whole cluster on this machine, one process per node.

mod cluster;
mod topology;

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use futures::future::try_join_all;
use rustix::process::Signal;
use waterline_protocol::{ClusterConfig, NodeConfig};

pub use self::cluster::LocalCluster;
pub use self::topology::TopologyOptions;
use crate::config_file::{create_base_config, write_private_file};
use crate::process::Process;
use crate::status::{format_endpoints, list_endpoints};

const DEFAULT_TIMEOUT_SECONDS: u64 = 300;

#[derive(Subcommand)]
pub enum LocalCommand {
    /// Create the cluster if needed, start every node that is not running, and wait until all are ready
    Start {
        #[command(flatten)]
        directory: DirectoryOption,
        #[command(flatten)]
        topology: TopologyOptions,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Write the cluster's configuration without starting it, for `waterline restore`
    Create {
        #[command(flatten)]
        directory: DirectoryOption,
        #[command(flatten)]
        topology: TopologyOptions,
    },
    /// Stop every node, those of local branches included. The data stays
    Stop(DirectoryOption),
    /// End nodes with SIGKILL, as in a crash
    Kill(NodeSelection),
    /// Freeze nodes with SIGSTOP
    Pause(NodeSelection),
    /// Continue paused nodes
    Resume(NodeSelection),
    /// Stop nodes if they are running, start them, and wait until they are ready
    Restart {
        #[command(flatten)]
        selection: NodeSelection,
        #[command(flatten)]
        wait: WaitOptions,
    },
}

#[derive(Args)]
pub struct DirectoryOption {
    /// The directory of the cluster's configuration, data and logs
    #[arg(long = "dir", value_name = "DIR")]
    path: PathBuf,
}

#[derive(Args)]
pub struct NodeSelection {
    #[command(flatten)]
    directory: DirectoryOption,
    /// For example log-0, pageserver-1, transcoder-0, metadata-0, compute-0 or object-store
    #[arg(required = true, value_name = "NODE")]
    names: Vec<String>,
}

#[derive(Args)]
pub struct WaitOptions {
    /// Return as soon as the processes are started
    #[arg(long)]
    no_wait: bool,
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_TIMEOUT_SECONDS)]
    timeout: u64,
}

impl Default for WaitOptions {
    fn default() -> Self {
        Self { no_wait: false, timeout: DEFAULT_TIMEOUT_SECONDS }
    }
}

pub async fn run_command(command: LocalCommand) -> Result<()> {
    match command {
        LocalCommand::Start { directory, topology, wait } => {
            start_cluster(&LocalCluster::new(&directory.path)?, &topology, &wait).await
        }
        LocalCommand::Create { directory, topology } => {
            configure_cluster(&LocalCluster::new(&directory.path)?, &topology).await
        }
        LocalCommand::Stop(directory) => {
            let cluster = LocalCluster::new(&directory.path)?;
            // They use this cluster's object store.
            for branch in cluster.list_branch_clusters() {
                branch.stop_nodes(&branch.load_config()?.nodes).await?;
            }
            cluster.stop_nodes(&cluster.load_config()?.nodes).await
        }
        LocalCommand::Kill(selection) => {
            let (cluster, _, nodes) = selection.resolve_nodes()?;
            let processes: Vec<_> = nodes.iter().filter_map(|node| cluster.find_process(&node.name)).collect();
            try_join_all(processes.iter().map(|process| process.kill_tree())).await.map(drop)
        }
        LocalCommand::Pause(selection) => {
            try_join_all(selection.find_processes()?.iter().map(Process::pause_tree)).await.map(drop)
        }
        LocalCommand::Resume(selection) => {
            selection.find_processes()?.iter().try_for_each(|process| process.signal_tree(Signal::CONT).map(drop))
        }
        LocalCommand::Restart { selection, wait } => {
            let (cluster, config, nodes) = selection.resolve_nodes()?;
            cluster.stop_nodes(&nodes).await?;
            start_nodes(&cluster, &config, &nodes, &wait).await
        }
    }
}

impl NodeSelection {
    fn resolve_nodes(&self) -> Result<(LocalCluster, ClusterConfig, Vec<NodeConfig>)> {
        let cluster = LocalCluster::new(&self.directory.path)?;
        let config = cluster.load_config()?;
        let nodes = self.names.iter().map(|name| config.require_node(name).cloned()).collect::<Result<_>>()?;
        Ok((cluster, config, nodes))
    }

    fn find_processes(&self) -> Result<Vec<Process>> {
        let (cluster, _, nodes) = self.resolve_nodes()?;
        let find_process = |node: &NodeConfig| {
            cluster.find_process(&node.name).with_context(|| format!("{} is not running", node.name))
        };
        nodes.iter().map(find_process).collect()
    }
}

/// Writes the configuration. If that changes it, the running nodes are stopped.
async fn configure_cluster(cluster: &LocalCluster, topology: &TopologyOptions) -> Result<()> {
    let config_path = cluster.get_config_path();
    let old_nodes = if config_path.exists() { cluster.load_config()?.nodes } else { Vec::new() };
    let old_table =
        if old_nodes.is_empty() { create_base_config() } else { fs::read_to_string(&config_path)?.parse()? };
    let mut table = old_table.clone();
    topology.update_config(&mut table)?;
    if table != old_table {
        let text = toml::to_string(&table)?;
        ClusterConfig::parse(&text, &cluster.directory).context("the options give an invalid configuration")?;
        cluster.stop_nodes(&old_nodes).await?;
        write_private_file(&config_path, &text)?;
    }
    Ok(())
}

async fn start_cluster(cluster: &LocalCluster, topology: &TopologyOptions, wait: &WaitOptions) -> Result<()> {
    configure_cluster(cluster, topology).await?;
    start_configured_cluster(cluster, wait).await
}

pub async fn start_configured_cluster(cluster: &LocalCluster, wait: &WaitOptions) -> Result<()> {
    let config = cluster.load_config()?;
    let was_stopped = config.nodes.iter().all(|node| cluster.find_process(&node.name).is_none());
    let result = start_nodes(cluster, &config, &config.nodes, wait).await;
    if result.is_err() && was_stopped {
        cluster.stop_nodes(&config.nodes).await?;
    }
    result?;
    println!("{}", format_endpoints(&config, &list_endpoints(&config, |_| true)));
    Ok(())
}

async fn start_nodes(
    cluster: &LocalCluster,
    config: &ClusterConfig,
    nodes: &[NodeConfig],
    wait: &WaitOptions,
) -> Result<()> {
    for node in nodes {
        match cluster.find_process(&node.name) {
            Some(process) => drop(process.signal_tree(Signal::CONT)?),
            None => cluster.spawn_node(&node.name)?,
        }
    }
    if wait.no_wait {
        return Ok(());
    }
    cluster.wait_until_ready(config, nodes, Duration::from_secs(wait.timeout)).await
}
