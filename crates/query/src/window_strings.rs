//! Passes strings around DataFusion's streaming window operator, which would never release them.
//!
//! That operator concatenates each batch with the rows that it still needs, and a concatenation of views keeps every
//! buffer of both sides. So it gets inline strings, which have no buffers, in each column that is not a function's
//! argument. It returns its input rows in their order, so a queue restores the values.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryViewArray, RecordBatch, make_comparator};
use arrow::compute::{SortOptions, cast};
use arrow::datatypes::DataType;
use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::InputOrderMode;
use datafusion::physical_plan::windows::BoundedWindowAggExec;

/// Belongs to one execution of one partition.
#[derive(Debug)]
pub struct WindowStrings {
    columns: Vec<StringColumn>,
    /// The values of `columns` in the rows that the operator has not returned yet.
    pending_batches: VecDeque<RecordBatch>,
}

#[derive(Debug)]
struct StringColumn {
    index: usize,
    /// `None` if the operator does not read the column.
    key_order: Option<SortOptions>,
    /// Counts the runs of equal values. In sorted input, these numbers give the same partitions and peers as the values.
    run_number: u64,
    last_value: Option<ArrayRef>,
}

impl StringColumn {
    /// `values` is not empty.
    fn build_substitutes(&mut self, values: &ArrayRef) -> Result<ArrayRef> {
        let substitutes = match self.key_order {
            None => BinaryViewArray::from_iter_values(std::iter::repeat_n(b"", values.len())),
            Some(order) => {
                let compare_rows = make_comparator(values, values, order)?;
                let previous = self.last_value.replace(values.slice(values.len() - 1, 1));
                let encode_run = |row_index: usize| {
                    self.run_number += u64::from(match row_index {
                        0 => previous != Some(values.slice(0, 1)),
                        _ => compare_rows(row_index - 1, row_index).is_ne(),
                    });
                    encode_as_ascii(if order.descending { !self.run_number } else { self.run_number })
                };
                BinaryViewArray::from_iter_values((0..values.len()).map(encode_run))
            }
        };
        Ok(cast(&substitutes, values.data_type())?)
    }
}

/// Keeps the order of numbers, in few enough bytes for an inline view.
fn encode_as_ascii(number: u64) -> [u8; 10] {
    std::array::from_fn(|index| (number >> (7 * (9 - index))) as u8 & 0x7f)
}

impl WindowStrings {
    /// Returns `None` if no column can be replaced.
    pub fn for_window(window: &BoundedWindowAggExec) -> Option<Self> {
        let (first_call, other_calls) = window.window_expr().split_first()?;
        let (partition_keys, ordering) = (first_call.partition_by(), first_call.order_by());
        if window.input_order_mode != InputOrderMode::Sorted
            || other_calls.iter().any(|call| call.partition_by() != partition_keys || call.order_by() != ordering)
        {
            return None;
        }
        let get_index = |key: &Arc<dyn PhysicalExpr>| key.downcast_ref::<Column>().map(Column::index);
        let keys = partition_keys.iter().map(|key| Some((get_index(key)?, SortOptions::default())));
        let keys: Vec<_> =
            keys.chain(ordering.iter().map(|key| Some((get_index(&key.expr)?, key.options)))).collect::<Option<_>>()?;
        let arguments = window.window_expr().iter().flat_map(|call| call.expressions());
        let argument_columns: Vec<_> = arguments.flat_map(|argument| collect_columns(&argument)).collect();
        let schema = window.input().schema();
        let is_replaceable = |&index: &usize| {
            matches!(schema.field(index).data_type(), DataType::Utf8View | DataType::BinaryView)
                && argument_columns.iter().all(|column| column.index() != index)
        };
        let describe_column = |index| {
            let key_order = keys.iter().find(|key| key.0 == index).map(|key| key.1);
            StringColumn { index, key_order, run_number: 0, last_value: None }
        };
        let columns: Vec<_> = (0..schema.fields().len()).filter(is_replaceable).map(describe_column).collect();
        (!columns.is_empty()).then(|| Self { columns, pending_batches: VecDeque::new() })
    }

    /// `input` is the operator's next input batch.
    pub fn replace_strings(&mut self, input: RecordBatch) -> Result<RecordBatch> {
        if input.num_rows() == 0 {
            return Ok(input);
        }
        let indexes: Vec<_> = self.columns.iter().map(|column| column.index).collect();
        self.pending_batches.push_back(input.project(&indexes)?);
        let (schema, mut arrays, _) = input.into_parts();
        for column in &mut self.columns {
            arrays[column.index] = column.build_substitutes(&arrays[column.index])?;
        }
        Ok(RecordBatch::try_new(schema, arrays)?)
    }

    /// `output` is the operator's next output batch. It is split where the input batches ended, to copy no strings.
    pub fn restore_strings(&mut self, mut output: RecordBatch) -> Result<Vec<RecordBatch>> {
        let mut batches = Vec::new();
        while output.num_rows() > 0 {
            let strings = self.pending_batches.pop_front();
            let strings =
                strings.ok_or_else(|| internal_datafusion_err!("a window returned more rows than it read"))?;
            let row_count = output.num_rows().min(strings.num_rows());
            let (schema, mut arrays, _) = output.slice(0, row_count).into_parts();
            for (column, values) in self.columns.iter().zip(strings.columns()) {
                arrays[column.index] = values.slice(0, row_count);
            }
            batches.push(RecordBatch::try_new(schema, arrays)?);
            output = output.slice(row_count, output.num_rows() - row_count);
            if row_count < strings.num_rows() {
                self.pending_batches.push_front(strings.slice(row_count, strings.num_rows() - row_count));
            }
        }
        Ok(batches)
    }
}
