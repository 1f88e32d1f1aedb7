//! Copies again the rows in which the stream has left other generated or `xml` values than the source has stored.
//!
//! Rows are divided into 65,536 buckets by the hash of their published columns, and a bucket is replaced as a whole. So the
//! table needs no key, and the checksums take bounded memory.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use tokio::process::Child;
use waterline_migration::settings::quote_literal;
use waterline_migration::source::wait_for_output;
use waterline_migration::table::Table;
use waterline_migration::target::Connection;
use waterline_migration::xml::XmlForm;
use waterline_migration::{PermanentError, get_sqlstate};
use waterline_protocol::Role;
use waterline_types::fail_points::pause_if_enabled;

use super::comparison::{format_hash_sum, format_row_hash};
use super::state::Migration;

/// The size of the row ids of one DELETE, as text.
const DELETE_BATCH_BYTES: usize = 1 << 20;
/// One transaction replaces rows of at most this fraction of the log's `disk_budget`. The rest is for deletes and indexes.
const LOG_BUDGET_DIVISOR: u64 = 8;
/// The estimated size in the log of a row's key, headers and index entries.
const ROW_OVERHEAD_BYTES: u64 = 200;

/// Whether a unique or an exclusion constraint was violated.
fn is_index_conflict(error: &anyhow::Error) -> bool {
    matches!(get_sqlstate(error), Some("23505" | "23P01"))
}

type BucketChecksums<'a> = BTreeMap<(&'a str, &'a str), (&'a str, u64)>;

/// Maps each bucket and the checksum of its published columns to the checksum and the size of all its columns.
fn parse_checksums(text: &str) -> Result<BucketChecksums<'_>> {
    let entries = text.lines().map(|line| match Vec::from_iter(line.split('\t'))[..] {
        [bucket, published, stored, size_bytes] => Ok(((bucket, published), (stored, size_bytes.parse()?))),
        _ => bail!("the checksum row {line:?} does not have 4 fields"),
    });
    entries.collect()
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

/// Reads the source and the target in the locale in which the rows are transferred, on which the hashes of `money` depend.
struct TableRepair<'a> {
    migration: &'a Migration,
    table: &'a Table,
    locale_statement: String,
    published_values: String,
}

impl TableRepair<'_> {
    fn format_bucket(&self) -> String {
        format!("left({}, 4)", format_row_hash(&self.published_values))
    }

    fn spawn_reader(&self, query: &str) -> Result<Child> {
        let script = format!("BEGIN; {} {}", self.locale_statement, self.table.format_rows_script(query));
        self.migration.source.spawn_script(&script)
    }

    async fn begin_transaction(&self) -> Result<Connection> {
        let connection = self.migration.target.open_connection().await?;
        let read_script = self.migration.plan.settings.format_read_script(self.table);
        connection.execute_script(&format!("BEGIN; {} {read_script}", self.locale_statement)).await?;
        Ok(connection)
    }

    /// Returns each differing bucket with the estimated size of its rows in the log. Fails if the published values differ.
    async fn find_differing_buckets(&self) -> Result<Vec<(String, u64)>> {
        let stored_values = self.table.format_values(&self.table.stored_column_names, XmlForm::Exact);
        let query = format!(
            "SELECT {} AS bucket, {} AS published_checksum, {} AS stored_checksum,
                sum(octet_length(ROW({stored_values})::text) + {ROW_OVERHEAD_BYTES}) AS size_bytes FROM ONLY {} GROUP BY 1",
            self.format_bucket(),
            format_hash_sum(&self.published_values),
            format_hash_sum(&stored_values),
            self.table.name
        );
        let connection = self.begin_transaction().await?;
        let (source_text, target_text) =
            tokio::try_join!(wait_for_output(self.spawn_reader(&query)?), export_query(&connection, &query))?;
        let (expected, actual) = (parse_checksums(&source_text)?, parse_checksums(&target_text)?);
        ensure!(
            expected.keys().eq(actual.keys()),
            PermanentError(
                "columns that are not generated differ too; make the rows equal and run the cutover again".to_owned()
            )
        );
        let differing_buckets = expected.iter().filter(|&(key, (checksum, _))| actual[key].0 != *checksum);
        Ok(differing_buckets.map(|(&(bucket, _), &(_, size_bytes))| (bucket.to_owned(), size_bytes)).collect())
    }

    /// Returns the open transaction that has replaced the rows of `buckets`.
    async fn replace_buckets(&self, buckets: &[(String, u64)]) -> Result<Connection> {
        let Self { migration, table, .. } = *self;
        let names = Vec::from_iter(buckets.iter().map(|(bucket, _)| bucket.as_str())).join(",");
        let from_clause =
            format!("FROM ONLY {} WHERE {} = ANY ('{{{names}}}'::text[])", table.name, self.format_bucket());
        let connection = self.begin_transaction().await?;
        // The source's settings, which the indexes need, would change the text of values and so their buckets.
        let row_ids = export_query(&connection, &format!("SELECT ctid {from_clause}")).await?;
        let write_script = migration.plan.settings.format_write_script(table, table.has_generated_columns());
        connection.execute_script(&write_script).await?;
        let deleted_count = delete_rows(&connection, table, &row_ids).await?;
        let producer = self.spawn_reader(&format!("SELECT {} {from_clause}", table.format_select_list()))?;
        let statement = table.format_copy_statement(&table.format_stored_columns());
        let inserted_count = connection.copy_from_process(&statement, producer).await?;
        ensure!(
            deleted_count == inserted_count,
            PermanentError(format!("{inserted_count} rows of the source would replace {deleted_count} of the target"))
        );
        Ok(connection)
    }
}

/// Returns the length of the longest prefix of `buckets` that has at most `max_bytes`, and at least 1.
fn count_fitting_buckets(buckets: &[(String, u64)], max_bytes: u64) -> usize {
    let mut total_bytes = 0;
    let is_fitting = |(_, size_bytes): &&(String, u64)| {
        total_bytes += size_bytes;
        total_bytes <= max_bytes
    };
    buckets.iter().take_while(is_fitting).count().max(1)
}

/// Commits in transactions that fit in the log. Fails if the published values of `table` differ too.
/// `check_source` precedes each commit, and must fail if the source has a change which the target has not applied.
pub async fn replace_differing_rows(
    migration: &Migration,
    table: &Table,
    check_source: impl AsyncFn() -> Result<()>,
) -> Result<()> {
    let repair = TableRepair {
        migration,
        table,
        locale_statement: format!(
            "SET LOCAL lc_monetary = {};",
            quote_literal(migration.plan.settings.get_transfer_locale())
        ),
        published_values: table.format_published_values(XmlForm::Normalized),
    };
    let buckets = repair.find_differing_buckets().await;
    check_source().await?;
    pause_if_enabled("cutover_after_bucket_comparison");
    let log_budgets = migration.config.iter_nodes(Role::Log).map(|node| node.disk_budget.as_u64());
    let mut max_bytes = log_budgets.min().context("the cluster has no log node")? / LOG_BUDGET_DIVISOR;
    let mut buckets = &buckets?[..];
    while !buckets.is_empty() {
        let (group, later_buckets) = buckets.split_at(count_fitting_buckets(buckets, max_bytes));
        let transaction = repair.replace_buckets(group).await;
        check_source().await?;
        match async { transaction?.execute_script("COMMIT").await }.await {
            // A row of a later bucket may still have the conflicting value, so one transaction replaces all that remain.
            Err(error) if !later_buckets.is_empty() && is_index_conflict(&error) => max_bytes = u64::MAX,
            result => buckets = result.map(|()| later_buckets)?,
        }
    }
    Ok(())
}
