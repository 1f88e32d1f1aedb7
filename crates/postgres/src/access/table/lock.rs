//! Row locks, and the outcomes that drive PostgreSQL's rechecks and serialization failures.

use std::cell::Cell;

use bytes::Bytes;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, ItemPointerData, LockTupleMode, LockWaitPolicy, Relation, TM_FailureData, TM_Result};
use waterline_ipc::block_on;
use waterline_transaction::{CommandId, LockMark, LockMode, Origin, Row, RowRef, Snapshot, WaitPolicy};
use waterline_types::{ErrorKind, Lsn, Result, TableId};

use super::modify::ChangedColumns;
use super::moves::{self, Destination, Move};
use crate::access::relation::{self, TableLayout};
use crate::access::sequence;
use crate::ddl;
use crate::pg::error::Report;
use crate::pg::local::BackendLocal;
use crate::pg::{ffi, settings};
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::handle::{self, Handle};
use crate::transaction::waits::epochs;
use crate::transaction::{self, StorageTransaction};
use crate::transaction::{snapshot, speculation};

/// The last version that a scan locked as it read it. The executor's own request for that lock comes next, if at all.
static LOCKED_BY_SCAN: BackendLocal<Cell<Option<ScanLock>>> = BackendLocal::new(Cell::new(None));
/// The last version that the innermost statement locked for ON CONFLICT DO UPDATE or for a BEFORE trigger.
static LOCKED_BY_EXECUTOR: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(0));

#[derive(Clone, Copy, PartialEq, Eq)]
struct ScanLock {
    position: u64,
    mode: LockMode,
    /// A canonical identifier names the same version again after a rollback to a savepoint has released the lock.
    subtransaction: pg_sys::SubTransactionId,
}

impl ScanLock {
    unsafe fn new(identifier: ItemPointerData, mode: LockMode) -> Self {
        Self { position: handle::get_position(identifier), mode, subtransaction: pg_sys::GetCurrentSubTransactionId() }
    }
}

/// Saves `LOCKED_BY_EXECUTOR` of the enclosing statement until it is dropped.
pub struct LockedRowScope(u64);

impl LockedRowScope {
    pub fn enter() -> Self {
        Self(LOCKED_BY_EXECUTOR.take())
    }
}

impl Drop for LockedRowScope {
    fn drop(&mut self) {
        LOCKED_BY_EXECUTOR.set(self.0);
    }
}

pub unsafe fn record_scan_lock(identifier: ItemPointerData, mode: LockMode) {
    LOCKED_BY_SCAN.set(Some(ScanLock::new(identifier, mode)));
}

pub fn was_locked_explicitly(identifier: ItemPointerData) -> bool {
    LOCKED_BY_EXECUTOR.get() == handle::get_position(identifier)
}

pub fn has_own_write_since(table: TableId, key: &[u8], command: CommandId) -> bool {
    transaction::with(|transaction| transaction.has_own_write_since(table, key, command))
}

/// Runs a lock request. Returns `None` if `policy` does not let it wait for the transaction that it conflicts with.
unsafe fn request_lock(
    policy: WaitPolicy,
    request: impl AsyncFnOnce(&mut StorageTransaction, WaitPolicy) -> Result<Option<Row>>,
) -> Option<Option<Row>> {
    snapshot::check_writable();
    epochs::resume_current_epoch();
    // The timeout of an insert check must not pass for a conflict on the requested key.
    if policy == WaitPolicy::NoWait && transaction::can_checks_time_out() {
        prepare_side_effect(SideEffect::Ordered);
    }
    match transaction::try_with(|transaction| block_on(request(transaction, policy))) {
        Ok(row) => Some(row),
        Err(error) => match error.kind {
            ErrorKind::KeyInTransition => None,
            ErrorKind::LockNotAvailable if policy == WaitPolicy::NoWait => None,
            ErrorKind::LockNotAvailable => {
                // An outdated read may have chosen the row.
                prepare_side_effect(SideEffect::Unrepeatable);
                Report::new("55P03", "canceling statement due to lock timeout").raise()
            }
            _ => transaction::raise_storage_error(error),
        },
    }
}

