//! Runs the cluster-wide part of DDL: a session on each other node takes the same locks, and applies the history entry
//! before the client sees the commit.
//!
//! A node that does not answer is skipped. The commit then makes the log reject that node's open transactions, and the
//! node catches up by itself (`freshness`).

mod attempts;
pub mod libpq;
pub mod liveness;
pub mod nodes;
pub mod peer_session;
mod wait_deadline;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ffi::CStr;
use std::time::{Duration, Instant};

use pgrx::pg_sys;
use serde::{Deserialize, Serialize};
use waterline_ipc::block_on;
use waterline_types::process_name::get_node_name;
use waterline_types::record::CatalogChange;
use waterline_types::{ClusterId, ClusterVersion, Lsn, SequenceId};

use self::libpq::{Failure, PeerConnection};
use self::nodes::Node;
use crate::ddl::apply::temporary_dependents::StatementChanges;
use crate::ddl::locks::{HeldLock, TopOwnerScope, builtin_relations};
use crate::ddl::statements::{remote_dependents, restarts};
use crate::pg::error::{OrRaise, Report};
use crate::pg::local::BackendLocal;
use crate::pg::settings;
use crate::transaction::catalog::store::{self, HistoryEntry};
use crate::transaction::catalog::to_string;

pub const PEER_ROLE: &CStr = c"pg_waterline_peer";
/// Marks a backend that waits for another node.
pub const PEER_WAIT_EVENT: u32 = pg_sys::WaitEventIPC::WAIT_EVENT_MESSAGE_QUEUE_RECEIVE;
/// The supervisor writes these two files to the data directory.
const PASSWORD_FILE: &str = "waterline.peer_password";
const CA_CERTIFICATE_FILE: &str = "ca.crt";
pub const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a prepared entry waits for a conflicting transaction, which may need the head of the history to commit.
pub const CONFLICT_TIMEOUT: Duration = Duration::from_secs(2);
/// A transaction that has run for longer looks again, before it commits, for nodes that it has no session on.
const MAX_REGISTRY_AGE: Duration = Duration::from_millis(500);
/// How long a transaction waits for a free connection of another node, whose idle pooled backends exit after 60 s. The deadlock
/// detector does not see this wait.
const CONNECTION_SLOT_TIMEOUT: Duration = Duration::from_secs(75);
const CONNECTION_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const STORED_LOCKS_VERSION: ClusterVersion = ClusterVersion(5);
/// In the `Begin` of a session that holds no lock for the sender, and only has to end with its token. A node that supports only
/// version 4 treats it as any other session, so it takes all table locks in storage for a while if that exits without ROLLBACK.
const NO_CLIENT_PID: i32 = 0;
/// libpq reports no SQLSTATE for a refused connection.
const TOO_MANY_CLIENTS_MESSAGE: &str = "too many clients already";
/// GRANT takes no lock that conflicts with another change of privileges, and that error has no SQLSTATE of its own.
const CONCURRENT_UPDATE_MESSAGE: &str = "tuple concurrently updated";
/// These apply from the login. `Begin` undoes the other settings of `ALTER DATABASE` and `ALTER ROLE ALL`.
const SESSION_OPTIONS: &str = "-c idle_session_timeout=3s -c deadlock_timeout=200ms -c statement_timeout=0 \
    -c lock_timeout=0 -c transaction_timeout=0 -c idle_in_transaction_session_timeout=0 -c event_triggers=off \
    -c default_transaction_read_only=off -c default_transaction_isolation=read\\ committed -c log_statement=none \
    -c log_min_messages=panic -c role=none -c client_connection_check_interval=200ms";

