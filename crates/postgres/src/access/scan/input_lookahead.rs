//! Locks in batches the rows of an UPDATE, DELETE, MERGE or locking SELECT whose input is more than one scan, and the keys of
//! an INSERT, by running the statement's input ahead of its changes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::c_void;

use foldhash::HashSet;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, ItemPointerData, NodeTag, PlanState, TupleTableSlot};
use waterline_ipc::block_on;
use waterline_transaction::LockMode;
use waterline_types::TableId;

use super::batch_locks::{
    LockWindow, MAX_BATCH_BYTES, MAX_BATCH_ROWS, RowLocking, get_max_batch_rows, lock_absent_keys, lock_all_or_none,
    lock_conflict_keys,
};
use super::early_errors::{PostponedError, postpone_error};
use super::insert_keys::SequenceColumns;
use super::lookahead_safety::{PostponedCalls, can_run_ahead};
use super::merge::MergeStatement;
use super::plain_triggers::is_plain_trigger;
use crate::access::index::{IndexKind, IndexLayout};
use crate::access::relation::{self, TableLayout};
use crate::access::{sequence, slot};
use crate::pg::ffi::{self, Datums};
use crate::pg::local::BackendLocal;
use crate::pg::settings;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::{self, handle};

type NodeFunction = unsafe extern "C-unwind" fn(*mut PlanState) -> *mut TupleTableSlot;

#[derive(Clone, Copy)]
enum Purpose {
    /// With the number of the input column that has the rows' identifiers.
    LockRows(RowLocking, i16),
    Upsert {
        conflict_mode: Option<LockMode>,
    },
    Insert(SequenceColumns),
    Merge(MergeStatement),
}

/// Lives in the query's memory.
#[repr(C)]
struct InputLookahead {
    reset_callback: pg_sys::MemoryContextCallback,
    node: *mut PlanState,
    run_node: NodeFunction,
    /// The tables whose rows the input returns, ascending by storage id.
    tables: &'static [(TableId, pg_sys::Relation)],
    purpose: Purpose,
    /// Ascending.
    postponed_calls: &'static [*mut pg_sys::Node],
    /// Null unless a LIMIT applies to the locked rows.
    limit: *const pg_sys::LimitState,
    skips_locked_rows: bool,
    /// With SKIP LOCKED, the transaction's count of row locks when the last row was returned.
    last_lock_count: Option<u64>,
    slots: [*mut TupleTableSlot; MAX_BATCH_ROWS],
    slot_context: pg_sys::MemoryContext,
    buffered_count: usize,
    returned_count: usize,
    window: LockWindow,
    has_reached_end: bool,
    /// That of the row after the buffered ones.
    error: Option<PostponedError>,
}

static LOOKAHEADS: BackendLocal<RefCell<Vec<*mut InputLookahead>>> = BackendLocal::new(RefCell::new(Vec::new()));

/// Makes the input of `statement` run ahead, if that cannot change its rows. An UPDATE or DELETE locks each in `mode`.
pub unsafe fn install_input_lookahead(statement: *mut pg_sys::ModifyTableState, mode: Option<LockMode>) {
    let targets = std::slice::from_raw_parts((*statement).resultRelInfo, (*statement).mt_nrels as usize);
    let tables = targets.iter().map(|target| target.ri_RelationDesc);
    install_lookahead(statement.cast(), tables, |postponed_calls| match mode {
        None if (*statement).operation == pg_sys::CmdType::CMD_MERGE => {
            MergeStatement::new(statement).map(Purpose::Merge)
        }
        Some(mode) => Some(Purpose::LockRows(RowLocking::Change(mode), targets.first()?.ri_RowIdAttNo)),
        None if is_plain_insert(statement.cast()) => {
            SequenceColumns::find(&*statement, postponed_calls).map(Purpose::Insert)
        }
        None => describe_upsert(statement),
    });
}

pub unsafe fn is_plain_insert(node: *mut PlanState) -> bool {
    (*node).type_ == NodeTag::T_ModifyTableState && {
        let plan = &*(*node).plan.cast::<pg_sys::ModifyTable>();
        plan.operation == pg_sys::CmdType::CMD_INSERT
            && plan.onConflictAction == pg_sys::OnConflictAction::ONCONFLICT_NONE
    }
}

