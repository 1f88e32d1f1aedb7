//! The mutable layer: an arena of versions with a hash index.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry as HashEntry;
use parking_lot::{Mutex, RwLock};
use waterline_types::{Lsn, TableId};

use super::filter::KeyHash;
use super::memory_scan::OrderedIndex;
use super::page::Entry;
use super::{KeyRead, Probe, Version};

/// No version, or no row.
const NONE: u32 = u32::MAX;
/// A key record is: offset of the newest version, table, key length, key.
const KEY_HEADER_BYTES: usize = 12;
/// A version record is: offset of the next older version, row length, LSN, row.
const VERSION_HEADER_BYTES: usize = 16;
/// The memory of a key in the hash index and the ordered index.
const INDEX_BYTES_PER_KEY: usize = 64;

#[derive(Clone, Copy)]
struct Slot {
    /// Kept so that growing the hash index does not read the arena.
    short_hash: u32,
    key_offset: u32,
}

impl Slot {
    fn expand_hash(short_hash: u32) -> u64 {
        u64::from(short_hash) << 32 | u64::from(short_hash)
    }
}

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
    slots: HashTable<Slot>,
    /// The key records of each table, in insertion order.
    pub key_offsets: BTreeMap<TableId, Vec<u32>>,
    pub max_lsn: Lsn,
    /// A frozen table takes no more versions.
    pub is_frozen: bool,
}

impl Contents {
    /// Adds the newest version of a key.
    #[inline]
    pub fn insert_version(&mut self, table: TableId, entry: Entry<'_>) {
        let Self { arena, slots, .. } = self;
        let short_hash = KeyHash::new(table, entry.key).0 as u32;
        let is_match =
            |slot: &Slot| slot.short_hash == short_hash && arena.is_key_equal(slot.key_offset, table, entry.key);
        let get_hash = |slot: &Slot| Slot::expand_hash(slot.short_hash);
        let key_offset = match slots.entry(Slot::expand_hash(short_hash), is_match, get_hash) {
            HashEntry::Occupied(slot) => slot.get().key_offset,
            HashEntry::Vacant(slot) => {
                let key_offset = arena.push_key(table, entry.key);
                slot.insert(Slot { short_hash, key_offset });
                self.key_offsets.entry(table).or_default().push(key_offset);
                key_offset
            }
        };
        arena.push_version(key_offset, entry);
        self.max_lsn = self.max_lsn.max(entry.lsn);
    }

    #[inline]
    pub fn find_key(&self, table: TableId, key: &[u8], hash: KeyHash) -> Option<u32> {
        let short_hash = hash.0 as u32;
        let is_match =
            |slot: &Slot| slot.short_hash == short_hash && self.arena.is_key_equal(slot.key_offset, table, key);
        self.slots.find(Slot::expand_hash(short_hash), is_match).map(|slot| slot.key_offset)
    }

    pub fn get_key_count(&self) -> usize {
        self.slots.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.arena.0.len() + self.slots.len() * INDEX_BYTES_PER_KEY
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
}

impl MemoryTable {
    /// Reserving the expected sizes keeps reallocation out of replay.
    pub fn with_capacity(byte_count: usize, key_count: usize) -> Self {
        let (arena, slots) = (Arena(Vec::with_capacity(byte_count)), HashTable::with_capacity(key_count));
        let contents = Contents { arena, slots, ..Contents::default() };
        Self { contents: RwLock::new(contents), ordered_indexes: Mutex::default(), capacity_bytes: byte_count }
    }

    pub fn is_full(&self, contents: &Contents) -> bool {
        contents.get_memory_bytes() >= self.capacity_bytes
    }

    #[inline]
    pub fn probe_key(&self, read: &KeyRead<'_>, hash: KeyHash) -> Probe {
        let KeyRead { table, key, lsn, .. } = *read;
        let contents = self.contents.read();
        let mut probe = Probe::default();
        let Some(key_offset) = contents.find_key(table, key, hash) else { return probe };
        for entry in contents.arena.iter_versions(key_offset) {
            if entry.lsn <= lsn {
                probe.version = Some(Version { lsn: entry.lsn, row: entry.row.map(Bytes::copy_from_slice) });
                break;
            }
            probe.has_newer_version = true;
        }
        probe
    }
}
