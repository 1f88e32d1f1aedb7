//! Maps a row's key to its entry, in an index whose expressions or predicate may later give another value.
//!
//! An update or delete must remove exactly the entry that was written. PostgreSQL does not enforce IMMUTABLE: a function
//! can depend on a setting or a table, or be replaced. So the key is computed again only if the index uses built-in
//! operations that are known to be deterministic. Any other index stores a *reverse entry* with each entry.
//!
//! A build also writes a *marker*, the reverse entry of the empty row key. An index of format version 1 has no marker, and
//! its old entries have no reverse entries. The same holds in version 2 if only a concatenation needs them.

use std::collections::BTreeSet;
use std::ffi::{CStr, c_void};
use std::ptr::null_mut;

use bytes::Bytes;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, Node, NodeTag, Oid, Relation};
use waterline_ipc::block_on;
use waterline_transaction::{CommandId, Row, Snapshot};
use waterline_types::schema::REVERSE_ENTRY_PREFIX;
use waterline_types::{Replaced, Result, RowBuilder, RowReader, Value, error};

use super::inverted::TokenLayout;
use super::layout::IndexLayout;
use crate::pg::error::Report;
use crate::pg::ffi;
use crate::transaction::{self, StorageTransaction};

const DETERMINISTIC_FUNCTIONS: [&CStr; 14] = [
    c"abs",
    c"btrim",
    c"casefold",
    c"date",
    c"left",
    c"length",
    c"lower",
    c"md5",
    c"replace",
    c"reverse",
    c"right",
    c"substr",
    c"substring",
    c"upper",
];
/// No setting affects the text form of these types.
const FIXED_FORMAT_TYPES: [Oid; 8] = [
    pg_sys::BOOLOID,
    pg_sys::INT2OID,
    pg_sys::INT4OID,
    pg_sys::INT8OID,
    pg_sys::NUMERICOID,
    pg_sys::TEXTOID,
    pg_sys::UUIDOID,
    pg_sys::VARCHAROID,
];

/// Examines the expressions as stored, before SQL functions are inlined, so the result never changes for an index.
pub unsafe fn needs_reverse_entries(index: Relation) -> bool {
    read_expression_lists(index)
        .into_iter()
        .any(|list| may_be_nondeterministic(list, null_mut()) || concatenates_variable_format(list, null_mut()))
}

/// Ignores `concatenates_variable_format`. Such an index of format version 2 has no marker, and the rows outside it must
/// stay writable.
pub unsafe fn has_nondeterministic_predicate(index: Relation) -> bool {
    may_be_nondeterministic(read_expressions(index, pg_sys::Anum_pg_index_indpred), null_mut())
}

/// Returns the expressions and the predicate as stored. `RelationGetIndexExpressions` and `RelationGetIndexPredicate` fold
/// constants, which calls the table owner's functions as the current user.
pub(super) unsafe fn read_expression_lists(index: Relation) -> [*mut Node; 2] {
    [pg_sys::Anum_pg_index_indexprs, pg_sys::Anum_pg_index_indpred].map(|each| read_expressions(index, each))
}

/// `attribute` is a column of `pg_index` that holds expressions. Returns null if it is null.
unsafe fn read_expressions(index: Relation, attribute: u32) -> *mut Node {
    let cache = pg_sys::SysCacheIdentifier::INDEXRELID as i32;
    let mut is_null = false;
    let text = pg_sys::SysCacheGetAttr(cache, (*index).rd_indextuple, attribute as i16, &mut is_null);
    if is_null { null_mut() } else { pg_sys::stringToNode(pg_sys::text_to_cstring(text.cast_mut_ptr())).cast() }
}

/// `text || value` calls the output function of the value's type, which may read a setting such as `bytea_output`.
#[pg_guard]
unsafe extern "C-unwind" fn concatenates_variable_format(node: *mut Node, context: *mut c_void) -> bool {
    let has_variable_format = |operation: &pg_sys::OpExpr| {
        let mut types =
            ffi::iter_pointers(operation.args).map(|each: *mut Node| pg_sys::getBaseType(pg_sys::exprType(each)));
        matches!(pg_sys::get_opcode(operation.opno).to_u32(), pg_sys::F_TEXTANYCAT | pg_sys::F_ANYTEXTCAT)
            && types.any(|oid| !FIXED_FORMAT_TYPES.contains(&oid))
    };
    pgrx::is_a(node, NodeTag::T_OpExpr) && has_variable_format(&*node.cast())
        || pg_sys::expression_tree_walker(node, Some(concatenates_variable_format), context)
}

