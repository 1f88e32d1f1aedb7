//! The staleness rule (P4), judged on this machine's monotonic clock alone.
//!
//! A read position that was requested at time T reports every commit acknowledged before T. So a snapshot that covers
//! it lags by at most the time since T, and an idle database stays fresh for as long as the log answers.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use waterline_types::Lsn;

/// Bounds memory while folding is stopped. At the polling rate this spans far more than any staleness limit.
const MAX_SAMPLE_COUNT: usize = 1 << 16;

#[derive(Debug, Default)]
pub struct FreshnessTracker {
    /// The latest request time of each distinct commit position, in ascending order of both.
    samples: VecDeque<(Lsn, Instant)>,
}

impl FreshnessTracker {
    pub fn record_read_position(&mut self, commit_lsn: Lsn, requested_at: Instant) {
        match self.samples.back_mut() {
            Some((last_lsn, last_requested_at)) if *last_lsn >= commit_lsn => *last_requested_at = requested_at,
            _ => self.samples.push_back((commit_lsn, requested_at)),
        }
        if self.samples.len() > MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
    }

    /// Returns an upper bound on the age of the oldest commit that a snapshot at `position` lacks, if one is known.
    pub fn get_lag(&self, position: Lsn, now: Instant) -> Option<Duration> {
        let covered_count = self.samples.partition_point(|(commit_lsn, _)| *commit_lsn <= position);
        Some(now.saturating_duration_since(self.samples[covered_count.checked_sub(1)?].1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lag_counts_from_the_last_read_position_that_a_snapshot_covers() {
        let start = Instant::now();
        let get_instant = |seconds| start + Duration::from_secs(seconds);
        let mut tracker = FreshnessTracker::default();
        assert_eq!(tracker.get_lag(Lsn::MAX, start), None);
        for (commit_lsn, seconds) in [(10, 0), (10, 100), (20, 101), (30, 102)] {
            tracker.record_read_position(Lsn(commit_lsn), get_instant(seconds));
        }
        let get_lag_seconds = |lsn| tracker.get_lag(Lsn(lsn), get_instant(170)).map(|lag| lag.as_secs());
        assert_eq!([9, 10, 19, 20, 1000].map(get_lag_seconds), [None, Some(70), Some(70), Some(69), Some(68)]);
    }
}
