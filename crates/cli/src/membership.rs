//! `waterline log` and `waterline hand-over`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use futures::future::join_all;
use waterline_columnar::manifest::ManifestReader;
use waterline_columnar::manifest::registry::{MemberNames, load_registry};
use waterline_columnar::open_object_store;
use waterline_protocol::log::{
    AcceptDataLossRisk, COPYING_LOG_MESSAGE, ChangeMembership, DrainNode, GetControlState, GetLayout, GetLogStatus,
    LogRequest, LogStatus, get_timeline,
};
use waterline_protocol::transport::{Peer, Transport};
use waterline_protocol::{ClusterConfig, LogClient, NodeConfig, Role};
use waterline_types::control::UNCHECKED_TIMELINE_MESSAGE;
use waterline_types::{ErrorKind, Lsn, NodeName};

use crate::status::StatusClient;
use crate::table::format_table;
use crate::target::Target;

/// Above the 10 s after which the log moves a shard that is locked without a break.
pub const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(15);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const START_TIMEOUT: Duration = Duration::from_secs(20);
const COPY_STALL_TIMEOUT: Duration = Duration::from_secs(30);
const RESTART_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Subcommand)]
pub enum LogCommand {
    /// Show each log node's view of the log
    Members(Target),
    /// Show how many shards each page server holds and owns
    Shards(Target),
    /// Make a running log node a member. It must be in the configuration of every log node
    Add(NodeTarget),
    /// Remove a log node from the members. Stop it afterwards
    Remove(NodeTarget),
    /// Let the running log nodes elect a leader although they cannot prove that their disks are current
    AcceptDataLossRisk(Target),
}

#[derive(Args)]
pub struct NodeTarget {
    #[command(flatten)]
    target: Target,
    node: String,
}

pub async fn run_log_command(command: LogCommand) -> Result<()> {
    match command {
        LogCommand::Members(target) => print_members(&target.load_config()?).await,
        LogCommand::Shards(target) => print_shards(&target.load_config()?).await,
        LogCommand::Add(NodeTarget { target, node }) => {
            let config = target.load_config()?;
            ensure!(config.require_node(&node)?.role == Role::Log, "{node} does not have the role log");
            fetch_status(&config, &node).await.context("start the node before you add it")?;
            change_membership(&config, ChangeMembership::Add(node.into())).await
        }
        LogCommand::Remove(NodeTarget { target, node }) => {
            let config = target.load_config()?;
            let statuses = fetch_statuses(&config).await?;
            let mut members =
                statuses.iter().filter_map(|(_, _, status)| status.as_ref()).flat_map(|status| &status.members);
            ensure!(members.any(|member| **member == node), "no log node that answers lists {node} as a member");
            change_membership(&config, ChangeMembership::Remove(node.into())).await
        }
        LogCommand::AcceptDataLossRisk(target) => accept_data_loss_risk(&target.load_config()?).await,
    }
}

pub async fn run_hand_over(arguments: &NodeTarget) -> Result<()> {
    let config = arguments.target.load_config()?;
    let NodeConfig { name: node, role, .. } = config.require_node(&arguments.node)?;
    let log = LogClient::new(&config, &Transport::new(&config)?);
    let timeout = HAND_OVER_TIMEOUT.max(Duration::from_millis(config.settings.retry_timeout_ms));
    let result = log.call_leader_with_timeout(&DrainNode(node.clone()), timeout).await;
    result.with_context(|| format!("cannot hand over from {node}"))?;
    match role {
        Role::Compute => println!("{node} keeps its clients; stop it with SIGTERM, which lets their transactions end"),
        _ => println!("{node} can be stopped"),
    }
    Ok(())
}

