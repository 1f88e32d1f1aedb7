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
WHERE name !~ '^(role|session_authorization|lc_messages|event_triggers|exit_on_error)$|_timeout$'
    AND name !~ '^(waterline\.|client_|debug_|(default_)?transaction_)'
    AND name NOT IN (SELECT lower(name) FROM pg_settings WHERE context NOT IN ('user', 'superuser'))";

/// The literal means the same under both values of `standard_conforming_strings`.
pub fn quote_literal(text: &str) -> String {
    format!("E'{}'", text.replace('\\', r"\\").replace('\'', "''"))
}

#[derive(Default)]
pub struct OwnerSettings(BTreeMap<String, String>);

impl OwnerSettings {
    /// `owner` is quoted for SQL.
    pub async fn fetch_settings(config: &ClusterConfig, database: &str, owner: &str) -> Result<Self> {
        let output = run_query(config, database, &SETTINGS_QUERY.replace("$OWNER", &quote_literal(owner))).await?;
        Ok(Self(serde_json::from_str::<Vec<(String, String)>>(&output)?.into_iter().collect()))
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
