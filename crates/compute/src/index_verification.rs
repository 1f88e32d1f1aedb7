//! Has a running compute node recompute the entries of all indexes, since only PostgreSQL can evaluate their definitions.

use std::collections::HashSet;

use anyhow::{Result, anyhow, ensure};
use waterline_protocol::{ClusterConfig, Role};
use waterline_types::ClusterId;

use crate::psql::PsqlClient;

const ACCESS_ERROR_CLASS: &str = "42";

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
    client: PsqlClient<'a>,
    cluster_id: Option<ClusterId>,
    read_lsn: Option<u64>,
}

/// Reads at `read_lsn`, or at the current position if that is `None`. Uses only nodes of the bucket's `cluster_id`.
pub async fn verify_indexes(
    config: &ClusterConfig,
    cluster_id: Option<ClusterId>,
    read_lsn: Option<u64>,
) -> IndexReport {
    let mut report =
        IndexReport { interruption: Some(anyhow!("the cluster has no compute node")), ..Default::default() };
    for node in config.iter_nodes(Role::Compute) {
        report.interruption = Verifier { client: PsqlClient { config, node }, cluster_id, read_lsn }
            .verify_databases(&mut report)
            .await
            .err();
        if report.interruption.is_none() {
            break;
        }
    }
    report
}

impl Verifier<'_> {
    async fn verify_databases(&self, report: &mut IndexReport) -> Result<()> {
        let mut databases = self.client.list_databases().await?.into_iter();
        while let Some((oid, name)) = databases.next() {
            let Err(error) = self.verify_database(oid, &name, report).await else { continue };
            // DROP DATABASE WITH (FORCE) ends sessions before it commits, and a new connection waits for its lock.
            drop(self.client.run_query(&name, "SELECT").await);
            match self.client.list_databases().await {
                // The database was dropped or renamed.
                Ok(current) if !current.contains(&(oid, name)) => databases = current.into_iter(),
                _ => return Err(error),
            }
        }
        Ok(())
    }

    async fn verify_database(&self, database_oid: u32, database: &str, report: &mut IndexReport) -> Result<()> {
        self.check_cluster_id(database).await?;
        let query =
            "SELECT oid, oid::regclass FROM pg_class WHERE relkind = 'i' AND relpersistence <> 't' AND oid >= 16384";
        for (oid, name) in self.client.list_objects(database, query).await? {
            if !report.visited_indexes.contains(&(database_oid, oid)) {
                self.verify_index(database, oid, &name, report).await?;
                report.visited_indexes.insert((database_oid, oid));
            }
        }
        Ok(())
    }

    /// The configuration of a copy may have the addresses and the secret of its source.
    async fn check_cluster_id(&self, database: &str) -> Result<()> {
        let output = self.client.run_query(database, "SELECT waterline.get_cluster_id()").await?;
        let node_cluster_id = output.map_err(anyhow::Error::msg)?;
        ensure!(
            self.cluster_id.is_some_and(|id| id.to_string() == node_cluster_id),
            "{} belongs to cluster {node_cluster_id}, which is not the cluster of the bucket's newest manifest",
            self.client.node.name
        );
        Ok(())
    }

    async fn verify_index(&self, database: &str, oid: u32, name: &str, report: &mut IndexReport) -> Result<()> {
        let read_lsn = self.read_lsn.map_or_else(String::new, |lsn| lsn.to_string());
        let recompute_entries = async |is_unprivileged: bool| {
            let call = format!("waterline.verify_index({oid}::oid, {is_unprivileged})");
            self.client.run_query(database, &format!("SET waterline.read_lsn = '{read_lsn}'; SELECT {call}")).await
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
