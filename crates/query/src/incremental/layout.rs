//! Divides the rows of a plan into ranges of the leading key column of its largest table.
//!
//! Invariant: the ranges cover each integer once, the range column is never NULL, and the other restricted columns are
//! equal to it in every joined row. So each joined row belongs to exactly one range.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use itertools::Itertools;
use waterline_columnar::{View, find_leading_column};
use waterline_types::{TableDescriptor, TableId};

use super::plan::{InputColumn, RangePlan, Source};
use crate::joins::choose_ranges;

const MIN_RANGE_ROW_COUNT: u64 = 16 << 10;
/// A table is divided into this many ranges, until they reach `PREFERRED_RANGE_ROW_COUNT`.
const PREFERRED_RANGE_COUNT: u64 = 32;
const PREFERRED_RANGE_ROW_COUNT: u64 = 4 << 20;
const MAX_RANGE_COUNT: u64 = 4096;
/// Each range reads the unrestricted tables, and can have every group. A range has this many rows for each of those.
const REPEATED_ROW_DIVISOR: u64 = 16;

pub fn count_rows(view: &View, source: &Source) -> u64 {
    let table_files = source.partitions.iter().filter_map(|partition| view.get_table_files(partition.id));
    table_files.map(|files| files.get_live_row_count()).sum()
}

fn infer_leading_column(view: &View, table: &TableDescriptor) -> Option<usize> {
    let files = view.get_table_files(table.id)?.get_data_files();
    find_leading_column(table, files.values()).filter(|_| !files.is_empty())
}

/// Returns the position of a primary key column by which the files of each partition appear to be sorted.
fn find_sort_column(view: &View, source: &Source) -> Option<usize> {
    let partitions = source.partitions.iter().filter(|partition| view.get_table_files(partition.id).is_some());
    let names = partitions.map(|partition| Some(&partition.columns[infer_leading_column(view, partition)?].name));
    let name = names.into_iter().all_equal_value().ok()??;
    let position = source.table.columns.iter().position(|column| !column.is_dropped && column.name == *name)?;
    source.table.columns[position].sql_type.as_ref()?.is_primary_key.then_some(position)
}

/// A column whose value is the first component of each key of a table.
#[derive(Clone, Copy)]
pub struct KeyPrefix {
    pub position: usize,
    pub is_whole_key: bool,
}

impl KeyPrefix {
    /// If all key columns are integers, the first one is among the candidates of `find_leading_column`, whose result is
    /// then certain. It stays so, because a table that gets another primary key is rewritten under a new id.
    fn infer(view: &View, table: &TableDescriptor) -> Option<Self> {
        let types = table.columns.iter().filter(|column| !column.is_dropped).map(|column| column.sql_type.as_ref());
        let mut key_types: Vec<_> = types.collect::<Option<_>>()?;
        key_types.retain(|sql_type| sql_type.is_primary_key);
        let has_integer_key = key_types.iter().all(|sql_type| matches!(sql_type.oid, 20 | 21 | 23));
        let position = infer_leading_column(view, table).filter(|_| has_integer_key)?;
        Some(Self { position, is_whole_key: key_types.len() == 1 })
    }
}

#[derive(Clone)]
pub struct Layout {
    pub ranges: Vec<RangeInclusive<i64>>,
    /// The range column, and then the columns of other inputs that are joined with it. Empty with a single range.
    pub restricted_columns: Vec<InputColumn>,
    key_prefixes: HashMap<TableId, KeyPrefix>,
}

impl Layout {
    /// `input_row_count` and `group_count` are estimates.
    pub fn choose(plan: &RangePlan, view: &View, input_row_count: u64, group_count: u64) -> Self {
        let partitions = plan.sources.iter().flat_map(|source| &source.partitions);
        let key_prefixes = partitions.filter_map(|table| Some((table.id, KeyPrefix::infer(view, table)?))).collect();
        let row_counts = plan.sources.iter().map(|source| count_rows(view, source)).collect_vec();
        let mut restricted_columns = list_restricted_columns(plan, view, &row_counts);
        let is_restricted = |input: &usize| restricted_columns.iter().any(|column| column.input == *input);
        let (restricted_inputs, other_inputs): (Vec<_>, Vec<_>) = (0..row_counts.len()).partition(is_restricted);
        let [row_count, repeated_row_count] =
            [restricted_inputs, other_inputs].map(|inputs| inputs.iter().map(|&input| row_counts[input]).sum::<u64>());
        // Selective filters usually prune files, and would leave most of the ranges empty.
        let selected_row_count = input_row_count.clamp(1, row_count.max(1));
        let range_row_count = (selected_row_count / PREFERRED_RANGE_COUNT)
            .clamp(MIN_RANGE_ROW_COUNT, PREFERRED_RANGE_ROW_COUNT)
            .max(group_count.saturating_mul(REPEATED_ROW_DIVISOR))
            .saturating_mul(row_count / selected_row_count)
            .max(repeated_row_count * REPEATED_ROW_DIVISOR)
            .max(row_count.div_ceil(MAX_RANGE_COUNT));
        let mut files = Vec::new();
        for column in restricted_columns.iter().filter(|_| range_row_count < row_count / 2) {
            let source = &plan.sources[column.input];
            for partition in &source.partitions {
                let position = source.find_position(partition, column.position);
                let data_files =
                    view.get_table_files(partition.id).into_iter().flat_map(|x| x.get_data_files().values());
                files.extend(data_files.filter_map(|x| Some((x.get_integer_bounds(position?)?, x.info.row_count))));
            }
        }
        let ranges = choose_ranges(&files, range_row_count.min(row_count).max(1) as usize);
        if ranges.len() == 1 {
            restricted_columns.clear();
        }
        Self { ranges, restricted_columns, key_prefixes }
    }

    pub fn find_range(&self, value: i64) -> usize {
        self.ranges.partition_point(|range| *range.end() < value)
    }

    /// Returns the key prefix of `partition` if it is the column at `position` of `source`.
    pub fn find_key_prefix(&self, source: &Source, partition: &TableDescriptor, position: usize) -> Option<KeyPrefix> {
        let prefix = *self.key_prefixes.get(&partition.id)?;
        (source.find_position(partition, position) == Some(prefix.position)).then_some(prefix)
    }
}

fn list_restricted_columns(plan: &RangePlan, view: &View, row_counts: &[u64]) -> Vec<InputColumn> {
    let find_column = |input| Some(InputColumn { input, position: find_sort_column(view, &plan.sources[input])? });
    let Some(range_column) = row_counts.iter().position_max().and_then(find_column) else { return Vec::new() };
    let mut columns = vec![range_column];
    for (input, keys) in plan.order_joins(range_column.input) {
        let joins_column = |column: &InputColumn| {
            let mut pairs = keys.iter().map(|key| key.map(|side| InputColumn::from_integer_expression(side, plan)));
            pairs.any(|[joined, own]| own == Some(*column) && joined.is_some_and(|joined| columns.contains(&joined)))
        };
        let column = find_column(input).filter(joins_column);
        columns.extend(column);
    }
    columns
}
