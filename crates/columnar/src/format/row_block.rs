//! A row block: all columns of up to 1,024 consecutive rows, in a few KiB that one GET fetches.
//!
//! Blocks and the pages of their index are *frames*, which hold their own checksums, so that the index needs none.
//! A block with an empty payload is *omitted*: its rows are too large, and only the Parquet pages have them.

use std::borrow::Cow;
use std::ops::Range;

use waterline_types::Value;

use super::sequences::{DecodedStrings, Integers, Strings, write_integers, write_strings};
use crate::FileId;

/// A checksum of 4 bytes, and the payload's length in 2.
pub const FRAME_HEADER_BYTES: usize = 6;
pub(crate) const MAX_PAYLOAD_BYTES: usize = u16::MAX as usize - FRAME_HEADER_BYTES;
/// Longer keys are stored as a string sequence.
const MAX_TRANSPOSED_KEY_BYTES: usize = 32;

const KIND_NULL: u8 = 0;
const KIND_INTEGERS: u8 = 1;
const KIND_WIDE_INTEGERS: u8 = 2;
const KIND_STRINGS: u8 = 3;
const HAS_NULLS: u8 = 4;

/// It covers the frame's identity, so that neither another frame nor a run of zeros passes.
fn compute_frame_checksum(bytes: &[u8], file: FileId, offset: u64) -> [u8; 4] {
    (xxhash_rust::xxh3::xxh3_64_with_seed(bytes, file.0 as u64 ^ offset) as u32).to_le_bytes()
}

/// Appends the frame that is to be stored at `offset` of `file`. It must take at most 65,535 bytes.
pub fn write_frame(output: &mut Vec<u8>, payload: &[u8], file: FileId, offset: u64) {
    let start = output.len();
    output.extend([0; 4].into_iter().chain((payload.len() as u16).to_le_bytes()));
    output.extend_from_slice(payload);
    let (checksum, rest) = output[start..].split_first_chunk_mut().expect("the header was written");
    *checksum = compute_frame_checksum(rest, file, offset);
}

/// Does not verify the checksum. Padding may follow the payload.
pub fn get_frame_payload(frame: &[u8]) -> Option<&[u8]> {
    let (&[.., low, high], rest) = frame.split_first_chunk::<FRAME_HEADER_BYTES>()?;
    rest.get(..u16::from_le_bytes([low, high]).into())
}

/// Returns whether `frame` is the one at `offset` of `file`.
pub(crate) fn is_frame_intact(frame: &[u8], file: FileId, offset: u64) -> bool {
    get_frame_payload(frame).is_some_and(|payload| {
        frame[..4] == compute_frame_checksum(&frame[4..FRAME_HEADER_BYTES + payload.len()], file, offset)
    })
}

/// Appends the first part of a block. Short keys are padded with zeros and stored by byte position, which takes no bits
/// for a constant byte or for consecutive ids.
pub fn write_block_keys(output: &mut Vec<u8>, keys: &[&[u8]]) {
    let width = keys.iter().map(|key| key.len()).max().filter(|&width| width <= MAX_TRANSPOSED_KEY_BYTES).unwrap_or(0);
    output.push(width as u8);
    if width == 0 {
        return write_strings(output, keys);
    }
    let mut values: Vec<_> = keys.iter().map(|key| key.len() as i64).collect();
    write_integers(output, &values, -1);
    for position in 0..width {
        values.iter_mut().zip(keys).for_each(|(value, key)| *value = key.get(position).map_or(0, |&byte| byte.into()));
        write_integers(output, &values, 0xff);
    }
}

