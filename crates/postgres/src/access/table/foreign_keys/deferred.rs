//! Moves the deferred foreign key triggers of a block from one of PostgreSQL's transactions to the next.
//!
//! PostgreSQL's queue of trigger events is private. So the commit that detaches the block fires them, their functions only
//! record each call, and the transaction that resumes the block queues them again.
//!
//! **Invariant.** The queue has the same events in the same order afterwards. `can_capture_triggers` names the triggers whose
//! functions call `try_capture_call` first.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, ItemPointerData, Oid, TriggerData};
use serde::{Deserialize, Serialize};

use super::event_runs::{self, EventRuns};
use crate::access::table::fetch::store_version;
use crate::access::{relation, scan};
use crate::pg::builtin::{self, BuiltinFunction};
use crate::pg::error::OrRaise;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::find_cached_row;
use crate::transaction::handle::{self, Handle};
use crate::transaction::suspension;

/// Each batch of the block queues all the events again.
const MAX_HANDLE_BYTES: u64 = 8 * 1024;
/// Only these can be deferred.
const FUNCTION_OIDS: [u32; 4] = [
    pg_sys::F_RI_FKEY_CHECK_INS,
    pg_sys::F_RI_FKEY_CHECK_UPD,
    pg_sys::F_RI_FKEY_NOACTION_DEL,
    pg_sys::F_RI_FKEY_NOACTION_UPD,
];