unsafe fn try_lock_key(
    table: TableId,
    key: &Bytes,
    mode: LockMode,
    policy: WaitPolicy,
    requires_row: bool,
) -> Option<Option<Row>> {
    request_lock(policy, async |transaction, policy| transaction.lock(table, key, mode, policy, requires_row).await)
}

/// Locks a key and returns its newest version. An absent key stays locked unless `requires_row` is set.
pub unsafe fn lock_key(table: TableId, key: &Bytes, mode: LockMode, requires_row: bool) -> Option<Row> {
    try_lock_key(table, key, mode, ddl::get_wait_policy(), requires_row).flatten()
}

/// Locks the row that has `key`, if any. Returns `None` if another transaction is inserting or deleting it, because
/// then the newest version may not descend from the one in the statement's snapshot.
pub unsafe fn lock_stable_row(table: TableId, key: &Bytes, mode: LockMode) -> Option<Option<Row>> {
    try_lock_key(table, key, mode, WaitPolicy::WhileKeyIsStable(settings::get_lock_timeout()), true)
}

/// Locks a key unless that has to wait, and returns whether it did.
pub unsafe fn lock_key_if_free(table: TableId, key: &Bytes, mode: LockMode) -> bool {
    try_lock_key(table, key, mode, WaitPolicy::NoWait, false).is_some()
}

/// Returns the newest version of `key`, unless it is absent or another transaction is writing it. Does not wait.
pub unsafe fn find_stable_row(table: TableId, key: &Bytes) -> Option<Row> {
    try_lock_key(table, key, LockMode::WriterProbe, WaitPolicy::NoWait, false).flatten()
}

/// Returns a mark after which all locks can be released again.
pub fn create_lock_mark() -> LockMark {
    transaction::with(|transaction| {
        block_on(transaction.validate_speculation()).map(|()| transaction.create_lock_mark())
    })
}

unsafe fn request_lock_if_absent(table: TableId, key: &Bytes, policy: WaitPolicy) -> Option<Option<Row>> {
    request_lock(policy, async |transaction, policy| transaction.lock_if_absent(table, key, policy).await)
}

/// Like `lock_if_absent`, but returns `None` instead of waiting.
pub unsafe fn try_lock_if_absent(table: TableId, key: &Bytes) -> Option<Option<Row>> {
    request_lock_if_absent(table, key, WaitPolicy::NoWait)
}

/// Waits until it is certain whether a key exists, and returns its newest version. Only an absent key stays locked.
pub unsafe fn lock_if_absent(table: TableId, key: &Bytes) -> Option<Row> {
    try_lock_if_absent(table, key).unwrap_or_else(|| {
        lock_key(table, key, LockMode::WriterProbe, false)
            .or_else(|| request_lock_if_absent(table, key, ddl::get_wait_policy()).flatten())
    })
}

/// What became of a row version, as seen under its lock.
pub enum Outcome {
    Current,
    /// The version is an own write that the requesting command cannot see.
    Invisible,
    ChangedBySelf(CommandId),
    Updated(Handle),
    /// The row has a new key, which is not locked yet.
    Moved(Move),
    Deleted,
    WouldBlock,
}

