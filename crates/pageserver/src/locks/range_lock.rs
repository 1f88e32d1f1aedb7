//! Locks on key ranges: the read ranges of SERIALIZABLE, and the escalated row locks of large transactions.

use std::collections::hash_map::Entry;
use std::ops::RangeInclusive;

use bytes::Bytes;
use foldhash::HashMap;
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

/// By key hash, the first request that relies on the row. The hash is in halves, so that an entry has no padding.
type FirstRequests = HashMap<[u32; 2], u32>;

fn split_hash(key_hash: u64) -> [u32; 2] {
    [key_hash as u32, (key_hash >> u32::BITS) as u32]
}

/// By key hash.
#[derive(Default)]
pub struct RecentRows {
    /// The newer one comes first.
    generations: [HashMap<u64, RecentRow>; 2],
    /// Every row whose first request is above this number is in a generation.
    max_omitted_number: u32,
}

impl RecentRows {
    fn clear_generation(&mut self, index: usize) {
        let first_numbers =
            std::mem::take(&mut self.generations[index]).into_values().map(|row| row.request_numbers[0]);
        self.max_omitted_number = first_numbers.fold(self.max_omitted_number, u32::max);
    }

    pub fn clear(&mut self) {
        (0..self.generations.len()).for_each(|index| self.clear_generation(index));
    }
}

pub struct RangeLock {
    pub transaction: TransactionId,
    /// The requests that the lock stands for. Without `key_hashes`, it is released only with all of them.
    pub request_numbers: RangeInclusive<u32>,
    pub mode: LockMode,
    /// Whether it stands for row locks. Such a lock has no awaited writers and no exempt sessions.
    pub is_escalated: bool,
    pub shards: ShardSet,
    pub range: KeyRange,
    /// If present, only the keys with these hashes are locked. This keeps concurrent bulk writers of interleaved keys
    /// from blocking each other, for as long as memory allows.
    pub key_hashes: Option<HashMap<ShardId, FirstRequests>>,
    /// The last additions to `key_hashes`, which can be released even if later requests are not.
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
        let recent_rows = &mut self.recent_rows;
        match key_hashes.entry(row.shard).or_default().entry(split_hash(row.key_hash)) {
            Entry::Vacant(entry) => {
                entry.insert(row.request_number);
                if recent_rows.generations[0].len() == RECENT_ROW_COUNT {
                    recent_rows.generations.swap(0, 1);
                    recent_rows.clear_generation(0);
                }
                let request_numbers = [row.request_number, last_number];
                recent_rows.generations[0].insert(row.key_hash, RecentRow { shard: row.shard, request_numbers });
            }
            Entry::Occupied(mut entry) => {
                entry.insert(row.request_number.min(*entry.get()));
                if let Some(recent_row) =
                    recent_rows.generations.iter_mut().find_map(|rows| rows.get_mut(&row.key_hash))
                {
                    let [first, last] = recent_row.request_numbers;
                    recent_row.request_numbers = [first.min(row.request_number), last.max(last_number)];
                }
            }
        }
    }

    /// Unlocks the rows on which only the requests in `numbers` rely. The last request is known only for the recent rows, so
    /// the others stay unless `numbers` includes the lock's last request, as it does at a rollback to a savepoint.
    pub fn release_rows(&mut self, numbers: &RangeInclusive<u32>) {
        let has_requests = numbers.start() <= self.request_numbers.end();
        let Some(key_hashes) = self.key_hashes.as_mut().filter(|_| has_requests) else { return };
        let RecentRows { generations, max_omitted_number } = &mut self.recent_rows;
        let is_released = |_: &u64, row: &mut RecentRow| row.request_numbers.iter().all(|each| numbers.contains(each));
        for (key_hash, row) in generations.iter_mut().flat_map(|rows| rows.extract_if(is_released)) {
            key_hashes.entry(row.shard).or_default().remove(&split_hash(key_hash));
        }
        if numbers.end() >= self.request_numbers.end() && *numbers.start() <= *max_omitted_number {
            key_hashes.values_mut().for_each(|rows| retain_earlier_rows(rows, *numbers.start()));
            *max_omitted_number = numbers.start().saturating_sub(1);
        }
    }

    /// Frees at least half of the hashes, those of the latest requests. Returns a lock of the whole range that stands for these,
    /// so a rollback to a savepoint before them is still exact.
    pub fn split_off_latest_rows(&mut self) -> Option<Self> {
        let key_hashes = self.key_hashes.as_mut()?;
        let mut first_numbers: Vec<u32> = key_hashes.values().flat_map(HashMap::values).copied().collect();
        let middle_index = first_numbers.len().checked_sub(1)? / 2;
        let first_number = *first_numbers.select_nth_unstable(middle_index).1;
        key_hashes.values_mut().for_each(|rows| retain_earlier_rows(rows, first_number));
        self.recent_rows.clear();
        Some(Self {
            request_numbers: first_number..=*self.request_numbers.end(),
            range: self.range.clone(),
            key_hashes: None,
            recent_rows: RecentRows::default(),
            awaited_writers: Vec::new(),
            exempt_sessions: Vec::new(),
            ..*self
        })
    }

    /// Returns the memory of `recent_rows`, in units of one key hash.
    pub fn get_recent_row_size(&self) -> usize {
        let row_count: usize = self.recent_rows.generations.iter().map(HashMap::len).sum();
        row_count * size_of::<(u64, RecentRow)>() / size_of::<([u32; 2], u32)>()
    }

    pub fn get_hash_count(&self) -> usize {
        self.key_hashes.iter().flat_map(HashMap::values).map(HashMap::len).sum()
    }

    pub fn is_open_to(&self, transaction: TransactionId) -> bool {
        self.awaited_writers.contains(&transaction) || self.exempt_sessions.contains(&transaction.session)
    }

    pub fn covers_row(&self, row: &RowLock) -> bool {
        let has_hash = |hashes: &HashMap<ShardId, FirstRequests>| {
            hashes.get(&row.shard).is_some_and(|hashes| hashes.contains_key(&split_hash(row.key_hash)))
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

fn retain_earlier_rows(rows: &mut FirstRequests, end_number: u32) {
    rows.retain(|_, first_number| *first_number < end_number);
    rows.shrink_to_fit();
}
