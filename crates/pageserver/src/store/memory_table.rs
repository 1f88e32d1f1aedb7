//! The mutable layer: an arena of versions with a hash index.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use parking_lot::{Mutex, RwLock};
use waterline_types::{Lsn, Result, TableId};

use super::filter::KeyHash;
use super::key_index::KeyIndex;
use super::memory_scan::{OrderedIndex, WriteList};
use super::page::Entry;
use super::{KeyRead, Probe, ReplayPosition, Version};

/// No version, or no row.
const NONE: u32 = u32::MAX;
/// A key record is: offset of the newest version, table, key length, key.
const KEY_HEADER_BYTES: usize = 12;
/// A version record is: offset of the next older version, row length, LSN, row.
const VERSION_HEADER_BYTES: usize = 16;
/// The memory of a key in the hash index and the ordered index.
const INDEX_BYTES_PER_KEY: usize = 64;
/// Replay fills less than this between two calls of [`MemoryTable::prefault_arena`].
const PREFAULT_BYTES: usize = 4 << 20;
const PAGE_BYTES: usize = 4096;

#[derive(Default)]
pub struct Arena(Vec<u8>);

impl Arena {
    #[inline]
    fn read_u32(&self, offset: usize) -> u32 {
        u32::from_ne_bytes(*self.0[offset..].first_chunk().expect("records are complete"))
    }

    #[inline]
    pub fn get_key(&self, key_offset: u32) -> &[u8] {
        let offset = key_offset as usize;
        &self.0[offset + KEY_HEADER_BYTES..][..self.read_u32(offset + 8) as usize]
    }

    #[inline]
    fn is_key_equal(&self, key_offset: u32, table: TableId, key: &[u8]) -> bool {
        self.read_u32(key_offset as usize + 4) == table.0 && self.get_key(key_offset) == key
    }

    /// Returns the versions of a key, newest first.
    #[inline]
    pub fn iter_versions(&self, key_offset: u32) -> impl Iterator<Item = Entry<'_>> {
        let key = self.get_key(key_offset);
        let mut next_offset = self.read_u32(key_offset as usize);
        std::iter::from_fn(move || {
            let offset = (next_offset != NONE).then_some(next_offset as usize)?;
            next_offset = self.read_u32(offset);
            let row_length = self.read_u32(offset + 4);
            let lsn = Lsn(u64::from_ne_bytes(*self.0[offset + 8..].first_chunk()?));
            let row = (row_length != NONE).then(|| &self.0[offset + VERSION_HEADER_BYTES..][..row_length as usize]);
            Some(Entry { key, lsn, row })
        })
    }

    #[inline]
    fn push_record(&mut self, header: &[u8], payload: &[u8]) -> u32 {
        let offset = u32::try_from(self.0.len()).expect("the table is frozen long before it reaches 4 GiB");
        self.0.extend_from_slice(header);
        self.0.extend_from_slice(payload);
        offset
    }

    #[inline]
    fn push_key(&mut self, table: TableId, key: &[u8]) -> u32 {
        self.push_record([NONE, table.0, key.len() as u32].map(u32::to_ne_bytes).as_flattened(), key)
    }

    #[inline]
    fn push_version(&mut self, key_offset: u32, entry: Entry<'_>) {
        let mut header = [0; VERSION_HEADER_BYTES];
        header[..4].copy_from_slice(&self.read_u32(key_offset as usize).to_ne_bytes());
        header[4..8].copy_from_slice(&entry.row.map_or(NONE, |row| row.len() as u32).to_ne_bytes());
        header[8..].copy_from_slice(&entry.lsn.0.to_ne_bytes());
        let version_offset = self.push_record(&header, entry.row.unwrap_or_default());
        self.0[key_offset as usize..][..4].copy_from_slice(&version_offset.to_ne_bytes());
    }
}

#[derive(Default)]
pub struct Contents {
    pub arena: Arena,
    index: KeyIndex,
    /// The key records of each table, in insertion order.
    pub key_offsets: BTreeMap<TableId, Vec<u32>>,
    pub write_lists: BTreeMap<TableId, WriteList>,
    pub max_lsn: Lsn,
    /// A frozen table takes no more versions.
    pub is_frozen: bool,
}