/// Appends a column of a block. Those of `values` that are not null must be all integers or all `Bytes`.
pub fn write_block_column(output: &mut Vec<u8>, values: &[Value<'_>]) {
    let (mut integers, mut strings, mut kind) = (Vec::with_capacity(values.len()), Vec::new(), KIND_NULL);
    for value in values {
        kind = kind.max(match *value {
            Value::Null => KIND_NULL,
            Value::Int(value) => {
                integers.push(value);
                KIND_INTEGERS
            }
            Value::WideInt(value) => {
                integers.push(value as i64);
                KIND_WIDE_INTEGERS
            }
            Value::Bytes(bytes) => {
                strings.push(bytes);
                KIND_STRINGS
            }
            Value::Exceptional(_) => unreachable!("exceptional values have their own column"),
        });
    }
    if kind == KIND_NULL || integers.len() + strings.len() == values.len() {
        output.push(kind);
    } else {
        output.push(kind | HAS_NULLS);
        write_integers(output, &Vec::from_iter(values.iter().map(|value| i64::from(*value != Value::Null))), -1);
    }
    match kind {
        KIND_NULL => {}
        KIND_STRINGS => write_strings(output, &strings),
        _ => write_integers(output, &integers, -1),
    }
    if kind == KIND_WIDE_INTEGERS {
        let get_high_half = |value: &Value<'_>| match *value {
            Value::Int(value) => Some(value >> 63),
            Value::WideInt(value) => Some((value >> 64) as i64),
            _ => None,
        };
        write_integers(output, &Vec::from_iter(values.iter().filter_map(get_high_half)), -1);
    }
}

fn decode_keys<'a>(input: &mut &'a [u8], row_count: usize) -> Option<DecodedStrings<'a>> {
    let width = usize::from(*input.split_off_first()?);
    if width == 0 {
        return Strings::parse(input, row_count)?.decode_values(0..row_count);
    }
    let mut decode_integers = || Integers::parse(input, row_count)?.decode_values(0..row_count);
    let mut ranges = Vec::with_capacity(row_count);
    for (row, length) in decode_integers()?.into_iter().enumerate() {
        ranges.push(row * width..row * width + usize::try_from(length).ok().filter(|&length| length <= width)?);
    }
    let mut buffer = vec![0; row_count * width];
    for position in 0..width {
        buffer.chunks_exact_mut(width).zip(decode_integers()?).for_each(|(key, byte)| key[position] = byte as u8);
    }
    Some(DecodedStrings { buffer: Cow::Owned(buffer), ranges })
}

enum StoredValues<'a> {
    Null,
    Integers(Integers<'a>),
    WideIntegers([Integers<'a>; 2]),
    Strings(Strings<'a>),
}

struct StoredColumn<'a> {
    /// For each row and for the end, the number of earlier values that are not null. Empty if no value is null.
    ranks: Vec<usize>,
    values: StoredValues<'a>,
}

impl<'a> StoredColumn<'a> {
    fn parse(input: &mut &'a [u8], row_count: usize) -> Option<Self> {
        let (header, mut ranks, mut value_count) = (*input.split_off_first()?, Vec::new(), row_count);
        if header & HAS_NULLS != 0 {
            let flags = Integers::parse(input, row_count)?.decode_values(0..row_count)?;
            value_count = 0;
            ranks.extend([0].into_iter().chain(flags).map(|flag| {
                value_count += usize::from(flag != 0);
                value_count
            }));
        }
        let mut parse_integers = || Integers::parse(input, value_count);
        let values = match header & !HAS_NULLS {
            KIND_NULL => StoredValues::Null,
            KIND_INTEGERS => StoredValues::Integers(parse_integers()?),
            KIND_WIDE_INTEGERS => StoredValues::WideIntegers([parse_integers()?, parse_integers()?]),
            KIND_STRINGS => StoredValues::Strings(Strings::parse(input, value_count)?),
            _ => return None,
        };
        Some(Self { ranks, values })
    }
}

enum DecodedValues<'a> {
    Null,
    Integers(Vec<i64>),
    WideIntegers([Vec<i64>; 2]),
    Strings(DecodedStrings<'a>),
}

/// Some consecutive rows of a column.
pub(crate) struct DecodedColumn<'a> {
    ranks: &'a [usize],
    /// The index of the first of `values` among those that are not null.
    first_index: usize,
    values: DecodedValues<'a>,
}

impl DecodedColumn<'_> {
    pub const NULL: Self = Self { ranks: &[], first_index: 0, values: DecodedValues::Null };

    /// `row` counts from the start of the block, and must have been decoded.
    pub fn get_value(&self, row: usize) -> Value<'_> {
        let index = match self.ranks.get(row..row + 2) {
            Some(&[rank, next_rank]) if rank == next_rank => return Value::Null,
            Some(ranks) => ranks[0] - self.first_index,
            None => row - self.first_index,
        };
        match &self.values {
            DecodedValues::Null => Value::Null,
            DecodedValues::Integers(values) => Value::Int(values[index]),
            DecodedValues::WideIntegers([low, high]) if high[index] == low[index] >> 63 => Value::Int(low[index]),
            DecodedValues::WideIntegers([low, high]) => {
                Value::WideInt(i128::from(high[index]) << 64 | i128::from(low[index] as u64))
            }
            DecodedValues::Strings(strings) => Value::Bytes(strings.get_string(index)),
        }
    }
}

