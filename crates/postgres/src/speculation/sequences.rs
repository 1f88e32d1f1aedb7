//! Gives a batch that runs again the sequence values of its earlier attempts, so that a retry leaves no gap.

use std::cell::RefCell;

use pgrx::pg_sys::Oid;
use waterline_client::gateway::dispatch::SequenceValueList;
use waterline_types::{Lsn, SequenceId};

use super::{Mode, get_mode};
use crate::ddl::shared::get_state;
use crate::local::BackendLocal;

/// A batch that takes more values than this is validated, so that it will not run again.
const MAX_RECORDED_VALUES: usize = 256;

struct RecordedValue {
    sequence: Oid,
    value: i64,
    generation: u64,
    /// `None` once this attempt has used the value. Until then, the position of the node's range before the attempt.
    grant_lsn: Option<Lsn>,
}

static VALUES: BackendLocal<RefCell<Vec<RecordedValue>>> = BackendLocal::new(RefCell::new(Vec::new()));

/// Returns the next value that an earlier attempt took, or else a new one from `generate_value`. `sequence` is a
/// relfilenumber, which RESTART changes.
#[inline]
pub fn take_sequence_value(sequence: Oid, generate_value: impl FnOnce() -> i64) -> i64 {
    let generation = get_state().sequence_ranges.get_generation();
    let mut values = VALUES.borrow_mut();
    values.retain(|recorded| recorded.generation == generation);
    if let Some(recorded) =
        values.iter_mut().find(|recorded| recorded.sequence == sequence && recorded.grant_lsn.is_some())
    {
        recorded.grant_lsn = None;
        return recorded.value;
    }
    let is_full = values.len() >= MAX_RECORDED_VALUES;
    drop(values);
    if is_full {
        super::validate();
    }
    let value = generate_value();
    if get_mode() != Mode::Direct {
        VALUES.borrow_mut().push(RecordedValue { sequence, value, generation, grant_lsn: None });
    }
    value
}

pub fn discard_sequence_values() {
    VALUES.borrow_mut().clear();
}

pub fn discard_values_of_sequence(sequence: Oid) {
    VALUES.borrow_mut().retain(|recorded| recorded.sequence != sequence);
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
    let to_recorded = |(sequence, value, generation): (u32, i64, u64)| RecordedValue {
        sequence: sequence.into(),
        value,
        generation,
        grant_lsn: Some(get_state().sequence_ranges.get_grant_lsn(SequenceId(sequence))),
    };
    VALUES.borrow_mut().extend(values.into_iter().map(to_recorded));
}

pub(super) fn take_values() -> SequenceValueList {
    VALUES
        .borrow_mut()
        .drain(..)
        .map(|recorded| (recorded.sequence.into(), recorded.value, recorded.generation))
        .collect()
}
