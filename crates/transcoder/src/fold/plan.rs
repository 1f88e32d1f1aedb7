//! Sorts a fold's writes and cuts each table into partitions: key ranges that fit in memory.

use std::borrow::Cow;
use std::collections::BTreeMap;

use rayon::prelude::*;
use waterline_types::{Lsn, Replaced, Result, TableDescriptor, TableId, Write, WriteBatch, error};

use super::FoldInput;
use super::staging::{Segment, StagedIntents};

pub const ENTRY_BYTES: usize = size_of::<Entry>();
const COMMITS_PER_TASK: usize = 4096;
/// A partition can start at one in this many of the writes in memory.
const ENTRIES_PER_BOUNDARY: usize = 1024;
/// A run's size is estimated from one in this many entries.
const ENTRIES_PER_SAMPLE: usize = 16;

#[derive(Clone, Copy, Debug)]
pub struct FoldOptions {
    /// The memory that one partition's writes take. Smaller partitions use more cores and make smaller files.
    pub partition_bytes: usize,
    /// The most partitions of that size that each of the two passes works on at once.
    pub concurrent_partition_count: usize,
    /// The memory that each pool of threads has for the part of its writers that grows with the columns or with the largest row.
    pub writer_bytes: usize,
    pub accept_missing_versions_through_lsn: Lsn,
}

impl FoldOptions {
    pub fn for_memory(memory_bytes: usize) -> Self {
        let partition_bytes = (memory_bytes / 16).clamp(1 << 20, 32 << 20);
        Self {
            partition_bytes,
            concurrent_partition_count: (memory_bytes / partition_bytes).max(1),
            writer_bytes: memory_bytes,
            accept_missing_versions_through_lsn: Lsn::ZERO,
        }
    }
}

/// One write with its commit LSN.
#[derive(Clone, Copy)]
pub(super) struct Entry<'a> {
    /// The first bytes of the key, which decide most comparisons without a cache miss.
    key_prefix: [u64; 2],
    pub lsn: Lsn,
    pub key: &'a [u8],
    pub row: Option<&'a [u8]>,
    pub replaced: Replaced,
}

impl<'a> Entry<'a> {
    fn new(lsn: Lsn, write: Write<'a>) -> Self {
        let mut prefix = [0; 16];
        let length = write.key.len().min(prefix.len());
        prefix[..length].copy_from_slice(&write.key[..length]);
        let prefix = u128::from_be_bytes(prefix);
        let key_prefix = [(prefix >> 64) as u64, prefix as u64];
        Self { key_prefix, lsn, key: write.key, row: write.row, replaced: write.replaced }
    }

    fn compare_keys(&self, other: &Self) -> std::cmp::Ordering {
        self.key_prefix.cmp(&other.key_prefix).then_with(|| {
            let is_within_prefix = self.key.len().max(other.key.len()) <= size_of_val(&self.key_prefix);
            if is_within_prefix { self.key.len().cmp(&other.key.len()) } else { self.key.cmp(other.key) }
        })
    }

    fn compare_versions(&self, other: &Self) -> std::cmp::Ordering {
        self.compare_keys(other).then(self.lsn.cmp(&other.lsn))
    }

    fn get_memory_bytes(&self) -> usize {
        ENTRY_BYTES + self.key.len() + self.row.map_or(0, <[u8]>::len)
    }
}

/// Splits sorted entries into the writes of each key, oldest first.
pub(super) fn split_by_key<'b, 'a>(entries: &'b [Entry<'a>]) -> impl Iterator<Item = &'b [Entry<'a>]> {
    entries.chunk_by(|left, right| left.compare_keys(right).is_eq())
}

type StagedSegment<'a> = (Lsn, &'a StagedIntents, &'a Segment);

#[derive(Default)]
struct TableWrites<'a> {
    /// Sorted by key, then LSN.
    entries: Vec<Entry<'a>>,
    segments: Vec<StagedSegment<'a>>,
}

/// All the writes of a fold to one key range of one table.
pub(super) struct Partition<'a> {
    pub descriptor: &'a TableDescriptor,
    pub memory_bytes: usize,
    start_key: &'a [u8],
    end_key: Option<&'a [u8]>,
    entries: &'a [Entry<'a>],
    segments: Vec<StagedSegment<'a>>,
}

