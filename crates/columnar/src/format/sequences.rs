//! The sequences of integers and strings that make up a row block. None stores its number of values.
//!
//! Parsers advance `input`. They and the decoders return `None` for malformed input.

use std::borrow::Cow;
use std::cell::RefCell;
use std::ops::Range;

use waterline_types::varint;
use zstd::bulk::{Compressor, Decompressor};

const MODE_PACKED: u8 = 0;
const MODE_DIFFERENCES: u8 = 1;
const MODE_RUNS: u8 = 2;
const MIN_COMPRESSED_BYTES: usize = 256;
/// Bounds the strings of one sequence before compression.
pub(crate) const MAX_STRING_BYTES: usize = 4 << 20;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(1).expect("level 1 is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

fn write_signed(output: &mut Vec<u8>, value: i64) {
    varint::write_u64(output, (value << 1 ^ value >> 63) as u64);
}

fn read_signed(input: &mut &[u8]) -> Option<i64> {
    varint::read_u64(input).map(|value| (value >> 1) as i64 ^ -((value & 1) as i64))
}

/// Returns the minimum of `values`, and the number of bits that their distances from it need.
fn measure_values(values: impl Iterator<Item = i64>) -> (i64, usize) {
    let (min, max) = values.fold((i64::MAX, i64::MIN), |(min, max), value| (min.min(value), max.max(value)));
    if min > max { (0, 0) } else { (min, 64 - max.wrapping_sub(min).leading_zeros() as usize) }
}

fn write_packed(output: &mut Vec<u8>, values: impl Iterator<Item = i64>, (min, bit_width): (i64, usize)) {
    write_signed(output, min);
    output.push(bit_width as u8);
    if bit_width == 0 {
        return;
    }
    let (mut buffer, mut bit_count) = (0u128, 0);
    for value in values {
        buffer |= u128::from(value.wrapping_sub(min) as u64) << bit_count;
        bit_count += bit_width;
        if bit_count >= 64 {
            output.extend((buffer as u64).to_le_bytes());
            (buffer, bit_count) = (buffer >> 64, bit_count - 64);
        }
    }
    output.extend_from_slice(&buffer.to_le_bytes()[..bit_count.div_ceil(8)]);
}

/// Writes `values` in the shortest mode. Only their bits in `mask` are decoded correctly.
pub(super) fn write_integers(output: &mut Vec<u8>, values: &[i64], mask: i64) {
    let bounds = measure_values(values.iter().copied());
    let mut mode = (values.len() * bounds.1, MODE_PACKED);
    let differences = values.array_windows().map(|[previous, next]| next.wrapping_sub(*previous) & mask);
    let runs = values.chunk_by(|left, right| left == right);
    let run_lengths = runs.clone().map(|run| run.len() as i64);
    let (mut difference_bounds, mut length_bounds, mut run_count) = ((0, 0), (0, 0), 0);
    if bounds.1 > 0 {
        difference_bounds = measure_values(differences.clone());
        length_bounds = measure_values(run_lengths.clone().inspect(|_| run_count += 1));
        mode = mode.min((values.len() * difference_bounds.1 + 16, MODE_DIFFERENCES));
        mode = mode.min((run_count * (bounds.1 + length_bounds.1) + 32, MODE_RUNS));
    }
    output.push(mode.1);
    match mode.1 {
        MODE_PACKED => write_packed(output, values.iter().copied(), bounds),
        MODE_DIFFERENCES => {
            write_signed(output, values[0]);
            write_packed(output, differences, difference_bounds);
        }
        _ => {
            varint::write_u64(output, run_count as u64);
            write_packed(output, run_lengths, length_bounds);
            write_packed(output, runs.map(|run| run[0]), bounds);
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Packed<'a> {
    min: i64,
    bit_width: usize,
    /// Continues past the values, so that most of them take one load.
    bytes: &'a [u8],
}

impl<'a> Packed<'a> {
    fn parse(input: &mut &'a [u8], value_count: usize) -> Option<Self> {
        let min = read_signed(input)?;
        let bit_width = usize::from(*input.split_off_first().filter(|width| **width <= 64)?);
        let bytes = *input;
        input.split_off(..(value_count * bit_width).div_ceil(8))?;
        Some(Self { min, bit_width, bytes })
    }

    #[inline]
    fn get_value(&self, index: usize) -> i64 {
        if self.bit_width == 0 {
            return self.min;
        }
        let first_bit = index * self.bit_width;
        let bytes = &self.bytes[first_bit / 8..];
        let word = match bytes.first_chunk() {
            Some(word) => u128::from_le_bytes(*word),
            None => bytes.iter().rfold(0, |word, &byte| word << 8 | u128::from(byte)),
        };
        self.min.wrapping_add(((word >> (first_bit % 8)) as u64 & u64::MAX >> (64 - self.bit_width)) as i64)
    }
}

#[derive(Clone, Copy)]
pub(super) enum Integers<'a> {
    Packed(Packed<'a>),
    Differences { first_value: i64, differences: Packed<'a> },
    Runs { run_count: usize, lengths: Packed<'a>, values: Packed<'a> },
}

impl<'a> Integers<'a> {
    pub fn parse(input: &mut &'a [u8], value_count: usize) -> Option<Self> {
        Some(match *input.split_off_first()? {
            MODE_PACKED => Self::Packed(Packed::parse(input, value_count)?),
            MODE_DIFFERENCES => Self::Differences {
                first_value: read_signed(input)?,
                differences: Packed::parse(input, value_count.checked_sub(1)?)?,
            },
            MODE_RUNS => {
                let run_count = varint::read_u64(input).filter(|&count| count <= value_count as u64)? as usize;
                let lengths = Packed::parse(input, run_count)?;
                Self::Runs { run_count, lengths, values: Packed::parse(input, run_count)? }
            }
            _ => return None,
        })
    }

    /// `indexes` must be within the sequence.
    pub fn decode_values(&self, indexes: Range<usize>) -> Option<Vec<i64>> {
        match *self {
            _ if indexes.is_empty() => Some(Vec::new()),
            Self::Packed(values) => Some(indexes.map(|index| values.get_value(index)).collect()),
            Self::Differences { first_value, differences } => {
                let add_difference = |value: i64, index| value.wrapping_add(differences.get_value(index));
                let mut value = (0..indexes.start).fold(first_value, add_difference);
                let mut values = Vec::with_capacity(indexes.len());
                values.push(value);
                values.extend((indexes.start..indexes.end - 1).map(|index| {
                    value = add_difference(value, index);
                    value
                }));
                Some(values)
            }
            Self::Runs { run_count, lengths, values } => {
                let (mut output, mut run_end) = (Vec::with_capacity(indexes.len()), 0usize);
                for run in 0..run_count {
                    run_end = run_end.checked_add(lengths.get_value(run).try_into().ok()?)?;
                    if run_end > indexes.start {
                        output.resize(run_end.min(indexes.end) - indexes.start, values.get_value(run));
                    }
                    if run_end >= indexes.end {
                        return Some(output);
                    }
                }
                None
            }
        }
    }
}

/// Returns the distinct `strings` and the index of each among them, unless they are more than a quarter.
fn build_dictionary<'a>(strings: &[&'a [u8]]) -> Option<(Vec<&'a [u8]>, Vec<i64>)> {
    let (mut entries, mut indexes) = (Vec::new(), Vec::with_capacity(strings.len()));
    let mut entry_indexes = foldhash::HashMap::default();
    for &string in strings {
        indexes.push(*entry_indexes.entry(string).or_insert_with(|| {
            entries.push(string);
            entries.len() as i64 - 1
        }));
        if entries.len() > strings.len() / 4 {
            return None;
        }
    }
    Some((entries, indexes))
}

/// `strings` must not be empty, and must take at most [`MAX_STRING_BYTES`].
pub(super) fn write_strings(output: &mut Vec<u8>, strings: &[&[u8]]) {
    let dictionary = build_dictionary(strings);
    varint::write_u64(output, dictionary.as_ref().map_or(0, |(entries, _)| entries.len() as u64));
    let entries = dictionary.as_ref().map_or(strings, |(entries, indexes)| {
        write_integers(output, indexes, -1);
        entries
    });
    write_integers(output, &Vec::from_iter(entries.iter().map(|entry| entry.len() as i64)), -1);
    let bytes = entries.concat();
    let frame = (bytes.len() >= MIN_COMPRESSED_BYTES)
        .then(|| COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(&bytes)).ok())
        .flatten()
        .filter(|frame| frame.len() < bytes.len());
    let stored_bytes = frame.as_ref().unwrap_or(&bytes);
    varint::write_u64(output, 2 * stored_bytes.len() as u64 + u64::from(frame.is_some()));
    output.extend_from_slice(stored_bytes);
}

#[derive(Clone, Copy)]
pub(super) struct Strings<'a> {
    indexes: Option<Integers<'a>>,
    entry_count: usize,
    lengths: Integers<'a>,
    is_compressed: bool,
    stored_bytes: &'a [u8],
}

