//! Chooses the rate of writes while folds are slower. It reads no clock, so its result is a function of its observations.
//!
//! A disk takes a burst at full speed. As its free space nears a *reserve*, the rate falls exponentially to the measured fold rate.
//! The reserve lasts for [`RESERVE_SECONDS`] or [`RESERVE_FOLD_COUNT`] folds, so the space that one fold frees hardly moves the rate.
//! journal/decisions/backpressure.md has the measurements.
//!
//! **Invariant.** While folds advance, no rate would fill a disk within [`MIN_FILL_SECONDS`].

#[cfg(test)]
mod tests;

use super::admission::{DiskUsage, WriteClass};
use super::fold_meter::FoldEstimate;
use crate::consensus::TICK_MS;

const TICK_SECONDS: f64 = TICK_MS as f64 / 1000.0;
/// Unused allowance accumulates for this long, and the debt of a large write is limited to that long.
const BURST_SECONDS: f64 = 0.1;
const MAX_DEBT_SECONDS: f64 = 4.0;
const RESERVE_SECONDS: f64 = 120.0;
const RESERVE_FOLD_COUNT: f64 = 8.0;
/// The reserve of a disk that is too small for that: this share of the limit, and that share of one fold.
const MIN_RESERVE_SHARE: f64 = 0.15;
const MIN_RESERVE_FOLD_SHARE: f64 = 0.75;
/// Whatever the reserve, writes may be faster than folds while this share of a limit is free.
const BURST_FREE_SHARE: f64 = 0.7;
const MIN_FILL_SECONDS: f64 = 2.0;
/// The bounds of the time constant of a slowdown, which is otherwise the duration of two folds.
const SLOWDOWN_SECONDS: std::ops::RangeInclusive<f64> = 2.0..=20.0;
/// The free space must last for half as long as the fold in progress has taken, up to this long.
const MAX_FILL_SECONDS: f64 = 60.0;
/// Unless a disk would fill, the rate is at least this share of the recent throughput.
const MIN_THROUGHPUT_SHARE: f64 = 0.8;
const THROUGHPUT_SECONDS: f64 = 1.0;
/// The shares of a disk's limit that pace short writes, that pace the start of bulk writes, and that bulk writes can reach.
/// Above the first is the log that is tiered but not yet truncated.
const SHORT_LIMIT_SHARE: f64 = 0.94;
pub(super) const BULK_START_SHARE: f64 = 0.7;
pub(super) const BULK_LIMIT_SHARE: f64 = 0.9;
/// Only the end of its transaction frees the space of an intent, so later intents are paced by the free space alone.
const CONTINUATION_FILL_SECONDS: f64 = 4.0;
/// Where waiting frees nothing, the rate is at least this share of the limit per second, so that it ends in a refusal.
const MIN_RATE_SHARE: f64 = 0.01;
/// The same once folds have stopped. A large disk keeps the rate of the last folds, so its reserve outlasts a restart.
const STOPPED_MIN_RATE_SHARE: f64 = 0.04;
const MAX_STOPPED_MIN_RATE: f64 = (3 << 20) as f64;
/// Bulk writes get at least this share of the throughput of short ones, so that they do not starve.
const BULK_SHARE: f64 = 0.125;
/// The share of later intents once the log since the oldest one is long. That log grows until their transaction ends.
const URGENT_BULK_SHARE: f64 = 1.0;
/// More than an intent. A larger write leaves a debt.
const MAX_SHARED_BYTES: f64 = (2 << 20) as f64;
/// The maximum lag paces writes from this share of it.
const PACED_LAG_SHARE: f64 = 0.25;

pub(super) struct Observation<'a> {
    /// The last one is the log's.
    pub disks: &'a [DiskUsage],
    pub folds: FoldEstimate,
    /// The total sizes of the committed records: in this term before compression, and as [`FoldEstimate`] counts them.
    pub record_bytes: u64,
    pub stored_bytes: u64,
    /// The stored bytes since the oldest undecided intent.
    pub pinned_bytes: u64,
    pub have_folds_stopped: bool,
    pub max_lag_seconds: Option<f64>,
}

/// A token bucket.
#[derive(Clone, Copy, Debug, Default)]
struct Allowance {
    bytes_per_second: f64,
    /// Negative after a write that was larger.
    byte_count: f64,
}

impl Allowance {
    fn refill(&mut self, bytes_per_second: f64) {
        let rate = bytes_per_second.max(0.0);
        self.bytes_per_second = rate;
        self.byte_count = (self.byte_count + rate * TICK_SECONDS).clamp(-rate * MAX_DEBT_SECONDS, rate * BURST_SECONDS);
    }
}

/// An exponential moving average.
#[derive(Clone, Copy, Debug, Default)]
struct Throughput {
    bytes_per_second: f64,
}

impl Throughput {
    fn add_bytes(&mut self, byte_count: f64) {
        self.bytes_per_second += byte_count / THROUGHPUT_SECONDS;
    }

