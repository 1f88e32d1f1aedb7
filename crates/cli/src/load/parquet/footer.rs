//! Reads the footer of a Parquet file, without the optional fields of `ColumnMetaData`.
//!
//! A load needs none of them. Some writers have used their ids for other types, which the `parquet` crate does not skip.

use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, bail, ensure};
use parquet::file::metadata::{FooterTail, ParquetMetaData, ParquetMetaDataReader};

/// The field ids of `FileMetaData.row_groups`, `RowGroup.columns` and `ColumnChunk.meta_data`.
const COLUMN_METADATA_PATH: [i16; 3] = [4, 1, 3];
/// `ColumnMetaData.dictionary_page_offset`.
const LAST_RETAINED_FIELD_ID: i16 = 11;
const MAX_NESTING_DEPTH: usize = 32;

/// Copies a value in Thrift's compact protocol.
struct ThriftFilter<'a> {
    input: &'a [u8],
    output: Vec<u8>,
    /// The ids of the enclosing fields.
    field_path: Vec<i16>,
}

impl ThriftFilter<'_> {
    fn copy_bytes(&mut self, byte_count: u64) -> Result<()> {
        let bytes = self.input.split_off(..byte_count as usize).context("it is truncated")?;
        self.output.extend_from_slice(bytes);
        Ok(())
    }

    fn copy_byte(&mut self) -> Result<u8> {
        self.copy_bytes(1).map(|()| self.output[self.output.len() - 1])
    }

    fn copy_varint(&mut self) -> Result<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.copy_byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        bail!("an integer exceeds 64 bits")
    }

    fn copy_value(&mut self, type_code: u8, depth: usize) -> Result<()> {
        ensure!(depth < MAX_NESTING_DEPTH, "its nesting depth exceeds {MAX_NESTING_DEPTH}");
        match type_code {
            // A boolean element, or a byte.
            1..=3 => self.copy_bytes(1),
            // An integer of 16, 32 or 64 bits.
            4..=6 => self.copy_varint().map(drop),
            // A double.
            7 => self.copy_bytes(8),
            // A string.
            8 => self.copy_varint().and_then(|length| self.copy_bytes(length)),
            // A list or set.
            9 | 10 => {
                let header = self.copy_byte()?;
                let count = if header >> 4 == 15 { self.copy_varint()? } else { u64::from(header >> 4) };
                (0..count).try_for_each(|_| self.copy_value(header & 15, depth + 1))
            }
            // A map.
            11 => {
                let count = self.copy_varint()?;
                let types = if count > 0 { self.copy_byte()? } else { 0 };
                let mut type_codes = (0..count).flat_map(|_| [types >> 4, types & 15]);
                type_codes.try_for_each(|type_code| self.copy_value(type_code, depth + 1))
            }
            12 => self.copy_struct(depth),
            _ => bail!("it has the unknown Thrift type {type_code}"),
        }
    }

    fn copy_struct(&mut self, depth: usize) -> Result<()> {
        let mut field_id = 0i16;
        loop {
            let field_offset = self.output.len();
            let header = self.copy_byte()?;
            let type_code = header & 15;
            field_id = match header >> 4 {
                _ if header == 0 => return Ok(()),
                0 => self.copy_varint().map(|zigzag| (zigzag >> 1) as i16 ^ -((zigzag & 1) as i16))?,
                delta => field_id.wrapping_add(delta.into()),
            };
            // The type code of a boolean field is its value.
            if !matches!(type_code, 1 | 2) {
                self.field_path.push(field_id);
                self.copy_value(type_code, depth + 1)?;
                self.field_path.pop();
            }
            // A retained field cannot follow by a delta, because deltas are positive.
            if self.field_path == COLUMN_METADATA_PATH && field_id > LAST_RETAINED_FIELD_ID {
                self.output.truncate(field_offset);
            }
        }
    }
}

pub fn read_footer(file: &File) -> Result<ParquetMetaData> {
    let mut tail = [0; 8];
    let tail_offset = file.metadata()?.len().checked_sub(tail.len() as u64).context("it is truncated")?;
    file.read_exact_at(&mut tail, tail_offset)?;
    let tail = FooterTail::try_new(&tail).context("the file may be truncated")?;
    ensure!(!tail.is_encrypted_footer(), "it is encrypted");
    let offset = tail_offset.checked_sub(tail.metadata_length() as u64).context("it is longer than the file")?;
    let mut footer = vec![0; tail.metadata_length()];
    file.read_exact_at(&mut footer, offset)?;
    let mut filter = ThriftFilter { input: &footer, output: Vec::new(), field_path: Vec::new() };
    filter.copy_struct(0)?;
    Ok(ParquetMetaDataReader::decode_metadata(&filter.output)?)
}
