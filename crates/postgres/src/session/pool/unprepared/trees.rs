//! Traverses queries and plans, and lists the kinds of node that the cache understands.

use std::ffi::c_void;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Node, NodeTag, Plan};

use crate::pg::ffi;

pub struct PlanNode {
    pub plan: *mut Plan,
    /// Each is a list, a single expression or null. Those of the node's children are not included.
    pub expressions: Vec<*mut pg_sys::List>,
}

/// Calls `visit` for `node` and all nodes below it, including those of subqueries.
pub unsafe fn visit_nodes(node: *mut Node, mut visit: &mut dyn FnMut(*mut Node)) {
    #[pg_guard]
    unsafe extern "C-unwind" fn visit_node(node: *mut Node, visit: *mut c_void) -> bool {
        !node.is_null() && {
            (*visit.cast::<&mut dyn FnMut(*mut Node)>())(node);
            match (*node).type_ {
                NodeTag::T_Query => pg_sys::query_tree_walker_impl(node.cast(), Some(visit_node), visit, 0),
                _ => pg_sys::expression_tree_walker_impl(node, Some(visit_node), visit),
            }
        }
    }
    visit_node(node, (&raw mut visit).cast());
}

/// Returns whether `node` has so few levels that the cache's traversals, whose stack frames are large, cannot exhaust the stack.
pub unsafe fn is_shallow(node: *mut Node) -> bool {
    const MAX_DEPTH: usize = 200;
    #[pg_guard]
    unsafe extern "C-unwind" fn is_too_deep(node: *mut Node, parent_depth: *mut c_void) -> bool {
        let mut depth = *parent_depth.cast::<usize>() + 1;
        match node.as_ref().map(|node| node.type_) {
            None => false,
            Some(_) if depth > MAX_DEPTH => true,
            Some(NodeTag::T_Query) => {
                pg_sys::query_tree_walker_impl(node.cast(), Some(is_too_deep), (&raw mut depth).cast(), 0)
            }
            Some(_) => pg_sys::expression_tree_walker_impl(node, Some(is_too_deep), (&raw mut depth).cast()),
        }
    }
    !is_too_deep(node, std::ptr::from_mut(&mut 0_usize).cast())
}

/// Returns whether a node with `tag` only computes a value from its arguments.
pub fn is_scalar_expression(tag: NodeTag) -> bool {
    use NodeTag::*;
    matches!(
        tag,
        T_ArrayCoerceExpr
            | T_ArrayExpr
            | T_BoolExpr
            | T_BooleanTest
            | T_CaseExpr
            | T_CaseWhen
            | T_CoalesceExpr
            | T_CoerceToDomain
            | T_CoerceViaIO
            | T_CollateExpr
            | T_DistinctExpr
            | T_FuncExpr
            | T_MinMaxExpr
            | T_NamedArgExpr
            | T_NullIfExpr
            | T_NullTest
            | T_OpExpr
            | T_RelabelType
            | T_RowCompareExpr
            | T_ScalarArrayOpExpr
    )
}

unsafe fn append_plan_nodes(plan: *mut Plan, nodes: &mut Vec<PlanNode>) -> Option<()> {
    use NodeTag::*;
    let Some(&Plan { type_: tag, targetlist, qual, lefttree, righttree, .. }) = plan.as_ref() else { return Some(()) };
    append_plan_nodes(lefttree, nodes)?;
    append_plan_nodes(righttree, nodes)?;
    let get_join_conditions = || (*plan.cast::<pg_sys::Join>()).joinqual;
    let other_expressions = match tag {
        T_FunctionScan => vec![(*plan.cast::<pg_sys::FunctionScan>()).functions],
        T_HashJoin => vec![get_join_conditions(), (*plan.cast::<pg_sys::HashJoin>()).hashclauses],
        T_IndexScan => vec![(*plan.cast::<pg_sys::IndexScan>()).indexqualorig],
        T_Limit => {
            let limit = &*plan.cast::<pg_sys::Limit>();
            vec![limit.limitOffset.cast(), limit.limitCount.cast()]
        }
        T_MergeJoin => vec![get_join_conditions(), (*plan.cast::<pg_sys::MergeJoin>()).mergeclauses],
        T_ModifyTable => {
            let change = &*plan.cast::<pg_sys::ModifyTable>();
            change.mergeActionLists.is_null().then_some(())?;
            vec![
                change.withCheckOptionLists,
                change.returningLists,
                change.onConflictSet,
                change.onConflictWhere.cast(),
            ]
        }
        T_NestLoop => vec![get_join_conditions()],
        T_Result => vec![(*plan.cast::<pg_sys::Result>()).resconstantqual.cast()],
        T_SubqueryScan => {
            append_plan_nodes((*plan.cast::<pg_sys::SubqueryScan>()).subplan, nodes).map(|()| Vec::new())?
        }
        T_ValuesScan => vec![(*plan.cast::<pg_sys::ValuesScan>()).values_lists],
        T_Agg | T_CteScan | T_Hash | T_IncrementalSort | T_LockRows | T_Material | T_Memoize | T_SeqScan | T_Sort
        | T_Unique => Vec::new(),
        _ => return None,
    };
    let expressions = [vec![targetlist, qual], other_expressions].concat();
    expressions.iter().all(|expression| is_shallow(expression.cast())).then_some(())?;
    nodes.push(PlanNode { plan, expressions });
    Some(())
}

/// Returns `None` if `statement` has a kind of node whose expressions are not known.
pub unsafe fn list_plan_nodes(statement: &pg_sys::PlannedStmt) -> Option<Vec<PlanNode>> {
    let mut nodes = Vec::new();
    let mut roots = ffi::iter_pointers(statement.subplans).chain([statement.planTree]);
    roots.try_for_each(|root| append_plan_nodes(root, &mut nodes)).map(|()| nodes)
}
