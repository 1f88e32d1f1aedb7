//! Compares the rows of the source's tables with the target's.

use std::cell::RefCell;
use std::collections::BTreeMap;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::Mutex;
use waterline_migration::source::wait_for_output;
use waterline_migration::table::Table;
use waterline_migration::target::Connection;
use waterline_migration::xml::XmlForm;
use xxhash_rust::xxh3::Xxh3;

use super::snapshot::{Snapshot, allow_retry_after_loss};
use super::state::Migration;
use super::write_lock::WriteLock;

pub struct Difference<'a> {
    pub table: &'a Table,
    pub message: String,
}

pub fn join_messages(differences: &[Difference]) -> String {
    Vec::from_iter(differences.iter().map(|difference| difference.message.as_str())).join("\n")
}

/// The transactions in which the source is read.
pub enum SourceView<'a> {
    /// For a migration that continues. Unpublished columns and the exact text of `xml` are not compared,
    /// because only the cutover makes them equal.
    Snapshot(&'a Snapshot),
    /// The caller must show that the source was not written meanwhile.
    Latest,
    /// For tables whose read fires event triggers, whose writes would wait for this lock in any other session.
    LockSession(Mutex<&'a mut WriteLock>),
}

impl SourceView<'_> {
    fn format_transaction(&self, table: &Table, script: &str) -> String {
        match self {
            Self::Snapshot(snapshot) => snapshot.format_script(table, script),
            _ => format!("BEGIN; {script}"),
        }
    }

    /// Returns the result in the text format of COPY.
    async fn query_table(&self, migration: &Migration, table: &Table, query: &str) -> Result<String> {
        let Self::LockSession(lock) = self else {
            let script = self.format_transaction(table, &table.format_read_script(query, "ROLLBACK"));
            return migration.source.run_script(&script).await;
        };
        let script = table.format_read_script(query, "ROLLBACK TO reader; RELEASE reader");
        let mut lock = lock.lock().await;
        lock.require_no_waiters().await?;
        lock.run_script(&format!("SAVEPOINT reader; {script}")).await
    }
}

/// The checksum of rows in the text format of COPY, in any order.
#[derive(Default)]
struct ExportChecksum {
    row_hasher: Xxh3,
    row_count: u64,
    hash_sum: u64,
}

impl ExportChecksum {
    fn add_bytes(&mut self, bytes: &[u8]) {
        for part in bytes.split_inclusive(|&byte| byte == b'\n') {
            self.row_hasher.update(part);
            if part.ends_with(b"\n") {
                self.row_count += 1;
                self.hash_sum = self.hash_sum.wrapping_add(self.row_hasher.digest());
                self.row_hasher.reset();
            }
        }
    }

    fn format_summary(&self) -> String {
        format!("{} rows, checksum {}", self.row_count, self.hash_sum)
    }
}

pub fn format_row_hash(columns: &str) -> String {
    format!("md5(convert_to(ROW({columns})::text, 'UTF8'))")
}

/// A sum does not depend on the order of the rows.
pub fn format_hash_sum(columns: &str) -> String {
    format!("coalesce(sum(('x' || {})::bit(64)::bigint), 0)", format_row_hash(columns))
}

/// Returns the sorted second fields of the lines of `text`, by their first field.
fn group_lines(text: &str) -> BTreeMap<String, Vec<String>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (key, value) in text.lines().filter_map(|line| line.split_once('\t')) {
        groups.entry(key.to_owned()).or_default().push(value.to_owned());
    }
    groups.values_mut().for_each(|values| values.sort());
    groups
}

struct TableComparison<'a, 'b> {
    migration: &'a Migration,
    view: &'a SourceView<'b>,
    connection: &'a Connection,
    table: &'a Table,
}

impl TableComparison<'_, '_> {
    fn skips_generated_columns(&self) -> bool {
        self.table.has_unpublished_columns() && matches!(self.view, SourceView::Snapshot(_))
    }

    fn get_xml_form(&self) -> XmlForm {
        if matches!(self.view, SourceView::Snapshot(_)) { XmlForm::Normalized } else { XmlForm::Exact }
    }

    /// Returns the summaries of the source and the target.
    async fn fetch_checksums(&self) -> Result<(String, String)> {
        let Self { migration, view, connection, table } = *self;
        if table.can_query() {
            // A restored child table can have its inherited columns in another order.
            let hash_sum = format_hash_sum(&match self.skips_generated_columns() {
                true => table.format_published_values(self.get_xml_form()),
                false => table.format_values(&table.stored_column_names, self.get_xml_form()),
            });
            let query = format!("SELECT format('%s rows, checksum %s', count(*), {hash_sum}) FROM ONLY {}", table.name);
            let (expected, rows) =
                tokio::try_join!(view.query_table(migration, table, &query), connection.query_rows(&query, &[]))?;
            return Ok((expected, rows[0].get(0)));
        }
        let statement = table.format_export_statement();
        let (mut expected, mut actual) = (ExportChecksum::default(), ExportChecksum::default());
        let hash_source = async {
            let mut producer = migration.source.spawn_script(&view.format_transaction(table, &statement))?;
            let mut output = BufReader::with_capacity(64 << 10, producer.stdout.take().expect("the output is a pipe"));
            while !output.fill_buf().await?.is_empty() {
                expected.add_bytes(output.buffer());
                output.consume(output.buffer().len());
            }
            wait_for_output(producer).await
        };
        tokio::try_join!(hash_source, connection.copy_to_callback(&statement, |bytes| actual.add_bytes(bytes)))?;
        Ok((expected.format_summary(), actual.format_summary()))
    }

