//! Row locks, and the outcomes that drive PostgreSQL's rechecks and serialization failures.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, ItemPointerData, LockTupleMode, LockWaitPolicy, Relation, TM_FailureData, TM_Result};
use waterline_client::gateway::block_on;
use waterline_client::{CommandId, LockMode, Origin, Row, RowRef, TENTATIVE_LOCK_MESSAGE, WaitPolicy};
use waterline_types::{ErrorKind, Result, TableId};

use super::modify::ChangedColumns;
use super::moves::{self, Destination, Move};
use crate::error::Report;
use crate::handle::{self, Handle};
use crate::local::BackendLocal;
use crate::relation::{self, TableLayout};
use crate::transaction::{self, StorageTransaction};
use crate::{ddl, ffi, settings, snapshot, speculation};

const TENTATIVE_RETRY_INTERVAL: Duration = Duration::from_millis(2);

/// The last version that a scan locked as it read it. The executor's own request for that lock comes next.
static LOCKED_BY_SCAN: BackendLocal<Cell<Option<(u64, LockMode)>>> = BackendLocal::new(Cell::new(None));
/// The last version that the executor locked without changing it.
static LOCKED_BY_EXECUTOR: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(0));

pub fn record_scan_lock(identifier: ItemPointerData, mode: LockMode) {
    LOCKED_BY_SCAN.set(Some((handle::get_position(identifier), mode)));
}

pub fn was_locked_explicitly(identifier: ItemPointerData) -> bool {
    LOCKED_BY_EXECUTOR.get() == handle::get_position(identifier)
}

pub fn has_own_write_since(table: TableId, key: &[u8], command: CommandId) -> bool {
    transaction::with(|transaction| transaction.has_own_write_since(table, key, command))
}

/// Repeats a request that does not wait while only tentative locks refuse it, because their holder may never ask for them.
/// The holder's gateway decides that even if the holder stalls.
unsafe fn retry_tentative_conflict<T>(request: impl Fn() -> Result<T>) -> Result<T> {
    loop {
        match request() {
            Err(error) if error.message.ends_with(TENTATIVE_LOCK_MESSAGE) => {}
            result => return result,
        }
        std::thread::sleep(TENTATIVE_RETRY_INTERVAL);
        pgrx::check_for_interrupts!();
    }
}

