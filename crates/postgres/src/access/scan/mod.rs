//! The scan that table scans and index scans share: it reads key ranges into slots, in either direction.

mod batch_locks;
mod early_errors;
mod early_filter;
mod filters;
mod index_union;
mod input_lookahead;
mod insert_keys;
mod lookahead;
mod lookahead_safety;
mod merge;
mod plain_triggers;
mod probes;
mod reader;
mod sorted_rows;
mod state;
mod waits;

use std::rc::Rc;

use pgrx::pg_sys::{self, Relation, ScanDirection, TupleTableSlot};
use waterline_transaction::request::SharedScanId;
use waterline_transaction::{ScanOptions, Snapshot};
use waterline_types::{ColumnMask, Direction, KeyRange, Lsn};

pub use self::batch_locks::{RowLocking, lock_all_or_none, lock_provisionally, lock_tables_if_free};
pub use self::early_errors::{needs_row_order, suppress_planner_error};
pub use self::index_union::{IndexUnion, add_search_branch, add_union_branch};
pub use self::input_lookahead::{install_input_lookahead, install_lock_lookahead, is_plain_insert};
use self::lookahead::Lookahead;
pub use self::lookahead_safety::has_unstable_subplan;
pub use self::plain_triggers::has_other_trigger;
pub use self::probes::Probes;
pub use self::reader::{KeySet, RowReader};
pub use self::state::{StateBox, free_all_states};
pub use self::waits::{has_other_waits, may_expression_wait, may_update_wait, skips_locked_rows};
use crate::access::index::IndexLayout;
use crate::access::relation::{self, TableLayout};
use crate::access::slot::{self, ScanHints};
use crate::pg::codec::RowCodec;
use crate::pg::ffi;
use crate::transaction::{handle, snapshot, speculation};

/// A scan that is expected to return no more rows than this reads whole rows, and skips finding its columns.
const MAX_UNPROJECTED_ROWS: u32 = 16;

/// What the processes of a parallel scan share. The gateway gives each batch of rows to one of them.
#[repr(C)]
pub struct SharedScanState {
    base: pg_sys::ParallelTableScanDescData,
    pub id: SharedScanId,
}

pub struct SlotScan {
    layout: Rc<TableLayout>,
    /// The secondary index whose keys `keys` are. Without one they are row keys.
    index: Option<Rc<IndexLayout>>,
    keys: KeySet,
    /// Every row in `keys` satisfies the index conditions.
    is_exact: bool,
    /// A scan that is repeated often stops early, so it does not read far ahead.
    pub is_repeated: bool,
    /// Null unless the scan is parallel. A restart changes its id after it has restarted the scan.
    shared_state: *const SharedScanState,
    /// Of an index scan, with its index. Both outlive this value.
    pub probes: Option<(*mut Probes, *const IndexLayout)>,
    pass: Option<Pass>,
    row_count: u64,
}

/// The part of a scan that runs in one direction.
struct Pass {
    reader: RowReader,
    codec: Rc<RowCodec>,
    hints: ScanHints,
    lookahead: Option<Lookahead>,
    is_filtered_early: bool,
    /// The key of the row that the scan is on. Kept only if another pass can follow.
    current_key: Option<Vec<u8>>,
    /// When one gets its value, another pass continues with more column ranges.
    pending_parameters: filters::PendingParameters,
}

impl Pass {
    #[inline]
    fn can_be_replaced(&self) -> bool {
        self.hints.can_reverse || !self.pending_parameters.is_empty()
    }
}

