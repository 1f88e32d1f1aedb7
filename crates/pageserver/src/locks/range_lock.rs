//! Locks on key ranges: the read ranges of SERIALIZABLE, and the escalated row locks of large transactions.

use std::ops::RangeInclusive;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use waterline_protocol::page::LockMode;
use waterline_types::key::get_successor;
use waterline_types::{KeyRange, SessionId, ShardId, ShardSet, TransactionId};

use super::RowLock;

/// Exceeds the rows of one table that a client locks before it decides whether to keep the first of them.
const RECENT_ROW_COUNT: usize = 24 * 1024;

struct RecentRow {
    shard: ShardId,
    /// The first and the last request that rely on the row.
    request_numbers: [u32; 2],
}

/// By key hash.
#[derive(Default)]
pub struct RecentRows([HashMap<u64, RecentRow>; 2]);

pub struct RangeLock {
    pub transaction: TransactionId,
    /// The requests that the lock stands for. Apart from `recent_rows`, it is released only with all of them.
    pub request_numbers: RangeInclusive<u32>,
    pub mode: LockMode,
    /// Whether it stands for row locks. Such a lock has no awaited writers and no exempt sessions.
    pub is_escalated: bool,
    pub shards: ShardSet,
    pub range: KeyRange,
    /// If present, only the keys with these hashes are locked. This keeps concurrent bulk writers of interleaved keys
    /// from blocking each other, for as long as memory allows.
    pub key_hashes: Option<HashMap<ShardId, HashSet<u64>>>,
    /// The last additions to `key_hashes`, which are released with their own requests. The newer generation comes first.
    pub recent_rows: RecentRows,
    /// The transactions that held conflicting locks when this one was requested. It does not block them, and it is
    /// granted when none is left.
    pub awaited_writers: Vec<TransactionId>,
    pub exempt_sessions: Vec<SessionId>,
    pub is_deadlock_victim: bool,
}

impl RangeLock {
    /// Returns a lock that `add_row` extends to the rows of an escalation, the first of which is `row`.
    pub fn for_escalation(transaction: TransactionId, row: &RowLock) -> Self {
        Self {
            transaction,
            request_numbers: row.request_number..=row.request_number,
            mode: row.mode,
            is_escalated: true,
            shards: ShardSet::EMPTY,
            range: KeyRange::for_key(&row.key),
            key_hashes: Some(HashMap::default()),
            recent_rows: RecentRows::default(),
            awaited_writers: Vec::new(),
            exempt_sessions: Vec::new(),
            is_deadlock_victim: false,
        }
    }

    /// `last_number` is that of the last request that relies on `row`.
    pub fn add_row(&mut self, row: &RowLock, last_number: u32) {
        let (first, last) = (*self.request_numbers.start(), *self.request_numbers.end());
        self.request_numbers = first.min(row.request_number)..=last.max(last_number);
        self.shards.insert(row.shard);
        if row.key[..] < self.range.start[..] {
            self.range.start = Bytes::copy_from_slice(&row.key);
        } else if row.key[..] >= self.range.end[..] {
            self.range.end = get_successor(&row.key);
        }
        let Some(key_hashes) = &mut self.key_hashes else { return };
        let generations = &mut self.recent_rows.0;
        if key_hashes.entry(row.shard).or_default().insert(row.key_hash) {
            if generations[0].len() == RECENT_ROW_COUNT {
                generations.swap(0, 1);
                generations[0].clear();
            }
            let request_numbers = [row.request_number, last_number];
            generations[0].insert(row.key_hash, RecentRow { shard: row.shard, request_numbers });
        } else if let Some(recent_row) = generations.iter_mut().find_map(|rows| rows.get_mut(&row.key_hash)) {
            let [first, last] = recent_row.request_numbers;
            recent_row.request_numbers = [first.min(row.request_number), last.max(last_number)];
        }
    }

    /// Unlocks the recent rows on which only the requests in `numbers` rely.
    pub fn release_recent_rows(&mut self, numbers: &RangeInclusive<u32>) {
        let has_requests = numbers.start() <= self.request_numbers.end();
        let Some(key_hashes) = self.key_hashes.as_mut().filter(|_| has_requests) else { return };
        let is_released = |_: &u64, row: &mut RecentRow| row.request_numbers.iter().all(|each| numbers.contains(each));
        for (key_hash, row) in self.recent_rows.0.iter_mut().flat_map(|rows| rows.extract_if(is_released)) {
            key_hashes.entry(row.shard).or_default().remove(&key_hash);
        }
    }

    /// Returns the memory of `recent_rows`, in units of one key hash.
    pub fn get_recent_row_size(&self) -> usize {
        self.recent_rows.0.iter().map(HashMap::len).sum::<usize>() * size_of::<(u64, RecentRow)>() / size_of::<u64>()
    }

    pub fn get_hash_count(&self) -> usize {
        self.key_hashes.iter().flat_map(HashMap::values).map(HashSet::len).sum()
    }

    pub fn is_open_to(&self, transaction: TransactionId) -> bool {
        self.awaited_writers.contains(&transaction) || self.exempt_sessions.contains(&transaction.session)
    }

    pub fn covers_row(&self, row: &RowLock) -> bool {
        let has_hash = |hashes: &HashMap<ShardId, HashSet<u64>>| {
            hashes.get(&row.shard).is_some_and(|hashes| hashes.contains(&row.key_hash))
        };
        self.shards.contains(row.shard)
            && self.range.contains(&row.key)
            && self.key_hashes.as_ref().is_none_or(has_hash)
    }

    pub fn overlaps_range(&self, range: &KeyRange, shards: &ShardSet) -> bool {
        self.range.start < range.end
            && range.start < self.range.end
            && shards.iter().any(|shard| self.shards.contains(shard))
    }
}
