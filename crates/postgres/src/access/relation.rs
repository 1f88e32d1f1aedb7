//! How a table and its indexes are laid out in storage, derived from the catalog and cached until it changes.
//!
//! A relation's storage id is its relfilenumber. A table with a primary key that is not deferrable is keyed by it.
//! Any other table keeps the keys that its rows already have, and gives new rows generated ones.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use foldhash::HashMap;
use pgrx::pg_sys::{self, Datum, Oid, Relation};
use pgrx::{PgRelation, pg_guard};
use waterline_types::schema::{IndexCoverage, IndexDescriptor};
use waterline_types::{Column, ColumnType, Lsn, TableDescriptor, TableId};

use crate::access::index::inverted::is_inverted_method;
use crate::access::index::{IndexKind, IndexLayout};
use crate::access::published::PublicationCache;
use crate::access::{executor, table};
use crate::ddl;
use crate::pg::codec::RowCodec;
use crate::pg::error::Report;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;
pub use crate::transaction::past::get_past_lsn;
use crate::transaction::{past, snapshot};

pub struct TableLayout {
    pub id: TableId,
    descriptor: pg_sys::TupleDesc,
    pub codec: Rc<RowCodec>,
    pub primary_key: Option<Rc<IndexLayout>>,
    pub secondary_indexes: Vec<Rc<IndexLayout>>,
    /// The positions of the columns that a foreign key can refer to. Changing one takes the strongest row lock.
    pub key_columns: Vec<usize>,
    pub has_user_triggers: bool,
    /// See `sequence::get_volatile_default_columns`.
    pub volatile_default_columns: OnceCell<Vec<usize>>,
    /// Each foreign key, with the positions of its referring columns.
    pub references: OnceCell<Vec<(Oid, Vec<usize>)>>,
    pub publications: PublicationCache,
}

#[derive(Default)]
struct LayoutCache {
    layouts: HashMap<Oid, Rc<TableLayout>>,
    tables_by_index: HashMap<Oid, Oid>,
    /// The last result of `find_past_layout` for each table that has been rewritten since that position.
    past_layouts: HashMap<Oid, (Lsn, Rc<TableLayout>)>,
}

static CACHE: BackendLocal<RefCell<Option<LayoutCache>>> = BackendLocal::new(RefCell::new(None));
static INVALIDATION_COUNT: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(0));

pub unsafe fn install_hooks() {
    pg_sys::CacheRegisterRelcacheCallback(Some(invalidate_layout), Datum::null());
}

#[pg_guard]
unsafe extern "C-unwind" fn invalidate_layout(_argument: Datum, relation_oid: Oid) {
    INVALIDATION_COUNT.set(INVALIDATION_COUNT.get() + 1);
    let mut cache = CACHE.borrow_mut();
    match &mut *cache {
        Some(LayoutCache { layouts, tables_by_index, past_layouts }) if relation_oid != Oid::INVALID => {
            past_layouts.clear();
            layouts.remove(&tables_by_index.remove(&relation_oid).unwrap_or(relation_oid));
        }
        _ => *cache = None,
    }
}

/// Opens a relation that is already protected by a lock on it or on its table.
pub unsafe fn open_relation(oid: Oid) -> PgRelation {
    PgRelation::open(oid)
}

#[inline]
pub unsafe fn get_storage_id(relation: Relation) -> TableId {
    TableId((*relation).rd_locator.relNumber.to_u32())
}

/// Returns whether `relation` is a table in Waterline or an index on one.
#[inline]
pub unsafe fn is_stored(relation: Relation) -> bool {
    match (*relation).rd_index.as_ref() {
        None => (*relation).rd_tableam == table::get_routine(),
        Some(index) if index.indrelid.to_u32() < pg_sys::FirstNormalObjectId => false,
        Some(index) => is_stored(open_relation(index.indrelid).as_ptr()),
    }
}

