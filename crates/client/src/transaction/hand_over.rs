//! Whether a transaction may take, or has taken, the uncommitted row of a lock's previous holder.
//!
//! Only a speculation may, because its caller withholds all output and can run it again. After taking such a row it can
//! only write and commit, and the log commits it only if the previous holder committed. Anything else fails it.

use waterline_types::{Lsn, Result, RowVersion, error};

/// The number of lock requests that decline a hand-over after one turned out not to be its transaction's last request.
const BACKOFF_REQUEST_COUNT: u32 = 256;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Disallowed,
    Allowed,
    HasUncommittedRow,
}

#[derive(Default)]
pub(super) struct HandOver {
    state: State,
    /// Outlives the transaction.
    remaining_backoff_count: u32,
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

    pub fn disallow(&mut self) -> Result<()> {
        self.check_no_uncommitted_row().map(|()| self.state = State::Disallowed)
    }

    pub fn should_accept(&mut self) -> bool {
        self.remaining_backoff_count = self.remaining_backoff_count.saturating_sub(1);
        self.state == State::Allowed && self.remaining_backoff_count == 0
    }

    pub fn record_grant(&mut self, versions: &[Option<RowVersion>]) {
        if matches!(versions, [Some(version)] if version.lsn == Lsn::MAX) {
            self.state = State::HasUncommittedRow;
        }
    }

    pub fn check_no_uncommitted_row(&mut self) -> Result<()> {
        if self.state == State::HasUncommittedRow {
            self.remaining_backoff_count = BACKOFF_REQUEST_COUNT;
            return Err(error!(SerializationFailure, "the speculation depends on a row that is not committed yet"));
        }
        Ok(())
    }

    pub fn end_transaction(&mut self) {
        self.state = State::Disallowed;
    }
}
