//! The cached statements of this backend, by shape, within `waterline.statement_cache_size`.
//!
//! **Invariant.** An entry is used only under its table locks, and only if no catalog invalidation and no change of the role or the
//! settings has occurred since before its analysis. `lock_and_validate` enforces this.

use std::cell::RefCell;
use std::rc::Rc;

use foldhash::HashMap;
use pgrx::pg_sys;

use super::entry::Entry;
use crate::access::executor;
use crate::pg::local::BackendLocal;
use crate::pg::settings;
use crate::session::pool::plan_cache;

/// A shape gets an entry at this use. One that changes of the environment keep discarding thereby costs little.
const MIN_USE_COUNT: u32 = 3;
/// Bounds the entries of one shape, which differ in their fixed literals, together with the failed attempts at one.
const MAX_BUILD_COUNT: u32 = 4;
const SHAPE_OVERHEAD_BYTES: usize = 256;

/// What parse analysis and planning depend on, besides the statement.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Environment {
    catalog_version: u64,
    settings_version: u64,
    reload_time: pg_sys::TimestampTz,
    user_oid: u32,
}

#[derive(Default)]
struct Shape {
    entries: Vec<Rc<Entry>>,
    use_count: u32,
    build_count: u32,
    byte_count: usize,
    /// The `Store::lookup_count` of its last use.
    last_use: u64,
}

#[derive(Default)]
struct Store {
    environment: Environment,
    shapes: HashMap<Vec<u8>, Shape>,
    lookup_count: u64,
    byte_count: usize,
}

static STORE: BackendLocal<RefCell<Option<Store>>> = BackendLocal::new(RefCell::new(None));

pub unsafe fn get_environment() -> Environment {
    Environment {
        catalog_version: executor::get_catalog_version(),
        settings_version: plan_cache::get_settings_version(),
        reload_time: pg_sys::PgReloadTime,
        user_oid: pg_sys::GetUserId().into(),
    }
}

/// Empties the store first if the environment has changed.
unsafe fn with_store<T>(operation: impl FnOnce(&mut Store) -> T) -> T {
    let (mut store, environment) = (STORE.borrow_mut(), get_environment());
    store.take_if(|store| store.environment != environment);
    operation(store.get_or_insert_with(|| Store { environment, ..Store::default() }))
}

impl Store {
    unsafe fn update_size(&mut self, key: &[u8]) {
        let Some(shape) = self.shapes.get_mut(key) else { return };
        let entry_bytes: usize = shape.entries.iter().map(|entry| entry.count_bytes()).sum();
        self.byte_count -= std::mem::replace(&mut shape.byte_count, SHAPE_OVERHEAD_BYTES + key.len() + entry_bytes);
        self.byte_count += shape.byte_count;
        let max_byte_count = settings::get_statement_cache_bytes();
        if self.byte_count > max_byte_count {
            let mut uses = Vec::from_iter(self.shapes.values().map(|shape| (shape.last_use, shape.byte_count)));
            uses.sort_unstable();
            let mut last_evicted_use = 0;
            for (last_use, byte_count) in uses {
                if self.byte_count > max_byte_count / 8 * 7 {
                    (last_evicted_use, self.byte_count) = (last_use, self.byte_count - byte_count);
                }
            }
            self.shapes.retain(|_, shape| shape.last_use > last_evicted_use);
        }
    }
}

/// Counts a use of the shape `key`. Returns whether it has an entry that `is_match` accepts, or should get one.
pub unsafe fn record_use(key: &[u8], is_match: impl Fn(&Entry) -> bool) -> bool {
    with_store(|store| {
        store.lookup_count += 1;
        if !store.shapes.contains_key(key) {
            store.shapes.insert(key.to_vec(), Shape { last_use: store.lookup_count, ..Shape::default() });
            store.update_size(key);
        }
        store.shapes.get_mut(key).is_some_and(|shape| {
            (shape.last_use, shape.use_count) = (store.lookup_count, shape.use_count.saturating_add(1));
            shape.use_count >= MIN_USE_COUNT && shape.build_count < MAX_BUILD_COUNT
                || shape.entries.iter().any(|entry| is_match(entry))
        })
    })
}

/// Returns the entry of `key` that `is_match` accepts, with its tables locked. Leaves no lock if it returns `None`.
pub unsafe fn lock_and_validate(key: &[u8], is_match: impl Fn(&Entry) -> bool) -> Option<Rc<Entry>> {
    pg_sys::AcceptInvalidationMessages();
    let (entry, environment) = with_store(|store| {
        Some((store.shapes.get(key)?.entries.iter().find(|entry| is_match(entry))?.clone(), store.environment))
    })?;
    let locks = entry.locks.iter().chain(entry.get_generic_plan().map_or(&[][..], |generic| &generic.locks));
    let mut lock_count = 0;
    let is_valid = pg_sys::SearchPathMatchesCurrentEnvironment((*entry.source).search_path)
        && locks.clone().all(|&(table, mode)| {
            // A new analysis does the waiting, because its errors have the position of the table's name.
            let is_locked = pg_sys::ConditionalLockRelationOid(table, mode);
            lock_count += usize::from(is_locked);
            is_locked && executor::get_catalog_version() == environment.catalog_version
        })
        && (*entry.source).is_valid
        && entry.get_generic_plan().is_none_or(|generic| (*generic.plan).is_valid);
    if !is_valid {
        locks.take(lock_count).for_each(|&(table, mode)| pg_sys::UnlockRelationOid(table, mode));
        STORE.take();
    }
    is_valid.then_some(entry)
}

/// Counts an attempt at an entry for `key`, and keeps `entry` if `environment`, from before its analysis, is still current.
pub unsafe fn record_build(key: &[u8], environment: Environment, entry: Option<Rc<Entry>>) {
    with_store(|store| {
        if let Some(shape) = store.shapes.get_mut(key).filter(|_| store.environment == environment) {
            shape.build_count += 1;
            shape.entries.extend(entry);
            store.update_size(key);
        }
    });
}

/// Must run after an entry of `key` has grown.
pub unsafe fn update_size(key: &[u8]) {
    with_store(|store| store.update_size(key));
}
