//! Encodes the Parquet pages that differ between row groups, each within a size that is known in advance.
//!
//! The Parquet library exports no encoder of single pages.

use std::cell::RefCell;
use std::ops::Range;

use anyhow::{Result, ensure};
use waterline_columnar::FileId;
use waterline_types::{KeyBuilder, varint};

use crate::series::{Column, Content, Series};

/// The CRC-32C of any bytes that end with the little-endian CRC-32C of the preceding ones.
pub const CRC_RESIDUE: u32 = 0x4867_4bc7;
pub const CHECKSUM_BYTES: usize = 4;
/// A Zstandard skippable frame that holds the checksum.
pub const MIN_PADDING_BYTES: usize = 8 + CHECKSUM_BYTES;
const SKIPPABLE_FRAME_MAGIC: u32 = 0x184d_2a50;
const MAX_RAW_BLOCK_BYTES: usize = 128 << 10;
const MAX_HEADER_BYTES: usize = 24;
const MAX_VARINT_BYTES: usize = 10;
const MINIBLOCK_COUNT: usize = 4;
/// The block sizes that the product's writer uses for 64-bit and for 32-bit integers.
const INTEGER_BLOCK_SIZE: usize = 256;
const LENGTH_BLOCK_SIZE: usize = 128;
const DELTA_BINARY_PACKED: u8 = 5;
const DELTA_BYTE_ARRAY: u8 = 7;

/// Pads `output[start..]` to `slot_bytes` and sets the last four, so that its CRC-32C is `CRC_RESIDUE`.
pub fn finish_slot(output: &mut Vec<u8>, start: usize, slot_bytes: usize) -> Result<()> {
    let needed_bytes = output.len() - start + CHECKSUM_BYTES;
    ensure!(needed_bytes <= slot_bytes, "{needed_bytes} bytes exceed slot_bytes {slot_bytes}");
    output.resize(start + slot_bytes - CHECKSUM_BYTES, 0);
    output.extend(crc32c::crc32c(&output[start..]).to_le_bytes());
    Ok(())
}

fn write_zigzag(output: &mut Vec<u8>, value: i64) {
    varint::write_u64(output, (value << 1 ^ value >> 63) as u64);
}

/// Writes the blocks of the DELTA_BINARY_PACKED encoding, which follow the first value.
fn write_delta_blocks(output: &mut Vec<u8>, values: &[i64], block_size: usize) {
    let deltas: Vec<i64> = values.array_windows().map(|[previous, next]| next - previous).collect();
    for block in deltas.chunks(block_size) {
        let min_delta = block.iter().copied().min().unwrap_or(0);
        write_zigzag(output, min_delta);
        let widths_offset = output.len();
        output.extend([0; MINIBLOCK_COUNT]);
        for (index, miniblock) in block.chunks(block_size / MINIBLOCK_COUNT).enumerate() {
            let bit_width = 64 - miniblock.iter().fold(0, |bits, delta| bits | (delta - min_delta)).leading_zeros();
            output[widths_offset + index] = bit_width as u8;
            let end_offset = output.len() + block_size / MINIBLOCK_COUNT / 8 * bit_width as usize;
            let (mut buffer, mut bit_count) = (0u128, 0);
            for delta in miniblock {
                buffer |= ((delta - min_delta) as u128) << bit_count;
                bit_count += bit_width;
                if bit_count >= 64 {
                    output.extend((buffer as u64).to_le_bytes());
                    (buffer, bit_count) = (buffer >> 64, bit_count - 64);
                }
            }
            output.extend((buffer as u64).to_le_bytes());
            output.resize(end_offset, 0);
        }
    }
}

fn write_delta_header(output: &mut Vec<u8>, block_size: usize, value_count: usize, first_value: i64) {
    [block_size, MINIBLOCK_COUNT, value_count].into_iter().for_each(|field| varint::write_u64(output, field as u64));
    write_zigzag(output, first_value);
}

/// Returns the definition levels of a page without nulls, and the header of its values.
fn start_integer_body(row_count: usize, first_value: i64) -> Vec<u8> {
    let mut body = vec![0; 4];
    varint::write_u64(&mut body, 2 * row_count as u64);
    body.push(1);
    body[0] = body.len() as u8 - 4;
    write_delta_header(&mut body, INTEGER_BLOCK_SIZE, row_count, first_value);
    body
}

