//! Keeps PostgreSQL's OID counter inside a range that the log has granted to this node, so that an OID or a
//! relfilenumber names one object in the whole cluster.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use pgrx::pg_sys;
use waterline_ipc::block_on;
use waterline_types::record::SequenceDefinition;
use waterline_types::{Record, Result, SequenceId, error};

use super::store::try_run_separately;
use crate::pg::error::Report;
use crate::transaction::catalog::FIRST_USER_OID;
use crate::transaction::catalog::shared::get_state;

const LEASE_SIZE: u32 = 16384;
/// A lease is renewed when fewer OIDs remain.
const MIN_HEADROOM: u32 = 4096;
const MAX_OVERRUNS: usize = 64;
/// The index of `OidGenLock` in `lwlocklist.h`.
const OID_LOCK_INDEX: usize = 2;
const DEFINITION: SequenceDefinition = SequenceDefinition {
    start: FIRST_USER_OID as i64,
    increment: 1,
    min_value: FIRST_USER_OID as i64,
    max_value: u32::MAX as i64 - 1,
    is_cyclic: false,
};

/// Protected by `OidGenLock`.
pub struct ObjectIdLease {
    end: AtomicU32,
    /// The first OID that the node leased after it started.
    first: AtomicU32,
    /// The last ranges that the counter passed through without a lease. TOAST values of temporary tables use OIDs
    /// too, and no hook runs when they do.
    overruns: [(AtomicU32, AtomicU32); MAX_OVERRUNS],
    overrun_count: AtomicU32,
}

unsafe fn with_counter<T>(operation: impl FnOnce(&mut pg_sys::TransamVariablesData, &ObjectIdLease) -> T) -> T {
    let lock = &raw mut (*pg_sys::MainLWLockArray.add(OID_LOCK_INDEX)).lock;
    pg_sys::LWLockAcquire(lock, pg_sys::LWLockMode::LW_EXCLUSIVE);
    let result = operation(&mut *pg_sys::TransamVariables, &get_state().object_ids);
    pg_sys::LWLockRelease(lock);
    result
}

pub unsafe fn renew_lease() -> Result<()> {
    ensure_lease(0, LEASE_SIZE)
}

/// Makes the next OID exceed `oid`, which any node may have assigned. The lease is short, because the next call may discard it.
pub unsafe fn advance_past(oid: u32) -> Result<()> {
    ensure_lease(oid, MIN_HEADROOM + MIN_HEADROOM / 4)
}

/// Leases `count` OIDs, unless the current lease has headroom and its next OID exceeds `exceeded_oid`.
unsafe fn ensure_lease(exceeded_oid: u32, count: u32) -> Result<()> {
    let is_usable = |counter: &pg_sys::TransamVariablesData, lease: &ObjectIdLease| {
        let next = counter.nextOid.to_u32();
        next > exceeded_oid && lease.end.load(Relaxed).saturating_sub(next) >= MIN_HEADROOM
    };
    while !with_counter(|counter, lease| is_usable(counter, lease)) {
        let record = Record::AllocateSequence { sequence: SequenceId::OBJECT_IDS, definition: DEFINITION, count };
        let response = try_run_separately(|storage| block_on(storage.submit_record(record)))?;
        let range = response.sequence_range.ok_or_else(|| error!(Internal, "the log granted no OIDs"))?;
        with_counter(|counter, lease| {
            let (first, old_end, next) = (range.first as u32, lease.end.load(Relaxed), counter.nextOid.to_u32());
            if is_usable(counter, lease) || first < old_end {
                return;
            }
            if old_end != 0 && old_end < next.min(first) {
                let overrun = &lease.overruns[lease.overrun_count.fetch_add(1, Relaxed) as usize % MAX_OVERRUNS];
                overrun.0.store(old_end, Relaxed);
                overrun.1.store(next.min(first), Relaxed);
            }
            (counter.nextOid, counter.oidCount) = (next.max(first).into(), 0);
            lease.end.store(first + range.count, Relaxed);
            if old_end == 0 {
                lease.first.store(first, Relaxed);
            }
        });
    }
    Ok(())
}

/// Returns a number that no other start of any node has.
pub fn get_first_lease_number() -> u32 {
    get_state().object_ids.first.load(Relaxed) / LEASE_SIZE
}

/// Fails the transaction if this node assigned one of `oids` without a lease.
pub unsafe fn check_leased(oids: &[u32]) {
    let unleased_oid = with_counter(|counter, lease| {
        let overruns = lease.overruns.iter().map(|(start, end)| start.load(Relaxed)..end.load(Relaxed));
        let current_overrun = lease.end.load(Relaxed)..counter.nextOid.into();
        let ranges: Vec<_> = overruns.chain([current_overrun]).filter(|range| !range.is_empty()).collect();
        oids.iter().copied().find(|oid| ranges.iter().any(|range| range.contains(oid)))
    });
    if let Some(oid) = unleased_oid {
        Report::new("40001", format!("OID {oid} is outside the range that this compute node has leased")).raise();
    }
}