    fn decay(&mut self) {
        self.bytes_per_second *= 1.0 - TICK_SECONDS / THROUGHPUT_SECONDS;
    }
}

/// A part of a disk, measured by the records that would fill it, before compression.
#[derive(Clone, Copy)]
struct Space {
    limit_bytes: f64,
    free_bytes: f64,
}

impl Space {
    /// A disk's bytes for each byte of a record depend on the data and the number of page servers, and are taken from the backlog.
    fn for_disk(disk: &DiskUsage, share: f64, folds: &FoldEstimate) -> Self {
        let (used_bytes, limit_bytes) = (disk.untiered_bytes as f64, disk.limit_bytes as f64);
        // A short backlog says little, and gives a factor near 1.
        let factor = (folds.backlog_bytes + limit_bytes / 8.0) / (used_bytes + limit_bytes / 8.0).max(1.0);
        Self {
            limit_bytes: limit_bytes * share * factor,
            free_bytes: (limit_bytes * share - used_bytes).max(0.0) * factor,
        }
    }

    fn get_rate(self, folds: &FoldEstimate, have_folds_stopped: bool) -> f64 {
        let FoldEstimate { bytes_per_second: fold_rate, fold_bytes, .. } = *folds;
        let horizon_seconds = RESERVE_SECONDS.max(RESERVE_FOLD_COUNT * fold_bytes / fold_rate.max(1.0));
        let max_reserve_bytes = self.limit_bytes * MIN_RESERVE_SHARE + fold_bytes * MIN_RESERVE_FOLD_SHARE;
        let reserve_bytes = (fold_rate * horizon_seconds).min(max_reserve_bytes);
        // The space that each fold frees must not start another burst.
        let margin_bytes = fold_bytes.max(reserve_bytes / RESERVE_FOLD_COUNT);
        let burst_bytes = self.free_bytes - (reserve_bytes + margin_bytes).min(self.limit_bytes * BURST_FREE_SHARE);
        if have_folds_stopped || folds.lag_seconds.is_none() {
            let min_rate = (self.limit_bytes * STOPPED_MIN_RATE_SHARE).min(MAX_STOPPED_MIN_RATE);
            return (fold_rate + burst_bytes.max(0.0) / MIN_FILL_SECONDS).max(min_rate);
        }
        let slowdown_seconds = (2.0 * folds.fold_seconds).clamp(*SLOWDOWN_SECONDS.start(), *SLOWDOWN_SECONDS.end());
        let excess_rate = ((self.free_bytes - reserve_bytes) / horizon_seconds).max(burst_bytes / slowdown_seconds);
        let fill_seconds = (folds.elapsed_seconds / 2.0).clamp(MIN_FILL_SECONDS, MAX_FILL_SECONDS);
        (fold_rate + excess_rate).min(self.free_bytes / fill_seconds)
    }
}

#[derive(Debug, Default)]
pub(super) struct Pacer {
    /// Indexed by `WriteClass`.
    allowances: [Allowance; WriteClass::ALL.len()],
    /// For a bulk write whose class has none.
    shared_allowance: Allowance,
    /// The log since the oldest undecided intent is too long to start more bulk writes on the shared allowance.
    is_pin_long: bool,
    short_throughput: Throughput,
    shared_throughput: Throughput,
    /// The recent `record_bytes` and `stored_bytes`, and their last totals.
    recent_bytes: [Throughput; 2],
    total_bytes: Option<[u64; 2]>,
    term_seconds: f64,
    /// The maximum lag, and no disk, sets the rate of short writes.
    pub is_limited_by_lag: bool,
}

