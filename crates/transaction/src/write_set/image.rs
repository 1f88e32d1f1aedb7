//! A copy of a write set that another process can continue.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use waterline_types::TableId;

use super::WriteSet;
use super::record::{Entry, Record, get_key_prefix};

#[derive(Serialize, Deserialize)]
pub(crate) struct WriteSetImage {
    arena: Bytes,
    /// The table and the offset of each record. A key's writes are in their order.
    records: SmallVec<[(TableId, usize); 16]>,
    undone_writes: Vec<Range<u64>>,
}

impl WriteSet {
    /// No write may have been spilled.
    pub fn create_image(&self) -> WriteSetImage {
        assert_eq!(self.spilled_write_count, 0, "an image has only the writes in memory");
        let tables = self.tables.iter();
        WriteSetImage {
            arena: Bytes::copy_from_slice(&self.arena),
            records: tables.flat_map(|table| table.memory.iter_offsets().map(|offset| (table.id, offset))).collect(),
            undone_writes: self.undone_writes.0.clone(),
        }
    }

    pub fn restore_image(&mut self, image: WriteSetImage) {
        assert_eq!(self.write_count, 0, "only an empty write set can restore an image");
        self.arena.extend_from_slice(&image.arena);
        self.write_count = image.records.len() as u64;
        self.undone_writes.0 = image.undone_writes;
        for (table, offset) in image.records {
            let prefix = get_key_prefix(Record::decode_at(&self.arena, offset).0.key);
            self.add_entry(table, Entry { prefix, offset });
        }
    }
}
