//! Compresses values by column, so that each column gets its own entropy code.
//!
//! A column has a stream of tags, one for each byte of its integers, and one for its other values. A repetition of a
//! recent value is only a tag. The output is the total size and one Zstandard frame. That has the
//! number of groups, each group's number of columns and their streams' sizes, and then the streams.

use std::cell::RefCell;
use std::io::Write;

use waterline_types::{Value, varint};
use zstd::stream::write::Encoder;
use zstd::zstd_safe::{CCtx, CParameter};

use super::{DECOMPRESSOR, ZSTD_LEVEL};

/// Tags up to here are the byte count of an integer.
const TAG_LONGEST_INT: u8 = 8;
const TAG_NULL: u8 = 9;
const TAG_WIDE_INT: u8 = 10;
const TAG_BYTES: u8 = 11;
const TAG_EXCEPTIONAL: u8 = 12;
/// Tags from here hold an index into the recent values.
const TAG_REPEAT: u8 = 32;
/// Tags from here hold an integer themselves.
const TAG_SMALL_INT: u8 = 64;
const MAX_REPEATABLE_COUNT: usize = (TAG_SMALL_INT - TAG_REPEAT) as usize;

const TAG_STREAM: usize = 0;
const PAYLOAD_STREAM: usize = TAG_LONGEST_INT as usize + 1;
/// A smaller block does not repay the bytes and the time of its own code table.
const MIN_BLOCK_BYTES: usize = 1024;
const MAX_PLAIN_BYTES: usize = 64 << 20;

thread_local! {
    static CONTEXT: RefCell<CCtx<'static>> = RefCell::default();
}

type Column<Stream> = [Stream; PAYLOAD_STREAM + 1];

#[derive(Default)]
pub(super) struct ColumnWriter<'a> {
    groups: Vec<Vec<Column<Vec<u8>>>>,
    column_count: usize,
    recent_values: Vec<Value<'a>>,
}

impl<'a> ColumnWriter<'a> {
    /// Later values do not refer to those before this call.
    pub fn forget_values(&mut self) {
        self.recent_values.clear();
    }

    #[inline]
    pub fn push_value(&mut self, group_index: usize, column_index: usize, value: Value<'a>) {
        let column = get_or_insert(get_or_insert(&mut self.groups, group_index), column_index);
        self.column_count += usize::from(column[TAG_STREAM].is_empty());
        let tag = match value {
            Value::Null => return column[TAG_STREAM].push(TAG_NULL),
            Value::Int(number) if number as u64 <= u64::from(u8::MAX - TAG_SMALL_INT) => {
                return column[TAG_STREAM].push(TAG_SMALL_INT + number as u8);
            }
            _ if let Some(index) = self.recent_values.iter().position(|other| *other == value) => {
                return column[TAG_STREAM].push(TAG_REPEAT + index as u8);
            }
            Value::Int(number) => {
                let byte_count = 8 - number.leading_zeros() as usize / 8;
                for (stream, byte) in column[1..=byte_count].iter_mut().zip(number.to_le_bytes()) {
                    stream.push(byte);
                }
                byte_count as u8
            }
            Value::WideInt(number) => push_payload(column, TAG_WIDE_INT, &number.to_le_bytes()),
            Value::Bytes(bytes) => push_payload(column, TAG_BYTES, bytes),
            Value::Exceptional(bytes) => push_payload(column, TAG_EXCEPTIONAL, bytes),
        };
        column[TAG_STREAM].push(tag);
        remember_value(&mut self.recent_values, value);
    }

    pub fn get_column_count(&self) -> usize {
        self.column_count
    }

    /// Pushes one number to each of the group's first columns.
    pub fn push_numbers<const N: usize>(&mut self, group_index: usize, numbers: [u64; N]) {
        for (column_index, number) in numbers.into_iter().enumerate() {
            self.push_value(group_index, column_index, Value::Int(number as i64));
        }
    }

