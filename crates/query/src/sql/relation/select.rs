//! The clauses of one SELECT, in their order of evaluation.

use datafusion::common::JoinType;
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{Expr, Operator, SortExpr, lit};
use pg_query::protobuf::{BoolExprType, LimitOption, SelectStmt, SortBy};
use pg_query::{Node, NodeEnum};
use waterline_scalar::{Type, bail};

use super::targets::Target;
use super::{Aggregation, Relation, limit_plan};
use crate::sql::expression::{WindowSpecification, resolve_unknown};
use crate::sql::limits::{MAX_LIST_LENGTH, check_count};
use crate::sql::parameters::Clause;
use crate::sql::plan::{filter_plan, has_columns, sort_plan};
use crate::sql::scope::{Deferred, NamedValue, VIRTUAL_COLUMN_TYPE};
use crate::sql::syntax::{expect_node, get_child};
use crate::sql::value::{Value, combine_conditions};
use crate::sql::{Binder, Result};

/// The expressions that are evaluated after grouping.
struct Outputs<'a> {
    columns: Vec<NamedValue>,
    having: Vec<Expr>,
    distinct_on: Vec<Value>,
    order_by: Vec<(Value, &'a SortBy)>,
}

impl Outputs<'_> {
    fn iter_expressions_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        let values = self.columns.iter_mut().map(|column| &mut column.value).chain(&mut self.distinct_on);
        values
            .chain(self.order_by.iter_mut().map(|key| &mut key.0))
            .map(|value| &mut value.expression)
            .chain(&mut self.having)
    }
}