#[derive(Debug, Serialize, Deserialize)]
pub enum PeerRequest {
    /// Fails unless the receiver is `target_name` in the cluster `cluster_id`. A registered address may have been reused,
    /// and a restored copy inherits the addresses of its source.
    Begin {
        cluster_id: ClusterId,
        target_name: String,
        node_name: String,
        /// The sender's process, or `NO_CLIENT_PID`.
        pid: i32,
        /// See `liveness`.
        token: u64,
    },
    Lock {
        locks: Vec<HeldLock>,
        /// See `restarts`. A request that yields fails with 40P01.
        can_yield: bool,
        /// For these two, see `locks::order`.
        named_relations: Vec<u32>,
        is_restart: bool,
    },
    /// Releases those of the locks that are held.
    Unlock {
        locks: Vec<HeldLock>,
        /// As in `Prepare`. The locks of the later requests are released too.
        request_count: usize,
    },
    /// Writes the entry `version` without committing it. `entry` is `None` if that could not be undone.
    Prepare {
        version: u64,
        entry: Option<HistoryEntry>,
        /// The number of `CheckTemporaryDependents` requests that were not rolled back.
        request_count: usize,
    },
    Apply {
        version: u64,
        lsn: Lsn,
    },
    /// Fails if the database has sessions, as DROP DATABASE does.
    CheckDatabaseIsUnused {
        database: u32,
    },
    /// Fails if the template has sessions, as CREATE DATABASE does.
    CheckTemplateIsUnused {
        template: u32,
    },
    DiscardSequenceRange {
        sequence: SequenceId,
        lsn: Lsn,
    },
    /// Releases each lock as soon as it is granted, so it never waits while it holds one.
    WaitForLocks {
        locks: Vec<HeldLock>,
    },
    CheckTemporaryDependents {
        changes: StatementChanges,
        /// The number of earlier such requests of the transaction that were not rolled back.
        request_index: usize,
    },
    /// Comes through a second session. See `wait_deadline`.
    ExtendWait {
        token: u64,
        timeout: Duration,
    },
    /// Fails unless `role` may terminate each session of `database`. Needs cluster version 5.
    CheckTerminationPrivilege {
        database: u32,
        role: u32,
    },
    /// Fails unless the node has taken all its table locks in storage since it started. Needs cluster version 5.
    CheckLocksAreStored,
}

const fn build_lock_request(locks: Vec<HeldLock>) -> PeerRequest {
    PeerRequest::Lock { locks, can_yield: false, named_relations: Vec::new(), is_restart: false }
}

/// Only shows whether a session is alive.
const EMPTY_REQUEST: PeerRequest = build_lock_request(Vec::new());

/// Returns `sqlstate` if it is one with which another node's checks refuse a change.
fn find_check_sqlstate(sqlstate: &str) -> Option<&'static str> {
    ["0A000", "2BP01", "42501", "55006"].into_iter().find(|&code| code == sqlstate)
}

/// The error of a request that waits for locks.
struct Refusal {
    node_name: String,
    sqlstate: &'static str,
    message: String,
}

impl Refusal {
    fn raise(self) -> ! {
        let detail = match self.sqlstate {
            code if find_check_sqlstate(code).is_some() => {
                format!("The temporary object is on {}.", get_node_name(&self.node_name))
            }
            _ => format!("The lock is held on {}.", get_node_name(&self.node_name)),
        };
        Report::new(self.sqlstate, self.message).with_detail(detail).raise()
    }
}

struct Peer {
    node: Node,
    connection: PeerConnection,
}

#[derive(Default)]
struct Peers {
    /// The sessions that have begun a transaction for the current one, or `None` before the first request.
    active: Option<Vec<Peer>>,
    idle: Vec<Peer>,
    /// The other nodes, and when they were listed.
    registry: Option<(Vec<Node>, Instant)>,
    /// The locks that some node may hold.
    requested_locks: BTreeSet<HeldLock>,
    /// The locks that all active sessions hold.
    granted_locks: BTreeSet<HeldLock>,
    /// The nodes that the current transaction has skipped after a timeout.
    unresponsive_nodes: BTreeSet<String>,
}

static PEERS: BackendLocal<RefCell<Peers>> = BackendLocal::new(RefCell::new(Peers {
    active: None,
    idle: Vec::new(),
    registry: None,
    requested_locks: BTreeSet::new(),
    granted_locks: BTreeSet::new(),
    unresponsive_nodes: BTreeSet::new(),
}));

/// An interrupted wait costs the transaction its session on that node. So `wait` defers interrupts if the transaction can
/// continue after the error.
unsafe fn run_session_wait<T>(wait: impl FnOnce() -> T) -> T {
    let holdoff_count = u32::from(restarts::has_user_subtransaction());
    pg_sys::InterruptHoldoffCount += holdoff_count;
    let result = wait();
    pg_sys::InterruptHoldoffCount -= holdoff_count;
    result
}

