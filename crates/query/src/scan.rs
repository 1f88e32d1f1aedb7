//! The scan of a table at L: the column files at the watermark without the keys that changed above it, followed by
//! the newest version of those keys.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use datafusion::catalog::Session;
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Statistics, internal_err};
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties};
use futures::{StreamExt, TryStreamExt, stream};
use waterline_client::SnapshotGuard;
use waterline_columnar::{ColumnRange, Projection, Scan, ScanOptions, View, convert_rows, get_arrow_type};
use waterline_types::{Column, ColumnType, Direction, ErrorKind, KeyRange, Lsn, TableDescriptor, error};

use crate::snapshot::Snapshot;
use crate::status::wrap_error;

/// How long a scan waits for a fold to take over changes that do not fit in memory.
const FOLD_WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const FOLD_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// For each output partition.
const MAX_OPEN_TABLE_COUNT: u64 = 32;
/// An estimate for planning joins.
const VARIABLE_WIDTH_BYTES: usize = 24;

struct RecentChanges {
    /// Ascending. Includes deleted keys.
    keys: Vec<Bytes>,
    batches: Vec<RecordBatch>,
    reservation: MemoryReservation,
}

pub struct TableScan {
    table: Arc<TableDescriptor>,
    files: Scan,
    recent_batches: Vec<RecordBatch>,
    _reservation: MemoryReservation,
    _guard: SnapshotGuard,
}

impl TableScan {
    /// Selects the columns of `schema` by name, since a partition may order them differently from its parent.
    pub async fn plan_scan(
        snapshot: &Snapshot,
        table: Arc<TableDescriptor>,
        schema: &SchemaRef,
        ranges: Vec<ColumnRange>,
        session: &dyn Session,
    ) -> Result<Arc<Self>> {
        let find_position = |field: &arrow::datatypes::FieldRef| {
            let position = table.columns.iter().position(|column| !column.is_dropped && column.name == *field.name());
            position
                .filter(|&position| get_arrow_type(table.columns[position].column_type) == *field.data_type())
                .ok_or_else(|| error!(Unsupported, "partition {:?} lacks column {:?}", table.name, field.name()))
        };
        let positions = schema.fields().iter().map(find_position).collect::<Result<_, _>>();
        let projection = Projection::Columns(positions.map_err(wrap_error)?);
        let (view, changes) = open_tiers(snapshot, &table, &projection, session).await.map_err(wrap_error)?;
        let options = ScanOptions {
            projection,
            ranges,
            masked_keys: changes.keys.into(),
            partition_count: session.config().target_partitions(),
            substitute: Some(substitute_value),
            ..Default::default()
        };
        Ok(Arc::new(Self {
            files: view.plan_scan(table.id, options),
            table,
            recent_batches: changes.batches,
            _reservation: changes.reservation,
            _guard: snapshot.client.hold_snapshot(view.get_lsn()),
        }))
    }

    fn count_recent_rows(&self) -> usize {
        self.recent_batches.iter().map(RecordBatch::num_rows).sum()
    }
}