/// Locks the key of `row` and compares its newest version with `row`'s. Another row that has the key is left unlocked.
pub unsafe fn lock_version(
    layout: &TableLayout,
    row: &Handle,
    mode: LockMode,
    is_waiting: bool,
    command: CommandId,
) -> Outcome {
    epochs::resume_current_epoch();
    if let Origin::Committed(lsn) = row.origin
        && transaction::with(|transaction| transaction.get_locked_lsn(layout.id, &row.key, mode)) == Some(lsn)
    {
        return Outcome::Current;
    }
    if super::deleted_versions::remove_version(layout.id, row.as_row()) {
        return Outcome::Deleted;
    }
    // A version that this transaction has replaced is skipped, so the lock of that write is not strengthened.
    let is_replaced = mode > LockMode::NoKeyUpdate
        && transaction::with(|transaction| transaction.get_own_write(layout.id, &row.key))
            .is_some_and(|version| version.is_none_or(|version| version.origin != row.origin));
    let mode = if is_replaced { LockMode::NoKeyUpdate } else { mode };
    let policy = if is_waiting { ddl::get_wait_policy() } else { WaitPolicy::NoWait };
    if speculation::is_speculating() {
        transaction::with(|transaction| block_on(transaction.prepare_version_lock(layout.id, &row.key, mode)));
    }
    let mark = transaction::with(|transaction| Ok(transaction.create_lock_mark()));
    let Some(newest) = try_lock_key(layout.id, &row.key, mode, policy, true) else { return Outcome::WouldBlock };
    if newest.as_ref().is_some_and(|newest| newest.origin == row.origin) {
        let is_invisible = row.origin.get_command() >= Some(command);
        return if is_invisible { Outcome::Invisible } else { Outcome::Current };
    }
    let own_writes = transaction::with(|transaction| transaction.list_own_writes(layout.id, &row.key));
    let last_origin = match own_writes.first() {
        Some(first_write) => moves::get_replaced_origin(first_write),
        None => newest.as_ref().map(|newest| newest.origin),
    };
    let next_command =
        own_writes.iter().find(|write| write.origin > row.origin).and_then(|write| write.origin.get_command());
    let outcome = match (moves::find_committed_move(row, last_origin, Lsn::MAX), next_command, newest) {
        (Some(Move { destination: Destination::Deleted, .. }), ..) => Outcome::Deleted,
        (Some(row_move), ..) => Outcome::Moved(row_move),
        (None, Some(write_command), _) => return Outcome::ChangedBySelf(write_command),
        (None, None, Some(Row { origin, row: new_row })) if own_writes.is_empty() => {
            if crate::access::executor::rechecks_with_weaker_lock(mode) {
                transaction::with(|transaction| block_on(transaction.release_locks_since(mark)));
            }
            return Outcome::Updated(Handle { table: layout.id, origin, key: row.key.clone(), row: new_row });
        }
        // A rollback to a savepoint has undone the version.
        (None, None, _) => Outcome::Deleted,
    };
    if own_writes.is_empty() && last_origin.is_some() {
        transaction::with(|transaction| block_on(transaction.release_locks_since(mark)));
    }
    outcome
}

impl Outcome {
    /// Fills `failure` and returns the executor's code for this outcome.
    pub unsafe fn report(&self, identifier: ItemPointerData, failure: *mut TM_FailureData) -> TM_Result::Type {
        let failure = &mut *failure;
        (failure.ctid, failure.xmax, failure.cmax) = (identifier, pg_sys::InvalidTransactionId, CommandId::MAX);
        match self {
            Self::Current => TM_Result::TM_Ok,
            Self::Invisible => TM_Result::TM_Invisible,
            Self::ChangedBySelf(command) => {
                (failure.xmax, failure.cmax) = (pg_sys::GetCurrentTransactionId(), *command);
                TM_Result::TM_SelfModified
            }
            Self::Updated(_) | Self::Moved(_) => TM_Result::TM_Updated,
            Self::Deleted => TM_Result::TM_Deleted,
            Self::WouldBlock => TM_Result::TM_WouldBlock,
        }
    }
}

pub fn convert_mode(mode: LockTupleMode::Type) -> LockMode {
    match mode {
        LockTupleMode::LockTupleKeyShare => LockMode::KeyShare,
        LockTupleMode::LockTupleShare => LockMode::Share,
        LockTupleMode::LockTupleNoKeyExclusive => LockMode::NoKeyUpdate,
        _ => LockMode::Update,
    }
}

