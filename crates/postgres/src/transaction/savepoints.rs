//! Records the savepoints of a block, so that another of PostgreSQL's transactions can define them again.
//!
//! **Invariant.** The entry at index `i` describes the subtransaction at nesting level `i + 2`. Inner ones may have no entry, and
//! the block then keeps its backend until they end.

use std::cell::RefCell;
use std::ffi::{CStr, CString};

use pgrx::pg_sys;
use serde::{Deserialize, Serialize};
use waterline_transaction::Savepoint;

use super::{NESTING_LEVEL, SESSION, TOP_NESTING_LEVEL, block_locks};
use crate::pg::local::BackendLocal;

#[derive(Serialize, Deserialize)]
struct NamedSavepoint {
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

static NAMED_SAVEPOINTS: BackendLocal<RefCell<Vec<NamedSavepoint>>> = BackendLocal::new(RefCell::new(Vec::new()));

fn count_subtransactions() -> usize {
    (NESTING_LEVEL.get() - TOP_NESTING_LEVEL) as usize
}

/// Must run before SAVEPOINT, when the block's slot lists all of its `lock_count` table locks.
pub unsafe fn record_savepoint(name: &CStr, lock_count: usize) {
    let mut named = NAMED_SAVEPOINTS.borrow_mut();
    if named.len() == count_subtransactions() {
        named.push(NamedSavepoint { name: name.into(), lock_count, was_read_only: pg_sys::XactReadOnly });
    }
}

/// Must run once `NESTING_LEVEL` is that of the parent. ROLLBACK TO begins an aborted subtransaction again.
pub(super) fn end_subtransaction(is_aborted: bool) {
    let mut named = NAMED_SAVEPOINTS.borrow_mut();
    named.truncate(count_subtransactions() + usize::from(is_aborted));
    named.get(count_subtransactions()).inspect(|savepoint| block_locks::truncate_locks(savepoint.lock_count));
}

pub(super) fn end_transaction() {
    NAMED_SAVEPOINTS.borrow_mut().clear();
}

pub unsafe fn are_all_recorded() -> bool {
    let named = NAMED_SAVEPOINTS.borrow();
    named.len() == count_subtransactions() && named.iter().all(|each| each.was_read_only == pg_sys::XactReadOnly)
}

impl Savepoints {
    /// Requires `are_all_recorded`. The transaction must end next.
    pub fn capture() -> Self {
        let stored = SESSION.borrow_mut().as_mut().map(|session| std::mem::take(&mut session.savepoints));
        Self { named: NAMED_SAVEPOINTS.take(), stored: stored.unwrap_or_default() }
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
        NAMED_SAVEPOINTS.replace(self.named);
        if let Some(session) = &mut *SESSION.borrow_mut() {
            session.savepoints = self.stored;
        }
    }
}
