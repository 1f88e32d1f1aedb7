//! Logical replication slots: the positions of the change feed's consumers.
//!
//! Invariant: a slot's positions only advance, and only through its owner. A copy of a request can reach the leader long
//! after its original, so every other change is conditional on [`ReplicationSlots::version`].

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ControlState, Lsn, Result, SessionId, error};

/// Every manifest delta has a copy of each slot.
const MAX_SLOT_COUNT: usize = 128;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicationSlots {
    pub by_name: BTreeMap<String, ReplicationSlot>,
    /// Counts the changes other than [`SlotChange::Advance`].
    pub version: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicationSlot {
    pub database_oid: u32,
    pub position: SlotPosition,
    pub owner: Option<SlotOwner>,
    /// The slot is dropped when it loses its owner.
    pub is_temporary: bool,
    /// The log no longer has every record above `position.restart_lsn`.
    pub is_invalidated: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotPosition {
    /// The consumer has every commit at or below it.
    pub confirmed_lsn: Lsn,
    /// The intents of every later commit are above it.
    pub restart_lsn: Lsn,
}

/// A channel of a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotOwner {
    pub session: SessionId,
    pub channel_number: u64,
    /// For `pg_replication_slots.active_pid`.
    pub pid: i32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlotChange {
    /// Creates, replaces or drops a slot. Rejected with `SerializationFailure` unless `expected_version` is current.
    Put { name: String, slot: Option<ReplicationSlot>, expected_version: u64 },
    /// Rejected with `LogTruncated` if the slot is invalidated, and with `SessionFenced` if `owner` has lost it.
    Advance { name: String, owner: SlotOwner, position: SlotPosition },
    /// Releases every slot of the owner.
    Release(SlotOwner),
    /// Invalidates the slots that need a record at or below this position.
    InvalidateThrough(Lsn),
}

impl ReplicationSlots {
    /// Returns the position above which the valid slots need the log.
    pub fn get_min_restart_lsn(&self) -> Lsn {
        let valid_slots = self.by_name.values().filter(|slot| !slot.is_invalidated);
        valid_slots.map(|slot| slot.position.restart_lsn).min().unwrap_or(Lsn::MAX)
    }

    pub fn iter_invalidated_names(&self) -> impl Iterator<Item = &str> {
        self.by_name.iter().filter(|(_, slot)| slot.is_invalidated).map(|(name, _)| name.as_str())
    }

    pub(crate) fn apply_change(&mut self, change: &SlotChange) {
        match change {
            SlotChange::Put { name, slot: Some(slot), .. } => drop(self.by_name.insert(name.clone(), *slot)),
            SlotChange::Put { name, slot: None, .. } => drop(self.by_name.remove(name)),
            SlotChange::Advance { name, position, .. } => {
                let slot = self.by_name.get_mut(name);
                if let Some(slot) = slot.filter(|slot| slot.position.confirmed_lsn < position.confirmed_lsn) {
                    slot.position = *position;
                }
                return;
            }
            SlotChange::Release(released_owner) => self.release_slots(|owner| owner == released_owner),
            SlotChange::InvalidateThrough(lsn) => {
                self.by_name.values_mut().for_each(|slot| slot.is_invalidated |= slot.position.restart_lsn < *lsn);
            }
        }
        self.version += 1;
    }

    pub(crate) fn release_slots(&mut self, is_released: impl Fn(&SlotOwner) -> bool) {
        self.by_name.retain(|_, slot| {
            let has_lost_owner = slot.owner.take_if(|owner| is_released(owner)).is_some();
            self.version += u64::from(has_lost_owner);
            !(has_lost_owner && slot.is_temporary)
        });
    }
}

impl ControlState {
    pub(crate) fn check_slot_change(&self, change: &SlotChange) -> Result<()> {
        let ReplicationSlots { by_name, version } = &self.replication_slots;
        match change {
            SlotChange::Put { expected_version, .. } if expected_version != version => Err(error!(
                SerializationFailure,
                "the replication slots have version {version}; expected {expected_version}"
            )),
            SlotChange::Put { name, slot: Some(slot), .. } => {
                if let Some(owner) = slot.owner.filter(|owner| !self.sessions.contains_key(&owner.session)) {
                    return Err(error!(SessionFenced, "session {} is fenced", owner.session));
                }
                if by_name.len() >= MAX_SLOT_COUNT && !by_name.contains_key(name) {
                    return Err(error!(LimitExceeded, "all {MAX_SLOT_COUNT} replication slots are in use"));
                }
                self.check_unfenced()
            }
            SlotChange::Advance { name, owner, .. } => match by_name.get(name) {
                Some(slot) if slot.is_invalidated => Err(error!(LogTruncated, "slot \"{name}\" is invalidated")),
                Some(slot) if slot.owner == Some(*owner) => Ok(()),
                _ => Err(error!(SessionFenced, "session {} has lost replication slot \"{name}\"", owner.session)),
            },
            SlotChange::Put { .. } | SlotChange::Release(_) | SlotChange::InvalidateThrough(_) => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Record;
    use crate::control::ValidationOutcome;

    const OWNER: SlotOwner = SlotOwner { session: SessionId(1), channel_number: 1, pid: 7 };

    fn submit_record(state: &mut ControlState, record: &Record) -> bool {
        let is_accepted = state.validate(record) == ValidationOutcome::Append;
        if is_accepted {
            state.apply(state.lsn.next(), record);
        }
        is_accepted
    }

    fn build_put(name: &str, is_temporary: bool, expected_version: u64) -> Record {
        let slot = Some(ReplicationSlot { owner: Some(OWNER), is_temporary, ..ReplicationSlot::default() });
        Record::ChangeSlot(SlotChange::Put { name: name.into(), slot, expected_version })
    }

    fn build_advance(lsn: u64) -> Record {
        let position = SlotPosition { confirmed_lsn: Lsn(lsn), restart_lsn: Lsn(lsn) };
        Record::ChangeSlot(SlotChange::Advance { name: "kept".into(), owner: OWNER, position })
    }

    fn create_state() -> ControlState {
        let mut state = ControlState { version: crate::ClusterVersion(4), ..ControlState::default() };
        let open_session = Record::OpenSession { client_name: "compute-0".into() };
        for record in [open_session, build_put("kept", false, 0), build_put("temporary", true, 1), build_advance(3)] {
            assert!(submit_record(&mut state, &record));
        }
        state
    }

    #[test]
    fn late_copy_of_a_request_changes_no_slot() {
        for release in [Record::ChangeSlot(SlotChange::Release(OWNER)), Record::FenceSession(OWNER.session)] {
            let mut state = create_state();
            for record in [build_advance(2), release, build_advance(4), build_put("temporary", true, 2)] {
                submit_record(&mut state, &record);
            }
            let position = SlotPosition { confirmed_lsn: Lsn(3), restart_lsn: Lsn(3) };
            let expected_slot = ReplicationSlot { position, ..ReplicationSlot::default() };
            assert_eq!(state.replication_slots.by_name, [("kept".into(), expected_slot)].into());
        }
    }

    #[test]
    fn invalidated_slot_neither_advances_nor_retains_the_log() {
        let mut state = create_state();
        submit_record(&mut state, &Record::ChangeSlot(SlotChange::InvalidateThrough(Lsn(3))));
        assert_eq!(Vec::from_iter(state.replication_slots.iter_invalidated_names()), ["temporary"]);
        assert_eq!(state.replication_slots.get_min_restart_lsn(), Lsn(3));
        submit_record(&mut state, &Record::BeginTimeline(1));
        assert!(!submit_record(&mut state, &build_advance(4)));
        assert_eq!(state.replication_slots.get_min_restart_lsn(), Lsn::MAX);
    }
}
