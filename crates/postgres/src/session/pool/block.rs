//! Detaches a transaction block from its backend at the end of a batch, and resumes it on any backend of the pool.
//!
//! Each batch of such a block is a transaction of its own to PostgreSQL. Between them the gateway has the block's writes and row
//! locks, and `block_locks` its table locks.
//!
//! **Invariant.** A block detaches only if a [`DetachedBlock`] has all of its state. `try_detach` decides that.

use std::cell::Cell;
use std::ffi::CStr;

use pgrx::pg_sys::{self, NodeTag, PortalStatus};
use serde::{Deserialize, Serialize};
use waterline_ipc::block_table::TableLock;
use waterline_ipc::dispatch::{DeferredBegin, DetachedBlock, Timeouts};

use super::local_settings::{self, LocalSetting};
use super::{IS_PINNED, begin, checks, get_timeouts};
use crate::access::table::{self, DeferredTriggers};
use crate::pg::local::BackendLocal;
use crate::pg::{ffi, settings};
use crate::transaction::catalog::freshness;
use crate::transaction::savepoints::{self, Savepoints};
use crate::transaction::state::{BATCH, TRANSACTION};
use crate::transaction::{block_locks, handle, snapshot, speculation, suspension, table_counts};
use crate::{ddl, session};

/// Resuming a block takes one step for each of its commands that has written.
const MAX_COMMAND_ID: pg_sys::CommandId = 1024;

/// Resuming a block defines each of its savepoints again.
const MAX_SAVEPOINT_COUNT: i32 = 16;

unsafe extern "C" {
    /// Raises an error only if memory is exhausted, which is fatal at the end of a batch.
    fn pgstat_prep_database_pending(database: pg_sys::Oid) -> *mut pg_sys::PgStat_StatDBEntry;
}

/// What a completion reports of a block that has detached.
pub struct Detachment {
    pub begin: DeferredBegin,
    /// Those that apply until the block ends.
    pub timeouts: Timeouts,
    pub block: Option<DetachedBlock>,
}

/// The part of a block that the gateway does not read.
#[derive(Default, Serialize, Deserialize)]
struct BackendState {
    local_settings: Vec<LocalSetting>,
    savepoints: Savepoints,
    triggers: Option<DeferredTriggers>,
    row_ids: Option<(i64, i64)>,
}

/// The session's slot in the block table.
static SLOT_INDEX: BackendLocal<Cell<Option<u32>>> = BackendLocal::new(Cell::new(None));
/// The last batch has ended in a block that did not detach.
static HAS_KEPT_BACKEND: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// Has one child for each portal.
static PORTAL_PARENT_CONTEXT: BackendLocal<Cell<pg_sys::MemoryContext>> =
    BackendLocal::new(Cell::new(std::ptr::null_mut()));

unsafe fn iter_child_contexts(parent: pg_sys::MemoryContext) -> impl Iterator<Item = pg_sys::MemoryContext> {
    let children = std::iter::successors((*parent).firstchild.as_mut(), |child| child.nextchild.as_mut());
    children.map(std::ptr::from_mut)
}

/// Must run before the first batch.
pub unsafe fn find_portal_context() {
    let mut contexts = iter_child_contexts(pg_sys::TopMemoryContext);
    let context = contexts.find(|&context| CStr::from_ptr((*context).name) == c"TopPortalContext");
    PORTAL_PARENT_CONTEXT.set(context.expect("PostgreSQL has enabled its portal manager"));
}

pub fn set_slot_index(index: Option<u32>) {
    SLOT_INDEX.set(index);
}

/// Must run before each utility statement, after its speculation has ended.
pub unsafe fn prepare_utility(statement: *mut pg_sys::Node) {
    match (*statement).type_ {
        NodeTag::T_TransactionStmt => {
            let statement = &*statement.cast::<pg_sys::TransactionStmt>();
            if statement.kind == pg_sys::TransactionStmtKind::TRANS_STMT_SAVEPOINT
                && pg_sys::GetCurrentTransactionNestLevel() <= MAX_SAVEPOINT_COUNT
                && may_detach()
                && let Some(lock_count) = try_hand_over_locks(|_| true)
            {
                savepoints::record_savepoint(CStr::from_ptr(statement.savepoint_name), lock_count);
            }
        }
        // These have effects only through other statements, or on what `try_detach` checks.
        NodeTag::T_VariableSetStmt
        | NodeTag::T_VariableShowStmt
        | NodeTag::T_CallStmt
        | NodeTag::T_DoStmt
        | NodeTag::T_DeallocateStmt
        | NodeTag::T_DeclareCursorStmt
        | NodeTag::T_FetchStmt
        | NodeTag::T_ClosePortalStmt => {}
        // These request no lock that conflicts with DML.
        NodeTag::T_CopyStmt
        | NodeTag::T_ConstraintsSetStmt
        | NodeTag::T_DiscardStmt
        | NodeTag::T_ExecuteStmt
        | NodeTag::T_NotifyStmt => block_locks::retain_block(),
        _ => {
            block_locks::retain_block();
            block_locks::release_unlisted_locks();
        }
    }
}

