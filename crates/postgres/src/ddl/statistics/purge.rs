//! Removes the values of deleted rows from the planner statistics, which hold samples of each column.
//!
//! In each round, one node analyzes the tables that were written since the previous round began, and deletes the history
//! entries from before then. So a deleted value is in neither after two rounds. As often, every node erases the replaced
//! statistics from its own files.

use std::collections::BTreeSet;
use std::ffi::CStr;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, SystemTime};

use pgrx::pg_sys::{self, Datum, Oid};
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, PgTryBuilder, Spi, pg_guard};
use serde::{Deserialize, Serialize};
use waterline_ipc::block_on;
use waterline_transaction::{LockMode, WaitPolicy};
use waterline_types::{ErrorKind, Lsn, Result};

use crate::access::executor::is_statement_error;
use crate::ddl::apply::launcher::{describe_process, run_in_transaction, start_worker_session, wait_for_latch};
use crate::ddl::locks::fence::LockKind;
use crate::pg::ffi::{call_guarded, iter_oids};
use crate::transaction::catalog::shared::get_state;
use crate::transaction::catalog::store::{self, HISTORY, LOCKS, Storage};
use crate::transaction::catalog::{OpenRelation, to_string};

static MAX_PURGE_DELAY_SECONDS: GucSetting<i32> = GucSetting::<i32>::new(i32::MAX);
/// Leaves a third of the delay for the two rounds to be noticed and run.
const ROUNDS_PER_PURGE_DELAY: u32 = 3;
const POLL_INTERVAL_LIMITS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(60));
/// Stands for the round of the whole cluster.
const NO_DATABASE: u32 = 0;

/// Selects the tables with statistics among those with the storage ids `$1` and their ancestors. `$2` adds every parent,
/// since DDL may have dropped or detached a child. An index stands for its table, because ANALYZE skips an index.
const TABLE_QUERY: &str = "
    WITH RECURSIVE written AS (
        SELECT oid FROM pg_class WHERE relfilenode::int8 = ANY ($1)
        UNION SELECT starelid FROM pg_statistic WHERE stainherit AND $2
        UNION SELECT inhparent FROM pg_inherits JOIN written ON inhrelid = oid
    ) SELECT array_agg(DISTINCT coalesce(indrelid, oid)::int8) FROM written LEFT JOIN pg_index ON indexrelid = oid
    WHERE oid IN (SELECT starelid FROM pg_statistic)";

unsafe extern "C-unwind" {
    pub(super) fn RemoveStatistics(relation: Oid, column_number: i16);
    fn RemoveStatisticsDataById(statistics: Oid, is_inherited: bool);
}

/// The start of a finished round.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Round {
    unix_time: Duration,
    lsn: Lsn,
    history_version: u64,
}

pub unsafe fn register() {
    GucRegistry::define_int_guc(
        c"waterline.max_purge_delay",
        c"Longest time that planner statistics keep the values of a deleted row.",
        c"The compute node sets it from the cluster's configuration.",
        &MAX_PURGE_DELAY_SECONDS,
        0,
        i32::MAX,
        GucContext::Postmaster,
        GucFlags::UNIT_S,
    );
    let mut process = describe_process(c"waterline statistics purger", c"waterline_run_statistics_purger");
    process.bgw_restart_time = 1;
    pg_sys::RegisterBackgroundWorker(&mut process);
}

fn get_round_key(database: u32) -> bytes::Bytes {
    store::encode_key(&[2, database.into()])
}

fn read_round(storage: &mut Storage, database: u32) -> Result<Option<Round>> {
    let lsn = block_on(storage.fetch_read_position())?.lsn;
    store::get_value(storage, HISTORY, &get_round_key(database), lsn)
}

fn begin_round(storage: &mut Storage) -> Result<Round> {
    let lsn = block_on(storage.fetch_read_position())?.lsn;
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Ok(Round { unix_time, lsn, history_version: store::read_head(storage, lsn)?.version })
}

fn finish_round(storage: &mut Storage, database: u32, round: Round) -> Result<()> {
    store::put_value(storage, HISTORY, get_round_key(database), &round)?;
    store::commit(storage).map(drop)
}

#[pg_guard]
#[unsafe(no_mangle)]
pub unsafe extern "C-unwind" fn waterline_run_statistics_purger(_argument: Datum) {
    pg_sys::BackgroundWorkerUnblockSignals();
    pg_sys::BackgroundWorkerInitializeConnectionByOid(Oid::INVALID, Oid::INVALID, 0);
    let round_interval = Duration::from_secs(MAX_PURGE_DELAY_SECONDS.get() as u64) / ROUNDS_PER_PURGE_DELAY;
    // The data directory is rebuilt at every start.
    let mut last_erasure = Instant::now();
    loop {
        wait_for_latch((round_interval / 8).clamp(POLL_INTERVAL_LIMITS.0, POLL_INTERVAL_LIMITS.1));
        if get_state().has_catalog.load(Ordering::SeqCst)
            && let Err(error) = store::try_run_separately(|storage| run_round_if_due(storage, round_interval))
            && error.kind != ErrorKind::LockNotAvailable
        {
            pgrx::log!("cannot purge the planner statistics: {error}");
        }
        if get_state().has_catalog.load(Ordering::SeqCst) && last_erasure.elapsed() >= round_interval {
            last_erasure = Instant::now();
            super::local_files::erase_replaced_statistics();
        }
    }
}

