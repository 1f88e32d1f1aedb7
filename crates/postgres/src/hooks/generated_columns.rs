//! `waterline.supplied_generated_columns`: COPY and EXPLAIN ANALYZE store the given values of a table's generated columns.
//!
//! Invariant: while such a statement runs, and only then, this backend's descriptor of the table shows its stored generated
//! columns as ordinary ones without a default. A plain INSERT is rewritten before any hook runs, so it needs the EXPLAIN.
//! A COPY with a column list still computes the generated columns that it omits.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, CString};

use pgrx::pg_sys::{self, Datum, Oid};
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_guard};

use crate::pg::ffi::{get_attributes, iter_pointers};
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::OpenRelation;

/// An open table, and the indexes of its supplied generated columns.
type TableColumns = (pg_sys::Relation, Vec<usize>);

static TABLE_NAME: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(Some(c""));
static SUSPENDED_COLUMNS: BackendLocal<RefCell<Option<TableColumns>>> = BackendLocal::new(RefCell::new(None));
static IS_CALLBACK_REGISTERED: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

pub fn define_settings() {
    GucRegistry::define_string_guc(
        c"waterline.supplied_generated_columns",
        c"The table for whose stored generated columns `waterline migrate` supplies the values.",
        c"It applies to COPY and EXPLAIN under waterline.restricted_role. Empty means no table.",
        &TABLE_NAME,
        GucContext::Suset,
        GucFlags::NO_SHOW_ALL,
    );
}

fn is_stored_generated(attribute: &pg_sys::FormData_pg_attribute) -> bool {
    attribute.attgenerated as u8 == pg_sys::ATTRIBUTE_GENERATED_STORED
}

/// Whether `statement` has no column list of COPY, or has `attribute` in it.
unsafe fn can_supply_column(statement: *mut pg_sys::Node, attribute: &pg_sys::FormData_pg_attribute) -> bool {
    if (*statement).type_ != pg_sys::NodeTag::T_CopyStmt {
        return true;
    }
    let (names, name) =
        ((*statement.cast::<pg_sys::CopyStmt>()).attlist, CStr::from_ptr(attribute.attname.data.as_ptr()));
    names.is_null() || iter_pointers::<pg_sys::String>(names).any(|node| CStr::from_ptr((*node).sval) == name)
}

unsafe fn set_generation(is_enabled: bool) {
    let Some((table, column_indexes)) = &*SUSPENDED_COLUMNS.borrow() else { return };
    let descriptor = (**table).rd_att;
    for &index in column_indexes {
        let attribute = get_attributes(descriptor).as_ptr().add(index).cast_mut();
        (*attribute).attgenerated = if is_enabled { pg_sys::ATTRIBUTE_GENERATED_STORED as _ } else { 0 };
        (*attribute).atthasdef = is_enabled;
        pg_sys::populate_compact_attribute(descriptor, index as i32);
    }
    if let Some(constraints) = (*descriptor).constr.as_mut() {
        constraints.has_generated_stored = get_attributes(descriptor).iter().any(is_stored_generated);
    }
}

/// PostgreSQL calls this after it has rebuilt the descriptor of an open table from the catalog.
#[pg_guard]
unsafe extern "C-unwind" fn handle_invalidation(_argument: Datum, _relation: Oid) {
    set_generation(false);
}

/// Restores the descriptor, also after an error.
pub struct SuspendedGeneration {
    _table: OpenRelation,
}

impl SuspendedGeneration {
    /// Returns `None` if the setting is empty, and for a statement that a function of the table runs.
    pub unsafe fn suspend_generation(statement: *mut pg_sys::Node) -> Option<Self> {
        let name = TABLE_NAME.get().filter(|name| !name.is_empty() && !pg_sys::InSecurityRestrictedOperation())?;
        if SUSPENDED_COLUMNS.borrow().is_some() {
            return None;
        }
        if !IS_CALLBACK_REGISTERED.replace(true) {
            pg_sys::CacheRegisterRelcacheCallback(Some(handle_invalidation), Datum::null());
        }
        let oid = pgrx::direct_function_call::<Oid>(pg_sys::regclassin, &[Some(name.as_ptr().into())])?;
        let table = OpenRelation::open(oid, pg_sys::AccessShareLock);
        let attributes = get_attributes((*table.0).rd_att);
        let is_supplied = |&index: &usize| {
            is_stored_generated(&attributes[index]) && can_supply_column(statement, &attributes[index])
        };
        SUSPENDED_COLUMNS.replace(Some((table.0, (0..attributes.len()).filter(is_supplied).collect())));
        set_generation(false);
        Some(Self { _table: table })
    }
}

impl Drop for SuspendedGeneration {
    fn drop(&mut self) {
        // SAFETY: the table is still open, because an error releases it only after the stack has unwound.
        unsafe { set_generation(true) };
        SUSPENDED_COLUMNS.take();
    }
}
