//! What the log keeps for each client process.

use serde::{Deserialize, Serialize};

use crate::{Lsn, Result};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredSession", into = "StoredSession")]
pub struct Session {
    pub client_name: String,
    /// The last catalog change or table lock in which the client took no part.
    pub missed_change_lsn: Lsn,
    /// The last decided transaction of each slot, by slot.
    pub(crate) outcomes: Vec<Option<SlotOutcome>>,
}

impl Session {
    pub(crate) fn get_outcome(&self, slot: u32) -> Option<&SlotOutcome> {
        self.outcomes.get(slot as usize)?.as_ref()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotOutcome {
    pub sequence: u64,
    /// The commit's LSN, or the reason for the abort.
    pub result: Result<Lsn>,
    /// Bit `i` is set if the transaction with the sequence `sequence - i` committed.
    pub commit_bits: u64,
}

#[derive(Serialize, Deserialize)]
struct StoredSession {
    client_name: String,
    items: Vec<StoredItem>,
}

/// Stored by variant index: append only. Slots are stored in order.
#[derive(Serialize, Deserialize)]
enum StoredItem {
    UnusedSlot,
    DecidedSlot(SlotOutcome),
    MissedChange(Lsn),
}

impl From<Session> for StoredSession {
    fn from(session: Session) -> Self {
        let slots =
            session.outcomes.into_iter().map(|slot| slot.map_or(StoredItem::UnusedSlot, StoredItem::DecidedSlot));
        let items = slots.chain([StoredItem::MissedChange(session.missed_change_lsn)]).collect();
        Self { client_name: session.client_name, items }
    }
}

impl From<StoredSession> for Session {
    fn from(stored: StoredSession) -> Self {
        let mut session = Self { client_name: stored.client_name, ..Self::default() };
        for item in stored.items {
            match item {
                StoredItem::UnusedSlot => session.outcomes.push(None),
                StoredItem::DecidedSlot(outcome) => session.outcomes.push(Some(outcome)),
                StoredItem::MissedChange(lsn) => session.missed_change_lsn = lsn,
            }
        }
        session
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn session_decodes_with_and_without_a_missed_change() {
        let outcomes = vec![None, Some(SlotOutcome { sequence: 7, result: Ok(Lsn(9)), commit_bits: 5 })];
        let mut expected = Session { client_name: "compute-0".into(), missed_change_lsn: Lsn::ZERO, outcomes };
        let bytes = postcard::to_stdvec(&(&expected.client_name, &expected.outcomes)).unwrap();
        assert_eq!(postcard::from_bytes::<Session>(&bytes).unwrap(), expected);
        expected.missed_change_lsn = Lsn(300);
        assert_eq!(postcard::from_bytes::<Session>(&postcard::to_stdvec(&expected).unwrap()).unwrap(), expected);
    }
}
