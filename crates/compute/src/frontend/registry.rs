//! The node's sessions, and the limits on their number.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use subtle::ConstantTimeEq;
use tokio::sync::Notify;
use waterline_ipc::sessions::{Database, DatabaseCounters, LoginSettings, Role};
use waterline_ipc::table_counts::DatabaseTableCounts;

use super::handshake::to_log_text;
use super::startup::PEER_ROLE;
use super::stream::ConnectionInfo;
use super::wire::ErrorResponse;
use super::{Session, Signal, Startup};
use crate::connection_limits::{ConnectionLimits, format_database_error, format_role_error};
use crate::notifications::NotificationHub;

pub struct Registry {
    max_session_count: usize,
    state: Mutex<State>,
    session_ended: Notify,
    /// These three are set before the first login.
    pub(crate) connection_limits: OnceLock<ConnectionLimits>,
    pub(crate) notification_hub: OnceLock<&'static NotificationHub>,
    pub(crate) client: OnceLock<waterline_client::Client>,
}

#[derive(Default)]
struct State {
    is_draining: bool,
    number_range: Range<i32>,
    last_number: i32,
    /// See `list_sessions_for_ddl`.
    login_generation: u64,
    sessions: HashMap<i32, Arc<Session>>,
    /// These three leave out the sessions of other compute nodes.
    client_count: usize,
    counts_by_role: HashMap<u32, usize>,
    counts_by_database: HashMap<u32, usize>,
    /// The totals are these plus the counters of the connected clients. `None` if PostgreSQL's own counters apply.
    base_counters: Option<DatabaseCounters>,
    /// Those that sessions have left at their end.
    table_counts: DatabaseTableCounts,
}

/// Returns microseconds since the Unix epoch.
pub fn get_current_time() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
}

impl Registry {
    pub fn count_clients(&self) -> usize {
        self.state.lock().client_count
    }

    pub(super) fn new(max_session_count: usize) -> Self {
        Self {
            max_session_count,
            state: Mutex::default(),
            session_ended: Notify::new(),
            connection_limits: OnceLock::new(),
            notification_hub: OnceLock::new(),
            client: OnceLock::new(),
        }
    }

    /// Must run before the first login.
    pub fn set_number_range(&self, range: Range<i32>) {
        let mut state = self.state.lock();
        // A number that a client noted before a restart is unlikely to name another session after it.
        state.last_number = rand::random_range(range.clone());
        state.number_range = range;
    }

    pub(super) fn refuse_new_sessions(&self) {
        self.state.lock().is_draining = true;
    }

    pub(super) fn check_is_open(&self, user: &[u8]) -> Result<(), ErrorResponse> {
        self.state.lock().check_is_open(user)
    }

    pub(super) fn register_session(
        self: &Arc<Self>,
        startup: Startup,
        connection: ConnectionInfo,
        role: &Role,
        database: &Database,
        settings: &LoginSettings,
    ) -> Result<SessionGuard, ErrorResponse> {
        let mut state = self.state.lock();
        state.check_is_open(&startup.user)?;
        if !startup.is_peer() {
            if let Some(message) = state.find_exceeded_limit(self.max_session_count, &startup, role, database, settings)
            {
                return Err(ErrorResponse::fatal("53300", message));
            }
            state.adjust_counts(&startup, 1);
        }
        let session = Arc::new(Session::new(state.allocate_number(), startup, connection, settings));
        state.sessions.insert(session.number, session.clone());
        drop(state);
        if settings.logs_connections {
            tracing::info!("connection authorized: {}", describe_session(&session));
        }
        Ok(SessionGuard { registry: self.clone(), session, logs_disconnection: settings.logs_disconnections })
    }

