//! The stored form of an index's entries.

use bytes::Bytes;
use pgrx::pg_sys::{self, Datum, Oid, Relation, TupleTableSlot};
use smallvec::SmallVec;
use waterline_types::key::{skip_components, split_first_component};
use waterline_types::{KeyBuilder, Result, RowReader, SortOrder, TableId, Value, error};

use super::inverted::TokenLayout;
use super::reverse_entries::{build_reverse_key, build_reverse_row, read_expression_lists};
use crate::access::relation;
use crate::pg::codec::KeyCodec;
use crate::pg::error::{raise_error, raise_unsupported};
use crate::pg::ffi::{self, Datums};

/// `BTORDER_PROC`.
const COMPARISON_SUPPORT_NUMBER: u16 = 1;
const MAX_COLUMNS: usize = pg_sys::INDEX_MAX_KEYS as usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IndexKind {
    /// The primary key that the table is keyed by. Its own storage stays empty.
    RowKey,
    /// An entry is keyed by the indexed values and holds the row key, so locking it decides uniqueness. If a null
    /// makes the values distinct from all others, the entry has the form of `NonUnique`.
    Unique,
    /// Has the form of `NonUnique`, because duplicates may exist until the constraint is checked. The indexed values
    /// alone name a lock that serializes those checks, and a deletion locks its entry.
    Deferrable,
    /// An entry's key is the indexed values followed by the row key. The row's lock protects it.
    NonUnique,
}

pub struct KeyColumn {
    pub codec: KeyCodec,
    pub order: SortOrder,
    /// The position in the table. `None` for an expression.
    pub position: Option<usize>,
}

pub struct IndexLayout {
    pub oid: Oid,
    pub id: TableId,
    pub kind: IndexKind,
    /// Empty if the index has `tokens`.
    pub columns: Vec<KeyColumn>,
    /// Set for a GIN or hash index. Its kind is `NonUnique`, but its entries are those of `inverted`.
    pub tokens: Option<TokenLayout>,
    /// The positions of the table's columns that entries depend on. `None` means all.
    pub referenced_columns: Option<Vec<usize>>,
    pub are_nulls_distinct: bool,
    /// False while a concurrent build may not have reached every row.
    pub is_complete: bool,
    pub has_reverse_entries: bool,
    pub has_nondeterministic_predicate: bool,
    /// The index has expressions or a predicate.
    pub is_computed: bool,
}

/// The encoded values of an entry.
pub struct IndexKey {
    pub values: KeyBuilder,
    /// No other entry may have the same values.
    pub is_constrained: bool,
}

pub struct IndexEntry {
    pub key: SmallVec<[u8; 64]>,
    pub row: Vec<u8>,
}

unsafe fn describe_index(index: Relation) -> String {
    let table = relation::open_relation((*(*index).rd_index).indrelid);
    format!("index \"{}\" of table \"{}\"", ffi::get_relation_name(index).to_string_lossy(), table.name())
}

pub(super) unsafe fn raise_unsupported_class(index: Relation, type_oid: Oid) -> ! {
    let type_name = std::ffi::CStr::from_ptr(pg_sys::format_type_be(type_oid)).to_string_lossy();
    raise_unsupported(
        format_args!("{} on type {type_name} with this operator class and collation", describe_index(index)),
        "Index an expression of a built-in type, such as lower(column::text).",
    )
}

unsafe fn describe_column(index: Relation, column_index: usize) -> KeyColumn {
    let comparison_function = pg_sys::index_getprocid(index, column_index as i16 + 1, COMPARISON_SUPPORT_NUMBER);
    let type_oid = ffi::get_attributes((*index).rd_att)[column_index].atttypid;
    let codec = KeyCodec::new(comparison_function, type_oid, *(*index).rd_indcollation.add(column_index));
    let codec = codec.unwrap_or_else(|| raise_unsupported_class(index, type_oid));
    let options = *(*index).rd_indoption.add(column_index) as u32;
    let attribute_number = *(*(*index).rd_index).indkey.values.as_ptr().add(column_index);
    KeyColumn {
        codec,
        order: SortOrder {
            is_descending: options & pg_sys::INDOPTION_DESC != 0,
            has_nulls_first: options & pg_sys::INDOPTION_NULLS_FIRST != 0,
        },
        position: (attribute_number as usize).checked_sub(1),
    }
}

