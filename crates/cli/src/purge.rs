//! `waterline purge`.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use clap::Args;
use waterline_client::Client;
use waterline_metadata::verify::has_table_name;
use waterline_protocol::analytics::{Tables, collect_partitions};
use waterline_protocol::log::GetControlState;
use waterline_protocol::page::{PageRequest, PurgeLayers};
use waterline_protocol::transport::{Peer, Transport};
use waterline_protocol::{ClusterConfig, LogClient, Role};
use waterline_types::record::CatalogChange;
use waterline_types::{ControlState, ErrorKind, Record, TableId};

use crate::target::Target;
use crate::tier::{call_page_servers, request_fold, wait_for_catalog};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Args)]
pub struct PurgeArguments {
    #[command(flatten)]
    target: Target,
    /// NAME, SCHEMA.NAME or DATABASE.SCHEMA.NAME. Includes the table's partitions and indexes
    table: String,
    /// The purge continues after the timeout
    #[arg(long, value_name = "SECONDS", default_value_t = 86_400)]
    timeout: u64,
}

fn list_tables(tables: &Tables, name: &str) -> Result<Vec<TableId>> {
    let roots = tables.values().filter(|table| has_table_name(table, name));
    let mut ids: Vec<_> = roots.flat_map(|root| collect_partitions(tables, root)).map(|table| table.id).collect();
    ensure!(!ids.is_empty(), "no table is named {name:?}");
    let indexes = tables.values().filter(|table| table.index.is_some_and(|index| ids.contains(&index.table)));
    ids.extend(indexes.map(|index| index.id).collect::<Vec<_>>());
    Ok(ids)
}

/// Deletions do not reach such an index, and nothing reads it. It stays in PostgreSQL's catalog, without storage.
async fn drop_unmaintained_indexes(config: &ClusterConfig, control: &ControlState, tables: &[TableId]) -> Result<()> {
    let indexes: Vec<_> = tables.iter().filter(|id| control.tables[id].is_unmaintained_index()).collect();
    if !indexes.is_empty() {
        let mut transaction = Client::connect(config, "purge", 0).await?.open_transaction();
        indexes.into_iter().for_each(|&id| transaction.add_catalog_change(CatalogChange::DropTable(id)));
        transaction.commit(control.schema_lsn).await?;
    }
    Ok(())
}

pub async fn purge_table(arguments: &PurgeArguments) -> Result<()> {
    let config = arguments.target.load_config()?;
    ensure!(config.iter_nodes(Role::Compactor).next().is_some(), "the cluster has no compactor");
    let transport = Transport::new(&config)?;
    let log = LogClient::new(&config, &transport);
    let control = log.call_leader(&GetControlState).await?;
    let tables = list_tables(&control.tables, &arguments.table)?;
    drop_unmaintained_indexes(&config, &control, &tables).await?;
    // The cluster does everything from here on. The rest of the command only hastens it and waits.
    let lsn = log.submit(Record::RequestPurge(tables)).await?.lsn;
    let timeout = Duration::from_secs(arguments.timeout);
    let run_purge = async {
        request_fold(&config, &transport, lsn).await?;
        let layer_purge_lsn = loop {
            match log.call_leader(&GetControlState).await {
                Ok(control) if !control.purge_requests.contains_key(&lsn) => break control.layer_purge_lsn,
                Err(error) if error.kind != ErrorKind::Unavailable => return Err(error.into()),
                _ => tokio::time::sleep(POLL_INTERVAL).await,
            }
        };
        let watermark = request_fold(&config, &transport, layer_purge_lsn).await?;
        wait_for_catalog(&config, watermark).await?;
        let request = PurgeLayers { lsn: watermark };
        let purge_layers = async |peer: Peer<PageRequest>| peer.call_with_timeout(&request, timeout).await;
        call_page_servers(&config, &transport, "purge", purge_layers).await
    };
    tokio::time::timeout(timeout, run_purge)
        .await
        .map_err(|_| anyhow!("the purge is still running after {timeout:?}"))??;
    println!("purged_lsn {lsn}");
    println!(
        "The replaced files are deleted after the retention period of {} s, unless a pin or a scan keeps them.",
        config.settings.retention_seconds
    );
    Ok(())
}
