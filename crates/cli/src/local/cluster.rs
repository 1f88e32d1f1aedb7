//! The files and processes of a local cluster.
//!
//! `cluster.toml` is the configuration, `NODE/` a node's data, `logs/NODE.log` its log and `run/NODE.pid` its
//! process. If `overrides/NODE.toml` exists, that node reads it instead of `cluster.toml`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use tokio::time::Instant;
use waterline_columnar::BRANCHES_PREFIX;
use waterline_protocol::{ClusterConfig, NodeConfig};

use crate::private_directory::create_private_directory;
use crate::process::{Process, spawn_in_new_session, stop_nodes};
use crate::status::StatusClient;

const POLL_INTERVAL: Duration = Duration::from_millis(25);
const FULL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const LOG_TAIL_LINE_COUNT: usize = 15;

pub struct LocalCluster {
    pub directory: PathBuf,
}

impl LocalCluster {
    pub fn new(directory: &Path) -> Result<Self> {
        Ok(Self { directory: std::path::absolute(directory)? })
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.directory.join("cluster.toml")
    }

    fn get_log_path(&self, node_name: &str) -> PathBuf {
        self.directory.join(format!("logs/{node_name}.log"))
    }

    fn get_pid_path(&self, node_name: &str) -> PathBuf {
        self.directory.join(format!("run/{node_name}.pid"))
    }

    pub fn load_config(&self) -> Result<ClusterConfig> {
        let path = self.get_config_path();
        ensure!(path.exists(), "{} has no cluster; create one with `waterline local start`", self.directory.display());
        ClusterConfig::load(&path)
    }

    /// Returns the local branches at all levels, each before its parent.
    pub fn list_branch_clusters(&self) -> Vec<Self> {
        let entries = self.directory.join(BRANCHES_PREFIX).read_dir().into_iter().flatten().flatten();
        let branches = entries.map(|entry| Self { directory: entry.path() });
        let branches = branches.filter(|branch| branch.get_config_path().exists());
        branches.flat_map(|branch| branch.list_branch_clusters().into_iter().chain([branch])).collect()
    }

    pub fn find_process(&self, node_name: &str) -> Option<Process> {
        let process: Process = serde_json::from_slice(&fs::read(self.get_pid_path(node_name)).ok()?).ok()?;
        process.is_alive().then_some(process)
    }

    /// Starts the node's process unless it is alive.
    pub fn spawn_node(&self, node_name: &str) -> Result<()> {
        fs::create_dir_all(self.directory.join("run"))?;
        // PostgreSQL logs the text of failed statements.
        create_private_directory(&self.directory.join("logs"))?;
        // Concurrent commands must not both find the node stopped.
        let directory_lock = File::open(self.directory.join("run"))?;
        directory_lock.lock()?;
        if self.find_process(node_name).is_some() {
            return Ok(());
        }
        let log_file = File::options().create(true).append(true).open(self.get_log_path(node_name))?;
        let override_path = self.directory.join(format!("overrides/{node_name}.toml"));
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(["node", node_name, "--config"])
            .arg(if override_path.exists() { override_path } else { self.get_config_path() })
            .current_dir(&self.directory)
            .stdin(Stdio::null())
            .stdout(log_file.try_clone()?)
            .stderr(log_file);
        let child = spawn_in_new_session(&mut command).with_context(|| format!("cannot start {node_name}"))?;
        Ok(fs::write(self.get_pid_path(node_name), serde_json::to_vec(&Process::from_pid(child.id())?)?)?)
    }

    pub async fn stop_nodes(&self, nodes: &[NodeConfig]) -> Result<()> {
        let processes = nodes.iter().filter_map(|node| Some((node.role, self.find_process(&node.name)?)));
        stop_nodes(processes.collect(), Signal::INT).await
    }

    pub async fn wait_until_ready(
        &self,
        config: &ClusterConfig,
        nodes: &[NodeConfig],
        timeout: Duration,
    ) -> Result<()> {
        let client = StatusClient::new(config)?;
        let deadline = Instant::now() + timeout;
        loop {
            let pending_nodes = self.list_pending_nodes(&client, nodes).await?;
            let Some(&(first_node, _)) = pending_nodes.first() else { return Ok(()) };
            let describe_node = |(node, problem): &(&NodeConfig, String)| format!("{} ({problem})", node.name);
            ensure!(
                Instant::now() < deadline,
                "not ready after {timeout:?}: {}. The logs are in {}",
                pending_nodes.iter().map(describe_node).collect::<Vec<_>>().join(", "),
                self.directory.join("logs").display()
            );
            // Polling every node would take as much CPU time as their start.
            let next_check_time = deadline.min(Instant::now() + FULL_CHECK_INTERVAL);
            while Instant::now() < next_check_time {
                tokio::time::sleep(POLL_INTERVAL).await;
                if self.list_pending_nodes(&client, std::slice::from_ref(first_node)).await?.is_empty() {
                    break;
                }
            }
        }
    }

    /// Returns the `nodes` that are not ready, each with its problem. Fails if one has exited.
    async fn list_pending_nodes<'a>(
        &self,
        client: &StatusClient,
        nodes: &'a [NodeConfig],
    ) -> Result<Vec<(&'a NodeConfig, String)>> {
        let mut pending_nodes = Vec::new();
        for (node, report) in nodes.iter().zip(client.fetch_reports(nodes).await) {
            let Some(process) = self.find_process(&node.name) else {
                bail!("{} exited. {}", node.name, self.read_log_tail(&node.name));
            };
            // Another cluster's node may answer on this port.
            let report = report.filter(|report| report.pid == process.pid as u32);
            let status = report.map(|report| report.status).unwrap_or_default();
            if !status.is_ready {
                pending_nodes.push((node, status.problem.unwrap_or("starting".into())));
            }
        }
        Ok(pending_nodes)
    }

    fn read_log_tail(&self, node_name: &str) -> String {
        let path = self.get_log_path(node_name);
        let text = String::from_utf8_lossy(&fs::read(&path).unwrap_or_default()).into_owned();
        let lines: Vec<_> = text.lines().collect();
        format!(
            "{} ends with:\n{}",
            path.display(),
            lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
        )
    }
}
