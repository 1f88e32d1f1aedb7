//! Gives a statement that runs again the sequence values of its earlier attempt, so that a retry leaves no gap.

use std::cell::RefCell;

use pgrx::pg_sys::Oid;

use crate::local::BackendLocal;

/// A statement that takes more values than this is validated, so that it will not run again.
const MAX_RECORDED_VALUES: usize = 256;

struct RecordedValue {
    sequence: Oid,
    value: i64,
    is_used: bool,
}

static VALUES: BackendLocal<RefCell<Vec<RecordedValue>>> = BackendLocal::new(RefCell::new(Vec::new()));

/// Returns the next value of `sequence` that an earlier attempt took, or else a new one from `generate_value`.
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
    if super::is_speculating() {
        VALUES.borrow_mut().push(RecordedValue { sequence, value, is_used: true });
    }
    value
}

pub fn rewind_sequence_values() {
    VALUES.borrow_mut().iter_mut().for_each(|recorded| recorded.is_used = false);
}

pub fn forget_sequence_values() {
    VALUES.borrow_mut().clear();
}
