//! Turns the state of a cluster into sentences that say what is wrong and what to do.

use bytesize::ByteSize;
use time::OffsetDateTime;
use waterline_protocol::config::Settings;
use waterline_protocol::{ClusterConfig, Role};

use super::{CERTIFICATE_EXPIRY_METRIC, CONFIG_INVALID_METRIC, ClusterStatus, NodeState, NodeSummary};

/// For log nodes only, since page servers fill their budgets with cached rows.
const DISK_WARNING_PERCENT: u64 = 50;
const CERTIFICATE_WARNING_DAYS: i64 = 30;

pub fn list_problems(status: &ClusterStatus, settings: &Settings) -> Vec<String> {
    let mut problems = Vec::from_iter(describe_log_problem(status));
    let mut roles: Vec<_> = status.nodes.iter().map(|node| node.role).collect();
    roles.sort();
    roles.dedup();
    for role in roles {
        if !status.nodes.iter().any(|node| node.role == role && node.is_running()) {
            problems.extend(describe_outage(role).map(|effect| format!("No {role} node is running, so {effect}.")));
        }
    }
    problems.extend(describe_partial_store_outage(status));
    problems.extend(describe_object_store_problem(status));
    let limit_seconds = settings.max_staleness_seconds;
    if let Some(lag_seconds) = status.analytics_lag_seconds.filter(|&lag| lag > limit_seconds as f64 / 2.0) {
        problems.push(format!(
            "Analytics lag is {lag_seconds:.0} s, and the catalog refuses requests above {limit_seconds} s. \
             Check the transcoder, the metadata service and the object store."
        ));
    } else {
        problems.extend(status.nodes.iter().filter_map(|node| describe_stale_catalog(node, limit_seconds)));
    }
    problems.extend(status.nodes.iter().filter_map(describe_node_problem));
    problems.extend(list_unreachable_peers(status));
    problems.extend(describe_invalidated_slots(status));
    problems.extend(describe_certificate_expiry(status));
    problems.extend(describe_invalid_config(status));
    problems
}

pub(super) fn describe_unconfigured_member(config: &ClusterConfig, name: &str) -> Option<String> {
    config.iter_nodes(Role::Log).all(|node| &*node.name != name).then(|| {
        format!(
            "{name} is a member of the log but not in the configuration, so it counts as a failed node. Run \
             `waterline log remove {name}`, or configure and start it."
        )
    })
}

pub(super) fn list_bottlenecks(node: &NodeSummary) -> impl Iterator<Item = String> {
    let own_limit = node.status.bottleneck.as_ref().map(|cause| format!("{} limits the rate: {cause}.", node.name));
    node.status.degraded_links.iter().cloned().chain(own_limit)
}

fn describe_partial_store_outage(status: &ClusterStatus) -> Option<String> {
    let store_nodes = || status.nodes.iter().filter(|node| node.role == Role::ObjectStore);
    let (running_count, node_count) = (store_nodes().filter(|node| node.is_running()).count(), store_nodes().count());
    (1..node_count).contains(&running_count).then(|| {
        format!(
            "Only {running_count} of {node_count} object-store nodes are running, and each holds a share of the objects, \
             so some cold reads fail and tiering is paused."
        )
    })
}

fn describe_object_store_problem(status: &ClusterStatus) -> Option<String> {
    let nodes: Vec<_> = status.nodes.iter().filter(|node| node.lacks_object_store()).collect();
    let names: Vec<_> = nodes.iter().map(|node| &*node.name).collect();
    let pauses_tiering = nodes.iter().any(|node| node.leader);
    (!nodes.is_empty()).then(|| {
        format!(
            "The object store does not serve {}, so cold reads fail there{}. Check the service, the network and the \
             credentials.",
            names.join(", "),
            if pauses_tiering { " and tiering is paused" } else { "" }
        )
    })
}

fn describe_stale_catalog(node: &NodeSummary, limit_seconds: u64) -> Option<String> {
    let lag_seconds = node.status.analytics_lag_seconds.filter(|&lag| lag >= limit_seconds as f64)?;
    Some(format!(
        "The catalog of {} lags by {lag_seconds:.0} s, so it refuses requests. Check its links to the log and the \
         object store.",
        node.name
    ))
}

