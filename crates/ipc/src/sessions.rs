//! What a compute node's gateway and its PostgreSQL tell each other about logins and client sessions.
//!
//! Both sides come from one build, and nothing here is stored. Times are microseconds since the Unix epoch.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waterline_types::Lsn;

use crate::notifications::Subscription;

/// The first parameter of every startup packet that the gateway sends: a [`BackendRequest`] in postcard and Base64.
pub const REQUEST_PARAMETER: &str = "waterline.request";
/// The gateway passes a command of the replication protocol as a SET statement of this parameter.
pub const REPLICATION_COMMAND_PARAMETER: &str = "waterline.replication_command";
/// The type of the protocol message that holds a [`LoginCatalog`].
pub const LOGIN_CATALOG_TAG: u8 = b'w';
/// In the node's directory, which is the parent of PostgreSQL's working directory.
pub const SOCKET_FILE: &str = "sessions.sock";
/// Above Linux's `PID_MAX_LIMIT`, so that a session number is never a process id.
pub const FIRST_SESSION_NUMBER: i32 = 10_000_000;
/// A startup packet names this role if the session's own was dropped or renamed. It always exists, and has no privilege on any object.
pub const PLACEHOLDER_ROLE: &[u8] = b"pg_use_reserved_connections";

#[derive(Serialize, Deserialize)]
pub enum BackendRequest {
    /// Sends the [`LoginCatalog`] once it includes `schema_lsn`, and exits.
    ReadLoginCatalog { schema_lsn: Lsn },
    /// Serves clients that the gateway has authenticated: only `client`, if it is given. Fails if the names in the
    /// startup packet no longer have these OIDs. `role_name` is the one that the client logged in with.
    Serve {
        role_oid: u32,
        role_name: Bytes,
        database_oid: u32,
        scram_keys: ScramKeys,
        is_login: bool,
        client: Option<ClientIdentity>,
    },
}

/// What `use_scram_passthrough` of dblink and postgres_fdw logs in with.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ScramKeys {
    pub client_key: [u8; 32],
    pub server_key: [u8; 32],
}

#[derive(Serialize, Deserialize)]
pub struct LoginCatalog {
    /// The catalog includes every change at or below this position.
    pub schema_lsn: Lsn,
    /// Sorted by name.
    pub roles: Vec<Role>,
    pub databases: Vec<Database>,
    pub settings: LoginSettings,
}

#[derive(Serialize, Deserialize)]
pub struct Role {
    pub oid: u32,
    pub name: Bytes,
    pub password_verifier: Option<String>,
    pub valid_until: Option<i64>,
    pub can_login: bool,
    pub can_replicate: bool,
    pub is_superuser: bool,
    pub can_use_reserved_connections: bool,
    pub connection_limit: Option<usize>,
}

#[derive(Serialize, Deserialize)]
pub struct Database {
    pub oid: u32,
    pub name: Bytes,
    pub connection_limit: Option<usize>,
}

/// The PostgreSQL parameters that the gateway implements.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LoginSettings {
    pub authentication_timeout_seconds: u32,
    pub scram_iterations: u32,
    pub superuser_reserved_connections: usize,
    pub reserved_connections: usize,
    pub logs_connections: bool,
    pub logs_disconnections: bool,
    pub max_query_bytes: usize,
    /// For these four, 0 selects the operating system's default.
    pub keepalive_idle_seconds: u32,
    pub keepalive_interval_seconds: u32,
    pub keepalive_count: u32,
    pub user_timeout_ms: u32,
}

/// What a backend knows of the client that it serves. It has no padding, and every bit pattern is valid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[repr(C)]
pub struct ClientIdentity {
    /// Stands for the process id wherever a client can see one.
    pub session_number: i32,
    pub client_address: PlainAddress,
    pub server_address: PlainAddress,
}

/// A socket address with a fixed layout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[repr(C)]
pub struct PlainAddress {
    ipv6_octets: [u8; 16],
    port: u16,
}

impl From<SocketAddr> for PlainAddress {
    fn from(address: SocketAddr) -> Self {
        let ip = match address.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        Self { ipv6_octets: ip.octets(), port: address.port() }
    }
}

impl From<PlainAddress> for SocketAddr {
    fn from(address: PlainAddress) -> Self {
        Self::new(Ipv6Addr::from(address.ipv6_octets).to_canonical(), address.port)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionState {
    #[default]
    Idle,
    Active,
    IdleInTransaction,
    IdleInFailedTransaction,
}

/// What a session does, as the gateway sees it. An attached backend knows more.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Activity {
    pub state: SessionState,
    /// The batch waits in the queue of a row, and its snapshots have a position from before this was set.
    pub is_waiting_for_row: bool,
    pub state_change_time: i64,
    pub transaction_start_time: Option<i64>,
    pub query_start_time: Option<i64>,
    /// Possibly cut within a character.
    pub query: Vec<u8>,
    /// `query` is in the server's encoding instead of `client_encoding`.
    pub is_query_converted: bool,
    pub client_encoding: Vec<u8>,
    pub application_name: Vec<u8>,
}

/// A backend sends one request on each connection to [`SOCKET_FILE`]. The reply is a `Vec<SessionInfo>` of the sessions
/// that the request selects. Both are in postcard, and end with the stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SessionRequest {
    ListAll,
    ListInDatabase(u32),
    /// See [`Activity::is_waiting_for_row`].
    ListRowWaiters,
    Get(i32),
    Cancel(i32),
    Terminate(i32),
    /// The session has terminated its own backend. Selects no session.
    RecordTermination(i32),
    /// The reply is an `Option<DatabaseCounters>` instead, which is `None` if each session has its own backend.
    GetCounters,
    /// Takes the OID of a database, and selects no session.
    ResetCounters(u32),
    /// The reply is the session's `Subscription`.
    GetSubscription(i32),
    /// The reply is the new value of `dispatch::SessionState::listener_encoding`.
    SetSubscription(i32, Subscription),
    /// The reply is an `f64` from 0 to 1.
    GetNotificationQueueUsage,
    /// The reply is the `DatabaseTableCounts` that the gateway has collected since the last such request.
    TakeTableCounts,
    /// The reply is the `u64` count of the table's rows in the newest manifest that the gateway has loaded.
    GetTieredRowCount(waterline_types::TableId),
}

/// A session counter of `pg_stat_database`, and its index in [`SessionCounters`].
#[derive(Clone, Copy, Debug)]
pub enum SessionCounter {
    SessionMicroseconds,
    ActiveMicroseconds,
    IdleInTransactionMicroseconds,
    StartedSessions,
    AbandonedSessions,
    FatalSessions,
    KilledSessions,
    /// These two count the blocks that the gateway has ended, and add to PostgreSQL's counts.
    Commits,
    Rollbacks,
}

pub type SessionCounters = [i64; SessionCounter::Rollbacks as usize + 1];
/// By the OID of the database.
pub type DatabaseCounters = std::collections::BTreeMap<u32, SessionCounters>;

#[derive(Debug, Serialize, Deserialize)]
pub struct SessionInfo {
    pub identity: ClientIdentity,
    pub role_oid: u32,
    pub database_oid: u32,
    pub start_time: i64,
    pub tls: Option<TlsInfo>,
    /// The process id of the attached backend, or 0.
    pub backend_pid: i32,
    pub activity: Activity,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct TlsInfo {
    pub version: String,
    pub cipher: String,
    pub key_bits: i32,
}
