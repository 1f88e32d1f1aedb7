//! Turns the conditions of a scan into *terms*, and decides from a row's terms whether it may match.

use std::ops::Range;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, Datum, FmgrInfo, Oid, Relation};
use waterline_types::KeyRange;

use super::tokens::{
    HASH_SUPPORT_NUMBER, Token, TokenColumn, TokenLayout, find_support_function, get_support_function,
};
use crate::pg::ffi;

/// A Boolean consistent function is tried with every combination of up to this many unknown terms.
const MAX_ENUMERATED_TERMS: usize = 8;
/// A query with this many terms or alternatives takes no further alternative, since each candidate is checked against all.
const MAX_COMBINED_TERMS: usize = 64;

/// Whether a row has a term. The representation is that of `GinTernaryValue`, and for the first two that of `bool`.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum Presence {
    Absent = 0,
    Present = 1,
    Unknown = 2,
}

pub enum Term {
    Exact(Token),
    Partial(PartialMatch),
}

/// All tokens from `start` on that the operator class accepts, such as the lexemes with a prefix.
pub struct PartialMatch {
    column: TokenColumn,
    start: Datum,
    strategy: u16,
    extra_data: Datum,
    compare: Option<*mut FmgrInfo>,
    compare_partial: *mut FmgrInfo,
}

impl PartialMatch {
    /// Returns a range that has the entries of all matching tokens.
    pub unsafe fn get_entry_range(&self) -> KeyRange {
        let start = if self.column.codec.is_ordered() && !self.column.is_null_pointer(self.start) {
            self.column.encode_token(Some(self.start)).build_entry_key(&[])
        } else {
            self.column.get_empty_item_token().build_entry_key(&KeyRange::ALL.end)
        };
        KeyRange { start, end: self.column.encode_token(None).build_entry_key(&[]) }
    }

    /// Returns whether the `token` of an entry matches, or `None` if neither it nor any later one does.
    pub unsafe fn match_token(&self, token: &[u8], entry_row: &[u8]) -> Option<bool> {
        let (collation, is_ordered) = (self.column.collation, self.column.codec.is_ordered());
        let value = self.column.decode_datum(token, entry_row);
        let precedes_start =
            |compare| (pg_sys::FunctionCall2Coll(compare, collation, value, self.start).value() as i32) < 0;
        if !is_ordered && self.compare.is_some_and(precedes_start) {
            return Some(false);
        }
        let (function, strategy) = (self.compare_partial, self.strategy.into());
        let order = pg_sys::FunctionCall4Coll(function, collation, self.start, value, strategy, self.extra_data);
        let order = order.value() as i32;
        (order <= 0 || !is_ordered).then_some(order == 0)
    }
}

/// The right operand of an indexed operator.
pub struct QueryArgument {
    pub column_index: usize,
    pub strategy: u16,
    /// Invalid for the operator class's own input type.
    pub type_oid: Oid,
    pub value: Option<Datum>,
}

/// A consistent function with its constant arguments.
struct ConsistentCall {
    function: *mut FmgrInfo,
    is_ternary: bool,
    collation: Oid,
    strategy: u16,
    query: Datum,
    token_count: usize,
    extra_data: Datum,
    tokens: Datum,
    null_flags: Datum,
}

impl ConsistentCall {
    unsafe fn may_match(&self, presences: &[Presence]) -> bool {
        let &Self { function, collation, query, extra_data, tokens, null_flags, .. } = self;
        let mut arguments = presences[..self.token_count].to_vec();
        let (strategy, count) = (self.strategy.into(), self.token_count.into());
        if self.is_ternary {
            let check = arguments.as_mut_ptr().into();
            let result = pg_sys::FunctionCall7Coll(
                function, collation, check, strategy, query, count, extra_data, tokens, null_flags,
            );
            return result.value() as u8 != Presence::Absent as u8;
        }
        let unknown_terms: Vec<_> =
            (0..self.token_count).filter(|&term| presences[term] == Presence::Unknown).collect();
        unknown_terms.len() > MAX_ENUMERATED_TERMS
            || (0..1_u32 << unknown_terms.len()).any(|absent_mask| {
                for (bit, &term) in unknown_terms.iter().enumerate() {
                    arguments[term] = if absent_mask >> bit & 1 == 1 { Presence::Absent } else { Presence::Present };
                }
                let mut needs_recheck = true;
                let (check, recheck) = (arguments.as_mut_ptr().into(), (&raw mut needs_recheck).into());
                let result = pg_sys::FunctionCall8Coll(
                    function, collation, check, strategy, query, count, extra_data, recheck, tokens, null_flags,
                );
                result.value() as u8 != 0
            })
    }
}

struct Condition {
    terms: Range<usize>,
    /// A row that has none of `terms` does not match.
    needs_term: bool,
    consistent: Option<ConsistentCall>,
}

/// Valid while the index is open and the arguments' values exist.
pub struct Query {
    /// Holds what the operator classes have extracted.
    context: pg_sys::MemoryContext,
    pub terms: Vec<Term>,
    /// A row may match if it satisfies all conditions of any alternative.
    alternatives: Vec<Vec<Condition>>,
}

impl Query {
    pub unsafe fn new(index: Relation, layout: &TokenLayout, arguments: impl Iterator<Item = QueryArgument>) -> Self {
        // After an error, a scan's state is dropped later than the executor's memory.
        let context = ffi::create_context(pg_sys::TopMemoryContext, c"Waterline inverted index query");
        let mut query = Self { context, terms: Vec::new(), alternatives: Vec::new() };
        query.add_alternative(index, layout, arguments);
        query
    }

