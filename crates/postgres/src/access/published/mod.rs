//! Records the changes of published tables in the transaction's change list. See `waterline_types::change`.
//!
//! Invariant: a change is recorded if a publication includes its table and operation when it is made, with the description that
//! the table has then. Every writer passes through `get_published_table`, which first applies the node's catalog changes.

pub mod description;
mod membership;
pub mod object_names;
pub mod truncation;
pub mod type_structure;

use std::cell::{Cell, RefCell};
use std::ffi::c_int;
use std::rc::Rc;
use std::sync::atomic::Ordering;

use pgrx::pg_sys::{self, Datum, Relation, SysCacheIdentifier};
use smallvec::SmallVec;
use waterline_types::change::{Change, DescriptionId, RowOperation, RowSource};
use waterline_types::{RowReader, TableId, Value};

use self::description::{Operations, TableDescription};
pub use self::membership::list_published_tables;
use self::object_names::NamingColumn;
use crate::access::executor;
use crate::access::relation::TableLayout;
use crate::pg::error::OrRaise;
use crate::pg::ffi::with_temporary_context;
use crate::pg::local::BackendLocal;
use crate::transaction::{self, catalog::shared};

/// Counts the invalidations of the catalogs of publications.
static INVALIDATION_COUNT: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(1));

pub struct PublishedTable {
    pub description: DescriptionId,
    stored_description: TableDescription,
    /// Of all its publications.
    pub operations: Operations,
    /// `None` for REPLICA IDENTITY FULL.
    identity_positions: Option<Vec<u16>>,
    naming_columns: Vec<NamingColumn>,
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
    use SysCacheIdentifier::{PUBLICATIONNAMESPACEMAP, PUBLICATIONOID, PUBLICATIONRELMAP};
    for cache in [PUBLICATIONNAMESPACEMAP, PUBLICATIONOID, PUBLICATIONRELMAP] {
        pg_sys::CacheRegisterSyscacheCallback(cache as c_int, Some(count_invalidation), Datum::null());
    }
    truncation::install_hooks();
}

/// A description also depends on ancestors, types and schemas, so any change of the catalog, or its rollback, outdates it.
/// All terms only increase.
#[inline]
fn get_catalog_version() -> u64 {
    shared::get_state().schema_lsn.load(Ordering::Acquire) + INVALIDATION_COUNT.get() + executor::get_catalog_version()
}

/// Must precede each write of a row. Returns `None` if no publication includes `table`.
#[inline]
pub unsafe fn get_published_table(table: Relation, layout: &TableLayout) -> Option<Rc<PublishedTable>> {
    transaction::write_marks::mark_own_transaction();
    if layout.publications.catalog_version.get() != get_catalog_version() {
        refresh_cache(table, &layout.publications);
    }
    layout.publications.table.borrow().clone()
}

/// DDL of publications does not exclude writers, so a transaction that already holds its table lock must look for it.
#[cold]
unsafe fn refresh_cache(table: Relation, cache: &PublicationCache) {
    let catalog_version = get_catalog_version();
    let previous = cache.table.borrow().clone();
    cache.table.replace(build_published_table(table, previous.as_deref()).map(Rc::new));
    cache.catalog_version.set(catalog_version);
}

/// Like `get_published_table`, without a cache. `table` may be partitioned.
pub unsafe fn describe_published_table(table: Relation) -> Option<PublishedTable> {
    build_published_table(table, None)
}

/// Makes no storage request if the description equals that of `previous`.
unsafe fn build_published_table(table: Relation, previous: Option<&PublishedTable>) -> Option<PublishedTable> {
    pg_sys::AcceptInvalidationMessages();
    with_temporary_context(|| {
        let description = membership::describe_table(table)?;
        let operations = description.publications.iter().map(|each| each.operations).reduce(Operations::merge)?;
        let identity_positions = membership::list_identity_positions(table);
        let id = match previous {
            Some(previous) if previous.stored_description == description => previous.description,
            _ => description.store_description(),
        };
        let naming_columns = object_names::list_naming_columns(table);
        Some(PublishedTable {
            description: id,
            stored_description: description,
            operations,
            identity_positions,
            naming_columns,
        })
    })
}

impl PublishedTable {
    /// An increment does not know the version that it replaces, nor therefore the one that it writes.
    pub fn needs_whole_old_row(&self) -> bool {
        (self.identity_positions.is_none() || !self.naming_columns.is_empty()) && self.operations.has_update
    }

    /// Returns a value for every column. `row` lacks those that were added after it was written.
    fn read_values<'a>(&'a self, row: &'a [u8]) -> SmallVec<[Value<'a>; 16]> {
        let mut values: SmallVec<_> = RowReader::new(row).map(OrRaise::or_raise).collect();
        for column in self.stored_description.columns.iter().skip(values.len()) {
            values.push(RowReader::new(&column.missing_value).next().map_or(Value::Null, OrRaise::or_raise));
        }
        values
    }

    fn extract_identity(&self, row: &[u8]) -> Vec<u8> {
        let Some(positions) = &self.identity_positions else { return row.to_vec() };
        let mut identity = Vec::with_capacity(32);
        for (position, value) in (0..).zip(self.read_values(row)) {
            if positions.contains(&position) { value } else { Value::Null }.encode(&mut identity);
        }
        identity
    }

    /// `write` has the table, the key and the row of the change's write.
    unsafe fn record_row(
        &self,
        operation: RowOperation,
        old_row: Option<&[u8]>,
        write: Option<(TableId, &[u8], &[u8])>,
    ) {
        if !self.operations.contains(operation) {
            return;
        }
        let record_change = |old_row: Option<&[u8]>, new_row: Option<RowSource<'_>>| {
            let change = Change::Row { description: self.description, operation, old_row, new_row };
            transaction::with(|transaction| transaction.record_change(&change));
        };
        if self.naming_columns.is_empty() {
            return record_change(old_row, write.map(|(table, key, _)| RowSource::Write { table, key }));
        }
        let add_names = |row| object_names::encode_row_with_names(&self.naming_columns, &self.read_values(row));
        let [old_row, new_row] = [old_row, write.map(|(_, _, row)| row)].map(|row| row.map(add_names));
        record_change(old_row.as_deref(), new_row.as_deref().map(RowSource::Inline));
    }

    /// Must follow the write of `row` under `key`.
    pub unsafe fn record_insert(&self, table: TableId, key: &[u8], row: &[u8]) {
        self.record_row(RowOperation::Insert, None, Some((table, key, row)));
    }

    /// Must follow the write of `new_row` under `key`.
    pub unsafe fn record_update(&self, table: TableId, key: &[u8], old_row: &[u8], new_row: &[u8]) {
        let identity = Some(self.extract_identity(old_row))
            .filter(|identity| self.identity_positions.is_none() || *identity != self.extract_identity(new_row));
        self.record_row(RowOperation::Update, identity.as_deref(), Some((table, key, new_row)));
    }

    pub unsafe fn record_delete(&self, old_row: &[u8]) {
        self.record_row(RowOperation::Delete, Some(&self.extract_identity(old_row)), None);
    }
}
