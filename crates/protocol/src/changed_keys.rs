//! The invalidations that keep the row caches of compute nodes exact. They travel with read positions.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waterline_types::key::hash_table_key;
use waterline_types::{Lsn, Record, Replaced, TableId, varint};

/// About five seconds of a burst. A client that is further behind empties its cache.
const MAX_RECENT_CHANGES: usize = 1 << 20;

/// A read index that also returns what changed in `(after, position]`, or `None` if the leader no longer knows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetReadPositionWithChanges {
    pub after: Lsn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangedItem {
    /// The [`hash_table_key`] of a replaced or deleted row. Inserts are not listed.
    Key(u32),
    /// A table that a large transaction wrote to.
    Table(TableId),
}

/// Per item: a varint of the LSN's increase and the item's kind, then four bytes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChangedKeys(Bytes);

impl ChangedKeys {
    pub fn iter(&self) -> impl Iterator<Item = (Lsn, ChangedItem)> {
        let (mut rest, mut lsn) = (&self.0[..], 0u64);
        std::iter::from_fn(move || {
            let tagged_increase = varint::read_u64(&mut rest)?;
            let value = u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?);
            lsn = lsn.saturating_add(tagged_increase >> 1);
            let item =
                if tagged_increase & 1 == 0 { ChangedItem::Key(value) } else { ChangedItem::Table(TableId(value)) };
            Some((Lsn(lsn), item))
        })
    }
}

/// The changes of the most recent committed records.
#[derive(Debug, Default)]
pub struct RecentChanges {
    /// Every change in `(base_lsn, last_lsn]` is in `items`.
    base_lsn: Lsn,
    last_lsn: Lsn,
    items: VecDeque<(Lsn, ChangedItem)>,
}

impl RecentChanges {
    /// Adds the committed record at `lsn`. A gap before it discards the earlier changes.
    pub fn push_record(&mut self, lsn: Lsn, record: &Record) {
        if lsn != self.last_lsn.next() {
            self.items.clear();
            self.base_lsn = Lsn(lsn.0 - 1);
        }
        self.last_lsn = lsn;
        let Record::Commit(commit) = record else { return };
        if commit.intent_count > 0 {
            self.items.extend(commit.tables.iter().map(|&table| (lsn, ChangedItem::Table(table))));
        }
        let replacing_writes = commit.writes.iter().filter(|write| write.replaced != Replaced::Nothing);
        self.items
            .extend(replacing_writes.map(|write| (lsn, ChangedItem::Key(hash_table_key(write.table, write.key)))));
        while let Some((oldest_lsn, _)) = self.items.front().filter(|_| self.items.len() > MAX_RECENT_CHANGES) {
            self.base_lsn = *oldest_lsn;
            self.items.pop_front();
        }
    }

    /// Returns the changes in `(after, through]`, or `None` if some may be missing.
    pub fn get_changes(&self, after: Lsn, through: Lsn) -> Option<ChangedKeys> {
        if after < through && (after < self.base_lsn || through > self.last_lsn) {
            return None;
        }
        let first_index = self.items.partition_point(|&(lsn, _)| lsn <= after);
        let (mut bytes, mut previous_lsn) = (Vec::new(), Lsn::ZERO);
        for &(lsn, item) in self.items.range(first_index..).take_while(|&&(lsn, _)| lsn <= through) {
            let (kind, value) = match item {
                ChangedItem::Key(hash) => (0, hash),
                ChangedItem::Table(table) => (1, table.0),
            };
            varint::write_u64(&mut bytes, (lsn.0 - previous_lsn.0) << 1 | kind);
            bytes.extend(value.to_le_bytes());
            previous_lsn = lsn;
        }
        Some(ChangedKeys(bytes.into()))
    }
}

#[cfg(test)]
mod tests {
    use waterline_types::{Commit, Write};

    use super::*;

    #[test]
    fn changes_are_complete_or_refused() {
        let table = TableId(100);
        let writes =
            [Write::new(table, b"a", Replaced::Nothing, None), Write::new(table, b"b", Replaced::Unknown, None)];
        let small_commit = Record::Commit(Commit { writes: writes.into_iter().collect(), ..Commit::default() });
        let large_commit = Record::Commit(Commit { intent_count: 2, tables: [table][..].into(), ..Commit::default() });
        let mut recent = RecentChanges::default();
        for (lsn, record) in [(1, &small_commit), (7, &small_commit), (8, &large_commit), (9, &small_commit)] {
            recent.push_record(Lsn(lsn), record);
        }
        let list_changes =
            |after, through| Some(recent.get_changes(Lsn(after), Lsn(through))?.iter().collect::<Vec<_>>());
        let key = ChangedItem::Key(hash_table_key(table, b"b"));
        assert_eq!(list_changes(6, 8), Some(vec![(Lsn(7), key), (Lsn(8), ChangedItem::Table(table))]));
        assert_eq!(list_changes(8, 9), Some(vec![(Lsn(9), key)]));
        assert_eq!(list_changes(5, 9), None);
        assert_eq!(list_changes(6, 10), None);
    }
}
