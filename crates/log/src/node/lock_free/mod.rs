//! The leader's half of lock-free commits. [`waterline_protocol::marks`] has the invariant and the client's half.
//!
//! The sequencer calls [`LockFreeState::check_commit`] in the step that assigns a commit's LSN, after every other delay, and
//! [`LockFreeState::end_transaction`] when it appends a decision. The commits that this unblocks are sequenced before the next
//! request is read.

mod lock_history;
mod mark_table;
mod modes;
mod requests;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use foldhash::fast::FixedState;
use waterline_protocol::marks::{Generation, MAX_MARK_WAIT_MS, Marks, RowLock, Verdict};
use waterline_protocol::page::LockMode;
use waterline_types::{ClusterVersion, ControlState, Error, Lsn, Record, SessionId, TransactionId, error};

use self::lock_history::LockHistory;
use self::mark_table::MarkTable;
use super::commit_block::CommitView;
use super::dependents::Submission;
use crate::consensus::TICK_MS;

/// A generation holds commits for missing reports this long. It suffices to fence a silent session, with the default timeout.
const MAX_HOLD_TICKS: u64 = 1200 / TICK_MS;
/// Further commits are aborted instead of waiting.
const MAX_WAITING_COUNT: usize = 1 << 17;
/// How long a row's [`Contention`] is remembered.
const CONTENTION_TICKS: u64 = 1000 / TICK_MS;
/// 2 MiB. With the 6,000 locks that are in flight during a burst, one lock request in 200 is repeated needlessly.
const MAX_HISTORY_ENTRY_COUNT: usize = 1 << 17;

#[derive(Clone, Copy)]
pub struct LockFreeOptions {
    pub is_enabled: bool,
    /// The size of the cache of incremented rows. A small one also shrinks the history of locks.
    pub row_cache_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Blocker {
    Reports,
    TableMarks,
    Row(u32),
}

pub(super) enum CheckResult {
    Pass,
    Wait(Blocker),
    Abort(Error),
}

/// A row for which a lock-free commit has waited.
struct Contention {
    wait_tick: u64,
    /// The last transaction whose mark was not stored, until its grant. The row's queue at its owner lasts that long.
    last_waiter: Option<TransactionId>,
}

pub(super) struct LockFreeState<S> {
    is_configured: bool,
    generation: Generation,
    /// The committed position at the start of the term.
    first_lsn: Lsn,
    unreported_sessions: BTreeSet<SessionId>,
    /// Whether a commit has met `unreported_sessions`.
    is_report_needed: bool,
    hold_end_tick: u64,
    marks: MarkTable,
    history: LockHistory,
    contended_rows: HashMap<u32, Contention, FixedState>,
    /// With ascending numbers, so that the commits of a row keep their order.
    waiting: BTreeMap<(Blocker, u64), Submission<S>>,
    wait_count: u64,
    unblocked: VecDeque<Submission<S>>,
    tick_count: u64,
}

impl<S> LockFreeState<S> {
    pub fn new(options: LockFreeOptions, state: &ControlState, term: u64) -> Self {
        let mut lock_free = Self {
            is_configured: options.is_enabled,
            generation: Generation { term, is_enabled: false },
            first_lsn: state.lsn,
            unreported_sessions: BTreeSet::new(),
            is_report_needed: false,
            hold_end_tick: 0,
            marks: MarkTable::default(),
            history: LockHistory::new((options.row_cache_bytes / 64).min(MAX_HISTORY_ENTRY_COUNT)),
            contended_rows: HashMap::default(),
            waiting: BTreeMap::new(),
            wait_count: 0,
            unblocked: VecDeque::new(),
            tick_count: 0,
        };
        lock_free.enable_if_supported(state);
        lock_free
    }

    /// The open sessions may hold locks whose marks this leader lacks.
    fn enable_if_supported(&mut self, state: &ControlState) {
        if self.is_configured && state.version >= ClusterVersion::V6 && !self.generation.is_enabled {
            self.generation.is_enabled = true;
            self.unreported_sessions = state.sessions.keys().copied().collect();
            self.hold_end_tick = self.tick_count + MAX_HOLD_TICKS;
        }
    }

    pub fn prefetch_history(&self, locks: &[RowLock]) {
        self.history.prefetch_entries(locks);
    }

    /// `wait_end_tick` is the end of the commit's wait for marks, which the first such wait sets.
    #[inline]
    pub fn check_commit(&mut self, commit: &CommitView<'_>, wait_end_tick: &mut Option<u64>) -> CheckResult {
        let is_overtaken =
            |&(lock, lsn): &(RowLock, Lsn)| self.history.find_row_conflict(lock).max(self.first_lsn) > lsn;
        if commit.unmarked_locks.iter().any(is_overtaken) {
            return CheckResult::Abort(error!(
                SerializationFailure,
                "a lock-free commit has overtaken an unmarked lock"
            ));
        }
        if commit.locks.is_empty() {
            return CheckResult::Pass;
        }
        let has_capacity = self.waiting.len() < MAX_WAITING_COUNT;
        if !self.generation.is_enabled || !self.unreported_sessions.is_empty() {
            self.is_report_needed |= self.generation.is_enabled;
            return match self.tick_count < self.hold_end_tick && has_capacity {
                true => CheckResult::Wait(Blocker::Reports),
                false => CheckResult::Abort(Verdict::Disabled.to_error()),
            };
        }
        let transaction = commit.summary.head.transaction;
        let find_blocker = |&lock: &RowLock| match self.marks.has_row_conflict(transaction, lock) {
            true => Some(Blocker::Row(lock.key_hash)),
            false => self.marks.has_table_conflict(transaction, lock).then_some(Blocker::TableMarks),
        };
        let Some(blocker) = commit.locks.iter().find_map(find_blocker) else { return CheckResult::Pass };
        if let Blocker::Row(key_hash) = blocker {
            let contention =
                self.contended_rows.entry(key_hash).or_insert(Contention { wait_tick: 0, last_waiter: None });
            contention.wait_tick = self.tick_count;
        }
        let end_tick = *wait_end_tick.get_or_insert_with(|| {
            metrics::counter!("waterline_log_mark_waits_total").increment(1);
            self.tick_count + u64::from(commit.max_wait_ms.min(MAX_MARK_WAIT_MS)) / TICK_MS
        });
        if self.tick_count < end_tick && has_capacity {
            return CheckResult::Wait(blocker);
        }
        metrics::counter!("waterline_log_mark_timeouts_total").increment(1);
        CheckResult::Abort(Verdict::RowMarked.to_error())
    }

