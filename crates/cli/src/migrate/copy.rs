//! Copies the tables: a small one in one transaction, and a large one as a bulk job whose tasks are page ranges.
//! If the table cannot be queried, the tasks are consecutive parts of one export, whose order the snapshot determines.
//!
//! Invariant: all rows of a table come from the snapshot whose LSN `waterline_migration.copies` records for it. Tables
//! share one snapshot unless it is lost, after which only the unfinished ones start again.

use std::cell::Cell;
use std::collections::{BTreeSet, HashSet};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::process::Child;
use tokio::sync::{Mutex, Semaphore};
use waterline_client::Client;
use waterline_migration::PermanentError;
use waterline_migration::settings::quote_literal;
use waterline_migration::source::wait_for_output;
use waterline_migration::table::Table;
use waterline_migration::target::{Connection, copy_from_bytes};
use waterline_types::TableId;

use super::snapshot::{Snapshot, allow_retry_after_loss, is_snapshot_lost, release_snapshots};
use super::state::Migration;
use crate::load::destination::Destination;
use crate::load::job::{CACHE_BYTES, LoadJob, abort_job};

const SNAPSHOTS_FILE: &str = "snapshots.json";
const TASK_BYTES: i64 = 32 << 20;

/// Sizes are those in the source.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct CopyProgress {
    pub copied_bytes: u64,
    pub total_bytes: u64,
}

impl std::fmt::Display for CopyProgress {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{} of {}", ByteSize(self.copied_bytes), ByteSize(self.total_bytes))
    }
}

/// A row of `waterline_migration.copies`.
struct TableCopy {
    snapshot: Snapshot,
    task_count: i64,
    task_page_count: i64,
}

impl TableCopy {
    /// Fails if the table's row has changed since it had `old_lsn`, which the commit of a killed worker can cause.
    async fn save_row(&self, connection: &Connection, table: &Table, old_lsn: Option<i64>) -> Result<()> {
        let statement = "INSERT INTO waterline_migration.copies VALUES ($1, $2, $3, $4, false) ON CONFLICT (table_oid)
            DO UPDATE SET (snapshot_lsn, task_count, task_page_count) = ($2, $3, $4)
            WHERE copies.snapshot_lsn = $5 AND NOT copies.is_finished RETURNING 1";
        let lsn = self.snapshot.lsn as i64;
        let rows = connection
            .query_rows(statement, &[&table.oid, &lsn, &self.task_count, &self.task_page_count, &old_lsn])
            .await?;
        ensure!(!rows.is_empty(), "an earlier attempt has committed meanwhile");
        Ok(())
    }
}

/// The rows of one transaction of the target.
enum TaskInput {
    /// The index of a page range.
    Pages(i64),
    /// In the text format of COPY.
    Rows(Vec<u8>),
}

/// Divides the output of `producer` after whole rows. The last part is returned only if `producer` has succeeded.
fn split_export(mut producer: Child) -> impl Stream<Item = Result<TaskInput>> {
    let output = BufReader::new(producer.stdout.take().expect("the output is a pipe"));
    stream::try_unfold(Some((producer, output)), |state| async move {
        let Some((producer, mut output)) = state else { return Ok(None) };
        let mut rows = Vec::new();
        (&mut output).take(TASK_BYTES as u64).read_to_end(&mut rows).await?;
        output.read_until(b'\n', &mut rows).await?;
        if output.fill_buf().await?.is_empty() {
            wait_for_output(producer).await.map_err(allow_retry_after_loss)?;
            return Ok(Some((TaskInput::Rows(rows), None)));
        }
        Ok(Some((TaskInput::Rows(rows), Some((producer, output)))))
    })
}

struct Copier<'a> {
    migration: &'a Migration,
    client: Client,
    /// The oldest first.
    snapshots: Mutex<Vec<Snapshot>>,
    task_permits: Semaphore,
    progress: Cell<CopyProgress>,
    report_progress: &'a dyn Fn(CopyProgress),
}

