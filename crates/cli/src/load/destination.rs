//! The table that a load fills.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use waterline_compute::peer_client::find_running_node;
use waterline_metadata::verify::{format_table_name, has_table_name};
use waterline_protocol::ClusterConfig;
use waterline_protocol::analytics::collect_partitions;
use waterline_types::change::{Change, DescriptionId};
use waterline_types::{ControlState, Lsn, TableDescriptor, TableId};

use super::settings::OwnerSettings;

/// A task sees only its own rows, and holds no lock until the load commits, so no trigger can run in it.
const DESCRIPTION_QUERY: &str = "
WITH root AS (SELECT oid, relowner, relkind FROM pg_class WHERE $ID::oid IN (relfilenode, CASE relkind WHEN 'p' THEN oid END)),
tree AS (SELECT oid FROM root UNION SELECT relid FROM root, pg_partition_tree(root.oid))
SELECT json_build_object(
    'name', oid::regclass::text,
    'owner', relowner::regrole::text,
    'owner_name', pg_get_userbyid(relowner),
    'is_superuser_owned', (SELECT rolsuper FROM pg_roles WHERE pg_roles.oid = relowner),
    'columns', ARRAY(SELECT json_build_object('name', attname, 'type_name', format_type(atttypid, atttypmod), 'kind', (
            WITH RECURSIVE types AS (SELECT * FROM pg_type WHERE pg_type.oid = atttypid
                UNION ALL SELECT base.* FROM pg_type AS base JOIN types ON base.oid = types.typbasetype)
            SELECT CASE WHEN typcategory IN ('S', 'E') THEN 'text'
                WHEN typnamespace = 'pg_catalog'::regnamespace THEN typname::text ELSE 'other' END
            FROM types WHERE typtype <> 'd'))
        FROM pg_attribute WHERE attrelid = root.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '' ORDER BY attnum),
    'unique_tables', ARRAY(SELECT relfilenode::bigint FROM pg_index
        JOIN pg_class ON pg_class.oid = CASE WHEN indisprimary THEN indrelid ELSE indexrelid END
        WHERE indisunique AND indrelid IN (TABLE tree)),
    'obstacles', ARRAY(SELECT coalesce('the constraint ' || quote_ident(conname), 'the trigger ' || quote_ident(tgname))
        FROM pg_trigger LEFT JOIN pg_constraint ON pg_constraint.oid = tgconstraint
        WHERE tgrelid IN (TABLE tree) AND tgtype & 4 > 0 AND (tgenabled <> 'D' OR contype IN ('p', 'u'))
        UNION SELECT 'the invalid index ' || indexrelid::regclass FROM pg_index WHERE indrelid IN (TABLE tree) AND NOT indisvalid))
FROM root WHERE relkind IN ('r', 'p')";

/// The base type of a column. The types of one kind take the same Parquet values.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TypeKind {
    #[serde(alias = "bool")]
    Boolean,
    #[serde(alias = "int2", alias = "int4", alias = "int8", alias = "oid")]
    Integer,
    Numeric,
    #[serde(alias = "float4")]
    Real,
    #[serde(alias = "float8")]
    Double,
    Money,
    /// Also an enum.
    #[serde(alias = "char")]
    Text,
    #[serde(alias = "jsonb")]
    Json,
    Bytea,
    Uuid,
    Date,
    Time,
    #[serde(alias = "timetz")]
    TimeWithZone,
    #[serde(alias = "timestamptz")]
    Timestamp,
    Interval,
    #[serde(other)]
    Other,
}

#[derive(Clone, Deserialize)]
pub struct TableColumn {
    pub name: String,
    pub type_name: String,
    pub kind: TypeKind,
    /// `None` unless the column has the type `money`, with fractional digits.
    #[serde(skip)]
    pub money_decimal_point: Option<char>,
}

#[derive(Default, Deserialize)]
pub struct Destination {
    /// These two are quoted for SQL.
    pub name: String,
    pub owner: String,
    pub owner_name: String,
    pub is_superuser_owned: bool,
    pub columns: Vec<TableColumn>,
    /// The tables and indexes in which two tasks may have the same key.
    pub unique_tables: BTreeSet<TableId>,
    pub obstacles: Vec<String>,
    #[serde(skip)]
    pub database: String,
    #[serde(skip)]
    pub settings: OwnerSettings,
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

pub(super) async fn run_query(config: &ClusterConfig, database: &str, query: &str) -> Result<String> {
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
        let mut description: Self = serde_json::from_str(&output)?;
        if let Some(obstacle) = description.obstacles.first() {
            bail!("{} has {obstacle}; drop it and create it again after the load, or use COPY", description.name);
        }
        let settings = OwnerSettings::fetch_settings(config, &root.database, &description.owner).await?;
        for column in description.columns.iter_mut().filter(|column| column.kind == TypeKind::Money) {
            column.money_decimal_point = settings.fetch_money_decimal_point(config, &root.database).await?;
        }
        Ok(Self { database: root.database.clone(), settings, tables, schema_lsn: control.lsn, ..description })
    }

    pub async fn analyze_table(&self, config: &ClusterConfig) -> Result<()> {
        run_query(config, &self.database, &format!("ANALYZE {}", self.name)).await.map(drop)
    }
}
