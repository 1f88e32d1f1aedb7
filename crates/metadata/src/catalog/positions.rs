//! From a position to its manifest: freshness (P4), pins, and the leases that keep served files (F3).

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::watch;
use waterline_columnar::manifest::{Manifest, ManifestReader};
use waterline_protocol::config::Settings;
use waterline_protocol::log::{GetControlState, GetReadPosition, Submit};
use waterline_protocol::{LogClient, NodeContext};
use waterline_types::record::{Lease, LeaseHolder};
use waterline_types::{ControlState, Lsn, Record, Result, error};

use super::freshness::FreshnessTracker;
use crate::writer::get_unix_ms;

const CACHED_MANIFEST_COUNT: usize = 256;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Covers an election, and is short enough that a client hears the cause before its own timeout.
const LOG_TIMEOUT: Duration = Duration::from_secs(4);

/// Below the retention floor, only the first manifest that reaches a pin is kept, and a lease keeps no later one.
/// So reads of history share neither manifests nor leases with other positions.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum ReadKind {
    Fresh,
    History,
}

pub struct ResolvedPosition {
    pub manifest: Arc<Manifest>,
    /// The manifest's watermark, or a pinned position inside its fold.
    pub lsn: Lsn,
    /// Its tables are those at `lsn`.
    pub control: Arc<ControlState>,
    pub kind: ReadKind,
    /// The position whose lease keeps the manifest's files.
    lease_lsn: Lsn,
    /// Whether the manifest may be a later one than the first at its watermark, because a client attached to it.
    may_be_superseded: bool,
}

struct HeldLease {
    lsn: Lsn,
    kind: ReadKind,
    /// Until then, the lease still outlasts the longest scan.
    reusable_until: Instant,
    /// Read after the lease was granted. It is above `lsn` only if a pin kept that position.
    retention_floor: Lsn,
}

pub struct Positions {
    reader: Arc<ManifestReader>,
    log: Arc<LogClient>,
    latest: watch::Receiver<Option<Arc<Manifest>>>,
    /// By position. Versions of the manifest share most of their memory.
    manifests: Cache<(Lsn, ReadKind), Arc<Manifest>>,
    freshness: Mutex<FreshnessTracker>,
    leases: tokio::sync::Mutex<Vec<HeldLease>>,
    max_staleness: Duration,
    max_scan_duration: Duration,
}

impl Positions {
    pub fn new(
        settings: &Settings,
        reader: Arc<ManifestReader>,
        log: Arc<LogClient>,
        latest: watch::Receiver<Option<Arc<Manifest>>>,
    ) -> Self {
        Self {
            reader,
            log,
            latest,
            manifests: Cache::new(CACHED_MANIFEST_COUNT),
            freshness: Mutex::default(),
            leases: tokio::sync::Mutex::default(),
            max_staleness: Duration::from_secs(settings.max_staleness_seconds),
            max_scan_duration: Duration::from_secs(settings.max_scan_seconds),
        }
    }

    pub async fn track_freshness(&self, context: &NodeContext) -> Infallible {
        let mut latest = self.latest.clone();
        loop {
            let requested_at = Instant::now();
            if let Ok(position) = self.log.call_leader_with_timeout(&GetReadPosition, LOG_TIMEOUT / 4).await {
                self.freshness.lock().record_read_position(position.commit_lsn, requested_at);
            }
            let served_lsn = latest.borrow_and_update().as_ref().map(|manifest| manifest.watermark);
            let lag_seconds = served_lsn.and_then(|lsn| self.get_lag(lsn)).map(|lag| lag.as_secs_f64());
            metrics::gauge!("waterline_analytics_lag_seconds").set(lag_seconds.unwrap_or(f64::INFINITY));
            {
                let mut status = context.status.lock();
                status.refuses_clients = served_lsn.is_none_or(|lsn| self.check_freshness(lsn).is_err());
                (status.served_lsn, status.analytics_lag_seconds) = (served_lsn, lag_seconds);
            }
            drop(tokio::time::timeout(POLL_INTERVAL, latest.changed()).await);
        }
    }

    pub fn get_latest(&self) -> Result<Arc<Manifest>> {
        let latest = self.latest.borrow().clone();
        latest.ok_or_else(|| error!(Unavailable, "the catalog has not loaded a manifest from the object store yet"))
    }

