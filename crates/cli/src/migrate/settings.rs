//! Reads the settings that expressions and stored values depend on, and decides which of them the target database gets.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Deserialize;
use waterline_migration::is_permanent;
use waterline_migration::settings::SourceSettings;
use waterline_migration::source::Source;
use waterline_migration::target::Connection;

use super::report::Finding;
use super::state::Plan;

/// A session shows the server's value only if neither its role nor its client overrides it. Otherwise the value is that of
/// ALTER ROLE ALL, of the configuration files (`$FILE_SETTINGS`) or the built-in default.
const SETTINGS_QUERY: &str = "
WITH stored (is_own, name, value) AS (
    SELECT setdatabase <> 0, lower(split_part(setting, '=', 1)), substr(setting, strpos(setting, '=') + 1)
    FROM pg_db_role_setting, unnest(setconfig) AS setting
    WHERE setrole = 0 AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
), role_paths (role_oid, value) AS (
    SELECT DISTINCT ON (setrole) setrole, substr(setting, strpos(setting, '=') + 1) FROM pg_db_role_setting, unnest(setconfig) AS setting
    WHERE setrole <> 0 AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
        AND lower(split_part(setting, '=', 1)) = 'search_path'
    ORDER BY setrole, setdatabase DESC
), own AS (
    SELECT name, value FROM stored WHERE is_own
), names (name) AS (
    SELECT unnest('{timezone,timezone_abbreviations,default_text_search_config,datestyle,intervalstyle,extra_float_digits,
        bytea_output,xmlbinary,lc_monetary,lc_numeric,lc_time}'::text[])
    UNION SELECT name FROM own WHERE name LIKE '%.%' AND name NOT LIKE 'waterline.%'
), overridden (name, server_value) AS (
    SELECT lower(name), coalesce((SELECT file.setting FROM $FILE_SETTINGS AS file WHERE lower(file.name) = lower(pg_settings.name)
        AND error IS NULL ORDER BY seqno DESC LIMIT 1), boot_val, CASE name WHEN 'timezone_abbreviations' THEN 'Default' END)
    FROM pg_settings WHERE source IN ('user', 'database user', 'client')
), resolved AS MATERIALIZED (
    SELECT name, coalesce(own.value, global.value, server_value, current_setting(name)) AS value,
        server_value IS NOT NULL AS is_overridden, coalesce(own.value, global.value) IS NOT NULL AS is_stored
    FROM names LEFT JOIN own USING (name) LEFT JOIN overridden USING (name)
    LEFT JOIN (SELECT name, value FROM stored WHERE NOT is_own) AS global USING (name)
)
SELECT json_build_object(
    'values', (SELECT json_object_agg(name, value) FROM resolved),
    'inferred_names', ARRAY(SELECT name FROM resolved WHERE is_overridden AND NOT is_stored),
    'own_names', ARRAY(SELECT name FROM own),
    'stored_names', ARRAY(SELECT name FROM stored),
    'search_path', (SELECT coalesce((SELECT value FROM stored WHERE name = 'search_path' ORDER BY is_own DESC LIMIT 1),
        CASE WHEN source = 'session' AND NOT EXISTS (SELECT FROM role_paths WHERE pg_get_userbyid(role_oid) = session_user) THEN reset_val END,
        (SELECT file.setting FROM $FILE_SETTINGS AS file WHERE lower(file.name) = 'search_path' AND error IS NULL ORDER BY seqno DESC LIMIT 1),
        boot_val) FROM pg_settings WHERE name = 'search_path'),
    'role_search_paths', (SELECT coalesce(json_object_agg(pg_get_userbyid(role_oid), value), '{}') FROM role_paths),
    'money_scale', (SELECT CASE WHEN NOT is_overridden THEN scale(0::money::numeric)
        WHEN set_config(name, value, true) IS NOT NULL THEN scale(0::money::numeric) END FROM resolved WHERE name = 'lc_monetary'),
    'has_money', EXISTS (SELECT FROM pg_attribute WHERE atttypid IN ('money'::regtype, 'money[]'::regtype)
        UNION ALL SELECT FROM pg_type WHERE typbasetype IN ('money'::regtype, 'money[]'::regtype)
        UNION ALL SELECT FROM pg_range WHERE rngsubtype = 'money'::regtype))::text";
const FILE_PRIVILEGE_QUERY: &str = "SELECT has_table_privilege('pg_file_settings', 'SELECT') AND has_function_privilege('pg_show_all_file_settings()', 'EXECUTE')";
const EMPTY_FILE_SETTINGS: &str = "(SELECT '' AS name, '' AS setting, '' AS error, 0 AS seqno WHERE false)";
/// Index keys and generated columns may depend on these, so the application's sessions must keep them.
const COPIED_NAMES: [&str; 3] = ["timezone", "timezone_abbreviations", "default_text_search_config"];
const MONETARY_NAME: &str = "lc_monetary";
const C_MONEY_SCALE: u32 = 2;

