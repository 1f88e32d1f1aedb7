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
const HASHED_ROW_BYTES: usize = 160;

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
    /// An estimate of the hash tables of one range, for the tables that are not sorted by their restricted column.
    pub range_memory_bytes: usize,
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
        let other_inputs = (0..row_counts.len()).filter(|input| !is_restricted(input));
        let repeated_row_count: u64 = other_inputs.map(|input| row_counts[input]).sum();
        let is_sorted =
            |column: &&InputColumn| find_sort_column(view, &plan.sources[column.input]) == Some(column.position);
        let (sorted_columns, unsorted_columns): (Vec<&InputColumn>, Vec<_>) =
            restricted_columns.iter().partition(is_sorted);
        let [row_count, hashed_row_count] = [&sorted_columns, &unsorted_columns]
            .map(|columns| columns.iter().map(|column| row_counts[column.input]).sum::<u64>());
        let [files, unsorted_files] =
            [sorted_columns, unsorted_columns].map(|columns| list_file_bounds(plan, view, &columns));
        // Smaller ranges would scan the scattered rows more often, and larger ones of a large table would spill.
        let scattered_row_count = count_scattered_rows(&unsorted_files, &files);
        let scattered_divisor = if hashed_row_count > PREFERRED_RANGE_ROW_COUNT { 1 } else { REPEATED_ROW_DIVISOR };
        // Selective filters usually prune files, and would leave most of the ranges empty.
        let selected_row_count = input_row_count.clamp(1, row_count.max(1));
        let range_row_count = (selected_row_count / PREFERRED_RANGE_COUNT)
            .clamp(MIN_RANGE_ROW_COUNT, PREFERRED_RANGE_ROW_COUNT)
            .max(group_count.saturating_mul(REPEATED_ROW_DIVISOR))
            .saturating_mul(row_count / selected_row_count)
            .max(repeated_row_count * REPEATED_ROW_DIVISOR)
            .max(scattered_row_count * scattered_divisor)
            .max(row_count.div_ceil(MAX_RANGE_COUNT));
        let files = if range_row_count < row_count / 2 { &files[..] } else { &[] };
        let ranges = choose_ranges(files, range_row_count.min(row_count).max(1) as usize);
        let range_memory_bytes = hashed_row_count as usize / ranges.len() * HASHED_ROW_BYTES;
        if ranges.len() == 1 {
            restricted_columns.clear();
        }
        Self { ranges, restricted_columns, range_memory_bytes, key_prefixes }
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

/// The bounds of a column in a file, and its row count.
type FileBounds = (RangeInclusive<i64>, u64);

fn list_file_bounds(plan: &RangePlan, view: &View, columns: &[&InputColumn]) -> Vec<FileBounds> {
    let mut bounds = Vec::new();
    for column in columns {
        let source = &plan.sources[column.input];
        for partition in &source.partitions {
            let position = source.find_position(partition, column.position);
            for file in view.get_table_files(partition.id).iter().flat_map(|files| files.get_data_files().values()) {
                let values = position.and_then(|position| file.get_integer_bounds(position));
                bounds.push((values.unwrap_or(i64::MIN..=i64::MAX), file.info.row_count));
            }
        }
    }
    bounds
}

/// Returns how many rows of `files` a narrow range of the values in `sorted_files` must scan, on average.
fn count_scattered_rows(files: &[FileBounds], sorted_files: &[FileBounds]) -> u64 {
    let values = sorted_files.iter().flat_map(|(values, _)| [*values.start(), *values.end()]);
    let value_count = values.minmax().into_option().map_or(1, |(min, max)| min.abs_diff(max).max(1)) as f64;
    let get_share =
        |values: &RangeInclusive<i64>| (values.start().abs_diff(*values.end()) as f64 / value_count).min(1.0);
    files.iter().map(|(values, row_count)| get_share(values) * *row_count as f64).sum::<f64>() as u64
}

fn list_restricted_columns(plan: &RangePlan, view: &View, row_counts: &[u64]) -> Vec<InputColumn> {
    let find_column = |input| Some(InputColumn { input, position: find_sort_column(view, &plan.sources[input])? });
    let Some(range_column) = row_counts.iter().position_max().and_then(find_column) else { return Vec::new() };
    let mut columns = vec![range_column];
    for (_, keys) in plan.order_joins(range_column.input) {
        let mut pairs = keys.iter().map(|key| key.map(|side| InputColumn::from_integer_expression(side, plan)));
        let column = pairs.find_map(|[joined, own]| own.filter(|_| joined.is_some_and(|x| columns.contains(&x))));
        columns.extend(column);
    }
    columns
}