/// Also returns the offset of the first key, which the other keys' suffixes follow.
fn encode_key_body(series: &Series, group: u64, rows: Range<usize>) -> (Vec<u8>, usize) {
    let (mut builder, mut previous_builder) = (KeyBuilder::new(), KeyBuilder::new());
    let mut lengths = [(); 2].map(|()| Vec::with_capacity(rows.len()));
    let mut suffixes = Vec::with_capacity(2 * rows.len());
    for row in rows {
        let key = series.build_key(group, row, &mut builder);
        let prefix_length =
            key.iter().zip(previous_builder.as_bytes()).take_while(|(left, right)| left == right).count();
        lengths[0].push(prefix_length as i64);
        lengths[1].push((key.len() - prefix_length) as i64);
        suffixes.extend(key[prefix_length..].iter().copied());
        std::mem::swap(&mut builder, &mut previous_builder);
    }
    let mut body = Vec::with_capacity(2 * suffixes.len());
    for lengths in &lengths {
        write_delta_header(&mut body, LENGTH_BLOCK_SIZE, lengths.len(), lengths[0]);
        write_delta_blocks(&mut body, lengths, LENGTH_BLOCK_SIZE);
    }
    let suffixes_offset = body.len();
    body.extend_from_slice(&suffixes);
    (body, suffixes_offset)
}

fn compress_body(body: &[u8]) -> Result<Vec<u8>> {
    thread_local!(static COMPRESSOR: RefCell<zstd::bulk::Compressor<'static>> = RefCell::new(
        zstd::bulk::Compressor::new(1).expect("level 1 is valid")
    ));
    Ok(COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(body))?)
}

/// Returns an uncompressed Zstandard frame, which is also what Zstandard makes of packed random integers.
fn encode_raw_frame(body: &[u8]) -> Vec<u8> {
    let mut frame = Vec::with_capacity(get_raw_frame_size(body.len()));
    frame.extend([0x28, 0xb5, 0x2f, 0xfd, 0xa0].into_iter().chain((body.len() as u32).to_le_bytes()));
    for (index, block) in body.chunks(MAX_RAW_BLOCK_BYTES).enumerate() {
        let is_last = (index + 1) * MAX_RAW_BLOCK_BYTES >= body.len();
        frame.extend_from_slice(&((block.len() as u32) << 3 | u32::from(is_last)).to_le_bytes()[..3]);
        frame.extend_from_slice(block);
    }
    frame
}

fn get_raw_frame_size(body_bytes: usize) -> usize {
    9 + 3 * body_bytes.div_ceil(MAX_RAW_BLOCK_BYTES) + body_bytes
}

pub enum VariablePage {
    /// Only the first value differs.
    Linear {
        row_count: usize,
        first_value: i64,
        step: i64,
        delta_blocks: Vec<u8>,
    },
    Scattered {
        column: usize,
        rows: Range<usize>,
    },
    Keys(Range<usize>),
    /// Only the data file's id differs, and only the first key stores it. `frames` have the bytes before and after it.
    DeleteKeys {
        row_count: usize,
        body_bytes: usize,
        frames: [Vec<u8>; 2],
    },
    /// The dictionary of a delete file's `file_path` column, with the path for each row group.
    Path(Vec<String>),
}

impl VariablePage {
    /// `column` is a column that depends on the row group, or the key column.
    pub fn new(series: &Series, column: usize, rows: Range<usize>) -> Result<Self> {
        Ok(match series.get_columns().get(column) {
            Some(Column::Linear { get_first, step }) => {
                let (values, mut delta_blocks) = (Vec::from_iter(rows.map(get_first)), Vec::new());
                write_delta_blocks(&mut delta_blocks, &values, INTEGER_BLOCK_SIZE);
                Self::Linear { row_count: values.len(), first_value: values[0], step: *step, delta_blocks }
            }
            Some(_) => Self::Scattered { column, rows },
            None if matches!(series.content, Content::Deletes { .. }) => {
                let (body, suffixes_offset) = encode_key_body(series, 0, rows.clone());
                let (head, suffixes) = body.split_at(suffixes_offset);
                let frames = [compress_body(head)?, compress_body(&suffixes[size_of::<FileId>()..])?];
                Self::DeleteKeys { row_count: rows.len(), body_bytes: body.len(), frames }
            }
            None => Self::Keys(rows),
        })
    }

