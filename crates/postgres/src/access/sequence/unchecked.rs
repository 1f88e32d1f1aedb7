//! Undoes a `nextval` that ran only because a duplicate key was found late. The client has not seen its value.

use std::cell::RefCell;
use std::collections::VecDeque;

use waterline_ipc::dispatch::SessionSequences;
use waterline_transaction::MAX_PENDING_CHECK_COUNT;
use waterline_transaction::sequence::SequenceReturn;
use waterline_types::{Lsn, SequenceId};

use super::ordered;
use crate::pg::local::BackendLocal;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::catalog::shared::get_state;
use crate::transaction::{self, speculation};

/// The checks run when this many calls may have to be undone.
const MAX_ENTRY_COUNT: usize = 65_536;

/// A `nextval` that followed an unchecked insert.
struct UncheckedCall {
    check_count: u64,
    old_values: SessionSequences,
    source: ValueSource,
}

enum ValueSource {
    NodeRange {
        sequence: SequenceId,
        value: i64,
        grant_lsn: Lsn,
    },
    /// Each request to the leader runs the checks, so the later calls for the sequence have used the same grant.
    StatementRange(SequenceReturn),
}

static CALLS: BackendLocal<RefCell<VecDeque<UncheckedCall>>> = BackendLocal::new(RefCell::new(VecDeque::new()));

pub fn clear_old_values() {
    CALLS.take();
}

/// Must run before `nextval` changes the session's values.
#[inline]
pub(super) fn save_values(sequence: SequenceId, value: i64) {
    let Some(check_count) = transaction::get_pending_check_count() else { return };
    let source = match ordered::build_last_value_return(sequence) {
        Some(unused) => ValueSource::StatementRange(unused),
        None => {
            ValueSource::NodeRange { sequence, value, grant_lsn: get_state().sequence_ranges.get_grant_lsn(sequence) }
        }
    };
    let mut calls = CALLS.borrow_mut();
    while calls.pop_front_if(|call| call.check_count + MAX_PENDING_CHECK_COUNT as u64 <= check_count).is_some() {}
    calls.push_back(UncheckedCall { check_count, old_values: super::get_session_values(), source });
    let is_full = calls.len() >= MAX_ENTRY_COUNT;
    drop(calls);
    if is_full {
        prepare_side_effect(SideEffect::Ordered);
        clear_old_values();
    }
}

/// Must run before the error of a deferred check is raised.
pub fn restore_values_before_duplicate() {
    let passed_count = transaction::with_active(|transaction| transaction.get_passed_check_count());
    let is_after_duplicate = |call: &UncheckedCall| passed_count.is_some_and(|count| call.check_count > count);
    speculation::return_unused_values();
    ordered::end_ranges();
    for call in CALLS.take().into_iter().rev().take_while(is_after_duplicate) {
        match call.source {
            ValueSource::NodeRange { sequence, value, grant_lsn } => {
                speculation::return_sequence_value(sequence, value, grant_lsn)
            }
            ValueSource::StatementRange(unused) => speculation::queue_returns([unused]),
        }
        super::set_session_values(call.old_values);
    }
    ordered::return_unused_values();
}
