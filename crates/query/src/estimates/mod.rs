//! Estimates row counts from the statistics in the manifest, without I/O. No result depends on an estimate.

mod annotation;
mod join_order;
mod selectivity;

use std::collections::HashMap;
use std::ops::RangeInclusive;

use arrow::array::RecordBatch;
use arrow::datatypes::Fields;
use datafusion::common::JoinType;
use datafusion::datasource::{MemTable, source_as_provider};
use datafusion::logical_expr::{Expr, FetchType, LogicalPlan, Sort, TableScan};
use waterline_columnar::find_leading_column;
use waterline_types::Value;

pub use self::annotation::{AnnotationPlanner, Cost, annotate_plan};
pub use self::join_order::reorder_joins;
use crate::catalog::SnapshotTable;

/// For a function, and for a table that has no files yet.
const DEFAULT_ROW_COUNT: f64 = 1000.0;
/// For a grouping key without statistics.
const DEFAULT_GROUP_COUNT: f64 = 100.0;
/// Keeps byte counts within `usize`.
const MAX_ROW_COUNT: f64 = 1e13;
const VARIABLE_WIDTH_BYTES: usize = 24;
pub const HASH_ENTRY_BYTES: usize = 40;

/// Returns the memory that a row takes in a hash table.
pub fn estimate_row_bytes(fields: &Fields) -> usize {
    let widths = fields.iter().map(|field| field.data_type().primitive_width().unwrap_or(VARIABLE_WIDTH_BYTES));
    HASH_ENTRY_BYTES + widths.sum::<usize>()
}

/// Describes a stored integer column, before any filter.
#[derive(Clone)]
struct ColumnEstimate {
    bounds: RangeInclusive<f64>,
    distinct_count: f64,
    table_row_count: f64,
    /// Whether the table is sorted by it, and only joins and groupings on it lie in between.
    is_leading: bool,
}

#[derive(Clone)]
struct Estimate {
    row_count: f64,
    /// The row count of the largest table in the plan.
    table_row_count: f64,
    columns: HashMap<String, ColumnEstimate>,
}

impl Estimate {
    fn new(row_count: f64) -> Self {
        Self { row_count, table_row_count: row_count, columns: HashMap::new() }
    }

    fn get_column(&self, expression: &Expr) -> Option<&ColumnEstimate> {
        match expression {
            Expr::Alias(alias) => self.get_column(&alias.expr),
            _ => self.columns.get(&expression.try_as_col()?.name),
        }
    }

    fn is_leading_column(&self, expression: &Expr) -> bool {
        self.get_column(expression).is_some_and(|column| column.is_leading)
    }

    fn shares_leading_key(&self, other: &Self, keys: &[(Expr, Expr)]) -> bool {
        keys.iter().any(|(left, right)| self.is_leading_column(left) && other.is_leading_column(right))
    }

    /// Returns the row count of the key's table, the key's distinct count there, and its distinct count here.
    fn count_key_values(&self, key: &Expr) -> (f64, f64, f64) {
        let counts = self.get_column(key).map(|column| (column.table_row_count, column.distinct_count));
        let (table_row_count, distinct_count) = counts.unwrap_or((self.table_row_count, self.table_row_count));
        (table_row_count, distinct_count, distinct_count.min(self.row_count))
    }

    /// Assumes that each key of the larger table refers to the smaller one.
    fn join_with(&self, other: &Self, keys: &[(Expr, Expr)]) -> Self {
        let mut columns: HashMap<_, _> = self.columns.clone().into_iter().chain(other.columns.clone()).collect();
        let is_range_join = self.shares_leading_key(other, keys);
        columns.values_mut().for_each(|column| column.is_leading &= is_range_join);
        let table_row_count = self.table_row_count.max(other.table_row_count);
        Self { row_count: self.count_matches(other, keys), table_row_count, columns }
    }

    fn count_matches(&self, other: &Self, keys: &[(Expr, Expr)]) -> f64 {
        let (mut combination_count, mut max_combination_count) = (1.0, 1f64);
        for (left, right) in keys {
            let (left, right) = (self.count_key_values(left), other.count_key_values(right));
            let (referenced_row_count, _, referenced_value_count) = if left.0 <= right.0 { left } else { right };
            combination_count *= left.1.min(right.1).max(referenced_value_count);
            max_combination_count = max_combination_count.max(referenced_row_count);
        }
        (self.row_count * other.row_count / max_combination_count.min(combination_count)).clamp(1.0, MAX_ROW_COUNT)
    }
}