#[pg_guard]
unsafe extern "C-unwind" fn may_be_nondeterministic(node: *mut Node, context: *mut c_void) -> bool {
    let Some(Node { type_: tag }) = node.as_ref() else { return false };
    let is_built_in = |function: Oid| function.to_u32() < pg_sys::FirstGenbkiObjectId;
    let is_deterministic = match tag {
        NodeTag::T_Var => (*node.cast::<pg_sys::Var>()).varattno > 0,
        NodeTag::T_OpExpr | NodeTag::T_DistinctExpr | NodeTag::T_NullIfExpr => {
            is_built_in((*node.cast::<pg_sys::OpExpr>()).opno)
        }
        NodeTag::T_ScalarArrayOpExpr => is_built_in((*node.cast::<pg_sys::ScalarArrayOpExpr>()).opno),
        NodeTag::T_FuncExpr => {
            let call = &*node.cast::<pg_sys::FuncExpr>();
            let casts = [pg_sys::CoercionForm::COERCE_EXPLICIT_CAST, pg_sys::CoercionForm::COERCE_IMPLICIT_CAST];
            is_built_in(call.funcid)
                && (casts.contains(&call.funcformat)
                    || DETERMINISTIC_FUNCTIONS.contains(&CStr::from_ptr(pg_sys::get_func_name(call.funcid))))
        }
        NodeTag::T_CoerceViaIO => {
            let cast = &*node.cast::<pg_sys::CoerceViaIO>();
            [cast.resulttype, pg_sys::exprType(cast.arg.cast())].iter().all(|oid| FIXED_FORMAT_TYPES.contains(oid))
        }
        NodeTag::T_List
        | NodeTag::T_Const
        | NodeTag::T_RelabelType
        | NodeTag::T_CollateExpr
        | NodeTag::T_BoolExpr
        | NodeTag::T_NullTest
        | NodeTag::T_BooleanTest
        | NodeTag::T_CoalesceExpr
        | NodeTag::T_CaseExpr
        | NodeTag::T_CaseTestExpr
        | NodeTag::T_ArrayExpr
        | NodeTag::T_ArrayCoerceExpr => true,
        _ => false,
    };
    !is_deterministic || pg_sys::expression_tree_walker(node, Some(may_be_nondeterministic), context)
}

pub fn build_reverse_key(row_key: &[u8]) -> Bytes {
    [&[REVERSE_ENTRY_PREFIX], row_key].concat().into()
}

pub fn build_reverse_row(entry_key: &[u8]) -> Bytes {
    RowBuilder::new().push(Value::Bytes(entry_key)).to_bytes()
}

impl IndexLayout {
    /// Does nothing if the index has no reverse entries. The lock on the row protects its reverse entry.
    #[inline]
    pub fn write_reverse_entry(
        &self,
        transaction: &mut StorageTransaction,
        row_key: &[u8],
        entry_key: &[u8],
        replaced: Replaced,
        command: CommandId,
    ) -> Result<()> {
        if !self.has_reverse_entries {
            return Ok(());
        }
        transaction.write(self.id, build_reverse_key(row_key), replaced, Some(build_reverse_row(entry_key)), command)
    }

    /// Records that each entry of the index has its reverse entry, if it needs one.
    pub fn write_marker(&self, transaction: &mut StorageTransaction, command: CommandId) -> Result<()> {
        self.write_reverse_entry(transaction, &[], &[], Replaced::Nothing, command)
    }

    /// Returns whether a row that has no reverse entry is certain to have no entry.
    pub fn has_marker(&self) -> bool {
        transaction::with(|transaction| self.read_reverse_entries(transaction, &[Bytes::new()]))[0].is_some()
    }

    /// Raises an error unless `has_marker` is true.
    pub unsafe fn check_marker(&self) {
        if !self.has_marker() {
            let name = CStr::from_ptr(pg_sys::get_rel_name(self.oid)).to_string_lossy();
            Report::new(
                "55000",
                format!("index \"{name}\" has an earlier format version, and may hold this row under another value"),
            )
            .with_hint("REINDEX it.")
            .raise();
        }
    }

    /// Reads the reverse entries of locked rows with one request, which also puts them in the row cache.
    pub fn read_reverse_entries(
        &self,
        transaction: &mut StorageTransaction,
        row_keys: &[Bytes],
    ) -> Result<Vec<Option<Row>>> {
        let keys: Vec<_> = row_keys.iter().map(|row_key| build_reverse_key(row_key)).collect();
        block_on(transaction.get_many(self.id, &keys, Snapshot::at(transaction.get_newest_known_lsn())))
    }

    /// Deletes the reverse entry of a locked row, if it has one, and returns the key of its entry.
    pub fn take_reverse_entry(&self, row_key: &[u8], command: CommandId) -> Option<Bytes> {
        let key = build_reverse_key(row_key);
        transaction::with(|transaction| {
            let snapshot = Snapshot::at(transaction.get_newest_known_lsn());
            let Some(reverse_entry) = block_on(transaction.get(self.id, &key, snapshot))? else { return Ok(None) };
            transaction.update(self.id, &key[..], reverse_entry.origin, None, command)?;
            self.decode_reverse_row(row_key, &reverse_entry.row).map(Some)
        })
    }

    fn decode_reverse_row(&self, row_key: &[u8], row: &Bytes) -> Result<Bytes> {
        match RowReader::new(row).next() {
            Some(Ok(Value::Bytes(entry_key))) => Ok(row.slice_ref(entry_key)),
            _ => Err(error!(Corrupt, "the reverse entry of row {row_key:?} in index {} has no entry key", self.id)),
        }
    }

    /// Returns the keys of a row's reverse entry, whose row is `reverse_row`, and of the entries that it names.
    pub fn list_entry_keys(&self, row_key: &[u8], reverse_row: &Bytes) -> Result<BTreeSet<Bytes>> {
        let (content, reverse_key) = (self.decode_reverse_row(row_key, reverse_row)?, build_reverse_key(row_key));
        if self.tokens.is_none() {
            return Ok([content, reverse_key].into());
        }
        let keys = TokenLayout::decode_token_list(&content).map(|token| token.build_entry_key(row_key));
        Ok(keys.chain([reverse_key]).collect())
    }

    /// Returns whether the index has the entry `entry_key` for the locked row `row_key`.
    pub fn has_entry(&self, entry_key: &Bytes, row_key: &[u8]) -> bool {
        let entry = transaction::with(|transaction| {
            block_on(transaction.get(self.id, entry_key, Snapshot::at(transaction.get_newest_known_lsn())))
        });
        entry.is_some_and(|entry| self.get_row_key(entry_key, &entry.row) == row_key)
    }
}
