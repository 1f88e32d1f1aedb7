//! Sends each offloaded statement to the query server that has its partial aggregates, which all clients find by the same
//! rendezvous hash. A statement that has turned out not to be incremental goes to the one that runs the fewest of this client's.
//!
//! A server that fails to answer gets no further statement until a background probe succeeds. So only the statements that
//! are in progress wait for the timeouts.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use arrow_flight::Action;
use arrow_flight::flight_service_client::FlightServiceClient;
use parking_lot::Mutex;
use tokio::time::Instant;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};
use tonic::{Code, Response, Status, Streaming};
use waterline_protocol::offload::{
    INCREMENTAL_HEADER, NOT_ADMITTED_MESSAGE, OffloadReply, OffloadRequest, PROBE_ACTION, RUN_ACTION,
};
use waterline_protocol::transport::Transport;
use waterline_protocol::{ClusterConfig, NodeConfig, Role};
use waterline_types::{Result, error};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// For connecting, for the TLS handshake, and for the reply to a keep-alive.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_REMEMBERED_STATEMENT_COUNT: usize = 16 << 10;

/// Ignores digits, so that the runs of a report with `now()` have one hash.
fn hash_statement(request: &OffloadRequest) -> u64 {
    let text: Vec<_> = request.sql.bytes().filter(|byte| !byte.is_ascii_digit() && *byte != b'.').collect();
    xxh3_64_with_seed(&text, request.tables.iter().map(|table| u64::from(table.id.0)).min().unwrap_or(0))
}

/// Returns the gRPC endpoint of the query server `node`.
pub fn build_query_endpoint(config: &ClusterConfig, node: &NodeConfig) -> Result<Endpoint> {
    let convert_error = |cause| error!(InvalidInput, "invalid endpoint {} of {}: {cause}", node.address, node.name);
    let uri = format!("{}://{}", config.get_http_scheme(), node.address);
    let endpoint = Endpoint::from_shared(uri).map_err(convert_error)?;
    let Some(tls) = &config.tls else { return Ok(endpoint) };
    let authority = Certificate::from_pem(std::fs::read(&tls.ca_certificate)?);
    endpoint
        .tls_config(ClientTlsConfig::new().ca_certificate(authority).timeout(RESPONSE_TIMEOUT))
        .map_err(convert_error)
}

struct QueryServer {
    name: String,
    client: FlightServiceClient<Channel>,
    config: ClusterConfig,
    is_down: AtomicBool,
    /// Each running statement holds a clone.
    load: Arc<()>,
}

impl QueryServer {
    fn new(config: &ClusterConfig, node: &NodeConfig) -> Result<Self> {
        let channel = build_query_endpoint(config, node)?
            .connect_timeout(RESPONSE_TIMEOUT)
            .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
            .keep_alive_timeout(RESPONSE_TIMEOUT)
            .connect_lazy();
        Ok(Self {
            name: node.name.to_string(),
            client: FlightServiceClient::new(channel).max_decoding_message_size(usize::MAX),
            config: config.clone(),
            is_down: false.into(),
            load: Arc::default(),
        })
    }

    async fn call_action(&self, action: Action) -> Result<Response<Streaming<arrow_flight::Result>>, Status> {
        let mut request = tonic::Request::new(action);
        let token = self.config.with_current(|config| config.credentials.cluster_secret.encode_token());
        let header =
            format!("Bearer {token}").parse().map_err(|_| Status::internal("cluster_secret is not a header value"))?;
        request.metadata_mut().insert("authorization", header);
        self.client.clone().do_action(request).await
    }

    /// Marks the server as down unless the statement has caused `status`.
    fn record_failure(self: &Arc<Self>, status: &Status) -> OffloadReply {
        // Only the errors of the connection have a source.
        let is_down = status.code() == Code::Unavailable || std::error::Error::source(status).is_some();
        if is_down && !self.is_down.swap(true, Ordering::Relaxed) {
            tracing::warn!(node = self.name, cause = status.message(), "the query server is unavailable");
            tokio::spawn(probe_until_available(Arc::downgrade(self)));
        }
        if is_down {
            OffloadReply::Unavailable
        } else if status.code() == Code::ResourceExhausted && status.message().starts_with(NOT_ADMITTED_MESSAGE) {
            OffloadReply::NotAdmitted
        } else {
            OffloadReply::Failed(format!("{}: {}", self.name, status.message()))
        }
    }
}

