//! The two ends of a migration: `cutover` and `abort`. Either can be repeated after an interruption.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use waterline_migration::apply::fetch_applied_cursor;
use waterline_migration::get_sqlstate;
use waterline_migration::source::format_lsn;

use super::copy::require_finished_copy;
use super::preparation::REMOVE_PROGRESS_SCHEMA;
use super::snapshot::release_snapshots;
use super::state::{COMMAND_LOCK, CUTOVER_FILE, Migration, PLAN_FILE};
use super::worker::{ApplyGuard, start_worker, stop_worker};

/// The source must commit no change for at least this long.
const MIN_IDLE_DURATION: Duration = Duration::from_millis(500);
const OBJECT_NOT_IN_PREREQUISITE_STATE: &str = "55000";
const UNDEFINED_TABLE: &str = "42P01";
const OPEN_WRITERS_QUERY: &str = "
SELECT string_agg(name, ', ') FROM (
    SELECT 'process ' || pid FROM pg_stat_activity WHERE datname = current_database() AND backend_xid IS NOT NULL AND usesysid IS NOT NULL
    UNION ALL SELECT 'prepared ' || quote_literal(gid) FROM pg_prepared_xacts WHERE database = current_database()) AS writers (name)";
/// Prints one JSON string for each sequence, with the statement that sets it.
const SEQUENCES_SCRIPT: &str = r"
SELECT format('SELECT to_json(format(''SELECT setval(%%L, %%s, %%L);'', %L, last_value, is_called)) FROM %1$s', oid::regclass)
FROM pg_class WHERE relkind = 'S' AND relpersistence <> 't'
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, pg_class.oid, 'e')) \gexec";

async fn copy_sequences(migration: &Migration) -> Result<()> {
    let output = migration.source.run_script(SEQUENCES_SCRIPT).await?;
    let statements = output.lines().map(serde_json::from_str).collect::<Result<Vec<String>, _>>()?;
    let set_sequences = async |statements: &[String]| {
        migration.target.open_connection().await?.execute_script(&statements.concat()).await
    };
    try_join_all(statements.chunks(statements.len() / migration.plan.job_count + 1).map(&set_sequences)).await.map(drop)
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
        match connection.execute_script(&format!("REFRESH MATERIALIZED VIEW {view}")).await {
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
    ensure!(
        writers.is_empty(),
        "the source is still being written (open transactions: {writers}); end them and run the cutover again"
    );
    Ok(())
}

/// Returns the LSN through which the target equals the source. After an error the migration continues.
async fn complete_target(migration: &Migration) -> Result<u64> {
    require_finished_copy(migration).await?;
    start_worker(migration).await?;
    let guard = ApplyGuard::pause_worker(migration).await?;
    let (start_lsn, idle_timer) = (migration.source.emit_marker().await?, tokio::time::sleep(MIN_IDLE_DURATION));
    // pg_dump would wait for the locks of open DDL.
    require_no_open_writers(migration).await?;
    migration.check_source_unchanged().await?;
    let start_cursor = guard.apply_until(start_lsn).await?;
    migration.retry_operation(async || refresh_materialized_views(migration).await).await?;
    migration.retry_operation(async || copy_sequences(migration).await).await?;
    idle_timer.await;
    // Must precede the marker, which then follows the commit of each writer that has ended meanwhile.
    require_no_open_writers(migration).await?;
    let end_lsn = migration.source.emit_marker().await?;
    let change_count = guard.apply_until(end_lsn).await?.change_count - start_cursor.change_count;
    ensure!(
        change_count == 0,
        "the source is still being written (changes during the cutover: {change_count}); stop its writers and run the cutover again"
    );
    // The stream has no DDL, and no rows of a table that was created during the cutover.
    migration.check_source_unchanged().await?;
    migration.directory.write_json(CUTOVER_FILE, &end_lsn)?;
    stop_worker(migration).await?;
    Ok(end_lsn)
}

/// The application may have written to the source again after a cutover was interrupted at `lsn`.
async fn resume_cutover(migration: &Migration, lsn: u64) -> Result<u64> {
    stop_worker(migration).await?;
    let read_progress = async || fetch_applied_cursor(&migration.target.open_connection().await?).await;
    match migration.retry_operation(read_progress).await {
        Err(error) if get_sqlstate(&error) == Some(UNDEFINED_TABLE) => {}
        result => {
            result?;
            std::fs::remove_file(migration.directory.path.join(CUTOVER_FILE))?;
            return complete_target(migration).await;
        }
    }
    let query = format!(
        "SELECT count(*) FROM (SELECT FROM (SELECT slot_name FROM pg_replication_slots WHERE slot_name = '{}' OFFSET 0) AS slot,
            pg_logical_slot_peek_binary_changes(slot_name, NULL, NULL, 'proto_version', '1', 'publication_names', slot_name::text)
        GROUP BY xid::text HAVING max(lsn) > '{}' AND bool_or(chr(get_byte(data, 0)) IN ('I', 'U', 'D', 'T'))) AS transactions",
        migration.plan.slot_name,
        format_lsn(lsn)
    );
    let transaction_count = migration.retry_operation(async || migration.source.run_script(&query).await).await?;
    ensure!(
        transaction_count == "0",
        "the source was written after the interrupted cutover at LSN {} (transactions that the target lacks: \
         {transaction_count}); abort the migration",
        format_lsn(lsn)
    );
    Ok(lsn)
}

/// Drops the slot and the publication, and then the migration's directory.
async fn remove_migration(migration: &Migration) -> Result<()> {
    release_snapshots(migration)?;
    let name = &migration.plan.slot_name;
    let script = format!(
        "SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots WHERE starts_with(slot_name, '{name}');
        SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '{name}';
        DROP PUBLICATION IF EXISTS {name}"
    );
    let result = migration.retry_operation(async || migration.source.run_script(&script).await).await;
    result.with_context(|| format!("cannot drop the slot and the publication {name}; run this command again"))?;
    // The rename is atomic, so no later migration finds a part of these files.
    let removed_directory = tempfile::tempdir_in(migration.directory.path.with_file_name(""))?;
    std::fs::rename(&migration.directory.path, &removed_directory)?;
    Ok(removed_directory.close()?)
}

pub async fn run_cutover(migration: &Migration) -> Result<()> {
    let _command_lock = migration.directory.acquire_lock(COMMAND_LOCK).await?;
    ensure!(migration.directory.has_file(PLAN_FILE), "the migration has ended");
    let lsn = match migration.directory.read_json(CUTOVER_FILE)? {
        Some(lsn) => resume_cutover(migration, lsn).await?,
        None => complete_target(migration).await?,
    };
    let remove_schema = async || {
        let connection = migration.target.open_connection().await?;
        // With a separate COMMIT, the script of a killed command is rolled back.
        connection.execute_script(&format!("BEGIN; {REMOVE_PROGRESS_SCHEMA}")).await?;
        connection.execute_script("COMMIT").await
    };
    migration.retry_operation(remove_schema).await.context("the cutover was interrupted; run it again")?;
    remove_migration(migration)
        .await
        .context("the target is ready for the application, but the clean-up has failed")?;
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
    remove_migration(migration).await?;
    let (slot_name, database) = (&migration.plan.slot_name, &migration.plan.database);
    println!("dropped_slot {slot_name}\nthe target database {database:?} {target_state}");
    Ok(())
}
