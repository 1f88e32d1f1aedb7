//! Gives PostgreSQL's snapshots their log positions.
//!
//! PostgreSQL has no snapshot hook, so a snapshot is numbered in `speculativeToken`, a field that MVCC snapshots leave
//! unused and that copies preserve. It gets its position at its first read, so a statement that only inserts or only
//! locks makes no request for one. Invariant: a position never moves, and a later snapshot never has an earlier one.

use std::cell::RefCell;

use bytes::Bytes;
use pgrx::pg_sys;
use waterline_client::gateway::dispatch::PrefetchedPosition;
use waterline_client::gateway::{block_on, get_monotonic_ns};
use waterline_client::request::FirstRead;
use waterline_client::{ReadPosition, Snapshot};
use waterline_types::{ColumnMask, Lsn, Result, TableId};

use crate::ddl::catalog::FIRST_USER_OID;
use crate::error::Report;
use crate::local::BackendLocal;
use crate::transaction::StorageTransaction;
use crate::{ddl, ffi, lock_releases, parallel, settings, speculation, transaction};

const UNNUMBERED: u32 = 0;
/// Marks `GetLatestSnapshot`'s static, and so its copies until they are numbered.
const LATEST: u32 = 1;
const FIRST_NUMBER: u32 = 2;

/// The snapshots of one client message share a read position, since no commit that the client has heard of can be
/// missing from it. They ask again after a possible wait for a table lock and, so that a polling loop sees new commits,
/// after this long.
const POSITION_REUSE_NS: u64 = 50_000_000;
/// A speculation reads the newest cached rows, so it may last through a cold read or a sequence's allocation. If it ended
/// there, its increments would become exclusive locks, and stall every other writer of a hot row.
const MAX_SPECULATION_NS: u64 = 1_000_000_000;

/// When the log was asked for a position, or a speculation took its first snapshot.
#[derive(Clone, Copy)]
struct PositionRequest {
    /// Identifies the client message. `None` if the gateway asked, for all the messages that it passed on together.
    message_start: Option<pg_sys::TimestampTz>,
    copied_byte_count: i64,
    time_ns: u64,
    /// When the backend made the request, or got its batch.
    first_use_ns: u64,
}

impl PositionRequest {
    unsafe fn new() -> Self {
        let message_start = Some(pg_sys::GetCurrentStatementStartTimestamp());
        let time_ns = get_monotonic_ns();
        Self { message_start, copied_byte_count: get_copied_byte_count(), time_ns, first_use_ns: time_ns }
    }

    fn is_recent(&self, max_age_ns: u64) -> bool {
        get_monotonic_ns() < self.first_use_ns + max_age_ns
    }
}

/// Returns a number that changes whenever COPY FROM has read more input, which is a new client message.
#[inline]
unsafe fn get_copied_byte_count() -> i64 {
    pg_sys::MyBEEntry
        .as_ref()
        .map_or(0, |entry| entry.st_progress_param[pg_sys::PROGRESS_COPY_BYTES_PROCESSED as usize])
}

/// Must run before COPY FROM.
pub unsafe fn prepare_copy() {
    discard_position();
    if !pg_sys::pgstat_track_activities {
        disable_position_reuse();
    }
}

struct Positions {
    next_number: u32,
    /// Each position, with the first snapshot number that is not covered by it or by an earlier entry.
    assigned: Vec<(u32, Lsn)>,
    /// The position of a REPEATABLE READ or SERIALIZABLE transaction.
    transaction_lsn: Option<Lsn>,
    leased_history_lsn: Option<Lsn>,
    last_request: Option<PositionRequest>,
    /// With the time at which its batch began.
    prefetched: Option<(PrefetchedPosition, u64)>,
    is_reuse_disabled: bool,
    is_latest_marked: bool,
}

static POSITIONS: BackendLocal<RefCell<Positions>> = BackendLocal::new(RefCell::new(Positions {
    next_number: FIRST_NUMBER,
    assigned: Vec::new(),
    transaction_lsn: None,
    leased_history_lsn: None,
    last_request: None,
    prefetched: None,
    is_reuse_disabled: false,
    is_latest_marked: false,
}));

pub fn end_transaction() {
    let mut positions = POSITIONS.borrow_mut();
    positions.assigned.clear();
    positions.next_number = FIRST_NUMBER;
    positions.transaction_lsn = None;
    positions.leased_history_lsn = None;
    positions.last_request = None;
    positions.prefetched = None;
    positions.is_reuse_disabled = false;
}

/// Makes the next snapshot ask the log for its position, as is needed after waiting for a table or advisory lock.
pub fn discard_position() {
    set_prefetched_position(None);
}

/// Makes each further snapshot of the transaction ask the log. A function such as `dblink_exec` can learn of a commit
/// without a client message.
pub fn disable_position_reuse() {
    POSITIONS.borrow_mut().is_reuse_disabled = true;
}