    /// Fails if the registered `session` exceeds a CONNECTION LIMIT together with the sessions of the other nodes.
    pub(super) async fn check_cluster_limits(
        &self,
        session: &Session,
        role: &Role,
        database: &Database,
    ) -> Result<(), ErrorResponse> {
        if !session.startup.has_connection_limit() {
            return Ok(());
        }
        let list_local_sessions = || {
            let clients = self.list_sessions().into_iter().filter(|session| session.startup.has_connection_limit());
            clients.map(|client| (client.startup.role_oid, client.startup.database_oid, client.start_time)).collect()
        };
        let limits = self.connection_limits.get().expect("PostgreSQL loaded its catalog through the gateway");
        let message = limits.find_exceeded_limit(role, database, session.start_time, list_local_sessions).await;
        message.map_or(Ok(()), |message| Err(ErrorResponse::fatal("53300", message)))
    }

    pub fn get_session(&self, number: i32) -> Option<Arc<Session>> {
        self.state.lock().sessions.get(&number).cloned()
    }

    pub fn list_sessions(&self) -> Vec<Arc<Session>> {
        self.state.lock().sessions.values().cloned().collect()
    }

    /// Returns the sessions of a database that DDL has locked. If at most its own is left, that DDL may terminate the idle backends.
    /// A new login generation then makes each later login start a backend, which waits for the lock.
    pub(super) fn list_sessions_for_ddl(&self, database_oid: u32) -> Vec<Arc<Session>> {
        let mut state = self.state.lock();
        let sessions = state.sessions.values().filter(|session| session.startup.database_oid == database_oid);
        let sessions: Vec<_> = sessions.cloned().collect();
        state.login_generation += u64::from(sessions.len() <= 1);
        sessions
    }

    pub fn get_login_generation(&self) -> u64 {
        self.state.lock().login_generation
    }

    /// Replaces the session counters of `pg_stat_database`, which would count pooled backends.
    pub fn enable_counters(&self) {
        self.state.lock().base_counters.get_or_insert_default();
    }

    pub(super) fn collect_counters(&self) -> Option<DatabaseCounters> {
        let state = self.state.lock();
        let mut totals = state.base_counters.clone()?;
        state.sessions.values().for_each(|session| add_counters(&mut totals, session, 1));
        Some(totals)
    }

    pub(super) fn take_table_counts(&self) -> DatabaseTableCounts {
        let mut table_counts = std::mem::take(&mut self.state.lock().table_counts);
        self.list_sessions().iter().for_each(|session| session.move_table_counts(&mut table_counts));
        table_counts
    }

    pub(super) fn reset_counters(&self, database_oid: u32) {
        let State { sessions, base_counters: Some(totals), .. } = &mut *self.state.lock() else { return };
        totals.remove(&database_oid);
        let sessions = sessions.values().filter(|session| session.startup.database_oid == database_oid);
        sessions.for_each(|session| add_counters(totals, session, -1));
    }

    pub(super) fn find_session_by_key(&self, number: i32, cancel_key: &[u8]) -> Option<Arc<Session>> {
        self.get_session(number).filter(|session| session.cancel_key.ct_eq(cancel_key).into())
    }

    pub fn signal_all(&self, signal: Signal) {
        self.list_sessions().iter().for_each(|session| session.send_signal(signal));
    }

    /// Returns whether the sessions of all clients ended within `timeout`.
    pub(super) async fn wait_until_empty(&self, timeout: Duration) -> bool {
        let wait = async {
            loop {
                let session_ended = self.session_ended.notified();
                if self.count_clients() == 0 {
                    return;
                }
                session_ended.await;
            }
        };
        tokio::time::timeout(timeout, wait).await.is_ok()
    }
}

impl State {
    /// Another node's DDL would skip a node that refuses it, which fails all open transactions there.
    fn check_is_open(&self, user: &[u8]) -> Result<(), ErrorResponse> {
        if self.is_draining && user != PEER_ROLE {
            Err(ErrorResponse::fatal("57P03", "the database system is shutting down"))
        } else {
            Ok(())
        }
    }

    fn allocate_number(&mut self) -> i32 {
        let Range { start, end } = self.number_range;
        loop {
            self.last_number = if self.last_number + 1 < end { self.last_number + 1 } else { start };
            if !self.sessions.contains_key(&self.last_number) {
                return self.last_number;
            }
        }
    }

