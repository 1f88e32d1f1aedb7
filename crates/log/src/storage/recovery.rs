//! Finds the longest intact log in a directory.
//!
//! Whatever follows the first damage is dropped, without telling a torn write from corruption: the node starts
//! unconfirmed either way, and copies the rest from the leader before it counts. [`super::LogWriter::open`] refuses to
//! drop entries of which there is no other copy.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::SEGMENT_EXTENSION;
use super::catalog::Segment;
use super::segment::{FrameReader, SegmentHeader};
use super::spare::PAGE_BYTES;
use crate::consensus::{EntryId, RecoveredLog};

pub(super) struct RecoveredSegments {
    pub segments: Vec<Segment>,
    /// Files that are not part of the log.
    pub obsolete_paths: Vec<PathBuf>,
    /// Whether intact segments were dropped because the log before them is damaged.
    pub has_gap: bool,
    pub last_sequence: u64,
}

/// Makes the content that reads of `file` return durable.
///
/// A sync alone would not: after a failed write-back Linux marks the pages clean and keeps them in its cache, so a
/// later process reads them and syncs without an error. Writing them again makes them dirty.
pub(super) fn rewrite_file(file: &File) -> io::Result<()> {
    let mut page = [0; PAGE_BYTES];
    let file_bytes = file.metadata()?.len();
    for offset in (0..file_bytes).step_by(PAGE_BYTES) {
        let page = &mut page[..PAGE_BYTES.min((file_bytes - offset) as usize)];
        file.read_exact_at(page, offset)?;
        file.write_all_at(page, offset)?;
    }
    file.sync_data()
}

/// Reads the segments that continue `log.checkpoint`, and fills in the rest of `log`.
pub(super) fn recover_segments(directory: &Path, log: &mut RecoveredLog) -> io::Result<RecoveredSegments> {
    let mut recovered = list_segments(directory, log.checkpoint.index)?;
    let checkpoint_id = EntryId { index: log.checkpoint.index, term: log.checkpoint.term };
    let mut last = recovered.segments.first().map_or(checkpoint_id, |segment| segment.header.previous);
    let mut is_anchored = last == checkpoint_id;
    let mut intact_count = 0;
    while let Some(segment) = recovered.segments.get(intact_count)
        && segment.header.previous == last
    {
        let next_segment = recovered.segments.get(intact_count + 1);
        let max_index = next_segment.map_or(u64::MAX, |next| next.header.previous.index);
        scan_segment(&mut recovered.segments[intact_count], max_index, |entry_id, commit_index| {
            last = entry_id;
            is_anchored |= entry_id == checkpoint_id;
            log.commit_index = log.commit_index.max(commit_index);
            if entry_id.index > checkpoint_id.index
                && log.term_starts.last().is_none_or(|start| start.term != last.term)
            {
                log.term_starts.push(entry_id);
            }
        })?;
        intact_count += 1;
    }
    recovered.has_gap = intact_count < recovered.segments.len();
    if !is_anchored {
        // Either the segments predate an installed checkpoint, or the start of the log is missing.
        recovered.has_gap |=
            recovered.segments.first().is_some_and(|first| first.header.previous.index > checkpoint_id.index);
        (intact_count, last, log.commit_index) = (0, checkpoint_id, 0);
        log.term_starts.clear();
    }
    recovered.obsolete_paths.extend(recovered.segments.drain(intact_count..).map(|segment| segment.path));
    log.last_index = last.index;
    Ok(recovered)
}

/// Lists the segments that may hold entries above `checkpoint_index` and that no later segment replaces.
fn list_segments(directory: &Path, checkpoint_index: u64) -> io::Result<RecoveredSegments> {
    let mut obsolete_paths = Vec::new();
    let mut candidates = Vec::new();
    for directory_entry in fs::read_dir(directory)? {
        let path = directory_entry?.path();
        if path.extension().is_some_and(|extension| extension == SEGMENT_EXTENSION) {
            match SegmentHeader::read(&File::open(&path)?)? {
                Some(header) => candidates.push(Segment::new(header, path)),
                None => obsolete_paths.push(path),
            }
        }
    }
    candidates.sort_by_key(|segment| segment.header.sequence);
    let last_sequence = candidates.last().map_or(0, |segment| segment.header.sequence);
    // A segment is created only after all earlier ones were synced.
    if let Some(last) = candidates.last() {
        rewrite_file(&OpenOptions::new().read(true).write(true).open(&last.path)?)?;
    }
    let mut segments: Vec<Segment> = Vec::new();
    for candidate in candidates {
        let previous_index = candidate.header.previous.index;
        let is_obsolete = |segment: &mut Segment| previous_index <= segment.header.previous.index.max(checkpoint_index);
        obsolete_paths.extend(segments.extract_if(.., is_obsolete).map(|segment| segment.path));
        segments.push(candidate);
    }
    Ok(RecoveredSegments { segments, obsolete_paths, has_gap: false, last_sequence })
}

/// Calls `visit` with the id and commit index of each intact entry up to `max_index`.
fn scan_segment(segment: &mut Segment, max_index: u64, mut visit: impl FnMut(EntryId, u64)) -> io::Result<()> {
    let file = File::open(&segment.path)?;
    let mut reader = FrameReader::new(&file, segment.header, segment.end, file.metadata()?.len());
    while reader.position.index <= max_index
        && let Some(frame) = reader.read_frame()?
    {
        segment.extend_to(reader.position);
        visit(EntryId { index: frame.entry.index, term: frame.entry.term }, frame.commit_index);
    }
    Ok(())
}