/// Must run before each batch.
pub fn set_prefetched_position(position: Option<PrefetchedPosition>) {
    let mut positions = POSITIONS.borrow_mut();
    positions.last_request = None;
    positions.prefetched = position.map(|position| (position, get_monotonic_ns()));
}

unsafe fn accept_prefetched_position() {
    let Some((PrefetchedPosition { position, request_time_ns }, first_use_ns)) =
        POSITIONS.borrow_mut().prefetched.take()
    else {
        return;
    };
    transaction::with(|transaction| Ok(transaction.observe_position(position)));
    ddl::wait_for_schema(position.schema_lsn);
    let request =
        PositionRequest { message_start: None, time_ns: request_time_ns, first_use_ns, ..PositionRequest::new() };
    POSITIONS.borrow_mut().last_request = Some(request);
}

pub unsafe fn uses_transaction_snapshot() -> bool {
    pg_sys::XactIsoLevel >= pg_sys::XACT_REPEATABLE_READ as i32
}

/// Returns a position that covers every commit acknowledged before the call.
pub unsafe fn fetch_newest_lsn() -> Lsn {
    request_position(|transaction| block_on(transaction.fetch_read_position()))
}

unsafe fn request_position(fetch: impl FnOnce(&mut StorageTransaction) -> Result<ReadPosition>) -> Lsn {
    let request = PositionRequest::new();
    let position = transaction::with(fetch);
    ddl::wait_for_schema(position.schema_lsn);
    POSITIONS.borrow_mut().last_request = Some(request);
    position.lsn
}

#[inline]
unsafe fn has_recent_position() -> bool {
    if speculation::is_reading_cache() {
        let mut positions = POSITIONS.borrow_mut();
        return positions.last_request.get_or_insert_with(|| PositionRequest::new()).is_recent(MAX_SPECULATION_NS);
    }
    accept_prefetched_position();
    let Positions { last_request, is_reuse_disabled, .. } = *POSITIONS.borrow();
    !is_reuse_disabled
        && last_request.is_some_and(|request| {
            request.message_start.is_none_or(|start| start == pg_sys::GetCurrentStatementStartTimestamp())
                && request.copied_byte_count == get_copied_byte_count()
                && request.time_ns > lock_releases::get_last_release_ns()
                && request.is_recent(POSITION_REUSE_NS)
        })
}

/// If resolving `snapshot` would ask the log for a position, does so now, together with the read that will follow.
#[inline]
pub unsafe fn prefetch_first_read(
    snapshot: pg_sys::Snapshot,
    columns: ColumnMask,
    get_read: impl FnOnce() -> Option<FirstRead>,
) {
    if !(snapshot.is_null()
        || has_position(snapshot)
        || uses_transaction_snapshot()
        || has_recent_position()
        || POSITIONS.borrow().is_reuse_disabled)
        && parallel::get_position().or_else(settings::get_read_lsn).is_none()
        && let Some(read) = get_read()
    {
        request_position(|transaction| block_on(transaction.fetch_position_for_read(read, columns)));
    }
}

/// Returns a position that covers every commit acknowledged before the client's message, and every commit that the
/// transaction has waited for.
pub unsafe fn get_current_lsn() -> Lsn {
    if !has_recent_position() {
        fetch_newest_lsn();
    }
    transaction::with(|transaction| block_on(transaction.get_next_snapshot_lsn())).max(ddl::get_schema_lsn())
}

/// `snapshot` is a copy of the transaction's snapshot.
unsafe fn get_transaction_lsn(snapshot: pg_sys::Snapshot) -> Lsn {
    if let Some(lsn) = POSITIONS.borrow().transaction_lsn {
        return lsn;
    }
    end_speculation();
    let active_snapshot = if pg_sys::ActiveSnapshotSet() { pg_sys::GetActiveSnapshot() } else { snapshot };
    set_transaction_lsn(ddl::align_snapshots(&[pg_sys::GetTransactionSnapshot(), active_snapshot, snapshot]))
}

/// Makes the transaction read at the position of another one's exported snapshot.
pub unsafe fn import_position(lsn: Lsn) {
    end_speculation();
    transaction::with(|transaction| block_on(transaction.lease_history(lsn)));
    set_transaction_lsn(lsn);
}

unsafe fn set_transaction_lsn(lsn: Lsn) -> Lsn {
    assert!(pg_sys::IsTransactionState(), "position {lsn} would outlive its transaction, which has ended");
    POSITIONS.borrow_mut().transaction_lsn = Some(lsn);
    if pg_sys::XactIsoLevel == pg_sys::XACT_SERIALIZABLE as i32 {
        transaction::with_active(|transaction| transaction.set_serializable(lsn));
    }
    lsn
}

