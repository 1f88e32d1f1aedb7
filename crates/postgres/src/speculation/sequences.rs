//! Gives a batch that runs again the sequence values of its earlier attempts, so that a retry leaves no gap.

use std::cell::RefCell;

use pgrx::pg_sys::Oid;
use waterline_client::gateway::dispatch::SequenceValueList;

use super::{Mode, get_mode};
use crate::local::BackendLocal;

/// A batch that takes more values than this is validated, so that it will not run again.
const MAX_RECORDED_VALUES: usize = 256;

struct RecordedValue {
    sequence: Oid,
    value: i64,
    is_used: bool,
}

static VALUES: BackendLocal<RefCell<Vec<RecordedValue>>> = BackendLocal::new(RefCell::new(Vec::new()));

/// Returns the next value that an earlier attempt took, or else a new one from `generate_value`. `sequence` is a
/// relfilenumber, which RESTART changes.
#[inline]
pub fn take_sequence_value(sequence: Oid, generate_value: impl FnOnce() -> i64) -> i64 {
    let mut values = VALUES.borrow_mut();
    if let Some(recorded) = values.iter_mut().find(|recorded| recorded.sequence == sequence && !recorded.is_used) {
        recorded.is_used = true;
        return recorded.value;
    }
    let is_full = values.len() >= MAX_RECORDED_VALUES;
    drop(values);
    if is_full {
        super::validate();
    }
    let value = generate_value();
    if get_mode() != Mode::Direct {
        VALUES.borrow_mut().push(RecordedValue { sequence, value, is_used: true });
    }
    value
}

pub fn discard_sequence_values() {
    VALUES.borrow_mut().clear();
}

pub fn discard_values_of_sequence(sequence: Oid) {
    VALUES.borrow_mut().retain(|recorded| recorded.sequence != sequence);
}

pub(super) fn set_unused_values(values: SequenceValueList) {
    let to_recorded =
        |(sequence, value): (u32, i64)| RecordedValue { sequence: sequence.into(), value, is_used: false };
    VALUES.borrow_mut().extend(values.into_iter().map(to_recorded));
}

pub(super) fn take_values() -> SequenceValueList {
    VALUES.borrow_mut().drain(..).map(|recorded| (recorded.sequence.into(), recorded.value)).collect()
}
