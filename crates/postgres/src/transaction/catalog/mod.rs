//! Reads and identifies the rows of PostgreSQL's system catalogs.

mod configured_password;
pub mod constraints;
pub mod freshness;
pub mod index_storage;
pub mod local_snapshots;
pub mod object_ids;
pub mod progress;
pub mod shared;
pub mod store;

use std::cell::OnceCell;
use std::ffi::{CStr, c_char};

use bytes::Bytes;
use pgrx::pg_sys::{self, Datum, Oid};
use serde::{Deserialize, Serialize};
use waterline_types::{KeyBuilder, SortOrder};

use crate::pg::ffi::{call_guarded, get_attributes, get_fixed_bytes, get_varlena_bytes};
use crate::pg::local::BackendLocal;

pub const ATTRIBUTE: u32 = 1249;
pub const ATTRIBUTE_DEFAULT: u32 = 2604;
pub const CLASS: u32 = 1259;
pub const DATABASE: u32 = 1262;
pub const DB_ROLE_SETTING: u32 = 2964;
pub const DEPEND: u32 = 2608;
pub const ENUM: u32 = 3501;
pub const INDEX: u32 = 2610;
pub const INHERITS: u32 = 2611;
pub const NAMESPACE: u32 = 2615;
pub const SHARED_DEPEND: u32 = 1214;
pub const STATISTIC: u32 = 2619;
pub const CLASS_OID_INDEX: u32 = 2662;
const DEPENDER_INDEX: u32 = 2673;
const DEPEND_REFERENCE_INDEX: u32 = 2674;
const SHARED_DEPENDER_INDEX: u32 = 1232;
/// Objects below this OID cannot be dropped.
pub const FIRST_UNPINNED_OID: u32 = 12000;
/// Objects below this OID exist on every node from its creation.
pub const FIRST_USER_OID: u32 = pg_sys::FirstNormalObjectId;

unsafe extern "C-unwind" {
    fn toast_flatten_tuple(tuple: pg_sys::HeapTuple, descriptor: pg_sys::TupleDesc) -> pg_sys::HeapTuple;
}

/// A row of `pg_depend`.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct DependencyForm {
    pub classid: Oid,
    pub objid: Oid,
    pub objsubid: i32,
    pub refclassid: Oid,
    pub refobjid: Oid,
    pub refobjsubid: i32,
    deptype: u8,
}

impl DependencyForm {
    pub fn has_type(&self, dependency_type: pg_sys::DependencyType::Type) -> bool {
        u32::from(self.deptype) == dependency_type
    }
}

/// Returns the dependencies of `object`, a row of `catalog`, and of its columns.
pub unsafe fn list_dependencies(catalog: Oid, object: Oid) -> Vec<DependencyForm> {
    scan_dependencies(DEPENDER_INDEX, [build_oid_key(1, catalog), build_oid_key(2, object)])
}

/// Returns the dependencies on `object`, a row of `catalog`, and on its columns.
pub unsafe fn list_dependents(catalog: Oid, object: Oid) -> Vec<DependencyForm> {
    scan_dependencies(DEPEND_REFERENCE_INDEX, [build_oid_key(4, catalog), build_oid_key(5, object)])
}

unsafe fn scan_dependencies(index: u32, mut keys: [pg_sys::ScanKeyData; 2]) -> Vec<DependencyForm> {
    let dependencies = OpenRelation::open(DEPEND.into(), pg_sys::AccessShareLock);
    scan_catalog(&dependencies, index.into(), &mut keys).into_iter().map(|tuple| *get_form(tuple)).collect()
}

/// Uses no index, which a process without a database may be unable to open.
pub unsafe fn list_databases<'a>() -> Vec<&'a pg_sys::FormData_pg_database> {
    let rows = scan_catalog(&OpenRelation::open(DATABASE.into(), pg_sys::AccessShareLock), Oid::INVALID, &mut []);
    rows.into_iter().map(|row| &*get_form(row)).collect()
}

/// The new state of one catalog row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowChange {
    pub catalog: u32,
    pub is_deleted: bool,
    /// A heap tuple with no external values. Only the key columns of a deleted row are set.
    pub tuple: Bytes,
}