fn build_query(request: &PeerRequest) -> String {
    let payload = postcard::to_stdvec(request).expect("a request is serializable");
    let digits: String = payload.iter().map(|byte| format!("{byte:02x}")).collect();
    format!("SELECT waterline.serve_peer(pg_catalog.decode('{digits}', 'hex'))")
}

pub unsafe fn connect(node: &Node) -> Result<PeerConnection, Failure> {
    let (host, port) = node.address.rsplit_once(':').unwrap_or((&node.address, ""));
    let password = std::fs::read_to_string(PASSWORD_FILE).unwrap_or_default();
    let has_tls = std::fs::exists(CA_CERTIFICATE_FILE).unwrap_or(false);
    let own_name = nodes::get_own_name();
    let parameters = [
        (c"host", host.trim_matches(['[', ']'])),
        (c"port", port),
        (c"dbname", &to_string(pg_sys::get_database_name(pg_sys::MyDatabaseId))),
        (c"user", &PEER_ROLE.to_string_lossy()),
        (c"password", &password),
        (c"require_auth", "scram-sha-256"),
        (c"sslmode", if has_tls { "verify-ca" } else { "disable" }),
        (c"sslrootcert", CA_CERTIFICATE_FILE),
        (c"sslcertmode", "disable"),
        (c"gssencmode", "disable"),
        (c"application_name", get_node_name(&own_name)),
        (c"options", SESSION_OPTIONS),
    ];
    PeerConnection::connect(&parameters, Instant::now() + RESPONSE_TIMEOUT)
}

unsafe fn build_begin_query(node: &Node, pid: i32, token: u64) -> String {
    let (cluster_id, node_name) = (nodes::get_cluster_id().or_raise(), nodes::get_own_name());
    build_query(&PeerRequest::Begin { cluster_id, target_name: node.name.clone(), node_name, pid, token })
}

impl Peer {
    unsafe fn begin(node: &Node, idle_connection: Option<PeerConnection>) -> Result<Self, Failure> {
        let token = run_session_wait(liveness::acquire_token);
        let query = format!("BEGIN; {}", build_begin_query(node, pg_sys::MyProcPid, token));
        let try_begin = |mut connection: PeerConnection| {
            let deadline = Instant::now() + RESPONSE_TIMEOUT;
            connection.finish_query(deadline)?;
            connection.send_query(&query)?;
            connection.finish_query(deadline).map(|()| connection)
        };
        let result = match idle_connection.map(try_begin) {
            None | Some(Err(Failure::Disconnected(_) | Failure::Statement { .. })) => connect(node).and_then(try_begin),
            Some(result) => result,
        };
        result.map(|connection| Self { node: node.clone(), connection })
    }

    /// Like `begin`, but waits while `node` has no free connection, and then raises an error. Such a node must not be skipped.
    ///
    /// Nor must one whose login may have waited for a LOCK TABLE of a system catalog. This node holds such a lock too.
    unsafe fn begin_when_admitted(node: &Node, mut idle_connection: Option<PeerConnection>) -> Result<Self, Failure> {
        let (start_time, lock_timeout) = (Instant::now(), settings::get_lock_timeout());
        loop {
            let mut locked_catalogs = builtin_relations::list_locked_catalogs();
            match Self::begin(node, idle_connection.take()) {
                Err(Failure::Timeout) => {
                    locked_catalogs.extend(builtin_relations::list_locked_catalogs());
                    if locked_catalogs.is_empty() {
                        return Err(Failure::Timeout);
                    }
                    builtin_relations::wait_for_catalogs(&locked_catalogs);
                    continue;
                }
                Err(Failure::Disconnected(message)) if message.contains(TOO_MANY_CLIENTS_MESSAGE) => {}
                result => return result,
            }
            let report = match start_time.elapsed() {
                elapsed if lock_timeout.is_some_and(|timeout| elapsed > timeout) => {
                    Report::new("55P03", "canceling statement due to lock timeout")
                }
                elapsed if elapsed > CONNECTION_SLOT_TIMEOUT => {
                    Report::new("53300", "could not lock on every compute node")
                }
                _ => {
                    crate::ddl::wait_for_latch(CONNECTION_RETRY_INTERVAL);
                    continue;
                }
            };
            report.with_detail(format!("All connections of {} are in use.", get_node_name(&node.name))).raise();
        }
    }

