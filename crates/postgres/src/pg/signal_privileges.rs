//! PostgreSQL's check of the privilege to cancel or terminate another role's session.

use pgrx::pg_sys;

use crate::pg::error::Report;

const SIGNAL_BACKEND_ROLE: u32 = 4200;

/// PostgreSQL's messages for a missing privilege.
pub struct PermissionErrorText {
    message: &'static str,
    superuser_detail: &'static str,
    role_detail: &'static str,
}

pub const CANCEL_ERROR_TEXT: PermissionErrorText = PermissionErrorText {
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

pub unsafe fn check_signal_privilege(target_role: u32, error_text: &PermissionErrorText) {
    let has_privileges = |role: u32| pg_sys::has_privs_of_role(pg_sys::GetUserId(), role.into());
    let (is_allowed, detail) = match pg_sys::superuser_arg(target_role.into()) {
        true => (pg_sys::superuser(), error_text.superuser_detail),
        false => (has_privileges(target_role) || has_privileges(SIGNAL_BACKEND_ROLE), error_text.role_detail),
    };
    if !is_allowed {
        Report::new("42501", error_text.message).with_detail(detail).raise();
    }
}
