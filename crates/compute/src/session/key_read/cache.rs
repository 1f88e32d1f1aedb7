//! The read plans of one event loop, and when to request another.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use waterline_ipc::dispatch::{MessagePosition, Settings};
use waterline_ipc::read_plan::ReadPlan;

const MAX_SHAPE_COUNT: usize = 1024;
/// Bounds the plans of one shape, which differ in their sessions' settings.
const MAX_PLAN_COUNT: usize = 8;
/// Certification repeats the analysis, so it is requested after this many misses, and then at each power of two.
const MIN_MISS_COUNT: u64 = 4;
const MAX_REQUEST_INTERVAL: u64 = 256;

pub struct CachedPlan {
    pub pool_id: u64,
    pub settings: Arc<Settings>,
    /// See `Statement::shape`.
    pub shape: Box<[u8]>,
    /// See `Completion::unnamed_definition`.
    pub unnamed_definition: Option<(MessagePosition, Bytes)>,
    pub plan: ReadPlan,
}

pub enum Lookup {
    Found(Arc<CachedPlan>),
    CertificationDue,
    Absent,
}

#[derive(Default)]
struct Entry {
    plans: Vec<Arc<CachedPlan>>,
    /// Since the last hit.
    miss_count: u64,
}

thread_local! {
    static ENTRIES: RefCell<HashMap<u64, Entry>> = RefCell::default();
}

fn with_entry<T>(pool_id: u64, shape: &[u8], operation: impl FnOnce(&mut Entry) -> T) -> T {
    ENTRIES.with_borrow_mut(|entries| {
        if entries.len() > MAX_SHAPE_COUNT {
            let mut free_slots = 0..MAX_SHAPE_COUNT / 2;
            entries.retain(|_, entry| !entry.plans.is_empty() && free_slots.next().is_some());
        }
        operation(entries.entry(entries.hasher().hash_one((pool_id, shape))).or_default())
    })
}

pub fn find_plan(pool_id: u64, settings: &Arc<Settings>, shape: &[u8]) -> Lookup {
    with_entry(pool_id, shape, |Entry { plans, miss_count }| {
        let plan =
            plans.iter().find(|plan| plan.pool_id == pool_id && *plan.shape == *shape && plan.settings == *settings);
        *miss_count = if plan.is_some() { 0 } else { *miss_count + 1 };
        let is_due = miss_count.is_power_of_two() || miss_count.is_multiple_of(MAX_REQUEST_INTERVAL);
        match plan {
            Some(plan) => Lookup::Found(plan.clone()),
            None if is_due && *miss_count >= MIN_MISS_COUNT => Lookup::CertificationDue,
            None => Lookup::Absent,
        }
    })
}

pub fn insert_plan(plan: CachedPlan) {
    let plan = Arc::new(plan);
    with_entry(plan.pool_id, &plan.shape, |entry| {
        entry.plans.retain(|other| other.settings != plan.settings);
        entry.plans.truncate(MAX_PLAN_COUNT - 1);
        entry.plans.insert(0, plan.clone());
    });
}

pub fn remove_plan(plan: &CachedPlan) {
    with_entry(plan.pool_id, &plan.shape, |entry| entry.plans.retain(|other| !std::ptr::eq(&**other, plan)));
}
