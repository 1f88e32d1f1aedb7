//! The custom scan at the root of an offloaded plan or subquery. Its child is the local plan.

use std::ffi::{CStr, CString, c_char, c_int};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, CustomScan, CustomScanState, NodeTag, PlanState, TargetEntry, TupleTableSlot};

use super::allowlist::copy_text;
use super::projection::SplitQuery;
use super::query::ROW_LOCK_REASON;
use super::request::{self, set_slot_value};
use super::{Result, fallback, parameters};
use crate::access::executor::OFFLOAD_SCAN_NAME;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;

pub const REASON_LABEL: &CStr = c"Not Offloaded";

pub static PLAN_METHODS: BackendLocal<pg_sys::CustomScanMethods> = BackendLocal::new(pg_sys::CustomScanMethods {
    CustomName: OFFLOAD_SCAN_NAME.as_ptr(),
    CreateCustomScanState: Some(create_state),
});
static EXECUTOR_METHODS: BackendLocal<pg_sys::CustomExecMethods> = BackendLocal::new(pg_sys::CustomExecMethods {
    CustomName: OFFLOAD_SCAN_NAME.as_ptr(),
    BeginCustomScan: Some(begin_scan),
    ExecCustomScan: Some(fetch_next_row),
    EndCustomScan: Some(end_scan),
    ReScanCustomScan: Some(restart_scan),
    ExplainCustomScan: Some(explain_scan),
    // SAFETY: the other fields are optional function pointers.
    ..unsafe { std::mem::zeroed() }
});

/// Starts zeroed. Everything that it points to is in the executor's memory.
#[repr(C)]
struct ScanState {
    base: CustomScanState,
    needs_random_access: bool,
    /// The name of the query server, or the reason to run locally. Null before the first row.
    outcome: *const c_char,
    /// Null if the local plan runs.
    remote_rows: *mut pg_sys::Tuplestorestate,
    remote_slot: *mut TupleTableSlot,
    output_states: *mut pg_sys::List,
}

pub unsafe fn register_methods() {
    pg_sys::RegisterCustomScanMethods(&*PLAN_METHODS);
}

/// `split_query` is from `SplitQuery::to_list`. Without `local_row_count`, the scan always runs its local plan.
pub unsafe fn build_private_list(split_query: *mut pg_sys::List, local_row_count: Option<f64>) -> *mut pg_sys::List {
    let row_count_node = pg_sys::makeInteger(local_row_count.map_or(-1, |count| count as c_int));
    pg_sys::lappend(pg_sys::lappend(std::ptr::null_mut(), split_query.cast()), row_count_node.cast())
}

pub unsafe fn add_custom_scan(
    statement: &mut pg_sys::PlannedStmt,
    query: *mut pg_sys::Query,
    local_row_count: f64,
) -> Result<()> {
    // The deparser does not visit every subquery that the plan runs.
    if !statement.rowMarks.is_null() {
        return Err(ROW_LOCK_REASON.to_owned());
    }
    let custom_private = build_private_list(SplitQuery::from_query(query)?.to_list(), Some(local_row_count));
    let child = statement.planTree;
    let mut targetlist = std::ptr::null_mut();
    for target in ffi::iter_pointers::<TargetEntry>((*child).targetlist).filter(|&target| !(*target).resjunk) {
        let copy = pg_sys::flatCopyTargetEntry(target);
        (*copy).expr = pg_sys::makeVarFromTargetEntry(pg_sys::OUTER_VAR, target).cast();
        targetlist = pg_sys::lappend(targetlist, copy.cast());
    }
    let pg_sys::Plan { startup_cost, total_cost, plan_rows, plan_width, disabled_nodes, .. } = *child;
    let plan = pg_sys::Plan {
        type_: NodeTag::T_CustomScan,
        startup_cost,
        total_cost,
        plan_rows,
        plan_width,
        disabled_nodes,
        // Only the nodes below a Gather need distinct ids.
        plan_node_id: -1,
        targetlist,
        lefttree: child,
        ..Default::default()
    };
    let scan = ffi::allocate_zeroed::<CustomScan>();
    scan.write(CustomScan {
        scan: pg_sys::Scan { plan, scanrelid: 0 },
        flags: if pg_sys::ExecSupportsBackwardScan(child) { pg_sys::CUSTOMPATH_SUPPORT_BACKWARD_SCAN } else { 0 },
        custom_private,
        methods: &*PLAN_METHODS,
        ..Default::default()
    });
    statement.planTree = scan.cast();
    Ok(())
}

#[pg_guard]
unsafe extern "C-unwind" fn create_state(_plan: *mut CustomScan) -> *mut pg_sys::Node {
    let state = ffi::allocate_zeroed::<ScanState>();
    (*state).base.ss.ps.type_ = NodeTag::T_CustomScanState;
    (*state).base.methods = &*EXECUTOR_METHODS;
    state.cast()
}

#[pg_guard]
unsafe extern "C-unwind" fn begin_scan(node: *mut CustomScanState, executor: *mut pg_sys::EState, flags: c_int) {
    let state = &mut *node.cast::<ScanState>();
    state.needs_random_access = flags as u32 & pg_sys::EXEC_FLAG_BACKWARD != 0;
    // This also checks the privileges on the statement's functions.
    state.base.ss.ps.lefttree = pg_sys::ExecInitNode((*state.base.ss.ps.plan).lefttree, executor, flags);
}

impl ScanState {
    unsafe fn get_private_node<T>(&self, index: usize) -> *mut T {
        let mut nodes = ffi::iter_pointers((*self.base.ss.ps.plan.cast::<CustomScan>()).custom_private);
        nodes.nth(index).expect("the list is from `build_private_list`")
    }

