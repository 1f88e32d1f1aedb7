//! DataFusion's `string_agg` with a limit on one group's text, which cannot spill and is copied several times.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, FieldRef};
use datafusion::error::Result;
use datafusion::functions_aggregate::string_agg::StringAgg;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature};
use datafusion::scalar::ScalarValue;
use waterline_scalar::{count_string_bytes, sql_error, text_budget};

use crate::batch_size::MIN_BATCH_ROW_COUNT;
use crate::status::wrap_error;

/// An operator gathers a whole batch of results, and copies it, before it counts them.
const COPY_COUNT: usize = 2 * MIN_BATCH_ROW_COUNT;

pub fn create_string_agg() -> Arc<AggregateUDF> {
    Arc::new(LimitedStringAgg(StringAgg::new()).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct LimitedStringAgg(StringAgg);

impl AggregateUDFImpl for LimitedStringAgg {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        self.0.return_type(argument_types)
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(arguments)
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        self.0.order_sensitivity()
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(LimitedAccumulator { inner: self.0.accumulator(arguments)?, byte_count: 0 }))
    }
}

#[derive(Debug)]
struct LimitedAccumulator {
    inner: Box<dyn Accumulator>,
    byte_count: usize,
}

impl LimitedAccumulator {
    fn count_text(&mut self, texts: &ArrayRef) -> Result<()> {
        self.byte_count += count_string_bytes(texts);
        let max_bytes = text_budget::get_limit() / COPY_COUNT;
        if self.byte_count > max_bytes {
            return Err(wrap_error(sql_error!(
                LimitExceeded,
                "a result of string_agg exceeds {max_bytes} bytes; raise the query server's memory_budget"
            )));
        }
        Ok(())
    }
}

impl Accumulator for LimitedAccumulator {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.count_text(&values[0])?;
        self.inner.update_batch(values)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        // With ORDER BY, a state is a list of texts.
        match states[0].as_list_opt::<i32>() {
            Some(lists) => lists.iter().flatten().try_for_each(|texts| self.count_text(&texts))?,
            None => self.count_text(&states[0])?,
        }
        self.inner.merge_batch(states)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.inner.evaluate()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.inner.state()
    }

    fn size(&self) -> usize {
        size_of_val(self) + self.inner.size()
    }
}
