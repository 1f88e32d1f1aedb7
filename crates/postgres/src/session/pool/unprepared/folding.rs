//! Decides whether a query behaves the same with a generic plan as with one that has its parameters' values.
//!
//! The planner evaluates the *foldable* expressions, which are immutable and depend only on constants and parameters. That raises
//! their errors even if no row needs them, and can remove other expressions with their errors and effects.
//!
//! **Invariant.** A generic plan runs only if folding could remove nothing, and only after `Folding::evaluate_calls`.

use std::ffi::c_void;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Node, NodeTag, Oid};

use super::trees::{PlanNode, is_scalar_expression, visit_nodes};
use crate::pg::ffi;
use crate::transaction::catalog::{find_cached_row, get_form};

pub const SQL_LANGUAGE_OID: u32 = 14;

/// Points into the memory context that was current in `analyze`.
#[derive(Default)]
pub struct Folding {
    /// The foldable expressions that apply a function to a parameter.
    calls: Vec<*mut pg_sys::ExprState>,
    call_context: *mut pg_sys::ExprContext,
    /// The parameters that are operands of a condition or a computation, which a null would fold.
    operand_numbers: Vec<i32>,
}

struct Analysis {
    folding: Folding,
    /// Compiled after the traversal, because an error inside that would bypass the caller's error handling.
    calls: Vec<*mut Node>,
    /// The current node is a whole column value, or an argument of a function that is not strict.
    accepts_null: bool,
}

pub unsafe fn is_foldable(expression: *mut Node) -> bool {
    use NodeTag::{T_CaseWhen, T_CoerceToDomain, T_CollateExpr, T_Const, T_List, T_NamedArgExpr, T_Param};
    if let Some(coercion) = pgrx::is_a(expression, NodeTag::T_ArrayCoerceExpr).then_some(expression) {
        let pg_sys::ArrayCoerceExpr { arg, elemexpr, .. } = *coercion.cast();
        // The planner leaves the constraints of the elements' domain to the executor.
        let mut has_domain = false;
        visit_nodes(elemexpr.cast(), &mut |node| has_domain |= (*node).type_ == T_CoerceToDomain);
        return !has_domain && is_foldable(arg.cast()) && !pg_sys::contain_mutable_functions(coercion);
    }
    let mut is_constant = !expression.is_null() && !matches!((*expression).type_, T_CaseWhen | T_List | T_NamedArgExpr);
    visit_nodes(expression, &mut |node| {
        is_constant &= match (*node).type_ {
            T_Param => (*node.cast::<pg_sys::Param>()).paramkind == pg_sys::ParamKind::PARAM_EXTERN,
            T_Const | T_List => true,
            NodeTag::T_FuncExpr => !(*node.cast::<pg_sys::FuncExpr>()).funcretset,
            tag => is_scalar_expression(tag) && !matches!(tag, T_CoerceToDomain | T_CollateExpr),
        }
    });
    is_constant && !pg_sys::contain_mutable_functions(expression)
}

#[pg_guard]
unsafe extern "C-unwind" fn is_immutable_procedure(function: Oid, _context: *mut c_void) -> bool {
    function.to_u32() >= pg_sys::FirstNormalObjectId
        && find_cached_row(pg_sys::SysCacheIdentifier::PROCOID, function).is_none_or(|tuple| {
            let row = get_form::<pg_sys::FormData_pg_proc>(tuple);
            row.prolang.to_u32() >= SQL_LANGUAGE_OID && row.provolatile as u8 == pg_sys::PROVOLATILE_IMMUTABLE
        })
}

/// Returns whether `query` calls a user's function that the planner may run. Such a function is often immutable only in name.
pub unsafe fn has_immutable_procedure(query: *mut pg_sys::Query) -> bool {
    let mut is_found = false;
    visit_nodes(query.cast(), &mut |node| {
        is_found |= pg_sys::check_functions_in_node(node, Some(is_immutable_procedure), std::ptr::null_mut());
    });
    is_found
}

