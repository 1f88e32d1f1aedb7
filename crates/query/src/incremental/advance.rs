//! Keeps every plan current in the background, so that a statement has only the last seconds to apply.
//!
//! It also computes the deltas above the position of a first run, which are far smaller than their rows. The run may
//! therefore take longer than the journal or the page servers keep changes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use datafusion::error::Result;
use futures::{StreamExt, stream};
use itertools::Itertools;
use tokio::runtime::Handle;
use waterline_types::Lsn;

use super::AggregateCache;
use super::cached_plan::CachedPlan;
use super::history::Pin;
use crate::engine::Engine;
use crate::snapshot::Snapshot;
use crate::status::is_transient_error;

const ROUND_INTERVAL: Duration = Duration::from_secs(2);
/// Bounds the cores that the rounds take.
const CONCURRENT_PLAN_COUNT: usize = 4;
/// A longer round evicts a plan, unless there are only a few.
const MAX_ROUND_DURATION: Duration = Duration::from_secs(10);
/// The share of `max_plan_bytes` for steps that only a statement with an older position would need.
const RETAINED_STEP_DIVISOR: usize = 16;

pub async fn advance_plans_forever(engine: Arc<Engine>, cache: Arc<AggregateCache>) {
    let (mut timer, mut previous_lsn) = (tokio::time::interval(ROUND_INTERVAL), Lsn::ZERO);
    timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        timer.tick().await;
        cache.evict_plans();
        if cache.registry.lock().0.is_empty() {
            cache.resources.journal.drop_intervals_through(Lsn::MAX);
        } else if let Ok(snapshot) = engine.snapshots.open_snapshot(None).await {
            cache.resources.journal.drop_intervals_through(std::mem::replace(&mut previous_lsn, snapshot.lsn));
            cache.advance_plans(Arc::new(snapshot)).await;
        }
    }
}

/// The entries stay one round behind, because most statements are newer than that, and adding a delta always succeeds.
async fn advance_plan(cached: &CachedPlan, pin: &Pin, previous_pin: Option<Pin>, snapshot: &Snapshot) -> Result<()> {
    cached.prepare_deltas(pin, snapshot).await?;
    match previous_pin {
        Some(previous_pin) => cached.advance_entries(&previous_pin, snapshot).await,
        None => Ok(()),
    }
}

impl AggregateCache {
    async fn advance_plans(&self, snapshot: Arc<Snapshot>) {
        let mut rounds = Vec::new();
        self.registry.lock().0.retain(|_, registration| {
            let cached = &registration.cached;
            // A plan that was registered after `snapshot` was opened may have newer columns.
            let is_newer = cached.history.lock().iter_positions().min().is_some_and(|lsn| lsn > snapshot.lsn);
            let is_current = cached.plan.matches_tables(|id| snapshot.tables.get(&id));
            if is_current && !is_newer {
                let pin = cached.history.lock().pin_position(snapshot.lsn);
                rounds.push((cached.clone(), pin.clone(), registration.round_pin.replace(pin)));
            }
            is_current || is_newer
        });
        let (started_at, plan_count) = (Instant::now(), rounds.len());
        let start_round = |(cached, pin, previous_pin): (Arc<CachedPlan>, Pin, Option<Pin>)| {
            let (snapshot, fingerprint) = (snapshot.clone(), cached.plan.fingerprint.clone());
            // Deltas compute without yielding, so they need a thread of their own.
            let advance = move || Handle::current().block_on(advance_plan(&cached, &pin, previous_pin, &snapshot));
            async move {
                match tokio::task::spawn_blocking(advance).await {
                    Ok(Ok(())) => true,
                    Ok(Err(error)) if is_transient_error(&error) => false,
                    _ => self.registry.lock().0.remove(&fingerprint).is_none(),
                }
            }
        };
        let outcomes: Vec<_> =
            stream::iter(rounds).map(start_round).buffer_unordered(CONCURRENT_PLAN_COUNT).collect().await;
        metrics::histogram!("waterline_query_advance_seconds").record(started_at.elapsed());
        let is_overloaded =
            started_at.elapsed() > MAX_ROUND_DURATION && outcomes.iter().all(|&has_succeeded| has_succeeded);
        if is_overloaded && plan_count > 2 * CONCURRENT_PLAN_COUNT {
            self.registry.lock().evict_plan();
        }
    }

    fn evict_plans(&self) {
        let mut registry = self.registry.lock();
        registry.remove_idle_plans();
        let trim_plan = |cached: &CachedPlan| {
            let mut history = cached.history.lock();
            history.drop_old_steps(self.resources.max_plan_bytes / RETAINED_STEP_DIVISOR);
            history.count_bytes()
        };
        let byte_counts = registry.0.values().map(|registration| trim_plan(&registration.cached)).collect_vec();
        let mut byte_count: usize = byte_counts.into_iter().sum();
        while byte_count > self.capacity_bytes
            && let Some(cached) = registry.evict_plan()
        {
            byte_count = byte_count.saturating_sub(cached.history.lock().count_bytes());
        }
        metrics::gauge!("waterline_query_aggregate_cache_bytes").set(byte_count as f64);
        metrics::gauge!("waterline_query_incremental_plans").set(registry.0.len() as f64);
    }
}