    /// `query` returns keys and values. Returns a key that both databases have, with the source's and the target's values.
    async fn find_differing_key(&self, query: &str) -> Result<Option<(String, String, String)>> {
        let (statement, mut target_bytes) = (format!("COPY ({query}) TO STDOUT"), Vec::new());
        let (source_text, ()) = tokio::try_join!(
            self.view.query_table(self.migration, self.table, query),
            self.connection.copy_to_callback(&statement, |bytes| target_bytes.extend_from_slice(bytes))
        )?;
        let target_groups = group_lines(str::from_utf8(&target_bytes)?);
        Ok(group_lines(&source_text).into_iter().find_map(|(key, values)| {
            let (expected, actual) = values.iter().zip(target_groups.get(&key)?).find(|(left, right)| left != right)?;
            Some((key, expected.clone(), actual.clone()))
        }))
    }

    /// Describes one row whose generated columns differ. Only the rows of one of 65,536 hash buckets are transferred.
    async fn describe_generated_difference(&self) -> Result<Option<String>> {
        let Table { name, generated_column_names, stored_column_names, .. } = self.table;
        let mut key_names = Vec::from_iter(self.table.iter_key_columns().map(|(_, column)| &*column.quoted_name));
        if key_names.is_empty() {
            key_names = Vec::from_iter(stored_column_names.iter().map(String::as_str));
            key_names.retain(|&name| generated_column_names.iter().all(|generated_name| generated_name != name));
        }
        let key = self.table.format_values(&key_names, XmlForm::Normalized);
        let generated = self.table.format_values(generated_column_names, self.get_xml_form());
        let bucket = format!("left({}, 4)", format_row_hash(&key));
        let hash_sum = format_hash_sum(&format!("ROW({key}), {generated}"));
        let query = format!("SELECT {bucket} AS bucket, {hash_sum} AS checksum FROM ONLY {name} GROUP BY 1");
        let Some((prefix, ..)) = self.find_differing_key(&query).await? else { return Ok(None) };
        let query = format!(
            "SELECT ROW({key})::text AS key, ROW({generated})::text AS value FROM ONLY {name} WHERE {bucket} = '{prefix}'"
        );
        Ok(self.find_differing_key(&query).await?.map(|(key_values, expected, actual)| {
            let (key, generated) = (key_names.join(", "), generated_column_names.join(", "));
            format!("for ({key}) = {key_values}, ({generated}) is {expected} in the source and {actual} in the target")
        }))
    }

    async fn describe_difference(&self) -> Result<Option<String>> {
        self.connection.execute_script(&self.migration.plan.settings.format_read_script(self.table)).await?;
        let (expected, actual) = self.fetch_checksums().await?;
        if actual == expected {
            return Ok(None);
        }
        let mut message = format!("{}: the source has {expected}; the target has {actual}", self.table.name);
        if self.table.has_generated_columns()
            && !self.skips_generated_columns()
            && let Some(detail) = self.describe_generated_difference().await?
        {
            message += &format!("; {detail}");
        }
        Ok(Some(message))
    }
}

/// Returns a connection for each job, in a transaction that has read `first_table` and so has its snapshot.
pub async fn begin_transactions(migration: &Migration, first_table: &str) -> Result<Vec<Connection>> {
    let script = format!("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ; SELECT FROM {first_table} LIMIT 1");
    let begin_transaction = async |_| {
        let connection = migration.target.open_connection().await?;
        connection.execute_script(&script).await?;
        anyhow::Ok(connection)
    };
    try_join_all((0..migration.plan.job_count).map(&begin_transaction)).await
}

pub async fn compare_tables<'a>(
    migration: &Migration,
    tables: impl Iterator<Item = &'a Table>,
    view: &SourceView<'_>,
    connections: &[Connection],
) -> Result<Vec<Difference<'a>>> {
    let tables = RefCell::new(tables);
    let take_table = || tables.borrow_mut().next();
    let run_job = async |connection: &Connection| {
        let mut differences = Vec::new();
        while let Some(table) = take_table() {
            let result = TableComparison { migration, view, connection, table }.describe_difference().await;
            let message =
                result.map_err(allow_retry_after_loss).with_context(|| format!("cannot verify {}", table.name))?;
            differences.extend(message.map(|message| Difference { table, message }));
        }
        anyhow::Ok(differences)
    };
    Ok(try_join_all(connections.iter().map(&run_job)).await?.into_iter().flatten().collect())
}
