//! Scans of a memory table in key order.
//!
//! Replay and point reads never pay for key order. The ordered index of a table is built when the table is first
//! scanned or flushed, and later scans add the keys that arrived since.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use smallvec::SmallVec;
use waterline_types::{Direction, Lsn, Result, error};

use super::DiskAccess;
use super::cursor::{PageIterator, ScanBounds};
use super::memory_table::MemoryTable;
use super::page::Page;

/// Scans hold the table's lock for this many keys at a time, so that they do not delay replay.
const BATCH_KEY_COUNT: usize = 512;
const BATCH_BYTES: usize = 256 * 1024;
const NON_BLOCKING_LOCK_TIMEOUT: Duration = Duration::from_micros(100);

type OrderedKey = SmallVec<[u8; 16]>;
/// The offset of each key's record in the arena. It covers a prefix of the table's keys in insertion order.
pub type OrderedIndex = BTreeMap<OrderedKey, u32>;

struct MemoryScan {
    memory_table: Arc<MemoryTable>,
    index: Arc<RwLock<OrderedIndex>>,
    bounds: Arc<ScanBounds>,
    last_key: Option<OrderedKey>,
    /// Most scans stop after a few keys, so batches start small.
    batch_key_count: usize,
}

impl MemoryTable {
    /// Returns the versions that a scan within `bounds` needs, as pages in scan order.
    pub fn scan_pages(self: &Arc<Self>, bounds: &Arc<ScanBounds>) -> Result<Option<PageIterator>> {
        let Some(key_count) = self.contents.read().key_offsets.get(&bounds.table).map(Vec::len) else {
            return Ok(None);
        };
        let index = Arc::clone(self.ordered_indexes.lock().entry(bounds.table).or_default());
        let (memory_table, bounds) = (Arc::clone(self), Arc::clone(bounds));
        let mut scan = MemoryScan { memory_table, index, bounds, last_key: None, batch_key_count: 8 };
        scan.extend_index(key_count)?;
        let decode_batch = |bytes: Vec<u8>| Page::decode(bytes.into(), Lsn::ZERO).map(Arc::new);
        Ok(Some(Box::new(std::iter::from_fn(move || scan.encode_batch()).map(decode_batch))))
    }
}

impl MemoryScan {
    /// Makes the index cover the table's first `key_count` keys.
    fn extend_index(&self, key_count: usize) -> Result<()> {
        if self.index.try_read().is_some_and(|index| index.len() >= key_count) {
            return Ok(());
        }
        let index = match self.bounds.disk_access {
            DiskAccess::Blocking => Some(self.index.write()),
            DiskAccess::NonBlocking => self
                .index
                .try_write_for(NON_BLOCKING_LOCK_TIMEOUT)
                .filter(|index| index.len() + BATCH_KEY_COUNT >= key_count),
        };
        let mut index = index.ok_or_else(|| error!(Unavailable, "the scan would wait for a sort"))?;
        let mut new_keys = Vec::with_capacity(key_count.saturating_sub(index.len()));
        for start in (index.len()..key_count).step_by(BATCH_KEY_COUNT) {
            let contents = self.memory_table.contents.read();
            let offsets = &contents.key_offsets[&self.bounds.table][start..key_count.min(start + BATCH_KEY_COUNT)];
            new_keys
                .extend(offsets.iter().map(|&offset| (SmallVec::from_slice(contents.arena.get_key(offset)), offset)));
        }
        // `append` rebuilds the tree from sorted input, which beats insertion unless the new keys are few.
        if new_keys.len() > index.len() / 8 {
            index.append(&mut new_keys.into_iter().collect());
        } else {
            index.extend(new_keys);
        }
        Ok(())
    }

    /// Encodes the versions of the next keys. The result may be empty before the end of the scan.
    fn encode_batch(&mut self) -> Option<Vec<u8>> {
        let bounds = &*self.bounds;
        let is_forward = bounds.direction == Direction::Forward;
        let (mut start, mut end) = (Bound::Included(&bounds.range.start[..]), Bound::Excluded(&bounds.range.end[..]));
        if let Some(key) = self.last_key.as_deref() {
            *(if is_forward { &mut start } else { &mut end }) = Bound::Excluded(key);
        }
        self.batch_key_count = BATCH_KEY_COUNT.min(2 * self.batch_key_count);
        let index = self.index.read();
        let mut keys = index.range::<[u8], _>((start, end));
        let keys = std::iter::from_fn(|| if is_forward { keys.next() } else { keys.next_back() });
        let contents = self.memory_table.contents.read();
        let (mut entries, mut visited_key, mut byte_count) = (Vec::new(), None, 0);
        for (key, &key_offset) in keys.take(self.batch_key_count) {
            visited_key = Some(key);
            let first_index = entries.len();
            for entry in contents.arena.iter_versions(key_offset).take_while(|entry| entry.lsn > bounds.base_lsn) {
                if entry.lsn <= bounds.lsn {
                    byte_count += entry.key.len() + entry.row.map_or(0, <[u8]>::len) + 8;
                    entries.push(entry);
                }
                if entry.lsn <= bounds.retained_lsn {
                    break;
                }
            }
            if !is_forward {
                entries[first_index..].reverse();
            }
            if byte_count >= BATCH_BYTES {
                break;
            }
        }
        self.last_key = Some(visited_key?.clone());
        if !is_forward {
            entries.reverse();
        }
        let mut bytes = Vec::with_capacity(byte_count);
        entries.iter().for_each(|entry| entry.encode(&mut bytes));
        Some(bytes)
    }
}
