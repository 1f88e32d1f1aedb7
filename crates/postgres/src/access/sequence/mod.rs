//! Sequences that all compute nodes share.
//!
//! The log holds the state of each sequence, under its relfilenumber, and its leader grants the values: to each
//! statement with CACHE 1 ([`ordered`]), and otherwise in durable ranges to each node ([`ranges`]).
//!
//! PostgreSQL has no hook for sequences, so this module replaces the built-in functions. A temporary sequence, and one
//! whose storage the current transaction created, is visible to one session only and stays with PostgreSQL's own code.

mod added_identity;
mod identity;
mod keys;
mod lock_order;
mod ordered;
mod page;
mod past_state;
mod ranges;
mod scans;
mod unchecked;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ffi::CStr;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, Oid};
use waterline_ipc::block_on;
use waterline_ipc::dispatch::SessionSequences;
use waterline_types::record::{CatalogChange, SequenceDefinition, SequenceState};
use waterline_types::{ErrorKind, Record, SequenceId};

pub use self::added_identity::track_added_identities;
pub use self::identity::{replace_copy_defaults, replace_identity_values, replace_next_value, run_copy};
pub use self::keys::{get_volatile_default_columns, is_generated_key};
pub use self::lock_order::record_key_share_lock;
pub use self::ordered::{StatementScope, queue_returns, require_checks};
pub use self::page::{create_page, invalidate_cluster_state, read_page, refresh_page};
pub use self::ranges::RangeCache;
use self::ranges::Refill;
pub use self::scans::install_scan_refresh;
pub use self::unchecked::{clear_old_values, restore_values_before_duplicate};
use crate::ddl::locks::{HeldLock, advisory};
use crate::ddl::peers::{self, PeerRequest};
use crate::pg::builtin::{BuiltinFunction, get_builtin_oid, replace_function};
use crate::pg::error::{OrRaise, Report, raise_error};
use crate::pg::ffi::{call_guarded, get_relation_name, iter_pointers};
use crate::pg::local::BackendLocal;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::catalog::shared::get_state;
use crate::transaction::catalog::{OpenRelation, get_form, has_new_storage, store};
use crate::transaction::snapshot;

const REFILL_LOCK_PURPOSE: u32 = 1;

unsafe extern "C-unwind" {
    fn nextval_internal(sequence: Oid, checks_permissions: bool) -> i64;
}

/// `FormData_pg_sequence`.
#[repr(C)]
struct SequenceRow {
    oid: Oid,
    type_oid: Oid,
    start: i64,
    increment: i64,
    max_value: i64,
    min_value: i64,
    cache_size: i64,
    is_cyclic: bool,
}

static SESSION_VALUES: BackendLocal<RefCell<SessionSequences>> =
    BackendLocal::new(RefCell::new(SessionSequences::EMPTY));
static ORIGINALS: BackendLocal<RefCell<BTreeMap<u32, BuiltinFunction>>> =
    BackendLocal::new(RefCell::new(BTreeMap::new()));
static SUSPENDED_CALLS: BackendLocal<Cell<&[*mut pg_sys::Node]>> = BackendLocal::new(Cell::new(&[]));
static mut NEXT_PERMISSION_HOOK: pg_sys::ExecutorCheckPerms_hook_type = None;

pub unsafe fn initialize() {
    let replacements: [(u32, &CStr, BuiltinFunction); 7] = [
        (pg_sys::F_NEXTVAL, c"nextval_oid", get_next_value),
        (pg_sys::F_CURRVAL, c"currval_oid", get_current_value),
        (pg_sys::F_LASTVAL, c"lastval", get_last_value),
        (pg_sys::F_SETVAL_REGCLASS_INT8, c"setval_oid", set_value),
        (pg_sys::F_SETVAL_REGCLASS_INT8_BOOL, c"setval3_oid", set_value),
        (pg_sys::F_PG_SEQUENCE_LAST_VALUE, c"pg_sequence_last_value", inspect_state),
        (pg_sys::F_PG_GET_SEQUENCE_DATA, c"pg_get_sequence_data", inspect_state),
    ];
    for (oid, name, replacement) in replacements.into_iter().chain(lock_order::CLOCK_FUNCTIONS) {
        ORIGINALS.borrow_mut().insert(oid, replace_function(oid, name, replacement).or_raise());
    }
    NEXT_PERMISSION_HOOK = pg_sys::ExecutorCheckPerms_hook;
    pg_sys::ExecutorCheckPerms_hook = Some(refresh_scanned_sequences);
}

