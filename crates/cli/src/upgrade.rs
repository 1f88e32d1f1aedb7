//! `waterline upgrade`: the cluster version, and the record that raises it.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use waterline_protocol::log::{GetControlState, GetLogStatus};
use waterline_protocol::transport::Transport;
use waterline_protocol::{ClusterConfig, LogClient};
use waterline_types::process_name::get_node_name;
use waterline_types::versions::{ClusterVersion, VersionRange, get_supported_versions};
use waterline_types::{ControlState, NodeName, Record, TableId};

use crate::purge::{self, replace_former_keys};
use crate::status::StatusClient;
use crate::table::format_table;
use crate::target::Target;

#[derive(Subcommand)]
pub enum UpgradeCommand {
    /// Print the cluster version, and the versions that each node supports
    Status(Target),
    /// Raise the cluster version to this build's, if every node supports it. This cannot be undone. Also rewrites
    /// each table whose rows have the keys of a dropped primary key
    Finalize(Target),
}

pub async fn run_command(command: UpgradeCommand) -> Result<()> {
    let (UpgradeCommand::Status(target) | UpgradeCommand::Finalize(target)) = &command;
    let config = target.load_config()?;
    let log = LogClient::new(&config, &Transport::new(&config)?);
    let control = log.call_leader(&GetControlState).await?;
    let old_version = control.version;
    let new_version = ClusterVersion(get_supported_versions().max);
    let node_versions = fetch_node_versions(&config, &log, &control).await?;
    match command {
        UpgradeCommand::Status(_) => {
            let rows = node_versions.iter().map(|(name, versions)| {
                [name.to_string(), versions.map_or("unknown".to_owned(), |versions| versions.to_string())]
            });
            println!("The cluster has version {old_version}.\n\n{}", format_table(["NODE", "SUPPORTS"], rows));
        }
        UpgradeCommand::Finalize(_) if old_version >= new_version => {
            replace_all_former_keys(&config, &log, &control).await?;
            println!("The cluster already has version {old_version}, the highest that this command's build supports.");
        }
        UpgradeCommand::Finalize(_) => {
            let describe_failure = || format!("cannot raise the cluster version from {old_version} to {new_version}");
            check_node_versions(&node_versions, new_version).with_context(describe_failure)?;
            replace_all_former_keys(&config, &log, &control).await.with_context(describe_failure)?;
            // A node may have been rolled back during a long rewrite.
            let node_versions = fetch_node_versions(&config, &log, &control).await?;
            check_node_versions(&node_versions, new_version).with_context(describe_failure)?;
            log.submit(Record::RaiseClusterVersion(new_version)).await?;
            println!("Raised the cluster version from {old_version} to {new_version}.");
        }
    }
    Ok(())
}

/// The background purge cannot remove the values of a primary key that a build of format 1 to 3 has dropped.
async fn replace_all_former_keys(config: &ClusterConfig, log: &LogClient, control: &ControlState) -> Result<()> {
    let tables = control.tables.values().filter(|table| table.id >= TableId::FIRST_USER && !table.is_hidden);
    let ids: Vec<_> = tables.map(|table| table.id).collect();
    let result = replace_former_keys(config, log, control, &ids).await;
    result.context("the rows' keys may still hold the values of a dropped primary key; run the command again")
}

/// Lists the configured nodes and those that the log refers to, with `None` for one that does not answer.
async fn fetch_node_versions(
    config: &ClusterConfig,
    log: &LogClient,
    control: &ControlState,
) -> Result<Vec<(NodeName, Option<VersionRange>)>> {
    let reports = StatusClient::new(config)?.fetch_reports(&config.nodes).await;
    let versions = reports.into_iter().map(|report| report?.supported_versions);
    let mut unconfigured_names = BTreeSet::from_iter(log.call_leader(&GetLogStatus).await?.members);
    unconfigured_names.extend(control.layout.shards.iter().flat_map(|shard| shard.replicas.iter().cloned()));
    unconfigured_names.extend(control.layout.singletons.values().map(|(process, _)| process.node.clone()));
    // The session of an earlier run of this command lasts until its timeout.
    let sessions = control.sessions.values().filter(|session| session.client_name != purge::SESSION_NAME);
    unconfigured_names.extend(sessions.map(|session| get_node_name(&session.client_name).into()));
    unconfigured_names.retain(|name| config.get_node(name).is_none());
    let configured_nodes = config.nodes.iter().map(|node| node.name.clone()).zip(versions);
    Ok(configured_nodes.chain(unconfigured_names.into_iter().map(|name| (name, None))).collect())
}

fn check_node_versions(node_versions: &[(NodeName, Option<VersionRange>)], version: ClusterVersion) -> Result<()> {
    let causes = node_versions.iter().filter_map(|(name, versions)| match versions {
        Some(versions) => (!versions.contains(version.0)).then(|| format!("{name} supports {versions}")),
        None => Some(format!(
            "{name} does not report its version (start it, add it to this configuration, or remove it from the cluster)"
        )),
    });
    let causes: Vec<_> = causes.collect();
    ensure!(causes.is_empty(), "{}", causes.join("; "));
    Ok(())
}
