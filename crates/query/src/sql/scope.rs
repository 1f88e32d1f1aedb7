//! The names that a SELECT sees, and the work that its expressions defer to its plan.

use std::collections::HashMap;

use datafusion::common::{Column, JoinType};
use datafusion::logical_expr::{Expr, LogicalPlan, SortExpr, lit};
use pg_query::protobuf::WindowDef;
use waterline_scalar::{Type, bail};

use super::expression::WindowSpecification;
use super::plan::{append_columns, build_single_row, create_column, define_column, join_plans, project_plan};
use super::relation::{Aggregation, Grouping};
use super::value::Value;
use super::window_calls::WindowCall;
use super::{Binder, Result};

/// Storage has no values of a virtual generated column, but its name and position take part in resolving names. So it is a NULL
/// of this type, which cannot be named or compared, and which the result omits.
pub const VIRTUAL_COLUMN_TYPE: Type = Type::Opaque(0);

#[derive(Clone)]
pub struct NamedValue {
    pub name: String,
    pub value: Value,
}

/// An item of FROM that has a name.
#[derive(Clone, Default)]
pub struct Range {
    /// The database, schema and name of a table, or an alias.
    pub path: Vec<String>,
    pub columns: Vec<NamedValue>,
    pub primary_key: Vec<Value>,
}

#[derive(Clone, Default)]
pub struct Namespace {
    pub ranges: Vec<Range>,
    /// What `*` expands to.
    pub columns: Vec<NamedValue>,
}

impl Namespace {
    pub fn from_range(range: Range) -> Self {
        Self { columns: range.columns.clone(), ranges: vec![range] }
    }

    /// Keeps duplicate table names, which are an error only for a reference to them.
    pub fn concatenate_namespaces(namespaces: &[&Self]) -> Self {
        Self {
            ranges: namespaces.iter().flat_map(|namespace| namespace.ranges.clone()).collect(),
            columns: namespaces.iter().flat_map(|namespace| namespace.columns.clone()).collect(),
        }
    }

    pub fn append_names(&mut self, other: Self) -> Result<()> {
        let has_same_name = |left: &Range, right: &Range| {
            !left.path.is_empty()
                && !right.path.is_empty()
                && (left.path.ends_with(&right.path) || right.path.ends_with(&left.path))
        };
        if let Some(range) = other.ranges.iter().find(|new| self.ranges.iter().any(|old| has_same_name(old, new))) {
            bail!(Invalid, "table name \"{}\" specified more than once", range.path.join("."));
        }
        self.ranges.extend(other.ranges);
        self.columns.extend(other.columns);
        Ok(())
    }

    /// An empty `qualifier` selects the columns of all items.
    pub fn find_columns(&self, qualifier: &[&str]) -> Result<Option<&[NamedValue]>> {
        if qualifier.is_empty() {
            return Ok(Some(&self.columns));
        }
        let qualifier: Vec<_> = qualifier.iter().map(|&part| part.to_owned()).collect();
        let mut ranges = self.ranges.iter().filter(|range| range.path.ends_with(&qualifier));
        match (ranges.next(), ranges.next()) {
            (range, None) => Ok(range.map(|range| &range.columns[..])),
            _ => bail!(Invalid, "table reference \"{}\" is ambiguous", qualifier.join(".")),
        }
    }
}

pub fn find_column<'a>(columns: &'a [NamedValue], name: &str) -> Result<Option<&'a Value>> {
    let mut matches = columns.iter().filter(|column| column.name == name);
    match (matches.next(), matches.next()) {
        (Some(column), None) if column.value.sql_type == VIRTUAL_COLUMN_TYPE => {
            bail!(Unsupported, "the virtual generated column \"{name}\"")
        }
        (column, None) => Ok(column.map(|column| &column.value)),
        _ => bail!(Invalid, "column reference \"{name}\" is ambiguous"),
    }
}

/// An operator that computes columns which expressions already refer to. It is added to the plan where they are first
/// needed, so it comes before or after the aggregation as its clause requires.
#[derive(Clone)]
pub enum Deferred {
    Window(WindowCall),
    /// A subquery with at most one row for each outer row, and exactly one if there are no conditions.
    Row {
        plan: LogicalPlan,
        conditions: Vec<Expr>,
    },
    /// `column` tells whether the subquery has a row that satisfies the conditions.
    Exists {
        column: Expr,
        plan: LogicalPlan,
        conditions: Vec<Expr>,
    },
}

impl Deferred {
    pub fn provides_column(&self, needed: &Column) -> bool {
        match self {
            Self::Window(WindowCall { column, .. }) | Self::Exists { column, .. } => {
                column.try_as_col() == Some(needed)
            }
            Self::Row { plan, .. } => plan.schema().has_column(needed),
        }
    }

    pub fn get_expressions_mut(&mut self) -> &mut [Expr] {
        match self {
            Self::Window(window) => std::slice::from_mut(&mut window.call),
            Self::Row { conditions, .. } | Self::Exists { conditions, .. } => conditions,
        }
    }
}

pub struct Scope {
    pub namespace: Namespace,
    pub plan: LogicalPlan,
    /// The conditions of WHERE, so far, that read only columns of `plan` and are not in it yet.
    pub filters: Vec<Expr>,
    /// The order that an ordered subquery in FROM gives the rows.
    pub ordering: Vec<SortExpr>,
    pub deferred: Vec<Deferred>,
    /// `Some` while a clause that allows aggregate functions is bound.
    pub grouping: Option<Grouping>,
    pub aggregation: Aggregation,
    /// Whether `plan` has been aggregated, and so lacks the columns of the namespace.
    pub is_aggregated: bool,
    /// The WINDOW clause. `Some` while a clause that allows window functions is bound.
    pub windows: Option<Vec<WindowDef>>,
    /// By the text of their PARTITION BY and ORDER BY.
    pub windows_with_subqueries: HashMap<String, WindowSpecification>,
    /// Separates the rows of a correlated subquery by outer row.
    pub partition_keys: Vec<Expr>,
    /// Whether the select list may still call `generate_series`, which then replaces `plan`.
    pub allows_series: bool,
}

