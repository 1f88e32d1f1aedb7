//! The intents of one large transaction, on local disk.
//!
//! They arrive in key order, so the file is a sorted run and a small index in memory finds any key range. The file
//! has no name, so it disappears with the process, and the log supplies the intents again.

use std::fs::File;
use std::io::Write as _;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use waterline_types::assembler::IntentStorage;
use waterline_types::{Lsn, Replaced, Result, TableId, Write, WriteBatch, error};

use super::plan::ENTRY_BYTES;

/// A segment ends at this size in memory. A partition that overlaps a segment loads all of it.
const TARGET_SEGMENT_BYTES: usize = 64 << 10;
/// A segment is also this many times as large as its first key, which keeps the index small.
const MIN_SEGMENT_TO_KEY_RATIO: usize = 256;

/// Consecutive writes of one intent record to one table.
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
    segments: Vec<Segment>,
}

impl IntentStorage for StagedIntents {
    fn append_writes(&mut self, _: Lsn, batch: &WriteBatch) -> Result<()> {
        let all_writes: Vec<Write> = batch.iter().collect();
        let mut remaining_writes = &all_writes[..];
        while !remaining_writes.is_empty() {
            let writes;
            (writes, remaining_writes) = remaining_writes.split_at(count_segment_writes(remaining_writes));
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
}

impl StagedIntents {
    pub fn create(directory: &Path) -> Result<Self> {
        let file = tempfile::tempfile_in(directory)
            .map_err(|cause| error!(Io, "cannot create a staging file in {}: {cause}", directory.display()))?;
        Ok(Self { file, size_bytes: 0, segments: Vec::new() })
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub fn get_segments(&self) -> &[Segment] {
        &self.segments
    }

    /// Returns the most memory that a partition loads from segments that start below its first key.
    pub fn get_max_overlap_bytes(&self) -> usize {
        self.segments.iter().map(|segment| segment.memory_bytes).max().unwrap_or(0)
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

/// Returns how many of `writes`, which is not empty, belong to its first segment.
fn count_segment_writes(writes: &[Write]) -> usize {
    let target_bytes = TARGET_SEGMENT_BYTES.max(MIN_SEGMENT_TO_KEY_RATIO * writes[0].key.len());
    let mut memory_bytes = 0;
    let is_in_segment = |write: &&Write| {
        let has_capacity = memory_bytes < target_bytes;
        memory_bytes += ENTRY_BYTES + write.key.len() + write.row.map_or(0, <[u8]>::len);
        has_capacity && write.table == writes[0].table
    };
    writes.iter().take_while(is_in_segment).count()
}
