//! S3's `GetObject` and `HeadObject` on the catalog's address. Each request is checked against the current tokens and
//! the [`SnapshotIndex`], and then streamed from the bucket.
//!
//! Engines get no credentials of the object store, because those cannot be revoked or limited to a list of files. See
//! `journal/decisions/analytics-credentials.md`.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{GetOptions, GetRange, GetResult, ObjectStore, ObjectStoreExt};
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::{S3Auth, SecretKey};
use s3s::dto::{
    ETag, ETagCondition, GetObjectInput, GetObjectOutput, HeadObjectInput, HeadObjectOutput, Range, StreamingBlob,
};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{S3, S3Error, S3Request, S3Response, S3Result, s3_error};
use sync_wrapper::SyncStream;
use tokio::sync::Notify;
use waterline_columnar::{convert_store_error, open_object_store};
use waterline_protocol::analytics::CredentialVending;
use waterline_protocol::config::CredentialSource;
use waterline_protocol::{ClusterConfig, NodeContext};
use waterline_types::Error;

use super::credentials::KeyOwner;
use super::snapshot_index::SnapshotIndex;

const PROBE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const READ_ONLY_REPLY: &str = "<Error><Code>AccessDenied</Code><Message>the catalog is read-only</Message></Error>";

#[derive(Clone)]
pub struct S3Endpoint {
    config: Arc<ClusterConfig>,
    /// Signs with `object_store.read_only` if that is set. The built-in store verifies checksums for that key.
    store: Arc<dyn ObjectStore>,
    index: Arc<SnapshotIndex>,
    has_failed: Arc<Notify>,
}

impl S3Endpoint {
    pub fn new(config: Arc<ClusterConfig>, index: Arc<SnapshotIndex>) -> waterline_types::Result<Self> {
        let mut store_config = config.object_store.clone();
        store_config.read_write = store_config.read_only.take().map_or(store_config.read_write, CredentialSource::Key);
        Ok(Self { store: open_object_store(&store_config)?, config, index, has_failed: Arc::default() })
    }

    pub fn build_service(&self) -> S3Service {
        let mut builder = S3ServiceBuilder::new(self.clone());
        builder.set_auth(self.clone());
        builder.set_access(self.clone());
        builder.build()
    }

    /// Reads `get_probe_path()` now and after an engine's read has failed, and reports failures until one read succeeds.
    pub async fn probe_store(&self, context: &NodeContext, get_probe_path: impl Fn() -> Path) -> Infallible {
        if self.config.analytics.credential_vending == CredentialVending::None {
            return std::future::pending().await;
        }
        loop {
            // One failure may only mean that this process was paused.
            let mut is_repeated = false;
            while let Err(cause) = self.store.head(&get_probe_path()).await
                && !matches!(cause, object_store::Error::NotFound { .. })
            {
                context.status.lock().credential_problem = std::mem::replace(&mut is_repeated, true).then(|| {
                    let error = convert_store_error("reading for engines", &cause);
                    format!("engines cannot read tables. Check object_store.read_only: {error}").replace('\n', " ")
                });
                tokio::time::sleep(PROBE_RETRY_INTERVAL).await;
            }
            context.status.lock().credential_problem = None;
            self.has_failed.notified().await;
        }
    }

    fn find_key_owner(&self, access_key_id: &str) -> S3Result<KeyOwner> {
        KeyOwner::find_by_key_id(&self.config, access_key_id)
            .filter(|_| self.config.analytics.credential_vending != CredentialVending::None)
            .ok_or_else(|| s3_error!(AccessDenied, "the credentials do not derive from a current analytics token"))
    }

    /// Authorizes the request and sends it to the object store.
    async fn read_object<T>(
        &self,
        request: &S3Request<T>,
        (bucket, key): (&str, &str),
        options: GetOptions,
    ) -> S3Result<GetResult> {
        let owner = self.find_key_owner(request.credentials.as_ref().map_or("", |signer| &signer.access_key))?;
        let report_denial = || s3_error!(AccessDenied, "{key} is in no snapshot that these credentials may read");
        let store_config = &self.config.object_store;
        let relative_key = match store_config.prefix.trim_matches('/') {
            "" => Some(key),
            prefix => key.strip_prefix(prefix).and_then(|rest| rest.strip_prefix('/')),
        };
        let relative_key = relative_key.filter(|_| bucket == store_config.bucket).ok_or_else(report_denial)?;
        if !self.index.can_read_object(&owner.principal, owner.snapshot, relative_key).await.map_err(report_outage)? {
            return Err(report_denial());
        }
        self.store.get_opts(&relative_key.into(), options).await.map_err(|cause| -> S3Error {
            match cause {
                object_store::Error::NotFound { .. } => s3_error!(NoSuchKey, "{key} is older than the retention"),
                object_store::Error::Precondition { .. } => s3_error!(PreconditionFailed),
                object_store::Error::NotModified { .. } => s3_error!(NotModified),
                // The crate has no variant for status 416.
                _ if cause.to_string().contains("<Code>InvalidRange</Code>") => s3_error!(InvalidRange),
                _ => {
                    self.has_failed.notify_one();
                    report_outage(convert_store_error(format_args!("reading {key}"), &cause))
                }
            }
        })
    }
}

