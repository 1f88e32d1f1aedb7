//! The built-in functions that take or return the process id of a backend, or the server's address.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CString;
use std::net::{IpAddr, SocketAddr};

use pgrx::pg_sys::{self, Datum, FunctionCallInfo};
use pgrx::{FromDatum, IntoDatum, pg_guard};
use waterline_ipc::sessions::{FIRST_SESSION_NUMBER, SessionInfo, SessionRequest, SessionState};

use super::client::{PidMap, get_client, resolve_pid};
use super::cluster::waits::complete_blocking_pids;
use super::{gateway, replace_functions};
use crate::pg::builtin::get_builtin_oid;
use crate::pg::ffi::call_guarded;
use crate::transaction::block_locks::{self, PROXY_PID};
use crate::transaction::waits::table_waits::is_wait_listed;
use crate::transaction::waits::{list_blocking_pids, list_row_waits};

/// The columns of `pg_lock_status`.
const LOCK_DATABASE_INDEX: usize = 1;
const LOCK_RELATION_INDEX: usize = 2;
const LOCK_VIRTUAL_ID_INDEX: usize = 5;
const LOCK_TRANSACTION_INDEX: usize = 6;
const LOCK_HOLDER_INDEX: usize = 10;
const LOCK_PID_INDEX: usize = 11;
const LOCK_MODE_INDEX: usize = 12;
const LOCK_GRANTED_INDEX: usize = 13;
const LOCK_FAST_PATH_INDEX: usize = 14;

unsafe extern "C-unwind" {
    fn GetSafeSnapshotBlockingPids(pid: i32, output: *mut i32, max_count: i32) -> i32;
}

pub fn install_hooks() {
    replace_functions(&[
        (c"pg_backend_pid", get_session_number),
        (c"inet_server_addr", get_server_address),
        (c"inet_server_port", get_server_port),
        (c"pg_lock_status", list_locks),
        (c"pg_blocking_pids", get_blocking_pids),
        (c"pg_safe_snapshot_blocking_pids", get_snapshot_blocking_pids),
        (c"pg_isolation_test_session_is_blocked", is_session_blocked),
        (c"pg_log_backend_memory_contexts", call_for_backend),
        (c"pg_stat_get_backend_io", call_for_backend),
        (c"pg_stat_get_backend_wal", call_for_backend),
        (c"pg_stat_reset_backend_stats", call_for_backend),
    ]);
}

pub unsafe fn get_pid_argument(call: FunctionCallInfo) -> i32 {
    (*call).args.as_slice(1)[0].value.value() as i32
}

/// Calls `function` with `pid` in place of the first argument, which the executor may use again.
pub unsafe fn call_with_pid(call: FunctionCallInfo, pid: i32, function: unsafe fn(FunctionCallInfo) -> Datum) -> Datum {
    let argument = std::mem::replace(&mut (*call).args.as_mut_slice(1)[0].value, pid.into());
    let result = function(call);
    (*call).args.as_mut_slice(1)[0].value = argument;
    result
}

pub unsafe fn to_inet(ip: IpAddr) -> Datum {
    let text = CString::new(ip.to_string()).expect("an address has no zero byte");
    pgrx::direct_function_call_as_datum(pg_sys::inet_in, &[Some(text.as_ptr().into())])
        .expect("inet_in returns a value")
}

#[pg_guard]
unsafe extern "C-unwind" fn get_session_number(_call: FunctionCallInfo) -> Datum {
    get_client().map_or(pg_sys::MyProcPid, |client| client.session_number).into()
}