    pub fn compress(&self) -> std::io::Result<Vec<u8>> {
        let mut sizes = Vec::new();
        varint::write_u64(&mut sizes, self.groups.len() as u64);
        for columns in &self.groups {
            varint::write_u64(&mut sizes, columns.len() as u64);
            columns.iter().flatten().for_each(|stream| varint::write_u64(&mut sizes, stream.len() as u64));
        }
        let streams = [&sizes].into_iter().chain(self.groups.iter().flatten().flatten());
        let total_bytes = streams.clone().map(Vec::len).sum::<usize>();
        let mut output = Vec::with_capacity(total_bytes / 2);
        varint::write_u64(&mut output, total_bytes as u64);
        CONTEXT.with_borrow_mut(|context| {
            let mut encoder = Encoder::with_context(output, context);
            encoder.set_parameter(CParameter::CompressionLevel(ZSTD_LEVEL))?;
            encoder.set_pledged_src_size(Some(total_bytes as u64))?;
            let mut block_bytes = 0;
            for stream in streams {
                encoder.write_all(stream)?;
                block_bytes += stream.len();
                if block_bytes >= MIN_BLOCK_BYTES {
                    encoder.flush()?;
                    block_bytes = 0;
                }
            }
            encoder.finish()
        })
    }
}

#[inline]
fn get_or_insert<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if index >= items.len() {
        items.resize_with(index + 1, T::default);
    }
    &mut items[index]
}

fn push_payload(column: &mut Column<Vec<u8>>, tag: u8, payload: &[u8]) -> u8 {
    varint::write_bytes(&mut column[PAYLOAD_STREAM], payload);
    tag
}

#[inline]
fn remember_value<'a>(recent_values: &mut Vec<Value<'a>>, value: Value<'a>) {
    if recent_values.len() < MAX_REPEATABLE_COUNT {
        recent_values.push(value);
    }
}

/// Returns the input of [`ColumnReader::new`].
pub(super) fn decompress_columns(mut compressed: &[u8]) -> Option<Vec<u8>> {
    let total_bytes = (varint::read_u64(&mut compressed)? as usize).min(MAX_PLAIN_BYTES);
    DECOMPRESSOR.with_borrow_mut(|context| context.decompress(compressed, total_bytes)).ok()
}

/// Its functions return `None` if the input is malformed.
pub(super) struct ColumnReader<'a> {
    groups: Vec<Vec<Column<&'a [u8]>>>,
    recent_values: Vec<Value<'a>>,
}

impl<'a> ColumnReader<'a> {
    pub fn new(mut input: &'a [u8]) -> Option<Self> {
        let (mut groups, mut sizes) = (Vec::new(), Vec::new());
        for _ in 0..varint::read_u64(&mut input)? {
            let column_count = varint::read_u64(&mut input)? as usize;
            for _ in 0..column_count.checked_mul(PAYLOAD_STREAM + 1)? {
                sizes.push(varint::read_u64(&mut input)? as usize);
            }
            groups.push(vec![Column::default(); column_count]);
        }
        for (stream, size) in groups.iter_mut().flatten().flatten().zip(sizes) {
            *stream = input.split_off(..size)?;
        }
        Some(Self { groups, recent_values: Vec::new() })
    }

    pub fn forget_values(&mut self) {
        self.recent_values.clear();
    }

    #[inline]
    pub fn read_value(&mut self, group_index: usize, column_index: usize) -> Option<Value<'a>> {
        let column = self.groups.get_mut(group_index)?.get_mut(column_index)?;
        let tag = *column[TAG_STREAM].split_off_first()?;
        let value = match tag {
            TAG_SMALL_INT.. => return Some(Value::Int((tag - TAG_SMALL_INT).into())),
            TAG_REPEAT.. => return self.recent_values.get(usize::from(tag - TAG_REPEAT)).copied(),
            TAG_NULL => return Some(Value::Null),
            ..=TAG_LONGEST_INT => {
                let mut number = 0;
                for stream in column[1..=tag.into()].iter_mut().rev() {
                    number = number << 8 | i64::from(*stream.split_off_first()?);
                }
                Value::Int(number)
            }
            _ => match (tag, varint::read_bytes(&mut column[PAYLOAD_STREAM])?) {
                (TAG_BYTES, payload) => Value::Bytes(payload),
                (TAG_WIDE_INT, payload) => Value::WideInt(i128::from_le_bytes(payload.try_into().ok()?)),
                (TAG_EXCEPTIONAL, payload) => Value::Exceptional(payload),
                _ => return None,
            },
        };
        remember_value(&mut self.recent_values, value);
        Some(value)
    }

    pub fn read_numbers<const N: usize>(&mut self, group_index: usize) -> Option<[u64; N]> {
        let mut numbers = [0; N];
        for (column_index, number) in numbers.iter_mut().enumerate() {
            let Value::Int(value) = self.read_value(group_index, column_index)? else { return None };
            *number = value as u64;
        }
        Some(numbers)
    }
}