    unsafe fn run_query(&mut self, query: &str, timeout: Duration) -> Result<(), Failure> {
        self.connection.send_query(query)?;
        self.connection.finish_query(Instant::now() + timeout)
    }
}

unsafe fn report_skipped(node: &Node, failure: &Failure) {
    let cause = match failure {
        Failure::Interrupted => return,
        Failure::Timeout => {
            // `release_unheld_locks` has borrowed the state.
            if let Ok(mut state) = PEERS.try_borrow_mut() {
                state.unresponsive_nodes.insert(node.name.clone());
            }
            "no response"
        }
        Failure::Disconnected(message) | Failure::Statement { message, .. } => message,
    };
    let (error_level, message) = (pgrx::PgLogLevel::LOG_SERVER_ONLY, format!("skipping {}: {cause}", node.name));
    pgrx::ereport!(error_level, pgrx::PgSqlErrorCode::ERRCODE_CONNECTION_FAILURE, message);
    // If this fails, the next transaction tries again.
    let _ = nodes::remove_if_fenced(&node.name);
}

unsafe fn read_registry() -> Vec<Node> {
    let other_nodes = nodes::list_other_nodes().or_raise();
    PEERS.borrow_mut().registry = Some((other_nodes.clone(), Instant::now()));
    other_nodes
}

/// Takes the active sessions out of the backend's state, so that an error closes them.
unsafe fn take_active_peers() -> Vec<Peer> {
    take_or_begin_peers(Peer::begin_when_admitted)
}

/// If `begin` raises an error, the transaction's next request begins all sessions again.
unsafe fn take_or_begin_peers(begin: unsafe fn(&Node, Option<PeerConnection>) -> Result<Peer, Failure>) -> Vec<Peer> {
    if let Some(peers) = &mut PEERS.borrow_mut().active {
        return std::mem::take(peers);
    }
    let other_nodes = read_registry();
    let mut idle_peers = std::mem::take(&mut PEERS.borrow_mut().idle);
    let begin_on_node = |node: Node| {
        let index = idle_peers.iter().position(|peer| peer.node == node);
        let idle_connection = index.map(|index| idle_peers.swap_remove(index).connection);
        begin(&node, idle_connection).inspect_err(|failure| report_skipped(&node, failure)).ok()
    };
    let peers = other_nodes.into_iter().filter_map(begin_on_node).collect();
    PEERS.borrow_mut().active = Some(Vec::new());
    peers
}

/// Must run before the transaction locks the head of the history, for which the users of a busy node's connections may wait.
pub unsafe fn begin_sessions() {
    let peers = take_active_peers();
    PEERS.borrow_mut().active = Some(peers);
}

pub fn is_granted(lock: &HeldLock) -> bool {
    PEERS.borrow().granted_locks.contains(lock)
}

/// Returns the names of the nodes that hold the current transaction's locks, this one included.
pub unsafe fn list_locking_nodes() -> Vec<String> {
    PEERS.borrow().active.iter().flatten().map(|peer| peer.node.name.clone()).chain([nodes::get_own_name()]).collect()
}

/// Returns whether a registered node is not among `names`.
pub fn has_node_outside(names: &[String]) -> bool {
    PEERS.borrow().registry.iter().flat_map(|(nodes, _)| nodes).any(|node| !names.contains(&node.name))
}

/// Returns the change that fails the open transactions of the nodes that take no part in the current one.
pub unsafe fn build_invalidation() -> CatalogChange {
    CatalogChange::InvalidateCatalogs { exempt_clients: list_locking_nodes() }
}

pub fn holds_lock() -> bool {
    !PEERS.borrow().granted_locks.is_empty()
}

pub fn holds_writer_lock() -> bool {
    PEERS.borrow().granted_locks.iter().any(HeldLock::excludes_writers)
}

/// Makes every reachable node hold `locks` until the transaction ends. Returns whether any of them was new.
pub unsafe fn acquire_locks(locks: &[HeldLock]) -> bool {
    acquire_locks_within(locks, settings::get_lock_timeout())
}

