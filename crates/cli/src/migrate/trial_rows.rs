//! Writes the first rows of tables to the report's scratch database, because no catalog shows what a function's body needs.

use std::collections::HashSet;

use anyhow::Result;
use tokio::io::{AsyncBufReadExt, BufReader};
use waterline_migration::settings::{SourceSettings, quote_literal};
use waterline_migration::source::wait_for_output;
use waterline_migration::table::Table;
use waterline_migration::target::{Connection, copy_from_bytes};
use waterline_migration::{get_sqlstate, is_raised_by_plpgsql};

use super::report::{Finding, RELATIONS_CLAUSE};
use super::state::Migration;

const TRIAL_ROW_COUNT: usize = 1000;
const TRIAL_BYTES: usize = 1 << 20;
/// A missing privilege, object or setting. Other errors may only show that the other tables are empty.
const ACCESS_ERROR_CLASS: &str = "42";

/// Returns them in the text format of COPY.
async fn read_first_rows(migration: &Migration, table: &Table, columns: &str) -> Result<Vec<u8>> {
    let query = format!("SELECT {columns} FROM ONLY {} LIMIT {TRIAL_ROW_COUNT}", table.name);
    let mut producer = migration.source.spawn_script(&format!(
        "BEGIN; SET lc_monetary = {}; {}",
        quote_literal(migration.plan.settings.get_transfer_locale()),
        table.format_rows_script(&query)
    ))?;
    let (mut output, mut rows) = (BufReader::new(producer.stdout.take().expect("the output is a pipe")), Vec::new());
    for _ in 0..TRIAL_ROW_COUNT {
        if output.read_until(b'\n', &mut rows).await? == 0 {
            wait_for_output(producer).await?;
            break;
        }
        if rows.len() >= TRIAL_BYTES {
            break;
        }
    }
    Ok(rows)
}

/// Returns a refusal for each table whose functions lack a privilege or an object. `connection` keeps no row.
/// RAISE can give any SQLSTATE to a failed lookup in an empty table, so its error is only a warning.
pub async fn try_first_rows(
    migration: &Migration,
    settings: &SourceSettings,
    connection: &Connection,
) -> Result<Vec<Finding>> {
    let query = format!("{RELATIONS_CLAUSE} SELECT to_json(ARRAY(SELECT DISTINCT table_oid::bigint FROM table_calls))");
    let calling_oids: HashSet<u32> = serde_json::from_str(&migration.source.run_script(&query).await?)?;
    // An event trigger could change the source.
    let needs_trial = |table: &&Table| calling_oids.contains(&table.oid) && !table.has_triggering_read();
    let mut findings = Vec::new();
    for table in migration.plan.tables.iter().filter(needs_trial) {
        // As in the stream, the target computes the unpublished columns.
        let columns = table.format_published_columns();
        let (statement, rows) =
            (table.format_copy_statement(&columns), read_first_rows(migration, table, &columns).await?);
        let script = settings.format_write_script(table, table.has_published_generated_columns());
        connection.execute_script(&format!("BEGIN; {script}")).await?;
        let result =
            connection.run_monitored(async |client| copy_from_bytes(client, &statement, rows.into()).await).await;
        connection.execute_script("ROLLBACK").await?;
        if let Err(error) = result
            && get_sqlstate(&error).is_some_and(|sqlstate| sqlstate.starts_with(ACCESS_ERROR_CLASS))
        {
            let cause = error.root_cause().to_string().replace('\n', " ");
            let message = format!(
                "the rows of {} are written as its owner {}, which fails: {}",
                table.name,
                table.owner_name,
                cause.trim_start_matches("ERROR: ")
            );
            findings.push(Finding { is_refusal: !is_raised_by_plpgsql(&error), message });
        }
    }
    Ok(findings)
}
