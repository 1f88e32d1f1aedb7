//! Converts the keys of GROUP BY, DISTINCT, PARTITION BY and ORDER BY to SQL.
//!
//! PostgreSQL identifies a key by reference. The SQL repeats its expression at each use, and a query server matches the copies
//! by value. A key is therefore sent only if all its copies are equal, and if no other expression can be taken for it.

use std::ffi::c_void;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, List, Node, NodeTag, Query, RangeTblEntry, SortGroupClause};

use super::allowlist::{self, refuse};
use super::query::{Deparser, format_clause, get_range_entry};
use super::{Result, parameters};
use crate::pg::ffi;

/// Returns whether `node` has a subquery whose result can depend on the order of its rows.
#[pg_guard]
unsafe extern "C-unwind" fn depends_on_row_order(node: *mut Node, context: *mut c_void) -> bool {
    // The context is null outside a subquery. A query server merges the equal aggregates of the query itself.
    if !context.is_null()
        && node.as_ref().is_some_and(|node| node.type_ == NodeTag::T_Aggref)
        && allowlist::depends_on_input_order(&*node.cast())
    {
        return true;
    } else if node.as_ref().is_none_or(|node| node.type_ != NodeTag::T_Query) {
        return pg_sys::expression_tree_walker(node, Some(depends_on_row_order), context);
    }
    let query = &*node.cast::<Query>();
    let reads_common_table =
        ffi::iter_pointers::<RangeTblEntry>(query.rtable).any(|entry| (*entry).rtekind == pg_sys::RTEKind::RTE_CTE);
    let has_limit = !query.limitCount.is_null() || !query.limitOffset.is_null();
    has_limit
        || query.hasDistinctOn
        || query.hasWindowFuncs
        || reads_common_table
        || pg_sys::query_tree_walker(node.cast(), Some(depends_on_row_order), node.cast(), 0)
}

unsafe fn has_subquery(node: *mut Node) -> bool {
    unsafe extern "C-unwind" {
        fn checkExprHasSubLink(node: *mut Node) -> bool;
    }
    ffi::call_guarded!(checkExprHasSubLink(node))
}

impl Deparser {
    /// Deparses an expression that the SQL may contain several times. A query server runs each copy of a subquery separately.
    pub unsafe fn deparse_repeatable(&mut self, node: *mut Node) -> Result<String> {
        if depends_on_row_order(node, std::ptr::null_mut()) {
            return refuse("a subquery that may depend on the order of rows, in a key or in the operand of CASE,");
        }
        self.deparse_expression(node)
    }

    /// The target of a grouping key is a column of the `RTE_GROUP` entry, which has the expression.
    unsafe fn get_key_expression(&self, reference: pg_sys::Index) -> *mut Node {
        let query = self.get_current_query();
        let expression = (*pg_sys::get_sortgroupref_tle(reference, query.targetList)).expr.cast::<Node>();
        if (*expression).type_ == NodeTag::T_Var
            && let column = &*expression.cast::<pg_sys::Var>()
            && column.varlevelsup == 0
            && let entry = get_range_entry(query.rtable, column.varno)
            && entry.rtekind == pg_sys::RTEKind::RTE_GROUP
        {
            return ffi::iter_pointers(entry.groupexprs).nth(column.varattno as usize - 1).expect("the key exists");
        }
        expression
    }

    /// Deparses the keys of GROUP BY, DISTINCT or PARTITION BY.
    pub unsafe fn deparse_keys(&mut self, keys: *mut List) -> Result<Vec<String>> {
        let deparse_key = |key: *mut SortGroupClause| {
            allowlist::get_operator_name((*key).eqop, pg_sys::Oid::INVALID)?;
            self.deparse_repeatable(self.get_key_expression((*key).tleSortGroupRef))
        };
        ffi::iter_pointers(keys).map(deparse_key).collect()
    }

    pub unsafe fn deparse_order(&mut self, keys: *mut List, targets: *mut List) -> Result<String> {
        let deparse_key = |key: *mut SortGroupClause| {
            let expression = pg_sys::get_sortgroupclause_expr(key, targets);
            let sql = self.deparse_repeatable(expression)?;
            allowlist::get_operator_name((*key).sortop, pg_sys::exprCollation(expression))?;
            let direction = if (*key).reverse_sort { "DESC" } else { "ASC" };
            Ok(format!("{sql} {direction} NULLS {}", if (*key).nulls_first { "FIRST" } else { "LAST" }))
        };
        Ok(format_clause("ORDER BY", &ffi::iter_pointers(keys).map(deparse_key).collect::<Result<Vec<_>>>()?))
    }

    /// Returns the items of the GROUP BY clause of `query`, which is the current query.
    pub unsafe fn deparse_group_clause(&mut self, query: &Query) -> Result<Vec<String>> {
        let templates = self.deparse_keys(query.groupClause)?;
        if query.groupingSets.is_null() {
            return Ok(templates);
        }
        self.check_set_members(query, &templates)?;
        self.deparse_grouping_sets(query.groupingSets)
    }

    /// A key is NULL outside its sets, and a query server replaces every equal expression of the query by it.
    /// `templates` has the SQL of each key in `query.groupClause`.
    unsafe fn check_set_members(&self, query: &Query, templates: &[String]) -> Result<()> {
        if !query.constraintDeps.is_null() {
            return refuse("a column that a primary key determines, in a query with grouping sets,");
        }
        let erase_parameters = |template: &String| parameters::replace_placeholders(template, |_| "?".to_owned());
        let shapes: Vec<_> = templates.iter().map(erase_parameters).collect();
        for (index, key) in ffi::iter_pointers::<SortGroupClause>(query.groupClause).enumerate() {
            let expression = self.get_key_expression((*key).tleSortGroupRef);
            let may_be_equal = |other: &String| parameters::may_be_equal(&templates[index], other, &self.parameters);
            let contains_key = |shape: &String| *shape != shapes[index] && shape.contains(&shapes[index]);
            if parameters::is_parameter(expression) {
                return refuse("a constant in a grouping set");
            } else if has_subquery(expression) {
                return refuse("a subquery in a grouping set");
            } else if templates[..index].iter().any(may_be_equal) {
                return refuse("a pair of equivalent keys in grouping sets");
            } else if (*expression).type_ != NodeTag::T_Var && shapes.iter().any(contains_key) {
                return refuse("a key of grouping sets that is computed from another");
            }
        }
        Ok(())
    }

    unsafe fn deparse_grouping_sets(&mut self, sets: *mut List) -> Result<Vec<String>> {
        use pg_sys::GroupingSetKind::*;
        let deparse_set = |set: *mut pg_sys::GroupingSet| {
            let (keyword, members) = match (*set).kind {
                GROUPING_SET_ROLLUP => ("ROLLUP ", self.deparse_grouping_sets((*set).content)),
                GROUPING_SET_CUBE => ("CUBE ", self.deparse_grouping_sets((*set).content)),
                GROUPING_SET_SETS => ("GROUPING SETS ", self.deparse_grouping_sets((*set).content)),
                _ => {
                    let keys = ffi::iter_integers((*set).content);
                    ("", keys.map(|key| self.deparse_expression(self.get_key_expression(key as u32))).collect())
                }
            };
            Ok(format!("{keyword}({})", members?.join(", ")))
        };
        ffi::iter_pointers(sets).map(deparse_set).collect()
    }
}
