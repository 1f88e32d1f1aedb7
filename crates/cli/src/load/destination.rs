//! The table that a load fills.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use waterline_compute::psql::find_running_node;
use waterline_metadata::verify::{format_table_name, has_table_name};
use waterline_protocol::ClusterConfig;
use waterline_protocol::analytics::collect_partitions;
use waterline_types::change::{Change, DescriptionId};
use waterline_types::{ControlState, Lsn, TableDescriptor, TableId};

/// The rows are cold, and each of ANALYZE's runs then fits in the first batch of its scan. Those are read concurrently.
const ANALYZE_ROW_LIMIT: u32 = 300_000;

/// A task sees only its own rows, and holds no lock until the load commits, so no trigger can run in it.
const DESCRIPTION_QUERY: &str = "
WITH root AS (SELECT oid, relowner, relkind FROM pg_class WHERE $ID::oid IN (relfilenode, CASE relkind WHEN 'p' THEN oid END)),
tree AS (SELECT oid FROM root UNION SELECT relid FROM root, pg_partition_tree(root.oid))
SELECT json_build_object(
    'name', oid::regclass::text,
    'owner', relowner::regrole::text,
    'columns', ARRAY(SELECT json_build_object('name', attname, 'is_bytea', attlen = -1 AND attcollation = 0)
        FROM pg_attribute WHERE attrelid = root.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '' ORDER BY attnum),
    'unique_tables', ARRAY(SELECT relfilenode::bigint FROM pg_index
        JOIN pg_class ON pg_class.oid = CASE WHEN indisprimary THEN indrelid ELSE indexrelid END
        WHERE indisunique AND indrelid IN (TABLE tree)),
    'obstacles', ARRAY(SELECT coalesce('the constraint ' || quote_ident(conname), 'the trigger ' || quote_ident(tgname))
        FROM pg_trigger LEFT JOIN pg_constraint ON pg_constraint.oid = tgconstraint
        WHERE tgrelid IN (TABLE tree) AND tgtype & 4 > 0 AND (tgenabled <> 'D' OR contype IN ('p', 'u'))
        UNION SELECT 'the invalid index ' || indexrelid::regclass FROM pg_index WHERE indrelid IN (TABLE tree) AND NOT indisvalid))
FROM root WHERE relkind IN ('r', 'p')";

#[derive(Clone, Deserialize)]
pub struct TableColumn {
    pub name: String,
    /// Also true for some types that no binary value is loaded into.
    pub is_bytea: bool,
}

#[derive(Default, Deserialize)]
pub struct Destination {
    /// These two are quoted for SQL.
    pub name: String,
    pub owner: String,
    pub columns: Vec<TableColumn>,
    /// The tables and indexes in which two tasks may have the same key.
    pub unique_tables: BTreeSet<TableId>,
    pub obstacles: Vec<String>,
    #[serde(skip)]
    pub database: String,
    /// With its partitions and indexes.
    #[serde(skip)]
    pub tables: BTreeSet<TableId>,
    /// A position from before the description was read.
    #[serde(skip)]
    pub schema_lsn: Lsn,
}

/// Returns the table `name`, and its ids with those of its partitions and indexes.
pub fn find_table<'a>(control: &'a ControlState, name: &str) -> Result<(&'a Arc<TableDescriptor>, BTreeSet<TableId>)> {
    let mut matches = control.tables.values().filter(|table| table.index.is_none() && has_table_name(table, name));
    let root = matches.next().with_context(|| format!("no table is named {name:?}"))?;
    if let Some(other) = matches.next() {
        bail!("{name:?} may be {} or {}; qualify it", format_table_name(root), format_table_name(other));
    }
    let ids: BTreeSet<_> = collect_partitions(&control.tables, root).iter().map(|table| table.id).collect();
    let indexes = control.tables.values().filter(|table| table.index.is_some_and(|index| ids.contains(&index.table)));
    Ok((root, indexes.map(|index| index.id).chain(ids.iter().copied()).collect()))
}

async fn run_query(config: &ClusterConfig, database: &str, query: &str) -> Result<String> {
    find_running_node(config).await?.0.run_query(database, query).await?.map_err(anyhow::Error::msg)
}

/// Returns the change that tells the change feed of the load, for each of `row_tables` that is published.
pub async fn list_changes(
    config: &ClusterConfig,
    database: &str,
    row_tables: &[TableId],
) -> Result<Vec<Change<'static>>> {
    let query = format!(
        "SELECT to_json(ARRAY(SELECT json_build_array(relfilenode::bigint, waterline.describe_published_table(oid))
             FROM pg_class WHERE relfilenode = ANY (ARRAY{}::oid[])))",
        serde_json::to_string(row_tables)?
    );
    let tables: Vec<(TableId, Option<DescriptionId>)> =
        serde_json::from_str(&run_query(config, database, &query).await?)?;
    Ok(tables.into_iter().filter_map(|(table, id)| Some(Change::Load { description: id?, table })).collect())
}

impl Destination {
    pub async fn describe_table(config: &ClusterConfig, control: &ControlState, name: &str) -> Result<Self> {
        let (root, tables) = find_table(control, name)?;
        let output = run_query(config, &root.database, &DESCRIPTION_QUERY.replace("$ID", &root.id.to_string())).await?;
        ensure!(!output.is_empty(), "{name:?} is not a table");
        let description: Self = serde_json::from_str(&output)?;
        if let Some(obstacle) = description.obstacles.first() {
            bail!("{} has {obstacle}; drop it and create it again after the load, or use COPY", description.name);
        }
        Ok(Self { database: root.database.clone(), tables, schema_lsn: control.lsn, ..description })
    }

    pub async fn analyze_table(&self, config: &ClusterConfig) -> Result<()> {
        let query = format!("SET waterline.analyze_row_limit = {ANALYZE_ROW_LIMIT}; ANALYZE {}", self.name);
        run_query(config, &self.database, &query).await.map(drop)
    }
}
