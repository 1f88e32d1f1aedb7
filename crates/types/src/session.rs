//! What the log keeps for each client process.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::{Lsn, Result, SessionId, TransactionId, error};

const MAX_FENCED_SESSION_COUNT: usize = 64;
/// Every manifest stores these slots. The newest fenced session is kept even if it has more.
const MAX_FENCED_SLOT_COUNT: usize = 16 * 1024;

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

/// The outcomes of the last fenced sessions, oldest first, for clients that have not received a commit's reply.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FencedSessions(VecDeque<FencedSession>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct FencedSession {
    id: SessionId,
    /// By slot, the sequence of the last decided transaction or 0, and its LSN if it committed.
    outcomes: Vec<(u64, Option<Lsn>)>,
}

impl FencedSessions {
    pub(crate) fn insert_session(&mut self, id: SessionId, session: &Session) {
        let summarize = |outcome: &SlotOutcome| (outcome.sequence, outcome.result.as_ref().ok().copied());
        let outcomes = session.outcomes.iter().map(|slot| slot.as_ref().map_or((0, None), summarize)).collect();
        self.0.push_back(FencedSession { id, outcomes });
        while self.0.len() > MAX_FENCED_SESSION_COUNT
            || self.0.len() > 1 && self.0.iter().map(|each| each.outcomes.len()).sum::<usize>() > MAX_FENCED_SLOT_COUNT
        {
            self.0.pop_front();
        }
    }

    /// Returns the commit's LSN. Fails with `SessionFenced` only if `transaction` is known not to have committed.
    pub(crate) fn get_outcome(&self, transaction: TransactionId) -> Result<Lsn> {
        let TransactionId { session, slot, sequence } = transaction;
        let fenced_session = self.0.iter().find(|each| each.id == session);
        match fenced_session.map(|each| each.outcomes.get(slot as usize).copied().unwrap_or_default()) {
            Some((last_sequence, Some(lsn))) if last_sequence == sequence => Ok(lsn),
            Some((last_sequence, _)) if last_sequence <= sequence => {
                Err(error!(SessionFenced, "session {session} was fenced before the commit"))
            }
            _ => {
                Err(error!(OutcomeUnknown, "session {session} is fenced, and the outcome of {transaction} has expired"))
            }
        }
    }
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
    fn a_fenced_session_keeps_its_outcomes_until_it_is_evicted() {
        use crate::ErrorKind::{OutcomeUnknown, SessionFenced};
        let build_outcome = |result| Some(SlotOutcome { sequence: 7, result, commit_bits: 0 });
        let outcomes = vec![build_outcome(Ok(Lsn(9))), build_outcome(Err(error!(Canceled, "rolled back"))), None];
        let mut sessions = FencedSessions::default();
        sessions.insert_session(SessionId(1), &Session { outcomes, ..Session::default() });
        let get_outcome = |sessions: &FencedSessions, slot, sequence| {
            sessions.get_outcome(TransactionId { session: SessionId(1), slot, sequence }).map_err(|error| error.kind)
        };
        assert_eq!(get_outcome(&sessions, 0, 7), Ok(Lsn(9)));
        assert_eq!(get_outcome(&sessions, 0, 6), Err(OutcomeUnknown));
        for (slot, sequence) in [(0, 8), (1, 7), (2, 1), (3, 1)] {
            assert_eq!(get_outcome(&sessions, slot, sequence), Err(SessionFenced));
        }
        (2..).take(MAX_FENCED_SESSION_COUNT).for_each(|id| sessions.insert_session(SessionId(id), &Session::default()));
        assert_eq!(get_outcome(&sessions, 0, 8), Err(OutcomeUnknown));
    }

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