pub unsafe fn acquire_locks_within(locks: &[HeldLock], timeout: Option<Duration>) -> bool {
    let locks: Vec<_> = locks.iter().copied().filter(|lock| !is_granted(lock)).collect();
    locks.iter().for_each(|lock| lock.wait_for_detached_blocks());
    if locks.is_empty() {
        return false;
    }
    crate::ddl::release::register_callback();
    PEERS.borrow_mut().requested_locks.extend(&locks);
    let can_yield = restarts::can_restart();
    let restarts::Attempt { named_relations, first_yield_time, .. } = restarts::get_attempt();
    let request =
        PeerRequest::Lock { locks: locks.clone(), can_yield, named_relations, is_restart: first_yield_time.is_some() };
    if let Err(refusal) = attempts::try_lock_nodes(&request, timeout) {
        if can_yield && refusal.sqlstate == "40P01" {
            restarts::record_yielded_request(refusal.node_name.clone(), locks);
        }
        refusal.raise();
    }
    PEERS.borrow_mut().granted_locks.extend(locks);
    true
}

/// Runs `script` in a new session on this node and on each one that has answered the current transaction. Returns the sessions
/// in which it has succeeded. `script` must leave a transaction open, whose session ends when `token` is released.
pub unsafe fn open_sessions(script: &str, token: u64) -> Vec<PeerConnection> {
    let mut nodes = vec![nodes::describe_own_node()];
    nodes.extend(PEERS.borrow().active.iter().flatten().map(|peer| peer.node.clone()));
    let open_session = |node: &Node| {
        let mut connection = connect(node)?;
        connection.send_query(&format!("{script}; {}", build_begin_query(node, NO_CLIENT_PID, token)))?;
        connection.finish_query(Instant::now() + RESPONSE_TIMEOUT).map(|()| connection)
    };
    nodes.iter().filter_map(|node| open_session(node).ok()).collect()
}

/// Returns once each of `locks` has been free on the node `node_name`.
pub unsafe fn wait_for_locks(node_name: &str, locks: Vec<HeldLock>) {
    try_locking_request(&PeerRequest::WaitForLocks { locks }, settings::get_lock_timeout(), Some(node_name))
        .unwrap_or_else(|refusal| refusal.raise());
}

/// Runs a request that may wait for locks on one node after another. Its failure ends no session.
pub unsafe fn run_locking_request(request: &PeerRequest, timeout: Option<Duration>) {
    try_locking_request(request, timeout, None).unwrap_or_else(|refusal| refusal.raise());
}

/// A `node_name` selects one node.
unsafe fn try_locking_request(
    request: &PeerRequest,
    timeout: Option<Duration>,
    node_name: Option<&str>,
) -> Result<(), Refusal> {
    let (mut peers, mut result) = (take_active_peers(), Ok(()));
    let deadline = timeout.map(|timeout| Instant::now() + timeout);
    peers.retain_mut(|peer| {
        let is_selected = result.is_ok() && node_name.is_none_or(|name| name == peer.node.name);
        match is_selected.then(|| peer.run_request(request, deadline)) {
            None | Some(Ok(())) => true,
            // A node that cannot reach the log is skipped.
            Some(Err(Failure::Statement { sqlstate, message })) if sqlstate != "58000" => {
                let default_code = if message == CONCURRENT_UPDATE_MESSAGE { "40001" } else { "55P03" };
                let sqlstate =
                    if sqlstate == "40P01" { "40P01" } else { find_check_sqlstate(&sqlstate).unwrap_or(default_code) };
                result = Err(Refusal { node_name: peer.node.name.clone(), sqlstate, message });
                true
            }
            Some(Err(failure)) => {
                report_skipped(&peer.node, &failure);
                false
            }
        }
    });
    PEERS.borrow_mut().active = Some(peers);
    pgrx::check_for_interrupts!();
    result
}

