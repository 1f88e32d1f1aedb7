//! Requests that page servers serve. A request for a shard that the server does not hold, or for locks that it does
//! not own, fails with `WrongNode`. A request at a position that is not applied yet waits for it.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use waterline_types::{
    Direction, Epoch, KeyRange, Lsn, RowVersion, SessionId, ShardId, ShardSet, TableId, TransactionId,
};

use crate::change_batch::ChangeBatch;
use crate::define_service;
pub use crate::lock_mode::LockMode;

define_service! {
    pub enum PageRequest {
        Read -> Vec<Option<RowVersion>>,
        GetChanges -> Changes,
        Lock -> LockReply,
        ValidateReads -> ReadValidation,
        ReserveKeys -> ReservedKeys,
        Release -> (),
        ReleaseLockEarly -> (),
        Evict -> (),
        GetWaitEdges -> Vec<WaitEdge>,
        GetWaitGraph -> WaitGraph,
        GetBusyTables -> Vec<(TableId, u64)>,
        ReportWaits -> Vec<WaitEdge>,
        TraceVersions -> Lsn,
        GetLayerSummary -> LayerSummary,
        CopyVersions -> VersionPage,
        PurgeLayers -> (),
        PollLockConflicts -> Vec<LockConflict>,
        LocateVersions -> Vec<Option<VersionLocation>>,
        RecoverLocks -> RecoveredLocks,
        EndTransactions -> (),
        RecallReservation -> (),
        InstallClaims -> (),
    }
}

pub type ShardEpochs = SmallVec<[(ShardId, Epoch); 4]>;

/// A [`Read`] or [`Lock`] of several keys whose rows exceed this size fails with `LimitExceeded`. The client divides it.
pub const MAX_REPLY_ROW_BYTES: usize = 16 * 1024 * 1024;

/// Returns each key's live version at `lsn`, from either tier. May fail with `BelowHorizon` if `lsn` is below the
/// eviction horizon.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub table: TableId,
    pub keys: Vec<Bytes>,
    pub lsn: Lsn,
}

/// Returns, in key order, the newest version in `(base_lsn, lsn]` of each key that has one.
///
/// Fails with `BelowHorizon` if `base_lsn` or `lsn` is below the eviction horizon.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetChanges {
    pub table: TableId,
    pub range: KeyRange,
    pub shards: ShardSet,
    /// `None` means the server's eviction horizon, or 0 if `tiered_lsn` is set and the table is resident.
    pub base_lsn: Option<Lsn>,
    pub lsn: Lsn,
    /// Set by a caller that needs deletions only to mask column files, which it reads at this position or above. The
    /// reply then has no deletion at or below it, and none at all if its base is 0.
    pub tiered_lsn: Option<Lsn>,
    pub direction: Direction,
    /// Also limits the reply's size: see [`Self::get_max_reply_bytes`].
    pub max_count: u32,
}

/// The size at which a reply to a `GetChanges` of few changes ends.
pub const MIN_CHANGES_BYTES: usize = 128 << 10;
const BYTES_PER_CHANGE: usize = 128;

impl GetChanges {
    /// The reply ends with the change that reaches this size, or earlier if the server is short of memory.
    pub fn get_max_reply_bytes(&self) -> usize {
        (self.max_count as usize * BYTES_PER_CHANGE).max(MIN_CHANGES_BYTES)
    }

    /// Returns the highest `max_count` whose reply ends at `reply_bytes`, which is at least `MIN_CHANGES_BYTES`.
    pub fn count_changes_within(reply_bytes: usize) -> u32 {
        (reply_bytes / BYTES_PER_CHANGE) as u32
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Changes {
    pub base_lsn: Lsn,
    pub changes: ChangeBatch,
    /// If false, `changes` is not empty and the range continues after its last key.
    pub is_complete: bool,
    /// The base is 0 and deletions above `tiered_lsn` may be missing, so the changes cannot mask column files.
    pub lacks_deletions: bool,
    /// The server has chosen the base, and the column files have no row of the range at or below it, in any shard.
    pub lacks_cold_rows: bool,
}

/// Returns where recent cold reads found `versions`, each a key and the LSN of its commit. Reads no file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocateVersions {
    pub table: TableId,
    pub versions: Vec<(Bytes, Lsn)>,
}

/// A row of a column file, which compaction may have replaced since.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VersionLocation {
    pub file_id: u128,
    pub position: u64,
}