impl Binder<'_> {
    pub(super) fn bind_select(&mut self, select: &SelectStmt) -> Result<Relation> {
        if select.into_clause.is_some() || !select.locking_clause.is_empty() {
            bail!(Unsupported, "SELECT with INTO, FOR UPDATE or FOR SHARE");
        }
        let mut targets = self.bind_source(select)?;
        self.parameter_types.set_clause(Clause::Where);
        let mut correlation = self.bind_filter(select.where_clause.as_deref())?;
        let allowed_series = self.get_scope().allows_series;
        let mut outputs = self.bind_outputs(select, &mut targets)?;
        let scope = self.get_scope();
        let grouping = scope.grouping.take().expect("bind_outputs sets the grouping");
        let is_grouped = !grouping.is_absent() || select.having_clause.is_some() || !scope.aggregation.is_empty();
        let has_windows = scope.deferred.iter().any(|deferred| matches!(deferred, Deferred::Window(_)));
        if allowed_series && !scope.allows_series && (is_grouped || has_windows) {
            bail!(Unsupported, "generate_series in a select list with an aggregate or window function");
        }
        let removes_rows =
            !select.distinct_clause.is_empty() || select.limit_count.is_some() || select.limit_offset.is_some();
        let is_correlated = !correlation.is_empty();
        let mut keys = Vec::new();
        if is_correlated && (is_grouped || has_windows || removes_rows) {
            let mut plan = self.take_plan();
            keys = self.extract_correlation_keys(&mut plan, &mut correlation, self.scopes.len() - 1)?;
            self.get_scope().plan = plan;
            self.get_scope().partition_keys = keys.iter().map(|key| key.inner.clone()).collect();
        }
        let has_single_row = is_correlated && is_grouped && grouping.has_empty_set();
        if is_grouped {
            self.apply_grouping(&grouping, outputs.iter_expressions_mut())?;
        }
        let mut relation = Relation { correlation, ..Relation::default() };
        if has_single_row {
            if removes_rows || grouping.has_several_sets() || !self.get_scope().deferred.is_empty() {
                bail!(
                    Unsupported,
                    "a correlated aggregate with grouping sets, DISTINCT, LIMIT, or a window or subquery around it"
                );
            }
            relation.has_single_row = Some(combine_conditions(Operator::And, outputs.having.clone()));
        } else {
            let having = std::mem::take(&mut outputs.having);
            self.apply_filter(having)?;
            relation.ordering = self.apply_distinct(select, &mut outputs)?;
            // Window functions see the rows that LIMIT removes.
            self.attach_deferred(outputs.iter_expressions_mut().map(|expression| &*expression))?;
            self.apply_limit(select, &relation.ordering)?;
        }
        self.attach_deferred(outputs.iter_expressions_mut().map(|expression| &*expression))?;
        keys.iter_mut().zip(&self.get_scope().partition_keys).for_each(|(key, inner)| key.inner = inner.clone());
        relation.correlation.extend(keys.into_iter().map(Expr::from));
        Ok(Relation { plan: self.take_plan(), columns: outputs.columns, ..relation })
    }

    /// Binds FROM, or the VALUES or set operation that takes its place.
    fn bind_source<'a>(&mut self, select: &'a SelectStmt) -> Result<Vec<Target<'a>>> {
        let relation = if select.larg.is_some() {
            self.bind_set_operation(select)?
        } else if !select.values_lists.is_empty() {
            self.bind_values(&select.values_lists)?
        } else {
            self.bind_from_clause(&select.from_clause)?;
            self.get_scope().allows_series =
                select.from_clause.is_empty() && select.where_clause.is_none() && select.group_clause.is_empty();
            return self.expand_targets(&select.target_list);
        };
        let scope = self.get_scope();
        scope.plan = relation.plan;
        scope.namespace.columns = relation.columns;
        Ok(scope.namespace.columns.iter().map(Target::from).collect())
    }

    fn bind_outputs<'a>(&mut self, select: &'a SelectStmt, targets: &mut [Target]) -> Result<Outputs<'a>> {
        for clause in [&select.group_clause, &select.sort_clause, &select.distinct_clause, &select.window_clause] {
            check_count(clause.len(), MAX_LIST_LENGTH, "items in a clause")?;
        }
        self.parameter_types.set_clause(Clause::GroupBy);
        self.get_scope().grouping = Some(self.bind_group_clause(select, targets)?);
        self.parameter_types.set_clause(Clause::Having);
        let having = select.having_clause.iter().map(|node| self.bind_condition(node)).collect::<Result<_>>()?;
        let windows = select.window_clause.iter().map(|node| Ok((**expect_node!(node, WindowDef)).clone()));
        self.get_scope().windows = Some(windows.collect::<Result<_>>()?);
        let columns: Vec<_> = targets.iter_mut().map(|target| self.bind_target(target)).collect::<Result<_>>()?;
        self.get_scope().grouping.iter().try_for_each(|grouping| grouping.check_key_targets(&columns))?;
        let mut outputs = Outputs { columns, having, distinct_on: Vec::new(), order_by: Vec::new() };
        self.parameter_types.set_clause(Clause::DistinctOn);
        for node in select.distinct_clause.iter().filter(|node| node.node.is_some()) {
            outputs.distinct_on.push(self.bind_target_reference(node, targets)?);
        }
        self.parameter_types.set_clause(Clause::OrderBy);
        for node in &select.sort_clause {
            let clause = expect_node!(node, SortBy);
            outputs.order_by.push((self.bind_target_reference(get_child(&clause.node), targets)?, clause));
        }
        Ok(outputs)
    }

    /// Filters the scope's plan by a WHERE clause. Returns the conditions that refer to an outer query.
    pub(super) fn bind_filter(&mut self, clause: Option<&Node>) -> Result<Vec<Expr>> {
        let mut nodes = Vec::from_iter(clause);
        let mut other_conditions = Vec::new();
        while let Some(node) = nodes.pop() {
            let condition = match &node.node {
                Some(NodeEnum::BoolExpr(operation)) if operation.boolop() == BoolExprType::AndExpr => {
                    nodes.extend(operation.args.iter().rev());
                    continue;
                }
                Some(NodeEnum::SubLink(link)) if link.testexpr.is_some() => self.bind_subquery(link, false)?.expression,
                _ => self.bind_condition(node)?,
            };
            let scope = self.get_scope();
            for conjunct in split_conjunction_owned(condition) {
                if has_columns(&scope.plan, &conjunct) { &mut scope.filters } else { &mut other_conditions }
                    .push(conjunct);
            }
        }
        let filters = std::mem::take(&mut self.get_scope().filters);
        self.apply_filter(filters)?;
        let mut filters = Vec::new();
        let mut correlation = Vec::new();
        for condition in other_conditions {
            if !self.try_semi_join(&condition)? {
                if self.attach_deferred([&condition])?.is_empty() { &mut filters } else { &mut correlation }
                    .push(condition);
            }
        }
        self.apply_filter(filters)?;
        Ok(correlation)
    }

    /// Applies `condition` as a semi join or an anti join, if it is a bare test for a subquery's rows.
    fn try_semi_join(&mut self, condition: &Expr) -> Result<bool> {
        let (tested, join_type) = match condition {
            Expr::Not(operand) => (&**operand, JoinType::LeftAnti),
            _ => (condition, JoinType::LeftSemi),
        };
        let is_tested =
            |deferred: &mut Deferred| matches!(deferred, Deferred::Exists { column, .. } if column == tested);
        let Some(Deferred::Exists { plan, conditions, .. }) =
            self.get_scope().deferred.extract_if(.., is_tested).next()
        else {
            return Ok(false);
        };
        self.join_subquery(plan, join_type, conditions).map(|()| true)
    }

    pub(super) fn apply_filter(&mut self, conditions: Vec<Expr>) -> Result<()> {
        self.require_columns(&conditions, None)?;
        self.update_plan(|plan| filter_plan(plan, conditions))
    }

    /// Returns the order of the remaining rows.
    fn apply_distinct(&mut self, select: &SelectStmt, outputs: &mut Outputs) -> Result<Vec<SortExpr>> {
        if !select.distinct_clause.is_empty() {
            self.require_columns(outputs.iter_expressions_mut().map(|expression| &*expression), None)?;
        }
        if !select.distinct_clause.is_empty() && outputs.distinct_on.is_empty() {
            let mut aggregation = Aggregation::default();
            let old_values: Vec<_> = outputs.columns.iter().map(|column| column.value.clone()).collect();
            for column in &mut outputs.columns {
                let value = resolve_unknown(column.value.clone());
                column.value = if self.find_dependency(select, &old_values, &value).is_some() {
                    // As text, the column is a comparable NULL.
                    self.group_by_value(&mut aggregation, &value.relabel_as(Type::Text))?
                        .relabel_as(VIRTUAL_COLUMN_TYPE)
                } else {
                    self.group_by_value(&mut aggregation, &value)?
                };
            }
            for (value, _) in &mut outputs.order_by {
                let Some(index) = old_values.iter().position(|old| old == value) else {
                    bail!(Invalid, "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
                };
                *value = outputs.columns[index].value.clone();
            }
            self.apply_aggregation(aggregation)?;
        }
        let keys = outputs.order_by.iter().map(|(value, clause)| self.build_sort_expression(value, clause));
        let mut ordering = keys.collect::<Result<Vec<_>>>()?;
        ordering.retain(|key| key.expr.any_column_refs());
        if outputs.order_by.is_empty() {
            ordering = self.get_scope().ordering.clone();
        }
        if !outputs.distinct_on.is_empty() {
            let leading_count = outputs.order_by.iter().take_while(|key| outputs.distinct_on.contains(&key.0)).count();
            let (leading, rest) = outputs.order_by.split_at(leading_count);
            if !rest.is_empty() && !outputs.distinct_on.iter().all(|value| leading.iter().any(|key| key.0 == *value)) {
                bail!(Invalid, "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
            }
            let keys = outputs.distinct_on.iter().map(|value| self.build_equality_key(value)).collect::<Result<_>>()?;
            let row_number = self.number_rows(&WindowSpecification::new(keys, ordering.clone()));
            self.apply_filter(vec![row_number.eq(lit(1i64))])?;
        }
        Ok(ordering)
    }

    fn apply_limit(&mut self, select: &SelectStmt, ordering: &[SortExpr]) -> Result<()> {
        /// DataFusion adds the two counts without checking for overflow.
        const MAX_COUNT: i64 = 1 << 48;
        self.parameter_types.set_clause(Clause::Limit);
        let mut bind_count = |node: &Option<Box<Node>>, clause| {
            node.as_ref().map_or(Ok(None), |node| self.bind_constant_count(node, clause))
        };
        let offset = bind_count(&select.limit_offset, "OFFSET")?.unwrap_or(0).min(MAX_COUNT);
        let count = bind_count(&select.limit_count, "LIMIT")?.filter(|&count| count < MAX_COUNT);
        let has_ties = select.limit_option() == LimitOption::WithTies;
        if offset == 0 && count.is_none() {
            return Ok(());
        } else if count == Some(0) {
            return self.apply_filter(vec![lit(false)]);
        } else if !has_ties && self.get_scope().partition_keys.is_empty() {
            self.require_columns(ordering.iter().map(|key| &key.expr), None)?;
            return self.update_plan(|plan| Ok(limit_plan(sort_plan(plan, ordering.to_vec())?, offset, count)));
        }
        let window = WindowSpecification::new(Vec::new(), ordering.to_vec());
        let row_number = self.number_rows(&window);
        let rank = if has_ties { self.rank_rows(&window) } else { row_number.clone() };
        self.apply_filter(vec![row_number.gt(lit(offset)), rank.lt_eq(lit(offset + count.unwrap_or(MAX_COUNT)))])
    }
}
