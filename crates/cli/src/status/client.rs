//! Fetches reports from the nodes' admin listeners.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use reqwest::StatusCode;
use serde::{Deserialize, Serialize};
use waterline_columnar::get_root_uri;
use waterline_protocol::log_client::list_bound_histories;
use waterline_protocol::node::NodeStatus;
use waterline_protocol::{ClusterConfig, NodeConfig, NodeContext};
use waterline_types::ProcessId;
use waterline_types::versions::{VersionRange, get_supported_versions};

pub const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);

/// The body of `GET /status`.
#[derive(Serialize, Deserialize)]
pub struct NodeReport {
    pub process: ProcessId,
    pub pid: u32,
    pub status: NodeStatus,
    /// The timelines whose records the process has used. It restarts if one is not that of the log.
    #[serde(default)]
    pub timelines: Vec<u64>,
    /// `None` for a build of format 1 to 3.
    pub supported_versions: Option<VersionRange>,
    /// The endpoint of the node's object store, and the URI of its bucket and prefix. `None` for a build of format 1 to 4.
    pub bucket_location: Option<(String, String)>,
    /// The node's metrics by name, labels included.
    pub metrics: BTreeMap<String, f64>,
}

impl NodeReport {
    /// `metrics_text` is in Prometheus's text format.
    pub fn new(context: &NodeContext, metrics_text: &str) -> Self {
        let samples = metrics_text.lines().filter(|line| !line.starts_with('#')).filter_map(|line| {
            let (name, value) = line.rsplit_once(' ')?;
            // JSON has no NaN or infinity.
            Some((name.to_owned(), value.parse::<f64>().ok().filter(|value| value.is_finite())?))
        });
        let (status, store) = (context.get_status(), &context.config.object_store);
        let timelines = list_bound_histories().iter().map(|history| history.timeline).collect();
        Self {
            process: context.process.clone(),
            pid: std::process::id(),
            status,
            timelines,
            supported_versions: Some(get_supported_versions()),
            bucket_location: Some((store.endpoint.clone(), get_root_uri(store))),
            metrics: samples.collect(),
        }
    }
}

pub struct StatusClient {
    http_client: reqwest::Client,
    scheme: &'static str,
    config: ClusterConfig,
}

impl StatusClient {
    pub fn new(config: &ClusterConfig) -> Result<Self> {
        let mut certificates = Vec::new();
        if let Some(tls) = &config.tls {
            let pem = std::fs::read(&tls.ca_certificate)
                .with_context(|| format!("cannot read {}", tls.ca_certificate.display()))?;
            certificates = reqwest::Certificate::from_pem_bundle(&pem)?;
        }
        let builder = reqwest::Client::builder().no_proxy().timeout(REQUEST_TIMEOUT).tls_certs_only(certificates);
        Ok(Self { http_client: builder.build()?, scheme: config.get_http_scheme(), config: config.clone() })
    }

    /// Returns one entry per node, `None` if the node does not answer.
    pub async fn fetch_reports(&self, nodes: impl IntoIterator<Item = &NodeConfig>) -> Vec<Option<NodeReport>> {
        join_all(nodes.into_iter().map(|node| async { self.fetch_report(node).await.ok() })).await
    }

    pub async fn fetch_report(&self, node: &NodeConfig) -> Result<NodeReport> {
        let request = self.http_client.get(format!("{}://{}/status", self.scheme, node.admin_address));
        let token = self.config.with_current(|config| config.credentials.cluster_secret.encode_token());
        let response = request.bearer_auth(token).send().await?;
        ensure!(response.status() != StatusCode::UNAUTHORIZED, "it has another credentials.cluster_secret");
        let report: NodeReport = response.json().await?;
        ensure!(report.process.node == node.name, "{} has its admin_address", report.process.node);
        Ok(report)
    }
}
