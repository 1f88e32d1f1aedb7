//! The connection to the object store.

mod branch;
mod connector;
mod hedging;
mod listing;
mod routing;
mod saturation;
mod server_copy;
mod throttle;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    BackoffConfig, Certificate, ClientOptions, CopyOptions, GetOptions, GetResult, GetResultPayload, ListResult,
    MultipartUpload, ObjectMeta, ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, RetryConfig,
};
use waterline_protocol::config::{CredentialSource, ObjectStoreConfig};
use waterline_types::{Error, Result, error};

pub use self::branch::{BRANCHES_PREFIX, BranchRecord, BranchState, build_branch_config};
use self::branch::{BranchStore, find_parent_config};
use self::connector::S3Connector;
use self::routing::Router;
pub use self::routing::{compute_owner_index, parse_object_key};
pub(crate) use self::saturation::wait_while_store_answers;
pub use self::server_copy::ServerCopier;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const LARGE_UPLOAD_BYTES: usize = 1 << 20;
/// A statement may be waiting, so an outage must become an error within seconds.
pub(crate) const DEFAULT_LIMITS: RequestLimits = RequestLimits {
    read_timeout: Duration::from_secs(4),
    max_backoff: Duration::from_millis(400),
    retry_timeout: Duration::from_secs(6),
};
/// An analytical statement holds no locks, and a failure discards minutes of its work.
pub(crate) const SCAN_LIMITS: RequestLimits = RequestLimits {
    read_timeout: Duration::from_secs(8),
    max_backoff: Duration::from_secs(1),
    retry_timeout: Duration::from_secs(30),
};
/// A fold or a compaction sends thousands of requests, and starts again if one fails.
pub(crate) const JOB_LIMITS: RequestLimits = RequestLimits { read_timeout: DEFAULT_LIMITS.read_timeout, ..SCAN_LIMITS };
/// The response to a large upload arrives only after the whole body is sent. One failed part discards the whole file,
/// so a part is sent again after a timeout, and outlasts some seconds of S3's `SlowDown`.
const UPLOAD_LIMITS: RequestLimits = RequestLimits {
    read_timeout: Duration::from_secs(60),
    max_backoff: Duration::from_secs(2),
    retry_timeout: Duration::from_secs(90),
};
/// The options that are taken from `AWS_*` variables. The others could change the endpoint or disable conditional puts.
const CREDENTIAL_OPTIONS: [AmazonS3ConfigKey; 11] = [
    AmazonS3ConfigKey::AccessKeyId,
    AmazonS3ConfigKey::SecretAccessKey,
    AmazonS3ConfigKey::Token,
    AmazonS3ConfigKey::WebIdentityTokenFile,
    AmazonS3ConfigKey::RoleArn,
    AmazonS3ConfigKey::RoleSessionName,
    AmazonS3ConfigKey::StsEndpoint,
    AmazonS3ConfigKey::ContainerCredentialsRelativeUri,
    AmazonS3ConfigKey::ContainerCredentialsFullUri,
    AmazonS3ConfigKey::ContainerAuthorizationTokenFile,
    AmazonS3ConfigKey::MetadataEndpoint,
];

pub(crate) struct RequestLimits {
    /// The longest wait for a response, or for the next bytes of its body.
    read_timeout: Duration,
    max_backoff: Duration,
    /// No attempt starts later than this after the first.
    retry_timeout: Duration,
}

impl RequestLimits {
    /// Returns how long a reader waits for another reader's request, which outlasts all attempts of that request.
    pub(crate) fn get_wait_timeout(&self) -> Duration {
        self.retry_timeout * 2
    }
}

/// Returns the cluster's store, with paths relative to `config.prefix`.
///
/// In an outage a request fails within 10 s, or 150 s for a large upload. A throttled write is retried for at least
/// 30 s. Requests are retried, so a conditional put can report a conflict with its own first attempt.
pub fn open_object_store(config: &ObjectStoreConfig) -> Result<Arc<dyn ObjectStore>> {
    open_with_limits(config, DEFAULT_LIMITS)
}

