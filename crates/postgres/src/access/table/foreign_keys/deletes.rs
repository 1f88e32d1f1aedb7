//! Finds the children of a statement's deleted rows in batches. The original triggers still run, without waiting.
//!
//! Invariant: a range of the children's index is prefetched only if no other transaction can change it. The lock on the
//! deleted parent keeps new children out, and the range is either empty or its rows are locked for the constraint's action.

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

use super::event_runs::{find_remaining_run, get_write_number};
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
    ranges: VecDeque<(u64, PrefetchedRange)>,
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
        while batch.ranges.pop_front_if(|range| range.0 < position).is_some() {}
        let range = batch.ranges.pop_front_if(|range| range.0 == position).map(|(_, range)| range);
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

/// Returns the number of leading `parents` up to which the triggers do nothing but change children through this constraint.
/// They delete them if `mode` is `InsertOrDelete`, and otherwise update them.
unsafe fn count_plain_actions(trigger: &TriggerData, parents: &[(u64, Handle)], mode: LockMode) -> usize {
    const BEFORE_DELETE: u32 = pg_sys::TRIGGER_TYPE_BEFORE | pg_sys::TRIGGER_TYPE_DELETE;
    let child = relation::open_relation((*trigger.tg_trigger).tgconstrrelid);
    let may_action_wait = if mode == LockMode::InsertOrDelete {
        iter_triggers(child.as_ptr(), BEFORE_DELETE, BEFORE_DELETE).count() > 0
    } else {
        let pairs = read_column_pairs((*trigger.tg_trigger).tgconstraint);
        scan::may_update_wait(child.as_ptr(), &Vec::from_iter(pairs.iter().map(|pair| pair.0)))
    };
    // The AFTER triggers of the children follow those of all parents.
    if iter_triggers(trigger.tg_relation, BEFORE_DELETE, pg_sys::TRIGGER_TYPE_DELETE).count() > 1
        || may_action_wait
        || !child.rd_rules.is_null()
    {
        return 0;
    }
    let find_deletion = |row: &Handle| {
        let writes = transaction::with(|transaction| transaction.list_own_writes(row.table, &row.key));
        writes.iter().map(|write| write.origin).find(|&origin| origin > row.origin)
    };
    let current = handle::get_handle((*trigger.tg_trigslot).tts_tid);
    let Some(run) = find_deletion(&current).and_then(find_remaining_run) else { return 0 };
    let numbers = parents.iter().map_while(|(_, row)| get_write_number(find_deletion(row)?));
    numbers.take_while(|number| run.contains(number)).count()
}

unsafe fn read_next_children(trigger: &TriggerData, function_oid: u32) -> Option<Batch> {
    let parents = list_next_parents(trigger);
    let (constraint, last_position) = ((*trigger.tg_trigger).tgconstraint, parents.last()?.0);
    let mut batch = Batch { constraint, last_position, ranges: VecDeque::new() };
    let Some((child_table, index, projection)) = find_child_index(trigger) else { return Some(batch) };
    let (codec, mut buffer) = (projection.get_row_codec(trigger.tg_relation), KeyBuilder::new());
    let (positions, ranges): (Vec<u64>, Vec<KeyRange>) = slot::with_slot(trigger.tg_relation, |slot| {
        let build_range = |(position, row): &(u64, Handle)| {
            Some((*position, KeyRange::for_prefix(&projection.build_key(slot, &codec, row.as_row(), &mut buffer)?)))
        };
        parents.iter().filter_map(build_range).unzip()
    });
    let scanned_table = if index.kind == IndexKind::RowKey { child_table } else { index.id };
    let read_ranges = || {
        let lsn = snapshot::get_current_lsn();
        transaction::with(|transaction| {
            block_on(transaction.prefetch_ranges(scanned_table, &ranges, lsn, MAX_CHILDREN))
        })
    };
    let list_children = |range: &PrefetchedRange| {
        let (mut rows, mut keys) = (range.rows.clone(), Vec::new());
        while let Some(row) = rows.next_row() {
            let (key, row) = (Bytes::copy_from_slice(row.key), Bytes::copy_from_slice(row.row));
            keys.push(if index.kind == IndexKind::RowKey { key } else { index.get_row_key(&key, &row) });
        }
        keys
    };
    let mut prefetched = read_ranges();
    let mode = match function_oid {
        pg_sys::F_RI_FKEY_CASCADE_DEL => Some(LockMode::InsertOrDelete),
        pg_sys::F_RI_FKEY_SETNULL_DEL | pg_sys::F_RI_FKEY_SETDEFAULT_DEL => Some(LockMode::NoKeyUpdate),
        _ => None,
    };
    let action_count = mode.map_or(0, |mode| count_plain_actions(trigger, &parents, mode));
    let end_position = parents.get(action_count).map_or(u64::MAX, |parent| parent.0);
    let leading_ranges = prefetched[..positions.partition_point(|&position| position < end_position)].iter();
    let children: Vec<Bytes> = leading_ranges.map_while(Option::as_ref).flat_map(list_children).collect();
    transaction::with_active(|transaction| transaction.reserve_cached_locks(children.len()));
    let are_children_locked =
        !children.is_empty() && mode.and_then(|mode| scan::lock_if_free(child_table, &children, mode)).is_some();
    if are_children_locked {
        // A child may have changed before it was locked. None can have been added.
        prefetched = read_ranges();
    }
    let ranges = positions.into_iter().zip(prefetched).filter_map(|(position, range)| Some((position, range?)));
    let locked_children: foldhash::HashSet<_> = children.into_iter().filter(|_| are_children_locked).collect();
    batch.ranges =
        ranges.filter(|(_, range)| list_children(range).iter().all(|key| locked_children.contains(key))).collect();
    Some(batch)
}