impl<'a> Partition<'a> {
    pub fn has_replacements(&self) -> bool {
        self.segments.iter().any(|(_, _, segment)| segment.has_replacements)
            || self.entries.iter().any(|entry| entry.replaced != Replaced::Nothing)
    }

    /// A staged segment ends with its first large row, so its size stands for that row.
    pub fn estimate_max_row_bytes(&self) -> usize {
        let staged_sizes = self.segments.iter().map(|(_, _, segment)| segment.memory_bytes);
        staged_sizes.chain(self.entries.iter().map(Entry::get_memory_bytes)).max().unwrap_or(0)
    }

    pub fn has_staged_writes(&self) -> bool {
        !self.segments.is_empty()
    }

    pub fn read_staged_batches(&self) -> Result<Vec<(Lsn, WriteBatch)>> {
        self.segments.iter().map(|&(lsn, intents, segment)| Ok((lsn, intents.read_segment(segment)?))).collect()
    }

    /// Returns the partition's entries in order, given the result of `read_staged_batches`.
    pub fn merge_entries(&self, staged_batches: &'a [(Lsn, WriteBatch)]) -> Cow<'a, [Entry<'a>]> {
        if staged_batches.is_empty() {
            return self.entries.into();
        }
        let mut entries = self.entries.to_vec();
        let is_in_range = |write: &Write| write.key >= self.start_key && self.end_key.is_none_or(|end| write.key < end);
        for (lsn, batch) in staged_batches {
            entries.extend(batch.iter().filter(is_in_range).map(|write| Entry::new(*lsn, write)));
        }
        // The stable sort merges the runs that are already there.
        entries.sort_by(Entry::compare_versions);
        entries.into()
    }
}

pub struct FoldPlan<'a> {
    pub(super) options: FoldOptions,
    tables: Vec<(&'a TableDescriptor, TableWrites<'a>)>,
}

impl<'a> FoldPlan<'a> {
    pub fn new(input: &'a FoldInput, options: FoldOptions) -> Result<Self> {
        let mut tables: BTreeMap<TableId, TableWrites> = sort_entries(&input.commits)
            .into_iter()
            .map(|(table, entries)| (table, TableWrites { entries, segments: Vec::new() }))
            .collect();
        for (lsn, intents) in &input.staged_commits {
            for segment in intents.get_segments() {
                tables.entry(segment.table).or_default().segments.push((*lsn, intents, segment));
            }
        }
        let attach_descriptor = |(table, writes)| match input.descriptors.get(&table) {
            Some(descriptor) => Ok((&**descriptor, writes)),
            None => Err(error!(Corrupt, "the log has writes to table {table}, which has no descriptor")),
        };
        Ok(Self { options, tables: tables.into_iter().map(attach_descriptor).collect::<Result<_>>()? })
    }

    pub(super) fn list_partitions(&self) -> Vec<Partition<'_>> {
        let partition_bytes = self.options.partition_bytes;
        self.tables.iter().flat_map(|(descriptor, writes)| writes.split(descriptor, partition_bytes)).collect()
    }
}

