//! Gives a batch that runs again the sequence values of its earlier attempts, so that a retry leaves no gap.
//!
//! The values of a sequence with CACHE 1 go back to the log leader instead. It grants them again unless it has granted
//! later ones, which the new attempt may observe.

use std::cell::RefCell;

use pgrx::pg_sys::Oid;
use waterline_ipc::dispatch::{SequenceValueList, TakenSequenceValues};
use waterline_transaction::sequence::{SequenceGrant, SequenceReturn};
use waterline_types::{Lsn, SequenceId};

use super::is_final;
use crate::pg::local::BackendLocal;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::catalog::shared::get_state;

/// A batch that takes more values than this is validated, so that it will not run again.
const MAX_RECORDED_VALUES: usize = 256;

struct RecordedValue {
    sequence: Oid,
    value: i64,
    /// `None` once this attempt has used the value. Until then, the position of the node's range before the attempt.
    grant_lsn: Option<Lsn>,
}

static VALUES: BackendLocal<RefCell<Vec<RecordedValue>>> = BackendLocal::new(RefCell::new(Vec::new()));
/// For each sequence with CACHE 1, what undoes the last consecutive grants to this attempt.
static RETURNS: BackendLocal<RefCell<Vec<SequenceReturn>>> = BackendLocal::new(RefCell::new(Vec::new()));

/// Returns the next value that an earlier attempt took, or else a new one from `generate_value`. `sequence` is a
/// relfilenumber, which RESTART changes.
#[inline]
pub fn take_sequence_value(sequence: Oid, generate_value: impl FnOnce() -> i64) -> i64 {
    let mut values = VALUES.borrow_mut();
    if let Some(recorded) =
        values.iter_mut().find(|recorded| recorded.sequence == sequence && recorded.grant_lsn.is_some())
    {
        recorded.grant_lsn = None;
        return recorded.value;
    }
    let is_full = values.len() >= MAX_RECORDED_VALUES;
    drop(values);
    if is_full {
        prepare_side_effect(SideEffect::Unrepeatable);
    }
    let value = generate_value();
    if !is_final() {
        VALUES.borrow_mut().push(RecordedValue { sequence, value, grant_lsn: None });
    }
    value
}

pub fn discard_sequence_values() {
    VALUES.borrow_mut().clear();
}

pub fn record_sequence_grant(sequence: SequenceId, grant: &SequenceGrant) {
    if !is_final() {
        let mut returns = RETURNS.borrow_mut();
        let previous = returns.extract_if(.., |each| each.sequence == sequence).next();
        let previous = previous.filter(|previous| Some(previous.last_grant) == grant.previous_id);
        let state = previous.map_or(grant.initial_state, |previous| previous.state);
        returns.push(SequenceReturn { sequence, last_grant: grant.id, state });
    }
}

pub fn has_sequence_grant(sequence: SequenceId) -> bool {
    RETURNS.borrow().iter().any(|each| each.sequence == sequence)
}

/// Gives back to the node the values that an earlier attempt took, and that this one has not reached.
pub fn return_unused_values() {
    let unused: Vec<_> = VALUES.borrow_mut().extract_if(.., |recorded| recorded.grant_lsn.is_some()).collect();
    for RecordedValue { sequence, value, grant_lsn, .. } in unused.into_iter().rev() {
        grant_lsn.into_iter().for_each(|lsn| return_sequence_value(SequenceId(sequence.into()), value, lsn));
    }
}

/// Gives `value` back to the node, so that a later attempt must not use it.
pub fn return_sequence_value(sequence: SequenceId, value: i64, grant_lsn: Lsn) {
    VALUES.borrow_mut().retain(|recorded| (recorded.sequence, recorded.value) != (sequence.0.into(), value));
    get_state().sequence_ranges.return_value(sequence, value, grant_lsn);
}

pub(super) fn set_unused_values(values: SequenceValueList) {
    for taken in values {
        match taken {
            TakenSequenceValues::Cached { sequence, value } => {
                let grant_lsn = Some(get_state().sequence_ranges.get_grant_lsn(SequenceId(sequence)));
                VALUES.borrow_mut().push(RecordedValue { sequence: sequence.into(), value, grant_lsn });
            }
            TakenSequenceValues::Ordered(unused) => crate::access::sequence::queue_returns([unused]),
        }
    }
}

pub(super) fn take_values() -> SequenceValueList {
    let (mut values, mut returns) = (VALUES.borrow_mut(), RETURNS.borrow_mut());
    let cached_values = values
        .drain(..)
        .map(|recorded| TakenSequenceValues::Cached { sequence: recorded.sequence.into(), value: recorded.value });
    cached_values.chain(returns.drain(..).map(TakenSequenceValues::Ordered)).collect()
}
