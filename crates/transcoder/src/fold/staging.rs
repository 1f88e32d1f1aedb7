//! The intents of one large transaction, on local disk.
//!
//! They arrive in key order, so the file is a sorted run and a small index in memory finds any key range. The file
//! has no name, so it disappears with the process, and the log supplies the intents again.

use std::fs::File;
use std::io::Write as _;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use waterline_types::{Replaced, Result, TableId, Write, WriteBatch, error};

use super::plan::ENTRY_BYTES;

/// The writes of one intent record to one table.
pub struct Segment {
    pub table: TableId,
    pub first_key: Bytes,
    pub last_key: Bytes,
    /// The memory that the writes take when they are loaded for a fold.
    pub memory_bytes: usize,
    /// Whether some write may replace a version.
    pub has_replacements: bool,
    offset: u64,
    length: usize,
    checksum: u32,
}

pub struct StagedIntents {
    file: File,
    size_bytes: u64,
    batch_count: u32,
    segments: Vec<Segment>,
}

impl StagedIntents {
    pub fn create(directory: &Path) -> Result<Self> {
        let file = tempfile::tempfile_in(directory)
            .map_err(|cause| error!(Io, "cannot create a staging file in {}: {cause}", directory.display()))?;
        Ok(Self { file, size_bytes: 0, batch_count: 0, segments: Vec::new() })
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub fn get_batch_count(&self) -> u32 {
        self.batch_count
    }

    pub fn get_segments(&self) -> &[Segment] {
        &self.segments
    }

    pub fn append_batch(&mut self, batch: &WriteBatch) -> Result<()> {
        self.batch_count += 1;
        let all_writes: Vec<Write> = batch.iter().collect();
        for writes in all_writes.chunk_by(|left, right| left.table == right.table) {
            let part = if writes.len() == all_writes.len() { batch.clone() } else { writes.iter().copied().collect() };
            let bytes = part.as_bytes();
            self.file.write_all(bytes).map_err(|cause| error!(Io, "cannot stage intents on disk: {cause}"))?;
            self.segments.push(Segment {
                table: writes[0].table,
                first_key: Bytes::copy_from_slice(writes[0].key),
                last_key: Bytes::copy_from_slice(writes[writes.len() - 1].key),
                memory_bytes: bytes.len() + writes.len() * ENTRY_BYTES,
                has_replacements: writes.iter().any(|write| write.replaced != Replaced::Nothing),
                offset: self.size_bytes,
                length: bytes.len(),
                checksum: crc32c::crc32c(bytes),
            });
            self.size_bytes += bytes.len() as u64;
        }
        Ok(())
    }

    pub fn read_segment(&self, segment: &Segment) -> Result<WriteBatch> {
        let mut bytes = vec![0; segment.length];
        self.file.read_exact_at(&mut bytes, segment.offset)?;
        if crc32c::crc32c(&bytes) != segment.checksum {
            return Err(error!(Corrupt, "staged intents at offset {} fail their checksum", segment.offset));
        }
        Bytes::from(bytes).try_into()
    }
}
