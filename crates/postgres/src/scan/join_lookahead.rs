//! Locks the rows of an UPDATE or DELETE with a join in batches, by running the join ahead of the changes.

use std::cell::RefCell;
use std::ffi::c_void;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, ItemPointerData, NodeTag, PlanState, TupleTableSlot};
use waterline_client::LockMode;

use super::batch_locks::{MAX_BATCH_ROWS, lock_target_rows};
use crate::ffi::{self, Datums};
use crate::local::BackendLocal;
use crate::relation;

type NodeFunction = unsafe extern "C-unwind" fn(*mut PlanState) -> *mut TupleTableSlot;

/// Lives in the query's memory.
#[repr(C)]
struct JoinLookahead {
    reset_callback: pg_sys::MemoryContextCallback,
    node: *mut PlanState,
    run_node: NodeFunction,
    target: *mut pg_sys::ResultRelInfo,
    mode: LockMode,
    slots: [*mut TupleTableSlot; MAX_BATCH_ROWS],
    buffered_count: usize,
    returned_count: usize,
    has_reached_end: bool,
}

static LOOKAHEADS: BackendLocal<RefCell<Vec<*mut JoinLookahead>>> = BackendLocal::new(RefCell::new(Vec::new()));

/// Makes the input of `statement` run ahead, if that cannot change its rows. The statement locks each in `mode`.
pub unsafe fn install_join_lookahead(statement: *mut pg_sys::ModifyTableState, mode: LockMode) {
    let (node, target) = ((*statement).ps.lefttree, (*statement).resultRelInfo);
    if (*(*node).plan).plan_rows < 2.0
        || (*statement).mt_nrels != 1
        || !relation::is_stored((*target).ri_RelationDesc)
        || may_see_changes(node, std::ptr::null_mut())
    {
        return;
    }
    let context = (*(*node).state).es_query_cxt;
    let lookahead = pg_sys::MemoryContextAllocZero(context, size_of::<JoinLookahead>()).cast::<JoinLookahead>();
    let run_node = (*node).ExecProcNodeReal.replace(return_next_row).expect("an initialized node can run");
    (&raw mut (*lookahead).run_node).write(run_node);
    ((*lookahead).node, (*lookahead).target, (*lookahead).mode) = (node, target, mode);
    (*lookahead).reset_callback.func = Some(forget_lookahead);
    (*lookahead).reset_callback.arg = lookahead.cast();
    pg_sys::MemoryContextRegisterResetCallback(context, lookahead.cast());
    LOOKAHEADS.borrow_mut().push(lookahead);
}

unsafe extern "C-unwind" fn forget_lookahead(lookahead: *mut c_void) {
    LOOKAHEADS.borrow_mut().retain(|&other| other != lookahead.cast());
}

/// A volatile function sees the rows that the statement has already changed. An unlisted kind of node may call one.
#[pg_guard]
unsafe extern "C-unwind" fn may_see_changes(node: *mut PlanState, _context: *mut c_void) -> bool {
    let plan = (*node).plan;
    let other_expressions = match (*plan).type_ {
        NodeTag::T_NestLoop | NodeTag::T_HashJoin | NodeTag::T_MergeJoin => (*plan.cast::<pg_sys::Join>()).joinqual,
        NodeTag::T_ValuesScan => (*plan.cast::<pg_sys::ValuesScan>()).values_lists,
        NodeTag::T_FunctionScan => (*plan.cast::<pg_sys::FunctionScan>()).functions,
        NodeTag::T_SeqScan
        | NodeTag::T_IndexScan
        | NodeTag::T_SubqueryScan
        | NodeTag::T_Hash
        | NodeTag::T_Sort
        | NodeTag::T_Agg
        | NodeTag::T_Unique
        | NodeTag::T_Material
        | NodeTag::T_Memoize => std::ptr::null_mut(),
        _ => return true,
    };
    let is_volatile = |expressions: &*mut pg_sys::List| pg_sys::contain_volatile_functions(expressions.cast());
    [(*plan).targetlist, (*plan).qual, other_expressions].iter().any(is_volatile)
        || pg_sys::planstate_tree_walker(node, Some(may_see_changes), std::ptr::null_mut())
}

#[pg_guard]
unsafe extern "C-unwind" fn return_next_row(node: *mut PlanState) -> *mut TupleTableSlot {
    let lookahead = LOOKAHEADS.borrow().iter().copied().rfind(|&lookahead| (*lookahead).node == node);
    let lookahead = &mut *lookahead.expect("a lookahead is registered for as long as its node exists");
    if lookahead.returned_count == lookahead.buffered_count {
        lookahead.fill_buffer();
    }
    if lookahead.buffered_count == 0 {
        return std::ptr::null_mut();
    }
    lookahead.returned_count += 1;
    lookahead.slots[lookahead.returned_count - 1]
}

impl JoinLookahead {
    unsafe fn fill_buffer(&mut self) {
        let (node, run_node, mut identifiers) = (self.node, self.run_node, Vec::new());
        while identifiers.len() < MAX_BATCH_ROWS && !self.has_reached_end {
            let row = ffi::call_guarded!(run_node(node));
            self.has_reached_end = row.is_null() || u32::from((*row).tts_flags) & pg_sys::TTS_FLAG_EMPTY != 0;
            if self.has_reached_end {
                break;
            }
            let slot = &mut self.slots[identifiers.len()];
            if slot.is_null() {
                let _switch = ffi::ContextSwitch::new((*(*node).state).es_query_cxt);
                *slot = pg_sys::ExecInitExtraTupleSlot((*node).state, (*row).tts_tupleDescriptor, (*row).tts_ops);
            }
            let (slot, copy_row) = (*slot, (*(*row).tts_ops).copyslot.expect("every slot can be copied"));
            ffi::call_guarded!(copy_row(slot, row));
            let identifier = Datums::from_slot(slot).get((*self.target).ri_RowIdAttNo as usize - 1);
            identifiers.push(*identifier.expect("a target row has a ctid").cast_mut_ptr::<ItemPointerData>());
        }
        (self.buffered_count, self.returned_count) = (identifiers.len(), 0);
        lock_target_rows((*self.target).ri_RelationDesc, &identifiers, self.mode);
    }
}
