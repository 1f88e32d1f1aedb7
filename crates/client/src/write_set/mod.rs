//! A transaction's uncommitted writes, with every version of each key, in bounded memory.
//!
//! Writes are numbered in order. A rollback to a savepoint marks a range of numbers as undone and removes nothing.
//! When the memory limit is reached, each table's writes move to a sorted run in a temporary file.

mod run;

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use itertools::{Either, Itertools};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use waterline_types::{Direction, KeyRange, Replaced, Result, TableId};

use self::run::Run;
use crate::CommandId;

pub(crate) const DEFAULT_MEMORY_LIMIT_BYTES: usize = 64 * 1024 * 1024;
/// The memory that a write takes beside its key and row.
const WRITE_OVERHEAD_BYTES: usize = 200;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OwnWrite {
    number: u64,
    pub command: CommandId,
    pub replaced: Replaced,
    pub row: Option<Bytes>,
}

/// The writes of one key, oldest first.
pub(crate) type History = SmallVec<[OwnWrite; 1]>;

#[derive(Default)]
struct TableWrites {
    /// Oldest first.
    runs: Vec<Run>,
    memory: BTreeMap<Bytes, History>,
}

pub(crate) struct WriteSet {
    tables: BTreeMap<TableId, TableWrites>,
    write_count: u64,
    /// Disjoint and ascending.
    undone_numbers: Vec<Range<u64>>,
    memory_bytes: usize,
    pub memory_limit_bytes: usize,
    pub spill_directory: PathBuf,
    spill_file: Option<Arc<File>>,
}

impl WriteSet {
    pub fn new() -> Self {
        Self {
            tables: BTreeMap::new(),
            write_count: 0,
            undone_numbers: Vec::new(),
            memory_bytes: 0,
            memory_limit_bytes: DEFAULT_MEMORY_LIMIT_BYTES,
            spill_directory: std::env::temp_dir(),
            spill_file: None,
        }
    }

    pub fn clear(&mut self) {
        self.tables.clear();
        self.undone_numbers.clear();
        (self.write_count, self.memory_bytes, self.spill_file) = (0, 0, None);
    }

    pub fn get_write_count(&self) -> u64 {
        self.write_count
    }

    pub fn has_table(&self, table: TableId) -> bool {
        self.tables.contains_key(&table)
    }

    pub fn iter_tables(&self) -> impl Iterator<Item = TableId> {
        self.tables.keys().copied()
    }

    pub fn push(
        &mut self,
        table: TableId,
        key: Bytes,
        replaced: Replaced,
        row: Option<Bytes>,
        command: CommandId,
    ) -> Result<()> {
        if self.memory_bytes >= self.memory_limit_bytes {
            self.spill_to_disk()?;
        }
        self.memory_bytes += WRITE_OVERHEAD_BYTES + key.len() + row.as_ref().map_or(0, Bytes::len);
        let write = OwnWrite { number: self.write_count, command, replaced, row };
        self.tables.entry(table).or_default().memory.entry(key).or_default().push(write);
        self.write_count += 1;
        Ok(())
    }

    /// Undoes every write after the first `write_count`.
    pub fn undo_after(&mut self, write_count: u64) {
        if write_count < self.write_count {
            self.undone_numbers.truncate(self.undone_numbers.partition_point(|range| range.start < write_count));
            self.undone_numbers.push(write_count..self.write_count);
        }
    }

    fn is_undone(&self, write: &OwnWrite) -> bool {
        let index = self.undone_numbers.partition_point(|range| range.start <= write.number);
        index > 0 && self.undone_numbers[index - 1].contains(&write.number)
    }

    /// Returns the newest write of `key` by a command below `command`.
    pub fn get(&self, table: TableId, key: &[u8], command: CommandId) -> Result<Option<OwnWrite>> {
        let Some(writes) = self.tables.get(&table) else { return Ok(None) };
        let find_visible = |history: &History| {
            history.iter().rfind(|write| write.command < command && !self.is_undone(write)).cloned()
        };
        let mut found = writes.memory.get(key).and_then(find_visible);
        let mut runs = writes.runs.iter();
        while found.is_none()
            && let Some(run) = runs.next_back()
        {
            found = run.get(key)?.as_ref().and_then(find_visible);
        }
        Ok(found)
    }

    /// Iterates over the keys in `range` that have a write, each with its writes that are not undone.
    pub fn iter_range<'a>(
        &'a self,
        table: TableId,
        range: &'a KeyRange,
        direction: Direction,
    ) -> impl Iterator<Item = Result<(Bytes, History)>> + Send + 'a {
        let writes = self.tables.get(&table).filter(|_| !range.is_empty());
        let entries = writes.into_iter().flat_map(move |writes| {
            let memory = writes.memory.range::<Bytes, _>(&range.start..&range.end);
            let memory = orient(memory, direction).map(|(key, history)| Ok((key.clone(), history.clone())));
            if writes.runs.is_empty() {
                return Either::Left(memory);
            }
            let runs = writes.runs.iter().map(move |run| Either::Left(run.iter_range(range, direction)));
            Either::Right(merge_sources(runs.chain([Either::Right(memory)]), direction))
        });
        entries.filter_map_ok(|(key, mut history)| {
            history.retain(|write| !self.is_undone(write));
            (!history.is_empty()).then_some((key, history))
        })
    }

    fn spill_to_disk(&mut self) -> Result<()> {
        let file = match &self.spill_file {
            Some(file) => file,
            None => self.spill_file.insert(Arc::new(tempfile::tempfile_in(&self.spill_directory)?)),
        };
        for writes in self.tables.values_mut().filter(|writes| !writes.memory.is_empty()) {
            writes.runs.push(Run::write(file, &writes.memory)?);
            writes.memory.clear();
        }
        self.memory_bytes = 0;
        Ok(())
    }
}

fn orient<I: DoubleEndedIterator>(items: I, direction: Direction) -> impl Iterator<Item = I::Item> {
    if direction == Direction::Forward { Either::Left(items) } else { Either::Right(items.rev()) }
}

type Entry = Result<(Bytes, History)>;

/// Merges sorted sources and joins the histories of equal keys. An error comes out as soon as it is read.
#[allow(clippy::result_large_err)]
fn merge_sources(
    sources: impl Iterator<Item = impl Iterator<Item = Entry>>,
    direction: Direction,
) -> impl Iterator<Item = Entry> {
    let is_before = move |left: &Entry, right: &Entry| match (left, right) {
        (Ok((left_key, left_history)), Ok((right_key, right_history))) => direction
            .compare_keys(left_key, right_key)
            .then(left_history[0].number.cmp(&right_history[0].number))
            .is_lt(),
        _ => left.is_err(),
    };
    sources.kmerge_by(is_before).coalesce(|left, right| match (left, right) {
        (Ok((key, mut history)), Ok((next_key, later_history))) if key == next_key => {
            history.extend(later_history);
            Ok(Ok((key, history)))
        }
        entries => Err(entries),
    })
}

#[cfg(test)]
mod tests;
