//! The time by which leases and history expire. It ignores a forward step of the system clock until everything that
//! was stamped before the step has had its full duration.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Bounds the samples of a clock that drifts.
const TOLERANCE_MS: u64 = 100;

pub struct ExpiryClock {
    start_time: Instant,
    /// The longest duration of a lease or of the retention.
    step_delay: Duration,
    /// Unix times of `start_time` in ascending order, each with the last moment at which the clock implied it.
    samples: VecDeque<(u64, Instant)>,
}

impl ExpiryClock {
    pub fn new(start_time: Instant, step_delay: Duration) -> Self {
        Self { start_time, step_delay, samples: VecDeque::new() }
    }

    /// Records that the clock shows `unix_ms` at `now`, and returns that time without its recent forward steps.
    pub fn record_time(&mut self, now: Instant, unix_ms: u64) -> u64 {
        let elapsed_ms = (now - self.start_time).as_millis() as u64;
        let start_ms = unix_ms.saturating_sub(elapsed_ms);
        // The newest sample holds until this one, however long ago it was taken.
        if let Some((_, time)) = self.samples.back_mut() {
            *time = now;
        }
        let mut lowest_ms = start_ms;
        while let Some((earlier_ms, _)) =
            self.samples.pop_back_if(|(earlier_ms, _)| *earlier_ms + TOLERANCE_MS >= start_ms)
        {
            lowest_ms = lowest_ms.min(earlier_ms);
        }
        self.samples.push_back((lowest_ms, now));
        self.samples.retain(|&(_, time)| now - time <= self.step_delay);
        self.samples[0].0 + elapsed_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forward_step_takes_effect_after_the_delay_and_backward_step_at_once() {
        let start_time = Instant::now();
        let mut clock = ExpiryClock::new(start_time, Duration::from_secs(100));
        let readings = [(0, 1000), (10, 1010), (20, 5020), (120, 5120), (121, 5121), (130, 130)];
        let results = readings.map(|(elapsed_seconds, unix_seconds)| {
            clock.record_time(start_time + Duration::from_secs(elapsed_seconds), unix_seconds * 1000) / 1000
        });
        assert_eq!(results, [1000, 1010, 1020, 1120, 5121, 130]);
    }
}
