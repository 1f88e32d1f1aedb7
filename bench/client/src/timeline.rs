//! The commits of a run over time.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

const BUCKET_MS: usize = 10;
const BUCKETS_PER_SECOND: usize = 1000 / BUCKET_MS;
const PRINTED_INTERVAL_COUNT: usize = 6;
/// Commits count as paused while their rate is below this fraction of the mean.
const PAUSE_DIVISOR: usize = 10;

pub struct Timeline(Vec<AtomicU32>);

impl Timeline {
    pub fn new(seconds: u64) -> Self {
        Self(std::iter::repeat_with(AtomicU32::default).take(seconds as usize * BUCKETS_PER_SECOND).collect())
    }

    pub fn count_commit(&self, elapsed: Duration) {
        self.0[elapsed.as_millis() as usize / BUCKET_MS].fetch_add(1, Ordering::Relaxed);
    }

    pub fn format_summary(&self) -> String {
        let counts: Vec<usize> = self.0.iter().map(|count| count.load(Ordering::Relaxed) as usize).collect();
        let compute_rate = |counts: &[usize]| counts.iter().sum::<usize>() * BUCKETS_PER_SECOND / counts.len();
        let rates: Vec<usize> = counts.chunks_exact(counts.len() / PRINTED_INTERVAL_COUNT).map(compute_rate).collect();
        let min_percent = 100 * rates.iter().min().unwrap_or(&0) / rates[0].max(1);
        let pause_count = compute_rate(&counts) / BUCKETS_PER_SECOND / PAUSE_DIVISOR;
        let pauses_ms = counts.split(|&count| count > pause_count).map(|pause| pause.len() * BUCKET_MS);
        format!("rates={rates:?} min_percent_of_first={min_percent} max_pause_ms={}", pauses_ms.max().unwrap_or(0))
    }
}
