//! Serves `Fetch`: recent batches from memory, older ones from the segments.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tokio::sync::Notify;
use waterline_protocol::log::{FeedFilter, Fetch, MAX_FETCH_WAIT, RecordBatch};
use waterline_types::{ErrorKind, Lsn, Record, Result, error};

use crate::consensus::EntrySource;
use crate::entry::Payload;
use crate::node::{CommittedBatch, FeedEvent, estimate_memory_size};

/// The distance between the entries whose LSN is kept in memory.
const POSITION_INTERVAL_BYTES: usize = 128 << 10;
const MAX_DISK_READ_BYTES: usize = 1 << 20;

#[derive(Default)]
struct FeedState {
    truncated_lsn: Lsn,
    committed_lsn: Lsn,
    /// Just after the last committed entry with records.
    end_index: u64,
    is_confirmed: bool,
    has_leader: bool,
    /// A suffix of the log, with the memory that each batch takes.
    recent_batches: VecDeque<(Arc<CommittedBatch>, usize)>,
    recent_bytes: usize,
    /// `(lsn, index)`: the records above `lsn` start at entry `index`.
    positions: VecDeque<(Lsn, u64)>,
    bytes_since_position: usize,
}

enum Lookup {
    Recent(Vec<Arc<CommittedBatch>>),
    OnDisk { first_index: u64, end_index: u64 },
}

pub struct Feed {
    state: Mutex<FeedState>,
    advanced: Notify,
    source: Arc<dyn EntrySource>,
    max_recent_bytes: usize,
    /// The lowest position requested since `take_reader_lsn`.
    reader_lsn: AtomicU64,
    /// Set when the disk fails a read, so that the node restarts and repairs it.
    disk_error: Mutex<Option<waterline_types::Error>>,
}

impl Feed {
    pub fn new(source: Arc<dyn EntrySource>, max_recent_bytes: usize) -> Self {
        let state = FeedState { positions: [(Lsn::ZERO, 1)].into(), ..Default::default() };
        Self {
            state: Mutex::new(state),
            advanced: Notify::new(),
            source,
            max_recent_bytes,
            reader_lsn: AtomicU64::new(u64::MAX),
            disk_error: Mutex::default(),
        }
    }

    pub fn set_availability(&self, is_confirmed: bool, has_leader: bool) {
        let mut state = self.state.lock();
        (state.is_confirmed, state.has_leader) = (is_confirmed, has_leader);
    }

    pub fn take_reader_lsn(&self) -> Lsn {
        Lsn(self.reader_lsn.swap(u64::MAX, Ordering::Relaxed))
    }

    pub fn check_disk(&self) -> Result<()> {
        self.disk_error.lock().take().map_or(Ok(()), Err)
    }

    pub fn publish(&self, events: Vec<FeedEvent>) {
        if events.is_empty() {
            return;
        }
        let mut evicted_batches = Vec::new();
        let mut state = self.state.lock();
        for event in events {
            match event {
                FeedEvent::Append(batch) => state.append(batch),
                FeedEvent::Truncate { entry_index, lsn } => state.truncate(entry_index, lsn),
            }
        }
        while state.recent_bytes > self.max_recent_bytes && state.recent_batches.len() > 1 {
            let (batch, byte_count) = state.recent_batches.pop_front().expect("the length was checked");
            state.recent_bytes -= byte_count;
            evicted_batches.push(batch);
        }
        drop(state);
        self.advanced.notify_waiters();
    }

    pub async fn fetch(self: Arc<Self>, request: Fetch) -> Result<RecordBatch> {
        self.reader_lsn.fetch_min(request.after.0, Ordering::Relaxed);
        let wait_for_records = async {
            loop {
                let advanced = self.advanced.notified();
                if !self.state.lock().should_wait(request.after) {
                    return;
                }
                advanced.await;
            }
        };
        // On a timeout the reply is empty.
        let _ = tokio::time::timeout(MAX_FETCH_WAIT, wait_for_records).await;
        let (lookup, committed_lsn) = {
            let state = self.state.lock();
            (state.look_up(&request)?, state.committed_lsn)
        };
        match lookup {
            Lookup::Recent(batches) => Ok(build_reply(&request, &batches, committed_lsn)),
            Lookup::OnDisk { first_index, end_index } => {
                let read = move || {
                    let batches = self.read_batches(&request, first_index, end_index)?;
                    Ok(build_reply(&request, &batches, committed_lsn))
                };
                tokio::task::spawn_blocking(read).await.map_err(|cause| error!(Unavailable, "{cause}"))?
            }
        }
    }

