//! `waterline migrate status`. It prints what it can learn while the source or the target is unreachable.

use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use waterline_migration::apply::fetch_applied_cursor;
use waterline_migration::source::format_lsn;

use super::state::{CUTOVER_FILE, Migration};
use super::worker::{Phase, read_worker_state};

const POSTGRES_EPOCH_SECONDS: f64 = 946_684_800.0;

type Fields = Vec<(&'static str, Value)>;

async fn describe_slot(migration: &Migration) -> Result<Fields> {
    let query = format!(
        "SELECT pg_current_wal_lsn() - confirmed_flush_lsn AS unreceived_wal_bytes,
            pg_current_wal_lsn() - restart_lsn AS retained_wal_bytes
        FROM pg_replication_slots WHERE slot_name = '{}'",
        migration.plan.slot_name
    );
    let row: Value = migration.source.query_rows(&query).await?.pop().context("the slot does not exist")?;
    Ok(["unreceived_wal_bytes", "retained_wal_bytes"].map(|name| (name, row[name].clone())).into())
}

async fn describe_target(migration: &Migration) -> Result<Fields> {
    let cursor = fetch_applied_cursor(&migration.target.open_connection().await?).await?;
    let backlog_bytes = migration.spool.count_bytes_after(&cursor)?;
    let age_seconds = UNIX_EPOCH.elapsed()?.as_secs_f64() - POSTGRES_EPOCH_SECONDS - cursor.commit_time as f64 / 1e6;
    let lag_seconds = if backlog_bytes == 0 { 0.0 } else { (age_seconds.max(0.0) * 1e3).round() / 1e3 };
    Ok(vec![
        ("applied_lsn", json!(format_lsn(cursor.position.commit_lsn))),
        ("applied_transactions", json!(cursor.transaction_count)),
        ("applied_changes", json!(cursor.change_count)),
        ("backlog_bytes", json!(backlog_bytes)),
        ("lag_seconds", json!((backlog_bytes == 0 || cursor.commit_time > 0).then_some(lag_seconds))),
    ])
}

pub async fn print_status(migration: &Migration, is_json: bool) -> Result<()> {
    let mut fields = match read_worker_state(migration)? {
        _ if migration.directory.has_file(CUTOVER_FILE) => vec![("phase", json!("cutover"))],
        None => {
            vec![("phase", json!("interrupted")), ("error", json!("no worker runs; use `waterline migrate start`"))]
        }
        Some(state) => {
            let progress = (state.phase == Phase::Copying).then_some(state.copy_progress);
            vec![
                ("phase", json!(state.phase)),
                ("error", json!(state.error)),
                ("receive_error", json!(state.receive_error)),
                ("worker_pid", json!(state.process.pid)),
                ("copied_bytes", json!(progress.map(|progress| progress.copied_bytes))),
                ("total_bytes", json!(progress.map(|progress| progress.total_bytes))),
            ]
        }
    };
    fields.extend([("database", json!(migration.plan.database)), ("slot", json!(migration.plan.slot_name))]);
    // On a full disk the worker cannot save its error.
    let write_error = migration.directory.write_json("write_probe.json", &()).err();
    fields.push(("spool_error", json!(write_error.map(|error| format!("{error:#}")))));
    let (target, slot) = tokio::join!(describe_target(migration), describe_slot(migration));
    for (error_name, result) in [("target_error", target), ("source_error", slot)] {
        fields.extend(result.unwrap_or_else(|error| vec![(error_name, json!(format!("{error:#}")))]));
    }
    fields.retain(|(_, value)| !value.is_null());
    if is_json {
        println!("{:#}", Value::from_iter(fields));
        return Ok(());
    }
    for (name, value) in fields {
        println!("{name} {}", value.as_str().map_or_else(|| value.to_string(), str::to_owned));
    }
    Ok(())
}
