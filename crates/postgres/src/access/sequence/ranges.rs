//! The ranges that the log has granted to this node for sequences with CACHE 2 or more, in shared memory.
//!
//! A range starts at the sequence's CACHE size and doubles while ranges are used up quickly, so a busy sequence rarely
//! waits for the log. One call fetches the successor of a large range before that is used up, so the other calls never wait.

use std::cell::UnsafeCell;
use std::sync::atomic::{AtomicBool, Ordering};

use waterline_types::record::{SequenceDefinition, SequenceRange, SequenceState};
use waterline_types::{Lsn, SequenceId};

/// A prime, so that OIDs with any common stride use all slots.
const SLOT_COUNT: usize = 1021;
/// A further sequence in a slot evicts the oldest range, which leaves a gap.
const ENTRIES_PER_SLOT: usize = 16;
/// A range that lasted less than this is followed by a larger one.
const TARGET_DURATION_MICROSECONDS: i64 = 250_000;
/// From this size on a range should last longer, because each new one needs a key reservation.
const BUSY_COUNT: u32 = 128;
const BUSY_TARGET_DURATION_MICROSECONDS: i64 = 3_000_000;
/// The successor of a range of at least this size is fetched when `1 / PREFETCH_DIVISOR` of its values remain.
const MIN_PREFETCHED_COUNT: u32 = 1024;
const PREFETCH_DIVISOR: u32 = 16;

#[derive(Clone, Copy, Default)]
struct Entry {
    sequence: SequenceId,
    next_value: i64,
    /// `return_value` has set `next_value` in this range.
    has_returned_value: bool,
    increment: i64,
    remaining_count: u32,
    granted_count: u32,
    /// The `remaining_count` at which a call fetches the next range. 0 once one has been told to.
    prefetch_count: u32,
    granted_at_microseconds: i64,
    grant_lsn: Lsn,
    /// The last reset of any sequence of the slot.
    reset_lsn: Lsn,
    successor: Successor,
}

/// A later range that does not continue the current one. `count` is 0 if there is none.
#[derive(Clone, Copy, Default)]
struct Successor {
    first: i64,
    count: u32,
    prefetch_count: u32,
    grant_lsn: Lsn,
}

impl Entry {
    fn promote_successor(&mut self) {
        let Successor { first, count, prefetch_count, grant_lsn } = std::mem::take(&mut self.successor);
        (self.next_value, self.has_returned_value) = (first, false);
        (self.remaining_count, self.granted_count) = (count, count);
        (self.prefetch_count, self.grant_lsn) = (prefetch_count, grant_lsn);
    }
}

/// Why a call must fetch a range before it takes a value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Refill {
    /// No value is left.
    Required,
    /// Other calls go on with the remaining values. At most one call gets this for each range.
    Early,
}

#[repr(align(64))]
struct Slot {
    is_locked: AtomicBool,
    entries: UnsafeCell<[Entry; ENTRIES_PER_SLOT]>,
}

/// All zeros is the empty cache.
pub struct RangeCache {
    slots: [Slot; SLOT_COUNT],
}

impl RangeCache {
    fn with_slot<T>(&self, sequence: SequenceId, operation: impl FnOnce(&mut [Entry]) -> T) -> T {
        let slot = &self.slots[sequence.0 as usize % SLOT_COUNT];
        while slot.is_locked.swap(true, Ordering::Acquire) {
            std::thread::yield_now();
        }
        // SAFETY: the spin lock makes the access exclusive.
        let result = operation(unsafe { &mut *slot.entries.get() });
        slot.is_locked.store(false, Ordering::Release);
        result
    }

    /// Passes the entry of `sequence` or, if it has none, the one that its range would replace.
    fn with_entry<T>(&self, sequence: SequenceId, operation: impl FnOnce(&mut Entry) -> T) -> T {
        self.with_slot(sequence, |entries| {
            let get_priority = |entry: &Entry| (entry.remaining_count > 0, entry.granted_at_microseconds);
            let index = entries.iter().position(|entry| entry.sequence == sequence);
            let index = index.or_else(|| (0..entries.len()).min_by_key(|&index| get_priority(&entries[index])));
            operation(&mut entries[index.expect("a slot has entries")])
        })
    }

    fn get_entry(&self, sequence: SequenceId) -> Option<Entry> {
        Some(self.with_entry(sequence, |entry| *entry)).filter(|entry| entry.sequence == sequence)
    }

    #[inline]
    pub fn take_value(&self, sequence: SequenceId) -> Result<i64, Refill> {
        self.with_entry(sequence, |entry| {
            if entry.remaining_count == 0 && entry.successor.count > 0 {
                entry.promote_successor();
            }
            if entry.sequence != sequence || entry.remaining_count == 0 {
                return Err(Refill::Required);
            }
            if entry.remaining_count <= entry.prefetch_count {
                entry.prefetch_count = 0;
                return Err(Refill::Early);
            }
            entry.remaining_count -= 1;
            let following_value = entry.next_value.wrapping_add(entry.increment);
            Ok(std::mem::replace(&mut entry.next_value, following_value))
        })
    }

