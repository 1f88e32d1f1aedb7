//! Storage settings for engines, with temporary credentials that read one table's objects and nothing else.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::{HttpClient, HttpConnector, HttpRequestBody, ReqwestConnector};
use quick_cache::sync::Cache;
use serde::Deserialize;
use tokio::sync::Notify;
use waterline_columnar::{FileName, get_root_uri};
use waterline_protocol::analytics::{CREDENTIAL_REUSE_SECONDS, CredentialVending};
use waterline_protocol::{ClusterConfig, NodeContext};
use waterline_types::{Result, error};

use super::session_policy::PolicyFormatter;
use super::table::TableSource;

const CONCURRENT_REQUEST_COUNT: usize = 8;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const CACHED_SESSION_COUNT: usize = 4096;
const PROBE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// No object has this prefix.
const PROBE_KEY_PREFIX: &str = "probe";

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

/// The settings with which an engine reads the objects under `key_prefixes`.
pub struct StorageScope {
    pub key_prefixes: Vec<String>,
    pub properties: BTreeMap<&'static str, String>,
}

pub struct CredentialVendor {
    config: Arc<ClusterConfig>,
    client: HttpClient,
    sessions: Cache<Vec<String>, (Session, Instant)>,
    has_failed: Notify,
}

impl CredentialVendor {
    pub fn new(config: Arc<ClusterConfig>) -> anyhow::Result<Self> {
        let options = waterline_columnar::create_client_options(&config.object_store)?;
        let client =
            ReqwestConnector::default().connect(&options.with_allow_http(true).with_timeout(REQUEST_TIMEOUT))?;
        Ok(Self { config, client, sessions: Cache::new(CACHED_SESSION_COUNT), has_failed: Notify::new() })
    }

    /// Requests credentials now and after a client's request has failed, and reports failures until one request succeeds.
    pub async fn probe_vending(&self, context: &NodeContext) -> Infallible {
        if self.config.analytics.credential_vending == CredentialVending::None {
            return std::future::pending().await;
        }
        loop {
            // One failure may only mean that this process was paused.
            let mut is_repeated = false;
            while let Err(cause) = self.assume_role(&[PROBE_KEY_PREFIX.to_owned()]).await {
                context.status.lock().credential_problem = std::mem::replace(&mut is_repeated, true).then(|| {
                    format!(
                        "the catalog cannot issue credentials, so engines cannot read tables. Check \
                         object_store.read_only, analytics.sts_endpoint and analytics.role_arn. STS AssumeRole \
                         failed: {}",
                        format!("{cause:#}").replace('\n', " ")
                    )
                });
                tokio::time::sleep(PROBE_RETRY_INTERVAL).await;
            }
            context.status.lock().credential_problem = None;
            self.has_failed.notified().await;
        }
    }

    fn create_policy_formatter(&self) -> PolicyFormatter {
        PolicyFormatter::new(&get_root_uri(&self.config.object_store), self.config.analytics.role_arn.as_deref())
    }

    /// Returns at least one scope. The first covers the Iceberg metadata.
    pub async fn get_scopes(
        &self,
        source: &TableSource,
        excluded_files: &[FileName],
        can_read_all_tables: bool,
    ) -> Result<Vec<StorageScope>> {
        let groups = self.create_policy_formatter().group_key_prefixes(source, excluded_files, can_read_all_tables);
        let scopes = stream::iter(groups).map(|key_prefixes| async move {
            Ok(StorageScope { properties: self.get_storage_properties(&key_prefixes).await?, key_prefixes })
        });
        scopes.buffered(CONCURRENT_REQUEST_COUNT).try_collect().await
    }

    async fn get_storage_properties(&self, key_prefixes: &Vec<String>) -> Result<BTreeMap<&'static str, String>> {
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
        self.sessions
            .remove_if(key_prefixes, |(_, requested_at)| requested_at.elapsed().as_secs() >= CREDENTIAL_REUSE_SECONDS);
        let create_session = async {
            let requested_at = Instant::now();
            let session = self.assume_role(key_prefixes).await;
            session.map(|session| (session, requested_at)).map_err(|cause| {
                self.has_failed.notify_one();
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
        let is_aws = store.endpoint.contains(".amazonaws.com");
        anyhow::ensure!(
            !is_aws || (analytics.sts_endpoint.is_some() && analytics.role_arn.is_some()),
            "AWS requires analytics.sts_endpoint and analytics.role_arn"
        );
        let duration_seconds = self.config.settings.max_scan_seconds + CREDENTIAL_REUSE_SECONDS;
        let form = form_urlencoded::Serializer::new(String::new())
            .extend_pairs([("Action", "AssumeRole"), ("Version", "2011-06-15"), ("RoleSessionName", "waterline")])
            .extend_pairs(analytics.role_arn.iter().map(|arn| ("RoleArn", arn)))
            .append_pair("DurationSeconds", &duration_seconds.to_string())
            .append_pair("Policy", &self.create_policy_formatter().format_policy(key_prefixes))
            .finish();
        let endpoint = analytics.sts_endpoint.as_ref().unwrap_or(&store.endpoint);
        let mut request = axum::http::Request::post(format!("{}/", endpoint.trim_end_matches('/')))
            .header("content-type", "application/x-www-form-urlencoded")
            .body(HttpRequestBody::from(form))?;
        let key = store.read_only.as_ref().expect("a valid configuration with vending has object_store.read_only");
        let credential = AwsCredential {
            key_id: key.access_key_id.clone(),
            secret_key: key.secret_access_key.0.clone(),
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
