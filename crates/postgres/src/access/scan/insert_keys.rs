//! Locks the unique keys of a multi-row INSERT in batches, before its rows take their values from a sequence with CACHE 1.
//! Each such value would otherwise wait for the duplicate check of the previous row.
//!
//! **Invariant.** A row takes its sequence values only after the earlier rows were inserted. While the input runs ahead,
//! these calls return null, and `SequenceColumns::fill_row` evaluates its columns again when the executor asks for the row.

use foldhash::HashSet;
use pgrx::pg_sys::{self, Node, NodeTag, TupleTableSlot};

use super::batch_locks::lock_absent_keys;
use super::early_errors::{needs_row_order, postpone_error};
use super::waits::{may_constraint_wait, may_expression_wait};
use crate::access::index::{IndexKind, IndexLayout};
use crate::access::relation::{self, TableLayout};
use crate::access::sequence;
use crate::pg::ffi;
use crate::pg::nodes::contains_node;
use crate::transaction;

/// The input columns that call `nextval`, with their positions, in the order of evaluation. Lives in the query's memory.
#[derive(Clone, Copy)]
pub struct SequenceColumns(&'static [(usize, *mut pg_sys::ExprState)]);

/// Returns the only call of `nextval` in `expression`, if the rest consists of constants and strict functions.
unsafe fn find_sequence_call(expression: *mut Node) -> Option<*mut Node> {
    use NodeTag::{T_CoerceViaIO, T_Const, T_FuncExpr, T_List, T_OpExpr, T_RelabelType};
    let mut calls = Vec::new();
    // Any other node could not be evaluated again later, or could fail for a null.
    let has_other_node = contains_node(expression, |node| {
        if (*node).type_ == T_FuncExpr && (*node.cast::<pg_sys::FuncExpr>()).funcid.to_u32() == pg_sys::F_NEXTVAL {
            calls.push(node);
        }
        !matches!((*node).type_, T_CoerceViaIO | T_Const | T_FuncExpr | T_List | T_OpExpr | T_RelabelType)
    });
    (!has_other_node).then_some(())?;
    let &[call] = &calls[..] else { return None };
    let argument = ffi::iter_pointers::<pg_sys::Const>((*call.cast::<pg_sys::FuncExpr>()).args).next()?;
    let is_ordered = pgrx::is_a(argument.cast(), NodeTag::T_Const)
        && sequence::has_cache_of_one(((*argument).constvalue.value() as u32).into());
    (is_ordered && !pg_sys::contain_nonstrict_functions(expression)).then_some(call)
}

/// Returns the expression of an output column of `plan`, or that of each row if the column comes from a VALUES list.
unsafe fn list_expressions(plan: *mut pg_sys::Plan, output: *mut Node) -> Vec<*mut Node> {
    if (*plan).type_ != NodeTag::T_ValuesScan || !(*plan).qual.is_null() || !pgrx::is_a(output, NodeTag::T_Var) {
        return vec![output];
    }
    let Ok(index) = usize::try_from((*output.cast::<pg_sys::Var>()).varattno - 1) else { return vec![output] };
    let rows = ffi::iter_pointers::<pg_sys::List>((*plan.cast::<pg_sys::ValuesScan>()).values_lists);
    rows.map(|row| (*(*row).elements.add(index)).ptr_value.cast()).collect()
}

/// PostgreSQL evaluates a row of a VALUES list from left to right, and then the other output columns.
unsafe fn get_evaluation_rank(output: *mut Node) -> i16 {
    if pgrx::is_a(output, NodeTag::T_Var) { (*output.cast::<pg_sys::Var>()).varattno } else { i16::MAX }
}

/// Iterates over the indexes whose keys are checked at once, and depend on none of `positions`.
fn iter_independent_indexes<'a>(
    layout: &'a TableLayout,
    positions: &[usize],
) -> impl Iterator<Item = &'a IndexLayout> + Clone {
    let indexes = layout.primary_key.iter().chain(&layout.secondary_indexes).map(|index| &**index);
    indexes.filter(|index| {
        matches!(index.kind, IndexKind::RowKey | IndexKind::Unique)
            && index.referenced_columns.as_ref().is_some_and(|all| !all.iter().any(|each| positions.contains(each)))
    })
}

/// Returns whether the unique keys that depend on none of the columns at `positions` can be computed before their row's insert.
pub unsafe fn can_compute_keys(table: pg_sys::Relation, positions: &[usize]) -> bool {
    iter_independent_indexes(&relation::get_layout(table), positions).filter(|index| index.is_computed).all(|index| {
        let index = relation::open_relation(index.oid);
        !needs_row_order(pg_sys::RelationGetIndexExpressions(index.as_ptr()).cast())
            && !needs_row_order(pg_sys::RelationGetIndexPredicate(index.as_ptr()).cast())
    })
}

