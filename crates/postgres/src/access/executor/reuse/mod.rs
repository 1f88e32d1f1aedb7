//! Keeps the executor of a cached plan for the plan's next execution. Building one costs a small statement more than
//! running it.
//!
//! An idle executor holds no lock, snapshot or reference, so DDL does not notice it. Its pointers into PostgreSQL's
//! caches, and the privileges that were checked when it was built, are valid only until the next invalidation. Its
//! memory belongs to the plan while it is idle, and to the caller while it runs, so an error frees it as any other.

mod idle;
mod nodes;

use std::cell::Cell;
use std::ffi::{CStr, c_int};

use pgrx::pg_sys::{self, CmdType, Datum, EState, MemoryContext, Oid, PlanState, QueryDesc, Relation};

use super::hints;
use crate::access::relation;
use crate::pg::local::BackendLocal;
use crate::pg::{ffi, settings};
use crate::session::pool;
use crate::transaction::snapshot;

/// An executor that has grown beyond this is freed.
const MAX_RETAINED_BYTES: usize = 256 * 1024;

/// Counts the invalidations of anything that an executor or a parse analysis may depend on.
static CATALOG_VERSION: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(0));
static PROHIBITION_COUNT: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(0));

unsafe extern "C-unwind" {
    fn GetMemoryChunkContext(pointer: *mut pg_sys::PlannedStmt) -> MemoryContext;
}

/// What an executor depends on, besides its plan.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Environment {
    catalog_version: u64,
    /// The executor folds the constants of constraints, generated columns and trigger conditions.
    settings_version: u64,
    user: Oid,
    flags: c_int,
    function_tracking_level: c_int,
    uses_transaction_snapshot: bool,
}

/// Lives in the memory of `state`.
struct Executor {
    /// Runs when the memory is freed, and identifies the executor among the context's callbacks.
    callback: pg_sys::MemoryContextCallback,
    environment: Environment,
    state: *mut EState,
    root: *mut PlanState,
    result_descriptor: pg_sys::TupleDesc,
    plan_context: MemoryContext,
    nodes: &'static [*mut PlanState],
    /// One entry for each reference that the executor holds while it runs.
    relations: &'static [Relation],
    /// A primary key has no storage of its own, and the lock on a result table excludes the DDL of its indexes.
    scanned_secondary_indexes: &'static [(Oid, pg_sys::LOCKMODE)],
    /// The slots of `state` that no longer hold a reference to their descriptor.
    released_slot_count: usize,
    /// The value of `PROHIBITION_COUNT` when the current execution started.
    prohibition_count: u64,
    is_writing: bool,
}

pub unsafe fn install_hooks() {
    use pg_sys::SysCacheIdentifier::*;
    unsafe extern "C-unwind" fn invalidate_relation(_argument: Datum, _relation: Oid) {
        CATALOG_VERSION.set(CATALOG_VERSION.get() + 1);
    }
    unsafe extern "C-unwind" fn invalidate_object(_argument: Datum, _cache: c_int, _hash: u32) {
        CATALOG_VERSION.set(CATALOG_VERSION.get() + 1);
    }
    pg_sys::CacheRegisterRelcacheCallback(Some(invalidate_relation), Datum::null());
    let executor_caches = [AGGFNOID, AUTHMEMROLEMEM, AUTHOID, CONSTROID, DATABASEOID, PROCOID, TYPEOID];
    let analysis_caches =
        [AMOPOPID, CASTSOURCETARGET, CLAOID, COLLOID, ENUMOID, NAMESPACEOID, OPEROID, TSCONFIGOID, TSDICTOID];
    // PostgreSQL has too few callback slots for every cache. Any other catalog that a plan depends on changes only together with
    // one of these, or with an invalidation of a relation.
    let planning_caches = [AMPROCNUM, STATRELATTINH, TSCONFIGMAP];
    for cache in executor_caches.into_iter().chain(analysis_caches).chain(planning_caches) {
        pg_sys::CacheRegisterSyscacheCallback(cache as c_int, Some(invalidate_object), Datum::null());
    }
}

pub fn get_catalog_version() -> u64 {
    CATALOG_VERSION.get()
}

