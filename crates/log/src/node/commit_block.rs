//! The submissions that arrived together on one connection, with the flat summaries that the sequencer reads.
//!
//! A connection's task builds the block, so hashing keys and measuring records costs the sequencer nothing. The lists of all
//! summaries share one array for each kind. To give the sequencer another list, add its array to [`CommitBlock`], its range to
//! `CommitRanges` and its slice to [`CommitView`].

use std::ops::Range;
use std::sync::Arc;

use waterline_protocol::changed_keys::{ChangedKey, iter_changed_keys};
use waterline_protocol::marks::{Conditions, RowLock, SubmitConditional};
use waterline_types::increment::Increment;
use waterline_types::key::hash_table_key;
use waterline_types::validation_set::CachedRead;
use waterline_types::{Commit, CommitHead, CommitSummary, Epoch, Lsn, Record, Result, ShardId, TableId, TransactionId};

use super::admission::{MeteredWrite, get_metered_write};
use super::newest_rows::RowKey;
use super::sequencer::Sequencer;

/// Whether another copy of a submission may have reached, or may yet reach, a leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attempt {
    First,
    Repeated,
}

/// Indexes into an array of the block.
type ArrayRange = Range<u32>;

pub(super) struct RecordSummary {
    pub attempt: Attempt,
    /// The size of the record in a batch.
    pub byte_count: usize,
    pub metered: Option<MeteredWrite>,
    commit: Option<CommitRanges>,
}

struct CommitRanges {
    head: CommitHead,
    has_catalog_changes: bool,
    read_schema_lsn: Option<Lsn>,
    lock_epochs: ArrayRange,
    tables: ArrayRange,
    reservations: ArrayRange,
    cached_reads: ArrayRange,
    changed_keys: ArrayRange,
    increments: ArrayRange,
    locks: ArrayRange,
    max_wait_ms: u32,
    unmarked_locks: ArrayRange,
}

/// An increment, and the write that it names.
pub(super) struct IncrementSummary {
    pub increment: Increment,
    table: TableId,
    key_hash: u32,
    key: ArrayRange,
    row: Option<ArrayRange>,
}

/// All that the sequencer reads of a commit.
pub(super) struct CommitView<'a> {
    pub summary: CommitSummary<'a>,
    /// The schema position of the cached reads, if the commit has a list of them.
    pub read_schema_lsn: Option<Lsn>,
    pub cached_reads: &'a [CachedRead],
    pub changed_keys: &'a [ChangedKey],
    /// One that names no write is an error.
    pub increments: &'a [Result<IncrementSummary>],
    increment_bytes: &'a [u8],
    /// These three are the commit's [`Conditions`].
    pub locks: &'a [RowLock],
    pub max_wait_ms: u32,
    pub unmarked_locks: &'a [(RowLock, Lsn)],
}

impl CommitView<'_> {
    /// Returns the key and the row that the transaction wrote.
    pub fn get_increment_write(&self, increment: &IncrementSummary) -> (RowKey<'_>, Option<&[u8]>) {
        let get_bytes = |range| get_slice(self.increment_bytes, range);
        let key = RowKey { table: increment.table, key: get_bytes(&increment.key), hash: increment.key_hash };
        (key, increment.row.as_ref().map(get_bytes))
    }
}

#[derive(Default)]
pub struct CommitBlock {
    /// Without their validation sets.
    records: Vec<Record>,
    summaries: Vec<RecordSummary>,
    lock_epochs: Vec<(ShardId, Epoch)>,
    tables: Vec<TableId>,
    reservations: Vec<TransactionId>,
    cached_reads: Vec<CachedRead>,
    changed_keys: Vec<ChangedKey>,
    increments: Vec<Result<IncrementSummary>>,
    increment_bytes: Vec<u8>,
    locks: Vec<RowLock>,
    unmarked_locks: Vec<(RowLock, Lsn)>,
}

fn append_items<T>(array: &mut Vec<T>, items: impl IntoIterator<Item = T>) -> ArrayRange {
    let start = array.len() as u32;
    array.extend(items);
    start..array.len() as u32
}

fn append_slice<T: Copy>(array: &mut Vec<T>, items: &[T]) -> ArrayRange {
    array.extend_from_slice(items);
    (array.len() - items.len()) as u32..array.len() as u32
}