/// Drops the sessions that fail. Returns the error of one that refused the request.
unsafe fn run_on_all(peers: &mut Vec<Peer>, query: &str) -> Option<Report> {
    let transfer_time = Duration::from_micros(query.len() as u64);
    let (deadline, mut refusal) = (Instant::now() + CONFLICT_TIMEOUT + RESPONSE_TIMEOUT + transfer_time, None);
    peers.retain_mut(|peer| peer.connection.send_query(query).is_ok());
    peers.retain_mut(|peer| {
        let Err(failure) = peer.connection.finish_query(deadline) else { return true };
        let report = match &failure {
            Failure::Statement { sqlstate, message } if let Some(code) = find_check_sqlstate(sqlstate) => {
                Report::new(code, message)
            }
            Failure::Statement { sqlstate, message }
                if sqlstate == "55P03"
                    || sqlstate == "40P01"
                    || message == CONCURRENT_UPDATE_MESSAGE && remote_dependents::has_owner_changes() =>
            {
                Report::new("40001", "could not serialize access due to a concurrent schema change")
            }
            // An object that belongs to a temporary table can have a name in a permanent schema.
            Failure::Statement { sqlstate, message } if sqlstate == "23505" => Report::new("23505", message),
            _ => {
                report_skipped(&peer.node, &failure);
                return false;
            }
        };
        refusal =
            Some(report.with_detail(format!("The conflicting session is on {}.", get_node_name(&peer.node.name))));
        false
    });
    refusal
}

pub unsafe fn broadcast(request: &PeerRequest) {
    let mut peers = take_active_peers();
    let query = format!("SET LOCAL lock_timeout = {}; {}", CONFLICT_TIMEOUT.as_millis(), build_query(request));
    let refusal = run_on_all(&mut peers, &query);
    PEERS.borrow_mut().active = Some(peers);
    if let Some(refusal) = refusal {
        refusal.raise();
    }
}

/// Opens the sessions, or drops those that have ended.
pub unsafe fn refresh_sessions() {
    add_late_nodes(Duration::ZERO);
    broadcast(&EMPTY_REQUEST);
    pgrx::check_for_interrupts!();
}

/// Includes each node that has started or returned since the transaction's first request, if it grants the locks
/// within `timeout`. The commit then fails none of that node's transactions.
pub unsafe fn add_late_nodes(timeout: Duration) {
    if PEERS.borrow().registry.as_ref().is_none_or(|(_, time)| time.elapsed() < MAX_REGISTRY_AGE) {
        return;
    }
    broadcast(&EMPTY_REQUEST);
    lock_skipped_nodes(read_registry(), timeout);
}

/// Includes each node that has started or returned while the transaction waited for its locks on the others.
pub unsafe fn add_returned_nodes(timeout: Duration) {
    let mut other_nodes = nodes::list_other_nodes().or_raise();
    other_nodes.retain(|node| !PEERS.borrow().unresponsive_nodes.contains(&node.name));
    lock_skipped_nodes(other_nodes, timeout.min(CONFLICT_TIMEOUT));
}

/// Returns the names of the registered nodes that lack the transaction's locks, but cannot have missed them, because they have
/// started too recently to take any table lock only locally. They continue so while the transaction holds its locks in storage.
pub unsafe fn list_nodes_with_stored_locks() -> Vec<String> {
    let locking_nodes = list_locking_nodes();
    let mut other_nodes = PEERS.borrow().registry.as_ref().map(|(nodes, _)| nodes.clone()).unwrap_or_default();
    other_nodes
        .retain(|node| !locking_nodes.contains(&node.name) && !PEERS.borrow().unresponsive_nodes.contains(&node.name));
    if other_nodes.is_empty()
        || store::run_separately(|storage| block_on(storage.fetch_control_state())).version < STORED_LOCKS_VERSION
    {
        return Vec::new();
    }
    let query = format!("{}; ROLLBACK", build_query(&PeerRequest::CheckLocksAreStored));
    other_nodes
        .retain(|node| Peer::begin(node, None).and_then(|mut peer| peer.run_query(&query, RESPONSE_TIMEOUT)).is_ok());
    pgrx::check_for_interrupts!();
    other_nodes.into_iter().map(|node| node.name).collect()
}

/// Includes each of `other_nodes` that lacks the transaction's locks and grants them within `timeout`.
unsafe fn lock_skipped_nodes(other_nodes: Vec<Node>, timeout: Duration) {
    let locking_nodes = list_locking_nodes();
    let request = build_lock_request(PEERS.borrow().granted_locks.iter().copied().collect());
    for node in other_nodes.into_iter().filter(|node| !locking_nodes.contains(&node.name)) {
        if let Ok(mut peer) = Peer::begin(&node, None).inspect_err(|failure| report_skipped(&node, failure))
            && peer.attempt_request(&request, timeout, Some(Instant::now() + timeout)).is_ok()
        {
            PEERS.borrow_mut().active.get_or_insert_default().push(peer);
        }
    }
}

