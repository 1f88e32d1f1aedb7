//! A transaction's uncommitted writes, with every version of each key, in bounded memory.
//!
//! Writes are numbered in order and appended to one arena. A rollback to a savepoint marks a range of numbers as undone
//! and removes nothing. When the memory limit is reached, each table's writes move to a sorted run in a temporary file.

mod cursor;
mod image;
mod memory;
mod record;
mod run;

use std::cell::RefCell;
use std::fs::File;
use std::ops::{Range, RangeBounds};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use waterline_types::{Direction, KeyRange, Replaced, Result, TableId};

use self::cursor::WriteCursor;
pub(crate) use self::cursor::WrittenKey;
pub(crate) use self::image::WriteSetImage;
use self::memory::MemoryWrites;
use self::record::{Entry, KeyPrefix, Record, get_key_prefix};
use self::run::Run;
use crate::{CommandId, Origin};

pub(crate) const DEFAULT_MEMORY_LIMIT_BYTES: usize = 64 * 1024 * 1024;
/// The memory that a write takes beside its record: its entry, and its part of a hash index.
const WRITE_OVERHEAD_BYTES: usize = 64;
/// The capacity that a buffer keeps for the next transaction.
const MAX_RETAINED_BYTES: usize = 16 * 1024;

#[derive(Clone, Debug)]
pub(crate) struct OwnWrite {
    pub number: u64,
    pub command: CommandId,
    pub replaced: Replaced,
    pub row: Option<Bytes>,
}

impl From<Record<'_>> for OwnWrite {
    fn from(Record { number, command, replaced, row, .. }: Record<'_>) -> Self {
        Self { number, command, replaced, row: row.map(Bytes::copy_from_slice) }
    }
}

/// One write of a key, without its row.
#[derive(Clone, Copy, Debug)]
pub struct WriteSummary {
    pub origin: Origin,
    pub replaced: Replaced,
    pub is_deletion: bool,
}

/// Disjoint and ascending ranges of write numbers.
#[derive(Default)]
struct UndoneWrites(Vec<Range<u64>>);

impl UndoneWrites {
    #[inline]
    fn contains(&self, number: u64) -> bool {
        let index = self.0.partition_point(|range| range.start <= number);
        index > 0 && self.0[index - 1].contains(&number)
    }
}

struct TableWrites {
    id: TableId,
    /// No written key has a greater prefix, so a load in key order searches nothing.
    max_prefix: KeyPrefix,
    /// Oldest first.
    runs: Vec<Run>,
    memory: MemoryWrites,
}

pub(crate) struct WriteSet {
    /// Sorted by id.
    tables: Vec<TableWrites>,
    arena: Vec<u8>,
    cursor_buffer: Vec<u8>,
    write_count: u64,
    spilled_write_count: u64,
    undone_writes: UndoneWrites,
    pub memory_limit_bytes: usize,
    pub spill_directory: PathBuf,
    /// Called with the size of each spill, which its error prevents.
    pub reserve_disk_space: fn(usize) -> Result<()>,
    /// The sum of the successful reservations. `clear` keeps it.
    pub reserved_disk_bytes: usize,
    spill_file: Option<Arc<File>>,
}

impl WriteSet {
    pub fn new() -> Self {
        Self {
            tables: Vec::new(),
            arena: Vec::new(),
            cursor_buffer: Vec::new(),
            write_count: 0,
            spilled_write_count: 0,
            undone_writes: UndoneWrites::default(),
            memory_limit_bytes: DEFAULT_MEMORY_LIMIT_BYTES,
            spill_directory: std::env::temp_dir(),
            reserve_disk_space: |_| Ok(()),
            reserved_disk_bytes: 0,
            spill_file: None,
        }
    }

    pub fn clear(&mut self) {
        self.tables.clear();
        self.undone_writes.0.clear();
        for buffer in [&mut self.arena, &mut self.cursor_buffer] {
            buffer.clear();
            buffer.shrink_to(MAX_RETAINED_BYTES);
        }
        (self.write_count, self.spilled_write_count, self.spill_file) = (0, 0, None);
    }

    pub fn get_write_count(&self) -> u64 {
        self.write_count
    }

    pub fn exceeds_byte_count(&self, byte_count: usize) -> bool {
        self.arena.len() > byte_count || self.spilled_write_count > 0
    }

    /// Returns the index of `table` or, as the error, the index at which to insert it.
    #[inline]
    fn find_table(&self, table: TableId) -> Result<usize, usize> {
        self.tables.binary_search_by_key(&table, |writes| writes.id)
    }

    pub fn iter_tables(&self) -> impl Iterator<Item = TableId> {
        self.tables.iter().map(|writes| writes.id)
    }

    pub fn push(
        &mut self,
        table: TableId,
        key: &[u8],
        replaced: Replaced,
        row: Option<&[u8]>,
        command: CommandId,
    ) -> Result<()> {
        let overhead_bytes = (self.write_count - self.spilled_write_count) as usize * WRITE_OVERHEAD_BYTES;
        if self.arena.len() + overhead_bytes >= self.memory_limit_bytes {
            self.spill_to_disk()?;
        }
        self.add_entry(table, Entry { prefix: get_key_prefix(key), offset: self.arena.len() });
        Record { key, number: self.write_count, command, replaced, row }.encode(&mut self.arena);
        self.write_count += 1;
        Ok(())
    }

