//! The relation cache invalidations that a library sends without a change of the catalog, to make all backends read its table again.
//!
//! A history entry carries the invalidations of its transaction, so such a transaction publishes one that may have no rows.

use std::cell::Cell;

use crate::pg::local::BackendLocal;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::block_locks;

static IS_REQUESTED: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

pub fn request_publication() {
    prepare_side_effect(SideEffect::Permanent);
    block_locks::retain_block();
    IS_REQUESTED.set(true);
}

#[inline]
pub fn is_publication_requested() -> bool {
    IS_REQUESTED.get()
}

pub fn end_transaction() {
    IS_REQUESTED.set(false);
}