impl RowChange {
    /// Copies the tuple into the current memory context.
    pub unsafe fn to_tuple(&self) -> pg_sys::HeapTuple {
        let header_bytes = pg_sys::MAXALIGN(size_of::<pg_sys::HeapTupleData>());
        let tuple: pg_sys::HeapTuple = pg_sys::palloc0(header_bytes + self.tuple.len()).cast();
        (*tuple).t_len = self.tuple.len() as u32;
        (*tuple).t_data = tuple.byte_add(header_bytes).cast();
        std::ptr::copy_nonoverlapping(self.tuple.as_ptr(), (*tuple).t_data.cast(), self.tuple.len());
        configured_password::restore_verifier(self.catalog, tuple)
    }
}

/// Returns the fixed-width leading columns of a catalog tuple.
pub unsafe fn get_form<'a, T>(tuple: pg_sys::HeapTuple) -> &'a mut T {
    &mut *pg_sys::GETSTRUCT(tuple).cast()
}

/// Returns a copy of the row `oid` from a system cache with one key.
pub unsafe fn find_cached_row(cache: pg_sys::SysCacheIdentifier::Type, oid: Oid) -> Option<pg_sys::HeapTuple> {
    let zero = Datum::null();
    Some(pg_sys::SearchSysCacheCopy(cache as i32, oid.into(), zero, zero, zero)).filter(|tuple| !tuple.is_null())
}

pub unsafe fn to_string(name: *const c_char) -> String {
    CStr::from_ptr(name).to_string_lossy().into_owned()
}

/// An open relation. After an error, the transaction's abort closes it.
pub struct OpenRelation(pub pg_sys::Relation);

impl OpenRelation {
    /// The lock is held until the transaction ends.
    pub unsafe fn open(oid: Oid, lock_mode: u32) -> Self {
        Self(pg_sys::relation_open(oid, lock_mode as pg_sys::LOCKMODE))
    }

    pub unsafe fn try_open(oid: Oid, lock_mode: u32) -> Option<Self> {
        let relation = pg_sys::try_relation_open(oid, lock_mode as pg_sys::LOCKMODE);
        (!relation.is_null()).then(|| Self(relation))
    }

    pub unsafe fn get_class(&self) -> &pg_sys::FormData_pg_class {
        &*(*self.0).rd_rel
    }
}

impl Drop for OpenRelation {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            // SAFETY: the relation was opened by this value, in the current transaction.
            unsafe { pg_sys::relation_close(self.0, pg_sys::NoLock as pg_sys::LOCKMODE) };
        }
    }
}

/// Returns whether the current transaction created the storage of `relation`.
pub unsafe fn has_new_storage(relation: pg_sys::Relation) -> bool {
    (*relation).rd_createSubid != 0 || (*relation).rd_firstRelfilelocatorSubid != 0
}

/// Returns the OIDs of all system catalogs.
pub unsafe fn get_catalog_oids() -> &'static [u32] {
    static OIDS: BackendLocal<OnceCell<Vec<u32>>> = BackendLocal::new(OnceCell::new());
    OIDS.get_or_init(|| {
        let relation = OpenRelation::open(CLASS.into(), pg_sys::AccessShareLock);
        let mut key = pg_sys::ScanKeyData::default();
        let strategy = pg_sys::BTLessStrategyNumber as u16;
        pg_sys::ScanKeyInit(&mut key, 1, strategy, pg_sys::F_OIDLT.into(), FIRST_UNPINNED_OID.into());
        let rows = scan_catalog(&relation, CLASS_OID_INDEX.into(), &mut [key]);
        let classes = rows.into_iter().map(|tuple| get_form::<pg_sys::FormData_pg_class>(tuple));
        classes.filter(|class| class.relkind as u8 == pg_sys::RELKIND_RELATION).map(|class| class.oid.into()).collect()
    })
}

/// Returns the condition that the column with the attribute number `column` equals `oid`.
pub unsafe fn build_oid_key(column: i16, oid: Oid) -> pg_sys::ScanKeyData {
    let mut key = pg_sys::ScanKeyData::default();
    pg_sys::ScanKeyInit(&mut key, column, pg_sys::BTEqualStrategyNumber as u16, pg_sys::F_OIDEQ.into(), oid.into());
    key
}

/// Returns copies of the matching tuples. An invalid `index` scans the heap.
pub unsafe fn scan_catalog(
    relation: &OpenRelation,
    index: Oid,
    keys: &mut [pg_sys::ScanKeyData],
) -> Vec<pg_sys::HeapTuple> {
    scan_catalog_with_snapshot(relation, index, keys, &raw mut pg_sys::SnapshotSelfData)
}

