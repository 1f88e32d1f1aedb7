//! Finds the comparisons in a scan's filter by which storage can skip files, row groups and rows. The executor still
//! applies the whole filter.

use std::ops::Bound;

use bytes::Bytes;
use pgrx::pg_sys::{self, Node, NodeTag, Oid};
use waterline_transaction::{ColumnRange, Scalar};
use waterline_types::{RowReader, Value};

use super::early_errors::suppress_error;
use crate::access::slot::ScanHints;
use crate::pg::codec::ValueCodec;
use crate::pg::ffi;
use crate::pg::nodes::contains_node;

const INTEGER_TYPES: [Oid; 3] = [pg_sys::INT2OID, pg_sys::INT4OID, pg_sys::INT8OID];
/// Their stored integers have the order of their values.
const TIME_TYPES: [Oid; 4] = [pg_sys::DATEOID, pg_sys::TIMEOID, pg_sys::TIMESTAMPOID, pg_sys::TIMESTAMPTZOID];

/// The parameters of bounds whose uncorrelated subqueries have not run. Those run when a row first reaches them.
#[derive(Default)]
pub struct PendingParameters(Vec<*const pg_sys::ParamExecData>);

impl PendingParameters {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub unsafe fn has_new_value(&self) -> bool {
        self.0.iter().any(|&parameter| (*parameter).execPlan.is_null())
    }

    /// Returns whether `bound` has any.
    unsafe fn add_parameters(&mut self, bound: *mut Node, hints: &ScanHints) -> bool {
        let (parameters, old_count) = ((*(*hints.node).ps.state).es_param_exec_vals, self.0.len());
        let parameters = list_parameter_ids(bound).into_iter().map(|id| parameters.add(id).cast_const());
        self.0.extend(parameters.filter(|&parameter| !(*parameter).execPlan.is_null()));
        self.0.len() > old_count
    }
}

pub unsafe fn find_column_ranges(hints: &ScanHints, pending: &mut PendingParameters) -> Vec<ColumnRange> {
    let conditions = (*(*hints.node).ps.plan).qual;
    // A volatile function must be called for the same rows as without the ranges.
    if conditions.is_null() || pg_sys::contain_volatile_functions(conditions.cast()) {
        return Vec::new();
    }
    let comparisons =
        ffi::iter_pointers::<Node>(conditions).filter(|&condition| (*condition).type_ == NodeTag::T_OpExpr);
    ffi::with_temporary_context(|| {
        comparisons.filter_map(|comparison| convert_comparison(&*comparison.cast(), hints, pending)).collect()
    })
}

/// Returns whether evaluating `bound` before the first row has no effect, and gives the value that it has at every row.
unsafe fn can_evaluate_early(bound: *mut Node, hints: &ScanHints) -> bool {
    // A stable function is constant only within one statement.
    pg_sys::is_pseudo_constant_clause(bound)
        && !pg_sys::contain_subplans(bound)
        && !(hints.is_in_cursor && pg_sys::contain_mutable_functions(bound))
}

/// Returns the ids of the executor's own parameters in `expression`.
unsafe fn list_parameter_ids(expression: *mut Node) -> Vec<usize> {
    let mut ids = Vec::new();
    contains_node(expression, |node| {
        if (*node).type_ == NodeTag::T_Param
            && let pg_sys::Param { paramkind: pg_sys::ParamKind::PARAM_EXEC, paramid, .. } = *node.cast()
        {
            ids.push(paramid as usize);
        }
        false
    });
    ids
}

unsafe fn convert_comparison(
    comparison: &pg_sys::OpExpr,
    hints: &ScanHints,
    pending: &mut PendingParameters,
) -> Option<ColumnRange> {
    let mut arguments = ffi::iter_pointers::<Node>(comparison.args);
    let (left, right) = (arguments.next()?, arguments.next()?);
    let is_reversed = (*left).type_ != NodeTag::T_Var;
    let (column, bound) = if is_reversed { (right, left) } else { (left, right) };
    if (*column).type_ != NodeTag::T_Var || !can_evaluate_early(bound, hints) {
        return None;
    }
    let (column, bound_type) = (&*column.cast::<pg_sys::Var>(), pg_sys::exprType(bound));
    let position = usize::try_from(column.varattno - 1).ok()?;
    let types = [column.vartype, bound_type];
    let is_ordered = types.iter().all(|type_oid| INTEGER_TYPES.contains(type_oid))
        || column.vartype == bound_type && TIME_TYPES.contains(&bound_type);
    let is_text = types == [pg_sys::TEXTOID; 2]
        && comparison.inputcollid != Oid::INVALID
        && pg_sys::get_collation_isdeterministic(comparison.inputcollid);
    let family = (*pg_sys::lookup_type_cache(column.vartype, pg_sys::TYPECACHE_BTREE_OPFAMILY as i32)).btree_opf;
    let strategy = pg_sys::get_op_opfamily_strategy(comparison.opno, family) as u32;
    if !(is_ordered && strategy != 0 || is_text && strategy == pg_sys::BTEqualStrategyNumber)
        || pending.add_parameters(bound, hints)
    {
        return None;
    }
    let evaluate = || evaluate_bound(bound, bound_type, (*hints.node).ps.ps_ExprContext);
    // The executor raises the error if a row reaches the comparison.
    let can_fail = !matches!((*bound).type_, NodeTag::T_Const | NodeTag::T_Param);
    let scalar = if can_fail { suppress_error(evaluate) } else { evaluate() }?;
    let (lower, upper) = match strategy {
        pg_sys::BTLessStrategyNumber => (Bound::Unbounded, Bound::Excluded(scalar)),
        pg_sys::BTLessEqualStrategyNumber => (Bound::Unbounded, Bound::Included(scalar)),
        pg_sys::BTEqualStrategyNumber => (Bound::Included(scalar.clone()), Bound::Included(scalar)),
        pg_sys::BTGreaterEqualStrategyNumber => (Bound::Included(scalar), Bound::Unbounded),
        _ => (Bound::Excluded(scalar), Bound::Unbounded),
    };
    let (lower, upper) = if is_reversed { (upper, lower) } else { (lower, upper) };
    Some(ColumnRange { position, lower, upper })
}

/// Returns the stored form of `bound`, unless it is null or exceptional.
unsafe fn evaluate_bound(bound: *mut Node, type_oid: Oid, context: *mut pg_sys::ExprContext) -> Option<Scalar> {
    let state = pg_sys::ExecInitExpr(bound.cast(), std::ptr::null_mut());
    let (evaluate, mut is_null) = ((*state).evalfunc?, false);
    let datum = ffi::call_guarded!(evaluate(state, context, &mut is_null));
    let mut encoding = Vec::new();
    if !is_null {
        ValueCodec::for_type(type_oid, -1).encode(datum, &mut encoding);
    }
    match RowReader::new(&encoding).next()?.ok()? {
        Value::Int(value) => Some(Scalar::Int(value.into())),
        Value::Bytes(bytes) => Some(Scalar::Bytes(Bytes::copy_from_slice(bytes))),
        _ => None,
    }
}