/// Strings that share one buffer.
pub(crate) struct DecodedStrings<'a> {
    pub(super) buffer: Cow<'a, [u8]>,
    pub(super) ranges: Vec<Range<usize>>,
}

impl DecodedStrings<'_> {
    pub fn get_string(&self, index: usize) -> &[u8] {
        &self.buffer[self.ranges[index].clone()]
    }

    /// The strings must ascend.
    pub fn count_strings_below(&self, bound: &[u8]) -> usize {
        self.ranges.partition_point(|range| &self.buffer[range.clone()] < bound)
    }

    /// The strings must ascend.
    pub fn find_string(&self, string: &[u8]) -> Option<usize> {
        Some(self.count_strings_below(string))
            .filter(|&index| index < self.ranges.len() && self.get_string(index) == string)
    }
}

impl<'a> Strings<'a> {
    pub fn parse(input: &mut &'a [u8], value_count: usize) -> Option<Self> {
        let (entry_count, indexes) = match varint::read_u64(input).filter(|&count| count <= value_count as u64)? {
            0 => (value_count, None),
            entry_count => (entry_count as usize, Some(Integers::parse(input, value_count)?)),
        };
        let lengths = Integers::parse(input, entry_count)?;
        let header = varint::read_u64(input)?;
        let stored_bytes = input.split_off(..(header / 2) as usize)?;
        Some(Self { indexes, entry_count, lengths, is_compressed: header % 2 == 1, stored_bytes })
    }

