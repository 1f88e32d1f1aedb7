//! Keeps the parameter and result types of a session's unnamed statement, which the gateway restores by parsing it again.

use std::cell::Cell;
use std::ffi::CStr;
use std::mem::offset_of;

use bytes::Bytes;
use pgrx::pg_sys::{self, CachedPlanSource, dlist_node};
use waterline_ipc::dispatch::MessagePosition;

use super::statements::{self, Definition};
use crate::pg::local::BackendLocal;
use crate::transaction::state::BATCH;

const EMPTY_PARSE_MESSAGE: &[u8] = b"P\0\0\0\x08\0\0\0\0";

/// The head of PostgreSQL's private, circular list of saved plans. It appends each plan that it saves.
static PLAN_LIST_HEAD: BackendLocal<Cell<*mut dlist_node>> = BackendLocal::new(Cell::new(std::ptr::null_mut()));

/// Must run before the first batch.
pub unsafe fn find_plan_list() {
    let plan = statements::create_empty_plan();
    pg_sys::SaveCachedPlan(plan);
    PLAN_LIST_HEAD.set((*plan).node.next);
    pg_sys::DropCachedPlan(plan);
}

unsafe fn is_unnamed_plan(plan: &CachedPlanSource) -> bool {
    plan.query_context.as_ref().is_some_and(|context| CStr::from_ptr(context.name) == c"unnamed prepared statement")
}

/// Must run before each batch. Returns the message to run for `prefix`. If that is the Parse of a statement with `definition`, it
/// parses an empty statement instead, which takes no snapshot and succeeds in a failed block.
pub fn prepare_prefix(prefix: Bytes, definition: Option<Bytes>) -> Bytes {
    let message = if definition.is_some() { Bytes::from_static(EMPTY_PARSE_MESSAGE) } else { prefix.clone() };
    BATCH.restored_statement.replace(definition.map(|definition| (prefix, definition)));
    message
}

/// Turns `plan` into the statement of `parse_message`. PostgreSQL analyzes that at its first use, like a restored named statement.
unsafe fn restore_statement(plan: &mut CachedPlanSource, parse_message: &[u8], definition: &[u8]) {
    // The header and the empty name precede the text.
    let text = CStr::from_bytes_until_nul(&parse_message[6..]).expect("a backend has accepted the message");
    let text = CStr::from_ptr(pg_sys::pg_client_to_server(text.as_ptr(), text.count_bytes() as i32));
    let restored = *statements::create_plan(&[text.to_bytes_with_nul(), definition].concat());
    // Only PostgreSQL can replace its pointer, so `plan` keeps its address and its position in the list.
    ((*restored.node.prev).next, (*restored.node.next).prev) = (restored.node.next, restored.node.prev);
    pg_sys::MemoryContextSetParent(plan.context, restored.context);
    *plan = CachedPlanSource { node: plan.node, ..restored };
}

/// Must run when PostgreSQL sends ParseComplete. `position` is `None` for the prefix.
pub unsafe fn observe_parse(position: Option<MessagePosition>) {
    let plan =
        &mut *(*PLAN_LIST_HEAD.get()).prev.byte_sub(offset_of!(CachedPlanSource, node)).cast::<CachedPlanSource>();
    super::unprepared::complete_parse(plan);
    match position {
        None => {
            if let Some((message, definition)) = BATCH.restored_statement.take() {
                restore_statement(plan, &message, &definition);
            }
        }
        Some(position) if is_unnamed_plan(plan) => {
            BATCH.unnamed_definition.replace(Some((position, Definition::describe_plan(plan).append_to(Vec::new()))));
        }
        Some(_) => {}
    }
}

/// Must run after each simple query. One that fails in a block leaves its portal, whose statements and text PostgreSQL has freed,
/// and reads again for an Execute message.
pub unsafe fn clear_failed_portal() {
    if let Some(portal) = pg_sys::GetPortalByName(c"".as_ptr()).as_mut().filter(|portal| !portal.visible) {
        (portal.stmts, portal.sourceText) = (std::ptr::null_mut(), c"".as_ptr());
    }
}
