//! A log node's disk: segments of entries, the checkpoint that precedes them, and the term and vote.
//!
//! Frames are never overwritten. A restart or a conflicting suffix starts a new segment, whose header names the entry
//! that it follows. After a crash the log is the checkpoint plus the longest intact chain of segments.
//!
//! Damage at the end of that chain looks like a torn write. So while a node has the only copy of the log, it records the
//! last synced index in a separate file before it acknowledges the entries, and refuses to open a shorter log.

mod catalog;
mod recovery;
mod segment;
mod spare;
mod state_file;
#[cfg(test)]
mod tests;

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;

use waterline_types::ClusterVersion;

use self::catalog::Segment;
pub use self::catalog::SegmentCatalog;
pub use self::segment::get_frame_size;
use self::segment::{FramePosition, HEADER_BYTES, SegmentHeader};
pub use self::spare::PreallocatedSegmentPool;
use self::state_file::StateFile;
use crate::consensus::{DiskWrite, EntryId, RecoveredLog};
use crate::entry::{Checkpoint, Entry, append_encoded};

const SEGMENT_EXTENSION: &str = "segment";
/// A finished segment keeps an unused end of up to this fraction of its size, so that its file can be reused.
const MAX_UNUSED_SPACE_DIVISOR: u64 = 16;

#[derive(Clone, Copy, Debug)]
pub struct StorageOptions {
    pub segment_bytes: u64,
    pub max_spare_count: usize,
    /// Whether to open a log that is damaged before its end. True if other nodes have copies.
    pub can_drop_damaged_entries: bool,
}

struct ActiveSegment {
    file: File,
    header: SegmentHeader,
    max_bytes: u64,
    /// Just after the last buffered frame.
    end: FramePosition,
}

/// Performs a node's disk writes. After an error it must be dropped, and the directory opened again.
pub struct LogWriter {
    directory_path: PathBuf,
    /// Holds the lock that keeps other processes out.
    directory: File,
    segment_bytes: u64,
    hard_state_file: StateFile,
    checkpoint_file: StateFile,
    sole_copy_file: StateFile,
    /// The value of `sole_copy_file`: the last synced entry that no other node has, or 0.
    sole_copy_index: u64,
    is_sole_copy: bool,
    catalog: Arc<SegmentCatalog>,
    spares: Arc<PreallocatedSegmentPool>,
    allocator_thread: Option<JoinHandle<()>>,
    last_sequence: u64,
    active: Option<ActiveSegment>,
    /// Frames of the active segment that are not written yet.
    buffer: Vec<u8>,
}

impl LogWriter {
    pub fn open(path: &Path, options: StorageOptions) -> io::Result<(Self, RecoveredLog)> {
        fs::create_dir_all(path)?;
        let directory = File::open(path)?;
        directory.try_lock().map_err(|cause| io::Error::other(format!("the directory is in use: {cause}")))?;
        let (hard_state_file, hard_state) = StateFile::open(path, "vote")?;
        let (checkpoint_file, checkpoint) = StateFile::open(path, "checkpoint")?;
        let hard_state = hard_state.map(|(_, hard_state)| hard_state).unwrap_or_default();
        let checkpoint = checkpoint.map(upgrade_checkpoint).unwrap_or_default();
        let mut log = RecoveredLog { hard_state, checkpoint, ..Default::default() };
        let recovered = recovery::recover_segments(path, &mut log)?;
        let (sole_copy_file, sole_copy_index) = StateFile::open(path, "sole-copy")?;
        let sole_copy_index = sole_copy_index.map_or(0, |(_, index)| index);
        let lacks_sole_copy = log.last_index < sole_copy_index;
        if recovered.has_gap || lacks_sole_copy {
            let message = format!("the log is damaged after entry {}", log.last_index);
            if lacks_sole_copy || !options.can_drop_damaged_entries {
                return Err(io::Error::other(format!("{message}, and no other log node has a copy")));
            }
            tracing::warn!("{message}; the rest will be copied from the leader");
        }
        recovered.obsolete_paths.iter().try_for_each(fs::remove_file)?;
        if let Some(last) = recovered.segments.last() {
            release_unused_space(last)?;
        }
        directory.sync_all()?;
        if let Some(parent) = path.canonicalize()?.parent() {
            File::open(parent)?.sync_all()?;
        }
        let (spares, allocator_thread) =
            PreallocatedSegmentPool::open(path, options.segment_bytes, options.max_spare_count)?;
        let writer = Self {
            directory_path: path.to_owned(),
            directory,
            segment_bytes: options.segment_bytes,
            hard_state_file,
            checkpoint_file,
            sole_copy_file,
            sole_copy_index,
            is_sole_copy: false,
            catalog: Arc::new(SegmentCatalog { segments: recovered.segments.into() }),
            spares,
            allocator_thread: Some(allocator_thread),
            last_sequence: recovered.last_sequence,
            active: None,
            buffer: Vec::new(),
        };
        Ok((writer, log))
    }

