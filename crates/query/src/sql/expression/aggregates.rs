//! Aggregate functions, composed of counts, sums, minimums and maximums.
//!
//! All of them ignore NULL, so FILTER and DISTINCT replace the arguments of the rows that they exclude by NULL.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::functions_aggregate::{bool_and_or, count, min_max, sum, variance};
use datafusion::functions_window::lead_lag;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{AggregateUDF, Expr, SortExpr, WindowFrame, cast, lit};
use datafusion::scalar::ScalarValue;
use pg_query::protobuf::FuncCall;
use waterline_scalar::{Bounds, Category, Type, bail};

use super::casts::resolve_unknown;
use super::decimal_sums::{convert_product, multiply_widening, split_display_scale};
use super::decimals::{build_decimal_constant, generalize_decimal};
use super::windows::WindowSpecification;
use crate::engine::Strategy;
use crate::sql::string_agg::create_string_agg;
use crate::sql::syntax::{expect_node, get_child};
use crate::sql::udf::Reduction;
use crate::sql::value::{Value, build_case, call_exact, call_typed};
use crate::sql::{Binder, Result};

pub const AGGREGATE_NAMES: [&str; 18] = [
    "count",
    "sum",
    "avg",
    "min",
    "max",
    "any_value",
    "bool_and",
    "every",
    "bool_or",
    "string_agg",
    "variance",
    "var_samp",
    "var_pop",
    "stddev",
    "stddev_samp",
    "stddev_pop",
    "percentile_cont",
    "percentile_disc",
];

/// DataFusion's sum wraps around silently. At this precision that takes more than 10^13 rows.
const MAX_NARROW_SUM_PRECISION: u32 = 25;
/// What DataFusion adds to the precision of a sum.
const SUM_DIGIT_COUNT: u32 = 10;

/// `name` is `min` or `max`. For a type without an order, the function returns any one of the values.
pub fn find_extreme_function(name: &'static str, value_type: Type) -> Arc<AggregateUDF> {
    Reduction::find_function(name, value_type).unwrap_or_else(|| match (name, value_type) {
        ("min", Type::Bool) => bool_and_or::bool_and_udaf(),
        (_, Type::Bool) => bool_and_or::bool_or_udaf(),
        ("min", _) => min_max::min_udaf(),
        _ => min_max::max_udaf(),
    })
}

