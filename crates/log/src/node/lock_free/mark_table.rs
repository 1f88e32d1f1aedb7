//! The marks of open transactions.
//!
//! **Invariant.** `row_counts` and `table_holders` are exactly those of the marks in `slots`, and a slot's sequence never
//! decreases. So a late message cannot revive a transaction.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use foldhash::fast::FixedState;
use waterline_protocol::marks::{Marks, RowLock};
use waterline_protocol::page::LockMode;
use waterline_types::{SessionId, TableId, TransactionId};

use super::modes::{CLASS_COUNT, are_conflicting, get_class, iter_conflicting_classes};

type SlotId = (SessionId, u32);

/// The last transaction of a slot, unless the control state has its outcome.
struct SlotMarks {
    sequence: u64,
    is_released: bool,
    marks: Marks,
}

#[derive(Default)]
pub(super) struct MarkTable {
    slots: HashMap<SlotId, SlotMarks, FixedState>,
    /// By key hash and class.
    row_counts: HashMap<u32, [u32; CLASS_COUNT], FixedState>,
    /// The slots for which [`Marks::has_table_marks`] holds.
    table_holders: Vec<SlotId>,
}

fn get_slot_id(transaction: TransactionId) -> SlotId {
    (transaction.session, transaction.slot)
}

impl MarkTable {
    /// Returns whether `transaction` was released, or its slot has a later one.
    pub fn has_ended(&self, transaction: TransactionId) -> bool {
        let slot = self.slots.get(&get_slot_id(transaction));
        slot.is_some_and(|slot| (slot.sequence, slot.is_released) > (transaction.sequence, false))
    }

    /// The earlier transactions of the slot must have been removed, and `transaction` must not have ended.
    pub fn add_marks(&mut self, transaction: TransactionId, marks: &Marks) {
        let create_slot = || SlotMarks { sequence: transaction.sequence, is_released: false, marks: Marks::default() };
        let stored = &mut self.slots.entry(get_slot_id(transaction)).or_insert_with(create_slot).marks;
        let (old_row_count, had_table_marks) = (stored.rows.len(), stored.has_table_marks());
        stored.add_marks(marks);
        for row in &stored.rows[old_row_count..] {
            self.row_counts.entry(row.key_hash).or_default()[get_class(row.mode)] += 1;
        }
        if stored.has_table_marks() && !had_table_marks {
            self.table_holders.push(get_slot_id(transaction));
        }
    }

    /// Removes and returns the marks of `transaction`, or of an earlier one of its slot.
    #[inline]
    pub fn remove_marks(&mut self, transaction: TransactionId) -> Option<Marks> {
        let slot_id = get_slot_id(transaction);
        self.slots.get(&slot_id).filter(|slot| slot.sequence <= transaction.sequence)?;
        let marks = self.slots.remove(&slot_id)?.marks;
        for row in &marks.rows {
            let Entry::Occupied(mut counts) = self.row_counts.entry(row.key_hash) else {
                unreachable!("a mark is counted")
            };
            counts.get_mut()[get_class(row.mode)] -= 1;
            if *counts.get() == [0; CLASS_COUNT] {
                counts.remove();
            }
        }
        if marks.has_table_marks() {
            self.table_holders.retain(|holder| *holder != slot_id);
        }
        Some(marks)
    }

    /// Must follow [`Self::remove_marks`].
    pub fn record_release(&mut self, transaction: TransactionId) {
        let released = SlotMarks { sequence: transaction.sequence, is_released: true, marks: Marks::default() };
        self.slots.entry(get_slot_id(transaction)).or_insert(released);
    }

    pub fn list_transactions(&self, session: SessionId) -> Vec<TransactionId> {
        let slots = self.slots.iter().filter(|((other, _), _)| *other == session);
        slots.map(|(&(_, slot), marks)| TransactionId { session, slot, sequence: marks.sequence }).collect()
    }

    pub fn get_marked_row_count(&self) -> usize {
        self.row_counts.len()
    }

