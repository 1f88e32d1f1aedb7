//! Lock-free commits, and the marks that exclude them from locked rows. See docs/internals/lock-free-commits.md.
//!
//! A lock-free commit names row locks that no page server has granted. A transaction that does lock a row also *marks* it at
//! the log leader, in parallel.
//!
//! **Invariant.** While a row is marked, no lock-free commit with a conflicting lock gets an LSN, and the holder has seen every
//! such commit from before its mark. So a lock-free transaction acts as if it took its locks, ran and committed at its LSN.
//!
//! The leader keeps marks in memory only. A client must follow these rules:
//!
//! 1. It adds a lock to the transaction's [`Marks`] before it requests the lock, also while lock-free commits are disabled.
//!    It keeps them until the transaction is decided, or is rolled back.
//! 2. A session calls [`SyncMarks`] before its first lock request, and then every `HEARTBEAT_INTERVAL`. The *current
//!    generation* is the highest of any [`MarkStatus`]. It must become current before the report for it is built.
//! 3. While the current generation is enabled, a grant is used only after a [`MarkReply`] with `is_stored`, and only if its owner
//!    had applied the reply's `lsn`. Otherwise the lock is requested again at that position. While it is disabled, the owner
//!    must have applied [`MarkStatus::first_lsn`].
//! 4. A reply to [`MarkRows`] or [`ReleaseMarks`] from below the current generation is void, and the request is sent again.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use waterline_types::{Commit, Error, ErrorKind, Lsn, SessionId, TableId, TransactionId};

use crate::page::LockMode;

/// Bounds the wait of a commit for marks. The commit may hold locks, and deadlock detection does not see its wait.
pub const MAX_MARK_WAIT_MS: u32 = 100;
/// A transaction's further rows are marked in a [`KeyBitSet`].
pub const MAX_ROW_MARK_COUNT: usize = 4096;
const KEY_BIT_COUNT: usize = 1 << 20;

/// The lifetime of a leader's marks. A new one begins with each term, and when cluster version 6 is finalized.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation {
    pub term: u64,
    /// `settings.lock_free_commits` of the leader, in cluster version 6 or above. If false, marks need not be sent.
    pub is_enabled: bool,
}

/// A lock on a row that exists. Modes conflict as in [`LockMode::conflicts_with`]. A probe is never stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowLock {
    pub table: TableId,
    /// From `hash_table_key`.
    #[serde(with = "postcard::fixint::le")]
    pub key_hash: u32,
    pub mode: LockMode,
}

/// A superset of key hashes, of constant size.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyBitSet(Vec<u64>);

impl KeyBitSet {
    fn locate_bit(key_hash: u32) -> (usize, u64) {
        (key_hash as usize % KEY_BIT_COUNT / 64, 1 << (key_hash % 64))
    }

    fn insert_hash(&mut self, key_hash: u32) {
        let (index, bit) = Self::locate_bit(key_hash);
        self.0.resize(KEY_BIT_COUNT / 64, 0);
        self.0[index] |= bit;
    }

    pub fn contains_hash(&self, key_hash: u32) -> bool {
        let (index, bit) = Self::locate_bit(key_hash);
        self.0.get(index).is_some_and(|word| word & bit != 0)
    }
}

/// What one transaction has locked. [`Self::add_marks`] bounds its size.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    /// May have duplicates.
    pub rows: SmallVec<[RowLock; 2]>,
    /// Each covers every row of its table in its mode. For locks on tables and ranges, but not for SERIALIZABLE's read ranges.
    pub tables: Vec<(TableId, LockMode)>,
    /// The tables and modes of the rows in `escalated_keys`.
    pub escalated_tables: Vec<(TableId, LockMode)>,
    pub escalated_keys: KeyBitSet,
}

fn insert_unique<T: PartialEq>(items: &mut Vec<T>, item: T) {
    if !items.contains(&item) {
        items.push(item);
    }
}

impl Marks {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && !self.has_table_marks()
    }

    /// Returns whether anything but `rows` is marked.
    pub fn has_table_marks(&self) -> bool {
        !self.tables.is_empty() || !self.escalated_tables.is_empty()
    }

    /// Only appends to `rows`. Rows beyond [`MAX_ROW_MARK_COUNT`] are escalated.
    pub fn add_marks(&mut self, other: &Self) {
        for row in other.rows.iter().filter(|row| !row.mode.is_probe()) {
            if self.rows.len() < MAX_ROW_MARK_COUNT {
                self.rows.push(*row);
            } else {
                insert_unique(&mut self.escalated_tables, (row.table, row.mode));
                self.escalated_keys.insert_hash(row.key_hash);
            }
        }
        other.tables.iter().for_each(|&table| insert_unique(&mut self.tables, table));
        other.escalated_tables.iter().for_each(|&table| insert_unique(&mut self.escalated_tables, table));
        let (words, other_words) = (&mut self.escalated_keys.0, &other.escalated_keys.0);
        words.resize(words.len().max(other_words.len()), 0);
        words.iter_mut().zip(other_words).for_each(|(word, other_word)| *word |= other_word);
    }
}

