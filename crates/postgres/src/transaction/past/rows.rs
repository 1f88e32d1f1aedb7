//! The catalog rows of the current database at an earlier position.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use pgrx::pg_sys::{self, Oid};
use waterline_ipc::block_on;
use waterline_types::{KeyRange, Lsn};

use crate::pg::ffi::get_varlena_bytes;
use crate::pg::local::BackendLocal;
use crate::pg::settings;
use crate::transaction::catalog::store::{self, CATALOG_ROWS, StoredRow};
use crate::transaction::catalog::{Catalog, RowChange, get_form};

type RowsByPrefix = BTreeMap<Bytes, Rc<[RowChange]>>;

/// The rows that were read at the last position used.
static CACHE: BackendLocal<RefCell<(Lsn, RowsByPrefix)>> =
    BackendLocal::new(RefCell::new((Lsn::ZERO, BTreeMap::new())));

/// Its methods return copies in the current memory context.
#[derive(Clone, Copy)]
pub struct PastCatalog(pub Lsn);

impl PastCatalog {
    /// Returns the rows of `catalog` that describe `object`, or all of them. Built-in objects have none.
    pub unsafe fn list_rows(self, catalog: u32, object: Option<Oid>) -> Vec<pg_sys::HeapTuple> {
        let database = if pg_sys::IsSharedRelation(catalog.into()) { Oid::INVALID } else { pg_sys::MyDatabaseId };
        let oids = [database, catalog.into()].into_iter().chain(object);
        let prefix = store::encode_key(&oids.map(|oid| oid.to_u32().into()).collect::<Vec<_>>());
        if CACHE.borrow().0 != self.0 {
            CACHE.replace((self.0, BTreeMap::new()));
        }
        let cached_rows = CACHE.borrow().1.get(&prefix).cloned();
        let rows = cached_rows.unwrap_or_else(|| {
            let rows = store::run_separately(|storage| {
                if settings::get_read_lsn().is_some() {
                    block_on(storage.lease_history(self.0))?;
                }
                store::scan_values::<StoredRow>(storage, CATALOG_ROWS, KeyRange::for_prefix(&prefix), self.0, None)
            });
            CACHE.borrow_mut().1.entry(prefix).or_insert(rows.into_iter().map(|(_, row)| row.change).collect()).clone()
        });
        rows.iter().filter(|row| !row.is_deleted).map(|row| row.to_tuple()).collect()
    }

    pub unsafe fn list_forms<'a, T>(self, catalog: u32, object: Option<Oid>) -> Vec<&'a T> {
        self.list_rows(catalog, object).into_iter().map(|tuple| &*get_form(tuple)).collect()
    }

    pub unsafe fn find_form<'a, T>(self, catalog: u32, object: Oid) -> Option<&'a T> {
        self.list_forms(catalog, Some(object)).pop()
    }

    /// Returns whether `object` existed and had another value in the variable-length column `column_number`.
    pub unsafe fn has_other_value(self, catalog: u32, object: Oid, column_number: u32) -> bool {
        let Some(old_row) = self.list_rows(catalog, Some(object)).pop() else { return false };
        let catalog = Catalog::open(catalog, pg_sys::AccessShareLock);
        let get_bytes = |row| catalog.get_value(row, column_number as usize - 1).map(|value| get_varlena_bytes(value));
        catalog.find_rows(old_row).pop().is_none_or(|row| get_bytes(row) != get_bytes(old_row))
    }
}
