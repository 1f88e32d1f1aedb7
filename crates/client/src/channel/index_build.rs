//! Executes the requests of an index build.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use tokio_util::task::AbortOnDropHandle;
use waterline_protocol::log::ReadPosition;
use waterline_transaction::{ChangeSource, ChangedKeyPage, IndexBuildRequest};
use waterline_types::{Direction, KeyRange, Lsn, Result, TableId, error};

use super::Channel;
use crate::Client;
use crate::request::{KeySample, Reply};

const WATERMARK_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_CHANGED_KEY_COUNT: usize = 32 << 10;
const MIN_TASK_COUNT: u64 = 16;
/// Each task's start key is in the control state, and its entries are one sorted run.
const MAX_TASK_COUNT: u64 = 1024;
const TASK_ROW_COUNT: u64 = 4_000_000;

impl Channel {
    pub(super) async fn execute_index_build_request(&mut self, request: IndexBuildRequest) -> Result<Reply> {
        // Merging keys must not delay the requests of other transactions.
        let task = AbortOnDropHandle::new(self.cursors.runtime.spawn(execute_request(self.client.clone(), request)));
        task.await.map_err(|cause| error!(Internal, "a request of an index build failed: {cause}"))?
    }
}

async fn execute_request(client: Client, request: IndexBuildRequest) -> Result<Reply> {
    match request {
        IndexBuildRequest::SplitTable { table, lsn, min_row_count } => {
            split_table(&client, table, lsn, min_row_count).await.map(Reply::KeySample)
        }
        IndexBuildRequest::WaitForFold(lsn) => wait_for_fold(&client, lsn).await.map(Reply::Position),
        IndexBuildRequest::FindDuplicate { job, index } => {
            wait_for_fold(&client, client.fetch_read_position().await?.commit_lsn).await?;
            let view = client.get_column_store().view_at(Lsn::MAX).await?;
            let _snapshot_guard = client.hold_snapshot(view.get_lsn());
            let duplicate = view.find_duplicate_key(job, &[index].into()).await?;
            Ok(Reply::Duplicate(duplicate.map(|duplicate| (duplicate.row.key, duplicate.row.row))))
        }
        IndexBuildRequest::ListChangedKeys { table, range, after, through, source } => {
            let keys = match source {
                ChangeSource::PageServers => list_hot_changes(&client, table, range, after, through).await?,
                ChangeSource::ColumnFiles => {
                    metrics::counter!("waterline_client_file_comparisons_total").increment(1);
                    let (older, newer) = (client.open_view(after).await?, client.open_view(through).await?);
                    newer.list_changed_keys(&older, table, range, MAX_CHANGED_KEY_COUNT).await?
                }
            };
            Ok(Reply::ChangedKeys(ChangedKeyPage { keys }))
        }
    }
}

async fn split_table(client: &Client, table: TableId, lsn: Lsn, min_row_count: u64) -> Result<KeySample> {
    // A build on hot rows also works in an outage of the object store.
    let _ = client.get_column_store().advance_to(client.fetch_read_position().await?.watermark_lsn).await;
    let manifest = client.get_column_store().get_manifest().unwrap_or_default();
    let tiered_row_count = manifest.tables.get(&table).map_or(0, |files| files.get_live_row_count());
    if tiered_row_count < min_row_count.max(1) {
        return Ok(KeySample { tiered_row_count, keys: vec![Bytes::new()] });
    }
    let view = client.open_view(lsn).await?;
    let files = view.get_table_files(table).map(|files| files.get_data_files().values().cloned().collect());
    let task_count = (tiered_row_count / TASK_ROW_COUNT).clamp(MIN_TASK_COUNT, MAX_TASK_COUNT);
    let keys = view.split_key_space(files.unwrap_or_default(), tiered_row_count.div_ceil(task_count)).await?;
    Ok(KeySample { tiered_row_count, keys })
}

pub(super) async fn wait_for_fold(client: &Client, lsn: Lsn) -> Result<ReadPosition> {
    loop {
        let position = client.fetch_read_position().await?;
        if position.watermark_lsn >= lsn {
            return client.get_column_store().advance_to(position.watermark_lsn).await.map(|()| position);
        }
        tokio::time::sleep(WATERMARK_POLL_INTERVAL).await;
    }
}

async fn list_hot_changes(
    client: &Client,
    table: TableId,
    range: KeyRange,
    after: Lsn,
    through: Lsn,
) -> Result<Vec<Bytes>> {
    let (mut pages, mut keys) =
        (pin!(client.scan_changes(table, range, Direction::Forward, after, through)), Vec::new());
    while keys.len() < MAX_CHANGED_KEY_COUNT
        && let Some(mut changes) = pages.try_next().await?
    {
        while let Some(change) = changes.get_first() {
            keys.push(Bytes::copy_from_slice(change.key));
            changes.remove_first();
        }
    }
    Ok(keys)
}
