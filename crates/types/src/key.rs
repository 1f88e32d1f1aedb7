//! The order-preserving key encoding.
//!
//! A key is a sequence of components, each a tag byte and a payload. Components are self-delimiting, so keys compare
//! as bytes in the order of their components and can be split without a schema. Integers of every width share one
//! encoding. Writers map all other types to an integer or a byte string that has the type's order and equality.
//! A descending component is the ascending one with every bit inverted.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ShardId;

/// The longest key that a transaction may write.
pub const MAX_KEY_BYTES: usize = 16 * 1024;

const TAG_NULL_LOW: u8 = 0x01;
/// An integer with an n-byte magnitude has the tag `TAG_ZERO + n` if positive and `TAG_ZERO - n` if negative.
const TAG_ZERO: u8 = 0x18;
const TAG_BYTES: u8 = 0x30;
const TAG_NULL_HIGH: u8 = 0x7e;
/// Above every tag, ascending or descending.
const TAG_UPPER_BOUND: u8 = 0xff;
const TERMINATOR: u8 = 0x00;
const ESCAPE: u8 = 0x01;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortOrder {
    pub is_descending: bool,
    pub has_nulls_first: bool,
}

impl SortOrder {
    pub const ASCENDING: SortOrder = SortOrder { is_descending: false, has_nulls_first: false };

    fn get_mask(self) -> u8 {
        if self.is_descending { 0xff } else { 0 }
    }
}

#[derive(Clone, Debug, Default)]
pub struct KeyBuilder {
    bytes: smallvec::SmallVec<[u8; 32]>,
}

impl KeyBuilder {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn push_null(&mut self, order: SortOrder) -> &mut Self {
        let tag = if order.has_nulls_first == order.is_descending { TAG_NULL_HIGH } else { TAG_NULL_LOW };
        self.bytes.push(tag ^ order.get_mask());
        self
    }

    pub fn push_int(&mut self, value: i64, order: SortOrder) -> &mut Self {
        let mask = order.get_mask();
        let length = 8 - value.unsigned_abs().leading_zeros() as u8 / 8;
        let (tag, payload) =
            if value < 0 { (TAG_ZERO - length, !value.unsigned_abs()) } else { (TAG_ZERO + length, value as u64) };
        self.bytes.push(tag ^ mask);
        self.bytes.extend(payload.to_be_bytes()[8 - usize::from(length)..].iter().map(|byte| byte ^ mask));
        self
    }

    pub fn push_bytes(&mut self, value: &[u8], order: SortOrder) -> &mut Self {
        let mask = order.get_mask();
        self.bytes.reserve(value.len() + 2);
        self.bytes.push(TAG_BYTES ^ mask);
        for &byte in value {
            if byte <= ESCAPE {
                self.bytes.extend([ESCAPE ^ mask, (byte + 1) ^ mask]);
            } else {
                self.bytes.push(byte ^ mask);
            }
        }
        self.bytes.push(TERMINATOR ^ mask);
        self
    }

