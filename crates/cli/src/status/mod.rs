//! `waterline status`. Every source has a short timeout, so it answers while nodes are down.

mod client;
mod diagnosis;
mod endpoints;
mod snapshots;
mod text;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use futures::future::{join_all, select_ok};
use serde::Serialize;
use waterline_protocol::log::{GetLogStatus, GetReadPosition, LogRequest, LogStatus, ReadPosition};
use waterline_protocol::node::NodeStatus;
use waterline_protocol::transport::{Peer, Transport};
use waterline_protocol::{ClusterConfig, NodeConfig, Role};
use waterline_types::{Lsn, NodeName};

pub use self::client::{NodeReport, StatusClient};
pub use self::endpoints::{
    CHANGED_PASSWORD_MESSAGE, Endpoints, format_endpoints, is_password_rejected, list_endpoints,
};
use self::snapshots::{SnapshotLease, list_snapshot_leases};
use crate::local::LocalCluster;
use crate::target::Target;

pub const CERTIFICATE_EXPIRY_METRIC: &str = "waterline_certificate_expiry_timestamp_seconds";
pub const CONFIG_INVALID_METRIC: &str = "waterline_config_invalid";
pub const DISK_BUDGET_METRIC: &str = "waterline_node_disk_budget_bytes";
pub const OBJECT_STORE_REACHABLE_METRIC: &str = "waterline_object_store_reachable";
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct StatusArguments {
    #[command(flatten)]
    target: Target,
    #[arg(long)]
    json: bool,
    /// Wait until the cluster is healthy, and exit with status 1 if it is not after this time
    #[arg(long = "wait", value_name = "SECONDS")]
    wait_seconds: Option<u64>,
}

/// The state of a cluster. It holds no credentials.
#[derive(Serialize)]
pub struct ClusterStatus {
    /// `None` while the log has no leader.
    commit_lsn: Option<Lsn>,
    watermark_lsn: Option<Lsn>,
    analytics_lag_seconds: Option<f64>,
    /// The transactions that the current log leader has acknowledged.
    commit_count: Option<f64>,
    commit_latency_seconds: Option<Percentiles>,
    tier_bytes: TierBytes,
    /// What is wrong and what to do, most severe first.
    problems: Vec<String>,
    /// What limits the rate of a cluster that works.
    bottlenecks: Vec<String>,
    /// The leases of transactions and scans, oldest first.
    snapshots: Vec<SnapshotLease>,
    nodes: Vec<NodeSummary>,
}

#[derive(Serialize)]
struct Percentiles {
    p50: f64,
    p99: f64,
}

/// A total is `None` while one of its nodes does not answer.
#[derive(Serialize)]
struct TierBytes {
    log: Option<u64>,
    row_pages: Option<u64>,
    column_files: Option<u64>,
}

#[derive(Serialize)]
struct NodeSummary {
    name: NodeName,
    role: Role,
    state: NodeState,
    pid: Option<u32>,
    leader: bool,
    address: String,
    problem: Option<String>,
    disk_used_bytes: Option<u64>,
    /// That of the running process, which may differ from the configuration file's.
    disk_budget_bytes: u64,
    #[serde(skip)]
    connection_error: Option<String>,
    #[serde(skip)]
    status: NodeStatus,
    #[serde(skip)]
    metrics: BTreeMap<String, f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
enum NodeState {
    Running,
    /// The process answers, but has not caught up.
    Starting,
    Paused,
    Stopped,
    Unreachable,
}

#[derive(Serialize)]
struct JsonOutput {
    #[serde(flatten)]
    status: ClusterStatus,
    #[serde(flatten)]
    endpoints: Endpoints,
}

pub async fn print_status(arguments: &StatusArguments) -> Result<()> {
    let config = arguments.target.load_config()?;
    let local_cluster = arguments.target.get_local_cluster()?;
    let (start_time, timeout) = (Instant::now(), Duration::from_secs(arguments.wait_seconds.unwrap_or(0)));
    let status = loop {
        let status = collect_status(&config, local_cluster.as_ref()).await?;
        if status.problems.is_empty() || start_time.elapsed() >= timeout {
            break status;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    let is_healthy = status.problems.is_empty();
    let endpoints = list_endpoints(&config, |name| status.rank_node(name));
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&JsonOutput { status, endpoints })?);
    } else {
        println!("{}\n{}", text::format_status(&status), format_endpoints(&config, &endpoints));
    }
    ensure!(is_healthy || arguments.wait_seconds.is_none(), "the cluster is not healthy after {timeout:?}");
    Ok(())
}

