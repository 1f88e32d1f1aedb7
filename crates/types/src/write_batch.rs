//! The row writes of a commit or intent record, packed in one buffer so that logs and feeds copy them as bytes.
//!
//! Each write is: shard, flags, table, key, the replaced version if the flags say so, the row if the flags say so.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Error, Lsn, Result, ShardId, ShardSet, TableId, error, varint};

const FLAG_HAS_ROW: u8 = 1;
const FLAG_REPLACES_VERSION: u8 = 2;
const FLAG_REPLACES_UNKNOWN: u8 = 4;

/// The committed version that a write supersedes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Replaced {
    /// The key has no live version.
    Nothing,
    Version(Lsn),
    /// The key may have a live version that the writer did not read, as when an index entry is deleted.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Write<'a> {
    pub shard: ShardId,
    pub table: TableId,
    pub key: &'a [u8],
    pub replaced: Replaced,
    /// `None` deletes the key.
    pub row: Option<&'a [u8]>,
}

impl<'a> Write<'a> {
    pub fn new(table: TableId, key: &'a [u8], replaced: Replaced, row: Option<&'a [u8]>) -> Self {
        Self { shard: ShardId::for_key(key), table, key, replaced, row }
    }

    #[inline]
    fn decode(input: &mut &'a [u8]) -> Option<Self> {
        let shard = ShardId(*input.split_off_first()?);
        let flags = *input.split_off_first()?;
        let table = TableId(varint::read_u64(input)?.try_into().ok()?);
        let key = varint::read_bytes(input)?;
        let replaced = match flags & !FLAG_HAS_ROW {
            0 => Replaced::Nothing,
            FLAG_REPLACES_VERSION => Replaced::Version(Lsn(varint::read_u64(input)?)),
            FLAG_REPLACES_UNKNOWN => Replaced::Unknown,
            _ => return None,
        };
        let row = if flags & FLAG_HAS_ROW == 0 { None } else { Some(varint::read_bytes(input)?) };
        Some(Self { shard, table, key, replaced, row })
    }
}

/// A well-formed sequence of writes: deserialization validates it, so iteration cannot fail.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct WriteBatch(Bytes);

impl TryFrom<Bytes> for WriteBatch {
    type Error = Error;

    fn try_from(bytes: Bytes) -> Result<Self> {
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let offset = bytes.len() - rest.len();
            Write::decode(&mut rest).ok_or_else(|| error!(Corrupt, "write at offset {offset} is malformed"))?;
        }
        Ok(Self(bytes))
    }
}

impl WriteBatch {
    pub fn iter(&self) -> impl Iterator<Item = Write<'_>> + Clone {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || Write::decode(&mut rest))
    }

    /// Returns the buffer. `Bytes::slice_ref` turns a write's key or row into an owned value without a copy.
    pub fn as_bytes(&self) -> &Bytes {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns each write's shard and its part of the buffer.
    pub fn iter_encoded(&self) -> impl Iterator<Item = (ShardId, &[u8])> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let (start, write) = (rest, Write::decode(&mut rest)?);
            Some((write.shard, &start[..start.len() - rest.len()]))
        })
    }

    #[must_use]
    pub fn filter_by_shard(&self, shards: &ShardSet) -> WriteBatch {
        let mut bytes = Vec::new();
        self.iter_encoded()
            .filter(|(shard, _)| shards.contains(*shard))
            .for_each(|(_, write)| bytes.extend_from_slice(write));
        WriteBatch(bytes.into())
    }
}

impl<'a> FromIterator<Write<'a>> for WriteBatch {
    fn from_iter<I: IntoIterator<Item = Write<'a>>>(writes: I) -> Self {
        let mut builder = WriteBatchBuilder::default();
        writes.into_iter().for_each(|write| builder.push(write));
        builder.finish()
    }
}

#[derive(Debug, Default)]
pub struct WriteBatchBuilder {
    bytes: Vec<u8>,
}

impl WriteBatchBuilder {
    pub fn with_capacity(byte_count: usize) -> Self {
        Self { bytes: Vec::with_capacity(byte_count) }
    }

    #[inline]
    pub fn push(&mut self, write: Write<'_>) {
        let replaced_flag = match write.replaced {
            Replaced::Nothing => 0,
            Replaced::Version(_) => FLAG_REPLACES_VERSION,
            Replaced::Unknown => FLAG_REPLACES_UNKNOWN,
        };
        self.bytes.extend([write.shard.0, replaced_flag | if write.row.is_some() { FLAG_HAS_ROW } else { 0 }]);
        varint::write_u64(&mut self.bytes, write.table.0.into());
        varint::write_bytes(&mut self.bytes, write.key);
        if let Replaced::Version(lsn) = write.replaced {
            varint::write_u64(&mut self.bytes, lsn.0);
        }
        if let Some(row) = write.row {
            varint::write_bytes(&mut self.bytes, row);
        }
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
    }

    /// Returns the batch and leaves the builder empty.
    pub fn finish(&mut self) -> WriteBatch {
        WriteBatch(std::mem::take(&mut self.bytes).into())
    }
}
