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
use waterline_types::record::LeaseHolder;
use waterline_types::{ErrorKind, LeaseChange, Lsn, Record, Result, SessionId};

use super::Session;

const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

/// Keeps the lowest position that it was given readable.
#[derive(Clone)]
pub struct SnapshotGuard(Arc<AtomicU64>);

impl SnapshotGuard {
    pub(crate) fn hold(&self, lsn: Lsn) {
        self.0.fetch_min(lsn.0, Ordering::Relaxed);
    }

    /// Holds `lsn` instead of the positions held so far.
    pub(crate) fn replace(&self, lsn: Lsn) {
        self.0.store(lsn.0, Ordering::Relaxed);
    }

    pub(crate) fn release(&self) {
        self.replace(Lsn::MAX);
    }
}

pub(super) struct Leases {
    log: Arc<LogClient>,
    session: Arc<Session>,
    guards: Mutex<Vec<Weak<AtomicU64>>>,
    /// Locked for the duration of a change.
    logged: tokio::sync::Mutex<LoggedLeases>,
}

/// What the log holds. A change that fails or is canceled may still take effect, until a later one has succeeded.
#[derive(Default)]
struct LoggedLeases {
    session: SessionId,
    last_version: u64,
    /// The log keeps every position from this one on.
    min_lsn: Option<Lsn>,
    /// Whether the session's lease in the log may be lower than `min_lsn`.
    is_in_doubt: bool,
    /// The pinned positions that may have a lease, and whether they are known to.
    pins: BTreeMap<Lsn, bool>,
}

impl LoggedLeases {
    /// A fence has released the leases of an earlier session.
    fn follow_session(&mut self, session: SessionId) {
        if std::mem::replace(&mut self.session, session) != session {
            self.is_in_doubt |= self.min_lsn.take().is_some();
            self.pins.values_mut().for_each(|is_leased| *is_leased = false);
        }
    }

    async fn submit_change(&mut self, log: &LogClient, holder: LeaseHolder, lsn: Option<Lsn>) -> Result<()> {
        self.last_version += 1;
        match log.submit(Record::ChangeLease(LeaseChange { holder, lsn, version: self.last_version })).await {
            // Only an earlier copy of this request can have used its version.
            Err(error) if error.kind == ErrorKind::SerializationFailure => Ok(()),
            result => result.map(drop),
        }
    }

    async fn set_session_lease(&mut self, log: &LogClient, lsn: Option<Lsn>) -> Result<()> {
        let previous = (self.min_lsn, self.is_in_doubt);
        (self.min_lsn, self.is_in_doubt) = (self.min_lsn.zip(lsn).map(|(old, new)| old.max(new)), true);
        let result = self.submit_change(log, LeaseHolder::Session(self.session), lsn).await;
        match &result {
            Ok(()) => (self.min_lsn, self.is_in_doubt) = (lsn, false),
            Err(error) if error.kind == ErrorKind::SnapshotTooOld => (self.min_lsn, self.is_in_doubt) = previous,
            Err(_) => {}
        }
        result
    }

    async fn set_pin_lease(&mut self, log: &LogClient, lsn: Lsn, is_needed: bool) -> Result<()> {
        self.pins.insert(lsn, false);
        let result = self.submit_change(log, LeaseHolder::PinReader(self.session, lsn), is_needed.then_some(lsn)).await;
        match &result {
            Ok(()) if is_needed => drop(self.pins.insert(lsn, true)),
            Err(error) if error.kind != ErrorKind::SnapshotTooOld => {}
            _ => drop(self.pins.remove(&lsn)),
        }
        result
    }
}

impl Leases {
    pub fn new(log: Arc<LogClient>, session: Arc<Session>) -> Self {
        Self { log, session, guards: Mutex::default(), logged: tokio::sync::Mutex::default() }
    }

    pub fn create_guard(&self) -> SnapshotGuard {
        let lsn = Arc::new(AtomicU64::new(Lsn::MAX.0));
        self.guards.lock().push(Arc::downgrade(&lsn));
        SnapshotGuard(lsn)
    }

    /// Returns once the log has a lease that keeps `lsn` readable.
    pub async fn acquire_lease(&self, lsn: Lsn) -> Result<SnapshotGuard> {
        let mut logged = self.logged.lock().await;
        logged.follow_session(self.session.get_id());
        let is_skipped = self.log.bind_to_cluster().await?.skipped_ranges.iter().any(|range| range.contains(&lsn));
        let is_covered = logged.min_lsn.is_some_and(|min_lsn| min_lsn <= lsn) || logged.pins.get(&lsn) == Some(&true);
        if is_skipped || !is_covered {
            match logged.set_session_lease(&self.log, Some(lsn)).await {
                Err(error) if error.kind == ErrorKind::SnapshotTooOld => {
                    logged.set_pin_lease(&self.log, lsn, true).await?
                }
                result => result?,
            }
        }
        let guard = self.create_guard();
        guard.hold(lsn);
        Ok(guard)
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
        // A snapshot that is already below the floor, which never falls, must not keep the others from their lease.
        let mut rejected_lsn = None;
        loop {
            tokio::time::sleep((retention / 8).clamp(MIN_RENEWAL_INTERVAL, MAX_RENEWAL_INTERVAL)).await;
            let mut logged = self.logged.lock().await;
            logged.follow_session(self.session.get_id());
            let mut positions = self.list_held_positions();
            for (lsn, is_leased) in logged.pins.clone() {
                let is_needed = positions.contains(&lsn);
                if !(is_needed && is_leased)
                    && let Err(error) = logged.set_pin_lease(&self.log, lsn, is_needed).await
                {
                    tracing::warn!(%error, "cannot renew the lease on pinned LSN {lsn}");
                }
            }
            positions.retain(|lsn| !logged.pins.contains_key(lsn));
            let oldest_lsn = positions.iter().copied().find(|&lsn| Some(lsn) > rejected_lsn);
            let has_lease = logged.min_lsn.is_some() || logged.is_in_doubt;
            let needed_lsn = oldest_lsn.filter(|lsn| has_lease || previous_positions.contains(lsn));
            previous_positions = positions;
            if needed_lsn != logged.min_lsn || logged.is_in_doubt {
                match logged.set_session_lease(&self.log, needed_lsn).await {
                    Ok(()) => {}
                    Err(error) if error.kind == ErrorKind::SnapshotTooOld => rejected_lsn = oldest_lsn,
                    Err(error) => tracing::warn!(%error, "cannot renew the snapshot lease"),
                }
            }
        }
    }
}
