//! The TOML file that describes a cluster. Every node and every command reads the same file.

use std::path::{Path, PathBuf};

use anyhow::Context;
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use waterline_types::NodeName;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    pub credentials: Credentials,
    /// Required if any listener is not on loopback.
    pub tls: Option<TlsConfig>,
    pub object_store: ObjectStoreConfig,
    #[serde(default)]
    pub settings: Settings,
    #[serde(rename = "node")]
    pub nodes: Vec<NodeConfig>,
}

/// A string that `Debug` does not print.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Secret(pub String);

impl Secret {
    pub fn generate() -> Self {
        Self(format!("{:032x}", rand::random::<u128>()))
    }

    /// Compares in constant time.
    pub fn matches(&self, candidate: &str) -> bool {
        subtle::ConstantTimeEq::ct_eq(self.0.as_bytes(), candidate.as_bytes()).into()
    }
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("<secret>")
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credentials {
    /// Authenticates nodes and administrative commands to each other.
    pub cluster_secret: Secret,
    /// The initial password of the PostgreSQL role `postgres`.
    pub postgres_password: Secret,
    /// The bearer token of the catalog and the query server.
    pub analytics_token: Secret,
}

/// Paths of PEM files.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    pub ca_certificate: PathBuf,
    pub certificate: PathBuf,
    pub private_key: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ObjectStoreConfig {
    /// The URL of an S3 endpoint.
    pub endpoint: String,
    pub region: String,
    pub bucket: String,
    /// Prepended to every object name.
    #[serde(default)]
    pub prefix: String,
    pub read_write: AccessKey,
    /// The key that the catalog gives to analytics engines.
    pub read_only: AccessKey,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccessKey {
    pub access_key_id: String,
    pub secret_access_key: Secret,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Settings {
    pub fold_interval_ms: u64,
    /// How long a manifest stays readable after it is superseded.
    pub retention_seconds: u64,
    /// How long a position that the catalog has served stays readable.
    pub max_scan_seconds: u64,
    /// The age at which an analytics position is refused.
    pub max_staleness_seconds: u64,
    /// The size at which compaction starts a new file.
    pub target_file_size: ByteSize,
    /// How long a silent compute node or query server keeps its locks.
    pub session_timeout_ms: u64,
    /// How long a client retries an unavailable role before it reports an error.
    pub retry_timeout_ms: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            fold_interval_ms: 3000,
            retention_seconds: 2 * 3600,
            max_scan_seconds: 2 * 3600,
            max_staleness_seconds: 60,
            target_file_size: ByteSize::mib(512),
            session_timeout_ms: 3000,
            retry_timeout_ms: 30_000,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    ObjectStore,
    Log,
    Metadata,
    Transcoder,
    Compactor,
    Pageserver,
    Query,
    Compute,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub name: NodeName,
    pub role: Role,
    /// The `host:port` of the role's main listener: PostgreSQL for `compute`, Flight SQL for `query`, S3 for
    /// `object-store`, and the cluster protocol for the others.
    pub address: String,
    /// Where the main listener binds, if not at `address`.
    pub listen_address: Option<String>,
    /// The `host:port` of the HTTP listener for status and metrics.
    pub admin_address: String,
    /// `metadata` only: the `host:port` of the Iceberg REST catalog.
    pub catalog_address: Option<String>,
    pub data_directory: PathBuf,
    /// Replicas of a shard are placed in different zones.
    #[serde(default)]
    pub zone: String,
    #[serde(default = "get_default_disk_budget")]
    pub disk_budget: ByteSize,
    #[serde(default = "get_default_memory_budget")]
    pub memory_budget: ByteSize,
    /// `object-store` only: latency added to every request.
    #[serde(default)]
    pub injected_latency_ms: u64,
}

pub fn get_default_disk_budget() -> ByteSize {
    ByteSize::gib(16)
}

pub fn get_default_memory_budget() -> ByteSize {
    ByteSize::gib(2)
}

impl NodeConfig {
    pub fn get_listen_address(&self) -> &str {
        self.listen_address.as_deref().unwrap_or(&self.address)
    }
}

impl ClusterConfig {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        toml::from_str(&text).with_context(|| format!("invalid configuration in {}", path.display()))
    }

    pub fn get_node(&self, name: &str) -> Option<&NodeConfig> {
        self.nodes.iter().find(|node| &*node.name == name)
    }

    pub fn iter_nodes(&self, role: Role) -> impl Iterator<Item = &NodeConfig> {
        self.nodes.iter().filter(move |node| node.role == role)
    }
}
