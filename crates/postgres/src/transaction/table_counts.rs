//! Moves the counts of tables and indexes between PostgreSQL's pending statistics and the gateway.
//!
//! **Invariant.** A count is in one place at a time, and changes `n_live_tup` only once its block has ended.

use std::cell::Cell;
use std::mem::offset_of;

use pgrx::pg_sys::{self, Oid, PgStat_TableCounts, PgStat_TableStatus, PgStat_TableXactStatus, dlist_node};
use waterline_ipc::sessions::SessionRequest;
use waterline_ipc::table_counts::{CountState, DatabaseTableCounts, TableCounter, TableCounts};

use super::catalog::FIRST_USER_OID;
use super::gateway;
use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;

const DATABASE_KIND: u32 = 1;
const RELATION_KIND: u32 = 2;

/// `PgStat_HashKey`, with which `PgStatShared_HashEntry` starts.
#[repr(C)]
struct EntryKey {
    kind: u32,
    database_oid: Oid,
    object_id: u64,
}

/// `PgStatShared_Relation`.
#[repr(C)]
struct SharedRelation {
    magic: u32,
    lock: pg_sys::LWLock,
    statistics: pg_sys::PgStat_StatTabEntry,
}

/// `PgStat_EntryRef`. The types of `shared` and `pending` are those of a relation.
#[repr(C)]
struct EntryReference {
    key: *const EntryKey,
    shared: *mut SharedRelation,
    generation: u32,
    pending: *mut PgStat_TableStatus,
    pending_node: dlist_node,
}

/// `PgStat_SubXactStatus`.
#[repr(C)]
struct LevelStatus {
    nest_level: i32,
    previous: *mut LevelStatus,
    pending_drops: pg_sys::dclist_head,
    first_table: *mut PgStat_TableXactStatus,
}

unsafe extern "C-unwind" {
    fn pgstat_prep_pending_entry(kind: u32, database: Oid, object_id: u64, is_new: *mut bool) -> *mut EntryReference;
    fn pgstat_get_xact_stack_level(nest_level: i32) -> *mut LevelStatus;
}

/// The head of PostgreSQL's private, circular list of pending entries.
static PENDING_LIST_HEAD: BackendLocal<Cell<*mut dlist_node>> = BackendLocal::new(Cell::new(std::ptr::null_mut()));

unsafe fn prepare_entry<'a>(kind: u32, database_oid: Oid, object_id: u32) -> &'a mut EntryReference {
    &mut *call_guarded!(pgstat_prep_pending_entry(kind, database_oid, object_id.into(), std::ptr::null_mut()))
}

/// Must run before `take_counts`, outside a transaction.
pub unsafe fn find_pending_list() {
    pg_sys::pgstat_report_stat(true);
    let node = prepare_entry(DATABASE_KIND, pg_sys::MyDatabaseId, 0).pending_node;
    assert_eq!(node.next, node.prev, "a forced report leaves no pending entry");
    PENDING_LIST_HEAD.set(node.next);
}

unsafe fn iter_pending_tables<'a>() -> impl Iterator<Item = &'a mut PgStat_TableStatus> {
    let head = PENDING_LIST_HEAD.get();
    let nodes =
        std::iter::successors(Some((*head).next), |&node| Some((*node).next)).take_while(move |&node| node != head);
    let entries = nodes.map(|node| &*node.byte_sub(offset_of!(EntryReference, pending_node)).cast::<EntryReference>());
    let is_user_relation = |key: &EntryKey| {
        key.kind == RELATION_KIND && key.database_oid == pg_sys::MyDatabaseId && key.object_id >= FIRST_USER_OID.into()
    };
    entries.filter(move |entry| is_user_relation(&*entry.key)).map(|entry| &mut *entry.pending)
}

/// In the order of `TableCounter`.
fn list_counters(counts: &mut PgStat_TableCounts) -> [&mut i64; TableCounter::FetchedRows as usize + 1] {
    [
        &mut counts.tuples_inserted,
        &mut counts.tuples_updated,
        &mut counts.tuples_deleted,
        &mut counts.tuples_hot_updated,
        &mut counts.numscans,
        &mut counts.tuples_returned,
        &mut counts.tuples_fetched,
    ]
}

