//! Presents the functions and reducers of `waterline_scalar` to DataFusion.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, BooleanArray};
use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::error::Result;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, ColumnarValue, EmitTo, Expr, GroupsAccumulator, ScalarFunctionArgs,
    ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::scalar::ScalarValue;
use waterline_scalar::{Call, Function, Reducer, Type, create_reducer};

use super::sliding_frame::{FloatFrame, SlidingFrame};
use crate::status::wrap_error;

/// The binder has checked the types.
static SIGNATURE: LazyLock<Signature> = LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));

#[derive(Debug)]
struct ScalarFunction {
    function: &'static Function,
    result_type: Type,
}

pub fn build_call(function: &'static Function, arguments: Vec<Expr>, result_type: Type) -> Expr {
    ScalarUDF::from(ScalarFunction { function, result_type }).call(arguments)
}

/// Returns the name, the result type and the arguments of an expression from [`build_call`].
pub fn get_call(expression: &Expr) -> Option<(&'static str, Type, &[Expr])> {
    let Expr::ScalarFunction(call) = expression else { return None };
    let function = (&**call.func.inner() as &dyn std::any::Any).downcast_ref::<ScalarFunction>()?;
    Some((function.function.names[0], function.result_type, &call.args))
}

/// Has a `Decimal256` result, which is the Arrow type of no SQL type.
#[derive(Debug, PartialEq, Eq, Hash)]
struct WideProduct(DataType);

pub fn build_wide_product(left: Expr, right: Expr, result_type: DataType) -> Expr {
    ScalarUDF::from(WideProduct(result_type)).call(vec![left, right])
}

impl ScalarUDFImpl for WideProduct {
    fn name(&self) -> &str {
        "$wide_product"
    }

    fn signature(&self) -> &Signature {
        &SIGNATURE
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.0.clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let [left, right] = [0, 1].map(|index| call.args[index].to_array(call.number_rows));
        Ok(waterline_scalar::decimal::multiply_widening(&left?, &right?, self.0.clone())?.into())
    }
}

/// Returns whether evaluating `expression` may raise an error.
pub fn is_fallible(expression: &Expr) -> bool {
    expression.exists(|term| Ok(matches!(term, Expr::ScalarFunction(_)))).expect("the visitor does not fail")
}

impl PartialEq for ScalarFunction {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self.function, other.function) && self.result_type == other.result_type
    }
}

impl Eq for ScalarFunction {}

impl Hash for ScalarFunction {
    fn hash<H: Hasher>(&self, state: &mut H) {
        std::ptr::hash(self.function, state);
    }
}

impl ScalarUDFImpl for ScalarFunction {
    fn name(&self) -> &str {
        self.function.names[0]
    }

    fn signature(&self) -> &Signature {
        &SIGNATURE
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.result_type.to_arrow_type())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arguments = call.args.into_iter().map(|argument| argument.into_array(1)).collect::<Result<Vec<_>>>()?;
        // Filter pushdown probes a predicate with an untyped NULL, and infers nothing from an error.
        if arguments.iter().any(|argument| argument.data_type().is_null()) {
            return datafusion::common::exec_err!("{} has an untyped argument", self.name());
        }
        let result = self.function.evaluate_call(&Call {
            arguments: &arguments,
            row_count: call.number_rows,
            result_type: self.result_type,
        });
        result.map(ColumnarValue::Array).map_err(wrap_error)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Reduction {
    name: &'static str,
    value_type: Type,
}

impl Reduction {
    /// Returns `None` if DataFusion's own aggregate function of that name is exact for the type.
    pub fn find_function(name: &'static str, value_type: Type) -> Option<Arc<AggregateUDF>> {
        create_reducer(name, value_type).map(|_| Arc::new(Self { name, value_type }.into()))
    }

    /// Returns whether `function` sums numerics. Unlike a sum of floats, that has one result for any order of rows.
    pub fn is_numeric_sum(function: &AggregateUDF) -> bool {
        let reduction = (&**function.inner() as &dyn std::any::Any).downcast_ref::<Self>();
        matches!(reduction, Some(Self { name: "sum", value_type: Type::Numeric(_) }))
    }

    pub(super) fn create_state(self) -> ReducerState {
        ReducerState {
            reducer: create_reducer(self.name, self.value_type).expect("it was created before"),
            group_count: 0,
        }
    }

    pub(super) fn reduce_arrays<'a>(self, arrays: impl IntoIterator<Item = &'a ArrayRef>) -> Result<ArrayRef> {
        let mut state = self.create_state();
        arrays.into_iter().try_for_each(|array| state.add_to_only_group(array))?;
        state.get_only_result()
    }
}

impl AggregateUDFImpl for Reduction {
    /// Optimizer rules recognize DataFusion's own `sum`, `min` and `max` by name.
    fn name(&self) -> &str {
        match self.name {
            "sum" => "exact_sum",
            "min" => "exact_min",
            _ => "exact_max",
        }
    }

    fn signature(&self) -> &Signature {
        &SIGNATURE
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.value_type.to_arrow_type())
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(self.create_state()))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(self.create_state()))
    }

    fn create_sliding_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let is_associative = self.name != "sum" || !self.value_type.is_float();
        Ok(if is_associative { Box::new(SlidingFrame::new(*self)) } else { Box::new(FloatFrame::new(*self)) })
    }
}

pub(super) struct ReducerState {
    reducer: Box<dyn Reducer>,
    group_count: usize,
}

impl ReducerState {
    pub(super) fn add_to_only_group(&mut self, values: &ArrayRef) -> Result<()> {
        self.reducer.add_values(values, &vec![0; values.len()], 1).map_err(wrap_error)
    }

    pub(super) fn get_only_result(&self) -> Result<ArrayRef> {
        self.reducer.get_results(1).map_err(wrap_error)
    }
}

impl fmt::Debug for ReducerState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ReducerState({} groups)", self.group_count)
    }
}

impl Accumulator for ReducerState {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.add_to_only_group(&values[0])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.add_to_only_group(&states[0])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.get_only_result()?, 0)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![Accumulator::evaluate(self)?])
    }

    fn size(&self) -> usize {
        self.reducer.count_bytes()
    }
}

/// The binder turns FILTER into a NULL argument, so no method gets a filter.
impl GroupsAccumulator for ReducerState {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        group_indexes: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        assert!(filter.is_none());
        GroupsAccumulator::merge_batch(self, values, group_indexes, group_count)
    }

    fn merge_batch(&mut self, values: &[ArrayRef], group_indexes: &[usize], group_count: usize) -> Result<()> {
        self.group_count = group_count;
        self.reducer.add_values(&values[0], group_indexes, group_count).map_err(wrap_error)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let count = if let EmitTo::First(count) = emit_to { count } else { self.group_count };
        let results = self.reducer.get_results(count).map_err(wrap_error);
        self.reducer.remove_groups(count);
        self.group_count -= count;
        results
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![GroupsAccumulator::evaluate(self, emit_to)?])
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        assert!(filter.is_none());
        Ok(values.to_vec())
    }

    fn size(&self) -> usize {
        self.reducer.count_bytes()
    }
}
