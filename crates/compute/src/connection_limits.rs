//! Applies the CONNECTION LIMIT of roles and databases to the sessions of all compute nodes.
//!
//! A login registers its session, and then counts those that began no later. So of two concurrent logins on different nodes, one
//! sees the other, and only the later one is refused. The sessions of a node that does not respond are not counted.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use waterline_ipc::sessions::{Database, Role};
use waterline_protocol::{NodeConfig, NodeContext};

use crate::peer_client::PeerClient;

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
/// Logins do not wait for a node for this long after its timeout.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// Selects the `SessionKey` of each client that a limit may count.
const SESSIONS_QUERY: &str = "
    SELECT coalesce(json_agg(json_build_array(usesysid::int8, datid::int8, (extract(epoch FROM backend_start) * 1e6)::int8)), '[]')
    FROM pg_stat_activity WHERE backend_type = 'client backend' AND usename IS DISTINCT FROM current_user
        AND (usesysid IN (SELECT oid FROM pg_roles WHERE rolconnlimit >= 0)
            OR datid IN (SELECT oid FROM pg_database WHERE datconnlimit >= 0))
        AND usesysid IS NOT NULL AND datid IS NOT NULL";

/// The OIDs of a session's role and database, and its start in microseconds since the Unix epoch.
pub type SessionKey = (u32, u32, i64);

/// The last result of `SESSIONS_QUERY` on one node.
#[derive(Default)]
struct SessionList {
    /// The logins that began before this time use `sessions`.
    expiry_time: Option<Instant>,
    sessions: Arc<[SessionKey]>,
}

pub struct ConnectionLimits {
    context: NodeContext,
    /// By node name. The inner lock makes concurrent logins share a query.
    lists: Mutex<HashMap<String, Arc<tokio::sync::Mutex<SessionList>>>>,
}

pub fn format_role_error(role: &Role) -> String {
    format!("too many connections for role \"{}\"", String::from_utf8_lossy(&role.name))
}

pub fn format_database_error(database: &Database) -> String {
    format!("too many connections for database \"{}\"", String::from_utf8_lossy(&database.name))
}

impl ConnectionLimits {
    pub fn new(context: NodeContext) -> Self {
        Self { context, lists: Mutex::default() }
    }

    /// Returns PostgreSQL's message if the registered session that began at `start_time` exceeds a limit.
    /// `list_local_sessions` includes that session.
    pub async fn find_exceeded_limit(
        &self,
        role: &Role,
        database: &Database,
        start_time: i64,
        list_local_sessions: impl FnOnce() -> Arc<[SessionKey]>,
    ) -> Option<String> {
        if role.is_superuser || role.connection_limit.or(database.connection_limit).is_none() {
            return None;
        }
        let mut nodes = self
            .context
            .config
            .with_current(|config| Vec::from_iter(config.iter_nodes(waterline_protocol::Role::Compute).cloned()));
        nodes.retain(|node| node.name != self.context.node.name);
        let database_name = String::from_utf8_lossy(&database.name);
        let mut lists =
            futures::future::join_all(nodes.iter().map(|node| self.list_sessions(node, &database_name))).await;
        lists.push(list_local_sessions());
        let (mut role_count, mut database_count) = (0, 0);
        for &(role_oid, database_oid, _) in lists.iter().flat_map(|list| &**list).filter(|key| key.2 <= start_time) {
            role_count += usize::from(role_oid == role.oid);
            database_count += usize::from(database_oid == database.oid);
        }
        if role.connection_limit.is_some_and(|limit| role_count > limit) {
            return Some(format_role_error(role));
        }
        database.connection_limit.is_some_and(|limit| database_count > limit).then(|| format_database_error(database))
    }

    async fn list_sessions(&self, node: &NodeConfig, database_name: &str) -> Arc<[SessionKey]> {
        let call_time = Instant::now();
        let list = self.lists.lock().entry(node.name.to_string()).or_default().clone();
        let mut list = list.lock().await;
        if list.expiry_time.is_none_or(|time| time <= call_time) {
            let query_time = Instant::now();
            let result = tokio::time::timeout(RESPONSE_TIMEOUT, self.query_sessions(node, database_name)).await;
            let expiry_time = Some(if result.is_ok() { query_time } else { Instant::now() + RETRY_INTERVAL });
            let sessions = result.unwrap_or_else(|timeout| Err(timeout.into())).unwrap_or_else(|cause| {
                tracing::warn!(%cause, "CONNECTION LIMIT omits the sessions of {}", node.name);
                Vec::new()
            });
            *list = SessionList { expiry_time, sessions: sessions.into() };
        }
        list.sessions.clone()
    }

    async fn query_sessions(&self, node: &NodeConfig, database_name: &str) -> Result<Vec<SessionKey>> {
        let client = PeerClient { config: &self.context.config, node };
        let output = client.run_query(database_name, SESSIONS_QUERY).await?.map_err(anyhow::Error::msg)?;
        Ok(serde_json::from_str(&output)?)
    }
}
