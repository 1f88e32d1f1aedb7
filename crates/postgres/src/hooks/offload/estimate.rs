//! Estimates from the local plan whether a query server would be faster.

use pgrx::pg_sys::{self, Bitmapset, Expr, JoinType, NodeTag, Plan, PlannedStmt, Query};

use super::Result;
use super::correlation::{LocalPlanFeatures, has_quadratic_subquery};
use super::query::get_range_entry;
use crate::access::relation;
use crate::access::table::row_count::estimate_row_count;
use crate::pg::ffi;

/// A query server scans about this many rows in the time in which PostgreSQL reads one through an index.
const SCANNED_ROWS_PER_LOOKUP: f64 = 100.0;
const MAX_STREAMED_SHARE: f64 = 0.25;

/// The rows that a statement reads from the stored tables whose sizes are known.
#[derive(Default)]
pub struct ReadEstimate {
    pub local_row_count: f64,
    /// A query server has no index. It is only certain to skip the files outside a range of the primary key.
    remote_row_count: f64,
    /// The executor parameters of the index scans that compare none of them for equality.
    range_parameters: *mut Bitmapset,
    /// The results of uncorrelated subqueries. The other executor parameters come from outer rows.
    constant_parameters: *mut Bitmapset,
    features: LocalPlanFeatures,
    pub custom_scans: Vec<*mut pg_sys::CustomScan>,
}

impl ReadEstimate {
    pub unsafe fn from_statement(statement: &PlannedStmt) -> Self {
        let mut estimate = Self::default();
        for plan in ffi::iter_pointers(statement.subplans).chain([statement.planTree]) {
            estimate.add_plan(statement, plan, None);
        }
        estimate
    }

    /// `plan` is a part of `statement`. Its own subplans are not counted.
    pub unsafe fn from_plan(statement: &PlannedStmt, plan: *mut Plan) -> Self {
        let mut estimate = Self::default();
        estimate.add_plan(statement, plan, None);
        estimate
    }

    pub unsafe fn check_gain(&self, query: *mut Query, plan: &Plan) -> Result<()> {
        // Such a plan is bound by the client, and would lose its fast start.
        let is_streaming = !(*query).hasAggs && plan.startup_cost * 2.0 < plan.total_cost;
        if is_streaming && plan.plan_rows > self.local_row_count * MAX_STREAMED_SHARE {
            Err("the query returns a large share of the rows that it reads".to_owned())
        } else if self.remote_row_count > self.local_row_count * SCANNED_ROWS_PER_LOOKUP {
            Err("indexes select a small share of the rows that a query server would scan".to_owned())
        } else if !pg_sys::bms_is_subset(self.range_parameters, self.constant_parameters) {
            Err("an index serves a join without an equality, for which a query server compares all pairs of rows"
                .to_owned())
        } else if has_quadratic_subquery(query, self.features) {
            Err("a subquery or anti join has a condition other than an equality, for which a query server compares many pairs"
                .to_owned())
        } else {
            Ok(())
        }
    }

    /// `loop_count` is set below a nested loop that passes parameters.
    unsafe fn add_plan(&mut self, statement: &PlannedStmt, plan: *mut Plan, loop_count: Option<f64>) {
        let Some(node) = plan.as_ref() else { return };
        pg_sys::check_stack_depth();
        for subplan in ffi::iter_pointers::<pg_sys::SubPlan>(node.initPlan) {
            for id in ffi::iter_integers((*subplan).setParam) {
                self.constant_parameters = pg_sys::bms_add_member(self.constant_parameters, id);
            }
        }
        self.features.has_bounded_scan |=
            node.type_ == NodeTag::T_Limit && !node.extParam.is_null() || count_parameter_bounds(plan) > 1;
        self.features.has_anti_join |=
            matches!(node.type_, NodeTag::T_NestLoop | NodeTag::T_HashJoin | NodeTag::T_MergeJoin)
                && matches!((*plan.cast::<pg_sys::Join>()).jointype, JoinType::JOIN_ANTI | JoinType::JOIN_RIGHT_ANTI);
        self.custom_scans.extend((node.type_ == NodeTag::T_CustomScan).then_some(plan.cast()));
        let mut add_child = |child| self.add_plan(statement, child, loop_count);
        match node.type_ {
            NodeTag::T_SeqScan | NodeTag::T_IndexScan | NodeTag::T_BitmapHeapScan => {
                self.add_scan(statement, plan, loop_count)
            }
            NodeTag::T_NestLoop if !(*plan.cast::<pg_sys::NestLoop>()).nestParams.is_null() => {
                let earlier_row_count = self.local_row_count;
                self.add_plan(statement, node.lefttree, loop_count);
                // The planner's count is a guess if the outer table has no statistics.
                let outer_row_count = (*node.lefttree).plan_rows.min(self.local_row_count - earlier_row_count);
                self.add_plan(statement, node.righttree, Some(outer_row_count.max(1.0)));
            }
            NodeTag::T_Limit => {
                let earlier_row_count = self.local_row_count;
                self.add_plan(statement, node.lefttree, loop_count);
                // The limit's cost covers the part of its input that runs. A query server still scans the whole tables.
                let read_share = (node.total_cost / (*node.lefttree).total_cost).min(1.0);
                self.local_row_count = earlier_row_count + (self.local_row_count - earlier_row_count) * read_share;
            }
            NodeTag::T_Append => ffi::iter_pointers((*plan.cast::<pg_sys::Append>()).appendplans).for_each(add_child),
            NodeTag::T_MergeAppend => {
                ffi::iter_pointers((*plan.cast::<pg_sys::MergeAppend>()).mergeplans).for_each(add_child)
            }
            NodeTag::T_SubqueryScan => add_child((*plan.cast::<pg_sys::SubqueryScan>()).subplan),
            _ => [node.lefttree, node.righttree].into_iter().for_each(add_child),
        }
    }