/// Returns whether the session's blocks may detach at all.
pub unsafe fn is_detaching_enabled() -> bool {
    settings::are_detached_blocks_enabled()
        && settings::is_deferred_commit_enabled()
        && begin::can_defer_begin()
        && settings::get_read_lsn().is_none()
        && !IS_PINNED.get()
        && SLOT_INDEX.get().is_some()
}

pub unsafe fn is_likely_to_keep_backend() -> bool {
    HAS_KEPT_BACKEND.get() || !may_detach()
}

/// Returns false if the running block is known to keep its backend after the batch.
unsafe fn may_detach() -> bool {
    is_detaching_enabled()
        && !pg_sys::IsAbortedTransactionBlockState()
        && !block_locks::is_block_retained()
        && savepoints::are_all_recorded()
        && !snapshot::uses_transaction_snapshot()
        && pg_sys::GetTopTransactionIdIfAny() == pg_sys::InvalidTransactionId
        && pg_sys::MyXactFlags & !(pg_sys::XACT_FLAGS_PIPELINING as i32) == 0
        && !handle::are_identifiers_exposed()
        // `pg_stat_xact_user_functions` shows the calls of this process.
        && pg_sys::pgstat_track_functions == pg_sys::TrackFunctionsLevel::TRACK_FUNC_OFF as i32
}

/// The unnamed portal does not count once it has run to completion.
unsafe fn has_open_portal() -> bool {
    let mut contexts = iter_child_contexts(PORTAL_PARENT_CONTEXT.get()).peekable();
    if contexts.peek().is_none() {
        return false;
    }
    let is_complete = |portal: &&pg_sys::PortalData| match portal.status {
        PortalStatus::PORTAL_READY => portal.atEnd && portal.strategy != pg_sys::PortalStrategy::PORTAL_MULTI_QUERY,
        status => status == PortalStatus::PORTAL_DONE,
    };
    let Some(portal) = pg_sys::GetPortalByName(c"".as_ptr()).as_ref().filter(is_complete) else { return true };
    contexts.any(|context| context != portal.portalContext && context != portal.holdContext)
}

/// Returns the number of the transaction's table locks, if they will outlast it.
unsafe fn try_hand_over_locks(is_allowed: impl Fn(&TableLock) -> bool) -> Option<usize> {
    let (slot_index, session_number) = (SLOT_INDEX.get()?, session::client::get_client()?.session_number);
    block_locks::try_hand_over(slot_index, session_number, is_allowed)
        .then(|| block_locks::get_table().get_slot(slot_index).get_lock_count())
}

/// Ends PostgreSQL's transaction and returns the block's state, unless the block must keep its backend.
unsafe fn try_detach() -> Option<Detachment> {
    // The count is read first, so that the gateway notices any change after the checks.
    let catalog_event_count = block_locks::get_table().get_catalog_event_count();
    let command_id = pg_sys::GetCurrentCommandId(false);
    let can_detach = may_detach()
        && !has_open_portal()
        && !checks::are_deferred()
        && command_id <= MAX_COMMAND_ID
        && freshness::find_missed_change().is_none()
        && suspension::can_suspend();
    let local_settings = can_detach.then(|| local_settings::capture_settings())??;
    let lock_count = try_hand_over_locks(|lock| {
        lock.mode != pg_sys::RowExclusiveLock || table::can_capture_triggers(lock.relation_oid.into())
    })?;

    let (begin, timeouts, savepoints) = (begin::describe_block(), get_timeouts(), Savepoints::capture());
    let (catalog_lsn, has_snapshot) = (freshness::get_transaction_catalog_lsn(), pg_sys::FirstSnapshotSet);
    let row_ids = table::detach_row_ids();
    let table_counts = if has_snapshot || lock_count > 0 { table_counts::take_counts() } else { Vec::new() };
    let (transaction, triggers) = table::capture_triggers(|| {
        suspension::suspend_transaction(|| {
            pg_sys::EndTransactionBlock(false);
            pg_sys::CommitTransactionCommand();
        })
    });
    // `pg_stat_database` counts the block when it ends.
    (*pgstat_prep_database_pending(pg_sys::MyDatabaseId)).xact_commit -= 1;
    let (has_savepoints, has_deferred_triggers) = (!savepoints.is_empty(), triggers.is_some());
    let has_local_settings = !local_settings.is_empty();
    let backend_state =
        (has_savepoints || has_deferred_triggers || has_local_settings || row_ids.is_some()).then(|| {
            let state = BackendState { local_settings, savepoints, triggers, row_ids };
            postcard::to_stdvec(&state).expect("a vector accepts any state").into()
        });
    let has_effects = has_snapshot || lock_count > 0 || transaction.is_some() || backend_state.is_some();
    let block = has_effects.then(|| DetachedBlock {
        catalog_event_count,
        catalog_lsn,
        schema_lsn: ddl::get_schema_lsn(),
        command_id,
        has_snapshot,
        may_have_deleted_rows: table::may_have_deleted_rows(),
        has_savepoints,
        has_deferred_triggers,
        has_local_settings,
        session_timeouts: get_timeouts(),
        backend_state,
        transaction,
        table_counts,
    });
    Some(Detachment { begin, timeouts, block })
}

