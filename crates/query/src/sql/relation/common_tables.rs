//! WITH queries, and other plans that a statement reads more than once.

use std::sync::Arc;

use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{
    Expr, LogicalPlan, LogicalPlanBuilder, MaterializedCte, MaterializedCteId, MaterializedCtePlan,
    MaterializedCteScan, RecursiveQuery, TableType,
};
use pg_query::protobuf::{CommonTableExpr, RangeVar, SelectStmt, SetOperation, WithClause};
use waterline_scalar::bail;

use super::Relation;
use super::from::rename_columns;
use super::set_operations::{check_column_counts, get_operands, project_operand};
use crate::sql::limits::{MAX_DEPTH, check_count, check_plan_size};
use crate::sql::plan::{build_schema, create_column, get_column_name};
use crate::sql::syntax::{expect_node, get_child};
use crate::sql::udf::Reduction;
use crate::sql::{Binder, Result};

pub struct CommonTable {
    name: String,
    /// `None` for a query of a WITH RECURSIVE clause that has not been bound yet.
    relation: Option<Relation>,
    reference_count: usize,
}

#[derive(Default)]
pub struct SharedPlans(Vec<(MaterializedCteId, LogicalPlan)>);

fn is_work_table(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::TableScan(scan) if scan.source.table_type() == TableType::Temporary)
}

/// Counts the reads of the previous iteration of a recursive query around `plan`.
fn count_work_tables(plan: &LogicalPlan) -> usize {
    match plan {
        LogicalPlan::RecursiveQuery(_) => 0,
        _ => usize::from(is_work_table(plan)) + plan.inputs().into_iter().map(count_work_tables).sum::<usize>(),
    }
}

/// Returns whether the node's output can depend on the order of its input, which varies between executions.
fn depends_on_row_order(plan: &LogicalPlan) -> datafusion::error::Result<bool> {
    const ORDER_INDEPENDENT_NAMES: [&str; 6] = ["count", "sum", "min", "max", "bool_and", "bool_or"];
    let is_order_dependent = |term: &Expr| {
        let Expr::AggregateFunction(call) = term else { return Ok(false) };
        Ok(!ORDER_INDEPENDENT_NAMES.contains(&call.func.name()) && !Reduction::is_numeric_sum(&call.func))
    };
    match plan {
        LogicalPlan::Aggregate(aggregate) => {
            aggregate.aggr_expr.iter().try_fold(false, |found, call| Ok(found || call.exists(is_order_dependent)?))
        }
        _ => Ok(matches!(plan, LogicalPlan::Limit(_) | LogicalPlan::Window(_) | LogicalPlan::RecursiveQuery(_))),
    }
}

impl SharedPlans {
    /// Returns a plan whose copies all yield the same rows.
    pub fn share_plan(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        if !plan.exists(depends_on_row_order)? {
            return Ok(plan);
        } else if count_work_tables(&plan) > 0 {
            bail!(Unsupported, "a recursive reference inside a subquery");
        }
        let id = MaterializedCteId::next();
        let scan = MaterializedCteScan::new(id, "shared", plan.schema().clone());
        self.0.push((id, plan));
        Ok(LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)))
    }

    /// Materializes the plans that `plan` reads more than once, and inlines the others.
    pub fn add_to_plan(self, mut plan: LogicalPlan) -> Result<LogicalPlan> {
        for (id, body) in self.0.into_iter().rev() {
            plan = if MaterializedCteScan::find_in(&plan, id)?.len() > 1 {
                LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(MaterializedCte::try_new(
                    id,
                    "shared",
                    body.into(),
                    plan.into(),
                )?))
            } else {
                let inline_scan = |node| match node {
                    LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) if scan.id == id => {
                        Ok(Transformed::yes(body.clone()))
                    }
                    other => Ok(Transformed::no(other)),
                };
                plan.transform_up(inline_scan)?.data
            };
            check_plan_size(&plan)?;
        }
        Ok(plan)
    }
}