pub(crate) fn open_with_limits(config: &ObjectStoreConfig, limits: RequestLimits) -> Result<Arc<dyn ObjectStore>> {
    let clients = S3Clients {
        default_client: build_client(config, limits)?,
        upload_client: build_client(config, UPLOAD_LIMITS)?,
    };
    apply_prefix(&clients, config)
}

fn apply_prefix(clients: &S3Clients, config: &ObjectStoreConfig) -> Result<Arc<dyn ObjectStore>> {
    let store = Arc::new(PrefixStore::new(clients.clone(), parse_prefix(config)?));
    Ok(match find_parent_config(config) {
        Some(parent) => Arc::new(BranchStore::new(store, apply_prefix(clients, &parent)?)),
        None => store,
    })
}

fn parse_prefix(config: &ObjectStoreConfig) -> Result<Path> {
    Path::parse(&config.prefix)
        .map_err(|cause| error!(InvalidInput, "object_store.prefix {:?} is invalid: {cause}", config.prefix))
}

/// Returns `s3://bucket/prefix`, without a trailing slash.
pub fn get_root_uri(config: &ObjectStoreConfig) -> String {
    format!("s3://{}/{}", config.bucket, config.prefix.trim_matches('/')).trim_end_matches('/').to_owned()
}

/// Converts a failure of `operation`, such as "reading manifest 7", keeping the root cause in the message.
pub fn convert_store_error(operation: impl std::fmt::Display, cause: &object_store::Error) -> Error {
    let message = cause.to_string();
    let sources = std::iter::successors(std::error::Error::source(cause), |source| source.source());
    match sources.last().map(ToString::to_string).filter(|root_cause| !message.contains(root_cause)) {
        Some(root_cause) => error!(ObjectStore, "object store failed while {operation}: {root_cause} ({message})"),
        None => error!(ObjectStore, "object store failed while {operation}: {message}"),
    }
}

/// Returns HTTP options that trust `config.ca_certificate`.
pub fn create_client_options(config: &ObjectStoreConfig) -> Result<ClientOptions> {
    let Some(path) = &config.ca_certificate else { return Ok(ClientOptions::new()) };
    let describe_error = |cause: &dyn std::fmt::Display| {
        error!(InvalidInput, "cannot read object_store.ca_certificate {}: {cause}", path.display())
    };
    let pem = std::fs::read(path).map_err(|cause| describe_error(&cause))?;
    let certificates = Certificate::from_pem_bundle(&pem).map_err(|cause| describe_error(&cause))?;
    Ok(certificates.into_iter().fold(ClientOptions::new(), ClientOptions::with_root_certificate))
}

fn create_authenticated_builder(source: &CredentialSource) -> AmazonS3Builder {
    let builder = AmazonS3Builder::new();
    match source {
        CredentialSource::Key(key) => {
            builder.with_access_key_id(&key.access_key_id).with_secret_access_key(&key.secret_access_key.0)
        }
        CredentialSource::Environment => {
            let environment = AmazonS3Builder::from_env();
            let options =
                CREDENTIAL_OPTIONS.into_iter().filter_map(|key| Some((key, environment.get_config_value(&key)?)));
            options.fold(builder, |builder, (key, value)| builder.with_config(key, value))
        }
    }
}

fn build_client(config: &ObjectStoreConfig, limits: RequestLimits) -> Result<AmazonS3> {
    let RequestLimits { read_timeout, max_backoff, retry_timeout } = limits;
    let is_plain_http = config.endpoint.starts_with("http://");
    let options = create_client_options(config)?
        .with_allow_http(is_plain_http)
        .with_connect_timeout(CONNECT_TIMEOUT)
        .with_timeout_disabled()
        .with_read_timeout(read_timeout);
    let backoff = BackoffConfig { init_backoff: Duration::from_millis(25), max_backoff, base: 3.0 };
    let router = Router::create(config)
        .map_err(|cause| error!(InvalidInput, "the address of an object-store node is invalid: {cause}"))?;
    create_authenticated_builder(&config.read_write)
        .with_client_options(options)
        .with_http_connector(S3Connector { retry_timeout, router })
        .with_retry(RetryConfig { backoff, max_retries: usize::MAX, retry_timeout })
        .with_endpoint(&config.endpoint)
        .with_region(&config.region)
        .with_bucket_name(&config.bucket)
        .build()
        .map_err(|cause| error!(InvalidInput, "the object_store configuration is invalid: {cause}"))
}

