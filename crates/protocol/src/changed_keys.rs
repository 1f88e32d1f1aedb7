//! The recent changes to rows. The log leader validates cached reads against them, and sends them to compute nodes to
//! keep their row caches exact.

use std::collections::{BTreeMap, VecDeque};
use std::hint::{black_box, select_unpredictable};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waterline_types::key::hash_table_key;
use waterline_types::validation_set::CachedRead;
use waterline_types::{ColumnMask, CommitSummary, Lsn, Replaced, TableId, WriteBatch, varint};

/// The chains' heads fit in a core's cache, and most look-ups read nothing else.
const MIN_CHAIN_COUNT: usize = 1 << 14;
/// A larger history has more chains, since more commits are in flight at the rates that need it.
const ENTRIES_PER_CHAIN: usize = 8;
/// Bounds a look-up of a hot key from an old position.
const MAX_VISITED_ITEMS: usize = 4096;
/// An entry that is further back is unlikely to be in the core's cache.
const MAX_SKIP_DISTANCE: u32 = 1024;
/// Tables whose ids are equal modulo this number form a group.
pub const TABLE_GROUP_COUNT: usize = u64::BITS as usize;

/// For a few seconds the leader streams each committed position, with what changed since the previous one or `after`,
/// or `None` if it no longer knows. Every reply but the first waits for the next other reply on the connection.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FollowChanges {
    pub after: Lsn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangedItem {
    /// The [`hash_table_key`] of a replaced or deleted row. Inserts are not listed.
    Key(u32, ColumnMask),
    /// A table that a large transaction wrote to.
    Table(TableId),
    /// One bit for each group of tables that may have had any write, since the previous position and through this one.
    TableGroups(u64),
}

/// The fields of [`ChangedItem::Key`].
pub type ChangedKey = (u32, ColumnMask);

/// `changed_columns` is that of the commit's validation set.
pub fn iter_changed_keys(writes: &WriteBatch, changed_columns: &[ColumnMask]) -> impl Iterator<Item = ChangedKey> {
    writes.iter().filter(|write| write.replaced != Replaced::Nothing).enumerate().map(|(index, write)| {
        let columns = changed_columns.get(index).filter(|&&columns| columns != ColumnMask::EMPTY);
        (hash_table_key(write.table, write.key), columns.copied().unwrap_or(ColumnMask::ALL))
    })
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChangedKeys {
    /// Per item: a varint of the LSN's increase, the hash or the table in four bytes, and a varint of the changed
    /// columns, which is 0 for a table.
    items: Bytes,
    table_groups: u64,
    through_lsn: Lsn,
}

pub fn get_table_group(table: TableId) -> usize {
    table.0 as usize % TABLE_GROUP_COUNT
}

impl ChangedKeys {
    pub fn iter(&self) -> impl Iterator<Item = (Lsn, ChangedItem)> + Clone {
        let (mut rest, mut lsn) = (&self.items[..], 0u64);
        let items = std::iter::from_fn(move || {
            lsn = lsn.saturating_add(varint::read_u64(&mut rest)?);
            let value = u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?);
            let item = match varint::read_u64(&mut rest)? as u32 {
                0 => ChangedItem::Table(TableId(value)),
                bits => ChangedItem::Key(value, ColumnMask(bits)),
            };
            Some((Lsn(lsn), item))
        });
        items.chain((self.table_groups != 0).then_some((self.through_lsn, ChangedItem::TableGroups(self.table_groups))))
    }
}

struct Entry {
    lsn: Lsn,
    /// A key's hash or, if `columns` is empty, a table.
    value: u32,
    columns: ColumnMask,
    /// How many entries back the previous one of the same chain is, or 0.
    chain_distance: u32,
}

pub struct RecentChanges {
    capacity: usize,
    /// Every change above this position is in `entries`.
    base_lsn: Lsn,
    entries: VecDeque<Entry>,
    /// Entries are numbered from 1. This is the number of the last.
    last_number: u64,
    /// By key hash, the number and the LSN of the newest entry.
    chain_heads: Vec<(u64, Lsn)>,
    /// The newest [`ChangedItem::Table`] of each table in `entries`.
    table_lsns: BTreeMap<TableId, Lsn>,
    /// No table of a group was written above its position.
    group_lsns: [Lsn; TABLE_GROUP_COUNT],
}

impl RecentChanges {
    /// Keeps up to `capacity` of the changes above `base_lsn`.
    pub fn new(base_lsn: Lsn, capacity: usize) -> Self {
        let chain_count = (capacity / ENTRIES_PER_CHAIN).max(MIN_CHAIN_COUNT).min(capacity).next_power_of_two();
        let (entries, chain_heads) = (VecDeque::new(), vec![(0, Lsn::ZERO); chain_count]);
        let (table_lsns, group_lsns) = (BTreeMap::new(), [base_lsn; TABLE_GROUP_COUNT]);
        Self { capacity, base_lsn, entries, last_number: 0, chain_heads, table_lsns, group_lsns }
    }

