//! `waterline purge`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use waterline_client::{Client, ScanOptions, Snapshot};
use waterline_compute::inheritance::list_descendants;
use waterline_compute::table_rewrite::rewrite_table;
use waterline_metadata::verify::{format_table_name, has_table_name};
use waterline_protocol::analytics::{Tables, collect_partitions};
use waterline_protocol::log::GetControlState;
use waterline_protocol::page::{PageRequest, PurgeLayers};
use waterline_protocol::transport::{Peer, Transport};
use waterline_protocol::{ClusterConfig, LogClient, NodeConfig, Role};
use waterline_types::key::is_generated_key;
use waterline_types::{ClusterVersion, ControlState, ErrorKind, KeyRange, Lsn, Record, TableDescriptor, TableId};

use crate::purge_history::{end_history, has_moved_keys, print_holders};
use crate::target::Target;
use crate::tier::{call_page_servers, request_fold, wait_for_catalog};

pub const SESSION_NAME: &str = "purge";
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct PurgeArguments {
    #[command(flatten)]
    target: Target,
    /// NAME, SCHEMA.NAME or DATABASE.SCHEMA.NAME. Includes the table's partitions, inheritance children and indexes
    table: String,
    /// Also delete the replaced files now. Afterwards no table of any database can be read or restored at an earlier time
    #[arg(long = "end-history-of-all-tables")]
    end_history: bool,
    /// The purge continues after the timeout, but the history then does not end
    #[arg(long, value_name = "SECONDS", default_value_t = 86_400)]
    timeout: u64,
}

/// A table with descendants other than stored partitions is hidden, and only PostgreSQL's catalog names those.
async fn list_unlinked_descendants(config: &ClusterConfig, tables: &Tables, name: &str) -> Result<Vec<TableId>> {
    let may_be_parent =
        |table: &TableDescriptor| table.is_hidden && table.index.is_none() && !table.database.is_empty();
    let mut ids = Vec::new();
    for table in tables.values().filter(|table| has_table_name(table, name) && may_be_parent(table)) {
        ids.extend(list_descendants(config, table).await?);
    }
    Ok(ids)
}

fn list_tables(tables: &Tables, name: &str, descendants: &[TableId]) -> Result<Vec<TableId>> {
    let roots = tables.values().filter(|table| has_table_name(table, name) || descendants.contains(&table.id));
    let mut ids: Vec<_> = roots.flat_map(|root| collect_partitions(tables, root)).map(|table| table.id).collect();
    ensure!(!ids.is_empty(), "no table is named {name:?}");
    ids.sort_unstable();
    ids.dedup();
    let indexes = tables.values().filter(|table| table.index.is_some_and(|index| ids.contains(&index.table)));
    ids.extend(indexes.map(|index| index.id).collect::<Vec<_>>());
    Ok(ids)
}

/// The metadata service drops the storage of any other index that deletions do not reach.
fn require_no_open_build(control: &ControlState, tables: &[TableId]) -> Result<()> {
    if let Some(id) = tables.iter().find(|&&id| control.bulk.find_index_job(id).is_some()) {
        anyhow::bail!(
            "the build of index {:?} is running or was interrupted; complete it or drop the index",
            control.tables[id].name
        );
    }
    Ok(())
}

/// The staged files of a load may hold rows that were since inserted by other means, and deleted.
fn require_no_open_load(control: &ControlState, tables: &[TableId]) -> Result<()> {
    for table in tables.iter().map(|id| &control.tables[id]).filter(|table| table.index.is_none()) {
        ensure!(
            !control.bulk.jobs.values().any(|job| job.definition.tables.contains(&table.id)),
            "{0} has an unfinished load, whose files may hold deleted rows; complete it or run `waterline load {0} --abort`, \
             and run the purge again",
            format_table_name(table)
        );
    }
    Ok(())
}

/// Returns whether a row of `table` is keyed by a dropped primary key. The descriptor does not record one that format 1
/// dropped, or one that was added and dropped in a single transaction.
async fn has_former_keys(client: &Client, table: TableId) -> Result<bool> {
    let mut transaction = client.open_transaction();
    let lsn = transaction.fetch_read_position().await?.lsn;
    transaction.lease_history(lsn).await?;
    let options = ScanOptions { columns: Some(Vec::new()), ..ScanOptions::default() };
    let mut scan = transaction.open_scan(table, KeyRange::ALL, Snapshot::at(lsn), options);
    let mut has_former_key = false;
    while !has_former_key && let Some(mut batch) = transaction.next_batch(&mut scan).await? {
        while let Some(row) = batch.next_row() {
            has_former_key |= !is_generated_key(row.key);
        }
    }
    transaction.close_scan(scan);
    transaction.rollback().await?;
    Ok(has_former_key)
}

