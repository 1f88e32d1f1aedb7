//! Measures the folds and their backlog from the committed entries.
//!
//! Every log node does so, with the entries' timestamps as its clock. So a new leader paces writes as its predecessor did, also
//! if it has just replayed its log. Sizes are those of the stored entries.

use std::collections::VecDeque;

use waterline_types::Lsn;
use waterline_types::record::Watermark;

use crate::consensus::TICK_MS;

/// The time that one [`Span`] covers, unless the log is long enough to have [`MAX_SPAN_COUNT`] of them.
const MIN_SPAN_MS: u64 = 20;
const MAX_SPAN_COUNT: u64 = 4096;
/// Limits the effect of a step of the leader's clock.
const MAX_ENTRY_GAP_MS: u64 = 60_000;
/// The weight that earlier folds keep at each new one: in the rate, and in the two maxima. The size sets the reserve, which must be steady.
const RATE_DECAY: f64 = 0.7;
const BYTES_DECAY: f64 = 0.98;
const SECONDS_DECAY: f64 = 0.9;

/// Consecutive entries.
struct Span {
    start_ms: u64,
    through_lsn: Lsn,
    end_offset: u64,
    /// The LSN of the last entry that needs a fold.
    last_write_lsn: Lsn,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct FoldEstimate {
    /// The transcoder's capacity if it has a backlog, and otherwise the rate of writing.
    pub bytes_per_second: f64,
    /// These two are maxima of the recent folds, including the one in progress.
    pub fold_bytes: f64,
    pub fold_seconds: f64,
    /// The duration of the fold in progress.
    pub elapsed_seconds: f64,
    /// The entries above the watermark.
    pub backlog_bytes: f64,
    /// The entries of the last second before the newest one.
    pub recent_bytes: f64,
    /// The age of the oldest write above the watermark.
    pub lag_seconds: Option<f64>,
}

#[derive(Default)]
pub(super) struct FoldMeter {
    /// Those above the restart position.
    spans: VecDeque<Span>,
    base_offset: u64,
    watermark_lsn: Lsn,
    entry_unix_ms: Option<u64>,
    entry_time_ms: u64,
    idle_ms: u64,
    /// `None` while no write waits for a fold.
    fold_start_ms: Option<u64>,
    /// Decaying sums and maxima over the folds.
    total_bytes: f64,
    total_seconds: f64,
    max_bytes: f64,
    max_seconds: f64,
}

impl FoldMeter {
    pub fn tick(&mut self) {
        self.idle_ms += TICK_MS;
    }

    /// Follows a tick in which tiering is known to have stopped, which says nothing about the speed of folds.
    pub fn exclude_tick(&mut self) {
        self.fold_start_ms.iter_mut().for_each(|start_ms| *start_ms += TICK_MS);
    }

    /// `watermark` is that of the state after the entry.
    pub fn add_entry(
        &mut self,
        through_lsn: Lsn,
        byte_count: u64,
        unix_us: u64,
        has_write: bool,
        watermark: Watermark,
    ) {
        let previous_ms = self.entry_unix_ms.replace(unix_us / 1000);
        let gap_ms = previous_ms.map_or(0, |previous_ms| (unix_us / 1000).saturating_sub(previous_ms));
        self.entry_time_ms += gap_ms.min(MAX_ENTRY_GAP_MS.max(self.idle_ms));
        self.idle_ms = 0;
        let (time_ms, end_offset) = (self.entry_time_ms, self.get_end_offset() + byte_count);
        let age_ms = self.spans.front().map_or(0, |span| time_ms - span.start_ms);
        let span_ms = MIN_SPAN_MS.max(age_ms / MAX_SPAN_COUNT);
        let is_open = |span: &Span| time_ms - span.start_ms < span_ms && span.through_lsn > watermark.lsn;
        if !self.spans.back().is_some_and(is_open) {
            self.spans.push_back(Span { start_ms: time_ms, through_lsn, end_offset, last_write_lsn: Lsn::ZERO });
        }
        let span = self.spans.back_mut().expect("a span is open");
        (span.through_lsn, span.end_offset) = (through_lsn, end_offset);
        if has_write {
            span.last_write_lsn = through_lsn;
            self.fold_start_ms.get_or_insert(time_ms);
        }
        if watermark.lsn > self.watermark_lsn {
            self.finish_fold(watermark);
        }
    }

