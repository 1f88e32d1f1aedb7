//! The local page of a sequence.
//!
//! It is the sequence's state while the transaction that created or rewrote the sequence is open. Otherwise it is a
//! copy of the log's state, refreshed before PostgreSQL reads it.

use std::cell::RefCell;
use std::collections::BTreeMap;

use pgrx::pg_sys::{self, Datum};
use waterline_ipc::block_on;
use waterline_transaction::sequence::{SequenceStates, SequenceStatesVersion};
use waterline_types::record::SequenceState;
use waterline_types::{Lsn, SequenceId};

use super::{get_sequence_id, is_shared};
use crate::ddl::locks::get_cluster_lock_count;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::shared::get_state;
use crate::transaction::catalog::{iter_page_tuples, store};
use crate::transaction::waits::queue_waits;

/// `SEQ_MAGIC` in `sequence.c`.
const PAGE_MAGIC: u32 = 0x1717;
/// The version of the copied state is kept at this offset, in the page's free space.
const COPY_VERSION_OFFSET: usize = pg_sys::BLCKSZ as usize / 2;

/// `FormData_pg_sequence_data`.
#[repr(C)]
struct SequenceData {
    last_value: i64,
    log_count: i64,
    is_called: bool,
}

struct ClusterState {
    /// The start of the client's message, and the counts of row locks and of cluster locks.
    context: (pg_sys::TimestampTz, u64, u64),
    sequences: SequenceStates,
    /// A position, and the states of `find_replaced_state` for it.
    replaced_states: Option<(Lsn, BTreeMap<SequenceId, SequenceState>)>,
}

/// Lets a query of `pg_sequences` read all sequences with one request. It serves each sequence once, and no later
/// statement or lock.
static CLUSTER_STATE: BackendLocal<RefCell<Option<ClusterState>>> = BackendLocal::new(RefCell::new(None));

pub fn invalidate_cluster_state() {
    CLUSTER_STATE.take();
}

/// Gives the file of `sequence` its page, unless it has one.
pub unsafe fn create_page(sequence: pg_sys::Relation) {
    if pg_sys::RelationGetNumberOfBlocksInFork(sequence, pg_sys::ForkNumber::MAIN_FORKNUM) > 0 {
        return;
    }
    let tuple = pg_sys::heap_form_tuple((*sequence).rd_att, [Datum::from(0); 3].as_ptr(), [false; 3].as_ptr());
    let header = &mut *(*tuple).t_data;
    header.t_choice.t_heap = pg_sys::HeapTupleFields { t_xmin: pg_sys::FrozenTransactionId, ..Default::default() };
    header.t_infomask |= (pg_sys::HEAP_XMIN_FROZEN | pg_sys::HEAP_XMAX_INVALID) as u16;
    pgrx::itemptr::item_pointer_set_all(&mut header.t_ctid, 0, 1);
    let relation = pg_sys::BufferManagerRelation { rel: sequence, ..Default::default() };
    let flags = pg_sys::ExtendBufferedFlags::EB_LOCK_FIRST;
    let buffer = pg_sys::ExtendBufferedRel(relation, pg_sys::ForkNumber::MAIN_FORKNUM, std::ptr::null_mut(), flags);
    let page = pg_sys::BufferGetPage(buffer);
    pg_sys::PageInit(page, pg_sys::BLCKSZ as usize, size_of_val(&PAGE_MAGIC));
    pg_sys::PageGetSpecialPointer(page).cast::<u32>().write(PAGE_MAGIC);
    pg_sys::PageAddItemExtended(page, (*tuple).t_data.cast(), (*tuple).t_len as usize, 0, 0);
    pg_sys::MarkBufferDirty(buffer);
    pg_sys::UnlockReleaseBuffer(buffer);
}

/// Changes need no local WAL, because the node never recovers its data directory.
unsafe fn with_page<T>(
    sequence: pg_sys::Relation,
    operation: impl FnOnce(&mut SequenceData, &mut SequenceStatesVersion) -> T,
) -> T {
    let buffer = pg_sys::ReadBuffer(sequence, 0);
    pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_EXCLUSIVE as i32);
    let (_, header, _) = iter_page_tuples(buffer).next().expect("a sequence page has one tuple");
    let copy_version = pg_sys::BufferGetPage(buffer).byte_add(COPY_VERSION_OFFSET).cast();
    let result = operation(&mut *header.byte_add((*header).t_hoff.into()).cast(), &mut *copy_version);
    pg_sys::MarkBufferDirty(buffer);
    pg_sys::UnlockReleaseBuffer(buffer);
    result
}

pub unsafe fn read_page(sequence: pg_sys::Relation) -> SequenceState {
    with_page(sequence, |data, _| SequenceState { last_value: data.last_value, is_called: data.is_called })
}

/// Must follow `refresh_page`. Returns the state that `id` had at `lsn`, if it was set or replaced before that call.
pub unsafe fn find_replaced_state(id: SequenceId, lsn: Lsn) -> Option<SequenceState> {
    let mut cluster_state = CLUSTER_STATE.take();
    let cached_states = cluster_state.as_mut().and_then(|state| state.replaced_states.take());
    let (_, states) = cached_states
        .filter(|&(cached_lsn, _)| cached_lsn == lsn)
        .unwrap_or_else(|| (lsn, store::run_separately(|storage| block_on(storage.fetch_replaced_sequences(lsn)))));
    let state = states.get(&id).copied();
    CLUSTER_STATE.replace(cluster_state.map(|each| ClusterState { replaced_states: Some((lsn, states)), ..each }));
    state
}

/// Returns the log's state, if the sequence is shared.
pub unsafe fn refresh_page(sequence: pg_sys::Relation) -> Option<SequenceState> {
    if !is_shared(sequence) {
        return None;
    }
    queue_waits::end_replay();
    let id = get_sequence_id(sequence);
    let context = (
        pg_sys::GetCurrentStatementStartTimestamp(),
        super::lock_order::get_row_lock_count(),
        get_cluster_lock_count(),
    );
    let is_current = |state: &ClusterState| state.context == context && state.sequences.states.contains_key(&id);
    let mut cluster_state = CLUSTER_STATE.take().filter(is_current).unwrap_or_else(|| {
        super::ordered::return_unused_values();
        let sequences = store::run_separately(|storage| block_on(storage.fetch_sequence_states()));
        ClusterState { context, sequences, replaced_states: None }
    });
    let Some(state) = cluster_state.sequences.states.remove(&id) else { super::raise_dropped(sequence) };
    let version = cluster_state.sequences.version;
    CLUSTER_STATE.replace(Some(cluster_state));
    let (definition, _) = super::get_definition(sequence);
    with_page(sequence, |data, copy_version| {
        // Another backend may be about to copy the page into a rewritten sequence, so the page never goes back.
        if *copy_version <= version {
            let SequenceState { last_value, is_called } =
                get_state().sequence_ranges.subtract_unused(id, state, &definition);
            *data = SequenceData { last_value, log_count: 0, is_called };
            *copy_version = version;
        }
    });
    Some(state)
}
