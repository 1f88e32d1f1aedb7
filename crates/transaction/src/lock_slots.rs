//! The states of provisional locks, in memory that a transaction shares with its gateway.
//!
//! A bulk statement locks rows before it reaches them. Each such lock has a slot, which the statement *claims* when it
//! reaches the row. If another transaction needs the row first, the gateway *revokes* the slot and has the lock released.
//!
//! **Invariant.** For one slot number, `try_claim` and `try_revoke` never both succeed, because each changes the slot with
//! one compare-and-swap in `try_set_state`. The slots form a ring, and an overwritten slot can no longer be revoked.
//! So the transaction has its unclaimed locks released before it reuses their slots.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use serde::{Deserialize, Serialize};
use waterline_types::Result;

use crate::shared_memory::SharedMemory;

/// Holds two batches of a DELETE from a table with three unique indexes besides its primary key.
pub const SLOT_COUNT: usize = 16 * 1024;
/// The number of the next slot.
const NEXT_NUMBER_INDEX: usize = SLOT_COUNT;
/// No overwritten slot with this number or a higher one was revoked.
const MIN_UNREVOKED_NUMBER_INDEX: usize = SLOT_COUNT + 1;
pub const LOCK_SLOT_WORDS: usize = SLOT_COUNT + 2;

/// Is never reused.
pub type SlotNumber = u64;

#[derive(Clone, Copy, PartialEq, Eq)]
enum SlotState {
    Provisional,
    Claimed,
    Revoked,
}

const STATE_BITS: u32 = 2;

fn encode_slot(number: SlotNumber, state: SlotState) -> u64 {
    number << STATE_BITS | state as u64
}

/// The last `LOCK_SLOT_WORDS` words of a mapping.
#[derive(Clone)]
pub struct LockSlots(pub Arc<SharedMemory>);

impl std::fmt::Debug for LockSlots {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("LockSlots").finish_non_exhaustive()
    }
}

/// The consecutive slots of a request's targets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlotRange {
    pub first_number: SlotNumber,
    /// The gateway sets it to its own mapping when it receives the request.
    #[serde(skip)]
    pub slots: Option<LockSlots>,
}

impl LockSlots {
    /// For a transaction in the process of its client.
    pub fn create_private() -> Result<Self> {
        let file = SharedMemory::create_file("waterline-lock-slots", LOCK_SLOT_WORDS)?;
        Ok(Self(Arc::new(SharedMemory::map_file(&file)?)))
    }

    fn get_words(&self) -> &[AtomicU64; LOCK_SLOT_WORDS] {
        self.0.get_words().last_chunk().expect("the mapping ends with the slots")
    }

    fn get_slot(&self, number: SlotNumber) -> &AtomicU64 {
        &self.get_words()[number as usize % SLOT_COUNT]
    }

    /// Only the transaction may call this.
    pub(crate) fn allocate_range(&self, slot_count: usize) -> SlotRange {
        let first_number = self.get_words()[NEXT_NUMBER_INDEX].fetch_add(slot_count as u64, SeqCst);
        for number in (first_number..).take(slot_count) {
            let previous = self.get_slot(number).swap(encode_slot(number, SlotState::Provisional), SeqCst);
            if previous == encode_slot(previous >> STATE_BITS, SlotState::Revoked) {
                self.get_words()[MIN_UNREVOKED_NUMBER_INDEX].store((previous >> STATE_BITS) + 1, SeqCst);
            }
        }
        SlotRange { first_number, slots: Some(self.clone()) }
    }

    /// Returns whether the slot has `state` afterwards.
    fn try_set_state(&self, number: SlotNumber, state: SlotState) -> bool {
        let (old_value, new_value) = (encode_slot(number, SlotState::Provisional), encode_slot(number, state));
        let result = self.get_slot(number).compare_exchange(old_value, new_value, SeqCst, SeqCst);
        result.is_ok() || result == Err(new_value)
    }

    /// Returns whether the lock is held until the transaction releases it. Only the transaction may call this.
    pub(crate) fn try_claim(&self, number: SlotNumber) -> bool {
        self.try_set_state(number, SlotState::Claimed) || !self.may_be_revoked(number)
    }

    /// Returns whether the transaction will never rely on the lock.
    pub fn try_revoke(&self, number: SlotNumber) -> bool {
        self.try_set_state(number, SlotState::Revoked)
    }

    /// Only the transaction may call this.
    pub(crate) fn may_be_revoked(&self, number: SlotNumber) -> bool {
        match self.get_slot(number).load(SeqCst) {
            value if value >> STATE_BITS == number => value == encode_slot(number, SlotState::Revoked),
            _ => number < self.get_words()[MIN_UNREVOKED_NUMBER_INDEX].load(SeqCst),
        }
    }

    /// Returns whether the slot is neither claimed, revoked nor overwritten.
    pub(crate) fn is_unclaimed(&self, number: SlotNumber) -> bool {
        self.get_slot(number).load(SeqCst) == encode_slot(number, SlotState::Provisional)
    }

    /// Returns whether `try_revoke` would succeed now.
    pub fn is_revocable(&self, number: SlotNumber) -> bool {
        let value = self.get_slot(number).load(SeqCst);
        value >> STATE_BITS == number && value != encode_slot(number, SlotState::Claimed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_slot_is_either_claimed_or_revoked() {
        let slots = LockSlots::create_private().unwrap();
        for _ in 0..20 {
            let numbers = (slots.allocate_range(SLOT_COUNT).first_number..).take(SLOT_COUNT);
            std::thread::scope(|scope| {
                let (gateway_numbers, slots) = (numbers.clone(), &slots);
                let gateway =
                    scope.spawn(move || Vec::from_iter(gateway_numbers.map(|number| !slots.try_revoke(number))));
                assert!(Vec::from_iter(numbers.map(|number| slots.try_claim(number))) == gateway.join().unwrap());
            });
        }
    }

    #[test]
    fn an_overwritten_slot_is_claimed_unless_it_was_revoked() {
        let slots = LockSlots::create_private().unwrap();
        let first_number = slots.allocate_range(2).first_number;
        assert!(slots.try_revoke(first_number));
        slots.allocate_range(SLOT_COUNT);
        assert!(!slots.try_claim(first_number));
        assert!(!slots.try_revoke(first_number + 1));
        assert!(slots.try_claim(first_number + 1));
    }
}
