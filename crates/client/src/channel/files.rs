//! Encodes a transaction's sorted rows as column files, and sends their blocks to the log. See [`waterline_types::job`].
//!
//! The caller's next rows, the encoding of one file and the sending of the previous one overlap.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use waterline_columnar::{COLUMN_WRITER_BYTES, DataFile, MemoryFileWriter};
use waterline_protocol::ClusterConfig;
use waterline_types::job::FileBlock;
use waterline_types::{
    ControlState, ErrorKind, KeyRange, Record, Result, TableDescriptor, TableId, TransactionId, WriteBatch, error,
};

use super::Channel;
use crate::cluster::RangeScan;
use crate::request::{FileRequest, Reply, ScanSpec};
use crate::{Client, ScanOptions};

/// A commit may queue behind this many blocks of each incomplete file.
const MAX_UNCONFIRMED_BLOCKS: usize = 4;
const BLOCK_BYTES: usize = 256 << 10;
/// The transactions of one process that encode at once. Each holds up to three files in memory.
const MAX_ENCODER_COUNT: u64 = 8;
const ADMISSION_RETRY_INTERVAL: Duration = Duration::from_millis(10);
const CONCURRENT_SCAN_COUNT: usize = 16;

pub(crate) struct FileLimits {
    /// One for each KiB of column writers.
    encoder_permits: Arc<Semaphore>,
    capacity_kib: u64,
    file_bytes: u64,
    /// How long a file waits for room in the log while the watermark does not advance.
    stall_timeout: Duration,
}

impl FileLimits {
    pub fn new(config: &ClusterConfig, capacity_bytes: u64) -> Self {
        let capacity_kib = (capacity_bytes >> 10).max(MAX_ENCODER_COUNT);
        Self {
            encoder_permits: Arc::new(Semaphore::new(capacity_kib as usize)),
            capacity_kib,
            file_bytes: config.get_job_file_bytes(),
            stall_timeout: Duration::from_millis(config.settings.retry_timeout_ms),
        }
    }

    async fn reserve_encoder(&self, column_count: usize) -> OwnedSemaphorePermit {
        let size_bytes = (column_count * COLUMN_WRITER_BYTES) as u64;
        let size_kib = (size_bytes >> 10).clamp(self.capacity_kib / MAX_ENCODER_COUNT, self.capacity_kib);
        self.encoder_permits.clone().acquire_many_owned(size_kib as u32).await.expect("the semaphore is never closed")
    }
}

/// Dropping it stops the transfer.
pub(super) struct FileTransfer {
    rows: mpsc::Sender<WriteBatch>,
    /// Returns the number of blocks.
    task: AbortOnDropHandle<Result<u32>>,
}

impl Channel {
    pub(super) async fn execute_file_request(&mut self, request: FileRequest) -> Result<Reply> {
        let (rows, is_last) = match request {
            FileRequest::ListEmptyTables(tables) => return self.list_empty_tables(tables).await.map(Reply::Tables),
            FileRequest::Begin { descriptors, tables } => return self.begin_transfer(descriptors, &tables).await,
            FileRequest::IndexBuild(request) => return self.execute_index_build_request(request).await,
            FileRequest::Append(rows) => (rows, false),
            FileRequest::Finish(rows) => (rows, true),
        };
        let background = &mut self.get_or_begin_transaction().1.background;
        let transfer = background.files.take().ok_or_else(|| error!(Internal, "no file transfer has begun"))?;
        if transfer.rows.send(rows).await.is_ok() && !is_last {
            background.files = Some(transfer);
            return Ok(Reply::Done);
        }
        drop(transfer.rows);
        transfer
            .task
            .await
            .map_err(|cause| error!(Internal, "the file transfer failed: {cause}"))?
            .map(Reply::BlockCount)
    }

    /// An index counts as empty if its table is. A table that cannot be read does not.
    async fn list_empty_tables(&mut self, mut tables: Vec<TableId>) -> Result<Vec<TableId>> {
        if tables.is_empty() {
            return Ok(tables);
        }
        let (client, control) = (&self.client, self.client.fetch_control_state().await?);
        let get_owner =
            |id: &TableId| control.tables.get(id).and_then(|table| table.index).map_or(*id, |index| index.table);
        let mut is_empty: BTreeMap<_, _> = tables.iter().map(|table| (get_owner(table), false)).collect();
        // The manifest spares a table with rows a cold read. If it is outdated, the rows take the general path.
        let manifest = client.get_column_store().get_manifest().unwrap_or_default();
        let lacks_tiered_rows =
            |id: &TableId| manifest.tables.get(id).is_none_or(|files| files.get_live_row_count() == 0);
        let _snapshot_guard = client.hold_snapshot(control.lsn);
        let scan_table = |table| {
            let options = ScanOptions { columns: Some(Vec::new()), row_count_hint: Some(1), ..ScanOptions::default() };
            let scan =
                RangeScan::open(client.clone(), ScanSpec { table, range: KeyRange::ALL, lsn: control.lsn, options });
            async move { (table, async { scan.await?.read_batch().await }.await.is_ok_and(|rows| rows.is_empty())) }
        };
        let scans: Vec<_> = is_empty.keys().copied().filter(lacks_tiered_rows).map(scan_table).collect();
        is_empty.extend(futures::stream::iter(scans).buffered(CONCURRENT_SCAN_COUNT).collect::<Vec<_>>().await);
        tables.retain(|table| is_empty[&get_owner(table)]);
        Ok(tables)
    }

