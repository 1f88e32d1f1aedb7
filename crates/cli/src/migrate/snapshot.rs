//! Snapshots of the source that contain exactly the transactions that commit below an LSN.

use std::io::{PipeWriter, Write};
use std::process::Stdio;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, anyhow, bail};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use waterline_migration::settings::quote_literal;
use waterline_migration::source::{DISABLE_TRANSACTION_TIMEOUT, SourceError, parse_lsn};
use waterline_migration::table::Table;

use super::state::{Migration, POLL_INTERVAL};
use crate::process::{Process, spawn_in_new_session};

/// The psql processes that keep the exporting transactions open.
const EXPORTERS_FILE: &str = "exporters.json";
/// The exporter has ended, or the table was rewritten.
const INVALID_SNAPSHOT_SQLSTATES: [&str; 3] = ["22023", "42704", "55000"];
/// Identifies the current snapshot. Its name does not: a restarted source gives the same names to other snapshots.
const FINGERPRINT_EXPRESSION: &str =
    "encode(sha256(convert_to(concat(pg_postmaster_start_time(), pg_current_snapshot()), 'UTF8')), 'hex')";

/// Returns whether a script of [`Snapshot::format_script`] has failed because its snapshot cannot read the table any more.
pub fn is_snapshot_lost(error: &anyhow::Error) -> bool {
    let sqlstate = error.downcast_ref::<SourceError>().and_then(SourceError::get_sqlstate);
    sqlstate.is_some_and(|sqlstate| INVALID_SNAPSHOT_SQLSTATES.contains(&sqlstate))
}

/// Makes the loss of a snapshot a transient error, because the retry exports another one.
pub fn allow_retry_after_loss(error: anyhow::Error) -> anyhow::Error {
    if is_snapshot_lost(&error) { anyhow!("the snapshot is lost: {error:#}") } else { error }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Snapshot {
    name: String,
    fingerprint: String,
    pub lsn: u64,
}

/// Ends every persistent snapshot.
pub fn release_snapshots(migration: &Migration) -> Result<()> {
    let exporters: Vec<Process> = migration.directory.read_json(EXPORTERS_FILE)?.unwrap_or_default();
    exporters.iter().try_for_each(|exporter| exporter.send_signal(Signal::KILL))
}

impl Snapshot {
    /// Waits for the source's open transactions. A persistent snapshot lasts until it is released, also if this process
    /// is killed. Another ends when the returned pipe is closed.
    pub async fn export_snapshot(migration: &Migration, is_persistent: bool) -> Result<(Self, PipeWriter)> {
        let (source, slot_name) = (&migration.source, &migration.plan.slot_name);
        let temporary_slot = format!("{slot_name}_{:x}", UNIX_EPOCH.elapsed()?.as_micros());
        let ((input, mut input_writer), output) = (std::io::pipe()?, tempfile::NamedTempFile::new()?);
        // The slot is dropped at once, because it would retain WAL for as long as the snapshot is used.
        writeln!(
            input_writer,
            "{DISABLE_TRANSACTION_TIMEOUT}BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ;
            CREATE_REPLICATION_SLOT {temporary_slot} TEMPORARY LOGICAL pgoutput USE_SNAPSHOT;
            DROP_REPLICATION_SLOT {temporary_slot}; SELECT pg_export_snapshot(); SELECT {FINGERPRINT_EXPRESSION};"
        )?;
        let mut command = source.create_psql_command("&replication=database").into_std();
        // A process that holds the write end of its own input never reads the end of it.
        command.stdout(if is_persistent { input_writer.try_clone()?.into() } else { Stdio::null() });
        let mut child = spawn_in_new_session(command.arg("--output").arg(output.path()).stdin(input))?;
        if is_persistent {
            let mut exporters: Vec<Process> = migration.directory.read_json(EXPORTERS_FILE)?.unwrap_or_default();
            exporters.retain(Process::is_alive);
            exporters.push(Process::from_pid(child.id())?);
            migration.directory.write_json(EXPORTERS_FILE, &exporters)?;
        }
        while child.try_wait()?.is_none() {
            if let [slot, name, fingerprint, ""] = Vec::from_iter(std::fs::read_to_string(&output)?.split('\n'))[..] {
                let lsn = parse_lsn(slot.split('|').nth(1).context("the new slot has no consistent point")?)?;
                return Ok((Self { name: name.to_owned(), fingerprint: fingerprint.to_owned(), lsn }, input_writer));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        bail!(SourceError(String::from_utf8_lossy(&child.wait_with_output()?.stderr).into_owned()))
    }

    /// Returns a script that runs `query` in the snapshot. It fails if `table` was truncated or rewritten since, which
    /// hides rows from the snapshot or moves them to other pages, or if its name now belongs to another table.
    pub fn format_script(&self, table: &Table, query: &str) -> String {
        format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{}'; LOCK ONLY {} IN ACCESS SHARE MODE;
            SET LOCAL waterline_migration.table_name = {};
            DO $$ BEGIN
                IF current_setting('waterline_migration.table_name')::regclass::oid <> {oid} THEN
                    RAISE '% was renamed or replaced', current_setting('waterline_migration.table_name') USING ERRCODE = '42P01';
                END IF;
                IF {FINGERPRINT_EXPRESSION} <> '{}' THEN
                    RAISE 'another snapshot has the name of the exported one' USING ERRCODE = '55000';
                END IF;
                IF NOT EXISTS (SELECT FROM pg_class WHERE oid = {oid} AND relfilenode = pg_relation_filenode(oid)) THEN
                    RAISE '% was truncated or rewritten after the snapshot', {oid}::regclass USING ERRCODE = '55000';
                END IF;
            END $$; {query}",
            self.name,
            table.name,
            quote_literal(&table.name),
            self.fingerprint,
            oid = table.oid
        )
    }
}
