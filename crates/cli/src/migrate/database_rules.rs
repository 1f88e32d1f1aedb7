//! Copies what belongs to the database itself, and so is in no dump of its schema: the owner, the privileges, the settings of
//! ALTER DATABASE and ALTER ROLE IN DATABASE, the connection limit and the comment.
//!
//! The target has the privileges before its first row. The cutover copies everything, as the source has it then.

use std::collections::HashSet;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use waterline_migration::is_permanent;
use waterline_migration::settings::{quote_identifier, quote_literal};
use waterline_migration::source::Source;
use waterline_migration::target::Connection;

use super::report::Finding;
use super::state::Migration;

const RULES_QUERY: &str = include_str!("database_rules.sql");
const RESTORE_ROLE: &str = "SELECT pg_catalog.set_config('role', pg_catalog.pg_get_userbyid(10), true);";
const READ_ONLY_NAME: &str = "default_transaction_read_only";

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Grant {
    grantor: String,
    /// `None` is PUBLIC.
    grantee: Option<String>,
    privilege: String,
    is_grantable: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Setting {
    /// `None` for a setting of the database.
    role: Option<String>,
    name: String,
    elements: Vec<String>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct DatabaseRules {
    owner: String,
    connection_limit: i32,
    comment: Option<String>,
    /// The role that has read these rules.
    reader: String,
    has_default_privileges: bool,
    /// In an order in which they can be granted.
    grants: Vec<Grant>,
    settings: Vec<Setting>,
}

fn format_grantee(grantee: Option<&str>) -> String {
    grantee.map_or_else(|| "PUBLIC".to_owned(), quote_identifier)
}

/// A missing file would otherwise have the SQLSTATE of an error that the migration retries.
fn format_load_statement(path: &str) -> String {
    let handler = "WHEN undefined_file THEN RAISE invalid_parameter_value USING MESSAGE = SQLERRM";
    format!("DO {};", quote_literal(&format!("BEGIN LOAD {}; EXCEPTION {handler}; END", quote_literal(path))))
}

impl Setting {
    fn has_key_of(&self, other: &Self) -> bool {
        self.role == other.role && self.name.eq_ignore_ascii_case(&other.name)
    }

    fn is_database_value(&self, (name, value): &(String, String)) -> bool {
        self.role.is_none() && self.name.eq_ignore_ascii_case(name) && self.elements == [value.as_str()]
    }

    fn is_read_only_database(&self) -> bool {
        self.role.is_none() && self.name == READ_ONLY_NAME
    }

    fn format_description(&self) -> String {
        let holder = self.role.as_ref().map_or("the database".to_owned(), |role| format!("the role {role:?}"));
        format!("the setting {} of {holder}", self.name)
    }

    /// Returns a script that fails unless a login can load the libraries that this setting names. ALTER does not check them.
    fn format_library_check(&self) -> String {
        match self.name.as_str() {
            "session_preload_libraries" => self.elements.iter().map(|path| format_load_statement(path)).collect(),
            // Any role can set it, so LOAD must apply the restriction to `plugins` that a superuser is exempt from.
            "local_preload_libraries" => {
                let statements = String::from_iter(self.elements.iter().map(|path| {
                    let directory = if path.contains('/') { "" } else { "$libdir/plugins/" };
                    format_load_statement(&format!("{directory}{path}"))
                }));
                format!("SET LOCAL ROLE pg_database_owner; {statements}{RESTORE_ROLE}")
            }
            _ => String::new(),
        }
    }

    fn format_script(&self, database: &str) -> String {
        let role = self.role.as_ref().map(|role| format!("ROLE {} IN ", quote_identifier(role))).unwrap_or_default();
        let name = Vec::from_iter(self.name.split('.').map(quote_identifier)).join(".");
        let value = Vec::from_iter(self.elements.iter().map(|element| quote_literal(element))).join(", ");
        format!("{}ALTER {role}DATABASE {database} SET {name} = {value};", self.format_library_check())
    }
}

impl DatabaseRules {
    pub async fn fetch_from_source(source: &Source) -> Result<Self> {
        source.query_rows(RULES_QUERY).await?.pop().context("the source has no current database")
    }

    pub async fn fetch_from_target(connection: &Connection) -> Result<Self> {
        let rows =
            connection.query_rows(&format!("SELECT to_json(rules)::text FROM ({RULES_QUERY}) AS rules"), &[]).await?;
        Ok(serde_json::from_str(rows[0].get(0))?)
    }

    /// Omits the migration's own role if the target lacks it, since it needs a privilege only in the source.
    async fn omit_missing_reader(&self, connection: &Connection) -> Result<Self> {
        let mut rules = self.clone();
        if connection.query_rows("SELECT FROM pg_roles WHERE rolname = $1", &[&self.reader]).await?.is_empty() {
            rules.grants.retain(|grant| grant.grantee.as_ref() != Some(&self.reader));
            rules.settings.retain(|setting| setting.role.as_ref() != Some(&self.reader));
        }
        Ok(rules)
    }

    /// Removes the settings that the target database keeps: its own, and those of the database in `rejected_names`.
    fn omit_kept_settings(&mut self, target: Option<&Self>, rejected_names: &[String]) {
        self.settings.retain(|setting| {
            let is_rejected = setting.role.is_none() && rejected_names.contains(&setting.name.to_lowercase());
            !is_rejected && !target.iter().flat_map(|target| &target.settings).any(|own| own.has_key_of(setting))
        });
    }

    /// Returns a script that replaces the owner and the privileges of `target`. It must run in a transaction.
    fn format_privilege_script(&self, target: &Self, database: &str) -> String {
        let owner = quote_identifier(&self.owner);
        let mut script = String::new();
        if self.owner != target.owner {
            script += &format!("ALTER DATABASE {database} OWNER TO {owner};");
        }
        let is_equal = HashSet::<_>::from_iter(&self.grants) == HashSet::from_iter(&target.grants);
        if self.has_default_privileges || is_equal && self.owner == target.owner {
            return script;
        }
        let grantees = target.grants.iter().map(|grant| format_grantee(grant.grantee.as_deref())).chain([owner]);
        script += &format!("REVOKE ALL ON DATABASE {database} FROM {} CASCADE;", Vec::from_iter(grantees).join(", "));
        for Grant { grantor, grantee, privilege, is_grantable } in &self.grants {
            let (grantor, grantee) = (quote_identifier(grantor), format_grantee(grantee.as_deref()));
            let option = if *is_grantable { " WITH GRANT OPTION" } else { "" };
            script +=
                &format!("SET LOCAL ROLE {grantor}; GRANT {privilege} ON DATABASE {database} TO {grantee}{option};");
        }
        script + RESTORE_ROLE
    }

    /// Returns a warning for each setting in which `target` keeps another value.
    pub fn compare_settings(&self, target: &Self) -> impl Iterator<Item = Finding> {
        let is_replaced = |setting: &&Setting| {
            target.settings.iter().any(|own| own.has_key_of(setting) && own.elements != setting.elements)
        };
        self.settings.iter().filter(is_replaced).map(|setting| Finding {
            is_refusal: false,
            message: format!("{} has another value in the target, which keeps it", setting.format_description()),
        })
    }

    /// Returns a refusal for each rule that fails in the scratch database `name` of `connection`, which stays unchanged.
    /// `target` describes the target database, if it exists.
    pub async fn try_rules(
        &self,
        connection: &Connection,
        name: &str,
        target: Option<&Self>,
        rejected_names: &[String],
    ) -> Result<Vec<Finding>> {
        let (mut rules, database) = (self.omit_missing_reader(connection).await?, quote_identifier(name));
        rules.omit_kept_settings(target, rejected_names);
        let privilege_script = rules.format_privilege_script(&Self::fetch_from_target(connection).await?, &database);
        let settings = rules.settings.iter().map(|each| (each.format_description(), each.format_script(&database)));
        let mut findings = Vec::new();
        for (description, script) in settings.chain([("the privileges of the database".to_owned(), privilege_script)]) {
            let result = connection.execute_script(&format!("BEGIN; {script}")).await;
            connection.execute_script("ROLLBACK").await?;
            match result {
                Err(error) if is_permanent(&error) => {
                    let cause = error.root_cause().to_string().replace('\n', " ");
                    let message = format!("{description}: {}", cause.trim_start_matches("ERROR: "));
                    findings.push(Finding { is_refusal: true, message });
                }
                result => result?,
            }
        }
        Ok(findings)
    }
}

/// Returns a script that gives the target database of `connection` the source's owner and privileges.
pub async fn prepare_privilege_script(migration: &Migration, connection: &Connection) -> Result<String> {
    let rules = DatabaseRules::fetch_from_source(&migration.source).await?.omit_missing_reader(connection).await?;
    let target = DatabaseRules::fetch_from_target(connection).await?;
    Ok(rules.format_privilege_script(&target, &quote_identifier(&migration.plan.database)))
}

/// Gives the target database all of `source_rules`, in the open transaction of `connection`.
pub async fn copy_rules(migration: &Migration, source_rules: &DatabaseRules, connection: &Connection) -> Result<()> {
    let (plan, mut rules) = (&migration.plan, source_rules.omit_missing_reader(connection).await?);
    let mut target = DatabaseRules::fetch_from_target(connection).await?;
    let database = quote_identifier(&plan.database);
    // The values that `start` has copied are not the target's own.
    target.settings.retain(|setting| !plan.database_settings.iter().any(|copy| setting.is_database_value(copy)));
    // An operator changes these two to stop the source's writers for the cutover.
    if let Some(initial_rules) = &plan.database_rules {
        rules.connection_limit = initial_rules.connection_limit;
        rules.settings.retain(|setting| !setting.is_read_only_database());
        rules.settings.extend(initial_rules.settings.iter().filter(|setting| setting.is_read_only_database()).cloned());
    }
    rules.omit_kept_settings(Some(&target), &plan.rejected_setting_names);
    let mut script = rules.format_privilege_script(&target, &database);
    script.extend(rules.settings.iter().map(|setting| setting.format_script(&database)));
    if target.connection_limit == -1 && rules.connection_limit != -1 {
        script += &format!("ALTER DATABASE {database} CONNECTION LIMIT {};", rules.connection_limit);
    }
    if let (None, Some(comment)) = (&target.comment, &rules.comment) {
        script += &format!("COMMENT ON DATABASE {database} IS {};", quote_literal(comment));
    }
    connection.execute_script(&script).await.context("cannot copy the privileges and settings of the database")
}