    async fn begin_transfer(&mut self, descriptors: Vec<TableDescriptor>, tables: &[TableId]) -> Result<Reply> {
        let mut control = self.client.fetch_control_state().await?;
        let position = (&control).into();
        descriptors.into_iter().for_each(|descriptor| control.put_table(descriptor));
        // The caller keeps its rows while it waits.
        let column_count =
            tables.iter().filter_map(|id| Some(control.tables.get(id)?.columns.len())).max().unwrap_or(0);
        let permit = self.client.0.file_limits.reserve_encoder(column_count).await;
        let runtime = self.cursors.runtime.clone();
        let (client, transaction) = self.get_or_begin_transaction();
        transaction.is_submitted = true;
        let (rows, receiver) = mpsc::channel(2);
        let task = runtime.spawn(run_transfer(client.clone(), transaction.id, control, receiver, permit));
        transaction.background.files = Some(FileTransfer { rows, task: AbortOnDropHandle::new(task) });
        Ok(Reply::Position(position))
    }
}

async fn run_transfer(
    client: Client,
    transaction: TransactionId,
    control: ControlState,
    rows: mpsc::Receiver<WriteBatch>,
    _permit: OwnedSemaphorePermit,
) -> Result<u32> {
    let limits = &client.0.file_limits;
    let (sender, mut files) = mpsc::channel(1);
    let encoder = AbortOnDropHandle::new(tokio::spawn(encode_files(control, limits.file_bytes, rows, sender)));
    let mut block_count = 0;
    while let Some((descriptor, content)) = files.recv().await {
        let descriptor = postcard::to_stdvec(&descriptor)?.into();
        let first =
            FileBlock { transaction, index: block_count, remaining_bytes: content.len() as u64, bytes: descriptor };
        submit_first_block(&client, first).await?;
        let blocks = (block_count + 1..).zip((0..content.len()).step_by(BLOCK_BYTES)).map(|(index, start)| {
            let end = content.len().min(start + BLOCK_BYTES);
            let remaining_bytes = (content.len() - end) as u64;
            client.0.log.submit(Record::FileBlock(FileBlock {
                transaction,
                index,
                remaining_bytes,
                bytes: content.slice(start..end),
            }))
        });
        let submissions: Vec<_> = blocks.collect();
        block_count += 1 + submissions.len() as u32;
        futures::stream::iter(submissions).buffered(MAX_UNCONFIRMED_BLOCKS).try_collect::<Vec<_>>().await?;
    }
    encoder.await.map_err(|cause| error!(Internal, "the file encoder failed: {cause}"))??;
    Ok(block_count)
}

/// The log admits a file as a whole, at its first block. A refusal leaves the transaction open.
async fn submit_first_block(client: &Client, block: FileBlock) -> Result<()> {
    let (mut watermark, mut progress_time) = (None, Instant::now());
    loop {
        let refusal = match client.0.log.submit(Record::FileBlock(block.clone())).await {
            Err(error) if error.kind == ErrorKind::Overloaded => error,
            result => return result.map(drop),
        };
        let current_watermark = client.fetch_read_position().await?.watermark_lsn;
        if watermark.replace(current_watermark) != Some(current_watermark) {
            progress_time = Instant::now();
        } else if progress_time.elapsed() > client.0.file_limits.stall_timeout {
            return Err(error!(DiskFull, "{}", refusal.message));
        }
        tokio::time::sleep(ADMISSION_RETRY_INTERVAL).await;
    }
}

async fn encode_files(
    control: ControlState,
    file_bytes: u64,
    mut rows: mpsc::Receiver<WriteBatch>,
    files: mpsc::Sender<(DataFile, Bytes)>,
) -> Result<()> {
    let mut current: Option<(TableId, MemoryFileWriter)> = None;
    while let Some(batch) = rows.recv().await {
        for write in batch.iter().collect::<Vec<_>>() {
            let finished =
                current.take_if(|(table, writer)| *table != write.table || writer.get_size_bytes() >= file_bytes);
            if let Some((_, writer)) = finished {
                finish_file(writer, &files).await?;
            }
            let (Some(table), Some(row)) = (control.tables.get(&write.table), write.row) else {
                return Err(error!(SerializationFailure, "table {} was altered or dropped concurrently", write.table));
            };
            current
                .get_or_insert_with(|| (table.id, MemoryFileWriter::new(table)))
                .1
                .append_row(write.key, row)
                .await?;
        }
    }
    match current {
        Some((_, writer)) => finish_file(writer, &files).await,
        None => Ok(()),
    }
}

async fn finish_file(writer: MemoryFileWriter, files: &mpsc::Sender<(DataFile, Bytes)>) -> Result<()> {
    let slot = files.reserve().await.map_err(|_| error!(Canceled, "the file transfer has ended"))?;
    slot.send(writer.finish().await?);
    Ok(())
}