    unsafe fn get_query(&self) -> SplitQuery {
        SplitQuery::from_list(self.get_private_node(0))
    }

    /// Saturates at `c_int::MAX`.
    unsafe fn get_local_row_count(&self) -> Option<f64> {
        Some((*self.get_private_node::<pg_sys::Integer>(1)).ival.into()).filter(|&count| count >= 0.0)
    }

    /// Returns the name of the query server.
    unsafe fn run_remotely(&mut self) -> Result<String> {
        let local_row_count = self.get_local_row_count().ok_or("the subquery would gain nothing")?;
        let (query, executor) = (self.get_query(), self.base.ss.ps.state);
        let request = request::build_request(&query, &mut self.base.ss.ps)?;
        self.output_states = parameters::prepare_outputs(query.outputs, executor)?;
        let descriptor = pg_sys::ExecTypeFromTL(query.remote_columns);
        self.remote_slot = pg_sys::ExecInitExtraTupleSlot(executor, descriptor, &raw const pg_sys::TTSOpsMinimalTuple);
        let (node_name, rows) =
            fallback::fetch_result(request, local_row_count, self.remote_slot, self.needs_random_access)?;
        self.remote_rows = rows;
        Ok(node_name)
    }

    /// Fills the values of `result`, or returns false after the last row.
    unsafe fn project_remote_row(&mut self, result: *mut TupleTableSlot) -> bool {
        let (context, direction) = (self.base.ss.ps.ps_ExprContext, (*self.base.ss.ps.state).es_direction);
        let is_forward = direction == pg_sys::ScanDirection::ForwardScanDirection;
        if !pg_sys::tuplestore_gettupleslot(self.remote_rows, is_forward, false, self.remote_slot) {
            return false;
        }
        pg_sys::MemoryContextReset((*context).ecxt_per_tuple_memory);
        (*context).ecxt_scantuple = self.remote_slot;
        for (index, output) in ffi::iter_pointers(self.output_states).enumerate() {
            set_slot_value(result, index, parameters::evaluate_expression(output, context));
        }
        true
    }
}

/// Like `project_remote_row`, for the local plan.
unsafe fn copy_local_row(child: *mut PlanState, result: *mut TupleTableSlot) -> bool {
    let fetch_row = (*child).ExecProcNode.expect("the local plan is initialized");
    let slot = ffi::call_guarded!(fetch_row(child));
    if slot.is_null() || u32::from((*slot).tts_flags) & pg_sys::TTS_FLAG_EMPTY != 0 {
        return false;
    }
    let values = ffi::Datums::from_slot(slot);
    (0..(*(*result).tts_tupleDescriptor).natts as usize)
        .for_each(|index| set_slot_value(result, index, values.get(index)));
    true
}

#[pg_guard]
unsafe extern "C-unwind" fn fetch_next_row(node: *mut CustomScanState) -> *mut TupleTableSlot {
    let state = &mut *node.cast::<ScanState>();
    if state.outcome.is_null() {
        // Parallel mode is for the local plan, which has no workers yet. It forbids the subtransactions of `parameters`.
        let is_parallel = (*state.base.ss.ps.state).es_use_parallel_mode;
        if is_parallel {
            pg_sys::ExitParallelMode();
        }
        let (Ok(outcome) | Err(outcome)) = state.run_remotely();
        if is_parallel {
            pg_sys::EnterParallelMode();
        }
        state.outcome = pg_sys::pnstrdup(outcome.as_ptr().cast(), outcome.len());
    }
    let result = state.base.ss.ps.ps_ResultTupleSlot;
    let clear_slot = (*(*result).tts_ops).clear.expect("every slot can be cleared");
    ffi::call_guarded!(clear_slot(result));
    let has_row = if state.remote_rows.is_null() {
        copy_local_row(state.base.ss.ps.lefttree, result)
    } else {
        state.project_remote_row(result)
    };
    if has_row { pg_sys::ExecStoreVirtualTuple(result) } else { result }
}

#[pg_guard]
unsafe extern "C-unwind" fn restart_scan(node: *mut CustomScanState) {
    let state = &*node.cast::<ScanState>();
    if state.remote_rows.is_null() {
        pg_sys::ExecReScan(state.base.ss.ps.lefttree);
    } else {
        pg_sys::tuplestore_rescan(state.remote_rows);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn end_scan(node: *mut CustomScanState) {
    let state = &*node.cast::<ScanState>();
    if !state.remote_rows.is_null() {
        pg_sys::tuplestore_end(state.remote_rows);
    }
    pg_sys::ExecEndNode(state.base.ss.ps.lefttree);
}

pub unsafe fn explain_property(output: *mut pg_sys::ExplainState, label: &CStr, value: &str) {
    let value = CString::new(value).expect("the text has no zero byte");
    pg_sys::ExplainPropertyText(label.as_ptr(), value.as_ptr(), output);
}

#[pg_guard]
unsafe extern "C-unwind" fn explain_scan(
    node: *mut CustomScanState,
    _ancestors: *mut pg_sys::List,
    output: *mut pg_sys::ExplainState,
) {
    let state = &*node.cast::<ScanState>();
    let query = state.get_query();
    let literals: Vec<_> = ffi::iter_pointers(query.parameters).map(|node| parameters::format_constant(node)).collect();
    let describe_parameter = |index: usize| literals[index].clone().unwrap_or_else(|| format!("${}", index + 1));
    explain_property(output, c"Remote SQL", &parameters::replace_placeholders(&query.template, describe_parameter));
    if !state.outcome.is_null() {
        let label = if state.remote_rows.is_null() { REASON_LABEL } else { c"Query Server" };
        explain_property(output, label, &copy_text(state.outcome));
    }
}
