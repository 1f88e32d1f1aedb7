//! Visits the written keys of a range in order, by merging the sorted segments in memory and the runs on disk.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;

use waterline_types::{Direction, KeyRange, Replaced, Result};

use super::UndoneWrites;
use super::record::{Entry, count_keys_below, preload_records};
use super::run::{Block, Run};
use crate::{CommandId, Origin};

/// The writes of one key that are not undone.
pub(crate) struct WrittenKey<'a> {
    pub key: &'a [u8],
    /// What the first write replaced.
    pub replaced: Replaced,
    /// The origin and the row of the newest visible write.
    pub visible_write: Option<(Origin, Option<&'a [u8]>)>,
}

enum Records<'a> {
    Memory(&'a [u8], &'a [Entry]),
    /// With the indexes of the unread blocks, and the current block.
    File(Box<(&'a Run, Range<usize>, Block)>),
}

/// Ordered so that the source with the next key is the greatest.
struct Source<'a> {
    records: Records<'a>,
    remaining_indexes: Range<usize>,
    entry: Entry,
    direction: Direction,
}

fn take_next_index(indexes: &mut Range<usize>, direction: Direction) -> Option<usize> {
    if direction == Direction::Forward { indexes.next() } else { indexes.next_back() }
}

impl Source<'_> {
    #[inline]
    fn get_parts(&self) -> (&[u8], &[Entry]) {
        match &self.records {
            Records::Memory(bytes, entries) => (bytes, entries),
            Records::File(file) => (&file.2.bytes, &file.2.entries),
        }
    }

    fn get_key(&self) -> &[u8] {
        self.entry.get_key(self.get_parts().0)
    }

    fn select_range(&mut self, range: &KeyRange) {
        let (bytes, entries) = self.get_parts();
        self.remaining_indexes =
            count_keys_below(entries, bytes, &range.start)..count_keys_below(entries, bytes, &range.end);
    }

    /// Returns false at the end of the range.
    #[inline]
    fn move_to_next(&mut self, range: &KeyRange) -> Result<bool> {
        loop {
            if let Some(index) = take_next_index(&mut self.remaining_indexes, self.direction) {
                if let (Records::Memory(arena, entries), Direction::Forward) = (&self.records, self.direction) {
                    preload_records(entries, index, arena);
                }
                self.entry = self.get_parts().1[index];
                return Ok(true);
            }
            let Records::File(file) = &mut self.records else { return Ok(false) };
            let (run, block_indexes, block) = &mut **file;
            let Some(block_index) = take_next_index(block_indexes, self.direction) else { return Ok(false) };
            run.read_block(block_index, block)?;
            self.select_range(range);
        }
    }
}

impl Ord for Source<'_> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let order = self.entry.prefix.cmp(&other.entry.prefix).then_with(|| self.get_key().cmp(other.get_key()));
        if self.direction == Direction::Forward { order.reverse() } else { order }
    }
}

impl PartialOrd for Source<'_> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Source<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Source<'_> {}

pub(crate) struct WriteCursor<'a> {
    sources: BinaryHeap<Source<'a>>,
    range: &'a KeyRange,
    direction: Direction,
    undone_writes: &'a UndoneWrites,
    /// The current key, then its row. A source may replace its block before the caller has read them.
    buffer: &'a mut Vec<u8>,
}

impl<'a> WriteCursor<'a> {
    pub(super) fn new(
        range: &'a KeyRange,
        direction: Direction,
        undone_writes: &'a UndoneWrites,
        buffer: &'a mut Vec<u8>,
    ) -> Self {
        Self { sources: BinaryHeap::new(), range, direction, undone_writes, buffer }
    }

    pub(super) fn add_segment(&mut self, arena: &'a [u8], entries: &'a [Entry]) -> Result<()> {
        self.add_source(Records::Memory(arena, entries))
    }

    pub(super) fn add_run(&mut self, run: &'a Run) -> Result<()> {
        self.add_source(Records::File(Box::new((run, run.find_blocks(self.range), Block::default()))))
    }

    fn add_source(&mut self, records: Records<'a>) -> Result<()> {
        let entry = Entry { prefix: (0, 0), offset: 0 };
        let mut source = Source { records, remaining_indexes: 0..0, entry, direction: self.direction };
        source.select_range(self.range);
        if source.move_to_next(self.range)? {
            self.sources.push(source);
        }
        Ok(())
    }

    /// Returns the next key. The writes by commands below `command` are visible.
    #[inline]
    pub fn next_key(&mut self, command: CommandId) -> Result<Option<WrittenKey<'_>>> {
        let mut first_write: Option<(u64, Replaced)> = None;
        // Its number, its command and whether it has a row.
        let mut visible_write: Option<(u64, CommandId, bool)> = None;
        let (mut prefix, mut key_length) = ((0, 0), 0);
        while let Some(mut source) = self.sources.peek_mut() {
            if first_write.is_some()
                && (source.entry.prefix != prefix || source.get_key() != &self.buffer[..key_length])
            {
                break;
            }
            let record = source.entry.get_record(source.get_parts().0);
            if !self.undone_writes.contains(record.number) {
                if first_write.is_none() {
                    (prefix, key_length) = (source.entry.prefix, record.key.len());
                    self.buffer.clear();
                    self.buffer.extend_from_slice(record.key);
                }
                if first_write.is_none_or(|(number, _)| record.number < number) {
                    first_write = Some((record.number, record.replaced));
                }
                if record.command < command && visible_write.is_none_or(|(number, ..)| record.number > number) {
                    visible_write = Some((record.number, record.command, record.row.is_some()));
                    self.buffer.truncate(key_length);
                    self.buffer.extend_from_slice(record.row.unwrap_or_default());
                }
            }
            if !source.move_to_next(self.range)? {
                PeekMut::pop(source);
            }
        }
        let (key, row) = self.buffer.split_at(key_length);
        let visible_write =
            visible_write.map(|(number, command, has_row)| (Origin::Own { number, command }, has_row.then_some(row)));
        Ok(first_write.map(|(_, replaced)| WrittenKey { key, replaced, visible_write }))
    }
}
