//! Keeps DataFusion's operators from holding a thread, or memory that the pool does not count.
//!
//! DataFusion yields only where it reads input, but a join can compute for hours on one batch. A statement is
//! cancelled, and gives way to others, only where it yields.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::windows::BoundedWindowAggExec;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use datafusion::scalar::ScalarValue;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use waterline_scalar::count_string_bytes;

use crate::batch_size::{BatchLimit, BatchMeter, OutputTotals, count_batch_string_bytes, slice_batch};
use crate::engine::{SPILLING_BATCH_ROW_COUNT, SPILLING_PARTITION_COUNT};
use crate::joins::{can_spill_join, execute_spilling_join};
use crate::operator::Batches;
use crate::window_strings::WindowStrings;

const YIELD_INTERVAL: Duration = Duration::from_millis(10);
/// A join that takes longer than this for one slice gets smaller ones.
const MAX_SLICE_DURATION: Duration = Duration::from_millis(100);
const FIRST_SLICE_ROW_COUNT: usize = 32;
/// A batch with fewer string bytes stays whole, whatever the batch size.
const MIN_SPLIT_BYTES: usize = 1 << 20;

/// By partition, the output rows whose memory is still reserved.
type RowCounts = Arc<[AtomicUsize]>;

#[derive(Clone, Debug)]
enum Guard {
    /// Yields between batches. After a restart for wide rows, also cuts them to the batch size.
    Yield,
    /// Cuts the probe side of a join into slices, and yields between them. The join may reject all its candidates.
    Slice,
    /// Lets a hash join spill. The semaphore limits the partitions that sort at once.
    Spill(Arc<Semaphore>),
    /// Reserves memory for the input rows of a window operator, until `CountRows` has seen them in its output.
    Reserve(RowCounts),
    CountRows(RowCounts),
    /// Only [`execute_plan`] adds this guard.
    ReplaceStrings(Arc<Mutex<WindowStrings>>),
    /// Cuts batches to the batch size, and copies them out of shared buffers, which a sort would count in full for every
    /// batch that refers to them.
    Compact,
    /// Gives each batch the declared schema, which a nested loop join requires of its build side. The batches of a
    /// materialized plan can differ from it in nullability.
    SetSchema,
    /// Cuts wide batches to the batch size, which scans exceed, and requests a smaller one if it is too large.
    LimitBytes(Arc<BatchLimit>, Arc<OutputTotals>),
}

pub fn add_guards(plan: Arc<dyn ExecutionPlan>, batch_limit: &Arc<BatchLimit>) -> Result<Arc<dyn ExecutionPlan>> {
    let wrap_plan = |input, guard| -> Arc<dyn ExecutionPlan> { Arc::new(GuardExec { input, guard }) };
    let guard_node = |node: Arc<dyn ExecutionPlan>| {
        let mut children: Vec<_> = node.children().into_iter().cloned().collect();
        let needs_yield = children.is_empty() || node.name().contains("Join") || node.name() == "RecursiveQueryExec";
        let mut output_guard = needs_yield.then_some(Guard::Yield);
        let input_guards = match node.name() {
            "HashJoinExec" => vec![(1, Guard::Slice)],
            "NestedLoopJoinExec" => vec![(0, Guard::SetSchema), (1, Guard::Slice)],
            "SortMergeJoinExec" => vec![(0, Guard::Slice), (1, Guard::Slice)],
            "SortExec" => vec![(0, Guard::Compact)],
            "WindowAggExec" | "BoundedWindowAggExec" => {
                let partition_count = node.properties().partitioning.partition_count();
                let row_counts: RowCounts = (0..partition_count).map(|_| AtomicUsize::new(0)).collect();
                output_guard = Some(Guard::CountRows(row_counts.clone()));
                vec![(0, Guard::Compact), (0, Guard::Reserve(row_counts))]
            }
            _ => Vec::new(),
        };
        for (index, guard) in input_guards {
            children[index] = wrap_plan(children[index].clone(), guard);
        }
        let node = replace_children_if_necessary(node, children)?;
        let is_string = |field: &FieldRef| {
            matches!(
                field.data_type(),
                DataType::Utf8View | DataType::BinaryView | DataType::LargeUtf8 | DataType::LargeBinary
            )
        };
        let has_strings = node.name() != "UnorderedExec" && node.schema().fields().iter().any(is_string);
        let size_guard = has_strings.then(|| Guard::LimitBytes(batch_limit.clone(), Arc::default()));
        let spill_guard = can_spill_join(&node).then(|| Guard::Spill(Semaphore::new(SPILLING_PARTITION_COUNT).into()));
        Ok(Transformed::yes(spill_guard.into_iter().chain(size_guard).chain(output_guard).fold(node, wrap_plan)))
    };
    Ok(plan.transform_up(guard_node)?.data)
}

