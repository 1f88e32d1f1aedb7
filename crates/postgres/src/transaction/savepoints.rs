//! Records the savepoints of a block, so that another of PostgreSQL's transactions can define them again.
//!
//! **Invariant.** The entry at index `i` describes the subtransaction at nesting level `i + 2`. Inner ones may have no entry, and
//! the block then keeps its backend until they end.

use std::ffi::{CStr, CString};

use pgrx::pg_sys;
use serde::{Deserialize, Serialize};
use waterline_transaction::Savepoint;

use super::{SESSION, TOP_NESTING_LEVEL, block_locks};
use crate::transaction::state::TRANSACTION;

#[derive(Serialize, Deserialize)]
pub(super) struct NamedSavepoint {
    name: CString,
    /// The number of table locks in the block's slot that precede it.
    lock_count: usize,
    was_read_only: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Savepoints {
    named: Vec<NamedSavepoint>,
    /// As `Session::savepoints`.
    stored: Vec<(i32, Savepoint)>,
}

fn count_subtransactions() -> usize {
    (TRANSACTION.nesting_level.get() - TOP_NESTING_LEVEL) as usize
}

/// Must run before SAVEPOINT, when the block's slot lists all of its `lock_count` table locks.
pub unsafe fn record_savepoint(name: &CStr, lock_count: usize) {
    let mut named = TRANSACTION.named_savepoints.borrow_mut();
    if named.len() == count_subtransactions() {
        named.push(NamedSavepoint { name: name.into(), lock_count, was_read_only: pg_sys::XactReadOnly });
    }
}

/// ROLLBACK TO begins an aborted subtransaction again.
pub(super) unsafe fn end_subtransaction(is_aborted: bool) {
    debug_assert_eq!(TRANSACTION.nesting_level.get(), pg_sys::GetCurrentTransactionNestLevel() - 1);
    let mut named = TRANSACTION.named_savepoints.borrow_mut();
    named.truncate(count_subtransactions() + usize::from(is_aborted));
    named.get(count_subtransactions()).inspect(|savepoint| block_locks::truncate_locks(savepoint.lock_count));
}

pub unsafe fn are_all_recorded() -> bool {
    let named = TRANSACTION.named_savepoints.borrow();
    named.len() == count_subtransactions() && named.iter().all(|each| each.was_read_only == pg_sys::XactReadOnly)
}

impl Savepoints {
    /// The transaction must end next.
    pub unsafe fn capture() -> Self {
        debug_assert!(are_all_recorded(), "a block with an unrecorded savepoint cannot detach");
        let stored = SESSION.borrow_mut().as_mut().map(|session| std::mem::take(&mut session.savepoints));
        Self { named: TRANSACTION.named_savepoints.take(), stored: stored.unwrap_or_default() }
    }

    pub fn is_empty(&self) -> bool {
        self.named.is_empty()
    }

    /// Returns the number of table locks that precede the savepoint at `index`, if it exists.
    pub fn get_lock_count(&self, index: usize) -> Option<usize> {
        self.named.get(index).map(|savepoint| savepoint.lock_count)
    }

    /// The transaction must have the block's writes, and the table locks that precede its first savepoint.
    pub unsafe fn restore(self) {
        for (index, savepoint) in self.named.iter().enumerate() {
            pg_sys::DefineSavepoint(savepoint.name.as_ptr());
            pg_sys::CommitTransactionCommand();
            block_locks::acquire_listed_locks(savepoint.lock_count, self.get_lock_count(index + 1));
        }
        TRANSACTION.named_savepoints.replace(self.named);
        if let Some(session) = &mut *SESSION.borrow_mut() {
            session.savepoints = self.stored;
        }
    }
}
