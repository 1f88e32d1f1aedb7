//! The entries of one plan, and the steps of the log between their positions.
//!
//! Invariant: an entry equals the plan over its range's rows at its position. It is immutable, and losing it costs only time.
//! Invariant: the steps are consecutive, and the position of each entry and pin is one of their boundaries. So
//! [`History::select_steps`] finds an exact path from any entry to any pin.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use itertools::Itertools;
use tokio::sync::OnceCell;
use waterline_types::Lsn;

use super::delta::Delta;
use super::states::count_bytes;

/// A step is kept for this long for the statements that have waited with an older position.
const STEP_RETENTION: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct Entry {
    pub lsn: Lsn,
    /// One row for each group.
    pub batches: Arc<[RecordBatch]>,
    /// The states to add to `batches`, and when the first of them were added.
    pub corrections: Option<(RecordBatch, Instant)>,
}

impl Entry {
    pub fn new(lsn: Lsn, batches: Arc<[RecordBatch]>) -> Self {
        Self { lsn, batches, corrections: None }
    }

    pub fn get_corrections(&self) -> Option<&RecordBatch> {
        self.corrections.as_ref().map(|(batch, _)| batch)
    }

    pub fn is_same_entry(&self, other: &Self) -> bool {
        self.lsn == other.lsn && Arc::ptr_eq(&self.batches, &other.batches)
    }
}

/// The interval `(base_lsn, lsn]`.
pub struct Step {
    pub base_lsn: Lsn,
    pub lsn: Lsn,
    created_at: Instant,
    /// Computed by whoever needs it first. `None` is a gap.
    pub delta: OnceCell<Option<Delta>>,
}

fn create_step(base_lsn: Lsn, lsn: Lsn) -> Arc<Step> {
    Arc::new(Step { base_lsn, lsn, created_at: Instant::now(), delta: OnceCell::new() })
}

/// Keeps its position a boundary, and the steps above it.
#[derive(Clone)]
pub struct Pin(Arc<Lsn>);

impl Pin {
    pub fn get_lsn(&self) -> Lsn {
        *self.0
    }
}

pub struct History {
    /// By range.
    entries: Vec<Option<Entry>>,
    /// The start of the first step.
    base_lsn: Lsn,
    steps: VecDeque<Arc<Step>>,
    pins: Vec<Weak<Lsn>>,
}

impl History {
    pub fn new(range_count: usize, lsn: Lsn) -> Self {
        Self { entries: vec![None; range_count], base_lsn: lsn, steps: VecDeque::new(), pins: Vec::new() }
    }

    pub fn get_entries(&self) -> &[Option<Entry>] {
        &self.entries
    }

    /// Makes `lsn` a boundary.
    pub fn pin_position(&mut self, lsn: Lsn) -> Pin {
        let index = self.steps.partition_point(|step| step.lsn < lsn);
        match self.steps.get(index).cloned() {
            _ if lsn == self.base_lsn => {}
            _ if lsn < self.base_lsn => self.steps.push_front(create_step(lsn, self.base_lsn)),
            None => self.steps.push_back(create_step(self.steps.back().map_or(self.base_lsn, |last| last.lsn), lsn)),
            Some(step) if step.lsn > lsn => {
                self.steps[index] = create_step(lsn, step.lsn);
                self.steps.insert(index, create_step(step.base_lsn, lsn));
            }
            Some(_) => {}
        }
        self.base_lsn = self.base_lsn.min(lsn);
        let pin = Pin(Arc::new(lsn));
        self.pins.push(Arc::downgrade(&pin.0));
        pin
    }

    /// Returns the steps from the lowest of `positions` to the highest, each of which must be a boundary.
    pub fn select_steps(&self, positions: impl Iterator<Item = Lsn>) -> Vec<Arc<Step>> {
        let Some((min_lsn, max_lsn)) = positions.minmax().into_option() else { return Vec::new() };
        let steps = self.steps.range(self.steps.partition_point(|step| step.lsn <= min_lsn)..);
        let steps = steps.take_while(|step| step.base_lsn < max_lsn).cloned().collect_vec();
        let end_lsn = steps.iter().try_fold(min_lsn, |lsn, step| (step.base_lsn == lsn).then_some(step.lsn));
        assert_eq!(end_lsn, Some(max_lsn), "the steps from LSN {min_lsn} must be consecutive");
        steps
    }

    /// Stores the states of a range at the position of `pin`, unless it has a newer entry.
    pub fn insert_entry(&mut self, range_index: usize, pin: &Pin, batches: Arc<[RecordBatch]>) {
        if self.entries[range_index].as_ref().is_none_or(|entry| entry.lsn <= pin.get_lsn()) {
            self.entries[range_index] = Some(Entry::new(pin.get_lsn(), batches));
        }
    }

    /// Does nothing if `old_entry` was replaced meanwhile. The position of `new_entry` must be pinned.
    pub fn replace_entry(&mut self, range_index: usize, old_entry: &Entry, new_entry: Option<Entry>) {
        if self.entries[range_index].as_ref().is_some_and(|entry| entry.is_same_entry(old_entry)) {
            self.entries[range_index] = new_entry;
        }
    }

    /// Iterates over the positions of the entries and the pins.
    pub fn iter_positions(&self) -> impl Iterator<Item = Lsn> {
        let pinned_lsns = self.pins.iter().filter_map(Weak::upgrade).map(|lsn| *lsn);
        self.entries.iter().flatten().map(|entry| entry.lsn).chain(pinned_lsns)
    }

    /// Drops the steps below all entries and pins, except recent ones within `max_bytes`.
    pub fn drop_old_steps(&mut self, max_bytes: usize) {
        self.pins.retain(|pin| pin.strong_count() > 0);
        let min_lsn = self.iter_positions().min().unwrap_or(Lsn::MAX);
        let mut byte_count: usize = self.steps.iter().map(|step| count_step_bytes(step)).sum();
        while let Some(step) = self.steps.front().filter(|step| step.lsn <= min_lsn)
            && (step.created_at.elapsed() > STEP_RETENTION || byte_count > max_bytes)
        {
            (self.base_lsn, byte_count) = (step.lsn, byte_count.saturating_sub(count_step_bytes(step)));
            self.steps.pop_front();
        }
    }

    pub fn count_bytes(&self) -> usize {
        let entry_bytes = count_bytes(
            self.entries.iter().flatten().flat_map(|entry| entry.batches.iter().chain(entry.get_corrections())),
        );
        entry_bytes + self.steps.iter().map(|step| count_step_bytes(step)).sum::<usize>()
    }
}

fn count_step_bytes(step: &Step) -> usize {
    size_of::<Step>() + step.delta.get().and_then(Option::as_ref).map_or(0, Delta::count_bytes)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn steps_connect_any_two_pins(operations in prop::collection::vec((0..30_u64, any::<bool>()), 1..30)) {
            let (mut history, mut pins) = (History::new(1, Lsn(15)), Vec::new());
            for (lsn, is_retained) in operations {
                pins.push(history.pin_position(Lsn(lsn)));
                pins.truncate(pins.len() - usize::from(!is_retained));
                history.drop_old_steps(0);
                for (left, right) in pins.iter().map(Pin::get_lsn).tuple_combinations() {
                    let steps = history.select_steps([left, right].into_iter());
                    let length: u64 = steps.iter().map(|step| step.lsn.0 - step.base_lsn.0).sum();
                    prop_assert_eq!(length, left.0.abs_diff(right.0));
                }
            }
        }
    }
}
