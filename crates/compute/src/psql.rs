//! Runs the queries of the operator's commands on a compute node, as a superuser.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use tokio::io::{AsyncSeekExt, AsyncWriteExt};
use tokio::process::Command;
use tokio::time::{sleep, timeout};
use waterline_protocol::config::split_address;
use waterline_protocol::{ClusterConfig, NodeConfig, Role};

use crate::postgres::{Installation, derive_peer_password};

/// Overrides what `ALTER DATABASE` and `ALTER ROLE ALL` have set.
const SESSION_OPTIONS: &str = "-c search_path=pg_catalog -c role=none -c event_triggers=off -c client_min_messages=error \
    -c client_encoding=UTF8 -c statement_timeout=0 -c transaction_timeout=0 -c idle_session_timeout=0 -c lock_timeout=60s \
    -c exit_on_error=off -c default_transaction_isolation=read\\ committed";
/// The SQLSTATE classes of errors that say nothing about an index.
const TRANSIENT_ERROR_CLASSES: [&str; 7] = ["08", "40", "53", "55", "57", "58", "72"];
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(30);

pub struct PsqlClient<'a> {
    pub config: &'a ClusterConfig,
    pub node: &'a NodeConfig,
}

async fn write_unnamed_file(content: &[u8]) -> Result<std::fs::File> {
    let write_file = async {
        let mut file = tokio::fs::File::from_std(tempfile::tempfile()?);
        file.write_all(content).await?;
        file.flush().await?;
        file.rewind().await?;
        anyhow::Ok(file.into_std().await)
    };
    write_file.await.with_context(|| format!("cannot write {} bytes to a file in TMPDIR", content.len()))
}

impl PsqlClient<'_> {
    /// Returns the output of `query`, or the error that the server reported for it, which starts with its SQLSTATE.
    pub async fn run_query(&self, database: &str, query: &str) -> Result<Result<String, String>> {
        let result = self.run_commands(database, &[query], &[]).await?;
        Ok(result.map_err(|report| report.lines().next().unwrap_or_default().to_owned()))
    }

    /// Like `run_query`, for the commands of one session with the standard input `input`. An error has all its lines.
    /// A command can take any time, so other connections probe whether the node still responds.
    pub async fn run_commands(
        &self,
        database: &str,
        commands: &[impl AsRef<str>],
        input: &[u8],
    ) -> Result<Result<String, String>> {
        let wait_for_response = async || {
            sleep(PROBE_INTERVAL).await;
            while self.run_psql(database, &["SELECT"], &[]).await.is_err() {
                sleep(PROBE_INTERVAL).await;
            }
        };
        tokio::select! {
            result = self.run_psql(database, commands, input) => result,
            () = async { while timeout(PROBE_TIMEOUT, wait_for_response()).await.is_ok() {} } => {
                bail!("{} has not responded for {PROBE_TIMEOUT:?}", self.node.name)
            }
        }
    }

    async fn run_psql(
        &self,
        database: &str,
        commands: &[impl AsRef<str>],
        input: &[u8],
    ) -> Result<Result<String, String>> {
        let (host, port) = split_address(&self.node.address).context("a compute node's address is not host:port")?;
        let mut psql = Command::new(Installation::find()?.get_program("psql"));
        psql.args([
            "--no-psqlrc",
            "--no-password",
            "--quiet",
            "--tuples-only",
            "--no-align",
            "--set=VERBOSITY=verbose",
            "--set=ON_ERROR_STOP=on",
        ]);
        psql.args(commands.iter().flat_map(|command| ["--command", command.as_ref()]));
        psql.kill_on_drop(true).env_clear().envs([
            ("PGHOST", host),
            ("PGPORT", &port.to_string()),
            ("PGDATABASE", database),
            ("PGUSER", "pg_waterline_peer"),
            (
                "PGPASSWORD",
                &self.config.with_current(|config| derive_peer_password(&config.credentials.cluster_secret)),
            ),
            ("PGREQUIREAUTH", "scram-sha-256"),
            ("PGCONNECT_TIMEOUT", "5"),
            ("PGOPTIONS", SESSION_OPTIONS),
        ]);
        let mut authority_file = None;
        if let Some(tls) = &self.config.tls {
            let path = authority_file.insert(tempfile::NamedTempFile::new()?).path();
            std::fs::write(path, crate::trusted_certificates::read_trusted_certificates(&tls.ca_certificate)?)?;
            psql.env("PGSSLMODE", "verify-ca").env("PGSSLROOTCERT", path);
        }
        // psql outlives a killed parent. It would take the end of a pipe for the end of a COPY, and commit a part of `input`.
        let stdin = if input.is_empty() { Stdio::null() } else { write_unnamed_file(input).await?.into() };
        let output = psql.stdin(stdin).output().await.context("cannot run psql")?;
        let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        let error = stderr.lines().next().unwrap_or_default();
        match stderr.strip_prefix("ERROR:  ") {
            _ if output.status.success() => Ok(Ok(stdout.trim_end().to_owned())),
            Some(error) if !TRANSIENT_ERROR_CLASSES.iter().any(|class| error.starts_with(class)) => {
                Ok(Err(error.to_owned()))
            }
            _ => bail!("{}: {error}", self.node.name),
        }
    }

    /// `query` selects an OID and a name.
    pub async fn list_objects(&self, database: &str, query: &str) -> Result<Vec<(u32, String)>> {
        let query = format!("SELECT json_build_array(oid::bigint, name) FROM ({query}) AS objects (oid, name)");
        let output = self.run_query(database, &query).await?.map_err(anyhow::Error::msg)?;
        output.lines().map(|line| Ok(serde_json::from_str(line)?)).collect()
    }

    pub async fn list_databases(&self) -> Result<Vec<(u32, String)>> {
        // A `datconnlimit` of -2 marks a database whose drop has begun.
        let query = "SELECT oid, datname FROM pg_database WHERE datconnlimit <> -2";
        match self.list_objects("postgres", query).await {
            Err(_) => self.list_objects("template1", query).await,
            result => result,
        }
    }
}

/// Returns a client of the first node that responds, and its databases.
pub async fn find_running_node(config: &ClusterConfig) -> Result<(PsqlClient<'_>, Vec<(u32, String)>)> {
    let mut last_error = anyhow!("the cluster has no compute node");
    for client in config.iter_nodes(Role::Compute).map(|node| PsqlClient { config, node }) {
        match client.list_databases().await {
            Ok(databases) => return Ok((client, databases)),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}
