//! One client's session: its identity, the signals sent to it, and what `pg_stat_activity` shows of it.

use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU8, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio_rustls::rustls::SupportedCipherSuite;
use waterline_ipc::sessions::{
    Activity, ClientIdentity, LoginSettings, SessionCounter, SessionCounters, SessionInfo, SessionState, TlsInfo,
};
use waterline_ipc::table_counts::{DatabaseTableCounts, TableCounts};

use super::Startup;
use super::backend::BackendKey;
use super::registry::get_current_time;
use super::startup::PROTOCOL_3_2;
use super::stream::ConnectionInfo;
use super::wire::{Output, put_message};
use crate::notifications::Listener;

/// Pending signals are delivered in this order, each once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Signal {
    /// PostgreSQL has exited. Close the connection without a message.
    Disconnect = 1,
    /// `pg_terminate_backend`.
    Terminate = 2,
    /// Cancel the running statement. Has no effect on an idle session.
    Cancel = 4,
    /// The node is stopping. End the session once it is between two transactions.
    Drain = 8,
}

/// Why a session ends. Without one, it has ended with a fatal error.
#[derive(Clone, Copy)]
pub enum EndCause {
    TerminateMessage,
    ClientEof,
    Operator,
}

pub struct Session {
    /// Stands for the process id wherever a client can see one.
    pub number: i32,
    pub identity: ClientIdentity,
    pub startup: Arc<Startup>,
    pub(crate) listener: OnceLock<Listener>,
    pub(super) start_time: i64,
    pub(super) cipher_suite: Option<SupportedCipherSuite>,
    pub(super) cancel_key: Box<[u8]>,
    pub(super) dedicated_backend_key: OnceLock<BackendKey>,
    /// The process id of the attached backend, or 0.
    backend_pid: AtomicI32,
    /// With the session's counters up to its last change of state.
    activity: Mutex<(Activity, SessionCounters)>,
    /// Those that PostgreSQL has yet to take.
    table_counts: Mutex<Vec<TableCounts>>,
    end_cause: OnceLock<EndCause>,
    max_query_bytes: usize,
    pending_signals: AtomicU8,
    /// Stays set after `Signal::Drain` is taken.
    is_draining: AtomicBool,
    waker: AtomicWaker,
}

impl Session {
    pub(super) fn new(number: i32, startup: Startup, connection: ConnectionInfo, settings: &LoginSettings) -> Self {
        let key_bytes = if connection.protocol_version >= PROTOCOL_3_2 { 32 } else { 4 };
        let start_time = get_current_time();
        let mut counters = SessionCounters::default();
        counters[SessionCounter::StartedSessions as usize] = 1;
        Self {
            number,
            identity: ClientIdentity {
                session_number: number,
                client_address: connection.client_address.into(),
                server_address: connection.server_address.into(),
            },
            startup: Arc::new(startup),
            listener: OnceLock::new(),
            start_time,
            cipher_suite: connection.cipher_suite,
            cancel_key: rand::random::<[u8; 32]>()[..key_bytes].into(),
            dedicated_backend_key: OnceLock::new(),
            backend_pid: AtomicI32::new(0),
            activity: Mutex::new((Activity { state_change_time: start_time, ..Activity::default() }, counters)),
            table_counts: Mutex::default(),
            end_cause: OnceLock::new(),
            max_query_bytes: settings.max_query_bytes,
            pending_signals: AtomicU8::new(0),
            is_draining: AtomicBool::new(false),
            waker: AtomicWaker::new(),
        }
    }

    /// See `dispatch::SessionState::listener_encoding`.
    #[inline]
    pub fn get_listener_encoding(&self) -> Option<i32> {
        self.listener.get()?.get_encoding_id()
    }

    /// Appends the BackendKeyData message.
    pub fn put_key_data(&self, output: &mut impl Output) {
        put_message(output, b'K', |output| {
            output.put_i32(self.number);
            output.put_slice(&self.cancel_key);
        });
    }

    pub(super) fn collect_info(&self) -> SessionInfo {
        let tls = self.cipher_suite.map(|suite| {
            let cipher = suite.suite().as_str().unwrap_or_default().replace("TLS13_", "TLS_");
            let version = if suite.tls13().is_some() { "TLSv1.3" } else { "TLSv1.2" };
            TlsInfo { version: version.into(), key_bits: if cipher.contains("AES_128") { 128 } else { 256 }, cipher }
        });
        SessionInfo {
            identity: self.identity,
            role_oid: self.startup.role_oid,
            database_oid: self.startup.database_oid,
            start_time: self.start_time,
            tls,
            backend_pid: self.backend_pid.load(Ordering::Acquire),
            activity: self.activity.lock().0.clone(),
        }
    }

    pub(super) fn get_counters(&self) -> SessionCounters {
        self.activity.lock().1
    }

    pub fn increment_counter(&self, counter: SessionCounter) {
        self.activity.lock().1[counter as usize] += 1;
    }

    /// Takes the counts of a transaction that has ended without a backend.
    pub fn add_table_counts(&self, all_counts: impl IntoIterator<Item = TableCounts>, is_committed: bool) {
        let totals = &mut *self.table_counts.lock();
        all_counts.into_iter().for_each(|counts| counts.end_transaction(is_committed).add_to(totals));
    }

