//! Estimates from the local plan whether a query server would be faster.

use pgrx::pg_sys::{self, NodeTag, Plan, PlannedStmt, Query};

use super::Result;
use super::query::get_range_entry;
use crate::access::relation;
use crate::pg::ffi;

/// A query server scans about this many rows in the time in which PostgreSQL reads one through an index.
const SCANNED_ROWS_PER_LOOKUP: f64 = 100.0;
const MAX_STREAMED_SHARE: f64 = 0.25;

/// The rows that a statement reads from the stored tables that have statistics.
#[derive(Default)]
pub struct ReadEstimate {
    pub local_row_count: f64,
    /// A query server has no index. It is only certain to skip the files outside a range of the primary key.
    remote_row_count: f64,
}

impl ReadEstimate {
    pub unsafe fn from_statement(statement: &PlannedStmt) -> Self {
        let mut estimate = Self::default();
        for plan in ffi::iter_pointers(statement.subplans).chain([statement.planTree]) {
            estimate.add_plan(statement, plan, None);
        }
        estimate
    }

    pub fn check_gain(&self, query: &Query, plan: &Plan) -> Result<()> {
        // Such a plan is bound by the client, and would lose its fast start.
        let is_streaming = !query.hasAggs && plan.startup_cost * 2.0 < plan.total_cost;
        if is_streaming && plan.plan_rows > self.local_row_count * MAX_STREAMED_SHARE {
            Err("the query returns a large share of the rows that it reads".to_owned())
        } else if self.remote_row_count > self.local_row_count * SCANNED_ROWS_PER_LOOKUP {
            Err("indexes select a small share of the rows that a query server would scan".to_owned())
        } else {
            Ok(())
        }
    }

    /// `loop_count` is set below a nested loop that passes parameters.
    unsafe fn add_plan(&mut self, statement: &PlannedStmt, plan: *mut Plan, loop_count: Option<f64>) {
        let Some(node) = plan.as_ref() else { return };
        pg_sys::check_stack_depth();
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
        let table_row_count = f64::from((*table.rd_rel).reltuples);
        if table_row_count <= 0.0 || !relation::is_stored(table.as_ptr()) {
            return;
        }
        let row_count = if (*plan).type_ == NodeTag::T_SeqScan { table_row_count } else { (*plan).plan_rows };
        let is_key_range = (*plan).type_ == NodeTag::T_IndexScan
            && loop_count.is_none()
            && (*plan.cast::<pg_sys::IndexScan>()).indexid == pg_sys::RelationGetPrimaryKeyIndex(table.as_ptr(), false);
        self.local_row_count += row_count * loop_count.unwrap_or(1.0);
        self.remote_row_count += if is_key_range { row_count } else { table_row_count };
    }
}
