//! Gives a cached statement the query id of its analysis, for `pg_stat_statements` and `compute_query_id`.
//!
//! That library stores a statement's normalized text in its hook after parse analysis. If its entry is missing later, it stores the
//! text with the literals. So each use of a cached statement repeats that call of the hook, with the text that was analyzed.

use std::cell::RefCell;
use std::ffi::c_char;

use pgrx::pg_sys::{self, JumbleState, LocationLen, ParseState, Query};

use crate::pg::local::BackendLocal;

/// What PostgreSQL passes to the hook after a parse analysis.
#[derive(Clone, Copy)]
pub struct Analysis {
    pub state: *mut ParseState,
    pub query: *mut Query,
    /// Null unless query ids are computed.
    pub jumble_state: *mut JumbleState,
}

pub struct QueryIdentity {
    query_id: i64,
    /// The statement's offset and length in its text.
    span: (i32, i32),
    /// Its pointers are not valid.
    jumble_state: JumbleState,
    constant_locations: Vec<LocationLen>,
}

/// Of the last analysis of a stub's text.
static LAST_IDENTITY: BackendLocal<RefCell<Option<QueryIdentity>>> = BackendLocal::new(RefCell::new(None));

/// Must run after each analysis of a client's text, before the other hooks.
pub unsafe fn record_identity(analysis: Analysis) {
    let query = &*analysis.query;
    LAST_IDENTITY.replace(analysis.jumble_state.as_ref().map(|&jumble_state| QueryIdentity {
        query_id: query.queryId,
        span: (query.stmt_location, query.stmt_len),
        jumble_state,
        constant_locations:
            std::slice::from_raw_parts(jumble_state.clocations, jumble_state.clocations_count as usize).to_vec(),
    }));
}

pub fn take_identity() -> Option<QueryIdentity> {
    LAST_IDENTITY.take()
}

impl QueryIdentity {
    /// Gives `stub` the query id. `text` is the one that was analyzed.
    pub unsafe fn report_analysis(&self, stub: Analysis, text: *const c_char, run_hooks: impl FnOnce(Analysis)) {
        (*stub.query).queryId = self.query_id;
        if self.constant_locations.is_empty() {
            return;
        }
        // A hook may sort the locations and fill in their lengths.
        let mut locations = self.constant_locations.clone();
        let mut jumble_state = JumbleState {
            jumble: std::ptr::null_mut(),
            jumble_len: 0,
            clocations: locations.as_mut_ptr(),
            ..self.jumble_state
        };
        let mut state = pg_sys::ParseState { p_sourcetext: text, ..*stub.state };
        let mut query = Query { stmt_location: self.span.0, stmt_len: self.span.1, ..*stub.query };
        run_hooks(Analysis { state: &mut state, query: &mut query, jumble_state: &mut jumble_state });
    }
}