/// Asks a replica what it can supply of `shards` at or below `lsn`, which it applies first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetLayerSummary {
    pub shards: ShardSet,
    pub lsn: Lsn,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LayerSummary {
    /// The requested shards that the replica serves with a horizon at or below the requested LSN.
    pub shards: ShardSet,
    /// The highest horizon among them.
    pub horizon: Lsn,
    /// The LSN above which the replica has every deletion. It is at least `horizon`.
    pub min_base_lsn: Lsn,
    pub tables: BTreeSet<TableId>,
    /// The highest LSN of each layer.
    pub max_lsns: Vec<Lsn>,
}

/// Returns the next page of a table's versions, in ascending key order and, within a key, descending LSN order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyVersions {
    pub table: TableId,
    pub shards: ShardSet,
    /// Selects every version in (`base_lsn`, `lsn`]. `None` selects the newest version of each key whose newest version
    /// is at or below `lsn`, as far as the replica has cached them.
    pub base_lsn: Option<Lsn>,
    pub lsn: Lsn,
    pub min_applied_lsn: Lsn,
    /// The key and LSN of the previous page's last version.
    pub after: Option<(Bytes, Lsn)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VersionPage {
    pub versions: ChangeBatch,
    pub is_complete: bool,
    pub limits: VersionLimits,
}

/// Which versions above its horizon a page server has discarded.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct VersionLimits {
    /// Versions that were replaced at or below this LSN may be missing.
    pub history_lsn: Lsn,
    /// Deletions at or below this LSN may be missing, together with all earlier versions of their keys.
    pub purged_lsn: Lsn,
}

impl VersionLimits {
    #[must_use]
    pub fn combine_with(self, other: Self) -> Self {
        Self { history_lsn: self.history_lsn.max(other.history_lsn), purged_lsn: self.purged_lsn.max(other.purged_lsn) }
    }
}

/// Follows the versions of a key back from the one committed at `lsn`, toward `base_lsn`. Returns a version's LSN since
/// which the key was never absent. It may stop early.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TraceVersions {
    pub table: TableId,
    pub key: Bytes,
    pub base_lsn: Lsn,
    pub lsn: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockTarget {
    pub table: TableId,
    pub key: Bytes,
    pub mode: LockMode,
    /// If false, only the key's existence is needed, and a version in the reply has an empty row.
    pub returns_row: bool,
}

/// What a [`Lock`] request does at a conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockWait {
    Always,
    /// Fails with `KeyInTransition` as soon as another transaction holds the key in mode `InsertOrDelete`.
    WhileKeyIsStable,
    /// Fails with `LockNotAvailable`. It waits only for the resolution of a [`LockConflict`].
    Never,
    /// Fails at once, for keys that are being inserted. If one exists, the owner releases the request before it replies.
    NeverAndOnlyIfAbsent,
    /// Takes no lock: the reply has the versions but no epochs. Only clients of cluster version 5 and below send it, to which
    /// that means that their reservation of the rows was declined.
    Revocable,
    /// Fails with `LockNotAvailable`, even for a provisional holder. The locks are provisional: a request that meets one
    /// causes a [`LockConflict`]. Those of the transaction's requests below `min_number` stop being provisional.
    Provisional {
        min_number: u32,
    },
}

/// A request waits for a provisional lock of `holder`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LockConflict {
    pub holder: TransactionId,
    /// From `hash_table_key_to_u64`.
    pub key_hash: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resolution {
    /// The holder may rely on the lock.
    Confirmed,
    /// The holder will never rely on a provisional lock of the key from a request with one of these numbers.
    Revoked(std::ops::RangeInclusive<u32>),
}

/// Applies `resolutions`, waits until the transactions of `session` have unresolved conflicts, and returns them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollLockConflicts {
    pub session: SessionId,
    pub resolutions: Vec<(LockConflict, Resolution)>,
}