/// Describes a table, partitioned table or index for storage. The caller fills in the names and the parent.
pub unsafe fn describe_relation(relation: Relation) -> TableDescriptor {
    let is_index = !(*relation).rd_index.is_null();
    let is_partitioned = (*(*relation).rd_rel).relkind as u8 == pg_sys::RELKIND_PARTITIONED_TABLE;
    TableDescriptor {
        id: if is_partitioned { TableId((*relation).rd_id.to_u32()) } else { get_storage_id(relation) },
        columns: if is_index {
            vec![Column::new("row_key", ColumnType::Binary)]
        } else {
            RowCodec::describe_columns((*relation).rd_att)
        },
        is_hidden: is_index,
        index: is_index.then(|| describe_index(relation)).flatten(),
        ..TableDescriptor::default()
    }
}

/// Loading the predicate would run the table owner's immutable functions as the current user.
unsafe fn has_predicate(index: Relation) -> bool {
    !pg_sys::heap_attisnull((*index).rd_indextuple, pg_sys::Anum_pg_index_indpred as i32, std::ptr::null_mut())
}

/// Returns `None` for the primary key that the table is keyed by, whose storage holds no entries.
unsafe fn describe_index(index: Relation) -> Option<IndexDescriptor> {
    let definition = &*(*index).rd_index;
    (!(definition.indisprimary && definition.indimmediate)).then(|| IndexDescriptor {
        table: get_storage_id(open_relation(definition.indrelid).as_ptr()),
        column_count: if is_inverted_method((*(*index).rd_rel).relam) { 0 } else { definition.indnkeyatts as _ },
        coverage: match (definition.indisvalid, has_predicate(index)) {
            (false, _) => IndexCoverage::Invalid,
            (true, true) => IndexCoverage::Partial,
            (true, false) => IndexCoverage::Complete,
        },
    })
}

/// The planner hides a primary key that did not key the storage at a fixed position. A nested READ COMMITTED query has a plan
/// that may use it, so it gets no such storage.
#[cold]
unsafe fn can_search_by_row_key(layout: &TableLayout, lsn: Lsn) -> bool {
    let was_row_key = |key: &Rc<IndexLayout>| {
        past::was_primary_key(key.oid, lsn) && past::has_same_row_types(open_relation(key.oid).as_ptr(), lsn)
    };
    snapshot::get_fixed_lsn().is_some()
        || !snapshot::is_in_nested_query()
        || ffi::with_temporary_context(|| layout.primary_key.as_ref().is_none_or(was_row_key))
}

/// Returns the layout of the storage that `table` had at `lsn`, if that is another one and the transaction only reads it.
#[cold]
unsafe fn find_past_layout(table: Relation, lsn: Lsn) -> Option<Rc<TableLayout>> {
    let oid = (*table).rd_id;
    if pg_sys::CheckRelationLockedByMe(table, pg_sys::RowShareLock as i32, true) {
        return None;
    }
    let id = past::find_storage_at(oid, lsn).filter(|&id| id != get_storage_id(table))?;
    executor::forbid_reuse();
    let cached_layout = CACHE.borrow().as_ref().and_then(|cache| cache.past_layouts.get(&oid).cloned());
    if let Some((_, layout)) = cached_layout.filter(|(cached_lsn, _)| *cached_lsn == lsn) {
        return Some(layout);
    }
    ffi::with_temporary_context(|| {
        let mut layout =
            past::has_same_row_format(table, lsn).then(|| TableLayout { id, ..TableLayout::new(table) })?;
        for index in layout.primary_key.iter_mut().chain(&mut layout.secondary_indexes) {
            let index = Rc::get_mut(index).expect("a new layout is not shared");
            let has_same_keys = past::was_primary_key(index.oid, lsn) == (index.kind == IndexKind::RowKey)
                && past::has_same_row_types(open_relation(index.oid).as_ptr(), lsn);
            // `past::exists_at` rejects an index that keeps its current storage.
            index.id = past::find_storage_at(index.oid, lsn).filter(|_| has_same_keys).unwrap_or(index.id);
        }
        let layout = Rc::new(layout);
        CACHE.borrow_mut().get_or_insert_default().past_layouts.insert(oid, (lsn, layout.clone()));
        Some(layout)
    })
}

