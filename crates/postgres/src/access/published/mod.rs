//! Records the changes of published tables in the transaction's change list. See `waterline_types::change`.
//!
//! Invariant: a change is recorded if a publication includes its table and operation when it is made, with the description that
//! the table has then. Every writer passes through `get_published_table`, which first applies the node's catalog changes.

pub mod description;
mod membership;
pub mod truncation;

use std::cell::{Cell, RefCell};
use std::ffi::c_int;
use std::rc::Rc;
use std::sync::atomic::Ordering;

use pgrx::pg_sys::{self, Datum, Relation, SysCacheIdentifier};
use waterline_types::change::{Change, DescriptionId, RowOperation, RowSource};
use waterline_types::{RowReader, TableId, Value};

use self::description::Operations;
pub use self::membership::list_published_tables;
use crate::access::relation::TableLayout;
use crate::pg::error::OrRaise;
use crate::pg::ffi::with_temporary_context;
use crate::pg::local::BackendLocal;
use crate::transaction::{self, catalog::shared};

/// Counts the invalidations of the catalogs that a description depends on, other than those of its relation.
static INVALIDATION_COUNT: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(1));

pub struct PublishedTable {
    pub description: DescriptionId,
    /// Of all its publications.
    pub operations: Operations,
    /// `None` for REPLICA IDENTITY FULL.
    identity_positions: Option<Vec<u16>>,
}

#[derive(Default)]
pub struct PublicationCache {
    catalog_version: Cell<u64>,
    table: RefCell<Option<Rc<PublishedTable>>>,
}

pub unsafe fn install_hooks() {
    unsafe extern "C-unwind" fn count_invalidation(_argument: Datum, _cache: c_int, _hash: u32) {
        INVALIDATION_COUNT.set(INVALIDATION_COUNT.get() + 1);
    }
    use SysCacheIdentifier::{NAMESPACEOID, PUBLICATIONNAMESPACEMAP, PUBLICATIONOID, PUBLICATIONRELMAP};
    for cache in [NAMESPACEOID, PUBLICATIONNAMESPACEMAP, PUBLICATIONOID, PUBLICATIONRELMAP] {
        pg_sys::CacheRegisterSyscacheCallback(cache as c_int, Some(count_invalidation), Datum::null());
    }
    truncation::install_hooks();
}

/// Both terms only increase.
#[inline]
fn get_catalog_version() -> u64 {
    shared::get_state().schema_lsn.load(Ordering::Acquire) + INVALIDATION_COUNT.get()
}

/// Returns `None` if no publication includes `table`.
#[inline]
pub unsafe fn get_published_table(table: Relation, layout: &TableLayout) -> Option<Rc<PublishedTable>> {
    if layout.publications.catalog_version.get() != get_catalog_version() {
        refresh_cache(table, &layout.publications);
    }
    layout.publications.table.borrow().clone()
}

/// DDL of publications does not exclude writers, so a transaction that already holds its table lock must look for it.
#[cold]
unsafe fn refresh_cache(table: Relation, cache: &PublicationCache) {
    let catalog_version = get_catalog_version();
    cache.table.replace(describe_published_table(table).map(Rc::new));
    cache.catalog_version.set(catalog_version);
}

/// Like `get_published_table`, without a cache. `table` may be partitioned.
pub unsafe fn describe_published_table(table: Relation) -> Option<PublishedTable> {
    pg_sys::AcceptInvalidationMessages();
    with_temporary_context(|| {
        let description = membership::describe_table(table)?;
        let operations = description.publications.iter().map(|each| each.operations).reduce(Operations::merge)?;
        let identity_positions = membership::list_identity_positions(table);
        Some(PublishedTable { description: description.store_description(), operations, identity_positions })
    })
}

impl PublishedTable {
    /// An increment does not know the version that it replaces.
    pub fn needs_whole_old_row(&self) -> bool {
        self.identity_positions.is_none() && self.operations.has_update
    }

    fn extract_identity(&self, row: &[u8]) -> Vec<u8> {
        let Some(positions) = &self.identity_positions else { return row.to_vec() };
        let mut identity = Vec::with_capacity(32);
        for (position, value) in (0..).zip(RowReader::new(row)) {
            if positions.contains(&position) { value.or_raise() } else { Value::Null }.encode(&mut identity);
        }
        identity
    }

    fn record_row(&self, operation: RowOperation, old_row: Option<&[u8]>, new_row: Option<RowSource<'_>>) {
        if self.operations.contains(operation) {
            let change = Change::Row { description: self.description, operation, old_row, new_row };
            transaction::with(|transaction| transaction.record_change(&change));
        }
    }

    /// Must follow the write of `key`.
    pub fn record_insert(&self, table: TableId, key: &[u8]) {
        self.record_row(RowOperation::Insert, None, Some(RowSource::Write { table, key }));
    }

    /// Must follow the write of `new_row` under `key`.
    pub fn record_update(&self, table: TableId, key: &[u8], old_row: &[u8], new_row: &[u8]) {
        let identity = Some(self.extract_identity(old_row))
            .filter(|identity| self.identity_positions.is_none() || *identity != self.extract_identity(new_row));
        self.record_row(RowOperation::Update, identity.as_deref(), Some(RowSource::Write { table, key }));
    }

    pub fn record_delete(&self, old_row: &[u8]) {
        self.record_row(RowOperation::Delete, Some(&self.extract_identity(old_row)), None);
    }
}
