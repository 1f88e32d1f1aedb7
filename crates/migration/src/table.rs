//! The source's tables. A partition is a table of its own, and a partitioned table is none.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::settings::quote_literal;
use crate::source::{DISABLE_JIT, Source};
use crate::xml::{XmlForm, XmlLayout, fetch_xml_columns};

/// Lasts until the transaction ends, and has no effect if the role may set neither. `event_triggers` exists since PostgreSQL 17.
const DISABLE_EVENT_TRIGGERS: &str = "DO $$ DECLARE setting text[]; BEGIN
    FOREACH setting SLICE 1 IN ARRAY ARRAY[['event_triggers', 'off'], ['session_replication_role', 'replica']] LOOP
        BEGIN
            PERFORM set_config(setting[1], setting[2], true);
            EXIT;
        EXCEPTION WHEN insufficient_privilege OR undefined_object THEN NULL;
        END;
    END LOOP;
END $$;";

pub async fn fetch_tables(source: &Source) -> Result<Vec<Table>> {
    let setup_script = format!("{DISABLE_JIT} BEGIN; {DISABLE_EVENT_TRIGGERS}");
    let (mut tables, mut xml_columns) = tokio::try_join!(
        source.query_rows_after::<Table>(&setup_script, include_str!("tables.sql")),
        fetch_xml_columns(source)
    )?;
    for table in &mut tables {
        table.xml_columns = xml_columns.remove(&table.oid).unwrap_or_default();
        table.xml_columns.retain(|name, _| table.stored_column_names.contains(name));
    }
    Ok(tables)
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub quoted_name: String,
    pub type_name: String,
    pub type_oid: u32,
    pub type_modifier: i32,
    /// Without domains and type modifier.
    #[serde(default)]
    pub base_type_name: String,
    /// Whether a cast from `text` to the base type can differ from the type's input function.
    #[serde(default)]
    pub has_text_cast: bool,
    /// The equality operator, if the column belongs to the key that identifies a row.
    pub key_operator: Option<String>,
    /// The collation of the key's index, unless it is the column's.
    pub key_collation: Option<String>,
}