impl Contents {
    /// Adds the newest version of each key, in order.
    pub fn insert_versions(&mut self, versions: &[(TableId, KeyHash, Entry<'_>)]) {
        self.index.prefetch_slots(versions.iter().map(|&(_, hash, _)| hash));
        for &(table, hash, entry) in versions {
            let key_offset = self.find_key(table, entry.key, hash).unwrap_or_else(|| {
                let key_offset = self.arena.push_key(table, entry.key);
                self.index.insert_offset(hash, key_offset);
                self.key_offsets.entry(table).or_default().push(key_offset);
                key_offset
            });
            self.arena.push_version(key_offset, entry);
            self.write_lists.entry(table).or_default().push_write(key_offset, self.max_lsn);
            self.max_lsn = self.max_lsn.max(entry.lsn);
        }
    }

    #[inline]
    pub fn find_key(&self, table: TableId, key: &[u8], hash: KeyHash) -> Option<u32> {
        self.index.find_offset(hash, |key_offset| self.arena.is_key_equal(key_offset, table, key))
    }

    pub fn get_key_count(&self) -> usize {
        self.index.get_key_count()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.arena.0.len() + self.index.get_key_count() * INDEX_BYTES_PER_KEY
    }

    pub fn list_tables(&self) -> Vec<TableId> {
        self.key_offsets.keys().copied().collect()
    }
}

pub struct MemoryTable {
    pub contents: RwLock<Contents>,
    /// An index is locked before `contents`.
    pub ordered_indexes: Mutex<BTreeMap<TableId, Arc<RwLock<OrderedIndex>>>>,
    capacity_bytes: usize,
    /// Every commit through this position is in an older layer.
    pub start_position: ReplayPosition,
    /// The last purge request that had begun when the table was created.
    pub purge_request_lsn: Lsn,
}

impl MemoryTable {
    /// Reserving the arena keeps its reallocation out of replay.
    pub fn new(capacity_bytes: usize, start_position: ReplayPosition, purge_request_lsn: Lsn) -> Self {
        let contents = Contents { arena: Arena(Vec::with_capacity(capacity_bytes)), ..Contents::default() };
        Self {
            contents: RwLock::new(contents),
            ordered_indexes: Mutex::default(),
            capacity_bytes,
            start_position,
            purge_request_lsn,
        }
    }

    /// Faults in the next part of the arena on the calling thread. On a virtual machine the first write to a huge page
    /// can take over 10 ms, for which replay would block all requests.
    #[allow(unsafe_code)]
    pub fn prefault_arena(&self) {
        let contents = self.contents.read();
        let (bytes, base_address) = (&contents.arena.0, contents.arena.0.as_ptr().addr());
        // A table that is nearly empty may belong to an idle server, which should stay small.
        let end_offset = bytes.capacity().min(bytes.len() + bytes.len().min(PREFAULT_BYTES));
        let start_address = (base_address + bytes.len()).next_multiple_of(PAGE_BYTES);
        let byte_count = (base_address + end_offset).saturating_sub(start_address);
        drop(contents);
        // SAFETY: the call changes no contents, and fails if the range is no longer mapped.
        unsafe { libc::madvise(start_address as _, byte_count, libc::MADV_POPULATE_WRITE) };
    }

    pub fn is_full(&self, contents: &Contents) -> bool {
        contents.get_memory_bytes() >= self.capacity_bytes
    }

    /// `entry` was its key's newest version at a time when this table was active. Any later version is in this table,
    /// or the table has been frozen; in both cases nothing is cached.
    pub fn cache_version(&self, table: TableId, entry: Entry<'_>) {
        let mut contents = self.contents.write();
        let has_capacity = !contents.is_frozen && !self.is_full(&contents);
        let hash = KeyHash::new(table, entry.key);
        if has_capacity && contents.find_key(table, entry.key, hash).is_none() {
            contents.insert_versions(&[(table, hash, entry)]);
        }
    }

    #[inline]
    pub fn probe_key(&self, read: &KeyRead<'_>, hash: KeyHash) -> Result<Probe> {
        let KeyRead { table, key, lsn, .. } = *read;
        let contents = self.contents.read();
        let mut probe = Probe::default();
        let Some(key_offset) = contents.find_key(table, key, hash) else { return Ok(probe) };
        for entry in contents.arena.iter_versions(key_offset) {
            if entry.lsn <= lsn {
                (read.reserve_memory)(entry.row.map_or(0, <[u8]>::len))?;
                probe.version = Some(Version { lsn: entry.lsn, row: entry.row.map(Bytes::copy_from_slice) });
                break;
            }
            probe.has_newer_version = true;
        }
        Ok(probe)
    }
}
