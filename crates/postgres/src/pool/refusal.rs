//! Detects the errors of messages that PostgreSQL might have run, and fails the statements that the backend reads after them.
//!
//! **Invariant.** From such an error to the batch's completion, only transaction statements run. The completion tells the gateway,
//! which refuses the rest of the pipeline.

use std::cell::Cell;

use pgrx::pg_sys::{self, NodeTag};
use waterline_client::gateway::dispatch::PIPELINE_ERROR_MESSAGE;

use super::interrupts;
use crate::ddl;
use crate::error::Report;
use crate::local::BackendLocal;

static IS_REFUSING: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

pub fn is_refusing() -> bool {
    IS_REFUSING.get()
}

/// Returns the previous value.
pub fn set_refusing(is_refusing: bool) -> bool {
    IS_REFUSING.replace(is_refusing)
}

/// Must run for each error that is sent to the client, before its transaction aborts.
pub unsafe fn observe_error(sqlstate: &[u8]) {
    let is_refusal = match sqlstate {
        b"58000" => true,
        b"57014" if interrupts::is_timeout_shortened() => true,
        [b'4', b'0', ..] | [b'5', b'7' | b'8', ..] => ddl::is_catalog_unconfirmed(),
        _ => false,
    };
    IS_REFUSING.set(IS_REFUSING.get() || is_refusal);
}

/// Must run before a statement or a function call has an effect or a result. `utility_statement` is null for any other.
#[inline]
pub unsafe fn check_refusal(utility_statement: *const pg_sys::Node) {
    if IS_REFUSING.get()
        && !pg_sys::proc_exit_inprogress
        && utility_statement.as_ref().is_none_or(|node| node.type_ != NodeTag::T_TransactionStmt)
    {
        Report::new("40001", PIPELINE_ERROR_MESSAGE).raise();
    }
}
