//! The settings under which the tasks evaluate input and expressions: those of a login of the table's owner.

use std::collections::BTreeMap;

use anyhow::Result;
use waterline_protocol::ClusterConfig;

use super::destination::run_query;

/// Lists the settings in ascending precedence. The command's connections override only the configured `search_path`.
/// The omitted settings concern a session's identity, its transactions or its messages.
const SETTINGS_QUERY: &str = r"
WITH settings (precedence, name, value) AS (
    SELECT -1, name, boot_val FROM pg_settings WHERE name = 'search_path'
    UNION ALL SELECT 0, 'search_path', setting FROM pg_file_settings WHERE lower(name) = 'search_path' AND error IS NULL
        AND seqno = (SELECT max(seqno) FROM pg_file_settings WHERE lower(name) = 'search_path')
    UNION ALL SELECT 1 + (setdatabase <> 0)::int + 2 * (setrole <> 0)::int,
        lower(split_part(entry, '=', 1)), substr(entry, strpos(entry, '=') + 1)
    FROM pg_db_role_setting, unnest(setconfig) AS entry
    WHERE setrole IN (0, $OWNER::regrole) AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())))
SELECT coalesce(json_agg(json_build_array(name, value) ORDER BY precedence), '[]') FROM settings
WHERE name !~ '^(role|session_authorization|lc_messages|event_triggers|exit_on_error)$|^[^.]*_timeout$'
    AND name !~ '^(waterline\.|client_|debug_|(default_)?transaction_)'
    AND name NOT IN (SELECT lower(name) FROM pg_settings WHERE context NOT IN ('user', 'superuser'))";

/// The literal means the same under both values of `standard_conforming_strings`.
pub fn quote_literal(text: &str) -> String {
    format!("E'{}'", text.replace('\\', r"\\").replace('\'', "''"))
}

/// A stored setting may name an object that was dropped. A login ignores it.
async fn is_setting_valid(config: &ClusterConfig, database: &str, name: &str, value: &str) -> Result<bool> {
    const REJECTION_MESSAGE: &str = "the stored setting was rejected";
    let block = format!(
        "BEGIN PERFORM pg_catalog.set_config({}, {}, true);
        EXCEPTION WHEN invalid_parameter_value OR undefined_object THEN RAISE '{REJECTION_MESSAGE}'; END",
        quote_literal(name),
        quote_literal(value)
    );
    match run_query(config, database, &format!("DO {}", quote_literal(&block))).await {
        Err(error) if error.to_string().contains(REJECTION_MESSAGE) => Ok(false),
        result => result.map(|_| true),
    }
}

#[derive(Default)]
pub struct OwnerSettings(BTreeMap<String, String>);

impl OwnerSettings {
    /// `owner` is quoted for SQL.
    pub async fn fetch_settings(config: &ClusterConfig, database: &str, owner: &str) -> Result<Self> {
        let output = run_query(config, database, &SETTINGS_QUERY.replace("$OWNER", &quote_literal(owner))).await?;
        let mut settings = BTreeMap::new();
        for (name, value) in serde_json::from_str::<Vec<(String, String)>>(&output)? {
            // A `search_path` may name missing schemas.
            if name == "search_path" || is_setting_valid(config, database, &name, &value).await? {
                settings.insert(name, value);
            } else {
                eprintln!(
                    "warning: the owner's setting {name} = {value:?} is invalid in this database, and is ignored"
                );
            }
        }
        Ok(Self(settings))
    }

    /// The owner controls the `search_path` after this script, so later statements must qualify their names.
    pub fn format_script(&self) -> String {
        let format_assignment = |(name, value): (&String, &String)| {
            format!("SELECT pg_catalog.set_config({}, {}, false) IS NULL;", quote_literal(name), quote_literal(value))
        };
        self.0.iter().map(format_assignment).collect()
    }

    /// Returns the decimal point of `money` under `lc_monetary`, or `None` if it has no fractional digits.
    pub async fn fetch_money_decimal_point(&self, config: &ClusterConfig, database: &str) -> Result<Option<char>> {
        let output =
            run_query(config, database, &format!("{} SELECT 1::pg_catalog.money", self.format_script())).await?;
        let suffix = output.rsplit_once('1').map_or("", |(_, suffix)| suffix);
        Ok(suffix.chars().next().filter(|_| suffix.chars().nth(1) == Some('0')))
    }
}
