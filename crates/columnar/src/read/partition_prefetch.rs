//! Reads ahead across the partitions of a table.
//!
//! PostgreSQL visits partitions one after another, and would wait for the object store in each. Once one key range has
//! been read in two of them, it is read in the next ones concurrently, which fills the caches.

use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use quick_cache::sync::Cache;
use waterline_protocol::analytics::Tables;
use waterline_types::{KeyRange, TableId};

use super::View;

const TRACKED_SEQUENCE_COUNT: usize = 1024;
const MAX_READ_INTERVAL: Duration = Duration::from_secs(1);
/// After this many reads of a sequence, `GROWTH_FACTOR` times as many partitions are prefetched.
const TRIGGER_READ_COUNTS: [usize; 3] = [2, 16, 128];
const GROWTH_FACTOR: usize = 8;
const CONCURRENT_READ_COUNT: usize = 64;

#[derive(Clone, Copy)]
struct Sequence {
    first_table: TableId,
    read_count: usize,
    last_read_time: Instant,
    /// The process's number of requests before the first read.
    initial_request_count: u64,
}

/// Recent sequences of reads, by a hash of the root table and the key range.
pub(super) struct ReadSequences(Cache<u64, Sequence>);

impl Default for ReadSequences {
    fn default() -> Self {
        Self(Cache::new(TRACKED_SEQUENCE_COUNT))
    }
}

/// Returns the root of `table`, if that is a partition or a partition's index.
fn find_root(tables: &Tables, table: TableId) -> Option<TableId> {
    let partition = tables.get(&table)?.index.map_or(table, |index| index.table);
    let get_parent = |id: &TableId| tables.get(id)?.parent;
    std::iter::successors(get_parent(&partition), get_parent).take(tables.len()).last()
}

/// Returns the partitions of `root` in the order of their creation, or for an index those of their indexes that have
/// the same ordinal.
fn list_counterparts(tables: &Tables, root: TableId, table: TableId) -> Vec<TableId> {
    let mut index_counts = foldhash::HashMap::<TableId, usize>::default();
    let mut members = Vec::new();
    for member in tables.values().filter(|member| find_root(tables, member.id) == Some(root)) {
        let ordinal =
            member.index.map(|index| *index_counts.entry(index.table).and_modify(|count| *count += 1).or_default());
        members.push((member.id, ordinal));
    }
    let own_ordinal = members.iter().find(|(id, _)| *id == table).and_then(|(_, ordinal)| *ordinal);
    members.into_iter().filter(|(_, ordinal)| *ordinal == own_ordinal).map(|(id, _)| id).collect()
}

impl View {
    /// Records a read of `range` in `table`, and returns the tables in which the same read is likely to follow.
    pub(super) fn predict_next_partitions(&self, table: TableId, range: &KeyRange) -> Option<Vec<TableId>> {
        let tables = &self.get_manifest().control.tables;
        let root = find_root(tables, table)?;
        let key = foldhash::fast::FixedState::default().hash_one((root, &range.start, &range.end));
        let ReadSequences(sequences) = self.get_reader().get_read_sequences();
        let (request_count, _) = self.get_reader().get_request_totals();
        let last_read_time = Instant::now();
        let sequence = match sequences.get(&key) {
            Some(known) if known.first_table != table && last_read_time < known.last_read_time + MAX_READ_INTERVAL => {
                Sequence { read_count: known.read_count + 1, last_read_time, ..known }
            }
            _ => Sequence { first_table: table, read_count: 1, last_read_time, initial_request_count: request_count },
        };
        sequences.insert(key, sequence);
        if !TRIGGER_READ_COUNTS.contains(&sequence.read_count) || request_count == sequence.initial_request_count {
            return None;
        }
        let mut counterparts = list_counterparts(tables, root, table);
        if table < sequence.first_table {
            counterparts.reverse();
        }
        let own_index = counterparts.iter().position(|&id| id == table)?;
        counterparts.rotate_left(own_index);
        Some(counterparts.into_iter().skip(1).take(sequence.read_count * GROWTH_FACTOR).collect())
    }
}

/// Runs `reads` in the background and discards their results.
pub(super) fn spawn_prefetches(reads: Vec<impl Future<Output: Send> + Send + 'static>) {
    tokio::spawn(stream::iter(reads).buffer_unordered(CONCURRENT_READ_COUNT).count());
}
