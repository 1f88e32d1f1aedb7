//! The HTTP layer: connections, forwarding to a key's owner, and fault injection around each S3 request.

mod control;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::StreamExt;
use hyper::body::Incoming;
use hyper::header::{CONTENT_LENGTH, HeaderMap};
use hyper::server::conn::http1;
use hyper::{Method, StatusCode};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpRequest, HttpResponse, S3Result, s3_error};
use serde::Serialize;
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio::time::sleep;
use waterline_columnar::parse_object_key;
use waterline_protocol::transport::StreamListener;

use crate::ServerOptions;
use crate::access::AccessControl;
use crate::bucket::Bucket;
use crate::faults::{FaultAction, Faults, Latency};
use crate::membership::{JoinStep, Membership, get_membership_path};
use crate::multipart::Uploads;
use crate::operations::Operations;
use crate::peers::{Peers, STORE_ID_HEADER};
use crate::storage::Storage;

const JOIN_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_LATE_BODY_BYTES: usize = 256 << 20;
const OUTAGE_REPLY: &str = "<Error><Code>ServiceUnavailable</Code><Message>injected outage</Message></Error>";
const SLOW_DOWN_REPLY: &str = "<Error><Code>SlowDown</Code><Message>injected rate limit</Message></Error>";
const TIMEOUT_REPLY: &str = "<Error><Code>RequestTimeout</Code><Message>injected body timeout</Message></Error>";

#[derive(Default, Serialize)]
struct MethodStatistics {
    request_count: u64,
    received_bytes: u64,
    sent_bytes: u64,
}

pub struct Server {
    options: Arc<ServerOptions>,
    service: S3Service,
    pub(crate) bucket: Bucket,
    /// `None` in a store of one node.
    membership: Mutex<Option<Membership>>,
    uploads: Arc<Uploads>,
    faults: Mutex<Faults>,
    faults_replaced: Notify,
    statistics: Mutex<BTreeMap<&'static str, MethodStatistics>>,
}

impl Server {
    pub fn open(options: ServerOptions) -> anyhow::Result<Arc<Self>> {
        let options = Arc::new(options);
        let (storage, membership) = open_storage(&options)
            .with_context(|| format!("cannot open the object store in {}", options.data_directory.display()))?;
        let peers = Peers::new(options.topology.clone(), options.read_write_key.secret.clone())?;
        let bucket = Bucket { storage: Arc::new(storage), peers: Arc::new(peers) };
        let uploads = Arc::new(Uploads::default());
        let mut builder = S3ServiceBuilder::new(Operations {
            bucket: bucket.clone(),
            uploads: uploads.clone(),
            read_write_key_id: options.read_write_key.id.clone(),
        });
        let access_control = AccessControl::new(options.clone());
        builder.set_route(access_control.clone());
        builder.set_auth(access_control.clone());
        builder.set_access(access_control);
        Ok(Arc::new(Self {
            options,
            service: builder.build(),
            bucket,
            membership: Mutex::new(membership),
            uploads,
            faults: Mutex::default(),
            faults_replaced: Notify::new(),
            statistics: Mutex::default(),
        }))
    }

    /// Returns once the node serves S3 requests, which on a new disk needs an answer from every other node. The listener must
    /// be running. Fails if this disk is not the one that the others have recorded.
    pub async fn join_store(&self, report_wait: impl Fn(String)) -> anyhow::Result<()> {
        let path = get_membership_path(&self.options.data_directory, &self.options.bucket);
        loop {
            let Some(membership) = self.membership.lock().clone() else { return Ok(()) };
            match membership.choose_step(&self.bucket.peers.fetch_memberships().await)? {
                JoinStep::Wait(reason) => {
                    report_wait(reason);
                    sleep(JOIN_RETRY_INTERVAL).await;
                }
                JoinStep::Record(next) => {
                    next.write_to(&path).with_context(|| format!("cannot write {}", path.display()))?;
                    *self.membership.lock() = Some(next);
                }
                JoinStep::Serve(store_id) => {
                    self.bucket.peers.store_id.get_or_init(|| store_id.into());
                    return Ok(());
                }
            }
        }
    }

    /// Must precede each access to objects.
    fn check_membership(&self, headers: &HeaderMap) -> S3Result<()> {
        match self.bucket.peers.store_id.get() {
            None if self.options.topology.nodes.len() > 1 => {
                Err(s3_error!(ServiceUnavailable, "this node has not joined the other nodes of the store yet"))
            }
            store_id if headers.get(STORE_ID_HEADER).is_some_and(|sender_id| Some(sender_id) != store_id) => {
                Err(s3_error!(ServiceUnavailable, "the request was forwarded to a node of another store"))
            }
            _ => Ok(()),
        }
    }

    pub fn set_faults(&self, faults: Faults) {
        *self.faults.lock() = faults;
        self.faults_replaced.notify_waiters();
    }

    /// Serves plain connections until the future is dropped.
    pub async fn serve_connections(self: Arc<Self>, listener: TcpListener) {
        self.serve_streams(listener.into()).await;
    }

