//! The source's tables. A partition is a table of its own, and a partitioned table is none.

use serde::{Deserialize, Serialize};

pub const TABLES_QUERY: &str = include_str!("tables.sql");

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub quoted_name: String,
    pub type_name: String,
    pub type_oid: u32,
    pub type_modifier: i32,
    pub is_generated: bool,
    /// The equality operator, if the column belongs to the key that identifies a row.
    pub key_operator: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub oid: u32,
    /// Qualified, and quoted for SQL.
    pub name: String,
    /// Those that pgoutput sends.
    pub columns: Vec<Column>,
    /// Whether rows whose keys have different text never conflict, so that concurrent transactions can write them.
    pub has_independent_rows: bool,
    pub is_referenced: bool,
    /// Reveals `ALTER COLUMN TYPE ... USING` with the same type, whose new values pgoutput does not send.
    pub column_versions: Option<String>,
}

impl Table {
    pub fn iter_key_columns(&self) -> impl Iterator<Item = (usize, &Column)> {
        self.columns.iter().enumerate().filter(|(_, column)| column.key_operator.is_some())
    }

    pub fn iter_writable_columns(&self) -> impl Iterator<Item = (usize, &Column)> {
        self.columns.iter().enumerate().filter(|(_, column)| !column.is_generated)
    }

    pub fn has_key(&self) -> bool {
        self.iter_key_columns().next().is_some()
    }

    pub fn format_writable_columns(&self) -> String {
        Vec::from_iter(self.iter_writable_columns().map(|(_, column)| column.quoted_name.as_str())).join(", ")
    }

    pub fn format_copy_statement(&self) -> String {
        match self.format_writable_columns().as_str() {
            "" => format!("COPY {} FROM STDIN", self.name),
            columns => format!("COPY {} ({columns}) FROM STDIN", self.name),
        }
    }
}
