//! The plans that have entries, and when they expire.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::cached_plan::CachedPlan;
use super::history::Pin;
use super::plan::Fingerprint;
use super::time_bounds::MovedBounds;

const MAX_PLAN_COUNT: usize = 256;
/// How long an unused plan is kept current, if it was used once and if it was repeated.
const IDLE_TIMEOUTS: [Duration; 2] = [Duration::from_secs(15 * 60), Duration::from_secs(25 * 3600)];

pub struct Registration {
    pub cached: Arc<CachedPlan>,
    pub used_at: Instant,
    pub is_repeated: bool,
    /// Whether two statements had exactly its fingerprint. Otherwise a plan with moved time bounds replaces it.
    pub has_fixed_bounds: bool,
    /// Where the last round of the background advance ended.
    pub round_pin: Option<Pin>,
}

#[derive(Default)]
pub struct Registry(pub HashMap<Fingerprint, Registration>);

impl Registry {
    /// Returns the plan with `fingerprint`, or else the one with the nearest time bounds.
    pub fn find_plan(&mut self, fingerprint: &Fingerprint) -> Option<(&mut Registration, Option<MovedBounds>)> {
        if self.0.contains_key(fingerprint) {
            return Some((self.0.get_mut(fingerprint)?, None));
        }
        let neighbors = self.0.iter_mut().filter_map(|(other, registration)| {
            Some((registration, MovedBounds::compare_fingerprints(other, fingerprint)?))
        });
        neighbors.min_by_key(|(_, bounds)| bounds.distance).map(|(registration, bounds)| (registration, Some(bounds)))
    }

    pub fn insert_plan(&mut self, cached: Arc<CachedPlan>, is_repeated: bool) {
        let fingerprint = cached.plan.fingerprint.clone();
        let used_at = Instant::now();
        let registration = Registration { cached, used_at, is_repeated, has_fixed_bounds: false, round_pin: None };
        self.0.entry(fingerprint).or_insert(registration);
        if self.0.len() > MAX_PLAN_COUNT {
            self.evict_plan();
        }
    }

    /// Removes the least recently used plan, among those that were used once if there are any.
    pub fn evict_plan(&mut self) -> Option<Arc<CachedPlan>> {
        // A statement that is running holds a reference.
        let rank_plan = |x: &&Registration| (Arc::strong_count(&x.cached) > 1, x.is_repeated, x.used_at);
        let fingerprint = self.0.values().min_by_key(rank_plan)?.cached.plan.fingerprint.clone();
        metrics::counter!("waterline_query_evicted_plans_total").increment(1);
        Some(self.0.remove(&fingerprint)?.cached)
    }

    /// Removes the plans that no statement is using, if they have expired or have lost all entries.
    pub fn remove_idle_plans(&mut self) {
        self.0.retain(|_, registration| {
            if Arc::strong_count(&registration.cached) > 1 {
                registration.used_at = Instant::now();
                return true;
            }
            registration.used_at.elapsed() < IDLE_TIMEOUTS[usize::from(registration.is_repeated)]
                && registration.cached.history.lock().get_entries().iter().any(Option::is_some)
        });
    }
}
