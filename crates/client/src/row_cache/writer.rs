//! Fills and invalidates the row cache.

use std::fs::File;
use std::sync::atomic::{Ordering, fence};

use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, memfd_create};
use waterline_protocol::changed_keys::ChangedItem;
use waterline_protocol::log::ReadPosition;
use waterline_types::key::hash_table_key;
use waterline_types::{Lsn, Result, TableId, WriteBatch};

use super::{
    BUCKET_WORDS, ENTRY_HEADER_WORDS, EntryHeader, HEAD_INDEX, HEADER_WORDS, MAX_ENTRY_BYTES, OFFSET_BITS,
    POSITION_INDEX, RING_TO_INDEX_RATIO, RowCache, SCHEMA_LSN_INDEX, TABLE_FLOOR_COUNT, WORD_BYTES, get_offset,
    get_tag, iter_padded_words,
};

const MIN_BUCKET_COUNT: usize = 64;

pub(crate) struct RowCacheWriter {
    pub cache: RowCache,
    pub file: File,
    /// Per hash of a table: whether it has had point reads. The lock serializes all changes to the cache.
    read_tables: Mutex<[bool; TABLE_FLOOR_COUNT]>,
}

impl RowCacheWriter {
    /// Uses between half of `byte_count` and all of it.
    pub fn create(byte_count: u64) -> Result<Self> {
        let words_per_bucket = BUCKET_WORDS * (1 + RING_TO_INDEX_RATIO);
        let bucket_count = 1 << (byte_count as usize / WORD_BYTES / words_per_bucket).max(MIN_BUCKET_COUNT).ilog2();
        let file = File::from(memfd_create("waterline-row-cache", MemfdFlags::CLOEXEC).map_err(std::io::Error::from)?);
        file.set_len(((HEADER_WORDS + bucket_count * words_per_bucket) * WORD_BYTES) as u64)?;
        let cache = RowCache::map_file(&file)?;
        // Offset 0 is unused, so that 0 is the empty slot.
        cache.get_words()[HEAD_INDEX].store(1, Ordering::Relaxed);
        Ok(Self { cache, file, read_tables: Mutex::new([false; TABLE_FLOOR_COUNT]) })
    }

    /// Caches a version that was live at `read_lsn`.
    pub fn insert_read(&self, table: TableId, key: &[u8], version_lsn: Lsn, row: &[u8], read_lsn: Lsn) {
        let mut read_tables = self.read_tables.lock();
        read_tables[table.0 as usize % TABLE_FLOOR_COUNT] = true;
        self.insert_entry(table, key, version_lsn, row, read_lsn);
    }

    /// Caches the rows of a commit, in the tables that have had point reads.
    pub fn insert_writes(&self, writes: &WriteBatch, commit_lsn: Lsn) {
        let read_tables = self.read_tables.lock();
        for write in writes.iter().filter(|write| read_tables[write.table.0 as usize % TABLE_FLOOR_COUNT]) {
            if let Some(row) = write.row {
                self.insert_entry(write.table, write.key, commit_lsn, row, commit_lsn);
            }
        }
    }

    fn insert_entry(&self, table: TableId, key: &[u8], version_lsn: Lsn, row: &[u8], read_lsn: Lsn) {
        let (cache, hash) = (&self.cache, hash_table_key(table, key));
        if key.len() + row.len() > MAX_ENTRY_BYTES || !self.is_unchanged_since(table, hash, read_lsn) {
            return;
        }
        let slot = match cache.find_entry(table, key, hash) {
            Some((_, existing, _)) if existing.read_lsn >= read_lsn => return,
            Some((slot, _, _)) => slot,
            None => {
                let slots = cache.get_bucket(hash).1.iter();
                slots.min_by_key(|slot| get_offset(slot.load(Ordering::Relaxed))).expect("a bucket has slots")
            }
        };
        let head = &cache.get_words()[HEAD_INDEX];
        let offset = head.load(Ordering::Relaxed);
        let word_count = ENTRY_HEADER_WORDS + (key.len().div_ceil(WORD_BYTES) + row.len().div_ceil(WORD_BYTES)) as u64;
        // A reader that loads one of the new words also sees the new head.
        head.store(offset + word_count, Ordering::Relaxed);
        fence(Ordering::Release);
        let header = EntryHeader { table, key_bytes: key.len(), row_bytes: row.len(), version_lsn, read_lsn };
        let words = header.to_words().into_iter().chain(iter_padded_words(key)).chain(iter_padded_words(row));
        for (word, word_offset) in words.zip(offset..) {
            cache.get_ring_word(word_offset).store(word, Ordering::Relaxed);
        }
        slot.store(get_tag(hash) << OFFSET_BITS | offset, Ordering::Release);
    }

    /// Returns true only if a key with `hash` that was live at `lsn` has not changed up to the cache's position.
    pub fn is_unchanged_since(&self, table: TableId, hash: u32, lsn: Lsn) -> bool {
        let last_change_lsn = self.cache.get_bucket(hash).0.load(Ordering::Relaxed);
        last_change_lsn.max(self.cache.get_table_floor(table).load(Ordering::Relaxed)) <= lsn.0
    }

    pub fn record_conflict(&self, hash: u32) {
        self.cache.get_conflict(hash).store(self.cache.get_position().0, Ordering::Relaxed);
    }

    /// Applies every change between the cache's position and `position`.
    pub fn advance_to(&self, position: &ReadPosition, changes: impl Iterator<Item = (Lsn, ChangedItem)>) {
        let (_guard, cache) = (self.read_tables.lock(), &self.cache);
        for (lsn, item) in changes {
            let hash = match item {
                ChangedItem::Key(hash) => hash,
                ChangedItem::Table(table) => {
                    cache.get_table_floor(table).fetch_max(lsn.0, Ordering::Relaxed);
                    continue;
                }
            };
            cache.get_bucket(hash).0.fetch_max(lsn.0, Ordering::Relaxed);
            for (slot, offset) in cache.iter_tagged_slots(hash) {
                if cache.read_header(offset).read_lsn < lsn {
                    slot.store(0, Ordering::Relaxed);
                }
            }
        }
        cache.get_words()[SCHEMA_LSN_INDEX].fetch_max(position.schema_lsn.0, Ordering::Release);
        cache.get_words()[POSITION_INDEX].fetch_max(position.lsn.0, Ordering::Release);
    }

    /// Advances to `position` when the changes are not known, by invalidating every table.
    pub fn reset_to(&self, position: &ReadPosition) {
        let all_tables = (0..TABLE_FLOOR_COUNT as u32).map(|index| (position.lsn, ChangedItem::Table(TableId(index))));
        self.advance_to(position, all_tables);
    }
}