    pub fn get_catalog(&self) -> Arc<SegmentCatalog> {
        self.catalog.clone()
    }

    pub fn get_segment_pool(&self) -> Arc<PreallocatedSegmentPool> {
        self.spares.clone()
    }

    /// Performs `writes` in order. They are durable when it returns. Consecutive appends share one sync.
    pub fn write_all(&mut self, writes: &[DiskWrite]) -> io::Result<()> {
        for write in writes {
            if !matches!(write, DiskWrite::Append { .. }) {
                self.sync_buffer()?;
            }
            match write {
                DiskWrite::Append { previous, entries, commit_index } => {
                    self.append(*previous, entries, *commit_index)?;
                }
                DiskWrite::SetHardState(hard_state) => self.hard_state_file.write(hard_state)?,
                DiskWrite::InstallCheckpoint(checkpoint) => {
                    self.checkpoint_file.write(checkpoint)?;
                    self.active = None;
                    self.remove_segments(|segments| 0..segments.len())?;
                }
                DiskWrite::Truncate(checkpoint) => {
                    self.checkpoint_file.write(checkpoint)?;
                    let is_reached = |segment: &Segment| segment.header.previous.index <= checkpoint.index;
                    self.remove_segments(|segments| 0..segments.partition_point(is_reached).saturating_sub(1))?;
                }
                DiskWrite::EndSegment => {
                    self.active = None;
                    self.catalog.segments.read().last().map_or(Ok(()), release_unused_space)?;
                    self.spares.delete_spares()?;
                }
                DiskWrite::SetSoleCopy(is_sole_copy) => {
                    self.is_sole_copy = *is_sole_copy;
                    if !is_sole_copy {
                        self.write_sole_copy_index(0)?;
                    }
                }
            }
        }
        self.sync_buffer()
    }

    fn write_sole_copy_index(&mut self, index: u64) -> io::Result<()> {
        if std::mem::replace(&mut self.sole_copy_index, index) == index {
            Ok(())
        } else {
            self.sole_copy_file.write(&index)
        }
    }

    fn append(&mut self, mut previous: EntryId, entries: &[Entry], commit_index: u64) -> io::Result<()> {
        for entry in entries {
            let frame_end = |active: &ActiveSegment| active.end.offset + get_frame_size(entry);
            // An entry larger than a segment extends an empty one.
            let has_capacity = |active| frame_end(active) <= active.max_bytes || active.end.offset == HEADER_BYTES;
            if !self.active.as_ref().is_some_and(|active| active.end.index == entry.index && has_capacity(active)) {
                self.start_segment(previous)?;
            }
            let active = self.active.as_mut().expect("a segment was started");
            active.header.encode_frame(entry, commit_index, &mut self.buffer);
            active.end = FramePosition { index: entry.index + 1, offset: frame_end(active) };
            previous = EntryId { index: entry.index, term: entry.term };
        }
        Ok(())
    }

