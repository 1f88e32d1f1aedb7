//! The owner of every row's locks. It never fails, but its replay lags.

use std::collections::BTreeMap;

use bytes::Bytes;
use waterline_protocol::page::LockMode;
use waterline_types::{ControlState, Lsn, Record, TransactionId};

struct LockRequest {
    transaction: TransactionId,
    mode: LockMode,
    /// The row of the transaction's submitted commit.
    offered_row: Option<Bytes>,
}

pub struct Grant {
    pub applied_lsn: Lsn,
    /// The predecessor and its uncommitted row.
    pub hand_over: Option<(TransactionId, Bytes)>,
}

#[derive(Default)]
pub struct LockOwner {
    pub is_stalled: bool,
    state: ControlState,
    /// By row, in the order of arrival. A request is granted if no earlier one conflicts with it.
    queues: BTreeMap<u64, Vec<LockRequest>>,
}

impl LockOwner {
    /// `log` starts at LSN 1.
    pub fn replay_log(&mut self, log: &[Record]) {
        for record in &log[self.state.lsn.0 as usize..] {
            self.state.apply(self.state.lsn.next(), record);
        }
        self.queues.values_mut().for_each(|queue| queue.retain(|request| self.state.is_undecided(request.transaction)));
    }

    pub fn get_applied_lsn(&self) -> Lsn {
        self.state.lsn
    }

    /// Queues the request unless it is queued. Returns `None` while it waits.
    pub fn poll_lock(
        &mut self,
        transaction: TransactionId,
        row: u64,
        mode: LockMode,
        accepts_hand_over: bool,
    ) -> Option<Grant> {
        let queue = self.queues.entry(row).or_default();
        let index = queue.iter().position(|request| request.transaction == transaction).unwrap_or_else(|| {
            queue.push(LockRequest { transaction, mode, offered_row: None });
            queue.len() - 1
        });
        let mut hand_over = None;
        for earlier in queue[..index].iter().filter(|earlier| earlier.mode.conflicts_with(mode)) {
            hand_over = Some((earlier.transaction, earlier.offered_row.clone().filter(|_| accepts_hand_over)?));
        }
        Some(Grant { applied_lsn: self.state.lsn, hand_over })
    }

    pub fn offer_row(&mut self, transaction: TransactionId, row: u64, value: Bytes) {
        let mut requests = self.queues.get_mut(&row).into_iter().flatten();
        requests
            .find(|request| request.transaction == transaction)
            .into_iter()
            .for_each(|request| request.offered_row = Some(value.clone()));
    }

    pub fn release_locks(&mut self, transaction: TransactionId) {
        self.queues.values_mut().for_each(|queue| queue.retain(|request| request.transaction != transaction));
    }
}
