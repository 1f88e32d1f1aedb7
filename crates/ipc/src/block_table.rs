//! The table locks of detached transaction blocks, in memory that the gateway shares with all of PostgreSQL's processes.
//!
//! Each session has a slot. A backend lists the block's locks there before it detaches the block, and whoever ends the block
//! clears the list. So the gateway releases table locks without a message to PostgreSQL.
//!
//! **Invariant.** A backend writes to a slot only between `try_attach` and `detach`, and the gateway assigns no slot in that state.

use std::fs::File;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use waterline_transaction::shared_memory::{SharedMemory, WORD_BYTES};
use waterline_types::{Result, error};

use crate::disk_usage::{self, DiskUsage};

/// The blocks of further sessions keep their backends.
const SLOT_COUNT: usize = 128 * 1024;
/// A block with more table locks keeps its backend.
pub const MAX_LOCK_COUNT: usize = 128;
const CACHE_LINE_WORDS: usize = 8;
const FIRST_LOCK_WORD: usize = (1 + SLOT_COUNT) * CACHE_LINE_WORDS;
/// The counters of [`DiskUsage`] follow the locks, because a postmaster inherits only this file.
const FIRST_DISK_USAGE_WORD: usize = FIRST_LOCK_WORD + SLOT_COUNT * MAX_LOCK_COUNT;
const WORD_COUNT: usize = FIRST_DISK_USAGE_WORD + disk_usage::WORD_COUNT;

/// The words of the first cache line.
const USED_SLOT_COUNT: usize = 0;
const CATALOG_EVENT_COUNT: usize = 1;
const LOCK_GENERATION: usize = 2;
const LEASE_EXPIRY_MS: usize = 3;

/// The words of a slot's cache line.
mod field {
    /// The session's number in the upper half, and the flags.
    pub const OWNER: usize = 0;
    pub const BLOCK_NUMBER: usize = 1;
    pub const AWAITED_BLOCK_NUMBER: usize = 2;
    pub const BACKEND_TRANSACTION: usize = 3;
    pub const DATABASE: usize = 4;
    pub const LOCK_COUNT: usize = 5;
    pub const WRITING_BLOCK_NUMBER: usize = 6;
}

const ATTACHED_FLAG: u64 = 1;
/// The block stays on its backend until it ends.
const RETAINED_FLAG: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TableLock {
    pub relation_oid: u32,
    /// PostgreSQL's `LOCKMODE`.
    pub mode: u32,
}

impl TableLock {
    /// Returns the lock in ACCESS SHARE mode.
    pub fn for_read(relation_oid: u32) -> Self {
        Self { relation_oid, mode: 1 }
    }
}

pub struct BlockTable(SharedMemory);

#[derive(Clone, Copy)]
pub struct BlockSlot<'a> {
    pub index: u32,
    fields: &'a [AtomicU64],
    locks: &'a [AtomicU64],
}

impl BlockTable {
    pub fn create_file() -> Result<File> {
        SharedMemory::create_file("waterline-blocks", WORD_COUNT)
    }

    pub fn map_file(file: &File) -> Result<Self> {
        match file.metadata()?.len() as usize {
            byte_count if byte_count == WORD_COUNT * WORD_BYTES => SharedMemory::map_file(file).map(Self),
            byte_count => Err(error!(InvalidInput, "a file of {byte_count} bytes is not a block table")),
        }
    }

