//! A stand-in for a compute node's gateway: one session, its transactions, and a subscription to the changed keys.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use hdrhistogram::Histogram;
use tokio::task::JoinSet;
use waterline_protocol::log::HEARTBEAT_INTERVAL;
use waterline_protocol::marks::{MarkRows, Marks, SubmitConditional, SyncMarks};
use waterline_protocol::{ClusterConfig, InvalidationFeed, LogClient};
use waterline_types::{ErrorKind, Lsn, Record, SessionId, TransactionId};

use crate::readers::CommitDigest;
use crate::records::Generator;
use crate::{connect_to_log, open_session};

#[derive(Clone)]
pub struct Schedule {
    /// The measured period. The load starts at once.
    pub period: Range<Instant>,
    /// While it is set, the load continues after `period`.
    pub has_pending_faults: Arc<AtomicBool>,
    pub concurrency: u32,
    /// The share of the transactions that mark their rows, as a holder of locks does.
    pub marked_fraction: f64,
    /// Seconds between the starts of one slot's transactions, or `None` for a closed loop.
    pub mean_interval: Option<f64>,
}

pub struct Measurements {
    pub latencies_us: Histogram<u64>,
    /// Includes the warm-up.
    pub acknowledged: CommitDigest,
    pub rejected_count: u64,
}

impl Default for Measurements {
    fn default() -> Self {
        let latencies_us = Histogram::new(2).expect("2 is a valid precision");
        Self { latencies_us, acknowledged: CommitDigest::default(), rejected_count: 0 }
    }
}

impl Measurements {
    pub fn merge_from(&mut self, other: Self) {
        self.latencies_us += other.latencies_us;
        self.acknowledged.merge_from(other.acknowledged);
        self.rejected_count += other.rejected_count;
    }
}

struct Gateway {
    log: Arc<LogClient>,
    session: SessionId,
    schedule: Schedule,
    generator: RefCell<Generator>,
    /// The position through which the subscription has delivered the changes.
    cache_lsn: Cell<Lsn>,
    is_generation_enabled: Cell<bool>,
    measurements: RefCell<Measurements>,
}

pub async fn run_gateway(config: Arc<ClusterConfig>, schedule: Schedule, generator: Generator) -> Result<Measurements> {
    let log = connect_to_log(&config)?;
    let session = open_session(&log).await?;
    let (generator, cache_lsn) = (generator.into(), Lsn(session.0).into());
    let (is_generation_enabled, measurements) = Default::default();
    let gateway =
        Rc::new(Gateway { log, session, schedule, generator, cache_lsn, is_generation_enabled, measurements });
    let mut slots = JoinSet::new();
    (0..gateway.schedule.concurrency).for_each(|slot| _ = slots.spawn_local(gateway.clone().run_slot(slot)));
    tokio::select! {
        results = slots.join_all() => results.into_iter().collect::<Result<()>>()?,
        result = gateway.send_heartbeats() => result?,
        () = gateway.follow_changes() => {}
    }
    Ok(gateway.measurements.take())
}

impl Gateway {
    /// No page server grants locks here, so a report is empty.
    async fn send_heartbeats(&self) -> Result<()> {
        let mut request = SyncMarks { session: self.session, report: None };
        loop {
            let status = self.log.call_leader(&request).await?;
            self.is_generation_enabled.set(status.generation.is_enabled);
            request.report = status.needs_report.then(|| (status.generation, Vec::new()));
            if !status.needs_report {
                tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            }
        }
    }

    async fn commit_transaction(&self, transaction: TransactionId) -> waterline_types::Result<Lsn> {
        let is_enabled = self.is_generation_enabled.get();
        let is_lock_free = is_enabled && !rand::random_bool(self.schedule.marked_fraction);
        let mut request = self.generator.borrow_mut().generate_commit(transaction, self.cache_lsn.get(), is_lock_free);
        if is_lock_free {
            return Ok(self.log.submit_commit(&mut request).await?.lsn);
        }
        let SubmitConditional { commit, conditions, .. } = request;
        if is_enabled {
            let marks = Marks { rows: conditions.locks[..].into(), ..Marks::default() };
            self.log.call_leader(&MarkRows { transaction, marks, is_granted: true }).await?;
        }
        Ok(self.log.submit(Record::Commit(commit)).await?.lsn)
    }

    async fn follow_changes(&self) {
        let mut feed = InvalidationFeed::new(self.log.clone(), 0);
        loop {
            let ((position, _), _) = feed.read_changes().await;
            self.cache_lsn.set(self.cache_lsn.get().max(position.lsn));
        }
    }

    async fn run_slot(self: Rc<Self>, slot: u32) -> Result<()> {
        let (period, mut start) = (&self.schedule.period, Instant::now());
        for sequence in 1.. {
            if let Some(mean_interval) = self.schedule.mean_interval {
                start += Duration::from_secs_f64(-mean_interval * (1.0 - rand::random::<f64>()).ln());
                tokio::time::sleep_until(start.min(period.end).into()).await;
            }
            if start >= period.end && !self.schedule.has_pending_faults.load(Ordering::Relaxed) {
                break;
            }
            let transaction = TransactionId { session: self.session, slot, sequence };
            let result = self.commit_transaction(transaction).await;
            let (now, mut measurements) = (Instant::now(), self.measurements.borrow_mut());
            match result {
                Ok(lsn) => {
                    measurements.acknowledged.add_commit(transaction, lsn);
                    if period.contains(&now) {
                        measurements.latencies_us.record((now - start).as_micros() as u64)?;
                    }
                }
                Err(error) if error.kind == ErrorKind::SerializationFailure => measurements.rejected_count += 1,
                Err(error) => return Err(error.into()),
            }
            if self.schedule.mean_interval.is_none() {
                start = now;
            }
        }
        Ok(())
    }
}
