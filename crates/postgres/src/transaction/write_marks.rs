//! Shows other processes which transactions have written rows. Their table locks do not: EXPLAIN and PREPARE take them too.
//!
//! Invariant: a transaction sets its mark before it reads the publications for its first write. So one without a mark sees
//! every catalog change that this node had applied before the mark was read.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::fence;

use pgrx::pg_sys::{self, VirtualTransactionId};

use super::catalog::shared::get_write_marks;

#[inline]
pub unsafe fn mark_own_transaction() {
    let (mark, id) = (&get_write_marks()[pg_sys::MyProcNumber as usize], (*pg_sys::MyProc).vxid.lxid);
    if mark.load(Relaxed) != id {
        mark.store(id, SeqCst);
        fence(SeqCst);
    }
}

pub fn has_mark(transaction: VirtualTransactionId) -> bool {
    get_write_marks()
        .get(transaction.procNumber as usize)
        .is_some_and(|mark| mark.load(SeqCst) == transaction.localTransactionId)
}
