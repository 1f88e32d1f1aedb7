//! Unordered scans that are split into partitions and fetch ahead of their consumer.

mod ranges;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::future::{BoxFuture, ready, try_join_all};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;
use waterline_types::{Direction, KeyRange, Result, TableDescriptor, TableId, error};

pub use self::ranges::find_leading_column;
use super::View;
use super::block::{Block, Blocks, MAX_BLOCK_BYTES, Output, Selection};
use super::row_group::{Access, RowGroupReader};
use crate::{ColumnRange, DataFile, Projection, Statistics, Substitute, get_arrow_schema};

/// The stored bytes that one task fetches, as estimated from the file's size and the projection.
const MAX_TASK_BYTES: u64 = 8 << 20;
const MIN_TASK_ROW_COUNT: u64 = 64 << 10;
const MAX_TASK_FILE_COUNT: usize = 32;
/// The tasks that a partition has in flight, if the reader's prefetch budget allows.
const PREFETCH_TASK_COUNT: usize = 4;

#[derive(Clone, Debug)]
pub struct ScanOptions {
    pub projection: Projection,
    /// Used only to skip files, row groups and zones: the scan also returns rows outside them.
    pub ranges: Vec<ColumnRange>,
    /// Applied exactly.
    pub key_range: KeyRange,
    /// Keys to leave out, in ascending order.
    pub masked_keys: Arc<[Bytes]>,
    /// The most partitions to split the scan into. Each holds about 8 MiB of pages, besides the reader's prefetch budget.
    pub partition_count: usize,
    /// Without it, exceptional values are null.
    pub substitute: Option<Substitute>,
}

impl Default for ScanOptions {
    fn default() -> Self {
        Self {
            projection: Projection::All,
            ranges: Vec::new(),
            key_range: KeyRange::ALL,
            masked_keys: Arc::default(),
            partition_count: 1,
            substitute: None,
        }
    }
}

/// Consecutive rows of one file.
struct Segment {
    file: Arc<DataFile>,
    positions: Range<u64>,
    estimated_bytes: u64,
}

/// A planned scan. Its partitions can be read independently and more than once; together they hold each row once.
#[derive(Clone)]
pub struct Scan(Arc<Plan>);

#[derive(Clone)]
struct Plan {
    selection: Arc<Selection>,
    ranges: Vec<ColumnRange>,
    /// The segments of a task are fetched together. Task `i` belongs to partition `i % partition_count`.
    tasks: Arc<[Vec<Segment>]>,
    partition_count: usize,
    substitute: Option<Substitute>,
}

impl View {
    /// Plans a scan of the visible rows of `table`, without I/O.
    pub fn plan_scan(&self, table: TableId, options: ScanOptions) -> Scan {
        let ScanOptions { projection, ranges, key_range, masked_keys, partition_count, substitute } = options;
        assert!(masked_keys.is_sorted(), "masked_keys must ascend");
        let table_files = self.get_table_files(table).into_iter();
        let files: Vec<_> = table_files
            .flat_map(|files| files.iter_overlapping_files(key_range.clone(), Direction::Forward))
            .chain(self.iter_history_files(table).cloned())
            .filter(|file| self.needs_file(file))
            .filter(|file| may_match(&ranges, &file.statistics, file.info.row_count, file.has_exceptional_values))
            .collect();
        let tasks = plan_tasks(&files, &projection, partition_count.max(1));
        let partition_count = partition_count.min(tasks.len()).max(1);
        let caches_pages = self.get_reader().caches_scans();
        let selection = Arc::new(Selection { view: self.clone(), projection, key_range, masked_keys, caches_pages });
        Scan(Arc::new(Plan { selection, ranges, tasks: tasks.into(), partition_count, substitute }))
    }
}

/// An exceptional value, such as an infinite timestamp, may satisfy a range that the statistics exclude.
pub(super) fn may_match(
    ranges: &[ColumnRange],
    statistics: &Statistics,
    row_count: u64,
    has_exceptional_values: bool,
) -> bool {
    has_exceptional_values || ranges.iter().all(|range| range.may_match(statistics, row_count))
}

