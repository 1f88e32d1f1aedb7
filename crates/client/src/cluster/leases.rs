//! Keeps the oldest snapshot in use readable, with one lease per session.
//!
//! A recent position is protected by the retention period, so it needs a lease only once it has been held for a part
//! of that period. Short transactions therefore write nothing to the log.
//!
//! Below the retention floor a lease keeps only its own position, so each pinned position in use has another.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use waterline_protocol::LogClient;
use waterline_types::record::{Lease, LeaseHolder};
use waterline_types::{ErrorKind, Lsn, Record, Result, SessionId};

use super::Session;

const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

/// Keeps the lowest position that it was given readable.
pub struct SnapshotGuard(Arc<AtomicU64>);

impl SnapshotGuard {
    pub(crate) fn hold(&self, lsn: Lsn) {
        self.0.fetch_min(lsn.0, Ordering::Relaxed);
    }

    pub(crate) fn release(&self) {
        self.0.store(Lsn::MAX.0, Ordering::Relaxed);
    }
}

pub(super) struct Leases {
    log: Arc<LogClient>,
    session: Arc<Session>,
    guards: Mutex<Vec<Weak<AtomicU64>>>,
    /// The lease in the log. Locked for the duration of a change, so that changes reach the log in order.
    logged_lease: tokio::sync::Mutex<Option<(SessionId, Lsn)>>,
    /// The leases on pinned positions, with their sessions. Changed only while `logged_lease` is locked.
    pin_leases: Mutex<BTreeMap<Lsn, SessionId>>,
}

impl Leases {
    pub fn new(log: Arc<LogClient>, session: Arc<Session>) -> Self {
        Self {
            log,
            session,
            guards: Mutex::default(),
            logged_lease: tokio::sync::Mutex::default(),
            pin_leases: Mutex::default(),
        }
    }

    pub fn create_guard(&self) -> SnapshotGuard {
        let lsn = Arc::new(AtomicU64::new(Lsn::MAX.0));
        self.guards.lock().push(Arc::downgrade(&lsn));
        SnapshotGuard(lsn)
    }

    /// Returns once the log has a lease that keeps `lsn` readable.
    pub async fn acquire_lease(&self, lsn: Lsn) -> Result<SnapshotGuard> {
        let mut logged_lease = self.logged_lease.lock().await;
        let session = self.session.get_id();
        let is_skipped = self.log.bind_to_cluster().await?.skipped_ranges.iter().any(|range| range.contains(&lsn));
        let is_covered = logged_lease.is_some_and(|(holder, leased_lsn)| holder == session && leased_lsn <= lsn)
            || self.pin_leases.lock().get(&lsn) == Some(&session);
        if is_skipped || !is_covered {
            match self.submit_lease(LeaseHolder::Session(session), lsn).await {
                Err(error) if error.kind == ErrorKind::SnapshotTooOld => self.lease_pin(session, lsn).await?,
                result => *logged_lease = Some(result.map(|()| (session, lsn))?),
            }
        }
        let guard = self.create_guard();
        guard.hold(lsn);
        Ok(guard)
    }

    async fn submit_lease(&self, holder: LeaseHolder, lsn: Lsn) -> Result<()> {
        self.log.submit(Record::SetLease { holder, lease: Lease { lsn, expiry_unix_ms: None } }).await.map(drop)
    }

    async fn lease_pin(&self, session: SessionId, lsn: Lsn) -> Result<()> {
        self.submit_lease(LeaseHolder::PinReader(session, lsn), lsn).await?;
        self.pin_leases.lock().insert(lsn, session);
        Ok(())
    }

    /// Releases the leases on pins that are not among `held_positions`, and moves the others to `session`.
    async fn renew_pin_leases(&self, session: SessionId, held_positions: &[Lsn]) {
        let pin_leases = self.pin_leases.lock().clone();
        for (lsn, holder) in pin_leases {
            let result = if !held_positions.contains(&lsn) {
                // The record may take effect even if it fails, so `acquire_lease` must not rely on the lease again.
                self.pin_leases.lock().insert(lsn, SessionId::default());
                let result = self.log.submit(Record::ReleaseLease(LeaseHolder::PinReader(session, lsn))).await;
                result.map(|_| _ = self.pin_leases.lock().remove(&lsn))
            } else if holder != session {
                self.lease_pin(session, lsn).await
            } else {
                continue;
            };
            if let Err(error) = result {
                tracing::warn!(%error, "cannot renew the lease on pinned LSN {lsn}");
            }
        }
    }

    /// Returns the held positions in ascending order.
    fn list_held_positions(&self) -> Vec<Lsn> {
        let mut guards = self.guards.lock();
        guards.retain(|guard| guard.strong_count() > 0);
        let positions = guards.iter().filter_map(Weak::upgrade).map(|lsn| Lsn(lsn.load(Ordering::Relaxed)));
        itertools::sorted(positions.filter(|&lsn| lsn != Lsn::MAX)).collect()
    }

    pub async fn renew_lease(self: Arc<Self>, retention: Duration) {
        let mut previous_positions = Vec::new();
        // A snapshot that has already fallen below the floor must not keep the others from their lease. The floor never falls.
        let mut rejected_lsn = None;
        loop {
            tokio::time::sleep((retention / 8).clamp(MIN_RENEWAL_INTERVAL, MAX_RENEWAL_INTERVAL)).await;
            let mut logged_lease = self.logged_lease.lock().await;
            let session = self.session.get_id();
            let mut positions = self.list_held_positions();
            self.renew_pin_leases(session, &positions).await;
            positions.retain(|lsn| !self.pin_leases.lock().contains_key(lsn));
            let oldest_lsn = positions.iter().copied().find(|&lsn| Some(lsn) > rejected_lsn);
            let is_needed = |lsn: &Lsn| logged_lease.is_some() || previous_positions.contains(lsn);
            let needed_lease = oldest_lsn.filter(is_needed).map(|lsn| (session, lsn));
            previous_positions = positions;
            let result = match needed_lease {
                _ if needed_lease == *logged_lease => continue,
                Some((_, lsn)) => self.submit_lease(LeaseHolder::Session(session), lsn).await,
                None => self.log.submit(Record::ReleaseLease(LeaseHolder::Session(session))).await.map(drop),
            };
            match result {
                Ok(()) => *logged_lease = needed_lease,
                Err(error) if error.kind == ErrorKind::SnapshotTooOld => rejected_lsn = oldest_lsn,
                Err(error) => tracing::warn!(%error, "cannot renew the snapshot lease"),
            }
        }
    }
}
