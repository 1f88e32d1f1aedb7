//! What a role receives when its process starts, and the status that it reports.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use waterline_types::{Lsn, NodeName, ProcessId};

use crate::{ClusterConfig, NodeConfig, Role};

impl ClusterConfig {
    /// Returns the members of a new or restored log.
    pub fn iter_initial_log_members(&self) -> impl Iterator<Item = &NodeConfig> {
        self.iter_nodes(Role::Log).filter(|node| !node.standby)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node has caught up and serves requests, or stands by.
    pub is_ready: bool,
    /// The node is the log leader, or the active transcoder or metadata service.
    pub is_leader: bool,
    /// What is wrong and what the operator can do about it.
    pub problem: Option<String>,
    /// Set while the log does not serve the node. [`NodeContext::get_status`] merges it into the fields above.
    #[serde(skip)]
    pub log_problem: Option<String>,
    /// Likewise, while a compute node cannot reach a lock owner that the others reach. It then refuses new sessions.
    #[serde(skip)]
    pub link_problem: Option<String>,
    /// `metadata` only: why the catalog cannot read for engines. It is merged into `problem` too.
    #[serde(skip)]
    pub credential_problem: Option<String>,
    #[serde(skip)]
    pub lacks_object_store: bool,
    /// The node is ready for the other nodes, but fails its clients' requests, so load balancers should avoid it.
    #[serde(default)]
    pub refuses_clients: bool,
    /// `compute` only: the other compute nodes to which it cannot connect, with the cause. They may be stopped.
    #[serde(default)]
    pub unreachable_peers: BTreeMap<NodeName, String>,
    /// What limits the cluster's rate at this node, while something does.
    pub bottleneck: Option<String>,
    /// The log leader only: a sentence for each running node that a client finds slow or cannot reach.
    #[serde(default)]
    pub degraded_links: Vec<String>,
    pub disk_used_bytes: u64,
    /// `metadata` only: the watermark that a client gets if it attaches to the catalog now.
    pub served_lsn: Option<Lsn>,
    /// `metadata` only: an upper bound on the age of the oldest commit above `served_lsn`.
    pub analytics_lag_seconds: Option<f64>,
}

#[derive(Clone, Debug)]
pub struct NodeContext {
    pub config: Arc<ClusterConfig>,
    /// The file that `config` was read from. Log nodes watch it for added and removed nodes.
    pub config_path: Option<std::path::PathBuf>,
    pub node: NodeConfig,
    pub process: ProcessId,
    pub status: Arc<Mutex<NodeStatus>>,
}

impl NodeContext {
    pub fn new(config: Arc<ClusterConfig>, node: NodeConfig) -> Self {
        let process = ProcessId { node: node.name.clone(), incarnation: rand::random() };
        Self { config, config_path: None, node, process, status: Arc::default() }
    }

    pub fn get_status(&self) -> NodeStatus {
        let mut status = self.status.lock().clone();
        status.is_ready &= status.log_problem.is_none() && status.link_problem.is_none();
        status.refuses_clients |= status.credential_problem.is_some();
        let problems =
            [status.problem, status.log_problem.take(), status.link_problem.take(), status.credential_problem.take()];
        status.problem = problems.into_iter().flatten().next();
        status
    }

    pub fn set_problem(&self, problem: Option<String>) {
        self.status.lock().problem = problem;
    }

    /// Returns the file's current content, which lists the current nodes, or `config` while the file is invalid.
    pub fn reload_config(&self) -> Arc<ClusterConfig> {
        let config = self.config_path.as_deref().and_then(|path| ClusterConfig::load(path).ok());
        Arc::new(config.unwrap_or_else(|| self.config.with_current(ClusterConfig::clone)))
    }
}
