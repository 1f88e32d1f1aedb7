//! Keeps from the client the rows that a query produces after it has inserted a duplicate key.
//!
//! A check before each row would take a round trip, so the rows wait in the output buffer until it is full.

use std::cell::Cell;

use pgrx::pg_guard;
use pgrx::pg_sys::{CommandDest, DestReceiver, TupleTableSlot};

use crate::pg::local::BackendLocal;
use crate::session::pool::{self, output};
use crate::transaction;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};

type ReceiveFunction = unsafe extern "C-unwind" fn(*mut TupleTableSlot, *mut DestReceiver) -> bool;

static NEXT_RECEIVE_FUNCTION: BackendLocal<Cell<Option<ReceiveFunction>>> = BackendLocal::new(Cell::new(None));

/// Intercepts the rows of a receiver until it is dropped.
pub struct RowInterceptor(*mut DestReceiver);

impl RowInterceptor {
    /// Returns `None` unless `receiver` is the outermost one that sends to the client.
    pub unsafe fn install(receiver: *mut DestReceiver) -> Option<Self> {
        use CommandDest::{DestCopyOut, DestRemote, DestRemoteExecute};
        let is_remote = [DestRemote, DestRemoteExecute, DestCopyOut].contains(&(*receiver).mydest);
        (is_remote && NEXT_RECEIVE_FUNCTION.get().is_none()).then(|| {
            NEXT_RECEIVE_FUNCTION.set((*receiver).receiveSlot.replace(receive_row));
            Self(receiver)
        })
    }
}

impl Drop for RowInterceptor {
    fn drop(&mut self) {
        // SAFETY: a receiver outlives the run of its query.
        unsafe { (*self.0).receiveSlot = NEXT_RECEIVE_FUNCTION.take() };
    }
}

/// Owns nothing that needs dropping, so an error may jump over it.
unsafe extern "C-unwind" fn receive_row(slot: *mut TupleTableSlot, receiver: *mut DestReceiver) -> bool {
    prepare_row();
    NEXT_RECEIVE_FUNCTION.get().is_some_and(|receive| receive(slot, receiver))
}

#[pg_guard]
unsafe extern "C-unwind" fn prepare_row() {
    if !transaction::get_pending_check_count().is_some_and(|count| pool::is_pooled() && output::try_hold_row(count)) {
        prepare_side_effect(SideEffect::Ordered);
        output::release_rows();
    }
}

/// Must run before the error of a deferred check is raised.
pub fn discard_rows_after_duplicate() {
    // A subtransaction checks only its own inserts, which no row has followed.
    if !transaction::is_in_subtransaction()
        && let Some(check_count) = transaction::with_active(|transaction| transaction.get_passed_check_count())
    {
        output::discard_rows_after_check(check_count);
    }
}