    /// A process that has just started knows no old read position, so it can vouch only for the next fold.
    pub async fn wait_for_known_lag(&self) {
        let deadline = Instant::now() + 2 * LOG_TIMEOUT;
        let is_known = || self.get_latest().is_ok_and(|latest| self.get_lag(latest.watermark).is_some());
        while !is_known() && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Fixes the position of a client that attaches now.
    pub fn attach_latest(&self) -> Result<Arc<Manifest>> {
        let latest = self.get_latest()?;
        self.manifests.insert((latest.watermark, ReadKind::Fresh), latest.clone());
        Ok(latest)
    }

    /// Fails with `Stale` if a newer position would be served, and with `Unavailable` if none would.
    pub fn check_freshness(&self, lsn: Lsn) -> Result<()> {
        let is_fresh = |lsn| self.get_lag(lsn).is_some_and(|lag| lag < self.max_staleness);
        if is_fresh(lsn) {
            return Ok(());
        }
        let (latest_lsn, limit) = (self.get_latest()?.watermark, self.max_staleness);
        Err(if is_fresh(latest_lsn) {
            error!(Stale, "position {lsn} is stale (limit {limit:?}); attach the catalog again to read {latest_lsn}")
        } else {
            error!(
                Unavailable,
                "the newest position {latest_lsn} is stale (limit {limit:?}): tiering is behind or the log is \
                 unreachable; see `waterline status`"
            )
        })
    }

    fn get_lag(&self, lsn: Lsn) -> Option<Duration> {
        self.freshness.lock().get_lag(lsn, Instant::now())
    }

    /// Finds a manifest whose data and delete files hold exactly the state at `lsn`, or whose fold contains a pin
    /// at `lsn`.
    pub async fn resolve_position(&self, lsn: Lsn, kind: ReadKind) -> Result<ResolvedPosition> {
        let mut latest = self.get_latest()?;
        if lsn > latest.watermark {
            // Another metadata node may have served the position first.
            latest = self.reader.load_latest().await?;
        }
        if lsn > latest.watermark {
            let watermark = latest.watermark;
            return Err(error!(InvalidInput, "LSN {lsn} is above the watermark {watermark}; use the query server"));
        }
        latest.control.check_not_skipped(lsn)?;
        if lsn >= latest.control.commit_lsn {
            return Ok(ResolvedPosition {
                lease_lsn: latest.watermark,
                lsn: latest.watermark,
                control: latest.control.clone(),
                manifest: latest,
                kind,
                may_be_superseded: false,
            });
        }
        let manifest = self.manifests.get_or_insert_async(&(lsn, kind), self.reader.load_first_for_lsn(lsn)).await?;
        let watermark = manifest.watermark;
        let (served_lsn, control) = if lsn >= manifest.control.commit_lsn {
            (watermark, manifest.control.clone())
        } else if kind == ReadKind::History && self.fetch_pins().await?.iter().any(|(_, pin_lsn)| *pin_lsn == lsn) {
            let tables = manifest.get_descriptors_at(lsn);
            (lsn, Arc::new(ControlState { tables, ..ControlState::default() }))
        } else {
            return Err(error!(
                InvalidInput,
                "LSN {lsn} is not a watermark; the next one is {watermark}, and the query server reads any LSN"
            ));
        };
        let may_be_superseded = kind == ReadKind::Fresh;
        Ok(ResolvedPosition { manifest, lsn: served_lsn, control, kind, lease_lsn: lsn, may_be_superseded })
    }

    pub async fn fetch_pins(&self) -> Result<Vec<(String, Lsn)>> {
        let state = self.log.call_leader_with_timeout(&GetControlState, LOG_TIMEOUT).await?;
        let select_pin = |(holder, lease): (LeaseHolder, Lease)| match holder {
            LeaseHolder::Pin(name) if holder.get_branch_name().is_none() => Some((name, lease.lsn)),
            _ => None,
        };
        Ok(state.leases.into_iter().filter_map(select_pin).collect())
    }

    /// Keeps the position readable for the longest allowed scan. Returns false if that does not keep the files of its
    /// manifest; resolving the position again then gives the manifest that is kept.
    pub async fn lease_position(&self, position: &ResolvedPosition) -> Result<bool> {
        let (lsn, kind) = (position.lease_lsn, position.kind);
        let retention_floor = self.acquire_lease(lsn, kind).await?;
        if !position.may_be_superseded || retention_floor <= lsn {
            return Ok(true);
        }
        let first = self.resolve_position(lsn, ReadKind::History).await?.manifest;
        self.manifests.insert((lsn, kind), first.clone());
        Ok(first.number == position.manifest.number)
    }

    /// Returns the retention floor. A lease on a fresh position also covers every later one, so most requests write
    /// nothing to the log.
    async fn acquire_lease(&self, lsn: Lsn, kind: ReadKind) -> Result<Lsn> {
        let acquire_lease = async {
            let mut leases = self.leases.lock().await;
            let now = Instant::now();
            leases.retain(|lease| lease.reusable_until > now);
            let covers_position = |lease: &&HeldLease| {
                lease.lsn == lsn
                    || lease.lsn.max(lease.retention_floor) <= lsn && [lease.kind, kind] == [ReadKind::Fresh; 2]
            };
            if let Some(lease) = leases.iter().find(covers_position) {
                return Ok(lease.retention_floor);
            }
            let reuse_period = self.max_scan_duration / 32;
            // Twice the period, so that another node's renewal cannot shorten the lease even if its clock is behind.
            let expiry_unix_ms = Some(get_unix_ms() + (self.max_scan_duration + 2 * reuse_period).as_millis() as u64);
            let lease = Lease { lsn, expiry_unix_ms };
            let record = Record::SetLease { holder: LeaseHolder::Catalog(lsn), lease };
            self.log.call_leader_with_timeout(&Submit(record), LOG_TIMEOUT).await?;
            let retention_floor =
                self.log.call_leader_with_timeout(&GetControlState, LOG_TIMEOUT).await?.retention_floor;
            leases.push(HeldLease { lsn, kind, reusable_until: now + reuse_period, retention_floor });
            Ok(retention_floor)
        };
        tokio::time::timeout(2 * LOG_TIMEOUT, acquire_lease)
            .await
            .unwrap_or_else(|_| Err(error!(Unavailable, "the log did not grant a lease on position {lsn}")))
    }
}
