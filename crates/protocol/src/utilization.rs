//! Detects that the threads of a runtime limit a node's rate.

use std::time::{Duration, Instant};

use tokio::runtime::{Handle, RuntimeMetrics};

const WINDOW: Duration = Duration::from_secs(2);
const SATURATION_PERCENT: u32 = 85;

pub struct UtilizationMeter {
    thread_description: &'static str,
    metrics: RuntimeMetrics,
    window_start: Instant,
    busy_time_at_start: Duration,
    /// Of the last complete window.
    busy_percent: u32,
}

fn get_mean_busy_time(metrics: &RuntimeMetrics) -> Duration {
    let busy_times = (0..metrics.num_workers()).map(|index| metrics.worker_total_busy_duration(index));
    busy_times.sum::<Duration>() / metrics.num_workers() as u32
}

impl UtilizationMeter {
    pub fn new(thread_description: &'static str, runtime: &Handle) -> Self {
        let metrics = runtime.metrics();
        let busy_time_at_start = get_mean_busy_time(&metrics);
        Self { thread_description, metrics, window_start: Instant::now(), busy_time_at_start, busy_percent: 0 }
    }

    pub fn describe_saturation(&mut self) -> Option<String> {
        let elapsed = self.window_start.elapsed();
        if elapsed >= WINDOW {
            let busy_time = get_mean_busy_time(&self.metrics);
            self.busy_percent = (100.0 * (busy_time - self.busy_time_at_start).div_duration_f64(elapsed)) as u32;
            self.busy_time_at_start = busy_time;
            self.window_start += elapsed;
        }
        (self.busy_percent >= SATURATION_PERCENT)
            .then(|| format!("the utilization of its {} is {}%", self.thread_description, self.busy_percent.min(100)))
    }
}