unsafe fn run_round_if_due(storage: &mut Storage, round_interval: Duration) -> Result<()> {
    let round = begin_round(storage)?;
    let is_due = |storage: &mut Storage, database| -> Result<bool> {
        Ok(read_round(storage, database)?.is_none_or(|last| last.unix_time + round_interval < round.unix_time))
    };
    if !is_due(storage, NO_DATABASE)? {
        return Ok(());
    }
    let lock_key = store::encode_key(&[LockKind::Statistics as i64, 0]);
    block_on(storage.lock(LOCKS, &lock_key, LockMode::Update, WaitPolicy::NoWait, false))?;
    // The first round only starts the clock.
    let Some(previous_round) = read_round(storage, NO_DATABASE)? else {
        return finish_round(storage, NO_DATABASE, round);
    };
    let mut is_complete = is_due(storage, NO_DATABASE)?;
    let control = block_on(storage.fetch_control_state())?;
    for database in
        crate::ddl::apply::sql_types::find_database_oids(control.tables.values().map(|table| &*table.database))
    {
        if is_due(storage, database)? {
            run_worker(c"waterline_run_statistics_worker", database);
            is_complete &= !is_due(storage, database)?;
        }
    }
    if !is_complete {
        return Ok(());
    }
    store::delete_entries_through(storage, previous_round.history_version)?;
    finish_round(storage, NO_DATABASE, round)
}

pub(super) unsafe fn run_worker(function: &CStr, database: u32) {
    let mut worker = describe_process(c"waterline statistics worker", function);
    worker.bgw_main_arg = database.into();
    worker.bgw_notify_pid = pg_sys::MyProcPid;
    let mut handle = std::ptr::null_mut();
    if pg_sys::RegisterDynamicBackgroundWorker(&mut worker, &mut handle) {
        pg_sys::WaitForBackgroundWorkerShutdown(handle);
        pg_sys::pfree(handle.cast());
    }
}

#[pg_guard]
#[unsafe(no_mangle)]
pub unsafe extern "C-unwind" fn waterline_run_statistics_worker(argument: Datum) {
    let database = argument.value() as u32;
    start_worker_session(database);
    let (round, written_ids, has_schema_change) = store::run_separately(|storage| {
        let previous_lsn = read_round(storage, database)?.unwrap_or_default().lsn;
        let round = begin_round(storage)?;
        let control = block_on(storage.fetch_control_state())?;
        // A table has no write position after TRUNCATE, and after a restore.
        let is_written = |id, version| control.write_lsns.get(id).is_none_or(|lsn| *lsn.max(version) > previous_lsn);
        let tables = control.tables.iter().filter(|(id, table)| is_written(*id, &table.version));
        Ok((round, tables.map(|(id, _)| i64::from(id.0)).collect::<Vec<_>>(), control.schema_lsn > previous_lsn))
    });
    let oids = run_in_transaction(|| {
        Spi::get_one_with_args::<Vec<i64>>(TABLE_QUERY, &[written_ids.into(), has_schema_change.into()])
    });
    for oid in BTreeSet::from_iter(oids.expect("the query is valid").unwrap_or_default()) {
        let oid = Oid::from(oid as u32);
        let replacement =
            PgTryBuilder::new(|| Ok(run_in_transaction(|| remove_statistics(oid).map(|table| analyze_table(&table)))));
        let result = replacement
            .catch_others(|error| if is_statement_error(&error) { Err(()) } else { error.rethrow() })
            .execute();
        // An expression of the table can fail in every round.
        if result.is_err() {
            pg_sys::AbortCurrentTransaction();
            pgrx::log!("ANALYZE of relation {} failed, so its statistics are removed", oid.to_u32());
            run_in_transaction(|| drop(remove_statistics(oid)));
        }
    }
    store::run_separately(|storage| finish_round(storage, database, round));
}

/// ANALYZE alone would keep the statistics of an empty table, and of a column whose statistics target is now 0.
unsafe fn remove_statistics(oid: Oid) -> Option<OpenRelation> {
    let table = OpenRelation::try_open(oid, pg_sys::ShareUpdateExclusiveLock)?;
    crate::ddl::statistics::begin_analysis(table.0);
    for relation in iter_oids(pg_sys::RelationGetIndexList(table.0)).chain([oid]) {
        call_guarded!(RemoveStatistics(relation, 0));
    }
    for statistics in iter_oids(pg_sys::RelationGetStatExtList(table.0)) {
        for is_inherited in [false, true] {
            call_guarded!(RemoveStatisticsDataById(statistics, is_inherited));
        }
    }
    Some(table)
}

unsafe fn analyze_table(table: &OpenRelation) {
    let class = table.get_class();
    let name =
        pg_sys::quote_qualified_identifier(pg_sys::get_namespace_name(class.relnamespace), class.relname.data.as_ptr());
    Spi::run(&format!("ANALYZE ONLY {}", to_string(name))).expect("the statement is valid");
}
