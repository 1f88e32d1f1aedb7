//! Generates the keys of rows in tables that have no primary key.
//!
//! **Invariant.** The keys of one transaction ascend, also across the backends of a detached block. `ctid` is ordered by them.

use std::cell::{Cell, RefCell};
use std::ops::Range;

use bytes::Bytes;
use waterline_ipc::block_on;
use waterline_types::record::SequenceDefinition;
use waterline_types::{KeyBuilder, Record, SequenceId, SortOrder, error};

use crate::pg::local::BackendLocal;
use crate::transaction;

const ROW_ID_SEQUENCE: SequenceId = SequenceId(1);
const DEFINITION: SequenceDefinition =
    SequenceDefinition { start: 1, increment: 1, min_value: 1, max_value: i64::MAX, is_cyclic: false };

/// A backend takes four times as many ids each time, so a bulk load rarely waits for the log.
const MIN_ALLOCATION: u32 = 256;
const MAX_ALLOCATION: u32 = 1 << 20;
/// How many ids a detached block takes along. Without any, it would wait for the log on each backend that has lower ones.
const BLOCK_ALLOCATION: i64 = 32;

static UNUSED_IDS: BackendLocal<RefCell<(Range<i64>, u32)>> = BackendLocal::new(RefCell::new((0..0, MIN_ALLOCATION)));
/// The start and the end of the ids that the current transaction uses first. The start is above each id that it has used.
static TRANSACTION_IDS: BackendLocal<Cell<Option<(i64, i64)>>> = BackendLocal::new(Cell::new(None));

fn allocate_ids(count: u32) -> Range<i64> {
    transaction::with(|transaction| {
        let record = Record::AllocateSequence { sequence: ROW_ID_SEQUENCE, definition: DEFINITION, count };
        let range = block_on(transaction.submit_record(record))?.sequence_range;
        let range = range.ok_or_else(|| error!(Internal, "the log allocated no row ids"))?;
        Ok(range.first..range.first + i64::from(range.count))
    })
}

/// Returns an id of this backend that is at least `min_id`.
fn take_backend_id(min_id: i64) -> i64 {
    let (ids, next_count) = &mut *UNUSED_IDS.borrow_mut();
    if ids.is_empty() {
        *ids = allocate_ids(*next_count);
        *next_count = (*next_count * 4).min(MAX_ALLOCATION);
    }
    if ids.start < min_id {
        *ids = allocate_ids(*next_count);
    }
    ids.next().expect("an allocation is not empty")
}

/// Rows keep their keys when the primary key is dropped. The null makes a generated key differ from all of those.
pub fn generate_key() -> Bytes {
    let (start, end) = TRANSACTION_IDS.get().unwrap_or_default();
    let id = if start < end { start } else { take_backend_id(start) };
    TRANSACTION_IDS.set(Some((id + 1, end)));
    KeyBuilder::new().push_int(id, SortOrder::ASCENDING).push_null(SortOrder::ASCENDING).to_bytes()
}

/// Returns the ids with which a block that detaches continues, or `None` if it has generated no key.
pub fn detach_row_ids() -> Option<(i64, i64)> {
    let (start, end) = TRANSACTION_IDS.take()?;
    let ids = &mut UNUSED_IDS.borrow_mut().0;
    if start < end || ids.start < start {
        return Some((start, end));
    }
    let first_id = ids.start;
    ids.start = ids.end.min(first_id + BLOCK_ALLOCATION);
    Some((first_id, ids.start))
}

/// `ids` is a result of `detach_row_ids`. `None` discards the ids of an earlier transaction.
pub fn attach_row_ids(ids: Option<(i64, i64)>) {
    TRANSACTION_IDS.set(ids);
}
