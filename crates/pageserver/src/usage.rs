//! Recent use of each table, which decides what is kept local.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use waterline_types::TableId;

/// One request in this many is counted, which keeps the lock off the read path.
const SAMPLING_PERIOD: u32 = 64;
/// Counts cover between one and two of these intervals.
const COUNT_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default)]
pub struct TableUsage {
    /// An estimate of the point reads.
    pub read_count: u64,
    /// The rows that were found in the column files, and the scans that a resident copy would have made cheaper.
    pub cold_read_count: u64,
}

struct Intervals {
    start: Instant,
    current: BTreeMap<TableId, TableUsage>,
    previous: BTreeMap<TableId, TableUsage>,
}

pub struct UsageTracker(Mutex<Intervals>);

impl UsageTracker {
    pub fn new() -> Self {
        Self(Mutex::new(Intervals { start: Instant::now(), current: BTreeMap::new(), previous: BTreeMap::new() }))
    }

    pub fn sample_reads(&self, tables: impl Iterator<Item = TableId>) {
        if rand::random_ratio(1, SAMPLING_PERIOD) {
            let current = &mut self.0.lock().current;
            tables.for_each(|table| current.entry(table).or_default().read_count += u64::from(SAMPLING_PERIOD));
        }
    }

    pub fn record_cold_reads(&self, table: TableId, read_count: usize) {
        self.0.lock().current.entry(table).or_default().cold_read_count += read_count as u64;
    }

    /// Must be called at least once in each interval.
    pub fn get_recent_usage(&self) -> BTreeMap<TableId, TableUsage> {
        let mut intervals = self.0.lock();
        if intervals.start.elapsed() >= COUNT_INTERVAL {
            (intervals.previous, intervals.start) = (std::mem::take(&mut intervals.current), Instant::now());
        }
        let mut tables = intervals.previous.clone();
        for (&table, usage) in &intervals.current {
            let total = tables.entry(table).or_default();
            total.read_count += usage.read_count;
            total.cold_read_count += usage.cold_read_count;
        }
        tables
    }

    pub fn clear_usage(&self) {
        let mut intervals = self.0.lock();
        intervals.current.clear();
        intervals.previous.clear();
    }
}