/// Adds `marks` to those of `transaction`. It never waits for another transaction, and repeating it is harmless.
///
/// Only the transaction's end removes marks: its commit or abort record, [`ReleaseMarks`], a later transaction of its slot, or
/// its session's fence. Afterwards this fails with `Canceled`, or with `SessionFenced`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkRows {
    pub transaction: TransactionId,
    pub marks: Marks,
    /// The locks are already granted, so the marks are always stored.
    pub is_granted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkReply {
    pub generation: Generation,
    /// If false, no mark was stored, because transactions queue for one of the rows, and lock-free commits have recently
    /// waited for it. The marks must be sent again after the grant. So a queue of lock holders does not starve those commits.
    pub is_stored: bool,
    /// At least the last lock-free commit with a conflicting lock, and the generation's start. It is committed. Commits under
    /// granted locks do not count. Neither do updates for a `KeyShare` mark, whose grant may thus have an outdated version.
    pub lsn: Lsn,
}

/// Ends transactions that will submit no commit. Their marks are ignored if they arrive later, also in a report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseMarks(pub SmallVec<[TransactionId; 1]>);

/// Returns the leader's generation, after it has taken `report`. Call it through `LogClient::sync_marks`.
///
/// An enabled generation holds lock-free commits until each session that was open at its start has reported or is fenced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SyncMarks {
    pub session: SessionId,
    /// The marks of all open transactions of the session. It is ignored unless the leader has this generation.
    pub report: Option<(Generation, Vec<(TransactionId, Marks)>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkStatus {
    pub generation: Generation,
    /// The committed position at the start of the term. It covers the lock-free commits of earlier leaders.
    pub first_lsn: Lsn,
    /// The session must call again at once, with a report for `generation`.
    pub needs_report: bool,
    /// A hint: if a row of a table with increments was last updated above this position, the leader has its newest version. So
    /// an increment of an outdated version needs no read first if that version was the newest at or above this position.
    pub increment_floor: Lsn,
}

/// What the leader checks in the step that assigns a commit's LSN, beside its `ValidationSet`. That must have a `CachedRead` of
/// each locked row: `ColumnMask::ALL` if the version matters, and otherwise at least the row's existence. Nothing validates a
/// range or an absent key, so a transaction that has read one must take its locks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conditions {
    /// The locks that no page server has granted, which make the commit lock-free. It waits while another transaction has a
    /// conflicting mark. It must insert or delete a key only under a granted lock or a key reservation, which need no mark then.
    pub locks: SmallVec<[RowLock; 4]>,
    /// Bounds that wait, up to [`MAX_MARK_WAIT_MS`]. With 0 the commit does not wait. The hold for reports does not count.
    pub max_wait_ms: u32,
    /// Granted locks without a stored mark, such as a hand-over, each with the position that its owner had applied. The commit
    /// is aborted if a lock-free commit with a conflicting lock, or the generation's start, is above that position.
    pub unmarked_locks: SmallVec<[(RowLock, Lsn); 1]>,
}

impl Conditions {
    pub fn is_empty(&self) -> bool {
        self.locks.is_empty() && self.unmarked_locks.is_empty()
    }
}

/// A `Submit` or `SubmitOnce` of a commit with conditions. Call it through `LogClient::submit_commit`.
///
/// An increment's `valid_lsn` may be arbitrarily old. An abort record ends the commit's wait.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SubmitConditional {
    pub commit: Commit,
    pub conditions: Conditions,
    pub is_first_attempt: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub lsn: Lsn,
    /// If false, the log has the commit's rows as they were submitted. Otherwise those of its increments may differ.
    pub is_rebased: bool,
}

/// Why the leader aborted a commit whose reads were valid. Each is a logged `SerializationFailure`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The wait for a conflicting mark has timed out.
    RowMarked,
    /// An incremented row has changed above `valid_lsn`, and the leader does not have its newest version.
    RowMissing,
    /// The generation is not enabled, or a session has not reported in time. The transaction must take its locks.
    Disabled,
}

impl Verdict {
    fn get_message(self) -> &'static str {
        match self {
            Self::RowMarked => "a row of a lock-free commit is locked",
            Self::RowMissing => "the log leader lacks the newest version of an incremented row",
            Self::Disabled => "the log leader accepts no lock-free commit",
        }
    }

    pub fn to_error(self) -> Error {
        Error::new(ErrorKind::SerializationFailure, self.get_message())
    }

    pub fn from_error(error: &Error) -> Option<Self> {
        [Self::RowMarked, Self::RowMissing, Self::Disabled]
            .into_iter()
            .find(|verdict| error.kind == ErrorKind::SerializationFailure && error.message == verdict.get_message())
    }
}