    #[inline]
    fn add_entry(&mut self, table: TableId, entry @ Entry { prefix, .. }: Entry) {
        let index = self.find_table(table).unwrap_or_else(|index| {
            let (runs, memory) = Default::default();
            self.tables.insert(index, TableWrites { id: table, max_prefix: prefix, runs, memory });
            index
        });
        let writes = &mut self.tables[index];
        writes.max_prefix = writes.max_prefix.max(prefix);
        writes.memory.push(entry);
    }

    /// Undoes every write after the first `write_count`.
    pub fn undo_after(&mut self, write_count: u64) {
        if write_count < self.write_count {
            let ranges = &mut self.undone_writes.0;
            ranges.truncate(ranges.partition_point(|range| range.start < write_count));
            ranges.push(write_count..self.write_count);
        }
    }

    /// Returns the newest write of `key` by a command below `command`.
    pub fn get(&mut self, table: TableId, key: &[u8], command: CommandId) -> Result<Option<OwnWrite>> {
        self.find_newest_write(table, key, |record| record.command < command)
    }

    /// Returns the newest write of `key` whose number is in `numbers`.
    pub fn find_in_numbers(
        &mut self,
        table: TableId,
        key: &[u8],
        numbers: impl RangeBounds<u64>,
    ) -> Result<Option<OwnWrite>> {
        self.find_newest_write(table, key, |record| numbers.contains(&record.number))
    }

    /// Returns the writes of `key` that are not undone, from the oldest.
    pub fn list_writes(&mut self, table: TableId, key: &[u8]) -> Result<Vec<WriteSummary>> {
        let writes = RefCell::new(Vec::new());
        self.find_newest_write(table, key, |&Record { number, command, replaced, row, .. }| {
            let origin = Origin::Own { number, command };
            writes.borrow_mut().push(WriteSummary { origin, replaced, is_deletion: row.is_none() });
            false
        })?;
        let mut writes = writes.into_inner();
        writes.sort_unstable_by_key(|write| write.origin);
        Ok(writes)
    }

    #[inline]
    fn find_newest_write(
        &mut self,
        table: TableId,
        key: &[u8],
        is_match: impl Fn(&Record<'_>) -> bool,
    ) -> Result<Option<OwnWrite>> {
        let Ok(index) = self.find_table(table) else { return Ok(None) };
        let (writes, prefix) = (&mut self.tables[index], get_key_prefix(key));
        if prefix > writes.max_prefix {
            return Ok(None);
        }
        let is_visible = |record: &Record<'_>| !self.undone_writes.contains(record.number) && is_match(record);
        let mut found = writes.memory.find_record(&self.arena, (key, prefix), is_visible).map(OwnWrite::from);
        let mut runs = writes.runs.iter_mut();
        while found.is_none()
            && let Some(run) = runs.next_back()
        {
            found = run.find_write(key, is_visible)?;
        }
        Ok(found)
    }

    /// Returns what the first write of `key` replaced.
    pub fn get_first_replaced(&mut self, table: TableId, key: &[u8]) -> Result<Option<Replaced>> {
        let range = KeyRange::for_key(key);
        Ok(self.open_cursor(table, &range, Direction::Forward)?.next_key(0)?.map(|written| written.replaced))
    }

    /// Returns a cursor over the keys in `range` that have a write that is not undone.
    pub fn open_cursor<'a>(
        &'a mut self,
        table: TableId,
        range: &'a KeyRange,
        direction: Direction,
    ) -> Result<WriteCursor<'a>> {
        let index = self.find_table(table);
        let mut cursor = WriteCursor::new(range, direction, &self.undone_writes, &mut self.cursor_buffer);
        if let Ok(index) = index
            && get_key_prefix(&range.start) <= self.tables[index].max_prefix
        {
            let writes = &mut self.tables[index];
            writes.memory.sort_new_entries(&self.arena);
            writes.memory.iter_segments().try_for_each(|entries| cursor.add_segment(&self.arena, entries))?;
            writes.runs.iter().try_for_each(|run| cursor.add_run(run))?;
        }
        Ok(cursor)
    }

    fn spill_to_disk(&mut self) -> Result<()> {
        (self.reserve_disk_space)(self.arena.len())?;
        self.reserved_disk_bytes += self.arena.len();
        let file = match &self.spill_file {
            Some(file) => file,
            None => self.spill_file.insert(Arc::new(tempfile::tempfile_in(&self.spill_directory)?)),
        };
        for writes in self.tables.iter_mut().filter(|writes| !writes.memory.is_empty()) {
            writes.runs.push(Run::write(file, writes.memory.sort_all_entries(&self.arena), &self.arena)?);
            writes.memory = MemoryWrites::default();
        }
        self.arena.clear();
        self.spilled_write_count = self.write_count;
        Ok(())
    }
}

#[cfg(test)]
mod tests;
