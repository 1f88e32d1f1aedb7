//! Constructors of plan nodes. Unlike DataFusion's builder, they neither resolve names nor convert types.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::datatypes::{Field, Schema};
use datafusion::common::{DFSchema, JoinConstraint, JoinType, NullEquality};
use datafusion::logical_expr::{
    EmptyRelation, Expr, Filter, Join, LogicalPlan, Operator, Projection, Sort, SortExpr, Values, ident,
};
use waterline_scalar::Type;

use super::Result;
use super::limits::{MAX_LIST_LENGTH, check_count, check_plan_size};
use super::value::{Value, combine_conditions};

/// Returns a reference to a column with a new name.
pub fn create_column(label: &str) -> Expr {
    static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);
    ident(format!("{label}_{}", NEXT_NUMBER.fetch_add(1, Ordering::Relaxed)))
}

pub fn get_column_name(column: &Expr) -> &str {
    &column.try_as_col().expect("the expression is a column").name
}

pub fn define_column(column: &Expr, definition: Expr) -> Expr {
    definition.alias(get_column_name(column))
}

/// Returns whether `plan` has every column that `expression` reads.
pub fn has_columns(plan: &LogicalPlan, expression: &Expr) -> bool {
    expression.column_refs().into_iter().all(|column| plan.schema().has_column(column))
}

pub fn build_single_row() -> LogicalPlan {
    LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: true, schema: Arc::new(DFSchema::empty()) })
}

pub fn build_schema(columns: &[Value]) -> Schema {
    let build_field =
        |column: &Value| Field::new(get_column_name(&column.expression), column.sql_type.to_arrow_type(), true);
    Schema::new(columns.iter().map(build_field).collect::<Vec<_>>())
}

pub fn build_values(columns: &[Value], rows: Vec<Vec<Expr>>) -> Result<LogicalPlan> {
    Ok(LogicalPlan::Values(Values { schema: Arc::new(build_schema(columns).try_into()?), values: rows }))
}

/// Returns a table of `indexes`, and its column.
pub fn build_index_table(indexes: impl Iterator<Item = usize>) -> Result<(LogicalPlan, Expr)> {
    let column = create_column("index");
    let rows = indexes.map(|index| vec![Value::from_int4(index as i32).expression]);
    Ok((build_values(&[Value::new(column.clone(), Type::Int4)], rows.collect())?, column))
}

pub fn project_plan(plan: LogicalPlan, expressions: Vec<Expr>) -> Result<LogicalPlan> {
    Ok(LogicalPlan::Projection(Projection::try_new(expressions, plan.into())?))
}

pub fn append_columns(plan: LogicalPlan, definitions: impl IntoIterator<Item = Expr>) -> Result<LogicalPlan> {
    let expressions = plan.schema().columns().into_iter().map(Expr::Column).chain(definitions).collect();
    project_plan(plan, expressions)
}

pub fn filter_plan(plan: LogicalPlan, conditions: Vec<Expr>) -> Result<LogicalPlan> {
    Ok(match combine_conjuncts(conditions)? {
        Some(condition) => LogicalPlan::Filter(Filter::try_new(condition, plan.into())?),
        None => plan,
    })
}

/// DataFusion rebuilds a conjunction as a chain, and recurses over its length.
fn combine_conjuncts(conditions: Vec<Expr>) -> Result<Option<Expr>> {
    let count = conditions.iter().flat_map(datafusion::logical_expr::utils::split_conjunction).count();
    check_count(count, MAX_LIST_LENGTH / 4, "conditions joined by AND")?;
    Ok((count > 0).then(|| combine_conditions(Operator::And, conditions)))
}

/// Replaces each of `keys` by a column. A sort reserves memory only for its input, not for the keys that it computes.
pub fn project_sort_keys<'a>(plan: LogicalPlan, keys: impl Iterator<Item = &'a mut Expr>) -> Result<LogicalPlan> {
    let mut columns: HashMap<Expr, Expr> = HashMap::new();
    let mut definitions = Vec::new();
    for key in keys.filter(|key| key.try_as_col().is_none()) {
        let define_key = |definition: &Expr| {
            let column = create_column("sort_key");
            definitions.push(define_column(&column, definition.clone()));
            column
        };
        *key = columns.entry(key.clone()).or_insert_with_key(define_key).clone();
    }
    if definitions.is_empty() { Ok(plan) } else { append_columns(plan, definitions) }
}

pub fn sort_plan(plan: LogicalPlan, mut keys: Vec<SortExpr>) -> Result<LogicalPlan> {
    let plan = project_sort_keys(plan, keys.iter_mut().map(|key| &mut key.expr))?;
    Ok(if keys.is_empty() { plan } else { LogicalPlan::Sort(Sort { expr: keys, input: plan.into(), fetch: None }) })
}

pub fn join_plans(
    left: LogicalPlan,
    right: LogicalPlan,
    join_type: JoinType,
    conditions: Vec<Expr>,
) -> Result<LogicalPlan> {
    let filter = combine_conjuncts(conditions)?;
    let null_equality = NullEquality::NullEqualsNothing;
    let join = Join::try_new(
        left.into(),
        right.into(),
        Vec::new(),
        filter,
        join_type,
        JoinConstraint::On,
        null_equality,
        false,
    )?;
    let plan = LogicalPlan::Join(join);
    check_plan_size(&plan)?;
    Ok(plan)
}