/// Returns `IndexLayout::columns` and `IndexLayout::tokens`. Raises 0A000 if storage cannot hold the index.
pub unsafe fn describe_columns(index: Relation) -> (Vec<KeyColumn>, Option<TokenLayout>) {
    let (definition, method) = (&*(*index).rd_index, (*(*index).rd_rel).relam);
    if definition.indisexclusion {
        raise_unsupported(
            format_args!("the exclusion constraint with {}", describe_index(index)),
            "Use a unique constraint.",
        );
    } else if let Some(tokens) = TokenLayout::new(index) {
        return (Vec::new(), Some(tokens));
    } else if method != pg_sys::BTREE_AM_OID {
        let method = std::ffi::CStr::from_ptr(pg_sys::get_am_name(method)).to_string_lossy();
        raise_unsupported(
            format_args!("{} with the access method {method}", describe_index(index)),
            "Use a btree, GIN or hash index.",
        );
    }
    ((0..definition.indnkeyatts as usize).map(|column| describe_column(index, column)).collect(), None)
}

impl IndexLayout {
    /// Evaluates nothing: any role that scans the table builds the layouts of its indexes.
    pub unsafe fn new(index: Relation) -> Self {
        let (definition, (columns, tokens)) = (&*(*index).rd_index, describe_columns(index));
        let expression_lists = read_expression_lists(index);
        let mut attributes = std::ptr::null_mut();
        expression_lists.iter().for_each(|list| pg_sys::pull_varattnos(*list, 1, &mut attributes));
        let expression_columns = ffi::iter_attribute_numbers(attributes).map(|number| usize::try_from(number - 1).ok());
        Self {
            oid: (*index).rd_id,
            id: relation::get_storage_id(index),
            kind: match (definition.indisunique, definition.indimmediate, definition.indisprimary) {
                (false, ..) => IndexKind::NonUnique,
                (true, false, _) => IndexKind::Deferrable,
                (true, true, false) => IndexKind::Unique,
                (true, true, true) => IndexKind::RowKey,
            },
            referenced_columns: (definition.indkey.values.as_slice(definition.indnkeyatts as usize).iter())
                .filter_map(|&number| (number as usize).checked_sub(1).map(Some))
                .chain(expression_columns)
                .collect(),
            columns,
            tokens,
            are_nulls_distinct: !definition.indnullsnotdistinct,
            is_complete: definition.indisvalid,
            has_reverse_entries: super::reverse_entries::needs_reverse_entries(index),
            has_nondeterministic_predicate: super::reverse_entries::has_nondeterministic_predicate(index),
            is_computed: expression_lists.iter().any(|list| !list.is_null()),
        }
    }

    /// Returns `referenced_columns` as a projection.
    pub fn list_referenced_columns(&self) -> Option<Vec<u16>> {
        Some(self.referenced_columns.as_ref()?.iter().map(|&position| position as u16).collect())
    }

    #[inline]
    unsafe fn encode_key(&self, get_value: impl Fn(usize, &KeyColumn) -> Option<Datum>) -> IndexKey {
        let mut key = IndexKey { values: KeyBuilder::new(), is_constrained: self.kind != IndexKind::NonUnique };
        for (column_index, column) in self.columns.iter().enumerate() {
            let value = get_value(column_index, column);
            key.is_constrained &= value.is_some() || !self.are_nulls_distinct;
            column.codec.encode(value, column.order, &mut key.values);
        }
        key
    }

    /// Encodes the values of the index's columns.
    pub unsafe fn encode_values(&self, values: Datums) -> IndexKey {
        self.encode_key(|column_index, _| values.get(column_index))
    }

    /// Encodes the entry of a table row. The index must have no expressions.
    #[inline]
    pub unsafe fn encode_row(&self, row: Datums) -> IndexKey {
        self.encode_key(|_, column| row.get(column.position.expect("the column is not an expression")))
    }

    /// Returns the key of the entry for the row in `slot`, or `None` if a partial index omits the row.
    pub unsafe fn compute_key(&self, slot: *mut TupleTableSlot) -> Option<IndexKey> {
        if !self.is_computed {
            return Some(self.encode_row(Datums::from_slot(slot)));
        }
        Evaluator::with(relation::open_relation(self.oid).as_ptr(), |evaluator| {
            evaluator.with_values(slot, |values| self.encode_values(values))
        })
    }