/// Follows a row from its `outcome` to its newest version, which may have another key, and locks that. Returns the
/// version only if it is another one and is locked.
unsafe fn lock_newest_version(
    layout: &TableLayout,
    mut outcome: Outcome,
    command: CommandId,
    lock: impl Fn(&Handle) -> Outcome,
) -> (Option<Handle>, Outcome) {
    loop {
        match outcome {
            Outcome::Updated(newest) => return (Some(newest), Outcome::Current),
            Outcome::Moved(Move { destination: Destination::OtherPartition, .. }) => Report::new(
                "40001",
                "tuple to be locked was already moved to another partition due to concurrent update",
            )
            .raise(),
            Outcome::Moved(Move { origin, destination: Destination::Key(key) }) => {
                // Locking needs only the version's identity.
                let moved = Handle { table: layout.id, origin, key, row: Bytes::new() };
                outcome = lock(&moved);
                if let Outcome::Current = outcome {
                    let Row { origin, row } =
                        lock_key(layout.id, &moved.key, LockMode::KeyShare, true).expect("the row is locked");
                    outcome = Outcome::Updated(Handle { origin, row, ..moved });
                } else if matches!(outcome, Outcome::ChangedBySelf(write_command) if write_command < command) {
                    // An earlier action of a rule has followed the same move.
                    let Some(version) = find_own_descendant(&moved, command) else { return (None, Outcome::Deleted) };
                    outcome = match lock(&version) {
                        Outcome::Current => Outcome::Updated(version),
                        outcome => outcome,
                    };
                }
            }
            _ => return (None, outcome),
        }
    }
}

/// Returns what the commands below `command`, one of which has written `row`, have made of it.
unsafe fn find_own_descendant(row: &Handle, command: CommandId) -> Option<Handle> {
    let snapshot = Snapshot { lsn: transaction::with(|transaction| Ok(transaction.get_newest_known_lsn())), command };
    let key = moves::find_visible_key(row, snapshot)?;
    let version = transaction::with(|transaction| block_on(transaction.get(row.table, &key, snapshot)))?;
    Some(Handle { table: row.table, origin: version.origin, key, row: version.row })
}

/// Returns whether the updates from `row` to the committed version `newest` do not conflict with FOR KEY SHARE: they kept
/// the key columns, and none was made under FOR UPDATE.
unsafe fn are_updates_compatible(
    table: Relation,
    row: &Handle,
    newest: RowRef<'_>,
    snapshot: pg_sys::Snapshot,
    has_waited: bool,
) -> bool {
    if ChangedColumns::compare(table, &row.row, newest.row).contains_any(&relation::get_layout(table).key_columns) {
        return false;
    }
    let Origin::Committed(lsn) = newest.origin else { return true };
    let snapshot_lsn = snapshot::resolve(snapshot).lsn;
    let has_exclusive_update = transaction::with(|transaction| {
        block_on(transaction.has_exclusive_update(row.table, row.key.clone(), snapshot_lsn, lsn))
    });
    match has_exclusive_update {
        Some(has_exclusive_update) => !has_exclusive_update,
        // A foreign key check reads only the key columns, which both versions share.
        None if pg_sys::InNoForceRLSOperation() => true,
        // Only a holder of FOR UPDATE is waited for.
        None if has_waited => false,
        None => Report::new("40001", "could not serialize access due to concurrent update")
            .with_detail(format!("The lock mode of an update at or below LSN {lsn} is not known."))
            .raise(),
    }
}

/// Returns the committed version that an own write replaced, if other transactions updated `row` to that version.
unsafe fn find_replaced_descendant(row: &Handle) -> Option<Row> {
    let replaced =
        transaction::with(|transaction| block_on(transaction.fetch_replaced_version(row.table, &row.key, row.origin)))?;
    moves::find_committed_move(row, Some(replaced.origin), Lsn::MAX).is_none().then_some(replaced)
}