/// Prevents the reuse of every executor that is running. A function or node in one of them keeps state for the length
/// of a query, or has to be reported in each execution.
pub fn forbid_reuse() {
    PROHIBITION_COUNT.set(PROHIBITION_COUNT.get() + 1);
}

impl Environment {
    unsafe fn get_current(flags: c_int) -> Self {
        Self {
            catalog_version: CATALOG_VERSION.get(),
            settings_version: pool::plan_cache::get_settings_version(),
            user: pg_sys::GetUserId(),
            flags,
            function_tracking_level: pg_sys::pgstat_track_functions,
            uses_transaction_snapshot: snapshot::uses_transaction_snapshot(),
        }
    }
}

/// Does the work of `standard_ExecutorStart` for a query that is not a cursor, and annotates its plan.
pub unsafe fn start_executor(query: *mut QueryDesc, flags: c_int) {
    let statement = (*query).plannedstmt;
    let is_writing = (*query).operation != CmdType::CMD_SELECT || !(*statement).rowMarks.is_null();
    let is_eligible = flags as u32 & !pg_sys::EXEC_FLAG_SKIP_TRIGGERS == 0
        && (*query).instrument_options == 0
        && !(is_writing && (pg_sys::XactReadOnly || pg_sys::IsInParallelMode()))
        && settings::is_executor_reuse_enabled();
    let environment = Environment::get_current(flags);
    while is_eligible && let Some(executor) = idle::take_executor(statement) {
        if (*executor).try_resume(query, environment) {
            return;
        }
        pg_sys::FreeExecutorState((*executor).state);
    }
    let prohibition_count = PROHIBITION_COUNT.get();
    pg_sys::standard_ExecutorStart(query, flags);
    hints::annotate_plan(query, flags, false);
    if is_eligible && prohibition_count == PROHIBITION_COUNT.get() {
        Executor::attach(query, environment, is_writing);
    }
}

/// Does the work of `standard_ExecutorEnd`.
pub unsafe fn end_executor(query: *mut QueryDesc) {
    let Some(executor) = idle::find_executor((*query).estate) else { return pg_sys::standard_ExecutorEnd(query) };
    let state = (*executor).state;
    let is_reusable =
        (*executor).prohibition_count == PROHIBITION_COUNT.get() && (*state).es_trig_target_relations.is_null();
    (*executor).release_resources((*query).already_executed);
    if is_reusable && pg_sys::MemoryContextMemAllocated((*state).es_query_cxt, true) <= MAX_RETAINED_BYTES {
        pg_sys::MemoryContextSetParent((*state).es_query_cxt, (*executor).plan_context);
        idle::add_executor((*query).plannedstmt, executor);
    } else {
        pg_sys::FreeExecutorState(state);
    }
    ((*query).tupDesc, (*query).estate, (*query).planstate) = Default::default();
}

impl Executor {
    /// Makes the executor that `query` has just started reusable, if its plan allows that.
    unsafe fn attach(query: *mut QueryDesc, environment: Environment, is_writing: bool) {
        let (statement, state) = ((*query).plannedstmt, (*query).estate);
        let plan_context = ffi::call_guarded!(GetMemoryChunkContext(statement));
        if CStr::from_ptr((*plan_context).name) != c"CachedPlan"
            || !(*statement).subplans.is_null()
            || !(*statement).partPruneInfos.is_null()
        {
            return;
        }
        let tables = (0..(*state).es_range_table_size as usize).map(|index| *(*state).es_relations.add(index));
        let mut relations: Vec<Relation> = tables.filter(|table| !table.is_null()).collect();
        let mut nodes = Vec::new();
        if !relations.iter().all(|&table| relation::is_stored(table))
            || !nodes::collect_reusable_nodes((*query).planstate, &mut nodes)
        {
            return;
        }
        let _switch = ffi::ContextSwitch::new((*state).es_query_cxt);
        let prohibition_count = PROHIBITION_COUNT.get();
        let mut scanned_secondary_indexes = Vec::new();
        for &node in &nodes {
            nodes::prepare_node(node, &mut relations, &mut scanned_secondary_indexes);
        }
        nodes::install_point_scans(&nodes);
        let executor = ffi::allocate_zeroed::<Self>();
        executor.write(Self {
            callback: pg_sys::MemoryContextCallback::default(),
            environment,
            state,
            root: (*query).planstate,
            result_descriptor: (*query).tupDesc,
            plan_context,
            nodes: ffi::copy_slice(&nodes),
            relations: ffi::copy_slice(&relations),
            scanned_secondary_indexes: ffi::copy_slice(&scanned_secondary_indexes),
            released_slot_count: 0,
            prohibition_count,
            is_writing,
        });
        idle::register_executor(executor);
    }

