//! Replaces the insert checks of a statement by claims under blocking reservations. See [`crate::cluster::open_claims`].
//!
//! A claim is recorded like a granted lock, so releases, the commit's epochs and lock recovery cover it.

use std::sync::Arc;

use smallvec::{SmallVec, smallvec};
use waterline_protocol::page::{HeldRow, ShardEpochs};
use waterline_types::{Result, TransactionId, ValidationSet, error};

use super::OpenTransaction;
use super::locks::build_check_target;
use crate::Client;
use crate::cluster::Claim;
use crate::cluster::open_claims::{OpenClaims, POLL_INTERVAL, Phase};
use crate::fast_path::FastPath;
use crate::request::LockRequest;

/// Each insert is compared with all of the transaction's claims.
const MAX_CLAIM_COUNT: usize = 64;

/// Must be dropped once its transaction is decided or rolled back.
pub(super) struct HeldClaims {
    id: TransactionId,
    claims: SmallVec<[(Claim, Arc<OpenClaims>); 2]>,
}

impl Drop for HeldClaims {
    fn drop(&mut self) {
        self.claims.iter().for_each(|(_, open_claims)| _ = open_claims.end_transaction(self.id));
    }
}

impl HeldClaims {
    pub fn new(id: TransactionId) -> Self {
        Self { id, claims: SmallVec::new() }
    }

    /// The transaction must be known not to commit. Its next attempt may use the same sequence values.
    pub fn release_claims(&mut self, client: &Client) {
        for (claim, open_claims) in self.claims.drain(..) {
            if open_claims.end_transaction(self.id) {
                client.0.reservations.release_claim(&claim);
            }
        }
    }

    /// Must return true before the commit is built, and after its last lock request.
    pub fn try_begin_commit(&self) -> bool {
        self.claims.iter().all(|(_, open_claims)| open_claims.begin_commit(self.id) != Phase::Installing)
    }

    pub async fn wait_to_begin_commit(&self, client: &Client) -> Result<()> {
        let wait = async {
            while !self.try_begin_commit() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let timeout = client.0.router.retry_timeout;
        let result = tokio::time::timeout(timeout, wait).await;
        result.map_err(|_| error!(Unavailable, "no page server locked the inserted keys within {timeout:?}"))
    }

    /// The log rejects the commit if any of its tables had files attached above a claim's position, although only the claim's
    /// own table matters. So this moves the positions past the other attachments.
    pub async fn advance_positions(&mut self, client: &Client) -> Result<()> {
        if self.claims.iter().any(|(claim, _)| claim.reservation_lsn < client.0.router.get_schema_lsn()) {
            let control = Box::pin(client.fetch_control_state()).await?;
            self.claims.iter_mut().for_each(|(claim, _)| claim.advance_position(&control));
        }
        Ok(())
    }

    /// Adds the reservations that the commit relies on.
    pub fn add_reservations(&self, validation_set: &mut ValidationSet) {
        for (claim, open_claims) in &self.claims {
            if open_claims.begin_commit(self.id) != Phase::Installed {
                validation_set.reservations.push(claim.holder);
            }
            let lsn = validation_set.reservation_lsn.get_or_insert(claim.reservation_lsn);
            *lsn = claim.reservation_lsn.min(*lsn);
        }
    }
}

impl OpenTransaction {
    /// Removes the checks of `request` that a claim can replace.
    pub(super) fn claim_statement_keys(&mut self, client: &Client, request: &mut LockRequest) -> Result<()> {
        let (id, request_number, check_count) = (self.id, request.request_number, request.checks.len());
        let mut epochs = ShardEpochs::new();
        request.checks.retain(|check| {
            let (target, claims) = (build_check_target(check.clone()), &mut self.held_claims.claims);
            let index = claims.iter().rposition(|(claim, _)| claim.covers_key(target.table, &target.key));
            let index = index.unwrap_or(claims.len());
            if index == claims.len() && index < MAX_CLAIM_COUNT {
                claims.extend(client.try_claim_key_until_commit(id.session, target.table, &target.key));
            }
            let Some((claim, open_claims)) = claims.get(index) else { return true };
            let row = HeldRow { table: target.table, key: target.key[..].into(), mode: target.mode, request_number };
            let targets = std::iter::once((claim.shard_epoch.0, &target));
            let registry = &client.0.session.lock_registry;
            let register_claim =
                || registry.record_rows(id, request_number, false, &smallvec![claim.shard_epoch], targets);
            let is_claimed = open_claims.try_add_claim(id, claim, row) && register_claim().is_ok();
            epochs.extend(is_claimed.then_some(claim.shard_epoch));
            !is_claimed
        });
        if request.checks.len() < check_count {
            FastPath::ReservedInsertStatement.count_use();
        }
        self.record_request(request_number, epochs.iter().map(|&(shard, _)| shard));
        self.record_granted_epochs(client, &epochs)
    }
}