    /// Returns a bound for all row groups, without padding. That of keys is a sample's maximum and a margin.
    pub fn compute_max_size(&self, series: &Series) -> Result<usize> {
        let get_start_size = |row_count| start_integer_body(row_count, i64::MAX).len();
        let frame_bytes = match self {
            Self::Linear { row_count, delta_blocks, .. } => {
                get_raw_frame_size(get_start_size(*row_count) + delta_blocks.len())
            }
            Self::Scattered { column, rows } => {
                let Column::Scattered { bounds, .. } = &series.get_columns()[*column] else { unreachable!() };
                let bit_width = 64 - (2 * (bounds.end() - bounds.start())).leading_zeros() as usize;
                let block_bytes = rows.len().div_ceil(INTEGER_BLOCK_SIZE) * (MAX_VARINT_BYTES + MINIBLOCK_COUNT);
                let packed_bytes = rows.len().next_multiple_of(INTEGER_BLOCK_SIZE / MINIBLOCK_COUNT) / 8 * bit_width;
                get_raw_frame_size(get_start_size(rows.len()) + block_bytes + packed_bytes)
            }
            Self::Keys(rows) => {
                let mut max_bytes = 0;
                for group in series.list_sample_groups() {
                    max_bytes = max_bytes.max(compress_body(&encode_key_body(series, group, rows.clone()).0)?.len());
                }
                max_bytes + max_bytes / 12 + 112
            }
            Self::DeleteKeys { frames: [head, tail], .. } => {
                head.len() + get_raw_frame_size(size_of::<FileId>()) + tail.len()
            }
            Self::Path(paths) => get_raw_frame_size(4 + paths[0].len()),
        };
        Ok(MAX_HEADER_BYTES + frame_bytes)
    }

    /// A skippable frame pads the page to `slot_bytes`, and its CRC-32C is `CRC_RESIDUE`.
    pub fn write_page(&self, series: &Series, group: u64, slot_bytes: usize, output: &mut Vec<u8>) -> Result<()> {
        let store_raw = |details, body: Vec<u8>| (details, body.len(), encode_raw_frame(&body));
        let (details, body_bytes, frame) = match self {
            Self::Linear { row_count, first_value, step, delta_blocks } => {
                let mut body = start_integer_body(*row_count, first_value + step * group as i64);
                body.extend_from_slice(delta_blocks);
                store_raw(Some((*row_count, DELTA_BINARY_PACKED)), body)
            }
            Self::Scattered { column, rows } => {
                let Column::Scattered { get_value, .. } = &series.get_columns()[*column] else { unreachable!() };
                let values: Vec<_> = rows.clone().map(|row| get_value(group, row)).collect();
                let mut body = start_integer_body(rows.len(), values[0]);
                body.reserve(6 * rows.len());
                write_delta_blocks(&mut body, &values, INTEGER_BLOCK_SIZE);
                store_raw(Some((rows.len(), DELTA_BINARY_PACKED)), body)
            }
            Self::Keys(rows) => {
                let (body, _) = encode_key_body(series, group, rows.clone());
                (Some((rows.len(), DELTA_BYTE_ARRAY)), body.len(), compress_body(&body)?)
            }
            Self::DeleteKeys { row_count, body_bytes, frames: [head, tail] } => {
                let id = encode_raw_frame(&series.build_key(group, 0, &mut KeyBuilder::new())[..size_of::<FileId>()]);
                (Some((*row_count, DELTA_BYTE_ARRAY)), *body_bytes, [&head[..], &id, tail].concat())
            }
            Self::Path(paths) => {
                let path = paths[group as usize].as_bytes();
                store_raw(None, [&(path.len() as u32).to_le_bytes(), path].concat())
            }
        };
        let start = output.len();
        let stored_bytes = slot_bytes - encode_page_header(details, 0, 0).len();
        output.extend(encode_page_header(details, body_bytes, stored_bytes));
        output.extend_from_slice(&frame);
        let skipped_bytes = stored_bytes.saturating_sub(frame.len() + 8) as u32;
        output.extend(SKIPPABLE_FRAME_MAGIC.to_le_bytes().into_iter().chain(skipped_bytes.to_le_bytes()));
        finish_slot(output, start, slot_bytes)
    }
}

/// Encodes a `PageHeader` in Thrift's compact protocol. Its length does not depend on the sizes, which must be below
/// 2^20. `details` are the row count and the encoding of a data page; without them it is a dictionary of one value.
fn encode_page_header(details: Option<(usize, u8)>, body_bytes: usize, stored_bytes: usize) -> Vec<u8> {
    const NEXT_I32: u8 = 0x15;
    const RLE: u8 = 3;
    let encode_field =
        |value: usize| [NEXT_I32, (value << 1) as u8 | 128, (value >> 6) as u8 | 128, (value >> 13) as u8];
    let mut header = Vec::with_capacity(MAX_HEADER_BYTES);
    header.extend([NEXT_I32, if details.is_some() { 0 } else { 4 }]);
    header.extend(encode_field(body_bytes).into_iter().chain(encode_field(stored_bytes)));
    match details {
        Some((row_count, encoding)) => {
            header.extend([0x2c].into_iter().chain(encode_field(row_count)));
            header.extend([NEXT_I32, 2 * encoding, NEXT_I32, 2 * RLE, NEXT_I32, 2 * RLE]);
        }
        None => header.extend([0x4c, NEXT_I32, 2, NEXT_I32, 0]),
    }
    header.extend([0, 0]);
    header
}
