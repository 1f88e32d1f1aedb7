//! Incremental reports: keeps the partial aggregates of each key range at a position, and corrects them by signed deltas.
//!
//! `plan` lists the aggregations that may take this path. `docs/internals/incremental-reports.md` has the design, and names
//! the module that enforces each invariant.

mod advance;
mod cached_plan;
mod delta;
mod history;
mod journal;
mod layout;
mod plan;
mod probe;
mod range_task;
mod registry;
mod signed_rows;
mod states;
mod substitution;
mod time_bounds;

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::ArrayRef;
use datafusion::error::{DataFusionError, Result};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use quick_cache::sync::Cache;

pub use self::advance::advance_plans_forever;
use self::cached_plan::{CachedPlan, RangeRun, Request};
use self::delta::apply_delta;
use self::journal::Journal;
use self::layout::{Layout, count_rows};
use self::plan::RangePlan;
pub use self::plan::find_or_push;
use self::range_task::build_plan;
use self::registry::Registry;
use self::states::{RangeStates, StateFormat, count_batch_rows};
pub use self::substitution::IncrementalPlan;
use self::time_bounds::MovedBounds;
use crate::estimates::{HASH_ENTRY_BYTES, estimate_row_bytes};
use crate::memory::QueryMemoryPool;
use crate::optimizer::optimize_plan;
use crate::snapshot::Snapshot;

/// A plan that aggregates fewer rows takes about as long as its planning.
const MIN_INPUT_ROW_COUNT: u64 = 32 << 10;
/// A plan on smaller tables gets entries in its second run, since most statements are never repeated.
const MIN_FIRST_RUN_ROW_COUNT: u64 = 16 << 20;
/// Merging the states of more groups would cost nearly as much as reading the rows.
const MIN_ROWS_PER_GROUP: u64 = 4;
const MAX_REMEMBERED_PLAN_COUNT: usize = 4096;
/// How long a plan that has failed takes the general path.
const REJECTION_DURATION: Duration = Duration::from_secs(15 * 60);
/// The journal takes at most this fraction of the statements' memory pool.
const JOURNAL_POOL_DIVISOR: usize = 8;
/// A statement whose time bounds have moved further stores its states, so that later ones start from those.
const MAX_BOUND_DISTANCE: Duration = Duration::from_secs(10);

/// What all plans share.
struct Resources {
    journal: Journal,
    memory_pool: Arc<dyn MemoryPool>,
    max_plan_bytes: usize,
}

/// How a statement runs one aggregation.
enum Decision {
    General,
    /// The general path, but a repetition would get entries.
    Deferred,
    /// Has a layout unless the plan is registered.
    Incremental(Option<Arc<Layout>>),
}

pub struct AggregateCache {
    resources: Arc<Resources>,
    capacity_bytes: usize,
    registry: Mutex<Registry>,
    /// By the hash of a plan that has run on the general path: when it was rejected, if it was.
    earlier_runs: Cache<u64, Option<Instant>>,
    hasher: RandomState,
}

impl AggregateCache {
    pub fn new(capacity_bytes: usize, memory_pool: &QueryMemoryPool) -> Self {
        let journal_bytes = memory_pool.capacity_bytes / JOURNAL_POOL_DIVISOR;
        let memory_pool: Arc<dyn MemoryPool> = Arc::new(memory_pool.clone());
        let journal = Journal::new(&memory_pool, journal_bytes);
        Self {
            resources: Arc::new(Resources { journal, memory_pool, max_plan_bytes: capacity_bytes / 4 * 3 }),
            capacity_bytes,
            registry: Mutex::default(),
            earlier_runs: Cache::new(MAX_REMEMBERED_PLAN_COUNT),
            hasher: RandomState::new(),
        }
    }

    pub fn drop_entries(&self) {
        self.registry.lock().0.clear();
        self.resources.journal.drop_intervals_through(waterline_types::Lsn::MAX);
    }

