//! The log nodes' processes, and their CPU time.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use waterline_protocol::config::Secret;
use waterline_protocol::{ClusterConfig, NodeContext};

pub const LOG_NODE_COUNT: usize = 3;
const CONFIG_NAME: &str = "cluster.toml";
/// What a node chooses by itself if its address is not a loopback address.
const REMOTE_SETTINGS: [(&str, &str); 3] =
    [("request_batching", "'always'"), ("log_threads", "4"), ("lock_free_commits", "true")];

pub struct LogNodes {
    /// The log nodes come first.
    pub config: Arc<ClusterConfig>,
    processes: Vec<Child>,
    directory: TempDir,
}

/// Each thread's name and nanoseconds, by its id.
pub struct CpuUsage(BTreeMap<String, (String, u64)>);

impl LogNodes {
    pub fn start(parent_directory: &Path, base_port: u16, settings: &[String]) -> Result<Self> {
        let directory = tempfile::tempdir_in(parent_directory)?;
        let config_path = directory.path().join(CONFIG_NAME);
        std::fs::write(&config_path, format_config(base_port, settings)?)?;
        let config = Arc::new(ClusterConfig::load(&config_path)?);
        let mut nodes = Self { config, processes: Vec::new(), directory };
        for index in 0..LOG_NODE_COUNT {
            nodes.processes.push(nodes.spawn_node(index)?);
        }
        Ok(nodes)
    }

    fn spawn_node(&self, index: usize) -> Result<Child> {
        let mut command = Command::new(std::env::current_exe()?);
        Ok(command.arg("--directory").arg(self.directory.path()).arg(format!("--node=log-{index}")).spawn()?)
    }

    pub fn send_signal(&self, index: usize, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.processes[index]), signal)?)
    }

    /// The node's process must have been killed.
    pub fn restart_node(&mut self, index: usize, deletes_data: bool) -> Result<()> {
        self.processes[index].wait()?;
        if deletes_data {
            std::fs::remove_dir_all(&self.config.nodes[index].data_directory)?;
        }
        self.processes[index] = self.spawn_node(index)?;
        Ok(())
    }

    pub fn read_cpu_usages(&self) -> Result<Vec<CpuUsage>> {
        self.processes.iter().map(|process| CpuUsage::read_process(process.id())).collect()
    }
}

impl Drop for LogNodes {
    fn drop(&mut self) {
        for process in &mut self.processes {
            process.kill().and_then(|()| process.wait()).expect("the child can be ended");
        }
    }
}

impl CpuUsage {
    fn read_process(pid: u32) -> Result<Self> {
        let read_thread = |path: &Path| {
            let name = std::fs::read_to_string(path.join("comm")).ok()?;
            let nanoseconds = std::fs::read_to_string(path.join("schedstat")).ok()?.split(' ').next()?.parse().ok()?;
            Some((path.display().to_string(), (name.trim().to_owned(), nanoseconds)))
        };
        // A thread can exit while the directory is read.
        let entries = std::fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
        Ok(Self(entries.filter_map(|entry| read_thread(&entry.path())).collect()))
    }

    pub fn has_thread(&self, name: &str) -> bool {
        self.0.values().any(|thread| thread.0 == name)
    }

    /// Gives the microseconds for each commit: in all, and by thread name.
    pub fn format_since(&self, earlier: &Self, commit_count: f64) -> String {
        let mut groups = BTreeMap::<&str, f64>::new();
        for (id, (name, nanoseconds)) in &self.0 {
            let used_ns = nanoseconds - earlier.0.get(id).map_or(0, |thread| thread.1);
            *groups.entry(name).or_default() += used_ns as f64 / 1000.0 / commit_count;
        }
        let parts: Vec<_> = groups.iter().filter(|group| *group.1 >= 0.005).collect();
        let parts: Vec<_> = parts.iter().map(|(name, used_us)| format!("{name} {used_us:.2}")).collect();
        format!("{:.2} µs of CPU per commit ({})", groups.values().sum::<f64>(), parts.join(", "))
    }
}

pub fn run_node(directory: &Path, name: &str) -> Result<()> {
    let config = ClusterConfig::load(&directory.join(CONFIG_NAME))?;
    let node = config.require_node(name)?.clone();
    waterline_log::run(NodeContext::new(Arc::new(config), node))
}

fn format_config(base_port: u16, overrides: &[String]) -> Result<String> {
    let secret = Secret::generate().0;
    let key = format!("{{ access_key_id = 'writer', secret_access_key = '{secret}-writer' }}");
    let mut text = format!(
        "credentials = {{ cluster_secret = '{secret}', postgres_password = '{secret}1', analytics_token = '{secret}2' }}
         [object_store]\nendpoint = 'http://127.0.0.1:{}'\nregion = 'none'\nbucket = 'unused'
         read_write = {key}\nread_only = {}\n[settings]\n",
        // No node listens on this port of `log-0`.
        base_port + 2,
        key.replace("writer", "reader")
    );
    let mut settings = BTreeMap::from(REMOTE_SETTINGS);
    for line in overrides {
        let (name, value) = line.split_once('=').with_context(|| format!("--set is {line:?}; expected KEY=VALUE"))?;
        settings.insert(name.trim(), value);
    }
    text.extend(settings.iter().map(|(name, value)| format!("{name} = {value}\n")));
    let log_nodes = (0..LOG_NODE_COUNT).map(|index| (format!("log-{index}"), "log"));
    // A valid configuration has these roles too. They are not started.
    let other_nodes = ["pageserver", "transcoder", "metadata"].map(|role| (format!("{role}-0"), role));
    for ((name, role), port) in log_nodes.chain(other_nodes).zip((base_port..).step_by(3)) {
        text += &format!("[[node]]\nname = '{name}'\nrole = '{role}'\ndata_directory = '{name}'\n");
        text += &format!("address = '127.0.0.1:{port}'\nadmin_address = '127.0.0.1:{}'\n", port + 1);
        if role == "metadata" {
            text += &format!("catalog_address = '127.0.0.1:{}'\n", port + 2);
        }
    }
    Ok(text)
}
