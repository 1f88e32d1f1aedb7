//! The committed rows of a key range at a position L, in key order.
//!
//! They are the rows of the column files committed at or below a base position B, masked by the page servers' changes
//! in (B, L]. Any B from the eviction horizon to the watermark is correct. The horizon avoids object storage while a
//! range is hot; the watermark spares the page servers a large scan. For a resident table B is 0, and the page
//! servers return every row. A scan that has chosen the watermark continues from the horizon if the object store fails.

use std::cmp::Ordering;
use std::mem;
use std::pin::pin;

use futures::TryStreamExt;
use futures::stream::BoxStream;
use tokio::sync::OwnedSemaphorePermit;
use waterline_columnar::{OrderedScanOptions, Projection, SortedRows};
use waterline_protocol::change_batch::{Change, ChangeBatch};
use waterline_protocol::page::{GetChanges, MIN_CHANGES_BYTES};
use waterline_transaction::row_batch::RowBatchBuilder;
use waterline_types::{Error, ErrorKind, KeyRange, Lsn, Result, ShardSet};

use super::idle_buffers::IdleBuffers;
use super::reads::{MAX_CHANGES_PER_REQUEST, get_range_shards};
use super::{Client, SnapshotGuard};
use crate::fast_path::FastPath;
use crate::request::ScanSpec;
use crate::{Origin, RowBatch, RowRef, ScanOptions};

const MAX_BATCH_ROWS: u32 = 16 * 1024;
const MAX_BATCH_BYTES: usize = 1024 * 1024;
/// A scan with smaller batches keeps its buffers without a permit.
const MIN_BUDGETED_BATCH_BYTES: usize = 64 * 1024;
const DEFAULT_FIRST_BATCH_ROWS: u32 = 1024;
/// A scan that expects at most this many rows reads its first batch from column files without a permit.
const MAX_SHORT_SCAN_ROWS: u32 = 256;
/// With more page servers, a scan requests less from each.
const FULL_PAGE_SERVER_COUNT: usize = 2;
/// A scan of at least this many tiered rows reads them from the column files even if they are hot.
const LARGE_SCAN_ROWS: u64 = 100_000;

pub(crate) struct RangeScan {
    client: Client,
    cold_options: OrderedScanOptions,
    /// Its range starts after the last buffered change.
    request: GetChanges,
    changes: ChangeBatch,
    has_more_changes: bool,
    cold_source: ColdSource,
    /// A base at which the column files have no row of the range.
    empty_base_lsn: Lsn,
    cold_rows: SortedRows,
    cold_index: usize,
    batch_rows: u32,
    /// Holds the position of the column files, which may be below the scan's.
    view_guard: Option<SnapshotGuard>,
    buffer_permit: Option<OwnedSemaphorePermit>,
    /// Holds `buffer_permit` and the buffers between batches.
    idle_buffers: Option<IdleBuffers<ScanBuffers>>,
    /// Lets a scan without `buffer_permit` read column files for the current batch.
    cold_permit: Option<OwnedSemaphorePermit>,
    /// The size of a permit for the open column files, or 0 if the range has none.
    cold_weight: u32,
    is_short: bool,
    has_read_column_files: bool,
    has_released_buffers: bool,
    /// Whether B is the watermark by choice, so that the page servers may hold the rows too.
    prefers_column_files: bool,
    /// Why the scan has left the watermark. It fails with this error, and without a second wait, if it needs a file.
    store_error: Option<Error>,
    /// Of the rows that were returned so far.
    last_key: Option<Vec<u8>>,
}