    #[inline]
    pub fn build_entry(&self, key: &IndexKey, row_key: &[u8]) -> IndexEntry {
        let mut entry = IndexEntry { key: SmallVec::from_slice(key.values.as_bytes()), row: Vec::new() };
        if self.kind == IndexKind::Unique && key.is_constrained {
            entry.row.reserve(row_key.len() + 4);
            Value::Bytes(row_key).encode(&mut entry.row);
        } else {
            entry.key.extend_from_slice(row_key);
        }
        entry
    }

    /// Calls `visit` with the key and the row of each entry and reverse entry of a table row, and whether another table
    /// row could have the same entry key.
    #[inline]
    pub unsafe fn visit_entries(
        &self,
        index: Relation,
        row_key: &[u8],
        values: Datums,
        mut visit: impl FnMut(&[u8], &[u8], bool) -> Result<()>,
    ) -> Result<()> {
        let reverse_row = if let Some(token_layout) = &self.tokens {
            let tokens = token_layout.extract_tokens(index, values);
            tokens.iter().try_for_each(|(token, row)| visit(&token.build_entry_key(row_key), row, false))?;
            let list = self.has_reverse_entries.then(|| TokenLayout::encode_token_list(&tokens));
            list.flatten().map(|list| build_reverse_row(&list))
        } else {
            let key = self.encode_values(values);
            let entry = self.build_entry(&key, row_key);
            visit(&entry.key, &entry.row, self.kind == IndexKind::Unique && key.is_constrained)?;
            self.has_reverse_entries.then(|| build_reverse_row(&entry.key))
        };
        reverse_row.map_or(Ok(()), |row| visit(&build_reverse_key(row_key), &row, false))
    }

    /// Is the inverse of `build_entry`.
    pub fn decode_entry_key(&self, entry_key: &[u8]) -> IndexKey {
        let mut key = IndexKey { values: KeyBuilder::new(), is_constrained: self.kind != IndexKind::NonUnique };
        let mut rest = entry_key;
        for column in &self.columns {
            let component;
            (component, rest) = split_first_component(rest).unwrap_or_else(|| {
                raise_error(error!(Corrupt, "entry {entry_key:?} of index {} is malformed", self.id))
            });
            let is_null = component == KeyBuilder::new().push_null(column.order).as_bytes();
            key.is_constrained &= !(is_null && self.are_nulls_distinct);
            key.values.push_encoded(component);
        }
        key
    }

    pub fn get_row_key(&self, entry_key: &Bytes, entry_row: &Bytes) -> Bytes {
        match (skip_components(entry_key, self.columns.len()), RowReader::new(entry_row).next()) {
            (Some([]), Some(Ok(Value::Bytes(row_key)))) => entry_row.slice_ref(row_key),
            (Some(row_key @ [_, ..]), _) => entry_key.slice_ref(row_key),
            _ => raise_error(error!(Corrupt, "entry {entry_key:?} of index {} has no row key", self.id)),
        }
    }
}

/// Evaluates the predicate and the columns of an index.
pub struct Evaluator {
    info: *mut pg_sys::IndexInfo,
    executor_state: *mut pg_sys::EState,
    predicate: *mut pg_sys::ExprState,
}

impl Evaluator {
    pub unsafe fn with<T>(index: Relation, function: impl FnOnce(&Self) -> T) -> T {
        let executor_state = pg_sys::CreateExecutorState();
        let switch = ffi::ContextSwitch::new((*executor_state).es_query_cxt);
        let info = pg_sys::BuildIndexInfo(index);
        pg_sys::MakePerTupleExprContext(executor_state);
        let predicate = pg_sys::ExecPrepareQual((*info).ii_Predicate, executor_state);
        drop(switch);
        let result = function(&Self { info, executor_state, predicate });
        pg_sys::FreeExecutorState(executor_state);
        result
    }

    /// Calls `visit` with the index's values for the row in `slot`, unless the predicate rejects the row.
    pub unsafe fn with_values<T>(&self, slot: *mut TupleTableSlot, visit: impl FnOnce(Datums) -> T) -> Option<T> {
        let context = (*self.executor_state).es_per_tuple_exprcontext;
        if !ffi::evaluate_filter(self.predicate, context, slot) {
            return None;
        }
        let _switch = ffi::ContextSwitch::new((*context).ecxt_per_tuple_memory);
        let (mut values, mut null_flags) = ([Datum::null(); MAX_COLUMNS], [false; MAX_COLUMNS]);
        pg_sys::FormIndexDatum(self.info, slot, self.executor_state, values.as_mut_ptr(), null_flags.as_mut_ptr());
        Some(visit(Datums { values: values.as_ptr(), null_flags: null_flags.as_ptr() }))
    }
}