    fn hash_plan(&self, plan: &RangePlan) -> u64 {
        self.hasher.hash_one(time_bounds::remove_bound_values(&plan.fingerprint))
    }

    /// Entries can take hours to compute, so an error that concerns only one statement leaves them.
    fn reject_plan(&self, plan: &RangePlan, error: &DataFusionError) {
        metrics::counter!("waterline_query_rejected_plans_total").increment(1);
        if matches!(error.find_root(), DataFusionError::Internal(_) | DataFusionError::NotImplemented(_)) {
            self.registry.lock().0.remove(&plan.fingerprint);
        }
        self.earlier_runs.insert(self.hash_plan(plan), Some(Instant::now()));
    }

    fn has_all_entries(&self, plan: &RangePlan) -> bool {
        self.registry.lock().find_plan(&plan.fingerprint).is_some_and(|(registration, _)| {
            let history = registration.cached.history.lock();
            history.get_entries().iter().filter(|entry| entry.is_none()).count() <= history.get_entries().len() / 32
        })
    }

    /// `is_joined` says that a join reads the aggregation, and could filter its scans on the general path.
    fn decide_path(&self, plan: &RangePlan, snapshot: &Arc<Snapshot>, is_joined: bool) -> Result<Decision> {
        let max_row_count = plan.sources.iter().map(|source| count_rows(&snapshot.view, source)).max().unwrap_or(0);
        if max_row_count < MIN_INPUT_ROW_COUNT {
            return Ok(Decision::General);
        } else if self.registry.lock().find_plan(&plan.fingerprint).is_some() {
            return Ok(Decision::Incremental(None));
        }
        let hash = self.hash_plan(plan);
        match self.earlier_runs.get(&hash) {
            Some(Some(rejected_at)) if rejected_at.elapsed() < REJECTION_DURATION => return Ok(Decision::General),
            None if is_joined || max_row_count < MIN_FIRST_RUN_ROW_COUNT => {
                self.earlier_runs.insert(hash, None);
                return Ok(Decision::Deferred);
            }
            _ => {}
        }
        Ok(self.choose_layout(plan, snapshot)?.map_or(Decision::General, |layout| Decision::Incremental(Some(layout))))
    }

    /// Returns `None` if the plan is estimated to read too few rows, or to have too many groups.
    fn choose_layout(&self, plan: &RangePlan, snapshot: &Arc<Snapshot>) -> Result<Option<Arc<Layout>>> {
        let Ok(format) = StateFormat::new(plan) else { return Ok(None) };
        let (_, cost) = optimize_plan(&build_plan(plan, snapshot, None)?)?;
        let (group_count, row_count) = (cost.result_row_count as u64, (cost.row_count - cost.result_row_count) as u64);
        let state_bytes =
            cost.result_row_count * (estimate_row_bytes(format.schema.fields()) - HASH_ENTRY_BYTES) as f64;
        let is_worthwhile = row_count >= MIN_INPUT_ROW_COUNT.max(group_count * MIN_ROWS_PER_GROUP)
            && state_bytes <= self.resources.max_plan_bytes as f64;
        Ok(is_worthwhile.then(|| Arc::new(Layout::choose(plan, &snapshot.view, row_count, group_count))))
    }

