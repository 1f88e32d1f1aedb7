//! Shows the storage transaction the statements that follow the running one in the client's input, so that they can share
//! round trips and a read position.

use std::cell::Cell;
use std::hash::{BuildHasher, Hasher};

use bytes::Bytes;
use pgrx::pg_sys::{self, QueryDesc};
use waterline_client::gateway::dispatch::BatchKind;
use waterline_client::gateway::wire::{Bind, Parse, iter_messages, split_string};
use waterline_client::gateway::{Call, block_on, get_monotonic_ns};
use waterline_client::{MIN_PREDICTED_CALL_COUNT, PipelineCall};

use super::{STATE, State, protocol};
use crate::local::BackendLocal;
use crate::{settings, transaction};

/// A list has this many times the calls that ran of the last one, so a pipeline that keeps ending is not listed again and again.
const LIST_GROWTH_FACTOR: usize = 16;
const MIN_LIST_CAPACITY: usize = 64;
const MAX_LIST_CAPACITY: usize = 4096;
const MAX_ARGUMENT_COUNT: usize = 64;
/// Besides the predicted ones, one call shows how keys follow from arguments, and one confirms the locks.
const MIN_CALL_COUNT: usize = MIN_PREDICTED_CALL_COUNT + 2;
/// A Bind and an Execute take more, and so does a statement with a key in a simple query.
const MIN_CALL_BYTES: usize = 16;
/// Of a simple query's text, for each call that a list can take.
const LISTED_BYTES_PER_CALL: usize = 512;

/// When the transaction's calls were taken from the input.
static LISTING_TIME_NS: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(0));
/// How many of them have begun.
static BEGUN_CALL_COUNT: BackendLocal<Cell<usize>> = BackendLocal::new(Cell::new(0));
/// The start of the last message that ran a call, and when that call was listed.
static LAST_CALL: BackendLocal<Cell<(pg_sys::TimestampTz, u64)>> = BackendLocal::new(Cell::new((0, 0)));

/// Returns a time by which the current message had arrived, if it runs a call of a pipeline.
pub unsafe fn get_receipt_time_ns() -> Option<u64> {
    let (message_start, listing_time_ns) = LAST_CALL.get();
    (message_start == pg_sys::GetCurrentStatementStartTimestamp()).then_some(listing_time_ns)
}

fn has_pipeline() -> bool {
    transaction::with_active(|transaction| transaction.has_pipeline()) == Some(true)
}

/// Must run before each utility statement, before a function that may wait for another session, and at ReadyForQuery.
#[inline]
pub fn end_pipeline() {
    // If the confirmation fails, the gateway and the next lock request repeat it.
    transaction::with_active(|transaction| transaction.has_pipeline().then(|| block_on(transaction.end_pipeline())));
}

/// Must run before each query that is not inside another.
#[inline]
pub unsafe fn begin_query(query: &QueryDesc) {
    let State::Running(kind) = STATE.get() else { return end_pipeline() };
    let min_byte_count = MIN_CALL_COUNT * MIN_CALL_BYTES;
    let later_byte_count = match kind {
        BatchKind::Simple => get_later_text(query, min_byte_count).len(),
        BatchKind::Extended | BatchKind::Streamed => protocol::count_unread_bytes(),
    };
    if later_byte_count >= min_byte_count || has_pipeline() {
        begin_call(query, kind);
    }
}