enum ColdSource {
    Unopened,
    Open(BoxStream<'static, Result<SortedRows>>),
    Exhausted,
}

pub(super) struct ScanBuffers {
    changes: ChangeBatch,
    cold_source: ColdSource,
    cold_rows: SortedRows,
    permit: OwnedSemaphorePermit,
}

impl RangeScan {
    pub async fn open(client: Client, spec: ScanSpec) -> Result<Self> {
        let ScanSpec { table, range, lsn, options } = spec;
        let ScanOptions { direction, columns, row_count_hint, column_ranges, reads_ahead, .. } = options;
        let shards = get_range_shards(&range);
        let store = client.get_column_store();
        let mut base_lsn = None;
        if shards == ShardSet::ALL
            && row_count_hint.is_none_or(|row_count| u64::from(row_count) >= LARGE_SCAN_ROWS)
            && store.get_watermark() > Lsn::ZERO
        {
            let view = store.view_at(lsn).await?;
            let is_large =
                view.get_table_files(table).is_some_and(|files| files.get_live_row_count() >= LARGE_SCAN_ROWS);
            if is_large {
                FastPath::ColumnScan.count_use();
                base_lsn = Some(view.get_lsn());
            }
        }
        let tiered_lsn = Some(store.get_watermark().min(lsn));
        Ok(Self {
            client,
            cold_options: OrderedScanOptions {
                key_range: range.clone(),
                direction,
                projection: columns.map_or(Projection::All, |columns| {
                    Projection::Columns(columns.into_iter().map(usize::from).collect())
                }),
                ranges: column_ranges,
                is_long: reads_ahead,
            },
            request: GetChanges { table, range, shards, base_lsn, lsn, tiered_lsn, direction, max_count: 0 },
            changes: ChangeBatch::default(),
            has_more_changes: true,
            cold_source: ColdSource::Unopened,
            cold_rows: SortedRows::default(),
            empty_base_lsn: Lsn::ZERO,
            cold_index: 0,
            view_guard: None,
            buffer_permit: None,
            idle_buffers: None,
            cold_permit: None,
            cold_weight: 0,
            is_short: shards != ShardSet::ALL || row_count_hint.is_some_and(|count| count <= MAX_SHORT_SCAN_ROWS),
            has_read_column_files: false,
            has_released_buffers: false,
            prefers_column_files: base_lsn.is_some(),
            store_error: None,
            last_key: None,
            batch_rows: row_count_hint
                .unwrap_or(if reads_ahead { MAX_BATCH_ROWS } else { DEFAULT_FIRST_BATCH_ROWS })
                .clamp(16, MAX_BATCH_ROWS),
        })
    }

    pub fn is_complete(&self) -> bool {
        !self.has_more_changes
            && matches!(self.cold_source, ColdSource::Exhausted)
            && self.changes.is_empty()
            && !self.has_cold_rows()
    }

    /// Returns whether the process's budget lets the scan hold a batch that its caller has not asked for.
    pub fn can_read_ahead(&self) -> bool {
        !self.has_released_buffers
    }

    /// Only column files apply the scan's projection and column ranges.
    pub fn has_read_column_files(&self) -> bool {
        self.has_read_column_files
    }

    fn has_cold_rows(&self) -> bool {
        self.cold_index < self.cold_rows.get_row_count()
    }

    /// Returns the next rows. The batch is empty only if the scan is complete.
    pub async fn read_batch(&mut self) -> Result<RowBatch> {
        self.restore_idle_buffers();
        let result = match self.merge_batch().await {
            Err(error) if error.kind == ErrorKind::ObjectStore && self.prefers_column_files => {
                (self.prefers_column_files, self.store_error, self.request.base_lsn) = (false, Some(error), None);
                self.release_buffers();
                self.cold_permit = None;
                self.merge_batch().await
            }
            result => result,
        };
        let cold_permit = self.cold_permit.take();
        let batch = result?;
        if cold_permit.is_some() {
            self.client.0.scan_limits.count_cold_batch();
        }
        self.last_key = batch.get_last_row().map(|row| row.key.to_vec()).or(self.last_key.take());
        (self.has_released_buffers, self.is_short) = (false, false);
        let needs_permit = cold_permit.is_some() || batch.as_bytes().len() >= MIN_BUDGETED_BATCH_BYTES;
        if needs_permit && !self.is_complete() && !self.try_reserve_buffers() {
            self.release_buffers();
        }
        self.register_idle_buffers();
        Ok(batch)
    }

    fn register_idle_buffers(&mut self) {
        if !self.is_complete()
            && let Some(permit) = self.buffer_permit.take()
        {
            let buffers = ScanBuffers {
                changes: mem::take(&mut self.changes),
                cold_source: mem::replace(&mut self.cold_source, ColdSource::Unopened),
                cold_rows: mem::take(&mut self.cold_rows),
                permit,
            };
            self.idle_buffers = Some(self.client.0.scan_limits.idle_buffers.register_buffers(buffers));
        }
    }