fn list_open_counters(level: &mut PgStat_TableXactStatus) -> [&mut i64; TableCounter::HotUpdatedRows as usize] {
    [&mut level.tuples_inserted, &mut level.tuples_updated, &mut level.tuples_deleted]
}

/// Removes what the `pg_stat_xact_*` views show of users' tables.
pub unsafe fn take_counts() -> Vec<TableCounts> {
    let mut all_counts = Vec::new();
    for table in iter_pending_tables() {
        let mut take_values = |state, counters: &mut [&mut i64]| {
            let mut counts = TableCounts::new(table.id.into(), state);
            counts.values.iter_mut().zip(counters).for_each(|(value, counter)| *value = std::mem::take(*counter));
            all_counts.extend(counts.values.iter().any(|&value| value != 0).then_some(counts));
        };
        take_values(CountState::Final, &mut list_counters(&mut table.counts));
        let mut next_level = table.trans;
        while let Some(level) = next_level.as_mut() {
            next_level = level.upper;
            take_values(CountState::Open { nest_level: level.nest_level }, &mut list_open_counters(level));
        }
    }
    all_counts
}

/// Must run after the rollback of a resumed block whose batch will run again, with the same counts from the gateway.
pub unsafe fn discard_counts() {
    take_counts();
    iter_pending_tables().for_each(|table| table.counts.delta_dead_tuples = 0);
}

/// The transaction must have the savepoints of any open counts, and no such counts yet.
pub unsafe fn add_counts(database_oid: Oid, mut all_counts: Vec<TableCounts>) {
    // PostgreSQL keeps the levels in a stack.
    all_counts.sort_unstable_by_key(|counts| counts.state);
    for TableCounts { relation_oid, state, values } in all_counts {
        let table = &mut *prepare_entry(RELATION_KIND, database_oid, relation_oid).pending;
        table.id = relation_oid.into();
        let add_values = |counters: &mut [&mut i64]| {
            counters.iter_mut().zip(values).for_each(|(counter, value)| **counter += value);
        };
        let [inserted_count, updated_count, deleted_count, ..] = values;
        match state {
            CountState::Final => {}
            CountState::Open { nest_level } => {
                add_values(&mut list_open_counters(push_level(table, nest_level)));
                continue;
            }
            CountState::Committed => {
                table.counts.delta_live_tuples += inserted_count - deleted_count;
                table.counts.delta_dead_tuples += updated_count + deleted_count;
                table.counts.changed_tuples += inserted_count + updated_count + deleted_count;
            }
            CountState::RolledBack => table.counts.delta_dead_tuples += inserted_count + updated_count,
        }
        add_values(&mut list_counters(&mut table.counts));
    }
}

unsafe fn push_level<'a>(table: &mut PgStat_TableStatus, nest_level: i32) -> &'a mut PgStat_TableXactStatus {
    let status = &mut *call_guarded!(pgstat_get_xact_stack_level(nest_level));
    let level = pg_sys::MemoryContextAlloc(pg_sys::TopTransactionContext, size_of::<PgStat_TableXactStatus>()).cast();
    let (upper, next) = (std::mem::replace(&mut table.trans, level), std::mem::replace(&mut status.first_table, level));
    level.write(PgStat_TableXactStatus { nest_level, upper, parent: table, next, ..Default::default() });
    &mut *level
}

/// Adds the gateway's counts to the pending statistics. They stay in the gateway if it cannot be reached.
pub unsafe fn fetch_gateway_counts() {
    let databases: DatabaseTableCounts =
        gateway::exchange_messages(&SessionRequest::TakeTableCounts).unwrap_or_default();
    for (database_oid, all_counts) in databases {
        // PostgreSQL would take the time from the end of this process's last transaction.
        for counts in all_counts.iter().filter(|counts| counts.values[TableCounter::Scans as usize] > 0) {
            let shared = prepare_entry(RELATION_KIND, database_oid.into(), counts.relation_oid).shared;
            pg_sys::LWLockAcquire(&raw mut (*shared).lock, pg_sys::LWLockMode::LW_EXCLUSIVE);
            (*shared).statistics.lastscan = pg_sys::GetCurrentTimestamp();
            pg_sys::LWLockRelease(&raw mut (*shared).lock);
        }
        add_counts(database_oid.into(), all_counts);
    }
}