/// Returns the positions of the columns that `node` refers to, or `None` for all.
pub unsafe fn get_needed_columns(node: *mut pg_sys::Scan) -> Option<Vec<u16>> {
    let index_conditions = match (*node).plan.type_ {
        pg_sys::NodeTag::T_IndexScan => (*node.cast::<pg_sys::IndexScan>()).indexqualorig,
        pg_sys::NodeTag::T_BitmapHeapScan => (*node.cast::<pg_sys::BitmapHeapScan>()).bitmapqualorig,
        _ => std::ptr::null_mut(),
    };
    ffi::with_temporary_context(|| {
        let mut attributes = std::ptr::null_mut();
        for expressions in [(*node).plan.targetlist, (*node).plan.qual, index_conditions] {
            pg_sys::pull_varattnos(expressions.cast(), (*node).scanrelid, &mut attributes);
        }
        // Attribute 0 is the whole row.
        let numbers = ffi::iter_attribute_numbers(attributes).filter(|&number| number >= 0);
        numbers.map(|number| (number as u16).checked_sub(1)).collect()
    })
}

impl SlotScan {
    pub fn new(layout: Rc<TableLayout>, index: Option<Rc<IndexLayout>>, keys: KeySet, is_exact: bool) -> Self {
        Self {
            layout,
            index,
            keys,
            is_exact,
            is_repeated: false,
            shared_state: std::ptr::null(),
            probes: None,
            pass: None,
            row_count: 0,
        }
    }

    pub unsafe fn for_table(table: Relation, shared_state: *const SharedScanState, is_repeated: bool) -> Self {
        let keys = KeySet::from_ranges([KeyRange::ALL]);
        Self { is_repeated, shared_state, ..Self::new(relation::get_layout(table), None, keys, true) }
    }

    unsafe fn start_pass(
        &mut self,
        table: Relation,
        snapshot: pg_sys::Snapshot,
        direction: Direction,
        slot: *mut TupleTableSlot,
    ) -> Pass {
        let hints = slot::as_row_slot(slot).map_or_else(ScanHints::default, |slot| slot.hints);
        let mut keys = if hints.can_reverse { self.keys.clone() } else { std::mem::take(&mut self.keys) };
        let previous_snapshot = self.pass.take().map(|mut previous_pass| {
            assert!(
                previous_pass.can_be_replaced(),
                "the executor reverses only the scans that it declared reversible"
            );
            previous_pass.current_key.iter().for_each(|key| keys.advance_past(key, direction));
            previous_pass.reader.refresh_snapshot()
        });
        let is_projected = (!hints.read_only_node.is_null() || hints.locking.is_some())
            && !keys.are_points
            && hints.expected_row_count.is_none_or(|count| count > MAX_UNPROJECTED_ROWS);
        let columns = if is_projected { get_needed_columns((*hints.node).ps.plan.cast()) } else { None };
        let codec = self.layout.get_slot_codec(slot).project(columns.as_deref());
        // A handle keeps the whole row, although the slot needs only some columns.
        let columns = columns.filter(|_| hints.skips_handles);
        let is_long = hints.expected_row_count.is_none() && !keys.are_points;
        let has_filters = is_long && self.index.is_none() && !hints.node.is_null();
        let mut pending_parameters = filters::PendingParameters::default();
        let options = ScanOptions {
            direction,
            columns,
            row_count_hint: hints.expected_row_count,
            column_ranges: if has_filters {
                filters::find_column_ranges(&hints, &mut pending_parameters)
            } else {
                Vec::new()
            },
            reads_ahead: is_long && !self.is_repeated,
            shared_id: self.shared_state.as_ref().map(|state| state.id),
            is_sample: false,
        };
        if options.shared_id.is_some() || !hints.join.is_null() || hints.locking.is_some() {
            pending_parameters = Default::default();
        }
        if !pending_parameters.is_empty() && !hints.can_reverse {
            self.keys = keys.clone();
        }
        let is_bulk = self.is_exact && !(keys.are_points && keys.ranges.len() <= 1);
        let lookahead = hints.locking.filter(|_| is_bulk).and_then(|locking| Lookahead::new(hints.node, locking));
        let mut reader = RowReader::new(self.layout.id, self.index.clone(), keys, Snapshot::at(Lsn::ZERO), options);
        reader.read_columns = hints.read_columns.unwrap_or(ColumnMask::ALL);
        let resolved_snapshot = previous_snapshot.unwrap_or_else(|| {
            snapshot::prefetch_first_read(snapshot, reader.get_scanned_columns(), || reader.predict_first_read());
            snapshot::resolve_for_storage(table, self.layout.id, snapshot)
        });
        reader.set_snapshot(resolved_snapshot);
        if let Some(index) = &self.index {
            let index = relation::open_relation(index.oid);
            snapshot::check_existence(index.as_ptr(), reader.snapshot.lsn);
            crate::access::index::check_index_storage(index.as_ptr());
        }
        snapshot::check_single_versions(hints.node, self.layout.id, reader.snapshot, |hidden_keys| {
            self.index.is_some()
                || hidden_keys.iter().any(|key| reader.get_keys().ranges.iter().any(|range| range.contains(key)))
        });
        // Reads that must be validated are not made on a guess.
        if let Some((probes, index)) = self.probes.filter(|_| !hints.join.is_null() && direction == Direction::Forward)
            && pg_sys::XactIsoLevel != pg_sys::XACT_SERIALIZABLE as i32
            && !speculation::is_reading_cache()
        {
            (*probes).answer_probe(hints.join, hints.node, &*index, &mut reader);
        }
        let is_filtered_early = is_long && early_filter::can_filter_early(&hints);
        Pass { reader, codec, hints, lookahead, is_filtered_early, current_key: None, pending_parameters }
    }