/// Counts first, so that each table's entries are allocated once and every step runs on all cores.
fn sort_entries(commits: &[(Lsn, WriteBatch)]) -> BTreeMap<TableId, Vec<Entry<'_>>> {
    let chunk_counts: Vec<_> = commits.par_chunks(COMMITS_PER_TASK).map(count_writes_by_table).collect();
    let mut table_counts: BTreeMap<TableId, usize> = BTreeMap::new();
    chunk_counts.iter().flatten().for_each(|(table, count)| *table_counts.entry(*table).or_default() += count);
    let placeholder = Entry { key_prefix: [0; 2], lsn: Lsn::ZERO, key: &[], row: None, replaced: Replaced::Nothing };
    let allocate_entries = |(table, count)| (table, rayon::iter::repeat_n(placeholder, count).collect());
    let mut tables: BTreeMap<TableId, Vec<Entry>> = table_counts.into_par_iter().map(allocate_entries).collect();

    let mut unassigned: BTreeMap<_, _> = tables.iter_mut().map(|(table, entries)| (*table, &mut entries[..])).collect();
    let mut assign_slots = |(table, count): (TableId, usize)| {
        let slots = unassigned.get_mut(&table).and_then(|entries| entries.split_off_mut(..count));
        (table, slots.expect("the writes were counted").iter_mut())
    };
    let chunk_slots: Vec<BTreeMap<_, _>> =
        chunk_counts.into_iter().map(|counts| counts.into_iter().map(&mut assign_slots).collect()).collect();
    commits.par_chunks(COMMITS_PER_TASK).zip(chunk_slots).for_each(|(chunk, mut slots)| {
        for (lsn, batch) in chunk {
            for write in batch.iter() {
                let slot = slots.get_mut(&write.table).and_then(Iterator::next);
                *slot.expect("the write was counted") = Entry::new(*lsn, write);
            }
        }
    });
    tables.par_iter_mut().for_each(|(_, entries)| entries.par_sort_unstable_by(Entry::compare_versions));
    tables
}

fn count_writes_by_table(commits: &[(Lsn, WriteBatch)]) -> BTreeMap<TableId, usize> {
    let mut counts = BTreeMap::new();
    commits.iter().flat_map(|(_, batch)| batch.iter()).for_each(|write| *counts.entry(write.table).or_default() += 1);
    counts
}

impl TableWrites<'_> {
    /// Returns the start key and the size of each partition. The sizes are about equal.
    fn choose_boundaries(&self, partition_bytes: usize) -> Vec<(&[u8], usize)> {
        let estimate_bytes = |run: &[Entry]| {
            let samples = run.iter().step_by(ENTRIES_PER_SAMPLE);
            samples.clone().map(Entry::get_memory_bytes).sum::<usize>() * run.len() / samples.len()
        };
        let entry_runs = self.entries.chunks(ENTRIES_PER_BOUNDARY).map(|run| (run[0].key, estimate_bytes(run)));
        let staged_runs = self.segments.iter().map(|(_, _, segment)| (&segment.first_key[..], segment.memory_bytes));
        let mut runs: Vec<(&[u8], usize)> = entry_runs.chain(staged_runs).collect();
        runs.sort();
        let total_bytes: usize = runs.iter().map(|run| run.1).sum();
        let target_bytes = total_bytes / total_bytes.div_ceil(partition_bytes);
        let mut boundaries: Vec<(&[u8], usize)> = Vec::new();
        for (key, run_bytes) in runs {
            match boundaries.last_mut() {
                Some((start_key, bytes)) if *bytes < target_bytes || *start_key == key => *bytes += run_bytes,
                _ => boundaries.push((key, run_bytes)),
            }
        }
        boundaries
    }

    fn split<'a>(&'a self, descriptor: &'a TableDescriptor, partition_bytes: usize) -> Vec<Partition<'a>> {
        let boundaries = self.choose_boundaries(partition_bytes);
        let find_entry = |key: &[u8]| self.entries.partition_point(|entry| entry.key < key);
        let mut partitions = Vec::new();
        for (index, &(start_key, memory_bytes)) in boundaries.iter().enumerate() {
            let end_key = boundaries.get(index + 1).map(|boundary| boundary.0);
            let entries = &self.entries[find_entry(start_key)..end_key.map_or(self.entries.len(), find_entry)];
            partitions.push(Partition { descriptor, memory_bytes, start_key, end_key, entries, segments: Vec::new() });
        }
        let find_partition = |key: &[u8]| boundaries.partition_point(|boundary| boundary.0 <= key) - 1;
        for &staged @ (_, _, segment) in &self.segments {
            for partition in &mut partitions[find_partition(&segment.first_key)..=find_partition(&segment.last_key)] {
                // `choose_boundaries` has counted the segment only for the partition of its first key.
                if *partition.start_key > *segment.first_key {
                    partition.memory_bytes += segment.memory_bytes;
                }
                partition.segments.push(staged);
            }
        }
        partitions
    }
}
