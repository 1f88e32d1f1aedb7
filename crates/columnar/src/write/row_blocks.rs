//! Encodes a row group a second time, as row blocks, and collects the file's block index.

use arrow::array::BinaryViewArray;
use parquet::errors::Result;
use waterline_types::Value;

use super::chunk::Chunk;
use crate::FileId;
use crate::format::arrays_to_rows::ValueReader;
use crate::format::block_index::{IndexPageEntry, RowBlocks, count_page_blocks, encode_index_page};
use crate::format::decode::ColumnDecoder;
use crate::format::row_block::{
    FRAME_HEADER_BYTES, MAX_PAYLOAD_BYTES, write_block_column, write_block_keys, write_frame,
};
use crate::format::schema::{FileSchema, HiddenColumn};
use crate::format::sequences::MAX_STRING_BYTES;

/// What the rows of an average block take at most in the Parquet pages, and as arrays.
const MAX_STORED_BYTES: usize = 8 << 10;
const MAX_DECODED_BYTES: usize = 128 << 10;
const MAX_BLOCK_ROW_COUNT: usize = 1024;

/// Returns `None` if most blocks would be omitted.
pub(super) fn choose_block_row_count(row_count: usize, stored_bytes: usize, decoded_bytes: usize) -> Option<usize> {
    let limit = (row_count * MAX_STORED_BYTES / stored_bytes).min(row_count * MAX_DECODED_BYTES / decoded_bytes);
    (stored_bytes / row_count < MAX_PAYLOAD_BYTES / 2).then(|| 1 << limit.clamp(1, MAX_BLOCK_ROW_COUNT).ilog2())
}

/// Leaves `payload` empty if the block is too large.
fn encode_block(keys: &[&[u8]], columns: &[ValueReader<'_>], payload: &mut Vec<u8>) {
    let count_bytes = |value: &Value<'_>| if let Value::Bytes(bytes) = value { bytes.len() } else { 0 };
    payload.clear();
    let mut string_bytes: usize = keys.iter().map(|key| key.len()).sum();
    if string_bytes > MAX_STRING_BYTES {
        return;
    }
    write_block_keys(payload, keys);
    let mut values = Vec::with_capacity(keys.len());
    for column in columns {
        values.clear();
        values.extend((0..keys.len()).map(|row| column.get_value(row)));
        string_bytes += values.iter().map(count_bytes).sum::<usize>();
        if string_bytes > MAX_STRING_BYTES {
            return payload.clear();
        }
        write_block_column(payload, &values);
    }
    if payload.len() > MAX_PAYLOAD_BYTES {
        payload.clear();
    }
}

pub(super) struct BlockWriter {
    file: FileId,
    /// One for each row group so far. The offsets of the index pages are set last.
    row_groups: Vec<Option<RowBlocks>>,
    index_payloads: Vec<Vec<u8>>,
}

impl BlockWriter {
    pub fn new(file: FileId) -> Self {
        Self { file, row_groups: Vec::new(), index_payloads: Vec::new() }
    }

    pub fn skip_row_group(&mut self) {
        self.row_groups.push(None);
    }

    /// Passes the blocks of `chunks`, which have the keys `key_batches`, to `write_bytes`. They start at `first_offset`.
    pub fn write_row_group(
        &mut self,
        schema: &FileSchema,
        chunks: &[Chunk],
        key_batches: &[BinaryViewArray],
        block_row_count: usize,
        first_offset: u64,
        mut write_bytes: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let row_count = key_batches.iter().map(|keys| keys.views().len()).sum();
        let mut remaining_keys = key_batches.iter().flat_map(|keys| keys.iter().flatten());
        let mut decoders = Vec::new();
        for (index, (column, chunk)) in schema.columns.iter().zip(chunks).enumerate() {
            if index != schema.get_column_index(HiddenColumn::Key) {
                let pages = if chunk.pages.is_empty() { &[] } else { std::slice::from_ref(&chunk.bytes) };
                decoders.push(ColumnDecoder::new(column.format, &[], pages, 0..row_count, block_row_count)?);
            }
        }
        let (mut bounds, mut offsets) = (Vec::new(), vec![first_offset]);
        let (mut payload, mut frame) = (Vec::new(), Vec::new());
        for block in 0..row_count.div_ceil(block_row_count) {
            let keys: Vec<_> = remaining_keys.by_ref().take(block_row_count).collect();
            let arrays = decoders.iter_mut().map(|decoder| decoder.decode_array(keys.len()));
            let arrays = arrays.collect::<Result<Vec<_>>>()?;
            encode_block(&keys, &Vec::from_iter(arrays.iter().map(|array| ValueReader::new(array))), &mut payload);
            frame.clear();
            write_frame(&mut frame, &payload, self.file, offsets[block]);
            write_bytes(&frame)?;
            bounds.push([keys[0], keys[keys.len() - 1]]);
            offsets.push(offsets[block] + frame.len() as u64);
        }
        let index_pages = self.append_index_pages(&bounds, &offsets);
        self.row_groups.push(Some(RowBlocks { block_row_count, index_pages }));
        Ok(())
    }

    /// `bounds` has each block's first and last key, and `offsets` its start, followed by the end of the last block.
    fn append_index_pages(&mut self, bounds: &[[&[u8]; 2]], offsets: &[u64]) -> Vec<IndexPageEntry> {
        let (mut entries, mut start) = (Vec::new(), 0);
        while start < bounds.len() {
            let end = start + count_page_blocks(&bounds[start..]);
            let describe_block = |block: usize| (bounds[block][0], (offsets[block + 1] - offsets[block]) as u16);
            let blocks: Vec<_> = (start..end).map(describe_block).collect();
            let payload = encode_index_page(offsets[start], &blocks, bounds[end - 1][1]);
            let (first_key, length) = (bounds[start][0].into(), (FRAME_HEADER_BYTES + payload.len()) as u16);
            entries.push(IndexPageEntry { first_key, first_block: start as u32, offset: 0, length });
            self.index_payloads.push(payload);
            start = end;
        }
        entries
    }

    /// Returns the block index that is to be stored at `offset`, and the directory's entries.
    pub fn finish(mut self, offset: u64) -> (Vec<u8>, Vec<Option<RowBlocks>>) {
        let mut index = Vec::new();
        let entries = self.row_groups.iter_mut().flatten().flat_map(|blocks| &mut blocks.index_pages);
        for (entry, payload) in entries.zip(&self.index_payloads) {
            entry.offset = offset + index.len() as u64;
            write_frame(&mut index, payload, self.file, entry.offset);
        }
        (index, self.row_groups)
    }
}
