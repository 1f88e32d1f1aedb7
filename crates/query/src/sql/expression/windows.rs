//! Window functions and their frames.

use arrow::datatypes::DataType;
use datafusion::functions_window::{cume_dist, lead_lag, nth_value, rank, row_number};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Expr, SortExpr, WindowFrame, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition, cast, lit,
};
use datafusion::scalar::ScalarValue;
use pg_query::protobuf::{FuncCall, LimitOption, SelectStmt, SetOperation, SortBy, SortByDir, SortByNulls, WindowDef};
use pg_query::{Node, NodeEnum};
use waterline_scalar::{Bounds, MAX_DECIMAL_PRECISION, Type, bail};

use super::casts::resolve_unknown;
use super::decimals::widen_decimal;
use crate::sql::limits::check_count;
use crate::sql::parameters::Clause;
use crate::sql::plan::create_column;
use crate::sql::scope::Deferred;
use crate::sql::syntax::{expect_node, get_child};
use crate::sql::value::{Value, build_case, call_exact, call_typed};
use crate::sql::window_calls::WindowCall;
use crate::sql::{Binder, Result};

/// The bits of `WindowDef::frame_options`. That of a frame's end is twice that of its start.
const RANGE: i32 = 0x2;
const ROWS: i32 = 0x4;
const START_UNBOUNDED_PRECEDING: i32 = 0x20;
const START_UNBOUNDED_FOLLOWING: i32 = 0x80;
const START_OFFSET_PRECEDING: i32 = 0x800;
const START_OFFSET_FOLLOWING: i32 = 0x2000;
const EXCLUSION: i32 = 0x38000;

/// The memory pool does not count the preceding rows of a frame.
const MAX_ROW_OFFSET: usize = 100_000;

#[derive(Clone)]
pub struct WindowSpecification {
    partition_keys: Vec<Expr>,
    ordering: Vec<SortExpr>,
    /// The first key of `ordering`, in the type of the RANGE offsets.
    range_key: Option<SortExpr>,
    pub frame: WindowFrame,
}

impl WindowSpecification {
    pub fn new(mut partition_keys: Vec<Expr>, mut ordering: Vec<SortExpr>) -> Self {
        partition_keys.retain(Expr::any_column_refs);
        ordering.retain(|key| key.expr.any_column_refs());
        Self { partition_keys, ordering, range_key: None, frame: WindowFrame::new(Some(true)) }
    }
}

/// Replaces a reference to a named window by its clauses.
fn resolve_window(window: &WindowDef, is_reference: bool, named_windows: &[WindowDef]) -> Result<WindowDef> {
    let name = if is_reference { &window.name } else { &window.refname };
    if name.is_empty() {
        return Ok(window.clone());
    }
    let Some(index) = named_windows.iter().position(|named| named.name == *name) else {
        bail!(Invalid, "window \"{name}\" does not exist")
    };
    let base = resolve_window(&named_windows[index], false, &named_windows[..index])?;
    if is_reference {
        return Ok(base);
    }
    if !window.partition_clause.is_empty()
        || base.frame_options & 1 != 0
        || !(base.order_clause.is_empty() || window.order_clause.is_empty())
    {
        bail!(Invalid, "cannot override a clause of window \"{name}\"");
    }
    let order_clause = [base.order_clause, window.order_clause.clone()].concat();
    Ok(WindowDef { partition_clause: base.partition_clause, order_clause, ..window.clone() })
}

