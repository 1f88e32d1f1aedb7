//! Shares the work of ANALYZE between nodes.
//!
//! Statistics change no query's result, so their history entries do not advance the schema position: no backend waits
//! for them, and no speculation fails because of them.

mod local_files;
pub mod purge;
pub mod row_counts;

use std::cell::RefCell;

use pgrx::pg_sys::{self, Oid, Relation};
use waterline_ipc::block_on;
use waterline_transaction::{LockMode, WaitPolicy};
use waterline_types::ErrorKind;

use crate::access::relation::is_stored;
use crate::access::table::key_prefixes;
use crate::ddl::locks::HeldLock;
use crate::ddl::locks::fence::{LockKind, get_wait_policy};
use crate::pg::error::Report;
use crate::pg::ffi::{call_guarded, iter_oids};
use crate::pg::local::BackendLocal;
use crate::transaction;
use crate::transaction::catalog::store::{self, HistoryEntry, LOCKS};
use crate::transaction::catalog::{self, OpenRelation, progress};

const EXTENDED_STATISTIC_DATA: u32 = 3429;
/// Autovacuum leaves a table alone for this long after any node has analyzed it, unless it has doubled. Each ANALYZE
/// makes all sessions of all nodes plan again, which stalls a busy node for about 100 ms.
const MIN_ANALYZE_INTERVAL_US: i64 = 600_000_000;

/// The indexes that were invalid when the current transaction began to analyze their tables.
static INVALID_INDEXES: BackendLocal<RefCell<Vec<Oid>>> = BackendLocal::new(RefCell::new(Vec::new()));

/// Returns whether changes to `catalogs`, under no lock that other nodes hold too, are those of ANALYZE.
pub fn are_statistics(mut catalogs: impl Iterator<Item = u32>) -> bool {
    catalogs.all(|oid| matches!(oid, catalog::STATISTIC | EXTENDED_STATISTIC_DATA))
}

/// Two nodes that analyze one table would update the same rows of `pg_statistic`. Autovacuum gives way.
pub unsafe fn begin_analysis(table: Relation) {
    let is_automatic = pg_sys::MyBackendType == pg_sys::BackendType::B_AUTOVAC_WORKER;
    if is_automatic && has_recent_statistics(table) {
        skip_automatic_analysis();
    }
    let key = store::encode_key(&[LockKind::Statistics as i64, (*table).rd_id.to_u32().into()]);
    let wait_policy = if is_automatic { WaitPolicy::NoWait } else { get_wait_policy() };
    match transaction::try_with(|storage| block_on(storage.lock(LOCKS, &key, LockMode::Update, wait_policy, false))) {
        Ok(_) => {}
        Err(error) if is_automatic && error.kind == ErrorKind::LockNotAvailable => skip_automatic_analysis(),
        Err(error) => transaction::raise_storage_error(error),
    }
    let head = store::run_separately(|storage| {
        let lsn = block_on(storage.fetch_read_position())?.lsn;
        store::read_head(storage, lsn)
    });
    let indexes = iter_oids(pg_sys::RelationGetIndexList(table));
    let invalid_indexes: Vec<_> = indexes.filter(|&oid| !pg_sys::get_index_isvalid(oid)).collect();
    INVALID_INDEXES.borrow_mut().extend(invalid_indexes);
    progress::wait_for_version(head.version);
}

/// Must run before a commit.
#[inline]
pub unsafe fn prepare_commit() {
    key_prefixes::store_corrections();
    discard_invalid_index_statistics();
}

/// ANALYZE may overlap another node's REINDEX CONCURRENTLY, which fails if its new index has
/// statistics when it copies those of the old one. No plan uses an invalid index.
#[inline]
unsafe fn discard_invalid_index_statistics() {
    for index in INVALID_INDEXES.take() {
        pg_sys::CommandCounterIncrement();
        // The transaction may have dropped or rebuilt the index since.
        if pg_sys::get_rel_relkind(index) == 0 || pg_sys::get_index_isvalid(index) {
            continue;
        }
        pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
        call_guarded!(purge::RemoveStatistics(index, 0));
        pg_sys::PopActiveSnapshot();
        pg_sys::CommandCounterIncrement();
    }
}

pub fn end_transaction() {
    INVALID_INDEXES.take();
    key_prefixes::discard_corrections();
}

unsafe fn has_recent_statistics(table: Relation) -> bool {
    pg_sys::pgstat_fetch_stat_tabentry((*table).rd_id).as_ref().is_some_and(|counts| {
        pg_sys::GetCurrentTimestamp() - counts.last_analyze_time.max(counts.last_autoanalyze_time)
            < MIN_ANALYZE_INTERVAL_US
            && counts.live_tuples as f32 <= 2.0 * (*(*table).rd_rel).reltuples
    })
}

/// Only an error makes autovacuum go on to its next table. This one is routine, so it is not logged.
unsafe fn skip_automatic_analysis() -> ! {
    struct LogLevel(i32);
    impl Drop for LogLevel {
        fn drop(&mut self) {
            // SAFETY: this is the setting's previous value.
            unsafe { pg_sys::log_min_messages = self.0 };
        }
    }
    let _level = LogLevel((&raw mut pg_sys::log_min_messages).replace(pg_sys::FATAL as i32));
    Report::new("55P03", "the table has recent statistics, or another node is computing them").raise()
}

/// Restarts this node's count of changed rows for the tables whose statistics `entry` has.
pub unsafe fn record_applied_statistics(entry: &HistoryEntry) {
    if !entry.changes.iter().any(|change| change.catalog == catalog::STATISTIC && !change.is_deleted) {
        return;
    }
    let oids =
        entry.locks.iter().filter(|lock| lock.mode == pg_sys::RowExclusiveLock).filter_map(HeldLock::get_relation_oid);
    for table in oids.filter_map(|oid| OpenRelation::try_open(oid.into(), pg_sys::NoLock)) {
        if (*table.0).rd_index.is_null() && is_stored(table.0) {
            pg_sys::pgstat_report_analyze(
                table.0,
                table.get_class().reltuples.max(0.0) as i64,
                0,
                true,
                pg_sys::GetCurrentTimestamp(),
            );
        }
    }
}
