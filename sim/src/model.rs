//! The reference: one log, and the accounts that it defines at every position.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use waterline_protocol::changed_keys::{ChangedItem, ChangedKeys, iter_changed_keys};
use waterline_types::record::ShardAssignment;
use waterline_types::{
    Commit, ControlState, ErrorKind, KeyBuilder, Lsn, Record, Replaced, Result, RowBuilder, RowReader, SortOrder,
    TableId, TransactionId, Value, WriteBatch,
};

use crate::lock_free::LockChecker;

pub const TABLE: TableId = TableId::FIRST_USER;

/// The commit LSN and the row of an account's version.
pub type Account = (Lsn, Bytes);
pub type Accounts = BTreeMap<Bytes, Account>;

pub fn encode_key(account_number: u64) -> Bytes {
    KeyBuilder::new().push_int(account_number as i64, SortOrder::ASCENDING).to_bytes()
}

/// The row is incompressible, so that it fills disk budgets.
pub fn encode_row(seed: u64) -> Bytes {
    let value: [u8; 200] = StdRng::seed_from_u64(seed).random();
    RowBuilder::new().push(Value::Bytes(&value)).to_bytes()
}

/// Returns `None` for the row of an account or a sale.
pub fn decode_counter(row: &[u8]) -> Option<i64> {
    let Some(Ok(Value::Int(value))) = RowReader::new(row).next() else { return None };
    Some(value)
}

/// Applies log records to accounts.
#[derive(Default)]
pub struct Replica {
    pub control: ControlState,
    pub accounts: Accounts,
    intents: BTreeMap<TransactionId, Vec<WriteBatch>>,
}

impl Replica {
    pub fn new(control: ControlState, accounts: Accounts) -> Self {
        Self { control, accounts, intents: BTreeMap::new() }
    }

