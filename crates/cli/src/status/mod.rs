//! `waterline status`. Every source has a short timeout, so it answers while nodes are down.

mod client;
mod diagnosis;
mod text;

use anyhow::Result;
use clap::Args;
use futures::future::{join_all, select_ok};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use waterline_protocol::log::{GetReadPosition, LogRequest, ReadPosition};
use waterline_protocol::node::NodeStatus;
use waterline_protocol::transport::{Peer, Transport};
use waterline_protocol::{ClusterConfig, NodeConfig, Role};
use waterline_types::{Lsn, NodeName};

pub use self::client::{NodeReport, StatusClient};
pub use self::text::format_endpoints;
use crate::local::LocalCluster;
use crate::target::Target;

const DEFAULT_DATABASE: &str = "postgres";

#[derive(Args)]
pub struct StatusArguments {
    #[command(flatten)]
    target: Target,
    #[arg(long)]
    json: bool,
}

/// The state of a cluster. It holds no credentials.
#[derive(Serialize)]
pub struct ClusterStatus {
    /// `None` while the log has no leader.
    commit_lsn: Option<Lsn>,
    watermark_lsn: Option<Lsn>,
    analytics_lag_seconds: Option<f64>,
    /// What is wrong and what to do, most severe first.
    problems: Vec<String>,
    nodes: Vec<NodeSummary>,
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
    disk_used_bytes: u64,
    disk_budget_bytes: u64,
    #[serde(skip)]
    status: NodeStatus,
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

/// How clients connect, with credentials.
#[derive(Serialize)]
pub struct Endpoints {
    postgres_urls: Vec<String>,
    pub flight_sql_uris: Vec<String>,
    pub iceberg: Option<IcebergEndpoint>,
    status_page_url: Option<String>,
}

#[derive(Serialize)]
pub struct IcebergEndpoint {
    pub uri: String,
    warehouse: &'static str,
    token: String,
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
    let status = collect_status(&config, arguments.target.get_local_cluster()?.as_ref()).await?;
    let endpoints = list_endpoints(&config, |name| status.is_node_running(name));
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&JsonOutput { status, endpoints })?);
    } else {
        println!("{}\n{}", text::format_status(&status), format_endpoints(&endpoints));
    }
    Ok(())
}

/// `local_cluster` distinguishes stopped and paused nodes from unreachable ones.
pub async fn collect_status(config: &ClusterConfig, local_cluster: Option<&LocalCluster>) -> Result<ClusterStatus> {
    let (client, transport) = (StatusClient::new(config)?, Transport::new(config)?);
    let summaries = join_all(config.nodes.iter().map(|node| summarize_node(node, &client, local_cluster)));
    let (nodes, position) = tokio::join!(summaries, fetch_read_position(config, &transport));
    let is_tiered = position.is_some_and(|position| position.commit_lsn <= position.watermark_lsn);
    let reported_lags = nodes.iter().filter_map(|node| node.status.analytics_lag_seconds);
    let served_lsn = nodes.iter().filter_map(|node| node.status.served_lsn).max();
    let mut status = ClusterStatus {
        commit_lsn: position.map(|position| position.commit_lsn),
        watermark_lsn: position.map(|position| position.watermark_lsn).max(served_lsn),
        analytics_lag_seconds: if is_tiered { Some(0.0) } else { reported_lags.reduce(f64::min) },
        problems: Vec::new(),
        nodes,
    };
    status.problems = diagnosis::list_problems(&status, &config.settings);
    Ok(status)
}

/// Asks every log node once, in parallel, so that a paused node adds no delay.
async fn fetch_read_position(config: &ClusterConfig, transport: &Transport) -> Option<ReadPosition> {
    let calls = config.iter_nodes(Role::Log).map(|node| {
        let peer = Peer::<LogRequest>::new(transport, &node.address);
        Box::pin(async move { peer.call_with_timeout(&GetReadPosition, client::REQUEST_TIMEOUT).await })
    });
    select_ok(calls).await.ok().map(|(position, _)| position)
}

async fn summarize_node(node: &NodeConfig, client: &StatusClient, local_cluster: Option<&LocalCluster>) -> NodeSummary {
    let process = local_cluster.and_then(|cluster| cluster.find_process(&node.name));
    let (state, report) = match &process {
        None if local_cluster.is_some() => (NodeState::Stopped, None),
        Some(process) if process.is_paused() => (NodeState::Paused, None),
        _ => match client.fetch_report(node).await {
            Some(report) if report.status.is_ready => (NodeState::Running, Some(report)),
            Some(report) => (NodeState::Starting, Some(report)),
            None => (NodeState::Unreachable, None),
        },
    };
    let pid = process.map(|process| process.pid as u32).or(report.as_ref().map(|report| report.pid));
    let status = report.map(|report| report.status).unwrap_or_default();
    NodeSummary {
        name: node.name.clone(),
        role: node.role,
        state,
        pid,
        leader: status.is_leader,
        address: node.address.clone(),
        problem: status.problem.clone(),
        disk_used_bytes: status.disk_used_bytes,
        disk_budget_bytes: node.disk_budget.as_u64(),
        status,
    }
}

impl ClusterStatus {
    pub fn is_node_running(&self, name: &str) -> bool {
        self.nodes.iter().any(|node| &*node.name == name && node.is_running())
    }
}

impl NodeSummary {
    fn is_running(&self) -> bool {
        self.state == NodeState::Running
    }
}

/// Where one node of several is named, it is the first for which `is_running` holds.
pub fn list_endpoints(config: &ClusterConfig, is_running: impl Fn(&str) -> bool) -> Endpoints {
    let credentials = &config.credentials;
    let password = utf8_percent_encode(&credentials.postgres_password.0, NON_ALPHANUMERIC);
    let (http_scheme, flight_scheme) =
        (config.get_http_scheme(), if config.tls.is_some() { "grpc+tls" } else { "grpc" });
    let find_node = |role| config.iter_nodes(role).min_by_key(|node| !is_running(&node.name));
    Endpoints {
        postgres_urls: config
            .iter_nodes(Role::Compute)
            .map(|node| format!("postgresql://postgres:{password}@{}/{DEFAULT_DATABASE}", node.address))
            .collect(),
        flight_sql_uris: config
            .iter_nodes(Role::Query)
            .map(|node| format!("{flight_scheme}://{}", node.address))
            .collect(),
        iceberg: find_node(Role::Metadata).and_then(|node| node.catalog_address.as_ref()).map(|address| {
            IcebergEndpoint {
                uri: format!("{http_scheme}://{address}"),
                warehouse: DEFAULT_DATABASE,
                token: credentials.analytics_token.0.clone(),
            }
        }),
        status_page_url: find_node(Role::Log).map(|node| format!("{http_scheme}://{}/", node.admin_address)),
    }
}
