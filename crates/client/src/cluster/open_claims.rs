//! The claims of open transactions under one *blocking* reservation. Each stands for the lock on an inserted key.
//!
//! Another transaction must wait for such an insert, so it cannot just abort the reservation. It *recalls* it through a lock
//! owner instead. This client then installs the open claims there as locks, and logs the abort itself.
//!
//! **Invariant.** When `end_open_claims` returns, each claim is a lock at its owner, or its transaction has ended. A commit names
//! the reservation unless its claims are installed, so the log rejects it if the reservation has ended in any other way.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use smallvec::SmallVec;
use waterline_protocol::page::{HeldLocks, HeldRow, InstallClaims, ShardEpochs};
use waterline_types::{ShardSet, TransactionId};

use super::{Client, Target};

pub const POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Phase {
    /// Transactions may add claims.
    #[default]
    Open,
    /// No commit may begin. Its outcome could overtake its claims, which would then displace the next holder of their keys.
    Installing,
    Installed,
}

#[derive(Default)]
struct TransactionClaims {
    rows: Vec<HeldRow>,
    epochs: ShardEpochs,
    is_committing: bool,
}

#[derive(Default)]
struct State {
    phase: Phase,
    transactions: BTreeMap<TransactionId, TransactionClaims>,
}

#[derive(Default)]
pub struct OpenClaims(Mutex<State>);

impl OpenClaims {
    /// Returns false once the reservation is ending.
    pub fn try_add_claim(&self, id: TransactionId, claim: &super::Claim, row: HeldRow) -> bool {
        let mut state = self.0.lock();
        if state.phase == Phase::Open {
            let claims = state.transactions.entry(id).or_default();
            claims.rows.push(row);
            if claims.epochs.last() != Some(&claim.shard_epoch) {
                claims.epochs.push(claim.shard_epoch);
            }
        }
        state.phase == Phase::Open
    }

    /// Must precede the commit of `id`, and be repeated while it returns `Installing`.
    pub fn begin_commit(&self, id: TransactionId) -> Phase {
        let State { phase, transactions } = &mut *self.0.lock();
        let Some(claims) = transactions.get_mut(&id) else { return *phase };
        claims.is_committing |= *phase == Phase::Open;
        if claims.is_committing { Phase::Open } else { *phase }
    }

    /// Returns whether no claim of `id` is or will be installed.
    pub fn end_transaction(&self, id: TransactionId) -> bool {
        let mut state = self.0.lock();
        state.transactions.remove(&id);
        state.phase == Phase::Open
    }

    fn begin_installation(&self, holder: TransactionId) -> InstallClaims {
        let mut state = self.0.lock();
        state.phase = Phase::Installing;
        let mut request = InstallClaims { holder, epochs: SmallVec::new(), transactions: Vec::new() };
        for (&transaction, claims) in state.transactions.iter().filter(|(_, claims)| !claims.is_committing) {
            request.epochs.extend_from_slice(&claims.epochs);
            request.transactions.push(HeldLocks { transaction, rows: claims.rows.clone(), ranges: Vec::new() });
        }
        request.epochs.sort_unstable();
        request.epochs.dedup();
        request
    }
}

impl Client {
    pub(super) async fn end_open_claims(&self, holder: TransactionId, claims: &OpenClaims) {
        let request = claims.begin_installation(holder);
        let shards = request.epochs.iter().map(|&(shard, _)| shard).collect();
        // A new owner ignores the request. It has recovered the claims from the lock registry, or their epoch fails the commit.
        let install_claims =
            || self.0.router.call_shards(shards, Target::LockOwner, |_: &ShardSet| request.clone(), |_, ()| Ok(()));
        while install_claims().await.is_err() {
            tokio::time::sleep(100 * POLL_INTERVAL).await;
        }
        claims.0.lock().phase = Phase::Installed;
        while claims.0.lock().transactions.values().any(|claims| claims.is_committing) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