impl Pacer {
    /// Called once per tick.
    pub fn update(&mut self, observation: &Observation<'_>) {
        let Observation { disks, have_folds_stopped, .. } = *observation;
        let ratio = self.update_compression_ratio([observation.record_bytes, observation.stored_bytes]);
        let mut folds = observation.folds;
        [&mut folds.bytes_per_second, &mut folds.fold_bytes, &mut folds.backlog_bytes]
            .into_iter()
            .for_each(|bytes| *bytes *= ratio);
        let find_min = |share, get_value: &dyn Fn(Space) -> f64| {
            disks.iter().map(|disk| get_value(Space::for_disk(disk, share, &folds))).fold(f64::MAX, f64::min)
        };
        let get_rate = |space: Space| space.get_rate(&folds, have_folds_stopped);
        let lag_rate =
            observation.max_lag_seconds.and_then(|seconds| get_lag_space(&folds, seconds)).map_or(f64::MAX, get_rate);
        let disk_rate = find_min(SHORT_LIMIT_SHARE, &get_rate);
        self.is_limited_by_lag = lag_rate < disk_rate;

        // A new leader continues from the throughput of its predecessor.
        self.term_seconds += TICK_SECONDS;
        let inherited_throughput = if self.term_seconds < BURST_SECONDS { folds.recent_bytes * ratio } else { 0.0 };
        let short_throughput = self.short_throughput.bytes_per_second.max(inherited_throughput);
        self.short_throughput.bytes_per_second = short_throughput;
        let free_bytes = find_min(1.0, &|space| space.free_bytes);
        let min_rate = (short_throughput * MIN_THROUGHPUT_SHARE).min(free_bytes / MIN_FILL_SECONDS);
        let short_rate = (disk_rate.min(lag_rate) - self.shared_throughput.bytes_per_second).max(min_rate);
        self.allowances[WriteClass::Short as usize].refill(short_rate);

        let get_start_rate = |space: Space| if space.free_bytes > 0.0 { get_rate(space) } else { 0.0 };
        let start_rate = find_min(BULK_START_SHARE, &get_start_rate).min(lag_rate);
        self.allowances[WriteClass::BulkStart as usize].refill(start_rate - short_throughput);

        let get_continuation_rate = |space: Space| {
            let is_half_full = 2.0 * space.free_bytes < space.limit_bytes;
            let fill_seconds = if is_half_full { CONTINUATION_FILL_SECONDS } else { 1.0 };
            (space.free_bytes / fill_seconds).max(space.limit_bytes * MIN_RATE_SHARE)
        };
        let has_bulk_space = find_min(BULK_LIMIT_SHARE, &|space| space.free_bytes) > 0.0;
        let continuation_rate = if has_bulk_space { find_min(1.0, &get_continuation_rate) } else { 0.0 };
        self.allowances[WriteClass::BulkContinuation as usize].refill(continuation_rate - short_throughput);

        // When the watermark passes an intent, no log is freed until it passes the commit. The free space must last that long.
        let log_space = Space::for_disk(disks.last().expect("there is a disk"), SHORT_LIMIT_SHARE, &folds);
        self.is_pin_long = observation.pinned_bytes as f64 * ratio >= log_space.free_bytes / 2.0;
        // It must be saved first. Otherwise it would admit a large write at any rate above 0.
        let bytes_per_second = short_throughput * if self.is_pin_long { URGENT_BULK_SHARE } else { BULK_SHARE };
        let byte_count = (self.shared_allowance.byte_count + bytes_per_second * TICK_SECONDS).min(MAX_SHARED_BYTES);
        self.shared_allowance =
            if have_folds_stopped { Allowance::default() } else { Allowance { bytes_per_second, byte_count } };
        self.short_throughput.decay();
        self.shared_throughput.decay();
    }

    fn update_compression_ratio(&mut self, total_bytes: [u64; 2]) -> f64 {
        /// Outweighs the few records of an idle log.
        const PRIOR_BYTES: f64 = 1024.0;
        let previous_bytes = self.total_bytes.replace(total_bytes).unwrap_or(total_bytes);
        let [record_bytes, stored_bytes] = [0, 1].map(|index| {
            let recent = &mut self.recent_bytes[index];
            recent.decay();
            recent.add_bytes(total_bytes[index].saturating_sub(previous_bytes[index]) as f64);
            recent.bytes_per_second + PRIOR_BYTES
        });
        record_bytes / stored_bytes
    }

    pub fn has_own_allowance(&self, class: WriteClass) -> bool {
        self.allowances[class as usize].byte_count > 0.0
    }

    pub fn has_shared_allowance(&self, class: WriteClass, byte_count: u64) -> bool {
        (class == WriteClass::BulkContinuation || !self.is_pin_long)
            && self.shared_allowance.byte_count >= MAX_SHARED_BYTES.min(byte_count as f64)
    }

    pub fn charge_write(&mut self, class: WriteClass, byte_count: usize) {
        let (is_shared, byte_count) = (class != WriteClass::Short && !self.has_own_allowance(class), byte_count as f64);
        let allowance = if is_shared { &mut self.shared_allowance } else { &mut self.allowances[class as usize] };
        allowance.byte_count -= byte_count;
        if is_shared {
            // One large write must not stop the short ones.
            self.shared_throughput.add_bytes(byte_count);
            self.shared_throughput.bytes_per_second =
                self.shared_throughput.bytes_per_second.min(allowance.bytes_per_second);
        } else if class == WriteClass::Short {
            self.short_throughput.add_bytes(byte_count);
        }
    }

    pub fn get_short_rate(&self) -> f64 {
        self.allowances[WriteClass::Short as usize].bytes_per_second
    }

    /// Whether short writes use most of their rate.
    pub fn is_pacing(&self) -> bool {
        self.short_throughput.bytes_per_second >= self.get_short_rate() * MIN_THROUGHPUT_SHARE
    }
}

/// The maximum lag acts as a disk that holds what is folded in that time.
fn get_lag_space(folds: &FoldEstimate, max_lag_seconds: f64) -> Option<Space> {
    folds.lag_seconds.filter(|&seconds| seconds > max_lag_seconds * PACED_LAG_SHARE)?;
    let limit_bytes = folds.bytes_per_second * max_lag_seconds * SHORT_LIMIT_SHARE;
    Some(Space { limit_bytes, free_bytes: (limit_bytes - folds.backlog_bytes).max(0.0) })
}
