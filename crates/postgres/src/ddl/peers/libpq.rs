//! A non-blocking client connection to another node's PostgreSQL. No call raises an error.
//!
//! The symbols come from the libpq that `libpqwalreceiver`, preloaded before this library, brings into the process.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::time::Instant;

use pgrx::pg_sys;

use crate::transaction::catalog::to_string;

const CONNECTION_BAD: c_int = 1;
const POLLING_READING: c_int = 1;
const POLLING_WRITING: c_int = 2;
const POLLING_OK: c_int = 3;
const FIELD_SQLSTATE: c_int = b'C' as c_int;
const FIELD_SEVERITY: c_int = b'V' as c_int;
const FIELD_MESSAGE: c_int = b'M' as c_int;

type NoticeProcessor = extern "C" fn(*mut c_void, *const c_char);

unsafe extern "C" {
    fn PQconnectStartParams(names: *const *const c_char, values: *const *const c_char, expand: c_int) -> *mut c_void;
    fn PQconnectPoll(connection: *mut c_void) -> c_int;
    fn PQstatus(connection: *mut c_void) -> c_int;
    fn PQsocket(connection: *mut c_void) -> c_int;
    fn PQerrorMessage(connection: *mut c_void) -> *const c_char;
    fn PQsetnonblocking(connection: *mut c_void, is_nonblocking: c_int) -> c_int;
    fn PQsetNoticeProcessor(connection: *mut c_void, processor: NoticeProcessor, argument: *mut c_void) -> *mut c_void;
    fn PQsendQuery(connection: *mut c_void, query: *const c_char) -> c_int;
    fn PQflush(connection: *mut c_void) -> c_int;
    fn PQconsumeInput(connection: *mut c_void) -> c_int;
    fn PQisBusy(connection: *mut c_void) -> c_int;
    fn PQgetResult(connection: *mut c_void) -> *mut c_void;
    fn PQresultErrorField(result: *mut c_void, field: c_int) -> *const c_char;
    fn PQntuples(result: *mut c_void) -> c_int;
    fn PQnfields(result: *mut c_void) -> c_int;
    fn PQgetisnull(result: *mut c_void, row_index: c_int, column_index: c_int) -> c_int;
    fn PQgetvalue(result: *mut c_void, row_index: c_int, column_index: c_int) -> *const c_char;
    fn PQclear(result: *mut c_void);
    fn PQfinish(connection: *mut c_void);
}

/// The values of a row in text format.
pub type TextRow = Vec<Option<String>>;

#[derive(Debug)]
pub enum Failure {
    /// The deadline passed. The operation is still running.
    Timeout,
    /// The local statement was canceled.
    Interrupted,
    Disconnected(String),
    Statement {
        sqlstate: String,
        message: String,
    },
}

pub struct PeerConnection {
    handle: *mut c_void,
    /// The first error of the running query.
    failure: Option<Failure>,
}

extern "C" fn ignore_notice(_argument: *mut c_void, _message: *const c_char) {}

impl PeerConnection {
    pub unsafe fn connect(parameters: &[(&CStr, &str)], deadline: Instant) -> Result<Self, Failure> {
        let values: Vec<_> = parameters.iter().map(|(_, value)| CString::new(*value).unwrap_or_default()).collect();
        let names: Vec<_> = parameters.iter().map(|(name, _)| name.as_ptr()).chain([std::ptr::null()]).collect();
        let pointers: Vec<_> = values.iter().map(|value| value.as_ptr()).chain([std::ptr::null()]).collect();
        let connection = Self { handle: PQconnectStartParams(names.as_ptr(), pointers.as_ptr(), 0), failure: None };
        let mut status = if PQstatus(connection.handle) == CONNECTION_BAD { 0 } else { POLLING_WRITING };
        loop {
            match status {
                POLLING_OK => break,
                POLLING_READING => connection.wait_for_socket(pg_sys::WL_SOCKET_READABLE, deadline)?,
                POLLING_WRITING => connection.wait_for_socket(pg_sys::WL_SOCKET_WRITEABLE, deadline)?,
                _ => return Err(connection.get_disconnection()),
            }
            status = PQconnectPoll(connection.handle);
        }
        PQsetnonblocking(connection.handle, 1);
        PQsetNoticeProcessor(connection.handle, ignore_notice, std::ptr::null_mut());
        Ok(connection)
    }

