//! Gives PostgreSQL's snapshots their log positions.
//!
//! A statement's snapshot gets its position at its first read, so a statement that only inserts or only locks makes no
//! request for one. That is equivalent to a later start of the statement, unless it was seen to wait. Such a wait gives
//! the earlier snapshots its own position: see `waits::epochs`.

use std::cell::{Cell, RefCell};

use bytes::Bytes;
use pgrx::pg_sys;
use waterline_ipc::dispatch::PrefetchedPosition;
use waterline_ipc::{block_on, get_monotonic_ns};
use waterline_transaction::request::FirstRead;
use waterline_transaction::{ReadPosition, Snapshot};
use waterline_types::{ColumnMask, Lsn, Result, TableId};

use crate::ddl;
use crate::pg::error::Report;
use crate::pg::local::BackendLocal;
use crate::pg::{ffi, settings};
use crate::transaction::StorageTransaction;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::catalog::{FIRST_USER_OID, freshness, local_snapshots, progress};
use crate::transaction::state::TRANSACTION;
use crate::transaction::waits::epochs::{self, Epoch};
use crate::transaction::waits::queue_waits;
use crate::transaction::{self, first_statement, lock_releases, parallel, past, speculation};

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
    /// The position of a REPEATABLE READ or SERIALIZABLE transaction.
    transaction_lsn: Option<Lsn>,
    leased_history_lsn: Option<Lsn>,
    last_request: Option<PositionRequest>,
    /// With the time at which its batch began.
    prefetched: Option<(PrefetchedPosition, u64)>,
    is_reuse_disabled: bool,
    /// The time of the last `discard_position`, or 0.
    discard_time_ns: u64,
}

static POSITIONS: BackendLocal<RefCell<Positions>> = BackendLocal::new(RefCell::new(Positions {
    transaction_lsn: None,
    leased_history_lsn: None,
    last_request: None,
    prefetched: None,
    is_reuse_disabled: false,
    discard_time_ns: 0,
}));

static LAST_VALIDATED_LSN: BackendLocal<Cell<Lsn>> = BackendLocal::new(Cell::new(Lsn::ZERO));

/// The number of queries that are running inside one another. The executor's hooks set it.
pub static QUERY_DEPTH: BackendLocal<Cell<u32>> = BackendLocal::new(Cell::new(0));

/// Whether a function has issued the outermost running query. The executor's hooks set it.
pub static IS_FUNCTION_QUERY: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

/// A nested query may share a snapshot that had its position before the query locked its tables. Each query of a function is
/// nested, since its caller may be an expression that is evaluated without a query, as in COPY, EXECUTE or PL/pgSQL.
#[inline]
pub fn is_in_nested_query() -> bool {
    match QUERY_DEPTH.get() {
        0 => false,
        1 => IS_FUNCTION_QUERY.get(),
        _ => true,
    }
}

pub fn end_transaction() {
    local_snapshots::prepare_next_transaction();
    let mut positions = POSITIONS.borrow_mut();
    positions.transaction_lsn = None;
    positions.leased_history_lsn = None;
    positions.last_request = None;
    positions.prefetched = None;
    positions.is_reuse_disabled = false;
}

/// Makes the next snapshot ask the log for its position, as is needed after waiting for a table or advisory lock.
pub fn discard_position() {
    set_prefetched_position(None);
    POSITIONS.borrow_mut().discard_time_ns = get_monotonic_ns();
}

/// Returns the time after which a position must have been requested to serve a snapshot that is taken now.
pub fn get_min_request_time_ns() -> u64 {
    let last_wait_ns = POSITIONS.borrow().discard_time_ns.max(lock_releases::get_last_release_ns());
    last_wait_ns.max(get_monotonic_ns().saturating_sub(POSITION_REUSE_NS))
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
    progress::wait_for_schema(position.schema_lsn);
    let request =
        PositionRequest { message_start: None, time_ns: request_time_ns, first_use_ns, ..PositionRequest::new() };
    POSITIONS.borrow_mut().last_request = Some(request);
}

pub unsafe fn uses_transaction_snapshot() -> bool {
    pg_sys::XactIsoLevel >= pg_sys::XACT_REPEATABLE_READ as i32
}

/// Returns whether the snapshots of statements get their positions at their first reads.
#[inline]
pub unsafe fn defers_positions() -> bool {
    !uses_transaction_snapshot() && !parallel::is_worker() && settings::get_read_lsn().is_none()
}

/// Returns a position that covers every commit acknowledged before the call.
pub unsafe fn fetch_newest_lsn() -> Lsn {
    request_position(|transaction| block_on(transaction.fetch_read_position()))
}