    /// `indexes` must be within the sequence.
    pub fn decode_values(&self, indexes: Range<usize>) -> Option<DecodedStrings<'a>> {
        let (mut offsets, mut total_bytes) = (self.lengths.decode_values(0..self.entry_count)?, 0usize);
        for offset in &mut offsets {
            let length = usize::try_from(std::mem::replace(offset, total_bytes as i64)).ok()?;
            total_bytes = total_bytes.checked_add(length).filter(|&total| total <= MAX_STRING_BYTES)?;
        }
        let get_range = |entry: usize| {
            Some(*offsets.get(entry)? as usize..offsets.get(entry + 1).map_or(total_bytes, |&end| end as usize))
        };
        let ranges: Option<_> = match self.indexes {
            Some(entries) => {
                entries.decode_values(indexes)?.into_iter().map(|entry| get_range(entry.try_into().ok()?)).collect()
            }
            None => indexes.map(get_range).collect(),
        };
        let decompress = |decompressor: &mut Decompressor<'_>| decompressor.decompress(self.stored_bytes, total_bytes);
        let buffer = match self.is_compressed {
            true => Cow::Owned(DECOMPRESSOR.with_borrow_mut(decompress).ok()?),
            false => Cow::Borrowed(self.stored_bytes),
        };
        (buffer.len() == total_bytes).then_some(DecodedStrings { buffer, ranges: ranges? })
    }
}
