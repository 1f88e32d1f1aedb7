//! The local object store: one bucket behind the S3 protocol, with atomic and durable conditional puts, and with
//! latency and faults that tests inject. The other roles reach it only as they would reach S3.
//!
//! It may have several nodes. Each key has one owner, which alone stores it, and to which the others forward its requests.

mod access;
mod body;
mod bucket;
mod checksums;
mod faults;
mod listing;
mod manifest_check;
mod membership;
mod multipart;
mod operations;
mod peers;
mod reserve;
mod server;
mod sessions;
mod storage;

use std::path::PathBuf;

use anyhow::Context;
use waterline_columnar::{ICEBERG_PREFIX, SYSTEM_TABLES_PREFIX, TABLES_PREFIX};
use waterline_protocol::NodeContext;
use waterline_protocol::config::TlsConfig;
use waterline_protocol::transport::StreamListener;

pub use faults::{FaultAction, FaultRule, Faults, Latency};
pub use peers::{StoreNode, Topology};
pub use server::Server;

#[derive(Clone)]
pub struct AccessKey {
    pub id: String,
    pub secret: String,
}

/// A key that can only get objects whose names start with an allowed prefix and not with the denied one.
#[derive(Clone)]
pub struct RestrictedKey {
    pub key: AccessKey,
    pub allowed_prefixes: Vec<String>,
    pub denied_prefix: String,
}

#[derive(Clone)]
pub struct ServerOptions {
    pub data_directory: PathBuf,
    pub bucket: String,
    pub read_write_key: AccessKey,
    pub read_only_key: AccessKey,
    pub restricted_key: Option<RestrictedKey>,
    /// Added to every request; see [`Latency::with_default_tail`].
    pub latency_ms: u64,
    pub topology: Topology,
}

/// Serves the bucket of the cluster's configuration.
pub fn run(context: NodeContext) -> anyhow::Result<()> {
    let store = &context.config.object_store;
    let convert_key = |key: &waterline_protocol::config::AccessKey| AccessKey {
        id: key.access_key_id.clone(),
        secret: key.secret_access_key.0.clone(),
    };
    let to_absolute =
        |prefix: &str| format!("{}/{prefix}/", store.prefix.trim_matches('/')).trim_start_matches('/').to_owned();
    let restricted_key = context.config.analytics.engine_key.as_ref().map(|key| RestrictedKey {
        key: convert_key(key),
        allowed_prefixes: [TABLES_PREFIX, ICEBERG_PREFIX].map(to_absolute).into(),
        denied_prefix: to_absolute(SYSTEM_TABLES_PREFIX),
    });
    let (read_write_key, read_only_key) =
        store.read_write.get_key().zip(store.read_only.as_ref()).expect("a valid configuration has both access keys");
    let tls = context.config.get_store_node_tls();
    let server = Server::open(ServerOptions {
        data_directory: context.node.data_directory.clone(),
        bucket: store.bucket.clone(),
        read_write_key: convert_key(read_write_key),
        read_only_key: convert_key(read_only_key),
        restricted_key,
        latency_ms: context.node.injected_latency_ms,
        topology: build_topology(&context, tls)?,
    })?;
    tokio::runtime::Runtime::new()?.block_on(async {
        server.bucket.storage.add_missing_digests().await?;
        let listener = StreamListener::bind(context.node.get_listen_address(), tls, "http/1.1").await?;
        let serving_task = tokio::spawn(server.clone().serve_streams(listener));
        let report_wait = |reason| {
            context.status.lock().problem = Some(format!("a new disk waits for all nodes of the store: {reason}"))
        };
        server.join_store(report_wait).await?;
        context.status.lock().problem = None;
        context.status.lock().is_ready = true;
        Ok(serving_task.await?)
    })
}

fn build_topology(context: &NodeContext, tls: Option<&TlsConfig>) -> anyhow::Result<Topology> {
    let scheme = if tls.is_some() { "https" } else { "http" };
    let nodes = context.config.list_store_nodes();
    let read_certificates = |tls: &TlsConfig| {
        std::fs::read(&tls.ca_certificate).with_context(|| format!("cannot read {}", tls.ca_certificate.display()))
    };
    Ok(Topology {
        own_index: nodes.iter().position(|node| node.name == context.node.name).expect("the node has this role"),
        nodes: nodes
            .iter()
            .map(|node| StoreNode { name: node.name.to_string(), url: format!("{scheme}://{}", node.address) })
            .collect(),
        ca_certificates: tls.map(read_certificates).transpose()?.unwrap_or_default(),
    })
}
