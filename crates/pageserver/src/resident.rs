//! Keeps declared tables, and small busy ones, wholly on the page server, so that no read of them is cold.
//!
//! A shard is reported as ready only after the tables that are busy on the other page servers have been loaded for it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::TryStreamExt;
use tokio::task::block_in_place;
use waterline_columnar::Projection;
use waterline_protocol::page::{GetBusyTables, PageRequest};
use waterline_protocol::transport::Peer;
use waterline_types::{Direction, KeyRange, Lsn, Result, ShardId, ShardSet, TableDescriptor, TableId};

use crate::node::Node;
use crate::server::Server;
use crate::store::Entry;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
const FAILURE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const PEER_TIMEOUT: Duration = Duration::from_millis(300);
/// After this long a shard is ready even if it is not warm: cold reads are better than none.
const WARM_UP_TIMEOUT: Duration = Duration::from_secs(60);
/// A table is busy if its recent reads reach this count, and one for each `ROWS_PER_READ` rows.
const MIN_READ_COUNT: u64 = 32;
const ROWS_PER_READ: u64 = 2000;
/// The assumed size of row pages relative to column files.
const ROW_PAGE_EXPANSION: u64 = 4;

pub async fn load_resident_tables(node: Arc<Node>, server: Arc<Server>) -> Result<()> {
    let peers = node.connect_to_peers();
    let mut declared_tables = (0, Vec::new());
    loop {
        let manifest = Arc::clone(server.cold.get_newest_view().get_manifest());
        if declared_tables.0 != manifest.number {
            let tables = manifest.control.tables.values().filter(|table| is_declared(&node, table));
            declared_tables = (manifest.number, tables.map(|table| table.id).collect());
        }
        let shards = server.store.get_view().get_served_shards();
        let is_warm = shards.is_subset(&node.warm_shards.lock());
        let usage = server.usage.get_recent_usage().into_iter();
        let mut read_counts: Vec<_> = usage.map(|(table, usage)| (table, usage.cold_row_count)).collect();
        if !is_warm {
            read_counts.extend(server.list_busy_tables());
            read_counts.extend(fetch_busy_tables(&peers).await);
        }
        let busy_tables = read_counts.into_iter().filter(|&(table, count)| is_busy(&node, &server, table, count));
        let tables: BTreeSet<TableId> = busy_tables.map(|(table, _)| table).collect();
        let load = load_tables(&node, &server, declared_tables.1.iter().copied().chain(tables), shards);
        let result = if is_warm { Ok(load.await) } else { tokio::time::timeout(WARM_UP_TIMEOUT, load).await };
        *node.warm_shards.lock() = shards;
        if let Ok(Err(error)) = result {
            tracing::warn!(%error, "cannot load a resident table");
            tokio::time::sleep(FAILURE_RETRY_INTERVAL).await;
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

impl Server {
    /// Returns the tables in use, each with its recent reads. A resident table is always busy.
    pub fn list_busy_tables(&self) -> Vec<(TableId, u64)> {
        let usage = self.usage.get_recent_usage().into_iter().map(|(table, usage)| (table, usage.read_count));
        usage.chain(self.store.get_view().list_resident_tables().into_iter().map(|table| (table, u64::MAX))).collect()
    }
}

async fn fetch_busy_tables(peers: &[Peer<PageRequest>]) -> Vec<(TableId, u64)> {
    let calls = peers.iter().map(|peer| peer.call_with_timeout(&GetBusyTables, PEER_TIMEOUT));
    futures::future::join_all(calls).await.into_iter().flatten().flatten().collect()
}

fn is_declared(node: &Node, table: &TableDescriptor) -> bool {
    let mut names = node.context.config.settings.resident_tables.iter();
    names.any(|name| *name == table.name || *name == format!("{}.{}", table.namespace, table.name))
}

fn is_busy(node: &Node, server: &Server, table: TableId, read_count: u64) -> bool {
    server.cold.get_newest_view().get_table_files(table).is_some_and(|files| {
        let row_count = files.get_live_row_count();
        read_count >= MIN_READ_COUNT.max(row_count / ROWS_PER_READ)
            && row_count <= node.context.config.settings.max_resident_table_rows
            // The scan that loads the table may hold all its overlapping files at once.
            && files.get_data_bytes() <= node.budget.column_cache_bytes
    })
}

/// Skips the tables that are already local or do not fit the budget.
async fn load_tables(
    node: &Node,
    server: &Server,
    tables: impl Iterator<Item = TableId>,
    shards: ShardSet,
) -> Result<()> {
    for table in tables {
        let view = server.store.get_view();
        if view.get_horizon(&shards)? == Lsn::ZERO || view.get_resident_lsn(table, &shards).is_some() {
            continue;
        }
        drop(view);
        let lsn = server.get_evictable_lsn();
        let files = server.cold.column_store.view_at(lsn).await?;
        let expected_bytes =
            files.get_table_files(table).map_or(0, |files| ROW_PAGE_EXPANSION * files.get_data_bytes());
        if server.store.get_usage(lsn).resident_bytes + expected_bytes <= node.budget.resident_bytes {
            load_table(server, &files, table, shards).await?;
        }
    }
    Ok(())
}

async fn load_table(server: &Server, files: &waterline_columnar::View, table: TableId, shards: ShardSet) -> Result<()> {
    let start = Instant::now();
    let mut batches = files.scan_rows(table, KeyRange::ALL, Direction::Forward, Projection::All);
    let mut writer = server.store.create_layer_writer()?;
    while let Some(rows) = batches.try_next().await? {
        block_in_place(|| {
            let mut rows = rows.iter().filter(|row| shards.contains(ShardId::for_key(&row.key)));
            rows.try_for_each(|row| {
                writer.push_entry(table, Entry { key: &row.key, lsn: row.lsn, row: Some(&row.row) })
            })
        })?;
    }
    if server.store.add_resident_table(table, writer, files.get_lsn(), shards)? {
        tracing::info!(%table, lsn = %files.get_lsn(), elapsed = ?start.elapsed(), "loaded a resident table");
    }
    Ok(())
}
