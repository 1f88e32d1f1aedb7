//! `pg_stat_activity` and the related views, with a row for each session in place of the rows of client backends.

use std::cell::{OnceCell, RefCell};
use std::ffi::{CString, c_void};
use std::net::SocketAddr;
use std::rc::Rc;

use foldhash::HashMap;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, PgBackendStatus};
use pgrx::{IntoDatum, pg_guard};
use waterline_ipc::sessions::{Activity, DatabaseCounters, SessionInfo, SessionRequest, SessionState};

use super::login_catalog::POSTGRES_EPOCH_MICROSECONDS;
use super::pids::{get_pid_argument, to_inet};
use super::pool::unprepared::STUB_PREFIX;
use super::{gateway, replace_functions};
use crate::pg::ffi;
use crate::pg::local::BackendLocal;
use crate::transaction::waits::table_waits::is_wait_listed;

const READ_ALL_STATS_ROLE: u32 = 3375;

/// The result columns of `pg_stat_get_activity`.
mod column {
    pub const DATABASE: usize = 0;
    pub const PID: usize = 1;
    pub const ROLE: usize = 2;
    pub const APPLICATION_NAME: usize = 3;
    pub const STATE: usize = 4;
    pub const QUERY: usize = 5;
    pub const WAIT_EVENT_TYPE: usize = 6;
    pub const WAIT_EVENT: usize = 7;
    pub const TRANSACTION_START: usize = 8;
    pub const QUERY_START: usize = 9;
    pub const BACKEND_START: usize = 10;
    pub const STATE_CHANGE: usize = 11;
    pub const CLIENT_ADDRESS: usize = 12;
    pub const CLIENT_PORT: usize = 14;
    pub const BACKEND_TYPE: usize = 17;
    pub const SSL: usize = 18;
    pub const SSL_VERSION: usize = 19;
    pub const SSL_CIPHER: usize = 20;
    pub const SSL_BITS: usize = 21;
    pub const GSS_FLAGS: [usize; 3] = [25, 27, 28];
    pub const LEADER_PID: usize = 29;
    pub const COUNT: usize = 31;
}

type Row = Vec<Option<Datum>>;

/// Lives as long as PostgreSQL's snapshot of the backends: until the transaction ends or clears it.
pub(super) struct Snapshot {
    pub counters: OnceCell<Option<DatabaseCounters>>,
    sessions: Vec<SessionInfo>,
    /// For each client backend's process id, the session that it served last, or 0.
    session_numbers: HashMap<i32, i32>,
}

static SNAPSHOT: BackendLocal<RefCell<Option<Rc<Snapshot>>>> = BackendLocal::new(RefCell::new(None));

unsafe extern "C" {
    fn waterline_get_session_number(status: *const PgBackendStatus) -> i32;
}

pub fn install_hooks() {
    replace_functions(&[
        (c"pg_stat_get_activity", list_activity),
        (c"pg_stat_get_progress_info", list_progress),
        (c"pg_stat_get_backend_pid", get_status_pid),
        (c"pg_stat_get_db_numbackends", count_database_sessions),
    ]);
}

unsafe fn iter_statuses<'a>() -> impl Iterator<Item = &'a PgBackendStatus> {
    (1..=pg_sys::pgstat_fetch_stat_numbackends())
        .map(|index| &(*pg_sys::pgstat_get_local_beentry_by_index(index)).backendStatus)
}

fn is_client_backend(status: &PgBackendStatus) -> bool {
    status.st_backendType == pg_sys::BackendType::B_BACKEND
}

pub(super) unsafe fn get_snapshot() -> Rc<Snapshot> {
    if let Some(snapshot) = SNAPSHOT.borrow().clone() {
        return snapshot;
    }
    let statuses = iter_statuses().filter(|status| is_client_backend(status));
    let session_numbers = statuses.map(|status| (status.st_procpid, waterline_get_session_number(status))).collect();
    let mut sessions = gateway::send_request(SessionRequest::ListAll);
    sessions.sort_unstable_by_key(|session| session.identity.session_number);
    // The first entry is the start of an allocation in the memory context of PostgreSQL's snapshot.
    let context = pg_sys::GetMemoryChunkContext(pg_sys::pgstat_get_local_beentry_by_index(1).cast());
    let callback = pg_sys::MemoryContextAllocZero(context, size_of::<pg_sys::MemoryContextCallback>())
        .cast::<pg_sys::MemoryContextCallback>();
    (*callback).func = Some(discard_snapshot);
    pg_sys::MemoryContextRegisterResetCallback(context, callback);
    SNAPSHOT.borrow_mut().insert(Rc::new(Snapshot { counters: OnceCell::new(), sessions, session_numbers })).clone()
}

#[pg_guard]
unsafe extern "C-unwind" fn discard_snapshot(_argument: *mut c_void) {
    SNAPSHOT.take();
}

