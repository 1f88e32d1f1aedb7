//! The format of a segment file: a header, then one frame per entry. All integers are little-endian.
//!
//! A frame's checksum is seeded with the segment's salt, so frames left from the file's previous use are invalid.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use bytes::{Buf, BufMut, Bytes};

use crate::consensus::EntryId;
use crate::entry::Entry;

const MAGIC: &[u8; 4] = b"WLSG";
/// The last version that changed the layout of segments or state files. Batches and the control state have their own.
pub const FORMAT_VERSION: u32 = 4;
pub const HEADER_BYTES: u64 = 40;
const FRAME_HEADER_BYTES: usize = 24;
const READ_AHEAD_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentHeader {
    /// Increases with each segment. A segment replaces the entries of earlier ones after `previous`.
    pub sequence: u64,
    /// The entry before the segment's first.
    pub previous: EntryId,
    pub salt: u32,
}

impl SegmentHeader {
    pub fn encode(&self) -> Vec<u8> {
        let mut buffer = Vec::new();
        buffer.put_slice(MAGIC);
        buffer.put_u32_le(FORMAT_VERSION);
        buffer.put_u64_le(self.sequence);
        buffer.put_u64_le(self.previous.index);
        buffer.put_u64_le(self.previous.term);
        buffer.put_u32_le(self.salt);
        buffer.put_u32_le(crc32c::crc32c(&buffer));
        buffer
    }

    /// Returns `None` if the header is missing or damaged.
    pub fn read(file: &File) -> io::Result<Option<Self>> {
        let mut bytes = [0; HEADER_BYTES as usize];
        if file.metadata()?.len() < HEADER_BYTES {
            return Ok(None);
        }
        file.read_exact_at(&mut bytes, 0)?;
        let (mut fields, mut checksum) = bytes.split_at(bytes.len() - 4);
        if crc32c::crc32c(fields) != checksum.get_u32_le() || fields.split_off(..4) != Some(MAGIC) {
            return Ok(None);
        }
        check_format_version(fields.get_u32_le())?;
        let sequence = fields.get_u64_le();
        let previous = EntryId { index: fields.get_u64_le(), term: fields.get_u64_le() };
        Ok(Some(Self { sequence, previous, salt: fields.get_u32_le() }))
    }

    /// Appends the frame of `entry`. `commit_index` lets a restarted node apply the log without a leader.
    pub fn encode_frame(&self, entry: &Entry, commit_index: u64, buffer: &mut Vec<u8>) {
        let start = buffer.len();
        buffer.put_u32_le(0);
        buffer.put_u32_le(entry.payload.len() as u32);
        buffer.put_u64_le(entry.term);
        buffer.put_u64_le(commit_index.min(entry.index));
        buffer.put_slice(&entry.payload);
        let checksum = self.compute_checksum(entry.index, &buffer[start + 4..]);
        buffer[start..start + 4].copy_from_slice(&checksum.to_le_bytes());
    }

    /// The index is not stored: it enters the checksum, so a misplaced frame is invalid.
    fn compute_checksum(&self, index: u64, frame: &[u8]) -> u32 {
        crc32c::crc32c_append(crc32c::crc32c_append(self.salt, &index.to_le_bytes()), frame)
    }
}

pub fn get_frame_size(entry: &Entry) -> u64 {
    (FRAME_HEADER_BYTES + entry.payload.len()) as u64
}

pub fn check_format_version(version: u32) -> io::Result<()> {
    if (1..=FORMAT_VERSION).contains(&version) {
        return Ok(());
    }
    Err(io::Error::other(format!("the log has format version {version}; this build reads 1 to {FORMAT_VERSION}")))
}

/// Where the frame of an entry starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FramePosition {
    pub index: u64,
    pub offset: u64,
}

pub struct Frame {
    pub entry: Entry,
    pub commit_index: u64,
}

/// Reads consecutive frames.
pub struct FrameReader<'a> {
    file: &'a File,
    header: SegmentHeader,
    /// The next frame.
    pub position: FramePosition,
    end_offset: u64,
    /// The file's bytes from `position`.
    buffer: Bytes,
}

impl<'a> FrameReader<'a> {
    pub fn new(file: &'a File, header: SegmentHeader, position: FramePosition, end_offset: u64) -> Self {
        Self { file, header, position, end_offset, buffer: Bytes::new() }
    }

    /// Returns `None` at the first frame that is incomplete or fails its checksum.
    pub fn read_frame(&mut self) -> io::Result<Option<Frame>> {
        if !self.fill_buffer(FRAME_HEADER_BYTES)? {
            return Ok(None);
        }
        let mut fields = &self.buffer[..];
        let (checksum, payload_size) = (fields.get_u32_le(), fields.get_u32_le() as usize);
        let (term, commit_index) = (fields.get_u64_le(), fields.get_u64_le());
        let (index, frame_size) = (self.position.index, FRAME_HEADER_BYTES + payload_size);
        // No entry has term 0, so preallocated space is never a frame.
        if term == 0
            || !self.fill_buffer(frame_size)?
            || self.header.compute_checksum(index, &self.buffer[4..frame_size]) != checksum
        {
            return Ok(None);
        }
        let payload = self.buffer.split_to(frame_size).split_off(FRAME_HEADER_BYTES);
        self.position = FramePosition { index: index + 1, offset: self.position.offset + frame_size as u64 };
        Ok(Some(Frame { entry: Entry { index, term, payload }, commit_index }))
    }

    /// Returns false if fewer than `byte_count` bytes remain.
    fn fill_buffer(&mut self, byte_count: usize) -> io::Result<bool> {
        let remaining_bytes = self.end_offset.saturating_sub(self.position.offset) as usize;
        if self.buffer.len() < byte_count && byte_count <= remaining_bytes {
            let mut buffer = vec![0; byte_count.max(READ_AHEAD_BYTES).min(remaining_bytes)];
            self.file.read_exact_at(&mut buffer, self.position.offset)?;
            self.buffer = buffer.into();
        }
        Ok(byte_count <= remaining_bytes)
    }
}
