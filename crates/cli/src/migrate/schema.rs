//! Compares the source's schema with the plan's and the target's, because the stream has no DDL and no large objects.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use waterline_migration::dump::split_dump;
use waterline_migration::source::Source;
use waterline_migration::table::{RewriteEffect, Table, TableVersion, fetch_tables};
use waterline_migration::target::Connection;
use waterline_migration::{PermanentError, create_schema_error};

use super::continuity::check_stream_continuity;
use super::report::Finding;
use super::state::Migration;

/// The versions of rewritten tables whose rows were found equal afterwards, by OID.
const VERIFIED_VERSIONS_FILE: &str = "verified_versions.json";
const LARGE_OBJECT_QUERY: &str = "SELECT oid FROM pg_largeobject_metadata LIMIT 1";
/// `is_stored` means that a column, a type or a constant may hold the relation's row type.
const COLUMN_ORDER_QUERY: &str = "
SELECT pg_class.oid::regclass::text AS name,
    ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum) AS column_names,
    EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid IN (reltype, typarray) AND deptype = 'n'
        AND classid = ANY ('{pg_class,pg_type,pg_attrdef,pg_constraint}'::regclass[])
        AND NOT EXISTS (SELECT FROM pg_class AS reader WHERE (classid, objid) = (reader.tableoid, reader.oid) AND reader.relkind IN ('v', 'm'))) AS is_stored
FROM pg_class JOIN pg_type ON pg_type.oid = reltype WHERE pg_class.oid IN (SELECT inhrelid FROM pg_inherits) AND relpersistence <> 't'";

/// Omits the tables with rows, whose `TableVersion` has their columns, and views, which cannot drop one.
const ROW_TYPE_QUERY: &str = "
SELECT oid::bigint, oid::regclass::text AS name,
    ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum) AS attribute_numbers
FROM pg_class WHERE relkind IN ('c', 'f', 'p') AND relpersistence <> 't' AND EXISTS (
    SELECT FROM pg_depend JOIN pg_type ON refobjid IN (pg_type.oid, typarray)
    WHERE refclassid = 'pg_type'::regclass AND pg_type.oid = reltype AND deptype = 'n'
        AND classid IN ('pg_class'::regclass, 'pg_type'::regclass))";

/// Reveals an attribute that was dropped and added again, which sets it to NULL in stored values without changing the dump.
#[derive(Clone, Serialize, Deserialize)]
pub struct RowType {
    oid: u32,
    name: String,
    attribute_numbers: Vec<i16>,
}

/// Returns the row types that a column or another type uses.
pub async fn fetch_row_types(source: &Source) -> Result<Vec<RowType>> {
    source.query_rows(ROW_TYPE_QUERY).await
}

fn compare_row_types(old_types: &[RowType], types: &[RowType]) -> Result<()> {
    let old_numbers: HashMap<_, _> = old_types.iter().map(|old| (old.oid, &old.attribute_numbers)).collect();
    for RowType { oid, name, attribute_numbers } in types {
        let is_unchanged = old_numbers.get(oid).is_none_or(|&numbers| numbers == attribute_numbers);
        ensure!(is_unchanged, create_schema_error(format!("an attribute of {name} was replaced")));
    }
    Ok(())
}

#[derive(Deserialize)]
struct ColumnOrder {
    name: String,
    column_names: Vec<String>,
    is_stored: bool,
}

/// A restored child table has its inherited columns first, and the text of a row value has no field names.
pub async fn compare_column_orders(migration: &Migration, target: &Connection) -> Result<Vec<Finding>> {
    let rows = target.query_rows(COLUMN_ORDER_QUERY, &[]).await?;
    let target_orders: HashMap<String, Vec<String>> = rows.iter().map(|row| (row.get(0), row.get(1))).collect();
    let compare_order = |ColumnOrder { name, column_names, is_stored }| {
        let target_names = target_orders.get(&name).filter(|&names| *names != column_names)?;
        let effect = match is_stored {
            true => "the stored values of its row type would have their fields exchanged; store them as another type",
            false => "SELECT * and INSERT without a column list change their meaning",
        };
        let (source_list, target_list) = (column_names.join(", "), target_names.join(", "));
        let message = format!("{name} has the columns ({source_list}), but ({target_list}) in the target, so {effect}");
        Some(Finding { is_refusal: is_stored, message })
    };
    Ok(migration.source.query_rows(COLUMN_ORDER_QUERY).await?.into_iter().filter_map(compare_order).collect())
}

pub fn create_alteration_error(table: &Table) -> anyhow::Error {
    create_schema_error(format!("{} was renamed or replaced, or a column of it altered", table.name))
}

fn compare_dumps(old_dump: &str, dump: &str) -> Result<()> {
    if old_dump == dump {
        return Ok(());
    }
    let (old_entries, entries) = (split_dump(old_dump)?, split_dump(dump)?);
    for (first, second, change) in
        [(&entries, &old_entries, "is new or altered"), (&old_entries, &entries, "was dropped")]
    {
        let second_entries: HashSet<_> = second.iter().collect();
        if let Some(entry) = first.iter().find(|entry| !second_entries.contains(entry)) {
            return Err(create_schema_error(format!("{} {change}", entry.description)));
        }
    }
    Ok(())
}

impl Migration {
    fn read_verified_versions(&self) -> Result<HashMap<u32, TableVersion>> {
        Ok(self.directory.read_json(VERIFIED_VERSIONS_FILE)?.unwrap_or_default())
    }

    /// `tables` must have been fetched before the snapshot in which their rows were equal.
    pub fn save_verified_versions(&self, tables: &[Table]) -> Result<()> {
        let mut versions = self.read_verified_versions()?;
        versions.extend(tables.iter().map(|table| (table.oid, table.version.clone())));
        self.directory.write_json(VERIFIED_VERSIONS_FILE, &versions)
    }

    /// Fails if the schema was modified. Returns the tables whose rewrite may have changed values.
    pub async fn check_schema_unchanged(&self) -> Result<Vec<Table>> {
        let (dump, tables, row_types, large_object) = tokio::try_join!(
            self.source.dump_schema(),
            fetch_tables(&self.source),
            fetch_row_types(&self.source),
            self.source.run_script(LARGE_OBJECT_QUERY)
        )?;
        ensure!(
            large_object.is_empty(),
            PermanentError(format!("the source has the large object {large_object}; move it to a bytea column"))
        );
        compare_dumps(&self.plan.schema_dump, &dump)?;
        compare_row_types(&self.plan.row_types, &row_types)?;
        let (verified_versions, table_count) = (self.read_verified_versions()?, tables.len());
        let mut rewritten_tables = Vec::new();
        for (old_table, table) in self.plan.tables.iter().zip(tables) {
            let is_same_table =
                (old_table.oid, &old_table.name, &old_table.columns) == (table.oid, &table.name, &table.columns);
            match verified_versions.get(&table.oid).unwrap_or(&old_table.version).classify_rewrite(&table.version) {
                RewriteEffect::None if is_same_table => {}
                RewriteEffect::Unknown if is_same_table => rewritten_tables.push(table),
                _ => return Err(create_alteration_error(old_table)),
            }
        }
        ensure!(table_count == self.plan.tables.len(), create_schema_error("a table was created or dropped"));
        Ok(rewritten_tables)
    }

    /// Like [`Self::check_schema_unchanged`], and also fails if the publication, the slot or the connection's options were modified.
    pub async fn check_source_unchanged(&self) -> Result<Vec<Table>> {
        self.source.check_session_options().await?;
        check_stream_continuity(self).await?;
        self.check_schema_unchanged().await
    }
}