pub fn discard_session_values() {
    set_session_values(SessionSequences::EMPTY);
}

pub fn get_session_values() -> SessionSequences {
    SESSION_VALUES.borrow().clone()
}

pub fn set_session_values(values: SessionSequences) {
    SESSION_VALUES.replace(values);
}

pub unsafe fn is_shared(relation: pg_sys::Relation) -> bool {
    let class = &*(*relation).rd_rel;
    class.relkind as u8 == pg_sys::RELKIND_SEQUENCE
        && class.relpersistence as u8 != pg_sys::RELPERSISTENCE_TEMP
        && !has_new_storage(relation)
}

unsafe fn get_sequence_id(sequence: pg_sys::Relation) -> SequenceId {
    SequenceId((*sequence).rd_locator.relNumber.into())
}

unsafe fn raise_dropped(sequence: pg_sys::Relation) -> ! {
    let name = get_relation_name(sequence);
    Report::new("40001", format!("sequence {name:?} was altered or dropped on another compute node")).raise()
}

unsafe fn get_argument(call: FunctionCallInfo, index: usize) -> usize {
    (*call).args.as_slice((*call).nargs as usize)[index].value.value()
}

unsafe fn open_argument(call: FunctionCallInfo) -> OpenRelation {
    OpenRelation::open((get_argument(call, 0) as u32).into(), pg_sys::RowExclusiveLock)
}

unsafe fn call_original(function_oid: u32, call: FunctionCallInfo) -> Datum {
    let original = ORIGINALS.borrow()[&function_oid];
    call_guarded!(original(call))
}

unsafe fn has_privilege(sequence: pg_sys::Relation, privileges: u32) -> bool {
    pg_sys::pg_class_aclcheck((*sequence).rd_id, pg_sys::GetUserId(), privileges.into())
        == pg_sys::AclResult::ACLCHECK_OK
}

unsafe fn check_privilege(sequence: pg_sys::Relation, privileges: u32) {
    if !has_privilege(sequence, privileges) {
        let name = get_relation_name(sequence).to_string_lossy();
        Report::new("42501", format!("permission denied for sequence {name}")).raise();
    }
}

/// Returns the definition and the CACHE size.
unsafe fn get_definition(sequence: pg_sys::Relation) -> (SequenceDefinition, u32) {
    let tuple = pg_sys::SearchSysCache1(pg_sys::SysCacheIdentifier::SEQRELID as i32, (*sequence).rd_id.into());
    assert!(!tuple.is_null(), "a sequence has a row in pg_sequence");
    let SequenceRow { start, increment, max_value, min_value, cache_size, is_cyclic, .. } = *get_form(tuple);
    pg_sys::ReleaseSysCache(tuple);
    (
        SequenceDefinition { start, increment, min_value, max_value, is_cyclic },
        cache_size.try_into().unwrap_or(u32::MAX),
    )
}

/// Returns false if `sequence` does not exist.
pub unsafe fn has_cache_of_one(sequence: Oid) -> bool {
    let tuple = pg_sys::SearchSysCache1(pg_sys::SysCacheIdentifier::SEQRELID as i32, sequence.into());
    !tuple.is_null() && {
        let SequenceRow { cache_size, .. } = *get_form(tuple);
        pg_sys::ReleaseSysCache(tuple);
        cache_size == 1
    }
}