    /// `changed_keys` is the result of [`iter_changed_keys`].
    pub fn push_commit(
        &mut self,
        lsn: Lsn,
        commit: &CommitSummary<'_>,
        changed_keys: impl Iterator<Item = ChangedKey>,
    ) {
        commit.tables.iter().for_each(|&table| self.record_table_write(table, lsn));
        if commit.head.intent_count > 0 {
            commit.tables.iter().for_each(|&table| self.push_item(lsn, ChangedItem::Table(table)));
        }
        changed_keys.for_each(|(hash, columns)| self.push_item(lsn, ChangedItem::Key(hash, columns)));
    }

    pub fn record_table_write(&mut self, table: TableId, lsn: Lsn) {
        let group_lsn = &mut self.group_lsns[get_table_group(table)];
        *group_lsn = lsn.max(*group_lsn);
    }

    /// `lsn` must not decrease.
    pub fn push_item(&mut self, lsn: Lsn, item: ChangedItem) {
        let (value, columns) = match item {
            ChangedItem::Key(hash, columns) => (hash, columns),
            ChangedItem::Table(table) => (table.0, ColumnMask::EMPTY),
            ChangedItem::TableGroups(bits) => {
                let groups = self.group_lsns.iter_mut().enumerate().filter(|(group, _)| bits >> group & 1 != 0);
                return groups.for_each(|(_, group_lsn)| *group_lsn = lsn);
            }
        };
        if self.entries.len() == self.capacity
            && let Some(oldest) = self.entries.pop_front()
        {
            self.base_lsn = oldest.lsn;
            if oldest.columns == ColumnMask::EMPTY {
                self.table_lsns.retain(|_, table_lsn| *table_lsn > oldest.lsn);
            }
        }
        self.last_number += 1;
        let chain_distance = if columns == ColumnMask::EMPTY {
            self.table_lsns.insert(TableId(value), lsn);
            0
        } else {
            let chain_index = self.get_chain_index(value);
            let (previous_number, _) = std::mem::replace(&mut self.chain_heads[chain_index], (self.last_number, lsn));
            let distance = u32::try_from(self.last_number - previous_number).unwrap_or(0);
            // Skipping an equal change keeps the chain of a hot key short.
            let previous = (1..MAX_SKIP_DISTANCE).contains(&distance).then(|| self.get_entry(u64::from(distance) - 1));
            match previous.flatten().filter(|previous| (previous.value, previous.columns) == (value, columns)) {
                Some(Entry { chain_distance: 0, .. }) => 0,
                Some(previous) => distance.checked_add(previous.chain_distance).unwrap_or(0),
                None => distance,
            }
        };
        self.entries.push_back(Entry { lsn, value, columns, chain_distance });
    }

    /// Returns a position above which `table` has had no write, inserts included.
    pub fn get_last_write_lsn(&self, table: TableId) -> Lsn {
        self.group_lsns[get_table_group(table)]
    }

    fn get_chain_index(&self, hash: u32) -> usize {
        hash as usize & (self.chain_heads.len() - 1)
    }

    /// Brings the start of each key's chain above its position into the CPU's cache. Unlike those of the look-ups that follow,
    /// these loads do not depend on each other, so their misses overlap.
    pub fn prefetch_chains(&self, keys: impl Iterator<Item = (u32, Lsn)> + Clone) {
        let heads = keys.map(|(hash, after)| (self.chain_heads[self.get_chain_index(hash)], after));
        black_box(heads.clone().fold(0, |bits, ((number, _), _)| bits ^ number));
        let ages = heads.map(|((number, lsn), after)| select_unpredictable(lsn > after, self.last_number - number, 0));
        black_box(ages.fold(0, |bits, age| bits ^ self.get_entry(age).map_or(0, |entry| entry.value)));
    }

    /// Returns at least the columns of the row that changed above `after`.
    pub fn get_changed_columns(&self, table: TableId, key_hash: u32, after: Lsn) -> ColumnMask {
        if after < self.base_lsn || self.table_lsns.get(&table).is_some_and(|&lsn| lsn > after) {
            return ColumnMask::ALL;
        }
        let mut chain = self.iter_chain(key_hash, after);
        let mut changed_columns = ColumnMask::EMPTY;
        for entry in chain.by_ref().take(MAX_VISITED_ITEMS).filter(|entry| entry.value == key_hash) {
            changed_columns |= entry.columns;
        }
        if chain.next().is_some() { ColumnMask::ALL } else { changed_columns }
    }

    /// `age` is 0 for the newest entry.
    fn get_entry(&self, age: u64) -> Option<&Entry> {
        self.entries.len().checked_sub(age as usize + 1).map(|index| &self.entries[index])
    }

