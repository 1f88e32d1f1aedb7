//! Moves the storage transaction of a block between this backend and the gateway.

use std::cell::Cell;

use waterline_ipc::block_on;
use waterline_transaction::SuspendedTransaction;

use super::{SESSION, Session, speculation, with, with_active};
use crate::pg::local::BackendLocal;
use crate::transaction::state::BATCH;

/// PostgreSQL's transaction is ending, and the block continues without it.
static IS_DETACHING: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

pub fn resume_transaction(suspended: &SuspendedTransaction) {
    debug_assert!(with_active(|_| ()).is_none(), "the previous storage transaction must have ended");
    with(|transaction| transaction.resume(suspended));
    SESSION.borrow_mut().iter_mut().for_each(|session| session.is_used = false);
    BATCH.request_number.set(suspended.request_number);
}

pub fn can_suspend() -> bool {
    let is_suspendable = |session: &Session| session.enclosing_violation.is_none() && session.transaction.can_suspend();
    SESSION.borrow().as_ref().filter(|session| session.is_active).is_none_or(is_suspendable)
}

/// `commit_locally` must end PostgreSQL's transaction. Returns `None` if the block has not used storage.
pub fn suspend_transaction(commit_locally: impl FnOnce()) -> Option<SuspendedTransaction> {
    let (suspended, request) = with_active(|transaction| transaction.suspend()).unzip();
    SESSION.borrow_mut().iter_mut().for_each(|session| session.is_active = false);
    speculation::defer_validation(request.flatten());
    IS_DETACHING.set(true);
    commit_locally();
    IS_DETACHING.set(false);
    suspended
}

pub fn is_detaching() -> bool {
    IS_DETACHING.get()
}

/// Must run instead of the rollback of a discarded attempt. Releases only its own locks, if earlier statements may have others.
pub(super) fn undo_statements() {
    let Ok(mut session) = SESSION.try_borrow_mut() else { return };
    if let Some(Session { transaction, is_active: is_active @ true, .. }) = &mut *session
        && BATCH.request_number.get() > 0
    {
        let last_number = transaction.get_request_number();
        // If this fails, the locks are held until the block ends, which is safe.
        let _ = block_on(transaction.release_locks(BATCH.request_number.replace(last_number) + 1..=last_number));
        transaction.abandon();
        *is_active = false;
    }
}
