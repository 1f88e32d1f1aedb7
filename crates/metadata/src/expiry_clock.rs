//! The time by which leases and history expire. It ignores a forward step of the system clock until everything that
//! was stamped before the step has had its full duration.
//!
//! A process cannot tell the time for which it was down from a step, so it continues from its predecessor's samples.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use waterline_columnar::manifest::format::{decode_object, encode_object};
use waterline_types::Result;

use crate::service::Node;

/// Bounds the samples of a clock that drifts.
const TOLERANCE_MS: u64 = 100;
/// A longer delay could overflow an `Instant`.
const MAX_STEP_DELAY: Duration = Duration::from_secs(u32::MAX as u64);
const FILE_NAME: &str = "expiry-clock";
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// For each sample, the Unix time in milliseconds that it implies, and for how much longer it counts.
type SavedSamples = Vec<(u64, Duration)>;

pub struct ExpiryClock {
    start_time: Instant,
    /// The longest duration of a lease or of the retention.
    step_delay: Duration,
    /// Unix times of `start_time` in ascending order, each with the last moment at which it counts.
    samples: VecDeque<(u64, Instant)>,
}

impl ExpiryClock {
    pub fn new(start_time: Instant, step_delay: Duration, saved_samples: SavedSamples) -> Self {
        let step_delay = step_delay.min(MAX_STEP_DELAY);
        let samples = saved_samples.into_iter().map(|(unix_ms, delay)| (unix_ms, start_time + delay.min(step_delay)));
        Self { start_time, step_delay, samples: samples.collect() }
    }

    /// A node without saved samples continues from the first manifest that it loads, which was written at `unix_ms`.
    pub fn initialize_samples(&mut self, now: Instant, unix_ms: u64) {
        if self.samples.is_empty() && unix_ms > 0 {
            self.record_time(now, unix_ms);
        }
    }

    fn export_samples(&self, now: Instant) -> SavedSamples {
        let elapsed_ms = (now - self.start_time).as_millis() as u64;
        let samples = self.samples.iter();
        samples.map(|&(start_ms, end_time)| (start_ms + elapsed_ms, end_time.saturating_duration_since(now))).collect()
    }

    /// Records that the clock shows `unix_ms` at `now`, and returns that time without its recent forward steps.
    pub fn record_time(&mut self, now: Instant, unix_ms: u64) -> u64 {
        let elapsed_ms = (now - self.start_time).as_millis() as u64;
        let start_ms = unix_ms.saturating_sub(elapsed_ms);
        // The newest sample holds until this one, however long ago it was taken.
        let end_time = now + self.step_delay;
        if let Some((_, time)) = self.samples.back_mut() {
            *time = end_time;
        }
        let mut lowest_ms = start_ms;
        while let Some((earlier_ms, _)) =
            self.samples.pop_back_if(|(earlier_ms, _)| *earlier_ms + TOLERANCE_MS >= start_ms)
        {
            lowest_ms = lowest_ms.min(earlier_ms);
        }
        self.samples.push_back((lowest_ms, end_time));
        self.samples.retain(|&(_, time)| now <= time);
        self.samples[0].0 + elapsed_ms
    }
}

/// Returns no samples if the file is missing or damaged.
pub fn load_samples(directory: &Path) -> SavedSamples {
    let bytes = std::fs::read(directory.join(FILE_NAME)).unwrap_or_default();
    decode_object(&FILE_NAME.into(), &bytes).unwrap_or_default()
}

/// An outdated file only delays expiry, so it is not synced.
pub async fn save_samples(node: Arc<Node>) {
    let path = node.context.node.data_directory.join(FILE_NAME);
    loop {
        tokio::time::sleep(SAVE_INTERVAL).await;
        let samples = node.expiry_clock.lock().export_samples(Instant::now());
        if let Err(error) = replace_file(&path, &samples).await {
            tracing::debug!(%error, "cannot write {}", path.display());
        }
    }
}

async fn replace_file(path: &Path, samples: &SavedSamples) -> Result<()> {
    let temporary_path = path.with_extension("new");
    tokio::fs::write(&temporary_path, encode_object(samples, waterline_types::ClusterVersion::FIRST)?).await?;
    Ok(tokio::fs::rename(temporary_path, path).await?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forward_step_takes_effect_after_the_delay_and_backward_step_at_once() {
        let start_time = Instant::now();
        let mut clock = ExpiryClock::new(start_time, Duration::from_secs(100), Vec::new());
        let readings = [(0, 1000), (10, 1010), (20, 5020), (120, 5120), (121, 5121), (130, 130)];
        let results = readings.map(|(elapsed_seconds, unix_seconds)| {
            clock.record_time(start_time + Duration::from_secs(elapsed_seconds), unix_seconds * 1000) / 1000
        });
        assert_eq!(results, [1000, 1010, 1020, 1120, 5121, 130]);
    }

    #[test]
    fn delay_of_a_step_counts_the_uptime_of_all_processes() {
        let (start_time, mut saved_samples) = (Instant::now(), vec![(1_000_000, Duration::ZERO)]);
        let results = [5000, 5040, 5080].map(|unix_seconds| {
            let mut clock = ExpiryClock::new(start_time, Duration::from_secs(100), saved_samples.clone());
            let end_time = start_time + Duration::from_secs(40);
            let readings = [(start_time, unix_seconds), (end_time, unix_seconds + 40)];
            let results = readings.map(|(time, unix_seconds)| clock.record_time(time, unix_seconds * 1000) / 1000);
            saved_samples = clock.export_samples(end_time);
            results
        });
        assert_eq!(results, [[1000, 1040], [1040, 1080], [1080, 5120]]);
    }
}
