//! Finds everything that prevents a migration, without changing the source.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use serde::Deserialize;
use waterline_migration::dump::{join_scripts, split_dump};
use waterline_migration::table::Table;
use waterline_migration::target::{Connection, INVALID_CATALOG_NAME};
use waterline_migration::{get_sqlstate, is_permanent};

use super::database_rules::DatabaseRules;
use super::locale::SourceDatabase;
use super::preparation::SUSPEND_OBJECTS;
use super::schema::compare_column_orders;
use super::settings::{SettingsDescription, find_rejected_settings};
use super::state::Migration;
use super::trial_rows::try_first_rows;

pub const RELATIONS_CLAUSE: &str = include_str!("report_relations.sql");
const RELATION_QUERY: &str = "
SELECT oid::regclass::text FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'm', 'S') AND relpersistence <> 't'
    AND relnamespace::regnamespace::text <> 'waterline' LIMIT 1";
/// After an error, each of the transaction's objects is restored separately.
const OBJECTS_PER_TRANSACTION: usize = 200;
pub const OBJECT_NOT_IN_PREREQUISITE_STATE: &str = "55000";
const MAINTENANCE_DATABASE: &str = "template1";

#[derive(Deserialize)]
pub struct Finding {
    pub is_refusal: bool,
    pub message: String,
}

/// Nothing else uses the scratch database, so an object's wrong state follows from an earlier refusal.
fn is_refusal(error: &anyhow::Error) -> bool {
    is_permanent(error) || get_sqlstate(error) == Some(OBJECT_NOT_IN_PREREQUISITE_STATE)
}

pub async fn open_maintenance_connection(migration: &Migration) -> Result<Connection> {
    migration.target.with_name(MAINTENANCE_DATABASE).open_connection().await
}

/// Restores the schema into a scratch database. An error that several objects have is reported for the first.
/// Also returns the names of the source's settings that the target rejects.
async fn try_schema(
    migration: &Migration,
    can_read_rows: bool,
    target_rules: Option<&DatabaseRules>,
) -> Result<(Vec<Finding>, Vec<String>)> {
    let dump_entries = split_dump(&migration.plan.schema_dump)?;
    let path_hash = xxhash_rust::xxh3::xxh3_64(migration.directory.path.as_os_str().as_encoded_bytes());
    let (maintenance, name) = (open_maintenance_connection(migration).await?, format!("waterline_trial_{path_hash:x}"));
    let drop_statement = format!("DROP DATABASE IF EXISTS {name} (FORCE)");
    let (mut refusals, mut causes) = (Vec::new(), HashSet::new());
    let mut record_result = |object: &str, result: Result<()>| match result {
        Err(error) if is_refusal(&error) => {
            let cause = error.root_cause().to_string().replace('\n', " ");
            if get_sqlstate(&error) == Some("0A000") || causes.insert(cause.clone()) {
                refusals.push(format!("{object}: {}", cause.trim_start_matches("ERROR: ")));
            }
            Ok(false)
        }
        result => result.map(|()| true),
    };
    maintenance.execute_script(&drop_statement).await?;
    let creation =
        maintenance.execute_script(&format!("CREATE DATABASE {name} {}", migration.plan.database_options)).await;
    if !record_result("the database", creation)? {
        maintenance.execute_script(&format!("CREATE DATABASE {name} TEMPLATE template0")).await?;
    }
    let connection = migration.target.with_name(&name).open_connection().await?;
    let mut settings = migration.plan.settings.clone();
    for name in find_rejected_settings(&settings, &connection).await? {
        settings.values.remove(&name);
    }
    let (settings_script, mut is_restored) = (settings.format_custom_script(), true);
    for entries in dump_entries.chunks(OBJECTS_PER_TRANSACTION) {
        match connection.execute_script(&join_scripts(entries, &settings_script)).await {
            Err(error) if is_refusal(&error) => {
                for entry in entries {
                    let result = connection.execute_script(&entry.format_script(&settings_script)).await;
                    is_restored &= record_result(&entry.description, result)?;
                }
            }
            result => result?,
        }
    }
    if is_restored {
        let script = format!("CREATE SCHEMA waterline_migration; {SUSPEND_OBJECTS}");
        record_result(
            "the suspension of NOT VALID constraints and triggers",
            connection.execute_script(&script).await,
        )?;
    }
    let mut findings = compare_column_orders(migration, &connection).await?;
    findings.extend(refusals.into_iter().map(|message| Finding { is_refusal: true, message }));
    if can_read_rows && findings.iter().all(|finding| !finding.is_refusal) {
        findings.extend(try_first_rows(migration, &settings, &connection).await?);
    }
    let rejected_names = find_rejected_settings(&migration.plan.settings, &connection).await?;
    if let Some(rules) = &migration.plan.database_rules {
        findings.extend(rules.try_rules(&connection, &name, target_rules, &rejected_names).await?);
    }
    drop(connection);
    maintenance.execute_script(&drop_statement).await?;
    Ok((findings, rejected_names))
}

