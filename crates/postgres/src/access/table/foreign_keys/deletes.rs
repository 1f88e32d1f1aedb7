//! Finds the children of a statement's deleted rows in batches. The original triggers still run, without waiting.
//!
//! Invariant: a range of the children's index is prefetched only if no other transaction can change it. The lock on the
//! deleted parent keeps new children out, and the range is either empty or its rows are locked for the constraint's action.
//! Those locks are provisional, so `Batch::claim_range` discards a range if one of them was revoked.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ffi::CStr;
use std::rc::Rc;

use bytes::Bytes;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, Oid, TriggerData};
use waterline_ipc::block_on;
use waterline_transaction::{LockMode, PrefetchedRange};
use waterline_types::{KeyBuilder, KeyRange, TableId};

use super::{MAX_BATCH_BYTES, get_batchable_trigger, iter_triggers, read_column_pairs};
use crate::access::index::{IndexKind, IndexLayout, KeyProjection};
use crate::access::{relation, scan, slot};
use crate::pg::builtin::{self, BuiltinFunction};
use crate::pg::error::OrRaise;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;
use crate::transaction::handle::{self, Handle};
use crate::transaction::{self, snapshot};

const MAX_BATCH_PARENTS: usize = 256;
/// A parent with more children is left to its trigger.
const MAX_CHILDREN: u32 = 32;
/// Leaves lock slots for the batches of other constraints.
const MAX_BATCH_CHILDREN: usize = 1024;

const TRIGGERS: [(u32, &CStr); 5] = [
    (pg_sys::F_RI_FKEY_CASCADE_DEL, c"RI_FKey_cascade_del"),
    (pg_sys::F_RI_FKEY_NOACTION_DEL, c"RI_FKey_noaction_del"),
    (pg_sys::F_RI_FKEY_RESTRICT_DEL, c"RI_FKey_restrict_del"),
    (pg_sys::F_RI_FKEY_SETNULL_DEL, c"RI_FKey_setnull_del"),
    (pg_sys::F_RI_FKEY_SETDEFAULT_DEL, c"RI_FKey_setdefault_del"),
];

struct Batch {
    constraint: Oid,
    /// The handle position of the last parent that was considered.
    last_position: u64,
    /// By the parent's handle position, ascending.
    ranges: VecDeque<ChildRange>,
    /// The children's table, and the mode and the request number of their locks.
    child_lock: Option<(TableId, LockMode, u32)>,
}

struct ChildRange {
    parent_position: u64,
    range: PrefetchedRange,
    row_keys: Vec<Bytes>,
}

impl Batch {
    fn claim_range(&mut self, parent_position: u64) -> Option<PrefetchedRange> {
        while self.ranges.pop_front_if(|range| range.parent_position < parent_position).is_some() {}
        let children = self.ranges.pop_front_if(|range| range.parent_position == parent_position)?;
        let claim_lock = |key| {
            let (table, mode, request_number) = self.child_lock?;
            transaction::with_active(|transaction| transaction.try_claim_lock(table, key, mode, request_number))
        };
        children.row_keys.iter().all(|key| claim_lock(key) == Some(true)).then_some(children.range)
    }
}

static ORIGINAL_TRIGGERS: BackendLocal<Cell<[Option<BuiltinFunction>; TRIGGERS.len()]>> =
    BackendLocal::new(Cell::new([None; TRIGGERS.len()]));
static BATCHES: BackendLocal<RefCell<Vec<Batch>>> = BackendLocal::new(RefCell::new(Vec::new()));

pub fn wrap_triggers() {
    let wrap = |(oid, name)| Some(builtin::replace_function(oid, name, handle_deleted_row).or_raise());
    ORIGINAL_TRIGGERS.set(TRIGGERS.map(wrap));
}

pub fn clear_batches() {
    BATCHES.borrow_mut().clear();
}