impl Copier<'_> {
    fn add_progress(&self, byte_count: u64) {
        self.progress.update(|progress| CopyProgress { copied_bytes: progress.copied_bytes + byte_count, ..progress });
        (self.report_progress)(self.progress.get());
    }

    /// Returns `None` if `snapshot` cannot read the table any more.
    async fn divide_table(&self, table: &Table, snapshot: Option<Snapshot>) -> Result<Option<TableCopy>> {
        let Some(snapshot) = snapshot else { return Ok(None) };
        let query = format!(
            "SELECT json_build_array(pg_table_size({0}), pg_relation_size({0}) / current_setting('block_size')::int)",
            table.oid
        );
        let [size_bytes, page_count]: [i64; 2] =
            match self.migration.source.run_script(&snapshot.format_script(table, &query)).await {
                Err(error) if is_snapshot_lost(&error) => return Ok(None),
                result => serde_json::from_str(&result?)?,
            };
        let task_page_count = page_count / (size_bytes / TASK_BYTES + 1) + 1;
        Ok(Some(TableCopy { snapshot, task_count: page_count / task_page_count + 1, task_page_count }))
    }

    /// Uses the newest snapshot if possible.
    async fn plan_copy(&self, table: &Table) -> Result<TableCopy> {
        loop {
            let known_snapshots = self.snapshots.lock().await.clone();
            if let Some(copy) = self.divide_table(table, known_snapshots.last().cloned()).await? {
                return Ok(copy);
            }
            let mut snapshots = self.snapshots.lock().await;
            if snapshots.len() == known_snapshots.len() {
                // No snapshot can read a table that was dropped and created again.
                self.migration.check_source_unchanged().await?;
                snapshots.push(Snapshot::export_snapshot(self.migration, true).await?.0);
                self.migration.directory.write_json(SNAPSHOTS_FILE, &*snapshots)?;
            }
        }
    }

    /// Starts to read the page range `task`, or all rows of a table that cannot be queried.
    fn spawn_reader(&self, table: &Table, copy: &TableCopy, task: i64) -> Result<Child> {
        let (columns, first_page) = (table.format_select_list(), task * copy.task_page_count);
        let query = format!(
            "SELECT {columns} FROM ONLY {} WHERE ctid >= '({first_page},0)' AND ctid < '({},0)'",
            table.name,
            first_page + copy.task_page_count
        );
        let script = format!(
            "SET enable_seqscan = off; SET synchronize_seqscans = off; SET lc_monetary = {}; {}",
            quote_literal(self.migration.plan.settings.get_transfer_locale()),
            table.format_rows_script(&query)
        );
        self.migration.source.spawn_script(&copy.snapshot.format_script(table, &script))
    }

    /// Commits the open transaction of `connection`, and returns the row count.
    async fn copy_rows(
        &self,
        connection: &Connection,
        table: &Table,
        copy: &TableCopy,
        input: TaskInput,
    ) -> Result<u64> {
        let script = self.migration.plan.settings.format_write_script(table, table.has_generated_columns());
        connection.execute_script(&script).await?;
        let statement = table.format_copy_statement(&table.format_stored_columns());
        let row_count = match input {
            TaskInput::Pages(task) => {
                let producer = self.spawn_reader(table, copy, task)?;
                connection.copy_from_process(&statement, producer).await.map_err(allow_retry_after_loss)?
            }
            TaskInput::Rows(rows) => {
                connection.run_monitored(async |client| copy_from_bytes(client, &statement, rows.into()).await).await?
            }
        };
        connection.execute_script("COMMIT").await?;
        Ok(row_count)
    }

    async fn run_job(&self, table: &Table, copy: &TableCopy, destination: &Destination, size_bytes: u64) -> Result<()> {
        let job =
            &LoadJob::begin_or_resume(&self.migration.config, &self.client, destination, copy.snapshot.lsn.into())
                .await?;
        let (state, task_count) = (&job.fetch_state().await?, &Cell::new(0));
        // An export can have more tasks than `copy`, which counts the table's stored bytes.
        let add_task_progress = |task: u32| {
            self.add_progress(if i64::from(task) < copy.task_count { size_bytes / copy.task_count as u64 } else { 0 })
        };
        let run_task = |(permit, input)| {
            let task = task_count.replace(task_count.get() + 1);
            async move {
                if !state.is_task_finished(task) {
                    waterline_types::fail_points::pause_if_enabled("migration_before_copy_task");
                    let connection = self.migration.target.open_connection().await?;
                    connection
                        .execute_script(&format!(
                            "SET waterline.load_job = '{}'; SET waterline.load_task = {task}",
                            job.id
                        ))
                        .await?;
                    connection.execute_script("BEGIN").await?;
                    if self.copy_rows(&connection, table, copy, input).await? == 0 {
                        job.finish_empty_task(task).await?;
                    }
                }
                drop(permit);
                add_task_progress(task);
                anyhow::Ok(())
            }
        };
        let inputs = match table.can_query() {
            true => stream::iter((0..copy.task_count).map(|task| Ok(TaskInput::Pages(task)))).left_stream(),
            false => split_export(self.spawn_reader(table, copy, 0)?).right_stream(),
        };
        // The permit precedes the read, and so also limits the memory of all exports.
        let inputs = stream::try_unfold(Box::pin(inputs), |mut inputs| async move {
            let permit = self.task_permits.acquire().await?;
            anyhow::Ok(inputs.try_next().await?.map(|input| ((permit, input), inputs)))
        });
        inputs.try_for_each_concurrent(self.migration.plan.job_count, run_task).await?;
        (task_count.get()..u32::try_from(copy.task_count)?).for_each(add_task_progress);
        job.wait_for_staged_files().await?;
        job.attach_files(task_count.get()).await.map(drop)
    }

    async fn describe_destination(&self, connection: &Connection, table: &Table) -> Result<Destination> {
        let query = "SELECT relfilenode FROM pg_class WHERE oid = $1::text::regclass";
        let id = TableId(connection.query_rows(query, &[&table.name]).await?[0].get(0));
        let control = self.client.fetch_control_state().await?;
        let indexes = control.tables.values().filter(|each| each.index.is_some_and(|index| index.table == id));
        let tables = BTreeSet::from_iter(indexes.map(|index| index.id).chain([id]));
        Ok(Destination { name: table.name.clone(), tables, schema_lsn: control.lsn, ..Destination::default() })
    }

    /// Returns whether an earlier job has attached rows. If not, and `can_resume` is false, none can do so later.
    async fn resolve_earlier_job(
        &self,
        connection: &Connection,
        table: &Table,
        destination: &Destination,
        can_resume: bool,
    ) -> Result<bool> {
        let control = self.client.fetch_control_state().await?;
        for (&id, job) in &control.bulk.jobs {
            if !can_resume && !job.definition.tables.is_disjoint(&destination.tables) {
                abort_job(&self.client, id).await?;
            }
        }
        connection
            .execute_script(&format!("BEGIN; {}", self.migration.plan.settings.format_read_script(table)))
            .await?;
        let rows = connection.query_rows(&format!("SELECT FROM ONLY {} LIMIT 1", table.name), &[]).await?;
        connection.execute_script("COMMIT").await?;
        Ok(!rows.is_empty())
    }

    async fn copy_table(&self, table: &Table, size_bytes: u64) -> Result<()> {
        let connection = self.migration.target.open_connection().await?;
        let query =
            "SELECT snapshot_lsn, task_count, task_page_count FROM waterline_migration.copies WHERE table_oid = $1";
        let (mut old_lsn, mut resumed_copy) = (None, None);
        if let Some(row) = connection.query_rows(query, &[&table.oid]).await?.pop() {
            let lsn = *old_lsn.insert(row.get::<_, i64>(0));
            let snapshot = self.snapshots.lock().await.iter().find(|snapshot| snapshot.lsn == lsn as u64).cloned();
            let copy = self.divide_table(table, snapshot).await?;
            resumed_copy = copy.map(|copy| TableCopy { task_count: row.get(1), task_page_count: row.get(2), ..copy });
        }
        let destination = self.describe_destination(&connection, table).await?;
        if old_lsn.is_some()
            && self.resolve_earlier_job(&connection, table, &destination, resumed_copy.is_some()).await?
        {
            self.add_progress(size_bytes);
        } else if let Some(copy) = resumed_copy {
            self.run_job(table, &copy, &destination, size_bytes).await?;
        } else {
            let copy = self.plan_copy(table).await?;
            if copy.task_count > 1 {
                copy.save_row(&connection, table, old_lsn).await?;
                self.run_job(table, &copy, &destination, size_bytes).await?;
            } else {
                let _permit = self.task_permits.acquire().await?;
                connection.execute_script("BEGIN").await?;
                copy.save_row(&connection, table, old_lsn).await?;
                self.copy_rows(&connection, table, &copy, TaskInput::Pages(0)).await?;
                self.add_progress(size_bytes);
            }
        }
        let settings_script = self.migration.plan.settings.format_custom_script();
        connection.execute_script(&format!("{settings_script} ANALYZE {}", table.name)).await?;
        let statement = "UPDATE waterline_migration.copies SET is_finished = true WHERE table_oid = $1";
        connection.query_rows(statement, &[&table.oid]).await.map(drop)
    }
}

