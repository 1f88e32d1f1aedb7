//! Keeps from the client a notice that follows the insert of a duplicate key.
//!
//! PostgreSQL's logging hook cannot raise an error, so the checks run in a PL/pgSQL plugin, before the RAISE statement.
//! Any other notice is dropped, and the statement fails at its next use of storage.

use pgrx::pg_guard;
use pgrx::pg_sys::{self, PLpgSQL_execstate, PLpgSQL_plugin, PLpgSQL_stmt};

use crate::transaction;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};

/// PL/pgSQL has room for one plugin, so a debugger or a profiler takes precedence.
pub unsafe fn install_plugin() {
    let plugin = pg_sys::find_rendezvous_variable(c"PLpgSQL_plugin".as_ptr());
    if (*plugin).is_null() {
        *plugin = Box::into_raw(Box::new(PLpgSQL_plugin {
            func_beg: Some(super::trigger_fields::check_trigger_fields),
            func_end: Some(super::trigger_fields::check_trigger_fields),
            stmt_beg: Some(begin_statement),
            ..Default::default()
        }))
        .cast();
    }
}

/// Owns nothing that needs dropping, so an error may jump over it.
unsafe extern "C-unwind" fn begin_statement(_state: *mut PLpgSQL_execstate, statement: *mut PLpgSQL_stmt) {
    if (*statement).cmd_type == pg_sys::PLpgSQL_stmt_type::PLPGSQL_STMT_RAISE {
        prepare_message((*statement.cast::<pg_sys::PLpgSQL_stmt_raise>()).elog_level);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn prepare_message(level: i32) {
    let is_sent = level >= pg_sys::client_min_messages || level == pg_sys::INFO as i32;
    if is_sent || level >= pg_sys::PGERROR as i32 {
        prepare_side_effect(SideEffect::Ordered);
    }
}

/// Returns whether a notice may be sent.
pub fn prepare_notice() -> bool {
    // SAFETY: this only reads the transaction's state.
    if transaction::get_pending_check_count().is_none() || unsafe { !pg_sys::IsTransactionState() } {
        return true;
    }
    transaction::try_check_inserts()
}
