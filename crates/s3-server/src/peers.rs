//! Requests to the other nodes of the store.
//!
//! **Invariant.** A node that cannot be reached makes the whole request fail with status 503. Its keys are never reported
//! as absent, and never omitted from a listing.

use std::sync::OnceLock;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use hyper::StatusCode;
use hyper::body::Incoming;
use hyper::header::{HeaderName, HeaderValue};
use reqwest::{Certificate, RequestBuilder, Response};
use s3s::dto::StreamingBlob;
use s3s::{Body, HttpRequest, HttpResponse, S3Error, S3Result, s3_error};
use serde::Serialize;
use serde::de::DeserializeOwned;
use waterline_columnar::compute_owner_index;

use crate::listing::{ListingPage, ListingRequest};
use crate::membership::Membership;

/// Marks a request from another node. It is never forwarded again, and is refused by a node of another store.
pub const STORE_ID_HEADER: HeaderName = HeaderName::from_static("x-waterline-store-id");
pub const MEMBERSHIP_PATH: &str = "/_node/membership";
pub const LIST_PATH: &str = "/_node/list";
pub const DELETE_PATH: &str = "/_node/delete";
pub const READ_PATH: &str = "/_node/read";
/// Shorter than the 4 s after which Waterline's roles end an attempt, so that they get the node's name.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const LIST_TIMEOUT: Duration = Duration::from_secs(10);
const MEMBERSHIP_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct StoreNode {
    pub name: String,
    /// The scheme, host and port.
    pub url: String,
}

/// The default is a store of one node.
#[derive(Clone, Default)]
pub struct Topology {
    /// Sorted by name, with this node.
    pub nodes: Vec<StoreNode>,
    pub own_index: usize,
    /// The PEM bundle that the certificates of the nodes chain to.
    pub ca_certificates: Vec<u8>,
}

impl Topology {
    /// Returns the index of the node that owns `key`, unless that is this node.
    pub fn find_remote_owner(&self, key: &str) -> Option<usize> {
        Some(compute_owner_index(key, self.nodes.len().max(1))).filter(|&index| index != self.own_index)
    }
}

pub struct Peers {
    topology: Topology,
    client: reqwest::Client,
    bearer_token: String,
    /// Set once this node may serve requests.
    pub store_id: OnceLock<HeaderValue>,
}

impl Peers {
    pub fn new(topology: Topology, bearer_token: String) -> reqwest::Result<Self> {
        let client = reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .connect_timeout(CONNECT_TIMEOUT)
            .tls_certs_only(Certificate::from_pem_bundle(&topology.ca_certificates)?)
            .build()?;
        Ok(Self { topology, client, bearer_token, store_id: OnceLock::new() })
    }

    pub fn get_topology(&self) -> &Topology {
        &self.topology
    }

    /// Streams a signed request to the node that owns its key. The `Host` header is kept, so that node verifies the signature.
    pub async fn forward_request(&self, index: usize, request: HttpRequest<Incoming>) -> S3Result<HttpResponse> {
        metrics::counter!("waterline_s3_forwarded_requests_total").increment(1);
        let (parts, body) = request.into_parts();
        let path = parts.uri.path_and_query().map_or("/", |path| path.as_str());
        let request = self.client.request(parts.method, self.format_url(index, path)).headers(parts.headers);
        let response = self.send_request(index, request.body(reqwest::Body::wrap(body))).await?;
        Ok(HttpResponse::<reqwest::Body>::from(response).map(Body::http_body_unsync))
    }

    /// Returns the record of each node, this one included, so that a wrong address of its own shows too.
    pub async fn fetch_memberships(&self) -> Vec<Result<Membership, String>> {
        let fetch_membership = async |index| {
            let request = self.build_request(index, MEMBERSHIP_PATH, &()).timeout(MEMBERSHIP_TIMEOUT);
            self.fetch_json(index, request).await.map_err(|error| error.message().unwrap_or_default().to_owned())
        };
        join_all((0..self.topology.nodes.len()).map(fetch_membership)).await
    }

    /// Returns one page of each other node's own objects.
    pub async fn list_objects(&self, listing: &ListingRequest) -> S3Result<Vec<ListingPage>> {
        let indexes = (0..self.topology.nodes.len()).filter(|&index| index != self.topology.own_index);
        let list_node =
            |index| self.fetch_json(index, self.build_request(index, LIST_PATH, listing).timeout(LIST_TIMEOUT));
        try_join_all(indexes.map(list_node)).await
    }

    pub async fn delete_objects(&self, index: usize, keys: &[String]) -> S3Result<()> {
        self.fetch_json(index, self.build_request(index, DELETE_PATH, &keys)).await
    }

    pub async fn read_object(&self, index: usize, key: &str) -> S3Result<StreamingBlob> {
        let response = self.send_request(index, self.build_request(index, READ_PATH, &key)).await?;
        // The other control replies with this status have no store id.
        if response.status() == StatusCode::NOT_FOUND && response.headers().contains_key(STORE_ID_HEADER) {
            return Err(s3_error!(NoSuchKey));
        }
        Ok(Body::http_body_unsync(reqwest::Body::from(self.require_success(index, response).await?)).into())
    }

    fn format_url(&self, index: usize, path: &str) -> String {
        format!("{}{path}", self.topology.nodes[index].url)
    }

    fn build_request(&self, index: usize, path: &str, input: &impl Serialize) -> RequestBuilder {
        self.client.post(self.format_url(index, path)).bearer_auth(&self.bearer_token).json(input)
    }

    async fn send_request(&self, index: usize, request: RequestBuilder) -> S3Result<Response> {
        let request = self.store_id.get().into_iter().fold(request, |request, id| request.header(STORE_ID_HEADER, id));
        request.send().await.map_err(|cause| self.build_error(index, cause.without_url().into()))
    }

    async fn require_success(&self, index: usize, response: Response) -> S3Result<Response> {
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        Err(self.build_error(index, anyhow::anyhow!("{status}: {}", response.text().await.unwrap_or_default())))
    }

    async fn fetch_json<T: DeserializeOwned>(&self, index: usize, request: RequestBuilder) -> S3Result<T> {
        let response = self.require_success(index, self.send_request(index, request).await?).await?;
        response.json().await.map_err(|cause| self.build_error(index, cause.into()))
    }

    fn build_error(&self, index: usize, cause: anyhow::Error) -> S3Error {
        let StoreNode { name, url } = &self.topology.nodes[index];
        s3_error!(ServiceUnavailable, "the store node {name} at {url} is unavailable: {}", cause.root_cause())
    }
}
