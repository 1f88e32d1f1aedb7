//! `pg_cancel_backend` and `pg_terminate_backend` for the sessions of all compute nodes.
//!
//! The gateway delivers the signal, because only it can keep a backend from passing to another session meanwhile.

use std::time::{Duration, Instant};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};
use waterline_ipc::sessions::SessionRequest;

use super::client::{get_client, iter_backends};
use super::cluster::forward_signal;
use super::pids::{call_with_pid, get_pid_argument};
use super::{gateway, replace_functions};
use crate::ddl::wait_for_latch;
use crate::pg::error::Report;

const SIGNAL_BACKEND_ROLE: u32 = 4200;
pub const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// PostgreSQL's messages for a missing privilege.
pub struct PermissionErrorText {
    message: &'static str,
    superuser_detail: &'static str,
    role_detail: &'static str,
}

const CANCEL_ERROR_TEXT: PermissionErrorText = PermissionErrorText {
    message: "permission denied to cancel query",
    superuser_detail: "Only roles with the SUPERUSER attribute may cancel queries of roles with the SUPERUSER attribute.",
    role_detail: "Only roles with privileges of the role whose query is being canceled or with privileges of the \
                  \"pg_signal_backend\" role may cancel this query.",
};
pub const TERMINATE_ERROR_TEXT: PermissionErrorText = PermissionErrorText {
    message: "permission denied to terminate process",
    superuser_detail: "Only roles with the SUPERUSER attribute may terminate processes of roles with the SUPERUSER \
                       attribute.",
    role_detail: "Only roles with privileges of the role whose process is being terminated or with privileges of the \
                  \"pg_signal_backend\" role may terminate this process.",
};

pub fn install_hooks() {
    replace_functions(&[(c"pg_cancel_backend", cancel_session), (c"pg_terminate_backend", terminate_session)]);
}

pub unsafe fn check_signal_privilege(user: pg_sys::Oid, target_role: u32, error_text: &PermissionErrorText) {
    let has_privileges = |role: u32| pg_sys::has_privs_of_role(user, role.into());
    let (is_allowed, detail) = match pg_sys::superuser_arg(target_role.into()) {
        true => (pg_sys::superuser_arg(user), error_text.superuser_detail),
        false => (has_privileges(target_role) || has_privileges(SIGNAL_BACKEND_ROLE), error_text.role_detail),
    };
    if !is_allowed {
        Report::new("42501", error_text.message).with_detail(detail).raise();
    }
}

enum Target {
    OtherSession(i32),
    /// PostgreSQL signals this process, or reports that there is none, unless it is a session of another node.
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
    check_signal_privilege(pg_sys::GetUserId(), session.role_oid, error_text);
    Target::OtherSession(number)
}

#[pg_guard]
unsafe extern "C-unwind" fn cancel_session(call: FunctionCallInfo) -> Datum {
    match find_target(get_pid_argument(call), &CANCEL_ERROR_TEXT) {
        Target::Process(pid) => forward_signal(pid, &format!("pg_cancel_backend({pid})"), Duration::ZERO)
            .map_or_else(|| call_with_pid(call, pid, pg_sys::pg_cancel_backend), Datum::from),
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
            let signal_call = format!("pg_terminate_backend({pid}, {timeout_ms})");
            if let Some(is_terminated) = forward_signal(pid, &signal_call, Duration::from_millis(timeout_ms)) {
                return is_terminated.into();
            }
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
