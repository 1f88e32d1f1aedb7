//! The Raft log as the library sees it: recent entries in memory, older ones read back from the disk.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::sync::Arc;

use raft::eraftpb::{self, HardState as RaftHardState};
use raft::{GetEntriesContext, RaftState, StorageError};
use waterline_types::{Error, Result, error};

use super::membership::build_conf_state;
use super::message::{EntryId, convert_to_raft_entry};
use super::{HardState, RecoveredLog};
use crate::entry::{Checkpoint, Entry};

/// Limits how long catching up a follower from the disk can stall the leader.
const DISK_READ_BYTES_PER_TICK: usize = 8 << 20;

/// Reads entries that were written and synced.
pub trait EntrySource: Send + Sync {
    /// Returns the entries from `first_index` and below `end_index`: at least one, and no more after `max_bytes`.
    fn read_entries(&self, first_index: u64, end_index: u64, max_bytes: usize) -> Result<Vec<Entry>>;
}

pub(super) struct EntryLog {
    source: Arc<dyn EntrySource>,
    initial_hard_state: HardState,
    checkpoint: Checkpoint,
    /// The first entry of each term above the checkpoint.
    term_starts: Vec<EntryId>,
    last_index: u64,
    /// A suffix of the log.
    cache: VecDeque<Entry>,
    cached_bytes: usize,
    disk_read_bytes: Cell<usize>,
    /// The library panics on a storage error, so a failed read is reported to it as temporary and kept here.
    read_error: RefCell<Option<Error>>,
}

impl EntryLog {
    pub fn new(recovered: RecoveredLog, source: Arc<dyn EntrySource>) -> Self {
        Self {
            source,
            initial_hard_state: recovered.hard_state,
            checkpoint: recovered.checkpoint,
            term_starts: recovered.term_starts,
            last_index: recovered.last_index,
            cache: VecDeque::new(),
            cached_bytes: 0,
            disk_read_bytes: Cell::new(0),
            read_error: RefCell::new(None),
        }
    }

    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    pub fn reset_disk_read_budget(&mut self) {
        self.disk_read_bytes.set(0);
    }

    pub fn take_read_error(&mut self) -> Option<Error> {
        self.read_error.take()
    }

    /// Appends `entry`, replacing any entries at or above its index.
    pub fn append(&mut self, entry: Entry) {
        if entry.index <= self.last_index {
            self.term_starts.retain(|start| start.index < entry.index);
            while let Some(replaced) = self.cache.pop_back_if(|cached| cached.index >= entry.index) {
                self.cached_bytes -= get_memory_size(&replaced);
            }
        }
        if self.term_starts.last().is_none_or(|start| start.term != entry.term) {
            self.term_starts.push(EntryId { index: entry.index, term: entry.term });
        }
        self.last_index = entry.index;
        self.cached_bytes += get_memory_size(&entry);
        self.cache.push_back(entry);
    }

    /// Replaces the whole log.
    pub fn install_checkpoint(&mut self, checkpoint: Checkpoint) {
        self.term_starts.clear();
        self.cache.clear();
        self.cached_bytes = 0;
        self.last_index = checkpoint.index;
        self.checkpoint = checkpoint;
    }

    /// Drops the entries that `checkpoint` covers.
    pub fn truncate(&mut self, checkpoint: Checkpoint) {
        let covered_count = self.term_starts.partition_point(|start| start.index <= checkpoint.index);
        self.term_starts.drain(..covered_count.saturating_sub(1));
        self.evict_cache(checkpoint.index, 0);
        self.checkpoint = checkpoint;
    }

    /// Shrinks the cache toward `max_bytes`. The entries up to `max_index` must be readable from the source.
    pub fn evict_cache(&mut self, max_index: u64, max_bytes: usize) {
        while self.cached_bytes > max_bytes
            && let Some(evicted) = self.cache.pop_front_if(|cached| cached.index <= max_index)
        {
            self.cached_bytes -= get_memory_size(&evicted);
        }
    }

    /// Has the contract of [`EntrySource::read_entries`].
    pub fn read_entries(&self, first_index: u64, end_index: u64, max_bytes: usize) -> Result<Vec<Entry>> {
        let first_cached_index = self.get_first_cached_index();
        if first_index < first_cached_index {
            let entries = self.source.read_entries(first_index, end_index.min(first_cached_index), max_bytes)?;
            return match entries.iter().find(|entry| raft::Storage::term(self, entry.index) != Ok(entry.term)) {
                Some(Entry { index, term, .. }) => {
                    Err(error!(Corrupt, "the disk returned replaced entry {index} of term {term}"))
                }
                None => Ok(entries),
            };
        }
        let range = (first_index - first_cached_index) as usize..(end_index - first_cached_index) as usize;
        let mut entries = Vec::new();
        let mut byte_count = 0;
        for entry in self.cache.range(range) {
            entries.push(entry.clone());
            byte_count += entry.payload.len();
            if byte_count >= max_bytes {
                break;
            }
        }
        Ok(entries)
    }

    fn get_first_cached_index(&self) -> u64 {
        self.last_index + 1 - self.cache.len() as u64
    }
}

fn get_memory_size(entry: &Entry) -> usize {
    entry.payload.len() + size_of::<Entry>()
}

impl raft::Storage for EntryLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let HardState { term, vote } = self.initial_hard_state;
        let hard_state = RaftHardState { term, vote, commit: self.checkpoint.index, ..Default::default() };
        Ok(RaftState::new(hard_state, build_conf_state(&self.checkpoint.membership)))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let max_bytes = max_size.into().map_or(usize::MAX, |size| size as usize);
        if low < self.get_first_cached_index() {
            if self.disk_read_bytes.get() >= DISK_READ_BYTES_PER_TICK {
                return Err(StorageError::LogTemporarilyUnavailable.into());
            }
            self.disk_read_bytes.set(self.disk_read_bytes.get().saturating_add(max_bytes));
        }
        match self.read_entries(low, high, max_bytes) {
            Ok(entries) => Ok(entries.into_iter().map(convert_to_raft_entry).collect()),
            Err(error) => {
                self.read_error.replace(Some(error));
                Err(StorageError::LogTemporarilyUnavailable.into())
            }
        }
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index < self.checkpoint.index {
            return Err(StorageError::Compacted.into());
        }
        if index > self.last_index {
            return Err(StorageError::Unavailable.into());
        }
        let start = self.term_starts.iter().rev().find(|start| start.index <= index);
        Ok(start.map_or(self.checkpoint.term, |start| start.term))
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.checkpoint.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last_index)
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<eraftpb::Snapshot> {
        Ok(build_snapshot(&self.checkpoint))
    }
}

/// The library needs only the metadata. The state travels beside it.
pub(super) fn build_snapshot(checkpoint: &Checkpoint) -> eraftpb::Snapshot {
    let mut snapshot = eraftpb::Snapshot::default();
    let metadata = snapshot.mut_metadata();
    (metadata.index, metadata.term) = (checkpoint.index, checkpoint.term);
    metadata.set_conf_state(build_conf_state(&checkpoint.membership));
    snapshot
}