async fn fetch_finished_tables(migration: &Migration) -> Result<HashSet<u32>> {
    let query = "SELECT table_oid FROM waterline_migration.copies WHERE is_finished";
    Ok(migration.target.open_connection().await?.query_rows(query, &[]).await?.iter().map(|row| row.get(0)).collect())
}

pub async fn require_finished_copy(migration: &Migration) -> Result<()> {
    let finished_tables = migration.retry_operation(async || fetch_finished_tables(migration).await).await;
    let (finished_count, table_count) =
        (finished_tables.context("the copy has not finished")?.len(), migration.plan.tables.len());
    ensure!(
        finished_count == table_count,
        PermanentError(format!("the copy has finished only {finished_count} of {table_count} tables"))
    );
    Ok(())
}

pub async fn copy_tables(migration: &Migration, report_progress: &dyn Fn(CopyProgress)) -> Result<()> {
    let (tables, finished_tables) = (&migration.plan.tables, fetch_finished_tables(migration).await?);
    if finished_tables.len() < tables.len() {
        let oids = Vec::from_iter(tables.iter().map(|table| table.oid));
        let query =
            format!("SELECT json_agg(coalesce(pg_table_size(oid), 0)) FROM unnest(ARRAY{oids:?}::oid[]) AS oid");
        let sizes: Vec<u64> = serde_json::from_str(&migration.source.run_script(&query).await?)?;
        let total_bytes = sizes.iter().sum();
        let mut pending =
            Vec::from_iter(tables.iter().zip(sizes).filter(|(table, _)| !finished_tables.contains(&table.oid)));
        // Small tables are the likeliest to be truncated, after which the snapshot cannot read them.
        pending.sort_by_key(|&(_, size_bytes)| size_bytes);
        let copier = &Copier {
            migration,
            client: Client::connect(&migration.config, "migrate", CACHE_BYTES).await?,
            snapshots: Mutex::new(migration.directory.read_json(SNAPSHOTS_FILE)?.unwrap_or_default()),
            task_permits: Semaphore::new(migration.plan.job_count),
            progress: Cell::new(CopyProgress { copied_bytes: 0, total_bytes }),
            report_progress,
        };
        copier.add_progress(total_bytes - pending.iter().map(|(_, size_bytes)| size_bytes).sum::<u64>());
        let copy_table = async |(table, size_bytes): (&Table, u64)| {
            copier.copy_table(table, size_bytes).await.with_context(|| format!("cannot copy {}", table.name))
        };
        stream::iter(pending.into_iter().map(Ok))
            .try_for_each_concurrent(migration.plan.job_count, &copy_table)
            .await?;
    }
    release_snapshots(migration)
}