fn yield_periodically(input: impl Stream<Item = Result<RecordBatch>>) -> impl Stream<Item = Result<RecordBatch>> {
    stream::unfold((Box::pin(input), Instant::now()), async |(mut input, mut resumed_at)| {
        if resumed_at.elapsed() > YIELD_INTERVAL {
            tokio::task::yield_now().await;
            resumed_at = Instant::now();
        }
        Some((input.next().await?, (input, resumed_at)))
    })
}

fn split_batches(
    input: SendableRecordBatchStream,
    get_max_row_count: impl Fn(&RecordBatch) -> usize,
) -> impl Stream<Item = Result<RecordBatch>> {
    let split_batch = move |batch| {
        let max_row_count = get_max_row_count(&batch);
        stream::iter(slice_batch(batch, max_row_count).map(Ok))
    };
    input.map_ok(split_batch).try_flatten()
}

/// See [`Guard::Slice`].
pub fn slice_probe_batches(input: Batches) -> Batches {
    let rest = RecordBatch::new_empty(Schema::empty().into());
    let slicer = Slicer { input, rest, row_count: FIRST_SLICE_ROW_COUNT, returned_at: Instant::now() };
    yield_periodically(stream::try_unfold(slicer, Slicer::take_slice)).boxed()
}

struct Slicer {
    input: Batches,
    rest: RecordBatch,
    row_count: usize,
    returned_at: Instant,
}

impl Slicer {
    async fn take_slice(mut self) -> Result<Option<(RecordBatch, Self)>> {
        let is_slow = self.returned_at.elapsed() > MAX_SLICE_DURATION;
        while self.rest.num_rows() == 0 {
            let Some(batch) = self.input.try_next().await? else { return Ok(None) };
            self.rest = batch;
        }
        if is_slow {
            self.row_count = self.row_count.div_ceil(2);
        } else if self.row_count < self.rest.num_rows() {
            self.row_count *= 2;
        }
        let slice = self.rest.slice(0, self.row_count.min(self.rest.num_rows()));
        self.rest = self.rest.slice(slice.num_rows(), self.rest.num_rows() - slice.num_rows());
        self.returned_at = Instant::now();
        Ok(Some((slice, self)))
    }
}

/// Copies `array` out of the buffers that it shares with others, unless the copy would be larger.
pub fn compact_array(array: &ArrayRef) -> Result<ArrayRef> {
    Ok(match array.data_type() {
        _ if count_string_bytes(array) > array.get_buffer_memory_size() => array.clone(),
        DataType::Utf8View => Arc::new(array.as_string_view().gc()),
        DataType::BinaryView => Arc::new(array.as_binary_view().gc()),
        _ => take(array, &UInt32Array::from_iter_values(0..array.len() as u32), None)?,
    })
}

pub fn compact_batch(batch: RecordBatch) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(
        batch.schema(),
        batch.columns().iter().map(compact_array).collect::<Result<_>>()?,
        &options,
    )?)
}

/// Unlike `RecordBatch::with_schema`, also accepts a `schema` in which a nullable column without NULLs is not nullable.
fn replace_schema(batch: RecordBatch, schema: SchemaRef) -> Result<RecordBatch> {
    let (_, columns, row_count) = batch.into_parts();
    let options = RecordBatchOptions::new().with_row_count(Some(row_count));
    Ok(RecordBatch::try_new_with_options(schema, columns, &options)?)
}