/// The store's client has already retried. Engines also retry 504, but DuckDB takes 503 for throttling and retries it for minutes.
fn report_outage(error: Error) -> S3Error {
    let mut reply = s3_error!(ServiceUnavailable, "{}", error.message);
    reply.set_status_code(StatusCode::GATEWAY_TIMEOUT);
    reply
}

/// Answers the requests that have an AWS signature, and passes on the others.
pub async fn route_signed_request(State(service): State<S3Service>, request: Request, next: Next) -> Response {
    let authorization = request.headers().get(header::AUTHORIZATION);
    if !authorization.is_some_and(|value| value.as_bytes().starts_with(b"AWS4-")) {
        return next.run(request).await;
    }
    // `s3s` would buffer some bodies before it checks the signature.
    if ![Method::GET, Method::HEAD].contains(request.method()) {
        return (StatusCode::FORBIDDEN, READ_ONLY_REPLY).into_response();
    }
    let response = match service.call(request.map(|_| s3s::Body::empty())).await {
        Ok(response) => response.map(Body::new),
        Err(cause) => (StatusCode::INTERNAL_SERVER_ERROR, format!("{cause:?}")).into_response(),
    };
    metrics::counter!("waterline_catalog_reads_total", "status" => response.status().as_u16().to_string()).increment(1);
    response
}

#[async_trait::async_trait]
impl S3Auth for S3Endpoint {
    async fn get_secret_key(&self, access_key_id: &str) -> S3Result<SecretKey> {
        Ok(self.find_key_owner(access_key_id)?.secret_access_key.into())
    }
}

#[async_trait::async_trait]
impl S3Access for S3Endpoint {
    async fn check(&self, context: &mut S3AccessContext<'_>) -> S3Result<()> {
        match context.s3_op().name() {
            "GetObject" | "HeadObject" => Ok(()),
            operation => Err(s3_error!(AccessDenied, "the catalog does not allow {operation}")),
        }
    }
}

fn convert_range(range: Range) -> GetRange {
    match range {
        Range::Int { first, last: Some(last) } => GetRange::Bounded(first..last.saturating_add(1)),
        Range::Int { first, last: None } => GetRange::Offset(first),
        Range::Suffix { length } => GetRange::Suffix(length),
    }
}

fn format_condition(condition: &Option<ETagCondition>) -> Option<String> {
    Some(condition.as_ref()?.to_http_header().ok()?.to_str().ok()?.to_owned())
}

fn parse_etag(object: &GetResult) -> Option<ETag> {
    ETag::parse_http_header(object.meta.e_tag.as_ref()?.as_bytes()).ok()
}

#[async_trait::async_trait]
impl S3 for S3Endpoint {
    async fn get_object(&self, request: S3Request<GetObjectInput>) -> S3Result<S3Response<GetObjectOutput>> {
        let input = &request.input;
        let options = GetOptions {
            range: input.range.map(convert_range),
            if_match: format_condition(&input.if_match),
            if_none_match: format_condition(&input.if_none_match),
            ..GetOptions::default()
        };
        let object = self.read_object(&request, (&input.bucket, &input.key), options).await?;
        let (range, size_bytes) = (object.range.clone(), object.meta.size);
        let sent_bytes = metrics::counter!("waterline_catalog_read_bytes_total");
        Ok(S3Response::new(GetObjectOutput {
            content_length: Some((range.end - range.start) as i64),
            content_range: input.range.map(|_| format!("bytes {}-{}/{size_bytes}", range.start, range.end - 1)),
            accept_ranges: Some("bytes".to_owned()),
            e_tag: parse_etag(&object),
            last_modified: Some(SystemTime::from(object.meta.last_modified).into()),
            body: Some(StreamingBlob::wrap(SyncStream::new(
                object.into_stream().inspect_ok(move |chunk| sent_bytes.increment(chunk.len() as u64)),
            ))),
            ..Default::default()
        }))
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> S3Result<S3Response<HeadObjectOutput>> {
        let options = GetOptions { head: true, ..GetOptions::default() };
        let object = self.read_object(&request, (&request.input.bucket, &request.input.key), options).await?;
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(object.meta.size as i64),
            accept_ranges: Some("bytes".to_owned()),
            e_tag: parse_etag(&object),
            last_modified: Some(SystemTime::from(object.meta.last_modified).into()),
            ..Default::default()
        }))
    }
}
