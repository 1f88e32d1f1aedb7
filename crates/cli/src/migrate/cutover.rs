//! The two ends of a migration: `cutover` and `abort`. Either can be repeated after an interruption.
//!
//! Invariant: a cutover succeeds only if this very run has shown that the target lacks nothing: by the stream, directly
//! before it drops the slot, or by comparing all rows if an earlier run has dropped it. A [`WriteLock`] keeps that true until
//! its last step.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use waterline_migration::source::format_lsn;
use waterline_migration::spool::Cursor;
use waterline_migration::target::Connection;
use waterline_migration::{PermanentError, get_sqlstate};
use waterline_types::fail_points::pause_if_enabled;

use super::comparison::{Difference, SourceView, begin_transactions, compare_tables, join_messages};
use super::continuity::check_stream_continuity;
use super::copy::require_finished_copy;
use super::database_rules::{DatabaseRules, copy_rules};
use super::preparation::REMOVE_PROGRESS_SCHEMA;
use super::report::OBJECT_NOT_IN_PREREQUISITE_STATE;
use super::snapshot::release_snapshots;
use super::state::{COMMAND_LOCK, CUTOVER_FILE, Migration, PLAN_FILE};
use super::unpublished_columns::replace_differing_rows;
use super::verify::verify_rewritten_tables;
use super::worker::{ApplyGuard, start_worker, stop_worker};
use super::write_lock::{OPEN_WRITERS_QUERY, WriteLock, create_write_error};

/// The source must commit no change for at least this long.
const MIN_IDLE_DURATION: Duration = Duration::from_millis(500);
/// Prints a JSON string that changes with the set of relations and large objects, and then one for each sequence, with the
/// statement that sets it.
const UNPUBLISHED_STATE_SCRIPT: &str = r"
SELECT to_json(concat(count(*), ' ', sum(oid::bigint), ' ', EXISTS (SELECT FROM pg_largeobject_metadata)))
FROM pg_class WHERE relkind IN ('r', 'S') AND relpersistence <> 't';
SELECT format('SELECT to_json(format(''SELECT setval(%%L, %%s, %%L);'', %L, last_value, is_called)) FROM %1$s', oid::regclass)
FROM pg_class WHERE relkind = 'S' AND relpersistence <> 't'
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, pg_class.oid, 'e'))
ORDER BY oid \gexec";

/// What a write can change without appearing in the stream. Unlike a dump of the schema, it is quick to read.
#[derive(PartialEq)]
struct UnpublishedState {
    relation_summary: String,
    sequence_statements: Vec<String>,
    database_rules: DatabaseRules,
}

impl UnpublishedState {
    async fn fetch_state(migration: &Migration) -> Result<Self> {
        let source = &migration.source;
        let (output, database_rules) =
            tokio::try_join!(source.run_script(UNPUBLISHED_STATE_SCRIPT), DatabaseRules::fetch_from_source(source))?;
        let mut lines = output.lines().map(serde_json::from_str::<String>);
        let relation_summary = lines.next().context("the source has returned no summary of its relations")??;
        Ok(Self { relation_summary, sequence_statements: lines.collect::<Result<_, _>>()?, database_rules })
    }

    async fn copy_sequences(&self, migration: &Migration) -> Result<()> {
        let set_sequences = async |statements: &[String]| {
            migration.target.open_connection().await?.execute_script(&statements.concat()).await
        };
        let chunks = self.sequence_statements.chunks(self.sequence_statements.len() / migration.plan.job_count + 1);
        try_join_all(chunks.map(&set_sequences)).await.map(drop)
    }

    async fn require_unchanged(&self, migration: &Migration) -> Result<()> {
        let state = Self::fetch_state(migration).await?;
        ensure!(
            state.database_rules == self.database_rules,
            create_write_error("the database's privileges or settings have changed")
        );
        ensure!(state == *self, create_write_error("a sequence has advanced, or a table or large object is new"));
        Ok(())
    }
}

