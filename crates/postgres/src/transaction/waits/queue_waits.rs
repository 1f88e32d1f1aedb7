//! Gives the position of a batch's wait in the gateway's queue of a stalled row to the statements that precede that wait.
//!
//! The batch runs again after the wait. A speculation still locks or increments the row's newest version, which need not descend
//! from the one at that position. So it is discarded if it reads at such a snapshot, and the final attempt reads the row there too.
//!
//! **Invariant.** Only the snapshots from before the attempt's first lock, write, wait, unrepeatable effect, clock value or CACHE 1
//! value get the position. Later ones must include the commits that precede that event. `begin_statement` enforces this.

use waterline_ipc::get_monotonic_ns;
use waterline_types::Lsn;

use super::epochs::{self, Epoch};
use crate::transaction::state::{BATCH, TRANSACTION};
use crate::transaction::{self, speculation};

/// An attempt that takes another branch may poll for a commit before its first lock.
const MAX_REPLAY_NS: u64 = 10_000_000_000;

#[derive(Clone, Copy)]
pub struct Replay {
    lsn: Lsn,
    deadline_ns: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReplayPhase {
    /// The next snapshot may get the position of a wait.
    Replayable,
    Ended,
    /// A statement has begun that may not.
    LateSnapshot,
}

pub fn begin_batch(wait_lsn: Option<Lsn>) {
    BATCH.replay_phase.set(ReplayPhase::Replayable);
    TRANSACTION.replay.set(wait_lsn.map(|lsn| Replay { lsn, deadline_ns: get_monotonic_ns() + MAX_REPLAY_NS }));
    TRANSACTION.deferred_position.set(None);
}

/// Must run at each wait, each unrepeatable effect, and each read of a clock or of a sequence's state.
#[inline]
pub fn end_replay() {
    BATCH.replay_phase.set(BATCH.replay_phase.get().max(ReplayPhase::Ended));
}

/// See `Completion::has_late_snapshot`.
#[inline]
pub fn has_late_snapshot() -> bool {
    BATCH.replay_phase.get() == ReplayPhase::LateSnapshot
}

/// Must run before each statement that has a snapshot of its own.
#[inline]
pub fn begin_statement() {
    let has_locks = || {
        transaction::with_active(|transaction| {
            transaction.get_request_number() > 0 || transaction.has_data_changes() || transaction.has_deferred_locks()
        })
    };
    if BATCH.replay_phase.get() != ReplayPhase::Replayable || has_locks() == Some(true) {
        return BATCH.replay_phase.set(ReplayPhase::LateSnapshot);
    }
    let Some(Replay { lsn, deadline_ns }) = TRANSACTION.replay.get() else { return };
    if get_monotonic_ns() > deadline_ns {
        end_replay();
    } else if speculation::is_speculating() {
        TRANSACTION.deferred_position.set(Some((epochs::end_current_epoch(), lsn)));
    } else {
        epochs::assign_past_position(lsn);
    }
}

/// Returns the position of the wait if `epoch` has deferred it, unless the batch can still run again.
#[inline]
pub fn find_deferred_position(epoch: Epoch) -> Option<Lsn> {
    let (last_epoch, lsn) = TRANSACTION.deferred_position.get()?;
    (epoch <= last_epoch).then(|| {
        if speculation::is_speculating() {
            speculation::discard_attempt();
        }
        speculation::check_not_discarded();
        lsn
    })
}