/// Returns whether the foldable `expression` could be null although none of its parameters is.
unsafe fn may_compute_null(expression: *mut Node) -> bool {
    use NodeTag::*;
    // The built-in operators and casts of dates, numbers, strings and intervals always return a value.
    let is_total = |function: Oid, arguments| {
        function.to_u32() < pg_sys::FirstNormalObjectId
            && ffi::iter_pointers::<Node>(arguments).next().is_some_and(|argument| {
                let (mut category, mut is_preferred) = (0, false);
                pg_sys::get_type_category_preferred(pg_sys::exprType(argument), &mut category, &mut is_preferred);
                b"DNST".contains(&(category as u8))
            })
    };
    let mut may_be_null = false;
    visit_nodes(expression, &mut |node| {
        may_be_null |= match (*node).type_ {
            T_ArrayCoerceExpr | T_ArrayExpr | T_CaseTestExpr | T_CoerceViaIO => false,
            T_Const | T_List | T_Param | T_RelabelType => false,
            T_FuncExpr => {
                use pg_sys::CoercionForm::{COERCE_EXPLICIT_CAST, COERCE_IMPLICIT_CAST};
                let call = &*node.cast::<pg_sys::FuncExpr>();
                !matches!(call.funcformat, COERCE_EXPLICIT_CAST | COERCE_IMPLICIT_CAST)
                    || !is_total(call.funcid, call.args)
            }
            T_OpExpr => !is_total((*node.cast::<pg_sys::OpExpr>()).opno, (*node.cast::<pg_sys::OpExpr>()).args),
            _ => true,
        }
    });
    may_be_null
}

/// Returns whether a generic plan may evaluate the foldable `expression` for each row. That holds for the built-in operators and
/// casts, which are cheap and send no notice.
unsafe fn can_repeat_calls(expression: *mut Node) -> bool {
    use pg_sys::CoercionForm::{COERCE_EXPLICIT_CAST, COERCE_IMPLICIT_CAST};
    let is_built_in = |object: Oid| object.to_u32() < pg_sys::FirstNormalObjectId;
    let mut can_repeat = true;
    visit_nodes(expression, &mut |node| {
        can_repeat &= match (*node).type_ {
            NodeTag::T_FuncExpr => {
                let call = &*node.cast::<pg_sys::FuncExpr>();
                is_built_in(call.funcid) && matches!(call.funcformat, COERCE_EXPLICIT_CAST | COERCE_IMPLICIT_CAST)
            }
            NodeTag::T_OpExpr | NodeTag::T_DistinctExpr | NodeTag::T_NullIfExpr => {
                is_built_in((*node.cast::<pg_sys::OpExpr>()).opno)
            }
            NodeTag::T_ScalarArrayOpExpr => is_built_in((*node.cast::<pg_sys::ScalarArrayOpExpr>()).opno),
            NodeTag::T_CoerceViaIO => {
                Some(pg_sys::exprType(node)).is_some_and(|oid| is_built_in(oid) && oid != pg_sys::TSQUERYOID)
            }
            _ => true,
        }
    });
    can_repeat
}

/// Returns whether a foldable argument of `node` decides if another one is evaluated.
unsafe fn has_foldable_condition(node: *mut Node) -> bool {
    let list_nodes = |list| Vec::from_iter(ffi::iter_pointers::<Node>(list));
    let conditions = match (*node).type_ {
        NodeTag::T_BoolExpr => list_nodes((*node.cast::<pg_sys::BoolExpr>()).args),
        NodeTag::T_CaseExpr => vec![(*node.cast::<pg_sys::CaseExpr>()).arg.cast()],
        NodeTag::T_CaseWhen => vec![(*node.cast::<pg_sys::CaseWhen>()).expr.cast()],
        NodeTag::T_CoalesceExpr => {
            list_nodes((*node.cast::<pg_sys::CoalesceExpr>()).args).into_iter().rev().skip(1).collect()
        }
        _ => Vec::new(),
    };
    conditions.into_iter().any(|condition| is_foldable(condition))
}

