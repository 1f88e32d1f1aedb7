//! Encodes a transaction's sorted rows as column files, and sends their blocks to the log. See [`waterline_types::job`].
//!
//! The caller's next rows, the encoding of one file and the sending of the previous one overlap.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use waterline_columnar::{DataFile, MemoryFileWriter};
use waterline_protocol::ClusterConfig;
use waterline_types::job::FileBlock;
use waterline_types::{
    ControlState, ErrorKind, Lsn, Record, Result, TableDescriptor, TableId, TransactionId, WriteBatch, error,
};

use super::Channel;
use crate::Client;
use crate::request::{FileRequest, Reply};

/// A commit may queue behind this many blocks of each incomplete file.
const MAX_UNCONFIRMED_BLOCKS: usize = 4;
const BLOCK_BYTES: usize = 256 << 10;
/// The transactions of one process that encode at once. Each holds up to three files in memory.
const MAX_ENCODER_COUNT: usize = 8;
const WATERMARK_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct FileLimits {
    encoder_permits: Semaphore,
    file_bytes: u64,
    /// How long a transfer waits for room in the log, or for its staging, while the watermark does not advance.
    stall_timeout: Duration,
}

impl FileLimits {
    pub fn new(config: &ClusterConfig) -> Self {
        Self {
            encoder_permits: Semaphore::new(MAX_ENCODER_COUNT),
            file_bytes: config.get_job_file_bytes(),
            stall_timeout: Duration::from_millis(config.settings.retry_timeout_ms),
        }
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
            FileRequest::Begin { descriptors, waits_for_staging } => {
                return self.begin_transfer(descriptors, waits_for_staging).await;
            }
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

    async fn begin_transfer(&mut self, descriptors: Vec<TableDescriptor>, waits_for_staging: bool) -> Result<Reply> {
        let mut control = self.client.fetch_control_state().await?;
        let position = (&control).into();
        descriptors.into_iter().for_each(|descriptor| control.put_table(descriptor));
        let runtime = self.cursors.runtime.clone();
        let (client, transaction) = self.get_or_begin_transaction();
        transaction.is_submitted = true;
        let (rows, receiver) = mpsc::channel(2);
        let task = runtime.spawn(run_transfer(client.clone(), transaction.id, control, receiver, waits_for_staging));
        transaction.background.files = Some(FileTransfer { rows, task: AbortOnDropHandle::new(task) });
        Ok(Reply::Position(position))
    }
}

async fn run_transfer(
    client: Client,
    transaction: TransactionId,
    control: ControlState,
    rows: mpsc::Receiver<WriteBatch>,
    waits_for_staging: bool,
) -> Result<u32> {
    let limits = &client.0.file_limits;
    let permit = limits.encoder_permits.acquire().await;
    let (sender, mut files) = mpsc::channel(1);
    let encoder = AbortOnDropHandle::new(tokio::spawn(encode_files(control, limits.file_bytes, rows, sender)));
    let (mut block_count, mut last_block_lsn) = (0, Lsn::ZERO);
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
        let replies = futures::stream::iter(submissions).buffered(MAX_UNCONFIRMED_BLOCKS);
        last_block_lsn = replies.try_fold(last_block_lsn, |lsn, reply| future::ok(lsn.max(reply.lsn))).await?;
    }
    encoder.await.map_err(|cause| error!(Internal, "the file encoder failed: {cause}"))??;
    drop(permit);
    if waits_for_staging {
        wait_for_staging(&client, last_block_lsn).await?;
    }
    Ok(block_count)
}

/// Fails once the watermark has not advanced for the stall timeout.
struct TieringWait {
    watermark: Lsn,
    progress_time: Instant,
}

impl TieringWait {
    fn new() -> Self {
        Self { watermark: Lsn::MAX, progress_time: Instant::now() }
    }

    /// Sleeps for one interval, and returns the watermark. `cause` is the message of the failure.
    async fn poll_watermark(&mut self, client: &Client, cause: &str) -> Result<Lsn> {
        tokio::time::sleep(WATERMARK_POLL_INTERVAL).await;
        let watermark = client.fetch_read_position().await?.watermark_lsn;
        if watermark != self.watermark {
            *self = Self { watermark, progress_time: Instant::now() };
        } else if self.progress_time.elapsed() > client.0.file_limits.stall_timeout {
            return Err(error!(DiskFull, "{cause}"));
        }
        Ok(watermark)
    }
}

async fn wait_for_staging(client: &Client, lsn: Lsn) -> Result<()> {
    let cause = "the column files of a bulk load were not tiered within settings.retry_timeout_ms";
    let mut wait = TieringWait::new();
    while wait.poll_watermark(client, cause).await? < lsn {}
    Ok(())
}

/// The log admits a file as a whole, at its first block. A refusal leaves the transaction open.
async fn submit_first_block(client: &Client, block: FileBlock) -> Result<()> {
    let mut wait = TieringWait::new();
    loop {
        let refusal = match client.0.log.submit(Record::FileBlock(block.clone())).await {
            Err(error) if error.kind == ErrorKind::Overloaded => error,
            result => return result.map(drop),
        };
        wait.poll_watermark(client, &refusal.message).await?;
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
