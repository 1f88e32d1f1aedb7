//! The versions that a batch of locks has found deleted by other transactions, until the executor reaches them.
//!
//! Their keys must stay unlocked, and need no further request.

use std::cell::RefCell;

use bytes::Bytes;
use foldhash::HashSet;
use waterline_transaction::{Origin, RowRef};
use waterline_types::TableId;

use crate::pg::local::BackendLocal;

type Version = (TableId, Origin, Bytes);

static VERSIONS: BackendLocal<RefCell<Option<HashSet<Version>>>> = BackendLocal::new(RefCell::new(None));

fn identify_version(table: TableId, row: RowRef<'_>) -> Version {
    (table, row.origin, Bytes::copy_from_slice(row.key))
}

pub fn add_version(table: TableId, row: RowRef<'_>) {
    VERSIONS.borrow_mut().get_or_insert_default().insert(identify_version(table, row));
}

#[inline]
pub fn contains_version(table: TableId, row: RowRef<'_>) -> bool {
    VERSIONS.borrow().as_ref().is_some_and(|versions| versions.contains(&identify_version(table, row)))
}

/// Returns whether the version was recorded.
#[inline]
pub fn remove_version(table: TableId, row: RowRef<'_>) -> bool {
    VERSIONS.borrow_mut().as_mut().is_some_and(|versions| versions.remove(&identify_version(table, row)))
}

pub fn count_versions() -> usize {
    VERSIONS.borrow().as_ref().map_or(0, HashSet::len)
}

pub fn clear_versions() {
    VERSIONS.take();
}