unsafe fn request_position(fetch: impl FnOnce(&mut StorageTransaction) -> Result<ReadPosition>) -> Lsn {
    let request = PositionRequest::new();
    let position = transaction::with(fetch);
    progress::wait_for_schema(position.schema_lsn);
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
    let snapshots = [pg_sys::GetTransactionSnapshot(), active_snapshot, snapshot];
    let Some(lsn) = first_statement::resolve_position(snapshots[0]) else {
        return set_transaction_lsn(local_snapshots::align_snapshots(&snapshots).lsn);
    };
    local_snapshots::align_snapshots_with_wait(&snapshots, lsn);
    use_earlier_position(lsn);
    lsn
}

/// Makes the transaction read at the position of another one's exported snapshot.
pub unsafe fn import_position(lsn: Lsn) {
    TRANSACTION.has_imported_snapshot.set(true);
    use_earlier_position(lsn);
}

unsafe fn use_earlier_position(lsn: Lsn) {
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
    prepare_side_effect(SideEffect::Unrepeatable);
    let validated_lsn = transaction::with_active(|transaction| transaction.take_validated_lsn()).unwrap_or_default();
    epochs::raise_positions(validated_lsn);
    LAST_VALIDATED_LSN.set(validated_lsn.max(LAST_VALIDATED_LSN.get()));
}

