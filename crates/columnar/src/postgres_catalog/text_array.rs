//! Decodes a `text[]` column of a heap tuple, which PostgreSQL compresses in a tuple above 2 kB.

use waterline_types::{Result, error};

use super::CatalogRow;

/// Of a one-dimensional array without NULL elements, after its varlena header.
const ARRAY_HEADER_BYTES: usize = 20;
/// The remaining two bits of the word are the compression method.
const RAW_SIZE_BIT_COUNT: u32 = 30;

impl CatalogRow {
    pub fn decode_text_array(&self, offset: usize) -> Result<Vec<String>> {
        let decode_elements = || {
            let array = decode_varlena(self.0.get(offset..)?)?;
            let (mut elements, mut element_offset) = (Vec::new(), ARRAY_HEADER_BYTES);
            while element_offset < array.len() {
                let element = decode_varlena(&array[element_offset..])?;
                element_offset += 4 + element.len().next_multiple_of(4);
                elements.push(String::from_utf8(element).ok()?);
            }
            Some(elements)
        };
        decode_elements().ok_or_else(|| error!(Corrupt, "a catalog row has no valid text array at offset {offset}"))
    }
}

/// Returns the payload of the value at the start of `bytes`. The layout is the little-endian one of `varatt.h`.
fn decode_varlena(bytes: &[u8]) -> Option<Vec<u8>> {
    if bytes.first()? & 1 == 1 {
        return Some(bytes.get(1..usize::from(bytes[0] >> 1))?.to_vec());
    }
    let header = u32::from_le_bytes(*bytes.first_chunk()?);
    let payload = bytes.get(4..(header >> 2) as usize)?;
    if header & 2 == 0 {
        return Some(payload.to_vec());
    }
    let (word, compressed) = payload.split_first_chunk()?;
    let word = u32::from_le_bytes(*word);
    let raw_size = (word % (1 << RAW_SIZE_BIT_COUNT)) as usize;
    let output = match word >> RAW_SIZE_BIT_COUNT {
        0 => decompress_pglz(compressed)?,
        1 => lz4_flex::block::decompress(compressed, raw_size).ok()?,
        _ => return None,
    };
    (output.len() == raw_size).then_some(output)
}

/// Each bit of a control byte selects a literal byte or a back reference.
fn decompress_pglz(compressed: &[u8]) -> Option<Vec<u8>> {
    let (mut input, mut output) = (compressed.iter().copied(), Vec::new());
    while let Some(control) = input.next() {
        for bit_index in 0..8 {
            let Some(byte) = input.next() else { break };
            if control >> bit_index & 1 == 0 {
                output.push(byte);
                continue;
            }
            let distance = usize::from(byte >> 4) << 8 | usize::from(input.next()?);
            let extra_length = if byte & 15 == 15 { input.next()? } else { 0 };
            for _ in 0..3 + usize::from(byte & 15) + usize::from(extra_length) {
                output.push(*output.get(output.len().checked_sub(distance)?)?);
            }
        }
    }
    Some(output)
}