fn estimate_scan(scan: &TableScan) -> Option<Estimate> {
    let provider = source_as_provider(&scan.source).ok()?;
    let provider = &*provider as &dyn std::any::Any;
    if let Some(result) = provider.downcast_ref::<MemTable>() {
        let row_count: usize = result.batches[0].try_read().ok()?.iter().map(RecordBatch::num_rows).sum();
        return Some(Estimate::new(row_count.max(1) as f64));
    }
    let table = provider.downcast_ref::<SnapshotTable>()?;
    let table_files =
        table.list_partitions().into_iter().filter_map(|part| table.snapshot.view.get_table_files(part.id));
    let row_count: u64 = table_files.clone().map(|files| files.get_live_row_count()).sum();
    let files: Vec<_> = table_files.flat_map(|files| files.get_data_files().values()).collect();
    let leading_position = find_leading_column(&table.descriptor, files.iter().copied());
    let mut estimate = Estimate::new(row_count as f64);
    for (position, column) in table.descriptor.columns.iter().enumerate() {
        if column.is_dropped || !scan.projected_schema.has_column_with_unqualified_name(&column.name) {
            continue;
        }
        let statistics = files.iter().filter_map(|file| file.statistics.get_column(position));
        let bounds = statistics.filter_map(|statistics| match (statistics.min, statistics.max) {
            (Value::Int(min), Value::Int(max)) => Some((min as f64, max as f64)),
            _ => None,
        });
        if let Some((min, max)) = bounds.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1))) {
            let column_estimate = ColumnEstimate {
                bounds: min..=max,
                distinct_count: (max - min + 1.0).min(estimate.row_count),
                table_row_count: estimate.row_count,
                is_leading: leading_position == Some(position),
            };
            estimate.columns.insert(column.name.clone(), column_estimate);
        }
    }
    (row_count > 0).then_some(estimate)
}

/// `inputs` has the estimate of each input of `plan`.
fn estimate_node(plan: &LogicalPlan, inputs: &[Estimate]) -> Estimate {
    let Some(input) = inputs.first() else {
        let estimate = match plan {
            LogicalPlan::TableScan(scan) => estimate_scan(scan),
            _ => plan.max_rows().map(|row_count| Estimate::new(row_count.max(1) as f64)),
        };
        return estimate.unwrap_or_else(|| Estimate::new(DEFAULT_ROW_COUNT));
    };
    let mut estimate = input.clone();
    match plan {
        LogicalPlan::Filter(filter) => estimate.row_count *= input.estimate_selectivity(&filter.predicate),
        LogicalPlan::Projection(projection) => {
            let outputs = projection.schema.fields().iter().zip(&projection.expr);
            estimate.columns = outputs
                .filter_map(|(field, expression)| Some((field.name().clone(), input.get_column(expression)?.clone())))
                .collect();
        }
        LogicalPlan::Aggregate(aggregate) => {
            let columns = aggregate.group_expr.iter().map(|key| input.get_column(key));
            let counts = columns.map(|column| column.map_or(DEFAULT_GROUP_COUNT, |column| column.distinct_count));
            estimate.table_row_count = counts.product::<f64>().min(input.table_row_count);
            estimate.row_count = estimate.row_count.min(estimate.table_row_count);
            for column in estimate.columns.values_mut() {
                column.table_row_count = column.table_row_count.min(estimate.table_row_count);
            }
        }
        LogicalPlan::Join(join) => {
            estimate = input.join_with(&inputs[1], &join.on);
            estimate.row_count = match join.join_type {
                JoinType::Inner => estimate.row_count,
                JoinType::Left => estimate.row_count.max(input.row_count),
                JoinType::Right => estimate.row_count.max(inputs[1].row_count),
                JoinType::Full => estimate.row_count.max(input.row_count).max(inputs[1].row_count),
                _ => input.row_count,
            };
        }
        LogicalPlan::Union(_) => {
            estimate.row_count = inputs.iter().map(|input| input.row_count).sum();
            estimate.table_row_count = inputs.iter().map(|input| input.table_row_count).fold(1.0, f64::max);
            estimate.columns.values_mut().for_each(|column| column.is_leading = false);
        }
        LogicalPlan::Sort(Sort { fetch: Some(limit), .. }) => estimate.row_count = input.row_count.min(*limit as f64),
        LogicalPlan::Limit(limit) => {
            if let Ok(FetchType::Literal(Some(limit))) = limit.get_fetch_type() {
                estimate.row_count = input.row_count.min(limit as f64);
            }
        }
        _ => {}
    }
    estimate.row_count = estimate.row_count.clamp(1.0, MAX_ROW_COUNT);
    estimate
}
