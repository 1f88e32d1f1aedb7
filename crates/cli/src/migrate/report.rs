//! Finds everything that prevents a migration, without changing the source.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use waterline_migration::target::Connection;
use waterline_migration::{get_sqlstate, is_permanent};

use super::state::Migration;

/// The names of the locale columns depend on the version.
const DATABASE_QUERY: &str = "
SELECT datname::text AS name, datdba::regrole::text AS owner, datcollate::text AS collation, CASE
    WHEN fields ->> 'datlocprovider' IN ('i', 'b') THEN format('LOCALE_PROVIDER %s %1$s_LOCALE %L',
        CASE fields ->> 'datlocprovider' WHEN 'i' THEN 'ICU' ELSE 'BUILTIN' END,
        coalesce(fields ->> 'datlocale', fields ->> 'daticulocale'))
        || coalesce(' ICU_RULES ' || quote_literal(fields ->> 'daticurules'), '')
    WHEN datcollate IN ('C', 'POSIX') AND datctype IN ('C', 'POSIX') THEN 'LOCALE_PROVIDER BUILTIN BUILTIN_LOCALE ''C'''
    WHEN datcollate ~ '^(C|POSIX)($|[.])' THEN 'LOCALE_PROVIDER BUILTIN BUILTIN_LOCALE ''C.UTF-8''' END AS locale_options
FROM pg_database, to_jsonb(pg_database) AS fields WHERE datname = current_database()";
const RELATION_QUERY: &str = "
SELECT oid::regclass::text FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'm', 'S') AND relpersistence <> 't'
    AND relnamespace::regnamespace::text <> 'waterline' LIMIT 1";
/// After an error, each of the transaction's objects is restored separately.
const OBJECTS_PER_TRANSACTION: usize = 200;
pub const INVALID_CATALOG_NAME: &str = "3D000";

#[derive(Deserialize)]
pub struct SourceDatabase {
    pub name: String,
    owner: String,
    collation: String,
    /// `None` for a collation of the operating system.
    locale_options: Option<String>,
}

impl SourceDatabase {
    pub async fn fetch_description(source: &waterline_migration::source::Source) -> Result<Self> {
        source.query_rows(DATABASE_QUERY).await?.pop().context("the source has no current database")
    }

    pub fn format_options(&self) -> String {
        format!("OWNER {} TEMPLATE template0 {}", self.owner, self.locale_options.as_deref().unwrap_or_default())
    }
}

#[derive(Deserialize)]
struct Finding {
    is_refusal: bool,
    message: String,
}

/// Returns the description and the SQL of each object, after those of the session's settings.
pub fn split_dump(dump: &str) -> impl Iterator<Item = (String, &str)> {
    let dump = dump.trim_end().trim_end_matches("--\n-- PostgreSQL database dump complete\n--");
    dump.split("\n--\n-- Name: ").map(|entry| {
        let (header, statements) = entry.split_once('\n').unwrap_or_default();
        let (name, fields) = header.split_once("; Type: ").unwrap_or(("settings", "session"));
        let (kind, fields) = fields.split_once("; Schema: ").unwrap_or((fields, "-"));
        match fields.split("; Owner: ").next() {
            None | Some("-") => (format!("{kind} {name}"), statements.trim_end()),
            Some(schema) => (format!("{kind} {schema}.{name}"), statements.trim_end()),
        }
    })
}

pub async fn open_maintenance_connection(migration: &Migration) -> Result<Connection> {
    migration.target.with_name("template1").open_connection().await
}

/// Restores the schema into a scratch database. An error that several objects have is reported for the first.
async fn find_refused_objects(migration: &Migration) -> Result<Vec<String>> {
    let path_hash = xxhash_rust::xxh3::xxh3_64(migration.directory.path.as_os_str().as_encoded_bytes());
    let (maintenance, name) = (open_maintenance_connection(migration).await?, format!("waterline_trial_{path_hash:x}"));
    let drop_statement = format!("DROP DATABASE IF EXISTS {name} (FORCE)");
    let (mut refusals, mut causes) = (Vec::new(), HashSet::new());
    let mut record_result = |object: &str, result: Result<()>| match result {
        Err(error) if is_permanent(&error) => {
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
    for objects in Vec::from_iter(split_dump(&migration.plan.schema_dump)).chunks(OBJECTS_PER_TRANSACTION) {
        let script = Vec::from_iter(objects.iter().map(|&(_, statements)| statements)).join("\n");
        match connection.execute_script(&script).await {
            Err(error) if is_permanent(&error) => {
                for (object, statements) in objects {
                    record_result(object, connection.execute_script(statements).await)?;
                }
            }
            result => result?,
        }
    }
    drop(connection);
    maintenance.execute_script(&drop_statement).await?;
    Ok(refusals)
}

async fn check_target_database(migration: &Migration, source: &SourceDatabase) -> Result<Option<Finding>> {
    let (name, collation) = (&migration.plan.database, &source.collation);
    let connection = match migration.target.open_connection().await {
        Err(error) if get_sqlstate(&error) == Some(INVALID_CATALOG_NAME) => {
            let message = format!(
                "the collation {collation} comes from the operating system; first create the target database {name:?}, \
                 with LOCALE_PROVIDER icu for a linguistic order"
            );
            return Ok(source.locale_options.is_none().then_some(Finding { is_refusal: true, message }));
        }
        result => result?,
    };
    if let Some(row) = connection.query_rows(RELATION_QUERY, &[]).await?.first() {
        let message = format!(
            "the target database {name:?} is not empty: it has {}; drop it, or use --database",
            row.get::<_, &str>(0)
        );
        return Ok(Some(Finding { is_refusal: true, message }));
    }
    let options: Option<String> = connection.query_rows(DATABASE_QUERY, &[]).await?[0].get("locale_options");
    let message =
        format!("the target database {name:?} has another locale than the source, so text may sort differently");
    Ok((options != source.locale_options).then_some(Finding { is_refusal: false, message }))
}

/// Fails if anything is refused.
pub async fn print_report(migration: &Migration, database: &SourceDatabase) -> Result<()> {
    let mut findings: Vec<Finding> = migration.source.query_rows(include_str!("report.sql")).await?;
    let mut refusals = migration.retry_operation(async || find_refused_objects(migration).await).await?;
    let login = migration.source.create_psql_command("&replication=database").output().await?;
    if !login.status.success() {
        refusals.push(format!(
            "no replication connection: {}",
            String::from_utf8_lossy(&login.stderr).trim().replace('\n', " ")
        ));
    }
    findings.extend(refusals.into_iter().map(|message| Finding { is_refusal: true, message }));
    findings.extend(migration.retry_operation(async || check_target_database(migration, database).await).await?);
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
