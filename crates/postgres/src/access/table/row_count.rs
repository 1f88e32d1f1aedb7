//! The planner's row count of a stored table. PostgreSQL scales the count of the last ANALYZE by the size of the heap, and
//! here the manifest's count stands for that size. No result depends on it.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pgrx::pg_sys::{self, Relation};
use waterline_ipc::get_monotonic_ns;
use waterline_ipc::sessions::SessionRequest;
use waterline_types::TableId;

use crate::access::relation;
use crate::pg::ffi;
use crate::transaction::gateway;

/// The manifest lacks the newest rows, so its count replaces that of ANALYZE only after this growth.
const MIN_GROWTH_FACTOR: f64 = 2.0;
/// Any plan is fast on a smaller table.
const MIN_GROWN_ROW_COUNT: f64 = 1000.0;
/// A smaller table that was never analyzed keeps the planner's default count, and its queries stay local.
const MIN_UNANALYZED_ROW_COUNT: f64 = 1_000_000.0;
const CACHE_ENTRY_COUNT: usize = 4093;
const CACHE_DURATION: Duration = Duration::from_millis(250);

struct CacheEntry {
    /// The table's id in the upper half, and its count as an `f32` in the lower.
    value: AtomicU64,
    expiry_ns: AtomicU64,
}

/// By table id modulo its length. All backends share it, so the requests do not grow with their number.
static CACHE: OnceLock<&[CacheEntry]> = OnceLock::new();

/// Runs in the postmaster.
pub unsafe fn map_cache() {
    CACHE.get_or_init(|| std::slice::from_raw_parts(ffi::map_shared_zeroed(CACHE_ENTRY_COUNT), CACHE_ENTRY_COUNT));
}

fn fetch_tiered_row_count(id: TableId) -> f32 {
    let entry = &CACHE.get().expect("the postmaster has mapped the cache")[id.0 as usize % CACHE_ENTRY_COUNT];
    let (value, now_ns) = (entry.value.load(Relaxed), get_monotonic_ns());
    if value >> u32::BITS == u64::from(id.0) && now_ns < entry.expiry_ns.load(Relaxed) {
        return f32::from_bits(value as u32);
    }
    let row_count = gateway::exchange_messages::<u64>(&SessionRequest::GetTieredRowCount(id)).unwrap_or(0) as f32;
    entry.value.store(u64::from(id.0) << u32::BITS | u64::from(row_count.to_bits()), Relaxed);
    entry.expiry_ns.store(now_ns + CACHE_DURATION.as_nanos() as u64, Relaxed);
    row_count
}

/// Returns `None` if the count is not known, or if `table` is not stored.
pub unsafe fn estimate_row_count(table: Relation) -> Option<f64> {
    if !relation::is_stored(table) {
        return None;
    }
    let analyzed_count = Some(f64::from((*(*table).rd_rel).reltuples)).filter(|&count| count > 0.0);
    let min_count =
        analyzed_count.map_or(MIN_UNANALYZED_ROW_COUNT, |count| (count * MIN_GROWTH_FACTOR).max(MIN_GROWN_ROW_COUNT));
    let tiered_count =
        pg_sys::IsUnderPostmaster.then(|| fetch_tiered_row_count(relation::get_storage_id(table)).into());
    tiered_count.filter(|&count| count >= min_count).or(analyzed_count)
}