async fn probe_until_available(server: Weak<QueryServer>) {
    loop {
        tokio::time::sleep(PROBE_INTERVAL).await;
        let Some(server) = server.upgrade() else { return };
        if server.call_action(Action::new(PROBE_ACTION, "")).await.is_ok() {
            return server.is_down.store(false, Ordering::Relaxed);
        }
    }
}

/// Dropping it cancels the statement.
pub struct OffloadedStatement {
    server: Arc<QueryServer>,
    /// The mutex only makes the stream `Sync`.
    results: Mutex<Streaming<arrow_flight::Result>>,
    _load: Arc<()>,
}

/// A reply, with the statement if it has further replies.
pub type OffloadStep = (OffloadReply, Option<Box<OffloadedStatement>>);

impl OffloadedStatement {
    pub async fn fetch_reply(mut self: Box<Self>) -> OffloadStep {
        match self.results.get_mut().message().await {
            Ok(Some(result)) => (OffloadReply::Rows(result.body), Some(self)),
            Ok(None) => (OffloadReply::Finished { node_name: self.server.name.clone() }, None),
            Err(status) => (self.server.record_failure(&status), None),
        }
    }
}

pub struct QueryServers {
    config: ClusterConfig,
    transport: Transport,
    servers_by_address: Mutex<HashMap<String, Arc<QueryServer>>>,
    statement_count: AtomicUsize,
    /// The hashes of the statements whose last run was not incremental.
    balanced_statements: Mutex<HashSet<u64>>,
}

impl QueryServers {
    pub fn new(config: &ClusterConfig, transport: &Transport) -> Self {
        Self {
            config: config.clone(),
            transport: transport.clone(),
            servers_by_address: Mutex::default(),
            statement_count: 0.into(),
            balanced_statements: Mutex::default(),
        }
    }

    /// Returns the configured servers in the order to try them. Those with equal loads rotate.
    fn list_servers(&self, statement_hash: u64) -> Vec<Arc<QueryServer>> {
        let nodes = self.transport.list_nodes();
        let mut known_servers = self.servers_by_address.lock();
        known_servers.retain(|address, _| nodes.iter().any(|node| node.address == *address));
        for node in nodes.iter().filter(|node| node.role == Role::Query) {
            if !known_servers.contains_key(&node.address) {
                match QueryServer::new(&self.config, node) {
                    Ok(server) => drop(known_servers.insert(node.address.clone(), Arc::new(server))),
                    Err(cause) => tracing::warn!(%cause, "cannot use a query server"),
                }
            }
        }
        let mut servers: Vec<_> = known_servers.values().cloned().collect();
        if !self.balanced_statements.lock().contains(&statement_hash) {
            servers.sort_by_cached_key(|server| xxh3_64_with_seed(server.name.as_bytes(), statement_hash));
            return servers;
        }
        let first_index = self.statement_count.fetch_add(1, Ordering::Relaxed) % servers.len().max(1);
        servers.rotate_left(first_index);
        servers.sort_by_cached_key(|server| Arc::strong_count(&server.load));
        servers
    }

    fn record_path(&self, statement_hash: u64, is_incremental: bool) {
        let mut hashes = self.balanced_statements.lock();
        if hashes.len() >= MAX_REMEMBERED_STATEMENT_COUNT {
            hashes.clear();
        }
        match is_incremental {
            true => hashes.remove(&statement_hash),
            false => hashes.insert(statement_hash),
        };
    }

    /// Tries further servers for as long as they turn out to be down.
    pub async fn start_statement(&self, mut request: OffloadRequest) -> Result<OffloadStep> {
        let statement_hash = hash_statement(&request);
        let servers = self.list_servers(statement_hash);
        if servers.is_empty() {
            return Ok((OffloadReply::NotConfigured, None));
        }
        for server in servers.into_iter().filter(|server| !server.is_down.load(Ordering::Relaxed)) {
            let (action, start_time) = (Action::new(RUN_ACTION, postcard::to_stdvec(&request)?), Instant::now());
            let _load = server.load.clone();
            let step = match server.call_action(action).await {
                Ok(response) => {
                    self.record_path(statement_hash, response.metadata().contains_key(INCREMENTAL_HEADER));
                    let results = response.into_inner();
                    let statement = OffloadedStatement { server: server.clone(), results: results.into(), _load };
                    Box::new(statement).fetch_reply().await
                }
                Err(status) => (server.record_failure(&status), None),
            };
            if !matches!(step.0, OffloadReply::Unavailable) {
                return Ok(step);
            }
            if let Some(queueing) = &mut request.queueing {
                queueing.max_wait = queueing.max_wait.saturating_sub(start_time.elapsed());
            }
        }
        Ok((OffloadReply::Unavailable, None))
    }
}
