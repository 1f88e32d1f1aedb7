//! Asks a running compute node for a table's inheritance children, which no table descriptor records.

use anyhow::Result;
use waterline_protocol::ClusterConfig;
use waterline_types::{TableDescriptor, TableId};

use crate::peer_client::find_running_node;
use crate::postgres::quote_literal;

/// Returns the storage of the permanent descendants of `table`, at all levels.
pub async fn list_descendants(config: &ClusterConfig, table: &TableDescriptor) -> Result<Vec<TableId>> {
    let (client, databases) = find_running_node(config).await?;
    if !databases.iter().any(|(_, name)| *name == table.database) {
        return Ok(Vec::new());
    }
    // Since `table` was read, a statement may have changed its name or its storage.
    let query = format!(
        "WITH RECURSIVE tree (oid) AS (
            SELECT pg_class.oid FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
            WHERE relfilenode = {}::oid OR (nspname, relname) = (E{}, E{})
            UNION SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = oid
        ) SELECT relfilenode, relname FROM tree JOIN pg_class USING (oid) WHERE relkind = 'r' AND relpersistence <> 't'",
        table.id.0,
        quote_literal(&table.namespace),
        quote_literal(&table.name)
    );
    Ok(client.list_objects(&table.database, &query).await?.into_iter().map(|(id, _)| TableId(id)).collect())
}
