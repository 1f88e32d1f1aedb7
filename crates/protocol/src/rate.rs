//! The recent rate of events, by which senders decide whether waiting for a batch pays.

use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_millis(10);

/// Reports the rate in the last complete window, so a single burst does not count until it lasts.
#[derive(Debug)]
pub struct RateMeter {
    window_start: Instant,
    event_count: u64,
    events_per_second: u64,
}

impl RateMeter {
    pub fn new(now: Instant) -> Self {
        Self { window_start: now, event_count: 0, events_per_second: 0 }
    }

    /// Returns the events per second.
    pub fn add_events(&mut self, event_count: u64, now: Instant) -> u64 {
        let elapsed = now.saturating_duration_since(self.window_start);
        if elapsed >= WINDOW {
            self.events_per_second = (self.event_count as f64 / elapsed.as_secs_f64()) as u64;
            (self.window_start, self.event_count) = (now, 0);
        }
        self.event_count += event_count;
        self.events_per_second
    }
}
