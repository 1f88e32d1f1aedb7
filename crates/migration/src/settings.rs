//! The source's settings, under which the target evaluates checks, index keys, materialized views and unpublished columns.
//!
//! The source writes values in forms that every setting reads alike, apart from `money`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::table::Table;

pub fn quote_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

pub fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Until the transaction ends, statements run as `role_name`, which no function can leave. Empty means the superuser.
pub fn format_role_statement(role_name: &str) -> String {
    format!(
        "SET LOCAL waterline.ignore_forced_row_security = on; SET LOCAL waterline.restricted_role = {};",
        quote_literal(role_name)
    )
}

fn format_assignment(name: &str, value: &str) -> String {
    format!("SELECT pg_catalog.set_config({}, {}, true);", quote_literal(name), quote_literal(value))
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SourceSettings {
    pub values: BTreeMap<String, String>,
    pub search_path: String,
    /// By role, for those that have their own.
    #[serde(default)]
    pub role_search_paths: BTreeMap<String, String>,
    /// The source's `lc_monetary`, if it stores `money` with another number of fractional digits than the C locale.
    pub monetary_locale: Option<String>,
}

impl SourceSettings {
    /// Returns the `lc_monetary` in which the source writes rows and the target reads them.
    pub fn get_transfer_locale(&self) -> &str {
        self.monetary_locale.as_deref().unwrap_or("C")
    }

    /// Returns a script that applies the settings to the superuser's transaction, whose `search_path` stays `pg_catalog`.
    pub fn format_script(&self) -> String {
        let assignments = String::from_iter(self.values.iter().map(|(name, value)| format_assignment(name, value)));
        format!("{} SET LOCAL row_security = on; {assignments}", format_role_statement(""))
    }

    /// Returns a script that applies the settings whose names have a prefix, which no value's text form depends on.
    pub fn format_custom_script(&self) -> String {
        let custom_values = self.values.iter().filter(|(name, _)| name.contains('.'));
        String::from_iter(custom_values.map(|(name, value)| format_assignment(name, value)))
    }

    /// Returns a script after which the transaction reads `table` as its owner. The planner calls the functions of its indexes.
    pub fn format_read_script(&self, table: &Table) -> String {
        format!(
            "{}{}{}",
            format_role_statement(""),
            self.format_custom_script(),
            format_role_statement(&table.owner_name)
        )
    }

    /// Returns a script after which the transaction writes `table` as its owner.
    /// `has_generated_values` means that the rows include the table's stored generated columns.
    pub fn format_write_script(&self, table: &Table, has_generated_values: bool) -> String {
        let paths = self.role_search_paths.get(&table.owner_name).into_iter().chain([&self.search_path]);
        let paths = paths.map(|path| path.trim()).filter(|path| !matches!(*path, "" | "\"\""));
        let search_path = Vec::from_iter(["pg_catalog"].into_iter().chain(paths)).join(", ");
        format!(
            "{}{}{}{}{}",
            self.format_script(),
            format_assignment("lc_monetary", self.get_transfer_locale()),
            format_assignment("search_path", &search_path),
            format_assignment(
                "waterline.supplied_generated_columns",
                if has_generated_values { &table.name } else { "" }
            ),
            format_role_statement(&table.owner_name)
        )
    }
}
