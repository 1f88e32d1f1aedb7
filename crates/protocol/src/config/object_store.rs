//! The `[object_store]` section.

use std::path::PathBuf;

use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::{ClusterConfig, NodeConfig, Role, Secret, TlsConfig, is_loopback_host, split_address};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ObjectStoreConfig {
    /// The URL of an S3 endpoint.
    #[serde(deserialize_with = "deserialize_endpoint")]
    pub endpoint: String,
    /// Permits `http://` beyond loopback.
    #[serde(default)]
    pub allow_http: bool,
    pub region: String,
    pub bucket: String,
    /// Prepended to every object name.
    #[serde(default)]
    pub prefix: String,
    /// Authorities that are trusted for the endpoint in addition to the system's.
    pub ca_certificate: Option<PathBuf>,
    pub read_write: CredentialSource,
    /// The key with which the catalog reads for analytics engines. Defaults to `read_write`.
    pub read_only: Option<AccessKey>,
    /// If `endpoint` is one of several `object-store` nodes, the addresses of [`ClusterConfig::list_store_nodes`].
    #[serde(skip)]
    pub node_addresses: Vec<String>,
}

impl ClusterConfig {
    /// Returns the nodes of the built-in store by name, which is the order that assigns keys to them.
    pub fn list_store_nodes(&self) -> Vec<&NodeConfig> {
        let mut nodes: Vec<_> = self.iter_nodes(Role::ObjectStore).collect();
        nodes.sort_by_key(|node| &node.name);
        nodes
    }

    /// The `object-store` nodes use TLS if the endpoint does, or if it is a proxy on loopback in front of other machines.
    pub fn get_store_node_tls(&self) -> Option<&TlsConfig> {
        let endpoint = &self.object_store.endpoint;
        let has_remote_node = self.iter_nodes(Role::ObjectStore).any(|node| !is_loopback_host(node.get_host()));
        self.tls
            .as_ref()
            .filter(|_| endpoint.starts_with("https://") || has_remote_node && !is_remote_http_url(endpoint))
    }

    /// Returns [`ObjectStoreConfig::node_addresses`]. Any other endpoint may be a proxy, which must get every request.
    pub(super) fn list_direct_store_addresses(&self) -> Vec<String> {
        let addresses: Vec<_> = self.list_store_nodes().iter().map(|node| node.address.clone()).collect();
        let authority = self.object_store.endpoint.trim_end_matches('/').split_once("://").map(|(_, rest)| rest);
        let is_node = addresses.iter().any(|address| authority == Some(address));
        if is_node && addresses.len() > 1 { addresses } else { Vec::new() }
    }
}

impl ObjectStoreConfig {
    /// Fails with the reason why `url` is not acceptable as an endpoint of this store.
    pub fn check_url(&self, url: &str) -> Result<(), &'static str> {
        if !url.starts_with("https://") && !url.starts_with("http://") {
            Err("expected a URL that starts with https:// or http://")
        } else if url.contains(char::is_whitespace) {
            Err("contains whitespace")
        } else if !is_request_url(url) {
            Err("expected a host, a port up to 65535, and no query or fragment")
        } else if is_remote_http_url(url) && !self.allow_http {
            Err("http:// to another machine is unencrypted; use https://, or set object_store.allow_http = true")
        } else {
            Ok(())
        }
    }
}

/// Returns whether a path can be appended to `url`, and both parsers of the HTTP client accept the result.
pub(super) fn is_request_url(url: &str) -> bool {
    let url = format!("{}/key", url.trim_end_matches('/'));
    url.parse::<http::Uri>().is_ok_and(|uri| uri.host().is_some() && uri.path().ends_with("/key"))
        && url::Url::parse(&url).is_ok()
}

/// Returns whether requests to `url` may cross a network unencrypted.
pub fn is_remote_http_url(url: &str) -> bool {
    let url = url.trim().to_ascii_lowercase();
    let Some(rest) = url.strip_prefix("http://") else { return false };
    let authority = rest.split('/').next().unwrap_or_default();
    !is_loopback_host(split_address(authority).map_or(authority.trim_matches(['[', ']']), |(host, _)| host))
}

/// Removes `user:password@`, which S3's signatures do not use, but which errors and engines would get with the URL.
fn deserialize_endpoint<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    let mut url = String::deserialize(deserializer)?;
    let authority_start = url.find("://").map_or(0, |offset| offset + "://".len());
    if let Some(length) = url[authority_start..].split('/').next().and_then(|authority| authority.rfind('@')) {
        url.drain(authority_start..=authority_start + length);
    }
    // A password with a slash cannot be told from a port and a path.
    if url.contains('@') {
        return Err(serde::de::Error::custom("expected a URL without a user and password; in a path, write @ as %40"));
    }
    Ok(url)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccessKey {
    pub access_key_id: String,
    pub secret_access_key: Secret,
}

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum CredentialSource {
    /// The process's `AWS_*` variables, or else the machine's instance role.
    Environment,
    #[serde(untagged)]
    Key(AccessKey),
}

impl CredentialSource {
    pub fn get_key(&self) -> Option<&AccessKey> {
        match self {
            Self::Environment => None,
            Self::Key(key) => Some(key),
        }
    }
}

/// A derived untagged enum would report neither the mistake inside a key nor its line.
impl<'de> Deserialize<'de> for CredentialSource {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(CredentialSourceVisitor)
    }
}

struct CredentialSourceVisitor;

const EXPECTED_SOURCE: &str = "\"environment\", or a table with access_key_id and secret_access_key";

impl<'de> Visitor<'de> for CredentialSourceVisitor {
    type Value = CredentialSource;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(EXPECTED_SOURCE)
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<CredentialSource, E> {
        match text {
            "environment" => Ok(CredentialSource::Environment),
            // The message omits the text, which may be a secret.
            _ => Err(E::custom(format!("expected {EXPECTED_SOURCE}"))),
        }
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<CredentialSource, A::Error> {
        AccessKey::deserialize(MapAccessDeserializer::new(map)).map(CredentialSource::Key)
    }
}