/// Like `install_input_lookahead`, for a node that locks the rows of one table in `mode`. `limit` is null or its parent.
pub unsafe fn install_lock_lookahead(
    node: *mut pg_sys::LockRowsState,
    mode: LockMode,
    limit: *const pg_sys::LimitState,
) {
    if let Some(mark) = ffi::iter_pointers::<pg_sys::ExecAuxRowMark>((*node).lr_arowMarks).next() {
        let purpose = Purpose::LockRows(RowLocking::Select(mode), (*mark).ctidAttNo);
        let table = (*(*mark).rowmark).relation;
        if let Some(lookahead) = install_lookahead(node.cast(), std::iter::once(table), |_| Some(purpose)) {
            ((*lookahead).limit, (*lookahead).skips_locked_rows) = (limit, super::skips_locked_rows((*node).ps.plan));
        }
    }
}

/// `parent` must never be scanned again, because a rescan does not reset the buffer.
unsafe fn install_lookahead(
    parent: *mut PlanState,
    tables: impl Iterator<Item = pg_sys::Relation> + Clone,
    get_purpose: impl FnOnce(&mut PostponedCalls) -> Option<Purpose>,
) -> Option<*mut InputLookahead> {
    let node = (*parent).lefttree;
    if (*(*node).plan).plan_rows < 2.0
        || !settings::is_input_lookahead_enabled()
        || !tables.clone().all(|table| relation::is_stored(table))
    {
        return None;
    }
    let mut postponed_calls = PostponedCalls::default();
    let purpose = get_purpose(&mut postponed_calls)?;
    if !can_run_ahead(parent, &postponed_calls) {
        return None;
    }
    crate::access::executor::forbid_reuse();
    let context = (*(*node).state).es_query_cxt;
    let lookahead = pg_sys::MemoryContextAllocZero(context, size_of::<InputLookahead>()).cast::<InputLookahead>();
    let run_node = (*node).ExecProcNodeReal.replace(return_next_row).expect("an initialized node can run");
    (&raw mut (*lookahead).run_node).write(run_node);
    (&raw mut (*lookahead).purpose).write(purpose);
    (&raw mut (*lookahead).error).write(None);
    let mut tables: Vec<_> = tables.map(|table| (relation::get_storage_id(table), table)).collect();
    tables.sort_unstable();
    let _switch = ffi::ContextSwitch::new(context);
    (&raw mut (*lookahead).tables).write(ffi::copy_slice(&tables));
    let mut postponed_calls = Vec::from_iter(postponed_calls);
    postponed_calls.sort_unstable();
    (&raw mut (*lookahead).postponed_calls).write(ffi::copy_slice(&postponed_calls));
    (&raw mut (*lookahead).last_lock_count).write(None);
    (*lookahead).node = node;
    (*lookahead).slot_context = ffi::create_context(context, c"Waterline lookahead");
    (*lookahead).reset_callback.func = Some(unregister_lookahead);
    (*lookahead).reset_callback.arg = lookahead.cast();
    pg_sys::MemoryContextRegisterResetCallback(context, lookahead.cast());
    LOOKAHEADS.borrow_mut().push(lookahead);
    Some(lookahead)
}

/// Returns `None` unless `statement` looks for conflicts on the primary key alone, as its input supplies it.
unsafe fn describe_upsert(statement: *mut pg_sys::ModifyTableState) -> Option<Purpose> {
    let plan = &*(*statement).ps.plan.cast::<pg_sys::ModifyTable>();
    let is_upsert = plan.onConflictAction != pg_sys::OnConflictAction::ONCONFLICT_NONE;
    let table = (*(*statement).resultRelInfo).ri_RelationDesc;
    let layout = is_upsert.then(|| relation::get_layout(table))?;
    let are_triggers_plain =
        ffi::get_triggers(table).iter().all(|trigger| trigger.tgisinternal || is_plain_trigger(table, trigger));
    let primary_key = layout.primary_key.as_ref().filter(|_| are_triggers_plain)?;
    let has_one_arbiter = if plan.arbiterIndexes.is_null() {
        layout.secondary_indexes.iter().all(|index| index.kind == IndexKind::NonUnique)
    } else {
        ffi::iter_oids(plan.arbiterIndexes).eq([primary_key.oid])
    };
    let conflict_mode = crate::access::executor::get_conflict_mode(&*statement);
    // The other unique keys of new rows are locked too, so they must be plain columns of the input.
    let has_generated_columns =
        ffi::get_attributes((*table).rd_att).iter().any(|attribute| attribute.attgenerated != 0);
    let has_plain_keys = iter_unique_indexes(&layout).all(|index| !index.is_computed && !has_generated_columns);
    (has_one_arbiter && has_plain_keys).then_some(Purpose::Upsert { conflict_mode })
}

