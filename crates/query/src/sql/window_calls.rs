//! Places the calls of window functions in operators.
//!
//! PostgreSQL gives all calls with the same PARTITION BY and ORDER BY one order of rows, and `avg` and `lag` are
//! composed of several calls. Each operator sorts its input, and two sorts order peers differently, so such calls share
//! an operator.

use arrow::datatypes::DataType;
use datafusion::logical_expr::expr::WindowFunctionParams;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, SortExpr, Window, cast};

use super::limits::check_plan_size;
use super::plan::{append_columns, create_column, define_column, project_sort_keys};
use super::scope::Deferred;
use super::{Binder, Result};

/// DataFusion's own functions, which accept every string type.
const COPYING_FUNCTION_NAMES: [&str; 8] =
    ["lag", "lead", "first_value", "last_value", "nth_value", "count", "min", "max"];

#[derive(Clone)]
pub struct WindowCall {
    pub column: Expr,
    /// An `Expr::WindowFunction`.
    pub call: Expr,
    /// Whether the call's ORDER BY ends with the key to which its RANGE offsets apply. That key orders the rows as the
    /// one before it does.
    pub has_range_key: bool,
    /// Whether the call is in the select list or ORDER BY. The others implement aggregates, DISTINCT ON and LIMIT, and
    /// see other rows.
    pub is_in_output: bool,
}

impl WindowCall {
    fn get_parameters(&self) -> &WindowFunctionParams {
        let Expr::WindowFunction(function) = &self.call else { unreachable!("{} is not a window function", self.call) };
        &function.params
    }

    fn get_parameters_mut(&mut self) -> &mut WindowFunctionParams {
        match &mut self.call {
            Expr::WindowFunction(function) => &mut function.params,
            call => unreachable!("{call} is not a window function"),
        }
    }

    /// Returns the ORDER BY of the statement, and the key for RANGE offsets.
    fn split_ordering(&self) -> (&[SortExpr], Option<&SortExpr>) {
        match self.get_parameters().order_by.split_last() {
            Some((range_key, ordering)) if self.has_range_key => (ordering, Some(range_key)),
            _ => (&self.get_parameters().order_by, None),
        }
    }

    fn has_same_window(&self, other: &Self) -> bool {
        self.is_in_output == other.is_in_output
            && self.get_parameters().partition_by == other.get_parameters().partition_by
            && self.split_ordering().0 == other.split_ordering().0
    }
}

/// For each batch, the operator evaluates the arguments of all rows that it still needs. So they are computed below it.
///
/// It also concatenates its arguments and results with those rows, and a concatenation of views keeps every buffer of both
/// sides. So strings pass through it in types whose concatenation is a copy.
fn build_window(input: LogicalPlan, mut windows: Vec<WindowCall>) -> Result<LogicalPlan> {
    let (mut arguments, mut results) = (Vec::new(), Vec::new());
    for WindowCall { column, call, .. } in &mut windows {
        let result_type = call.get_type(input.schema())?;
        let Expr::WindowFunction(function) = call else { unreachable!("{call} is not a window function") };
        let is_copying_function = COPYING_FUNCTION_NAMES.contains(&function.fun.name());
        for (index, mut argument) in function.params.args.iter_mut().enumerate() {
            let argument_type = argument.get_type(input.schema())?;
            let copied_type = match argument_type {
                DataType::Utf8View => Some(DataType::LargeUtf8),
                DataType::BinaryView => Some(DataType::LargeBinary),
                _ => None,
            };
            match copied_type {
                Some(copied_type) if is_copying_function && index == 0 => {
                    *argument = cast(argument.clone(), copied_type);
                    let result_column = std::mem::replace(column, create_column("copied"));
                    results.push(define_column(&result_column, cast(column.clone(), result_type.clone())));
                }
                // Offsets, defaults and delimiters must stay constants.
                _ if !argument.any_column_refs() => continue,
                Some(copied_type) => {
                    *argument = cast(cast(argument.clone(), copied_type), argument_type);
                    let Expr::Cast(outer_cast) = argument else { unreachable!("{argument} is not a cast") };
                    argument = &mut outer_cast.expr;
                }
                None => {}
            }
            arguments.push(argument);
        }
    }
    let input = project_sort_keys(input, arguments.into_iter())?;
    let calls = windows.into_iter().map(|window| define_column(&window.column, window.call)).collect();
    let plan = LogicalPlan::Window(Window::try_new(calls, input.into())?);
    if results.is_empty() { Ok(plan) } else { append_columns(plan, results) }
}

impl Binder<'_> {
    /// Adds an operator for `first`, and for the deferred calls that have its window.
    pub(super) fn apply_window(&mut self, first: WindowCall) -> Result<()> {
        let scope = self.get_scope();
        let mut range_key = first.split_ordering().1.cloned();
        let mut windows = vec![first];
        scope.deferred.retain(|deferred| match deferred {
            Deferred::Window(other)
                if other.has_same_window(&windows[0])
                    && other
                        .split_ordering()
                        .1
                        .is_none_or(|key| range_key.get_or_insert_with(|| key.clone()) == key) =>
            {
                windows.push(other.clone());
                false
            }
            _ => true,
        });
        for parameters in windows.iter_mut().map(WindowCall::get_parameters_mut) {
            parameters.partition_by.extend(scope.partition_keys.clone());
            if let Some(key) = &range_key {
                parameters.order_by = vec![key.clone()];
            }
        }
        self.require_columns(windows.iter().map(|window| &window.call), None)?;
        let keys = windows.iter_mut().map(WindowCall::get_parameters_mut).flat_map(|parameters| {
            parameters.partition_by.iter_mut().chain(parameters.order_by.iter_mut().map(|key| &mut key.expr))
        });
        self.update_plan(|plan| project_sort_keys(plan, keys))?;
        self.update_plan(|plan| build_window(plan, windows))?;
        check_plan_size(&self.get_scope().plan)
    }
}