/// Gives a window operator new [`WindowStrings`] for each execution, since an earlier one may not have ended.
fn execute_plan(
    plan: &Arc<dyn ExecutionPlan>,
    partition: usize,
    context: Arc<TaskContext>,
) -> Result<SendableRecordBatchStream> {
    let Some(strings) = plan.downcast_ref::<BoundedWindowAggExec>().and_then(WindowStrings::for_window) else {
        return plan.execute(partition, context);
    };
    let strings = Arc::new(Mutex::new(strings));
    let input = GuardExec { input: plan.children()[0].clone(), guard: Guard::ReplaceStrings(strings.clone()) };
    let output = replace_children_if_necessary(plan.clone(), vec![Arc::new(input)])?.execute(partition, context)?;
    let batches = output.map(move |batch| strings.lock().restore_strings(batch?));
    let batches = batches.map_ok(|batches| stream::iter(batches).map(Ok)).try_flatten();
    Ok(Box::pin(RecordBatchStreamAdapter::new(plan.schema(), batches)))
}

#[derive(Debug)]
struct GuardExec {
    input: Arc<dyn ExecutionPlan>,
    guard: Guard,
}

impl DisplayAs for GuardExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let description = format!("{:?}", self.guard);
        write!(formatter, "GuardExec: {}", description.split_once('(').map_or(&*description, |(variant, _)| variant))
    }
}

impl ExecutionPlan for GuardExec {
    fn name(&self) -> &str {
        "GuardExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(Self { input: children.swap_remove(0), guard: self.guard.clone() }))
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let input = match &self.guard {
            Guard::Spill(slots) => execute_spilling_join(&self.input, partition, context.clone(), slots.clone())?,
            _ => execute_plan(&self.input, partition, context.clone())?,
        };
        let config = context.session_config();
        let batch_row_count = config.batch_size();
        let batches = match self.guard.clone() {
            Guard::Yield if batch_row_count < SPILLING_BATCH_ROW_COUNT => {
                split_batches(input, move |_| batch_row_count).boxed()
            }
            Guard::Yield | Guard::Spill(_) => input.boxed(),
            Guard::Slice => slice_probe_batches(input.boxed()),
            Guard::Reserve(row_counts) => {
                let reservation = MemoryConsumer::new("a window function").register(context.memory_pool());
                let mut reserved_row_count = 0;
                let reserve_batch = move |batch: Result<RecordBatch>| {
                    let batch = batch?;
                    let released_count = row_counts[partition].swap(0, Relaxed).min(reserved_row_count);
                    reservation.shrink(reservation.size() / reserved_row_count.max(1) * released_count);
                    reserved_row_count = reserved_row_count - released_count + batch.num_rows();
                    // The operator concatenates the batches, and holds each result as a scalar.
                    reservation
                        .try_grow(2 * batch.get_array_memory_size() + batch.num_rows() * size_of::<ScalarValue>())?;
                    Ok(batch)
                };
                input.map(reserve_batch).boxed()
            }
            Guard::CountRows(row_counts) => {
                input.inspect_ok(move |batch| _ = row_counts[partition].fetch_add(batch.num_rows(), Relaxed)).boxed()
            }
            Guard::ReplaceStrings(strings) => input.map(move |batch| strings.lock().replace_strings(batch?)).boxed(),
            Guard::Compact => split_batches(input, move |_| batch_row_count).map(|batch| compact_batch(batch?)).boxed(),
            Guard::LimitBytes(limit, totals) => {
                let mut meter = BatchMeter::new(limit, totals, batch_row_count, config.target_partitions());
                let slices = split_batches(input, move |batch| {
                    let is_small =
                        batch.num_rows() <= batch_row_count || count_batch_string_bytes(batch) < MIN_SPLIT_BYTES;
                    if is_small { usize::MAX } else { batch_row_count }
                });
                slices.map(move |slice| slice.and_then(|slice| meter.add_batch(&slice).map(|()| slice))).boxed()
            }
            Guard::SetSchema => {
                let schema = self.schema();
                input.map(move |batch| replace_schema(batch?, schema.clone())).boxed()
            }
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), yield_periodically(batches).fuse())))
    }
}