    pub(super) fn move_table_counts(&self, databases: &mut DatabaseTableCounts) {
        let all_counts = std::mem::take(&mut *self.table_counts.lock());
        databases.extend((!all_counts.is_empty()).then_some((self.startup.database_oid, all_counts)));
    }

    pub fn set_transaction_start_time(&self, time: i64) {
        self.activity.lock().0.transaction_start_time = Some(time);
    }

    /// Only the first cause counts.
    pub fn record_end_cause(&self, cause: EndCause) {
        let _ = self.end_cause.set(cause);
    }

    /// Must run once, when the session ends.
    pub(super) fn finish_counters(&self) {
        let (activity, counters) = &mut *self.activity.lock();
        record_state_change(activity, counters, get_current_time());
        let counter = match self.end_cause.get() {
            Some(EndCause::TerminateMessage) => return,
            Some(EndCause::ClientEof) => SessionCounter::AbandonedSessions,
            Some(EndCause::Operator) => SessionCounter::KilledSessions,
            None => SessionCounter::FatalSessions,
        };
        counters[counter as usize] += 1;
    }

    pub fn send_signal(&self, signal: Signal) {
        self.is_draining.fetch_or(signal == Signal::Drain, Ordering::Relaxed);
        self.pending_signals.fetch_or(signal as u8, Ordering::AcqRel);
        self.waker.wake();
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Ordering::Relaxed)
    }

    /// Only the session's own task may take or wait for signals.
    #[inline]
    pub fn take_signal(&self) -> Option<Signal> {
        let pending = self.pending_signals.load(Ordering::Acquire);
        let signals = [Signal::Disconnect, Signal::Terminate, Signal::Cancel, Signal::Drain];
        let signal = signals.into_iter().find(|&signal| pending & signal as u8 != 0)?;
        self.pending_signals.fetch_and(!(signal as u8), Ordering::AcqRel);
        Some(signal)
    }

    #[inline]
    pub fn poll_signal(&self, context: &mut Context<'_>) -> Poll<Signal> {
        self.waker.register(context.waker());
        self.take_signal().map_or(Poll::Pending, Poll::Ready)
    }

    /// Cancel safe.
    pub fn wait_for_signal(&self) -> impl Future<Output = Signal> {
        std::future::poll_fn(|context| self.poll_signal(context))
    }

    /// Marks the session as active. Without `query`, the previous text stays. Returns the statement's start time.
    pub fn begin_statement(&self, query: Option<&[u8]>, is_query_converted: bool) -> i64 {
        let time = get_current_time();
        let (activity, counters) = &mut *self.activity.lock();
        record_state_change(activity, counters, time);
        activity.state = SessionState::Active;
        activity.query_start_time = Some(time);
        activity.transaction_start_time.get_or_insert(time);
        if let Some(query) = query {
            activity.is_query_converted = is_query_converted;
            activity.query.clear();
            activity.query.extend_from_slice(&query[..query.len().min(self.max_query_bytes)]);
        }
        time
    }

    /// `transaction_status` is the body of the ReadyForQuery message that the client gets.
    pub fn end_statement(&self, transaction_status: u8) {
        let time = get_current_time();
        let (activity, counters) = &mut *self.activity.lock();
        record_state_change(activity, counters, time);
        activity.state = match transaction_status {
            b'T' => SessionState::IdleInTransaction,
            b'E' => SessionState::IdleInFailedTransaction,
            _ => {
                activity.transaction_start_time = None;
                SessionState::Idle
            }
        };
    }

    pub(super) fn is_waiting_for_row(&self) -> bool {
        self.activity.lock().0.is_waiting_for_row
    }

    /// See [`Activity::is_waiting_for_row`].
    pub fn set_row_wait(&self, is_waiting_for_row: bool) {
        self.activity.lock().0.is_waiting_for_row = is_waiting_for_row;
    }

    #[inline]
    pub fn set_backend(&self, pid: Option<i32>) {
        self.backend_pid.store(pid.unwrap_or(0), Ordering::Release);
    }

    /// PostgreSQL has removed the unprintable bytes from `application_name`.
    pub fn set_parameters(&self, application_name: &[u8], client_encoding: &[u8]) {
        let (activity, _) = &mut *self.activity.lock();
        application_name.clone_into(&mut activity.application_name);
        client_encoding.clone_into(&mut activity.client_encoding);
    }
}

/// Adds the duration of `activity.state`, which ends at `time`, to `counters`.
fn record_state_change(activity: &mut Activity, counters: &mut SessionCounters, time: i64) {
    let microseconds = (time - std::mem::replace(&mut activity.state_change_time, time)).max(0);
    counters[SessionCounter::SessionMicroseconds as usize] += microseconds;
    let counter = match activity.state {
        SessionState::Idle => return,
        SessionState::Active => SessionCounter::ActiveMicroseconds,
        SessionState::IdleInTransaction | SessionState::IdleInFailedTransaction => {
            SessionCounter::IdleInTransactionMicroseconds
        }
    };
    counters[counter as usize] += microseconds;
}