/// Splits large files and groups small ones, so that tasks are of similar size and every partition gets several.
fn plan_tasks(files: &[Arc<DataFile>], projection: &Projection, partition_count: usize) -> Vec<Vec<Segment>> {
    let total_row_count: u64 = files.iter().map(|file| file.info.row_count).sum();
    let balanced_row_count = (total_row_count / (4 * partition_count as u64)).max(MIN_TASK_ROW_COUNT);
    let mut tasks: Vec<Vec<Segment>> = Vec::new();
    // The fraction of the last task's capacity that is used.
    let mut task_load = 1.0;
    for file in files {
        let column_count = file.statistics.iter().count();
        let projected_share = (projection.to_positions(column_count).len() + 1) as f64 / (column_count + 1) as f64;
        let row_bytes = (file.info.size_bytes - file.lookup_sections.get_size_bytes()) as f64
            / file.info.row_count as f64
            * projected_share;
        let max_row_count = balanced_row_count.min((MAX_TASK_BYTES as f64 / row_bytes) as u64).max(1);
        // A power of two keeps segments aligned with pages and row groups.
        let segment_row_count = 1 << max_row_count.ilog2();
        for start in (0..file.info.row_count).step_by(segment_row_count) {
            let positions = start..file.info.row_count.min(start + segment_row_count as u64);
            let load = (positions.end - start) as f64 / segment_row_count as f64;
            let estimated_bytes = ((positions.end - start) as f64 * row_bytes) as u64;
            let segment = Segment { file: file.clone(), positions, estimated_bytes };
            match tasks.last_mut().filter(|task| task_load + load <= 1.0 && task.len() < MAX_TASK_FILE_COUNT) {
                Some(task) => {
                    task.push(segment);
                    task_load += load;
                }
                None => {
                    tasks.push(vec![segment]);
                    task_load = load;
                }
            }
        }
    }
    tasks
}

impl Scan {
    /// Returns at least 1.
    pub fn get_partition_count(&self) -> usize {
        self.0.partition_count
    }

    /// Returns an upper bound of the number of rows in all partitions.
    pub fn get_max_row_count(&self) -> u64 {
        self.0.tasks.iter().flatten().map(|segment| segment.positions.end - segment.positions.start).sum()
    }

    /// Returns an estimate of the most pages that a partition holds outside the reader's prefetch budget.
    pub fn get_max_task_bytes(&self) -> u64 {
        self.0.tasks.iter().map(|task| task.iter().map(|segment| segment.estimated_bytes).sum()).max().unwrap_or(0)
    }

    /// Returns non-empty batches with the schema [`get_arrow_schema`].
    pub fn read_batches(&self, partition: usize, table: &TableDescriptor) -> BoxStream<'static, Result<RecordBatch>> {
        let convert_block = match self.build_converter(table) {
            Ok(convert_block) => convert_block,
            Err(error) => return stream::iter([Err(error)]).boxed(),
        };
        let blocks = self.read_partition(partition, Arc::new(Plan::fetch_blocks));
        blocks.map(move |block| convert_block(block?)).try_filter(|batch| ready(batch.num_rows() > 0)).boxed()
    }

    fn build_converter(&self, table: &TableDescriptor) -> Result<impl Fn(Block) -> Result<RecordBatch> + use<>> {
        let projection = &self.0.selection.projection;
        let columns = projection.select_columns(table)?.into_iter();
        let columns: Vec<_> = columns.map(|(position, column)| (position, column.clone())).collect();
        let (schema, substitute) = (get_arrow_schema(table, projection), self.0.substitute);
        Ok(move |block: Block| block.to_batch(&schema, &columns, substitute))
    }

    fn read_partition<Item: Send, Run: Iterator<Item = Result<Item>> + Send + 'static>(
        &self,
        partition: usize,
        fetch_rows: RowFetcher<Run>,
    ) -> impl Stream<Item = Result<Item>> + Send + use<Item, Run> {
        let plan = self.0.clone();
        let next_task = if partition < plan.partition_count { partition } else { plan.tasks.len() };
        let reader = PartitionReader { plan, fetch_rows, next_task, fetches: VecDeque::new() };
        stream::try_unfold(reader, |mut reader| async {
            Result::<_>::Ok(reader.take_fetched_task().await?.map(|runs| (runs, reader)))
        })
        .map_ok(|runs| stream::iter(runs.into_iter().flatten()))
        .try_flatten()
        .then(|block| async {
            // Decoding never waits, so it must yield for cancellation and for the fetching tasks.
            tokio::task::consume_budget().await;
            block
        })
    }
}

