//! The row encoding: one tagged value per column position, readable without a schema.
//!
//! A row that was written before a column was added is shorter than its schema; see
//! [`Column::missing_value`](crate::Column::missing_value).

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Lsn, Result, error, varint};

/// The longest row that a transaction may write.
pub const MAX_ROW_BYTES: usize = 256 * 1024 * 1024;
/// Whether a larger row is accepted depends on the nodes' memory budgets.
pub const MAX_UNCHECKED_ROW_BYTES: usize = 16 * 1024 * 1024;

const TAG_NULL: u8 = 0;
/// Tags 1 to 8 are followed by that many bytes of a little-endian two's complement integer.
const TAG_LONGEST_INT: u8 = 8;
const TAG_WIDE_INT: u8 = 9;
const TAG_LONG_BYTES: u8 = 10;
const TAG_EXCEPTIONAL: u8 = 11;
/// Tags from here to `TAG_SHORT_BYTES` hold a non-negative integer themselves.
const TAG_SMALL_INT: u8 = 16;
/// Tags from here hold the length of the byte string that follows.
const TAG_SHORT_BYTES: u8 = 128;

/// A column value. [`ColumnType`](crate::ColumnType) says which variants a column holds and what they mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    Null,
    Int(i64),
    /// A decimal mantissa outside the range of `Int`.
    WideInt(i128),
    Bytes(&'a [u8]),
    /// A value that the column's Iceberg type cannot hold, in an encoding that only the writer interprets.
    Exceptional(&'a [u8]),
}

/// A committed version of a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowVersion {
    pub lsn: Lsn,
    pub row: Bytes,
}

impl Value<'_> {
    /// Appends the value to `row`. Equal values have equal encodings.
    #[inline]
    pub fn encode(self, row: &mut Vec<u8>) {
        match self {
            Self::Null => row.push(TAG_NULL),
            Self::Int(value) if (0..i64::from(TAG_SHORT_BYTES - TAG_SMALL_INT)).contains(&value) => {
                row.push(TAG_SMALL_INT + value as u8);
            }
            Self::Int(value) => {
                let length = (72 - (value ^ (value >> 63)).leading_zeros() as usize) / 8;
                row.push(length as u8);
                row.extend_from_slice(&value.to_le_bytes());
                row.truncate(row.len() + length - 8);
            }
            Self::WideInt(value) => match i64::try_from(value) {
                Ok(narrow_value) => Self::Int(narrow_value).encode(row),
                Err(_) => {
                    row.push(TAG_WIDE_INT);
                    row.extend_from_slice(&value.to_le_bytes());
                }
            },
            Self::Bytes(bytes) if bytes.len() <= usize::from(u8::MAX - TAG_SHORT_BYTES) => {
                row.push(TAG_SHORT_BYTES + bytes.len() as u8);
                row.extend_from_slice(bytes);
            }
            Self::Bytes(bytes) => {
                row.push(TAG_LONG_BYTES);
                varint::write_bytes(row, bytes);
            }
            Self::Exceptional(bytes) => {
                row.push(TAG_EXCEPTIONAL);
                varint::write_bytes(row, bytes);
            }
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct RowBuilder {
    bytes: Vec<u8>,
}

impl RowBuilder {
    pub fn new() -> Self {
        Self::default()
    }

    #[inline]
    pub fn push(&mut self, value: Value<'_>) -> &mut Self {
        value.encode(&mut self.bytes);
        self
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn to_bytes(&self) -> Bytes {
        Bytes::copy_from_slice(&self.bytes)
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
    }
}

/// Iterates over the values of an encoded row.
#[derive(Clone, Debug)]
pub struct RowReader<'a> {
    rest: &'a [u8],
}

impl<'a> RowReader<'a> {
    pub fn new(row: &'a [u8]) -> Self {
        Self { rest: row }
    }

    #[inline]
    fn decode_payload(&mut self, tag: u8) -> Option<Value<'a>> {
        Some(match tag {
            TAG_SHORT_BYTES.. => Value::Bytes(self.rest.split_off(..usize::from(tag - TAG_SHORT_BYTES))?),
            TAG_SMALL_INT.. => Value::Int(i64::from(tag - TAG_SMALL_INT)),
            TAG_NULL => Value::Null,
            1..=TAG_LONGEST_INT => {
                let bytes = self.rest.split_off(..usize::from(tag))?;
                let high_aligned = bytes.iter().fold(0u64, |value, &byte| value >> 8 | u64::from(byte) << 56);
                Value::Int(high_aligned as i64 >> (64 - 8 * tag))
            }
            TAG_WIDE_INT => Value::WideInt(i128::from_le_bytes(self.rest.split_off(..16)?.try_into().ok()?)),
            TAG_LONG_BYTES => Value::Bytes(varint::read_bytes(&mut self.rest)?),
            TAG_EXCEPTIONAL => Value::Exceptional(varint::read_bytes(&mut self.rest)?),
            _ => return None,
        })
    }
}

impl<'a> Iterator for RowReader<'a> {
    type Item = Result<Value<'a>>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let tag = *self.rest.split_off_first()?;
        Some(self.decode_payload(tag).ok_or_else(|| {
            self.rest = &[];
            error!(Corrupt, "row value with tag {tag} is unknown or truncated")
        }))
    }
}