unsafe extern "C-unwind" fn unregister_lookahead(lookahead: *mut c_void) {
    LOOKAHEADS.borrow_mut().retain(|&other| other != lookahead.cast());
}

#[pg_guard]
unsafe extern "C-unwind" fn return_next_row(node: *mut PlanState) -> *mut TupleTableSlot {
    let lookahead = LOOKAHEADS.borrow().iter().copied().rfind(|&lookahead| (*lookahead).node == node);
    let lookahead = &mut *lookahead.expect("a lookahead is registered for as long as its node exists");
    if lookahead.window.is_exhausted() && matches!(lookahead.purpose, Purpose::Upsert { .. }) {
        transaction::with(|transaction| block_on(transaction.send_lock_upgrades()));
    }
    if lookahead.returned_count == lookahead.buffered_count {
        lookahead.fill_buffer();
    }
    if lookahead.buffered_count == 0 {
        lookahead.error.into_iter().for_each(|error| error.raise_error());
        return std::ptr::null_mut();
    }
    let InputLookahead { tables, purpose, ref slots, returned_count, buffered_count, ref mut window, .. } = *lookahead;
    let slots = &slots[returned_count..buffered_count];
    // SKIP LOCKED usually meets many locked rows in a row, so after a conflict it tries no batch until it has got a row.
    let skips_locked_rows = lookahead.skips_locked_rows;
    let get_lock_count = || transaction::with_active(|transaction| transaction.get_row_lock_count()).unwrap_or(0);
    let mut may_try = lookahead.last_lock_count.is_none_or(|count| count < get_lock_count());
    window.advance(slots.len(), |row_count| {
        std::mem::replace(&mut may_try, !skips_locked_rows) && purpose.lock_rows(tables, &slots[..row_count])
    });
    lookahead.last_lock_count = skips_locked_rows.then(get_lock_count);
    let slot = slots[0];
    lookahead.returned_count += 1;
    match purpose {
        Purpose::Insert(columns) => columns.fill_row((*node).state, slot),
        // The row's lock must not be claimed before the waits of earlier inserts.
        Purpose::Merge(statement) if statement.get_identifier(slot).is_some() => {
            prepare_side_effect(SideEffect::Ordered)
        }
        _ => {}
    }
    slot
}

impl InputLookahead {
    /// Returns how many rows the executor is sure to ask for, up to the size of a batch.
    unsafe fn count_needed_rows(&self) -> usize {
        match (self.purpose, self.limit.as_ref()) {
            (Purpose::LockRows(locking, _), _) if !locking.can_lock_ahead() => 1,
            (_, Some(limit)) if !limit.noCount => {
                (limit.count.saturating_add(limit.offset) - limit.position).clamp(1, MAX_BATCH_ROWS as i64) as usize
            }
            _ => MAX_BATCH_ROWS,
        }
    }

    unsafe fn fill_buffer(&mut self) {
        self.slots[..self.buffered_count].iter().for_each(|&slot| slot::clear_slot(slot));
        (self.buffered_count, self.returned_count, self.window) = Default::default();
        if self.error.is_none() {
            let _suspension = sequence::suspend_calls(self.postponed_calls);
            self.error = postpone_error((*(*self.node).state).es_query_cxt, || self.run_input());
        }
    }

    unsafe fn run_input(&mut self) {
        let (node, run_node) = (self.node, self.run_node);
        let memory_limit_bytes = (*self.slot_context).mem_allocated + MAX_BATCH_BYTES;
        let needed_count = self.count_needed_rows().min(get_max_batch_rows(self.tables[0].1));
        while self.buffered_count < needed_count
            && (*self.slot_context).mem_allocated < memory_limit_bytes
            && !self.has_reached_end
        {
            let row = ffi::call_guarded!(run_node(node));
            self.has_reached_end = row.is_null() || u32::from((*row).tts_flags) & pg_sys::TTS_FLAG_EMPTY != 0;
            if self.has_reached_end {
                break;
            }
            let slot = &mut self.slots[self.buffered_count];
            if slot.is_null() {
                let _switch = ffi::ContextSwitch::new(self.slot_context);
                *slot = pg_sys::ExecInitExtraTupleSlot((*node).state, (*row).tts_tupleDescriptor, (*row).tts_ops);
            }
            // The children of an Append may return different kinds of slot.
            let (slot, copy_row) = (*slot, (*(**slot).tts_ops).copyslot.expect("every slot can be copied"));
            ffi::call_guarded!(copy_row(slot, row));
            self.buffered_count += 1;
        }
    }
}

