//! Records which row changes follow each other in PostgreSQL's queue of AFTER triggers, which is private.
//!
//! A *run* is a series of writes between which no other row of a table with triggers was changed: the inserts of one
//! command, or its updates that change no referenced key.

use std::cell::RefCell;
use std::ops::RangeInclusive;

use pgrx::pg_sys::Relation;
use serde::{Deserialize, Serialize};
use waterline_transaction::{CommandId, Origin};

use crate::pg::local::BackendLocal;
use crate::transaction;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum RowEvent {
    Insert(CommandId),
    /// With the result of `find_changed_references`.
    Update(CommandId, u64),
    /// A deletion, or an update of a column that a foreign key can refer to.
    KeyChange,
}

#[derive(Serialize, Deserialize)]
pub(super) struct EventRuns {
    last_event: RowEvent,
    /// Ascending ranges of write numbers. Only the last can have a single event.
    runs: Vec<RangeInclusive<u64>>,
    /// The changed references of the updates from each write number on.
    reference_changes: Vec<(u64, u64)>,
}

const NO_RUNS: EventRuns =
    EventRuns { last_event: RowEvent::KeyChange, runs: Vec::new(), reference_changes: Vec::new() };
static RUNS: BackendLocal<RefCell<EventRuns>> = BackendLocal::new(RefCell::new(NO_RUNS));

impl Default for EventRuns {
    fn default() -> Self {
        NO_RUNS
    }
}

pub(super) fn replace_runs(runs: EventRuns) -> EventRuns {
    RUNS.replace(runs)
}

pub(super) fn clear_runs() {
    RUNS.replace(NO_RUNS);
}

pub(super) fn get_write_number(write: Origin) -> Option<u64> {
    let Origin::Own { number, .. } = write else { return None };
    Some(number)
}

/// Must directly follow the write of a row of `table`.
#[inline]
pub unsafe fn record_event(table: Relation, event: RowEvent) {
    if (*table).trigdesc.is_null() {
        return;
    }
    let write = transaction::with(|transaction| Ok(transaction.get_last_origin(0)));
    let number = get_write_number(write).expect("the last write is an own one");
    let EventRuns { last_event, runs, reference_changes } = &mut *RUNS.borrow_mut();
    if let RowEvent::Update(_, references) = event
        && reference_changes.last().map_or(0, |last| last.1) != references
    {
        reference_changes.push((number, references));
    }
    let continues_run = match (std::mem::replace(last_event, event), event) {
        (RowEvent::Insert(last_command), RowEvent::Insert(command))
        | (RowEvent::Update(last_command, _), RowEvent::Update(command, _)) => last_command == command,
        _ => false,
    };
    let last_run = runs.pop_if(|run| continues_run || run.start() == run.end()).filter(|_| continues_run);
    runs.push(last_run.map_or(number, |run| *run.start())..=number);
}

/// `update` must be the write of a `RowEvent::Update`.
pub(super) fn get_changed_references(update: Origin) -> u64 {
    let changes = &RUNS.borrow().reference_changes;
    changes[..changes.partition_point(|change| Some(change.0) <= get_write_number(update))]
        .last()
        .map_or(0, |last| last.1)
}

/// Returns the numbers from that of `write` to the end of its run, unless it is the last.
pub(super) fn find_remaining_run(write: Origin) -> Option<RangeInclusive<u64>> {
    let (number, runs) = (get_write_number(write)?, &RUNS.borrow().runs);
    let run = runs.get(runs.partition_point(|run| *run.end() <= number))?;
    run.contains(&number).then(|| number..=*run.end())
}