async fn change_membership(config: &ClusterConfig, change: ChangeMembership) -> Result<()> {
    let log = LogClient::new(config, &Transport::new(config)?);
    let (mut copied_lsn, mut progress_time) = (Lsn::ZERO, Instant::now());
    while let Err(error) = log.call_leader(&change).await {
        // A node becomes a member only after it has copied the log, which may take any time.
        if let ChangeMembership::Add(name) = &change
            && error.kind == ErrorKind::Unavailable
        {
            let lsn = fetch_status(config, name).await?.committed_lsn;
            if lsn > copied_lsn && error.message.contains(COPYING_LOG_MESSAGE) {
                eprintln!("{name} has copied the log through LSN {lsn}");
                (copied_lsn, progress_time) = (lsn, Instant::now());
            }
            if progress_time.elapsed() < COPY_STALL_TIMEOUT {
                continue;
            }
        }
        return Err(error).context("cannot change the members");
    }
    // Until then the new member raises the majority without counting toward it.
    if let ChangeMembership::Add(name) = &change {
        eprintln!("waiting until {name} has copied the log");
        while !fetch_status(config, name).await?.is_confirmed {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    print_members(config).await
}

/// Allows for a node that is still starting.
async fn fetch_status(config: &ClusterConfig, name: &str) -> Result<LogStatus> {
    let peer = Peer::<LogRequest>::new(&Transport::new(config)?, &config.require_node(name)?.address);
    let deadline = Instant::now() + START_TIMEOUT;
    loop {
        match peer.call_with_timeout(&GetLogStatus, STATUS_TIMEOUT).await {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(POLL_INTERVAL).await,
            result => return result.with_context(|| format!("{name} does not answer")),
        }
    }
}

/// Returns each configured log node, with its status if it answers.
async fn fetch_statuses(config: &ClusterConfig) -> Result<Vec<(&NodeConfig, Peer<LogRequest>, Option<LogStatus>)>> {
    let transport = &Transport::new(config)?;
    let requests = config.iter_nodes(Role::Log).map(|node| async move {
        let peer = Peer::new(transport, &node.address);
        let status = peer.call_with_timeout(&GetLogStatus, STATUS_TIMEOUT).await.ok();
        (node, peer, status)
    });
    Ok(join_all(requests).await)
}

async fn print_members(config: &ClusterConfig) -> Result<()> {
    let statuses = fetch_statuses(config).await?;
    let rows = statuses.into_iter().map(|(node, _, status)| {
        let name = node.name.to_string();
        let Some(LogStatus { term, leader, is_confirmed, members, committed_lsn, truncated_lsn, .. }) = status else {
            return [&name, "unreachable", "", "", "", ""].map(String::from);
        };
        let state = match (members.contains(&node.name), leader.as_ref() == Some(&node.name), is_confirmed) {
            (false, _, _) => "non-member",
            (_, true, _) => "leader",
            (_, _, true) => "confirmed",
            _ => "unconfirmed",
        };
        [name, state.into(), term.to_string(), truncated_lsn.to_string(), committed_lsn.to_string(), members.join(",")]
    });
    println!("{}", format_table(["NODE", "STATE", "TERM", "TRUNCATED_LSN", "COMMITTED_LSN", "MEMBERS"], rows));
    Ok(())
}

async fn print_shards(config: &ClusterConfig) -> Result<()> {
    let layout = LogClient::new(config, &Transport::new(config)?).call_leader(&GetLayout).await?;
    let mut counts: BTreeMap<&str, (usize, usize)> = BTreeMap::new();
    for placement in &layout.shards {
        for name in &placement.replicas {
            let (replica_count, owned_count) = counts.entry(name).or_default();
            *replica_count += 1;
            *owned_count += usize::from(placement.owner.as_ref().is_some_and(|owner| owner.node == *name));
        }
    }
    let rows = counts
        .into_iter()
        .map(|(name, (replica_count, owned_count))| [name.into(), replica_count.to_string(), owned_count.to_string()]);
    println!("{}", format_table(["NODE", "REPLICAS", "OWNED"], rows));
    Ok(())
}

async fn accept_data_loss_risk(config: &ClusterConfig) -> Result<()> {
    let statuses = fetch_statuses(config).await?;
    let mut running: Vec<_> =
        statuses.iter().filter_map(|(node, peer, status)| Some((node, peer, status.as_ref()?))).collect();
    let leader = running.iter().find_map(|(_, _, status)| status.leader.as_deref());
    ensure!(leader.is_none(), "no override is needed: {} is the leader", leader.unwrap_or_default());
    let overridden_names = select_overridden_nodes(running.iter().map(|(node, _, status)| (&node.name, *status)))?;
    check_registered_majority(config, &running.iter().map(|(node, _, _)| &node.name).collect()).await?;
    running.retain(|(node, _, _)| overridden_names.contains(&node.name));
    // The clock covers a timeline that the running nodes' disks have lost.
    let timelines = running.iter().map(|(_, _, status)| get_timeline(status.term) + 1);
    // Nodes that have never had an election start a new log, which only the first timeline allows.
    let timeline = match running.iter().all(|(_, _, status)| status.term == 0) {
        true => 0,
        false => timelines.fold(UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(), u64::max),
    };
    let status_client = StatusClient::new(config)?;
    let nodes = config.nodes.iter().filter(|node| !matches!(node.role, Role::Log | Role::ObjectStore));
    let reports = status_client.fetch_reports(nodes.clone()).await;
    let restarting_nodes = nodes.zip(reports).filter_map(|(node, report)| report.and(Some(node))).collect();
    let mut is_accepted = false;
    for (node, peer, _) in running {
        let request = AcceptDataLossRisk { timeline };
        let mut result = peer.call_with_timeout(&request, STATUS_TIMEOUT).await;
        // A node closes its earlier connections when it learns the timeline from one that has already accepted.
        if result.as_ref().is_err_and(|error| error.is_retryable()) {
            result = peer.call_with_timeout(&request, STATUS_TIMEOUT).await;
        }
        match result {
            Ok(()) => {
                is_accepted = true;
                println!("{} now trusts its disk", node.name);
            }
            // The first overrides can be enough for an election.
            Err(error) => println!("{}: {error}", node.name),
        }
    }
    let log = LogClient::new(config, &Transport::new(config)?);
    if is_accepted {
        wait_for_timeline(&log, timeline).await?;
        wait_for_restarts(&status_client, restarting_nodes, timeline).await;
    }
    println!("the log continues above LSN {}", log.get_read_position().await?.lsn);
    Ok(())
}

/// Returns the members according to the running nodes with the newest log. Any other node may have missed changes of
/// the members, its own removal among them. Such a change has no LSN, so the newest logs can have several lists.
fn select_overridden_nodes<'a>(
    running: impl Iterator<Item = (&'a NodeName, &'a LogStatus)>,
) -> Result<BTreeSet<NodeName>> {
    let statuses: BTreeMap<_, _> = running.collect();
    let max_lsn = statuses.values().map(|status| status.committed_lsn).max();
    let newest_statuses = statuses.values().filter(|status| Some(status.committed_lsn) == max_lsn);
    let member_lists: Vec<_> = newest_statuses.map(|status| &status.members).collect();
    let count_running = |members: &[NodeName]| members.iter().filter(|name| statuses.contains_key(name)).count();
    let members = member_lists.iter().max_by_key(|members| 2 * count_running(members) > members.len());
    let members = members.context("no log node answers; start a majority first")?;
    ensure!(
        2 * count_running(members) > members.len(),
        "only {} of {} log nodes answer; start a majority of {} first, each with its own disk unless that is lost",
        count_running(members),
        members.len(),
        members.join(", ")
    );
    Ok(member_lists.into_iter().flatten().cloned().collect())
}

/// The running nodes may all have missed their replacement, so the bucket's member registry must confirm their majority.
/// Its memberships differ by one node, so a majority of either overlaps every majority of the other.
async fn check_registered_majority(config: &ClusterConfig, running_names: &BTreeSet<&NodeName>) -> Result<()> {
    let store = open_object_store(&config.object_store)?;
    let load_memberships = async {
        let head = ManifestReader::new(store.clone()).load_latest().await?;
        let Some(cluster) = &head.cluster else { return Ok(Vec::new()) };
        anyhow::Ok(load_registry(&*store, cluster.id).await?.unwrap_or_default().plan.memberships)
    };
    let memberships = load_memberships.await.context("the override needs the log's members from the object store")?;
    let count_running = |members: &MemberNames| members.iter().filter(|name| running_names.contains(name)).count();
    let Some(members) = memberships.first() else { return Ok(()) };
    ensure!(
        memberships.iter().any(|members| 2 * count_running(members) > members.len()),
        "only {} of the {} members that the object store records answer; start a majority of {} first, each with its own \
         disk unless that is lost",
        count_running(members),
        members.len(),
        Vec::from_iter(members.iter().cloned()).join(", ")
    );
    Ok(())
}

/// Waits until a metadata service has compared the bucket with `timeline`, and fails if the cluster stays fenced.
async fn wait_for_timeline(log: &LogClient, timeline: u64) -> Result<()> {
    let deadline = Instant::now() + RESTART_TIMEOUT;
    loop {
        let state = log.call_leader(&GetControlState).await?;
        let has_begun = state.cluster.as_ref().is_some_and(|cluster| cluster.get_history().timeline >= timeline);
        let is_checked = has_begun && state.fence_message.as_deref() != Some(UNCHECKED_TIMELINE_MESSAGE);
        if is_checked || Instant::now() >= deadline {
            return Ok(state.check_unfenced()?);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn wait_for_restarts(client: &StatusClient, mut nodes: Vec<&NodeConfig>, timeline: u64) {
    let deadline = Instant::now() + RESTART_TIMEOUT;
    while !nodes.is_empty() && Instant::now() < deadline {
        tokio::time::sleep(POLL_INTERVAL).await;
        let mut reports = client.fetch_reports(nodes.iter().copied()).await.into_iter();
        nodes.retain(|_| {
            !reports.next().flatten().is_some_and(|report| report.status.is_ready && report.timelines == [timeline])
        });
    }
    nodes.iter().for_each(|node| println!("{} is not ready yet; see `waterline status`", node.name));
}
