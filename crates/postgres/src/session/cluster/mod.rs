//! Lists and signals the sessions of all compute nodes. A session's number is unique in the cluster.
//!
//! Each node answers in a peer session. That session takes the caller's role before it reads a view or sends a signal,
//! so PostgreSQL's privileges apply. No query contains text from the caller.

pub mod waits;

use std::ffi::CString;
use std::time::{Duration, Instant};

use pgrx::pg_sys::{self, Datum, FunctionCallInfo};
use waterline_ipc::sessions::FIRST_SESSION_NUMBER;
use waterline_types::process_name::get_node_name;

use crate::ddl::peers::libpq::{Failure, PeerConnection, TextRow};
use crate::ddl::peers::nodes::{self, Node};
use crate::ddl::peers::{self, PEER_ROLE, RESPONSE_TIMEOUT};
use crate::pg::error::{OrRaise, Report};

/// Overrides what the database's owner can set, and selects the node's identity.
const IDENTITY_QUERY: &str = "SET search_path = pg_catalog, pg_temp; SET client_encoding = UTF8; SET DateStyle = ISO; \
    SET exit_on_error = off; SELECT waterline.get_cluster_id(), current_setting('waterline.node_name')";

/// Calls `operation` with a superuser's session on `node`. Raises a missing privilege or a cancellation, and warns of any
/// other failure.
unsafe fn run_on_node<T>(node: &Node, operation: impl FnOnce(&mut PeerConnection) -> Result<T, Failure>) -> Option<T> {
    let name = get_node_name(&node.name);
    let expected_identity = [Some(nodes::get_cluster_id().or_raise().to_string()), Some(name.to_owned())];
    let result = peers::connect(node).and_then(|mut connection| {
        // A registered address may have been reused, and a restored copy inherits the addresses of its source.
        if fetch_rows(&mut connection, IDENTITY_QUERY)? != [expected_identity] {
            return Err(Failure::Disconnected("its address is that of another node".to_owned()));
        }
        operation(&mut connection)
    });
    pgrx::check_for_interrupts!();
    let cause = match result {
        Ok(value) => return Some(value),
        Err(Failure::Statement { sqlstate, message }) if sqlstate == "42501" => Report::new("42501", message).raise(),
        Err(Failure::Statement { message, .. } | Failure::Disconnected(message)) => message,
        Err(Failure::Timeout) => "timeout".to_owned(),
        Err(Failure::Interrupted) => "the request was interrupted".to_owned(),
    };
    pgrx::warning!("compute node {name} did not answer: {cause}");
    None
}

unsafe fn fetch_rows(connection: &mut PeerConnection, query: &str) -> Result<Vec<TextRow>, Failure> {
    connection.fetch_rows(query, Instant::now() + RESPONSE_TIMEOUT)
}

unsafe fn prepend_role_change(query: &str) -> String {
    format!("SELECT set_config('role', pg_get_userbyid({}), false); {query}", pg_sys::GetUserId().to_u32())
}

/// A peer session answers only for its own node.
unsafe fn is_peer_session() -> bool {
    pg_sys::GetSessionUserId() == pg_sys::get_role_oid(PEER_ROLE.as_ptr(), true)
}

unsafe fn return_rows(call: FunctionCallInfo, rows: impl IntoIterator<Item = TextRow>) -> Datum {
    pg_sys::InitMaterializedSRF(call, 0);
    let result = &*(*call).resultinfo.cast::<pg_sys::ReturnSetInfo>();
    let input_metadata = pg_sys::TupleDescGetAttInMetadata(result.setDesc);
    for row in rows {
        assert_eq!(row.len(), (*result.setDesc).natts as usize, "the row has another column count than the result");
        let to_c_string = |text: String| CString::new(text).expect("a value has no zero byte");
        let values: Vec<_> = row.into_iter().map(|value| value.map(to_c_string)).collect();
        let get_pointer = |value: &Option<CString>| value.as_ref().map_or(std::ptr::null(), |text| text.as_ptr());
        let mut pointers: Vec<_> = values.iter().map(|value| get_pointer(value).cast_mut()).collect();
        let tuple = pg_sys::BuildTupleFromCStrings(input_metadata, pointers.as_mut_ptr());
        pg_sys::tuplestore_puttuple(result.setResult, tuple);
    }
    Datum::null()
}

/// Returns each node's name with each row of its `view`, which has a column `pid`.
///
/// The process id of another node is returned as NULL, because a signal to it would reach a process of this one.
pub unsafe fn list_view_rows(call: FunctionCallInfo, view: &str) -> Datum {
    let (own_node, mut all_nodes) = (nodes::describe_own_node(), nodes::list_other_nodes().or_raise());
    all_nodes.push(own_node.clone());
    all_nodes.sort_unstable_by(|left, right| left.name.cmp(&right.name));
    let mut all_rows = Vec::new();
    for node in all_nodes {
        let min_pid = if node == own_node { 0 } else { FIRST_SESSION_NUMBER };
        let query = prepend_role_change(&format!(
            "SELECT CASE WHEN pid < {min_pid} THEN json_populate_record(entry, '{{\"pid\": null}}') ELSE entry END \
             FROM {view} AS entry WHERE pid IS DISTINCT FROM pg_backend_pid()"
        ));
        let rows = run_on_node(&node, |connection| fetch_rows(connection, &query)).unwrap_or_default();
        all_rows.extend(rows.into_iter().map(|row| [vec![Some(get_node_name(&node.name).to_owned())], row].concat()));
    }
    return_rows(call, all_rows)
}

/// Evaluates `signal_call`, which may wait for `timeout`, on the other node that has the session `number`. Returns `None`
/// if no node that answers has it.
pub unsafe fn forward_signal(number: i32, signal_call: &str, timeout: Duration) -> Option<bool> {
    if number < FIRST_SESSION_NUMBER || is_peer_session() {
        return None;
    }
    let send_signal = |connection: &mut PeerConnection| {
        if fetch_rows(connection, &format!("SELECT FROM pg_stat_get_activity({number})"))?.is_empty() {
            return Ok(None);
        }
        let query = prepend_role_change(&format!("SELECT {signal_call}"));
        let rows = connection.fetch_rows(&query, Instant::now() + RESPONSE_TIMEOUT + timeout)?;
        Ok(Some(rows == [[Some("t".to_owned())]]))
    };
    nodes::list_other_nodes().or_raise().iter().find_map(|node| run_on_node(node, send_signal)?)
}
