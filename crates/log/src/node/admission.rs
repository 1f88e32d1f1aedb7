//! Backpressure: meters writes by the disk that has the least room for data that is not tiered yet.
//!
//! Once that disk is half full, the admitted rate is its remaining room divided by [`FILL_SECONDS`]. The rate settles
//! where it equals the rate of folding. If folding has stopped, the room runs out and writes are refused.

use waterline_types::{Error, NodeName, Record, error};

use crate::consensus::TICK_MS;

const FILL_SECONDS: u64 = 4;
/// The rate is at least this fraction of the limit per second, so that a stall ends in a refusal and not in a hang.
const MIN_RATE_DIVISOR: u64 = 100;
/// The ticks for which unused allowance accumulates.
const BURST_TICKS: i64 = 5;

#[derive(Clone, Debug)]
pub struct DiskUsage {
    pub node: NodeName,
    pub untiered_bytes: u64,
    /// Writes are refused when `untiered_bytes` reaches this.
    pub limit_bytes: u64,
}

impl DiskUsage {
    fn get_room(&self) -> u64 {
        self.limit_bytes.saturating_sub(self.untiered_bytes)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Admit,
    Delay,
    Refuse,
}

#[derive(Debug, Default)]
pub(super) struct Admission {
    /// Negative after a record that was larger than the allowance.
    allowance_bytes: i64,
    is_exhausted: bool,
    /// While writes are metered: the error for those that are refused.
    pub refusal: Option<Error>,
}

/// Only new row data is metered. In particular, the commit of admitted intents passes.
pub(super) fn is_metered(record: &Record) -> bool {
    match record {
        Record::Commit(commit) => !commit.writes.is_empty(),
        Record::Intent(_) => true,
        _ => false,
    }
}

impl Admission {
    /// Called once per tick.
    pub fn update(&mut self, disks: &[DiskUsage], describe_cause: impl FnOnce() -> String) {
        let half_full_disks = disks.iter().filter(|disk| disk.untiered_bytes >= disk.limit_bytes / 2);
        let Some(disk) = half_full_disks.min_by_key(|disk| disk.get_room()) else {
            // The room bounds even an unmetered tick, which matters for small budgets and large records.
            let room = disks.iter().map(DiskUsage::get_room).min().unwrap_or(u64::MAX);
            *self = Self { allowance_bytes: (room / 4) as i64, is_exhausted: false, refusal: None };
            return;
        };
        let bytes_per_second = (disk.get_room() / FILL_SECONDS).max(disk.limit_bytes / MIN_RATE_DIVISOR);
        let bytes_per_tick = (bytes_per_second * TICK_MS).div_ceil(1000) as i64;
        self.allowance_bytes = (self.allowance_bytes + bytes_per_tick).min(bytes_per_tick * BURST_TICKS);
        self.is_exhausted = disk.get_room() == 0;
        let cause = describe_cause();
        self.refusal = Some(error!(DiskFull, "untiered data is filling the disk budget of {}: {cause}", disk.node));
    }

    /// Refuses all writes until the next update.
    pub fn refuse_all(&mut self, refusal: Error) {
        (self.is_exhausted, self.refusal) = (true, Some(refusal));
    }

    pub fn describe_problem(&self) -> Option<String> {
        let effect = if self.is_exhausted { "refused" } else { "slowed" };
        self.refusal.as_ref().map(|refusal| format!("writes are {effect}: {refusal}"))
    }

    pub fn decide(&self) -> Decision {
        match (self.is_exhausted, self.allowance_bytes > 0) {
            (true, _) => Decision::Refuse,
            (false, true) => Decision::Admit,
            (false, false) => Decision::Delay,
        }
    }

    pub fn charge(&mut self, byte_count: usize) {
        self.allowance_bytes -= byte_count as i64;
    }
}