    #[inline]
    pub fn get_slot(&self, index: u32) -> BlockSlot<'_> {
        let words = self.0.get_words();
        BlockSlot {
            index,
            fields: &words[(1 + index as usize) * CACHE_LINE_WORDS..][..CACHE_LINE_WORDS],
            locks: &words[FIRST_LOCK_WORD + index as usize * MAX_LOCK_COUNT..][..MAX_LOCK_COUNT],
        }
    }

    /// Returns a slot that has never been used, unless the table is full.
    pub fn add_slot(&self) -> Option<BlockSlot<'_>> {
        let increment = |count| (count < SLOT_COUNT as u64).then_some(count + 1);
        let index = self.0.get_words()[USED_SLOT_COUNT].fetch_update(SeqCst, SeqCst, increment).ok()?;
        Some(self.get_slot(index as u32))
    }

    pub fn iter_slots(&self) -> impl Iterator<Item = BlockSlot<'_>> {
        (0..self.0.get_words()[USED_SLOT_COUNT].load(SeqCst) as u32).map(|index| self.get_slot(index))
    }

    pub fn get_disk_usage(&self) -> DiskUsage<'_> {
        DiskUsage::from_words(&self.0.get_words()[FIRST_DISK_USAGE_WORD..])
    }

    /// For a new postmaster, whose data directory has no temporary files.
    pub fn reset_disk_usage(&self) -> DiskUsage<'_> {
        DiskUsage::begin_generation(&self.0.get_words()[FIRST_DISK_USAGE_WORD..])
    }

    /// Counts the catalog changes that the node has applied or missed.
    pub fn get_catalog_event_count(&self) -> u64 {
        self.0.get_words()[CATALOG_EVENT_COUNT].load(SeqCst)
    }

    /// Returns a number that grows before the proxy releases any lock, and when the node may have missed another node's lock.
    #[inline]
    pub fn get_lock_generation(&self) -> u64 {
        self.0.get_words()[LOCK_GENERATION].load(SeqCst)
    }

    pub fn begin_lock_generation(&self) {
        self.0.get_words()[LOCK_GENERATION].fetch_add(1, SeqCst);
    }

    /// Returns whether the last confirmation of the node's catalog has yet to expire.
    #[inline]
    pub fn has_catalog_lease(&self) -> bool {
        crate::get_uptime_ms() < self.0.get_words()[LEASE_EXPIRY_MS].load(SeqCst)
    }

    pub fn set_lease_expiry(&self, uptime_ms: u64) {
        self.0.get_words()[LEASE_EXPIRY_MS].store(uptime_ms, SeqCst);
    }

    pub fn record_catalog_event(&self) {
        self.0.get_words()[CATALOG_EVENT_COUNT].fetch_add(1, SeqCst);
    }
}

impl<'a> BlockSlot<'a> {
    /// Fails while a backend of the previous session is attached.
    pub fn try_assign(self, session_number: i32) -> bool {
        let is_free = self.fields[field::OWNER].load(SeqCst) == 0;
        if is_free {
            self.end_block();
            self.fields[field::OWNER].store((session_number as u64) << u32::BITS, SeqCst);
        }
        is_free
    }

    pub fn end_session(self) {
        self.fields[field::OWNER].fetch_and(ATTACHED_FLAG, SeqCst);
    }

    pub fn get_session_number(self) -> i32 {
        (self.fields[field::OWNER].load(SeqCst) >> u32::BITS) as i32
    }

    /// Fails if the session has ended. `transaction` is the backend's virtual transaction id.
    pub fn try_attach(self, session_number: i32, transaction: u64) -> bool {
        let owner = (session_number as u64) << u32::BITS;
        let result = self.fields[field::OWNER].compare_exchange(owner, owner | ATTACHED_FLAG, SeqCst, SeqCst);
        result.inspect(|_| self.fields[field::BACKEND_TRANSACTION].store(transaction, SeqCst)).is_ok()
    }

    pub fn detach(self) {
        self.fields[field::OWNER].fetch_and(!(ATTACHED_FLAG | RETAINED_FLAG), SeqCst);
    }

    /// Returns the last `transaction` of `try_attach` while a backend is attached.
    pub fn get_backend_transaction(self) -> Option<u64> {
        let is_attached = self.fields[field::OWNER].load(SeqCst) & ATTACHED_FLAG != 0;
        is_attached.then(|| self.fields[field::BACKEND_TRANSACTION].load(SeqCst))
    }