    /// Returns PostgreSQL's message for the first limit that one more session would exceed.
    fn find_exceeded_limit(
        &self,
        max_session_count: usize,
        startup: &Startup,
        role: &Role,
        database: &Database,
        settings: &LoginSettings,
    ) -> Option<String> {
        let is_reached = |limit: Option<usize>, count: Option<&usize>| {
            startup.has_connection_limit() && limit.is_some_and(|limit| count.copied().unwrap_or(0) >= limit)
        };
        let free_count = max_session_count - self.client_count;
        let reserved_count = settings.superuser_reserved_connections + settings.reserved_connections;
        if free_count == 0 {
            Some("sorry, too many clients already".into())
        } else if role.is_superuser {
            None
        } else if is_reached(role.connection_limit, self.counts_by_role.get(&role.oid)) {
            Some(format_role_error(role))
        } else if free_count <= settings.superuser_reserved_connections {
            Some("remaining connection slots are reserved for roles with the SUPERUSER attribute".into())
        } else if free_count <= reserved_count && !role.can_use_reserved_connections {
            let roles = "roles with privileges of the \"pg_use_reserved_connections\" role";
            Some(format!("remaining connection slots are reserved for {roles}"))
        } else if is_reached(database.connection_limit, self.counts_by_database.get(&database.oid)) {
            Some(format_database_error(database))
        } else {
            None
        }
    }

    fn adjust_counts(&mut self, startup: &Startup, change: isize) {
        self.client_count = self.client_count.strict_add_signed(change);
        metrics::gauge!("waterline_compute_sessions").set(self.client_count as f64);
        if !startup.has_connection_limit() {
            return;
        }
        for (counts, oid) in
            [(&mut self.counts_by_role, startup.role_oid), (&mut self.counts_by_database, startup.database_oid)]
        {
            match counts.get(&oid).unwrap_or(&0).strict_add_signed(change) {
                0 => counts.remove(&oid),
                count => counts.insert(oid, count),
            };
        }
    }
}

/// Keeps a session in the registry.
pub struct SessionGuard {
    registry: Arc<Registry>,
    session: Arc<Session>,
    logs_disconnection: bool,
}

impl std::ops::Deref for SessionGuard {
    type Target = Arc<Session>;

    fn deref(&self) -> &Arc<Session> {
        &self.session
    }
}

impl Drop for SessionGuard {
    fn drop(&mut self) {
        let mut state = self.registry.state.lock();
        state.sessions.remove(&self.number);
        self.move_table_counts(&mut state.table_counts);
        if !self.startup.is_peer() {
            state.adjust_counts(&self.startup, -1);
        }
        if let Some(totals) = &mut state.base_counters {
            self.finish_counters();
            add_counters(totals, self, 1);
        }
        drop(state);
        self.registry.session_ended.notify_waiters();
        if self.logs_disconnection {
            let seconds = (get_current_time() - self.start_time) as f64 / 1e6;
            tracing::info!("disconnection: session time: {seconds:.3} s {}", describe_session(self));
        }
    }
}

/// Omits the sessions of other compute nodes.
fn add_counters(totals: &mut DatabaseCounters, session: &Session, sign: i64) {
    if !session.startup.is_peer() {
        let database_totals = totals.entry(session.startup.database_oid).or_default();
        database_totals.iter_mut().zip(session.get_counters()).for_each(|(total, value)| *total += sign * value);
    }
}

fn describe_session(session: &Session) -> String {
    let address = SocketAddr::from(session.identity.client_address);
    format!(
        "user={} database={} application_name={} host={} port={} ssl={} pid={}",
        to_log_text(&session.startup.user),
        to_log_text(&session.startup.database),
        to_log_text(session.startup.get_parameter("application_name").map_or(&[], |name| name)),
        address.ip(),
        address.port(),
        session.cipher_suite.is_some(),
        session.number
    )
}