/// Validates the speculation, if any, and moves its snapshots to the validated position.
fn end_speculation() {
    speculation::validate();
    let validated_lsn = transaction::with_active(|transaction| transaction.take_validated_lsn()).unwrap_or_default();
    POSITIONS.borrow_mut().assigned.iter_mut().for_each(|(_, lsn)| *lsn = validated_lsn.max(*lsn));
}

fn get_history_lsn() -> Option<Lsn> {
    let lsn = settings::get_read_lsn()?;
    end_speculation();
    if POSITIONS.borrow().leased_history_lsn != Some(lsn) {
        transaction::with(|transaction| block_on(transaction.lease_history(lsn)));
        POSITIONS.borrow_mut().leased_history_lsn = Some(lsn);
    }
    Some(lsn)
}

/// Returns the snapshot's number, or `None` if it is the snapshot of the whole transaction.
unsafe fn assign_number(snapshot: pg_sys::Snapshot) -> Option<u32> {
    let token = (*snapshot).speculativeToken;
    if token >= FIRST_NUMBER {
        return Some(token);
    }
    if token == UNNUMBERED && uses_transaction_snapshot() {
        return None;
    }
    let mut positions = POSITIONS.borrow_mut();
    let number = positions.next_number;
    positions.next_number = number.checked_add(1).expect("a transaction takes fewer than 2^32 snapshots");
    if (*snapshot).copied {
        (*snapshot).speculativeToken = number;
    }
    Some(number)
}

/// Returns whether a read has fixed the position of a statement's snapshot.
#[inline]
pub unsafe fn has_position(snapshot: pg_sys::Snapshot) -> bool {
    let number = (*snapshot).speculativeToken;
    number >= FIRST_NUMBER && POSITIONS.borrow().assigned.last().is_some_and(|&(end_number, _)| number < end_number)
}

unsafe fn get_snapshot_lsn(snapshot: pg_sys::Snapshot) -> Lsn {
    if let Some(lsn) = get_history_lsn().or_else(|| parallel::get_position()) {
        return lsn;
    }
    if (*snapshot).snapshot_type != pg_sys::SnapshotType::SNAPSHOT_MVCC {
        return get_current_lsn();
    }
    let Some(number) = assign_number(snapshot) else { return get_transaction_lsn(snapshot) };
    {
        let assigned = &POSITIONS.borrow().assigned;
        if let Some(&(_, lsn)) = assigned.get(assigned.partition_point(|&(end_number, _)| end_number <= number)) {
            return lsn;
        }
    }
    assign_position(get_current_lsn())
}

/// Gives `lsn` to the numbered snapshots that have no position.
unsafe fn assign_position(lsn: Lsn) -> Lsn {
    let end_number = POSITIONS.borrow().next_number;
    assign_position_below(end_number, lsn)
}

/// Returns whether `snapshot` is a statement's, and would get its position at its next read.
#[inline]
pub unsafe fn lacks_position(snapshot: pg_sys::Snapshot) -> bool {
    snapshot.as_ref().is_some_and(|snapshot| snapshot.speculativeToken >= FIRST_NUMBER) && !has_position(snapshot)
}

/// Gives the current position to `snapshot`, which must lack one, and to the earlier snapshots that do.
pub unsafe fn assign_positions_through(snapshot: pg_sys::Snapshot) {
    assign_position_below((*snapshot).speculativeToken + 1, get_current_lsn());
}

unsafe fn assign_position_below(end_number: u32, lsn: Lsn) -> Lsn {
    transaction::with_active(|transaction| transaction.track_reads_at(lsn, pg_sys::InNoForceRLSOperation()));
    let mut positions = POSITIONS.borrow_mut();
    positions.assigned.pop_if(|(_, last_lsn)| *last_lsn == lsn);
    positions.assigned.push((end_number, lsn));
    lsn
}

/// Must directly follow a lock request that has failed with `KeyInTransition`. Gives the waiting statement the position
/// from the start of its wait, since a new one could include the commit that it waited for.
pub unsafe fn assign_wait_position() {
    assign_position(transaction::with(|transaction| block_on(transaction.get_next_snapshot_lsn())));
    // This applies the schema of that position.
    fetch_newest_lsn();
}

/// Gives a statement's snapshot its position at once, and the catalog rows of that position.
pub unsafe fn align_statement_snapshot(snapshot: pg_sys::Snapshot) {
    if !parallel::is_worker()
        && settings::get_read_lsn().is_none()
        && assign_number(snapshot).is_some()
        && !has_position(snapshot)
    {
        end_speculation();
        assign_position(ddl::align_snapshots(&[snapshot]));
    }
}