    fn restore_idle_buffers(&mut self) {
        let Some(idle_buffers) = self.idle_buffers.take() else { return };
        let Some(ScanBuffers { changes, cold_source, cold_rows, permit }) = idle_buffers.take_buffers() else {
            return self.release_buffers();
        };
        (self.changes, self.cold_source, self.cold_rows) = (changes, cold_source, cold_rows);
        self.buffer_permit = Some(permit);
    }

    /// Returns whether the scan has a `buffer_permit` of its current weight.
    fn try_reserve_buffers(&mut self) -> bool {
        let weight = self.cold_weight.max(1);
        self.buffer_permit.take_if(|permit| permit.num_permits() < weight as usize);
        if self.buffer_permit.is_none() {
            self.buffer_permit = self.client.0.scan_limits.try_reserve_buffers(weight);
        }
        self.buffer_permit.is_some()
    }

    fn can_read_column_files(&mut self, batch_bytes: usize) -> bool {
        self.cold_weight == 0
            || self.cold_permit.is_some()
            || self.is_short && self.cold_weight == 1 && batch_bytes < MIN_BUDGETED_BATCH_BYTES
            || self.try_reserve_buffers()
    }

    async fn merge_batch(&mut self) -> Result<RowBatch> {
        let mut builder = RowBatchBuilder::default();
        let mut row_count = 0;
        while row_count < self.batch_rows && builder.get_byte_count() < MAX_BATCH_BYTES {
            if self.changes.is_empty() && self.has_more_changes {
                let is_large = builder.get_byte_count() >= MIN_BUDGETED_BATCH_BYTES;
                if is_large && self.cold_permit.is_none() && !self.try_reserve_buffers() {
                    break;
                }
                self.fetch_changes().await?;
            }
            let needs_cold_rows = !self.has_cold_rows() && matches!(self.cold_source, ColdSource::Open(_));
            if needs_cold_rows && !self.can_read_column_files(builder.get_byte_count()) {
                if row_count > 0 {
                    break;
                }
                self.release_buffers();
                let store = self.client.get_column_store();
                self.cold_permit = Some(self.client.0.scan_limits.reserve_cold_batch(store, self.cold_weight).await?);
                continue;
            }
            while !self.has_cold_rows()
                && let ColdSource::Open(stream) = &mut self.cold_source
            {
                match self.client.get_column_store().get_outage_limit().run_read(stream.try_next()).await? {
                    Some(rows) => (self.cold_rows, self.cold_index) = (rows, 0),
                    None => self.cold_source = ColdSource::Exhausted,
                }
            }
            if self.is_complete() {
                break;
            }
            row_count += self.merge_buffered_rows(&mut builder, self.batch_rows - row_count);
        }
        // The rest needs no request here, so it should not need one from the caller either.
        if !self.has_more_changes && matches!(self.cold_source, ColdSource::Exhausted) {
            self.merge_buffered_rows(&mut builder, MAX_BATCH_ROWS);
        }
        self.batch_rows = (self.batch_rows * 4).min(MAX_BATCH_ROWS);
        Ok(builder.finish())
    }

    /// Drops what was read beyond `last_key`, so that the next batch opens both sources again.
    fn release_buffers(&mut self) {
        self.request.range = self.cold_options.key_range.clone();
        if let Some(last_key) = &self.last_key {
            self.request.range.advance_past(last_key, self.request.direction);
        }
        self.request.max_count = 0;
        self.changes = ChangeBatch::default();
        self.has_more_changes = true;
        self.cold_source = ColdSource::Unopened;
        self.cold_rows = SortedRows::default();
        // Reads ahead would be dropped unused.
        self.cold_options.is_long = false;
        self.has_released_buffers = true;
    }