/// pgoutput sends nothing for materialized views.
async fn refresh_materialized_views(migration: &Migration) -> Result<()> {
    let query =
        "SELECT to_json(ARRAY(SELECT oid::regclass FROM pg_class WHERE relkind = 'm' AND relispopulated ORDER BY oid))";
    let mut views: VecDeque<String> = serde_json::from_str(&migration.source.run_script(query).await?)?;
    let (connection, mut deferred_count) = (migration.target.open_connection().await?, 0);
    for view in &views {
        connection.execute_script(&format!("REFRESH MATERIALIZED VIEW {view} WITH NO DATA")).await?;
    }
    while let Some(view) = views.pop_front() {
        connection.execute_script(&format!("BEGIN; {}", migration.plan.settings.format_script())).await?;
        let result = connection.execute_script(&format!("REFRESH MATERIALIZED VIEW {view}")).await;
        connection.execute_script(if result.is_ok() { "COMMIT" } else { "ROLLBACK" }).await?;
        match result {
            // It reads a view that is not populated yet.
            Err(error)
                if get_sqlstate(&error) == Some(OBJECT_NOT_IN_PREREQUISITE_STATE) && deferred_count < views.len() =>
            {
                deferred_count += 1;
                views.push_back(view);
            }
            result => deferred_count = result.map(|()| 0).with_context(|| format!("cannot refresh {view}"))?,
        }
    }
    Ok(())
}

async fn require_no_open_writers(migration: &Migration) -> Result<()> {
    let writers = migration.source.run_script(OPEN_WRITERS_QUERY).await?;
    ensure!(writers.is_empty(), create_write_error(format!("open transactions: {writers}")));
    Ok(())
}

async fn require_unchanged_source(migration: &Migration) -> Result<()> {
    match migration.check_source_unchanged().await?.first() {
        Some(table) => Err(create_write_error(format!("{} was rewritten", table.name)).into()),
        None => Ok(()),
    }
}

/// Returns the LSN of a new marker, and fails if the source has committed a change between `cursor` and it.
async fn require_no_changes(migration: &Migration, guard: &ApplyGuard<'_>, cursor: Cursor) -> Result<u64> {
    let end_lsn = migration.source.emit_marker().await?;
    let change_count = guard.count_changes_until(cursor, end_lsn).await?;
    ensure!(change_count == 0, create_write_error(format!("changes during the cutover: {change_count}")));
    Ok(end_lsn)
}

/// Stores the source's values where the stream has left others: in the generated columns that it lacks, and in `xml`.
/// The cutover's last check shows that the source has not changed since `cursor`.
async fn copy_unpublished_columns(migration: &Migration, guard: &ApplyGuard<'_>, cursor: Cursor) -> Result<()> {
    let tables = migration.plan.tables.iter().filter(|table| table.needs_cutover_comparison());
    if tables.clone().next().is_none() {
        return Ok(());
    }
    let connections = begin_transactions(migration, "pg_class").await?;
    let differences = compare_tables(migration, tables, &SourceView::Latest, &connections).await?;
    drop(connections);
    for Difference { table, message } in differences {
        // If the copied rows included a change after `cursor`, the stream would apply it again.
        let check_source = async || require_no_changes(migration, guard, cursor).await.map(drop);
        let result = replace_differing_rows(migration, table, check_source).await;
        result.with_context(|| format!("cannot copy the generated or xml values of {message}"))?;
    }
    Ok(())
}

/// Returns an LSN through which the source has committed nothing after `cursor`.
async fn require_idle_source(
    migration: &Migration,
    guard: &ApplyGuard<'_>,
    cursor: Cursor,
    lock: &mut WriteLock,
) -> Result<u64> {
    let check_source = async {
        require_unchanged_source(migration).await?;
        let end_lsn = require_no_changes(migration, guard, cursor).await?;
        check_stream_continuity(migration).await?;
        Ok(end_lsn)
    };
    lock.run_without_waiters(check_source).await
}

/// Detects what `lock` only delays, and what it cannot block.
async fn require_no_later_write(migration: &Migration, lock: &mut WriteLock, state: &UnpublishedState) -> Result<()> {
    lock.require_no_writers().await?;
    state.require_unchanged(migration).await
}

/// Returns an open transaction that has restored the suspended objects, dropped the progress and copied `rules`.
async fn begin_finalization(migration: &Migration, rules: &DatabaseRules) -> Result<Connection> {
    let connection = migration.target.open_connection().await?;
    connection.execute_script(&format!("BEGIN; {REMOVE_PROGRESS_SCHEMA}")).await?;
    copy_rules(migration, rules, &connection).await?;
    Ok(connection)
}

fn format_slot_drop(name: &str) -> String {
    format!(
        "SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots WHERE starts_with(slot_name, '{name}');
        SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '{name}';"
    )
}

async fn drop_slot(migration: &Migration, lock: &mut WriteLock) -> Result<()> {
    let name = &migration.plan.slot_name;
    lock.run_script(&format_slot_drop(name)).await.map(drop).with_context(|| format!("cannot drop the slot {name}"))
}