/// Runs a lock request. Returns `None` if `policy` does not let it wait for the transaction that it conflicts with.
unsafe fn request_lock(
    policy: WaitPolicy,
    request: impl AsyncFn(&mut StorageTransaction, WaitPolicy) -> Result<Option<Row>>,
) -> Option<Option<Row>> {
    snapshot::check_writable();
    match retry_tentative_conflict(|| transaction::try_with(|transaction| block_on(request(transaction, policy)))) {
        Ok(row) => Some(row),
        Err(error) => match error.kind {
            ErrorKind::KeyInTransition => None,
            ErrorKind::LockNotAvailable if policy == WaitPolicy::NoWait => None,
            ErrorKind::LockNotAvailable => {
                // An outdated read may have chosen the row.
                speculation::validate();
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

/// Waits until it is certain whether a key exists, and returns its newest version. Only an absent key stays locked.
pub unsafe fn lock_if_absent(table: TableId, key: &Bytes) -> Option<Row> {
    let try_lock =
        |policy| request_lock(policy, async |transaction, policy| transaction.lock_if_absent(table, key, policy).await);
    try_lock(WaitPolicy::NoWait).unwrap_or_else(|| {
        lock_key(table, key, LockMode::Probe, false).or_else(|| try_lock(ddl::get_wait_policy()).flatten())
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

/// Locks the key of `row` and compares its newest version with `row`'s.
pub unsafe fn lock_version(
    layout: &TableLayout,
    row: &Handle,
    mode: LockMode,
    is_waiting: bool,
    command: CommandId,
) -> Outcome {
    if let Origin::Committed(lsn) = row.origin
        && transaction::with(|transaction| transaction.get_locked_lsn(layout.id, &row.key, mode)) == Some(lsn)
    {
        return Outcome::Current;
    }
    // A version that this transaction has replaced is skipped, so the lock of that write is not strengthened.
    let next_command = if let Origin::Own(write_command) = row.origin { write_command + 1 } else { 0 };
    let is_replaced = mode > LockMode::NoKeyUpdate && has_own_write_since(layout.id, &row.key, next_command);
    let mode = if is_replaced { LockMode::NoKeyUpdate } else { mode };
    let policy = if is_waiting { ddl::get_wait_policy() } else { WaitPolicy::NoWait };
    let Some(newest) = try_lock_key(layout.id, &row.key, mode, policy, true) else { return Outcome::WouldBlock };
    if newest.as_ref().is_some_and(|newest| newest.origin == row.origin) {
        let is_invisible = matches!(row.origin, Origin::Own(write_command) if write_command >= command);
        return if is_invisible { Outcome::Invisible } else { Outcome::Current };
    }
    let own_write = transaction::with(|transaction| transaction.get_own_write(layout.id, &row.key));
    // An own write may be to another row, which took the key after this one had left it.
    let may_have_moved = matches!(row.origin, Origin::Committed(_))
        && !transaction::with(|transaction| transaction.has_replaced_version(layout.id, &row.key, row.origin));
    let row_move = may_have_moved.then(|| moves::find_committed_move(row, newest.as_ref())).flatten();
    match (row_move, own_write, newest) {
        (Some(Move { destination: Destination::Deleted, .. }), ..) | (None, None, None) => Outcome::Deleted,
        (Some(row_move), ..) => Outcome::Moved(row_move),
        (None, Some((write_command, _)), _) => Outcome::ChangedBySelf(write_command),
        (None, None, Some(Row { origin, row: new_row })) => {
            Outcome::Updated(Handle { table: layout.id, origin, key: row.key.clone(), row: new_row })
        }
    }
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

/// Locks the newest version of `row`, which may have another key, and replaces `row` with it. Returns whether it did
/// so, with the outcome.
unsafe fn lock_newest_version(
    layout: &TableLayout,
    row: &mut Handle,
    mut outcome: Outcome,
    lock: impl Fn(&Handle) -> Outcome,
) -> (bool, Outcome) {
    let mut has_moved = false;
    loop {
        match outcome {
            Outcome::Updated(newest) => {
                *row = newest;
                return (true, Outcome::Current);
            }
            Outcome::Moved(Move { destination: Destination::OtherPartition, .. }) => Report::new(
                "40001",
                "tuple to be locked was already moved to another partition due to concurrent update",
            )
            .raise(),
            Outcome::Moved(Move { destination: Destination::Unknown, .. }) => {
                Report::new("40001", "tuple to be locked had its primary key changed twice by a concurrent transaction")
                    .raise()
            }
            Outcome::Moved(Move { origin, destination: Destination::Key(key) }) => {
                (has_moved, row.origin, row.key) = (true, origin, key);
                outcome = lock(row);
                if let Outcome::Current = outcome {
                    row.row = lock_key(layout.id, &row.key, LockMode::KeyShare, true).expect("the row is locked").row;
                }
            }
            _ => return (has_moved, outcome),
        }
    }
}

/// Returns whether the updates from `row` to the committed version `newest` do not conflict with FOR KEY SHARE: they kept
/// the key columns, and none was made under FOR UPDATE.
unsafe fn are_updates_compatible(
    layout: &TableLayout,
    row: &Handle,
    newest: RowRef<'_>,
    snapshot: pg_sys::Snapshot,
) -> bool {
    if ChangedColumns::compare(&row.row, newest.row).contains_any(&layout.key_columns) {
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
        None => Report::new("40001", "could not serialize access due to concurrent update")
            .with_detail(format!("The lock mode of an update at or below LSN {lsn} is not known."))
            .raise(),
    }
}

/// Returns the committed version that an own write replaced, if other transactions updated `row` to that version.
unsafe fn find_replaced_descendant(row: &Handle) -> Option<Row> {
    let replaced =
        transaction::with(|transaction| block_on(transaction.fetch_replaced_version(row.table, &row.key, row.origin)))?;
    moves::find_committed_move(row, Some(&replaced)).is_none().then_some(replaced)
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
    let (layout, mode) = (relation::get_layout(table), convert_mode(mode));
    let mut row = handle::get_handle(*identifier);
    let lock = |row: &Handle| lock_version(&layout, row, mode, wait_policy == LockWaitPolicy::LockWaitBlock, command);
    let is_locked = LOCKED_BY_SCAN.take() == Some((handle::get_position(*identifier), mode))
        && transaction::with(|transaction| {
            Ok(!transaction.has_own_write_since(layout.id, &row.key, 0)?
                || mode == LockMode::KeyShare && transaction.has_increment(layout.id, &row.key))
        });
    let get_wait_count = || transaction::with(|transaction| Ok(transaction.get_lock_wait_count()));
    let previous_wait_count = get_wait_count();
    let mut outcome = if is_locked { Outcome::Current } else { lock(&row) };
    // An update that keeps the key columns does not conflict with FOR KEY SHARE, even in REPEATABLE READ, unless its
    // transaction had locked the row FOR UPDATE. Only such a transaction is waited for.
    if mode == LockMode::KeyShare && get_wait_count() == previous_wait_count {
        let is_compatible = match &outcome {
            Outcome::Updated(newest) => are_updates_compatible(&layout, &row, newest.as_row(), snapshot),
            Outcome::ChangedBySelf(_) => find_replaced_descendant(&row).is_some_and(|Row { origin, row: new_row }| {
                are_updates_compatible(&layout, &row, RowRef { key: &row.key, origin, row: &new_row }, snapshot)
            }),
            _ => false,
        };
        if is_compatible {
            outcome = Outcome::Current;
        }
    }
    (*failure).traversed = false;
    if u32::from(flags) & pg_sys::TUPLE_LOCK_FLAG_FIND_LAST_VERSION != 0 {
        ((*failure).traversed, outcome) = lock_newest_version(&layout, &mut row, outcome, lock);
    }
    if let (Outcome::WouldBlock, LockWaitPolicy::LockWaitError) = (&outcome, wait_policy) {
        let name = ffi::get_relation_name(table).to_string_lossy();
        Report::new("55P03", format!("could not obtain lock on row in relation \"{name}\"")).raise();
    }
    if (*failure).traversed {
        *identifier = handle::create_handle(layout.id, row.as_row());
    }
    // `identifier` may point into `slot`, which is cleared first.
    let locked_identifier = *identifier;
    super::fetch::store_version(table, row.as_row(), locked_identifier, slot);
    LOCKED_BY_EXECUTOR.set(handle::get_position(locked_identifier));
    outcome.report(locked_identifier, failure)
}
