//! Locks the rows of a bulk UPDATE or DELETE in batches, instead of waiting for one request a row.
//!
//! The scan evaluates its own filter ahead of the executor, so it locks only rows that the statement would lock anyway.

use std::collections::VecDeque;

use pgrx::pg_sys::{self, ItemPointerData};
use waterline_client::LockMode;
use waterline_types::TableId;

use super::RowReader;
use super::batch_locks::{MAX_BATCH_BYTES, MAX_BATCH_ROWS, lock_target_rows};
use crate::codec::RowCodec;
use crate::{ffi, handle, slot};

pub struct Lookahead {
    node: *mut pg_sys::ScanState,
    mode: LockMode,
    identifiers: VecDeque<ItemPointerData>,
}

impl Lookahead {
    /// Returns `None` if the filter of `node` may give another answer when the executor evaluates it again.
    pub unsafe fn new(node: *mut pg_sys::ScanState, mode: LockMode) -> Option<Self> {
        let is_volatile = pg_sys::contain_volatile_functions((*(*node).ps.plan).qual.cast());
        (!is_volatile).then(|| Self { node, mode, identifiers: VecDeque::new() })
    }

    /// Returns the next row of `reader` that passes the filter. Overwrites the node's slot.
    pub unsafe fn next_row(
        &mut self,
        table: TableId,
        reader: &mut RowReader,
        codec: &RowCodec,
    ) -> Option<ItemPointerData> {
        if self.identifiers.is_empty() {
            let (slot, context) = ((*self.node).ss_ScanTupleSlot, (*self.node).ps.ps_ExprContext);
            let mut byte_count = 0;
            while self.identifiers.len() < MAX_BATCH_ROWS
                && byte_count < MAX_BATCH_BYTES
                && let Some((_, row)) = reader.next_row()
            {
                if !(*self.node).ps.qual.is_null() {
                    slot::store_row(slot, codec, row, handle::get_placeholder(0));
                    if !ffi::evaluate_filter((*self.node).ps.qual, context, slot) {
                        continue;
                    }
                }
                byte_count += row.row.len();
                self.identifiers.push_back(handle::create_handle(table, row));
            }
            lock_target_rows((*self.node).ss_currentRelation, self.identifiers.make_contiguous(), self.mode);
        }
        self.identifiers.pop_front()
    }
}