/// A peer that does not run has a problem of its own.
fn list_unreachable_peers(status: &ClusterStatus) -> impl Iterator<Item = String> {
    let running_nodes = || status.nodes.iter().filter(|node| node.is_running());
    running_nodes().flat_map(move |node| {
        running_nodes().filter_map(|peer| {
            let (name, peer_name, cause) = (&node.name, &peer.name, node.status.unreachable_peers.get(&peer.name)?);
            Some(format!(
                "{name} cannot connect to {peer_name} ({cause}), so DDL on {name} is slow and fails the open \
                 transactions of {peer_name}. Check that link and the certificate of {peer_name}."
            ))
        })
    })
}

fn describe_invalidated_slots(status: &ClusterStatus) -> Option<String> {
    let leader = status.nodes.iter().find(|node| node.role == Role::Log && node.leader)?;
    let slot_count = leader.metrics.get("waterline_log_invalidated_slots").filter(|&&count| count > 0.0)?;
    Some(format!(
        "{slot_count} of the slots in pg_replication_slots are invalidated, so their consumers get no changes. Drop \
         each one, and let its consumer copy the tables again."
    ))
}

fn describe_invalid_config(status: &ClusterStatus) -> Option<String> {
    let node = status.nodes.iter().find(|node| node.metrics.get(CONFIG_INVALID_METRIC) == Some(&1.0))?;
    Some(format!(
        "{} cannot reload its configuration file or certificate, so its previous secrets, tokens and certificate stay in \
         effect. Its log names the cause.",
        node.name
    ))
}

fn describe_certificate_expiry(status: &ClusterStatus) -> Option<String> {
    let expiry_times =
        status.nodes.iter().filter_map(|node| Some((*node.metrics.get(CERTIFICATE_EXPIRY_METRIC)? as i64, &node.name)));
    let (expiry_time, name) = expiry_times.min()?;
    let day_count = (OffsetDateTime::from_unix_timestamp(expiry_time).ok()? - OffsetDateTime::now_utc()).whole_days();
    (day_count < CERTIFICATE_WARNING_DAYS).then(|| {
        format!(
            "The certificate of {name}, or its authority, expires in {day_count} days. Run `waterline config \
             certificates` and copy the new files. After a change of the authority, restart the machines one at a time."
        )
    })
}

fn describe_log_problem(status: &ClusterStatus) -> Option<String> {
    let log_nodes = || status.nodes.iter().filter(|node| node.role == Role::Log);
    let answering_count = log_nodes().filter(|node| node.is_running() || node.state == NodeState::Starting).count();
    // The leader of a fenced cluster gives no position, and reports why.
    let has_explanation = log_nodes().any(|node| node.leader && node.problem.is_some());
    (status.commit_lsn.is_none() && !has_explanation).then(|| {
        format!(
            "The log has no leader, so transactions wait. {answering_count} of {} log nodes answer; \
             start the others and check the network between them.",
            log_nodes().count()
        )
    })
}

fn describe_outage(role: Role) -> Option<&'static str> {
    Some(match role {
        Role::Log => return None,
        Role::ObjectStore => "cold reads fail and tiering is paused",
        Role::Metadata => "the catalog is unavailable and tiering is paused",
        Role::Transcoder => "tiering is paused, and writes will be refused when the disk budgets are used",
        Role::Compactor => "small files accumulate and scans become slower",
        Role::Pageserver => "transactions cannot read or lock rows",
        Role::Query => "Flight SQL is unavailable",
        Role::Compute => "PostgreSQL is unavailable",
    })
}

fn describe_node_problem(node: &NodeSummary) -> Option<String> {
    let name = &node.name;
    let disk_used_bytes = node.disk_used_bytes.unwrap_or(0);
    let is_disk_low = disk_used_bytes / DISK_WARNING_PERCENT > node.disk_budget_bytes / 100;
    Some(match (node.state, &node.problem) {
        (_, Some(problem)) => format!("{name}: {problem}"),
        (NodeState::Stopped, _) => format!("{name} is stopped. Start it with `waterline local restart`."),
        (NodeState::Paused, _) => format!("{name} is paused. Resume it with `waterline local resume`."),
        (NodeState::Unreachable, _) => format!(
            "{name} does not answer ({}). Check its process, machine and network.",
            node.connection_error.as_deref().unwrap_or_default()
        ),
        (NodeState::Starting, _) => format!("{name} is catching up and serves no requests yet."),
        (NodeState::Running, _) if is_disk_low && node.role == Role::Log => format!(
            "{name} uses {} of its {} disk budget. Check that tiering keeps up, or raise disk_budget.",
            ByteSize(disk_used_bytes),
            ByteSize(node.disk_budget_bytes)
        ),
        (NodeState::Running, _) => return None,
    })
}