/// Locks keys, present or absent, and returns their newest committed versions. Locking a held key again is harmless.
///
/// Fails with `Deadlock`, `LockNotAvailable` or `Overloaded`, or with `Canceled` if the request was released or its
/// transaction has ended. Locks that a failed request took stay until they are released.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lock {
    pub transaction: TransactionId,
    /// Increases with each request of the transaction, from 1. A retry has the same number, and may have other targets.
    pub request_number: u32,
    pub targets: Vec<LockTarget>,
    pub wait: LockWait,
    /// The reply may have a predecessor. Applies only to a single target of mode `ForNoKeyUpdate` or stronger.
    pub accepts_hand_over: bool,
    /// An earlier request for the same single target. It is released, and this one takes its position in the queue.
    pub replaced_number: Option<u32>,
    /// The owner applies this position first. It must cover any commit that wrote a target without locking it and,
    /// if the request does not wait, any commit whose locks the caller expects to be gone.
    /// It also covers the layout that routes the request. An owner of a later epoch refuses that, if both support version 5.
    pub min_lsn: Lsn,
}

/// Whether other transactions compete for a row, so that a [`ReleaseLockEarly`] is worth sending.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Contention {
    #[default]
    None,
    /// One of the row's last few requests met a holder.
    Recent,
    /// This request did.
    Current,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LockReply {
    /// The epoch of every shard in the request.
    pub epochs: ShardEpochs,
    /// At least the LSN of every version returned, and of every deletion behind an absent key.
    pub applied_lsn: Lsn,
    /// One per target.
    pub versions: Vec<Option<RowVersion>>,
    pub contention: Contention,
    /// If set, the version is the uncommitted row of this transaction and has the LSN `Lsn::MAX`. Nothing derived from
    /// it may reach a client before a commit that names the predecessor has succeeded.
    pub predecessor: Option<TransactionId>,
    /// The indexes of the reserved targets, ascending, each with a reservation under which it may be written despite the lock.
    pub reservations: Vec<(u32, Reservation)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    pub holder: TransactionId,
    /// Open transactions may rely on it, so it ends through [`RecallReservation`] and not by another client's abort record.
    pub is_blocking: bool,
}

/// Makes every later grant of an absent key in `range` name `transaction`, until that is aborted. Fails with
/// `LockNotAvailable` if `range` overlaps a range lock or another reservation. A transaction reserves at most one range.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReserveKeys {
    pub transaction: TransactionId,
    pub table: TableId,
    pub range: KeyRange,
    pub shards: ShardSet,
    /// See [`Reservation::is_blocking`].
    pub is_blocking: bool,
}

/// Reports a [`LockConflict`] to the client of `holder`, if that still has a blocking reservation. Does not wait for its end.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RecallReservation {
    pub holder: TransactionId,
}

/// Gives `transactions` the locks on the keys that they have inserted under the reservation of `holder`. Other transactions lose
/// their locks on those keys. Does nothing once the reservation has ended, or in a shard whose epoch is not in `epochs`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InstallClaims {
    pub holder: TransactionId,
    pub epochs: ShardEpochs,
    pub transactions: Vec<HeldLocks>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReservedKeys {
    pub epochs: ShardEpochs,
    /// The keys in the range that were granted earlier and are still held.
    pub locked_keys: Vec<Bytes>,
}

/// Offers a locked row to its next waiter. It is sent once the commit that writes `row` has been submitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseLockEarly {
    pub transaction: TransactionId,
    pub table: TableId,
    pub key: Bytes,
    pub row: Bytes,
}

const COMMIT_LOCK_TABLE_FLAG: u32 = 1 << 31;

/// Returns the table under which a SERIALIZABLE transaction locks the keys that it read and wrote in `table`, while it
/// commits. A writer that has not begun to commit will follow it in the log, so its row locks must not conflict with
/// those. If a real table has this id, the conflicts that result are harmless.
pub fn get_commit_lock_table(table: TableId) -> TableId {
    TableId(!table.0 | COMMIT_LOCK_TABLE_FLAG)
}

pub fn is_commit_lock_table(table: TableId) -> bool {
    table.0 & COMMIT_LOCK_TABLE_FLAG != 0
}

pub const SERIALIZATION_MESSAGE: &str = "could not serialize access due to read/write dependencies among transactions";

