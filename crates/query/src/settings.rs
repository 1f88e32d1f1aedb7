//! The parameters that a new PostgreSQL session of a database starts with. Those that change a query's result are
//! applied or refused.

use std::collections::HashMap;
use std::sync::Arc;

use waterline_columnar::postgres_catalog::{RowSource, fetch_database, scan_catalog};
use waterline_protocol::config::find_setting;
use waterline_protocol::{ClusterConfig, Role};
use waterline_types::{ErrorKind, Result};

use crate::search_path::SearchPath;

const PG_DB_ROLE_SETTING: u32 = 2964;
const SETDATABASE: usize = 0;
const SETROLE: usize = 4;
const SETCONFIG: usize = 8;

/// The parameter's name, its default, and whether the query server supports a value in lower case.
type Parameter = (&'static str, &'static str, fn(&str) -> bool);

/// The parameters that can change the result of a statement that the binder accepts.
const PARAMETERS: [Parameter; 14] = [
    ("timezone", "UTC", |_| true),
    ("search_path", "\"$user\", public", |_| true),
    // The accepted input starts with the year, so the order of day and month has no effect.
    ("datestyle", "iso, mdy", |value| !["sql", "postgres", "german"].iter().any(|style| value.contains(style))),
    ("intervalstyle", "postgres", |value| value == "postgres"),
    ("timezone_abbreviations", "Default", |value| value == "default"),
    ("extra_float_digits", "1", |value| matches!(value, "1" | "2" | "3")),
    ("bytea_output", "hex", |value| value == "hex"),
    ("lc_monetary", "C", is_c_locale),
    ("lc_numeric", "C", is_c_locale),
    ("standard_conforming_strings", "on", is_enabled),
    ("array_nulls", "on", is_enabled),
    ("transform_null_equals", "off", |value| !is_enabled(value)),
    ("waterline.read_lsn", "", str::is_empty),
    ("waterline.read_time", "", str::is_empty),
];

fn is_c_locale(value: &str) -> bool {
    matches!(value, "c" | "posix" | "c.utf-8" | "c.utf8")
}

fn is_enabled(value: &str) -> bool {
    matches!(value, "on" | "1") || value.starts_with(['t', 'y'])
}

#[derive(Clone)]
pub struct DatabaseSettings {
    /// `None` for UTC.
    pub time_zone: Option<String>,
    pub search_path: Arc<SearchPath>,
    /// Describes a setting under which no statement is answered.
    pub unsupported_setting: Option<String>,
}

fn is_utc(time_zone: &str) -> bool {
    matches!(&*time_zone.to_ascii_lowercase(), "utc" | "etc/utc")
}

impl DatabaseSettings {
    /// Returns the settings of an offloaded statement, which depends on no other parameter.
    pub fn for_time_zone(name: &str) -> Self {
        let time_zone = (!is_utc(name)).then(|| name.to_owned());
        Self { time_zone, search_path: Arc::default(), unsupported_setting: None }
    }

    pub async fn fetch(rows: &dyn RowSource, config: &ClusterConfig, database: &str) -> Result<Self> {
        let mut values = fetch_stored_values(rows, database).await?;
        let mut unsupported_setting = None;
        for (name, default, is_supported) in PARAMETERS {
            let value = values.entry(name.to_owned()).or_insert_with(|| {
                let nodes = config.iter_nodes(Role::Compute);
                let mut node_values = nodes.map(|node| find_setting(&node.postgres_settings, name).unwrap_or(default));
                let value = node_values.next().unwrap_or(default);
                if node_values.any(|other| !other.eq_ignore_ascii_case(value)) {
                    unsupported_setting = Some(format!("compute nodes whose postgres_settings differ in {name}"));
                }
                value.to_owned()
            });
            if !is_supported(&value.to_ascii_lowercase()) {
                unsupported_setting = Some(format!("the setting {name} = '{value}' of database {database:?}"));
            }
        }
        let search_path =
            Arc::new(SearchPath::parse_setting(&values["search_path"]).resolve_names(rows, database).await?);
        if search_path.shadows_builtins {
            unsupported_setting =
                Some("a search_path with functions, operators or built-in type names before pg_catalog".to_owned());
        }
        let time_zone = values.remove("timezone").filter(|name| !is_utc(name));
        Ok(Self { time_zone, search_path, unsupported_setting })
    }
}

/// Returns the values of `ALTER DATABASE SET` and `ALTER ROLE ALL SET`, by name in lower case.
async fn fetch_stored_values(rows: &dyn RowSource, database: &str) -> Result<HashMap<String, String>> {
    let mut entries_by_database = HashMap::new();
    for row in scan_catalog(rows, 0, PG_DB_ROLE_SETTING).await? {
        if row.get_u32(SETROLE)? == 0 {
            entries_by_database.insert(row.get_u32(SETDATABASE)?, row.decode_text_array(SETCONFIG)?);
        }
    }
    let mut entries = entries_by_database.remove(&0).unwrap_or_default();
    if !entries_by_database.is_empty() {
        match fetch_database(rows, database).await {
            // A statement may name a database that does not exist, and qualify its tables.
            Err(error) if error.kind == ErrorKind::Unsupported => {}
            result => entries.extend(entries_by_database.remove(&result?.0).unwrap_or_default()),
        }
    }
    let pairs = entries.iter().filter_map(|entry| entry.split_once('='));
    let pairs = pairs.map(|(name, value)| (name.to_ascii_lowercase(), value.to_owned()));
    // A `DateStyle` with only a field order keeps the output format of `postgres_settings`.
    let mut values: HashMap<_, _> = pairs.collect();
    let has_format = |value: &str| ["iso", "sql", "postgres", "german"].iter().any(|format| value.contains(format));
    values.retain(|name, value| name != "datestyle" || has_format(&value.to_ascii_lowercase()));
    Ok(values)
}
