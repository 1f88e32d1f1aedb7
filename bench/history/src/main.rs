//! Test equipment: an S3 proxy that computes the column files of a long order history on demand.
//!
//! It keeps no state, so every machine of a cluster can run its own. `docs/internals/computed-history.md` describes it.

mod generator;
mod history;
mod layout;
mod listing;
mod proxy;
mod series;
mod specification;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use axum::serve::ListenerExt;
use clap::Parser;
use waterline_protocol::{ClusterConfig, Role};

use crate::history::History;
use crate::proxy::Proxy;
use crate::specification::Specification;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const LISTEN_BACKLOG: u32 = 8192;

/// Serves a cluster's object_store.endpoint, which must be http://127.0.0.1:PORT, in front of the real store.
#[derive(Parser)]
struct Options {
    /// The cluster's configuration file.
    #[arg(long)]
    config: PathBuf,
    /// The real store, without TLS. Repeat it for several nodes [default: the cluster's object-store nodes]
    #[arg(long = "upstream", value_name = "HOST:PORT")]
    upstream_addresses: Vec<String>,
    /// Added to each read of a computed file [default: the injected_latency_ms of the object-store nodes]
    #[arg(long)]
    latency_ms: Option<u64>,
}

/// Waits until the bucket has a specification. The store may start later than this process.
async fn load_history(proxy: &Proxy) -> Result<()> {
    let specification = loop {
        match Specification::read(&*proxy.store).await {
            Ok(specification) => break specification?,
            Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
        }
    };
    let start_time = Instant::now();
    let history = tokio::task::spawn_blocking(|| History::build(specification)).await??;
    println!("built the layouts of {} files in {:.1?}", history.files.len(), start_time.elapsed());
    proxy.history.set(history).ok().context("the history was loaded twice")
}

#[tokio::main]
async fn main() -> Result<()> {
    let Options { config, mut upstream_addresses, latency_ms } = Options::parse();
    rustls::crypto::aws_lc_rs::default_provider().install_default().expect("no provider is installed before main");
    let config = ClusterConfig::load(&config)?;
    let endpoint = config.object_store.endpoint.clone();
    let address = endpoint.strip_prefix("http://").and_then(|address| address.trim_end_matches('/').parse().ok());
    let address = address.filter(|address: &SocketAddr| address.is_ipv4() && address.ip().is_loopback());
    let address =
        address.with_context(|| format!("object_store.endpoint is {endpoint}, expected http://127.0.0.1:PORT"))?;
    if upstream_addresses.is_empty() {
        upstream_addresses.extend(config.list_store_nodes().into_iter().map(|node| node.address.clone()));
    }
    ensure!(!upstream_addresses.is_empty(), "the cluster has no object-store node; pass --upstream");
    ensure!(!upstream_addresses.contains(&address.to_string()), "object_store.endpoint {endpoint} is the real store");
    let latency_ms = latency_ms.or(config.iter_nodes(Role::ObjectStore).map(|node| node.injected_latency_ms).max());
    let proxy: &'static Proxy = Box::leak(Box::new(Proxy::new(config, upstream_addresses, latency_ms.unwrap_or(0))?));

    let socket = tokio::net::TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).with_context(|| format!("cannot listen on {address}"))?;
    let listener = socket.listen(LISTEN_BACKLOG)?.tap_io(|stream| drop(stream.set_nodelay(true)));
    println!("listening on {address}");
    let router = axum::Router::new().fallback(|request| proxy.handle_request(request));
    tokio::try_join!(load_history(proxy), async { Ok(axum::serve(listener, router).await?) }).map(drop)
}
