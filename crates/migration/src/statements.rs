//! The statements that write one transaction's share of a batch to one table. Each must affect the expected row count.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tokio_postgres::Client;
use tokio_postgres::types::ToSql;

use crate::PermanentError;
use crate::pgoutput::{Row, Value};
use crate::settings::SourceSettings;
use crate::table::{Column, Table};
use crate::target::copy_from_bytes;
use crate::xml::XmlForm;

/// The statistics date from the copy, so the planner would scan a table that has grown since in every batch.
const KEYED_PLAN_SETTINGS: &str =
    "SET enable_seqscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_nestloop = on";
/// The styles give different values different text. `work_mem` suffices for a hashed subplan over any batch.
const KEYLESS_SEARCH_SETTINGS: &str = "SET enable_seqscan = on; SET enable_hashjoin = on; SET enable_nestloop = off;
    SET LOCAL work_mem = '128MB'; SET LOCAL extra_float_digits = 3; SET LOCAL datestyle = 'ISO'";

/// Rows as array parameters: a `number` for each, and text columns.
#[derive(Default)]
struct RowArrays {
    numbers: Vec<i64>,
    columns: Vec<Vec<Option<String>>>,
}

impl RowArrays {
    fn push_row<'a>(&mut self, number: i64, values: impl Iterator<Item = Option<&'a [u8]>>) -> Result<()> {
        self.numbers.push(number);
        for (index, value) in values.enumerate() {
            if index == self.columns.len() {
                self.columns.push(Vec::new());
            }
            self.columns[index].push(value.map(str::from_utf8).transpose()?.map(str::to_owned));
        }
        Ok(())
    }

    /// Appends the arrays to `parameters`, and returns a FROM item with the columns `number`, `c0`, `c1` and so on.
    fn bind_arrays<'a>(&'a self, alias: &str, parameters: &mut Vec<&'a (dyn ToSql + Sync)>) -> String {
        parameters.push(&self.numbers);
        let (mut arrays, mut names) =
            (format!("pg_catalog.unnest(${}::int8[])", parameters.len()), "number".to_owned());
        for (index, column) in self.columns.iter().enumerate() {
            parameters.push(column);
            arrays += &format!(", pg_catalog.unnest(${}::text[])", parameters.len());
            names += &format!(", c{index}");
        }
        format!("ROWS FROM ({arrays}) AS {alias} ({names})")
    }
}

fn get_text(value: &Value) -> Option<&[u8]> {
    if let Value::Text(text) = value { Some(text) } else { None }
}

fn append_escaped_text(output: &mut Vec<u8>, mut text: &[u8]) {
    while let Some(index) = text.iter().position(|byte| matches!(byte, b'\\' | b'\t' | b'\n' | b'\r')) {
        output.extend_from_slice(&text[..index]);
        output.extend(text[index].escape_ascii());
        text = &text[index + 1..];
    }
    output.extend_from_slice(text);
}

#[derive(Default)]
pub struct TableWrites {
    pub table: Arc<Table>,
    pub is_truncated: bool,
    /// Keys with their ordinals or, without a key, rows with their numbers of copies.
    deleted_rows: RowArrays,
    deleted_count: u64,
    /// Rows with unchanged values, each with the ordinal of the deleted key that has them. A last column marks them.
    partial_rows: RowArrays,
    /// The other inserted rows, in the text format of COPY.
    copy_data: Vec<u8>,
}

impl TableWrites {
    pub fn new(table: Arc<Table>) -> Self {
        Self { table, ..Self::default() }
    }