/// Holds the calls that were suspended before.
pub struct CallSuspension(&'static [*mut pg_sys::Node]);

/// Until the result is dropped, the ascending `calls` of `nextval` return null and have no effect.
pub fn suspend_calls(calls: &'static [*mut pg_sys::Node]) -> CallSuspension {
    CallSuspension(SUSPENDED_CALLS.replace(calls))
}

impl Drop for CallSuspension {
    fn drop(&mut self) {
        SUSPENDED_CALLS.set(self.0);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn get_next_value(call: FunctionCallInfo) -> Datum {
    if SUSPENDED_CALLS.get().binary_search(&(*(*call).flinfo).fn_expr).is_ok() {
        (*call).isnull = true;
        return Datum::null();
    }
    take_next_value((get_argument(call, 0) as u32).into(), !identity::is_identity_call(call)).into()
}

/// Replaces `nextval_internal`.
#[inline]
pub unsafe fn take_next_value(oid: Oid, checks_permissions: bool) -> i64 {
    advisory::record_direct_access();
    added_identity::copy_values();
    let sequence = OpenRelation::open(oid, pg_sys::RowExclusiveLock);
    let value = if is_shared(sequence.0) {
        if checks_permissions {
            check_privilege(sequence.0, pg_sys::ACL_USAGE | pg_sys::ACL_UPDATE);
        }
        if pg_sys::XactReadOnly {
            pg_sys::PreventCommandIfReadOnly(c"nextval()".as_ptr());
        }
        snapshot::check_writable();
        invalidate_cluster_state();
        scans::invalidate_scanned_pages();
        let (id, (definition, cache_size)) = (get_sequence_id(sequence.0), get_definition(sequence.0));
        let value = if cache_size == 1 {
            ordered::take_value(sequence.0, definition)
        } else {
            // A call that restarts the cycle cannot be undone.
            if definition.is_cyclic {
                prepare_side_effect(SideEffect::Ordered);
            }
            crate::transaction::speculation::take_sequence_value(id.0.into(), || {
                get_state().sequence_ranges.take_value(id).unwrap_or_else(|refill| refill_range(sequence.0, refill))
            })
        };
        unchecked::save_values(id, value);
        value
    } else {
        prepare_side_effect(SideEffect::Permanent);
        call_guarded!(nextval_internal(oid, checks_permissions))
    };
    SESSION_VALUES.borrow_mut().set_value(oid.into(), value);
    SESSION_VALUES.borrow_mut().last_used_oid = oid.into();
    value
}

/// One backend at a time asks the log, so that the node's values ascend. Returns the next value.
#[cold]
unsafe fn refill_range(relation: pg_sys::Relation, mut refill: Refill) -> i64 {
    let (sequence, ranges) = (get_sequence_id(relation), &get_state().sequence_ranges);
    let (definition, cache_size) = get_definition(relation);
    // The log does not keep the state from before an allocation, so the call that causes one cannot be undone.
    prepare_side_effect(SideEffect::Ordered);
    let lock = HeldLock::for_local_purpose(REFILL_LOCK_PURPOSE, sequence.0);
    lock.acquire();
    loop {
        if refill == Refill::Required {
            match ranges.take_value(sequence) {
                Ok(value) => {
                    lock.release();
                    return value;
                }
                Err(next_refill) => refill = next_refill,
            }
        }
        let now = pg_sys::GetCurrentTimestamp();
        let count = ranges.choose_count(sequence, cache_size, definition.get_max_preallocated_count(), now);
        let record = Record::AllocateSequence { sequence, definition, count };
        match store::try_run_separately(|storage| block_on(storage.submit_record(record))) {
            Ok(response) => {
                // The log creates an unknown sequence afresh, so a node that missed an ALTER SEQUENCE must find out.
                let position = store::run_separately(|storage| block_on(storage.fetch_read_position()));
                crate::transaction::catalog::progress::wait_for_schema(position.schema_lsn);
                let range = response.sequence_range.expect("the receipt of an allocation has a range");
                ranges.store_range(sequence, range, &definition, response.lsn, now);
            }
            // Other nodes have taken the last ranges, but this one still has values.
            Err(error) if error.kind == ErrorKind::SequenceExhausted && refill == Refill::Early => {}
            Err(error) if error.kind == ErrorKind::SequenceExhausted => raise_exhausted(relation, &definition),
            Err(error) => raise_error(error),
        }
        refill = Refill::Required;
    }
}

unsafe fn raise_exhausted(sequence: pg_sys::Relation, definition: &SequenceDefinition) -> ! {
    let (bound, limit) =
        if definition.increment > 0 { ("maximum", definition.max_value) } else { ("minimum", definition.min_value) };
    let name = get_relation_name(sequence).to_string_lossy();
    Report::new("2200H", format!("nextval: reached {bound} value of sequence \"{name}\" ({limit})")).raise()
}

#[pg_guard]
unsafe extern "C-unwind" fn get_current_value(call: FunctionCallInfo) -> Datum {
    added_identity::copy_values();
    let sequence = open_argument(call);
    let value = SESSION_VALUES.borrow().get_value((*sequence.0).rd_id.into());
    if (*(*sequence.0).rd_rel).relkind as u8 != pg_sys::RELKIND_SEQUENCE {
        return call_original(pg_sys::F_CURRVAL, call);
    }
    check_privilege(sequence.0, pg_sys::ACL_SELECT | pg_sys::ACL_USAGE);
    // The original may have the value of another session.
    value.map(Datum::from).unwrap_or_else(|| {
        let name = get_relation_name(sequence.0).to_string_lossy();
        Report::new("55000", format!("currval of sequence \"{name}\" is not yet defined in this session")).raise()
    })
}

#[pg_guard]
unsafe extern "C-unwind" fn get_last_value(_call: FunctionCallInfo) -> Datum {
    added_identity::copy_values();
    let oid = Oid::from(SESSION_VALUES.borrow().last_used_oid);
    let Some(sequence) = OpenRelation::try_open(oid, pg_sys::RowExclusiveLock) else {
        Report::new("55000", "lastval is not yet defined in this session").raise()
    };
    check_privilege(sequence.0, pg_sys::ACL_SELECT | pg_sys::ACL_USAGE);
    SESSION_VALUES.borrow().get_value(oid.into()).expect("the last used sequence has a value").into()
}

#[pg_guard]
unsafe extern "C-unwind" fn set_value(call: FunctionCallInfo) -> Datum {
    advisory::record_direct_access();
    let (relation, has_flag) = (open_argument(call), (*call).nargs == 3);
    let state =
        SequenceState { last_value: get_argument(call, 1) as i64, is_called: !has_flag || get_argument(call, 2) != 0 };
    if is_shared(relation.0) {
        snapshot::check_writable();
    }
    prepare_side_effect(SideEffect::Ordered);
    // The original checks privileges and bounds, and writes only the local page.
    call_original(if has_flag { pg_sys::F_SETVAL_REGCLASS_INT8_BOOL } else { pg_sys::F_SETVAL_REGCLASS_INT8 }, call);
    if is_shared(relation.0) {
        let sequence = get_sequence_id(relation.0);
        crate::transaction::speculation::discard_sequence_values();
        ordered::end_ranges();
        peers::refresh_sessions();
        let lsn = store::run_separately(|storage| {
            storage.add_catalog_change(CatalogChange::SetSequence(sequence, state));
            storage.add_catalog_change(peers::build_invalidation());
            store::commit(storage)
        });
        get_state().sequence_ranges.discard_range(sequence, lsn);
        invalidate_cluster_state();
        scans::invalidate_scanned_pages();
        let request = PeerRequest::DiscardSequenceRange { sequence, lsn };
        crate::transaction::catalog::freshness::wait_for_lease_expiry(&peers::broadcast_committed_change(
            &request, true,
        ));
        // This fails if the node missed an ALTER SEQUENCE, and so has set the state of the old storage.
        crate::transaction::catalog::progress::wait_for_schema(lsn);
    }
    if state.is_called {
        SESSION_VALUES.borrow_mut().set_value((*relation.0).rd_id.into(), state.last_value);
    }
    state.last_value.into()
}

#[pg_guard]
unsafe extern "C-unwind" fn inspect_state(call: FunctionCallInfo) -> Datum {
    advisory::record_direct_access();
    let function_oid = get_builtin_oid((*(*call).flinfo).fn_oid);
    if let Some(sequence) = OpenRelation::try_open((get_argument(call, 0) as u32).into(), pg_sys::AccessShareLock) {
        refresh_page(sequence.0);
        if let Some(result) = past_state::try_inspect_state(function_oid, call, sequence.0) {
            return result;
        }
    }
    call_original(function_oid, call)
}

/// Serves `SELECT * FROM sequence`.
#[pg_guard]
unsafe extern "C-unwind" fn refresh_scanned_sequences(
    range_table: *mut pg_sys::List,
    permissions: *mut pg_sys::List,
    raises_error: bool,
) -> bool {
    for entry in iter_pointers::<pg_sys::RangeTblEntry>(range_table) {
        if (*entry).relkind as u8 == pg_sys::RELKIND_SEQUENCE {
            scans::refresh_scanned_page(OpenRelation::open((*entry).relid, pg_sys::AccessShareLock).0);
        }
    }
    NEXT_PERMISSION_HOOK.is_none_or(|next_hook| call_guarded!(next_hook(range_table, permissions, raises_error)))
}