impl Binder<'_> {
    pub(super) fn bind_aggregate_call(&mut self, name: &str, call: &FuncCall) -> Result<Value> {
        let Some(grouping) = self.get_scope().grouping.take() else {
            bail!(Invalid, "the aggregate function {name} is not allowed here")
        };
        let windows = self.get_scope().windows.take();
        let value = match (name, call.agg_within_group) {
            ("percentile_cont" | "percentile_disc", true) => self.bind_percentile(name, call, &grouping.partition_keys),
            (_, false) => self.bind_plain_aggregate(name, call, &grouping.partition_keys),
            _ => bail!(Invalid, "{name} cannot have WITHIN GROUP"),
        };
        self.get_scope().grouping = Some(grouping);
        self.get_scope().windows = windows;
        value
    }

    /// `count(*)` has the argument `true`.
    pub(super) fn bind_aggregate_arguments(&mut self, name: &str, call: &FuncCall) -> Result<Vec<Value>> {
        let mut arguments: Vec<_> = self.bind_arguments(call)?.into_iter().map(resolve_unknown).collect();
        arguments.extend((call.agg_star && name == "count").then(|| Value::from_condition(lit(true))));
        if arguments.len() != 1 + usize::from(name == "string_agg") {
            bail!(Unsupported, "the aggregate function {name}({})", self.describe_types(&arguments));
        }
        if let Some(filter) = &call.agg_filter {
            arguments[0] = arguments[0].clone().keep_if(self.bind_condition(filter)?);
        }
        Ok(arguments)
    }

    fn bind_plain_aggregate(&mut self, name: &str, call: &FuncCall, group_keys: &[Expr]) -> Result<Value> {
        let mut arguments = self.bind_aggregate_arguments(name, call)?;
        let mut value = arguments.remove(0);
        let mut ordering = self.bind_sort_keys(&call.agg_order)?;
        if name == "string_agg" {
            value = self.coerce_value(value, Type::Text)?;
        }
        if call.agg_distinct {
            let key = self.build_equality_key(&value)?;
            if name == "count" && self.strategy == Strategy::Spilling {
                return Ok(self.count_sorted_keys(key, group_keys));
            } else if name == "count" {
                return Ok(replace_missing_count(self.add_aggregate(count::count_udaf(), vec![key], true, Vec::new())));
            }
            ordering.push(key.clone().sort(true, false));
            let window = WindowSpecification::new([group_keys, &[key]].concat(), Vec::new());
            value = value.keep_if(self.number_rows(&window).eq(lit(1i64)));
        }
        let Some(separator) = arguments.pop() else { return self.build_aggregate(name, value, None) };
        let separator = self.coerce_value(separator, Type::Text)?;
        let Some(separator) = separator.get_constant_text() else {
            bail!(Unsupported, "string_agg with a separator that is not a constant")
        };
        ordering.extend(self.get_scope().ordering.clone());
        ordering.retain(|key| key.expr.any_column_refs());
        let arguments = vec![
            cast(call_exact("$limit_size", [value.clone()])?.expression, DataType::LargeUtf8),
            lit(ScalarValue::LargeUtf8(Some(separator.to_owned()))),
        ];
        let column = self.add_aggregate(create_string_agg(), arguments, false, ordering);
        Ok(Value::new(cast(self.collations.derive_value(column, &[&value]).expression, DataType::Utf8View), Type::Text))
    }

    /// Counts the distinct values of `key` by sorting them, since DataFusion's set of one group's values cannot spill.
    fn count_sorted_keys(&mut self, key: Expr, group_keys: &[Expr]) -> Value {
        let window = WindowSpecification::new(group_keys.to_vec(), vec![key.clone().sort(true, false)]);
        let previous_key = self.add_window(lead_lag::lag_udwf(), vec![key.clone(), lit(1i64)], &window);
        let is_first = key.clone().is_not_null().and(previous_key.eq(key).is_not_true());
        let argument = Value::from_condition(lit(true)).keep_if(is_first).expression;
        replace_missing_count(self.aggregate_expression(count::count_udaf(), argument, None))
    }

    /// Returns the number of values in each row's partition of `window`, which `row_number` numbers.
    fn count_partition_values(
        &mut self,
        value: &Value,
        row_number: &Expr,
        mut window: WindowSpecification,
        group_keys: &[Expr],
    ) -> Result<Value> {
        if self.strategy == Strategy::InMemory {
            window.frame = WindowFrame::new(None);
            return self.build_aggregate("count", value.clone(), Some(&window));
        }
        // The rows of a frame that ends with the partition wait in memory, so a second sort brings the total to the front.
        let running_count = self.build_aggregate("count", value.clone(), Some(&window))?;
        let reversed_window =
            WindowSpecification::new(group_keys.to_vec(), vec![row_number.clone().sort(false, false)]);
        self.build_aggregate("max", running_count, Some(&reversed_window))
    }

    /// Numbers the values of each group, and picks those at the percentile's position.
    fn bind_percentile(&mut self, name: &str, call: &FuncCall, group_keys: &[Expr]) -> Result<Value> {
        let ([fraction], [order]) = (&call.args[..], &call.agg_order[..]) else {
            bail!(Invalid, "{name} takes one fraction and one sort key")
        };
        let fraction = self.bind_expression(fraction)?;
        let fraction = self.coerce_value(fraction, Type::Float8)?;
        if !matches!(fraction.get_constant(), Some(ScalarValue::Float64(Some(0.0..=1.0)))) {
            bail!(Unsupported, "{name} with a fraction other than a constant from 0 to 1");
        }
        let order = expect_node!(order, SortBy);
        let mut value = resolve_unknown(self.bind_expression(get_child(&order.node))?);
        if name == "percentile_cont" && value.sql_type != Type::Interval {
            value = self.coerce_value(value, Type::Float8)?;
        }
        if let Some(filter) = &call.agg_filter {
            value = value.keep_if(self.bind_condition(filter)?);
        }
        let key = SortExpr { nulls_first: false, ..self.build_sort_expression(&value, order)? };
        let window = WindowSpecification::new(group_keys.to_vec(), vec![key]);
        let row_number = cast(self.number_rows(&window), DataType::Float64);
        let count =
            cast(self.count_partition_values(&value, &row_number, window, group_keys)?.expression, DataType::Float64);
        let pick_value = |binder: &mut Self, condition| {
            binder.aggregate_values(
                find_extreme_function("min", value.sql_type),
                value.clone().keep_if(condition),
                None,
            )
        };
        let row_index = row_number.clone() - lit(1.0);
        if name == "percentile_disc" {
            let position = fraction.expression * count;
            let is_first = row_index.clone().lt(position.clone()).or(row_index.eq(lit(0.0)));
            return Ok(pick_value(self, row_number.gt_eq(position).and(is_first)));
        }
        let position = Value::new(fraction.expression * (count - lit(1.0)), Type::Float8);
        let lower = pick_value(self, row_index.clone().eq(call_exact("floor", [position.clone()])?.expression));
        let upper = pick_value(self, row_index.eq(call_exact("ceil", [position.clone()])?.expression));
        call_exact("$interpolate", [lower, upper, self.build_aggregate("min", position, None)?])
    }

    fn add_aggregate(
        &mut self,
        function: Arc<AggregateUDF>,
        arguments: Vec<Expr>,
        is_distinct: bool,
        ordering: Vec<SortExpr>,
    ) -> Expr {
        let call = AggregateFunction::new_udf(function, arguments, is_distinct, None, ordering, None);
        self.get_scope().aggregation.add_call(Expr::AggregateFunction(call))
    }

    fn aggregate_expression(
        &mut self,
        function: Arc<AggregateUDF>,
        argument: Expr,
        window: Option<&WindowSpecification>,
    ) -> Expr {
        match window {
            Some(window) => self.add_window(function, vec![argument], window),
            None => self.add_aggregate(function, vec![argument], false, Vec::new()),
        }
    }

    /// The result has the type of `value`.
    fn aggregate_values(
        &mut self,
        function: Arc<AggregateUDF>,
        value: Value,
        window: Option<&WindowSpecification>,
    ) -> Value {
        let column = self.aggregate_expression(function, value.expression.clone(), window);
        self.collations.derive_value(column, &[&value])
    }

    /// Aggregates over `window`, or else over the group.
    pub(super) fn build_aggregate(
        &mut self,
        name: &str,
        value: Value,
        window: Option<&WindowSpecification>,
    ) -> Result<Value> {
        let sql_type = value.sql_type;
        let is_number = sql_type.get_category() == Category::Number;
        match (name, sql_type) {
            ("count", _) => {
                Ok(replace_missing_count(self.aggregate_expression(count::count_udaf(), value.expression, window)))
            }
            ("bool_and" | "every" | "bool_or", Type::Bool) => {
                let number = self.cast_value(value, Type::Int4)?;
                let extreme = self.build_aggregate(if name == "bool_or" { "max" } else { "min" }, number, window)?;
                self.cast_value(extreme, Type::Bool)
            }
            ("min" | "max", Type::Enum(oid)) => {
                let rank = self.build_aggregate(name, self.convert_label_to_rank(&value.expression, oid)?, window)?;
                self.convert_rank_to_label(&rank.expression, oid)
            }
            ("min" | "max", _) if !matches!(sql_type, Type::Bool | Type::Uuid) => {
                self.build_sort_key(&value)?;
                let value = if sql_type == Type::Varchar { value.relabel_as(Type::Text) } else { value };
                Ok(self.aggregate_values(
                    find_extreme_function(if name == "min" { "min" } else { "max" }, sql_type),
                    value,
                    window,
                ))
            }
            ("any_value", _) if window.is_none() => {
                Ok(self.aggregate_values(find_extreme_function("min", sql_type), value, None))
            }
            ("sum", _) if is_number || sql_type == Type::Interval => self.build_sum(value, window),
            ("avg", _) if is_number || sql_type == Type::Interval => {
                let value = if sql_type.is_float() { self.cast_value(value, Type::Float8)? } else { value };
                let count = self.build_aggregate("count", value.clone(), window)?;
                let sum = match self.build_sum(value, window)? {
                    sum if sum.sql_type.is_integer() => self.cast_value(sum, Type::NUMERIC)?,
                    // PostgreSQL starts this sum at zero, which a negative zero does not change.
                    sum if sum.sql_type.is_float() => self.apply_operator("+", sum, Value::from_int4(0))?,
                    sum => sum,
                };
                self.apply_operator("/", sum, count)
            }
            ("variance" | "var_samp" | "var_pop" | "stddev" | "stddev_samp" | "stddev_pop", _) if is_number => {
                self.build_dispersion(name, value, window)
            }
            _ => {
                let kind = if window.is_some() { "window" } else { "aggregate" };
                bail!(Unsupported, "the {kind} function {name}({})", self.describe_type(sql_type))
            }
        }
    }

    fn build_sum(&mut self, value: Value, window: Option<&WindowSpecification>) -> Result<Value> {
        let bounds = value
            .sql_type
            .get_bounds()
            .map(|own| Bounds::new(own.get_precision() - own.scale + SUM_DIGIT_COUNT, own.scale));
        if let (Type::Numeric(Some(own)), None) = (value.sql_type, window)
            && let Some([decimal, scale]) = split_display_scale(&value.expression, own)
        {
            // A sum has the greatest display scale of its terms.
            let sum = generalize_decimal(self.build_sum(decimal, None)?)?;
            return call_typed("round", [sum, self.build_aggregate("max", scale, None)?], Type::Numeric(bounds));
        }
        let wide_term = match value.sql_type {
            Type::Decimal(own) if own.get_precision() > MAX_NARROW_SUM_PRECISION => {
                multiply_widening(value.clone(), build_decimal_constant(1, Bounds::new(1, 0)))
            }
            Type::Numeric(_) => convert_product(&value.expression),
            _ => None,
        };
        let mut add_sum = |argument| self.aggregate_expression(sum::sum_udaf(), argument, window);
        if let Some(term) = wide_term {
            return Ok(Value::new(cast(add_sum(term), DataType::Utf8View), Type::Numeric(bounds)));
        }
        match (value.sql_type, bounds) {
            (Type::Decimal(_), Some(bounds)) => Ok(Value::new(add_sum(value.expression), Type::Decimal(bounds))),
            (Type::Int2, _) => Ok(Value::new(add_sum(cast(value.expression, DataType::Int64)), Type::Int8)),
            (sql_type @ (Type::Int4 | Type::Int8), _) => {
                let value = self.cast_value(value, Type::NUMERIC)?;
                let sum = self.build_sum(value, window)?;
                if sql_type == Type::Int4 { call_exact("$decimal_to_integer", [sum]) } else { Ok(sum) }
            }
            (sql_type, _) => {
                let function =
                    Reduction::find_function("sum", sql_type).expect("the other types with a sum have a reducer");
                let sum = self.aggregate_values(function, value, window);
                Ok(if sql_type.is_numeric() { sum.relabel_as(Type::Numeric(bounds)) } else { sum })
            }
        }
    }

    fn build_dispersion(&mut self, name: &str, value: Value, window: Option<&WindowSpecification>) -> Result<Value> {
        let is_sample = !name.ends_with("_pop");
        let (variance, root_name) = if value.sql_type.is_float() {
            if window.is_some() {
                bail!(Unsupported, "the window function {name}({}); cast the argument to numeric", value.sql_type);
            }
            let function = if is_sample { variance::var_samp_udaf() } else { variance::var_pop_udaf() };
            let value = self.cast_value(value, Type::Float8)?;
            // The term is NaN if any value is not finite, and otherwise zero.
            let difference = self.apply_operator("-", value.clone(), value.clone())?;
            let special_term = self.build_sum(difference, None)?;
            (call_exact("+", [self.aggregate_values(function, value, None), special_term])?, "sqrt")
        } else {
            let value = self.cast_value(value, Type::NUMERIC)?;
            let square = self.apply_operator("*", value.clone(), value.clone())?;
            let count = self.build_aggregate("count", value.clone(), window)?;
            let sum = generalize_decimal(self.build_sum(value, window)?)?;
            let square_sum = generalize_decimal(self.build_sum(square, window)?)?;
            (call_exact("$variance", [count, sum, square_sum, Value::from_int8(is_sample.into())])?, "$deviation")
        };
        if name.starts_with("stddev") { call_exact(root_name, [variance]) } else { Ok(variance) }
    }
}

/// An outer join supplies the groups that have no rows: those of correlated subqueries and of empty grouping sets.
pub(super) fn replace_missing_count(count: Expr) -> Value {
    Value::new(build_case(vec![(count.clone().is_null(), lit(0i64))], count), Type::Int8)
}
