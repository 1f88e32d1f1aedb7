//! `waterline migrate verify`: stops the target at the LSN of a source snapshot, just long enough to take its own.

use anyhow::{Context, Result, ensure};
use waterline_migration::source::format_lsn;
use waterline_migration::table::Table;

use super::comparison::{Difference, SourceView, begin_transactions, compare_tables};
use super::copy::require_finished_copy;
use super::locale::SourceDatabase;
use super::schema::{compare_column_orders, create_alteration_error};
use super::settings::SettingsDescription;
use super::snapshot::Snapshot;
use super::state::Migration;
use super::worker::{ApplyGuard, require_running_worker};

/// The other indexes have copies of their table's values, which no setting affects.
const EXPRESSION_INDEXES_QUERY: &str = "
SELECT indexrelid, indexrelid::regclass::text FROM pg_index JOIN pg_class ON oid = indexrelid
WHERE relkind = 'i' AND (indexprs IS NOT NULL OR indpred IS NOT NULL)";

/// Returns the LSN of the comparison and the differences.
async fn find_differences<'a>(migration: &Migration, tables: &'a [Table]) -> Result<(u64, Vec<Difference<'a>>)> {
    let guard = ApplyGuard::pause_worker(migration).await?;
    let (snapshot, _exporter_input) = Snapshot::export_snapshot(migration, false).await?;
    migration.source.emit_marker().await?;
    guard.apply_until(snapshot.lsn).await?;
    let connections = begin_transactions(migration, "waterline_migration.lanes").await?;
    drop(guard);
    Ok((snapshot.lsn, compare_tables(migration, tables.iter(), &SourceView::Snapshot(&snapshot), &connections).await?))
}

/// Fails if the rewrite of one of `tables` has changed values.
pub async fn verify_rewritten_tables(migration: &Migration, tables: &[Table]) -> Result<()> {
    match find_differences(migration, tables).await?.1.first() {
        Some(difference) => Err(create_alteration_error(difference.table)),
        None => migration.save_verified_versions(tables),
    }
}

/// Finds what makes equal rows give other answers: the order of fields, the locale, and index entries.
async fn find_semantic_differences(migration: &Migration) -> Result<Vec<String>> {
    let (source, connection) = (&migration.source, migration.target.with_default_settings().open_connection().await?);
    let mut findings = compare_column_orders(migration, &connection).await?;
    findings.extend(SourceDatabase::fetch_description(source).await?.compare_locale(migration, &connection).await?);
    let target_settings = SettingsDescription::fetch_from_target(&connection).await?;
    findings.extend(SettingsDescription::fetch_from_source(source).await?.compare_money_scale(&target_settings));
    let mut messages = Vec::from_iter(findings.into_iter().filter(|each| each.is_refusal).map(|each| each.message));
    let connection = migration.target.open_connection().await?;
    for row in connection.query_rows(EXPRESSION_INDEXES_QUERY, &[]).await? {
        let (oid, name): (u32, &str) = (row.get(0), row.get(1));
        connection.execute_script(&format!("BEGIN; {}", migration.plan.settings.format_script())).await?;
        let rows = connection.query_rows("SELECT waterline.verify_index($1::oid) IS FALSE", &[&oid]).await;
        if rows.with_context(|| format!("cannot verify {name}"))?[0].get(0) {
            messages
                .push(format!("{name}: the index has other entries than its rows give under the source's settings"));
        }
        connection.execute_script("COMMIT").await?;
    }
    Ok(messages)
}

pub async fn compare_checksums(migration: &Migration) -> Result<()> {
    require_running_worker(migration)?;
    require_finished_copy(migration).await?;
    let (tables, rewritten_tables) = (&migration.plan.tables, migration.check_source_unchanged().await?);
    let (lsn, differences) = migration.retry_operation(async || find_differences(migration, tables).await).await?;
    let mut messages = Vec::from_iter(differences.into_iter().map(|difference| difference.message));
    messages.extend(migration.retry_operation(async || find_semantic_differences(migration).await).await?);
    ensure!(messages.is_empty(), "tables differ at the source's LSN {}:\n{}", format_lsn(lsn), messages.join("\n"));
    migration.save_verified_versions(&rewritten_tables)?;
    println!("equal_tables {}\nsource_lsn {}", tables.len(), format_lsn(lsn));
    Ok(())
}