    pub fn hold_commit(&mut self, blocker: Blocker, submission: Submission<S>) {
        self.wait_count += 1;
        self.waiting.insert((blocker, self.wait_count), submission);
    }

    /// Returns how many times a commit has begun to wait.
    pub fn get_wait_count(&self) -> u64 {
        self.wait_count
    }

    /// The caller submits it again.
    #[inline]
    pub fn take_unblocked_commit(&mut self) -> Option<Submission<S>> {
        self.unblocked.pop_front()
    }

    fn unblock_commits(&mut self, blocker: Blocker) {
        let commits = self.waiting.extract_if((blocker, 0)..=(blocker, u64::MAX), |_, _| true);
        self.unblocked.extend(commits.map(|(_, submission)| submission));
    }

    #[inline]
    pub fn record_commit(&mut self, commit: &CommitView<'_>, lsn: Lsn) {
        commit.locks.iter().for_each(|&lock| self.history.record_lock(lock, lsn));
        self.end_transaction(commit.summary.head.transaction);
    }

    /// For any record but a commit. `state` includes it.
    pub fn apply_record(&mut self, record: &Record, state: &ControlState) {
        match *record {
            Record::Abort { transaction, .. } => self.end_transaction(transaction),
            Record::FenceSession(session) => {
                self.marks.list_transactions(session).into_iter().for_each(|each| self.end_transaction(each));
                self.finish_report(session);
            }
            Record::RaiseClusterVersion(_) => self.enable_if_supported(state),
            _ => {}
        }
    }

    /// Also ends the earlier transactions of its slot.
    #[inline]
    fn end_transaction(&mut self, transaction: TransactionId) {
        let Some(marks) = self.marks.remove_marks(transaction).filter(|_| !self.waiting.is_empty()) else { return };
        marks.rows.iter().for_each(|row| self.unblock_commits(Blocker::Row(row.key_hash)));
        if marks.has_table_marks() {
            self.unblock_commits(Blocker::TableMarks);
        }
    }

    fn finish_report(&mut self, session: SessionId) {
        if self.unreported_sessions.remove(&session) && self.unreported_sessions.is_empty() {
            self.unblock_commits(Blocker::Reports);
        }
    }

    /// Returns the sessions whose missing reports keep a commit from being lock-free.
    pub fn iter_blocking_sessions(&self) -> impl Iterator<Item = SessionId> {
        self.unreported_sessions.iter().copied().filter(|_| self.is_report_needed)
    }

    /// Returns false if `transaction` has ended. Otherwise its slot's earlier transactions have.
    fn admit_transaction(&mut self, transaction: TransactionId, state: &ControlState) -> bool {
        let is_open = state.is_undecided(transaction) && !self.marks.has_ended(transaction);
        if let Some(sequence) = transaction.sequence.checked_sub(1).filter(|_| is_open) {
            self.end_transaction(TransactionId { sequence, ..transaction });
        }
        is_open
    }

    /// Returns whether `transaction` joins a queue for a contended row. Its mark would block commits until it has left that.
    fn track_queue(&mut self, transaction: TransactionId, lock: RowLock, is_granted: bool) -> bool {
        let contention = self.contended_rows.get_mut(&lock.key_hash).filter(|_| lock.mode > LockMode::KeyShare);
        let Some(Contention { last_waiter, .. }) = contention else { return false };
        last_waiter.take_if(|waiter| is_granted && *waiter == transaction);
        // The row is unmarked between two holders of its queue.
        let is_queued = !is_granted && (last_waiter.is_some() || self.marks.has_row_conflict(transaction, lock));
        if is_queued {
            *last_waiter = Some(transaction);
        }
        is_queued
    }

    fn find_last_conflict(&self, marks: &Marks) -> Lsn {
        let row_lsns = marks.rows.iter().map(|&row| self.history.find_row_conflict(row));
        let tables = marks.tables.iter().chain(&marks.escalated_tables);
        let table_lsns = tables.map(|&(table, mode)| self.history.find_table_conflict(table, mode));
        row_lsns.chain(table_lsns).fold(self.first_lsn, Lsn::max)
    }

    /// Unblocks the commits whose waits have timed out, so that their next check aborts them.
    pub fn tick(&mut self) {
        self.tick_count += 1;
        let expired = self.waiting.extract_if(.., |(blocker, _), submission| match blocker {
            Blocker::Reports => self.tick_count >= self.hold_end_tick,
            _ => submission.record.wait_end_tick.is_some_and(|tick| self.tick_count >= tick),
        });
        self.unblocked.extend(expired.map(|(_, submission)| submission));
        self.contended_rows.retain(|_, contention| self.tick_count < contention.wait_tick + CONTENTION_TICKS);
    }

    pub fn into_tokens(self) -> impl Iterator<Item = S> {
        self.waiting.into_values().chain(self.unblocked).map(|submission| submission.token)
    }
}
