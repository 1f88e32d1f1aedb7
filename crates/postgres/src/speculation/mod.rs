//! The barriers that end a speculation.
//!
//! Invariant: nothing happens that cannot be undone or repeated before the reads are validated. Whatever might break
//! that calls `validate` first, and the transaction then continues as an ordinary one.

mod side_effects;

use waterline_client::gateway::block_on;

pub use self::side_effects::{check_result_relations, install_hooks, is_stateless_function};
use crate::transaction;

#[inline]
pub fn is_speculating() -> bool {
    transaction::with_active(|transaction| transaction.is_speculating()) == Some(true)
}

#[inline]
pub fn is_reading_cache() -> bool {
    transaction::with_active(|transaction| transaction.is_reading_cache()) == Some(true)
}

/// Ends the speculation, if any, or raises the error that makes the transaction run again.
#[inline]
pub fn validate() {
    if is_speculating() {
        transaction::with(|transaction| block_on(transaction.validate_speculation()));
    }
}
