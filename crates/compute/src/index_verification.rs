//! Has a running compute node recompute the entries of all indexes, since only PostgreSQL can evaluate their definitions.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use tokio::process::Command;
use tokio::time::{sleep, timeout};
use waterline_protocol::config::split_address;
use waterline_protocol::{ClusterConfig, NodeConfig, Role};

use crate::postgres::{Installation, derive_peer_password};

/// Overrides what `ALTER DATABASE` and `ALTER ROLE ALL` have set.
const SESSION_OPTIONS: &str = "-c search_path=pg_catalog -c role=none -c event_triggers=off -c client_min_messages=error \
    -c client_encoding=UTF8 -c statement_timeout=0 -c transaction_timeout=0 -c idle_session_timeout=0 -c lock_timeout=60s \
    -c default_transaction_isolation=read\\ committed";
/// The SQLSTATE classes of errors that say nothing about an index.
const TRANSIENT_ERROR_CLASSES: [&str; 7] = ["08", "40", "53", "55", "57", "58", "72"];
const ACCESS_ERROR_CLASS: &str = "42";
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct IndexReport {
    pub recomputed_count: usize,
    pub errors: Vec<String>,
    /// The indexes whose functions need privileges or a `search_path` that the verification lacks.
    pub skipped: Vec<String>,
    /// Why the remaining indexes were not recomputed.
    pub interruption: Option<anyhow::Error>,
    /// The OIDs of the database and of each index that the next node need not check again.
    visited_indexes: HashSet<(u32, u32)>,
}

struct Verifier<'a> {
    config: &'a ClusterConfig,
    node: &'a NodeConfig,
    read_lsn: Option<u64>,
}

/// Reads at `read_lsn`, or at the current position if that is `None`.
pub async fn verify_indexes(config: &ClusterConfig, read_lsn: Option<u64>) -> IndexReport {
    let mut report =
        IndexReport { interruption: Some(anyhow!("the cluster has no compute node")), ..Default::default() };
    for node in config.iter_nodes(Role::Compute) {
        report.interruption = Verifier { config, node, read_lsn }.verify_databases(&mut report).await.err();
        if report.interruption.is_none() {
            break;
        }
    }
    report
}

impl Verifier<'_> {
    /// A query can take any time, so other connections probe whether the node still responds.
    async fn run_query(&self, database: &str, query: &str) -> Result<Result<String, String>> {
        let wait_for_response = async || {
            sleep(PROBE_INTERVAL).await;
            while self.run_psql(database, "SELECT").await.is_err() {
                sleep(PROBE_INTERVAL).await;
            }
        };
        tokio::select! {
            result = self.run_psql(database, query) => result,
            () = async { while timeout(PROBE_TIMEOUT, wait_for_response()).await.is_ok() {} } => {
                bail!("{} has not responded for {PROBE_TIMEOUT:?}", self.node.name)
            }
        }
    }

    /// Returns the output of `query`, or the error that the server reported for it, which starts with its SQLSTATE.
    async fn run_psql(&self, database: &str, query: &str) -> Result<Result<String, String>> {
        let (host, port) = split_address(&self.node.address).context("a compute node's address is not host:port")?;
        let mut psql = Command::new(Installation::find()?.get_program("psql"));
        psql.args([
            "--no-psqlrc",
            "--no-password",
            "--quiet",
            "--tuples-only",
            "--no-align",
            "--set=VERBOSITY=verbose",
        ]);
        psql.args(["--command", query]).kill_on_drop(true).env_clear().envs([
            ("PGHOST", host),
            ("PGPORT", &port.to_string()),
            ("PGDATABASE", database),
            ("PGUSER", "pg_waterline_peer"),
            ("PGPASSWORD", &derive_peer_password(self.config)),
            ("PGREQUIREAUTH", "scram-sha-256"),
            ("PGCONNECT_TIMEOUT", "5"),
            ("PGOPTIONS", SESSION_OPTIONS),
        ]);
        if let Some(tls) = &self.config.tls {
            psql.env("PGSSLMODE", "verify-ca").env("PGSSLROOTCERT", &tls.ca_certificate);
        }
        let output = psql.output().await.context("cannot run psql")?;
        let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        let error = stderr.lines().next().unwrap_or_default();
        match error.strip_prefix("ERROR:  ") {
            _ if output.status.success() => Ok(Ok(stdout.trim_end().to_owned())),
            Some(error) if !TRANSIENT_ERROR_CLASSES.iter().any(|class| error.starts_with(class)) => {
                Ok(Err(error.to_owned()))
            }
            _ => bail!("{}: {error}", self.node.name),
        }
    }

    /// `query` selects an OID and a name.
    async fn list_objects(&self, database: &str, query: &str) -> Result<Vec<(u32, String)>> {
        let query = format!("SELECT json_build_array(oid::bigint, name) FROM ({query}) AS objects (oid, name)");
        let output = self.run_query(database, &query).await?.map_err(anyhow::Error::msg)?;
        output.lines().map(|line| Ok(serde_json::from_str(line)?)).collect()
    }

    async fn verify_databases(&self, report: &mut IndexReport) -> Result<()> {
        // A `datconnlimit` of -2 marks a database whose drop has begun.
        let query = "SELECT oid, datname FROM pg_database WHERE datconnlimit <> -2";
        let databases = match self.list_objects("postgres", query).await {
            Ok(databases) => databases,
            Err(_) => self.list_objects("template1", query).await?,
        };
        let query =
            "SELECT oid, oid::regclass FROM pg_class WHERE relkind = 'i' AND relpersistence <> 't' AND oid >= 16384";
        for (database_oid, database) in databases {
            for (oid, name) in self.list_objects(&database, query).await? {
                if !report.visited_indexes.contains(&(database_oid, oid)) {
                    self.verify_index(&database, oid, &name, report).await?;
                    report.visited_indexes.insert((database_oid, oid));
                }
            }
        }
        Ok(())
    }

    async fn verify_index(&self, database: &str, oid: u32, name: &str, report: &mut IndexReport) -> Result<()> {
        let read_lsn = self.read_lsn.map_or_else(String::new, |lsn| lsn.to_string());
        let recompute_entries = async |is_unprivileged: bool| {
            let call = format!("waterline.verify_index({oid}::oid, {is_unprivileged})");
            self.run_query(database, &format!("SET waterline.read_lsn = '{read_lsn}'; SELECT {call}")).await
        };
        let result = match recompute_entries(false).await? {
            // Writers may have resolved the names differently, so only a match is conclusive.
            Err(error) if error.starts_with(ACCESS_ERROR_CLASS) => match recompute_entries(true).await? {
                Ok(output) if output == "t" => Ok(output),
                _ => {
                    report.skipped.push(format!("index {database}.{name}: {error}"));
                    return Ok(());
                }
            },
            result => result,
        };
        report.recomputed_count += usize::from(result.as_deref() != Ok(""));
        let problem = match result.as_deref() {
            Ok("f") => "its entries do not have the values of its table's rows; rebuild it with REINDEX",
            Ok(_) => return Ok(()),
            Err(error) => error,
        };
        report.errors.push(format!("index {database}.{name}: {problem}"));
        Ok(())
    }
}
