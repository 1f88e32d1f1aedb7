//! Locks rows before the caller reaches them. See [`crate::lock_slots`].
//!
//! **Invariant.** A provisional lock only fills a cache, and every use of a cached lock passes `check_slot`. If that finds
//! the slot revoked, the caller makes an ordinary request, as if the lock had never been taken.

use bytes::Bytes;
use waterline_protocol::page::{LockMode, LockTarget};
use waterline_types::{Result, RowVersion, TableId};

use super::Transaction;
use super::mode::Access;
use crate::lock_slots::SlotNumber;
use crate::request::{LockRequest, Request};
use crate::{Row, Storage, WaitPolicy};

/// What the caller needs from a cached lock.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LockUse {
    /// The lock must be held from now on.
    Claim,
    /// The cached version must still be the newest.
    Peek,
}

impl<S: Storage> Transaction<S> {
    /// Like `lock_many` with `NoWait`, but other transactions can take each key until the caller locks it again. That
    /// needs no request unless one has.
    pub async fn lock_provisionally(
        &mut self,
        table: TableId,
        keys: &[Bytes],
        mode: LockMode,
    ) -> Result<Vec<Option<Row>>> {
        let (plan, targets) = self.plan_locks(table, keys, mode, LockUse::Peek)?;
        let (versions, first_slot) = self.request_provisional_locks(targets).await?;
        Ok(self.complete_locks(plan, versions, first_slot, false))
    }

    /// Returns whether a cached lock is valid for `lock_use`. It has a `slot` if it was provisional.
    #[inline]
    pub(super) fn check_slot(&self, slot: Option<SlotNumber>, lock_use: LockUse) -> bool {
        let Some(number) = slot else { return true };
        self.storage.get_lock_slots().is_some_and(|slots| match lock_use {
            LockUse::Claim => slots.try_claim(number),
            LockUse::Peek => !slots.may_be_revoked(number),
        })
    }

    /// Also returns the slot of the first target.
    pub(super) async fn prepare_provisional_request(
        &mut self,
        targets: Vec<LockTarget>,
    ) -> Result<(LockRequest, Option<SlotNumber>)> {
        self.validate_speculation().await?;
        self.check_inserts().await?;
        self.end_attempt().await?;
        self.has_provisional_locks = true;
        let slot_range = self.storage.get_lock_slots().map(|slots| slots.allocate_range(targets.len()));
        let first_slot = slot_range.as_ref().map(|range| range.first_number);
        Ok((LockRequest { slot_range, ..self.build_lock_request(targets, WaitPolicy::NoWait) }, first_slot))
    }

    /// Returns the versions of `targets`, and the slot of the first.
    pub(super) async fn request_provisional_locks(
        &mut self,
        targets: Vec<LockTarget>,
    ) -> Result<(Vec<Option<RowVersion>>, Option<SlotNumber>)> {
        if targets.is_empty() {
            return Ok((Vec::new(), None));
        }
        let (request, first_slot) = self.prepare_provisional_request(targets).await?;
        let reply = self.execute_request(Access::Pessimistic, |_| Request::Lock(request)).await?;
        Ok((self.accept_lock_reply(reply, None).await?, first_slot))
    }
}
