//! Reads the inner rows of a nested loop or a correlated subplan for many outer rows at once, instead of waiting for each probe.
//!
//! The keys of later probes are predicted from the rows that the outer scan or sort has buffered. Nothing is evaluated ahead of
//! the executor, and a probe is answered only by a read of exactly its own key, so a wrong prediction costs only time.

use std::rc::Rc;

use bytes::Bytes;
use foldhash::HashMap;
use pgrx::pg_sys::{self, Node, NodeTag, PlanState, Var};
use waterline_transaction::Snapshot;
use waterline_types::key::skip_components;
use waterline_types::{KeyBuilder, KeyRange};

use super::reader::FetchedRow;
use super::{KeySet, RowReader, sorted_rows};
use crate::access::index::{self, IndexLayout, KeyProjection};
use crate::access::{relation, slot, table};
use crate::pg::codec::RowCodec;
use crate::pg::ffi;

const MIN_PROBE_COUNT: usize = 4;
const FIRST_PROBE_COUNT: usize = 32;
const MAX_PROBE_COUNT: usize = 1024;
/// A longer probe gains little, and may not be read to its end.
const MAX_ROWS_PER_PROBE: f64 = 64.0;
const MAX_BATCH_BYTES: usize = 4 * 1024 * 1024;
const ROW_OVERHEAD_BYTES: usize = size_of::<FetchedRow>();

/// The state of an inner index scan that lasts across its restarts.
#[derive(Default)]
pub enum Probes {
    #[default]
    Unplanned,
    Unpredictable,
    Predicted(Box<PredictedProbes>),
}

pub struct PredictedProbes {
    outer_node: *mut pg_sys::ScanState,
    /// `None` if the outer node is a sort.
    outer_codec: Option<Rc<RowCodec>>,
    projection: KeyProjection,
    /// By key prefix: all its rows, and whether a probe has asked for them.
    results: HashMap<Bytes, (Vec<FetchedRow>, bool)>,
    snapshot: Option<Snapshot>,
    probe_count: usize,
}

/// Follows an output column of `node` down the outer sides of joins to the scan or sort that returns it.
unsafe fn trace_column(node: *mut PlanState, number: i16) -> Option<(*mut pg_sys::ScanState, *mut Var)> {
    let entry = ffi::iter_pointers::<pg_sys::TargetEntry>((*(*node).plan).targetlist).nth(number as usize - 1)?;
    let column = cast_node::<Var>((*entry).expr.cast(), NodeTag::T_Var).filter(|&column| (*column).varattno > 0)?;
    match (*node).type_ {
        NodeTag::T_SeqScanState | NodeTag::T_IndexScanState | NodeTag::T_SortState => Some((node.cast(), column)),
        NodeTag::T_SubqueryScanState => {
            trace_column((*node.cast::<pg_sys::SubqueryScanState>()).subplan, (*column).varattno)
        }
        NodeTag::T_NestLoopState | NodeTag::T_HashJoinState | NodeTag::T_LimitState
            if (*column).varno == pg_sys::OUTER_VAR =>
        {
            trace_column((*node).lefttree, (*column).varattno)
        }
        _ => None,
    }
}

/// Follows `parameter`, which `join` sets for its inner side or for a subplan, to the scan or sort that returns its value.
unsafe fn trace_parameter(
    join: *mut PlanState,
    parameter: &pg_sys::Param,
) -> Option<(*mut pg_sys::ScanState, *mut Var)> {
    (parameter.paramkind == pg_sys::ParamKind::PARAM_EXEC).then_some(())?;
    let nested_loop = cast_node::<pg_sys::NestLoop>((*join).plan.cast(), NodeTag::T_NestLoop);
    let loop_sources =
        nested_loop.into_iter().flat_map(|plan| ffi::iter_pointers::<pg_sys::NestLoopParam>((*plan).nestParams));
    let subplan_sources = ffi::iter_pointers::<pg_sys::SubPlanState>((*join).subPlan).flat_map(|state| {
        ffi::iter_integers((*(*state).subplan).parParam).zip(ffi::iter_pointers::<Node>((*(*state).subplan).args))
    });
    let mut sources = loop_sources.map(|source| ((*source).paramno, (*source).paramval.cast())).chain(subplan_sources);
    let (_, source) = sources.find(|(id, _)| *id == parameter.paramid)?;
    let column = cast_node::<Var>(source, NodeTag::T_Var).filter(|&column| (*column).varattno > 0)?;
    match (*join).type_ {
        NodeTag::T_SeqScanState | NodeTag::T_IndexScanState => Some((join.cast(), column)),
        _ if (*column).varno == pg_sys::OUTER_VAR => trace_column((*join).lefttree, (*column).varattno),
        _ => None,
    }
}

/// Looks through a conversion that keeps the bytes.
unsafe fn cast_node<T>(node: *mut Node, tag: NodeTag) -> Option<*mut T> {
    match (*node).type_ {
        NodeTag::T_RelabelType => cast_node((*node.cast::<pg_sys::RelabelType>()).arg.cast(), tag),
        actual_tag => (actual_tag == tag).then_some(node.cast()),
    }
}