/// `local_cluster` distinguishes stopped and paused nodes from unreachable ones.
pub async fn collect_status(config: &ClusterConfig, local_cluster: Option<&LocalCluster>) -> Result<ClusterStatus> {
    let (client, transport) = (StatusClient::new(config)?, Transport::new(config)?);
    let summaries = join_all(config.nodes.iter().map(|node| summarize_node(node, &client, local_cluster)));
    let (nodes, leader_reply) = tokio::join!(summaries, fetch_read_position(config, &transport));
    let (position, log_status) = leader_reply.unzip();
    let snapshots = if position.is_some() { list_snapshot_leases(config, &transport).await } else { Vec::new() };
    let is_tiered = position.is_some_and(|position| position.commit_lsn <= position.watermark_lsn);
    let reported_lags = nodes.iter().filter_map(|node| node.status.analytics_lag_seconds);
    let served_lsn = nodes.iter().filter_map(|node| node.status.served_lsn).max();
    let iter_role = |role| nodes.iter().filter(move |node| node.role == role);
    let get_leader_metric = |role, name: &str| iter_role(role).find(|node| node.leader)?.metrics.get(name).copied();
    let get_latency =
        |rank| get_leader_metric(Role::Log, &format!("waterline_log_commit_seconds{{quantile=\"{rank}\"}}"));
    let mut status = ClusterStatus {
        commit_lsn: position.map(|position| position.commit_lsn),
        watermark_lsn: position.map(|position| position.watermark_lsn).max(served_lsn),
        analytics_lag_seconds: if is_tiered { Some(0.0) } else { reported_lags.reduce(f64::min) },
        commit_count: get_leader_metric(Role::Log, "waterline_log_commits_total"),
        commit_latency_seconds: get_latency(0.5).zip(get_latency(0.99)).map(|(p50, p99)| Percentiles { p50, p99 }),
        tier_bytes: TierBytes {
            log: iter_role(Role::Log).map(|node| node.disk_used_bytes).sum(),
            row_pages: iter_role(Role::Pageserver).map(|node| node.disk_used_bytes).sum(),
            column_files: get_leader_metric(Role::Metadata, "waterline_manifest_data_bytes").map(|bytes| bytes as u64),
        },
        snapshots,
        problems: Vec::new(),
        bottlenecks: nodes.iter().flat_map(diagnosis::list_bottlenecks).collect(),
        nodes,
    };
    status.problems = diagnosis::list_problems(&status, &config.settings);
    let members = log_status.iter().flat_map(|status| &status.members);
    status.problems.extend(members.clone().filter_map(|name| diagnosis::describe_unconfigured_member(config, name)));
    let is_running =
        |name: &str| status.nodes.iter().any(|node| &*node.name == name && node.state == NodeState::Running);
    let promoted_standbys = config
        .iter_nodes(Role::Log)
        .filter(|node| node.standby && is_running(&node.name) && members.clone().any(|name| *name == node.name));
    let problems = join_all(promoted_standbys.map(|node| describe_empty_member(node, &transport))).await;
    status.problems.extend(problems.into_iter().flatten());
    Ok(status)
}

/// A promoted standby that has lost its log takes itself for a standby again, and so reports no problem of its own.
async fn describe_empty_member(node: &NodeConfig, transport: &Transport) -> Option<String> {
    let peer = Peer::<LogRequest>::new(transport, &node.address);
    let own_status = peer.call_with_timeout(&GetLogStatus, client::REQUEST_TIMEOUT).await.ok()?;
    (!own_status.members.contains(&node.name)).then(|| {
        format!(
            "{} is a member of the log but has not copied it, so it counts as a failed node. Check that it reaches the leader.",
            node.name
        )
    })
}

/// Asks every log node once, in parallel, so that a paused node adds no delay. Also returns the leader's status.
async fn fetch_read_position(config: &ClusterConfig, transport: &Transport) -> Option<(ReadPosition, LogStatus)> {
    let calls = config.iter_nodes(Role::Log).map(|node| {
        let peer = Peer::<LogRequest>::new(transport, &node.address);
        Box::pin(async move {
            let position = peer.call_with_timeout(&GetReadPosition, client::REQUEST_TIMEOUT).await?;
            peer.call_with_timeout(&GetLogStatus, client::REQUEST_TIMEOUT).await.map(|status| (position, status))
        })
    });
    select_ok(calls).await.ok().map(|(reply, _)| reply)
}

async fn summarize_node(node: &NodeConfig, client: &StatusClient, local_cluster: Option<&LocalCluster>) -> NodeSummary {
    let process = local_cluster.and_then(|cluster| cluster.find_process(&node.name));
    let mut connection_error = None;
    let (state, report) = match &process {
        None if local_cluster.is_some() => (NodeState::Stopped, None),
        Some(process) if process.is_paused() => (NodeState::Paused, None),
        _ => match client.fetch_report(node).await {
            Ok(report) if report.status.is_ready => (NodeState::Running, Some(report)),
            Ok(report) => (NodeState::Starting, Some(report)),
            Err(error) => {
                connection_error = Some(error.root_cause().to_string());
                (NodeState::Unreachable, None)
            }
        },
    };
    let pid = process.map(|process| process.pid as u32).or(report.as_ref().map(|report| report.pid));
    let disk_used_bytes = report.as_ref().map(|report| report.status.disk_used_bytes);
    let (status, metrics) = report.map(|report| (report.status, report.metrics)).unwrap_or_default();
    NodeSummary {
        name: node.name.clone(),
        role: node.role,
        state,
        pid,
        leader: status.is_leader,
        address: node.address.clone(),
        problem: status.problem.clone(),
        disk_used_bytes,
        disk_budget_bytes: metrics.get(DISK_BUDGET_METRIC).map_or(node.disk_budget.as_u64(), |&bytes| bytes as u64),
        connection_error,
        status,
        metrics,
    }
}

impl ClusterStatus {
    /// Returns a key by which the nodes that are most likely to serve a client sort first.
    pub fn rank_node(&self, name: &str) -> impl Ord + use<> {
        let node = self.nodes.iter().find(|node| &*node.name == name && node.is_running());
        (
            node.is_none(),
            node.map(|node| (node.status.refuses_clients, node.lacks_object_store(), node.problem.is_some())),
        )
    }
}

impl NodeSummary {
    fn is_running(&self) -> bool {
        self.state == NodeState::Running
    }

    fn lacks_object_store(&self) -> bool {
        self.metrics.get(OBJECT_STORE_REACHABLE_METRIC) == Some(&0.0)
    }
}
