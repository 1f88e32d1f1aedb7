//! Keeps the oldest snapshot in use readable, with one lease per session.
//!
//! A recent position is protected by the retention period, so it needs a lease only once it has been held for a part
//! of that period. Short transactions therefore write nothing to the log.
//!
//! Below the retention floor a lease keeps only its own position, so each pinned position in use has another. A snapshot that
//! has been held for half of the retention period gets such a lease too, so that it keeps no later file.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use waterline_protocol::LogClient;
use waterline_types::record::LeaseHolder;
use waterline_types::{ErrorKind, LeaseChange, Lsn, Record, Result, SessionId};

use super::Session;

const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

/// Keeps the positions that it was given readable.
#[derive(Clone)]
pub struct SnapshotGuard(Arc<HeldPositions>);

/// `Lsn::MAX` stands for none.
struct HeldPositions {
    /// The first positions of a transaction: its snapshot, and that of a scan which was opened ahead of it. Each is read
    /// through the first manifest that covers it, as a pin is.
    snapshot_lsns: [AtomicU64; 2],
    /// The lowest other position. Every later one is kept too.
    min_lsn: AtomicU64,
}

impl SnapshotGuard {
    /// Holds `lsn` alone, if it is among the guard's first positions. Calls on one guard must not be concurrent.
    pub(crate) fn hold(&self, lsn: Lsn) {
        match self.0.snapshot_lsns.iter().find(|slot| [lsn, Lsn::MAX].contains(&Lsn(slot.load(Ordering::Relaxed)))) {
            Some(slot) => slot.store(lsn.0, Ordering::Relaxed),
            None => self.hold_from(lsn),
        }
    }

    /// Holds `lsn` and every later position.
    pub(crate) fn hold_from(&self, lsn: Lsn) {
        self.0.min_lsn.fetch_min(lsn.0, Ordering::Relaxed);
    }

    /// Holds the positions from `lsn` on, instead of those held so far.
    pub(crate) fn replace(&self, lsn: Lsn) {
        self.0.min_lsn.store(lsn.0, Ordering::Relaxed);
        self.0.snapshot_lsns.iter().for_each(|slot| slot.store(Lsn::MAX.0, Ordering::Relaxed));
    }

    pub(crate) fn release(&self) {
        self.replace(Lsn::MAX);
    }
}

pub(super) struct Leases {
    log: Arc<LogClient>,
    session: Arc<Session>,
    guards: Mutex<Vec<Weak<HeldPositions>>>,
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
        let positions =
            Arc::new(HeldPositions { snapshot_lsns: [Lsn::MAX.0; 2].map(AtomicU64::new), min_lsn: Lsn::MAX.0.into() });
        self.guards.lock().push(Arc::downgrade(&positions));
        SnapshotGuard(positions)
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
        guard.hold_from(lsn);
        Ok(guard)
    }

    /// Returns the held positions in ascending order.
    fn list_held_positions(&self, select_field: fn(&HeldPositions) -> &[AtomicU64]) -> Vec<Lsn> {
        let mut guards = self.guards.lock();
        guards.retain(|guard| guard.strong_count() > 0);
        let held: Vec<_> = guards.iter().filter_map(Weak::upgrade).collect();
        let positions = held.iter().flat_map(|held| select_field(held)).map(|lsn| Lsn(lsn.load(Ordering::Relaxed)));
        itertools::sorted(positions.filter(|&lsn| lsn != Lsn::MAX)).collect()
    }

    pub async fn renew_lease(self: Arc<Self>, retention: Duration) {
        let mut previous_positions = Vec::new();
        // A snapshot that is already below the floor, which never falls, must not keep the others from their lease.
        let mut rejected_lsn = None;
        let mut snapshot_start_times = BTreeMap::new();
        loop {
            tokio::time::sleep((retention / 8).clamp(MIN_RENEWAL_INTERVAL, MAX_RENEWAL_INTERVAL)).await;
            let mut logged = self.logged.lock().await;
            logged.follow_session(self.session.get_id());
            let snapshots = self.list_held_positions(|held| &held.snapshot_lsns);
            let mut positions = self.list_held_positions(|held| std::slice::from_ref(&held.min_lsn));
            let now = Instant::now();
            let get_start_time = |lsn: &Lsn| (*lsn, snapshot_start_times.get(lsn).copied().unwrap_or(now));
            snapshot_start_times = snapshots.iter().map(get_start_time).collect();
            let mut pins = logged.pins.clone();
            for (&lsn, &start_time) in &snapshot_start_times {
                if now - start_time >= retention / 2 && Some(lsn) > rejected_lsn {
                    pins.entry(lsn).or_default();
                }
            }
            for (lsn, is_leased) in pins {
                let is_needed = positions.contains(&lsn) || snapshots.contains(&lsn);
                if !(is_needed && is_leased)
                    && let Err(error) = logged.set_pin_lease(&self.log, lsn, is_needed).await
                {
                    tracing::warn!(%error, "cannot renew the lease on pinned LSN {lsn}");
                }
            }
            // A scan at the position of an old snapshot may have opened a later manifest than that lease keeps.
            positions.retain(|lsn| !logged.pins.contains_key(lsn) || snapshots.contains(lsn));
            positions.extend(snapshots.iter().filter(|&lsn| logged.pins.get(lsn) != Some(&true)));
            positions.sort_unstable();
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
