//! Reads ahead in the result of a Sort node without consuming it.

use std::ptr::null_mut;

use pgrx::pg_sys::{self, Datum};

use crate::pg::ffi::Datums;

/// Finding the position in a bounded sort takes a step for each row before it.
const MAX_BOUND: i64 = 4096;

/// Calls `visit` for up to `max_row_count` of the rows that `sort` will return next, with a function from a column's
/// position to its value. It visits nothing unless the result is in memory.
pub unsafe fn visit_next_rows(
    sort: &pg_sys::SortState,
    mut max_row_count: usize,
    mut visit: impl FnMut(&dyn Fn(usize) -> Option<Datum>),
) {
    let state = sort.tuplesortstate.cast::<pg_sys::Tuplesortstate>();
    if !sort.sort_Done || sort.bounded_Done && sort.bound_Done > MAX_BOUND {
        return;
    }
    let mut statistics = pg_sys::TuplesortInstrumentation::default();
    pg_sys::tuplesort_get_stats(state, &raw mut statistics);
    if statistics.spaceType != pg_sys::TuplesortSpaceType::SORT_SPACE_TYPE_MEMORY {
        return;
    }
    // A result in memory always supports random access. Setting the node's flag instead would change its rescans.
    let options = &raw mut (*state.cast::<pg_sys::TuplesortPublic>()).sortopt;
    let original_options = options.replace(*options | pg_sys::TUPLESORT_RANDOMACCESS as i32);
    let slot = pg_sys::MakeSingleTupleTableSlot(sort.ss.ps.ps_ResultTupleDesc, &raw const pg_sys::TTSOpsMinimalTuple);
    let read_row = |is_forward| {
        if !sort.datumSort {
            return pg_sys::tuplesort_gettupleslot(state, is_forward, false, slot, null_mut());
        }
        (*slot).tts_nvalid = 1;
        pg_sys::tuplesort_getdatum(state, is_forward, false, (*slot).tts_values, (*slot).tts_isnull, null_mut())
    };
    pg_sys::tuplesort_markpos(state);
    if sort.bounded_Done {
        // Reading past the bound is an error.
        let returned_count = 1 + std::iter::repeat_with(|| read_row(false)).take_while(|&has_row| has_row).count();
        max_row_count = max_row_count.min((sort.bound_Done as usize).saturating_sub(returned_count));
        pg_sys::tuplesort_restorepos(state);
    }
    for _ in (0..max_row_count).take_while(|_| read_row(true)) {
        visit(&|position| Datums::from_slot(slot).get(position));
    }
    pg_sys::tuplesort_restorepos(state);
    *options = original_options;
    pg_sys::ExecDropSingleTupleTableSlot(slot);
}
