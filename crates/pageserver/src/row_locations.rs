//! The file positions of the rows that cold reads returned recently. Most such rows are about to be replaced, and the
//! fold then needs no request to locate them.
//!
//! Invariant: an entry says that a position of an immutable file holds one version of a key, so it is never invalidated.

use bytes::Bytes;
use foldhash::HashMap;
use waterline_columnar::RowLocation;
use waterline_types::{Lsn, TableId};

/// An entry in a hash map that has just grown, without the bytes of its key.
const ENTRY_OVERHEAD_BYTES: u64 = 192;

type Locations = HashMap<(TableId, Bytes, Lsn), RowLocation>;

/// Evicts the older half of its entries when it is full.
#[derive(Default)]
pub struct RowLocationCache {
    capacity_bytes: u64,
    current_bytes: u64,
    current: Locations,
    previous: Locations,
}

impl RowLocationCache {
    pub fn new(capacity_bytes: u64) -> Self {
        Self { capacity_bytes, ..Self::default() }
    }

    pub fn insert_location(&mut self, table: TableId, key: &[u8], lsn: Lsn, location: RowLocation) {
        if self.current_bytes >= self.capacity_bytes / 2 {
            (self.previous, self.current_bytes) = (std::mem::take(&mut self.current), 0);
        }
        self.current_bytes += ENTRY_OVERHEAD_BYTES + key.len() as u64;
        self.current.insert((table, Bytes::copy_from_slice(key), lsn), location);
    }

    pub fn get_location(&self, table: TableId, key: Bytes, lsn: Lsn) -> Option<RowLocation> {
        let version = (table, key, lsn);
        self.current.get(&version).or_else(|| self.previous.get(&version)).copied()
    }
}
