//! Wait epochs: they order a transaction's snapshots against its waits, and map each snapshot to its log position.
//!
//! PostgreSQL has no snapshot hook, but copies each new snapshot from one of two static ones. Those carry the current epoch
//! in `speculativeToken`, a field that MVCC snapshots leave unused. So every copy has the epoch in which it was taken.
//!
//! An epoch ends when it gets a position, from a read or from a wait. It also ends at an insert whose check is deferred,
//! because that check's wait belongs at the insert.
//!
//! **Invariant.** A snapshot reads at the position of the first read or listed wait that follows it. A later epoch never
//! has an earlier position, and a position never moves once it has been read at, except by a speculation's validation.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;

use pgrx::pg_sys;
use waterline_transaction::MAX_PENDING_CHECK_COUNT;
use waterline_transaction::request::WaitPosition;
use waterline_types::Lsn;

use crate::pg::local::BackendLocal;

pub type Epoch = u32;

/// The epoch of a snapshot that was not copied from a stamped one.
const NO_EPOCH: Epoch = 0;
const FIRST_EPOCH: Epoch = 1;
/// Set in the tokens of `GetLatestSnapshot`, beside the epoch.
const LATEST_FLAG: u32 = 1 << 31;

/// The position of the epochs below `end_epoch` that no earlier entry covers.
#[derive(Clone, Copy)]
pub struct EpochPosition {
    end_epoch: Epoch,
    pub lsn: Lsn,
    /// False for the position of a wait, until a snapshot reads at it.
    pub is_used: bool,
}

struct Epochs {
    current: Epoch,
    positions: Vec<EpochPosition>,
    /// The number of each check that may be pending, with the epoch that its insert ended.
    checks: VecDeque<(u64, Epoch)>,
}

static EPOCHS: BackendLocal<RefCell<Epochs>> =
    BackendLocal::new(RefCell::new(Epochs { current: FIRST_EPOCH, positions: Vec::new(), checks: VecDeque::new() }));
/// The static results of `GetTransactionSnapshot` and `GetLatestSnapshot`, or null until they are located.
static CURRENT_SNAPSHOT: BackendLocal<Cell<pg_sys::Snapshot>> = BackendLocal::new(Cell::new(std::ptr::null_mut()));
static LATEST_SNAPSHOT: BackendLocal<Cell<pg_sys::Snapshot>> = BackendLocal::new(Cell::new(std::ptr::null_mut()));

/// Gives `epoch` to the snapshots that PostgreSQL takes until the current epoch ends, or `resume_current_epoch` runs.
#[inline]
pub fn stamp_new_snapshots(epoch: Epoch) {
    for (snapshot, token) in [(CURRENT_SNAPSHOT.get(), epoch), (LATEST_SNAPSHOT.get(), epoch | LATEST_FLAG)] {
        // SAFETY: the pointer is null or refers to a static variable of PostgreSQL.
        unsafe { snapshot.as_mut() }.into_iter().for_each(|snapshot| snapshot.speculativeToken = token);
    }
}

#[inline]
pub fn resume_current_epoch() {
    stamp_new_snapshots(EPOCHS.borrow().current);
}

impl Epochs {
    fn set_current(&mut self, epoch: Epoch) {
        assert!(epoch < LATEST_FLAG, "a transaction is limited to 2^31 snapshots and inserted keys");
        self.current = epoch;
        stamp_new_snapshots(epoch);
    }

    fn find_index(&self, epoch: Epoch) -> usize {
        self.positions.partition_point(|position| position.end_epoch <= epoch)
    }

    /// Gives `lsn` to the epochs through `last_epoch` that have no position.
    fn assign_position(&mut self, last_epoch: Epoch, lsn: Lsn, is_used: bool) {
        let (end_epoch, last) = (last_epoch + 1, self.positions.last());
        if last.is_some_and(|last| last.end_epoch >= end_epoch) {
            return;
        }
        let lsn = last.map_or(lsn, |last| lsn.max(last.lsn));
        self.positions.pop_if(|last| (last.lsn, last.is_used) == (lsn, is_used));
        self.positions.push(EpochPosition { end_epoch, lsn, is_used });
        self.set_current(self.current.max(end_epoch));
    }
}

/// Must run before each statement that has a snapshot.
#[inline]
pub unsafe fn locate_static_snapshots() {
    // Under a transaction's snapshot, `GetTransactionSnapshot` returns a copy.
    let lacks_current = CURRENT_SNAPSHOT.get().is_null() && pg_sys::XactIsoLevel < pg_sys::XACT_REPEATABLE_READ as i32;
    if (lacks_current || LATEST_SNAPSHOT.get().is_null()) && pg_sys::FirstSnapshotSet && !pg_sys::IsInParallelMode() {
        if lacks_current {
            CURRENT_SNAPSHOT.set(pg_sys::GetTransactionSnapshot());
            assert!(!(*CURRENT_SNAPSHOT.get()).copied, "GetTransactionSnapshot returned a copy in READ COMMITTED");
        }
        LATEST_SNAPSHOT.set(pg_sys::GetLatestSnapshot());
        resume_current_epoch();
    }
}

