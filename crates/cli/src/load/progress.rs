//! The progress bar of a load. Without a terminal it is a line every ten seconds.

use std::io::{IsTerminal, Write, stderr};
use std::time::{Duration, Instant};

use bytesize::ByteSize;

const BAR_WIDTH: usize = 30;
const LINE_INTERVAL: Duration = Duration::from_secs(10);

pub struct Progress {
    total_bytes: u64,
    /// Of the tasks that an earlier run has finished.
    skipped_bytes: u64,
    loaded_bytes: u64,
    start_time: Instant,
    last_print_time: Option<Instant>,
}

impl Progress {
    pub fn new(total_bytes: u64) -> Self {
        Self { total_bytes, skipped_bytes: 0, loaded_bytes: 0, start_time: Instant::now(), last_print_time: None }
    }

    pub fn record_task(&mut self, byte_count: u64, was_skipped: bool) {
        *if was_skipped { &mut self.skipped_bytes } else { &mut self.loaded_bytes } += byte_count;
        let is_terminal = stderr().is_terminal();
        if was_skipped || !is_terminal && self.last_print_time.is_some_and(|time| time.elapsed() < LINE_INTERVAL) {
            return;
        }
        self.last_print_time = Some(Instant::now());
        let finished_bytes = (self.skipped_bytes + self.loaded_bytes).min(self.total_bytes);
        let fraction = finished_bytes as f64 / self.total_bytes as f64;
        let bytes_per_second = self.loaded_bytes as f64 / self.start_time.elapsed().as_secs_f64();
        let line = format!(
            "[{:BAR_WIDTH$}] {:3.0}%  {} of {}, {}/s, {:.0} s left",
            "#".repeat((fraction * BAR_WIDTH as f64).round() as usize),
            fraction * 100.0,
            ByteSize(finished_bytes),
            ByteSize(self.total_bytes),
            ByteSize(bytes_per_second as u64),
            (self.total_bytes - finished_bytes) as f64 / bytes_per_second.max(1.0),
        );
        // A closed terminal must not end the load.
        let _ = if is_terminal { write!(stderr(), "\r{line}\x1b[K") } else { writeln!(stderr(), "{line}") };
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if self.last_print_time.is_some() && stderr().is_terminal() {
            let _ = writeln!(stderr());
        }
    }
}
