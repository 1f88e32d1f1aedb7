//! Detects the errors of messages that PostgreSQL might have run, and fails the statements that the backend reads after them.
//!
//! **Invariant.** From such an error to the batch's completion, only transaction statements run. The completion tells the gateway,
//! which refuses the rest of the pipeline. A dedicated backend refuses that itself, until its input pauses.

use std::cell::Cell;
use std::time::Instant;

use pgrx::pg_sys::{self, NodeTag};
use waterline_ipc::dispatch::{INPUT_PAUSE, PIPELINE_ERROR_MESSAGE, REFUSAL_TIMEOUT};

use super::output::find_field;
use super::protocol;
use crate::pg::error::Report;
use crate::pg::local::BackendLocal;
use crate::session::lease_checks;
use crate::transaction::interrupts;
use crate::transaction::speculation::RAISE_ROUTINE;

static IS_REFUSING: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// When a dedicated backend whose input has not paused ends its session.
static DEADLINE: BackendLocal<Cell<Option<Instant>>> = BackendLocal::new(Cell::new(None));

pub fn is_refusing() -> bool {
    IS_REFUSING.get()
}

/// Returns the previous value.
pub fn set_refusing(is_refusing: bool) -> bool {
    IS_REFUSING.replace(is_refusing)
}

/// Must run for the `body` of each ErrorResponse that is sent to the client, before its transaction aborts.
pub unsafe fn observe_error(body: &[u8]) {
    let is_refusal = match find_field(body, b'C') {
        _ if find_field(body, b'V') != b"ERROR" || find_field(body, b'R') == RAISE_ROUTINE => false,
        b"58000" => true,
        b"57014" if interrupts::is_timeout_shortened() => true,
        [b'4', b'0', ..] | [b'5', b'7' | b'8', ..] => lease_checks::is_catalog_unconfirmed(),
        _ => false,
    };
    IS_REFUSING.set(IS_REFUSING.get() || is_refusal);
}

/// Must run before a dedicated backend sends ReadyForQuery, so that what the client sends in reaction to that runs.
pub unsafe fn end_refusal_at_pause() {
    if IS_REFUSING.get() {
        // The backend does not know the size of the refused input, so any of it may have filled the TCP window.
        let min_pause = if DEADLINE.get().is_some() { REFUSAL_TIMEOUT / 2 } else { INPUT_PAUSE };
        IS_REFUSING.set(protocol::wait_for_input(min_pause));
        DEADLINE.set(IS_REFUSING.get().then(|| DEADLINE.get().unwrap_or_else(|| Instant::now() + REFUSAL_TIMEOUT)));
    }
}

/// Must run before a statement or a function call has an effect or a result. `utility_statement` is null for any other.
#[inline]
pub unsafe fn check_refusal(utility_statement: *const pg_sys::Node) {
    if IS_REFUSING.get()
        && !pg_sys::proc_exit_inprogress
        && utility_statement.as_ref().is_none_or(|node| node.type_ != NodeTag::T_TransactionStmt)
    {
        pg_sys::ExitOnAnyError |= DEADLINE.get().is_some_and(|deadline| Instant::now() >= deadline);
        Report::new("40001", PIPELINE_ERROR_MESSAGE).raise();
    }
}
