//! Applies the spool to the target in batches. A transaction of the target ends only where one of the source does, unless
//! [`ApplyPlan::is_parallel`] is set. Then each batch commits, and a large one is divided among lanes that commit concurrently.
//!
//! Invariant: each lane's row in `waterline_migration.lanes` has the cursor through which that lane's writes are
//! committed, and a batch starts only when all rows are equal. [`write_lane`] enforces it. After a failure the rows so
//! have at most two positions, which delimit the incomplete batch. A new epoch fences the previous applier's commits.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;

use crate::batch::{Batch, CopiedTables};
use crate::pgoutput::Message;
use crate::settings::{SourceSettings, format_role_statement};
use crate::spool::{Cursor, Position, ReadOutcome, Spool, SpoolReader};
use crate::statements::TableWrites;
use crate::table::Table;
use crate::target::{Connection, TargetDatabase};

/// A batch ends at the first commit above this size, or inside a transaction at twice this size.
const BATCH_BYTES: usize = 16 << 20;
/// A smaller batch is one transaction.
const MIN_DIVIDED_BYTES: usize = 256 << 10;
const LARGE_TRANSACTION_CONTEXT: &str =
    "cannot apply a large transaction as a whole (`waterline migrate start --parallel-apply` divides it)";
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct ApplyPlan<'a> {
    pub tables: &'a [Table],
    pub settings: &'a SourceSettings,
    pub is_parallel: bool,
}

/// Unlogged tables are as durable as others in Waterline, and no publication has them.
pub fn format_progress_schema(lane_count: usize) -> Result<String> {
    Ok(format!(
        "CREATE SCHEMA waterline_migration;
        CREATE UNLOGGED TABLE waterline_migration.copies (table_oid oid PRIMARY KEY, snapshot_lsn bigint NOT NULL,
            task_count bigint NOT NULL, task_page_count bigint NOT NULL, is_finished boolean NOT NULL);
        CREATE UNLOGGED TABLE waterline_migration.lanes (lane integer PRIMARY KEY, epoch bigint NOT NULL, spool_cursor text NOT NULL);
        INSERT INTO waterline_migration.lanes SELECT pg_catalog.generate_series(0, {lane_count} - 1), 0, '{}';",
        serde_json::to_string(&Cursor::default())?
    ))
}

/// Returns the cursor through which every change is applied.
pub async fn fetch_applied_cursor(connection: &Connection) -> Result<Cursor> {
    let rows = connection.query_rows("SELECT spool_cursor FROM waterline_migration.lanes", &[]).await?;
    let cursors = rows.iter().map(|row| serde_json::from_str(row.get(0))).collect::<Result<Vec<Cursor>, _>>()?;
    cursors.into_iter().min_by_key(|cursor| cursor.position).context("waterline_migration.lanes is empty")
}

struct PreparedBatch {
    /// One element, or one for each lane.
    writes: Vec<Vec<TableWrites>>,
    end: Cursor,
    has_reached_end_lsn: bool,
    /// False if the next batch must continue the target's transaction.
    should_commit: bool,
}

struct BatchReader {
    reader: SpoolReader,
    tables: CopiedTables,
    lane_count: usize,
    is_parallel: bool,
    end_lsn: u64,
    /// The end of a batch that only some lanes have committed.
    incomplete_end: Option<Position>,
    batch: Batch,
    byte_count: usize,
    is_in_transaction: bool,
}

impl BatchReader {
    /// Returns `None` if the spool ends before a batch does.
    fn read_batch(&mut self) -> Result<Option<PreparedBatch>> {
        let has_reached_end_lsn = loop {
            let can_end = self.incomplete_end.is_none() && !self.is_in_transaction && self.byte_count > 0;
            let message = match self.reader.read_message(self.end_lsn, &mut self.byte_count)? {
                ReadOutcome::Message(message) => message,
                ReadOutcome::EndOfSpool if can_end => break false,
                ReadOutcome::EndOfSpool => return Ok(None),
                ReadOutcome::EndLsn => break true,
            };
            let position = self.reader.cursor.position;
            self.is_in_transaction = !matches!(message, Message::Commit);
            self.batch.add_message(&self.tables, position.commit_lsn, message)?;
            let is_full = self.byte_count >= if self.is_in_transaction { 2 * BATCH_BYTES } else { BATCH_BYTES };
            if self.incomplete_end.map_or(is_full, |end| position == end) {
                break false;
            }
        };
        let is_large = std::mem::take(&mut self.byte_count) >= MIN_DIVIDED_BYTES && self.is_parallel;
        let lane_count = if self.incomplete_end.take().is_some() || is_large { self.lane_count } else { 1 };
        let writes = std::mem::take(&mut self.batch).split_into_lanes(&self.tables, lane_count)?;
        let should_commit = self.is_parallel || lane_count > 1 || has_reached_end_lsn || !self.is_in_transaction;
        Ok(Some(PreparedBatch { writes, end: self.reader.cursor, has_reached_end_lsn, should_commit }))
    }
}

#[derive(Clone, Copy)]
struct BatchTransaction<'a> {
    settings: &'a SourceSettings,
    epoch: i64,
    end: Cursor,
    is_open: bool,
    should_commit: bool,
}

