//! Whether a transaction may take, or has taken, the uncommitted row of a lock's previous holder.
//!
//! Only a speculation may, because its caller withholds all output and can run it again. After taking such a row it can
//! only write and commit, and the log commits it only if the previous holder committed. Anything else fails it.

use waterline_types::{Lsn, Result, RowVersion, TableId, error};

/// The number of lock requests on a table that decline a hand-over after one turned out not to be its transaction's
/// last request.
const BACKOFF_REQUEST_COUNT: u32 = 1024;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Disallowed,
    Allowed,
    Requested(TableId),
    HasUncommittedRow(TableId),
}

#[derive(Default)]
pub(super) struct HandOver {
    state: State,
    /// The remaining requests by table. They outlive the transaction.
    backoffs: foldhash::HashMap<TableId, u32>,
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
        match self.backoffs.get_mut(&table) {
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
            self.backoffs.insert(table, BACKOFF_REQUEST_COUNT);
            return Err(error!(SerializationFailure, "the speculation depends on a row that is not committed yet"));
        }
        Ok(())
    }

    pub fn end_speculation(&mut self) {
        self.state = State::Disallowed;
    }
}