#[pg_guard]
unsafe extern "C-unwind" fn handle_deleted_row(call: FunctionCallInfo) -> Datum {
    if super::deferred::try_capture_call(call) {
        return Datum::null();
    }
    let function_oid = (*(*call).flinfo).fn_oid.to_u32();
    let original = TRIGGERS.iter().zip(ORIGINAL_TRIGGERS.get()).find(|((oid, _), _)| *oid == function_oid);
    let original = original.and_then(|(_, function)| function).expect("the wrapper is called under a wrapped OID");
    let Some(trigger) = get_batchable_trigger(call) else { return ffi::call_guarded!(original(call)) };
    let (constraint, position) =
        ((*trigger.tg_trigger).tgconstraint, handle::get_position((*trigger.tg_trigslot).tts_tid));
    let mut is_batch_due = true;
    if let Some(batch) = BATCHES.borrow_mut().iter_mut().find(|batch| batch.constraint == constraint) {
        let range = batch.claim_range(position);
        transaction::with_active(|transaction| transaction.set_prefetched_range(range));
        is_batch_due = position >= batch.last_position;
    }
    let result = ffi::call_guarded!(original(call));
    transaction::with_active(|transaction| transaction.set_prefetched_range(None));
    if is_batch_due && let Some(batch) = read_next_children(trigger, function_oid) {
        let mut batches = BATCHES.borrow_mut();
        batches.retain(|other| other.constraint != constraint);
        batches.push(batch);
    }
    result
}

/// Returns the handles after the trigger's own whose rows this transaction has deleted.
unsafe fn list_next_parents(trigger: &TriggerData) -> Vec<(u64, Handle)> {
    let mut handles = handle::iter_handles_from((*trigger.tg_trigslot).tts_tid);
    let Some((first_position, Handle { table, .. })) = handles.next() else { return Vec::new() };
    let is_deleted = |row: &Handle| {
        matches!(transaction::with(|transaction| transaction.get_own_write(table, &row.key)), Some(None))
    };
    // The rows that a filter or a join rejected, and those of other partitions, lie between them.
    let handles = handles.take_while(|(position, _)| position - first_position < MAX_BATCH_BYTES);
    handles.filter(|(_, row)| row.table == table && is_deleted(row)).take(MAX_BATCH_PARENTS).collect()
}

/// Returns the children's table, and an index of it that starts with the referring columns and is scanned by range.
unsafe fn find_child_index(trigger: &TriggerData) -> Option<(TableId, Rc<IndexLayout>, KeyProjection)> {
    // The original trigger has locked the table.
    let child = relation::open_relation((*trigger.tg_trigger).tgconstrrelid);
    let layout = relation::is_stored(child.as_ptr()).then(|| relation::get_layout(child.as_ptr()))?;
    let pairs = read_column_pairs((*trigger.tg_trigger).tgconstraint);
    layout.primary_key.iter().chain(&layout.secondary_indexes).find_map(|index| {
        let is_range = index.kind == IndexKind::NonUnique || index.columns.len() > pairs.len();
        let columns = index.columns.get(..pairs.len()).filter(|_| is_range && index.is_complete)?;
        let sources = columns.iter().map(|column| Some(pairs.iter().find(|pair| Some(pair.0) == column.position)?.1));
        let sources: Vec<_> = sources.collect::<Option<_>>()?;
        Some((
            layout.id,
            index.clone(),
            KeyProjection::new((*trigger.tg_relation).rd_att, &sources, child.as_ptr(), index)?,
        ))
    })
}