/// Locks those keys for the row that `get_row` makes of each of `inputs`. Returns `None` if one exists or is locked.
pub unsafe fn lock_unique_keys<T: Copy>(
    table: pg_sys::Relation,
    positions: &[usize],
    inputs: &[T],
    get_row: impl Fn(T) -> *mut TupleTableSlot,
) -> Option<()> {
    let layout = relation::get_layout(table);
    let mut indexes = iter_independent_indexes(&layout, positions);
    transaction::with_active(|transaction| transaction.reserve_cached_locks(inputs.len() * indexes.clone().count()));
    indexes.try_for_each(|index| {
        let mut keys = Vec::new();
        // The insert of the row that fails raises the error again.
        ffi::with_temporary_context(|| {
            postpone_error(pg_sys::CurrentMemoryContext, || {
                for key in inputs.iter().filter_map(|&input| index.compute_key(get_row(input))) {
                    keys.extend(key.is_constrained.then(|| key.values.to_bytes()));
                }
            })
        });
        lock_absent_keys(if index.kind == IndexKind::RowKey { layout.id } else { index.id }, &keys)
    })
}

impl SequenceColumns {
    /// Returns `None` unless `statement` has such columns, and a unique key without them. Adds their calls to `postponed_calls`.
    pub unsafe fn find(statement: &pg_sys::ModifyTableState, postponed_calls: &mut HashSet<*mut Node>) -> Option<Self> {
        let (plan, input) = (&*statement.ps.plan.cast::<pg_sys::ModifyTable>(), (*statement.ps.lefttree).plan);
        // That node evaluates its columns more often than it returns rows, and they may return sets.
        ((*input).type_ != NodeTag::T_ProjectSet).then_some(())?;
        let is_used_once = |output: *mut Node| {
            let flags = pg_sys::PVC_RECURSE_AGGREGATES | pg_sys::PVC_RECURSE_WINDOWFUNCS;
            let columns = ffi::iter_pointers(pg_sys::pull_var_clause((*input).targetlist.cast(), flags as i32));
            columns.filter(|&column| pg_sys::equal(column, output.cast())).count() <= 1
        };
        let mut columns = Vec::new();
        for (position, entry) in ffi::iter_pointers::<pg_sys::TargetEntry>((*input).targetlist).enumerate() {
            let expressions = list_expressions(input, (*entry).expr.cast());
            let calls: Option<Vec<_>> = expressions.iter().map(|&expression| find_sequence_call(expression)).collect();
            if let Some(calls) = calls
                && expressions.iter().all(|expression| pg_sys::equal(expression.cast(), expressions[0].cast()))
                && is_used_once((*entry).expr.cast())
            {
                postponed_calls.extend(calls);
                columns.push((get_evaluation_rank((*entry).expr.cast()), (position, expressions[0])));
            }
        }
        columns.sort_by_key(|&(rank, _)| rank);
        let columns = Vec::from_iter(columns.into_iter().map(|(_, column)| column));
        let positions = Vec::from_iter(columns.iter().map(|&(position, _)| position));
        positions.first()?;
        let target = &*statement.resultRelInfo;
        let layout = relation::get_layout(target.ri_RelationDesc);
        let default_columns = sequence::get_volatile_default_columns(target.ri_RelationDesc, &layout);
        let can_lock_ahead =
            iter_independent_indexes(&layout, &[&positions, default_columns].concat()).next().is_some()
                && can_compute_keys(target.ri_RelationDesc, &positions)
                && !super::has_other_trigger(target.ri_RelationDesc, pg_sys::TRIGGER_TYPE_INSERT)
                && !may_constraint_wait(target.ri_RelationDesc)
                && ![plan.returningLists, plan.withCheckOptionLists]
                    .into_iter()
                    .any(|list| may_expression_wait(list.cast()));
        let _switch = ffi::ContextSwitch::new((*statement.ps.state).es_query_cxt);
        let compile_column = |(position, expression): (usize, *mut Node)| {
            (position, pg_sys::ExecInitExpr(expression.cast(), std::ptr::null_mut()))
        };
        can_lock_ahead.then(|| Self(ffi::copy_slice(&Vec::from_iter(columns.into_iter().map(compile_column)))))
    }

    /// `slot` must be virtual. Its new values last until the executor asks for the next row.
    pub unsafe fn fill_row(self, state: *mut pg_sys::EState, slot: *mut TupleTableSlot) {
        let context = pg_sys::MakePerTupleExprContext(state);
        let _switch = ffi::ContextSwitch::new((*context).ecxt_per_tuple_memory);
        for &(position, expression) in self.0 {
            let evaluate = (*expression).evalfunc.expect("a compiled expression can be evaluated");
            let null_flag = (*slot).tts_isnull.add(position);
            *(*slot).tts_values.add(position) = ffi::call_guarded!(evaluate(expression, context, null_flag));
        }
    }

    /// Locks the keys of the rows in `slots` that lack these columns. Returns `None` if another transaction holds one.
    pub unsafe fn lock_other_keys(self, table: pg_sys::Relation, slots: &[*mut TupleTableSlot]) -> Option<()> {
        lock_unique_keys(table, &Vec::from_iter(self.0.iter().map(|&(position, _)| position)), slots, |slot| slot)
    }
}