/// The last step. The publication is dropped in the lock's own transaction, because an event trigger may write a table.
async fn release_source(migration: &Migration, mut lock: WriteLock, state: &UnpublishedState) -> Result<()> {
    require_no_later_write(migration, &mut lock, state).await?;
    let name = &migration.plan.slot_name;
    let result = lock.run_script(&format!("DROP PUBLICATION IF EXISTS {name}")).await;
    result.with_context(|| format!("cannot drop the publication {name}"))?;
    lock.require_no_waiters().await?;
    lock.run_script("COMMIT").await.map(drop)
}

/// Returns the LSN through which the target equals the source. Until the slot is dropped, an error lets the migration continue.
async fn cut_over_with_slot(migration: &Migration) -> Result<u64> {
    require_finished_copy(migration).await?;
    start_worker(migration).await?;
    require_no_open_writers(migration).await?;
    // Precedes the check of the schema, which then accounts for all relations of this summary.
    let mut state = UnpublishedState::fetch_state(migration).await?;
    let rewritten_tables = migration.check_source_unchanged().await?;
    if !rewritten_tables.is_empty() {
        verify_rewritten_tables(migration, &rewritten_tables).await?;
    }
    let guard = ApplyGuard::pause_worker(migration).await?;
    let (start_lsn, idle_timer) = (migration.source.emit_marker().await?, tokio::time::sleep(MIN_IDLE_DURATION));
    let cursor = guard.apply_until(start_lsn).await?;
    pause_if_enabled("cutover_after_catch_up");
    copy_unpublished_columns(migration, &guard, cursor).await?;
    migration.retry_operation(async || refresh_materialized_views(migration).await).await?;
    pause_if_enabled("cutover_after_refresh");
    state.sequence_statements = UnpublishedState::fetch_state(migration).await?.sequence_statements;
    state.copy_sequences(migration).await?;
    pause_if_enabled("cutover_after_sequences");
    migration.directory.write_json(CUTOVER_FILE, &start_lsn)?;
    // Every wait for the target's readers precedes the last check.
    let finalization = begin_finalization(migration, &state.database_rules).await?;
    pause_if_enabled("cutover_after_finalization");
    idle_timer.await;
    require_no_open_writers(migration).await?;
    let mut lock = WriteLock::acquire_lock(migration).await?;
    if lock.has_run_ddl {
        let statements = lock.run_without_waiters(UnpublishedState::fetch_state(migration)).await?.sequence_statements;
        let old_statements: HashSet<_> =
            std::mem::replace(&mut state.sequence_statements, statements).into_iter().collect();
        for statement in state.sequence_statements.iter().filter(|&statement| !old_statements.contains(statement)) {
            finalization.execute_script(statement).await?;
        }
    }
    let end_lsn = require_idle_source(migration, &guard, cursor, &mut lock).await?;
    stop_worker(migration).await?;
    pause_if_enabled("cutover_after_last_check");
    require_no_later_write(migration, &mut lock, &state).await?;
    drop_slot(migration, &mut lock).await?;
    pause_if_enabled("cutover_after_slot_drop");
    finalization.execute_script("COMMIT").await?;
    pause_if_enabled("cutover_after_commit");
    release_source(migration, lock, &state).await?;
    Ok(end_lsn)
}

/// A table whose read fires event triggers is read in the lock's session, and `state` then gets the sequences that the triggers
/// have advanced.
async fn compare_locked_tables<'a>(
    migration: &'a Migration,
    lock: &mut WriteLock,
    state: &mut UnpublishedState,
) -> Result<Vec<Difference<'a>>> {
    let connections = begin_transactions(migration, "pg_class").await?;
    let (triggering_tables, other_tables): (Vec<_>, Vec<_>) =
        migration.plan.tables.iter().partition(|table| table.has_triggering_read());
    let comparison = compare_tables(migration, other_tables.into_iter(), &SourceView::Latest, &connections);
    let mut differences = lock.run_without_waiters(comparison).await?;
    if !triggering_tables.is_empty() {
        let view = SourceView::LockSession(tokio::sync::Mutex::new(lock));
        differences.extend(compare_tables(migration, triggering_tables.into_iter(), &view, &connections).await?);
        state.sequence_statements =
            lock.run_without_waiters(UnpublishedState::fetch_state(migration)).await?.sequence_statements;
    }
    Ok(differences)
}

