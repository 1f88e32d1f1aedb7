//! Runs joins and groupings on the leading key column of their tables one range of that column at a time.
//!
//! Invariant: every operator of a template combines only rows with equal values in that column, and the ranges cover
//! each value once. Scans select a range's rows by value, so the order of the files affects only the speed.

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::displayable;
use datafusion::physical_plan::execution_plan::{replace_children_if_necessary, reset_plan_states};
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use futures::{StreamExt, TryStreamExt, stream};
use waterline_columnar::{DataFile, find_leading_column};

use super::range_boundaries::{MIN_RANGE_ROW_COUNT, choose_ranges};
use super::{Plan, add_join_filters, iter_column_keys, to_plain_join, trace_column};
use crate::batch_size::BatchLimit;
use crate::estimates::estimate_row_bytes;
use crate::guard::add_guards;
use crate::operator::{Batches, Operator, OperatorExec};
use crate::requirements::enforce_serial_requirements;
use crate::scan::{ScanExec, TableScan};

const MAX_RANGE_ROW_COUNT: usize = 1 << 20;
/// In each partition, so that one range computes while another waits for its pages.
const CONCURRENT_RANGE_COUNT: usize = 2;
const MIN_RANGES_PER_PARTITION: usize = 2;

/// A scan of a template, and the index of its range column.
type RangeScan = (ScanExec, usize);
/// By range: the files that overlap it, each with the index of its table in [`ScanExec::scans`].
type RangeFiles = Vec<Vec<(usize, Arc<DataFile>)>>;

/// Returns whether every row has an integer in `column`, by which the files appear to be sorted.
fn can_divide_scan(scan: &ScanExec, column: usize) -> bool {
    scan.scans.iter().all(|table| {
        let (files, position) = (table.files.list_files(), table.positions[column]);
        (files.is_empty() || find_leading_column(&table.table, files.iter()) == Some(position))
            && files.iter().all(|file| file.get_integer_bounds(position).is_some())
            && table.recent_batches.iter().all(|batch| batch.column(column).null_count() == 0)
    }) && scan.schema.field(column).data_type().is_signed_integer()
        && scan.value_range.as_ref().is_none_or(|(range_column, _)| *range_column == column)
}

/// Returns `plan` with one partition, and its scans from left to right, if it can be divided by its output `column`.
fn build_template(plan: &Plan, column: usize) -> Option<(Plan, Vec<RangeScan>)> {
    if let Some(scan) = ScanExec::from_plan(plan) {
        let scan = can_divide_scan(scan, column).then(|| scan.with_serial_scans(scan.scans.clone()))?;
        return Some((scan.clone().into_plan(), vec![(scan, column)]));
    }
    let (input, column) = trace_column(plan, column)?;
    if let Some(join) = to_plain_join(plan) {
        return build_join_template(join, iter_column_keys(join).find(|key| key[input] == column)?);
    }
    let Some(aggregate) = plan.downcast_ref::<AggregateExec>() else {
        let (template, scans) = build_template(plan.children()[0], column)?;
        return Some((replace_children_if_necessary(plan.clone(), vec![template]).ok()?, scans));
    };
    let partial = aggregate.input().downcast_ref::<AggregateExec>()?;
    let is_unordered = partial.aggr_expr().iter().all(|call| call.order_bys().is_empty());
    let (_, column) = trace_column(aggregate.input(), column)
        .filter(|_| is_unordered && *partial.mode() == AggregateMode::Partial)?;
    let (template, scans) = build_template(partial.input(), column)?;
    let (keys, calls, filters) = (partial.group_expr().clone(), partial.aggr_expr(), partial.filter_expr());
    let single = AggregateExec::try_new(
        AggregateMode::Single,
        keys,
        calls.into(),
        filters.into(),
        template,
        partial.input_schema(),
    );
    Some((Arc::new(single.ok()?), scans))
}

fn build_join_template(join: &HashJoinExec, key: [usize; 2]) -> Option<(Plan, Vec<RangeScan>)> {
    let ((left, left_scans), (right, right_scans)) =
        (build_template(&join.left, key[0])?, build_template(&join.right, key[1])?);
    let builder = join.builder().with_partition_mode(PartitionMode::CollectLeft);
    let template = builder.with_new_children(vec![left, right]).ok()?.recompute_properties().build_exec().ok()?;
    Some((template, [left_scans, right_scans].concat()))
}

/// Returns the part of `values` that `scan` reads.
fn restrict_values(scan: &ScanExec, values: &RangeInclusive<i64>) -> RangeInclusive<i64> {
    let own_values = scan.value_range.as_ref().map_or(values, |(_, own_values)| own_values);
    *values.start().max(own_values.start())..=*values.end().min(own_values.end())
}

/// Returns each file of `scan` with the index of its table, and the bounds of `column` and the row count in the part to read.
fn iter_files((scan, column): &RangeScan) -> impl Iterator<Item = (usize, Arc<DataFile>, RangeInclusive<i64>, u64)> {
    let count_values = |values: &RangeInclusive<i64>| values.start().abs_diff(*values.end()) as f64 + 1.0;
    scan.scans.iter().enumerate().flat_map(move |(index, table)| {
        table.files.list_files().into_iter().filter_map(move |file| {
            let file_bounds =
                file.get_integer_bounds(table.positions[*column]).expect("can_divide_scan has checked it");
            let bounds = Some(restrict_values(scan, &file_bounds)).filter(|bounds| !bounds.is_empty())?;
            let row_count = file.info.row_count as f64 * (count_values(&bounds) / count_values(&file_bounds));
            Some((index, file, bounds, row_count.ceil() as u64))
        })
    })
}

