//! Brings the entries of one plan to a position. Each range is reused, corrected by deltas, or computed again.
//!
//! Invariant: a result has exactly one complete set of states for each range, all for one position and fingerprint.
//! [`CachedPlan::fetch_states`] returns nothing else.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use datafusion::common::not_impl_err;
use datafusion::error::Result;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;

use super::Resources;
use super::delta::{Corrections, Delta, DeltaBuilder, apply_delta};
use super::history::{Entry, History, Pin, Step};
use super::layout::Layout;
use super::plan::RangePlan;
use super::range_task::{RangeEngine, RangeTask};
use super::states::{RangeStates, StateFormat, count_batch_rows, count_bytes};
use crate::offload::{HEALTH_CHECK_INTERVAL, RESPONSE_TIMEOUT};
use crate::snapshot::Snapshot;
use crate::status::wrap_error;

const CONCURRENT_STEP_COUNT: usize = 8;
/// An entry with fewer groups merges each correction at once.
const MIN_LARGE_ENTRY_ROW_COUNT: usize = 1024;
/// Corrections are merged with an entry's other states once they have this fraction of its rows.
const CORRECTION_DIVISOR: usize = 4;
/// They are also merged after this time, which removes the keys of deleted groups from memory.
const MAX_CORRECTION_AGE: Duration = Duration::from_secs(600);

/// What one statement brings to a [`CachedPlan`].
pub struct Request<'a> {
    /// Has the descriptors of `snapshot`.
    pub plan: &'a RangePlan,
    pub snapshot: &'a Arc<Snapshot>,
    pub engine: &'a dyn RangeEngine,
}

impl Request<'_> {
    /// Returns `None` if the page servers are down, which deltas need, and the ranges can be computed without them.
    pub async fn run_unless_outage<T>(&self, work: impl Future<Output = Result<T>>) -> Result<Option<T>> {
        let wait_for_outage = async {
            tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
            while self.snapshot.client.check_page_servers(RESPONSE_TIMEOUT).is_ok() {
                tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            result = work => result.map(Some),
            () = wait_for_outage, if self.snapshot.view.get_lsn() == self.snapshot.lsn => Ok(None),
        }
    }
}

/// Computes the ranges of one request.
pub struct RangeRun<'a> {
    cached: &'a CachedPlan,
    request: &'a Request<'a>,
    /// Replaced once a fold has reached its position, so that later ranges need no page server.
    snapshot: tokio::sync::Mutex<Arc<Snapshot>>,
    byte_count: AtomicUsize,
}

impl<'a> RangeRun<'a> {
    pub fn new(cached: &'a CachedPlan, request: &'a Request<'a>) -> Self {
        Self { cached, request, snapshot: request.snapshot.clone().into(), byte_count: 0.into() }
    }

    async fn refresh_snapshot(&self) -> Result<Arc<Snapshot>> {
        let mut snapshot = self.snapshot.lock().await;
        if snapshot.view.get_lsn() < snapshot.lsn.min(snapshot.client.get_column_store().get_watermark()) {
            *snapshot = Arc::new(snapshot.reopen_at(snapshot.lsn).await.map_err(wrap_error)?);
        }
        Ok(snapshot.clone())
    }

    pub async fn compute_range(&self, range_index: usize) -> Result<RangeStates> {
        let (CachedPlan { layout, format, resources, .. }, plan) = (self.cached, self.request.plan);
        let (snapshot, max_state_bytes) = (self.refresh_snapshot().await?, resources.max_plan_bytes);
        let task = RangeTask { plan, layout, range_index, snapshot, max_state_bytes };
        let batches = self.request.engine.compute_range(task).await?;
        let byte_count = count_bytes(&batches);
        if self.byte_count.fetch_add(byte_count, Relaxed) + byte_count > max_state_bytes {
            return not_impl_err!("the states of a report exceed {max_state_bytes} bytes");
        }
        metrics::counter!("waterline_query_computed_ranges_total").increment(1);
        let set_schema = |batch: RecordBatch| RecordBatch::try_new(format.schema.clone(), batch.columns().to_vec());
        Ok(RangeStates { batches: batches.into_iter().map(set_schema).try_collect()?, corrections: Vec::new() })
    }
}