/// A `snapshot` from before `locate_static_snapshots` gets the current epoch.
#[inline]
pub unsafe fn get_epoch(snapshot: pg_sys::Snapshot) -> Epoch {
    let epoch = (*snapshot).speculativeToken & !LATEST_FLAG;
    if epoch != NO_EPOCH {
        return epoch;
    }
    let epoch = EPOCHS.borrow().current;
    if (*snapshot).copied {
        (*snapshot).speculativeToken = epoch;
    }
    epoch
}

/// Returns whether `snapshot` comes from `GetLatestSnapshot`.
pub unsafe fn is_latest(snapshot: pg_sys::Snapshot) -> bool {
    (*snapshot).speculativeToken & LATEST_FLAG != 0
}

#[inline]
pub fn find_position(epoch: Epoch) -> Option<EpochPosition> {
    let epochs = EPOCHS.borrow();
    epochs.positions.get(epochs.find_index(epoch)).copied()
}

/// Returns the lowest position of the transaction's snapshots.
pub fn find_first_lsn() -> Option<Lsn> {
    EPOCHS.borrow().positions.first().map(|position| position.lsn)
}

/// Returns whether a snapshot of a statement has read in this transaction.
pub fn has_used_position() -> bool {
    EPOCHS.borrow().positions.iter().any(|position| position.is_used)
}

/// Returns the position at which `epoch` reads from now on: that of its wait, or else `current_lsn`.
pub fn use_position(epoch: Epoch, current_lsn: Lsn) -> Lsn {
    let epochs = &mut *EPOCHS.borrow_mut();
    if epochs.find_index(epoch) == epochs.positions.len() {
        epochs.assign_position(epochs.current.max(epoch), current_lsn, true);
    }
    let index = epochs.find_index(epoch);
    epochs.positions[index].is_used = true;
    epochs.positions[index].lsn
}

/// Moves `epoch`, whose position must be unused, to the next position.
pub fn discard_unused_position(epoch: Epoch) {
    let epochs = &mut *EPOCHS.borrow_mut();
    let position = epochs.positions.remove(epochs.find_index(epoch));
    assert!(!position.is_used, "epoch {epoch} has already read at LSN {}", position.lsn);
}

/// Moves the snapshots of a speculation to the position at which it was validated.
pub fn raise_positions(validated_lsn: Lsn) {
    EPOCHS.borrow_mut().positions.iter_mut().for_each(|position| position.lsn = validated_lsn.max(position.lsn));
}

/// Ends the current epoch with a wait at `lsn`. No snapshot may have been taken since the wait.
pub fn record_wait(lsn: Lsn) {
    super::queue_waits::end_replay();
    assign_past_position(lsn);
}

/// Ends the current epoch, and gives `lsn` to the epochs that have no position.
pub fn assign_past_position(lsn: Lsn) {
    let epochs = &mut *EPOCHS.borrow_mut();
    epochs.assign_position(epochs.current, lsn, false);
}

/// Like `record_wait`, but the wait of an insert check applies to the epochs before its insert.
pub fn record_storage_wait(WaitPosition { check_number, lsn }: WaitPosition) {
    let Some(check_number) = check_number else { return record_wait(lsn) };
    let epochs = &mut *EPOCHS.borrow_mut();
    if let Ok(index) = epochs.checks.binary_search_by_key(&check_number, |&(number, _)| number) {
        epochs.assign_position(epochs.checks[index].1, lsn, false);
    }
}

/// Ends the current epoch with the insert whose check has `check_number`.
#[inline]
pub fn record_check(check_number: u64) {
    let epochs = &mut *EPOCHS.borrow_mut();
    if epochs.checks.len() == MAX_PENDING_CHECK_COUNT {
        epochs.checks.pop_front();
    }
    epochs.checks.push_back((check_number, epochs.current));
    epochs.set_current(epochs.current + 1);
}

/// Returns the epoch that has ended.
pub fn end_current_epoch() -> Epoch {
    let epochs = &mut *EPOCHS.borrow_mut();
    epochs.set_current(epochs.current + 1);
    epochs.current - 1
}

pub fn end_transaction() {
    let mut epochs = EPOCHS.borrow_mut();
    epochs.positions.clear();
    epochs.checks.clear();
    epochs.set_current(FIRST_EPOCH);
}