impl Binder<'_> {
    pub(super) fn find_common_table(&mut self, reference: &RangeVar) -> Result<Option<Relation>> {
        let is_referenced =
            |table: &&mut CommonTable| table.name == reference.relname && reference.schemaname.is_empty();
        let Some(table) = self.common_tables.iter_mut().rfind(is_referenced) else { return Ok(None) };
        if table.relation.is_none() {
            bail!(
                Unsupported,
                "a forward reference to the WITH query \"{}\", or recursion outside the right side of a UNION",
                table.name
            );
        }
        table.reference_count += 1;
        Ok(table.relation.clone())
    }

    pub(super) fn bind_with_clause(&mut self, clause: &WithClause) -> Result<()> {
        check_count(clause.ctes.len(), MAX_DEPTH, "WITH queries")?;
        let first_index = self.common_tables.len();
        let definitions =
            clause.ctes.iter().map(|node| Ok(&**expect_node!(node, CommonTableExpr))).collect::<Result<Vec<_>>>()?;
        let declare_table = |definition: &CommonTableExpr| CommonTable {
            name: definition.ctename.clone(),
            relation: None,
            reference_count: 0,
        };
        if clause.recursive {
            self.common_tables.extend(definitions.iter().copied().map(declare_table));
        }
        for (index, &definition) in definitions.iter().enumerate() {
            if definition.search_clause.is_some() || definition.cycle_clause.is_some() {
                bail!(Unsupported, "SEARCH or CYCLE in a WITH query");
            } else if definitions[..index].iter().any(|other| other.ctename == definition.ctename) {
                bail!(Invalid, "WITH query name \"{}\" specified more than once", definition.ctename);
            }
            let select = expect_node!(get_child(&definition.ctequery), SelectStmt);
            let recursive = if clause.recursive {
                self.bind_recursive_query(definition, select, first_index + index)?
            } else {
                None
            };
            let mut relation = recursive.map_or_else(|| self.bind_uncorrelated_query(select), Ok)?;
            rename_columns(&mut relation.columns, &definition.aliascolnames, &definition.ctename)?;
            let mut relation = self.project_relation(relation)?;
            relation.plan = self.shared_plans.share_plan(relation.plan)?;
            self.common_tables.extend((!clause.recursive).then(|| declare_table(definition)));
            self.common_tables[first_index + index].relation = Some(relation);
        }
        Ok(())
    }

    /// Returns `None` if the query, which is at `index` of the common tables, does not refer to itself.
    fn bind_recursive_query(
        &mut self,
        definition: &CommonTableExpr,
        select: &SelectStmt,
        index: usize,
    ) -> Result<Option<Relation>> {
        let has_clauses = select.with_clause.is_some()
            || !select.sort_clause.is_empty()
            || select.limit_count.is_some()
            || select.limit_offset.is_some();
        if select.op() != SetOperation::SetopUnion || has_clauses {
            return Ok(None);
        }
        let [initial, step] = get_operands(select);
        let mut initial = Relation { ordering: Vec::new(), ..self.bind_uncorrelated_query(initial)? };
        for column in &mut initial.columns {
            column.value = Self::erase_bounds(column.value.clone())?;
        }
        rename_columns(&mut initial.columns, &definition.aliascolnames, &definition.ctename)?;
        let initial = self.project_relation(initial)?;
        let values: Vec<_> = initial.columns.iter().map(|column| column.value.clone()).collect();
        let name = get_column_name(&create_column("work_table")).to_owned();
        let source = provider_as_source(Arc::new(CteWorkTable::new(&name, build_schema(&values).into())));
        let scan = LogicalPlanBuilder::scan(name.as_str(), source, None)?.build()?;
        let scanned_columns = scan.schema().columns().into_iter().map(Expr::Column).collect();
        self.common_tables[index].relation =
            Some(Relation { plan: project_operand(scan, &values, scanned_columns)?, ..initial.clone() });
        let step = self.bind_uncorrelated_query(step)?;
        self.common_tables[index].relation = None;
        if self.common_tables[index].reference_count == 0 {
            return Ok(None);
        } else if count_work_tables(&step.plan) != 1 {
            bail!(Unsupported, "a recursive query that reads \"{}\" more than once", definition.ctename);
        }
        check_column_counts(values.len(), step.columns.len())?;
        let mut step_values = Vec::new();
        for (column, value) in step.columns.into_iter().zip(&values) {
            if !select.all && self.build_equality_key(value)? != value.expression {
                bail!(Unsupported, "a recursive UNION without ALL on a column of type {}", value.sql_type);
            }
            step_values.push(Self::erase_bounds(self.coerce_value(column.value, value.sql_type)?)?.expression);
        }
        let step_plan = project_operand(step.plan, &values, step_values)?;
        let plan = LogicalPlan::RecursiveQuery(RecursiveQuery::try_new(
            name,
            initial.plan.into(),
            step_plan.into(),
            !select.all,
        )?);
        Ok(Some(Relation { plan, ..initial }))
    }
}
