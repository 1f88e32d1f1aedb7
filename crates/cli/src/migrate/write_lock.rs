//! Blocks the source's writers from before the cutover's last check until its last step.
//!
//! Invariant: the statements that rely on the lock run in the session that holds it, so they fail if it is lost.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout};
use waterline_migration::PermanentError;
use waterline_migration::source::{DISABLE_TRANSACTION_TIMEOUT, SourceError};

use super::state::Migration;
use super::worker::spawn_dependent_process;

const WAITER_POLL_INTERVAL: Duration = Duration::from_millis(200);
const END_OF_OUTPUT: &str = "waterline_end_of_output";
pub const OPEN_WRITERS_QUERY: &str = "
SELECT string_agg(name, ', ') FROM (
    SELECT 'process ' || pid FROM pg_stat_activity
    WHERE datname = current_database() AND backend_xid IS NOT NULL AND usesysid IS NOT NULL AND pid <> pg_backend_pid()
    UNION ALL SELECT 'prepared ' || quote_literal(gid) FROM pg_prepared_xacts WHERE database = current_database()) AS writers (name)";
/// VACUUM and ANALYZE change no row.
const WAITERS_QUERY: &str = "
SELECT string_agg('process ' || pid, ', ') FROM pg_locks
WHERE NOT granted AND mode <> 'ShareUpdateExclusiveLock' AND pg_backend_pid() = ANY (pg_blocking_pids(pid))";

pub fn create_write_error(evidence: impl std::fmt::Display) -> PermanentError {
    PermanentError(format!(
        "the source is still being written ({evidence}); stop its writers and run the cutover again"
    ))
}

/// The idle timeout releases the lock of an unreachable client. PostgreSQL cancels a conflicting autovacuum after
/// `deadlock_timeout`. An owner that has revoked its own privileges has one again until its table is locked.
/// The script prints something only in that case.
fn format_lock_script(migration: &Migration) -> String {
    let oids = Vec::from_iter(migration.plan.tables.iter().map(|table| table.oid));
    format!(
        r"{DISABLE_TRANSACTION_TIMEOUT}SET idle_in_transaction_session_timeout = '5min';
        SELECT setting::bigint + 2000 AS lock_timeout_ms FROM pg_settings WHERE name = 'deadlock_timeout' \gset
        SELECT 'UPDATE, DELETE, TRUNCATE' || CASE WHEN :SERVER_VERSION_NUM >= 170000 THEN ', MAINTAIN' ELSE '' END AS privileges \gset
        SET lock_timeout = :lock_timeout_ms; BEGIN;
        SELECT format(CASE WHEN has_table_privilege(oid, :'privileges') THEN 'LOCK ONLY %s IN SHARE MODE'
            ELSE 'GRANT TRUNCATE ON %s TO %s; LOCK ONLY %1$s IN SHARE MODE; REVOKE TRUNCATE ON %1$s FROM %2$s; SELECT 1' END,
            oid::regclass, relowner::regrole)
        FROM pg_class WHERE oid = ANY (ARRAY{oids:?}::oid[]) ORDER BY oid \gexec"
    )
}

/// An open transaction of the source with a SHARE lock on each published table. Dropping it rolls back.
pub struct WriteLock {
    client: Child,
    output_lines: Lines<BufReader<ChildStdout>>,
    /// The acquisition has run GRANT and REVOKE, whose event triggers may have advanced sequences.
    pub has_run_ddl: bool,
}

impl WriteLock {
    pub async fn acquire_lock(migration: &Migration) -> Result<Self> {
        let mut client = spawn_dependent_process(migration.source.create_psql_command("").stdin(Stdio::piped()))?;
        let output_lines = BufReader::new(client.stdout.take().expect("the output is a pipe")).lines();
        let mut lock = Self { client, output_lines, has_run_ddl: false };
        let result = lock.run_script(&format_lock_script(migration)).await;
        let output =
            result.context("cannot lock the source's tables; end the transactions that write, lock or vacuum them")?;
        lock.has_run_ddl = !output.is_empty();
        Ok(lock)
    }

    pub async fn run_script(&mut self, script: &str) -> Result<String> {
        let (input, mut output) = (self.client.stdin.as_mut().expect("the input is a pipe"), String::new());
        if input.write_all(format!("{script}\n;\n\\echo {END_OF_OUTPUT}\n").as_bytes()).await.is_ok() {
            while let Some(line) = self.output_lines.next_line().await? {
                if line == END_OF_OUTPUT {
                    return Ok(output.trim_end().to_owned());
                }
                output += &(line + "\n");
            }
        }
        let mut message = String::new();
        self.client.stderr.as_mut().expect("the error output is a pipe").read_to_string(&mut message).await?;
        bail!(SourceError(format!("{} ({})", message.trim(), self.client.wait().await?)))
    }

    /// A waiter would commit as soon as the lock is released.
    pub async fn require_no_waiters(&mut self) -> Result<()> {
        let waiters = self.run_script(WAITERS_QUERY).await?;
        ensure!(waiters.is_empty(), create_write_error(format!("blocked writers: {waiters}")));
        Ok(())
    }

    pub async fn require_no_writers(&mut self) -> Result<()> {
        let writers = self.run_script(&format!("SELECT pg_stat_clear_snapshot(); {OPEN_WRITERS_QUERY}")).await?;
        ensure!(writers.is_empty(), create_write_error(format!("open transactions: {writers}")));
        self.require_no_waiters().await
    }

    /// Runs `operation`, whose reads of the source could queue behind a waiter, and cancels it if there is one.
    pub async fn run_without_waiters<T>(&mut self, operation: impl Future<Output = Result<T>>) -> Result<T> {
        let mut operation = std::pin::pin!(operation);
        loop {
            match tokio::time::timeout(WAITER_POLL_INTERVAL, &mut operation).await {
                Ok(result) => return result,
                Err(_) => self.require_no_waiters().await?,
            }
        }
    }
}
