//! Locks the rows of a bulk UPDATE or DELETE in batches, instead of waiting for one request a row.
//!
//! The scan evaluates its own filter ahead of the executor, so it locks only rows that the statement would lock anyway.
//! A batch never waits: its keys are locked in no particular order, which could deadlock where scan order does not.

use std::collections::VecDeque;

use bytes::Bytes;
use pgrx::pg_sys::{self, ItemPointerData};
use waterline_client::gateway::block_on;
use waterline_client::{LockMode, WaitPolicy};
use waterline_types::{ErrorKind, TableId};

use super::RowReader;
use crate::codec::RowCodec;
use crate::{ffi, handle, slot, snapshot, transaction};

const MAX_BATCH_ROWS: usize = 1024;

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
            let mut keys = Vec::new();
            while keys.len() < MAX_BATCH_ROWS
                && let Some((_, row)) = reader.next_row()
            {
                if !(*self.node).ps.qual.is_null() {
                    slot::store_row(slot, codec, row, handle::get_placeholder(0));
                    if !ffi::evaluate_filter((*self.node).ps.qual, context, slot) {
                        continue;
                    }
                }
                keys.push(Bytes::copy_from_slice(row.key));
                self.identifiers.push_back(handle::create_handle(table, row));
            }
            if keys.len() > 1 {
                lock_if_free(table, &keys, self.mode);
            }
        }
        self.identifiers.pop_front()
    }
}

fn lock_if_free(table: TableId, keys: &[Bytes], mode: LockMode) {
    snapshot::check_writable();
    // The request must carry no insert checks, because all its locks may be released again.
    transaction::check_inserts();
    transaction::with(|transaction| {
        let first_request_number = transaction.get_request_number() + 1;
        match block_on(transaction.lock_many(table, keys, mode, WaitPolicy::NoWait, false)) {
            Err(error) if error.kind == ErrorKind::LockNotAvailable => {
                block_on(transaction.release_locks(first_request_number..=transaction.get_request_number()))
            }
            result => result.map(drop),
        }
    });
}