#[pg_guard]
unsafe extern "C-unwind" fn get_server_address(call: FunctionCallInfo) -> Datum {
    match get_client() {
        Some(client) => to_inet(SocketAddr::from(client.server_address).ip()),
        None => pg_sys::inet_server_addr(call),
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn get_server_port(call: FunctionCallInfo) -> Datum {
    match get_client() {
        Some(client) => i32::from(SocketAddr::from(client.server_address).port()).into(),
        None => pg_sys::inet_server_port(call),
    }
}

/// These functions describe a process, so they find none for a detached session.
#[pg_guard]
unsafe extern "C-unwind" fn call_for_backend(call: FunctionCallInfo) -> Datum {
    let function = match get_builtin_oid((*(*call).flinfo).fn_oid) {
        pg_sys::F_PG_LOG_BACKEND_MEMORY_CONTEXTS => pg_sys::pg_log_backend_memory_contexts,
        pg_sys::F_PG_STAT_GET_BACKEND_IO => pg_sys::pg_stat_get_backend_io,
        pg_sys::F_PG_STAT_GET_BACKEND_WAL => pg_sys::pg_stat_get_backend_wal,
        pg_sys::F_PG_STAT_RESET_BACKEND_STATS => pg_sys::pg_stat_reset_backend_stats,
        oid => unreachable!("function {oid} was not replaced"),
    };
    call_with_pid(call, resolve_pid(get_pid_argument(call)), function)
}

/// Materializes the rows, which PostgreSQL returns one for each call from a snapshot that the first call takes.
#[pg_guard]
unsafe extern "C-unwind" fn list_locks(call: FunctionCallInfo) -> Datum {
    block_locks::release_awaited_locks();
    let result = (*call).resultinfo.cast::<pg_sys::ReturnSetInfo>();
    let fetch_row =
        || Some(pg_sys::pg_lock_status(call)).filter(|_| (*result).isDone != pg_sys::ExprDoneCond::ExprEndResult);
    let (pids, first_row) = PidMap::capture_around(fetch_row);
    // The last call frees the memory of the snapshot, but not that of the rows.
    let rows: Vec<_> = std::iter::successors(first_row, |_| fetch_row()).collect();
    (*result).isDone = pg_sys::ExprDoneCond::ExprSingleResult;
    pg_sys::InitMaterializedSRF(call, 0);
    let column_count = (*(*result).setDesc).natts as usize;
    let mut values = vec![Datum::null(); column_count];
    let mut nulls = vec![false; column_count];
    let mut virtual_ids = BTreeMap::new();
    for row in rows {
        let mut tuple = pg_sys::HeapTupleData { t_data: row.cast_mut_ptr(), ..Default::default() };
        pg_sys::heap_deform_tuple(&mut tuple, (*result).setDesc, values.as_mut_ptr(), nulls.as_mut_ptr());
        let pid = values[LOCK_PID_INDEX].value() as i32;
        let is_listed = values[LOCK_GRANTED_INDEX].value() != 0 || is_wait_listed(pid);
        if let Some(pid) = pids.to_visible_pid(pid).filter(|_| is_listed && pid != PROXY_PID) {
            values[LOCK_PID_INDEX] = pid.into();
            virtual_ids.insert(pid, Some(values[LOCK_HOLDER_INDEX]));
            pg_sys::tuplestore_putvalues((*result).setResult, (*result).setDesc, values.as_ptr(), nulls.as_ptr());
        }
    }
    put_detached_locks(call, column_count, &mut virtual_ids);
    put_row_waits(call, column_count, &virtual_ids);
    Datum::null()
}

/// Adds the locks by which PostgreSQL shows the waits for rows. A holder's process id stands for its transaction id.
unsafe fn put_row_waits(call: FunctionCallInfo, column_count: usize, virtual_ids: &BTreeMap<i32, Option<Datum>>) {
    let put_lock = |pid: i32, holder_pid: Option<i32>| {
        let is_granted = holder_pid == Some(pid);
        let mut row = vec![None; column_count];
        row[0] = if holder_pid.is_some() { "transactionid" } else { "tuple" }.into_datum();
        row[LOCK_TRANSACTION_INDEX] = holder_pid.map(Datum::from);
        row[LOCK_HOLDER_INDEX] = virtual_ids.get(&pid).copied().unwrap_or_else(|| format!("-1/{pid}").into_datum());
        row[LOCK_PID_INDEX] = Some(pid.into());
        row[LOCK_MODE_INDEX] =
            if is_granted || holder_pid.is_none() { "ExclusiveLock" } else { "ShareLock" }.into_datum();
        (row[LOCK_GRANTED_INDEX], row[LOCK_FAST_PATH_INDEX]) = (Some(is_granted.into()), Some(false.into()));
        super::activity::put_row(call, &row);
    };
    let (pids, waits) = PidMap::capture_around(|| list_row_waits());
    let mut local_holder_pids = BTreeSet::new();
    for (pid, holder_pids) in waits {
        // A holder on another node has the id 0, which is the lowest.
        let holder_pid = holder_pids.into_iter().rev().find_map(|pid| pids.to_visible_pid(pid));
        if let Some(pid) =
            pids.to_visible_pid(pid).filter(|&pid| holder_pid.is_some_and(|holder_pid| holder_pid != pid))
        {
            put_lock(pid, holder_pid);
            local_holder_pids.extend(holder_pid.filter(|&pid| pid != 0));
        }
    }
    local_holder_pids.into_iter().for_each(|pid| put_lock(pid, Some(pid)));
    let sessions = gateway::send_request(SessionRequest::ListRowWaiters);
    sessions.iter().for_each(|session| put_lock(session.identity.session_number, None));
}

/// Adds the table locks and the virtual transaction id of each detached block to the result of `pg_lock_status`.
unsafe fn put_detached_locks(
    call: FunctionCallInfo,
    column_count: usize,
    virtual_ids: &mut BTreeMap<i32, Option<Datum>>,
) {
    for block in block_locks::iter_detached_blocks() {
        let tag = block.get_lock().to_tag();
        let transaction_id = format!("{}/{}", tag.locktag_field1, tag.locktag_field2).into_datum();
        virtual_ids.insert(block.slot.get_session_number(), transaction_id);
        let put_lock = |lock_type: &str, mode: u32, object: &[(usize, Option<Datum>)]| {
            let mode_name = pg_sys::GetLockmodeName(tag.locktag_lockmethodid.into(), mode as i32);
            let mut row = vec![None; column_count];
            row[0] = lock_type.into_datum();
            object.iter().for_each(|&(index, value)| row[index] = value);
            row[LOCK_HOLDER_INDEX] = transaction_id;
            row[LOCK_PID_INDEX] = Some(block.slot.get_session_number().into());
            row[LOCK_MODE_INDEX] = Some(pg_sys::cstring_to_text(mode_name).into());
            row[LOCK_GRANTED_INDEX..=LOCK_FAST_PATH_INDEX].fill(Some(true.into()));
            super::activity::put_row(call, &row);
        };
        for lock in block.slot.iter_locks() {
            let database = (LOCK_DATABASE_INDEX, Some(block.slot.get_database_oid().into()));
            put_lock("relation", lock.mode, &[database, (LOCK_RELATION_INDEX, Some(lock.relation_oid.into()))]);
        }
        put_lock("virtualxid", pg_sys::ExclusiveLock, &[(LOCK_VIRTUAL_ID_INDEX, transaction_id)]);
    }
}

/// Runs `list_pids` for the backend of `visible_pid`, and translates its result.
fn list_visible_pids(visible_pid: i32, list_pids: impl FnOnce(i32) -> Vec<i32>) -> Vec<i32> {
    let (map, (pid, result)) = PidMap::capture_around(|| {
        let pid = resolve_pid(visible_pid);
        // The page servers are not asked about each of thousands of idle sessions.
        let is_active = |session: &SessionInfo| session.activity.state == SessionState::Active;
        let may_wait =
            pid < FIRST_SESSION_NUMBER || gateway::send_request(SessionRequest::Get(pid)).iter().any(is_active);
        (pid, if may_wait { list_pids(pid) } else { Vec::new() })
    });
    if pid != visible_pid && map.to_visible_pid(pid) != Some(visible_pid) {
        return Vec::new();
    }
    result.into_iter().filter_map(|pid| map.to_visible_pid(pid)).collect()
}

unsafe fn list_snapshot_blocking_pids(pid: i32) -> Vec<i32> {
    let mut pids = vec![0; pg_sys::MaxBackends as usize];
    let count = call_guarded!(GetSafeSnapshotBlockingPids(pid, pids.as_mut_ptr(), pg_sys::MaxBackends));
    pids.truncate(count as usize);
    pids
}

unsafe fn to_array(pids: Vec<i32>) -> Datum {
    let mut elements: Vec<_> = pids.into_iter().map(Datum::from).collect();
    pg_sys::construct_array_builtin(elements.as_mut_ptr(), elements.len() as i32, pg_sys::INT4OID).into()
}

#[pg_guard]
unsafe extern "C-unwind" fn get_blocking_pids(call: FunctionCallInfo) -> Datum {
    let visible_pid = get_pid_argument(call);
    to_array(complete_blocking_pids(visible_pid, list_visible_pids(visible_pid, |pid| list_blocking_pids(pid))))
}

#[pg_guard]
unsafe extern "C-unwind" fn get_snapshot_blocking_pids(call: FunctionCallInfo) -> Datum {
    to_array(list_visible_pids(get_pid_argument(call), |pid| list_snapshot_blocking_pids(pid)))
}

#[pg_guard]
unsafe extern "C-unwind" fn is_session_blocked(call: FunctionCallInfo) -> Datum {
    let holder_pids = list_visible_pids(get_pid_argument(call), |pid| list_blocking_pids(pid));
    let relevant_pids = Vec::<Option<i32>>::from_datum((*call).args.as_slice(2)[1].value, false).unwrap_or_default();
    let is_blocked = holder_pids.into_iter().any(|pid| relevant_pids.contains(&Some(pid)));
    (is_blocked || !list_snapshot_blocking_pids(resolve_pid(get_pid_argument(call))).is_empty()).into()
}