#[derive(Serialize, Deserialize)]
struct Event {
    table_oid: u32,
    trigger_oid: u32,
    user_oid: u32,
    /// The positions of the handles.
    old_position: Option<u64>,
    new_position: Option<u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct DeferredTriggers {
    /// By position.
    rows: BTreeMap<u64, Handle>,
    events: Vec<Event>,
    runs: EventRuns,
}

static CAPTURED: BackendLocal<RefCell<Option<DeferredTriggers>>> = BackendLocal::new(RefCell::new(None));
static ORIGINAL_TRIGGER: BackendLocal<Cell<Option<BuiltinFunction>>> = BackendLocal::new(Cell::new(None));

/// `inserts` and `deletes` wrap the other functions.
pub(super) fn wrap_triggers() {
    let original =
        builtin::replace_function(pg_sys::F_RI_FKEY_NOACTION_UPD, c"RI_FKey_noaction_upd", check_updated_key);
    ORIGINAL_TRIGGER.set(Some(original.or_raise()));
}

#[pg_guard]
unsafe extern "C-unwind" fn check_updated_key(call: FunctionCallInfo) -> Datum {
    if try_capture_call(call) {
        return Datum::null();
    }
    let original = ORIGINAL_TRIGGER.get().expect("the trigger is saved when it is replaced");
    ffi::call_guarded!(original(call))
}

/// Returns whether the pending events of a table that the transaction has locked, if any, can move.
pub unsafe fn can_capture_triggers(table_oid: Oid) -> bool {
    if !pg_sys::AfterTriggerPendingOnRel(table_oid) {
        return true;
    }
    let table = relation::open_relation(table_oid);
    let mut triggers = ffi::get_triggers(table.as_ptr()).iter().filter(|trigger| trigger.tgdeferrable);
    relation::is_stored(table.as_ptr())
        && !crate::transaction::is_in_subtransaction()
        && handle::count_bytes() <= MAX_HANDLE_BYTES
        && triggers.all(|trigger| trigger.tgisinternal && FUNCTION_OIDS.contains(&trigger.tgfoid.to_u32()))
        && !ffi::iter_oids(pg_sys::RelationGetIndexList(table.as_ptr())).any(|index| may_index_run_user_code(index))
}

/// The backend that resumes the block may have to build the table's layout. That folds the constant calls in index expressions
/// and predicates, and an error there would end the session.
unsafe fn may_index_run_user_code(index: Oid) -> bool {
    let cache = pg_sys::SysCacheIdentifier::INDEXRELID;
    ffi::with_temporary_context(|| {
        let Some(tuple) = find_cached_row(cache, index) else { return false };
        [pg_sys::Anum_pg_index_indexprs, pg_sys::Anum_pg_index_indpred].into_iter().any(|number| {
            let mut is_null = false;
            let text = pg_sys::SysCacheGetAttr(cache as i32, tuple, number as i16, &mut is_null);
            !is_null && scan::needs_row_order(pg_sys::stringToNode(pg_sys::text_to_cstring(text.cast_mut_ptr())).cast())
        })
    })
}

/// Returns the result of `detach_block`, and the events that its commit has fired.
pub fn capture_triggers<T>(detach_block: impl FnOnce() -> T) -> (T, Option<DeferredTriggers>) {
    let runs = event_runs::replace_runs(EventRuns::default());
    let result = detach_block();
    (result, CAPTURED.take().map(|triggers| DeferredTriggers { runs, ..triggers }))
}

/// Returns false if the trigger's function must run.
#[inline]
pub(super) unsafe fn try_capture_call(call: FunctionCallInfo) -> bool {
    if !suspension::is_detaching() {
        return false;
    }
    let trigger = &*(*call).context.cast::<TriggerData>();
    let mut captured = CAPTURED.borrow_mut();
    let DeferredTriggers { rows, events, .. } = captured.get_or_insert_default();
    let mut capture_row = |slot: *mut pg_sys::TupleTableSlot| {
        let position = handle::get_position((*slot).tts_tid);
        rows.entry(position).or_insert_with(|| handle::get_handle((*slot).tts_tid));
        Some(position)
    };
    let (old_position, new_position) = match trigger.tg_event & pg_sys::TRIGGER_EVENT_OPMASK {
        pg_sys::TRIGGER_EVENT_INSERT => (None, capture_row(trigger.tg_trigslot)),
        pg_sys::TRIGGER_EVENT_DELETE => (capture_row(trigger.tg_trigslot), None),
        _ => (capture_row(trigger.tg_trigslot), capture_row(trigger.tg_newslot)),
    };
    let (table_oid, trigger_oid) = ((*trigger.tg_relation).rd_id.into(), (*trigger.tg_trigger).tgoid.into());
    events.push(Event { table_oid, trigger_oid, user_oid: pg_sys::GetUserId().into(), old_position, new_position });
    true
}

impl DeferredTriggers {
    /// The transaction must have the block's locks and writes, and no subtransaction.
    pub unsafe fn queue_events(self) {
        let create_handle = |(position, row): (u64, Handle)| (position, handle::create_handle(row.table, row.as_row()));
        let identifiers: BTreeMap<_, _> = self.rows.into_iter().map(create_handle).collect();
        let (mut own_user, mut security_context) = (Oid::INVALID, 0);
        pg_sys::GetUserIdAndSecContext(&mut own_user, &mut security_context);
        let state = pg_sys::CreateExecutorState();
        let switch = ffi::ContextSwitch::new((*state).es_query_cxt);
        // The comparison of an updated key may call a user's operator.
        pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
        pg_sys::AfterTriggerBeginQuery();
        for event in self.events {
            pg_sys::SetUserIdAndSecContext(event.user_oid.into(), security_context);
            let get_identifier = |position| identifiers[&position];
            event.queue(state, event.old_position.map(get_identifier), event.new_position.map(get_identifier));
        }
        pg_sys::SetUserIdAndSecContext(own_user, security_context);
        pg_sys::AfterTriggerEndQuery(state);
        pg_sys::PopActiveSnapshot();
        pg_sys::ExecResetTupleTable((*state).es_tupleTable, false);
        pg_sys::ExecCloseResultRelations(state);
        drop(switch);
        pg_sys::FreeExecutorState(state);
        event_runs::replace_runs(self.runs);
    }
}

impl Event {
    unsafe fn queue(
        &self,
        state: *mut pg_sys::EState,
        old_row: Option<ItemPointerData>,
        new_row: Option<ItemPointerData>,
    ) {
        use std::ptr::null_mut;
        let target = pg_sys::ExecGetTriggerResultRel(state, self.table_oid.into(), null_mut());
        // These triggers have no column list, so PostgreSQL need not plan the generated columns to find the updated ones.
        (*target).ri_extraUpdatedCols_valid = true;
        let table = (*target).ri_RelationDesc;
        let trigger = ffi::get_triggers(table).iter().find(|trigger| trigger.tgoid.to_u32() == self.trigger_oid);
        let trigger = *trigger.expect("the block's lock on a table keeps its triggers");
        // A queued event stays deferred after ALTER CONSTRAINT, which does not lock the referenced table.
        let mut trigger = pg_sys::Trigger {
            tgenabled: pg_sys::TRIGGER_FIRES_ALWAYS as _,
            tgdeferrable: true,
            tginitdeferred: true,
            ..trigger
        };
        let mut only_trigger = pg_sys::TriggerDesc {
            triggers: &mut trigger,
            numtriggers: 1,
            trig_insert_after_row: true,
            trig_update_after_row: true,
            trig_delete_after_row: true,
            ..Default::default()
        };
        let all_triggers = std::mem::replace(&mut (*target).ri_TrigDesc, &mut only_trigger);
        let slot = pg_sys::ExecGetTriggerNewSlot(state, target);
        new_row.inspect(|&identifier| store_version(table, handle::get_handle(identifier).as_row(), identifier, slot));
        match (old_row, new_row) {
            (None, _) => pg_sys::ExecARInsertTriggers(state, target, slot, null_mut(), null_mut()),
            (Some(mut old_row), None) => {
                pg_sys::ExecARDeleteTriggers(state, target, &mut old_row, null_mut(), null_mut(), false)
            }
            (Some(mut old_row), Some(_)) => pg_sys::ExecARUpdateTriggers(
                state,
                target,
                null_mut(),
                null_mut(),
                &mut old_row,
                null_mut(),
                slot,
                null_mut(),
                null_mut(),
                false,
            ),
        }
        (*target).ri_TrigDesc = all_triggers;
    }
}