    /// Returns the result of `request` by batch, or `None` if its plan was evicted and `layout` is `None`.
    async fn fetch_result(
        &self,
        request: &Request<'_>,
        layout: Option<&Arc<Layout>>,
    ) -> Result<Option<Vec<Vec<ArrayRef>>>> {
        let (cached, moved_bounds, pin) = {
            let mut registry = self.registry.lock();
            let (cached, moved_bounds) = match (registry.find_plan(&request.plan.fingerprint), layout) {
                (Some((registration, moved_bounds)), _) => {
                    (registration.used_at, registration.is_repeated) = (Instant::now(), true);
                    registration.has_fixed_bounds |= moved_bounds.is_none();
                    (registration.cached.clone(), moved_bounds)
                }
                (None, Some(layout)) => {
                    let cached = self.create_plan(request, layout)?;
                    registry.insert_plan(cached.clone(), self.earlier_runs.contains_key(&self.hash_plan(request.plan)));
                    (cached, None)
                }
                (None, None) => return Ok(None),
            };
            let pin = cached.history.lock().pin_position(request.snapshot.lsn);
            (cached, moved_bounds, pin)
        };
        let plan = RangePlan { fingerprint: cached.plan.fingerprint.clone(), sources: request.plan.sources.clone() };
        let mut range_states = cached.fetch_states(&Request { plan: &plan, ..*request }, &pin).await?;
        if let Some(moved_bounds) = moved_bounds {
            self.move_bounds(&cached, request, moved_bounds, &mut range_states).await?;
        }
        let reservation = MemoryConsumer::new("an incremental report").register(&self.resources.memory_pool);
        // The ranges usually share their groups.
        let row_count = range_states.iter().map(|states| count_batch_rows(states.iter_batches())).max().unwrap_or(0);
        reservation.try_grow(row_count * estimate_row_bytes(cached.format.schema.fields()))?;
        cached.format.compute_result(&range_states).map(Some)
    }

    fn create_plan(&self, request: &Request<'_>, layout: &Arc<Layout>) -> Result<Arc<CachedPlan>> {
        CachedPlan::new(request.plan.clone(), layout.clone(), self.resources.clone(), request.snapshot).map(Arc::new)
    }

    /// Converts the states of `cached` to those of the plan of `request`.
    async fn move_bounds(
        &self,
        cached: &CachedPlan,
        request: &Request<'_>,
        MovedBounds { selection, distance }: MovedBounds,
        range_states: &mut [RangeStates],
    ) -> Result<()> {
        let filters = &request.plan.fingerprint.input_filters[selection.column.input];
        let builder = cached.create_delta_builder();
        let delta = builder.compute_filter_change(request.snapshot, selection, filters);
        let delta = request.run_unless_outage(delta).await?.flatten();
        let mut corrections = vec![Some(Vec::new()); range_states.len()];
        apply_delta(delta.as_ref(), false, &cached.format, &mut corrections, |_| true)?;
        let (run, missing_indexes) =
            (RangeRun::new(cached, request), corrections.iter().positions(Option::is_none).collect_vec());
        for (states, corrections) in range_states.iter_mut().zip(corrections) {
            states.corrections.extend(corrections.unwrap_or_default());
        }
        let tasks = stream::iter(&missing_indexes).map(|&index| run.compute_range(index));
        let replies: Vec<_> = tasks.buffered(request.engine.get_concurrency(&cached.layout)).try_collect().await?;
        missing_indexes.into_iter().zip(replies).for_each(|(index, states)| range_states[index] = states);
        // Concurrent statements have nearly equal bounds, and only one of them may add a plan.
        let has_near_plan = |registry: &mut Registry| {
            let nearest = registry.find_plan(&request.plan.fingerprint);
            nearest.is_some_and(|(_, bounds)| bounds.is_none_or(|bounds| bounds.distance <= MAX_BOUND_DISTANCE))
        };
        if distance <= MAX_BOUND_DISTANCE || has_near_plan(&mut self.registry.lock()) {
            return Ok(());
        }
        let successor = self.create_plan(request, &cached.layout)?;
        let pin = successor.history.lock().pin_position(request.snapshot.lsn);
        for (index, states) in range_states.iter().enumerate() {
            successor.history.lock().insert_entry(index, &pin, cached.merge_range(states)?);
        }
        let mut registry = self.registry.lock();
        if has_near_plan(&mut registry) {
            return Ok(());
        } else if registry.0.get(&cached.plan.fingerprint).is_some_and(|registration| !registration.has_fixed_bounds) {
            registry.0.remove(&cached.plan.fingerprint);
        }
        registry.insert_plan(successor, true);
        Ok(())
    }
}
