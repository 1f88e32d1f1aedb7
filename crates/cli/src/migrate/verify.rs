//! `waterline migrate verify`: stops the target at the LSN of a source snapshot, just long enough to take its own.

use std::cell::RefCell;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use waterline_migration::source::format_lsn;
use waterline_migration::table::Table;
use waterline_migration::target::Connection;

use super::copy::require_finished_copy;
use super::snapshot::Snapshot;
use super::state::Migration;
use super::worker::{ApplyGuard, require_running_worker};

/// A sum does not depend on the order of the rows.
fn format_checksum_query(table: &Table) -> String {
    // A restored child table can have its inherited columns in another order.
    let columns = Vec::from_iter(table.columns.iter().map(|column| column.quoted_name.as_str())).join(", ");
    format!(
        "SELECT format('%s rows, checksum %s', count(*),
            coalesce(sum(('x' || md5(convert_to(ROW({columns})::text, 'UTF8')))::bit(64)::bigint), 0))
        FROM ONLY {}",
        table.name
    )
}

/// Returns the LSN and the differences.
async fn find_differences(migration: &Migration) -> Result<(u64, Vec<String>)> {
    let guard = ApplyGuard::pause_worker(migration).await?;
    let (snapshot, _exporter_input) = Snapshot::export_snapshot(migration, false).await?;
    migration.source.emit_marker().await?;
    guard.apply_until(snapshot.lsn).await?;
    let begin_transaction = async |_| {
        let connection = migration.target.open_connection().await?;
        connection
            .execute_script("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ; TABLE waterline_migration.lanes")
            .await?;
        anyhow::Ok(connection)
    };
    let connections = try_join_all((0..migration.plan.job_count).map(&begin_transaction)).await?;
    drop(guard);
    let tables = RefCell::new(migration.plan.tables.iter());
    let take_table = || tables.borrow_mut().next();
    let compare_tables = async |connection: Connection| {
        let mut differences = Vec::new();
        while let Some(table) = take_table() {
            let query = format_checksum_query(table);
            let script = snapshot.format_script(table, &query);
            let results = tokio::try_join!(migration.source.run_script(&script), connection.query_rows(&query, &[]));
            let (expected, rows) = results.with_context(|| format!("cannot verify {}", table.name))?;
            let actual: &str = rows[0].get(0);
            if actual != expected {
                differences.push(format!("{}: the source has {expected}; the target has {actual}", table.name));
            }
        }
        anyhow::Ok(differences)
    };
    Ok((snapshot.lsn, try_join_all(connections.into_iter().map(&compare_tables)).await?.concat()))
}

pub async fn compare_checksums(migration: &Migration) -> Result<()> {
    require_running_worker(migration)?;
    require_finished_copy(migration).await?;
    migration.check_source_unchanged().await?;
    let (lsn, differences) = migration.retry_operation(async || find_differences(migration).await).await?;
    ensure!(
        differences.is_empty(),
        "tables differ at the source's LSN {}:\n{}",
        format_lsn(lsn),
        differences.join("\n")
    );
    println!("equal_tables {}\nsource_lsn {}", migration.plan.tables.len(), format_lsn(lsn));
    Ok(())
}