    /// Returns false, holding no reference, if the executor was built in another environment.
    unsafe fn try_resume(&mut self, query: *mut QueryDesc, environment: Environment) -> bool {
        let state = &mut *self.state;
        pg_sys::MemoryContextSetParent(state.es_query_cxt, pg_sys::CurrentMemoryContext);
        for &(index, mode) in self.scanned_secondary_indexes {
            pg_sys::LockRelationOid(index, mode);
        }
        if self.environment != environment || environment.catalog_version != CATALOG_VERSION.get() {
            return false;
        }
        self.relations.iter().for_each(|&relation| pg_sys::RelationIncrementReferenceCount(relation));
        if let Some(hook) = pg_sys::ExecutorCheckPerms_hook {
            ffi::call_guarded!(hook(state.es_range_table, state.es_rteperminfos, true));
        }
        self.prohibition_count = PROHIBITION_COUNT.get();
        let query = &mut *query;
        (query.estate, query.planstate, query.tupDesc) = (self.state, self.root, self.result_descriptor);
        (state.es_sourceText, state.es_queryEnv) = (query.sourceText, query.queryEnv);
        (state.es_processed, state.es_total_processed, state.es_finished) = (0, 0, false);
        state.es_param_list_info = query.params;
        for context in ffi::iter_pointers::<pg_sys::ExprContext>(state.es_exprcontexts) {
            (*context).ecxt_param_list_info = query.params;
        }
        if self.is_writing {
            state.es_output_cid = pg_sys::GetCurrentCommandId(true);
        }
        state.es_snapshot = pg_sys::RegisterSnapshot(query.snapshot);
        if !query.crosscheck_snapshot.is_null() {
            state.es_crosscheck_snapshot = pg_sys::RegisterSnapshot(query.crosscheck_snapshot);
        }
        if state.es_top_eflags as u32 & pg_sys::EXEC_FLAG_SKIP_TRIGGERS == 0 {
            pg_sys::AfterTriggerBeginQuery();
        }
        true
    }

    unsafe fn release_resources(&mut self, has_run: bool) {
        let state = &mut *self.state;
        if has_run {
            let _switch = ffi::ContextSwitch::new(state.es_query_cxt);
            self.nodes.iter().for_each(|&node| nodes::reset_node(node));
            for context in ffi::iter_pointers::<pg_sys::ExprContext>(state.es_exprcontexts) {
                if !(*context).ecxt_callbacks.is_null() || !(*(*context).ecxt_per_tuple_memory).isReset {
                    pg_sys::ReScanExprContext(context);
                }
            }
        }
        // A slot's descriptor is its relation's, or belongs to the executor.
        for slot in ffi::iter_pointers::<pg_sys::TupleTableSlot>(state.es_tupleTable).skip(self.released_slot_count) {
            if (*slot).tts_tupleDescriptor.as_ref().is_some_and(|descriptor| descriptor.tdrefcount >= 0) {
                pg_sys::DecrTupleDescRefCount((*slot).tts_tupleDescriptor);
            }
            self.released_slot_count += 1;
        }
        let trigger_tables = ffi::iter_pointers::<pg_sys::ResultRelInfo>(state.es_trig_target_relations);
        for relation in self.relations.iter().copied().chain(trigger_tables.map(|table| (*table).ri_RelationDesc)) {
            pg_sys::RelationDecrementReferenceCount(relation);
        }
        for snapshot in [&mut state.es_snapshot, &mut state.es_crosscheck_snapshot].map(std::mem::take) {
            if !snapshot.is_null() {
                pg_sys::UnregisterSnapshot(snapshot);
            }
        }
    }
}
