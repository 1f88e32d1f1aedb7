//! Keeps small, busy tables wholly on the page server, so that no read of them goes to object storage.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::TryStreamExt;
use tokio::task::block_in_place;
use waterline_columnar::Projection;
use waterline_types::{Direction, KeyRange, Result, ShardId, ShardSet, TableId};

use crate::node::Node;
use crate::server::Server;
use crate::store::Entry;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Cold reads are counted over this interval.
const COUNT_INTERVAL: Duration = Duration::from_secs(10);
/// A table is loaded once its cold reads in one interval reach this count, and one for each `ROWS_PER_COLD_READ` rows.
const MIN_COLD_READ_COUNT: u64 = 32;
const ROWS_PER_COLD_READ: u64 = 2000;
const MAX_ROW_COUNT: u64 = 2_000_000;
/// The assumed size of row pages relative to column files.
const ROW_PAGE_EXPANSION: u64 = 4;

pub async fn load_busy_tables(node: Arc<Node>, server: Arc<Server>) -> Result<()> {
    let mut read_counts = BTreeMap::<TableId, u64>::new();
    let mut interval_start = Instant::now();
    loop {
        let shards = server.store.get_view().get_served_shards();
        *node.warm_shards.lock() = shards;
        tokio::time::sleep(CHECK_INTERVAL).await;
        if interval_start.elapsed() >= COUNT_INTERVAL {
            (read_counts, interval_start) = (BTreeMap::new(), Instant::now());
        }
        for (table, count) in server.cold.take_read_counts() {
            *read_counts.entry(table).or_default() += count;
        }
        let is_busy = |table: &TableId, count: &mut u64| is_worth_loading(&node, &server, *table, *count, &shards);
        for (table, _) in read_counts.extract_if(.., is_busy).collect::<Vec<_>>() {
            if let Err(error) = load_table(&server, table, shards).await {
                tracing::warn!(%table, %error, "cannot load a resident table");
            }
        }
    }
}

fn is_worth_loading(node: &Node, server: &Server, table: TableId, read_count: u64, shards: &ShardSet) -> bool {
    let view = server.cold.get_newest_view();
    let Some(files) = view.get_table_files(table) else { return false };
    let resident_bytes = server.store.get_usage(view.get_lsn()).resident_bytes;
    read_count >= MIN_COLD_READ_COUNT.max(files.get_live_row_count() / ROWS_PER_COLD_READ)
        && files.get_live_row_count() <= MAX_ROW_COUNT
        && resident_bytes + ROW_PAGE_EXPANSION * files.get_data_bytes() <= node.budget.resident_bytes
        && server.store.get_view().get_resident_lsn(table, shards).is_none()
}

async fn load_table(server: &Server, table: TableId, shards: ShardSet) -> Result<()> {
    let (start, lsn) = (Instant::now(), server.get_evictable_lsn());
    let view = server.cold.column_store.view_at(lsn).await?;
    let mut batches = view.scan_rows(table, KeyRange::ALL, Direction::Forward, Projection::All);
    let mut writer = server.store.create_layer_writer()?;
    while let Some(rows) = batches.try_next().await? {
        block_in_place(|| {
            let mut rows = rows.iter().filter(|row| shards.contains(ShardId::for_key(&row.key)));
            rows.try_for_each(|row| {
                writer.push_entry(table, Entry { key: &row.key, lsn: row.lsn, row: Some(&row.row) })
            })
        })?;
    }
    if server.store.add_resident_table(table, writer, lsn, shards)? {
        tracing::info!(%table, %lsn, elapsed = ?start.elapsed(), "loaded a resident table");
    }
    Ok(())
}
