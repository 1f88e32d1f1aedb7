//! A part of a temporary file, with a checksum in memory, so that damaged bytes are never committed.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use waterline_types::{Result, error};

pub struct SpilledBlock {
    pub offsets: Range<u64>,
    checksum: u32,
}

impl SpilledBlock {
    /// The caller writes `bytes` at `offset`.
    pub fn new(offset: u64, bytes: &[u8]) -> Self {
        Self { offsets: offset..offset + bytes.len() as u64, checksum: crc32c::crc32c(bytes) }
    }

    /// Appends the block to `output`, or fails with `Corrupt`.
    pub fn read_into(&self, file: &File, output: &mut Vec<u8>) -> Result<()> {
        let start = output.len();
        output.resize(start + (self.offsets.end - self.offsets.start) as usize, 0);
        file.read_exact_at(&mut output[start..], self.offsets.start)?;
        if crc32c::crc32c(&output[start..]) != self.checksum {
            return Err(error!(Corrupt, "bytes {:?} of the transaction's temporary file are damaged", self.offsets));
        }
        Ok(())
    }
}
