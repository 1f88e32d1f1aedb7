//! Runs one partition of a hash join. If its build side exceeds memory, both sides go to disk in buckets.
//!
//! Invariant: rows with equal keys are in one bucket, so the joins of the buckets together are the whole join.

use std::sync::Arc;

use arrow::array::UInt32Array;
use arrow::compute::{SortOptions, take_record_batch};
use arrow::datatypes::SchemaRef;
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation, UnboundedMemoryPool};
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode, SortMergeJoinExec};
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, SpillMetrics};
use datafusion::physical_plan::spill::get_record_batch_memory_size;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{ExecutionPlanProperties, SpillManager};
use datafusion::prelude::SessionConfig;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use waterline_scalar::integer_filter::group_indexes_by_hash;

use super::{Plan, to_plain_join};
use crate::batch_size::BatchLimit;
use crate::engine::SPILLING_BATCH_ROW_COUNT;
use crate::estimates::HASH_ENTRY_BYTES;
use crate::guard::{add_guards, slice_probe_batches};
use crate::operator::{Batches, convert_stream_to_plan};
use crate::requirements::enforce_serial_requirements;

const BUCKET_COUNT: usize = 16;
/// Differs from the seeds of DataFusion's exchanges and hash tables.
const BUCKET_SEED: u64 = 0x9e37_79b9_7f4a_7c15;

/// Returns whether `plan` is a hash join whose partitions share no hash table.
pub fn can_spill_join(plan: &Plan) -> bool {
    let is_serial = plan.children().iter().all(|input| input.output_partitioning().partition_count() == 1);
    to_plain_join(plan).is_some_and(|join| join.mode == PartitionMode::Partitioned || is_serial)
}

/// `plan` must satisfy [`can_spill_join`]. Its partitions share `merge_slots`.
pub fn execute_spilling_join(
    plan: &Plan,
    partition: usize,
    context: Arc<TaskContext>,
    merge_slots: Arc<Semaphore>,
) -> Result<SendableRecordBatchStream> {
    let [build, probe] = [0, 1].map(|index| plan.children()[index].execute(partition, context.clone()));
    let join = PartitionJoin { plan: plan.clone(), context, merge_slots };
    let batches = join.join_partition(build?.boxed(), probe?.boxed()).try_flatten_stream();
    Ok(Box::pin(RecordBatchStreamAdapter::new(plan.schema(), batches)))
}

/// Drops `guard` when `batches` end.
fn hold_until_end(batches: Batches, guard: impl Send + 'static) -> Batches {
    let read_batch = |(mut batches, guard): (Batches, _)| async { Some((batches.next().await?, (batches, guard))) };
    stream::unfold((batches, guard), read_batch).boxed()
}

#[derive(Clone)]
struct PartitionJoin {
    plan: Plan,
    context: Arc<TaskContext>,
    merge_slots: Arc<Semaphore>,
}

impl PartitionJoin {
    fn get_join(&self) -> &HashJoinExec {
        to_plain_join(&self.plan).expect("can_spill_join has checked the plan")
    }

    async fn join_partition(self, build: Batches, probe: Batches) -> Result<Batches> {
        let build = match self.load_build_side(build).await? {
            (build, Some(reservation)) => return self.join_in_memory(build, probe, reservation),
            (build, None) => build,
        };
        metrics::counter!("waterline_query_spilled_joins_total").increment(1);
        let join = self.get_join();
        let (build_keys, probe_keys): (Vec<_>, Vec<_>) = join.on.iter().cloned().unzip();
        let build_buckets = self.write_buckets(build, join.left.schema(), &build_keys).await?;
        let probe_buckets = self.write_buckets(probe, join.right.schema(), &probe_keys).await?;
        let buckets = stream::iter(build_buckets.into_iter().zip(probe_buckets));
        Ok(buckets.then(move |(build, probe)| self.clone().join_bucket(build, probe)).try_flatten().boxed())
    }

    async fn join_bucket(self, build: Batches, probe: Batches) -> Result<Batches> {
        match self.load_build_side(build).await? {
            (build, Some(reservation)) => self.join_in_memory(build, slice_probe_batches(probe), reservation),
            (build, None) => {
                // Returns the loaded rows to the disk, so that they take no memory during the wait.
                let build = self.write_buckets(build, self.get_join().left.schema(), &[]).await?;
                let permit = self.merge_slots.clone().acquire_owned().await;
                Ok(hold_until_end(self.join_by_merging(stream::iter(build).flatten().boxed(), probe)?, permit))
            }
        }
    }

