//! The rows that this client's transactions have marked at the log leader. It follows the rules of [`waterline_protocol::marks`].
//!
//! **Invariant.** `add_marks` reads the generation under the same mutex under which `build_report` lists the marks. So a lock
//! is either in the report for an enabled generation, or is requested under that generation and marked by its own request.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::Notify;
use waterline_protocol::LogClient;
use waterline_protocol::log::HEARTBEAT_INTERVAL;
use waterline_protocol::marks::{Generation, MarkReply, MarkRows, MarkStatus, Marks, ReleaseMarks, SyncMarks};
use waterline_transaction::row_cache::RowCacheWriter;
use waterline_types::{Lsn, Result, SessionId, TransactionId, error};

use super::Session;

#[derive(Default)]
struct SlotMarks {
    /// The slot's transactions have ended through this sequence.
    ended_sequence: u64,
    open_transaction: Option<(TransactionId, Marks)>,
}

#[derive(Default)]
struct State {
    generation: Generation,
    first_lsn: Lsn,
    /// By slot index.
    slots: Vec<SlotMarks>,
    /// These have ended without a log record, and the leader may have their marks.
    unreleased_transactions: SmallVec<[TransactionId; 1]>,
}

impl State {
    fn get_slot(&mut self, id: TransactionId) -> &mut SlotMarks {
        if self.slots.len() <= id.slot as usize {
            self.slots.resize_with(id.slot as usize + 1, SlotMarks::default);
        }
        &mut self.slots[id.slot as usize]
    }
}

pub(crate) struct MarkRegistry {
    log: Arc<LogClient>,
    /// Tells the backends whether to use increments.
    row_cache: Option<Arc<RowCacheWriter>>,
    state: Mutex<State>,
    increment_floor: AtomicU64,
    has_seen_later_generation: Notify,
    has_unreleased_transactions: Notify,
}

impl MarkRegistry {
    pub fn new(log: Arc<LogClient>, row_cache: Option<Arc<RowCacheWriter>>) -> Self {
        let (state, increment_floor, has_seen_later_generation, has_unreleased_transactions) = Default::default();
        Self { log, row_cache, state, increment_floor, has_seen_later_generation, has_unreleased_transactions }
    }

    /// See [`MarkStatus::increment_floor`].
    pub fn get_increment_floor(&self) -> Lsn {
        Lsn(self.increment_floor.load(Ordering::Relaxed))
    }

    /// Must precede the lock request. Returns whether `send_marks` must be called, and a position that the owner must apply.
    pub fn add_marks(&self, id: TransactionId, marks: &Marks) -> Result<(bool, Lsn)> {
        let mut state = self.state.lock();
        let slot = state.get_slot(id);
        // A background request can start after its transaction has ended.
        if id.sequence <= slot.ended_sequence {
            return Err(error!(Canceled, "transaction {id} has ended"));
        }
        slot.open_transaction.get_or_insert_with(|| (id, Marks::default())).1.add_marks(marks);
        Ok((state.generation.is_enabled, state.first_lsn))
    }

    /// Returns a reply that is not from below the current generation.
    pub async fn send_marks(&self, request: &MarkRows) -> Result<MarkReply> {
        loop {
            let reply = self.log.call_leader(request).await?;
            if self.accept_generation(reply.generation) {
                return Ok(reply);
            }
        }
    }

    fn accept_generation(&self, generation: Generation) -> bool {
        let current_generation = self.state.lock().generation;
        if generation > current_generation {
            self.has_seen_later_generation.notify_one();
        }
        generation >= current_generation
    }

    /// Must be called for a transaction that ends without a log record.
    pub fn release_marks(&self, id: TransactionId) {
        let mut state = self.state.lock();
        let slot = state.get_slot(id);
        slot.ended_sequence = id.sequence;
        if slot.open_transaction.take().is_some_and(|(_, marks)| !marks.is_empty()) && state.generation.is_enabled {
            state.unreleased_transactions.push(id);
            self.has_unreleased_transactions.notify_one();
        }
    }

    /// `id` must be decided, or have released its marks.
    pub fn end_transaction(&self, id: TransactionId) {
        *self.state.lock().get_slot(id) = SlotMarks { ended_sequence: id.sequence, open_transaction: None };
    }

    async fn send_releases(&self) {
        loop {
            self.has_unreleased_transactions.notified().await;
            let request = ReleaseMarks(std::mem::take(&mut self.state.lock().unreleased_transactions));
            while !request.0.is_empty() {
                match self.log.call_leader(&request).await {
                    Ok(generation) if self.accept_generation(generation) => break,
                    _ => tokio::time::sleep(HEARTBEAT_INTERVAL).await,
                }
            }
        }
    }

    /// Learns the leader's generation, and reports the marks of `session` if the leader lacks them.
    pub async fn synchronize(&self, session: SessionId) -> Result<()> {
        let mut request = SyncMarks { session, report: None };
        while let Some(status) = self.log.sync_marks(&request).await? {
            request.report = self.build_report(session, &status);
            if request.report.is_none() {
                break;
            }
        }
        Ok(())
    }

    /// Makes the generation of `status` current, unless a later one is. Returns `None` if no report is due.
    fn build_report(
        &self,
        session: SessionId,
        status: &MarkStatus,
    ) -> Option<(Generation, Vec<(TransactionId, Marks)>)> {
        let mut state = self.state.lock();
        if status.generation < state.generation {
            return None;
        }
        (state.generation, state.first_lsn) = (status.generation, status.first_lsn);
        self.increment_floor.store(status.increment_floor.0, Ordering::Relaxed);
        self.row_cache.iter().for_each(|writer| writer.cache.set_commits_lock_free(status.generation.is_enabled));
        let transactions = state.slots.iter().filter_map(|slot| slot.open_transaction.as_ref());
        let transactions = transactions.filter(|(id, _)| id.session == session);
        status.needs_report.then(|| (status.generation, transactions.cloned().collect()))
    }

    async fn follow_generations(&self, session: &Session) {
        loop {
            let _ = tokio::time::timeout(HEARTBEAT_INTERVAL, self.has_seen_later_generation.notified()).await;
            if let Err(error) = self.synchronize(session.get_id()).await {
                tracing::debug!(%error, "cannot synchronize the marks");
            }
        }
    }
}

/// Keeps the leader's marks equal to those of `session`.
pub(super) async fn maintain_marks(session: Arc<Session>) {
    tokio::join!(biased; session.mark_registry.send_releases(), session.mark_registry.follow_generations(&session));
}
