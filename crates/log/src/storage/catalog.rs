//! The list of live segments, shared by the writer and the readers.

use std::fs::File;
use std::path::PathBuf;

use parking_lot::RwLock;
use waterline_types::{Result, error};

use super::segment::{FramePosition, FrameReader, HEADER_BYTES, SegmentHeader};
use crate::consensus::EntrySource;
use crate::entry::Entry;

/// The distance between the frames whose positions are kept in memory.
const POSITION_INTERVAL_BYTES: u64 = 64 << 10;

pub(super) struct Segment {
    pub header: SegmentHeader,
    pub path: PathBuf,
    positions: Vec<FramePosition>,
    /// Just after the last frame.
    pub end: FramePosition,
}

impl Segment {
    pub fn new(header: SegmentHeader, path: PathBuf) -> Self {
        let start = FramePosition { index: header.previous.index + 1, offset: HEADER_BYTES };
        Self { header, path, positions: vec![start], end: start }
    }

    pub fn extend_to(&mut self, end: FramePosition) {
        self.end = end;
        if self.positions.last().is_none_or(|last| end.offset - last.offset >= POSITION_INTERVAL_BYTES) {
            self.positions.push(end);
        }
    }
}

/// Segments in ascending order of their first index.
#[derive(Default)]
pub struct SegmentCatalog {
    pub(super) segments: RwLock<Vec<Segment>>,
}

impl EntrySource for SegmentCatalog {
    fn read_entries(&self, first_index: u64, end_index: u64, max_bytes: usize) -> Result<Vec<Entry>> {
        let segments = self.segments.read();
        let successor_index = segments.partition_point(|segment| segment.header.previous.index < first_index);
        let Some(segment) = segments[..successor_index].last() else {
            return Err(error!(LogTruncated, "entry {first_index} was truncated"));
        };
        let valid_end = segments.get(successor_index).map_or(segment.end.index, |next| next.header.previous.index + 1);
        if first_index >= valid_end {
            return Err(error!(Unavailable, "entry {first_index} is not on disk yet"));
        }
        let start = segment.positions[segment.positions.partition_point(|start| start.index <= first_index) - 1];
        let (header, path, end_offset) = (segment.header, segment.path.clone(), segment.end.offset);
        let file = File::open(&path).map_err(|cause| error!(Io, "cannot open {}: {cause}", path.display()))?;
        drop(segments);

        let mut reader = FrameReader::new(&file, header, start, end_offset);
        let mut entries = Vec::new();
        let mut byte_count = 0;
        while reader.position.index < end_index.min(valid_end) && (byte_count < max_bytes || entries.is_empty()) {
            let Some(frame) = reader.read_frame()? else {
                return Err(error!(Corrupt, "{} is damaged at offset {}", path.display(), reader.position.offset));
            };
            if frame.entry.index >= first_index {
                byte_count += frame.entry.payload.len();
                entries.push(frame.entry);
            }
        }
        Ok(entries)
    }
}