pub struct CachedPlan {
    pub plan: RangePlan,
    pub layout: Arc<Layout>,
    pub format: StateFormat,
    pub history: Mutex<History>,
    resources: Arc<Resources>,
    /// By range. Held while a statement computes it, so that the others wait for that entry.
    range_locks: Vec<tokio::sync::Mutex<()>>,
}

impl CachedPlan {
    pub fn new(plan: RangePlan, layout: Arc<Layout>, resources: Arc<Resources>, snapshot: &Snapshot) -> Result<Self> {
        Ok(Self {
            format: StateFormat::new(&plan)?,
            history: History::new(layout.ranges.len(), snapshot.lsn).into(),
            range_locks: layout.ranges.iter().map(|_| Default::default()).collect(),
            plan,
            layout,
            resources,
        })
    }

    pub fn create_delta_builder(&self) -> DeltaBuilder<'_> {
        let (Self { plan, layout, format, .. }, Resources { journal, memory_pool, .. }) = (self, &*self.resources);
        DeltaBuilder { plan, layout, format, journal, memory_pool }
    }

    async fn fetch_delta<'a>(&self, step: &'a Step, snapshot: &Snapshot) -> Result<Option<&'a Delta>> {
        let builder = self.create_delta_builder();
        let compute = || builder.compute_interval(snapshot, step.base_lsn, step.lsn);
        Ok(step.delta.get_or_try_init(compute).await?.as_ref())
    }

    async fn fetch_deltas<'a>(&self, steps: &'a [Arc<Step>], snapshot: &Snapshot) -> Result<Vec<Option<&'a Delta>>> {
        let fetches = steps.iter().map(|step| self.fetch_delta(step, snapshot)).collect_vec();
        stream::iter(fetches).buffered(CONCURRENT_STEP_COUNT).try_collect().await
    }

    /// Returns the entries for which `is_selected` holds, and the corrections that bring each to the position of `pin`.
    async fn fetch_corrections(
        &self,
        pin: &Pin,
        snapshot: &Snapshot,
        is_selected: impl Fn(usize, &Entry) -> bool,
    ) -> Result<(Vec<Option<Entry>>, Corrections)> {
        let (entries, steps) = {
            let history = self.history.lock();
            let entries = history.get_entries().iter().enumerate();
            let entries = entries.map(|(index, entry)| entry.clone().filter(|x| is_selected(index, x))).collect_vec();
            let steps = history.select_steps(entries.iter().flatten().map(|entry| entry.lsn).chain([pin.get_lsn()]));
            (entries, steps)
        };
        let mut corrections = entries.iter().map(|entry| entry.as_ref().map(|_| Vec::new())).collect_vec();
        for (step, delta) in steps.iter().zip(self.fetch_deltas(&steps, snapshot).await?) {
            let is_negated = step.lsn > pin.get_lsn();
            let is_on_path =
                |index: usize| entries[index].as_ref().is_some_and(|entry| (entry.lsn >= step.lsn) == is_negated);
            apply_delta(delta, is_negated, &self.format, &mut corrections, is_on_path)?;
        }
        Ok((entries, corrections))
    }

    /// Returns the states of each range at the position of `pin`, which is that of `request`.
    pub async fn fetch_states(&self, request: &Request<'_>, pin: &Pin) -> Result<Vec<RangeStates>> {
        assert!(pin.get_lsn() == request.snapshot.lsn && request.plan.fingerprint == self.plan.fingerprint);
        let (run, mut range_states) = (RangeRun::new(self, request), vec![None; self.layout.ranges.len()]);
        // The entry that another statement has computed may be of no use here, so the last attempt computes every range.
        for may_share in [true, false] {
            let is_missing = |index: usize, _: &Entry| range_states[index].is_none();
            let fetch = request.run_unless_outage(self.fetch_corrections(pin, request.snapshot, is_missing));
            let (entries, corrections) = fetch.await?.unwrap_or_else(|| (vec![None; range_states.len()], Vec::new()));
            let (mut reused_count, mut corrected_count) = (0, 0);
            for (index, (entry, corrections)) in entries.iter().zip(corrections).enumerate() {
                if let Some((entry, mut corrections)) = entry.as_ref().zip(corrections) {
                    *if corrections.is_empty() { &mut reused_count } else { &mut corrected_count } += 1;
                    corrections.extend(entry.get_corrections().cloned());
                    range_states[index] = Some(RangeStates { batches: entry.batches.clone(), corrections });
                }
            }
            metrics::counter!("waterline_query_reused_ranges_total").increment(reused_count);
            metrics::counter!("waterline_query_corrected_ranges_total").increment(corrected_count);
            let mut missing_indexes = range_states.iter().positions(Option::is_none).collect_vec();
            if missing_indexes.is_empty() {
                break;
            }
            // The first round skips the ranges that other statements are computing, and the second waits for them.
            for may_wait in [false, true] {
                let (run, entries) = (&run, &entries);
                let compute_range = async move |index: usize| -> Result<_> {
                    let _guard = match self.range_locks[index].try_lock() {
                        Ok(guard) => guard,
                        Err(_) if may_wait => self.range_locks[index].lock().await,
                        Err(_) => return Ok(None),
                    };
                    let is_new = |entry: &Entry| entries[index].as_ref().is_none_or(|old| !old.is_same_entry(entry));
                    if may_share && self.history.lock().get_entries()[index].as_ref().is_some_and(is_new) {
                        return Ok(None);
                    }
                    let states = run.compute_range(index).await?;
                    self.history.lock().insert_entry(index, pin, states.batches.clone());
                    Ok(Some((index, states)))
                };
                let tasks = stream::iter(&missing_indexes).map(|&index| compute_range(index));
                let replies: Vec<_> =
                    tasks.buffer_unordered(request.engine.get_concurrency(&self.layout)).try_collect().await?;
                replies.into_iter().flatten().for_each(|(index, states)| range_states[index] = Some(states));
                missing_indexes.retain(|&index| range_states[index].is_none());
            }
        }
        Ok(range_states.into_iter().collect::<Option<_>>().expect("the last attempt has computed each missing range"))
    }

    /// Computes the deltas from each entry and pin to `pin`, while the page servers still have their changes.
    pub async fn prepare_deltas(&self, pin: &Pin, snapshot: &Snapshot) -> Result<()> {
        let steps = {
            let history = self.history.lock();
            history.select_steps(history.iter_positions().filter(|&lsn| lsn <= pin.get_lsn()))
        };
        self.fetch_deltas(&steps, snapshot).await.map(drop)
    }

    /// Moves the older entries to the position of `pin`, and drops those that a delta cannot correct.
    pub async fn advance_entries(&self, pin: &Pin, snapshot: &Snapshot) -> Result<()> {
        let (entries, corrections) = self.fetch_corrections(pin, snapshot, |_, x| x.lsn <= pin.get_lsn()).await?;
        for (index, (entry, corrections)) in entries.iter().zip(corrections).enumerate() {
            let Some(entry) = entry else { continue };
            let new_entry = corrections.map(|batches| self.correct_entry(entry, batches)).transpose()?;
            let new_entry = new_entry.map(|entry| Entry { lsn: pin.get_lsn(), ..entry });
            self.history.lock().replace_entry(index, entry, new_entry);
        }
        Ok(())
    }

    /// An entry with many groups keeps its corrections apart, so that their cost is in proportion to the changes.
    fn correct_entry(&self, entry: &Entry, mut corrections: Vec<RecordBatch>) -> Result<Entry> {
        let corrected_at = entry.corrections.as_ref().map_or_else(Instant::now, |(_, time)| *time);
        let is_due = corrected_at.elapsed() > MAX_CORRECTION_AGE;
        if corrections.is_empty() && !is_due {
            return Ok(entry.clone());
        }
        corrections.extend(entry.get_corrections().cloned());
        let row_count = count_batch_rows(&*entry.batches);
        if is_due || row_count < MIN_LARGE_ENTRY_ROW_COUNT.max(count_batch_rows(&corrections) * CORRECTION_DIVISOR) {
            let states = RangeStates { batches: entry.batches.clone(), corrections };
            return Ok(Entry::new(entry.lsn, self.merge_range(&states)?));
        }
        let corrections = self.format.compact_states(&self.format.merge_states(&corrections)?)?;
        Ok(Entry { corrections: Some((corrections, corrected_at)), ..entry.clone() })
    }

    /// Returns the batches of an entry without corrections.
    pub fn merge_range(&self, states: &RangeStates) -> Result<Arc<[RecordBatch]>> {
        let states = self.format.merge_complete_states(&states.iter_batches().cloned().collect_vec())?;
        Ok([self.format.compact_states(&states)?].into())
    }
}