impl Analysis {
    unsafe fn add_foldable_expression(&mut self, expression: *mut Node) {
        use NodeTag::{T_ArrayExpr, T_Const, T_List, T_Param, T_RelabelType};
        let mut has_call = false;
        visit_nodes(expression, &mut |node| match (*node).type_ {
            T_Param if !self.accepts_null => self.folding.operand_numbers.push((*node.cast::<pg_sys::Param>()).paramid),
            T_ArrayExpr | T_Const | T_List | T_Param | T_RelabelType => {}
            _ => has_call = true,
        });
        if has_call {
            self.calls.push(expression);
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn needs_values(node: *mut Node, context: *mut c_void) -> bool {
    use NodeTag::*;
    let (Some(&Node { type_: tag }), analysis) = (node.as_ref(), context.cast::<Analysis>()) else { return false };
    if (tag == T_Param || is_scalar_expression(tag)) && is_foldable(node) {
        (*analysis).add_foldable_expression(node);
        return !can_repeat_calls(node) || (!(*analysis).accepts_null && may_compute_null(node));
    }
    let accepts_null = (*analysis).accepts_null;
    (*analysis).accepts_null = match tag {
        T_List => accepts_null,
        T_FuncExpr => !pg_sys::func_strict((*node.cast::<pg_sys::FuncExpr>()).funcid),
        _ => tag == T_TargetEntry,
    };
    let is_known = is_scalar_expression(tag)
        || matches!(
            tag,
            T_Aggref | T_CaseTestExpr | T_Const | T_List | T_Param | T_RangeTblFunction | T_SQLValueFunction
        )
        || matches!(tag, T_SubPlan | T_TargetEntry | T_Var | T_WithCheckOption);
    let result = !is_known
        || has_foldable_condition(node)
        || pg_sys::expression_tree_walker_impl(node, Some(needs_values), context);
    (*analysis).accepts_null = accepts_null;
    result
}

impl Folding {
    /// `nodes` are those of a generic plan. Returns `None` if its statement must be planned with the values.
    pub unsafe fn analyze(nodes: &[PlanNode]) -> Option<Self> {
        let mut analysis = Analysis { folding: Self::default(), calls: Vec::new(), accepts_null: true };
        for node in nodes {
            // Only a list of conditions has bare expressions as its elements.
            let lists = node.expressions.iter().filter(|list| pgrx::is_a(list.cast(), NodeTag::T_List));
            let is_gated = lists.flat_map(|&list| ffi::iter_pointers(list)).any(|condition| is_foldable(condition));
            if is_gated || node.expressions.iter().any(|list| needs_values(list.cast(), (&raw mut analysis).cast())) {
                return None;
            }
        }
        if !analysis.calls.is_empty() {
            let compile_call = |call: *mut Node| pg_sys::ExecInitExpr(call.cast(), std::ptr::null_mut());
            analysis.folding.calls = analysis.calls.into_iter().map(compile_call).collect();
            analysis.folding.call_context = pg_sys::CreateStandaloneExprContext();
        }
        Some(analysis.folding)
    }

    pub fn accepts_nulls(&self, parameter_numbers: &[i32]) -> bool {
        !parameter_numbers.iter().any(|number| self.operand_numbers.contains(number))
    }

    /// Raises the error that planning with `parameters` would raise.
    #[inline]
    pub unsafe fn evaluate_calls(&self, parameters: pg_sys::ParamListInfo) {
        for &call in &self.calls {
            (*self.call_context).ecxt_param_list_info = parameters;
            ffi::evaluate_filter(call, self.call_context, std::ptr::null_mut());
            pg_sys::MemoryContextReset((*self.call_context).ecxt_per_tuple_memory);
        }
    }
}