/// Fetches rows of a row group. The resulting `Run` decodes them.
type RowFetcher<Run> =
    Arc<dyn Fn(Arc<Plan>, RowGroupReader, Range<usize>) -> BoxFuture<'static, Result<Run>> + Send + Sync>;
type Fetch<Run> = AbortOnDropHandle<Result<Vec<Run>>>;

struct PartitionReader<Run> {
    plan: Arc<Plan>,
    fetch_rows: RowFetcher<Run>,
    next_task: usize,
    fetches: VecDeque<(Fetch<Run>, Option<OwnedSemaphorePermit>)>,
}

impl<Run: Send + 'static> PartitionReader<Run> {
    /// The task that the consumer waits for needs no permit. If it did, the idle side of a join could hold every
    /// permit and block the other side.
    async fn take_fetched_task(&mut self) -> Result<Option<Vec<Run>>> {
        while self.next_task < self.plan.tasks.len() && self.fetches.len() < PREFETCH_TASK_COUNT {
            let estimated_bytes = self.plan.tasks[self.next_task].iter().map(|segment| segment.estimated_bytes).sum();
            let permit = self.plan.selection.view.get_reader().try_reserve_prefetch(estimated_bytes);
            if permit.is_none() && !self.fetches.is_empty() {
                break;
            }
            let runtime = self.plan.selection.view.get_reader().get_fetch_runtime();
            let fetch = runtime.spawn(self.plan.clone().fetch_task(self.next_task, self.fetch_rows.clone()));
            self.fetches.push_back((AbortOnDropHandle::new(fetch), permit));
            self.next_task += self.plan.partition_count;
        }
        let Some((fetch, _permit)) = self.fetches.pop_front() else { return Ok(None) };
        flatten_task_result(fetch.await).map(Some)
    }
}

impl Plan {
    fn fetch_blocks(self: Arc<Self>, group: RowGroupReader, rows: Range<usize>) -> BoxFuture<'static, Result<Blocks>> {
        let output = Output::Batches { needs_exceptional_values: self.substitute.is_some() };
        self.selection.clone().fetch_blocks(group, rows, output, MAX_BLOCK_BYTES).boxed()
    }

    async fn fetch_task<Run>(self: Arc<Self>, task: usize, fetch_rows: RowFetcher<Run>) -> Result<Vec<Run>> {
        let fetches: Vec<_> = self.tasks[task].iter().map(|segment| self.fetch_segment(segment, &fetch_rows)).collect();
        Ok(try_join_all(fetches).await?.into_iter().flatten().collect())
    }

    async fn fetch_segment<Run>(self: &Arc<Self>, segment: &Segment, fetch_rows: &RowFetcher<Run>) -> Result<Vec<Run>> {
        let (reader, file) = (self.selection.view.get_reader(), &segment.file.info);
        if !may_match(&self.ranges, &segment.file.statistics, file.row_count, segment.file.has_exceptional_values) {
            return Ok(Vec::new());
        }
        let directory = &reader.load_directory(file).await?;
        let key_range = &self.selection.key_range;
        let mut fetches = Vec::new();
        for group_index in directory.find_row_groups(key_range) {
            let group = &directory.row_groups[group_index];
            let to_row = |position: u64| (position.saturating_sub(group.first_position) as usize).min(group.row_count);
            let rows = to_row(segment.positions.start)..to_row(segment.positions.end);
            if rows.is_empty()
                || !may_match(&self.ranges, &group.statistics, group.row_count as u64, group.has_exceptional_values)
            {
                continue;
            }
            fetches.push(async move {
                let group = RowGroupReader::open(reader, file, directory, group_index, Access::Scan).await?;
                let key_rows = group.find_candidate_rows(key_range);
                let mut rows = rows.start.max(key_rows.start)..rows.end.min(key_rows.end);
                if self.selection.caches_pages {
                    rows = group.narrow_rows(rows, &self.ranges).await?;
                }
                if rows.is_empty() {
                    return Ok(None);
                }
                fetch_rows(self.clone(), group, rows).await.map(Some)
            });
        }
        Ok(try_join_all(fetches).await?.into_iter().flatten().collect())
    }
}

pub(super) fn flatten_task_result<T>(joined: Result<Result<T>, JoinError>) -> Result<T> {
    joined.map_err(|cause| error!(Internal, "a task that fetches column pages failed: {cause}"))?
}