    unsafe fn get_disconnection(&self) -> Failure {
        Failure::Disconnected(to_string(PQerrorMessage(self.handle)).trim().to_owned())
    }

    unsafe fn wait_for_socket(&self, socket_events: u32, deadline: Instant) -> Result<(), Failure> {
        let events = socket_events | pg_sys::WL_LATCH_SET | pg_sys::WL_TIMEOUT | pg_sys::WL_EXIT_ON_PM_DEATH;
        loop {
            if super::run_session_wait(crate::transaction::is_interrupted) {
                return Err(Failure::Interrupted);
            }
            let timeout_ms = deadline.checked_duration_since(Instant::now()).ok_or(Failure::Timeout)?.as_millis();
            let (socket, wait_event) = (PQsocket(self.handle), crate::ddl::peers::PEER_WAIT_EVENT);
            let ready_events =
                pg_sys::WaitLatchOrSocket(pg_sys::MyLatch, events as i32, socket, timeout_ms as i64 + 1, wait_event);
            pg_sys::ResetLatch(pg_sys::MyLatch);
            if ready_events as u32 & socket_events != 0 {
                return Ok(());
            }
        }
    }

    pub unsafe fn send_query(&mut self, query: &str) -> Result<(), Failure> {
        let query = CString::new(query).expect("a query has no zero byte");
        if PQsendQuery(self.handle, query.as_ptr()) == 0 { Err(self.get_disconnection()) } else { Ok(()) }
    }

    /// Waits until the running query, if any, has finished.
    pub unsafe fn finish_query(&mut self, deadline: Instant) -> Result<(), Failure> {
        self.visit_results(deadline, |_| {})
    }

    /// Runs `query`, and returns the rows of its last statement.
    pub unsafe fn fetch_rows(&mut self, query: &str, deadline: Instant) -> Result<Vec<TextRow>, Failure> {
        let mut rows = Vec::new();
        self.send_query(query)?;
        self.visit_results(deadline, |result| {
            let get_value = |row_index, column_index| {
                let is_null = PQgetisnull(result, row_index, column_index) != 0;
                (!is_null).then(|| to_string(PQgetvalue(result, row_index, column_index)))
            };
            let get_row = |row_index| (0..PQnfields(result)).map(|index| get_value(row_index, index)).collect();
            rows = (0..PQntuples(result)).map(get_row).collect();
        })?;
        Ok(rows)
    }

    unsafe fn visit_results(&mut self, deadline: Instant, mut visit: impl FnMut(*mut c_void)) -> Result<(), Failure> {
        loop {
            let flush_status = PQflush(self.handle);
            if flush_status < 0 || PQconsumeInput(self.handle) == 0 {
                return Err(self.get_disconnection());
            }
            while PQisBusy(self.handle) == 0 {
                let result = PQgetResult(self.handle);
                if result.is_null() {
                    return self.failure.take().map_or(Ok(()), Err);
                }
                let get_field = |field| {
                    Some(PQresultErrorField(result, field)).filter(|text| !text.is_null()).map(|text| to_string(text))
                };
                if let Some(sqlstate) = get_field(FIELD_SQLSTATE) {
                    let message = get_field(FIELD_MESSAGE).unwrap_or_default();
                    self.failure.get_or_insert(match get_field(FIELD_SEVERITY).as_deref() {
                        Some("ERROR") => Failure::Statement { sqlstate, message },
                        _ => Failure::Disconnected(message),
                    });
                }
                visit(result);
                PQclear(result);
            }
            let write_event = if flush_status > 0 { pg_sys::WL_SOCKET_WRITEABLE } else { 0 };
            self.wait_for_socket(pg_sys::WL_SOCKET_READABLE | write_event, deadline)?;
        }
    }
}

impl Drop for PeerConnection {
    fn drop(&mut self) {
        // SAFETY: the handle came from `PQconnectStartParams` and is not used again.
        unsafe { PQfinish(self.handle) };
    }
}