/// Writes `writes` and the new cursor of `lanes` in one transaction.
async fn write_lane(
    connection: &Connection,
    lanes: Vec<i32>,
    writes: Vec<TableWrites>,
    BatchTransaction { settings, epoch, end, is_open, should_commit }: BatchTransaction<'_>,
) -> Result<()> {
    let run_statements = async |client: &tokio_postgres::Client| {
        let resume_script = format!("{} SET LOCAL search_path = pg_catalog", format_role_statement(""));
        client.batch_execute(if is_open { &resume_script } else { "BEGIN" }).await?;
        let statement = "UPDATE waterline_migration.lanes SET spool_cursor = $1 WHERE lane = ANY ($2) AND epoch = $3";
        let row_count = client.execute(statement, &[&serde_json::to_string(&end)?, &lanes, &epoch]).await?;
        ensure!(row_count == lanes.len() as u64, "another applier has ended epoch {epoch}");
        for table_writes in writes {
            let table = table_writes.table.clone();
            table_writes
                .execute_statements(client, settings)
                .await
                .with_context(|| format!("cannot apply changes to {}", table.name))?;
        }
        if should_commit {
            client.batch_execute("COMMIT").await?;
        }
        Ok(())
    };
    let result = connection.run_monitored(run_statements).await;
    if is_open { result.context(LARGE_TRANSACTION_CONTEXT) } else { result }
}

/// Waits for the commits in flight, and returns the new epoch and each lane's cursor.
async fn begin_epoch(connection: &Connection) -> Result<(i64, Vec<Cursor>)> {
    let statement = "UPDATE waterline_migration.lanes SET epoch = epoch + 1 RETURNING lane, epoch, spool_cursor";
    let mut rows = connection.query_rows(statement, &[]).await?;
    rows.sort_by_key(|row| row.get::<_, i32>(0));
    let cursors = rows.iter().map(|row| serde_json::from_str(row.get(2))).collect::<Result<_, _>>()?;
    Ok((rows.first().context("waterline_migration.lanes is empty")?.get(1), cursors))
}

async fn fetch_copied_tables(connection: &Connection, tables: &[Table]) -> Result<CopiedTables> {
    let query = "SELECT table_oid, snapshot_lsn FROM waterline_migration.copies WHERE is_finished";
    let rows = connection.query_rows(query, &[]).await?;
    let lsns: foldhash::HashMap<u32, i64> = rows.iter().map(|row| (row.get(0), row.get(1))).collect();
    let create_entry = |table: &Table| {
        let lsn = lsns.get(&table.oid).with_context(|| format!("{} is not copied yet", table.name))?;
        Ok((table.oid, (Arc::new(table.clone()), *lsn as u64)))
    };
    tables.iter().map(create_entry).collect()
}

/// Applies exactly the transactions that commit below `end_lsn`, unless `should_stop` returns true between two batches.
/// A later transaction must reach the spool. After an error, call it again.
pub async fn apply_spool(
    target: &TargetDatabase,
    plan: &ApplyPlan<'_>,
    spool: &Spool,
    end_lsn: u64,
    mut should_stop: impl FnMut() -> Result<bool>,
) -> Result<Cursor> {
    let connection = target.open_connection().await?;
    let (epoch, cursors) = begin_epoch(&connection).await?;
    let tables = fetch_copied_tables(&connection, plan.tables).await?;
    let connections = try_join_all(cursors.iter().map(|_| target.open_connection())).await?;
    let (lane_count, mut cursor) =
        (cursors.len(), *cursors.iter().min_by_key(|cursor| cursor.position).expect("a lane exists"));
    let incomplete_end = cursors.iter().map(|cursor| cursor.position).find(|&position| position > cursor.position);
    ensure!(
        cursors.iter().all(|cursor| cursor.position.commit_lsn < end_lsn),
        crate::PermanentError(format!("the target is ahead of the source's LSN {end_lsn}"))
    );
    let (reader, (batch, byte_count, is_in_transaction)) =
        (SpoolReader::new(spool.clone(), cursor), Default::default());
    let spawn_read = |mut reader: BatchReader| tokio::task::spawn_blocking(move || (reader.read_batch(), reader));
    let mut pending_read = spawn_read(BatchReader {
        reader,
        tables,
        lane_count,
        is_parallel: plan.is_parallel,
        end_lsn,
        incomplete_end,
        batch,
        byte_count,
        is_in_transaction,
    });
    let mut is_open = false;
    loop {
        let (batch, reader) = pending_read.await?;
        let batch = batch?;
        if batch.is_none() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        pending_read = spawn_read(reader);
        if let Some(PreparedBatch { writes, end, has_reached_end_lsn, should_commit }) = batch {
            let transaction = BatchTransaction { settings: plan.settings, epoch, end, is_open, should_commit };
            let is_divided = writes.len() > 1;
            let pending_lanes =
                writes.into_iter().enumerate().filter(|(lane, _)| cursors[*lane].position < end.position);
            let commits = pending_lanes.map(|(lane, writes)| {
                let lanes = if is_divided { vec![lane as i32] } else { Vec::from_iter(0..lane_count as i32) };
                write_lane(&connections[lane], lanes, writes, transaction)
            });
            try_join_all(commits).await?;
            is_open = !should_commit;
            if should_commit {
                // A lane that had committed an incomplete batch keeps its cursor, which may be in an earlier segment.
                if Some(end.position) != incomplete_end && end.position > cursor.position {
                    spool.remove_segments_before(end.segment)?;
                }
                cursor = end;
            }
            if has_reached_end_lsn {
                return Ok(cursor);
            }
        }
        if should_stop()? {
            return Ok(cursor);
        }
    }
}