/// A block whose keys are decoded. Its columns are those of the directory without `_key`.
pub(crate) struct RowBlock<'a> {
    pub keys: DecodedStrings<'a>,
    columns: Vec<StoredColumn<'a>>,
}

impl<'a> RowBlock<'a> {
    /// Returns `None` if `payload` is malformed.
    pub fn parse(mut payload: &'a [u8], row_count: usize, column_count: usize) -> Option<Self> {
        let keys = decode_keys(&mut payload, row_count)?;
        let mut columns = Vec::with_capacity(column_count);
        for _ in 0..column_count {
            columns.push(StoredColumn::parse(&mut payload, row_count)?);
        }
        payload.is_empty().then_some(Self { keys, columns })
    }

    /// Returns `None` if the column is malformed. `rows` must be within the block.
    pub fn decode_column(&self, column: usize, rows: Range<usize>) -> Option<DecodedColumn<'_>> {
        let StoredColumn { ranks, values } = &self.columns[column];
        let indexes = if ranks.is_empty() { rows } else { ranks[rows.start]..ranks[rows.end] };
        let first_index = indexes.start;
        let values = match values {
            StoredValues::Null => DecodedValues::Null,
            StoredValues::Integers(values) => DecodedValues::Integers(values.decode_values(indexes)?),
            StoredValues::WideIntegers([low, high]) => {
                DecodedValues::WideIntegers([low.decode_values(indexes.clone())?, high.decode_values(indexes)?])
            }
            StoredValues::Strings(values) => DecodedValues::Strings(values.decode_values(indexes)?),
        };
        Some(DecodedColumn { ranks, first_index, values })
    }
}