#[inline]
fn get_slice<'a, T>(array: &'a [T], range: &ArrayRange) -> &'a [T] {
    &array[range.start as usize..range.end as usize]
}

fn prefetch_array<T>(array: &[T], read_item: impl Fn(&T) -> u64) {
    const CACHE_LINE_BYTES: usize = 64;
    let items = array.iter().step_by((CACHE_LINE_BYTES / size_of::<T>()).max(1));
    std::hint::black_box(items.fold(0, |bits, item| bits ^ read_item(item)));
}

impl CommitBlock {
    pub fn from_record(record: Record, attempt: Attempt) -> Self {
        let mut block = Self::default();
        block.push_record(record, &Conditions::default(), attempt);
        block
    }

    /// Returns the size of the record in a batch.
    pub fn push_record(&mut self, mut record: Record, conditions: &Conditions, attempt: Attempt) -> usize {
        let commit = if let Record::Commit(commit) = &mut record {
            Some(self.summarize_commit(commit, conditions))
        } else {
            None
        };
        let byte_count = postcard::experimental::serialized_size(&(0u8, &record)).expect("a record can be encoded");
        self.summaries.push(RecordSummary { attempt, byte_count, metered: get_metered_write(&record), commit });
        self.records.push(record);
        byte_count
    }

    /// Removes the validation set of `commit`.
    fn summarize_commit(&mut self, commit: &mut Commit, conditions: &Conditions) -> CommitRanges {
        let summary = commit.get_summary();
        let validation_set = commit.validation_set.as_deref();
        let reads = validation_set.and_then(|set| set.cached_reads.as_ref());
        let changed_columns = validation_set.map_or(&[][..], |set| &set.changed_columns);
        let increments = validation_set.iter().flat_map(|set| &set.increments).map(|increment| {
            let write = increment.get_write(&commit.writes)?;
            Ok(IncrementSummary {
                increment: increment.clone(),
                table: write.table,
                key_hash: hash_table_key(write.table, write.key),
                key: append_slice(&mut self.increment_bytes, write.key),
                row: write.row.map(|row| append_slice(&mut self.increment_bytes, row)),
            })
        });
        let ranges = CommitRanges {
            head: summary.head,
            has_catalog_changes: !summary.catalog_changes.is_empty(),
            read_schema_lsn: reads.map(|reads| reads.schema_lsn),
            lock_epochs: append_slice(&mut self.lock_epochs, summary.lock_epochs),
            tables: append_slice(&mut self.tables, summary.tables),
            reservations: append_slice(&mut self.reservations, summary.reservations),
            cached_reads: append_slice(&mut self.cached_reads, reads.map_or(&[], |reads| &reads.rows)),
            changed_keys: append_items(&mut self.changed_keys, iter_changed_keys(&commit.writes, changed_columns)),
            increments: append_items(&mut self.increments, increments),
            locks: append_slice(&mut self.locks, &conditions.locks),
            max_wait_ms: conditions.max_wait_ms,
            unmarked_locks: append_slice(&mut self.unmarked_locks, &conditions.unmarked_locks),
        };
        commit.validation_set = None;
        ranges
    }

    /// Another core has written the block, and the look-ups of its commits are scattered. Loading all of that first lets the
    /// cache misses overlap.
    pub(super) fn prefetch_data<S>(&self, sequencer: &Sequencer<S>) {
        let Sequencer { state, changes, .. } = sequencer;
        prefetch_array(&self.summaries, |summary| summary.byte_count as u64);
        prefetch_array(&self.lock_epochs, |(_, epoch)| epoch.0);
        prefetch_array(&self.tables, |table| table.0.into());
        prefetch_array(&self.reservations, |holder| holder.sequence);
        prefetch_array(&self.increment_bytes, |&byte| byte.into());
        let reads = self.cached_reads.iter().map(|read| (read.key_hash, read.valid_lsn));
        let increments = self.increments.iter().flatten().map(|each| (each.key_hash, each.increment.valid_lsn));
        changes.prefetch_chains(reads);
        sequencer.increments.prefetch_rows(increments.clone().map(|(hash, _)| hash));
        changes.prefetch_chains(increments);
        sequencer.lock_free.prefetch_history(&self.locks);
        changes.prefetch_chains(self.changed_keys.iter().map(|&(hash, _)| (hash, Lsn::MAX)));
        let commits = self.summaries.iter().filter_map(|summary| summary.commit.as_ref());
        state.prefetch_outcomes(commits.map(|commit| commit.head.transaction));
    }

