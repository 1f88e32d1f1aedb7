//! Counts the uses of each fast path, so that an operator or a test can tell whether a workload takes it.

use std::sync::OnceLock;

use metrics::Counter;

use crate::request::{FileRequest, Request};

#[derive(Clone, Copy)]
pub(crate) enum FastPath {
    BackgroundChecks,
    BackgroundLocks,
    BulkLoad,
    CachedReadCommit,
    ColumnScan,
    DeferredChecks,
    EarlyPosition,
    HandOverCommit,
    IncrementCommit,
    Intent,
    LockBatch,
    LockFreeCommit,
    LockRevocation,
    ParallelScan,
    Prefetch,
    RangeBatch,
    ReadWithPosition,
    RepeatedLock,
    ReservationRevocation,
    ReservedInsertCommit,
    ReservedInsertStatement,
    StatementValidation,
}

/// In the order of the variants.
const LABELS: &[&str] = &[
    "background_checks",
    "background_locks",
    "bulk_load",
    "cached_read_commit",
    "column_scan",
    "deferred_checks",
    "early_position",
    "hand_over_commit",
    "increment_commit",
    "intent",
    "lock_batch",
    "lock_free_commit",
    "lock_revocation",
    "parallel_scan",
    "prefetch",
    "range_batch",
    "read_with_position",
    "repeated_lock",
    "reservation_revocation",
    "reserved_insert_commit",
    "reserved_insert_statement",
    "statement_validation",
];

impl FastPath {
    pub fn from_request(request: &Request) -> Option<Self> {
        match request {
            Request::StartLocks(request) if request.targets.is_empty() => Some(Self::BackgroundChecks),
            Request::StartLocks(_) => Some(Self::BackgroundLocks),
            Request::Files(FileRequest::Begin { .. }) => Some(Self::BulkLoad),
            Request::WriteIntent(_) => Some(Self::Intent),
            Request::Lock(request) if request.targets.len() > 1 => Some(Self::LockBatch),
            Request::CreateSharedScan { .. } => Some(Self::ParallelScan),
            Request::OpenScans { specs, .. } if specs.len() > 1 => Some(Self::RangeBatch),
            _ => None,
        }
    }

    pub fn count_use(self) {
        static COUNTERS: [OnceLock<Counter>; LABELS.len()] = [const { OnceLock::new() }; LABELS.len()];
        let register = || metrics::counter!("waterline_client_fast_paths_total", "path" => LABELS[self as usize]);
        COUNTERS[self as usize].get_or_init(register).increment(1);
    }
}
