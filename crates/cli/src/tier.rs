//! `waterline tier`.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use clap::Args;
use futures::future::try_join_all;
use waterline_columnar::manifest::rpc::{FoldThrough, GetTieringState, MetadataRequest, TranscoderRequest};
use waterline_protocol::page::{Evict, PageRequest};
use waterline_protocol::singleton::SingletonClient;
use waterline_protocol::transport::{Peer, Transport};
use waterline_protocol::{ClusterConfig, LogClient, NodeConfig, Role};
use waterline_types::{ErrorKind, Lsn};

use crate::status::StatusClient;
use crate::target::Target;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct TierArguments {
    #[command(flatten)]
    target: Target,
    /// Also wait until no compaction is running or planned
    #[arg(long)]
    compact: bool,
    /// Also drop every cached row and column page
    #[arg(long)]
    evict: bool,
    #[arg(long, value_name = "SECONDS", default_value_t = 900)]
    timeout: u64,
}

pub async fn tier_commits(arguments: &TierArguments) -> Result<()> {
    let config = arguments.target.load_config()?;
    let timeout = Duration::from_secs(arguments.timeout);
    let transport = Transport::new(&config)?;
    let commit_lsn = LogClient::new(&config, &transport).get_read_position().await?.commit_lsn;
    let fold_and_serve = async {
        request_fold(&config, &transport, commit_lsn).await?;
        wait_for_catalog(&config, commit_lsn).await
    };
    let served_lsn = tokio::time::timeout(timeout, fold_and_serve).await.map_err(|_| {
        anyhow!("the catalog did not reach LSN {commit_lsn} within {timeout:?}; run `waterline status` for the cause")
    })??;
    if arguments.compact {
        tokio::time::timeout(timeout, wait_for_compactions(&config, &transport)).await.map_err(|_| {
            anyhow!("compactions are still pending after {timeout:?}; run `waterline status` for the cause")
        })??;
    }
    if arguments.evict {
        evict_caches(&config, &transport, served_lsn, timeout).await?;
    }
    println!("watermark_lsn {served_lsn}");
    Ok(())
}

/// Returns a published watermark that is at least `commit_lsn`.
pub async fn request_fold(config: &ClusterConfig, transport: &Transport, commit_lsn: Lsn) -> Result<Lsn> {
    let transcoder = SingletonClient::<TranscoderRequest>::new(config, transport, Role::Transcoder);
    let mut has_warned = false;
    loop {
        match transcoder.call_active(&FoldThrough(commit_lsn)).await {
            Err(error) if error.kind == ErrorKind::Unavailable => {
                if !std::mem::replace(&mut has_warned, true) {
                    eprintln!("waiting: {error}");
                }
            }
            result => return Ok(result?.lsn),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the lowest watermark that the reachable catalogs serve, once that is at least `commit_lsn`.
pub async fn wait_for_catalog(config: &ClusterConfig, commit_lsn: Lsn) -> Result<Lsn> {
    let client = StatusClient::new(config)?;
    loop {
        let reports = client.fetch_reports(config.iter_nodes(Role::Metadata)).await;
        let served_lsn = reports.iter().flatten().map(|report| report.status.served_lsn).min().flatten();
        if let Some(served_lsn) = served_lsn.filter(|&served_lsn| served_lsn >= commit_lsn) {
            return Ok(served_lsn);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn wait_for_compactions(config: &ClusterConfig, transport: &Transport) -> Result<()> {
    let metadata = SingletonClient::<MetadataRequest>::new(config, transport, Role::Metadata);
    loop {
        match metadata.call_active(&GetTieringState).await {
            Ok(state) if !state.has_pending_compaction => return Ok(()),
            Err(error) if error.kind != ErrorKind::Unavailable => return Err(error.into()),
            _ => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}

/// Runs `call` for every page server that answers, and warns of the others, which it returns. `operation` names it in messages.
pub async fn call_page_servers<'a>(
    config: &'a ClusterConfig,
    transport: &Transport,
    operation: &str,
    call: impl AsyncFn(Peer<PageRequest>) -> waterline_types::Result<()>,
) -> Result<Vec<&'a NodeConfig>> {
    let nodes: Vec<_> = config.iter_nodes(Role::Pageserver).collect();
    let reports = StatusClient::new(config)?.fetch_reports(nodes.iter().copied()).await;
    let calls = nodes.iter().zip(&reports).map(async |(node, report)| {
        if report.is_none() {
            eprintln!("warning: {} does not answer, so the {operation} skips its rows", node.name);
            return Ok(());
        }
        call(Peer::new(transport, &node.address))
            .await
            .with_context(|| format!("the {operation} failed on {}", node.name))
    });
    try_join_all(calls).await?;
    Ok(nodes.iter().zip(&reports).filter(|(_, report)| report.is_none()).map(|(node, _)| *node).collect())
}

async fn evict_caches(config: &ClusterConfig, transport: &Transport, lsn: Lsn, timeout: Duration) -> Result<()> {
    let evict_rows = async |peer: Peer<PageRequest>| peer.call_with_timeout(&Evict { lsn }, timeout).await;
    call_page_servers(config, transport, "eviction", evict_rows).await?;
    for node in config.iter_nodes(Role::Query) {
        if let Err(error) = waterline_query::client::drop_cached_pages(config, node).await {
            eprintln!("warning: the cached pages of {} were not dropped: {error:#}", node.name);
        }
    }
    Ok(())
}
