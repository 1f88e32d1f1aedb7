//! The last lock-free commit that locked each row, whether it wrote the row or not.
//!
//! **Invariant.** No result is below the LSN of a recorded commit with a conflicting lock. A collision can only raise it.

use std::hint::black_box;

use waterline_protocol::marks::RowLock;
use waterline_protocol::page::LockMode;
use waterline_types::{Lsn, TableId};

use super::modes::{CLASS_COUNT, get_class, iter_conflicting_classes};

/// Tables whose ids are equal modulo this number share their positions.
const TABLE_GROUP_COUNT: usize = 256;

/// The newest lock among those that map to this entry.
#[derive(Clone, Copy, Default)]
struct Entry {
    key_hash: u32,
    /// The locks of all other keys are at least this far below `lsn`.
    collision_distance: u32,
    lsn: Lsn,
}

pub(super) struct LockHistory {
    /// By the sum of a key's hash and a mode's class. So an entry's index and `key_hash` determine the class.
    entries: Vec<Entry>,
    table_lsns: Vec<[Lsn; CLASS_COUNT]>,
}

impl LockHistory {
    pub fn new(entry_count: usize) -> Self {
        Self {
            entries: vec![Entry::default(); entry_count.max(CLASS_COUNT).next_power_of_two()],
            table_lsns: vec![Default::default(); TABLE_GROUP_COUNT],
        }
    }

    #[inline]
    fn get_entry_index(&self, key_hash: u32, class: usize) -> usize {
        (key_hash as usize + class) & (self.entries.len() - 1)
    }

    pub fn prefetch_entries(&self, locks: &[RowLock]) {
        let entries = locks.iter().map(|lock| &self.entries[self.get_entry_index(lock.key_hash, get_class(lock.mode))]);
        black_box(entries.fold(0, |bits, entry| bits ^ entry.key_hash));
    }

    /// `lsn` must not decrease.
    #[inline]
    pub fn record_lock(&mut self, RowLock { table, key_hash, mode }: RowLock, lsn: Lsn) {
        let class = get_class(mode);
        self.table_lsns[table.0 as usize % TABLE_GROUP_COUNT][class] = lsn;
        let index = self.get_entry_index(key_hash, class);
        let entry = &mut self.entries[index];
        let previous_distance = if entry.key_hash == key_hash { entry.collision_distance } else { 0 };
        let distance = lsn.0 - entry.lsn.0 + u64::from(previous_distance);
        *entry = Entry { key_hash, collision_distance: distance.try_into().unwrap_or(u32::MAX), lsn };
    }

    pub fn find_row_conflict(&self, RowLock { table, key_hash, mode }: RowLock) -> Lsn {
        let table_lsns = &self.table_lsns[table.0 as usize % TABLE_GROUP_COUNT];
        let find_lsn = |class: usize| {
            let entry = &self.entries[self.get_entry_index(key_hash, class)];
            let distance = if entry.key_hash == key_hash { 0 } else { entry.collision_distance };
            Lsn(entry.lsn.0 - u64::from(distance)).min(table_lsns[class])
        };
        let used_classes = iter_conflicting_classes(mode).filter(|&class| table_lsns[class] > Lsn::ZERO);
        used_classes.map(find_lsn).max().unwrap_or_default()
    }

    pub fn find_table_conflict(&self, table: TableId, mode: LockMode) -> Lsn {
        let table_lsns = &self.table_lsns[table.0 as usize % TABLE_GROUP_COUNT];
        iter_conflicting_classes(mode).map(|class| table_lsns[class]).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_result_covers_every_conflicting_lock_and_is_exact_without_collisions() {
        for (entry_count, is_exact) in [(8, false), (1024, true)] {
            let (mut random, mut history) = (StdRng::seed_from_u64(1), LockHistory::new(entry_count));
            let mut draw_lock = || {
                let modes = [LockMode::KeyShare, LockMode::Share, LockMode::Increment, LockMode::Update];
                let (number, mode) = (random.random_range(0..40), modes[random.random_range(0..modes.len())]);
                RowLock { table: TableId(number % 2), key_hash: number * 7, mode }
            };
            let mut locks = Vec::new();
            for lsn in (1..2000).map(Lsn) {
                let (lock, query) = (draw_lock(), draw_lock());
                history.record_lock(lock, lsn);
                locks.push((lock, lsn));
                let mut conflicts = locks.iter().rev().filter(|(lock, _)| lock.mode.conflicts_with(query.mode));
                let table_conflict = conflicts.clone().find(|(lock, _)| lock.table == query.table);
                assert_eq!(
                    history.find_table_conflict(query.table, query.mode),
                    table_conflict.map_or(Lsn::ZERO, |each| each.1)
                );
                let expected =
                    conflicts.find(|(lock, _)| lock.key_hash == query.key_hash).map_or(Lsn::ZERO, |each| each.1);
                let result = history.find_row_conflict(query);
                assert!(result == expected || !is_exact && result > expected, "{result} instead of {expected}");
            }
        }
    }
}
