//! Makes a scan of a sequence see the calls of `nextval` and `setval` since its query started.

use std::cell::RefCell;
use std::collections::BTreeSet;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, PlanState, SeqScanState, TupleTableSlot};

use crate::pg::ffi::call_guarded;
use crate::pg::local::BackendLocal;

type RunNode = unsafe extern "C-unwind" fn(*mut PlanState) -> *mut TupleTableSlot;

/// The sequences whose pages were refreshed since the last such call.
static REFRESHED_OIDS: BackendLocal<RefCell<BTreeSet<u32>>> = BackendLocal::new(RefCell::new(BTreeSet::new()));

#[inline]
pub(super) fn invalidate_scanned_pages() {
    REFRESHED_OIDS.borrow_mut().clear();
}

pub(super) unsafe fn refresh_scanned_page(sequence: pg_sys::Relation) {
    super::refresh_page(sequence);
    super::past_state::check_scan(sequence);
    REFRESHED_OIDS.borrow_mut().insert((*sequence).rd_id.into());
}

/// Has no effect unless `node` scans a sequence.
pub unsafe fn install_scan_refresh(node: *mut PlanState) {
    let scan = node.cast::<SeqScanState>();
    if (*node).type_ == pg_sys::NodeTag::T_SeqScanState
        && (*(*(*scan).ss.ss_currentRelation).rd_rel).relkind as u8 == pg_sys::RELKIND_SEQUENCE
        && !(*(*node).plan).parallel_aware
        && (*scan).pscan_len == 0
    {
        // Only a parallel scan uses this field.
        (*scan).pscan_len = (*node).ExecProcNodeReal.replace(run_scan).expect("an initialized node can run") as usize;
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn run_scan(node: *mut PlanState) -> *mut TupleTableSlot {
    let scan = node.cast::<SeqScanState>();
    let sequence = (*scan).ss.ss_currentRelation;
    if !REFRESHED_OIDS.borrow().contains(&(*sequence).rd_id.into()) {
        refresh_scanned_page(sequence);
    }
    let run_node = std::mem::transmute::<usize, RunNode>((*scan).pscan_len);
    call_guarded!(run_node(node))
}
