//! Moves an index from one position of its table to a later one, in one transaction. Nothing else writes the index, so it
//! takes no lock.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use waterline_ipc::block_on;
use waterline_transaction::{ChangeSource, RowRef, Snapshot};
use waterline_types::{Direction, ErrorKind, KeyRange, Lsn, Replaced, Result, error};

use super::Build;
use super::tasks::COMMAND;
use crate::access::index::reverse_entries::build_reverse_key;
use crate::access::index::violation;
use crate::pg::ffi::Datums;
use crate::transaction::catalog::store::Storage;

/// Bounds the rows in memory.
const ROWS_PER_READ: usize = 8192;

struct Entry {
    row: Bytes,
    is_unique: bool,
}

impl Build {
    /// Returns the number of changed rows. If the page servers have evicted changes, it reaches only the watermark.
    pub(super) unsafe fn run_round(&mut self, storage: &mut Storage) -> Result<usize> {
        let lsn = block_on(storage.fetch_read_position())?.lsn;
        match self.apply_changes(storage, lsn, ChangeSource::PageServers) {
            Err(error) if error.kind == ErrorKind::BelowHorizon => {
                block_on(storage.rollback())?;
                let watermark = block_on(storage.wait_for_fold(self.source.lsn.next()))?;
                self.apply_changes(storage, watermark, ChangeSource::ColumnFiles)
            }
            result => result,
        }
    }

    unsafe fn apply_changes(&mut self, storage: &mut Storage, lsn: Lsn, source: ChangeSource) -> Result<usize> {
        if lsn <= self.source.lsn {
            return Ok(0);
        }
        let (mut range, mut row_count, mut conflicts) = (KeyRange::ALL, 0, Vec::new());
        loop {
            let keys = block_on(storage.list_changed_keys(
                (self.source.table, range.clone()),
                (self.source.lsn, lsn),
                source,
            ))?;
            let Some(last_key) = keys.last() else { break };
            range.advance_past(last_key, Direction::Forward);
            row_count += keys.len();
            for keys in keys.chunks(ROWS_PER_READ) {
                let unique_entries = self.replace_entries(storage, keys, lsn)?;
                conflicts.extend(self.insert_unique_entries(storage, &unique_entries)?);
                pgrx::check_for_interrupts!();
            }
        }
        // A row may have taken its value from a later one, whose entry was not deleted yet.
        for entries in conflicts.chunks(ROWS_PER_READ) {
            if let Some((key, row)) = self.insert_unique_entries(storage, entries)?.pop() {
                self.raise_duplicate(storage, self.layout.get_row_key(&key, &row), lsn)?;
            }
        }
        self.advance_index(storage, lsn).map(|()| row_count)
    }

    /// Changes the entries of the rows `keys` to those of their versions at `lsn`. Returns the unique ones unwritten.
    unsafe fn replace_entries(&self, storage: &mut Storage, keys: &[Bytes], lsn: Lsn) -> Result<Vec<(Bytes, Bytes)>> {
        let (id, mut unique_entries) = (self.layout.id, Vec::new());
        let (old_keys, new_entries) = (self.list_old_keys(storage, keys)?, self.compute_entries(storage, keys, lsn)?);
        for ((row_key, old_keys), mut new_entries) in keys.iter().zip(old_keys).zip(new_entries) {
            if old_keys.iter().eq(new_entries.keys()) {
                continue;
            }
            let reverse_key = self.layout.has_reverse_entries.then(|| build_reverse_key(row_key));
            for key in old_keys {
                // Any other entry of a row is determined by its key.
                if reverse_key.as_ref() == Some(&key) || new_entries.remove(&key).is_none() {
                    storage.write(id, &key[..], Replaced::Unknown, None, COMMAND)?;
                }
            }
            for (key, entry) in new_entries {
                match entry.is_unique {
                    true => unique_entries.push((key, entry.row)),
                    false => storage.write(id, key, Replaced::Nothing, Some(entry.row), COMMAND)?,
                }
            }
        }
        Ok(unique_entries)
    }