    fn sync_buffer(&mut self) -> io::Result<()> {
        let Some(active) = self.active.as_ref().filter(|_| !self.buffer.is_empty()) else { return Ok(()) };
        active.file.write_all_at(&self.buffer, active.end.offset - self.buffer.len() as u64)?;
        self.buffer.clear();
        // Only an entry that exceeds a segment makes it larger.
        self.buffer.shrink_to(2 * self.segment_bytes as usize);
        active.file.sync_data()?;
        self.catalog.segments.write().last_mut().expect("the active segment is listed").extend_to(active.end);
        if self.is_sole_copy { self.write_sole_copy_index(active.end.index - 1) } else { Ok(()) }
    }

    fn start_segment(&mut self, previous: EntryId) -> io::Result<()> {
        self.sync_buffer()?;
        // Starting a segment and zeroing the next one delay a node's syncs. A majority does not wait for that unless
        // the nodes' segments end at the same entries, so each node's first one has a random size.
        let min_bytes = if self.active.is_some() { self.segment_bytes } else { self.segment_bytes / 4 };
        let max_bytes = rand::random_range(min_bytes..=self.segment_bytes);
        let is_conflict = self.active.take().is_some_and(|active| active.end.index != previous.index + 1);
        self.last_sequence += 1;
        let header = SegmentHeader { sequence: self.last_sequence, previous, salt: rand::random() };
        let path = self.directory_path.join(format!("{:016x}.{SEGMENT_EXTENSION}", header.sequence));
        let spare_path = self.spares.take_spare();
        let file =
            OpenOptions::new().write(true).create(true).truncate(false).open(spare_path.as_ref().unwrap_or(&path))?;
        file.write_all_at(&header.encode(), 0)?;
        // A reused file must not appear as a segment with its old header.
        file.sync_data()?;
        if let Some(spare_path) = spare_path {
            fs::rename(spare_path, &path)?;
        }
        self.directory.sync_all()?;
        let is_kept = |segment: &Segment| segment.header.previous.index < previous.index;
        self.remove_segments(|segments| segments.partition_point(is_kept)..segments.len())?;
        let mut segments = self.catalog.segments.write();
        let min_used_bytes = self.segment_bytes - self.segment_bytes / MAX_UNUSED_SPACE_DIVISOR;
        if let Some(last) = segments.last().filter(|last| is_conflict || last.end.offset < min_used_bytes) {
            release_unused_space(last)?;
        }
        let segment = Segment::new(header, path);
        self.active = Some(ActiveSegment { file, header, max_bytes, end: segment.end });
        segments.push(segment);
        Ok(())
    }

    fn remove_segments(&mut self, select: impl FnOnce(&[Segment]) -> std::ops::Range<usize>) -> io::Result<()> {
        let mut segments = self.catalog.segments.write();
        let range = select(&segments);
        let paths: Vec<PathBuf> = segments.drain(range).map(|segment| segment.path).collect();
        drop(segments);
        paths.iter().try_for_each(|path| self.spares.recycle(path))
    }
}

/// Formats 1 to 3 have the version of the control state only in the file's header.
fn upgrade_checkpoint((file_version, mut checkpoint): (u32, Checkpoint)) -> Checkpoint {
    if file_version < ClusterVersion::FIRST.0 {
        checkpoint.state = [&append_encoded(&file_version, Vec::new()), &checkpoint.state[..]].concat().into();
    }
    checkpoint
}

/// Shortens a segment that ended early, so that restarts, conflicts and large entries do not use up the disk budget.
fn release_unused_space(segment: &Segment) -> io::Result<()> {
    OpenOptions::new().write(true).open(&segment.path)?.set_len(segment.end.offset)
}

impl Drop for LogWriter {
    fn drop(&mut self) {
        self.spares.close();
        if let Some(thread) = self.allocator_thread.take()
            && thread.join().is_err()
        {
            tracing::error!("the segment allocator panicked");
        }
    }
}