    /// Returns the key's ordinal.
    pub fn delete_key<'a>(&mut self, values: impl Iterator<Item = &'a [u8]>) -> Result<i64> {
        self.deleted_count += 1;
        let values = values.zip(self.table.iter_key_columns()).map(|(value, _)| Some(value));
        self.deleted_rows.push_row(self.deleted_count as i64, values)?;
        Ok(self.deleted_count as i64)
    }

    pub fn delete_copies(&mut self, row: &Row, copy_count: i64) -> Result<()> {
        self.deleted_count += copy_count as u64;
        self.deleted_rows.push_row(copy_count, row.iter().map(get_text))
    }

    pub fn insert_partial_row(&mut self, row: &Row, key_ordinal: i64) -> Result<()> {
        let marks = Vec::from_iter(row.iter().map(|value| if *value == Value::Unchanged { b'u' } else { b't' }));
        self.partial_rows.push_row(key_ordinal, row.iter().map(get_text).chain([Some(&marks[..])]))
    }

    pub fn insert_row(&mut self, row: &Row) -> Result<()> {
        for (index, column) in self.table.columns.iter().enumerate() {
            if index > 0 {
                self.copy_data.push(b'\t');
            }
            match &row[index] {
                Value::Text(text) => append_escaped_text(&mut self.copy_data, text),
                Value::Null => self.copy_data.extend_from_slice(br"\N"),
                Value::Unchanged => {
                    bail!(PermanentError(format!("a new row of {} lacks {}", self.table.name, column.name)))
                }
            }
        }
        self.copy_data.push(b'\n');
        Ok(())
    }

    /// The condition is the equality of the key's index.
    fn format_delete(&self, deleted_rows: &str) -> String {
        let conditions = self.table.iter_key_columns().enumerate().map(|(position, (_, column))| {
            format!(
                "stored.{}::{} {} {}{}",
                column.quoted_name,
                column.base_type_name,
                column.key_operator.as_deref().unwrap_or_default(),
                column.format_input(&format!("deleted.c{position}")),
                column.key_collation.as_ref().map(|name| format!(" COLLATE {name}")).unwrap_or_default()
            )
        });
        let condition = Vec::from_iter(conditions).join(" AND ");
        format!("DELETE FROM ONLY {} AS stored USING {deleted_rows} WHERE {condition}", self.table.name)
    }

    /// Selects the `ctid` of each row to delete from a table without a key. Each row that the scan returns with its
    /// `ctid` takes temporary space, so `IS TRUE` keeps the comparison in the scan's filter.
    fn format_keyless_search(&self, deleted_rows: &str) -> String {
        // Text tells 1.0 from 1.00, matches nulls, and exists for types without equality.
        let Table { name, columns, .. } = &*self.table;
        let normalize_value =
            |column: &Column, value: String| self.table.format_value(&column.quoted_name, &value, XmlForm::Normalized);
        let values = columns.iter().map(|column| normalize_value(column, format!("stored.{}", column.quoted_name)));
        let stored = Vec::from_iter(values).join(", ");
        let values = columns
            .iter()
            .enumerate()
            .map(|(index, column)| normalize_value(column, column.format_input(&format!("deleted.c{index}"))));
        let deleted = Vec::from_iter(values).join(", ");
        format!(
            "WITH deleted_rows AS MATERIALIZED (
                SELECT sum(number) AS number, ROW({deleted})::text COLLATE \"C\" AS row_text FROM {deleted_rows} GROUP BY 2
            )
            SELECT row_id::text FROM (
                SELECT row_id, number, row_number() OVER (PARTITION BY row_text) AS copy_number
                FROM deleted_rows JOIN (
                    SELECT stored.ctid AS row_id, ROW({stored})::text COLLATE \"C\" AS row_text FROM ONLY {name} AS stored
                    WHERE (ROW({stored})::text COLLATE \"C\" IN (SELECT row_text FROM deleted_rows)) IS TRUE
                ) AS matches USING (row_text)
            ) AS copies WHERE copy_number <= number"
        )
    }

    async fn delete_keyless_rows(&self, client: &Client, write_script: &str) -> Result<u64> {
        let mut parameters = Vec::new();
        let query = self.format_keyless_search(&self.deleted_rows.bind_arrays("deleted", &mut parameters));
        client.batch_execute(KEYLESS_SEARCH_SETTINGS).await?;
        let row_ids: Vec<String> = client.query(&query, &parameters).await?.iter().map(|row| row.get(0)).collect();
        client.batch_execute(&format!("{write_script} {KEYED_PLAN_SETTINGS}")).await?;
        let statement = format!("DELETE FROM ONLY {} WHERE ctid = ANY ($1::text[]::tid[])", self.table.name);
        Ok(client.execute(&statement, &[&row_ids]).await?)
    }

    /// The count in the condition completes the DELETE before the first row is inserted. A full join is never a nested loop.
    fn format_reinsert(&self, delete: &str, partial_rows: &str) -> String {
        let (table, mark_index) = (&self.table, self.table.columns.len());
        let (mut returned, mut values) = (String::new(), Vec::new());
        for (index, column) in table.columns.iter().enumerate() {
            returned += &format!(", stored.{} AS c{index}", column.quoted_name);
            values.push(format!(
                "CASE substr(partial.c{mark_index}, {index} + 1, 1) WHEN 'u' THEN removed.c{index} ELSE ({})::{} END",
                column.format_input(&format!("partial.c{index}")),
                column.type_name
            ));
        }
        format!(
            "WITH removed AS ({delete} RETURNING deleted.number{returned})
            INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE SELECT {} FROM {partial_rows} FULL JOIN removed USING (number)
            WHERE coalesce(partial.number, 0) > 0 AND (SELECT count(*) FROM removed) = {}",
            table.name,
            table.format_published_columns(),
            values.join(", "),
            self.partial_rows.numbers.len()
        )
    }

    /// Returns the number of inserted rows. `waterline.supplied_generated_columns` applies to an INSERT only inside EXPLAIN.
    async fn execute_insert(&self, client: &Client, insert: &str, parameters: &[&(dyn ToSql + Sync)]) -> Result<u64> {
        if !self.table.has_published_generated_columns() {
            return Ok(client.execute(insert, parameters).await?);
        }
        let statement = format!("EXPLAIN (ANALYZE, TIMING OFF, FORMAT YAML) {insert} RETURNING 1");
        let plan: String = client.query_one(&statement, parameters).await?.get(0);
        let row_count = plan.lines().find_map(|line| line.trim_start().strip_prefix("Actual Rows: "));
        Ok(row_count.context("the plan of the INSERT has no row count")?.parse::<f64>()? as u64)
    }

    /// Also inserts the partial rows. Their deletes come last and apart, because a DELETE in a CTE locks row by row.
    async fn delete_rows(&self, client: &Client) -> Result<u64> {
        client.batch_execute(KEYED_PLAN_SETTINGS).await?;
        let mut parameters = Vec::new();
        let delete = self.format_delete(&self.deleted_rows.bind_arrays("deleted", &mut parameters));
        if self.partial_rows.numbers.is_empty() {
            return Ok(client.execute(&delete, &parameters).await?);
        }
        let ordinals_parameter = parameters.len() + 1;
        let is_origin = format!("deleted.number = ANY (${ordinals_parameter}::int8[])");
        let partial_rows = self.partial_rows.bind_arrays("partial", &mut parameters);
        let reinsert = self.format_reinsert(&format!("{delete} AND {is_origin}"), &partial_rows);
        let row_count =
            client.execute(&format!("{delete} AND NOT {is_origin}"), &parameters[..ordinals_parameter]).await?;
        Ok(row_count + self.execute_insert(client, &reinsert, &parameters).await?)
    }

    /// Leaves the transaction restricted to the table's owner.
    pub async fn execute_statements(self, client: &Client, settings: &SourceSettings) -> Result<()> {
        if !self.is_truncated && self.deleted_count == 0 && self.copy_data.is_empty() {
            return Ok(());
        }
        let (name, write_script) =
            (&self.table.name, settings.format_write_script(&self.table, self.table.has_published_generated_columns()));
        client.batch_execute(&write_script).await?;
        if self.is_truncated {
            // TRUNCATE refuses a table that a foreign key references, even as a replica.
            let command = if self.table.is_referenced { "DELETE FROM" } else { "TRUNCATE" };
            client.batch_execute(&format!("{command} ONLY {name}")).await?;
        }
        if self.deleted_count > 0 {
            let row_count = match self.table.has_key() {
                true => self.delete_rows(client).await?,
                false => self.delete_keyless_rows(client, &write_script).await?,
            };
            ensure!(
                row_count == self.deleted_count,
                PermanentError("the target lacks a row that the source has updated or deleted".to_owned())
            );
        }
        if !self.copy_data.is_empty() {
            let statement = self.table.format_copy_statement(&self.table.format_published_columns());
            copy_from_bytes(client, &statement, self.copy_data.into()).await?;
        }
        Ok(())
    }
}