fn assign_files(scan: &RangeScan, ranges: &[RangeInclusive<i64>]) -> RangeFiles {
    let mut range_files = vec![Vec::new(); ranges.len()];
    for (table_index, file, bounds, _) in iter_files(scan) {
        let find_range = |value| ranges.partition_point(|range| range.end() < value);
        for files in &mut range_files[find_range(bounds.start())..=find_range(bounds.end())] {
            files.push((table_index, file.clone()));
        }
    }
    range_files
}

#[derive(Clone, Debug)]
pub struct RangePlanner {
    /// For the hash tables of all ranges that run at once.
    pub memory_bytes: usize,
    pub batch_limit: Arc<BatchLimit>,
}

impl RangePlanner {
    /// Replaces the largest subplans that can run range by range.
    pub fn divide_plan(&self, plan: Plan, partition_count: usize) -> Result<Plan> {
        let divide_node = |node: Plan| {
            let template = if let Some(join) = to_plain_join(&node) {
                iter_column_keys(join).find_map(|key| build_join_template(join, key))
            } else if let Some(aggregate) = node.downcast_ref::<AggregateExec>() {
                (0..aggregate.group_expr().expr().len()).find_map(|column| build_template(&node, column))
            } else {
                None
            };
            let template = template.filter(|(template, _)| template.schema() == node.schema());
            let divided =
                template.map(|(template, scans)| self.plan_ranges(template, scans, partition_count)).transpose()?;
            Ok(divided.flatten().map_or(Transformed::no(node), Transformed::yes))
        };
        Ok(plan.transform_down(divide_node)?.data)
    }

    /// Returns `None` if one range would hold all rows.
    fn plan_ranges(&self, template: Plan, scans: Vec<RangeScan>, partition_count: usize) -> Result<Option<Plan>> {
        let files: Vec<_> =
            scans.iter().flat_map(iter_files).map(|(.., bounds, row_count)| (bounds, row_count)).collect();
        let row_count = files.iter().map(|(_, row_count)| *row_count as usize).sum::<usize>();
        let row_bytes = scans.iter().map(|(scan, _)| estimate_row_bytes(scan.schema.fields())).max().unwrap_or(1);
        let max_row_count = self.memory_bytes / (partition_count * CONCURRENT_RANGE_COUNT * row_bytes);
        let range_row_count = row_count.div_ceil(MIN_RANGES_PER_PARTITION * partition_count).min(max_row_count);
        let ranges = choose_ranges(&files, range_row_count.clamp(MIN_RANGE_ROW_COUNT, MAX_RANGE_ROW_COUNT));
        if ranges.len() == 1 {
            return Ok(None);
        }
        let template = add_guards(enforce_serial_requirements(template)?, &self.batch_limit)?;
        let (schema, partition_count) = (template.schema(), partition_count.min(ranges.len()));
        let scans = scans.iter().map(|scan| (scan.1, assign_files(scan, &ranges))).collect();
        let operator = Ranges { template, ranges: ranges.into(), scans, partition_count };
        Ok(Some(OperatorExec::build_leaf(operator, schema, partition_count)))
    }
}

#[derive(Clone)]
pub(super) struct Ranges {
    pub template: Plan,
    ranges: Arc<[RangeInclusive<i64>]>,
    /// The range column and the files of each scan of `template`, from left to right.
    scans: Arc<[(usize, RangeFiles)]>,
    partition_count: usize,
}

impl Ranges {
    fn build_range_plan(&self, range_index: usize) -> Result<Plan> {
        let mut scans = self.scans.iter();
        let restrict_scan = |node: Plan| {
            let Some(scan) = ScanExec::from_plan(&node) else { return Ok(Transformed::no(node)) };
            let (column, range_files) = scans.next().expect("each scan of the template has its files");
            let restrict_table = |(table_index, table): (usize, &TableScan)| {
                let files = range_files[range_index].iter().filter(|(index, _)| *index == table_index);
                let files: Vec<_> = files.map(|(_, file)| file.clone()).collect();
                let has_rows = !files.is_empty() || !table.recent_batches.is_empty();
                has_rows.then(|| TableScan { files: table.files.with_files(&files), ..table.clone() })
            };
            let mut scan = scan.with_serial_scans(scan.scans.iter().enumerate().filter_map(restrict_table).collect());
            scan.value_range = Some((*column, restrict_values(&scan, &self.ranges[range_index])));
            Ok(Transformed::yes(scan.into_plan()))
        };
        add_join_filters(reset_plan_states(self.template.clone().transform_up(restrict_scan)?.data)?)
    }
}

impl Operator for Ranges {
    const NAME: &str = "RangeExec";

    fn format_details(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ranges={}, each=[\n{}]", self.ranges.len(), displayable(&*self.template).indent(false))
    }

    fn execute_partition(&self, _: &[Plan], partition: usize, context: Arc<TaskContext>) -> Result<Batches> {
        let operator = self.clone();
        let execute_range = move |range_index| operator.build_range_plan(range_index)?.execute(0, context.clone());
        let range_indexes = (partition..self.ranges.len()).step_by(self.partition_count);
        Ok(stream::iter(range_indexes).map(execute_range).try_flatten_unordered(CONCURRENT_RANGE_COUNT).boxed())
    }
}
