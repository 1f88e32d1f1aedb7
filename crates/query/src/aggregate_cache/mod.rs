//! Caches the partial aggregates of each chunk of a column file, so that a repeated statement reads only changed chunks.
//!
//! Invariant: an entry is used only for the same plan fingerprint, rows of a file, deleted rows and masked keys as it
//! was computed from. [`AggregateCache::find_states`] checks that. Nothing is subtracted or invalidated.

mod fingerprint;

use std::collections::HashSet;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::displayable;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use futures::{StreamExt, TryStreamExt, stream};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use waterline_columnar::manifest::Manifest;
use waterline_columnar::{Chunk, ChunkId, ChunkVersion};

use self::fingerprint::Fingerprint;
use crate::batch_size::BatchLimit;
use crate::guard::{add_guards, compact_batch};
use crate::operator::{Batches, Operator, OperatorExec, Plan, StreamSource};
use crate::requirements::enforce_serial_requirements;
use crate::scan::{ScanExec, TableScan};
use crate::status::wrap_error;

/// A smaller scan takes about as long as its planning.
const MIN_SCAN_ROW_COUNT: usize = 64 << 10;
/// A plan whose states for one chunk are larger has too many groups to gain.
const MAX_STATE_BYTES: usize = 256 << 10;
const MAX_PLAN_COUNT: usize = 1024;
const ENTRY_OVERHEAD_BYTES: usize = 512;

/// Stands for one [`Fingerprint`].
struct CachedPlan {
    id: u64,
    has_many_groups: AtomicBool,
}

struct Entry {
    version: ChunkVersion,
    states: Vec<RecordBatch>,
}

fn count_state_bytes(states: &[RecordBatch]) -> usize {
    states.iter().map(RecordBatch::get_array_memory_size).sum()
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<(u64, ChunkId), Arc<Entry>> for EntryWeighter {
    fn weight(&self, _: &(u64, ChunkId), entry: &Arc<Entry>) -> u64 {
        (ENTRY_OVERHEAD_BYTES + entry.version.estimate_memory_bytes() + count_state_bytes(&entry.states)) as u64
    }
}

pub struct AggregateCache {
    plans: Cache<Fingerprint, Arc<CachedPlan>>,
    next_plan_id: AtomicU64,
    entries: Cache<(u64, ChunkId), Arc<Entry>, EntryWeighter>,
}

impl fmt::Debug for AggregateCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "AggregateCache({} entries)", self.entries.len())
    }
}

impl AggregateCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let entries = Cache::with_weighter(capacity_bytes as usize / MAX_STATE_BYTES, capacity_bytes, EntryWeighter);
        Self { plans: Cache::new(MAX_PLAN_COUNT), next_plan_id: AtomicU64::new(0), entries }
    }

    pub fn drop_entries(&self) {
        self.entries.clear();
    }

    /// Removes the entries of replaced files, and with them the values of purged rows.
    pub fn sweep_entries(&self, newest_manifest: &Manifest) {
        let live_ids: HashSet<_> = newest_manifest.iter_files().map(|file| file.name.id).collect();
        self.entries.retain(|(_, chunk), _| live_ids.contains(&chunk.file));
        metrics::gauge!("waterline_query_aggregate_cache_bytes").set(self.entries.weight() as f64);
    }

    fn find_states(&self, plan_id: u64, chunk: &ChunkId, version: &ChunkVersion) -> Option<Vec<RecordBatch>> {
        let entry = self.entries.get(&(plan_id, chunk.clone())).filter(|entry| entry.version == *version);
        match entry {
            Some(_) => metrics::counter!("waterline_query_aggregate_cache_hits_total").increment(1),
            None => metrics::counter!("waterline_query_aggregate_cache_misses_total").increment(1),
        }
        Some(entry?.states.clone())
    }

    fn register_plan(&self, fingerprint: Fingerprint) -> Arc<CachedPlan> {
        self.plans.get(&fingerprint).unwrap_or_else(|| {
            let plan =
                Arc::new(CachedPlan { id: self.next_plan_id.fetch_add(1, Relaxed), has_many_groups: false.into() });
            self.plans.insert(fingerprint, plan.clone());
            plan
        })
    }

    /// Returns the scan below `node` and a plan for each of its tables, if the cache applies to `node`.
    fn find_plans<'a>(&self, node: &'a Plan) -> Option<(&'a ScanExec, Arc<[Arc<CachedPlan>]>)> {
        let (fingerprint, scan) = Fingerprint::describe_aggregate(node.downcast_ref::<AggregateExec>()?)
            .filter(|(_, scan)| scan.count_rows().0 >= MIN_SCAN_ROW_COUNT)?;
        let find_plan = |table| {
            Some(self.register_plan(fingerprint.with_columns_of(table)?))
                .filter(|plan| !plan.has_many_groups.load(Relaxed))
        };
        Some((scan, scan.scans.iter().map(find_plan).collect::<Option<_>>()?))
    }

    /// Replaces each partial aggregation of a single table.
    pub fn apply_to_plan(self: &Arc<Self>, plan: Plan, batch_limit: &Arc<BatchLimit>) -> Result<Plan> {
        let replace_node = |node: Plan| {
            let Some((scan, plans)) = self.find_plans(&node) else { return Ok(Transformed::no(node)) };
            let partition_count = scan.partition_count;
            let (cache, scan, batch_limit) = (self.clone(), scan.clone(), batch_limit.clone());
            let operator = CachedAggregate { cache, aggregate: node.clone(), scan, plans, batch_limit };
            Ok(Transformed::yes(OperatorExec::build_leaf(operator, node.schema(), partition_count)))
        };
        Ok(plan.transform_down(replace_node)?.data)
    }
}