    pub(super) fn into_records(self) -> impl ExactSizeIterator<Item = RecordHandle> {
        let block = Arc::new(self);
        (0..block.records.len()).map(move |index| RecordHandle { block: block.clone(), index, wait_end_tick: None })
    }
}

/// One record of a block. The thread that drops the block's last handle frees its rows.
pub(super) struct RecordHandle {
    block: Arc<CommitBlock>,
    index: usize,
    /// When the wait of a lock-free commit for marks times out, once it has begun.
    pub wait_end_tick: Option<u64>,
}

impl RecordHandle {
    /// For a record that the leader itself makes.
    pub fn new(record: Record) -> Self {
        Self { block: Arc::new(CommitBlock::from_record(record, Attempt::First)), index: 0, wait_end_tick: None }
    }

    pub fn get_record(&self) -> &Record {
        &self.block.records[self.index]
    }

    pub fn get_summary(&self) -> &RecordSummary {
        &self.block.summaries[self.index]
    }

    #[inline]
    pub fn get_commit_head(&self) -> Option<&CommitHead> {
        self.get_summary().commit.as_ref().map(|commit| &commit.head)
    }

    /// Returns whether the record is a commit for which [`Commit::is_plain`] holds.
    #[inline]
    pub fn is_plain_commit(&self) -> bool {
        self.get_summary()
            .commit
            .as_ref()
            .is_some_and(|commit| !commit.has_catalog_changes && commit.head.intent_count == 0)
    }

    #[inline]
    pub fn get_commit(&self) -> Option<CommitView<'_>> {
        let (block, commit) = (&*self.block, self.get_summary().commit.as_ref()?);
        let catalog_changes = match commit.has_catalog_changes.then(|| self.get_record()) {
            Some(Record::Commit(commit)) => &commit.catalog_changes[..],
            _ => &[],
        };
        Some(CommitView {
            summary: CommitSummary {
                head: commit.head,
                lock_epochs: get_slice(&block.lock_epochs, &commit.lock_epochs),
                tables: get_slice(&block.tables, &commit.tables),
                reservations: get_slice(&block.reservations, &commit.reservations),
                catalog_changes,
            },
            read_schema_lsn: commit.read_schema_lsn,
            cached_reads: get_slice(&block.cached_reads, &commit.cached_reads),
            changed_keys: get_slice(&block.changed_keys, &commit.changed_keys),
            increments: get_slice(&block.increments, &commit.increments),
            increment_bytes: &block.increment_bytes,
            locks: get_slice(&block.locks, &commit.locks),
            max_wait_ms: commit.max_wait_ms,
            unmarked_locks: get_slice(&block.unmarked_locks, &commit.unmarked_locks),
        })
    }
}

/// A block, with the token of each of its records.
pub struct Submissions<S> {
    pub(super) tokens: Vec<S>,
    pub(super) block: CommitBlock,
    byte_count: usize,
}

impl<S> Default for Submissions<S> {
    fn default() -> Self {
        Self { tokens: Vec::new(), block: CommitBlock::default(), byte_count: 0 }
    }
}

impl<S> Submissions<S> {
    pub fn from_record(token: S, record: Record, attempt: Attempt) -> Self {
        let mut submissions = Self::default();
        submissions.push_record(token, record, attempt);
        submissions
    }

    pub fn push_record(&mut self, token: S, record: Record, attempt: Attempt) {
        self.tokens.push(token);
        self.byte_count += self.block.push_record(record, &Conditions::default(), attempt);
    }

    pub fn push_conditional(&mut self, token: S, request: SubmitConditional) {
        let attempt = if request.is_first_attempt { Attempt::First } else { Attempt::Repeated };
        self.tokens.push(token);
        self.byte_count += self.block.push_record(Record::Commit(request.commit), &request.conditions, attempt);
    }

    pub fn get_record_count(&self) -> usize {
        self.tokens.len()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }
}
