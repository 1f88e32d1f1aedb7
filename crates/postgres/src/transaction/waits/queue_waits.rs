//! Gives the first statement of a batch the position of its wait in the gateway's queue of a stalled row.
//!
//! The batch runs again after that wait. A speculation still locks or increments the row's newest version, which need not descend
//! from the one at that position. So it is discarded if the statement reads at its snapshot, and the final attempt reads the row there too.

use std::cell::Cell;

use waterline_types::Lsn;

use super::epochs::{self, Epoch};
use crate::pg::local::BackendLocal;
use crate::transaction::speculation;

#[derive(Clone, Copy)]
enum State {
    None,
    /// The batch's first statement has not begun.
    Unassigned(Lsn),
    /// That statement has begun in a speculation.
    Deferred(Epoch, Lsn),
}

static STATE: BackendLocal<Cell<State>> = BackendLocal::new(Cell::new(State::None));

/// Must run before each batch, and with `None` after each transaction.
pub fn set_position(lsn: Option<Lsn>) {
    STATE.set(lsn.map_or(State::None, State::Unassigned));
}

/// Must run before each statement, whose snapshot has `epoch`.
#[inline]
pub fn begin_statement(epoch: Epoch) {
    let State::Unassigned(lsn) = STATE.get() else { return };
    if speculation::is_speculating() {
        STATE.set(State::Deferred(epoch, lsn));
        epochs::begin_next_epoch();
    } else {
        STATE.set(State::None);
        epochs::record_wait(lsn);
    }
}

/// Returns the position of the wait if `epoch` has deferred it, unless the batch can still run again.
#[inline]
pub fn find_deferred_position(epoch: Epoch) -> Option<Lsn> {
    let State::Deferred(first_epoch, lsn) = STATE.get() else { return None };
    (epoch == first_epoch).then(|| {
        if speculation::is_speculating() {
            speculation::discard_attempt();
        }
        speculation::check_not_discarded();
        lsn
    })
}
