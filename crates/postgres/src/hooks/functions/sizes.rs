//! Adds the column files to PostgreSQL's size functions, which see only the empty local files.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::CStr;
use std::rc::Rc;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, Oid};
use waterline_ipc::block_on;
use waterline_transaction::request::TableSizes;

use crate::access::relation::{get_storage_id, is_stored};
use crate::pg::builtin::{BuiltinFunction, get_builtin_oid, replace_function};
use crate::pg::error::OrRaise;
use crate::pg::ffi::{call_guarded, get_varlena_bytes, iter_oids};
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::{OpenRelation, store, to_string};

const DATABASE_SIZE_BY_OID: u32 = pg_sys::F_PG_DATABASE_SIZE_OID.to_u32();
const FUNCTIONS: [(u32, &CStr); 6] = [
    (pg_sys::F_PG_RELATION_SIZE_REGCLASS_TEXT, c"pg_relation_size"),
    (pg_sys::F_PG_TABLE_SIZE, c"pg_table_size"),
    (pg_sys::F_PG_INDEXES_SIZE, c"pg_indexes_size"),
    (pg_sys::F_PG_TOTAL_RELATION_SIZE, c"pg_total_relation_size"),
    (pg_sys::F_PG_DATABASE_SIZE_NAME, c"pg_database_size_name"),
    (DATABASE_SIZE_BY_OID, c"pg_database_size_oid"),
];

type StatementSizes = (pg_sys::TimestampTz, Rc<TableSizes>);

static ORIGINALS: BackendLocal<RefCell<BTreeMap<u32, BuiltinFunction>>> =
    BackendLocal::new(RefCell::new(BTreeMap::new()));
/// Lets a statement read all sizes with one request.
static CACHE: BackendLocal<RefCell<Option<StatementSizes>>> = BackendLocal::new(RefCell::new(None));

pub fn install_hooks() {
    ORIGINALS.replace(FUNCTIONS.map(|(oid, name)| (oid, replace_function(oid, name, get_size).or_raise())).into());
}

unsafe fn fetch_sizes() -> Rc<TableSizes> {
    let statement_start = pg_sys::GetCurrentStatementStartTimestamp();
    let sizes = match CACHE.take() {
        Some((start, sizes)) if start == statement_start => sizes,
        _ => Rc::new(store::run_separately(|storage| block_on(storage.fetch_table_sizes()))),
    };
    CACHE.replace(Some((statement_start, sizes.clone())));
    sizes
}

/// Like PostgreSQL's functions, keeps no lock, so that one query can list any number of relations.
unsafe fn measure_relation(oid: Oid, measure: impl FnOnce(pg_sys::Relation) -> u64) -> u64 {
    let Some(relation) = OpenRelation::try_open(oid, pg_sys::AccessShareLock) else { return 0 };
    let byte_count = measure(relation.0);
    drop(relation);
    pg_sys::UnlockRelationOid(oid, pg_sys::AccessShareLock as i32);
    byte_count
}

unsafe fn get_relation_bytes(oid: Oid) -> u64 {
    if oid.to_u32() < pg_sys::FirstNormalObjectId {
        return 0;
    }
    measure_relation(oid, |relation| fetch_sizes().by_table.get(&get_storage_id(relation)).copied().unwrap_or(0))
}

unsafe fn get_index_bytes(table_oid: Oid) -> u64 {
    measure_relation(table_oid, |table| match (*table).rd_index.is_null() && is_stored(table) {
        true => iter_oids(pg_sys::RelationGetIndexList(table)).map(|index| get_relation_bytes(index)).sum(),
        false => 0,
    })
}

unsafe fn get_database_bytes(name: *const std::ffi::c_char) -> u64 {
    if name.is_null() { 0 } else { fetch_sizes().by_database.get(&to_string(name)).copied().unwrap_or(0) }
}

#[pg_guard]
unsafe extern "C-unwind" fn get_size(call: FunctionCallInfo) -> Datum {
    let function = get_builtin_oid((*(*call).flinfo).fn_oid);
    let original = ORIGINALS.borrow()[&function];
    let local_bytes = call_guarded!(original(call));
    let get_argument = |index: usize| (*call).args.as_slice((*call).nargs as usize)[index].value;
    let oid = Oid::from(get_argument(0).value() as u32);
    let stored_bytes = match function {
        _ if (*call).isnull => 0,
        pg_sys::F_PG_RELATION_SIZE_REGCLASS_TEXT if get_varlena_bytes(get_argument(1)) != b"main" => 0,
        pg_sys::F_PG_INDEXES_SIZE => get_index_bytes(oid),
        pg_sys::F_PG_TOTAL_RELATION_SIZE => get_relation_bytes(oid) + get_index_bytes(oid),
        pg_sys::F_PG_DATABASE_SIZE_NAME => get_database_bytes(get_argument(0).cast_mut_ptr()),
        DATABASE_SIZE_BY_OID => get_database_bytes(pg_sys::get_database_name(oid)),
        _ => get_relation_bytes(oid),
    };
    (local_bytes.value() as u64 + stored_bytes).into()
}