    /// Returns whether another transaction has a conflicting mark on the row itself. A transaction's earlier one counts.
    #[inline]
    pub fn has_row_conflict(&self, transaction: TransactionId, lock: RowLock) -> bool {
        let Some(counts) = self.row_counts.get(&lock.key_hash) else { return false };
        let conflict_count: u32 = iter_conflicting_classes(lock.mode).map(|class| counts[class]).sum();
        let count_own_marks = || {
            let slot = self.slots.get(&get_slot_id(transaction)).filter(|slot| slot.sequence == transaction.sequence);
            let rows = slot.into_iter().flat_map(|slot| &slot.marks.rows);
            rows.filter(|row| row.key_hash == lock.key_hash && are_conflicting(lock.mode, row.mode)).count()
        };
        conflict_count > 0 && conflict_count as usize > count_own_marks()
    }

    /// Likewise for the marks of tables and of escalated rows.
    #[inline]
    pub fn has_table_conflict(&self, transaction: TransactionId, lock: RowLock) -> bool {
        let has_conflict = |tables: &[(TableId, LockMode)]| {
            tables.iter().any(|&(table, mode)| table == lock.table && are_conflicting(lock.mode, mode))
        };
        self.table_holders.iter().any(|holder| {
            let SlotMarks { sequence, marks, .. } = &self.slots[holder];
            (*holder, *sequence) != (get_slot_id(transaction), transaction.sequence)
                && (has_conflict(&marks.tables)
                    || has_conflict(&marks.escalated_tables) && marks.escalated_keys.contains_hash(lock.key_hash))
        })
    }
}

#[cfg(test)]
mod tests {
    use waterline_protocol::marks::MAX_ROW_MARK_COUNT;

    use super::*;

    const LOCK: RowLock = RowLock { table: TableId(100), key_hash: 7, mode: LockMode::Update };

    fn build_id(slot: u32, sequence: u64) -> TransactionId {
        TransactionId { session: SessionId(1), slot, sequence }
    }

    #[test]
    fn marks_of_each_form_block_only_other_transactions_until_their_removal() {
        let filler_rows = (1000..).take(MAX_ROW_MARK_COUNT).map(|key_hash| RowLock { key_hash, ..LOCK });
        for (marks, blocks_other_rows) in [
            (Marks { rows: [LOCK; 2].into(), ..Marks::default() }, false),
            (Marks { rows: filler_rows.chain([LOCK]).collect(), ..Marks::default() }, false),
            (Marks { tables: vec![(LOCK.table, LOCK.mode)], ..Marks::default() }, true),
        ] {
            let mut table = MarkTable::default();
            let has_conflict =
                |table: &MarkTable, id, lock| table.has_row_conflict(id, lock) || table.has_table_conflict(id, lock);
            table.add_marks(build_id(0, 5), &marks);
            assert!(!has_conflict(&table, build_id(0, 5), LOCK));
            assert!(has_conflict(&table, build_id(0, 6), LOCK) && has_conflict(&table, build_id(1, 5), LOCK));
            assert_eq!(has_conflict(&table, build_id(1, 5), RowLock { key_hash: 8, ..LOCK }), blocks_other_rows);
            assert!(!has_conflict(&table, build_id(1, 5), RowLock { table: TableId(101), key_hash: 8, ..LOCK }));
            assert!(table.remove_marks(build_id(0, 4)).is_none() && table.remove_marks(build_id(0, 5)).is_some());
            assert!(table.row_counts.is_empty() && table.table_holders.is_empty());
        }
    }

    #[test]
    fn a_release_ends_its_transaction_and_the_earlier_ones_of_its_slot() {
        let mut table = MarkTable::default();
        for sequence in [5, 3] {
            table.remove_marks(build_id(0, sequence));
            table.record_release(build_id(0, sequence));
        }
        assert_eq!([4, 5, 6].map(|sequence| table.has_ended(build_id(0, sequence))), [true, true, false]);
    }
}