/// Chooses the timeout by request type, and counts requests, which is what S3 bills.
#[derive(Clone, Debug)]
struct S3Clients {
    default_client: AmazonS3,
    upload_client: AmazonS3,
}

impl std::fmt::Display for S3Clients {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.default_client.fmt(formatter)
    }
}

fn count_request(operation: &'static str) {
    metrics::counter!("waterline_object_store_requests_total", "operation" => operation).increment(1);
}

/// The body of a GET, whose rest is requested again if it stalls or is cut. The `object_store` crate does that only within
/// `retry_timeout` of the first request, however much has arrived since.
struct ResumableBody {
    client: AmazonS3,
    path: Path,
    e_tag: Option<String>,
    remaining_range: Range<u64>,
    chunks: BoxStream<'static, object_store::Result<Bytes>>,
    /// False from a resumption until its first bytes.
    can_resume: bool,
}

impl ResumableBody {
    async fn read_chunk(mut self) -> object_store::Result<Option<(Bytes, Self)>> {
        loop {
            match self.chunks.try_next().await {
                Ok(None) => return Ok(None),
                Ok(Some(chunk)) => {
                    self.remaining_range.start += chunk.len() as u64;
                    self.can_resume |= !chunk.is_empty();
                    return Ok(Some((chunk, self)));
                }
                Err(_) if self.remaining_range.is_empty() => return Ok(None),
                Err(_) if self.can_resume && self.e_tag.is_some() => {
                    count_request("get");
                    let options = GetOptions {
                        range: Some(self.remaining_range.clone().into()),
                        if_match: self.e_tag.clone(),
                        ..GetOptions::default()
                    };
                    self.chunks = self.client.get_opts(&self.path, options).await?.into_stream();
                    self.can_resume = false;
                }
                Err(error) => return Err(error),
            }
        }
    }
}

#[async_trait]
impl ObjectStore for S3Clients {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> object_store::Result<PutResult> {
        count_request("put");
        let is_large = payload.content_length() > LARGE_UPLOAD_BYTES;
        if is_large { &self.upload_client } else { &self.default_client }.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> object_store::Result<Box<dyn MultipartUpload>> {
        count_request("put_multipart");
        self.upload_client.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> object_store::Result<GetResult> {
        count_request(if options.head { "head" } else { "get" });
        let mut result = self.default_client.get_opts(path, options).await?;
        if let GetResultPayload::Stream(chunks) = result.payload {
            let body = ResumableBody {
                client: self.default_client.clone(),
                path: path.clone(),
                e_tag: result.meta.e_tag.clone(),
                remaining_range: result.range.clone(),
                chunks,
                can_resume: true,
            };
            result.payload = GetResultPayload::Stream(stream::try_unfold(body, ResumableBody::read_chunk).boxed());
        }
        Ok(result)
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, object_store::Result<Path>>,
    ) -> BoxStream<'static, object_store::Result<Path>> {
        count_request("delete");
        self.upload_client.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, object_store::Result<ObjectMeta>> {
        count_request("list");
        self.default_client.list(prefix)
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, object_store::Result<ObjectMeta>> {
        count_request("list");
        self.default_client.list_with_offset(prefix, offset)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> object_store::Result<ListResult> {
        count_request("list");
        self.default_client.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> object_store::Result<()> {
        count_request("copy");
        self.upload_client.copy_opts(from, to, options).await
    }
}