/// Completes a cutover that was interrupted after `lsn` and has dropped the slot. The source may have been written since.
async fn cut_over_without_slot(migration: &Migration, lsn: u64) -> Result<u64> {
    stop_worker(migration).await?;
    let database_rules = DatabaseRules::fetch_from_source(&migration.source).await?;
    begin_finalization(migration, &database_rules).await?.execute_script("COMMIT").await?;
    refresh_materialized_views(migration).await?;
    require_no_open_writers(migration).await?;
    let mut lock = WriteLock::acquire_lock(migration).await?;
    let mut state = UnpublishedState { database_rules, ..UnpublishedState::fetch_state(migration).await? };
    let end_lsn = migration.source.emit_marker().await?;
    lock.run_without_waiters(migration.check_schema_unchanged()).await?;
    let differences = compare_locked_tables(migration, &mut lock, &mut state).await?;
    pause_if_enabled("cutover_after_comparison");
    ensure!(
        differences.is_empty(),
        PermanentError(format!(
            "the source or the target was written after the interrupted cutover at LSN {}, and the stream has ended; \
             abort the migration:\n{}",
            format_lsn(lsn),
            join_messages(&differences)
        ))
    );
    state.copy_sequences(migration).await?;
    drop_slot(migration, &mut lock).await?;
    release_source(migration, lock, &state).await?;
    Ok(end_lsn)
}

/// Undoes an unfinished cutover, unless the slot or the target's progress is gone. Then it returns that cutover's LSN.
async fn try_undo_cutover(migration: &Migration) -> Result<Option<u64>> {
    let Some(lsn) = migration.directory.read_json(CUTOVER_FILE)? else { return Ok(None) };
    let slot_query = format!("SELECT 1 FROM pg_replication_slots WHERE slot_name = '{}'", migration.plan.slot_name);
    let progress_query = "SELECT FROM pg_namespace WHERE nspname = 'waterline_migration'";
    if migration.source.run_script(&slot_query).await?.is_empty()
        || migration.target.open_connection().await?.query_rows(progress_query, &[]).await?.is_empty()
    {
        return Ok(Some(lsn));
    }
    std::fs::remove_file(migration.directory.path.join(CUTOVER_FILE))?;
    start_worker(migration).await?;
    Ok(None)
}

fn remove_directory(migration: &Migration) -> Result<()> {
    release_snapshots(migration)?;
    // The rename is atomic, so no later migration finds a part of these files.
    let removed_directory = tempfile::tempdir_in(migration.directory.path.with_file_name(""))?;
    std::fs::rename(&migration.directory.path, &removed_directory)?;
    Ok(removed_directory.close()?)
}

pub async fn run_cutover(migration: &Migration) -> Result<()> {
    let _command_lock = migration.directory.acquire_lock(COMMAND_LOCK).await?;
    ensure!(migration.directory.has_file(PLAN_FILE), "the migration has ended");
    let attempt_cutover = async || match try_undo_cutover(migration).await? {
        Some(lsn) => cut_over_without_slot(migration, lsn).await,
        None => cut_over_with_slot(migration).await,
    };
    let lsn = match migration.retry_operation(attempt_cutover).await {
        Err(error) if try_undo_cutover(migration).await.is_err() => {
            return Err(error.context("the cutover was interrupted; run it again"));
        }
        result => result?,
    };
    remove_directory(migration).context("the target is ready for the application, but the clean-up has failed")?;
    println!("source_lsn {}\nthe database {:?} is ready for the application", format_lsn(lsn), migration.plan.database);
    Ok(())
}

pub async fn abort_migration(migration: &Migration) -> Result<()> {
    let _command_lock = migration.directory.acquire_lock(COMMAND_LOCK).await?;
    let target_state = match migration.directory.read_json(CUTOVER_FILE)? {
        Some(lsn) => format!("has the source's changes through LSN {}, and may be in use", format_lsn(lsn)),
        None => "is incomplete; drop it before the next start".to_owned(),
    };
    stop_worker(migration).await?;
    release_snapshots(migration)?;
    let (slot_name, database) = (&migration.plan.slot_name, &migration.plan.database);
    let script = format!("{} DROP PUBLICATION IF EXISTS {slot_name}", format_slot_drop(slot_name));
    let result = migration.retry_operation(async || migration.source.run_script(&script).await).await;
    result.with_context(|| format!("cannot drop the slot and the publication {slot_name}; run this command again"))?;
    remove_directory(migration)?;
    println!("dropped_slot {slot_name}\nthe target database {database:?} {target_state}");
    Ok(())
}
