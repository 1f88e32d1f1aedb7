//! Spreads a bucket over several servers, for tests that exceed one disk. Each object has one owner and no replica.
//!
//! Only column files are spread. All other objects, among them the manifests, are on the first member, so that a
//! listing of them is atomic.

use std::io;
use std::time::Duration;

use futures::future::try_join_all;
use hyper::header::AUTHORIZATION;
use object_store::ClientOptions;
use object_store::client::{HttpClient, HttpConnector, ReqwestConnector};
use s3s::{Body, HttpRequest, HttpResponse, S3Result, s3_error};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::storage::{ListingPage, ListingRequest};

pub const LIST_PATH: &str = "/_list";
pub const DELETE_PATH: &str = "/_delete";
const SPREAD_SUFFIXES: [&str; 2] = [".parquet", ".pack"];
/// A forwarded body is buffered. Waterline's largest is a part of 16 MiB.
const MAX_FORWARDED_BODY_BYTES: usize = 256 << 20;
const READ_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Default)]
pub struct Membership {
    /// The URL of each member, in the same order on all of them. Empty for a single server.
    pub urls: Vec<String>,
    pub own_index: usize,
    pub client_options: ClientOptions,
}

pub struct Members {
    membership: Membership,
    client: HttpClient,
    /// The value of the `Authorization` header of control requests.
    authorization: String,
}

impl Members {
    pub fn new(membership: Membership, secret: &str) -> object_store::Result<Self> {
        let options = membership.client_options.clone().with_allow_http(true);
        let options = options.with_timeout_disabled().with_read_timeout(READ_TIMEOUT);
        let client = ReqwestConnector::default().connect(&options)?;
        Ok(Self { membership, client, authorization: format!("Bearer {secret}") })
    }

    /// Returns the URL of the member that owns the object at the URI path `path`, unless that is this server. Any member
    /// answers a request for the bucket itself.
    pub fn find_remote_owner(&self, path: &str) -> Option<&str> {
        let Membership { urls, own_index, .. } = &self.membership;
        let (_, key) = path.trim_start_matches('/').split_once('/').filter(|(_, key)| !key.is_empty())?;
        let key: Vec<u8> = percent_encoding::percent_decode_str(key).collect();
        let is_spread = SPREAD_SUFFIXES.iter().any(|suffix| key.ends_with(suffix.as_bytes()));
        let index = if is_spread { crc32c::crc32c(&key) as usize % urls.len().max(1) } else { 0 };
        (index != *own_index).then(|| urls[index].as_str())
    }

    /// The `Host` header is kept, so the owner can verify the client's signature.
    pub async fn forward_request(&self, owner_url: &str, request: HttpRequest) -> io::Result<HttpResponse> {
        let (mut parts, mut body) = request.into_parts();
        let body = body.store_all_limited(MAX_FORWARDED_BODY_BYTES).await.map_err(io::Error::other)?;
        let target = parts.uri.path_and_query().map_or("/", |target| target.as_str());
        parts.uri = format!("{owner_url}{target}").parse().map_err(io::Error::other)?;
        let response = self.client.execute(HttpRequest::from_parts(parts, body.into())).await;
        Ok(response.map_err(io::Error::other)?.map(Body::http_body_unsync))
    }

    pub async fn list_remote_objects(&self, request: &ListingRequest) -> S3Result<Vec<ListingPage>> {
        self.call_other_members(LIST_PATH, request).await
    }

    pub async fn delete_remote_objects(&self, keys: &[String]) -> S3Result<()> {
        self.call_other_members::<()>(DELETE_PATH, &keys).await.map(drop)
    }

    async fn call_other_members<T: DeserializeOwned>(&self, path: &str, request: &impl Serialize) -> S3Result<Vec<T>> {
        let Membership { urls, own_index, .. } = &self.membership;
        let calls = urls.iter().enumerate().filter(|(index, _)| index != own_index).map(|(_, url)| async move {
            let result = self.call_member(format!("{url}{path}"), request).await;
            result.map_err(|error| s3_error!(ServiceUnavailable, "object store node {url} failed: {error:#}"))
        });
        try_join_all(calls.collect::<Vec<_>>()).await
    }

    async fn call_member<T: DeserializeOwned>(&self, url: String, request: &impl Serialize) -> anyhow::Result<T> {
        let builder = hyper::Request::post(url).header(AUTHORIZATION, &self.authorization);
        let response = self.client.execute(builder.body(serde_json::to_vec(request)?.into())?).await?;
        let status = response.status();
        let body = response.into_body().bytes().await?;
        anyhow::ensure!(status.is_success(), "status {status}: {}", String::from_utf8_lossy(&body));
        Ok(serde_json::from_slice(&body)?)
    }
}
