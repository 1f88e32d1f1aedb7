//! The HTTP layer: connections, fault injection around each S3 request, and the control endpoints.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::StreamExt;
use hyper::header::{AUTHORIZATION, CONTENT_LENGTH, HeaderMap};
use hyper::server::conn::http1;
use hyper::{Method, StatusCode};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpRequest, HttpResponse};
use serde::Serialize;
use subtle::ConstantTimeEq;
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio::time::sleep;
use waterline_protocol::transport::StreamListener;

use crate::ServerOptions;
use crate::access::AccessControl;
use crate::faults::{FaultAction, Faults, Latency};
use crate::multipart::Uploads;
use crate::operations::Operations;
use crate::storage::Storage;

const MAX_CONTROL_BODY_BYTES: usize = 1 << 20;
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
    pub(crate) storage: Arc<Storage>,
    uploads: Arc<Uploads>,
    faults: Mutex<Faults>,
    faults_replaced: Notify,
    statistics: Mutex<BTreeMap<&'static str, MethodStatistics>>,
}

impl Server {
    pub fn open(options: ServerOptions) -> anyhow::Result<Arc<Self>> {
        let options = Arc::new(options);
        let storage = Storage::open(&options.data_directory, &options.bucket)
            .map(Arc::new)
            .with_context(|| format!("cannot open the object store in {}", options.data_directory.display()))?;
        let uploads = Arc::new(Uploads::default());
        let mut builder = S3ServiceBuilder::new(Operations {
            storage: storage.clone(),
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
            storage,
            uploads,
            faults: Mutex::default(),
            faults_replaced: Notify::new(),
            statistics: Mutex::default(),
        }))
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
            let service = hyper::service::service_fn(move |request: HttpRequest<hyper::body::Incoming>| {
                server.clone().handle_request(request.map(Body::from))
            });
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), service));
        }
    }

    /// An error makes `hyper` close the connection without a reply.
    async fn handle_request(self: Arc<Self>, mut request: HttpRequest) -> io::Result<HttpResponse> {
        // A bucket name cannot start with an underscore.
        if request.uri().path().starts_with("/_") {
            return Ok(self.handle_control_request(request).await);
        }
        let faults_replaced = self.faults_replaced.notified();
        let (latency, fault) = {
            let mut faults = self.faults.lock();
            (faults.latency, faults.draw_fault(request.method().as_str(), request.uri().path()))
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

    async fn handle_control_request(&self, mut request: HttpRequest) -> HttpResponse {
        let expected = format!("Bearer {}", self.options.read_write_key.secret);
        let presented = request.headers().get(AUTHORIZATION).map_or(&[][..], |value| value.as_bytes());
        if !bool::from(presented.ct_eq(expected.as_bytes())) {
            return build_reply(StatusCode::FORBIDDEN, "the bearer token must be the read-write secret key");
        }
        let body = request.body_mut().store_all_limited(MAX_CONTROL_BODY_BYTES).await;
        let result = match (request.method(), request.uri().path(), body) {
            (_, _, Err(error)) => return build_reply(StatusCode::BAD_REQUEST, error.to_string()),
            (&Method::PUT, "/_faults", Ok(body)) => {
                serde_json::from_slice(&body).map(|faults| self.set_faults(faults)).map(|()| "{}".to_owned())
            }
            (&Method::GET, "/_faults", _) => serde_json::to_string(&*self.faults.lock()),
            (&Method::GET, "/_statistics", _) => serde_json::to_string(&*self.statistics.lock()),
            _ => return build_reply(StatusCode::NOT_FOUND, "the control endpoints are /_faults and /_statistics"),
        };
        match result {
            Ok(json) => build_reply(StatusCode::OK, json),
            Err(error) => build_reply(StatusCode::BAD_REQUEST, error.to_string()),
        }
    }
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