    fn finish_fold(&mut self, watermark: Watermark) {
        let byte_count = (self.get_bytes_above(self.watermark_lsn) - self.get_bytes_above(watermark.lsn)) as f64;
        let seconds = self.get_elapsed_seconds();
        self.total_bytes = self.total_bytes * RATE_DECAY + byte_count;
        self.total_seconds = self.total_seconds * RATE_DECAY + seconds;
        self.max_bytes = byte_count.max(self.max_bytes * BYTES_DECAY);
        self.max_seconds = seconds.max(self.max_seconds * SECONDS_DECAY);
        self.watermark_lsn = watermark.lsn;
        self.fold_start_ms = self.find_unfolded_write().map(|_| self.entry_time_ms);
        while let Some(span) = self.spans.pop_front_if(|span| span.through_lsn <= watermark.restart_lsn) {
            self.base_offset = span.end_offset;
        }
    }

    fn find_unfolded_write(&self) -> Option<&Span> {
        let index = self.spans.partition_point(|span| span.through_lsn <= self.watermark_lsn);
        self.spans.range(index..).find(|span| span.last_write_lsn > self.watermark_lsn)
    }

    fn get_seconds_since(&self, time_ms: u64) -> f64 {
        (self.entry_time_ms + self.idle_ms).saturating_sub(time_ms) as f64 / 1000.0
    }

    fn get_elapsed_seconds(&self) -> f64 {
        self.fold_start_ms.map_or(0.0, |start_ms| self.get_seconds_since(start_ms))
    }

    pub fn get_end_offset(&self) -> u64 {
        self.spans.back().map_or(self.base_offset, |span| span.end_offset)
    }

    /// Includes the whole span of `lsn`, and nothing below the restart position.
    pub fn get_bytes_above(&self, lsn: Lsn) -> u64 {
        self.get_bytes_from_span(self.spans.partition_point(|span| span.through_lsn <= lsn))
    }

    fn get_bytes_from_span(&self, index: usize) -> u64 {
        self.get_end_offset() - index.checked_sub(1).map_or(self.base_offset, |index| self.spans[index].end_offset)
    }

    pub fn get_estimate(&self) -> FoldEstimate {
        let (elapsed_seconds, backlog_bytes) =
            (self.get_elapsed_seconds(), self.get_bytes_above(self.watermark_lsn) as f64);
        let bytes_per_second = if self.total_seconds > 0.0 { self.total_bytes / self.total_seconds } else { 0.0 };
        // The fold in progress cannot be larger than the backlog.
        let bytes_per_second = bytes_per_second.min((self.total_bytes + backlog_bytes) / elapsed_seconds.max(0.001));
        let oldest_write = self.fold_start_ms.and_then(|_| self.find_unfolded_write());
        let recent_index = self.spans.partition_point(|span| span.start_ms + 1000 <= self.entry_time_ms);
        FoldEstimate {
            recent_bytes: self.get_bytes_from_span(recent_index) as f64,
            bytes_per_second,
            fold_bytes: self.max_bytes.max(backlog_bytes.min(bytes_per_second * elapsed_seconds)),
            fold_seconds: self.max_seconds.max(elapsed_seconds),
            elapsed_seconds,
            backlog_bytes,
            lag_seconds: oldest_write.map(|span| self.get_seconds_since(span.start_ms)),
        }
    }

    /// Whether the fold in progress is so late that the transcoder must be hung.
    pub fn is_fold_overdue(&self) -> bool {
        const MIN_TIMEOUT_SECONDS: f64 = 300.0;
        self.is_fold_late(MIN_TIMEOUT_SECONDS)
    }

    /// Whether the fold in progress has taken over `min_seconds`, and far longer than the recent ones.
    pub fn is_fold_late(&self, min_seconds: f64) -> bool {
        const TIMEOUT_FOLD_COUNT: f64 = 8.0;
        self.get_elapsed_seconds() > min_seconds.max(TIMEOUT_FOLD_COUNT * self.max_seconds)
    }
}
