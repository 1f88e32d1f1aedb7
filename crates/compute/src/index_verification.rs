//! Has a compute node recompute the entries of all indexes, since only PostgreSQL can evaluate their definitions.

use std::collections::HashSet;

use anyhow::{Result, anyhow, ensure};
use waterline_protocol::{ClusterConfig, NodeConfig, Role};
use waterline_types::{ClusterId, Lsn};

use crate::peer_client::PeerClient;
use crate::temporary_node::run_with_temporary_node;

const ACCESS_ERROR_CLASS: &str = "42";

#[derive(Default)]
pub struct IndexReport {
    pub recomputed_count: usize,
    pub errors: Vec<String>,
    /// The indexes that could not be recomputed, usually because their functions need privileges or a `search_path`.
    pub skipped: Vec<String>,
    /// Why the remaining indexes were not recomputed.
    pub interruption: Option<anyhow::Error>,
    /// The OIDs of the database and of each index that the next node need not check again.
    visited_indexes: HashSet<(u32, u32)>,
}

impl IndexReport {
    pub fn for_interruption(cause: anyhow::Error) -> Self {
        Self { interruption: Some(cause), ..Self::default() }
    }
}

struct Verifier<'a> {
    client: PeerClient<'a>,
    cluster_id: Option<ClusterId>,
    read_lsn: Option<Lsn>,
}

/// Uses the rows and the catalog of `read_lsn` on a temporary node or, if that is `None`, the current ones on a running
/// node. The node must belong to the bucket's `cluster_id`.
pub async fn verify_indexes(
    config: &ClusterConfig,
    cluster_id: Option<ClusterId>,
    read_lsn: Option<Lsn>,
) -> IndexReport {
    let mut report = IndexReport::default();
    let mut verify_on_node = async |node: &NodeConfig| {
        Verifier { client: PeerClient { config, node }, cluster_id, read_lsn }.verify_databases(&mut report).await
    };
    let mut result = Err(anyhow!("the cluster has no compute node"));
    if let Some(lsn) = read_lsn {
        result = run_with_temporary_node(config, lsn, verify_on_node).await;
    } else {
        for node in config.iter_nodes(Role::Compute) {
            result = verify_on_node(node).await;
            if result.is_ok() {
                break;
            }
        }
    }
    IndexReport { interruption: result.err(), ..report }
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
        let query = "SELECT oid, oid::regclass FROM pg_class JOIN pg_index ON indexrelid = oid \
            WHERE relkind = 'i' AND indisvalid AND relpersistence <> 't' AND oid >= 16384";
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
        let read_lsn = self.read_lsn.map_or_else(String::new, |lsn| lsn.0.to_string());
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
            // Only a running node can have dropped or rebuilt the index since it was listed.
            Ok("") if self.read_lsn.is_some() => {
                report.skipped.push(format!("index {database}.{name}: it is not readable at LSN {read_lsn}"));
                return Ok(());
            }
            Ok(_) => return Ok(()),
            Err(error) => error,
        };
        report.errors.push(format!("index {database}.{name}: {problem}"));
        Ok(())
    }
}
