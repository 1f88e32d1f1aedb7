//! The scan of a table at L: the column files at the watermark without the keys that changed above it, followed by
//! the newest version of those keys.

mod change_cache;
mod exec;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use futures::{StreamExt, TryStreamExt};
use waterline_client::SnapshotGuard;
use waterline_columnar::{ColumnRange, Projection, Scan, ScanOptions, View, convert_rows, get_arrow_type};
use waterline_protocol::change_batch::Change;
use waterline_types::key::decode_first_int;
use waterline_types::{Column, ColumnType, Direction, ErrorKind, KeyRange, Lsn, TableDescriptor, error};

pub use self::change_cache::ChangeCache;
use self::change_cache::merge_segments;
pub use self::exec::ScanExec;
use crate::snapshot::Snapshot;
use crate::status::wrap_error;

/// How long a scan waits for a fold to take over changes that do not fit in memory.
const FOLD_WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const FOLD_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_PAGE_CHANGE_COUNT: usize = 8192;

struct RecentChanges {
    /// Ascending. Includes deleted keys.
    keys: Vec<Bytes>,
    batches: Vec<RecordBatch>,
    reservation: MemoryReservation,
}

impl RecentChanges {
    fn append_page(
        &mut self,
        table: &TableDescriptor,
        projection: &Projection,
        page: &[Change<'_>],
    ) -> waterline_types::Result<()> {
        let batch =
            convert_rows(table, projection, page.iter().filter_map(|change| change.row), Some(substitute_value))?;
        let key_bytes: usize = page.iter().map(|change| 2 * size_of::<Bytes>() + change.key.len()).sum();
        self.reservation.try_grow(key_bytes + batch.get_array_memory_size()).map_err(|_| {
            error!(LimitExceeded, "the untiered changes of table {:?} exceed the query memory_budget", table.name)
        })?;
        self.keys.extend(page.iter().map(|change| Bytes::copy_from_slice(change.key)));
        self.batches.extend((batch.num_rows() > 0).then_some(batch));
        Ok(())
    }
}

/// `ranges` must be ascending and disjoint.
pub fn contains_value(ranges: &[RangeInclusive<i64>], value: i64) -> bool {
    ranges.first().is_some_and(|first| *first.start() <= value)
        && ranges.get(ranges.partition_point(|range| *range.end() < value)).is_some_and(|range| *range.start() <= value)
}

pub struct ScanRequest {
    pub ranges: Vec<ColumnRange>,
    /// The values of the first key component that the caller needs, for [`contains_value`]. It must discard the rows with
    /// other values, whose changes are not applied.
    pub key_prefixes: Option<Arc<[RangeInclusive<i64>]>>,
    pub memory_pool: Arc<dyn MemoryPool>,
    pub partition_count: usize,
}

#[derive(Clone)]
pub struct TableScan {
    pub table: Arc<TableDescriptor>,
    /// The position in `table` of each output column.
    pub positions: Arc<[usize]>,
    pub files: Scan,
    pub recent_batches: Arc<[RecordBatch]>,
    pub _guards: Arc<(MemoryReservation, SnapshotGuard)>,
}

impl TableScan {
    /// Selects the columns of `schema` by name, since a partition may order them differently from its parent.
    pub async fn plan_scan(
        snapshot: &Snapshot,
        table: Arc<TableDescriptor>,
        schema: &SchemaRef,
        request: ScanRequest,
    ) -> Result<Self> {
        let find_position = |field: &arrow::datatypes::FieldRef| {
            let position = table.columns.iter().position(|column| !column.is_dropped && column.name == *field.name());
            position
                .filter(|&position| get_arrow_type(table.columns[position].column_type) == *field.data_type())
                .ok_or_else(|| error!(Unsupported, "partition {:?} lacks column {:?}", table.name, field.name()))
        };
        let positions =
            schema.fields().iter().map(find_position).collect::<Result<Arc<[_]>, _>>().map_err(wrap_error)?;
        let projection = Projection::Columns(positions.iter().copied().collect());
        let (view, changes) = open_tiers(snapshot, &table, &projection, &request).await.map_err(wrap_error)?;
        let options = ScanOptions {
            projection,
            ranges: request.ranges,
            masked_keys: changes.keys.into(),
            partition_count: request.partition_count,
            substitute: Some(substitute_value),
            ..Default::default()
        };
        Ok(Self {
            files: view.plan_scan(table.id, options),
            table,
            positions,
            recent_batches: changes.batches.into(),
            _guards: Arc::new((changes.reservation, snapshot.client.hold_snapshot(view.get_lsn()))),
        })
    }
}

/// Returns the representation in `waterline_scalar` of a value that the column files keep beside its column.
pub fn substitute_value(column: &Column, text: &[u8]) -> waterline_types::Result<i64> {
    match (column.column_type, text) {
        (ColumnType::Date, b"-infinity") => Ok(i32::MIN.into()),
        (ColumnType::Date, b"infinity") => Ok(i32::MAX.into()),
        (ColumnType::Timestamp | ColumnType::TimestampTz, b"-infinity") => Ok(i64::MIN),
        (ColumnType::Timestamp | ColumnType::TimestampTz, b"infinity") => Ok(i64::MAX),
        (ColumnType::Time, b"24:00:00") => Ok(waterline_scalar::calendar::DAY),
        _ => {
            let value = String::from_utf8_lossy(text);
            Err(error!(
                Unsupported,
                "not supported by the query server: the value \"{value:.100}\" in column {:?}", column.name
            ))
        }
    }
}

/// Moves to a newer watermark if the page servers have evicted past the view's, or the changes exceed memory.
async fn open_tiers(
    snapshot: &Snapshot,
    table: &TableDescriptor,
    projection: &Projection,
    request: &ScanRequest,
) -> waterline_types::Result<(View, RecentChanges)> {
    let mut view = snapshot.view.clone();
    loop {
        let base_lsn = view.get_lsn();
        let error = match fetch_changes(snapshot, table, projection, base_lsn, request).await {
            Err(error) if matches!(error.kind, ErrorKind::BelowHorizon | ErrorKind::LimitExceeded) => error,
            changes => return Ok((view, changes?)),
        };
        let deadline = tokio::time::Instant::now() + FOLD_WAIT_TIMEOUT;
        loop {
            view = snapshot.client.open_view(snapshot.lsn).await?;
            if view.get_lsn() > base_lsn {
                break;
            }
            if tokio::time::Instant::now() >= deadline {
                return Err(error);
            }
            tokio::time::sleep(FOLD_POLL_INTERVAL).await;
        }
    }
}

async fn fetch_changes(
    snapshot: &Snapshot,
    table: &TableDescriptor,
    projection: &Projection,
    base_lsn: Lsn,
    request: &ScanRequest,
) -> waterline_types::Result<RecentChanges> {
    let reservation = MemoryConsumer::new("RecentChanges").register(&request.memory_pool);
    let mut changes = RecentChanges { keys: Vec::new(), batches: Vec::new(), reservation };
    if base_lsn >= snapshot.lsn {
        return Ok(changes);
    }
    match snapshot.change_cache.fetch_segments(&snapshot.client, table.id, base_lsn, snapshot.lsn).await {
        Ok(segments) => {
            let is_selected = |change: &Change<'_>| {
                let prefixes = request.key_prefixes.as_ref();
                prefixes.is_none_or(|ranges| decode_first_int(change.key).is_none_or(|key| contains_value(ranges, key)))
            };
            let mut merged_changes = merge_segments(&segments, base_lsn, is_selected).peekable();
            while merged_changes.peek().is_some() {
                let page: Vec<_> = merged_changes.by_ref().take(MAX_PAGE_CHANGE_COUNT).collect();
                changes.append_page(table, projection, &page)?;
                tokio::task::yield_now().await;
            }
        }
        // The projected columns can fit where the whole rows do not.
        Err(error) if error.kind == ErrorKind::LimitExceeded => {
            let Snapshot { client, lsn, .. } = snapshot;
            let mut pages = client.scan_changes(table.id, KeyRange::ALL, Direction::Forward, base_lsn, *lsn).boxed();
            while let Some(page) = pages.try_next().await? {
                changes.append_page(table, projection, &page.iter().collect::<Vec<_>>())?;
            }
        }
        Err(error) => return Err(error),
    }
    Ok(changes)
}