/// Returns the representation in `waterline_scalar` of a value that the column files keep beside its column.
fn substitute_value(column: &Column, text: &[u8]) -> waterline_types::Result<i64> {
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
    session: &dyn Session,
) -> waterline_types::Result<(View, RecentChanges)> {
    let mut view = snapshot.view.clone();
    loop {
        let base_lsn = view.get_lsn();
        let error = match fetch_changes(snapshot, table, projection, base_lsn, session).await {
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
    session: &dyn Session,
) -> waterline_types::Result<RecentChanges> {
    let reservation = MemoryConsumer::new("RecentChanges").register(&session.runtime_env().memory_pool);
    let mut changes = RecentChanges { keys: Vec::new(), batches: Vec::new(), reservation };
    let pages = snapshot.client.scan_changes(table.id, KeyRange::ALL, Direction::Forward, base_lsn, snapshot.lsn);
    let mut pages = pages.boxed();
    while let Some(page) = pages.try_next().await? {
        let batch =
            convert_rows(table, projection, page.iter().filter_map(|change| change.row), Some(substitute_value))?;
        let key_bytes: usize = page.iter().map(|change| 2 * size_of::<Bytes>() + change.key.len()).sum();
        changes.reservation.try_grow(key_bytes + batch.get_array_memory_size()).map_err(|_| {
            error!(LimitExceeded, "the untiered changes of table {:?} exceed the query memory_budget", table.name)
        })?;
        changes.keys.extend(page.iter().map(|change| Bytes::copy_from_slice(change.key)));
        changes.batches.extend((batch.num_rows() > 0).then_some(batch));
    }
    Ok(changes)
}

/// Reads one table, or every partition of a partitioned table.
pub struct ScanExec {
    table_name: String,
    scans: Vec<Arc<TableScan>>,
    properties: Arc<PlanProperties>,
}

impl ScanExec {
    pub fn new(table_name: String, schema: SchemaRef, scans: Vec<Arc<TableScan>>, max_partition_count: usize) -> Self {
        let partition_count =
            scans.iter().map(|scan| scan.files.get_partition_count()).sum::<usize>().clamp(1, max_partition_count);
        let properties = PlanProperties::new(
            EquivalenceProperties::new(schema),
            Partitioning::UnknownPartitioning(partition_count),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        Self { table_name, scans, properties: Arc::new(properties) }
    }

    /// Returns the rows in the files that pruning has left, and the rows above the watermark.
    fn count_rows(&self) -> (usize, usize) {
        let file_row_count = self.scans.iter().map(|scan| scan.files.get_max_row_count() as usize).sum();
        (file_row_count, self.scans.iter().map(|scan| scan.count_recent_rows()).sum())
    }
}

impl fmt::Debug for ScanExec {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, formatter)
    }
}

impl DisplayAs for ScanExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (file_rows, recent_rows) = self.count_rows();
        write!(formatter, "ScanExec: table={}, file_rows={file_rows}, recent_rows={recent_rows}", self.table_name)
    }
}

impl ExecutionPlan for ScanExec {
    fn name(&self) -> &str {
        "ScanExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        if children.is_empty() { Ok(self) } else { internal_err!("ScanExec has no children") }
    }

    fn execute(&self, partition: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let partition_count = self.properties.partitioning.partition_count();
        let read_table = move |(index, scan): (usize, Arc<TableScan>)| {
            // Rotates the shares, so that small partitions of a table do not all go to output partition 0.
            let share = (partition + index) % partition_count;
            let recent: Vec<_> = scan.recent_batches.iter().skip(share).step_by(partition_count).cloned().collect();
            let batches = scan.files.read_batches(share, &scan.table).chain(stream::iter(recent).map(Ok));
            // The stream owns the scan, whose guard and reservation must outlive the plan.
            batches.map_err(move |error| {
                let _ = &scan;
                wrap_error(error)
            })
        };
        // Each table takes a few round trips to open, so several are read at once, as far as their pages fit.
        let max_table_bytes = self.scans.iter().map(|scan| scan.files.get_max_task_bytes()).max().unwrap_or(0);
        let table_count = (crate::PARTITION_BYTES / 2 / max_table_bytes.max(1)).clamp(1, MAX_OPEN_TABLE_COUNT) as usize;
        let batches =
            stream::iter(self.scans.clone().into_iter().enumerate()).flat_map_unordered(table_count, read_table);
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }

    fn partition_statistics(&self, partition: Option<usize>) -> Result<Arc<Statistics>> {
        let (file_row_count, recent_row_count) = self.count_rows();
        let share_count = partition.map_or(1, |_| self.properties.partitioning.partition_count());
        let row_count = (file_row_count + recent_row_count) / share_count;
        let schema = self.schema();
        let widths = schema.fields().iter().map(|field| field.data_type().primitive_width());
        let row_bytes: usize = widths.map(|width| width.unwrap_or(VARIABLE_WIDTH_BYTES)).sum();
        let statistics = Statistics::new_unknown(&schema)
            .with_num_rows(Precision::Inexact(row_count))
            .with_total_byte_size(Precision::Inexact(row_count * row_bytes));
        Ok(Arc::new(statistics))
    }
}
