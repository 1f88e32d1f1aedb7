//! The encoding of one write, in memory and in the temporary file alike, and the fixed-size entry that sorts it.

use std::cmp::Ordering;

use waterline_types::{Lsn, Replaced, varint};

use crate::CommandId;

const REPLACES_NOTHING: u64 = 0;
const REPLACES_UNKNOWN: u64 = 1;
const FIRST_VERSION_CODE: u64 = 2;
const PRELOAD_COUNT: usize = 32;
const CACHE_LINE_BYTES: usize = 64;

#[derive(Clone, Copy)]
pub(super) struct Record<'a> {
    pub key: &'a [u8],
    pub number: u64,
    pub command: CommandId,
    pub replaced: Replaced,
    pub row: Option<&'a [u8]>,
}

impl<'a> Record<'a> {
    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) {
        varint::write_bytes(output, self.key);
        varint::write_u64(output, self.number);
        varint::write_u64(output, self.command.into());
        let replaced_code = match self.replaced {
            Replaced::Nothing => REPLACES_NOTHING,
            Replaced::Unknown => REPLACES_UNKNOWN,
            Replaced::Version(lsn) => FIRST_VERSION_CODE + lsn.0,
        };
        varint::write_u64(output, replaced_code);
        varint::write_u64(output, self.row.map_or(0, |row| row.len() as u64 + 1));
        output.extend_from_slice(self.row.unwrap_or_default());
    }

    /// Returns the record at `offset` and the offset after it.
    #[inline]
    pub fn decode_at(bytes: &'a [u8], offset: usize) -> (Self, usize) {
        let mut rest = &bytes[offset..];
        (Self::decode(&mut rest).expect("this process encoded the record"), bytes.len() - rest.len())
    }

    #[inline]
    fn decode(input: &mut &'a [u8]) -> Option<Self> {
        let key = varint::read_bytes(input)?;
        let (number, command) = (varint::read_u64(input)?, varint::read_u64(input)? as CommandId);
        let replaced = match varint::read_u64(input)? {
            REPLACES_NOTHING => Replaced::Nothing,
            REPLACES_UNKNOWN => Replaced::Unknown,
            code => Replaced::Version(Lsn(code - FIRST_VERSION_CODE)),
        };
        let row = match varint::read_u64(input)?.checked_sub(1) {
            Some(length) => Some(input.split_off(..length as usize)?),
            None => None,
        };
        Some(Self { key, number, command, replaced, row })
    }
}

/// The first 16 bytes of a key, padded with zeros. Unequal prefixes have the order of their keys.
pub(super) type KeyPrefix = (u64, u64);

#[inline]
pub(super) fn get_key_prefix(key: &[u8]) -> KeyPrefix {
    let get_word = |bytes: &[u8]| match bytes.first_chunk() {
        Some(chunk) => u64::from_be_bytes(*chunk),
        None => (0..).zip(bytes).fold(0, |word, (index, &byte)| word | u64::from(byte) << (56 - 8 * index)),
    };
    (get_word(key), get_word(key.get(8..).unwrap_or_default()))
}

/// Refers to a record in a buffer. Most comparisons need only the prefix, and so miss no cache line.
#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub prefix: KeyPrefix,
    pub offset: usize,
}

impl Entry {
    #[inline]
    pub fn get_key<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        varint::read_bytes(&mut &bytes[self.offset..]).expect("this process encoded the record")
    }

    #[inline]
    pub fn get_record<'a>(&self, bytes: &'a [u8]) -> Record<'a> {
        Record::decode_at(bytes, self.offset).0
    }

    /// Orders by key, then from the oldest write.
    #[inline]
    pub fn compare(&self, other: &Self, bytes: &[u8]) -> Ordering {
        let compare_whole = || (self.get_key(bytes), self.offset).cmp(&(other.get_key(bytes), other.offset));
        self.prefix.cmp(&other.prefix).then_with(compare_whole)
    }
}

/// Returns how many of the sorted `entries` have a key below `key`.
pub(super) fn count_keys_below(entries: &[Entry], bytes: &[u8], key: &[u8]) -> usize {
    let prefix = get_key_prefix(key);
    entries.partition_point(|entry| entry.prefix.cmp(&prefix).then_with(|| entry.get_key(bytes).cmp(key)).is_lt())
}

/// Call it with each `index` of an ascending pass. It loads the records of later entries in groups, whose cache misses
/// overlap because the loads do not depend on each other.
#[inline]
pub(super) fn preload_records(entries: &[Entry], index: usize, bytes: &[u8]) {
    if index % PRELOAD_COUNT == PRELOAD_COUNT - 1 {
        let load_record =
            |entry: &Entry| bytes[entry.offset] ^ bytes.get(entry.offset + CACHE_LINE_BYTES).unwrap_or(&0);
        std::hint::black_box(
            entries[index + 1..].iter().take(PRELOAD_COUNT).fold(0, |bits, entry| bits ^ load_record(entry)),
        );
    }
}