    /// Reads batches from `first_index` until one has a record above the requested position.
    fn read_batches(&self, request: &Fetch, mut first_index: u64, end_index: u64) -> Result<Vec<Arc<CommittedBatch>>> {
        let mut batches = Vec::new();
        while batches.is_empty() && first_index < end_index {
            let entries = self.source.read_entries(first_index, end_index, MAX_DISK_READ_BYTES).map_err(|error| {
                // A concurrent truncation may have reused the file.
                if error.kind == ErrorKind::Corrupt && self.state.lock().positions[0].1 <= first_index {
                    *self.disk_error.lock() = Some(error.clone());
                }
                error!(Unavailable, "cannot read the log: {error}")
            })?;
            for entry in entries {
                first_index = entry.index + 1;
                if let Payload::Records { first_lsn, records } = Payload::decode(&entry.payload)?
                    && first_lsn.0 + records.len() as u64 > request.after.0 + 1
                {
                    let batch = CommittedBatch { entry_index: entry.index, first_lsn, records, payload: entry.payload };
                    batches.push(Arc::new(batch));
                }
            }
        }
        Ok(batches)
    }
}

impl FeedState {
    fn append(&mut self, batch: CommittedBatch) {
        self.committed_lsn = Lsn(batch.first_lsn.0 + batch.records.len() as u64 - 1);
        self.end_index = batch.entry_index + 1;
        self.bytes_since_position += batch.payload.len();
        if self.bytes_since_position >= POSITION_INTERVAL_BYTES {
            self.bytes_since_position = 0;
            self.positions.push_back((self.committed_lsn, self.end_index));
        }
        let byte_count = batch.payload.len() + batch.records.iter().map(estimate_memory_size).sum::<usize>();
        self.recent_bytes += byte_count;
        self.recent_batches.push_back((Arc::new(batch), byte_count));
    }

    fn truncate(&mut self, entry_index: u64, lsn: Lsn) {
        if lsn > self.committed_lsn {
            self.recent_batches.clear();
            (self.recent_bytes, self.committed_lsn, self.end_index) = (0, lsn, entry_index + 1);
        }
        self.truncated_lsn = lsn;
        while self.positions.pop_front_if(|(_, index)| *index <= entry_index).is_some() {}
        self.positions.push_front((lsn, entry_index + 1));
    }

    fn should_wait(&self, after: Lsn) -> bool {
        self.is_confirmed && self.has_leader && self.committed_lsn <= after
    }

    fn look_up(&self, request: &Fetch) -> Result<Lookup> {
        let after = request.after;
        if !self.is_confirmed {
            return Err(error!(Unavailable, "the log node is catching up"));
        }
        if after < self.truncated_lsn {
            return Err(error!(LogTruncated, "the log starts above LSN {}, not {after}", self.truncated_lsn));
        }
        if after >= self.committed_lsn {
            return match self.has_leader && after == self.committed_lsn {
                true => Ok(Lookup::Recent(Vec::new())),
                false => Err(error!(Unavailable, "the log node has no leader, or has not reached LSN {after}")),
            };
        }
        let started_count = self.recent_batches.partition_point(|(batch, _)| batch.first_lsn <= after.next());
        if started_count == 0 {
            let (_, first_index) = self.positions[self.positions.partition_point(|(lsn, _)| *lsn <= after) - 1];
            return Ok(Lookup::OnDisk { first_index, end_index: self.end_index });
        }
        let mut batches = Vec::new();
        let mut total_bytes = 0;
        for (batch, byte_count) in self.recent_batches.range(started_count - 1..) {
            batches.push(batch.clone());
            total_bytes += byte_count;
            if total_bytes >= request.max_bytes as usize {
                break;
            }
        }
        Ok(Lookup::Recent(batches))
    }
}

fn build_reply(request: &Fetch, batches: &[Arc<CommittedBatch>], committed_lsn: Lsn) -> RecordBatch {
    let mut reply = RecordBatch { records: Vec::new(), through_lsn: request.after, committed_lsn };
    for batch in batches {
        for (lsn, record) in (batch.first_lsn.0..).map(Lsn).zip(&batch.records).filter(|(lsn, _)| *lsn > request.after)
        {
            reply.through_lsn = lsn;
            reply.records.extend(filter_record(record, &request.filter).map(|record| (lsn, Arc::new(record))));
        }
    }
    reply
}

pub fn filter_record(record: &Record, filter: &FeedFilter) -> Option<Record> {
    let mut record = record.clone();
    match (&mut record, filter) {
        (Record::Commit(commit), FeedFilter::Shards(shards)) => {
            commit.writes = commit.writes.filter_by_shard(shards);
            let is_relevant = !commit.writes.is_empty()
                || commit.lock_epochs.iter().any(|(shard, _)| shards.contains(*shard))
                || commit.intent_count > 0
                || !commit.catalog_changes.is_empty();
            return is_relevant.then_some(record);
        }
        (Record::Intent(intent), FeedFilter::Shards(shards)) => intent.writes = intent.writes.filter_by_shard(shards),
        _ => {}
    }
    Some(record)
}