/// The settings of a database's new sessions.
#[derive(Deserialize)]
pub struct SettingsDescription {
    values: BTreeMap<String, String>,
    /// Those of ALTER DATABASE.
    own_names: Vec<String>,
    /// Those of ALTER DATABASE and ALTER ROLE ALL, which the cutover copies.
    stored_names: Vec<String>,
    /// Those whose server value the session's own value hides.
    inferred_names: Vec<String>,
    #[serde(skip)]
    can_read_files: bool,
    search_path: String,
    role_search_paths: BTreeMap<String, String>,
    /// A `money` value is an integer, and `lc_monetary` has its number of fractional digits.
    money_scale: u32,
    has_money: bool,
}

impl SettingsDescription {
    pub async fn fetch_from_source(source: &Source) -> Result<Self> {
        let can_read_files = source.run_script(FILE_PRIVILEGE_QUERY).await? == "t";
        let file_settings = if can_read_files { "pg_file_settings" } else { EMPTY_FILE_SETTINGS };
        let output = source.run_with_default_settings(&SETTINGS_QUERY.replace("$FILE_SETTINGS", file_settings)).await?;
        Ok(Self { can_read_files, ..serde_json::from_str(&output)? })
    }

    /// `connection` must have the default settings.
    pub async fn fetch_from_target(connection: &Connection) -> Result<Self> {
        let query = SETTINGS_QUERY.replace("$FILE_SETTINGS", "pg_file_settings");
        Ok(serde_json::from_str(connection.query_rows(&query, &[]).await?[0].get(0))?)
    }

    pub fn to_settings(&self) -> SourceSettings {
        let needs_locale = self.has_money && self.money_scale != C_MONEY_SCALE;
        SourceSettings {
            values: self.values.clone(),
            search_path: self.search_path.clone(),
            role_search_paths: self.role_search_paths.clone(),
            monetary_locale: needs_locale.then(|| self.values[MONETARY_NAME].clone()),
        }
    }

    /// Returns a refusal if the sessions of `target` would read the source's `money` values as other amounts.
    pub fn compare_money_scale(&self, target: &Self) -> Option<Finding> {
        let message = format!(
            "money has {} fractional digits in the source (lc_monetary = {:?}) and {} in the target ({:?}); \
             the target needs the source's locale, on the machine of every compute node",
            self.money_scale, self.values[MONETARY_NAME], target.money_scale, target.values[MONETARY_NAME]
        );
        (self.has_money && self.money_scale != target.money_scale).then_some(Finding { is_refusal: true, message })
    }

    /// A value that the target database would keep is refused if it is only a guess.
    fn report_inferred_value(&self, name: &str) -> Finding {
        let is_persistent = COPIED_NAMES.contains(&name) || name == MONETARY_NAME && self.has_money;
        let origin = if self.can_read_files { "the configuration files or the default" } else { "the default" };
        let message = format!(
            "the role or the options of --source override {name}, so the server's value is assumed to be {:?}, from {origin}; \
             to use the actual value, remove the override or set it with ALTER DATABASE",
            self.values[name]
        );
        Finding { is_refusal: is_persistent && !self.can_read_files, message }
    }

    /// Removes `rejected_names` from `plan`, and adds the settings that the target database lacks.
    pub fn adapt_plan(&self, plan: &mut Plan, target: &Self, rejected_names: &[String]) -> Vec<Finding> {
        let mut findings = Vec::from_iter(self.inferred_names.iter().map(|name| self.report_inferred_value(name)));
        if self.search_path != target.search_path && !self.stored_names.iter().any(|name| name == "search_path") {
            let message = format!(
                "search_path is {:?} in the source but {:?} in the target, and is not copied",
                self.search_path, target.search_path
            );
            findings.push(Finding { is_refusal: false, message });
        }
        for (name, value) in &self.values {
            let (is_rejected, target_value) = (rejected_names.contains(name), target.values.get(name));
            let can_copy = !is_rejected && !target.own_names.contains(name);
            let money_refusal = self.compare_money_scale(target).filter(|_| name == MONETARY_NAME);
            if is_rejected {
                plan.settings.values.remove(name);
            }
            if target_value == Some(value) {
                continue;
            }
            if can_copy && (COPIED_NAMES.contains(&name.as_str()) || money_refusal.is_some()) {
                plan.database_settings.push((name.clone(), value.clone()));
            } else if let Some(target_value) = target_value.filter(|_| !(can_copy && self.stored_names.contains(name)))
            {
                let remedy = if is_rejected { "which rejects the source's value" } else { "and is not copied" };
                let message = format!("{name} is {value:?} in the source but {target_value:?} in the target, {remedy}");
                findings
                    .push(money_refusal.unwrap_or(Finding { is_refusal: is_rejected && name == "timezone", message }));
            }
        }
        findings
    }
}

/// Returns the names of the settings whose values the target lacks, such as a locale that is not installed.
pub async fn find_rejected_settings(settings: &SourceSettings, connection: &Connection) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for (name, value) in &settings.values {
        match connection.query_rows("SELECT set_config($1, $2, true)", &[name, value]).await {
            Err(error) if is_permanent(&error) => names.push(name.clone()),
            result => drop(result?),
        }
    }
    Ok(names)
}