    /// Iterates over the entries above `after` in the chain of `key_hash`, newest first.
    fn iter_chain(&self, key_hash: u32, after: Lsn) -> impl Iterator<Item = &Entry> {
        let (head_number, head_lsn) = self.chain_heads[self.get_chain_index(key_hash)];
        let mut next_age = (head_lsn > after).then(|| self.last_number - head_number);
        std::iter::from_fn(move || {
            let age = next_age.take()?;
            let entry = self.get_entry(age).filter(|entry| entry.lsn > after)?;
            next_age = (entry.chain_distance > 0).then(|| age + u64::from(entry.chain_distance));
            Some(entry)
        })
    }

    pub fn is_unchanged(&self, read: &CachedRead) -> bool {
        !self.get_changed_columns(read.table, read.key_hash, read.valid_lsn).intersects(read.columns)
    }

    /// Returns the changes in `(after, through]`, or `None` if some may be missing.
    pub fn get_changes(&self, after: Lsn, through: Lsn) -> Option<ChangedKeys> {
        if after < through && after < self.base_lsn {
            return None;
        }
        let first_index = self.entries.partition_point(|entry| entry.lsn <= after);
        let (mut bytes, mut previous_lsn) = (Vec::new(), Lsn::ZERO);
        for entry in self.entries.range(first_index..).take_while(|entry| entry.lsn <= through) {
            varint::write_u64(&mut bytes, entry.lsn.0 - previous_lsn.0);
            bytes.extend(entry.value.to_le_bytes());
            varint::write_u64(&mut bytes, entry.columns.0.into());
            previous_lsn = entry.lsn;
        }
        let table_groups = self.group_lsns.iter().rfold(0, |bits, &lsn| bits << 1 | u64::from(lsn > after));
        Some(ChangedKeys { items: bytes.into(), table_groups, through_lsn: through })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use waterline_types::{Commit, Write};

    use super::*;

    const TABLE: TableId = TableId(100);

    #[test]
    fn changes_are_complete_or_refused() {
        let writes =
            [Write::new(TABLE, b"a", Replaced::Nothing, None), Write::new(TABLE, b"b", Replaced::Unknown, None)];
        let small_commit = Commit { writes: writes.into_iter().collect(), ..Commit::default() };
        let large_commit = Commit { intent_count: 2, tables: [TABLE][..].into(), ..Commit::default() };
        let mut recent = RecentChanges::new(Lsn::ZERO, 3);
        let mut push_commit = |lsn, commit: &Commit, columns: &[ColumnMask]| {
            recent.push_commit(Lsn(lsn), &commit.get_summary(), iter_changed_keys(&commit.writes, columns));
        };
        push_commit(6, &small_commit, &[]);
        push_commit(7, &small_commit, &[]);
        push_commit(8, &large_commit, &[]);
        push_commit(9, &small_commit, &[ColumnMask(5)]);
        let list_changes =
            |after, through| Some(recent.get_changes(Lsn(after), Lsn(through))?.iter().collect::<Vec<_>>());
        let hash = hash_table_key(TABLE, b"b");
        let groups = (Lsn(8), ChangedItem::TableGroups(1 << get_table_group(TABLE)));
        let expected =
            vec![(Lsn(7), ChangedItem::Key(hash, ColumnMask::ALL)), (Lsn(8), ChangedItem::Table(TABLE)), groups];
        assert_eq!(list_changes(6, 8), Some(expected));
        assert_eq!(list_changes(8, 9), Some(vec![(Lsn(9), ChangedItem::Key(hash, ColumnMask(5)))]));
        assert_eq!(list_changes(5, 9), None);
        assert_eq!(recent.get_changed_columns(TABLE, 1, Lsn(7)), ColumnMask::ALL);
        assert_eq!(recent.get_changed_columns(TABLE, hash, Lsn(8)), ColumnMask(5));
    }

    #[test]
    fn changed_columns_are_exact_within_the_capacity() {
        const CAPACITY: usize = 64;
        let (mut random, mut recent) = (StdRng::seed_from_u64(1), RecentChanges::new(Lsn::ZERO, CAPACITY));
        let mut history = Vec::new();
        for lsn in 1..5000 {
            // Four hashes share each chain that is used.
            let mut draw_hash = || random.random_range(0..16) * 16;
            let (changed_hash, read_hash) = (draw_hash(), draw_hash());
            let columns = ColumnMask(1 << random.random_range(0..32));
            history.push((changed_hash, columns));
            recent.push_item(Lsn(lsn), ChangedItem::Key(changed_hash, columns));
            let later_changes = &history[random.random_range(history.len().saturating_sub(80)..=history.len())..];
            let mut expected = if later_changes.len() > CAPACITY { ColumnMask::ALL } else { ColumnMask::EMPTY };
            later_changes.iter().filter(|(hash, _)| *hash == read_hash).for_each(|(_, columns)| expected |= *columns);
            let after = Lsn(lsn - later_changes.len() as u64);
            assert_eq!(recent.get_changed_columns(TABLE, read_hash, after), expected);
        }
    }
}
