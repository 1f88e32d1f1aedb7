//! The S3 endpoint: answers reads of computed files and listings that include them, and forwards all other requests.
//!
//! It checks no signature for what it answers itself, so it listens only on loopback. A forwarded request keeps its
//! `Host` header, and so its signature stays valid.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use axum::body::{Body, HttpBody};
use axum::extract::{Query, Request};
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use object_store::ObjectStore;
use object_store::path::Path;
use reqwest::{Certificate, Client};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SetOnce};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};
use waterline_columnar::manifest::ManifestReader;
use waterline_columnar::{FileName, TABLES_PREFIX, compute_owner_index, open_object_store, parse_object_key};
use waterline_protocol::ClusterConfig;
use waterline_protocol::config::ObjectStoreConfig;
use waterline_s3_server::Latency;

use crate::generator::Parameters;
use crate::history::{ComputedFile, History};
use crate::listing::ListRequest;
use crate::specification::{Specification, is_computed_file};

/// A bucket name cannot start with an underscore.
const CONTROL_PATH: &str = "/_history";
/// A longer range is computed outside the threads that serve connections.
const MAX_INLINE_BYTES: u64 = 128 << 10;
const CHUNK_BYTES: u64 = 4 << 20;

#[derive(Deserialize)]
struct AttachRequest {
    #[serde(flatten)]
    parameters: Parameters,
    table_prefix: String,
}

#[derive(Clone, Copy, Default, Serialize)]
struct TableStatistics {
    file_count: u64,
    stored_bytes: u64,
    request_count: u64,
    sent_bytes: u64,
}

pub struct Proxy {
    config: ClusterConfig,
    /// The cluster's objects in the real store, and its whole bucket.
    pub store: Arc<dyn ObjectStore>,
    bucket: Arc<dyn ObjectStore>,
    /// The cluster's prefix with a trailing slash, or empty.
    root: String,
    upstream_urls: Vec<String>,
    forwarded_count: AtomicUsize,
    client: Client,
    latency: Latency,
    /// One for each core, so that long ranges finish in turn instead of all timing out together.
    chunk_permits: Semaphore,
    pub history: SetOnce<History>,
    statistics: Mutex<BTreeMap<&'static str, TableStatistics>>,
}

/// Returns `None` if no byte of the range is within the file.
fn parse_range(value: &HeaderValue, size_bytes: u64) -> Option<Range<u64>> {
    let range = match value.to_str().ok()?.strip_prefix("bytes=")?.split_once('-')? {
        ("", length) => size_bytes.saturating_sub(length.parse().ok()?)..size_bytes,
        (start, "") => start.parse().ok()?..size_bytes,
        (start, last) => start.parse().ok()?..size_bytes.min(last.parse::<u64>().ok()?.saturating_add(1)),
    };
    (!range.is_empty()).then_some(range)
}

fn build_error_reply(status: StatusCode, code: &str, message: &str) -> Response {
    let message = quick_xml::escape::escape(message);
    (status, format!("<Error><Code>{code}</Code><Message>{message}</Message></Error>")).into_response()
}

impl Proxy {
    pub fn new(config: ClusterConfig, upstream_addresses: Vec<String>, latency_ms: u64) -> Result<Self> {
        let ca_certificate = config.get_store_node_tls().map(|tls| tls.ca_certificate.clone());
        let scheme = if ca_certificate.is_some() { "https" } else { "http" };
        let upstream_urls = Vec::from_iter(upstream_addresses.iter().map(|address| format!("{scheme}://{address}")));
        let certificates = ca_certificate.as_ref().map(std::fs::read).transpose()?.unwrap_or_default();
        let client = Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .tls_certs_only(Certificate::from_pem_bundle(&certificates)?)
            .build()?;
        let endpoint = upstream_urls[0].clone();
        let store_config = ObjectStoreConfig { endpoint, ca_certificate, ..config.object_store.clone() };
        Ok(Self {
            store: open_object_store(&store_config)?,
            root: format!("{}/", store_config.prefix.trim_matches('/')).trim_start_matches('/').to_owned(),
            bucket: open_object_store(&ObjectStoreConfig { prefix: String::new(), ..store_config })?,
            config,
            upstream_urls,
            forwarded_count: AtomicUsize::new(0),
            client,
            latency: Latency::with_default_tail(latency_ms),
            chunk_permits: Semaphore::new(std::thread::available_parallelism()?.get()),
            history: SetOnce::new(),
            statistics: Mutex::default(),
        })
    }

    pub async fn handle_request(&'static self, request: Request) -> Response {
        self.route_request(request).await.unwrap_or_else(|error| {
            eprintln!("{error:#}");
            build_error_reply(StatusCode::INTERNAL_SERVER_ERROR, "InternalError", &format!("{error:#}"))
        })
    }

    async fn route_request(&'static self, request: Request) -> Result<Response> {
        if request.uri().path() == CONTROL_PATH {
            return self.handle_control_request(request).await;
        }
        let key = request.uri().path().trim_start_matches('/').strip_prefix(&self.config.object_store.bucket);
        let Some(key) = key.filter(|_| matches!(*request.method(), Method::GET | Method::HEAD)) else {
            return self.forward_request(request).await;
        };
        let key = key.trim_start_matches('/');
        if let Some(key) = key.strip_prefix(&self.root)
            && FileName::parse_path(&Path::from(key)).is_some_and(|name| is_computed_file(name.id))
            && let Some(file) = self.history.wait().await.files.get(key)
        {
            let (parts, _) = request.into_parts();
            return self.send_file(file, parts.method == Method::HEAD, parts.headers.get(header::RANGE)).await;
        }
        let tables_prefix = format!("{}{TABLES_PREFIX}/", self.root);
        if key.is_empty()
            && let Ok(Query(listing)) = Query::<ListRequest>::try_from_uri(request.uri())
            && listing.list_type == "2"
            && (listing.prefix.starts_with(&tables_prefix) || tables_prefix.starts_with(&listing.prefix))
            && let Some(history) = self.history.get()
        {
            return Ok(listing.list_page(&*self.bucket, &self.root, history).await?.into_response());
        }
        self.forward_request(request).await
    }