pub unsafe fn scan_catalog_with_snapshot(
    relation: &OpenRelation,
    index: Oid,
    keys: &mut [pg_sys::ScanKeyData],
    snapshot: pg_sys::Snapshot,
) -> Vec<pg_sys::HeapTuple> {
    let has_index = index != Oid::INVALID;
    let scan = pg_sys::systable_beginscan(relation.0, index, has_index, snapshot, keys.len() as i32, keys.as_mut_ptr());
    let tuples = std::iter::from_fn(|| Some(pg_sys::systable_getnext(scan)).filter(|tuple| !tuple.is_null()));
    let copies = tuples.map(|tuple| pg_sys::heap_copytuple(tuple)).collect();
    pg_sys::systable_endscan(scan);
    copies
}

/// An open system catalog and the columns that identify its rows.
pub struct Catalog {
    pub oid: u32,
    pub relation: OpenRelation,
    index: Oid,
    index_columns: Vec<usize>,
    /// The first one holds the OID of the object that the row describes.
    key_columns: Vec<usize>,
}

impl Catalog {
    pub unsafe fn open(oid: u32, lock_mode: u32) -> Self {
        let relation = OpenRelation::open(oid.into(), lock_mode);
        // The dependency catalogs have no primary key. Equal rows mean the same as one, so the whole row is the key.
        let (index, key_columns) = match oid {
            DEPEND => (DEPENDER_INDEX.into(), Some(vec![1, 0, 2, 3, 4, 5, 6])),
            SHARED_DEPEND => (SHARED_DEPENDER_INDEX.into(), Some(vec![2, 0, 1, 3, 4, 5, 6])),
            _ => (pg_sys::RelationGetPrimaryKeyIndex(relation.0, false), None),
        };
        let index_relation = OpenRelation::open(index, pg_sys::AccessShareLock);
        let definition = &*(*index_relation.0).rd_index;
        let numbers = definition.indkey.values.as_slice(definition.indnkeyatts as usize);
        let index_columns: Vec<_> = numbers.iter().map(|&number| number as usize - 1).collect();
        Self { oid, relation, index, key_columns: key_columns.unwrap_or_else(|| index_columns.clone()), index_columns }
    }

    pub unsafe fn get_columns(&self) -> &[pg_sys::FormData_pg_attribute] {
        get_attributes((*self.relation.0).rd_att)
    }

    pub unsafe fn get_value(&self, tuple: pg_sys::HeapTuple, column: usize) -> Option<Datum> {
        let mut is_null = false;
        let value = pg_sys::heap_getattr(tuple, column as i32 + 1, (*self.relation.0).rd_att, &mut is_null);
        (!is_null).then_some(value)
    }

    pub unsafe fn get_oid(&self, tuple: pg_sys::HeapTuple, column: usize) -> u32 {
        self.get_value(tuple, column).map_or(0, |value| value.value() as u32)
    }

    pub unsafe fn get_object_oid(&self, tuple: pg_sys::HeapTuple) -> u32 {
        self.get_oid(tuple, self.key_columns[0])
    }

    /// Returns whether each row is an object with its own OID.
    pub unsafe fn has_oid_column(&self) -> bool {
        CStr::from_ptr(self.get_columns()[0].attname.data.as_ptr()) == c"oid"
    }

    /// Returns the current database, or 0 for a catalog that all databases share.
    pub unsafe fn get_database(&self) -> u32 {
        if self.relation.get_class().relisshared { 0 } else { pg_sys::MyDatabaseId.into() }
    }

    /// Returns the storage key of the row: database, catalog and key columns.
    pub unsafe fn encode_key(&self, tuple: pg_sys::HeapTuple) -> Bytes {
        let order = SortOrder::ASCENDING;
        let mut key = KeyBuilder::new();
        key.push_int(self.get_database().into(), order).push_int(self.oid.into(), order);
        for &column in &self.key_columns {
            let value = self.get_value(tuple, column).expect("catalog key columns are not null");
            match self.get_columns()[column].attlen {
                1 => key.push_int((value.value() as u8).into(), order),
                2 => key.push_int((value.value() as i16).into(), order),
                4 => key.push_int((value.value() as u32).into(), order),
                _ => key.push_bytes(get_varlena_bytes(value), order),
            };
        }
        key.to_bytes()
    }