/// Returns the bytes of the keys and of each column, or `None` if `payload` is malformed.
pub fn split_block(mut payload: &[u8], row_count: usize) -> Option<Vec<&[u8]>> {
    let (mut parts, mut rest) = (Vec::new(), payload);
    decode_keys(&mut rest, row_count)?;
    loop {
        parts.push(payload.split_off(..payload.len() - rest.len())?);
        if rest.is_empty() {
            return Some(parts);
        }
        StoredColumn::parse(&mut rest, row_count)?;
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Draws from a random walk whose step size, and whose probability of a step, are random too.
    fn generate_integers(random: &mut StdRng, count: usize) -> Vec<i64> {
        let (shift, step_probability) = (random.random_range(0..64), *[0.0, 0.05, 0.5, 1.0].choose(random).unwrap());
        let mut value = *[0, -300, i64::MIN, i64::MAX - 50].choose(random).unwrap();
        let is_cumulative = random.random_bool(0.5);
        let draw_value = |_| {
            if random.random_bool(step_probability) {
                value = if is_cumulative { value } else { 0 }.wrapping_add((random.random::<u64>() >> shift) as i64);
            }
            value
        };
        (0..count).map(draw_value).collect()
    }

    fn generate_strings(random: &mut StdRng, count: usize) -> Vec<Vec<u8>> {
        let (max_length, min_length) = *[(0, 0), (3, 0), (8, 8), (33, 30), (90, 0)].choose(random).unwrap();
        let to_string = |value: i64| {
            let length = min_length + value as usize % (max_length - min_length + 1);
            value.to_be_bytes().into_iter().cycle().take(length).collect()
        };
        generate_integers(random, count).into_iter().map(to_string).collect()
    }

    /// Calls `check` with the keys, the columns and the payload of a random block.
    fn check_random_block(seed: u64, check: impl FnOnce(&mut StdRng, &[&[u8]], &[Vec<Value<'_>>], &[u8])) {
        let random = &mut StdRng::seed_from_u64(seed);
        let row_count = *[1, 2, 9, 128, 300].choose(random).unwrap();
        let [mut keys, strings] = [(); 2].map(|()| generate_strings(random, row_count));
        keys.sort();
        let [integers, low_halves, high_halves] = [(); 3].map(|()| generate_integers(random, row_count));
        let to_wide_value = |(&low, &high): (&i64, &i64)| {
            let value = (i128::from(high) << 64).wrapping_add(low.into());
            i64::try_from(value).map_or(Value::WideInt(value), Value::Int)
        };
        let mut columns: [Vec<_>; 3] = [
            integers.into_iter().map(Value::Int).collect(),
            low_halves.iter().zip(&high_halves).map(to_wide_value).collect(),
            strings.iter().map(|string| Value::Bytes(string)).collect(),
        ];
        let (keys, mut payload) = (Vec::from_iter(keys.iter().map(Vec::as_slice)), Vec::new());
        write_block_keys(&mut payload, &keys);
        for column in &mut columns {
            let null_probability = *[0.0, 0.0, 0.02, 0.5, 1.0].choose(random).unwrap();
            column.iter_mut().filter(|_| random.random_bool(null_probability)).for_each(|value| *value = Value::Null);
            write_block_column(&mut payload, column);
        }
        check(random, &keys, &columns, &payload);
    }

    #[test]
    fn any_range_of_a_random_block_decodes_to_its_input() {
        for seed in 0..1500 {
            check_random_block(seed, |random, keys, columns, payload| {
                let block = RowBlock::parse(payload, keys.len(), columns.len()).unwrap();
                assert_eq!(Vec::from_iter((0..keys.len()).map(|row| block.keys.get_string(row))), keys, "seed {seed}");
                assert_eq!(split_block(payload, keys.len()).unwrap().len(), 1 + columns.len());
                let start = random.random_range(0..keys.len());
                for rows in [0..keys.len(), start..start + 1, start..random.random_range(start..=keys.len())] {
                    for (index, expected) in columns.iter().enumerate() {
                        let column = block.decode_column(index, rows.clone()).unwrap();
                        let values: Vec<_> = rows.clone().map(|row| column.get_value(row)).collect();
                        assert_eq!(values, expected[rows.clone()], "seed {seed}, column {index}");
                    }
                }
            });
        }
    }

    #[test]
    fn damaged_block_fails_its_checksum_and_does_not_panic_the_decoder() {
        for seed in 0..1500 {
            check_random_block(seed, |random, keys, columns, payload| {
                let mut frame = Vec::new();
                write_frame(&mut frame, payload, FileId(7), 100);
                assert!(is_frame_intact(&frame, FileId(7), 100));
                assert!(!is_frame_intact(&frame, FileId(8), 100) && !is_frame_intact(&frame, FileId(7), 101));
                let offset = random.random_range(0..frame.len());
                frame[offset] ^= random.random_range(1..=255);
                assert!(!is_frame_intact(&frame, FileId(7), 100), "seed {seed}");
                let Some(block) = RowBlock::parse(&frame[FRAME_HEADER_BYTES..], keys.len(), columns.len()) else {
                    return;
                };
                for column in (0..columns.len()).filter_map(|index| block.decode_column(index, 0..keys.len())) {
                    (0..keys.len()).for_each(|row| column.get_value(row).encode(&mut Vec::new()));
                }
            });
        }
    }
}