impl Binder<'_> {
    pub(super) fn with_new_scope<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.scopes.push(Scope {
            namespace: Namespace::default(),
            plan: build_single_row(),
            filters: Vec::new(),
            ordering: Vec::new(),
            deferred: Vec::new(),
            grouping: None,
            aggregation: Aggregation::default(),
            is_aggregated: false,
            windows: None,
            windows_with_subqueries: HashMap::new(),
            partition_keys: Vec::new(),
            allows_series: false,
        });
        let result = bind(self);
        self.scopes.pop();
        result
    }

    pub(super) fn get_scope(&mut self) -> &mut Scope {
        self.scopes.last_mut().expect("expressions are bound inside a scope")
    }

    pub(super) fn take_plan(&mut self) -> LogicalPlan {
        std::mem::take(&mut self.get_scope().plan)
    }

    pub(super) fn update_plan(&mut self, update: impl FnOnce(LogicalPlan) -> Result<LogicalPlan>) -> Result<()> {
        self.get_scope().plan = update(self.take_plan())?;
        Ok(())
    }

    pub(super) fn resolve_column(&self, path: &[&str]) -> Result<Value> {
        let (name, qualifier) = path.split_last().expect("a column reference has a name");
        for scope in self.scopes.iter().rev() {
            let Some(columns) = scope.namespace.find_columns(qualifier)? else { continue };
            match find_column(columns, name)? {
                Some(value) => return Ok(value.clone()),
                None if qualifier.is_empty() => {}
                None => break,
            }
        }
        if self.scopes.iter().any(|scope| matches!(scope.namespace.find_columns(path), Ok(Some(_)))) {
            bail!(Unsupported, "the whole-row reference \"{name}\"");
        }
        bail!(Invalid, "column \"{}\" does not exist", path.join("."))
    }

    /// Adds the deferred operators that `expressions` need. Returns the columns that are still missing.
    pub(super) fn attach_deferred<'e>(
        &mut self,
        expressions: impl IntoIterator<Item = &'e Expr>,
    ) -> Result<Vec<Column>> {
        let mut columns: Vec<_> = expressions.into_iter().flat_map(Expr::column_refs).cloned().collect();
        columns.sort();
        columns.dedup();
        for column in &columns {
            let scope = self.get_scope();
            if let Some(index) = scope.deferred.iter().position(|deferred| deferred.provides_column(column)) {
                let deferred = scope.deferred.remove(index);
                self.apply_deferred(deferred)?;
            }
        }
        let scope = self.get_scope();
        columns.retain(|column| !scope.plan.schema().has_column(column));
        let mut own_columns =
            scope.namespace.ranges.iter().flat_map(|range| &range.columns).chain(&scope.namespace.columns);
        let is_missing = |own: &&NamedValue| own.value.expression.try_as_col().is_some_and(|own| columns.contains(own));
        if let Some(NamedValue { name, .. }) = own_columns.find(is_missing).filter(|_| scope.is_aggregated) {
            bail!(Invalid, "column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function");
        }
        Ok(columns)
    }

    /// Makes `expressions` computable from the scope's plan, or from it and `other_input`.
    pub(super) fn require_columns<'e>(
        &mut self,
        expressions: impl IntoIterator<Item = &'e Expr>,
        other_input: Option<&LogicalPlan>,
    ) -> Result<()> {
        let missing_columns = self.attach_deferred(expressions)?;
        if !missing_columns.iter().all(|column| other_input.is_some_and(|plan| plan.schema().has_column(column))) {
            return Err(refuse_outer_reference());
        }
        Ok(())
    }

    pub(super) fn join_subquery(
        &mut self,
        right: LogicalPlan,
        join_type: JoinType,
        conditions: Vec<Expr>,
    ) -> Result<()> {
        self.require_columns(&conditions, Some(&right))?;
        self.update_plan(|left| join_plans(left, right, join_type, conditions))
    }

    fn apply_deferred(&mut self, deferred: Deferred) -> Result<()> {
        match deferred {
            Deferred::Window(window) => self.apply_window(window),
            // A cross join holds its left input in memory.
            Deferred::Row { plan, conditions } if conditions.is_empty() => {
                self.update_plan(|outer| join_plans(plan, outer, JoinType::Inner, conditions))
            }
            Deferred::Row { plan, conditions } => self.join_subquery(plan, JoinType::Left, conditions),
            Deferred::Exists { column, mut plan, conditions } => {
                // DataFusion's `optimize_projections` panics on a mark join whose right input has no column.
                if plan.schema().fields().is_empty() {
                    plan = append_columns(plan, [define_column(&create_column("constant"), lit(true))])?;
                }
                self.join_subquery(plan, JoinType::LeftMark, conditions)?;
                self.update_plan(|plan| {
                    let mut columns: Vec<_> = plan.schema().columns().into_iter().map(Expr::Column).collect();
                    let mark = columns.pop().expect("a mark join appends its mark");
                    columns.push(define_column(&column, mark));
                    project_plan(plan, columns)
                })
            }
        }
    }
}

pub fn refuse_outer_reference() -> super::BindError {
    waterline_scalar::sql_error!(
        Unsupported,
        "this correlated subquery; a subquery may refer to the query directly around it, in its WHERE clause"
    )
    .into()
}
