//! Locks rows before the caller reaches them. See [`crate::lock_slots`].
//!
//! **Invariant.** A provisional lock only fills a cache, and every use of a cached lock passes `check_slot`. If that finds
//! the slot revoked, the caller makes an ordinary request, as if the lock had never been taken.

use bytes::Bytes;
use waterline_protocol::page::{LockMode, LockTarget};
use waterline_types::{Result, RowVersion, TableId};

use super::Transaction;
use super::mode::Access;
use crate::lock_slots::{SLOT_COUNT, SlotNumber};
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

    /// Returns whether `release_unclaimed_locks` may have work to do.
    #[inline]
    pub fn may_have_unclaimed_locks(&self) -> bool {
        !self.provisional_slots.is_empty()
    }

    /// Releases the provisional locks that the caller has not claimed. Makes no request if there are none.
    pub async fn release_unclaimed_locks(&mut self) -> Result<()> {
        self.release_unclaimed_below(self.provisional_slots.end).await
    }

    async fn release_unclaimed_below(&mut self, end: SlotNumber) -> Result<()> {
        let numbers = self.provisional_slots.start..end.min(self.provisional_slots.end);
        self.provisional_slots.start = numbers.start.max(numbers.end);
        if self.storage.get_lock_slots().is_some_and(|slots| numbers.clone().any(|number| slots.is_unclaimed(number))) {
            self.execute_request(Access::Independent, |_| Request::ReleaseUnclaimed(numbers)).await?;
        }
        Ok(())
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
        let slot_count = targets.len() as u64;
        self.release_unclaimed_below((self.provisional_slots.end + slot_count).saturating_sub(SLOT_COUNT as u64))
            .await?;
        let slot_range = self.storage.get_lock_slots().map(|slots| slots.allocate_range(targets.len()));
        let first_slot = slot_range.as_ref().map(|range| range.first_number);
        if let Some(first_slot) = first_slot {
            let start = if self.provisional_slots.is_empty() { first_slot } else { self.provisional_slots.start };
            self.provisional_slots = start..first_slot + slot_count;
        }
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
