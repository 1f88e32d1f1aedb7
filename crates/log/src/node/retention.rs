//! Chooses where the log is truncated.
//!
//! A node that receives a checkpoint gets only the entries after it, so the checkpoint itself must be at or below the
//! restart position. The state at that position is gone by the time a watermark names it, so candidates are taken
//! ahead of time, and one becomes the base of the log when the restart position has passed it.

use std::collections::VecDeque;

use waterline_types::Lsn;

use super::DiskBudget;
use crate::entry::Checkpoint;

/// Candidates are spaced by at least this fraction of the log, which bounds their number.
const CANDIDATE_SPACING_DIVISOR: u64 = 64;

struct Candidate {
    checkpoint: Checkpoint,
    lsn: Lsn,
    offset: u64,
}

/// Offsets count the bytes of the entries that this process has applied.
pub(super) struct Retention {
    budget: DiskBudget,
    pub truncated_lsn: Lsn,
    /// Makes the log as short as it can be.
    pub is_disk_full: bool,
    base_offset: u64,
    end_offset: u64,
    candidates: VecDeque<Candidate>,
}

impl Retention {
    pub fn new(budget: DiskBudget, truncated_lsn: Lsn) -> Self {
        Self { budget, truncated_lsn, is_disk_full: false, base_offset: 0, end_offset: 0, candidates: VecDeque::new() }
    }

    pub fn add_entry(&mut self, byte_count: u64) {
        self.end_offset += byte_count;
    }

    pub fn get_log_bytes(&self) -> u64 {
        self.end_offset - self.base_offset
    }

    pub fn needs_candidate(&self) -> bool {
        let last_offset = self.candidates.back().map_or(self.base_offset, |candidate| candidate.offset);
        let spacing = self.budget.get_segment_bytes().max(self.get_log_bytes() / CANDIDATE_SPACING_DIVISOR);
        self.end_offset - last_offset >= spacing
    }

    pub fn add_candidate(&mut self, checkpoint: Checkpoint, lsn: Lsn) {
        self.candidates.push_back(Candidate { checkpoint, lsn, offset: self.end_offset });
    }

    /// Returns a new base, if there is one. `reader_lsn` is the position of the slowest recent reader.
    pub fn advance_base(&mut self, restart_lsn: Lsn, reader_lsn: Lsn) -> Option<Checkpoint> {
        let mut base = None;
        loop {
            let needs_space = self.is_disk_full || self.get_log_bytes() > self.budget.get_max_reader_bytes();
            let can_truncate = |candidate: &mut Candidate| {
                let is_optional = candidate.lsn <= reader_lsn
                    && self.end_offset - candidate.offset >= self.budget.get_min_log_bytes();
                candidate.lsn <= restart_lsn && (is_optional || needs_space)
            };
            let Some(candidate) = self.candidates.pop_front_if(can_truncate) else { return base };
            (self.base_offset, self.truncated_lsn) = (candidate.offset, candidate.lsn);
            base = Some(candidate.checkpoint);
        }
    }
}