impl Purpose {
    /// Returns false if another transaction holds one of the locks.
    unsafe fn lock_rows(self, tables: &[(TableId, pg_sys::Relation)], slots: &[*mut TupleTableSlot]) -> bool {
        let rows = slots.iter().map(|&slot| Datums::from_slot(slot));
        // While a speculation reads the cache, the locks of a failed batch would stay.
        if !matches!(self, Purpose::LockRows(..)) {
            prepare_side_effect(SideEffect::Permanent);
        }
        match self {
            Purpose::LockRows(locking, column_number) => {
                let identifiers = rows.filter_map(|row| row.get(column_number as usize - 1));
                let mut identifiers_by_table = BTreeMap::<TableId, Vec<ItemPointerData>>::new();
                for identifier in identifiers.map(|datum| *datum.cast_mut_ptr()) {
                    identifiers_by_table
                        .entry(handle::visit_handle(identifier, |table, _| table))
                        .or_default()
                        .push(identifier);
                }
                let groups = identifiers_by_table.iter().map(|(id, identifiers)| {
                    let index =
                        tables.binary_search_by_key(id, |(id, _)| *id).expect("the input returns rows of its targets");
                    (tables[index].1, &identifiers[..])
                });
                identifiers_by_table.is_empty() || locking.lock_rows(&groups.collect::<Vec<_>>())
            }
            Purpose::Merge(statement) => statement.lock_rows(slots),
            Purpose::Insert(columns) => lock_all_or_none(|| columns.lock_other_keys(tables[0].1, slots)).is_some(),
            Purpose::Upsert { conflict_mode } => {
                let layout = relation::get_layout(tables[0].1);
                lock_all_or_none(|| lock_upserted_keys(&layout, &rows.collect::<Vec<_>>(), conflict_mode)).is_some()
            }
        }
    }
}

fn iter_unique_indexes(layout: &TableLayout) -> impl Iterator<Item = &IndexLayout> {
    layout.secondary_indexes.iter().map(|index| &**index).filter(|index| index.kind == IndexKind::Unique)
}

/// Locks the primary keys of `rows`, and the other unique keys of those that will be inserted.
unsafe fn lock_upserted_keys(layout: &TableLayout, rows: &[Datums], conflict_mode: Option<LockMode>) -> Option<()> {
    // A generated column is still null, and so is left to the executor.
    let encode_key = |index: &IndexLayout, row| {
        ffi::with_temporary_context(|| {
            Some(index.encode_row(row)).filter(|key| key.is_constrained).map(|key| key.values.to_bytes())
        })
    };
    let primary_key = layout.primary_key.as_ref().expect("the statement's arbiter is the primary key");
    let (keys, rows): (Vec<_>, Vec<_>) =
        rows.iter().filter_map(|&row| Some((encode_key(primary_key, row)?, row))).unzip();
    let lock_count = keys.len() * (1 + iter_unique_indexes(layout).count());
    transaction::with_active(|transaction| transaction.reserve_cached_locks(lock_count));
    let mut absent_keys: HashSet<_> = lock_conflict_keys(layout.id, keys.clone(), conflict_mode)?.into_iter().collect();
    let new_rows: Vec<_> =
        keys.iter().zip(rows).filter_map(|(key, row)| absent_keys.remove(key).then_some(row)).collect();
    iter_unique_indexes(layout).try_for_each(|index| {
        let keys: Vec<_> = new_rows.iter().filter_map(|&row| encode_key(index, row)).collect();
        lock_absent_keys(index.id, &keys)
    })?;
    if conflict_mode == Some(LockMode::ForNoKeyUpdate) {
        transaction::with_active(|transaction| transaction.begin_lock_upgrades());
    }
    Some(())
}
