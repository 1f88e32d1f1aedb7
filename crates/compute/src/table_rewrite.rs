//! Has a running compute node give a table's rows new keys, since only PostgreSQL can rebuild the indexes that refer to them.

use anyhow::{Result, ensure};
use waterline_protocol::ClusterConfig;
use waterline_types::TableDescriptor;

use crate::peer_client::find_running_node;

/// Runs VACUUM FULL. Does nothing if no relation of PostgreSQL has the storage `table`.
pub async fn rewrite_table(config: &ClusterConfig, table: &TableDescriptor) -> Result<()> {
    let (client, databases) = find_running_node(config).await?;
    if !databases.iter().any(|(_, name)| *name == table.database) {
        return Ok(());
    }
    let query = format!("SELECT oid, oid::regclass FROM pg_class WHERE relfilenode = {}::oid", table.id.0);
    for (_, name) in client.list_objects(&table.database, &query).await? {
        client.run_query(&table.database, &format!("VACUUM FULL ONLY {name}")).await?.map_err(anyhow::Error::msg)?;
        ensure!(
            client.list_objects(&table.database, &query).await?.is_empty(),
            "{name} was renamed before VACUUM FULL locked it"
        );
    }
    Ok(())
}
