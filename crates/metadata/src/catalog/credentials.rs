//! Storage settings for engines, with temporary credentials that read one table's objects and nothing else.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use object_store::ClientOptions;
use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::{HttpClient, HttpConnector, HttpRequestBody, ReqwestConnector};
use quick_cache::sync::Cache;
use serde::Deserialize;
use serde_json::json;
use waterline_columnar::{ICEBERG_PREFIX, get_table_prefix};
use waterline_protocol::ClusterConfig;
use waterline_protocol::analytics::CredentialVending;
use waterline_types::{Result, error};

use super::table::TableSource;

/// Credentials are handed out for this long, and then still outlast the longest scan.
const REUSE_PERIOD: Duration = Duration::from_secs(900);
/// The limit of STS.
const MAX_SESSION_SECONDS: u64 = 43_200;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const CACHED_SESSION_COUNT: usize = 4096;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct AssumeRoleResponse {
    assume_role_result: AssumeRoleResult,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct AssumeRoleResult {
    credentials: Session,
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Session {
    access_key_id: String,
    secret_access_key: String,
    session_token: String,
}

pub struct CredentialVendor {
    config: Arc<ClusterConfig>,
    client: HttpClient,
    sessions: Cache<Vec<String>, (Session, Instant)>,
}

/// Returns the key prefixes, relative to the cluster's, that reading the table needs.
pub fn list_key_prefixes(source: &TableSource) -> Vec<String> {
    let file_prefixes = source.iter_partition_ids().map(get_table_prefix);
    file_prefixes.chain([format!("{ICEBERG_PREFIX}/{}/", source.descriptor.id)]).collect()
}

impl CredentialVendor {
    pub fn new(config: Arc<ClusterConfig>) -> anyhow::Result<Self> {
        let options = ClientOptions::new().with_allow_http(true).with_timeout(REQUEST_TIMEOUT);
        let client = ReqwestConnector::default().connect(&options)?;
        Ok(Self { config, client, sessions: Cache::new(CACHED_SESSION_COUNT) })
    }

    pub async fn get_storage_properties(&self, key_prefixes: &Vec<String>) -> Result<BTreeMap<&'static str, String>> {
        let store = &self.config.object_store;
        let mut properties = BTreeMap::from([
            ("s3.endpoint", store.endpoint.clone()),
            ("s3.region", store.region.clone()),
            ("client.region", store.region.clone()),
            ("s3.path-style-access", "true".to_owned()),
        ]);
        if self.config.analytics.credential_vending == CredentialVending::None {
            return Ok(properties);
        }
        self.sessions.remove_if(key_prefixes, |(_, requested_at)| requested_at.elapsed() >= REUSE_PERIOD);
        let create_session = async {
            let requested_at = Instant::now();
            let session = self.assume_role(key_prefixes).await;
            session.map(|session| (session, requested_at)).map_err(|cause| {
                error!(ObjectStore, "object store failed while issuing credentials (STS AssumeRole): {cause:#}")
            })
        };
        let (session, _) = self.sessions.get_or_insert_async(key_prefixes, create_session).await?;
        properties.insert("s3.access-key-id", session.access_key_id);
        properties.insert("s3.secret-access-key", session.secret_access_key);
        properties.insert("s3.session-token", session.session_token);
        Ok(properties)
    }

    async fn assume_role(&self, key_prefixes: &[String]) -> anyhow::Result<Session> {
        let (store, analytics) = (&self.config.object_store, &self.config.analytics);
        let root_arn = waterline_columnar::get_root_uri(store).replacen("s3://", "arn:aws:s3:::", 1);
        let resources: Vec<_> = key_prefixes.iter().map(|prefix| format!("{root_arn}/{prefix}*")).collect();
        let statement = json!({ "Effect": "Allow", "Action": ["s3:GetObject"], "Resource": resources });
        let duration_seconds =
            (self.config.settings.max_scan_seconds + REUSE_PERIOD.as_secs()).min(MAX_SESSION_SECONDS);
        let form = form_urlencoded::Serializer::new(String::new())
            .extend_pairs([("Action", "AssumeRole"), ("Version", "2011-06-15"), ("RoleSessionName", "waterline")])
            .extend_pairs(analytics.role_arn.iter().map(|arn| ("RoleArn", arn)))
            .append_pair("DurationSeconds", &duration_seconds.to_string())
            .append_pair("Policy", &json!({ "Version": "2012-10-17", "Statement": [statement] }).to_string())
            .finish();
        let endpoint = analytics.sts_endpoint.as_ref().unwrap_or(&store.endpoint);
        let mut request = axum::http::Request::post(format!("{}/", endpoint.trim_end_matches('/')))
            .header("content-type", "application/x-www-form-urlencoded")
            .body(HttpRequestBody::from(form))?;
        let credential = AwsCredential {
            key_id: store.read_only.access_key_id.clone(),
            secret_key: store.read_only.secret_access_key.0.clone(),
            token: None,
        };
        AwsAuthorizer::new(&credential, "sts", &store.region).try_authorize(&mut request, None)?;
        let response = self.client.execute(request).await?;
        let status = response.status();
        let body = response.into_body().bytes().await?;
        anyhow::ensure!(status.is_success(), "status {status}: {}", String::from_utf8_lossy(&body));
        Ok(quick_xml::de::from_reader::<_, AssumeRoleResponse>(&body[..])?.assume_role_result.credentials)
    }
}
