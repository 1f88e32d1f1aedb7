//! Turns the conditions of a correlated subquery into keys, so that it can be aggregated once for all outer rows.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{ExprSchema, JoinType};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator};
use waterline_scalar::Type;

use super::{Aggregation, limit_plan};
use crate::sql::plan::{filter_plan, has_columns, join_plans};
use crate::sql::scope::refuse_outer_reference;
use crate::sql::value::{Value, encode_nullable_key};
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

/// A join visits every match even to test for one. If all conditions are keys, this leaves one row for each.
pub fn remove_duplicate_matches(plan: LogicalPlan, conditions: Vec<Expr>) -> Result<(LogicalPlan, Vec<Expr>)> {
    let conjuncts = conditions.iter().flat_map(split_conjunction);
    let (mixed, outer): (Vec<_>, Vec<_>) = conjuncts.partition(|conjunct| reads_plan(&plan, conjunct));
    let Some(keys) = mixed.into_iter().map(|conjunct| convert_to_key(&plan, conjunct)).collect::<Option<Vec<_>>>()
    else {
        return Ok((plan, conditions));
    };
    let mut aggregation = Aggregation::default();
    let equalities = keys.into_iter().map(|key| key.outer.eq(aggregation.add_key(key.inner)));
    let conditions = equalities.chain(outer.into_iter().cloned()).collect();
    Ok((if aggregation.is_empty() { limit_plan(plan, 0, Some(1)) } else { aggregation.build_plan(plan)? }, conditions))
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
            let Some(column) = term.try_as_col().filter(|column| !plan.schema().has_column(column)) else {
                return Ok(Transformed::no(term));
            };
            // DataFusion's operators disagree on whether -0 equals 0, so a float's key is its text.
            let float_type = match self.scopes[scope_count - 1]
                .plan
                .schema()
                .field_from_column(column)
                .map(|field| field.data_type())
            {
                Ok(DataType::Float32) => Some(Type::Float4),
                Ok(DataType::Float64) => Some(Type::Float8),
                _ => None,
            };
            let mut convert_float = |expression, types: Option<(Type, Type)>| match types {
                Some((source, target)) => self
                    .cast_value(Value::new(expression, source), target)
                    .map(|value| value.expression)
                    .map_err(|error| error.0),
                None => Ok(expression),
            };
            let outer = convert_float(term, float_type.zip(Some(Type::Text)))?;
            let inner = domain.add_key(outer.clone());
            if keys.iter().all(|key| key.inner != inner) {
                keys.push(CorrelationKey { inner: inner.clone(), outer });
            }
            convert_float(inner, Some(Type::Text).zip(float_type)).map(Transformed::yes)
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
