//! Creates the source's publication and slot, and the target's database and schema. Each step can be repeated.

use anyhow::{Result, ensure};
use waterline_migration::apply::format_progress_schema;
use waterline_migration::dump::{join_scripts, split_dump};
use waterline_migration::settings::{quote_identifier, quote_literal};
use waterline_migration::target::INVALID_CATALOG_NAME;
use waterline_migration::{PermanentError, get_sqlstate};

use super::continuity::{SLOT_FILE, create_recorded_slot};
use super::database_rules::prepare_privilege_script;
use super::report::open_maintenance_connection;
use super::state::Migration;

pub const SUSPEND_OBJECTS: &str = include_str!("suspend_objects.sql");
pub const REMOVE_PROGRESS_SCHEMA: &str = "
DO $$ DECLARE statement text; BEGIN
    IF to_regnamespace('waterline_migration') IS NULL THEN RETURN; END IF;
    FOR statement IN SELECT restore_statement FROM waterline_migration.suspended_objects ORDER BY depth DESC LOOP
        EXECUTE statement;
    END LOOP;
    DROP SCHEMA waterline_migration CASCADE;
END $$";

/// The publication lists the checked tables. With FOR ALL TABLES, UPDATEs of a later table without a key would fail.
async fn create_slot(migration: &Migration) -> Result<()> {
    migration.check_source_unchanged().await?;
    let name = &migration.plan.slot_name;
    let tables = Vec::from_iter(migration.plan.tables.iter().map(|table| format!("ONLY {}", table.name))).join(", ");
    let table_clause = if tables.is_empty() { tables } else { format!("FOR TABLE {tables}") };
    let script = format!(
        "SELECT CASE WHEN :SERVER_VERSION_NUM >= 180000 THEN 'WITH (publish_generated_columns = stored)' ELSE '' END AS options \\gset
        SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '{name}';
        DROP PUBLICATION IF EXISTS {name};
        CREATE PUBLICATION {name} {table_clause} :options"
    );
    migration.source.run_script(&script).await?;
    create_recorded_slot(migration).await
}

pub async fn prepare_databases(migration: &Migration) -> Result<()> {
    let Migration { plan, target, directory, .. } = migration;
    if !directory.has_file(SLOT_FILE) {
        create_slot(migration).await?;
    }
    let database = quote_identifier(&plan.database);
    let connection = match target.open_connection().await {
        Err(error) if get_sqlstate(&error) == Some(INVALID_CATALOG_NAME) => {
            let statement = format!("CREATE DATABASE {database} {}", plan.database_options);
            open_maintenance_connection(migration).await?.execute_script(&statement).await?;
            target.open_connection().await?
        }
        result => result?,
    };
    let query = "SELECT obj_description(oid, 'pg_namespace') FROM pg_namespace WHERE nspname = 'waterline_migration'";
    if let Some(row) = connection.query_rows(query, &[]).await?.first() {
        let is_own_schema = row.get::<_, Option<&str>>(0) == Some(&plan.slot_name);
        ensure!(is_own_schema, PermanentError(format!("another migration fills the database {:?}", plan.database)));
        return Ok(());
    }
    let format_setting =
        |(name, value): &(String, String)| format!("ALTER DATABASE {database} SET {name} = {};", quote_literal(value));
    let script = format!(
        "{}{} COMMENT ON SCHEMA waterline_migration IS '{}';\n{}{}\n{SUSPEND_OBJECTS}",
        prepare_privilege_script(migration, &connection).await?,
        format_progress_schema(plan.job_count)?,
        plan.slot_name,
        join_scripts(&split_dump(&plan.schema_dump)?, &plan.settings.format_custom_script()),
        String::from_iter(plan.database_settings.iter().map(format_setting))
    );
    // With a separate COMMIT, the script of a killed worker is rolled back.
    connection.execute_script(&format!("BEGIN; {script}")).await?;
    connection.execute_script("COMMIT").await
}