/// Returns the mode in which the trigger locks each child, unless it has no action or may wait between two children.
unsafe fn get_action_mode(trigger: &TriggerData, function_oid: u32) -> Option<LockMode> {
    const BEFORE_DELETE: u32 = pg_sys::TRIGGER_TYPE_BEFORE | pg_sys::TRIGGER_TYPE_DELETE;
    let child = relation::open_relation((*trigger.tg_trigger).tgconstrrelid);
    match function_oid {
        _ if !child.rd_rules.is_null() => None,
        pg_sys::F_RI_FKEY_CASCADE_DEL => iter_triggers(child.as_ptr(), BEFORE_DELETE, BEFORE_DELETE)
            .next()
            .is_none()
            .then_some(LockMode::InsertOrDelete),
        pg_sys::F_RI_FKEY_SETNULL_DEL | pg_sys::F_RI_FKEY_SETDEFAULT_DEL => {
            let positions =
                Vec::from_iter(read_column_pairs((*trigger.tg_trigger).tgconstraint).iter().map(|pair| pair.0));
            let has_statement_trigger = child.trigdesc.as_ref().is_some_and(|all| all.trig_update_before_statement);
            (!has_statement_trigger && !scan::may_update_wait(child.as_ptr(), &positions))
                .then_some(LockMode::NoKeyUpdate)
        }
        _ => None,
    }
}

unsafe fn read_next_children(trigger: &TriggerData, function_oid: u32) -> Option<Batch> {
    let parents = list_next_parents(trigger);
    let (constraint, last_position) = ((*trigger.tg_trigger).tgconstraint, parents.last()?.0);
    let mut batch = Batch { constraint, last_position, ranges: VecDeque::new(), child_lock: None };
    let Some((child_table, index, projection)) = find_child_index(trigger) else { return Some(batch) };
    let (codec, mut buffer) = (projection.get_row_codec(trigger.tg_relation), KeyBuilder::new());
    let (positions, ranges): (Vec<u64>, Vec<KeyRange>) = slot::with_slot(trigger.tg_relation, |slot| {
        let build_range = |(position, row): &(u64, Handle)| {
            Some((*position, KeyRange::for_prefix(&projection.build_key(slot, &codec, row.as_row(), &mut buffer)?)))
        };
        parents.iter().filter_map(build_range).unzip()
    });
    let scanned_table = if index.kind == IndexKind::RowKey { child_table } else { index.id };
    let list_children = |range: &PrefetchedRange| {
        let (mut rows, mut keys) = (range.rows.clone(), Vec::new());
        while let Some(row) = rows.next_row() {
            let (key, row) = (Bytes::copy_from_slice(row.key), Bytes::copy_from_slice(row.row));
            keys.push(if index.kind == IndexKind::RowKey { key } else { index.get_row_key(&key, &row) });
        }
        keys
    };
    let read_ranges = |parent_count: usize| {
        let lsn = snapshot::get_current_lsn();
        let prefetched = transaction::with(|transaction| {
            block_on(transaction.prefetch_ranges(scanned_table, &ranges[..parent_count], lsn, MAX_CHILDREN))
        });
        VecDeque::from_iter(positions.iter().zip(prefetched).filter_map(|(&parent_position, range)| {
            range.map(|range| ChildRange { parent_position, row_keys: list_children(&range), range })
        }))
    };
    batch.ranges = read_ranges(positions.len());
    let mut locked_children = foldhash::HashSet::default();
    if let Some(mode) = get_action_mode(trigger, function_oid) {
        let mut children = Vec::new();
        for range in &batch.ranges {
            children.extend_from_slice(&range.row_keys);
            if children.len() >= MAX_BATCH_CHILDREN {
                batch.last_position = range.parent_position;
                break;
            }
        }
        transaction::with_active(|transaction| transaction.reserve_cached_locks(children.len()));
        if !children.is_empty()
            && scan::lock_all_or_none(|| scan::lock_provisionally(child_table, &children, mode)).is_some()
        {
            // A child may have changed before it was locked. None can have been added.
            batch.ranges = read_ranges(positions.partition_point(|&position| position <= batch.last_position));
            batch.child_lock =
                transaction::with_active(|transaction| (child_table, mode, transaction.get_request_number()));
            locked_children.extend(children);
        }
    }
    batch.ranges.retain(|range| range.row_keys.iter().all(|key| locked_children.contains(key)));
    Some(batch)
}
