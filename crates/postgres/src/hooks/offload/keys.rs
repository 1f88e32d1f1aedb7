//! Converts the keys of GROUP BY, DISTINCT, PARTITION BY and ORDER BY to SQL.
//!
//! PostgreSQL identifies a key by reference. The SQL repeats its expression at each use, and a query server matches the copies
//! by value. A key is therefore sent only if all its copies are equal, and if no other expression can be taken for it.

use pgrx::pg_sys::{self, List, Node, NodeTag, Query, SortGroupClause};

use super::allowlist::{self, refuse};
use super::query::{Deparser, format_clause};
use super::{Result, parameters};
use crate::pg::ffi;

impl Deparser {
    /// Deparses an expression that the SQL may contain several times. A query server runs each copy of a subquery separately.
    pub unsafe fn deparse_repeatable(&mut self, node: *mut Node) -> Result<String> {
        unsafe extern "C-unwind" {
            fn checkExprHasSubLink(node: *mut Node) -> bool;
        }
        if ffi::call_guarded!(checkExprHasSubLink(node)) {
            return refuse("a subquery in a key or in the operand of CASE");
        }
        self.deparse_expression(node)
    }

    unsafe fn get_key_expression(&self, reference: pg_sys::Index) -> *mut Node {
        (*pg_sys::get_sortgroupref_tle(reference, self.get_current_query().targetList)).expr.cast()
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