impl Column {
    /// Returns an expression that converts `text_expression` to the base type with that type's input function.
    pub fn format_input(&self, text_expression: &str) -> String {
        match self.base_type_name.as_str() {
            type_name if !self.has_text_cast => format!("{text_expression}::{type_name}"),
            type_name @ ("json" | "jsonb") => {
                format!("pg_catalog.{type_name}_in(pg_catalog.textout({text_expression}))")
            }
            // For every other type, this function passes a JSON string to the input function.
            type_name => format!(
                "(SELECT value FROM pg_catalog.json_to_record(JSON_OBJECT('value': {text_expression})) AS input (value {type_name}))"
            ),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct ColumnVersion {
    xmin: String,
    has_missing_value: bool,
}

/// Reveals `ALTER COLUMN TYPE ... USING` with the same type, whose new values pgoutput does not send.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableVersion {
    file_node: u32,
    columns: Vec<ColumnVersion>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RewriteEffect {
    None,
    /// Every rewrite updates the catalog row of a column that was added with a default, so only the rows can tell.
    Unknown,
    AlteredColumn,
}

impl TableVersion {
    /// A column's values change only if its catalog row and the table's file both do.
    pub fn classify_rewrite(&self, current: &Self) -> RewriteEffect {
        let classify_column = |(old, new): (&ColumnVersion, &ColumnVersion)| match old.has_missing_value {
            _ if old.xmin == new.xmin || self.file_node == current.file_node => RewriteEffect::None,
            true => RewriteEffect::Unknown,
            false => RewriteEffect::AlteredColumn,
        };
        if self.columns.len() != current.columns.len() {
            return RewriteEffect::AlteredColumn;
        }
        self.columns.iter().zip(&current.columns).map(classify_column).max().unwrap_or(RewriteEffect::None)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub oid: u32,
    /// Qualified, and quoted for SQL.
    pub name: String,
    #[serde(default)]
    pub owner_name: String,
    /// Those that pgoutput sends.
    pub columns: Vec<Column>,
    /// The quoted names of the columns whose values the target gets from the source. Before PostgreSQL 18, `columns` lacks the
    /// generated ones, and these lack the text search values that depend only on their row and that no foreign key uses. The target
    /// computes those, because stems differ between versions, and its queries must match them.
    #[serde(default)]
    pub stored_column_names: Vec<String>,
    /// Those of `stored_column_names` that are generated.
    #[serde(default)]
    pub generated_column_names: Vec<String>,
    /// Whether one of `stored_column_names` is a `tsvector` of a source before PostgreSQL 18.
    #[serde(default)]
    pub has_outdated_lexemes: bool,
    /// Those of `stored_column_names` that contain `xml`.
    #[serde(default)]
    pub xml_columns: BTreeMap<String, XmlLayout>,
    /// Whether the DDL of [`Self::format_read_script`] would fire an event trigger that the migration's role cannot disable.
    #[serde(default)]
    pub fires_event_triggers: bool,
    /// Whether rows whose keys have different text never conflict, so that concurrent transactions can write them.
    pub has_independent_rows: bool,
    pub is_referenced: bool,
    #[serde(default)]
    pub version: TableVersion,
}

impl Table {
    pub fn iter_key_columns(&self) -> impl Iterator<Item = (usize, &Column)> {
        self.columns.iter().enumerate().filter(|(_, column)| column.key_operator.is_some())
    }

    pub fn has_key(&self) -> bool {
        self.iter_key_columns().next().is_some()
    }

    pub fn has_generated_columns(&self) -> bool {
        !self.generated_column_names.is_empty()
    }

    /// Whether the stream lacks the generated columns, as before PostgreSQL 18, so that the target must compute them.
    pub fn has_unpublished_columns(&self) -> bool {
        self.columns.len() < self.stored_column_names.len()
    }

    pub fn has_published_generated_columns(&self) -> bool {
        self.has_generated_columns() && !self.has_unpublished_columns()
    }

    /// Whether the stream can leave other values than the source's, which the cutover must then copy again.
    pub fn needs_cutover_comparison(&self) -> bool {
        self.has_unpublished_columns() || !self.xml_columns.is_empty()
    }

    /// Returns `value`, an expression with the type of the column `name`, and converts it to text if it contains `xml`.
    pub fn format_value(&self, name: &str, value: &str, form: XmlForm) -> String {
        self.xml_columns.get(name).map_or_else(|| value.to_owned(), |layout| layout.format_text(value, form))
    }

    /// Returns the arguments of a ROW constructor for the columns with the quoted `names`.
    pub fn format_values(&self, names: impl IntoIterator<Item: AsRef<str>>, form: XmlForm) -> String {
        Vec::from_iter(names.into_iter().map(|name| self.format_value(name.as_ref(), name.as_ref(), form))).join(", ")
    }

    pub fn format_published_values(&self, form: XmlForm) -> String {
        self.format_values(self.columns.iter().map(|column| &column.quoted_name), form)
    }

    /// Returns the select list whose output in COPY is the exact input for [`Self::format_stored_columns`].
    pub fn format_select_list(&self) -> String {
        let format_item = |name: &String| format!("{} AS {name}", self.format_value(name, name, XmlForm::Exact));
        Vec::from_iter(self.stored_column_names.iter().map(format_item)).join(", ")
    }

    pub fn format_published_columns(&self) -> String {
        Vec::from_iter(self.columns.iter().map(|column| column.quoted_name.as_str())).join(", ")
    }

    pub fn format_stored_columns(&self) -> String {
        self.stored_column_names.join(", ")
    }

    /// Whether a read of the source fires event triggers.
    pub fn has_triggering_read(&self) -> bool {
        self.fires_event_triggers && self.can_query()
    }

    /// Returns a script that prints the rows of `query`, or all rows if this table cannot be queried.
    pub fn format_rows_script(&self, query: &str) -> String {
        if self.can_query() { self.format_read_script(query, "ROLLBACK") } else { self.format_export_statement() }
    }

    /// If not, the source is read by [`Self::format_export_statement`], which can return neither a generated column nor exact `xml`.
    pub fn can_query(&self) -> bool {
        !self.fires_event_triggers || self.has_generated_columns() || !self.xml_columns.is_empty()
    }

    /// Returns a COPY of all rows. It is not planned, so it calls no function of the owner and needs no DDL.
    pub fn format_export_statement(&self) -> String {
        format!("COPY {} TO STDOUT", self.format_copy_target(&self.format_stored_columns()))
    }

    /// Returns a psql script that prints the result of `query`, which reads this table, in the text format of COPY, and then
    /// undoes its changes of the source's open transaction by `rollback_statement`.
    ///
    /// The planner calls the constant parts of the table's index expressions and statistics. So unless the owner can become
    /// the migration's role anyway, `query` runs in a SECURITY DEFINER function of the owner, which forbids RESET ROLE.
    /// The view keeps the privileges and the row security of the migration's role.
    ///
    /// The script fails if an event trigger has locked this table for writing, because the result would include that write.
    pub fn format_read_script(&self, query: &str, rollback_statement: &str) -> String {
        format!(
            r"SELECT oid::regrole AS owner, pg_has_role(oid, current_user, 'MEMBER') AS is_owner_trusted,
                'waterline_reader_' || pg_backend_pid() AS reader FROM pg_roles WHERE rolname = {} \gset
            \if :is_owner_trusted
                SET TRANSACTION READ ONLY; COPY ({query}) TO STDOUT;
            \else
                {DISABLE_EVENT_TRIGGERS}
                CREATE SCHEMA :reader; CREATE VIEW :reader.result AS {query};
                GRANT USAGE, CREATE ON SCHEMA :reader TO :owner; GRANT SELECT ON :reader.result TO :owner;
                CREATE FUNCTION :reader.read_rows() RETURNS SETOF :reader.result SECURITY DEFINER
                    BEGIN ATOMIC TABLE :reader.result; END;
                ALTER FUNCTION :reader.read_rows() OWNER TO :owner;
                DO $$ BEGIN
                    IF EXISTS (SELECT FROM pg_locks WHERE (pid, relation) = (pg_backend_pid(), {oid})
                        AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock'))
                    THEN
                        RAISE 'an event trigger writes % during its read; use a role that may disable event triggers', {oid}::regclass;
                    END IF;
                END $$;
                SET TRANSACTION READ ONLY; COPY (SELECT (item).* FROM (SELECT :reader.read_rows()) AS items (item)) TO STDOUT;
            \endif
            {rollback_statement}",
            quote_literal(&self.owner_name),
            oid = self.oid
        )
    }

    fn format_copy_target(&self, columns: &str) -> String {
        if columns.is_empty() { self.name.clone() } else { format!("{} ({columns})", self.name) }
    }

    pub fn format_copy_statement(&self, columns: &str) -> String {
        format!("COPY {} FROM STDIN", self.format_copy_target(columns))
    }
}
