//! A compute node inside a command's process, whose catalog is that of a past position.
//!
//! It reads from the running cluster, but does not register there, so DDL neither reaches it nor waits for it.

use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use tokio::signal::unix::{SignalKind, signal};
use waterline_protocol::config::{get_default_disk_budget, get_default_memory_budget};
use waterline_protocol::{ClusterConfig, NodeConfig, NodeContext, Role};
use waterline_types::Lsn;

use crate::frontend::Frontend;
use crate::postgres::Instance;

const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Calls `operation` once the node accepts sessions, and then stops it and deletes its files.
pub async fn run_with_temporary_node(
    config: &ClusterConfig,
    catalog_lsn: Lsn,
    operation: impl AsyncFnOnce(&NodeConfig) -> Result<()>,
) -> Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let directory = tempfile::Builder::new().prefix("waterline-").tempdir()?;
    let context = NodeContext::new(Arc::new(config.clone()), build_node_config(config, directory.path())?);
    let mut instance = Instance::new(&context)?;
    instance.catalog_lsn = Some(catalog_lsn);
    let frontend = Frontend::start(&context, &instance)?;
    let gateway_failure = crate::start_gateway(&context, frontend, instance.bind_gateway_socket()?)?;
    let mut server = instance.start_server().await.context("cannot start PostgreSQL")?;
    let result = tokio::select! {
        result = async { wait_until_ready(&context).await?; operation(&context.node).await } => result,
        exit_status = server.supervise() => exit_status.and_then(|status| bail!("PostgreSQL exited with {status}")),
        result = gateway_failure => Err(anyhow!("the gateway ended with {result:?}")),
        _ = terminate.recv() => Err(anyhow!("received SIGTERM")),
        _ = interrupt.recv() => Err(anyhow!("received SIGINT")),
    };
    server.stop().await.and(result)
}

fn build_node_config(config: &ClusterConfig, data_directory: &Path) -> Result<NodeConfig> {
    // Functions may depend on the settings and libraries of the cluster's nodes. Their certificates need not exist here.
    let cluster_settings = config.iter_nodes(Role::Compute).take(1).flat_map(|node| &node.postgres_settings);
    let cluster_settings = cluster_settings.filter(|line| !line.trim_start().starts_with("ssl_")).cloned();
    Ok(NodeConfig {
        name: "temporary-compute".into(),
        role: Role::Compute,
        address: TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?.to_string(),
        listen_address: None,
        admin_address: String::new(),
        catalog_address: None,
        data_directory: data_directory.to_owned(),
        zone: String::new(),
        disk_budget: get_default_disk_budget(),
        memory_budget: get_default_memory_budget(),
        standby: false,
        injected_latency_ms: 0,
        aggregate_cache: None,
        postgres_settings: cluster_settings.chain(["log_min_messages = fatal".to_owned()]).collect(),
    })
}

/// The node reports a problem only after its requests to the cluster have been retried.
async fn wait_until_ready(context: &NodeContext) -> Result<()> {
    loop {
        let status = context.get_status();
        match status.problem {
            Some(problem) => bail!("{}: {problem}", context.node.name),
            None if status.is_ready => return Ok(()),
            None => tokio::time::sleep(READINESS_POLL_INTERVAL).await,
        }
    }
}