pub fn is_cached_aggregate(plan: &Plan) -> bool {
    CachedAggregate::from_plan(plan).is_some()
}

#[derive(Clone)]
struct CachedAggregate {
    cache: Arc<AggregateCache>,
    aggregate: Plan,
    scan: ScanExec,
    /// One for each of `scan.scans`.
    plans: Arc<[Arc<CachedPlan>]>,
    batch_limit: Arc<BatchLimit>,
}

/// A copy of the partial aggregation that reads `source` in place of the scan. It belongs to one partition.
struct ChunkAggregator {
    cache: Arc<AggregateCache>,
    aggregate: Plan,
    source: StreamSource,
    context: Arc<TaskContext>,
}

impl ChunkAggregator {
    fn aggregate_batches(&self, batches: Vec<RecordBatch>) -> Result<Batches> {
        self.source.set_batches(stream::iter(batches).map(Ok).boxed());
        // Without the reset, the operators would keep the metrics of every execution.
        let aggregate = reset_plan_states(self.aggregate.clone())?;
        Ok(aggregate.execute(0, self.context.clone())?.boxed())
    }

    async fn compute_states(self: Arc<Self>, plan: Arc<CachedPlan>, chunk: Chunk<Vec<RecordBatch>>) -> Result<Batches> {
        let states = match chunk {
            Chunk::Cached(states) => states,
            Chunk::Read { key: Some((id, version)), batches } if !plan.has_many_groups.load(Relaxed) => {
                let states: Vec<_> = self.aggregate_batches(batches)?.try_collect().await?;
                let states = states.into_iter().map(compact_batch).collect::<Result<Vec<_>>>()?;
                if count_state_bytes(&states) <= MAX_STATE_BYTES {
                    self.cache.entries.insert((plan.id, id), Arc::new(Entry { version, states: states.clone() }));
                } else {
                    plan.has_many_groups.store(true, Relaxed);
                }
                states
            }
            Chunk::Read { batches, .. } => return self.aggregate_batches(batches),
        };
        Ok(stream::iter(states).map(Ok).boxed())
    }
}

impl Operator for CachedAggregate {
    const NAME: &str = "CachedAggregateExec";

    fn format_details(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "each=[\n{}]", displayable(&*self.aggregate).indent(false))
    }

    fn execute_partition(&self, _: &[Plan], partition: usize, context: Arc<TaskContext>) -> Result<Batches> {
        let source = StreamSource::default();
        let replace_scan = |node: Plan| match ScanExec::from_plan(&node).is_some() {
            true => Ok(Transformed::yes(OperatorExec::build_leaf(source.clone(), node.schema(), 1))),
            false => Ok(Transformed::no(node)),
        };
        let aggregate = enforce_serial_requirements(self.aggregate.clone().transform_up(replace_scan)?.data)?;
        let aggregate = add_guards(aggregate, &self.batch_limit)?;
        let aggregator = Arc::new(ChunkAggregator { cache: self.cache.clone(), aggregate, source, context });
        let plans = self.plans.clone();
        let read_table = move |index: usize, table: &TableScan, share, recent_batches: Vec<RecordBatch>| {
            let (aggregator, plan) = (aggregator.clone(), plans[index].clone());
            let (cache, plan_id) = (aggregator.cache.clone(), plan.id);
            let find_states = move |id: &ChunkId, version: &ChunkVersion| cache.find_states(plan_id, id, version);
            let chunks = stream::iter([table.files.read_chunks(share, &table.table, Arc::new(find_states))]);
            let recent = (!recent_batches.is_empty()).then_some(Ok(Chunk::Read { key: None, batches: recent_batches }));
            let chunks = chunks.try_flatten().chain(stream::iter(recent)).map_err(wrap_error);
            chunks.and_then(move |chunk| aggregator.clone().compute_states(plan.clone(), chunk)).try_flatten().boxed()
        };
        Ok(self.scan.read_tables(partition, read_table))
    }
}
