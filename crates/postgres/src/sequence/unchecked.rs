//! Keeps `currval` and `lastval` from showing a `nextval` that ran only because a duplicate key was found late.

use std::cell::RefCell;
use std::collections::VecDeque;

use waterline_client::gateway::dispatch::SessionSequences;

use crate::local::BackendLocal;
use crate::transaction;

/// More than the checks that can be pending or running in the background.
const MAX_ENTRY_COUNT: usize = 65_536;

/// The session's values before each `nextval` that followed a new unchecked insert, with the transaction's check count.
static OLD_VALUES: BackendLocal<RefCell<VecDeque<(u64, SessionSequences)>>> =
    BackendLocal::new(RefCell::new(VecDeque::new()));

pub fn clear_old_values() {
    OLD_VALUES.borrow_mut().clear();
}

/// Must run before `nextval` changes the session's values.
#[inline]
pub(super) fn save_values() {
    let mut entries = OLD_VALUES.borrow_mut();
    if let Some(check_count) = transaction::get_pending_check_count()
        && entries.back().is_none_or(|&(last_count, _)| last_count != check_count)
    {
        if entries.len() == MAX_ENTRY_COUNT {
            entries.pop_front();
        }
        entries.push_back((check_count, super::get_session_values()));
    }
}

/// Must run before the error of a deferred check is raised.
pub fn restore_values_before_duplicate() {
    let passed_count = transaction::with_active(|transaction| transaction.get_passed_check_count());
    let is_after_duplicate = |(count, _): &(u64, _)| passed_count.is_some_and(|passed_count| *count > passed_count);
    if let Some((_, values)) = OLD_VALUES.take().into_iter().find(is_after_duplicate) {
        super::set_session_values(values);
    }
}