/// Returns the highest position to which the snapshots of a speculation were moved. If it increases, a copy of a snapshot that
/// was resolved earlier must be raised to it too.
#[inline]
pub fn get_last_validated_lsn() -> Lsn {
    LAST_VALIDATED_LSN.get()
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

/// Returns `None` for the snapshot of the whole transaction.
#[inline]
unsafe fn get_statement_epoch(snapshot: pg_sys::Snapshot) -> Option<Epoch> {
    (!uses_transaction_snapshot() || epochs::is_latest(snapshot)).then(|| epochs::get_epoch(snapshot))
}

#[inline]
unsafe fn is_mvcc(snapshot: pg_sys::Snapshot) -> bool {
    (*snapshot).snapshot_type == pg_sys::SnapshotType::SNAPSHOT_MVCC
}

/// Returns whether a read or a wait has fixed the position of a statement's snapshot.
#[inline]
pub unsafe fn has_position(snapshot: pg_sys::Snapshot) -> bool {
    is_mvcc(snapshot) && get_statement_epoch(snapshot).and_then(epochs::find_position).is_some()
}

/// Returns the position of the active snapshot, if that is a statement's and has one.
#[inline]
pub unsafe fn find_active_position() -> Option<Lsn> {
    let snapshot = pg_sys::ActiveSnapshotSet().then(|| pg_sys::GetActiveSnapshot()).filter(|&each| is_mvcc(each))?;
    Some(epochs::find_position(get_statement_epoch(snapshot)?)?.lsn)
}

unsafe fn get_snapshot_lsn(snapshot: pg_sys::Snapshot) -> Lsn {
    if let Some(lsn) = get_history_lsn().or_else(|| parallel::get_position()) {
        return lsn;
    }
    if !is_mvcc(snapshot) {
        return get_current_lsn();
    }
    let Some(epoch) = get_statement_epoch(snapshot) else { return get_transaction_lsn(snapshot) };
    if let Some(lsn) = queue_waits::find_deferred_position(epoch) {
        end_speculation();
        return lsn;
    }
    match epochs::find_position(epoch) {
        Some(position) if position.is_used => position.lsn,
        // This runs the pending checks, which may wait, and applies the schema of any wait's position.
        _ => use_position(epoch, get_current_lsn()),
    }
}

unsafe fn use_position(epoch: Epoch, current_lsn: Lsn) -> Lsn {
    let lsn = epochs::use_position(epoch, current_lsn);
    transaction::with_active(|transaction| transaction.track_reads_at(lsn, pg_sys::InNoForceRLSOperation()));
    lsn
}

/// Gives up the positions of waits at which the storage of `table` did not exist. `snapshot` has read nothing at them, so
/// its statement can instead follow the DDL that it has waited for.
///
/// Only an outermost query may do that. It locks its tables before it starts, so those waits preceded its execution, as
/// they precede the snapshot of a simple query. A nested query reads the earlier storage, or fails, unless PostgreSQL would show
/// it an empty table.
#[inline]
unsafe fn skip_positions_before_rewrite(table: pg_sys::Relation, snapshot: pg_sys::Snapshot) {
    let Some(epoch) = is_mvcc(snapshot).then(|| get_statement_epoch(snapshot)).flatten() else { return };
    while let Some(position) = epochs::find_position(epoch).filter(|position| !position.is_used) {
        let current_lsn = get_current_lsn();
        if past::exists_at(table, position.lsn)
            || (is_in_nested_query() && !past::has_converted_column(table, position.lsn))
            || !past::exists_at(table, current_lsn)
        {
            return;
        }
        epochs::discard_unused_position(epoch);
    }
}

/// Gives a statement's snapshot its position at once, and the catalog rows of that position.
pub unsafe fn align_statement_snapshot(snapshot: pg_sys::Snapshot) {
    if !parallel::is_worker()
        && settings::get_read_lsn().is_none()
        && let Some(epoch) = get_statement_epoch(snapshot)
        && !has_position(snapshot)
    {
        end_speculation();
        use_position(epoch, local_snapshots::align_snapshots(&[snapshot]).lsn);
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

/// Must run before each statement that has a snapshot. A transaction's snapshot gets its position at once, and so does that of
/// a cursor, which reads in later statements.
pub unsafe fn register_query(snapshot: pg_sys::Snapshot, is_cursor: bool) {
    if snapshot.is_null() || !is_mvcc(snapshot) || parallel::is_worker() {
        return;
    }
    epochs::locate_static_snapshots();
    let epoch = get_statement_epoch(snapshot).inspect(|_| queue_waits::begin_statement());
    if epoch.is_none() || is_cursor {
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
    ddl::locks::advisory::record_scan();
    // Such DDL uses `GetLatestSnapshot` or no MVCC snapshot. A query inside DDL, as in CREATE TABLE AS, keeps its snapshot.
    if ddl::fence_writers(table) && (!is_mvcc(snapshot) || epochs::is_latest(snapshot)) {
        let lsn = fetch_newest_lsn();
        return Snapshot { lsn, ..resolve(snapshot) };
    }
    skip_positions_before_rewrite(table, snapshot);
    let resolved = resolve(snapshot);
    freshness::check_statement_catalog();
    check_existence(table, resolved.lsn);
    resolved
}

/// Like `resolve_for_scan`, for a scan that chose the storage `id` before `snapshot` had its position, or under another one.
#[inline]
pub unsafe fn resolve_for_storage(table: pg_sys::Relation, id: TableId, snapshot: pg_sys::Snapshot) -> Snapshot {
    let resolved = resolve_for_scan(table, snapshot);
    if !past::is_chosen_storage(table, id) {
        raise_missing_storage(table, resolved.lsn);
    }
    resolved
}

/// Raises 40001 if `snapshot` has two versions of a key that `node` reads, unless that scans the target of a change. PostgreSQL
/// changes only the own version of such a key.
#[inline]
pub unsafe fn check_single_versions(
    node: *mut pg_sys::ScanState,
    table: TableId,
    snapshot: Snapshot,
    reads_any: impl FnOnce(&[Bytes]) -> bool,
) {
    let Some(node) = node.as_ref() else { return };
    let index = (*node.ps.plan.cast::<pg_sys::Scan>()).scanrelid as usize - 1;
    let entry = (*(*(*node.ps.state).es_range_table).elements.add(index)).ptr_value.cast::<pg_sys::RangeTblEntry>();
    if (*entry).rellockmode != pg_sys::RowExclusiveLock as i32 {
        transaction::with(|transaction| block_on(transaction.check_single_versions(table, snapshot, reads_any)));
    }
}

/// Returns the position of the session's queries, if it is already fixed.
pub fn get_fixed_lsn() -> Option<Lsn> {
    settings::get_read_lsn().or(POSITIONS.borrow().transaction_lsn)
}

/// Raises an error if the table or index was created, truncated or rewritten above `lsn`.
pub unsafe fn check_existence(relation: pg_sys::Relation, lsn: Lsn) {
    if !past::exists_at(relation, lsn) {
        raise_missing_storage(relation, lsn);
    }
}

#[cold]
unsafe fn raise_missing_storage(relation: pg_sys::Relation, lsn: Lsn) -> ! {
    let name = ffi::get_relation_name(relation).to_string_lossy();
    let sqlstate = if settings::get_read_lsn().is_some() { "72000" } else { "40001" };
    let message = format!("relation \"{name}\" was created, rewritten or dropped after the snapshot at LSN {lsn}");
    Report::new(sqlstate, message).raise()
}

/// Turns a duplicate key into a serialization failure if a SERIALIZABLE transaction has read that the key is absent.
pub fn check_concurrent_insert(table: TableId, key: &Bytes) {
    let Some(lsn) = POSITIONS.borrow().transaction_lsn else { return };
    let is_conflict = transaction::with_active(|transaction| {
        transaction.has_serializable_read(table, key)
            && matches!(block_on(transaction.get(table, key, Snapshot { lsn, command: 0 })), Ok(None))
    });
    if is_conflict == Some(true) {
        Report::new("40001", waterline_transaction::SERIALIZATION_MESSAGE).raise();
    }
}

/// Raises an error if the session reads at a past position.
#[inline]
pub fn check_writable() {
    if let Some(lsn) = settings::get_configured_read_lsn() {
        let setting = settings::get_position_setting().to_string_lossy();
        Report::new("25006", format!("cannot write or lock rows while {setting} selects LSN {lsn}"))
            .with_hint(format!("Run RESET {setting}."))
            .raise();
    }
}