/// Also returns the settings that the sessions of the target database have, or will have once it is created, and its rules if it exists.
async fn check_target_database(
    migration: &Migration,
    source: &SourceDatabase,
) -> Result<(Vec<Finding>, SettingsDescription, Option<DatabaseRules>)> {
    let (name, target) = (&migration.plan.database, migration.target.with_default_settings());
    let connection = match target.open_connection().await {
        Err(error) if get_sqlstate(&error) == Some(INVALID_CATALOG_NAME) => {
            let connection = target.with_name(MAINTENANCE_DATABASE).open_connection().await?;
            let findings = Vec::from_iter(source.check_creation(name));
            return Ok((findings, SettingsDescription::fetch_from_target(&connection).await?, None));
        }
        result => result?,
    };
    let mut findings = source.compare_locale(migration, &connection).await?;
    if let Some(row) = connection.query_rows(RELATION_QUERY, &[]).await?.first() {
        let message = format!(
            "the target database {name:?} is not empty: it has {}; drop it, or use --database",
            row.get::<_, &str>(0)
        );
        findings.push(Finding { is_refusal: true, message });
    }
    let rules = DatabaseRules::fetch_from_target(&migration.target.open_connection().await?).await?;
    findings
        .extend(migration.plan.database_rules.iter().flat_map(|source_rules| source_rules.compare_settings(&rules)));
    Ok((findings, SettingsDescription::fetch_from_target(&connection).await?, Some(rules)))
}

fn list_table_warnings(table: &Table) -> impl Iterator<Item = Finding> {
    let effects = [
        (
            table.has_unpublished_columns(),
            "stored generated columns, which a source before PostgreSQL 18 cannot publish, so the target computes them for changed rows, \
             and the cutover scans the whole table to copy the values that differ",
        ),
        (
            !table.xml_columns.is_empty(),
            "xml values, whose declarations the source does not publish, so the cutover scans the whole table to copy the values that differ",
        ),
        (
            table.has_triggering_read(),
            "stored generated columns or xml values, so its read fires an event trigger that the role cannot disable, and fails if that trigger raises an error \
             or writes the table",
        ),
        (
            table.has_outdated_lexemes,
            "a tsvector column that keeps the source's values, and PostgreSQL 18 stems some words differently; \
             compute it again after the cutover, or searches miss those words",
        ),
    ];
    effects
        .into_iter()
        .filter(|&(is_applicable, _)| is_applicable)
        .map(|(_, effect)| Finding { is_refusal: false, message: format!("{} has {effect}", table.name) })
}

/// Fails if anything is refused. Otherwise it adapts the plan's settings to the target.
pub async fn print_report(
    migration: &mut Migration,
    database: &SourceDatabase,
    source_settings: &SettingsDescription,
) -> Result<()> {
    let mut findings: Vec<Finding> =
        migration.source.query_rows(&format!("{RELATIONS_CLAUSE}{}", include_str!("report.sql"))).await?;
    let can_read_rows = findings.iter().all(|finding| !finding.is_refusal);
    let (target_findings, target_settings, target_rules) =
        migration.retry_operation(async || check_target_database(migration, database).await).await?;
    let (schema_findings, rejected_names) =
        migration.retry_operation(async || try_schema(migration, can_read_rows, target_rules.as_ref()).await).await?;
    findings.extend(schema_findings);
    findings.extend(migration.plan.tables.iter().flat_map(list_table_warnings));
    let login = migration.source.create_psql_command("&replication=database").output().await?;
    if !login.status.success() {
        let cause = String::from_utf8_lossy(&login.stderr).trim().replace('\n', " ");
        findings.push(Finding { is_refusal: true, message: format!("no replication connection: {cause}") });
    }
    findings.extend(target_findings);
    findings.extend(source_settings.adapt_plan(&mut migration.plan, &target_settings, &rejected_names));
    migration.plan.rejected_setting_names = rejected_names;
    findings.sort_by_key(|finding| finding.is_refusal);
    for Finding { is_refusal, message } in &findings {
        eprintln!("{}: {message}", if *is_refusal { "refused" } else { "warning" });
    }
    let refusal_count = findings.iter().filter(|finding| finding.is_refusal).count();
    ensure!(
        refusal_count == 0,
        "the migration was not started, and the source is unchanged; refusals: {refusal_count}"
    );
    Ok(())
}
