//! Locks the rows of a bulk UPDATE, DELETE or locking SELECT in batches, instead of waiting for one request a row.
//!
//! The scan evaluates its own filter ahead of the executor, so it locks only rows that the statement would lock anyway.
//! From its second batch on, a change locks each batch while the executor works on the one before.

use pgrx::pg_sys::{self, ItemPointerData};
use waterline_ipc::block_on;
use waterline_types::TableId;

use super::RowReader;
use super::batch_locks::{LockWindow, MAX_BATCH_BYTES, RowLocking, get_max_batch_rows, start_target_locks};
use super::early_errors::{PostponedError, needs_row_order, postpone_error};
use crate::access::slot;
use crate::pg::codec::RowCodec;
use crate::pg::ffi;
use crate::transaction::{self, handle};

pub struct Lookahead {
    node: *mut pg_sys::ScanState,
    locking: RowLocking,
    /// The rest of the batch that the executor is working on.
    batch: std::vec::IntoIter<ItemPointerData>,
    window: LockWindow,
    /// Unless it is empty, its locks were started in the background.
    next_batch: Vec<ItemPointerData>,
    /// That of the row after the batches.
    error: Option<PostponedError>,
}

impl Lookahead {
    /// Returns `None` if the filter of `node` may give another answer when the executor evaluates it again, or if the
    /// executor may stop early.
    pub unsafe fn new(node: *mut pg_sys::ScanState, locking: RowLocking) -> Option<Self> {
        let is_possible = locking.can_lock_ahead() && !needs_row_order((*(*node).ps.plan).qual.cast());
        is_possible.then(|| Self {
            node,
            locking,
            batch: Default::default(),
            window: LockWindow::default(),
            next_batch: Vec::new(),
            error: None,
        })
    }

    /// Returns the next row of `reader` that passes the filter. Overwrites the node's slot.
    pub unsafe fn next_row(
        &mut self,
        table: TableId,
        reader: &mut RowReader,
        codec: &RowCodec,
    ) -> Option<ItemPointerData> {
        let (relation, locking) = ((*self.node).ss_currentRelation, self.locking);
        let is_new_batch = self.batch.len() == 0;
        if is_new_batch {
            self.start_batch(|lookahead| lookahead.read_batch(table, reader, codec));
        }
        let identifiers = self.batch.as_slice();
        if identifiers.is_empty() {
            self.error?.raise_error();
        }
        self.window.advance(identifiers.len(), |row_count| locking.lock_rows(&[(relation, &identifiers[..row_count])]));
        if let RowLocking::Change(mode) = locking
            && is_new_batch
            && !self.next_batch.is_empty()
        {
            start_target_locks(relation, &self.next_batch, mode);
        }
        self.batch.next()
    }

    unsafe fn start_batch(&mut self, mut read_batch: impl FnMut(&mut Self) -> Vec<ItemPointerData>) {
        let is_started = !self.next_batch.is_empty();
        self.batch = if is_started { std::mem::take(&mut self.next_batch) } else { read_batch(self) }.into_iter();
        if let RowLocking::Change(_) = self.locking {
            self.next_batch = read_batch(self);
        }
        let is_locked = is_started && transaction::with(|transaction| block_on(transaction.finish_version_locks()));
        self.window = LockWindow::over_locked_rows(if is_locked { self.batch.len() } else { 0 });
    }

    unsafe fn read_batch(&mut self, table: TableId, reader: &mut RowReader, codec: &RowCodec) -> Vec<ItemPointerData> {
        let mut identifiers = Vec::new();
        if self.error.is_none() {
            let context = (*(*self.node).ps.state).es_query_cxt;
            self.error = postpone_error(context, || self.filter_rows(table, reader, codec, &mut identifiers));
        }
        identifiers
    }

    unsafe fn filter_rows(
        &self,
        table: TableId,
        reader: &mut RowReader,
        codec: &RowCodec,
        identifiers: &mut Vec<ItemPointerData>,
    ) {
        let (slot, context) = ((*self.node).ss_ScanTupleSlot, (*self.node).ps.ps_ExprContext);
        let (max_row_count, mut byte_count) = (get_max_batch_rows((*self.node).ss_currentRelation), 0);
        while identifiers.len() < max_row_count
            && byte_count < MAX_BATCH_BYTES
            && let Some((_, row)) = reader.next_row()
        {
            if !(*self.node).ps.qual.is_null() {
                // The filter may read the identifier, and an exposed one is created only once.
                let is_exposed = handle::are_identifiers_exposed();
                let identifier =
                    if is_exposed { handle::create_handle(table, row) } else { handle::get_placeholder(0) };
                slot::store_row(slot, codec, row, identifier);
                if !ffi::evaluate_filter((*self.node).ps.qual, context, slot) {
                    continue;
                }
            }
            byte_count += row.row.len();
            identifiers.push(handle::create_handle(table, row));
        }
    }
}