/// A row keeps its key when the primary key is dropped, and with it the values that those columns had then.
pub async fn replace_former_keys(
    config: &ClusterConfig,
    log: &LogClient,
    control: &ControlState,
    tables: &[TableId],
) -> Result<()> {
    let is_unkeyed = |table: &TableDescriptor| {
        table.index.is_none()
            && !table.columns.iter().flat_map(|column| &column.sql_type).any(|each| each.is_primary_key)
    };
    let tables: Vec<_> = tables.iter().map(|id| &control.tables[id]).filter(|table| is_unkeyed(table)).collect();
    if tables.is_empty()
        || config.iter_nodes(Role::Compute).next().is_none() && tables.iter().all(|table| table.lacks_sql_types())
    {
        return Ok(());
    }
    let client = Client::connect(config, SESSION_NAME, 0).await?;
    let mut failures = Vec::new();
    for table in tables {
        let replace_keys = async {
            if has_former_keys(&client, table.id).await? {
                rewrite_table(config, table).await?;
            }
            anyhow::Ok(())
        };
        // A concurrent statement may have dropped or rewritten the table.
        if let Err(error) = replace_keys.await
            && log.call_leader(&GetControlState).await?.tables.contains_key(&table.id)
        {
            failures.push(format!("{}: {error:#}", format_table_name(table)));
        }
    }
    ensure!(failures.is_empty(), "{}", failures.join("; "));
    Ok(())
}

/// Only a refused connection proves that the node's process is not running.
async fn is_stopped(node: &NodeConfig) -> bool {
    let result = tokio::time::timeout(CONNECT_TIMEOUT, tokio::net::TcpStream::connect(&node.address)).await;
    matches!(result, Ok(Err(error)) if error.kind() == std::io::ErrorKind::ConnectionRefused)
}

pub async fn purge_table(arguments: &PurgeArguments) -> Result<()> {
    let config = arguments.target.load_config()?;
    ensure!(config.iter_nodes(Role::Compactor).next().is_some(), "the cluster has no compactor");
    let transport = Transport::new(&config)?;
    let log = LogClient::new(&config, &transport);
    let control = log.call_leader(&GetControlState).await?;
    if arguments.end_history {
        control.version.require_version(ClusterVersion::V6.0, "--end-history-of-all-tables")?;
    }
    let (start_time, timeout) = (Instant::now(), Duration::from_secs(arguments.timeout));
    // A failure of the next two steps is reported after the request, so that all other deleted data is purged.
    let first_listing_result = list_unlinked_descendants(&config, &control.tables, &arguments.table).await;
    let tables = list_tables(&control.tables, &arguments.table, first_listing_result.as_deref().unwrap_or_default())?;
    let key_result = tokio::time::timeout(timeout, replace_former_keys(&config, &log, &control, &tables)).await;
    let key_result = key_result.unwrap_or_else(|_| Err(anyhow!("timed out after {timeout:?}")));
    let control = log.call_leader(&GetControlState).await?;
    // The replacement of keys gives a table new storage.
    let listing_result = list_unlinked_descendants(&config, &control.tables, &arguments.table).await;
    let tables = list_tables(&control.tables, &arguments.table, listing_result.as_deref().unwrap_or_default())?;
    require_no_open_build(&control, &tables)?;
    // The cluster does everything from here on. The rest of the command only hastens it and waits.
    let load_result = require_no_open_load(&control, &tables);
    let lsn = log.submit(Record::RequestPurge(tables.clone())).await?.lsn;
    load_result?;
    let message = "only a running compute node can list the table's inheritance children; run the purge again";
    first_listing_result.and(listing_result).context(message)?;
    key_result.context("the rows' keys may still hold the values of a dropped primary key; run the purge again")?;
    let run_purge = async |lsn: Lsn| {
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
        for node in call_page_servers(&config, &transport, "purge", purge_layers).await? {
            ensure!(
                is_stopped(node).await,
                "{} may be running but does not answer, so its layers may still hold deleted rows; it purges them when it \
                 reaches the log",
                node.name
            );
        }
        Ok(watermark)
    };
    let run_passes = async {
        let mut watermark = run_purge(lsn).await?;
        if !arguments.end_history {
            return Ok(());
        }
        loop {
            // Such keys expire only with the history, and a further pass then deletes their files and layers.
            let has_moved_keys = has_moved_keys(&config, watermark, lsn).await?;
            end_history(&config, &transport, watermark).await?;
            if !has_moved_keys {
                return anyhow::Ok(());
            }
            eprintln!("repeating the purge for the keys of rows whose primary key has changed");
            watermark = run_purge(log.submit(Record::RequestPurge(tables.clone())).await?.lsn).await?;
        }
    };
    tokio::time::timeout(timeout.saturating_sub(start_time.elapsed()), run_passes)
        .await
        .map_err(|_| anyhow!("the purge is still running after {timeout:?}"))??;
    println!("purged_lsn {lsn}");
    if arguments.end_history {
        println!(
            "The history of all tables has ended. The replaced files are deleted, unless a holder is listed below. \
             The log's files and the planner's statistics may hold erased values for longer."
        );
    } else {
        println!(
            "The replaced files are deleted after the retention period of {} s, unless a pin or a scan keeps them. Until \
             then earlier positions show the erased rows; --end-history-of-all-tables deletes them now.",
            config.settings.retention_seconds
        );
    }
    print_holders(&config, &log.call_leader(&GetControlState).await?, (&arguments.table, &tables), lsn).await
}
