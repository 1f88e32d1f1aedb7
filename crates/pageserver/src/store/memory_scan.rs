//! Scans of a memory table in key order.
//!
//! Replay and point reads never pay for key order. The ordered index of a table is built when the table is first
//! scanned or flushed, and later scans add the keys that arrived since. A scan of a whole table for its last few changes
//! sorts only their keys instead.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use smallvec::SmallVec;
use waterline_types::{Direction, KeyRange, Lsn, Result, error};

use super::DiskAccess;
use super::cursor::{PageIterator, ScanBounds};
use super::memory_table::{Contents, MemoryTable};
use super::page::Page;

/// Scans hold the table's lock for this many keys at a time, so that they do not delay replay.
const BATCH_KEY_COUNT: usize = 512;
const BATCH_BYTES: usize = 256 * 1024;
const NON_BLOCKING_LOCK_TIMEOUT: Duration = Duration::from_micros(100);
const WRITES_PER_MARK: usize = 64;
/// Sorting a key costs about as much as skipping this many in the ordered index.
const SORTED_KEY_COST: usize = 16;

type OrderedKey = SmallVec<[u8; 16]>;
/// The offset of each key's record in the arena. It covers a prefix of the table's keys in insertion order.
pub type OrderedIndex = BTreeMap<OrderedKey, u32>;

/// The key record of each version of a table, in insertion order.
#[derive(Default)]
pub struct WriteList {
    key_offsets: Vec<u32>,
    /// For every `WRITES_PER_MARK` versions, a position that none of the earlier ones exceeds. Ascending.
    marks: Vec<Lsn>,
}

impl WriteList {
    /// `max_lsn` is the highest position of the earlier versions.
    #[inline]
    pub fn push_write(&mut self, key_offset: u32, max_lsn: Lsn) {
        if self.key_offsets.len().is_multiple_of(WRITES_PER_MARK) {
            self.marks.push(max_lsn);
        }
        self.key_offsets.push(key_offset);
    }

    /// Returns a suffix that includes each version above `base_lsn`.
    fn list_writes_above(&self, base_lsn: Lsn) -> &[u32] {
        &self.key_offsets[self.marks.partition_point(|&mark| mark <= base_lsn).saturating_sub(1) * WRITES_PER_MARK..]
    }
}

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
        let recent_index = self.build_recent_index(bounds, key_count)?;
        let is_shared = recent_index.is_none();
        let get_shared_index = || Arc::clone(self.ordered_indexes.lock().entry(bounds.table).or_default());
        let index = recent_index.map_or_else(get_shared_index, |index| Arc::new(RwLock::new(index)));
        let (memory_table, bounds) = (Arc::clone(self), Arc::clone(bounds));
        let mut scan = MemoryScan { memory_table, index, bounds, last_key: None, batch_key_count: 8 };
        if is_shared {
            scan.extend_index(key_count)?;
        }
        let decode_batch = |bytes: Vec<u8>| Page::decode(bytes.into(), Lsn::ZERO).map(Arc::new);
        Ok(Some(Box::new(std::iter::from_fn(move || scan.encode_batch()).map(decode_batch))))
    }

    /// Returns an index that has each key with a version above the base of `bounds`, if those are few of `key_count`.
    fn build_recent_index(&self, bounds: &ScanBounds, key_count: usize) -> Result<Option<OrderedIndex>> {
        if bounds.range != KeyRange::ALL {
            return Ok(None);
        }
        let key_offsets = {
            let contents = self.contents.read();
            let key_offsets = contents.write_lists[&bounds.table].list_writes_above(bounds.base_lsn);
            if key_offsets.len() * SORTED_KEY_COST > key_count {
                return Ok(None);
            } else if key_offsets.len() > BATCH_KEY_COUNT && matches!(bounds.disk_access, DiskAccess::NonBlocking) {
                return Err(error!(Unavailable, "the scan would wait for a sort"));
            }
            key_offsets.to_vec()
        };
        let mut keys = Vec::with_capacity(key_offsets.len());
        key_offsets.chunks(BATCH_KEY_COUNT).for_each(|offsets| copy_keys(&self.contents.read(), offsets, &mut keys));
        Ok(Some(keys.into_iter().collect()))
    }
}

fn copy_keys(contents: &Contents, key_offsets: &[u32], keys: &mut Vec<(OrderedKey, u32)>) {
    keys.extend(key_offsets.iter().map(|&offset| (SmallVec::from_slice(contents.arena.get_key(offset)), offset)));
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
            copy_keys(&contents, offsets, &mut new_keys);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_list_keeps_each_version_above_the_base() {
        // Commits of 100 rows, and between them cached versions with old positions.
        let lsns: Vec<_> = (0..1000).map(|index| Lsn(if index % 7 == 0 { 1 } else { 1 + index / 100 })).collect();
        let (mut list, mut max_lsn) = (WriteList::default(), Lsn::ZERO);
        for (key_offset, &lsn) in (0..).zip(&lsns) {
            list.push_write(key_offset, max_lsn);
            max_lsn = max_lsn.max(lsn);
        }
        for base_lsn in (0..=11).map(Lsn) {
            let needed_count = lsns.len() - lsns.iter().position(|&lsn| lsn > base_lsn).unwrap_or(lsns.len());
            assert!((needed_count..=needed_count + WRITES_PER_MARK).contains(&list.list_writes_above(base_lsn).len()));
        }
    }
}
