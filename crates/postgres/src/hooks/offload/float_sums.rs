//! Finds the statements that may compare two computations of one float sum, as `WHERE total = (SELECT max(total) FROM totals)` does
//! on a view. A serial local plan rounds both alike. A query server adds the rows in any order, so the comparison would lose rows.

use std::ffi::c_void;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Node, NodeTag, Query};

use super::Result;
use super::allowlist::{is_float_sum, refuse};

/// Keeps the walk from exhausting the stack on a statement that PostgreSQL can run. A query server refuses deeper expressions.
const MAX_EXPRESSION_DEPTH: usize = 200;

#[derive(Default)]
struct SumCounter {
    /// The completely visited queries that have a float sum of their own.
    query_count: usize,
    has_own_sum: bool,
    expression_depth: usize,
}

#[pg_guard]
unsafe extern "C-unwind" fn count_sums(node: *mut Node, context: *mut c_void) -> bool {
    let counter = context.cast::<SumCounter>();
    match node.as_ref().map(|node| node.type_) {
        None => return false,
        Some(NodeTag::T_Query) => {
            let has_outer_sum = std::mem::take(&mut (*counter).has_own_sum);
            pg_sys::query_tree_walker(node.cast(), Some(count_sums), context, 0);
            (*counter).query_count += usize::from(std::mem::replace(&mut (*counter).has_own_sum, has_outer_sum));
            return false;
        }
        Some(NodeTag::T_CommonTableExpr) => {
            let table = &*node.cast::<pg_sys::CommonTableExpr>();
            // Each reference computes it again.
            if table.cterefcount > 1 && table.ctematerialized == pg_sys::CTEMaterialize::CTEMaterializeNever {
                let earlier_count = (*counter).query_count;
                count_sums(table.ctequery, context);
                (*counter).query_count += usize::from((*counter).query_count > earlier_count);
                return false;
            }
        }
        Some(NodeTag::T_Aggref) => {
            let call = &*node.cast::<pg_sys::Aggref>();
            (*counter).has_own_sum |= is_float_sum(call.aggfnoid, call.aggtype);
        }
        Some(NodeTag::T_WindowFunc) => {
            let call = &*node.cast::<pg_sys::WindowFunc>();
            (*counter).has_own_sum |= is_float_sum(call.winfnoid, call.wintype);
        }
        Some(_) => {}
    }
    if (*counter).expression_depth < MAX_EXPRESSION_DEPTH {
        (*counter).expression_depth += 1;
        pg_sys::expression_tree_walker(node, Some(count_sums), context);
        (*counter).expression_depth -= 1;
    }
    false
}

/// If this fails, no subquery of `query` may be offloaded either.
pub unsafe fn check_float_sums(query: *mut Query) -> Result<()> {
    let mut counter = SumCounter::default();
    count_sums(query.cast(), (&raw mut counter).cast());
    if counter.query_count > 1 { refuse("a sum or average of floats in several subqueries") } else { Ok(()) }
}