/// For SERIALIZABLE: takes shared commit locks on the parts of `ranges` in `shards`, then fails with
/// `SerializationFailure` if a key in them has changed above `snapshot_lsn` or another transaction is committing one.
/// Until the locks are released, SERIALIZABLE writers of keys in the ranges wait to commit.
///
/// With a `snapshot_lsn` of `Lsn::MAX` it validates nothing and waits for the current writers instead, as DDL does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ValidateReads {
    pub transaction: TransactionId,
    pub request_number: u32,
    pub shards: ShardSet,
    pub ranges: Vec<(TableId, KeyRange)>,
    pub snapshot_lsn: Lsn,
    /// The owner applies this position first, so that it sees the changes that were acknowledged before the commit.
    /// Like [`Lock::min_lsn`], it covers the layout that routes the request.
    pub min_lsn: Lsn,
    /// The ranges neither wait for nor block these sessions, whose writers the caller has excluded by other means.
    pub exempt_sessions: Vec<SessionId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadValidation {
    pub epochs: ShardEpochs,
    /// The ranges are locked, but the caller must check them, because changes above the snapshot were evicted.
    pub is_below_horizon: bool,
}

/// Cancels requests and releases their locks. Never sent for a transaction whose commit was submitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Release {
    pub transaction: TransactionId,
    /// The request numbers to undo, as at a rollback to a savepoint; these are rejected if they arrive later.
    /// A lock that a later request has asked for again stays.
    /// `None` ends the transaction.
    pub request_numbers: Option<std::ops::RangeInclusive<u32>>,
}

/// Reports all locks that `session` holds in shards whose owner has changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoverLocks {
    pub session: SessionId,
    pub changes: Vec<EpochChange>,
    pub transactions: Vec<HeldLocks>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EpochChange {
    pub shard: ShardId,
    /// The last epoch under which the session is known to have held its locks.
    pub previous_epoch: Epoch,
    pub epoch: Epoch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldLocks {
    pub transaction: TransactionId,
    /// In the order of their request numbers.
    pub rows: Vec<HeldRow>,
    pub ranges: Vec<ValidateReads>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldRow {
    pub table: TableId,
    pub key: SmallVec<[u8; 16]>,
    pub mode: LockMode,
    pub request_number: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecoveredLocks {
    /// The reported epochs that are current at this server.
    pub epochs: ShardEpochs,
    /// The session's locks in these shards are held under `epochs`. Those in the other shards of `epochs` are lost.
    pub recovered_shards: ShardSet,
}

/// Releases the locks and reservations of transactions that have ended. `min_lsn` covers their commits, and is applied first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndTransactions {
    pub transactions: Vec<TransactionId>,
    pub min_lsn: Lsn,
}

/// Waits until the published watermark reaches `lsn`, raises the eviction horizon to it, and drops every cache.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Evict {
    pub lsn: Lsn,
}

/// Waits until the published watermark reaches `lsn`, and the layers satisfy every purge that is logged up to there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PurgeLayers {
    pub lsn: Lsn,
}

/// Returns the recent point reads of each table. A new replica loads the busy ones before it takes over.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetBusyTables;

/// Returns the edges that lead from the waiting transactions of one session to the transactions that block them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetWaitEdges {
    pub session: SessionId,
}

/// Returns the server's part of the wait-for graph. Page servers exchange these to detect deadlocks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetWaitGraph;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WaitGraph {
    /// The server's shards before it listed the edges. The edges are void once one of these epochs has ended.
    pub epochs: ShardEpochs,
    pub edges: Vec<WaitEdge>,
}

/// Adds the waits inside a compute node to the wait-for graph, for a short time or until the node's next report.
/// Returns those of its previous edges that must fail to break a deadlock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportWaits {
    pub node: u32,
    pub edges: Vec<WaitEdge>,
}

/// A vertex of the wait-for graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Participant {
    Transaction(TransactionId),
    /// A process of a compute node. It may run several transactions, and has locks of its own.
    Process {
        node: u32,
        pid: i32,
    },
    /// Joins the requests that wait for one row in one mode to the transactions that block them.
    Row {
        key_hash: u64,
        mode: LockMode,
        accepts_hand_over: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WaitEdge {
    pub waiter: Participant,
    /// Tells successive waits of `waiter` apart.
    pub request_number: u32,
    pub holder: Participant,
    /// Whether the wait can be ended with an error.
    pub can_fail: bool,
    /// `holder` only precedes `waiter` in the queue of an advisory lock, so reordering that queue ends the wait.
    pub is_soft: bool,
}
