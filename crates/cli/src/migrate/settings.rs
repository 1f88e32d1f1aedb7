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

/// A setting of the database precedes that of the session, which the connecting role may have overridden.
const SETTINGS_QUERY: &str = "
WITH own (name, value) AS (
    SELECT lower(split_part(setting, '=', 1)), substr(setting, strpos(setting, '=') + 1)
    FROM pg_db_role_setting JOIN pg_database ON oid = setdatabase, unnest(setconfig) AS setting
    WHERE datname = current_database() AND setrole = 0
), names (name) AS (
    SELECT unnest('{timezone,timezone_abbreviations,default_text_search_config,datestyle,intervalstyle,extra_float_digits,
        bytea_output,xmlbinary,lc_monetary,lc_numeric,lc_time}'::text[])
    UNION SELECT name FROM own WHERE name LIKE '%.%' AND name NOT LIKE 'waterline.%'
)
SELECT json_build_object(
    'values', (SELECT json_object_agg(name, coalesce(value, current_setting(name))) FROM names LEFT JOIN own USING (name)),
    'own_names', ARRAY(SELECT name FROM own),
    'search_path', coalesce((SELECT value FROM own WHERE name = 'search_path'), '\"$user\", public'),
    'money_scale', scale(0::money::numeric),
    'has_money', EXISTS (SELECT FROM pg_attribute WHERE atttypid IN ('money'::regtype, 'money[]'::regtype)
        UNION ALL SELECT FROM pg_type WHERE typbasetype IN ('money'::regtype, 'money[]'::regtype)
        UNION ALL SELECT FROM pg_range WHERE rngsubtype = 'money'::regtype))::text";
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
    search_path: String,
    /// A `money` value is an integer, and `lc_monetary` has its number of fractional digits.
    money_scale: u32,
    has_money: bool,
}

impl SettingsDescription {
    pub async fn fetch_from_source(source: &Source) -> Result<Self> {
        Ok(serde_json::from_str(&source.run_with_default_settings(SETTINGS_QUERY).await?)?)
    }

    /// `connection` must have the default settings.
    pub async fn fetch_from_target(connection: &Connection) -> Result<Self> {
        Ok(serde_json::from_str(connection.query_rows(SETTINGS_QUERY, &[]).await?[0].get(0))?)
    }

    pub fn to_settings(&self) -> SourceSettings {
        let needs_locale = self.has_money && self.money_scale != C_MONEY_SCALE;
        SourceSettings {
            values: self.values.clone(),
            search_path: self.search_path.clone(),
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

    /// Removes `rejected_names` from `plan`, and adds the settings that the target database lacks.
    pub fn adapt_plan(&self, plan: &mut Plan, target: &Self, rejected_names: &[String]) -> Vec<Finding> {
        let mut findings = Vec::new();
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
            } else if let Some(target_value) = target_value {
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
