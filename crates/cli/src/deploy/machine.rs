//! `waterline machine`: runs this machine's nodes as child processes, and restarts any that exits.
//!
//! SIGHUP rereads the configuration, starts the nodes that were added and stops those that were removed. SIGTERM
//! and SIGINT are passed on to the nodes.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};
use waterline_protocol::{ClusterConfig, NodeConfig};
use waterline_types::NodeName;

use crate::node::LogOptions;
use crate::process::{Process, spawn_in_new_session, stop_nodes};

const RESTART_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct MachineArguments {
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Run the nodes whose address has this host [default: those whose host is an address of this machine]
    #[arg(long)]
    host: Option<String>,
    #[command(flatten)]
    log_options: LogOptions,
}

struct Supervisor<'a> {
    arguments: &'a MachineArguments,
    /// Resolved once, since the path of a running program changes when an upgrade replaces its file.
    program: PathBuf,
    children: BTreeMap<NodeName, (NodeConfig, Child)>,
}

pub async fn run_machine(arguments: &MachineArguments) -> Result<()> {
    arguments.log_options.initialize_logging("machine");
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut hangup = signal(SignalKind::hangup())?;
    let mut nodes = select_nodes(arguments, &[])?;
    let host = arguments.host.as_deref().unwrap_or("this machine");
    ensure!(!nodes.is_empty(), "no node in {} has an address on {host}; check --host", arguments.config.display());
    let mut supervisor = Supervisor { arguments, program: std::env::current_exe()?, children: BTreeMap::new() };
    let stop_signal = loop {
        if let Err(error) = supervisor.reconcile(&nodes, Signal::TERM).await {
            tracing::error!("{error:#}");
        }
        tokio::select! {
            () = tokio::time::sleep(RESTART_INTERVAL) => {}
            _ = hangup.recv() => match select_nodes(arguments, &nodes) {
                Ok(new_nodes) => nodes = new_nodes,
                Err(error) => tracing::error!("the running nodes are unchanged: {error:#}"),
            },
            _ = terminate.recv() => break Signal::TERM,
            _ = interrupt.recv() => break Signal::INT,
        }
    };
    supervisor.reconcile(&[], stop_signal).await
}

/// The hosts of `running_nodes` stay this machine's, since a bind also fails while the resolver or an interface is down.
fn select_nodes(arguments: &MachineArguments, running_nodes: &[NodeConfig]) -> Result<Vec<NodeConfig>> {
    let mut nodes = ClusterConfig::load(&arguments.config)?.nodes;
    nodes.retain(|node| match &arguments.host {
        Some(host) => node.get_host() == host,
        None => {
            running_nodes.iter().any(|running| running.get_host() == node.get_host())
                || TcpListener::bind((node.get_host(), 0)).is_ok()
        }
    });
    Ok(nodes)
}

impl Supervisor<'_> {
    /// Makes the running children equal to `nodes`.
    async fn reconcile(&mut self, nodes: &[NodeConfig], stop_signal: Signal) -> Result<()> {
        let mut removed_nodes = Vec::new();
        for (node, child) in self.children.values() {
            if nodes.iter().all(|other| other.name != node.name) {
                removed_nodes.push((node.role, Process::from_pid(child.id())?));
            }
        }
        stop_nodes(removed_nodes, stop_signal).await?;
        self.children.retain(|name, (_, child)| match child.try_wait() {
            Ok(Some(status)) if status.success() => {
                tracing::info!(node = %name, "stopped");
                false
            }
            Ok(Some(status)) => {
                tracing::warn!(node = %name, %status, "exited");
                false
            }
            _ => true,
        });
        for node in nodes {
            if !self.children.contains_key(&node.name) {
                let child = self.spawn_node(node).with_context(|| format!("cannot start {}", node.name))?;
                self.children.insert(node.name.clone(), (node.clone(), child));
            }
        }
        Ok(())
    }

    fn spawn_node(&self, node: &NodeConfig) -> std::io::Result<Child> {
        let mut command = Command::new(&self.program);
        command.args(["node", &node.name, "--exit-with-parent", "--config"]).arg(&self.arguments.config);
        spawn_in_new_session(command.arg(self.arguments.log_options.to_argument()))
    }
}
