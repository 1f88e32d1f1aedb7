//! Whether a transaction may take, or has taken, the uncommitted row of a lock's previous holder.
//!
//! Only a speculation may, because its caller withholds all output and can run it again. After taking such a row it can
//! only write and commit, and the log commits it only if the previous holder committed. Anything else fails it.

use waterline_types::{Lsn, Result, RowVersion, TableId, error};

const MAX_BACKOFF_REQUEST_COUNT: u32 = 1024;

/// Lock requests on a table decline hand-overs after one turned out not to be its transaction's last request.
///
/// A waiter that declines stops the row's whole chain, so a rare statement must not cause a long backoff for the others.
#[derive(Default)]
struct Backoff {
    remaining_request_count: u32,
    /// Doubles with each hand-over that is wasted, and halves with each other one.
    next_request_count: u32,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Disallowed,
    Allowed,
    Requested(TableId),
    HasUncommittedRow(TableId),
    /// The transaction has an uncommitted row, and has tried to do more than write and commit.
    Wasted,
}

#[derive(Default)]
pub(super) struct HandOver {
    state: State,
    /// They outlive the transaction.
    backoffs: foldhash::HashMap<TableId, Backoff>,
}

impl HandOver {
    pub fn is_allowed(&self) -> bool {
        self.state != State::Disallowed
    }

    pub fn allow(&mut self) {
        if self.state == State::Disallowed {
            self.state = State::Allowed;
        }
    }

    /// Returns whether the next lock request, which is on `table`, accepts a hand-over.
    pub fn begin_request(&mut self, table: TableId) -> bool {
        if !matches!(self.state, State::Allowed | State::Requested(_)) {
            return false;
        }
        match self.backoffs.get_mut(&table).map(|backoff| &mut backoff.remaining_request_count) {
            Some(remaining_count @ 1..) => (*remaining_count, self.state) = (*remaining_count - 1, State::Allowed),
            _ => self.state = State::Requested(table),
        }
        self.state != State::Allowed
    }

    pub fn record_grant(&mut self, versions: &[Option<RowVersion>]) {
        if let (State::Requested(table), [Some(RowVersion { lsn: Lsn::MAX, .. })]) = (self.state, versions) {
            self.state = State::HasUncommittedRow(table);
        }
    }

    pub fn check_no_uncommitted_row(&mut self) -> Result<()> {
        if let State::HasUncommittedRow(table) = self.state {
            let backoff = self.backoffs.entry(table).or_default();
            backoff.remaining_request_count = backoff.next_request_count;
            backoff.next_request_count = (2 * backoff.next_request_count).clamp(1, MAX_BACKOFF_REQUEST_COUNT);
            self.state = State::Wasted;
        }
        if self.state == State::Wasted {
            return Err(error!(SerializationFailure, "the speculation depends on a row that is not committed yet"));
        }
        Ok(())
    }

    pub fn end_speculation(&mut self) {
        if let State::HasUncommittedRow(table) = self.state
            && let Some(backoff) = self.backoffs.get_mut(&table)
        {
            backoff.next_request_count /= 2;
        }
        self.state = State::Disallowed;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 10,000 contended requests accept a hand-over, if every `waste_interval`th would waste it.
    fn count_accepted_requests(waste_interval: u32) -> usize {
        let mut hand_over = HandOver::default();
        let run_transaction = |index: &u32| {
            hand_over.allow();
            let is_accepted = hand_over.begin_request(TableId(1));
            if is_accepted {
                hand_over.record_grant(&[Some(RowVersion { lsn: Lsn::MAX, row: bytes::Bytes::new() })]);
            }
            for _ in 0..2 * u32::from(index.is_multiple_of(waste_interval)) {
                assert_eq!(hand_over.check_no_uncommitted_row().is_err(), is_accepted);
            }
            hand_over.end_speculation();
            is_accepted
        };
        (0..10_000).filter(run_transaction).count()
    }

    #[test]
    fn backoff_is_long_only_if_most_hand_overs_are_wasted() {
        assert_eq!(count_accepted_requests(10), 10_000);
        assert!(count_accepted_requests(1) < 25);
    }
}
