//! Copies again the rows for which the target has computed other values of generated columns than the source has stored.
//!
//! Rows are divided into 65,536 buckets by the hash of their published columns, and a bucket is replaced as a whole. So the
//! table needs no key, and the checksums take bounded memory.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use waterline_migration::PermanentError;
use waterline_migration::settings::quote_literal;
use waterline_migration::source::wait_for_output;
use waterline_migration::table::Table;
use waterline_migration::target::Connection;
use waterline_types::fail_points::pause_if_enabled;

use super::comparison::{format_hash_sum, format_row_hash};
use super::state::Migration;

/// The size of the row ids of one DELETE, as text.
const DELETE_BATCH_BYTES: usize = 1 << 20;

/// Maps each bucket and the checksum of its published columns to the checksum of all its columns.
fn parse_checksums(text: &str) -> BTreeMap<&str, &str> {
    text.lines().filter_map(|line| line.rsplit_once('\t')).collect()
}

/// Returns the result in the text format of COPY.
async fn export_query(connection: &Connection, query: &str) -> Result<String> {
    let mut output = Vec::new();
    connection.copy_to_callback(&format!("COPY ({query}) TO STDOUT"), |bytes| output.extend_from_slice(bytes)).await?;
    Ok(String::from_utf8(output)?)
}

/// `row_ids` has one `ctid` in each line. Returns the number of deleted rows.
async fn delete_rows(connection: &Connection, table: &Table, mut row_ids: &str) -> Result<u64> {
    let statement = format!("DELETE FROM ONLY {} WHERE ctid = ANY ($1::text[]::tid[])", table.name);
    connection.execute_script("SET LOCAL enable_seqscan = off").await?;
    let mut row_count = 0;
    while let Some(end_index) = row_ids[..row_ids.len().min(DELETE_BATCH_BYTES)].rfind('\n') {
        let batch = Vec::from_iter(row_ids[..end_index].lines());
        row_count += connection.run_monitored(async |client| Ok(client.execute(&statement, &[&batch]).await?)).await?;
        row_ids = &row_ids[end_index + 1..];
    }
    Ok(row_count)
}

/// Writes in the open transaction of `connection`. Fails if the published columns of `table` differ too.
/// The caller may commit only after it has shown that the source has no change which the target has not applied.
pub async fn replace_differing_rows(migration: &Migration, connection: &Connection, table: &Table) -> Result<()> {
    let (settings, name) = (&migration.plan.settings, &table.name);
    // The hashes of `money` values must use the locale in which the rows are transferred.
    let locale_statement = format!("SET LOCAL lc_monetary = {};", quote_literal(settings.get_transfer_locale()));
    let spawn_reader = |query: &str| {
        migration.source.spawn_script(&format!("BEGIN; {locale_statement} {}", table.format_rows_script(query)))
    };
    let (published_columns, stored_columns) = (table.format_published_columns(), table.format_stored_columns());
    let bucket = format!("left({}, 4)", format_row_hash(&published_columns));
    let query = format!(
        "SELECT {bucket} AS bucket, {} AS published_checksum, {} AS stored_checksum FROM ONLY {name} GROUP BY 1",
        format_hash_sum(&published_columns),
        format_hash_sum(&stored_columns)
    );
    connection.execute_script(&format!("{locale_statement} {}", settings.format_read_script(table))).await?;
    let (source_text, target_text) =
        tokio::try_join!(wait_for_output(spawn_reader(&query)?), export_query(connection, &query))?;
    let (expected, actual) = (parse_checksums(&source_text), parse_checksums(&target_text));
    ensure!(
        expected.keys().eq(actual.keys()),
        PermanentError(
            "columns that are not generated differ too; make the rows equal and run the cutover again".to_owned()
        )
    );
    let differing_keys = expected.iter().filter(|&(key, checksum)| actual[key] != *checksum).map(|(key, _)| key);
    let buckets = Vec::from_iter(differing_keys.filter_map(|key| key.split('\t').next())).join(",");
    let from_clause = format!("FROM ONLY {name} WHERE {bucket} = ANY ('{{{buckets}}}'::text[])");
    pause_if_enabled("cutover_after_bucket_comparison");

    // The source's settings, which the indexes need, would change the text of values and so their buckets.
    let row_ids = export_query(connection, &format!("SELECT ctid {from_clause}")).await?;
    connection.execute_script(&settings.format_write_script(table, true)).await?;
    let deleted_count = delete_rows(connection, table, &row_ids).await?;
    let producer = spawn_reader(&format!("SELECT {stored_columns} {from_clause}"))?;
    let inserted_count = connection.copy_from_process(&table.format_copy_statement(&stored_columns), producer).await?;
    ensure!(
        deleted_count == inserted_count,
        PermanentError(format!("{inserted_count} rows of the source would replace {deleted_count} of the target"))
    );
    Ok(())
}