    pub(super) fn can_add_alternative(&self) -> bool {
        self.terms.len().max(self.alternatives.len()) < MAX_COMBINED_TERMS
    }

    /// Extends the query to the rows that satisfy all of `arguments`.
    pub(super) unsafe fn add_alternative(
        &mut self,
        index: Relation,
        layout: &TokenLayout,
        arguments: impl Iterator<Item = QueryArgument>,
    ) {
        let mut conditions = Vec::new();
        for argument in arguments {
            let _switch = ffi::ContextSwitch::new(self.context);
            let (first_term, column) = (self.terms.len(), &layout.columns[argument.column_index]);
            let (needs_term, consistent) = match argument.value {
                None => (true, None),
                Some(value) if layout.is_hash => {
                    self.add_hash_term(index, column, argument.type_oid, value);
                    (true, None)
                }
                Some(value) => self.add_gin_terms(index, column, &argument, value),
            };
            conditions.push(Condition { terms: first_term..self.terms.len(), needs_term, consistent });
        }
        self.alternatives.push(conditions);
    }

    unsafe fn add_hash_term(&mut self, index: Relation, column: &TokenColumn, type_oid: Oid, value: Datum) {
        let type_oid = if type_oid == Oid::INVALID { *(*index).rd_opcintype } else { type_oid };
        let function = pg_sys::get_opfamily_proc(*(*index).rd_opfamily, type_oid, type_oid, HASH_SUPPORT_NUMBER as i16);
        let hash_code = pg_sys::OidFunctionCall1Coll(function, column.collation, value);
        self.terms.push(Term::Exact(column.encode_token(Some(hash_code))));
    }

    /// Returns `Condition::needs_term` and `Condition::consistent`.
    unsafe fn add_gin_terms(
        &mut self,
        index: Relation,
        column: &TokenColumn,
        &QueryArgument { column_index, strategy, .. }: &QueryArgument,
        query: Datum,
    ) -> (bool, Option<ConsistentCall>) {
        let find_function = |number| find_support_function(index, column_index, number);
        let (mut count, mut search_mode) = (0_i32, pg_sys::GIN_SEARCH_MODE_DEFAULT);
        let (mut partial_flags, mut null_flags) = (null_mut::<bool>(), null_mut::<bool>());
        let mut extra_data = null_mut::<Datum>();
        let tokens = pg_sys::FunctionCall7Coll(
            get_support_function(index, column_index, pg_sys::GIN_EXTRACTQUERY_PROC),
            column.collation,
            query,
            (&raw mut count).into(),
            strategy.into(),
            (&raw mut partial_flags).into(),
            (&raw mut extra_data).into(),
            (&raw mut null_flags).into(),
            (&raw mut search_mode).into(),
        );
        let token_count = if tokens.is_null() { 0 } else { count.max(0) as usize };
        if null_flags.is_null() {
            null_flags = pg_sys::palloc0(token_count).cast();
        }
        let compare_partial = find_function(pg_sys::GIN_COMPARE_PARTIAL_PROC).filter(|_| !partial_flags.is_null());
        self.terms.extend((0..token_count).map(|position| {
            let value = (!*null_flags.add(position)).then(|| *tokens.cast_mut_ptr::<Datum>().add(position));
            match value.zip(compare_partial.filter(|_| *partial_flags.add(position))) {
                None => Term::Exact(column.encode_token(value)),
                Some((start, compare_partial)) => Term::Partial(PartialMatch {
                    column: column.clone(),
                    start,
                    strategy,
                    extra_data: if extra_data.is_null() { Datum::null() } else { *extra_data.add(position) },
                    compare: find_function(pg_sys::GIN_COMPARE_PROC),
                    compare_partial,
                }),
            }
        }));
        if search_mode == pg_sys::GIN_SEARCH_MODE_INCLUDE_EMPTY {
            self.terms.push(Term::Exact(column.get_empty_item_token()));
        }
        let ternary_function = find_function(pg_sys::GIN_TRICONSISTENT_PROC);
        let consistent = ConsistentCall {
            function: ternary_function
                .unwrap_or_else(|| get_support_function(index, column_index, pg_sys::GIN_CONSISTENT_PROC)),
            is_ternary: ternary_function.is_some(),
            collation: column.collation,
            strategy,
            query,
            token_count,
            extra_data: extra_data.into(),
            tokens,
            null_flags: null_flags.into(),
        };
        (search_mode < pg_sys::GIN_SEARCH_MODE_ALL, Some(consistent))
    }

    /// `presences` has an element for each term.
    pub(super) unsafe fn may_match(&self, presences: &[Presence]) -> bool {
        let may_satisfy = |condition: &Condition| {
            let presences = &presences[condition.terms.clone()];
            (!condition.needs_term || presences.iter().any(|&presence| presence != Presence::Absent))
                && condition.consistent.as_ref().is_none_or(|consistent| consistent.may_match(presences))
        };
        self.alternatives.iter().any(|conditions| conditions.iter().all(may_satisfy))
    }

    /// Returns whether a row that has none of the terms may match, so that the entries cannot find all matches.
    pub unsafe fn needs_table_scan(&self) -> bool {
        self.may_match(&vec![Presence::Absent; self.terms.len()])
    }
}

impl Drop for Query {
    fn drop(&mut self) {
        // SAFETY: only this value refers to the context, whose parent is never deleted.
        unsafe { pg_sys::MemoryContextDelete(self.context) };
    }
}
