//! Generates the keys of rows in tables that have no primary key.

use std::cell::RefCell;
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

static UNUSED_IDS: BackendLocal<RefCell<(Range<i64>, u32)>> = BackendLocal::new(RefCell::new((0..0, MIN_ALLOCATION)));

fn allocate_ids(count: u32) -> Range<i64> {
    transaction::with(|transaction| {
        let record = Record::AllocateSequence { sequence: ROW_ID_SEQUENCE, definition: DEFINITION, count };
        let range = block_on(transaction.submit_record(record))?.sequence_range;
        let range = range.ok_or_else(|| error!(Internal, "the log allocated no row ids"))?;
        Ok(range.first..range.first + i64::from(range.count))
    })
}

/// Rows keep their keys when the primary key is dropped. The null makes a generated key differ from all of those.
pub fn generate_key() -> Bytes {
    let (ids, next_count) = &mut *UNUSED_IDS.borrow_mut();
    if ids.is_empty() {
        *ids = allocate_ids(*next_count);
        *next_count = (*next_count * 4).min(MAX_ALLOCATION);
    }
    let id = ids.next().expect("an allocation is not empty");
    KeyBuilder::new().push_int(id, SortOrder::ASCENDING).push_null(SortOrder::ASCENDING).to_bytes()
}
