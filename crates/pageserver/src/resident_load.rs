//! Reads the copy of a resident table from the column files, several key ranges at a time.
//!
//! A load holds no lease. If its files are collected, or the store fails, it continues behind its last key on a newer manifest.
//! Invariant: rows that were read at different LSNs are linked only by `Store::extend_resident_table`.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::TryStreamExt;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::block_in_place;
use tokio_util::task::AbortOnDropHandle;
use waterline_columnar::{OrderedScanOptions, Projection, View};
use waterline_protocol::change_batch::{Change, ChangeBatch};
use waterline_types::{Direction, KeyRange, Lsn, Result, ShardId, ShardSet, TableId, error};

use crate::store::{Entry, LayerWriter, Store, TransferredRows};

/// The rows of a range that wait for the earlier ranges to be written.
const RANGE_BUFFER_BYTES: usize = 32 << 20;
/// The column files of a range. Its rows then fit the buffer if the server has at most half of the shards.
const RANGE_FILE_BYTES: u64 = 16 << 20;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

pub struct ResidentLoad {
    pub table: TableId,
    /// At most the id of the writer's file.
    pub min_file_id: u64,
    /// Whether the last attempt wrote a row.
    pub has_progressed: bool,
    shards: ShardSet,
    writer: LayerWriter,
    unread_keys: KeyRange,
    /// The positions at which the written rows were read.
    lsns: RangeInclusive<Lsn>,
    has_write_failed: bool,
    start_time: Instant,
}

/// Rows, and their share of the range's buffer.
type BufferedRows = (ChangeBatch, OwnedSemaphorePermit);

impl ResidentLoad {
    pub fn start(store: &Store, table: TableId, shards: ShardSet, lsn: Lsn) -> Result<Self> {
        let min_file_id = store.get_next_file_id();
        let writer = store.create_layer_writer()?;
        Ok(Self {
            table,
            min_file_id,
            has_progressed: false,
            shards,
            writer,
            unread_keys: KeyRange::ALL,
            lsns: lsn..=lsn,
            has_write_failed: false,
            start_time: Instant::now(),
        })
    }

    /// Returns whether the file is intact and has rows, and the layers still have every change of those.
    pub fn can_resume(&self, store: &Store) -> bool {
        let view = store.get_view();
        let shards = self.shards.intersect(&view.get_served_shards());
        !self.has_write_failed
            && self.unread_keys != KeyRange::ALL
            && view.get_min_base_lsn(self.table, &shards).is_ok_and(|lsn| lsn <= *self.lsns.start())
    }

    /// Reads the remaining rows, one range on each thread of `runtime`. Returns false if the copy would exceed `max_bytes`.
    pub async fn read_rows(&mut self, files: &View, runtime: &Handle, max_bytes: u64) -> Result<bool> {
        (self.lsns, self.has_progressed) = (*self.lsns.start()..=files.get_lsn(), false);
        let ranges = self.split_unread_keys(files).await?;
        let (table, shards, range_count) = (self.table, self.shards, ranges.len());
        let start_reader = |range| {
            let (sender, receiver) = mpsc::unbounded_channel();
            let reader = AbortOnDropHandle::new(runtime.spawn(read_range(files.clone(), table, range, shards, sender)));
            (reader, receiver)
        };
        let mut readers = ranges.into_iter().map(start_reader);
        let mut running_readers: VecDeque<_> = readers.by_ref().take(runtime.metrics().num_workers()).collect();
        let mut progress_time = Instant::now();
        while let Some((reader, mut receiver)) = running_readers.pop_front() {
            while let Some((rows, _permit)) = receiver.recv().await {
                block_in_place(|| self.write_rows(&rows))?;
                if self.writer.get_byte_count() > max_bytes {
                    return Ok(false);
                }
            }
            reader.await.map_err(|cause| error!(Internal, "the read of a key range failed: {cause}"))??;
            running_readers.extend(readers.next());
            if progress_time.elapsed() >= PROGRESS_INTERVAL {
                progress_time = Instant::now();
                let unread_range_count = readers.len() + running_readers.len();
                tracing::info!(%table, unread_range_count, range_count, "loading a resident table");
            }
        }
        Ok(true)
    }

    async fn split_unread_keys(&self, files: &View) -> Result<Vec<KeyRange>> {
        let Some(table_files) = files.get_table_files(self.table) else { return Ok(Vec::new()) };
        let range_count = table_files.get_data_bytes().div_ceil(RANGE_FILE_BYTES);
        if range_count <= 1 {
            return Ok(vec![self.unread_keys.clone()]);
        }
        let unread_files = table_files.iter_overlapping_files(self.unread_keys.clone(), Direction::Forward).collect();
        let mut start_keys =
            files.split_key_space(unread_files, table_files.get_live_row_count() / range_count).await?;
        start_keys.retain(|key| *key > self.unread_keys.start);
        let starts = std::iter::once(self.unread_keys.start.clone()).chain(start_keys.clone());
        let ends = start_keys.into_iter().chain([KeyRange::ALL.end]);
        Ok(starts.zip(ends).map(|(start, end)| KeyRange { start, end }).collect())
    }

    fn write_rows(&mut self, rows: &ChangeBatch) -> Result<()> {
        let Some(last_row) = rows.get_last() else { return Ok(()) };
        self.has_write_failed = true;
        rows.iter()
            .try_for_each(|Change { key, lsn, row }| self.writer.push_entry(self.table, Entry { key, lsn, row }))?;
        (self.has_write_failed, self.has_progressed) = (false, true);
        self.unread_keys.start = KeyRange::for_key(last_row.key).end;
        Ok(())
    }

    pub fn link_copy(self, store: &Store) -> Result<()> {
        let Self { table, shards, writer, lsns, .. } = self;
        let (min_lsn, lsn) = lsns.into_inner();
        if min_lsn < lsn {
            let missing_shards = shards.subtract(&store.get_view().get_resident_shards(table));
            let rows = TransferredRows { writer, shards: missing_shards, min_lsn };
            store.extend_resident_table(table, vec![rows], lsn, shards)?;
        } else if !store.add_resident_table(table, writer, lsn, shards)? {
            return Ok(());
        }
        let kind = if TableId::CATALOG_TABLES.contains(&table) { "catalog" } else { "resident" };
        tracing::info!(%table, %min_lsn, %lsn, elapsed = ?self.start_time.elapsed(), "loaded a {kind} table");
        Ok(())
    }
}

async fn read_range(
    files: View,
    table: TableId,
    key_range: KeyRange,
    shards: ShardSet,
    sender: mpsc::UnboundedSender<BufferedRows>,
) -> Result<()> {
    let free_bytes = Arc::new(Semaphore::new(RANGE_BUFFER_BYTES));
    let options = OrderedScanOptions {
        key_range,
        direction: Direction::Forward,
        projection: Projection::All,
        ranges: Vec::new(),
        is_long: false,
    };
    let mut batches = files.scan_sorted_rows(table, options);
    while let Some(batch) = batches.try_next().await? {
        let rows = (0..).map_while(|index| batch.get_row(index));
        let rows = rows.filter(|(key, ..)| shards.contains(ShardId::for_key(key)));
        let rows: ChangeBatch = rows.map(|(key, lsn, row)| Change { key, lsn, row: Some(row) }).collect();
        let byte_count = rows.get_byte_count().min(RANGE_BUFFER_BYTES) as u32;
        let permit =
            Arc::clone(&free_bytes).acquire_many_owned(byte_count).await.expect("the semaphore is never closed");
        // The receiver is dropped together with this task.
        let _ = sender.send((rows, permit));
    }
    Ok(())
}