/// Must run before a client's query is registered. It may read both catalog tables and stored ones.
#[inline]
pub unsafe fn align_query_snapshot(query: &pg_sys::QueryDesc) {
    let has_table = |is_catalog: bool| {
        ffi::iter_pointers::<pg_sys::RangeTblEntry>((*query.plannedstmt).rtable).map(|entry| &*entry).any(|entry| {
            entry.rtekind == pg_sys::RTEKind::RTE_RELATION && (entry.relid.to_u32() < FIRST_USER_OID) == is_catalog
        })
    };
    if has_table(true) && has_table(false) && !query.snapshot.is_null() {
        align_statement_snapshot(query.snapshot);
    }
}

/// Numbers the snapshot of a query that is starting. A transaction's snapshot gets its position at once, and so does
/// one that `is_used_later`, by a cursor or by another action of a rule.
pub unsafe fn register_query(snapshot: pg_sys::Snapshot, is_used_later: bool) {
    if snapshot.is_null() || (*snapshot).snapshot_type != pg_sys::SnapshotType::SNAPSHOT_MVCC || parallel::is_worker() {
        return;
    }
    let is_transaction_snapshot = assign_number(snapshot).is_none();
    if is_transaction_snapshot && !POSITIONS.borrow().is_latest_marked {
        (*pg_sys::GetLatestSnapshot()).speculativeToken = LATEST;
        POSITIONS.borrow_mut().is_latest_marked = true;
    }
    if is_used_later || is_transaction_snapshot {
        get_snapshot_lsn(snapshot);
    }
}

/// Returns the storage snapshot that stands for `snapshot`.
pub unsafe fn resolve(snapshot: pg_sys::Snapshot) -> Snapshot {
    let lsn = get_snapshot_lsn(snapshot);
    match (*snapshot).snapshot_type {
        // The transaction's own writes are later than any past position.
        _ if settings::get_read_lsn().is_some() => Snapshot { lsn, command: 0 },
        pg_sys::SnapshotType::SNAPSHOT_MVCC => Snapshot { lsn, command: (*snapshot).curcid },
        _ => Snapshot::at(lsn),
    }
}

/// Like `resolve`, for a scan of `table`. A null `snapshot` sees everything committed and every own write.
///
/// DDL that validates or copies rows must see every commit, so it first stops the table's writers on all nodes.
pub unsafe fn resolve_for_scan(table: pg_sys::Relation, snapshot: pg_sys::Snapshot) -> Snapshot {
    let snapshot = if snapshot.is_null() { &raw mut pg_sys::SnapshotSelfData } else { snapshot };
    // The query of REFRESH or CREATE TABLE AS keeps the transaction's snapshot.
    let is_transaction_snapshot = || {
        (*snapshot).snapshot_type == pg_sys::SnapshotType::SNAPSHOT_MVCC
            && POSITIONS.borrow().is_latest_marked
            && assign_number(snapshot).is_none()
    };
    if ddl::fence_writers(table) && !is_transaction_snapshot() {
        let lsn = fetch_newest_lsn();
        return Snapshot { lsn, ..resolve(snapshot) };
    }
    let resolved = resolve(snapshot);
    ddl::check_statement_catalog();
    check_existence(table, resolved.lsn);
    resolved
}

/// Returns the position of the session's queries, if it is already fixed.
pub fn get_fixed_lsn() -> Option<Lsn> {
    settings::get_read_lsn().or(POSITIONS.borrow().transaction_lsn)
}

/// Raises an error if the table or index was created, truncated or rewritten above `lsn`.
pub unsafe fn check_existence(relation: pg_sys::Relation, lsn: Lsn) {
    if !ddl::exists_at(relation, lsn) {
        let name = ffi::get_relation_name(relation).to_string_lossy();
        let sqlstate = if settings::get_read_lsn().is_some() { "72000" } else { "40001" };
        Report::new(
            sqlstate,
            format!("relation \"{name}\" was created, rewritten or dropped after the snapshot at LSN {lsn}"),
        )
        .raise();
    }
}

/// Turns a duplicate key into a serialization failure if a SERIALIZABLE transaction has read that the key is absent.
pub fn check_concurrent_insert(table: TableId, key: &Bytes) {
    let Some(lsn) = POSITIONS.borrow().transaction_lsn else { return };
    let is_conflict = transaction::with_active(|transaction| {
        transaction.has_serializable_read(table, key)
            && matches!(block_on(transaction.get(table, key, Snapshot { lsn, command: 0 })), Ok(None))
    });
    if is_conflict == Some(true) {
        Report::new("40001", waterline_client::SERIALIZATION_MESSAGE).raise();
    }
}

/// Raises an error if the session reads at a past position.
#[inline]
pub fn check_writable() {
    if let Some(lsn) = settings::get_configured_read_lsn() {
        Report::new("25006", format!("cannot write or lock rows while waterline.read_lsn is set to {lsn}"))
            .with_hint("Run RESET waterline.read_lsn.")
            .raise();
    }
}
