//! Models of the clients and of a lock owner in the protocol of lock-free commits, for the scenario of that name.
//!
//! The log nodes are the production code. Unlike those of the production client, these clients' messages are datagrams, which
//! the network reorders and repeats, and each rule that they follow can be broken by a planted fault.

mod checker;
mod owner;
mod session;
mod transaction;

pub use self::checker::LockChecker;
pub use self::owner::LockOwner;
pub use self::session::start_client;
pub use self::transaction::encode_counter;

/// The rows are counters, which each write raises by 1.
pub const ROW_COUNT: u64 = 40;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Workload {
    #[default]
    Random,
    /// Lock holders queue for one row, which others increment.
    Queue,
}

/// A deliberate bug. Those of the leader are changes to its requests and replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum MarkFault {
    /// The leader ignores a commit's locks.
    IgnoreMarks,
    /// The leader ignores the marks of the commit's own session.
    ExemptOwnSession,
    /// The leader checks marks before it holds a commit for its predecessor.
    CheckMarksOnArrival,
    /// The leader removes marks when a commit arrives, before it is decided.
    ReleaseOnArrival,
    /// A mark's reply covers the commits that wrote the row, but not those that only locked it.
    OmitLockingCommits,
    /// A mark's reply does not cover earlier terms.
    OmitEarlierTerms,
    /// The leader stores the marks of transactions that queue for a row.
    StoreQueuedMarks,
    /// A commit waits for marks without a limit.
    WaitWithoutTimeout,
    /// The leader stores a mark that arrives after its transaction's end.
    StoreLateMarks,
    /// The leader ignores the marks of tables.
    IgnoreTableMarks,
    /// The leader ignores the rows beyond `MAX_ROW_MARK_COUNT`.
    IgnoreEscalatedRows,
    /// The leader ignores a commit's unmarked locks.
    IgnoreUnmarkedLocks,
    /// A large transaction leaves its table's rows in the leader's cache.
    KeepRowsAfterIntents,
    /// A new leader waits for no report.
    SkipReportsAfterElection,
    /// The finalization of version 6 waits for no report.
    SkipReportsAfterUpgrade,
    /// A new leader does not fence a silent session sooner than usual.
    KeepSilentSessions,
    /// A client uses a grant whose owner has not applied the position in the mark's reply.
    UseEarlyGrant,
    /// A client does not repeat a mark that was not stored.
    SkipMarkAfterGrant,
    /// A client accepts the reply of an earlier generation.
    AcceptEarlierGeneration,
    /// A client releases its marks at a rollback to a savepoint.
    ReleaseAtSavepoint,
}
