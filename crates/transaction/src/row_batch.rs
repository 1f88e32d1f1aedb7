//! Rows as reads return them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waterline_types::{Lsn, RowVersion, varint};

/// Numbers the commands of a transaction. A snapshot sees the writes of earlier commands only.
pub type CommandId = u32;

/// Who wrote a row version. With its table and its key, this identifies the version. Later versions are greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub enum Origin {
    Committed(Lsn),
    /// One command can write a key several times. `number` counts the transaction's writes, including undone ones.
    Own {
        number: u64,
        command: CommandId,
    },
}

impl Origin {
    /// Returns `None` for a committed version.
    pub fn get_command(self) -> Option<CommandId> {
        match self {
            Self::Committed(_) => None,
            Self::Own { command, .. } => Some(command),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub origin: Origin,
    pub row: Bytes,
}

impl From<RowVersion> for Row {
    fn from(version: RowVersion) -> Self {
        Self { origin: Origin::Committed(version.lsn), row: version.row }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowRef<'a> {
    pub key: &'a [u8],
    pub origin: Origin,
    pub row: &'a [u8],
}

impl<'a> RowRef<'a> {
    #[inline]
    fn decode(input: &mut &'a [u8]) -> Option<Self> {
        let key = varint::read_bytes(input)?;
        let tagged_origin = varint::read_u64(input)?;
        let origin = match tagged_origin & 1 {
            0 => Origin::Committed(Lsn(tagged_origin >> 1)),
            _ => Origin::Own { number: tagged_origin >> 1, command: varint::read_u64(input)? as CommandId },
        };
        Some(Self { key, origin, row: varint::read_bytes(input)? })
    }

    /// Iterates over all rows in the buffer of a [`RowBatch`].
    pub(crate) fn decode_all(mut buffer: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || Self::decode(&mut buffer))
    }
}

/// Consecutive rows of a scan, packed in one buffer, with a read position.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RowBatch {
    bytes: Bytes,
    last_offset: usize,
    read_offset: usize,
}

impl RowBatch {
    /// Returns whether every row has been read.
    pub fn is_empty(&self) -> bool {
        self.read_offset == self.bytes.len()
    }

    #[inline]
    pub fn next_row(&mut self) -> Option<RowRef<'_>> {
        let mut rest = &self.bytes[self.read_offset..];
        let row = RowRef::decode(&mut rest)?;
        self.read_offset = self.bytes.len() - rest.len();
        Some(row)
    }

    pub fn peek_row(&self) -> Option<RowRef<'_>> {
        RowRef::decode(&mut &self.bytes[self.read_offset..])
    }

    pub fn get_last_row(&self) -> Option<RowRef<'_>> {
        RowRef::decode(&mut &self.bytes[self.last_offset..])
    }

    /// Returns the buffer. `Bytes::slice_ref` turns a key or row into an owned value without a copy.
    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }
}

#[derive(Default)]
pub struct RowBatchBuilder {
    bytes: Vec<u8>,
    last_offset: usize,
}

impl RowBatchBuilder {
    #[inline]
    pub fn push(&mut self, row: RowRef<'_>) {
        self.last_offset = self.bytes.len();
        varint::write_bytes(&mut self.bytes, row.key);
        match row.origin {
            Origin::Committed(lsn) => varint::write_u64(&mut self.bytes, lsn.0 << 1),
            Origin::Own { number, command } => {
                varint::write_u64(&mut self.bytes, number << 1 | 1);
                varint::write_u64(&mut self.bytes, command.into());
            }
        }
        varint::write_bytes(&mut self.bytes, row.row);
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn finish(self) -> RowBatch {
        RowBatch { bytes: self.bytes.into(), last_offset: self.last_offset, read_offset: 0 }
    }
}
