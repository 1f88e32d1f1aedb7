//! The change feed: PostgreSQL's logical replication protocol and functions, served from the log.
//!
//! | Module | Job |
//! |---|---|
//! | `commands`, `functions` | The commands of a replication connection, and the SQL functions |
//! | `slots` | Slots, which are in the control state |
//! | `decoder` | Reads the transactions of a slot |
//! | `stream` | START_REPLICATION |
//! | `pgoutput`, `options`, `tables`, `values` | The output plugin |
//!
//! `access::published` records the changes.

mod commands;
mod decoder;
mod functions;
mod options;
mod pgoutput;
mod slots;
mod stream;
mod tables;
mod values;
mod wire;

use std::ffi::{c_char, c_int};

use pgrx::pg_sys::{self, NodeTag};

pub use self::commands::find_slot_snapshot;
pub use self::functions::describe_table;
use crate::access::published::truncation;

pub unsafe fn install_hooks() {
    unsafe extern "C-unwind" fn show_wal_level() -> *const c_char {
        c"logical".as_ptr()
    }
    if pg_sys::IsPostmasterEnvironment {
        crate::session::waterline_set_show_hook(c"wal_level".as_ptr(), Some(show_wal_level));
        functions::install_hooks();
    }
}

/// Restores the level of the node's own WAL, which the feed does not read.
struct WalLevelScope(c_int);

impl Drop for WalLevelScope {
    fn drop(&mut self) {
        // SAFETY: the variable belongs to this process, which has one thread.
        unsafe { pg_sys::wal_level = self.0 };
    }
}

/// Runs a replication command, or else calls `run_statement`, which would treat that as a change of a setting.
pub unsafe fn run_utility(
    statement: *mut pg_sys::Node,
    context: pg_sys::ProcessUtilityContext::Type,
    run_statement: impl FnOnce(),
) {
    match (*statement).type_ {
        _ if !pg_sys::IsPostmasterEnvironment => run_statement(),
        NodeTag::T_VariableSetStmt if commands::is_command(&*statement.cast(), context) => {
            commands::run_command(&*statement.cast())
        }
        NodeTag::T_TruncateStmt => truncation::run_truncation(&*statement.cast(), run_statement),
        NodeTag::T_CreatePublicationStmt => {
            // PostgreSQL would warn that the level is insufficient.
            let _scope =
                WalLevelScope((&raw mut pg_sys::wal_level).replace(pg_sys::WalLevel::WAL_LEVEL_LOGICAL as c_int));
            run_statement();
        }
        _ => run_statement(),
    }
}