    /// At or below the position of `control`, only intents are collected. Returns the keys written.
    pub fn apply_record(&mut self, lsn: Lsn, record: &Record) -> Vec<Bytes> {
        if let Record::Intent(intent) = record {
            self.intents.entry(intent.transaction).or_default().push(intent.writes.clone());
        }
        if lsn <= self.control.lsn {
            return Vec::new();
        }
        self.control.apply(lsn, record);
        let Record::Commit(commit) = record else { return Vec::new() };
        let intents = self.intents.remove(&commit.transaction).unwrap_or_default();
        assert_eq!(intents.len(), commit.intent_count as usize, "missing intents at LSN {lsn}");
        let mut keys = Vec::new();
        for write in intents.iter().chain([&commit.writes]).flat_map(WriteBatch::iter) {
            let key = Bytes::copy_from_slice(write.key);
            let replaced = match write.row {
                Some(row) => self.accounts.insert(key.clone(), (lsn, Bytes::copy_from_slice(row))),
                None => self.accounts.remove(&key),
            };
            if let Some(old_value) = replaced.as_ref().and_then(|(_, row)| decode_counter(row)) {
                assert_eq!(write.row.and_then(decode_counter), Some(old_value + 1), "lost increment at LSN {lsn}");
            }
            assert!(write.replaced != Replaced::Nothing || replaced.is_none(), "duplicate key at LSN {lsn}");
            let expected = replaced.map_or(Replaced::Nothing, |(lsn, _)| Replaced::Version(lsn));
            assert!([expected, Replaced::Unknown].contains(&write.replaced), "lost update at LSN {lsn}");
            keys.push(key);
        }
        keys
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReadKind {
    Snapshot,
    Cached,
    Locked,
    HandedOver,
}

#[derive(Clone)]
pub struct Read {
    pub key: Bytes,
    pub row: Option<Bytes>,
    pub kind: ReadKind,
}

/// A transaction as its user sees it.
#[derive(Clone, Default)]
pub struct Attempt {
    /// The position that was committed when it began.
    pub start_lsn: Lsn,
    pub reads: Vec<Read>,
    /// The first row that it wrote. Rows are unique, so this identifies its commit record.
    pub first_row: Option<Bytes>,
}

#[derive(Default)]
pub struct Model {
    /// The record at LSN `index + 1`.
    pub log: Vec<Record>,
    replica: Replica,
    /// By key: the state from each LSN at which it was written.
    history: BTreeMap<Bytes, Vec<(Lsn, Option<Account>)>>,
    committed_transactions: BTreeSet<TransactionId>,
    /// The attempts that have begun to commit, by `Attempt::first_row`.
    attempts: BTreeMap<Bytes, Attempt>,
    /// The outcomes that the log or a client has seen, by `Attempt::first_row`: the commit LSN, or `None` for a failure.
    outcomes: BTreeMap<Bytes, Option<Lsn>>,
    /// By key: the commit of the last attempt that locked it.
    lock_holder_lsns: BTreeMap<Bytes, Lsn>,
    /// The ids of the manifests in the one true chain.
    pub manifest_ids: BTreeSet<u128>,
    pub watermark: Lsn,
    /// At or just above the key of the last sale that began.
    pub newest_sale_id: u64,
    /// The values of the sequence with CACHE 1 that clients have used.
    pub sequence_values: BTreeSet<i64>,
    pub locks: LockChecker,
    /// How often each notable event occurred.
    pub event_counts: BTreeMap<&'static str, u64>,
}

impl Model {
    pub fn get_lsn(&self) -> Lsn {
        Lsn(self.log.len() as u64)
    }

    pub fn get_control_state(&self) -> &ControlState {
        &self.replica.control
    }

    pub fn count_event(&mut self, name: &'static str) {
        *self.event_counts.entry(name).or_default() += 1;
    }

    pub fn get_event_count(&self, name: &str) -> u64 {
        self.event_counts.get(name).copied().unwrap_or(0)
    }

    /// A log node has applied control sections. The model has applied the records themselves.
    pub fn check_control_state(&self, state: &ControlState) {
        let lsn = state.lsn;
        assert!(lsn != self.get_lsn() || *state == self.replica.control, "wrong control state at LSN {lsn}");
    }

    /// A leader reports `changes` for `(after, through]`. It has recorded those of earlier terms as a follower.
    pub fn check_changed_keys(&self, after: Lsn, through: Lsn, changes: &ChangedKeys) {
        let Some(records) = self.log.get(after.0 as usize..through.0 as usize) else { return };
        let mut expected_keys = Vec::new();
        for (lsn, record) in (after.0 + 1..).map(Lsn).zip(records) {
            let Record::Commit(commit) = record else { continue };
            expected_keys.extend(iter_changed_keys(&commit.writes, &[]).map(|(hash, _)| (lsn, hash)));
        }
        let keys = changes.iter().filter_map(|change| match change {
            (lsn, ChangedItem::Key(hash, _)) => Some((lsn, hash)),
            _ => None,
        });
        assert!(keys.eq(expected_keys), "wrong changed keys above LSN {after}");
    }

    /// A log node regards `record` as committed.
    pub fn check_committed_record(&mut self, lsn: Lsn, record: &Record) {
        if let Some(expected) = self.log.get(lsn.0 as usize - 1) {
            return assert!(record == expected, "lost record: two different records were committed at LSN {lsn}");
        }
        assert_eq!(lsn, self.get_lsn().next(), "the log has a gap");
        self.log.push(record.clone());
        if let Record::FenceSession(_) = record {
            self.count_event("fenced sessions");
        }
        if let Record::Commit(commit) = record {
            self.locks.check_commit(commit.transaction, &self.replica.control);
        }
        let keys = self.replica.apply_record(lsn, record);
        if let Record::AssignShards(assignments) = record {
            for ShardAssignment { shard, replicas, owner } in assignments {
                assert!(
                    owner.iter().all(|owner| replicas.contains(&owner.node)),
                    "lost locks: the owner of {shard} is no replica"
                );
            }
        }
        let mut rows = keys.iter().filter_map(|key| self.replica.accounts.get(key));
        if let Some((first_row, attempt)) = rows.find_map(|(_, row)| self.attempts.remove_entry(row)) {
            assert!(
                self.outcomes.insert(first_row, Some(lsn)).is_none(),
                "a failed transaction committed at LSN {lsn}"
            );
            self.check_committed_reads(&attempt, lsn);
        }
        for key in keys {
            let account = self.replica.accounts.get(&key).cloned();
            self.history.entry(key).or_default().push((lsn, account));
        }
        if let Record::Commit(Commit { transaction, .. }) = record {
            assert!(self.committed_transactions.insert(*transaction), "{transaction} committed twice");
        }
    }

    /// A commit proves that no lock was lost. So each locked row is unchanged, and each read after a lock includes the
    /// commit of its previous holder.
    fn check_committed_reads(&mut self, attempt: &Attempt, commit_lsn: Lsn) {
        let mut min_lsn = attempt.start_lsn;
        for read in &attempt.reads {
            if matches!(read.kind, ReadKind::Locked | ReadKind::HandedOver) {
                self.check_read(read, Lsn(commit_lsn.0 - 1));
                min_lsn = min_lsn.max(self.lock_holder_lsns.insert(read.key.clone(), commit_lsn).unwrap_or_default());
            } else {
                self.check_read(read, min_lsn);
            }
        }
    }

    pub fn register_commit(&mut self, attempt: &Attempt) {
        self.attempts.extend(attempt.first_row.clone().map(|row| (row, attempt.clone())));
    }

    /// Checks the `result` with which `attempt` ended at its client.
    pub fn check_outcome(&mut self, attempt: &Attempt, result: &Result<Option<Lsn>>) {
        let has_read = |kind| attempt.reads.iter().any(|read| read.kind == kind);
        let error_kind = result.as_ref().err().map(|error| error.kind);
        let events = [
            ("commits", result.is_ok()),
            ("commits after a cached read", result.is_ok() && has_read(ReadKind::Cached)),
            ("commits after a hand-over", result.is_ok() && has_read(ReadKind::HandedOver)),
            ("aborts", result.is_err()),
            ("aborts after a hand-over", result.is_err() && has_read(ReadKind::HandedOver)),
            ("duplicate keys", error_kind == Some(ErrorKind::UniqueViolation)),
            ("refused writes", error_kind == Some(ErrorKind::DiskFull)),
        ];
        events.into_iter().filter(|&(_, has_occurred)| has_occurred).for_each(|(name, _)| self.count_event(name));
        assert_ne!(error_kind, Some(ErrorKind::Internal), "{result:?}");
        if result.is_ok() {
            self.check_visible_reads(attempt);
        }
        if let Some(first_row) = attempt.first_row.as_ref().filter(|_| error_kind != Some(ErrorKind::OutcomeUnknown)) {
            let outcome = result.clone().ok().flatten();
            assert_eq!(outcome, *self.outcomes.entry(first_row.clone()).or_default(), "wrong outcome: {result:?}");
        }
    }

    /// Checks reads that the user has seen, whether or not `attempt` commits.
    pub fn check_visible_reads(&self, attempt: &Attempt) {
        attempt.reads.iter().for_each(|read| self.check_read(read, attempt.start_lsn));
    }

    /// Requires that `read` returned the committed state at `min_lsn` or at a later position.
    fn check_read(&self, Read { key, row, kind }: &Read, min_lsn: Lsn) {
        let newer_states = self.history.get(key).into_iter().flatten().rev().take_while(|(lsn, _)| *lsn > min_lsn);
        let mut accounts = newer_states.map(|(_, account)| account.as_ref()).chain([self.get_account_at(key, min_lsn)]);
        let anomaly = match kind {
            ReadKind::Snapshot | ReadKind::Locked => "stale read",
            ReadKind::Cached => "stale cached read",
            ReadKind::HandedOver => "dirty read",
        };
        let is_valid = accounts.any(|account| account.map(|(_, row)| row) == row.as_ref());
        assert!(is_valid, "{anomaly}: the row of key {key:?} is not live at or above LSN {min_lsn}");
    }

    pub fn get_account_at(&self, key: &Bytes, read_lsn: Lsn) -> Option<&Account> {
        self.history.get(key)?.iter().rfind(|(lsn, _)| *lsn <= read_lsn)?.1.as_ref()
    }

    /// The column files hold `rows` at `watermark`.
    pub fn check_column_files(&self, watermark: Lsn, rows: &[(Bytes, Account)]) {
        let expected_rows: Vec<(Bytes, Account)> = self
            .history
            .keys()
            .filter_map(|key| Some((key.clone(), self.get_account_at(key, watermark)?.clone())))
            .collect();
        assert!(rows == expected_rows, "wrong column files at LSN {watermark}: {rows:?}, expected {expected_rows:?}");
    }
}