    /// A request for an object goes to the node that stores it, and the others go to each node in turn.
    async fn forward_request(&self, request: Request) -> Result<Response> {
        let node_count = self.upstream_urls.len();
        let index = match parse_object_key(request.uri().path()) {
            Some(key) => compute_owner_index(&key, node_count),
            None => self.forwarded_count.fetch_add(1, Ordering::Relaxed) % node_count,
        };
        let (parts, body) = request.into_parts();
        let (url, path) = (&self.upstream_urls[index], parts.uri.path_and_query().map_or("/", |path| path.as_str()));
        let mut request = self.client.request(parts.method, format!("{url}{path}")).headers(parts.headers);
        if !body.is_end_stream() {
            request = request.body(reqwest::Body::wrap_stream(body.into_data_stream()));
        }
        Ok(match request.send().await {
            Ok(response) => axum::http::Response::from(response).map(Body::new),
            Err(cause) => {
                build_error_reply(StatusCode::SERVICE_UNAVAILABLE, "ServiceUnavailable", &format!("{url}: {cause}"))
            }
        })
    }

    /// The time that computing the first bytes takes counts as part of the injected latency.
    async fn send_file(
        &'static self,
        file: &'static ComputedFile,
        is_head: bool,
        range: Option<&HeaderValue>,
    ) -> Result<Response> {
        let (deadline, size_bytes, id) =
            (Instant::now() + self.latency.draw_delay(), file.info.size_bytes, file.info.name.id);
        let mut response = Response::builder()
            .header(header::ETAG, format!("\"{id}\""))
            .header(header::ACCEPT_RANGES, "bytes")
            .header(header::LAST_MODIFIED, httpdate::fmt_http_date(id.get_creation_time()));
        let range = match range.map(|value| parse_range(value, size_bytes)) {
            None => 0..size_bytes,
            Some(None) => {
                return Ok(build_error_reply(StatusCode::RANGE_NOT_SATISFIABLE, "InvalidRange", "invalid Range"));
            }
            Some(Some(range)) => {
                let content_range = format!("bytes {}-{}/{size_bytes}", range.start, range.end - 1);
                response = response.status(StatusCode::PARTIAL_CONTENT).header(header::CONTENT_RANGE, content_range);
                range
            }
        };
        let length = range.end - range.start;
        self.count_request(file, if is_head { 0 } else { length });
        let body = match length {
            _ if is_head => Body::empty(),
            ..=MAX_INLINE_BYTES => file.read_range(range)?.into(),
            _ => {
                let read_chunk = move |start: u64| async move {
                    let _permit = self.chunk_permits.acquire().await?;
                    let result =
                        spawn_blocking(move || file.read_range(start..range.end.min(start + CHUNK_BYTES))).await?;
                    result.inspect_err(|error| eprintln!("{error:#}"))
                };
                let first_chunk = read_chunk(range.start).await?;
                let other_chunks = stream::iter(range.step_by(CHUNK_BYTES as usize).skip(1)).then(read_chunk);
                Body::from_stream(stream::iter([Ok(first_chunk)]).chain(other_chunks))
            }
        };
        if deadline > Instant::now() {
            sleep_until(deadline).await;
        }
        Ok(response.header(header::CONTENT_LENGTH, length).body(body)?)
    }

    fn count_request(&self, file: &ComputedFile, sent_bytes: u64) {
        let mut statistics = self.statistics.lock().expect("no thread panics with the lock");
        let entry = statistics.entry(file.get_table_name()).or_default();
        entry.request_count += 1;
        entry.sent_bytes += sent_bytes;
    }

    /// A PUT attaches a history. The reply, like that to a GET, describes the history, or is `null` before it is built.
    async fn handle_control_request(&'static self, request: Request) -> Result<Response> {
        let key = self.config.object_store.read_write.get_key().context("object_store.read_write is no access key")?;
        let expected_header = format!("Bearer {}", key.secret_access_key.0);
        if request.headers().get(header::AUTHORIZATION).is_none_or(|value| *value != expected_header) {
            return Ok((StatusCode::FORBIDDEN, "the bearer token must be the read-write secret key").into_response());
        }
        if request.method() == Method::PUT
            && let Err(error) = self.attach_history(request).await
        {
            return Ok((StatusCode::BAD_REQUEST, format!("{error:#}")).into_response());
        }
        let Some(history) = self.history.get() else { return Ok("null".into_response()) };
        let mut tables = self.statistics.lock().expect("no thread panics with the lock").clone();
        for file in history.files.values() {
            let entry = tables.entry(file.get_table_name()).or_default();
            entry.file_count += 1;
            entry.stored_bytes += file.info.size_bytes;
        }
        let parameters = history.specification.parameters;
        Ok(serde_json::json!({ "parameters": parameters, "tables": tables }).to_string().into_response())
    }

    async fn attach_history(&'static self, request: Request) -> Result<()> {
        let request: AttachRequest = serde_json::from_slice(&axum::body::to_bytes(request.into_body(), 4096).await?)?;
        let manifest = ManifestReader::new(self.store.clone()).load_latest().await?;
        Specification::new(request.parameters, &request.table_prefix, &self.config, &manifest)?
            .create(&*self.store)
            .await?;
        self.history.wait().await.append_delta(self.store.clone()).await
    }
}