/// A call's id is the offset of its end in a simple query, and otherwise the length of the input after it.
#[cold]
unsafe fn begin_call(query: &QueryDesc, kind: BatchKind) {
    if !settings::is_pipeline_lookahead_enabled() || !super::is_whole_portal(query) {
        return end_pipeline();
    }
    let id = if kind == BatchKind::Simple { get_end_offset(query) } else { protocol::count_unread_bytes() };
    if has_pipeline() && transaction::with(|transaction| block_on(transaction.begin_call(id))) {
        LAST_CALL.set((pg_sys::GetCurrentStatementStartTimestamp(), LISTING_TIME_NS.get()));
        BEGUN_CALL_COUNT.set(BEGUN_CALL_COUNT.get() + 1);
    }
    if transaction::with_active(|transaction| transaction.has_later_calls()) == Some(true) {
        return;
    }
    let capacity = (LIST_GROWTH_FACTOR * BEGUN_CALL_COUNT.get()).clamp(MIN_LIST_CAPACITY, MAX_LIST_CAPACITY);
    let calls = match kind {
        BatchKind::Simple => list_simple_calls(get_later_text(query, capacity * LISTED_BYTES_PER_CALL), id, capacity),
        _ => list_extended_calls(&protocol::get_unread_input(kind == BatchKind::Streamed), capacity),
    };
    if calls.len() >= MIN_CALL_COUNT {
        LISTING_TIME_NS.set(get_monotonic_ns());
        BEGUN_CALL_COUNT.set(0);
        transaction::with(|transaction| {
            transaction.add_calls(calls);
            Ok(())
        });
    }
}

/// Returns 0 for a statement that extends to the end of the client's text.
unsafe fn get_end_offset(query: &QueryDesc) -> usize {
    let pg_sys::PlannedStmt { stmt_location, stmt_len, .. } = *query.plannedstmt;
    let is_known = stmt_location >= 0 && stmt_len > 0 && query.sourceText == pg_sys::debug_query_string;
    if is_known { (stmt_location + stmt_len) as usize } else { 0 }
}

/// Returns the client's text after `query`, from its semicolon on.
unsafe fn get_later_text<'a>(query: &QueryDesc, max_byte_count: usize) -> &'a [u8] {
    match get_end_offset(query) {
        0 => &[],
        offset => {
            let text = query.sourceText.add(offset);
            std::slice::from_raw_parts(text.cast(), libc::strnlen(text, max_byte_count))
        }
    }
}

fn build_call(id: usize, name: &[u8], call: Call<'_>, copy_argument: impl Fn(&[u8]) -> Bytes) -> PipelineCall {
    let mut hasher = foldhash::quality::FixedState::default().build_hasher();
    call.iter_template_parts().chain([name]).for_each(|part| hasher.write(part));
    PipelineCall::new(id, hasher.finish(), call.iter_arguments().take(MAX_ARGUMENT_COUNT).map(copy_argument))
}

/// Divides at the semicolons outside single quotes. Where PostgreSQL does otherwise, the ids disagree.
fn list_simple_calls(text: &[u8], mut offset: usize, capacity: usize) -> Vec<PipelineCall> {
    let mut is_quoted = false;
    let statements = text.split(|&byte| {
        is_quoted ^= byte == b'\'';
        byte == b';' && !is_quoted
    });
    let calls = statements.filter_map(|statement| {
        offset += statement.len() + 1;
        let call = Call { text: statement.trim_ascii(), bound_arguments: None };
        (!call.text.is_empty()).then(|| build_call(offset - 1, &[], call, Bytes::copy_from_slice))
    });
    calls.take(capacity).collect()
}

/// Stops at a Sync, after which PostgreSQL may end the transaction, and at an Execute that continues a portal.
fn list_extended_calls(input: &Bytes, capacity: usize) -> Vec<PipelineCall> {
    let (mut calls, mut remaining_bytes) = (Vec::new(), input.len());
    let (mut unnamed_text, mut last_bind) = (&[][..], None);
    for message in iter_messages(input) {
        remaining_bytes -= message.bytes.len();
        match (message.tag, last_bind) {
            _ if calls.len() == capacity => break,
            (b'P', _) => {
                let parse = Parse::parse(message.body).filter(|parse| parse.statement.is_empty());
                unnamed_text = parse.map_or(unnamed_text, |parse| parse.query);
            }
            (b'B', None) => last_bind = Bind::parse(message.body),
            (b'E', Some(bind)) if split_string(message.body).is_some_and(|(portal, _)| portal == bind.portal) => {
                let text = if bind.statement.is_empty() { unnamed_text } else { &[] };
                let call = Call { text, bound_arguments: Some(bind.arguments) };
                calls.push(build_call(remaining_bytes, bind.statement, call, |argument| input.slice_ref(argument)));
                last_bind = None;
            }
            (b'D' | b'C' | b'H', _) => {}
            _ => break,
        }
    }
    calls
}