    /// Returns the keys of the entries that the index has for each of the rows `keys`.
    unsafe fn list_old_keys(&self, storage: &mut Storage, keys: &[Bytes]) -> Result<Vec<BTreeSet<Bytes>>> {
        if !self.layout.has_reverse_entries {
            let rows = self.compute_entries(storage, keys, self.source.lsn)?;
            return Ok(rows.into_iter().map(|entries| entries.into_keys().collect()).collect());
        }
        let list_keys = |(row_key, reverse_entry): (&Bytes, Option<waterline_transaction::Row>)| match reverse_entry {
            Some(entry) => self.layout.list_entry_keys(row_key, &entry.row),
            None => Ok(BTreeSet::new()),
        };
        keys.iter().zip(self.layout.read_reverse_entries(storage, keys)?).map(list_keys).collect()
    }

    unsafe fn compute_entries(
        &self,
        storage: &mut Storage,
        keys: &[Bytes],
        lsn: Lsn,
    ) -> Result<Vec<BTreeMap<Bytes, Entry>>> {
        let mut rows: Vec<_> = keys.iter().map(|_| BTreeMap::new()).collect();
        self.visit_rows(storage, keys, lsn, |row_index, values| {
            self.layout.visit_entries(self.index, &keys[row_index], values, |key, row, is_unique| {
                rows[row_index]
                    .insert(Bytes::copy_from_slice(key), Entry { row: Bytes::copy_from_slice(row), is_unique });
                Ok(())
            })
        })?;
        Ok(rows)
    }

    /// Returns those of `entries` whose key exists, and writes the others.
    fn insert_unique_entries(&self, storage: &mut Storage, entries: &[(Bytes, Bytes)]) -> Result<Vec<(Bytes, Bytes)>> {
        let keys: Vec<_> = entries.iter().map(|(key, _)| key.clone()).collect();
        let existing_entries =
            block_on(storage.get_many(self.layout.id, &keys, Snapshot::at(storage.get_newest_known_lsn())))?;
        let (mut written_keys, mut conflicts) = (BTreeSet::new(), Vec::new());
        for ((key, row), existing_entry) in entries.iter().zip(existing_entries) {
            match existing_entry.is_none() && written_keys.insert(key) {
                true => storage.write(self.layout.id, &key[..], Replaced::Nothing, Some(row), COMMAND)?,
                false => conflicts.push((key.clone(), row.clone())),
            }
        }
        Ok(conflicts)
    }

    /// Calls `visit` with the index in `keys` and the indexed values of each row that exists at `lsn` and is covered.
    unsafe fn visit_rows(
        &self,
        storage: &mut Storage,
        keys: &[Bytes],
        lsn: Lsn,
        mut visit: impl FnMut(usize, Datums) -> Result<()>,
    ) -> Result<()> {
        let rows = block_on(storage.get_many(self.source.table, keys, Snapshot::at(lsn)))?;
        self.with_row_evaluator(|evaluate_row| {
            let mut rows = rows.iter().enumerate().filter_map(|(index, row)| Some((index, row.as_ref()?)));
            rows.try_for_each(|(index, row)| {
                evaluate_row(RowRef { key: &keys[index], origin: row.origin, row: &row.row }, &mut |values| {
                    visit(index, values)
                })
            })
        })
    }

    /// Reports the values of the row `row_key` at `lsn` as duplicated. Never returns `Ok`.
    pub(super) unsafe fn raise_duplicate(&self, storage: &mut Storage, row_key: Bytes, lsn: Lsn) -> Result<()> {
        self.visit_rows(storage, &[row_key], lsn, |_, values| violation::raise_duplicate_in_build(self.index, values))?;
        Err(error!(UniqueViolation, "could not create unique index {}: a key is duplicated", self.layout.id))
    }
}
