//! A row page: versions of one table in ascending key order and, within a key, descending LSN order.
//!
//! Each entry is: key length, key, LSN, row length plus one (0 for a deletion), row. Integers are LEB128.

use bytes::Bytes;
use waterline_types::{Lsn, Result, error, varint};

/// One version of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    pub key: &'a [u8],
    pub lsn: Lsn,
    /// `None` is a deletion.
    pub row: Option<&'a [u8]>,
}

impl<'a> Entry<'a> {
    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) {
        varint::write_bytes(output, self.key);
        varint::write_u64(output, self.lsn.0);
        varint::write_u64(output, self.row.map_or(0, |row| row.len() as u64 + 1));
        output.extend_from_slice(self.row.unwrap_or_default());
    }

    #[inline]
    fn decode(input: &mut &'a [u8]) -> Option<Self> {
        let key = varint::read_bytes(input)?;
        let lsn = Lsn(varint::read_u64(input)?);
        let row = match varint::read_u64(input)?.checked_sub(1) {
            Some(length) => Some(input.split_off(..usize::try_from(length).ok()?)?),
            None => None,
        };
        Some(Self { key, lsn, row })
    }

    /// Returns whether this entry sorts before the newest version of `key` at or below `lsn`.
    #[inline]
    pub fn is_before(&self, key: &[u8], lsn: Lsn) -> bool {
        self.key.cmp(key).then(lsn.cmp(&self.lsn)).is_lt()
    }
}

#[derive(Debug)]
pub struct Page {
    bytes: Bytes,
    entry_offsets: Vec<u32>,
    /// Added to every stored LSN. Intents are stored with LSN 0 and get their commit's LSN this way.
    lsn_offset: Lsn,
}

impl Page {
    pub fn decode(bytes: Bytes, lsn_offset: Lsn) -> Result<Self> {
        let mut entry_offsets = Vec::with_capacity(128);
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let offset = bytes.len() - rest.len();
            Entry::decode(&mut rest).ok_or_else(|| error!(Corrupt, "page entry at offset {offset} is malformed"))?;
            entry_offsets.push(offset as u32);
        }
        Ok(Self { bytes, entry_offsets, lsn_offset })
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.bytes.len() + self.entry_offsets.capacity() * size_of::<u32>() + 2 * size_of::<Self>()
    }

    pub fn get_entry_count(&self) -> usize {
        self.entry_offsets.len()
    }

    #[inline]
    pub fn get_entry(&self, index: usize) -> Entry<'_> {
        self.decode_entry(self.entry_offsets[index])
    }

    /// Returns the index of the first entry that is not before the newest version of `key` at or below `lsn`.
    pub fn seek_entry(&self, key: &[u8], lsn: Lsn) -> usize {
        self.entry_offsets.partition_point(|&offset| self.decode_entry(offset).is_before(key, lsn))
    }

    /// Returns a part of an entry of this page as an owned value, without a copy.
    pub fn share_bytes(&self, part: &[u8]) -> Bytes {
        self.bytes.slice_ref(part)
    }

    #[inline]
    fn decode_entry(&self, offset: u32) -> Entry<'_> {
        let entry = Entry::decode(&mut &self.bytes[offset as usize..]).expect("Page::decode validated every entry");
        Entry { lsn: Lsn(entry.lsn.0 + self.lsn_offset.0), ..entry }
    }
}
