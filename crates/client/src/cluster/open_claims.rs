//! The claims of open transactions under one *blocking* reservation. Each stands for the lock on an inserted key.
//!
//! Another transaction must wait for such an insert, so it cannot just abort the reservation. It *recalls* it through a lock
//! owner instead. This client then installs the open claims there as locks, and logs the abort itself.
//!
//! **Invariant.** A commit names the reservation unless its claims are installed, so the log rejects it if the reservation has
//! ended in any other way. `end_open_claims` may therefore give up on an owner that does not answer.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use smallvec::SmallVec;
use waterline_protocol::page::{HeldLocks, HeldRow, InstallClaims, ShardEpochs};
use waterline_types::{ShardSet, TransactionId};

use super::{Client, Target};

pub const POLL_INTERVAL: Duration = Duration::from_millis(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Phase {
    /// Transactions may add claims.
    #[default]
    Open,
    /// No commit may begin. Its outcome could overtake its claims, which would then displace the next holder of their keys.
    Installing,
    Installed,
    /// The log has ended the reservation before every owner had confirmed its claims.
    Revoked,
}

#[derive(Default)]
struct TransactionClaims {
    rows: Vec<HeldRow>,
    epochs: ShardEpochs,
    is_committing: bool,
}

impl TransactionClaims {
    fn is_installed(&self, installed_shards: &ShardSet) -> bool {
        self.epochs.iter().all(|&(shard, _)| installed_shards.contains(shard))
    }
}

#[derive(Default)]
struct State {
    phase: Phase,
    /// The shards whose owners have confirmed `InstallClaims`.
    installed_shards: ShardSet,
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
        let State { phase, installed_shards, transactions } = &mut *self.0.lock();
        let Some(claims) = transactions.get_mut(&id) else { return *phase };
        claims.is_committing |= *phase == Phase::Open;
        match *phase {
            _ if claims.is_committing => Phase::Open,
            Phase::Revoked if claims.is_installed(installed_shards) => Phase::Installed,
            phase => phase,
        }
    }

    /// Must follow the abort record of the reservation.
    pub fn record_revocation(&self) {
        let mut state = self.0.lock();
        if state.phase == Phase::Installing {
            state.phase = Phase::Revoked;
        }
    }

    /// Returns whether no claim of `id` is or will be installed.
    pub fn end_transaction(&self, id: TransactionId) -> bool {
        let mut state = self.0.lock();
        state.transactions.remove(&id);
        state.phase == Phase::Open
    }

    /// Returns the shards with claims of open transactions that are not installed yet.
    fn list_pending_shards(&self) -> ShardSet {
        let state = self.0.lock();
        let epochs =
            state.transactions.values().filter(|claims| !claims.is_committing).flat_map(|claims| &claims.epochs);
        epochs.map(|&(shard, _)| shard).collect::<ShardSet>().subtract(&state.installed_shards)
    }

    fn build_request(&self, holder: TransactionId) -> InstallClaims {
        let state = self.0.lock();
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
    /// Installs the claims of the transactions that are still open, for at most `retry_timeout`.
    pub(super) async fn end_open_claims(&self, holder: TransactionId, claims: &OpenClaims) {
        let router = &self.0.router;
        claims.0.lock().phase = Phase::Installing;
        // A new owner ignores the request. It has recovered the claims from the lock registry, or their epoch fails the commit.
        let install_claims = async {
            let build_request = |_: &ShardSet| claims.build_request(holder);
            let accept_reply = |shards: &ShardSet, ()| {
                let mut state = claims.0.lock();
                shards.iter().for_each(|shard| state.installed_shards.insert(shard));
                Ok(())
            };
            while router
                .call_shards(claims.list_pending_shards(), Target::LockOwner, build_request, accept_reply)
                .await
                .is_err()
            {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        };
        let wait_for_rollbacks = async {
            while !claims.list_pending_shards().is_empty() {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = install_claims => claims.0.lock().phase = Phase::Installed,
            () = wait_for_rollbacks => claims.0.lock().phase = Phase::Installed,
            () = tokio::time::sleep(router.retry_timeout) => {}
        }
        while claims.0.lock().transactions.values().any(|claims| claims.is_committing) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
