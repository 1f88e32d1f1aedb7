//! Evaluates `date_trunc` once for a batch whose timestamps lie in one period, as most do in a table that grows by time.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::compute::{max, min};
use arrow::datatypes::TimestampMicrosecondType;

use crate::{Call, Function, Result};

impl Function {
    pub fn evaluate_call(&self, call: &Call) -> Result<ArrayRef> {
        let kernel = self.kernel.expect("resolution refuses an overload without a kernel");
        // With a time zone, which is a third argument, the function is not monotonic.
        if let (["date_trunc"], [unit, values]) = (self.names, call.arguments)
            && (unit.len(), unit.null_count(), values.null_count()) == (1, 0, 0)
            && let Some(values) = values.as_primitive_opt::<TimestampMicrosecondType>()
            && let Some(bounds) = min(values).zip(max(values))
        {
            let bounds = Arc::new(TimestampMicrosecondArray::from(vec![bounds.0, bounds.1]));
            let results = kernel(&Call { arguments: &[unit.clone(), bounds], row_count: 2, ..*call })?;
            let results = results.as_primitive::<TimestampMicrosecondType>();
            if results.value(0) == results.value(1) {
                let constants = TimestampMicrosecondArray::from_value(results.value(0), call.row_count);
                return Ok(Arc::new(constants.with_data_type(results.data_type().clone())));
            }
        }
        kernel(call)
    }
}