#[pg_guard]
#[allow(clippy::too_many_arguments)]
pub unsafe extern "C-unwind" fn lock_row(
    table: Relation,
    identifier: pg_sys::ItemPointer,
    snapshot: pg_sys::Snapshot,
    slot: *mut pg_sys::TupleTableSlot,
    command: CommandId,
    mode: LockTupleMode::Type,
    wait_policy: LockWaitPolicy::Type,
    flags: u8,
    failure: *mut TM_FailureData,
) -> TM_Result::Type {
    epochs::resume_current_epoch();
    let (layout, mode) = (relation::get_layout(table), convert_mode(mode).to_lock_only());
    let mut row = handle::get_handle(*identifier);
    let lock = |row: &Handle| lock_version(&layout, row, mode, wait_policy == LockWaitPolicy::LockWaitBlock, command);
    let is_locked = LOCKED_BY_SCAN.take() == Some(ScanLock::new(*identifier, mode))
        && transaction::with(|transaction| {
            Ok(!transaction.has_own_write_since(layout.id, &row.key, 0)?
                || mode == LockMode::KeyShare && transaction.has_increment(layout.id, &row.key))
        });
    let get_wait_count = || transaction::with(|transaction| Ok(transaction.get_lock_wait_count()));
    let previous_wait_count = get_wait_count();
    let mark = transaction::with(|transaction| Ok(transaction.create_lock_mark()));
    let mut outcome = if is_locked { Outcome::Current } else { lock(&row) };
    // An update that keeps the key columns does not conflict with FOR KEY SHARE, even in REPEATABLE READ, unless its
    // transaction had locked the row FOR UPDATE.
    if mode == LockMode::KeyShare {
        let has_waited = get_wait_count() != previous_wait_count;
        let is_compatible = match &outcome {
            Outcome::Updated(newest) => are_updates_compatible(table, &row, newest.as_row(), snapshot, has_waited),
            Outcome::ChangedBySelf(_) => find_replaced_descendant(&row).is_some_and(|Row { origin, row: new_row }| {
                are_updates_compatible(
                    table,
                    &row,
                    RowRef { key: &row.key, origin, row: &new_row },
                    snapshot,
                    has_waited,
                )
            }),
            _ => false,
        };
        if is_compatible {
            outcome = Outcome::Current;
        }
    }
    (*failure).traversed = false;
    if u32::from(flags) & pg_sys::TUPLE_LOCK_FLAG_FIND_LAST_VERSION != 0 {
        (*failure).traversed = matches!(outcome, Outcome::Updated(_) | Outcome::Moved(_));
        let newest;
        (newest, outcome) = lock_newest_version(&layout, outcome, command, lock);
        if let Some(newest) = newest {
            *identifier = handle::create_handle(layout.id, newest.as_row());
            row = newest;
        }
    } else if let Outcome::Updated(newest) = &outcome
        && ChangedColumns::compare(table, &row.row, &newest.row).affects_unique_index(&layout)
    {
        // ON CONFLICT now searches again. It keeps its turn only if it will find this row.
        transaction::with(|transaction| block_on(transaction.release_locks_since(mark)));
    }
    if let (Outcome::WouldBlock, LockWaitPolicy::LockWaitError) = (&outcome, wait_policy) {
        let name = ffi::get_relation_name(table).to_string_lossy();
        Report::new("55P03", format!("could not obtain lock on row in relation \"{name}\"")).raise();
    }
    if let (Outcome::Current, Origin::Committed(_), LockMode::KeyShare) = (&outcome, row.origin, mode)
        // That is how a foreign key check runs.
        && !pg_sys::InNoForceRLSOperation()
    {
        sequence::record_key_share_lock();
    }
    // `identifier` may point into `slot`, which is cleared first.
    let locked_identifier = *identifier;
    super::fetch::store_version(table, row.as_row(), locked_identifier, slot);
    if let Outcome::Invisible = outcome {
        crate::access::slot::permit_xmin_read(slot);
    }
    // Only the FOR UPDATE clause and its weaker forms set this flag.
    if u32::from(flags) & pg_sys::TUPLE_LOCK_FLAG_LOCK_UPDATE_IN_PROGRESS == 0 {
        LOCKED_BY_EXECUTOR.set(handle::get_position(locked_identifier));
    }
    outcome.report(locked_identifier, failure)
}