    /// Returns all batches of `build`, and the memory for their hash table if the pool grants it.
    async fn load_build_side(&self, mut build: Batches) -> Result<(Batches, Option<MemoryReservation>)> {
        let reservation = MemoryConsumer::new("a hash join").with_can_spill(true).register(self.context.memory_pool());
        let mut loaded = Vec::new();
        while let Some(batch) = build.try_next().await? {
            // The join concatenates the batches.
            let size_bytes = 2 * get_record_batch_memory_size(&batch) + batch.num_rows() * HASH_ENTRY_BYTES;
            loaded.push(Ok(batch));
            if reservation.try_grow(size_bytes).is_err() {
                return Ok((hold_until_end(stream::iter(loaded).boxed(), reservation).chain(build).boxed(), None));
            }
        }
        Ok((stream::iter(loaded).boxed(), Some(reservation)))
    }

    async fn write_buckets(
        &self,
        mut input: Batches,
        schema: SchemaRef,
        keys: &[PhysicalExprRef],
    ) -> Result<Vec<Batches>> {
        let metrics = SpillMetrics::new(&ExecutionPlanMetricsSet::new(), 0);
        let manager = SpillManager::new(self.context.runtime_env(), metrics, schema)
            .with_compression_type(self.context.session_config().spill_compression());
        let files = (0..BUCKET_COUNT).map(|_| manager.create_in_progress_file("a hash join"));
        let mut files = files.collect::<Result<Vec<_>>>()?;
        while let Some(batch) = input.try_next().await? {
            let keys = keys.iter().map(|key| key.evaluate(&batch)?.into_array(batch.num_rows()));
            let mut hashes = vec![0; batch.num_rows()];
            create_hashes(&keys.collect::<Result<Vec<_>>>()?, &RandomState::with_seed(BUCKET_SEED), &mut hashes)?;
            for (file, indexes) in files.iter_mut().zip(group_indexes_by_hash(&hashes, BUCKET_COUNT)) {
                if !indexes.is_empty() {
                    file.append_batch(&take_record_batch(&batch, &UInt32Array::from(indexes))?)?;
                }
            }
        }
        let mut buckets = Vec::new();
        for mut file in files {
            let manager = manager.clone();
            let read_file = move |file| manager.read_spill_as_stream_unbuffered(file, None);
            buckets.push(stream::iter(file.finish()?).map(read_file).try_flatten().boxed());
        }
        Ok(buckets)
    }

    fn convert_to_inputs(&self, build: Batches, probe: Batches) -> [Plan; 2] {
        let join = self.get_join();
        [convert_stream_to_plan(join.left.schema(), build), convert_stream_to_plan(join.right.schema(), probe)]
    }

    fn join_in_memory(&self, build: Batches, probe: Batches, reservation: MemoryReservation) -> Result<Batches> {
        let builder = self.get_join().builder().reset_state().with_partition_mode(PartitionMode::CollectLeft);
        let builder = builder.with_new_children(self.convert_to_inputs(build, probe).into())?;
        // `reservation` covers what the operator would reserve.
        let memory_pool = Arc::new(UnboundedMemoryPool::default());
        let environment = Arc::new(RuntimeEnv { memory_pool, ..RuntimeEnv::clone(&self.context.runtime_env()) });
        let context = build_context(self.context.session_config().clone(), environment);
        Ok(hold_until_end(builder.recompute_properties().build_exec()?.execute(0, context)?.boxed(), reservation))
    }

    fn join_by_merging(&self, build: Batches, probe: Batches) -> Result<Batches> {
        metrics::counter!("waterline_query_merged_buckets_total").increment(1);
        let (join, [left, right]) = (self.get_join(), self.convert_to_inputs(build, probe));
        let (keys, filter, orders) =
            (join.on.clone(), join.filter.clone(), vec![SortOptions::default(); join.on.len()]);
        let merge = SortMergeJoinExec::try_new(left, right, keys, filter, join.join_type, orders, join.null_equality)?;
        let config = self.context.session_config().clone().with_target_partitions(1);
        let batch_row_count = config.batch_size().min(SPILLING_BATCH_ROW_COUNT);
        let plan = enforce_serial_requirements(Arc::new(merge))?;
        let plan = add_guards(plan, &Arc::new(BatchLimit::new(usize::MAX)))?;
        let batches =
            plan.execute(0, build_context(config.with_batch_size(batch_row_count), self.context.runtime_env()))?;
        let Some(columns) = join.projection.clone() else { return Ok(batches.boxed()) };
        Ok(batches.map(move |batch| Ok(batch?.project(&columns)?)).boxed())
    }
}

fn build_context(config: SessionConfig, environment: Arc<RuntimeEnv>) -> Arc<TaskContext> {
    Arc::new(TaskContext::default().with_session_config(config).with_runtime(environment))
}
