//! Turns the conditions of a correlated subquery into keys, so that it can be aggregated once for all outer rows.

use datafusion::common::JoinType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator};

use super::Aggregation;
use crate::sql::plan::{filter_plan, has_columns, join_plans};
use crate::sql::scope::refuse_outer_reference;
use crate::sql::value::encode_nullable_key;
use crate::sql::{Binder, Result};

/// The subquery's rows for an outer row are those in which `inner` equals the outer row's `outer`.
pub struct CorrelationKey {
    pub inner: Expr,
    outer: Expr,
}

impl From<CorrelationKey> for Expr {
    fn from(key: CorrelationKey) -> Self {
        key.outer.eq(key.inner)
    }
}

fn reads_plan(plan: &LogicalPlan, expression: &Expr) -> bool {
    expression.column_refs().into_iter().any(|column| plan.schema().has_column(column))
}

fn convert_to_key(plan: &LogicalPlan, condition: &Expr) -> Option<CorrelationKey> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition else {
        return None;
    };
    let (inner, outer) = [(left, right), (right, left)]
        .into_iter()
        .find(|(inner, outer)| has_columns(plan, inner) && !reads_plan(plan, outer))?;
    Some(CorrelationKey { inner: (**inner).clone(), outer: (**outer).clone() })
}

impl Binder<'_> {
    /// Leaves in `conditions` those that read only the outer query, the last of the first `scope_count` scopes.
    ///
    /// Unless the others are all equalities, `plan` is joined with the distinct outer values that they read, and those
    /// values become the keys.
    pub(in crate::sql) fn extract_correlation_keys(
        &mut self,
        plan: &mut LogicalPlan,
        conditions: &mut Vec<Expr>,
        scope_count: usize,
    ) -> Result<Vec<CorrelationKey>> {
        let mixed_conditions: Vec<_> = conditions.extract_if(.., |condition| reads_plan(plan, condition)).collect();
        if let Some(keys) = mixed_conditions.iter().map(|condition| convert_to_key(plan, condition)).collect() {
            return Ok(keys);
        }
        let mut domain = Aggregation::default();
        let mut keys: Vec<CorrelationKey> = Vec::new();
        let mut replace_outer_column = |term: Expr| {
            if !matches!(term, Expr::Column(_)) || has_columns(plan, &term) {
                return Ok(Transformed::no(term));
            }
            let inner = domain.add_key(term.clone());
            if keys.iter().all(|key| key.inner != inner) {
                keys.push(CorrelationKey { inner: inner.clone(), outer: term });
            }
            Ok(Transformed::yes(inner))
        };
        let join_conditions =
            mixed_conditions.into_iter().map(|condition| Ok(condition.transform_up(&mut replace_outer_column)?.data));
        let join_conditions = join_conditions.collect::<Result<_>>()?;
        let outer = &mut self.scopes[scope_count - 1];
        // Grouping sets give the outer rows NULLs that the outer plan does not have yet.
        let adds_nulls = outer.grouping.as_ref().is_some_and(|grouping| grouping.has_several_sets());
        if adds_nulls || !keys.iter().all(|key| has_columns(&outer.plan, &key.outer)) {
            return Err(refuse_outer_reference());
        }
        outer.plan = self.shared_plans.share_plan(std::mem::take(&mut outer.plan))?;
        let domain = domain.build_plan(filter_plan(outer.plan.clone(), outer.filters.clone())?)?;
        *plan = join_plans(domain, std::mem::take(plan), JoinType::Inner, join_conditions)?;
        let mut encoded_keys = Vec::new();
        for key in keys {
            let data_type = key.inner.get_type(plan.schema())?;
            let parts = encode_nullable_key(key.inner, &data_type)?
                .into_iter()
                .zip(encode_nullable_key(key.outer, &data_type)?);
            encoded_keys.extend(parts.map(|(inner, outer)| CorrelationKey { inner, outer }));
        }
        Ok(encoded_keys)
    }
}
