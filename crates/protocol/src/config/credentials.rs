//! The `[credentials]` section. A secondary value is accepted and never sent, so that a rotation needs no common instant.

use serde::{Deserialize, Serialize};

use super::Secret;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credentials {
    /// Authenticates nodes and administrative commands to each other.
    pub cluster_secret: Secret,
    pub secondary_cluster_secret: Option<Secret>,
    /// The initial password of the PostgreSQL role `postgres`.
    pub postgres_password: Secret,
    /// The bearer token of the catalog and the query server.
    pub analytics_token: Secret,
    pub secondary_analytics_token: Option<Secret>,
    /// Grants access to the status page and the metrics in a cluster with TLS.
    pub monitoring_token: Option<Secret>,
}

impl Credentials {
    pub fn iter_cluster_secrets(&self) -> impl Iterator<Item = &Secret> {
        std::iter::once(&self.cluster_secret).chain(&self.secondary_cluster_secret)
    }

    pub fn iter_analytics_tokens(&self) -> impl Iterator<Item = &Secret> {
        std::iter::once(&self.analytics_token).chain(&self.secondary_analytics_token)
    }
}
