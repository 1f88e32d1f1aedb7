//! Keeps the parameter and result types of a session's unnamed statement, which the gateway restores by parsing it again.

use std::cell::{Cell, RefCell};
use std::ffi::CStr;
use std::mem::offset_of;

use bytes::{BufMut, Bytes};
use pgrx::pg_sys::{self, CachedPlanSource, dlist_node};
use waterline_ipc::dispatch::MessagePosition;

use super::statements::{self, Definition};
use crate::pg::local::BackendLocal;

/// The head of PostgreSQL's private, circular list of saved plans. It appends each plan that it saves.
static PLAN_LIST_HEAD: BackendLocal<Cell<*mut dlist_node>> = BackendLocal::new(Cell::new(std::ptr::null_mut()));
/// Of the statement that the dispatch's prefix parses.
static RESTORED_DEFINITION: BackendLocal<RefCell<Option<Definition>>> = BackendLocal::new(RefCell::new(None));
/// Of the batch's last Parse of the unnamed statement that succeeded.
static PARSED_DEFINITION: BackendLocal<RefCell<Option<(MessagePosition, Bytes)>>> =
    BackendLocal::new(RefCell::new(None));

/// Must run before the first batch.
pub unsafe fn find_plan_list() {
    let plan = statements::create_empty_plan();
    pg_sys::SaveCachedPlan(plan);
    PLAN_LIST_HEAD.set((*plan).node.next);
    pg_sys::DropCachedPlan(plan);
}

/// Must run before each batch. Returns `prefix`, which declares the parameter types of `definition` if that is given.
pub fn prepare_prefix(prefix: Bytes, definition: Option<Bytes>) -> Bytes {
    RESTORED_DEFINITION.replace(definition.map(|encoded| Definition::decode(&encoded)));
    let Some(Definition { parameter_types, .. }) = &*RESTORED_DEFINITION.borrow() else { return prefix };
    // A message with more parameters cannot be bound.
    let Ok(type_count) = u16::try_from(parameter_types.len()) else { return prefix };
    // The header, the empty name and the text.
    let text = CStr::from_bytes_until_nul(&prefix[6..]).expect("a backend has accepted the message");
    let mut message = prefix[..6 + text.count_bytes() + 1].to_vec();
    message.put_u16(type_count);
    parameter_types.iter().for_each(|&type_oid| message.put_u32(type_oid));
    let length = message.len() as u32 - 1;
    message[1..5].copy_from_slice(&length.to_be_bytes());
    message.into()
}

/// Must run when PostgreSQL sends ParseComplete. `position` is `None` for the prefix.
pub unsafe fn observe_parse(position: Option<MessagePosition>) {
    let plan =
        &mut *(*PLAN_LIST_HEAD.get()).prev.byte_sub(offset_of!(CachedPlanSource, node)).cast::<CachedPlanSource>();
    super::unprepared::complete_parse(plan);
    match position {
        None => RESTORED_DEFINITION.take().into_iter().for_each(|definition| definition.restore_columns(plan)),
        Some(position) if CStr::from_ptr((*plan.query_context).name) == c"unnamed prepared statement" => {
            PARSED_DEFINITION.replace(Some((position, Definition::describe_plan(plan).append_to(Vec::new()))));
        }
        Some(_) => {}
    }
}

pub fn take_definition() -> Option<(MessagePosition, Bytes)> {
    PARSED_DEFINITION.take()
}

/// Must run after each simple query. One that fails in a block leaves its portal, whose statements and text PostgreSQL has freed,
/// and reads again for an Execute message.
pub unsafe fn clear_failed_portal() {
    if let Some(portal) = pg_sys::GetPortalByName(c"".as_ptr()).as_mut().filter(|portal| !portal.visible) {
        (portal.stmts, portal.sourceText) = (std::ptr::null_mut(), c"".as_ptr());
    }
}