    pub unsafe fn encode_change(&self, tuple: pg_sys::HeapTuple, is_deleted: bool) -> RowChange {
        let descriptor = (*self.relation.0).rd_att;
        let copy = if is_deleted {
            let columns = 0..self.get_columns().len();
            let values: Vec<_> = columns.clone().map(|column| self.get_value(tuple, column)).collect();
            let values: Vec<_> = values.into_iter().map(|value| value.unwrap_or(Datum::null())).collect();
            let null_flags: Vec<_> = columns.map(|column| !self.key_columns.contains(&column)).collect();
            pg_sys::heap_form_tuple(descriptor, values.as_ptr(), null_flags.as_ptr())
        } else {
            let tuple = configured_password::hide_verifier(self.oid, tuple);
            call_guarded!(toast_flatten_tuple(tuple, descriptor))
        };
        let bytes = Bytes::copy_from_slice(std::slice::from_raw_parts((*copy).t_data.cast(), (*copy).t_len as usize));
        pg_sys::heap_freetuple(copy);
        RowChange { catalog: self.oid, is_deleted, tuple: bytes }
    }

    /// Returns whether two rows are equal in each column whose name `is_ignored` does not accept.
    pub unsafe fn has_same_values(
        &self,
        left: pg_sys::HeapTuple,
        right: pg_sys::HeapTuple,
        is_ignored: impl Fn(&str) -> bool,
    ) -> bool {
        self.get_columns().iter().enumerate().all(|(index, column)| {
            let get_bytes = |value: Datum| match column.attlen {
                _ if column.attbyval => value.value().to_ne_bytes().to_vec(),
                -1 => get_varlena_bytes(value).to_vec(),
                length => get_fixed_bytes(value, length as usize).to_vec(),
            };
            is_ignored(&to_string(column.attname.data.as_ptr()))
                || self.get_value(left, index).map(get_bytes) == self.get_value(right, index).map(get_bytes)
        })
    }

    /// Returns the current row of the object `oid`.
    pub unsafe fn find_object(&self, oid: u32) -> Option<pg_sys::HeapTuple> {
        self.list_object_versions(oid, &raw mut pg_sys::SnapshotSelfData).pop()
    }

    pub unsafe fn list_object_versions(&self, oid: u32, snapshot: pg_sys::Snapshot) -> Vec<pg_sys::HeapTuple> {
        let key = build_oid_key(self.index_columns[0] as i16 + 1, oid.into());
        scan_catalog_with_snapshot(&self.relation, self.index, &mut [key], snapshot)
    }

    /// Returns the local rows that have the key of `tuple`.
    pub unsafe fn find_rows(&self, tuple: pg_sys::HeapTuple) -> Vec<pg_sys::HeapTuple> {
        let build_key = |&column: &usize| {
            let equality_function = match self.get_columns()[column].atttypid {
                pg_sys::OIDOID | pg_sys::REGPROCOID => pg_sys::F_OIDEQ,
                pg_sys::INT2OID => pg_sys::F_INT2EQ,
                pg_sys::INT4OID => pg_sys::F_INT4EQ,
                _ => return None,
            };
            let (mut key, value) = (pg_sys::ScanKeyData::default(), self.get_value(tuple, column)?);
            let strategy = pg_sys::BTEqualStrategyNumber as u16;
            pg_sys::ScanKeyInit(&mut key, column as i16 + 1, strategy, equality_function.into(), value);
            Some(key)
        };
        let mut keys: Vec<_> = self.index_columns.iter().map_while(build_key).collect();
        let expected_key = self.encode_key(tuple);
        let mut rows = scan_catalog(&self.relation, self.index, &mut keys);
        rows.retain(|&row| self.encode_key(row) == expected_key);
        rows
    }
}

/// Iterates over the offset number, header and length of each tuple in the locked heap page `buffer`.
pub unsafe fn iter_page_tuples(buffer: pg_sys::Buffer) -> impl Iterator<Item = (u16, pg_sys::HeapTupleHeader, u32)> {
    let page = pg_sys::BufferGetPage(buffer).cast::<pg_sys::PageHeaderData>();
    let item_bytes =
        usize::from((*page).pd_lower).saturating_sub(std::mem::offset_of!(pg_sys::PageHeaderData, pd_linp));
    let items = (1..).zip((*page).pd_linp.as_slice(item_bytes / size_of::<pg_sys::ItemIdData>()));
    let used_items = items.filter(|(_, item)| item.lp_flags() == pg_sys::LP_NORMAL);
    used_items.map(move |(offset, item)| (offset, page.byte_add(item.lp_off() as usize).cast(), item.lp_len()))
}