    /// Appends components that are already encoded, such as the primary key at the end of an index key.
    pub fn push_encoded(&mut self, components: &[u8]) -> &mut Self {
        self.bytes.extend_from_slice(components);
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

/// Formats a key for operators. Only integers are shown, since other values may be personal data.
pub fn describe_key(mut key: &[u8]) -> String {
    let mut descriptions = Vec::new();
    while let Some((component, rest)) = split_first_component(key) {
        let mask = if component[0] >= 0x80 { 0xff } else { 0 };
        let tag = component[0] ^ mask;
        let is_negative = i64::from(tag < TAG_ZERO);
        let bits = component[1..].iter().fold(-is_negative, |bits, byte| bits << 8 | i64::from(byte ^ mask));
        descriptions.push(if tag.abs_diff(TAG_ZERO) <= 8 { (bits + is_negative).to_string() } else { "?".into() });
        key = rest;
    }
    descriptions.join(", ")
}

/// Splits `key` after its first component. Returns `None` if it does not start with a whole component.
#[inline]
pub fn split_first_component(key: &[u8]) -> Option<(&[u8], &[u8])> {
    let mask = if *key.first()? >= 0x80 { 0xff } else { 0 };
    let length = match key[0] ^ mask {
        TAG_NULL_LOW | TAG_NULL_HIGH => 1,
        TAG_BYTES => 1 + key.iter().position(|&byte| byte == TERMINATOR ^ mask)?,
        tag if tag.abs_diff(TAG_ZERO) <= 8 => 1 + usize::from(tag.abs_diff(TAG_ZERO)),
        _ => return None,
    };
    key.split_at_checked(length)
}

/// Returns the first component of `key`, if that is an ascending integer.
#[inline]
pub fn decode_first_int(key: &[u8]) -> Option<i64> {
    let (&tag, rest) = key.split_first().filter(|(tag, _)| tag.abs_diff(TAG_ZERO) <= 8)?;
    let payload = rest.get(..tag.abs_diff(TAG_ZERO).into())?;
    let mask = if tag < TAG_ZERO { 0xff } else { 0 };
    let magnitude = payload.iter().fold(0, |magnitude, &byte| magnitude << 8 | u64::from(byte ^ mask)) as i64;
    Some(if tag < TAG_ZERO { magnitude.wrapping_neg() } else { magnitude })
}

/// Returns the first component of `key`, if that is an ascending byte string.
pub fn decode_first_bytes(key: &[u8]) -> Option<Vec<u8>> {
    let mut input = key.strip_prefix(&[TAG_BYTES])?.iter();
    let mut value = Vec::with_capacity(input.len());
    loop {
        match *input.next()? {
            TERMINATOR => return Some(value),
            ESCAPE => value.push(input.next()?.checked_sub(1)?),
            byte => value.push(byte),
        }
    }
}

/// Returns the part of `key` after its first `component_count` components.
pub fn skip_components(key: &[u8], component_count: usize) -> Option<&[u8]> {
    (0..component_count).try_fold(key, |rest, _| Some(split_first_component(rest)?.1))
}

/// Returns whether `key` is a row id, which holds no column's value. A primary key has no null.
pub fn is_generated_key(key: &[u8]) -> bool {
    skip_components(key, 1) == Some(KeyBuilder::new().push_null(SortOrder::ASCENDING).as_bytes())
}

/// Returns a bound above every key whose leading components are `prefix`, and below every other greater key.
pub fn get_prefix_end(prefix: &[u8]) -> Bytes {
    [prefix, &[TAG_UPPER_BOUND]].concat().into()
}

/// Returns the least byte string above `key`.
pub fn get_successor(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    #[default]
    Forward,
    Backward,
}

impl Direction {
    /// Compares two keys in scan order.
    pub fn compare_keys(self, left: &[u8], right: &[u8]) -> std::cmp::Ordering {
        if self == Self::Forward { left.cmp(right) } else { right.cmp(left) }
    }
}

/// The keys in `[start, end)`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyRange {
    pub start: Bytes,
    pub end: Bytes,
}

impl KeyRange {
    pub const ALL: KeyRange = KeyRange { start: Bytes::new(), end: Bytes::from_static(&[TAG_UPPER_BOUND]) };

    /// Returns the range of the keys whose leading components are `prefix`.
    pub fn for_prefix(prefix: &[u8]) -> Self {
        let end = get_prefix_end(prefix);
        Self { start: end.slice(..prefix.len()), end }
    }

    /// Returns the range that contains `key` alone.
    pub fn for_key(key: &[u8]) -> Self {
        let end = get_successor(key);
        Self { start: end.slice(..key.len()), end }
    }

    /// Returns the range from `start_keys[index]` to the next of those keys, or to the end of the key space.
    pub fn from_start_keys(start_keys: &[Bytes], index: usize) -> Self {
        Self { start: start_keys[index].clone(), end: start_keys.get(index + 1).cloned().unwrap_or(Self::ALL.end) }
    }

    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        &self.start[..] <= key && key < &self.end[..]
    }

    /// Returns whether the range intersects `[min_key, max_key]`.
    pub fn overlaps_bounds(&self, min_key: &[u8], max_key: &[u8]) -> bool {
        &self.start[..] <= max_key && min_key < &self.end[..]
    }

    /// Removes `key` and everything that a scan in `direction` visits before it.
    pub fn advance_past(&mut self, key: &[u8], direction: Direction) {
        match direction {
            Direction::Forward => self.start = get_successor(key),
            Direction::Backward => self.end = Bytes::copy_from_slice(key),
        }
    }

    /// Removes everything that a scan in `direction` visits after `key`.
    pub fn truncate_after(&mut self, key: &[u8], direction: Direction) {
        match direction {
            Direction::Forward => self.end = get_successor(key),
            Direction::Backward => self.start = Bytes::copy_from_slice(key),
        }
    }

    /// Returns the shard of all keys in the range, if they have the same first component.
    pub fn get_single_shard(&self) -> Option<ShardId> {
        let (first_component, _) = split_first_component(&self.start)?;
        self.end.starts_with(first_component).then(|| ShardId::for_key(first_component))
    }
}

/// Identifies a key in the lock tables of page servers, and in the filters of their stored layers.
#[inline]
pub fn hash_table_key_to_u64(table: crate::TableId, key: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(key) ^ u64::from(table.0).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// Identifies a key in the row caches of compute nodes. A collision only invalidates an entry needlessly.
#[inline]
pub fn hash_table_key(table: crate::TableId, key: &[u8]) -> u32 {
    // The table is not a seed: XXH3 adds a seed to a short input, so keys of neighbouring tables would collide.
    xxhash_rust::xxh3::xxh3_64(key) as u32 ^ table.0.wrapping_mul(0x9e37_79b9)
}