    pub async fn serve_streams(self: Arc<Self>, mut listener: StreamListener) {
        let mut cleanup_interval = tokio::time::interval(Duration::from_secs(60));
        loop {
            let (socket, _) = tokio::select! {
                accepted = listener.accept_stream() => accepted,
                _ = cleanup_interval.tick() => {
                    self.uploads.remove_idle_uploads();
                    continue;
                }
            };
            let server = self.clone();
            let service =
                hyper::service::service_fn(move |request: HttpRequest<Incoming>| server.clone().route_request(request));
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), service));
        }
    }

    /// An error makes `hyper` close the connection without a reply.
    async fn route_request(self: Arc<Self>, request: HttpRequest<Incoming>) -> io::Result<HttpResponse> {
        // A bucket name cannot start with an underscore.
        if request.uri().path().starts_with("/_") {
            return Ok(self.handle_control_request(request.map(Body::from)).await);
        }
        let key = parse_object_key(request.uri().path()).filter(|_| !request.headers().contains_key(STORE_ID_HEADER));
        let owner_index = key.and_then(|key| self.options.topology.find_remote_owner(&key));
        let result = match (self.check_membership(request.headers()), owner_index) {
            (Ok(()), None) => return self.handle_request(request.map(Body::from)).await,
            (Ok(()), Some(index)) => self.bucket.peers.forward_request(index, request).await,
            (Err(error), _) => Err(error),
        };
        result.or_else(|error| error.to_http_response()).map_err(io::Error::other)
    }

    /// Only the node that executes a request applies faults to it, and counts it.
    async fn handle_request(self: Arc<Self>, mut request: HttpRequest) -> io::Result<HttpResponse> {
        let faults_replaced = self.faults_replaced.notified();
        let node_count = self.options.topology.nodes.len().max(1);
        let (latency, fault) = {
            let mut faults = self.faults.lock();
            (faults.latency, faults.draw_fault(request.method().as_str(), request.uri().path(), node_count))
        };
        let latency = latency.unwrap_or(Latency::with_default_tail(self.options.latency_ms)).draw_delay();
        if !latency.is_zero() {
            sleep(latency).await;
        }
        match fault {
            None => return self.execute_request(request).await,
            Some((FaultAction::Fail, _)) => return Ok(build_reply(StatusCode::SERVICE_UNAVAILABLE, OUTAGE_REPLY)),
            Some((FaultAction::SlowDown, _)) => {
                return Ok(refuse_request(request, StatusCode::SERVICE_UNAVAILABLE, SLOW_DOWN_REPLY).await);
            }
            Some((FaultAction::RequestTimeout, _)) => {
                return Ok(refuse_request(request, StatusCode::BAD_REQUEST, TIMEOUT_REPLY).await);
            }
            Some((FaultAction::DelayReply, delay)) => {
                let response = self.execute_request(request).await;
                sleep(delay).await;
                return response;
            }
            Some((FaultAction::IgnoreCondition, _)) => {
                request.extensions_mut().insert(FaultAction::IgnoreCondition);
                return self.execute_request(request).await;
            }
            Some((FaultAction::Hang, _)) => faults_replaced.await,
            Some((FaultAction::DropReply, _)) => drop(self.execute_request(request).await),
            Some((FaultAction::ApplyLate, delay)) => {
                request.body_mut().store_all_limited(MAX_LATE_BODY_BYTES).await.map_err(io::Error::other)?;
                let server = self.clone();
                tokio::spawn(async move {
                    sleep(delay).await;
                    drop(server.execute_request(request).await);
                });
            }
        }
        Err(io::Error::other("injected fault"))
    }

    async fn execute_request(&self, request: HttpRequest) -> io::Result<HttpResponse> {
        let method = match *request.method() {
            Method::GET if request.uri().query().is_some_and(|query| query.contains("list-type")) => "LIST",
            Method::GET => "GET",
            Method::HEAD => "HEAD",
            Method::PUT => "PUT",
            Method::DELETE => "DELETE",
            _ => "POST",
        };
        let received_bytes = get_content_length(request.headers());
        let response = self.service.call(request).await.map_err(|error| io::Error::other(format!("{error:?}")))?;
        let sent_bytes = if method == "HEAD" { 0 } else { get_content_length(response.headers()) };
        metrics::counter!("waterline_s3_requests_total", "method" => method).increment(1);
        metrics::counter!("waterline_s3_received_bytes_total").increment(received_bytes);
        metrics::counter!("waterline_s3_sent_bytes_total").increment(sent_bytes);
        let mut statistics = self.statistics.lock();
        let entry = statistics.entry(method).or_default();
        entry.request_count += 1;
        entry.received_bytes += received_bytes;
        entry.sent_bytes += sent_bytes;
        Ok(response)
    }
}

/// Returns the record of this node's disk, which it creates on a new disk. A store of one node has none.
fn open_storage(options: &ServerOptions) -> anyhow::Result<(Storage, Option<Membership>)> {
    let ServerOptions { data_directory, bucket, topology, .. } = options;
    let node_names: Vec<_> = topology.nodes.iter().map(|node| node.name.clone()).collect();
    let own_name = node_names.get(topology.own_index).cloned().unwrap_or_default();
    let (path, configured) =
        (get_membership_path(data_directory, bucket), Membership::create(bucket, node_names, &own_name));
    let recorded = Membership::read_from(&path, &configured)?;
    let storage = Storage::open(data_directory, bucket, topology.clone())?;
    if recorded.is_some() || topology.nodes.len() <= 1 {
        return Ok((storage, recorded));
    }
    configured.check_new_disk(&storage)?;
    configured.write_to(&path)?;
    Ok((storage, Some(configured)))
}

/// Reads the body first, so that the client gets the reply and not a reset connection.
async fn refuse_request(request: HttpRequest, status: StatusCode, reply: &str) -> HttpResponse {
    request.into_body().count().await;
    build_reply(status, reply)
}

fn get_content_length(headers: &HeaderMap) -> u64 {
    headers.get(CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse().ok()).unwrap_or(0)
}

fn build_reply(status: StatusCode, body: impl Into<String>) -> HttpResponse {
    let mut response = HttpResponse::new(Body::from(body.into()));
    *response.status_mut() = status;
    response
}
