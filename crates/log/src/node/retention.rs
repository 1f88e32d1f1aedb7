//! Chooses where the log is truncated.
//!
//! A node that receives a checkpoint gets only the entries after it, so the checkpoint itself must be at or below the
//! restart position. The state at that position is gone by the time a watermark names it, so candidates are taken
//! ahead of time, and one becomes the base of the log when the restart position has passed it.
//!
//! Deleted rows must leave the log even if it never grows. So a candidate is also taken once per expiry period, and
//! those of the previous period no longer wait for the log to reach its minimum size.

use std::collections::VecDeque;

use waterline_types::Lsn;

use super::DiskBudget;
use crate::consensus::TICK_MS;
use crate::entry::Checkpoint;

/// Candidates are spaced by at least this fraction of the log, which bounds their number.
const CANDIDATE_SPACING_DIVISOR: u64 = 64;
pub(crate) const EXPIRY_PERIOD_TICKS: u64 = 3_600_000 / TICK_MS;

struct Candidate {
    checkpoint: Checkpoint,
    lsn: Lsn,
    offset: u64,
    is_expired: bool,
}

/// Offsets count the bytes of the entries that this process has applied.
pub(super) struct Retention {
    budget: DiskBudget,
    pub truncated_lsn: Lsn,
    /// The last truncation that the log's size has forced. Every member makes one near this position.
    pub overflow_lsn: Lsn,
    /// Makes the log as short as it can be.
    pub is_disk_full: bool,
    base_offset: u64,
    end_offset: u64,
    candidates: VecDeque<Candidate>,
}

impl Retention {
    pub fn new(budget: DiskBudget, truncated_lsn: Lsn) -> Self {
        Self {
            budget,
            truncated_lsn,
            overflow_lsn: Lsn::ZERO,
            is_disk_full: false,
            base_offset: 0,
            end_offset: 0,
            candidates: VecDeque::new(),
        }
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
        self.candidates.push_back(Candidate { checkpoint, lsn, offset: self.end_offset, is_expired: false });
    }

    pub fn expire_candidates(&mut self) {
        self.candidates.iter_mut().for_each(|candidate| candidate.is_expired = true);
    }

    /// Returns a new base, if there is one. `reader_lsn` is the position of the slowest recent reader.
    pub fn advance_base(&mut self, restart_lsn: Lsn, reader_lsn: Lsn) -> Option<Checkpoint> {
        let mut base = None;
        loop {
            let is_overflowing = self.get_log_bytes() > self.budget.get_max_reader_bytes();
            let needs_space = self.is_disk_full || is_overflowing;
            let can_truncate = |candidate: &mut Candidate| {
                let is_optional = candidate.lsn <= reader_lsn
                    && (candidate.is_expired || self.end_offset - candidate.offset >= self.budget.get_min_log_bytes());
                candidate.lsn <= restart_lsn && (is_optional || needs_space)
            };
            let Some(candidate) = self.candidates.pop_front_if(can_truncate) else { return base };
            (self.base_offset, self.truncated_lsn) = (candidate.offset, candidate.lsn);
            if is_overflowing {
                self.overflow_lsn = candidate.lsn;
            }
            base = Some(candidate.checkpoint);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_log_is_truncated_once_it_is_expired_and_tiered() {
        let mut retention = Retention::new(DiskBudget(1 << 30), Lsn::ZERO);
        retention.add_entry(100);
        retention.add_candidate(Checkpoint::default(), Lsn(5));
        assert_eq!(retention.advance_base(Lsn(5), Lsn::MAX), None);
        retention.expire_candidates();
        assert_eq!(retention.advance_base(Lsn(4), Lsn::MAX), None);
        assert_eq!(retention.advance_base(Lsn(5), Lsn::MAX), Some(Checkpoint::default()));
        assert_eq!(retention.get_log_bytes(), 0);
    }
}
