//! The backend's state that lasts for one batch, and that which lasts for one of PostgreSQL's transactions.
//!
//! Each has one reset, which assigns every field its initial value. So a new mechanism adds its field here and nowhere else, unless
//! the end of its state must release something.

use std::cell::{Cell, RefCell};

use bytes::Bytes;
use waterline_ipc::dispatch::MessagePosition;
use waterline_ipc::read_plan::ReadPlan;
use waterline_types::Lsn;

use super::TOP_NESTING_LEVEL;
use super::first_statement::PositionState;
use super::savepoints::NamedSavepoint;
use super::speculation::AttemptState;
use super::waits::epochs::Epoch;
use super::waits::queue_waits::{Replay, ReplayPhase};
use crate::pg::local::BackendLocal;

/// Defines a struct of `Cell` and `RefCell` fields, its only instance, and its `reset`.
macro_rules! define_state {
    (
        $(#[$attribute:meta])*
        pub static $instance:ident: $name:ident {
            $($(#[$field_attribute:meta])* $visibility:vis $field:ident: $cell:ident<$value:ty> = $initial:expr,)*
        }
    ) => {
        $(#[$attribute])*
        pub struct $name {
            $($(#[$field_attribute])* $visibility $field: $cell<$value>,)*
        }

        pub static $instance: BackendLocal<$name> = BackendLocal::new($name { $($field: $cell::new($initial),)* });

        impl $name {
            pub fn reset(&self) {
                $(self.$field.replace($initial);)*
            }
        }
    };
}

define_state! {
    /// A pooled backend resets it before each dispatch. A dedicated backend has no batches, and never does.
    pub static BATCH: BatchState {
        /// By `get_monotonic_ns`.
        pub start_time_ns: Cell<u64> = 0,
        pub(super) attempt: RefCell<AttemptState> = AttemptState::FINAL,
        pub has_speculated: Cell<bool> = false,
        /// See `Dispatch::has_early_position`. Only set in a block.
        pub has_early_position: Cell<bool> = false,
        /// See `Dispatch::earlier_attempts_ms`. The first statement takes it.
        pub earlier_attempts_ms: Cell<u32> = 0,
        pub(super) replay_phase: Cell<ReplayPhase> = ReplayPhase::Ended,

        pub began_in_block: Cell<bool> = false,
        pub has_transaction_statement: Cell<bool> = false,
        /// The last transaction statement has AND CHAIN, which must begin no transaction if the commit fails.
        pub is_chained: Cell<bool> = false,
        /// The last transaction statement is a BEGIN without options.
        pub has_plain_begin: Cell<bool> = false,
        /// The request number with which a block was resumed, or 0. After `undo_statements`, the last one that the batch used.
        pub request_number: Cell<u32> = 0,
        /// The resumed block has table counts.
        pub has_resumed_counts: Cell<bool> = false,

        /// The last error was 40001.
        pub has_retryable_error: Cell<bool> = false,
        /// See `Completion::was_canceled_before_start`. A backend that reads its socket clears it after each ReadyForQuery.
        pub was_canceled_before_start: Cell<bool> = false,
        /// The cancel request is for a statement that PostgreSQL has yet to read.
        pub is_cancel_retained: Cell<bool> = false,

        /// The Parse message in the dispatch's prefix, and its statement's definition.
        pub restored_statement: RefCell<Option<(Bytes, Bytes)>> = None,
        /// Of the last Parse of the unnamed statement that succeeded.
        pub unnamed_definition: RefCell<Option<(MessagePosition, Bytes)>> = None,
        /// See `Dispatch::read_plan_text`.
        pub read_plan_text: RefCell<Option<Bytes>> = None,
        pub read_plan: RefCell<Option<Box<ReadPlan>>> = None,
    }
}

define_state! {
    /// Reset at each commit and abort, also at that of a block which detaches.
    pub static TRANSACTION: TransactionState {
        pub(super) nesting_level: Cell<i32> = TOP_NESTING_LEVEL,
        pub(super) named_savepoints: RefCell<Vec<NamedSavepoint>> = Vec::new(),
        pub(super) first_position: Cell<PositionState> = PositionState::Unrequested,
        /// Set if the attempt follows a wait in the gateway.
        pub(super) replay: Cell<Option<Replay>> = None,
        /// The last epoch of that attempt's statements that began in a speculation, with the position of the wait.
        pub(super) deferred_position: Cell<Option<(Epoch, Lsn)>> = None,
        /// The catalog position at which a resumed block began.
        pub resumed_catalog_lsn: Cell<Option<Lsn>> = None,
        /// The transaction then relies on the table locks of the exporter, which end when the node misses a change. It may never
        /// commit, as in a parallel pg_dump, so its statements fail from then on.
        pub(super) has_imported_snapshot: Cell<bool> = false,
        /// The block keeps its backend until it ends.
        pub(super) is_block_retained: Cell<bool> = false,
    }
}