impl PredictedProbes {
    /// Returns `None` unless the conditions of `inner` compare the leading index columns with columns of one scan.
    unsafe fn plan(join: *mut PlanState, inner: *mut pg_sys::ScanState, index: &IndexLayout) -> Option<Self> {
        ((*(*inner).ps.plan).plan_rows <= MAX_ROWS_PER_PROBE).then_some(())?;
        let (mut outer_node, mut positions) = (None, Vec::new());
        for (number, condition) in
            (1..).zip(ffi::iter_pointers((*(*inner).ps.plan.cast::<pg_sys::IndexScan>()).indexqual))
        {
            let mut arguments = ffi::iter_pointers((*cast_node::<pg_sys::OpExpr>(condition, NodeTag::T_OpExpr)?).args);
            cast_node::<Var>(arguments.next()?, NodeTag::T_Var).filter(|&column| (*column).varattno == number)?;
            let parameter = &*cast_node::<pg_sys::Param>(arguments.next()?, NodeTag::T_Param)?;
            let (node, column) = trace_parameter(join, parameter)?;
            (*outer_node.get_or_insert(node) == node).then_some(())?;
            positions.push((*column).varattno as usize - 1);
        }
        let outer_node = outer_node?;
        let outer_table = ((*outer_node).ps.type_ != NodeTag::T_SortState).then_some((*outer_node).ss_currentRelation);
        outer_table.is_none_or(|table| relation::is_stored(table)).then_some(())?;
        let descriptor = outer_table.map_or((*outer_node).ps.ps_ResultTupleDesc, |table| (*table).rd_att);
        let projection = KeyProjection::new(descriptor, &positions, (*inner).ss_currentRelation, index)?;
        let outer_codec = outer_table.map(|table| projection.get_row_codec(table));
        Some(Self { outer_node, outer_codec, projection, results: HashMap::default(), snapshot: None, probe_count: 0 })
    }

    /// Returns the ascending key prefixes of the next probes, with `prefix`.
    unsafe fn predict_prefixes(&mut self, prefix: &Bytes) -> Vec<Bytes> {
        let used_count = self.results.values().filter(|(_, is_used)| *is_used).count();
        // The outer filter may reject most rows.
        self.probe_count = match self.probe_count {
            0 => FIRST_PROBE_COUNT,
            count if 4 * used_count >= self.results.len() => (2 * count).min(MAX_PROBE_COUNT),
            count => (count / 2).max(MIN_PROBE_COUNT),
        };
        let mut prefixes = vec![prefix.clone()];
        let mut key = KeyBuilder::new();
        if let Some(codec) = &self.outer_codec {
            let outer_scan = match (*self.outer_node).ps.type_ {
                NodeTag::T_SeqScanState => table::get_slot_scan((*self.outer_node).ss_currentScanDesc),
                _ => index::get_slot_scan((*self.outer_node.cast::<pg_sys::IndexScanState>()).iss_ScanDesc),
            };
            if let Some(pass) = outer_scan.and_then(|scan| scan.pass.as_ref()) {
                slot::with_slot((*self.outer_node).ss_currentRelation, |slot| {
                    pass.reader.visit_buffered_rows(self.probe_count, |row| {
                        prefixes.extend(self.projection.build_key(slot, codec, row, &mut key));
                    });
                });
            }
        } else {
            sorted_rows::visit_next_rows(&*self.outer_node.cast(), self.probe_count, |get_value| {
                prefixes.extend(self.projection.encode_key(get_value, &mut key));
            });
        }
        prefixes.sort_unstable();
        prefixes.dedup();
        prefixes
    }
}

impl Probes {
    /// Gives `reader`, which has not started, its rows if they have been or can be read with those of later probes.
    pub unsafe fn answer_probe(
        &mut self,
        join: *mut PlanState,
        inner: *mut pg_sys::ScanState,
        index: &IndexLayout,
        reader: &mut RowReader,
    ) {
        if let Self::Unplanned = self {
            let probes = PredictedProbes::plan(join, inner, index);
            *self = probes.map_or(Self::Unpredictable, |probes| Self::Predicted(Box::new(probes)));
        }
        let Self::Predicted(probes) = self else { return };
        let (are_points, column_count) = (reader.get_keys().are_points, probes.projection.get_column_count());
        let to_range = if are_points { KeyRange::for_key } else { KeyRange::for_prefix };
        let [range] = &reader.get_keys().ranges[..] else { return };
        let prefix = range.start.clone();
        if *range != to_range(&prefix) || skip_components(&prefix, column_count) != Some(&[]) {
            return;
        }
        if probes.snapshot.replace(reader.snapshot) != Some(reader.snapshot) {
            probes.results.clear();
        }
        if !probes.results.contains_key(&prefix) {
            let mut prefixes = probes.predict_prefixes(&prefix);
            let keys = KeySet { ranges: prefixes.iter().map(|prefix| to_range(prefix)).collect(), are_points };
            let mut batch_reader = reader.create_similar(keys);
            let (mut rows, mut byte_count) = (vec![Vec::new(); prefixes.len()], 0);
            let mut prefix_index = 0;
            while let Some(row) = batch_reader.take_next_row() {
                while !row.scan_key.starts_with(&prefixes[prefix_index]) {
                    prefix_index += 1;
                }
                byte_count += ROW_OVERHEAD_BYTES + row.row.row.len();
                if byte_count > MAX_BATCH_BYTES {
                    prefixes.truncate(prefix_index);
                    probes.probe_count = prefix_index / 4;
                    break;
                }
                rows[prefix_index].push(row);
            }
            probes.results = prefixes.into_iter().zip(rows.into_iter().map(|rows| (rows, false))).collect();
        }
        match probes.results.get_mut(&prefix) {
            Some((rows, is_used)) => {
                *is_used = true;
                reader.replace_keys_with_rows(rows);
            }
            // Probes that return so many rows gain nothing.
            None if probes.probe_count < MIN_PROBE_COUNT => *self = Self::Unpredictable,
            None => {}
        }
    }
}