#[inline]
pub unsafe fn get_layout(table: Relation) -> Rc<TableLayout> {
    if let Some(lsn) = get_past_lsn()
        && let Some(layout) = find_past_layout(table, lsn).filter(|layout| can_search_by_row_key(layout, lsn))
    {
        return layout;
    }
    let cached_layout = CACHE.borrow().as_ref().and_then(|cache| cache.layouts.get(&(*table).rd_id).cloned());
    cached_layout.unwrap_or_else(|| cache_layout(table))
}

#[cold]
unsafe fn cache_layout(table: Relation) -> Rc<TableLayout> {
    loop {
        let invalidation_count = INVALIDATION_COUNT.get();
        let layout = Rc::new(ffi::with_temporary_context(|| TableLayout::new(table)));
        if invalidation_count == INVALIDATION_COUNT.get() {
            let mut cache = CACHE.borrow_mut();
            let cache = cache.get_or_insert_default();
            cache.tables_by_index.extend(layout.iter_indexes().map(|index| (index.oid, (*table).rd_id)));
            cache.layouts.insert((*table).rd_id, layout.clone());
            return layout;
        }
    }
}

/// Returns `TableLayout::key_columns`. `RelationGetIndexAttrBitmap` would lock every index, so the build of one index
/// would wait for a REINDEX of another.
unsafe fn list_key_columns(table: Relation) -> Vec<usize> {
    let mut positions = BTreeSet::new();
    for index in ffi::iter_oids(pg_sys::RelationGetIndexList(table)).map(|oid| open_relation(oid)) {
        let definition = &*index.rd_index;
        let numbers = definition.indkey.values.as_slice(definition.indnkeyatts as usize);
        // An expression has the attribute number 0.
        if definition.indisunique && !numbers.contains(&0) && !has_predicate(index.as_ptr()) {
            positions.extend(numbers.iter().map(|&number| number as usize - 1));
        }
    }
    Vec::from_iter(positions)
}

impl TableLayout {
    unsafe fn new(table: Relation) -> Self {
        ddl::lock_stored_types(table);
        let indexes = ffi::iter_oids(pg_sys::RelationGetIndexList(table))
            .map(|oid| open_relation(oid))
            .filter(|index| (*index.rd_rel).relam == pg_sys::BTREE_AM_OID || is_inverted_method((*index.rd_rel).relam))
            .filter(|index| (*index.rd_index).indisready)
            .inspect(|index| ddl::lock_stored_types(index.as_ptr()))
            .map(|index| Rc::new(IndexLayout::new(index.as_ptr())));
        let (mut primary_keys, secondary_indexes): (Vec<_>, Vec<_>) =
            indexes.partition(|index| index.kind == IndexKind::RowKey);
        Self {
            id: get_storage_id(table),
            descriptor: (*table).rd_att,
            codec: Rc::new(RowCodec::new((*table).rd_att)),
            primary_key: primary_keys.pop(),
            secondary_indexes,
            key_columns: list_key_columns(table),
            has_user_triggers: ffi::get_triggers(table).iter().any(|trigger| !trigger.tgisinternal),
            volatile_default_columns: OnceCell::new(),
            references: OnceCell::new(),
            publications: PublicationCache::default(),
        }
    }

    fn iter_indexes(&self) -> impl Iterator<Item = &Rc<IndexLayout>> {
        self.primary_key.iter().chain(&self.secondary_indexes)
    }

    /// Returns `None` if writers do not maintain the index.
    pub fn find_index(&self, oid: Oid) -> Option<&Rc<IndexLayout>> {
        self.iter_indexes().find(|index| index.oid == oid)
    }

    /// Only a node that DROP INDEX CONCURRENTLY could not wait for loses an index that a statement reads.
    pub fn get_index(&self, oid: Oid) -> &Rc<IndexLayout> {
        self.find_index(oid)
            .unwrap_or_else(|| Report::new("40001", "an index was dropped on another compute node").raise())
    }

    /// ALTER TABLE reads the old rows into a slot that has the old descriptor, after it has changed the relation's.
    #[inline]
    pub unsafe fn get_slot_codec(&self, slot: *mut pg_sys::TupleTableSlot) -> Rc<RowCodec> {
        let descriptor = (*slot).tts_tupleDescriptor;
        if descriptor == self.descriptor { self.codec.clone() } else { Rc::new(RowCodec::new(descriptor)) }
    }
}