/// Returns the state of a block that began with the current transaction, and has only read.
pub unsafe fn describe_read_only_block() -> DetachedBlock {
    DetachedBlock {
        catalog_event_count: block_locks::get_table().get_catalog_event_count(),
        catalog_lsn: freshness::get_transaction_catalog_lsn(),
        schema_lsn: ddl::get_schema_lsn(),
        has_snapshot: true,
        ..DetachedBlock::default()
    }
}

/// Must run at the end of each batch. Leaves no speculation, and no transaction of an attempt that is discarded.
pub unsafe fn end_batch() -> Option<Detachment> {
    let detachment = detach_or_keep_block();
    if BATCH.has_resumed_counts.take() && speculation::is_discarded() {
        table_counts::discard_counts();
    }
    detachment
}

pub fn record_error(sqlstate: &[u8]) {
    BATCH.has_retryable_error.set(sqlstate == b"40001");
}

/// Ends a block that has failed outside its savepoints, and so has no effects left. An overload fails many blocks at once, whose
/// clients may need a backend for another connection before they roll back.
unsafe fn try_detach_failed_block() -> Option<Detachment> {
    (pg_sys::GetCurrentTransactionNestLevel() == 1 && is_detaching_enabled()).then_some(())?;
    let begin = DeferredBegin { is_aborted: true, ..begin::describe_block() };
    pg_sys::AbortOutOfAnyTransaction();
    // `pg_stat_database` counts the block when it ends.
    (*pgstat_prep_database_pending(pg_sys::MyDatabaseId)).xact_rollback -= 1;
    Some(Detachment { begin, timeouts: get_timeouts(), block: None })
}

unsafe fn detach_or_keep_block() -> Option<Detachment> {
    let has_retryable_error = BATCH.has_retryable_error.take();
    HAS_KEPT_BACKEND.set(false);
    if !pg_sys::IsTransactionBlock() {
        return None;
    }
    let _switch = ffi::ContextSwitch::new(pg_sys::CurrentMemoryContext);
    // Only cached reads need a request for their validation.
    if speculation::is_speculating() && !speculation::is_reading_cache() {
        speculation::try_validate();
    }
    let detached_block = match () {
        () if speculation::is_discarded() => None,
        () if has_retryable_error && pg_sys::IsAbortedTransactionBlockState() => try_detach_failed_block(),
        () => try_detach(),
    };
    if speculation::is_speculating() {
        speculation::try_validate();
    }
    if speculation::is_discarded() {
        pg_sys::AbortOutOfAnyTransaction();
    }
    HAS_KEPT_BACKEND.set(pg_sys::IsTransactionBlock());
    detached_block
}

/// Begins a transaction with the state of `block`.
pub unsafe fn resume_block(begin: DeferredBegin, block: &DetachedBlock) {
    let _switch = ffi::ContextSwitch::new(pg_sys::CurrentMemoryContext);
    let decode_state = |bytes| postcard::from_bytes(bytes).expect("a backend has encoded the state");
    let BackendState { local_settings, savepoints, triggers, row_ids } =
        block.backend_state.as_deref().map(decode_state).unwrap_or_default();
    let (slot_index, client) = SLOT_INDEX.get().zip(session::client::get_client()).expect("the block has detached");
    begin::begin_block(DeferredBegin { is_aborted: false, ..begin });
    block_locks::attach_block(slot_index, client.session_number);
    block_locks::acquire_listed_locks(0, savepoints.get_lock_count(0));
    TRANSACTION.resumed_catalog_lsn.set(Some(block.catalog_lsn));
    for _ in 0..block.command_id {
        pg_sys::GetCurrentCommandId(true);
        pg_sys::CommandCounterIncrement();
    }
    pg_sys::FirstSnapshotSet = block.has_snapshot;
    if block.may_have_deleted_rows {
        table::record_deletion();
    }
    table::attach_row_ids(row_ids);
    local_settings::apply_settings(local_settings);
    block.transaction.iter().for_each(suspension::resume_transaction);
    triggers.into_iter().for_each(|triggers| triggers.queue_events());
    savepoints.restore();
    table_counts::add_counts(pg_sys::MyDatabaseId, block.table_counts.clone());
    BATCH.has_resumed_counts.set(!block.table_counts.is_empty());
    if begin.is_aborted {
        pg_sys::AbortCurrentTransaction();
    }
}