    pub fn mark_retained(self) {
        self.fields[field::OWNER].fetch_or(RETAINED_FLAG, SeqCst);
    }

    pub fn is_retained(self) -> bool {
        self.fields[field::OWNER].load(SeqCst) & RETAINED_FLAG != 0
    }

    /// Returns the number of the slot's block, if that has locks and its session has not ended.
    pub fn find_open_block(self) -> Option<u32> {
        let number = self.fields[field::BLOCK_NUMBER].load(SeqCst) as u32;
        (self.get_session_number() != 0 && self.get_lock_count() > 0).then_some(number)
    }

    pub fn end_block(self) {
        self.truncate_locks(0);
    }

    /// Records that a process waits for the end of the block `block_number`.
    pub fn mark_awaited(self, block_number: u32) {
        let current_number = self.fields[field::BLOCK_NUMBER].load(SeqCst);
        if current_number as u32 == block_number {
            self.fields[field::AWAITED_BLOCK_NUMBER].fetch_max(current_number + 1, SeqCst);
        }
    }

    pub fn is_awaited(self) -> bool {
        self.fields[field::AWAITED_BLOCK_NUMBER].load(SeqCst) > self.fields[field::BLOCK_NUMBER].load(SeqCst)
    }

    /// Records that the current block has written rows.
    pub fn mark_writes(self) {
        self.fields[field::WRITING_BLOCK_NUMBER].store(self.fields[field::BLOCK_NUMBER].load(SeqCst) + 1, SeqCst);
    }

    pub fn has_writes(self) -> bool {
        self.fields[field::WRITING_BLOCK_NUMBER].load(SeqCst) > self.fields[field::BLOCK_NUMBER].load(SeqCst)
    }

    pub fn get_database_oid(self) -> u32 {
        self.fields[field::DATABASE].load(Relaxed) as u32
    }

    pub fn get_lock_count(self) -> usize {
        self.fields[field::LOCK_COUNT].load(SeqCst) as usize
    }

    pub fn iter_locks(self) -> impl Iterator<Item = TableLock> + use<'a> {
        let decode_lock = |word: u64| TableLock { relation_oid: (word >> u32::BITS) as u32, mode: word as u32 };
        self.locks[..self.get_lock_count()].iter().map(move |word| decode_lock(word.load(Relaxed)))
    }

    /// The slot must have capacity for `locks`.
    pub fn append_locks(self, database_oid: u32, locks: &[TableLock]) {
        let lock_count = self.get_lock_count();
        self.fields[field::DATABASE].store(database_oid.into(), Relaxed);
        for (word, lock) in self.locks[lock_count..][..locks.len()].iter().zip(locks) {
            word.store(u64::from(lock.relation_oid) << u32::BITS | u64::from(lock.mode), Relaxed);
        }
        self.fields[field::LOCK_COUNT].store((lock_count + locks.len()) as u64, SeqCst);
    }

    /// A block without locks has no waiters, so its next lock begins another block.
    pub fn truncate_locks(self, lock_count: usize) {
        if self.fields[field::LOCK_COUNT].fetch_min(lock_count as u64, SeqCst) > 0 && lock_count == 0 {
            self.fields[field::BLOCK_NUMBER].fetch_add(1, SeqCst);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slot_of_an_ended_session_has_no_block_and_is_reused_only_after_its_backend_detaches() {
        let table = BlockTable::map_file(&BlockTable::create_file().unwrap()).unwrap();
        let slot = table.add_slot().unwrap();
        assert!(slot.try_assign(1) && slot.try_attach(1, 7));
        slot.end_session();
        slot.append_locks(5, &[TableLock { relation_oid: 9, mode: 1 }]);
        assert_eq!(slot.find_open_block(), None);
        assert!(!slot.try_assign(2));
        slot.detach();
        assert!(slot.try_assign(2) && !slot.try_attach(1, 8));
        assert_eq!(slot.get_lock_count(), 0);
    }
}
