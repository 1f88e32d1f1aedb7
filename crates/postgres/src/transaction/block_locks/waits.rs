//! Finds the blocks behind a lock of the proxy, and waits for their end.

use pgrx::pg_sys::{self, LOCKMODE, LOCKTAG, VirtualTransactionId};
use waterline_ipc::block_table::{BlockSlot, TableLock};

use super::proxy::{ProxyGuard, ProxyLock};
use super::{ATTACHED_SLOT, WEAK_MODES, get_table};
use crate::pg::error::Report;

#[derive(Clone, Copy)]
pub struct OpenBlock {
    pub slot: BlockSlot<'static>,
    number: u32,
}

pub(super) unsafe fn encode_own_transaction() -> u64 {
    (pg_sys::MyProcNumber as u64) << u32::BITS | u64::from((*pg_sys::MyProc).vxid.lxid)
}

pub(super) unsafe fn get_own_transaction() -> VirtualTransactionId {
    decode_transaction(encode_own_transaction())
}

fn decode_transaction(word: u64) -> VirtualTransactionId {
    VirtualTransactionId { procNumber: (word >> u32::BITS) as i32, localTransactionId: word as u32 }
}

fn iter_open_blocks() -> impl Iterator<Item = OpenBlock> {
    get_table().iter_slots().filter_map(|slot| Some(OpenBlock { slot, number: slot.find_open_block()? }))
}

pub fn iter_detached_blocks() -> impl Iterator<Item = OpenBlock> {
    iter_open_blocks().filter(OpenBlock::is_detached)
}

/// Returns the blocks of other sessions whose slots list a lock that conflicts with `mode`. They may have backends.
pub unsafe fn list_conflicting_blocks(tag: &LOCKTAG, mode: LOCKMODE) -> Vec<OpenBlock> {
    let own_index = ATTACHED_SLOT.get().map(|slot| slot.index);
    let blocks = iter_open_blocks().filter(|block| Some(block.slot.index) != own_index);
    match ProxyLock::from_tag(tag, mode as u32).filter(|_| !WEAK_MODES.contains(&(mode as u32))) {
        None => Vec::new(),
        Some(lock @ ProxyLock::Block { .. }) => blocks.filter(|block| block.get_lock() == lock).collect(),
        Some(ProxyLock::Table { database_oid, lock }) => {
            let is_conflict = |held: TableLock| {
                held.relation_oid == lock.relation_oid && pg_sys::DoLockModesConflict(mode, held.mode as LOCKMODE)
            };
            let blocks = blocks.filter(|block| block.slot.get_database_oid() == database_oid);
            blocks.filter(|block| block.slot.iter_locks().any(is_conflict)).collect()
        }
    }
}

/// Returns the numbers of the sessions without a backend that hold a lock which conflicts with `mode`.
pub unsafe fn list_holder_sessions(tag: &LOCKTAG, mode: LOCKMODE) -> Vec<i32> {
    let blocks = list_conflicting_blocks(tag, mode).into_iter().filter(OpenBlock::is_detached);
    blocks.map(|block| block.slot.get_session_number()).filter(|&number| number != 0).collect()
}

impl OpenBlock {
    fn is_detached(&self) -> bool {
        self.slot.get_backend_transaction().is_none()
    }

    pub fn get_lock(self) -> ProxyLock {
        ProxyLock::Block { slot_index: self.slot.index, block_number: self.number }
    }

    /// Waits for a lock that the block's backend, if any, holds too, so that a deadlock is detected.
    pub unsafe fn wait_for_end(self) {
        self.slot.mark_awaited(self.number);
        // This backend may have resumed the block before the mark.
        let backend_transaction = self.slot.get_backend_transaction();
        if self.slot.find_open_block() != Some(self.number) {
            return;
        }
        if let Some(transaction) = backend_transaction {
            pg_sys::VirtualXactLock(decode_transaction(transaction), true);
        }
        if self.slot.find_open_block() != Some(self.number) {
            return;
        }
        if !ProxyGuard::acquire().try_grant(self.get_lock()) {
            Report::new("53200", "out of shared memory").with_hint("Increase max_locks_per_transaction.").raise();
        }
        let (tag, mode) = (self.get_lock().to_tag(), pg_sys::ShareLock as LOCKMODE);
        pg_sys::LockAcquire(&tag, mode, false, false);
        pg_sys::LockRelease(&tag, mode, false);
    }
}
