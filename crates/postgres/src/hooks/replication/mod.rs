//! The change feed: PostgreSQL's logical replication protocol and functions, served from the log.
//!
//! | Module | Job |
//! |---|---|
//! | `commands`, `functions` | The commands of a replication connection, and the SQL functions |
//! | `slots`, `database_slots` | Slots, which are in the control state |
//! | `snapshots`, `held_snapshots` | The snapshot of a new slot |
//! | `decoder` | Reads the transactions of a slot |
//! | `stream`, `consumer` | START_REPLICATION |
//! | `pgoutput`, `options`, `tables`, `values` | The output plugin |
//! | `past_names`, `nested_text` | The former names of objects in values |
//!
//! `access::published` records the changes.

mod commands;
mod consumer;
mod database_slots;
mod decoder;
mod functions;
mod held_snapshots;
mod nested_text;
mod options;
mod past_names;
mod pgoutput;
mod slots;
mod snapshots;
mod stream;
mod tables;
mod values;
mod wire;

use std::cell::Cell;
use std::ffi::{c_char, c_int};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, NodeTag};

pub use self::functions::describe_table;
pub use self::snapshots::find_slot_snapshot;
use crate::access::published::truncation;
use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;

static NEXT_UTILITY_HOOK: BackendLocal<Cell<pg_sys::ProcessUtility_hook_type>> = BackendLocal::new(Cell::new(None));

/// Must follow the other utility hooks, which would treat a replication command as a change of a setting.
pub unsafe fn install_hooks() {
    unsafe extern "C-unwind" fn show_wal_level() -> *const c_char {
        c"logical".as_ptr()
    }
    if pg_sys::IsPostmasterEnvironment {
        NEXT_UTILITY_HOOK.set((&raw mut pg_sys::ProcessUtility_hook).replace(Some(process_utility)));
        crate::session::waterline_set_show_hook(c"wal_level".as_ptr(), Some(show_wal_level));
        functions::install_hooks();
        snapshots::install_hooks();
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

#[pg_guard]
#[allow(clippy::too_many_arguments)]
unsafe extern "C-unwind" fn process_utility(
    plan: *mut pg_sys::PlannedStmt,
    text: *const c_char,
    is_read_only: bool,
    context: pg_sys::ProcessUtilityContext::Type,
    parameters: pg_sys::ParamListInfo,
    environment: *mut pg_sys::QueryEnvironment,
    destination: *mut pg_sys::DestReceiver,
    completion: *mut pg_sys::QueryCompletion,
) {
    let (statement, hook) = ((*plan).utilityStmt, NEXT_UTILITY_HOOK.get().expect("the executor has a utility hook"));
    let run_statement =
        || call_guarded!(hook(plan, text, is_read_only, context, parameters, environment, destination, completion));
    held_snapshots::release_snapshot();
    match (*statement).type_ {
        NodeTag::T_VariableSetStmt if commands::is_command(&*statement.cast(), context) => {
            commands::run_command(&*statement.cast())
        }
        NodeTag::T_DropdbStmt => database_slots::run_database_drop(&*statement.cast(), run_statement),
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