    /// Stores the next row in `slot`, or clears it and returns false at the end.
    #[inline]
    pub unsafe fn store_next_row(
        &mut self,
        table: Relation,
        snapshot: pg_sys::Snapshot,
        direction: ScanDirection::Type,
        slot: *mut TupleTableSlot,
    ) -> bool {
        self.store_next_selected_row(table, snapshot, direction, slot, |_| true)
    }

    /// Like `store_next_row`, but a scan that locks no rows skips those for whose key `is_selected` returns false.
    #[inline]
    unsafe fn store_next_selected_row(
        &mut self,
        table: Relation,
        snapshot: pg_sys::Snapshot,
        direction: ScanDirection::Type,
        slot: *mut TupleTableSlot,
        mut is_selected: impl FnMut(&[u8]) -> bool,
    ) -> bool {
        let is_backward = direction == ScanDirection::BackwardScanDirection;
        let direction = if is_backward { Direction::Backward } else { Direction::Forward };
        let pass = match &mut self.pass {
            Some(pass) if pass.reader.get_direction() == direction && !pass.pending_parameters.has_new_value() => pass,
            _ => {
                let pass = self.start_pass(table, snapshot, direction, slot);
                self.pass.insert(pass)
            }
        };
        (*slot).tts_tableOid = (*table).rd_id;
        if let Some(lookahead) = &mut pass.lookahead {
            let identifier = lookahead.next_row(self.layout.id, &mut pass.reader, &pass.codec);
            match identifier {
                Some(identifier) => {
                    slot::store_row(slot, &pass.codec, handle::get_handle(identifier).as_row(), identifier)
                }
                None => slot::clear_slot(slot),
            }
            return identifier.is_some();
        }
        let keeps_key = pass.can_be_replaced();
        let next_row = loop {
            match pass.reader.next_row() {
                Some((_, row)) if !is_selected(row.key) => {}
                Some((_, row))
                    if pass.is_filtered_early && {
                        slot::store_row(slot, &pass.codec, row, handle::get_placeholder(0));
                        !early_filter::passes_filter(&pass.hints, slot)
                    } => {}
                next_row => break next_row,
            }
        };
        if keeps_key {
            pass.current_key = next_row.map(|(scan_key, _)| scan_key.to_vec());
        }
        let Some((_, row)) = next_row else {
            pass.pending_parameters = Default::default();
            slot::clear_slot(slot);
            return false;
        };
        self.row_count += 1;
        let identifier = if pass.hints.skips_handles {
            handle::get_placeholder(self.row_count)
        } else {
            handle::create_handle(self.layout.id, row)
        };
        slot::store_row(slot, &pass.codec, row, identifier);
        true
    }
}