/// Has the active sessions apply a committed change, and returns the names of the nodes that have it. Raises no error,
/// as the storage commit is final. If `affects_results` is set, no other node can commit without the change afterwards.
pub unsafe fn broadcast_committed_change(request: &PeerRequest, affects_results: bool) -> Vec<String> {
    let ends_transaction = matches!(request, PeerRequest::Apply { .. });
    let mut peers = take_or_begin_peers(Peer::begin);
    let exempt_count = peers.len();
    pg_sys::InterruptHoldoffCount += 1;
    run_on_all(&mut peers, &(build_query(request) + if ends_transaction { "; COMMIT" } else { "" }));
    let has_lost_peer = peers.len() < exempt_count;
    PEERS.borrow_mut().active = Some(peers);
    if affects_results && has_lost_peer {
        commit_invalidation();
    }
    pg_sys::InterruptHoldoffCount -= 1;
    let current_nodes = list_locking_nodes();
    if ends_transaction {
        let mut state = PEERS.borrow_mut();
        state.idle = state.active.take().unwrap_or_default();
    }
    current_nodes
}

unsafe fn try_commit_invalidation() -> waterline_types::Result<Lsn> {
    let changes = [build_invalidation(), CatalogChange::Touch];
    store::try_run_separately(|storage| {
        changes.into_iter().for_each(|change| storage.add_catalog_change(change));
        store::commit(storage)
    })
}

/// Tells the registered nodes that lack the current transaction's locks that they have missed a change. Returns whether
/// there was any.
pub unsafe fn invalidate_skipped_nodes() -> bool {
    let locking_nodes = list_locking_nodes();
    let has_skipped_node = nodes::list_other_nodes().or_raise().iter().any(|node| !locking_nodes.contains(&node.name));
    if has_skipped_node {
        try_commit_invalidation().or_raise();
    }
    has_skipped_node
}

/// Covers a node that the change's own commit exempted, but that has not confirmed the change.
unsafe fn commit_invalidation() {
    if let Err(error) = try_commit_invalidation() {
        // An ERROR would report a rollback, and success would claim that the change is in force.
        let message = format!("the change is committed, but may not be in force on every compute node yet: {error}");
        pgrx::ereport!(FATAL, pgrx::PgSqlErrorCode::ERRCODE_TRANSACTION_RESOLUTION_UNKNOWN, message);
    }
}

/// Releases on the other nodes what an aborted subtransaction has released here.
pub unsafe fn release_unheld_locks() {
    if !pg_sys::proc_exit_inprogress
        && let Ok(mut state) = PEERS.try_borrow_mut()
    {
        let locks: Vec<_> = state.requested_locks.extract_if(.., |lock| !lock.is_held()).collect();
        state.granted_locks.retain(|lock| !locks.contains(lock));
        let needs_unlock = remote_dependents::take_rollback_flag() || !locks.is_empty();
        if let Some(peers) = state.active.as_mut().filter(|_| needs_unlock) {
            // The current owner accepts no more resources, and a wait needs one for a moment.
            let _owner = TopOwnerScope::enter();
            let request_count = remote_dependents::get_request_count();
            run_on_all(peers, &build_query(&PeerRequest::Unlock { locks, request_count }));
        }
    }
}

/// Closes the sessions without ending their transactions, as a crash would. Returns whether they held a lock.
pub fn abandon_sessions() -> bool {
    PEERS.borrow_mut().active = None;
    holds_lock()
}

/// Releases the locks on other nodes.
pub unsafe fn end_transaction() {
    let Ok(mut state) = PEERS.try_borrow_mut() else { return };
    state.registry = None;
    state.requested_locks.clear();
    state.granted_locks.clear();
    state.unresponsive_nodes.clear();
    if let Some(mut peers) = state.active.take() {
        let deadline = Instant::now() + RESPONSE_TIMEOUT;
        peers.retain_mut(|peer| peer.connection.send_query("ROLLBACK").is_ok());
        // A backend that is exiting has no latch to wait on, and closing the connections has the same effect.
        peers.retain_mut(|peer| !pg_sys::proc_exit_inprogress && peer.connection.finish_query(deadline).is_ok());
        state.idle = peers;
    }
    liveness::release_token();
}