    #[inline]
    pub fn get_grant_lsn(&self, sequence: SequenceId) -> Lsn {
        self.get_entry(sequence).unwrap_or_default().grant_lsn
    }

    /// Makes `value` the next one again, if it is the last that the node took and no reset has followed `grant_lsn`.
    pub fn return_value(&self, sequence: SequenceId, value: i64, grant_lsn: Lsn) {
        self.with_entry(sequence, |entry| {
            if entry.sequence == sequence
                && entry.reset_lsn < grant_lsn
                && entry.next_value == value.wrapping_add(entry.increment)
                && entry.granted_count < u32::MAX
            {
                (entry.next_value, entry.has_returned_value) = (value, true);
                entry.remaining_count += 1;
                entry.granted_count = entry.granted_count.max(entry.remaining_count + 1);
            }
        });
    }

    /// Returns the size of the next range, which growth does not take beyond `max_count`.
    pub fn choose_count(&self, sequence: SequenceId, min_count: u32, max_count: u32, now_microseconds: i64) -> u32 {
        let count = self.get_entry(sequence).map_or(0, |entry| {
            let target_duration = if entry.granted_count < BUSY_COUNT {
                TARGET_DURATION_MICROSECONDS
            } else {
                BUSY_TARGET_DURATION_MICROSECONDS
            };
            match (now_microseconds - entry.granted_at_microseconds) / target_duration {
                0 => entry.granted_count.saturating_mul(2),
                periods => (i64::from(entry.granted_count) / periods.max(1)) as u32,
            }
        });
        count.min(max_count).max(min_count)
    }

    /// Stores the range that the record at `lsn` granted, unless the sequence may have been reset since. The remaining
    /// values of the previous range are used first.
    pub fn store_range(
        &self,
        sequence: SequenceId,
        range: SequenceRange,
        definition: &SequenceDefinition,
        lsn: Lsn,
        now_microseconds: i64,
    ) {
        let increment = definition.increment;
        // An early refill must not be the one that exhausts the sequence or restarts its cycle. Other nodes may
        // have advanced the sequence by any amount, so a cyclic one gets none.
        let next_range_end = i128::from(range.first) + 4 * i128::from(range.count) * i128::from(increment);
        let can_prefetch = range.count >= MIN_PREFETCHED_COUNT
            && !definition.is_cyclic
            && (definition.min_value.into()..=definition.max_value.into()).contains(&next_range_end);
        self.with_entry(sequence, |entry| {
            if entry.reset_lsn >= lsn {
                return;
            }
            let previous_end = i128::from(entry.next_value) + i128::from(entry.remaining_count) * i128::from(increment);
            let prefetch_count = if can_prefetch { range.count / PREFETCH_DIVISOR } else { 0 };
            if entry.sequence != sequence {
                *entry = Entry { sequence, reset_lsn: entry.reset_lsn, ..Entry::default() };
            }
            if (1..u32::MAX - range.count).contains(&entry.remaining_count) && previous_end == range.first.into() {
                // The older values keep their `grant_lsn`, so that a reset between the two grants still discards them.
                entry.remaining_count += range.count;
                // `granted_count` exceeds `remaining_count` once a value has been used.
                entry.granted_count = entry.remaining_count + 1;
                entry.prefetch_count = prefetch_count;
            } else {
                entry.successor = Successor { first: range.first, count: range.count, prefetch_count, grant_lsn: lsn };
                if entry.remaining_count == 0 {
                    entry.promote_successor();
                }
            }
            entry.increment = increment;
            entry.granted_at_microseconds = now_microseconds;
        });
    }

    /// Discards the values that were granted before the reset at `lsn`.
    pub fn discard_range(&self, sequence: SequenceId, lsn: Lsn) {
        self.with_slot(sequence, |entries| {
            entries.iter_mut().for_each(|entry| entry.reset_lsn = entry.reset_lsn.max(lsn));
            if let Some(entry) = entries.iter_mut().find(|entry| entry.sequence == sequence && entry.grant_lsn < lsn) {
                if entry.successor.grant_lsn > lsn {
                    entry.promote_successor();
                } else {
                    *entry = Entry { reset_lsn: entry.reset_lsn, ..Entry::default() };
                }
            }
        });
    }

    /// Returns `state`, less the values at its end that this node holds and has not used.
    pub fn subtract_unused(
        &self,
        sequence: SequenceId,
        state: SequenceState,
        definition: &SequenceDefinition,
    ) -> SequenceState {
        let Some(entry) = self.get_entry(sequence).filter(|entry| entry.remaining_count > 0) else { return state };
        let last_used_value = entry.next_value.wrapping_sub(entry.increment);
        let range_end = last_used_value.wrapping_add(entry.increment.wrapping_mul(entry.remaining_count.into()));
        if state.is_called && state.last_value == range_end && entry.remaining_count < entry.granted_count {
            // `return_value` can undo the first call.
            let is_called = !(entry.has_returned_value && entry.next_value == definition.start)
                && (definition.min_value..=definition.max_value).contains(&last_used_value);
            SequenceState { last_value: if is_called { last_used_value } else { entry.next_value }, is_called }
        } else {
            state
        }
    }
}
