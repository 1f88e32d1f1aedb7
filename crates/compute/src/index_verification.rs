//! Has a running compute node recompute the entries of all indexes, since only PostgreSQL can evaluate their definitions.

use std::process::Command;

use anyhow::{Context, Result, anyhow, bail};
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

#[derive(Default)]
pub struct IndexReport {
    pub recomputed_count: usize,
    pub errors: Vec<String>,
    /// The indexes whose functions cannot run with the table owner's privileges and a restricted `search_path`.
    pub skipped: Vec<String>,
    /// Why the remaining indexes were not recomputed.
    pub interruption: Option<anyhow::Error>,
}

struct Verifier<'a> {
    config: &'a ClusterConfig,
    node: &'a NodeConfig,
    read_lsn: Option<u64>,
}

/// Reads at `read_lsn`, or at the current position if that is `None`.
pub fn verify_indexes(config: &ClusterConfig, read_lsn: Option<u64>) -> IndexReport {
    let mut report =
        IndexReport { interruption: Some(anyhow!("the cluster has no compute node")), ..Default::default() };
    for verifier in config.iter_nodes(Role::Compute).map(|node| Verifier { config, node, read_lsn }) {
        match verifier.list_databases() {
            Ok(databases) => {
                let mut verify_database = |(_, name): &(u32, String)| verifier.verify_database(name, &mut report);
                report.interruption = databases.iter().try_for_each(&mut verify_database).err();
                break;
            }
            Err(error) => report.interruption = Some(error),
        }
    }
    report
}

impl Verifier<'_> {
    /// Returns the output of `query`, or the error that the server reported for it, which starts with its SQLSTATE.
    fn run_query(&self, database: &str, query: &str) -> Result<Result<String, String>> {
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
        psql.args(["--command", query]).env_clear().envs([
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
        let output = psql.output().context("cannot run psql")?;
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
    fn list_objects(&self, database: &str, query: &str) -> Result<Vec<(u32, String)>> {
        let query = format!("SELECT json_build_array(oid::bigint, name) FROM ({query}) AS objects (oid, name)");
        let output = self.run_query(database, &query)?.map_err(anyhow::Error::msg)?;
        output.lines().map(|line| Ok(serde_json::from_str(line)?)).collect()
    }

    fn list_databases(&self) -> Result<Vec<(u32, String)>> {
        let query = "SELECT oid, datname FROM pg_database WHERE datallowconn";
        self.list_objects("postgres", query).or_else(|_| self.list_objects("template1", query))
    }

    fn verify_database(&self, database: &str, report: &mut IndexReport) -> Result<()> {
        let query =
            "SELECT oid, oid::regclass FROM pg_class WHERE relkind = 'i' AND relpersistence <> 't' AND oid >= 16384";
        let setting =
            format!("SET waterline.read_lsn = '{}'", self.read_lsn.map_or_else(String::new, |lsn| lsn.to_string()));
        for (oid, name) in self.list_objects(database, query)? {
            let result = self.run_query(database, &format!("{setting}; SELECT waterline.verify_index({oid}::oid)"))?;
            if let Some(error) = result.as_ref().err().filter(|error| error.starts_with(ACCESS_ERROR_CLASS)) {
                report.skipped.push(format!("index {database}.{name}: {error}"));
                continue;
            }
            report.recomputed_count += usize::from(result.as_deref() != Ok(""));
            let problem = match result.as_deref() {
                Ok("f") => "its entries do not have the values of its table's rows; rebuild it with REINDEX",
                Ok(_) => continue,
                Err(error) => error,
            };
            report.errors.push(format!("index {database}.{name}: {problem}"));
        }
        Ok(())
    }
}
