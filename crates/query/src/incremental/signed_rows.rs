//! Relational operators on rows that each count once, as added or as removed.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{concat_batches, filter, filter_record_batch, take};
use arrow::datatypes::{Schema, SchemaRef};
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::{DFSchema, resources_err};
use datafusion::error::Result;
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::utils::conjunction;
use datafusion::physical_expr::create_physical_expr;
use itertools::Itertools;

use crate::estimates::estimate_row_bytes;
use crate::optimizer::{rewrite_case_conditions, short_circuit_condition};

pub fn assemble_batch(schema: SchemaRef, columns: Vec<ArrayRef>, row_count: usize) -> Result<RecordBatch> {
    Ok(RecordBatch::try_new_with_options(schema, columns, &RecordBatchOptions::new().with_row_count(Some(row_count)))?)
}

/// Two rows are equal exactly if their values have the same representations.
fn encode_rows(columns: &[ArrayRef]) -> Result<Rows> {
    let converter =
        RowConverter::new(columns.iter().map(|column| SortField::new(column.data_type().clone())).collect())?;
    Ok(converter.convert_columns(columns)?)
}

#[derive(Clone)]
pub struct SignedRows {
    pub batch: RecordBatch,
    pub is_removed: BooleanBuffer,
}

impl SignedRows {
    pub fn new(batch: RecordBatch, is_removed: bool) -> Self {
        Self { is_removed: BooleanBuffer::collect_bool(batch.num_rows(), |_| is_removed), batch }
    }

    pub fn concat_parts(schema: &SchemaRef, parts: &[Self]) -> Result<Self> {
        let is_removed: BooleanBuffer = parts.iter().flat_map(|part| &part.is_removed).collect();
        Ok(Self { batch: concat_batches(schema, parts.iter().map(|part| &part.batch))?, is_removed })
    }

    pub fn is_empty(&self) -> bool {
        self.batch.num_rows() == 0
    }

    pub fn evaluate_expression(&self, expression: &Expr) -> Result<ArrayRef> {
        let (schema, expression) =
            (DFSchema::try_from(self.batch.schema())?, rewrite_case_conditions(expression.clone())?);
        let context = PhysicalPlanningContext::default();
        let expression = create_physical_expr(&expression.data, &schema, &ExecutionProps::new(), &context)?;
        expression.evaluate(&self.batch)?.into_array(self.batch.num_rows())
    }

    fn select_rows(&self, mask: &BooleanArray) -> Result<Self> {
        let is_removed = filter(&BooleanArray::from(self.is_removed.clone()), mask)?.as_boolean().values().clone();
        Ok(Self { batch: filter_record_batch(&self.batch, mask)?, is_removed })
    }

    pub fn filter_rows(self, conditions: &[Expr]) -> Result<Self> {
        let Some(mut condition) = conjunction(conditions.iter().cloned()).filter(|_| !self.is_empty()) else {
            return Ok(self);
        };
        short_circuit_condition(&mut condition);
        self.select_rows(self.evaluate_expression(&condition)?.as_boolean())
    }

    /// Selects the columns of `schema` by name.
    pub fn project_columns(self, schema: &SchemaRef) -> Result<Self> {
        let own_schema = self.batch.schema();
        let indexes: Vec<_> = schema.fields().iter().map(|field| own_schema.index_of(field.name())).try_collect()?;
        Ok(Self { batch: self.batch.project(&indexes)?, ..self })
    }

    /// Drops each pair of an added row and an equal removed one.
    pub fn cancel_pairs(self) -> Result<Self> {
        if self.batch.num_columns() == 0 || [0, self.is_removed.len()].contains(&self.is_removed.count_set_bits()) {
            return Ok(self);
        }
        let rows = encode_rows(self.batch.columns())?;
        let mut removed_indexes = HashMap::<_, Vec<usize>, foldhash::fast::RandomState>::default();
        self.is_removed.set_indices().for_each(|index| removed_indexes.entry(rows.row(index)).or_default().push(index));
        let mut is_kept = vec![true; rows.num_rows()];
        for index in (!&self.is_removed).set_indices() {
            if let Some(removed_index) = removed_indexes.get_mut(&rows.row(index)).and_then(Vec::pop) {
                (is_kept[index], is_kept[removed_index]) = (false, false);
            }
        }
        self.select_rows(&is_kept.into())
    }

    /// Each of `keys` has an expression on `self` and one on `other`. Fails if the result would exceed `max_bytes`.
    pub fn join_rows(&self, other: &Self, keys: &[[&Expr; 2]], max_bytes: usize) -> Result<Self> {
        let fields = self.batch.schema_ref().fields().iter().chain(other.batch.schema_ref().fields());
        let schema = Arc::new(Schema::new(fields.cloned().collect_vec()));
        if other.is_empty() {
            return Ok(Self::new(RecordBatch::new_empty(schema), false));
        }
        let own_keys: Vec<_> = keys.iter().map(|key| self.evaluate_expression(key[0])).try_collect()?;
        let other_keys: Vec<_> = keys.iter().map(|key| other.evaluate_expression(key[1])).try_collect()?;
        let (own_rows, other_rows) = (encode_rows(&own_keys)?, encode_rows(&other_keys)?);
        let mut last_indexes = HashMap::<_, u32, foldhash::fast::RandomState>::default();
        // By row of `other`, the previous one with an equal key.
        let previous_indexes =
            other_rows.iter().zip(0..).map(|(key, index)| last_indexes.insert(key, index)).collect_vec();
        let max_row_count = max_bytes / estimate_row_bytes(schema.fields());
        let (mut own_indexes, mut other_indexes) = (Vec::new(), Vec::new());
        for index in (0..own_rows.num_rows()).filter(|&index| own_keys.iter().all(|key| key.is_valid(index))) {
            let first_match = last_indexes.get(&own_rows.row(index)).copied();
            other_indexes.extend(std::iter::successors(first_match, |&other| previous_indexes[other as usize]));
            own_indexes.resize(other_indexes.len(), index as u32);
            if own_indexes.len() > max_row_count {
                return resources_err!("the join of a delta exceeds {max_row_count} rows");
            }
        }
        let is_removed = BooleanBuffer::collect_bool(own_indexes.len(), |row| {
            self.is_removed.value(own_indexes[row] as usize) != other.is_removed.value(other_indexes[row] as usize)
        });
        let mut columns = Vec::new();
        for (rows, indexes) in [(self, UInt32Array::from(own_indexes)), (other, other_indexes.into())] {
            for column in rows.batch.columns() {
                columns.push(take(column, &indexes, None)?);
            }
        }
        Ok(Self { batch: assemble_batch(schema, columns, is_removed.len())?, is_removed })
    }
}