    unsafe fn add_scan(&mut self, statement: &PlannedStmt, plan: *mut Plan, loop_count: Option<f64>) {
        let entry = get_range_entry(statement.rtable, (*plan.cast::<pg_sys::Scan>()).scanrelid as i32);
        let table = relation::open_relation(entry.relid);
        let Some(table_row_count) = estimate_row_count(table.as_ptr()) else { return };
        let row_count = if (*plan).type_ == NodeTag::T_SeqScan { table_row_count } else { (*plan).plan_rows };
        let is_key_range = (*plan).type_ == NodeTag::T_IndexScan
            && loop_count.is_none()
            && (*plan.cast::<pg_sys::IndexScan>()).indexid == pg_sys::RelationGetPrimaryKeyIndex(table.as_ptr(), false);
        self.local_row_count += row_count * loop_count.unwrap_or(1.0);
        self.remote_row_count += if is_key_range { row_count } else { table_row_count };
        self.range_parameters = pg_sys::bms_join(self.range_parameters, find_range_parameters(plan));
    }
}

/// Returns null unless `scan` reads an index.
unsafe fn get_index_conditions(scan: *mut Plan) -> *mut pg_sys::List {
    match (*scan).type_ {
        NodeTag::T_IndexScan => (*scan.cast::<pg_sys::IndexScan>()).indexqualorig,
        NodeTag::T_BitmapHeapScan => (*scan.cast::<pg_sys::BitmapHeapScan>()).bitmapqualorig,
        _ => std::ptr::null_mut(),
    }
}

unsafe fn is_equality(condition: *mut Expr) -> bool {
    (*condition).type_ == NodeTag::T_OpExpr
        && pg_sys::get_oprjoin((*condition.cast::<pg_sys::OpExpr>()).opno).to_u32() == pg_sys::F_EQJOINSEL
}

/// Counts the index conditions of `scan` that have an executor parameter and are not equalities.
unsafe fn count_parameter_bounds(scan: *mut Plan) -> usize {
    ffi::iter_pointers::<Expr>(get_index_conditions(scan))
        .filter(|&condition| !is_equality(condition) && !collect_parameters(condition.cast()).is_null())
        .count()
}

/// Returns the executor parameters in the index conditions of `scan`, unless it has an equality for a hash join.
unsafe fn find_range_parameters(scan: *mut Plan) -> *mut Bitmapset {
    let index_conditions = get_index_conditions(scan);
    let is_join_key = |condition: *mut Expr| is_equality(condition) && !collect_parameters(condition.cast()).is_null();
    let has_join_key = ffi::iter_pointers(index_conditions).chain(ffi::iter_pointers((*scan).qual)).any(is_join_key);
    if has_join_key { std::ptr::null_mut() } else { collect_parameters(index_conditions.cast()) }
}

/// Unlike `pull_paramids`, omits the statement's `$1` and so on.
unsafe fn collect_parameters(node: *mut pg_sys::Node) -> *mut Bitmapset {
    #[pgrx::pg_guard]
    unsafe extern "C-unwind" fn visit_node(node: *mut pg_sys::Node, context: *mut std::ffi::c_void) -> bool {
        if node.as_ref().is_some_and(|node| node.type_ == NodeTag::T_Param)
            && let parameter = &*node.cast::<pg_sys::Param>()
            && parameter.paramkind == pg_sys::ParamKind::PARAM_EXEC
        {
            let ids = context.cast::<*mut Bitmapset>();
            *ids = pg_sys::bms_add_member(*ids, parameter.paramid);
        }
        pg_sys::expression_tree_walker(node, Some(visit_node), context)
    }
    let mut ids = std::ptr::null_mut::<Bitmapset>();
    visit_node(node, (&raw mut ids).cast());
    ids
}