impl Snapshot {
    fn to_visible_pid(&self, pid: Datum) -> Datum {
        self.session_numbers
            .get(&(pid.value() as i32))
            .filter(|&&number| number != 0)
            .map_or(pid, |&number| number.into())
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn list_activity(call: FunctionCallInfo) -> Datum {
    let snapshot = get_snapshot();
    let is_null = std::mem::replace(&mut (*call).args.as_mut_slice(1)[0].isnull, true);
    let selected_pid = Some(get_pid_argument(call)).filter(|&pid| !is_null && pid != -1);
    let is_selected = |pid| selected_pid.is_none_or(|selected_pid| selected_pid == pid);
    pg_sys::pg_stat_get_activity(call);
    (*call).args.as_mut_slice(1)[0].isnull = is_null;

    let mut backend_rows = HashMap::default();
    for mut row in take_rows(call) {
        let pid = row[column::PID].expect("a process has an id").value() as i32;
        if is_table_lock_wait(&row) && !is_wait_listed(pid) {
            (row[column::WAIT_EVENT_TYPE], row[column::WAIT_EVENT]) = (None, None);
        }
        if let Some(&number) = snapshot.session_numbers.get(&pid) {
            backend_rows.insert((pid, number), row);
        } else if is_selected(pid) {
            row[column::LEADER_PID] = row[column::LEADER_PID].map(|pid| snapshot.to_visible_pid(pid));
            put_row(call, &row);
        }
    }
    for session in snapshot.sessions.iter().filter(|session| is_selected(session.identity.session_number)) {
        let backend_row = backend_rows.remove(&(session.backend_pid, session.identity.session_number));
        put_row(call, &build_session_row(session, backend_row));
    }
    Datum::null()
}

unsafe fn is_table_lock_wait(row: &Row) -> bool {
    let get_text = |index: usize| row[index].map(|text| ffi::get_varlena_bytes(text));
    matches!(
        (get_text(column::WAIT_EVENT_TYPE), get_text(column::WAIT_EVENT)),
        (Some(b"Lock"), Some(b"relation" | b"object"))
    )
}

unsafe fn build_session_row(session: &SessionInfo, backend_row: Option<Row>) -> Row {
    let has_privileges = |role: u32| pg_sys::has_privs_of_role(pg_sys::GetUserId(), role.into());
    let is_visible = has_privileges(READ_ALL_STATS_ROLE) || has_privileges(session.role_oid);
    let mut row = backend_row.unwrap_or_else(|| build_detached_row(session, is_visible));
    row[column::PID] = Some(session.identity.session_number.into());
    if row[column::QUERY].is_some_and(|text| ffi::get_varlena_bytes(text).starts_with(STUB_PREFIX)) {
        row[column::QUERY] = convert_query(&session.activity);
    }
    if is_visible {
        row[column::BACKEND_START] = to_timestamp(session.start_time);
        row[column::SSL] = Some(session.tls.is_some().into());
        if let Some(tls) = &session.tls {
            row[column::SSL_VERSION] = tls.version.as_str().into_datum();
            row[column::SSL_CIPHER] = tls.cipher.as_str().into_datum();
            row[column::SSL_BITS] = Some(tls.key_bits.into());
        }
    }
    row
}

unsafe fn build_detached_row(session: &SessionInfo, is_visible: bool) -> Row {
    let activity = &session.activity;
    let mut row = vec![None; column::COUNT];
    row[column::DATABASE] = Some(session.database_oid.into());
    row[column::ROLE] = Some(session.role_oid.into());
    row[column::APPLICATION_NAME] = to_text(&activity.application_name);
    if !is_visible {
        row[column::QUERY] = "<insufficient privilege>".into_datum();
        return row;
    }
    let (state, wait_event_type, wait_event) = match activity.state {
        SessionState::Active if activity.is_waiting_for_row => ("active", "Lock", "tuple"),
        SessionState::Active => ("active", "Extension", "WaterlineGateway"),
        SessionState::Idle => ("idle", "Client", "ClientRead"),
        SessionState::IdleInTransaction => ("idle in transaction", "Client", "ClientRead"),
        SessionState::IdleInFailedTransaction => ("idle in transaction (aborted)", "Client", "ClientRead"),
    };
    let address = SocketAddr::from(session.identity.client_address);
    row[column::STATE] = state.into_datum();
    row[column::QUERY] = convert_query(activity);
    row[column::WAIT_EVENT_TYPE] = wait_event_type.into_datum();
    row[column::WAIT_EVENT] = wait_event.into_datum();
    row[column::TRANSACTION_START] = activity.transaction_start_time.and_then(to_timestamp);
    row[column::QUERY_START] = activity.query_start_time.and_then(to_timestamp);
    row[column::STATE_CHANGE] = to_timestamp(activity.state_change_time);
    row[column::CLIENT_ADDRESS] = Some(to_inet(address.ip()));
    row[column::CLIENT_PORT] = Some(i32::from(address.port()).into());
    row[column::BACKEND_TYPE] = "client backend".into_datum();
    column::GSS_FLAGS.into_iter().for_each(|index| row[index] = Some(false.into()));
    row
}

unsafe fn convert_query(activity: &Activity) -> Option<Datum> {
    /// PostgreSQL's `MAX_CONVERSION_GROWTH`.
    const MAX_GROWTH_FACTOR: usize = 4;
    let Activity { query, is_query_converted, client_encoding, .. } = activity;
    if *is_query_converted || query.is_ascii() {
        return to_text(query);
    }
    let name = CString::new(&client_encoding[..]).unwrap_or_default();
    let (encoding, server_encoding) =
        (pg_sys::pg_char_to_encoding_private(name.as_ptr()), pg_sys::GetDatabaseEncoding());
    let function = pg_sys::FindDefaultConversionProc(encoding, server_encoding);
    if function == pg_sys::Oid::INVALID {
        return to_text(query);
    }
    let mut output = vec![0; MAX_GROWTH_FACTOR * query.len() + 1];
    // The conversion stops at an invalid or incomplete character.
    pg_sys::pg_do_encoding_conversion_buf(
        function,
        encoding,
        server_encoding,
        query.as_ptr().cast_mut(),
        query.len() as i32,
        output.as_mut_ptr(),
        output.len() as i32,
        true,
    );
    to_text(&output)
}

/// `bytes` come from a client, and may be invalid in UTF-8, which is the encoding of every database.
unsafe fn to_text(bytes: &[u8]) -> Option<Datum> {
    let text =
        CString::new(String::from_utf8_lossy(bytes).trim_end_matches(char::REPLACEMENT_CHARACTER).replace('\0', ""));
    Some(pg_sys::cstring_to_text(text.ok()?.as_ptr()).into())
}

fn to_timestamp(unix_microseconds: i64) -> Option<Datum> {
    Some((unix_microseconds - POSTGRES_EPOCH_MICROSECONDS).into())
}

/// Removes the rows from the materialized result of `call`.
unsafe fn take_rows(call: FunctionCallInfo) -> Vec<Row> {
    let result = &*(*call).resultinfo.cast::<pg_sys::ReturnSetInfo>();
    let slot = pg_sys::MakeSingleTupleTableSlot(result.setDesc, &raw const pg_sys::TTSOpsMinimalTuple);
    let column_count = (*result.setDesc).natts as usize;
    let mut values = vec![Datum::null(); column_count];
    let mut nulls = vec![false; column_count];
    let mut rows = Vec::new();
    while pg_sys::tuplestore_gettupleslot(result.setResult, true, false, slot) {
        let tuple = pg_sys::ExecFetchSlotHeapTuple(slot, false, std::ptr::null_mut());
        pg_sys::heap_deform_tuple(tuple, result.setDesc, values.as_mut_ptr(), nulls.as_mut_ptr());
        rows.push(values.iter().zip(&nulls).map(|(&value, &is_null)| (!is_null).then_some(value)).collect());
    }
    pg_sys::ExecDropSingleTupleTableSlot(slot);
    pg_sys::tuplestore_clear(result.setResult);
    rows
}

pub(super) unsafe fn put_row(call: FunctionCallInfo, row: &Row) {
    let result = &*(*call).resultinfo.cast::<pg_sys::ReturnSetInfo>();
    assert_eq!(row.len(), (*result.setDesc).natts as usize, "the row has another column count than the result");
    let (values, nulls): (Vec<_>, Vec<_>) =
        row.iter().map(|value| (value.unwrap_or(Datum::null()), value.is_none())).unzip();
    pg_sys::tuplestore_putvalues(result.setResult, result.setDesc, values.as_ptr(), nulls.as_ptr());
}

#[pg_guard]
unsafe extern "C-unwind" fn list_progress(call: FunctionCallInfo) -> Datum {
    pg_sys::pg_stat_get_progress_info(call);
    for mut row in take_rows(call) {
        row[0] = row[0].map(|pid| get_snapshot().to_visible_pid(pid));
        put_row(call, &row);
    }
    Datum::null()
}

#[pg_guard]
unsafe extern "C-unwind" fn get_status_pid(call: FunctionCallInfo) -> Datum {
    get_snapshot().to_visible_pid(pg_sys::pg_stat_get_backend_pid(call))
}

#[pg_guard]
unsafe extern "C-unwind" fn count_database_sessions(call: FunctionCallInfo) -> Datum {
    let database = (*call).args.as_slice(1)[0].value.value() as u32;
    let session_count = get_snapshot().sessions.iter().filter(|session| session.database_oid == database).count();
    let workers =
        iter_statuses().filter(|status| !is_client_backend(status) && status.st_databaseid.to_u32() == database);
    ((session_count + workers.count()) as i32).into()
}
