//! Takes a read position while a lock request is blocked, for the caller's snapshots that have none yet.
//!
//! **Invariant.** A tracked wait is listed only once it has a position, so that position lacks every commit that follows an
//! observation of the wait. The position is requested after the owner has queued the request, so it has every commit that
//! precedes the wait.

use std::sync::Arc;

use parking_lot::Mutex;
use waterline_types::{Lsn, Result, TransactionId};

use super::Channel;
use crate::request::{LockRequest, Reply, WaitPosition};
use crate::{Client, SnapshotGuard};

/// Outlives a canceled request, whose positions arrive with the next reply.
pub(super) type UnreportedPositions = Arc<Mutex<Vec<WaitPosition>>>;

/// Tracks the waits of one lock request. Without a state it only runs them.
pub(super) struct WaitTracker(Option<TrackerState>);

struct TrackerState {
    client: Client,
    transaction: TransactionId,
    first_check_number: u64,
    guard: SnapshotGuard,
    positions: UnreportedPositions,
}

impl WaitTracker {
    /// Runs `wait`, which is for the request's check at `check_index`, or with `None` for its targets.
    pub async fn track_wait<T>(&self, check_index: Option<usize>, wait: impl Future<Output = T>) -> T {
        let record_position = async {
            if let Some(state) = &self.0 {
                state.client.wait_until_blocked(state.transaction).await;
                Box::pin(state.record_position(check_index)).await;
            }
            std::future::pending().await
        };
        self.0.iter().for_each(|state| state.client.0.session.set_waits_exposed(state.transaction, false));
        tokio::select! {
            biased;
            result = wait => result,
            result = record_position => result,
        }
    }

    /// Must run when the targets' request is abandoned for the checks, which precede it in statement order.
    pub fn discard_target_position(&self) {
        if let Some(state) = &self.0 {
            state.positions.lock().pop_if(|position| position.check_number.is_none());
        }
    }

    /// Makes the targets' position cover the checks that passed at `applied_lsn`, in parallel with their wait.
    pub fn raise_target_position(&self, applied_lsn: Lsn) {
        if let Some(state) = &self.0
            && let Some(WaitPosition { check_number: None, lsn }) = state.positions.lock().last_mut()
        {
            *lsn = applied_lsn.max(*lsn);
        }
    }
}

impl TrackerState {
    async fn record_position(&self, check_index: Option<usize>) {
        let lsn = loop {
            match self.client.fetch_read_position().await {
                Ok(position) => break position.lsn,
                // The wait itself does not need the log.
                Err(_) => self.client.wait_until_blocked(self.transaction).await,
            }
        };
        self.guard.hold_from(lsn);
        let check_number = check_index.map(|index| self.first_check_number + index as u64);
        self.positions.lock().push(WaitPosition { check_number, lsn });
        self.client.0.session.set_waits_exposed(self.transaction, true);
    }
}

impl Channel {
    /// A speculation's wait is neither listed nor tracked, because it expires.
    pub(super) fn create_wait_tracker(&mut self, request: &LockRequest) -> WaitTracker {
        let transaction = self.get_or_begin_transaction().1.id;
        WaitTracker(match request.first_check_number {
            _ if request.is_speculative => None,
            None => {
                self.client.0.session.set_waits_exposed(transaction, true);
                None
            }
            Some(first_check_number) => Some(TrackerState {
                client: self.client.clone(),
                transaction,
                first_check_number,
                guard: self.snapshot_guard.clone(),
                positions: self.wait_positions.clone(),
            }),
        })
    }

    pub(super) fn attach_wait_positions(&self, reply: Result<Reply>) -> Result<Reply> {
        let positions = std::mem::take(&mut *self.wait_positions.lock());
        if positions.is_empty() { reply } else { Ok(Reply::AfterWaits(positions, Box::new(reply))) }
    }

    pub(super) async fn renew_wait_positions(&mut self, oldest_lsn: Option<Lsn>) -> Result<Reply> {
        self.snapshot_guard.replace(oldest_lsn.unwrap_or(Lsn::MAX));
        let position = self.client.fetch_position_promptly().await?;
        self.snapshot_guard.hold(position.lsn);
        Ok(Reply::Position(position))
    }
}
