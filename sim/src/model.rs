//! The reference: one log, and the accounts that it defines at every position.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use waterline_types::{
    Commit, ControlState, KeyBuilder, Lsn, Record, Replaced, RowBuilder, SortOrder, TableId, TransactionId, Value,
    WriteBatch,
};

pub const TABLE: TableId = TableId(100);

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
            let expected = replaced.map_or(Replaced::Nothing, |(lsn, _)| Replaced::Version(lsn));
            assert!([expected, Replaced::Unknown].contains(&write.replaced), "lost update at LSN {lsn}");
            keys.push(key);
        }
        keys
    }
}

#[derive(Default)]
pub struct Model {
    /// The record at LSN `index + 1`.
    pub log: Vec<Record>,
    replica: Replica,
    /// By key: the state from each LSN at which it was written.
    history: BTreeMap<Bytes, Vec<(Lsn, Option<Account>)>>,
    commit_lsns: BTreeMap<TransactionId, Lsn>,
    /// Transactions whose clients were told that they did not commit.
    failed_transactions: BTreeSet<TransactionId>,
    /// The key and the uncommitted row that a transaction was handed.
    pub handed_rows: BTreeMap<TransactionId, (Bytes, Bytes)>,
    /// The key and the row that a transaction read from its cache, without a lock.
    pub cached_rows: BTreeMap<TransactionId, (Bytes, Bytes)>,
    /// The ids of the manifests in the one true chain.
    pub manifest_ids: BTreeSet<u128>,
    pub watermark: Lsn,
    /// How often each notable event occurred.
    pub event_counts: BTreeMap<&'static str, u64>,
}

impl Model {
    pub fn get_lsn(&self) -> Lsn {
        Lsn(self.log.len() as u64)
    }

    pub fn get_replica(&self) -> &Replica {
        &self.replica
    }

    pub fn count_event(&mut self, name: &'static str) {
        *self.event_counts.entry(name).or_default() += 1;
    }

    pub fn get_event_count(&self, name: &str) -> u64 {
        self.event_counts.get(name).copied().unwrap_or(0)
    }

    /// A log node regards `record` as committed.
    pub fn check_committed_record(&mut self, lsn: Lsn, record: &Record) {
        if let Some(expected) = self.log.get(lsn.0 as usize - 1) {
            return assert!(record == expected, "lost record: two different records were committed at LSN {lsn}");
        }
        assert_eq!(lsn, self.get_lsn().next(), "the log has a gap");
        self.log.push(record.clone());
        if let Record::Commit(commit) = record
            && let Some((key, row)) = self.handed_rows.remove(&commit.transaction)
        {
            let live_row = self.replica.accounts.get(&key).map(|(_, row)| row);
            assert_eq!(live_row, Some(&row), "dirty read: the commit at LSN {lsn} was handed a row that is not live");
            self.count_event("commits after a hand-over");
        }
        if let Record::Commit(commit) = record
            && let Some((key, row)) = self.cached_rows.remove(&commit.transaction)
        {
            let live_row = self.replica.accounts.get(&key).map(|(_, row)| row);
            assert_eq!(live_row, Some(&row), "stale cached read: the commit at LSN {lsn} read a row that is not live");
            self.count_event("commits after a cached read");
        }
        for key in self.replica.apply_record(lsn, record) {
            let account = self.replica.accounts.get(&key).cloned();
            self.history.entry(key).or_default().push((lsn, account));
        }
        if let Record::Commit(Commit { transaction, .. }) = record {
            assert!(self.commit_lsns.insert(*transaction, lsn).is_none(), "{transaction} committed twice");
            assert!(!self.failed_transactions.contains(transaction), "{transaction} committed after it failed");
        }
    }

    /// A client was told the outcome of `transaction`: its commit LSN, or `None` for a failure.
    pub fn check_outcome(&mut self, transaction: TransactionId, outcome: Option<Lsn>) {
        assert_eq!(outcome, self.commit_lsns.get(&transaction).copied(), "wrong outcome of {transaction}");
        self.failed_transactions.extend(outcome.is_none().then_some(transaction));
        self.count_event(if outcome.is_some() { "commits" } else { "aborts" });
    }

    /// A client was shown `account` by a statement that began when `start_lsn` was committed.
    pub fn check_read(&self, key: &Bytes, account: &Option<Account>, start_lsn: Lsn) {
        let history = self.history.get(key).map_or(&[][..], Vec::as_slice);
        let (older, newer) = history.split_at(history.partition_point(|(lsn, _)| *lsn <= start_lsn));
        let is_current = older.last().and_then(|(_, account)| account.as_ref()) == account.as_ref()
            || newer.iter().any(|(_, newer_account)| newer_account == account);
        assert!(is_current, "stale read: {account:?} was replaced at or before LSN {start_lsn}");
    }

    /// Returns whether a commit in `(after, through]` replaced or deleted a version of `key`.
    pub fn is_replaced_between(&self, key: &Bytes, after: Lsn, through: Lsn) -> bool {
        let mut pairs = self.history.get(key).into_iter().flat_map(|history| history.windows(2));
        pairs.any(|pair| pair[0].1.is_some() && after < pair[1].0 && pair[1].0 <= through)
    }

    /// The column files hold `rows` at `watermark`.
    pub fn check_column_files(&self, watermark: Lsn, rows: &[(Bytes, Account)]) {
        let expected_rows: Vec<(Bytes, Account)> = (self.history.iter())
            .filter_map(|(key, history)| {
                Some((key.clone(), history.iter().rfind(|(lsn, _)| *lsn <= watermark)?.1.clone()?))
            })
            .collect();
        assert!(rows == expected_rows, "wrong column files at LSN {watermark}: {rows:?}, expected {expected_rows:?}");
    }
}