impl Binder<'_> {
    pub(in crate::sql) fn build_sort_expression(&self, value: &Value, clause: &SortBy) -> Result<SortExpr> {
        if clause.sortby_dir() == SortByDir::SortbyUsing {
            bail!(Unsupported, "ORDER BY with USING");
        }
        let is_ascending = clause.sortby_dir() != SortByDir::SortbyDesc;
        let has_nulls_first = match clause.sortby_nulls() {
            SortByNulls::SortbyNullsFirst => true,
            SortByNulls::SortbyNullsLast => false,
            _ => !is_ascending,
        };
        Ok(self.build_sort_key(value)?.sort(is_ascending, has_nulls_first))
    }

    pub(super) fn bind_sort_keys(&mut self, clauses: &[Node]) -> Result<Vec<SortExpr>> {
        let bind_key = |clause: &Node| {
            let clause = expect_node!(clause, SortBy);
            let value = self.bind_expression(get_child(&clause.node))?;
            self.build_sort_expression(&value, clause)
        };
        clauses.iter().map(bind_key).collect()
    }

    pub(super) fn add_window(
        &mut self,
        function: impl Into<WindowFunctionDefinition>,
        arguments: Vec<Expr>,
        window: &WindowSpecification,
    ) -> Expr {
        let mut call = WindowFunction::new(function, arguments);
        call.params.partition_by = window.partition_keys.clone();
        call.params.order_by = window.ordering.iter().chain(&window.range_key).cloned().collect();
        call.params.window_frame = window.frame.clone();
        let column = create_column(call.fun.name());
        let call = Expr::from(call);
        let scope = self.get_scope();
        let is_in_output = scope.grouping.is_some();
        let deferred = &mut scope.deferred;
        let find_equal = |other: &Deferred| match other {
            Deferred::Window(other) if other.call == call && other.is_in_output == is_in_output => {
                Some(other.column.clone())
            }
            _ => None,
        };
        deferred.iter().find_map(find_equal).unwrap_or_else(|| {
            deferred.push(Deferred::Window(WindowCall {
                column: column.clone(),
                call,
                has_range_key: window.range_key.is_some(),
                is_in_output,
            }));
            column
        })
    }

    pub(in crate::sql) fn number_rows(&mut self, window: &WindowSpecification) -> Expr {
        cast(self.add_window(row_number::row_number_udwf(), Vec::new(), window), DataType::Int64)
    }

    pub(in crate::sql) fn rank_rows(&mut self, window: &WindowSpecification) -> Expr {
        cast(self.add_window(rank::rank_udwf(), Vec::new(), window), DataType::Int64)
    }

    /// Equal clauses get equal keys. A subquery has new columns at each binding, so those of the first are kept.
    fn bind_window_keys(&mut self, definition: &WindowDef) -> Result<WindowSpecification> {
        let deferred_count = self.get_scope().deferred.len();
        let partition_values = self.bind_expressions(&definition.partition_clause)?;
        let partition_keys =
            partition_values.iter().map(|value| self.build_equality_key(value)).collect::<Result<_>>()?;
        let window = WindowSpecification::new(partition_keys, self.bind_sort_keys(&definition.order_clause)?);
        let scope = self.get_scope();
        if scope.deferred.len() == deferred_count {
            return Ok(window);
        }
        // Unlike the parse trees, the text has no positions in the statement.
        let clauses = NodeEnum::SelectStmt(Box::new(SelectStmt {
            group_clause: definition.partition_clause.clone(),
            sort_clause: definition.order_clause.clone(),
            op: SetOperation::SetopNone.into(),
            limit_option: LimitOption::Default.into(),
            ..SelectStmt::default()
        }));
        let Ok(text) = clauses.deparse(pg_query::DeparseOptions::default()) else {
            bail!(Unsupported, "this subquery in the keys of a window")
        };
        Ok(scope.windows_with_subqueries.entry(text).or_insert(window).clone())
    }

    pub(super) fn bind_window_call(&mut self, name: &str, call: &FuncCall, window: &WindowDef) -> Result<Value> {
        let Some(named_windows) = self.get_scope().windows.take() else {
            bail!(Invalid, "the window function {name} is not allowed here")
        };
        if call.agg_distinct || !call.agg_order.is_empty() {
            bail!(Unsupported, "DISTINCT, ORDER BY or WITHIN GROUP in the window function {name}");
        }
        let definition = resolve_window(window, !window.name.is_empty(), &named_windows)?;
        let clause = self.parameter_types.set_clause(Clause::Window);
        let mut window = self.bind_window_keys(&definition)?;
        let is_aggregate = super::aggregates::AGGREGATE_NAMES.contains(&name);
        let has_frame = is_aggregate || name.ends_with("_value");
        if has_frame {
            self.bind_frame(&definition, &mut window)?;
        }
        self.parameter_types.set_clause(clause);
        // Rows reach the function in the order of an ordered subquery. That order must not split peers.
        let counts_peers =
            name.ends_with("rank") || name == "cume_dist" || window.frame.units != WindowFrameUnits::Rows;
        let scope = self.get_scope();
        if !counts_peers
            && window.ordering.is_empty()
            && scope.grouping.as_ref().is_some_and(|grouping| grouping.is_absent())
        {
            window.ordering = scope.ordering.clone();
        }
        let value = if is_aggregate {
            let value = self.bind_aggregate_arguments(name, call)?.remove(0);
            self.build_aggregate(name, value, Some(&window))
        } else if call.agg_filter.is_none() {
            let arguments = self.bind_arguments(call)?;
            self.build_window_function(name, &arguments, window)
        } else {
            bail!(Unsupported, "FILTER in the window function {name}")
        };
        self.get_scope().windows = Some(named_windows);
        value
    }

    fn get_constant_int4(&mut self, value: &Value, name: &str) -> Result<i64> {
        match self.coerce_value(value.clone(), Type::Int4)?.get_constant() {
            Some(&ScalarValue::Int32(Some(number))) if number > 0 || matches!(name, "lag" | "lead") => {
                Ok(number.into())
            }
            _ => bail!(Unsupported, "{name} with a count that is not a constant in its range"),
        }
    }

    fn build_window_function(
        &mut self,
        name: &str,
        arguments: &[Value],
        mut window: WindowSpecification,
    ) -> Result<Value> {
        let (expression, sql_type) = match (name, arguments) {
            ("row_number", []) => (self.number_rows(&window), Type::Int8),
            ("rank", []) => (self.rank_rows(&window), Type::Int8),
            ("dense_rank", []) => {
                (cast(self.add_window(rank::dense_rank_udwf(), Vec::new(), &window), DataType::Int64), Type::Int8)
            }
            ("percent_rank", []) => (self.add_window(rank::percent_rank_udwf(), Vec::new(), &window), Type::Float8),
            ("cume_dist", []) => (self.add_window(cume_dist::cume_dist_udwf(), Vec::new(), &window), Type::Float8),
            ("ntile", [bucket_count]) => {
                // The first `row_count % bucket_count` buckets have one more row than the others.
                let bucket_count = lit(self.get_constant_int4(bucket_count, name)?);
                let index = self.number_rows(&window) - lit(1i64);
                window.frame = WindowFrame::new(None);
                let row_count = self.build_aggregate("count", Value::from_int4(1), Some(&window))?.expression;
                let small_size = row_count.clone() / bucket_count.clone();
                let large_count = row_count % bucket_count;
                let large_index = index.clone() / (small_size.clone() + lit(1i64));
                let is_in_large = large_index.clone().lt(large_count.clone());
                let bucket_index = build_case(vec![(is_in_large, large_index)], (index - large_count) / small_size);
                (cast(bucket_index + lit(1i64), DataType::Int32), Type::Int4)
            }
            ("lag" | "lead", [_] | [_, _] | [_, _, _]) => return self.build_shift(name, arguments, &window),
            ("first_value" | "last_value", [value]) | ("nth_value", [value, _]) => {
                let value = resolve_unknown(value.clone());
                let (function, number) = match name {
                    "first_value" => (nth_value::first_value_udwf(), None),
                    "last_value" => (nth_value::last_value_udwf(), None),
                    _ => (nth_value::nth_value_udwf(), Some(lit(self.get_constant_int4(&arguments[1], name)?))),
                };
                let column =
                    self.add_window(function, [value.expression.clone()].into_iter().chain(number).collect(), &window);
                return Ok(self.collations.derive_value(column, &[&value]));
            }
            _ => bail!(Unsupported, "the window function {name}({})", self.describe_types(arguments)),
        };
        Ok(Value::new(expression, sql_type))
    }

    fn build_shift(&mut self, name: &str, arguments: &[Value], window: &WindowSpecification) -> Result<Value> {
        let offset = arguments.get(1).map_or(Ok(1), |offset| self.get_constant_int4(offset, name))?;
        let mut values = self.unify_values(arguments.iter().step_by(2).cloned().collect(), name)?;
        let value = values.remove(0);
        let function = if (name == "lag") == (offset >= 0) { lead_lag::lag_udwf() } else { lead_lag::lead_udwf() };
        let column = self.add_window(function.clone(), vec![value.expression.clone(), lit(offset.abs())], window);
        let shifted = self.collations.derive_value(column, &[&value]);
        let Some(default) = values.pop() else { return Ok(shifted) };
        let is_outside = self.add_window(function, vec![lit(true), lit(offset.abs())], window).is_null();
        Ok(Value::new(build_case(vec![(is_outside, default.expression)], shifted.expression), shifted.sql_type))
    }

    fn bind_frame(&mut self, definition: &WindowDef, window: &mut WindowSpecification) -> Result<()> {
        let options = definition.frame_options;
        let offset_nodes: Vec<_> =
            [&definition.start_offset, &definition.end_offset].into_iter().filter_map(Option::as_deref).collect();
        if options & EXCLUSION != 0 {
            bail!(Unsupported, "EXCLUDE in a window frame");
        } else if options & ROWS == 0 && window.ordering.is_empty() {
            if !offset_nodes.is_empty() {
                bail!(Unsupported, "a RANGE or GROUPS offset without a column in ORDER BY");
            }
            window.frame = WindowFrame::new(None);
            return Ok(());
        }
        let mut offsets = Vec::new();
        if options & RANGE == 0 {
            for node in offset_nodes {
                let Some(offset) = self.bind_constant_count(node, "a frame offset")? else {
                    bail!(Invalid, "a frame offset must not be null")
                };
                check_count(offset as usize, MAX_ROW_OFFSET, "rows in a frame offset")?;
                offsets.push(ScalarValue::from(offset as u64));
            }
        } else if !offset_nodes.is_empty() {
            let [order] = &definition.order_clause[..] else {
                bail!(Invalid, "RANGE with an offset requires exactly one ORDER BY column")
            };
            let range_key;
            (range_key, offsets) =
                self.bind_range_offsets(get_child(&expect_node!(order, SortBy).node), &offset_nodes, options)?;
            window.range_key = Some(window.ordering[0].with_expr(range_key));
        }
        let [start, end] = [options, options >> 1].map(|bits| match bits {
            _ if bits & START_UNBOUNDED_PRECEDING != 0 => WindowFrameBound::Preceding(ScalarValue::UInt64(None)),
            _ if bits & START_UNBOUNDED_FOLLOWING != 0 => WindowFrameBound::Following(ScalarValue::UInt64(None)),
            _ if bits & START_OFFSET_PRECEDING != 0 => WindowFrameBound::Preceding(offsets.remove(0)),
            _ if bits & START_OFFSET_FOLLOWING != 0 => WindowFrameBound::Following(offsets.remove(0)),
            _ => WindowFrameBound::CurrentRow,
        });
        if let (WindowFrameBound::Preceding(far), WindowFrameBound::Preceding(near))
        | (WindowFrameBound::Following(near), WindowFrameBound::Following(far)) = (&start, &end)
            && near > far
            && !far.is_null()
        {
            bail!(Unsupported, "a window frame that ends before it starts");
        }
        let units = match options & (ROWS | RANGE) {
            ROWS => WindowFrameUnits::Rows,
            RANGE => WindowFrameUnits::Range,
            _ => WindowFrameUnits::Groups,
        };
        window.frame = WindowFrame::new_bounds(units, start, end);
        Ok(())
    }

    /// Returns the sort key and the offsets as decimals of one type, in which no sum overflows.
    fn bind_range_offsets(&mut self, key: &Node, offsets: &[&Node], options: i32) -> Result<(Expr, Vec<ScalarValue>)> {
        let key = self.bind_expression(key)?;
        let key_type = key.sql_type;
        let microseconds_type = Type::Decimal(Bounds::new(30, 0));
        let is_temporal = matches!(key_type, Type::Date | Type::Timestamp | Type::TimestampTz);
        let key = if is_temporal {
            let mut timestamp = match key_type {
                Type::TimestampTz => call_exact("timezone", [Value::from_text("UTC", Type::Text), key])?,
                _ => self.cast_value(key, Type::Timestamp)?,
            };
            // An offset does not move an infinity, so in PostgreSQL even these frames contain the current row.
            if options & (START_OFFSET_FOLLOWING | START_OFFSET_PRECEDING << 1) != 0 {
                timestamp = call_exact("$check_frame_key", [timestamp])?;
            }
            call_typed("$microseconds", [timestamp], microseconds_type)?
        } else {
            self.coerce_value(key, Type::NUMERIC)?
        };
        let mut values = vec![key];
        for offset in offsets {
            let offset = self.bind_expression(offset)?;
            values.push(if is_temporal {
                let interval = self.coerce_value(offset, Type::Interval)?;
                if let Some(ScalarValue::IntervalMonthDayNano(Some(fields))) = interval.get_constant() {
                    if fields.months != 0 {
                        bail!(Unsupported, "a RANGE offset in months or years");
                    } else if fields.days != 0 && key_type == Type::TimestampTz && !self.is_in_utc() {
                        bail!(Unsupported, "a RANGE offset in days on a timestamptz outside the time zone UTC");
                    }
                }
                call_typed("$microseconds", [interval], microseconds_type)?
            } else {
                let offset =
                    self.coerce_value(offset, if key_type.is_integer() { Type::Int8 } else { Type::NUMERIC })?;
                self.cast_value(offset, Type::NUMERIC)?
            });
        }
        let unite_bounds = |bounds: Bounds, value: &Value| {
            if let Type::Decimal(own) = value.sql_type { Some(bounds.unite_with(own)) } else { None }
        };
        let bounds = values
            .iter()
            .try_fold(Bounds::new(0, 0), unite_bounds)
            .filter(|bounds| bounds.get_precision() < MAX_DECIMAL_PRECISION);
        let Some(Bounds { scale, .. }) = bounds else {
            bail!(Unsupported, "a RANGE offset on a numeric without a precision below 38")
        };
        let bounds = Bounds::new(MAX_DECIMAL_PRECISION - scale, scale);
        let key = widen_decimal(values.remove(0), bounds)?.expression;
        let convert_offset = |offset| match widen_decimal(offset, bounds)?.get_constant() {
            Some(constant @ ScalarValue::Decimal128(Some(0..), ..)) => Ok(constant.clone()),
            _ => bail!(Unsupported, "a RANGE offset that is negative or not a constant"),
        };
        Ok((key, values.into_iter().map(convert_offset).collect::<Result<_>>()?))
    }
}
