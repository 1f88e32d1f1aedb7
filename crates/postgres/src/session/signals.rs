//! `pg_cancel_backend` and `pg_terminate_backend` for sessions.
//!
//! The gateway delivers the signal, because only it can keep a backend from passing to another session meanwhile.

use std::time::{Duration, Instant};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};
use waterline_ipc::sessions::SessionRequest;

use super::pids::{call_with_pid, get_pid_argument};
use super::{gateway, replace_functions};
use crate::pg::error::Report;
use crate::pg::signal_privileges::{
    CANCEL_ERROR_TEXT, PermissionErrorText, TERMINATE_ERROR_TEXT, check_signal_privilege,
};
use crate::pg::workers::wait_for_latch;
use crate::transaction::client::{get_client, iter_backends};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub fn install_hooks() {
    replace_functions(&[(c"pg_cancel_backend", cancel_session), (c"pg_terminate_backend", terminate_session)]);
}

enum Target {
    OtherSession(i32),
    /// PostgreSQL signals this process, or reports that there is none.
    Process(i32),
}

/// The process id of a backend, as the server log shows it, stands for the session that the backend is serving.
unsafe fn find_target(pid: i32, error_text: &PermissionErrorText) -> Target {
    let number = iter_backends().find(|backend| backend.0 == pid).and_then(|(_, number)| number).unwrap_or(pid);
    if get_client().is_some_and(|client| client.session_number == number) {
        return Target::Process(pg_sys::MyProcPid);
    }
    let Some(session) = gateway::send_request(SessionRequest::Get(number)).pop() else {
        return Target::Process(number);
    };
    check_signal_privilege(session.role_oid, error_text);
    Target::OtherSession(number)
}

#[pg_guard]
unsafe extern "C-unwind" fn cancel_session(call: FunctionCallInfo) -> Datum {
    match find_target(get_pid_argument(call), &CANCEL_ERROR_TEXT) {
        Target::Process(pid) => call_with_pid(call, pid, pg_sys::pg_cancel_backend),
        Target::OtherSession(number) => (!gateway::send_request(SessionRequest::Cancel(number)).is_empty()).into(),
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn terminate_session(call: FunctionCallInfo) -> Datum {
    let Ok(timeout_ms) = u64::try_from((*call).args.as_slice(2)[1].value.value() as i64) else {
        Report::new("22003", "\"timeout\" must not be negative").raise();
    };
    let number = match find_target(get_pid_argument(call), &TERMINATE_ERROR_TEXT) {
        Target::Process(pid) => {
            let result = call_with_pid(call, pid, pg_sys::pg_terminate_backend);
            if let Some(client) = get_client().filter(|_| pid == pg_sys::MyProcPid) {
                gateway::send_request(SessionRequest::RecordTermination(client.session_number));
            }
            return result;
        }
        Target::OtherSession(number) => number,
    };
    gateway::send_request(SessionRequest::Terminate(number));
    let start_time = Instant::now();
    while timeout_ms > 0 && !gateway::send_request(SessionRequest::Get(number)).is_empty() {
        if start_time.elapsed() >= Duration::from_millis(timeout_ms) {
            pgrx::warning!("backend with PID {number} did not terminate within {timeout_ms} milliseconds");
            return false.into();
        }
        wait_for_latch(POLL_INTERVAL);
    }
    true.into()
}