    /// Merges until a source must be refilled or `builder` is full. Returns the number of rows added.
    fn merge_buffered_rows(&mut self, builder: &mut RowBatchBuilder, max_row_count: u32) -> u32 {
        let has_more_cold_rows = matches!(self.cold_source, ColdSource::Open(_));
        let mut row_count = 0;
        while row_count < max_row_count && builder.get_byte_count() < MAX_BATCH_BYTES {
            let (change, cold_row) = (self.changes.get_first(), self.cold_rows.get_row(self.cold_index));
            let order = match (change, cold_row) {
                (Some(change), Some((key, ..))) => self.request.direction.compare_keys(change.key, key),
                (Some(_), None) if !has_more_cold_rows => Ordering::Less,
                (None, Some(_)) if !self.has_more_changes => Ordering::Greater,
                _ => break,
            };
            let newest_row = match change.filter(|_| order.is_le()) {
                Some(Change { key, lsn, row }) => row.map(|row| (key, lsn, row)),
                None => cold_row,
            };
            if let Some((key, lsn, row)) = newest_row {
                builder.push(RowRef { key, origin: Origin::Committed(lsn), row });
                row_count += 1;
            }
            self.cold_index += usize::from(order.is_ge());
            if order.is_le() {
                self.changes.remove_first();
            }
        }
        row_count
    }

    /// Reads the next page of changes. Every key before the page has been consumed from both sources.
    async fn fetch_changes(&mut self) -> Result<()> {
        let client = self.client.clone();
        let server_count = if self.request.shards == ShardSet::ALL { client.0.router.count_servers() } else { 1 };
        // Pages grow even if they hold only deletions, which add no row to a batch.
        let max_count = self.batch_rows.max(4 * self.request.max_count);
        let total_count = MAX_CHANGES_PER_REQUEST * FULL_PAGE_SERVER_COUNT as u32;
        let small_count = GetChanges::count_changes_within(MIN_CHANGES_BYTES);
        let is_budgeted = self.buffer_permit.is_some() || max_count > small_count && self.try_reserve_buffers();
        let count_limit =
            if is_budgeted { total_count / server_count.max(FULL_PAGE_SERVER_COUNT) as u32 } else { small_count };
        self.request.max_count = max_count.min(count_limit);
        let remaining_range = self.request.range.clone();
        loop {
            if self.request.base_lsn == Some(self.request.lsn) {
                self.has_more_changes = false;
                break;
            }
            let result = {
                let read = pin!(client.read_changes(&mut self.request));
                if is_budgeted { read.await } else { client.0.scan_limits.run_page_request(server_count, read).await }
            };
            match result {
                Ok(page) => {
                    // Spares the load of a manifest, which fails in an outage of the object store.
                    if page.lacks_cold_rows && self.client.get_column_store().get_watermark() < page.base_lsn {
                        self.empty_base_lsn = page.base_lsn;
                    }
                    (self.changes, self.has_more_changes) = (page.changes, !page.is_complete);
                    break;
                }
                // The horizon never passes the published watermark, so the newest manifest gives a valid base.
                Err(error) if error.kind == ErrorKind::BelowHorizon => {
                    let base_lsn = Some(self.client.open_view(self.request.lsn).await?.get_lsn());
                    if base_lsn == self.request.base_lsn {
                        return Err(error);
                    }
                    (self.request.base_lsn, self.cold_source) = (base_lsn, ColdSource::Unopened);
                    self.cold_rows = SortedRows::default();
                }
                Err(error) => return Err(error),
            }
        }
        if matches!(self.cold_source, ColdSource::Unopened) {
            self.open_cold_source(remaining_range).await?;
        }
        Ok(())
    }

    async fn open_cold_source(&mut self, key_range: KeyRange) -> Result<()> {
        let GetChanges { table, lsn, base_lsn, .. } = self.request;
        self.cold_source = match base_lsn {
            None | Some(Lsn::ZERO) => ColdSource::Exhausted,
            Some(base_lsn) if base_lsn == self.empty_base_lsn => ColdSource::Exhausted,
            Some(base_lsn) => {
                let store = self.client.get_column_store();
                store.get_outage_limit().run_read(store.advance_to(base_lsn)).await?;
                let view = store.view_at(lsn).await?.with_max_commit_lsn(base_lsn);
                let file_count = view.count_merged_files(table, &key_range);
                if let Some(error) = self.store_error.take_if(|_| file_count > 0) {
                    return Err(error);
                }
                self.has_read_column_files = true;
                self.cold_weight =
                    if file_count > 0 { self.client.0.scan_limits.compute_scan_weight(file_count) } else { 0 };
                self.view_guard = Some(self.client.hold_snapshot(view.get_lsn()));
                ColdSource::Open(
                    view.scan_sorted_rows(table, OrderedScanOptions { key_range, ..self.cold_options.clone() }),
                )
            }
        };
        Ok(())
    }
}
