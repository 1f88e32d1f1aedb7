//! The versions that a page server returns for a range, packed in one buffer so that no row needs an allocation.
//!
//! Each change is: key length, key, LSN, row length plus one (0 for a deletion), row. Integers are LEB128.

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use waterline_types::{Lsn, varint};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change<'a> {
    pub key: &'a [u8],
    pub lsn: Lsn,
    /// `None` if the key was deleted.
    pub row: Option<&'a [u8]>,
}

impl<'a> Change<'a> {
    #[inline]
    fn decode(input: &mut &'a [u8]) -> Option<Self> {
        let (key, lsn) = (varint::read_bytes(input)?, Lsn(varint::read_u64(input)?));
        let row = match varint::read_u64(input)?.checked_sub(1) {
            Some(length) => Some(input.split_off(..usize::try_from(length).ok()?)?),
            None => None,
        };
        Some(Self { key, lsn, row })
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChangeBatch {
    bytes: Bytes,
    last_change_bytes: usize,
}

impl ChangeBatch {
    pub fn is_empty(&self) -> bool {
        self.get_first().is_none()
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    #[must_use]
    pub fn copy_to_new_buffer(&self) -> Self {
        Self { bytes: Bytes::copy_from_slice(&self.bytes), ..*self }
    }

    pub fn iter(&self) -> impl Iterator<Item = Change<'_>> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || Change::decode(&mut rest))
    }

    #[inline]
    pub fn get_first(&self) -> Option<Change<'_>> {
        Change::decode(&mut &self.bytes[..])
    }

    pub fn get_last(&self) -> Option<Change<'_>> {
        Change::decode(&mut &self.bytes[self.bytes.len().checked_sub(self.last_change_bytes)?..])
    }

    #[inline]
    pub fn remove_first(&mut self) {
        let mut rest = &self.bytes[..];
        Change::decode(&mut rest);
        self.bytes.advance(self.bytes.len() - rest.len());
    }
}

impl<'a> FromIterator<Change<'a>> for ChangeBatch {
    fn from_iter<I: IntoIterator<Item = Change<'a>>>(changes: I) -> Self {
        let mut builder = ChangeBatchBuilder::default();
        changes.into_iter().for_each(|change| builder.push(change));
        builder.finish()
    }
}

#[derive(Default)]
pub struct ChangeBatchBuilder {
    bytes: Vec<u8>,
    last_offset: usize,
}

impl ChangeBatchBuilder {
    #[inline]
    pub fn push(&mut self, change: Change<'_>) {
        self.last_offset = self.bytes.len();
        varint::write_bytes(&mut self.bytes, change.key);
        varint::write_u64(&mut self.bytes, change.lsn.0);
        varint::write_u64(&mut self.bytes, change.row.map_or(0, |row| row.len() as u64 + 1));
        self.bytes.extend_from_slice(change.row.unwrap_or_default());
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn finish(self) -> ChangeBatch {
        ChangeBatch { last_change_bytes: self.bytes.len() - self.last_offset, bytes: self.bytes.into() }
    }
}
