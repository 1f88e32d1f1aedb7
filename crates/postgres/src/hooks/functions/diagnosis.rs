//! The functions that list and signal the sessions of all compute nodes.
//!
//! Each node, this one included, answers in a peer session. That session takes the caller's role before it reads
//! `pg_stat_activity` or sends a signal, so PostgreSQL's privileges apply. No query contains text from the caller.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CString;
use std::sync::atomic::Ordering;

use pgrx::FromDatum;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};
use waterline_ipc::block_on;
use waterline_transaction::Participant;
use waterline_types::process_name::get_node_name;

use crate::ddl::peers::libpq::{Failure, TextRow};
use crate::ddl::peers::query_node;
use crate::pg::error::{OrRaise, Report};
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::catalog::nodes::{self, Node};
use crate::transaction::catalog::shared::get_state;
use crate::transaction::catalog::store;
use crate::transaction::client::PidMap;
use crate::transaction::waits::list_blocking_pids;
use crate::transaction::waits::local_waits::iter_processes;

/// Has the columns of `waterline.list_sessions` after `node`.
const SESSION_QUERY: &str = "SELECT pid, datname, usename, application_name, client_addr, backend_start, xact_start, \
    query_start, state_change, wait_event_type, wait_event, state, query, backend_type \
    FROM pg_stat_activity WHERE pid <> pg_backend_pid()";

unsafe fn list_nodes() -> Vec<Node> {
    let mut nodes = nodes::list_other_nodes().or_raise();
    nodes.push(nodes::get_own_node());
    nodes.sort_unstable_by(|left, right| left.name.cmp(&right.name));
    nodes
}

unsafe fn prepend_role_change(query: &str) -> String {
    format!("SELECT set_config('role', pg_get_userbyid({}), false); {query}", pg_sys::GetUserId().to_u32())
}

/// Raises a missing privilege or a cancellation. Returns the message of any other failure.
unsafe fn try_query_node(node: &Node, query: &str) -> Result<Vec<TextRow>, String> {
    query_node(node, query).map_err(|failure| {
        pgrx::check_for_interrupts!();
        let cause = match failure {
            Failure::Statement { sqlstate, message } if sqlstate == "42501" => Report::new("42501", message).raise(),
            Failure::Statement { message, .. } | Failure::Disconnected(message) => message,
            Failure::Timeout => "timeout".to_owned(),
            Failure::Interrupted => "the request was interrupted".to_owned(),
        };
        format!("compute node {} did not answer: {cause}", get_node_name(&node.name))
    })
}

/// Returns each row with the name of its node, and warns of each node that does not answer.
unsafe fn query_all_nodes(query: &str) -> Vec<(String, TextRow)> {
    let mut all_rows = Vec::new();
    for node in list_nodes() {
        match try_query_node(&node, query) {
            Ok(rows) => all_rows.extend(rows.into_iter().map(|row| (get_node_name(&node.name).to_owned(), row))),
            Err(message) => pgrx::warning!("{message}"),
        }
    }
    all_rows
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

pub unsafe fn list_sessions(call: FunctionCallInfo) -> Datum {
    let rows = query_all_nodes(&prepend_role_change(SESSION_QUERY));
    return_rows(call, rows.into_iter().map(|(node_name, row)| [vec![Some(node_name)], row].concat()))
}

/// Joins the results of `describe_waits`. Like `pg_blocking_pids`, it needs no privilege.
pub unsafe fn list_lock_waits(call: FunctionCallInfo) -> Datum {
    let (mut sessions, mut edges) = (BTreeMap::new(), Vec::new());
    for (node_name, row) in query_all_nodes("SELECT * FROM waterline.describe_waits()") {
        match <[_; 3]>::try_from(row) {
            Ok([Some(participant), pid, None]) => _ = sessions.insert(participant, [Some(node_name), pid]),
            Ok([Some(waiter), None, Some(holder)]) => edges.push((waiter, holder)),
            row => unreachable!("describe_waits returned {row:?}"),
        }
    }
    let build_row = |(waiter, holder): &(String, String)| {
        let (waiter, holder) = (sessions.get(waiter)?.clone(), sessions.get(holder).cloned().unwrap_or_default());
        (waiter != holder).then(|| [waiter, holder].concat())
    };
    return_rows(call, edges.iter().filter_map(build_row).collect::<BTreeSet<_>>())
}

/// Returns the visible pid of each participant on this node, and a row for each of the node's waits.
pub unsafe fn describe_waits(call: FunctionCallInfo) -> Datum {
    let (pid_map, (pids, edges)) = PidMap::capture_around(|| collect_waits());
    let format_key = |participant: Participant| Some(format!("{participant:?}"));
    let pid_rows = pids.into_iter().filter_map(|(participant, pid)| {
        Some(vec![format_key(participant), Some(pid_map.to_visible_pid(pid)?.to_string()), None])
    });
    let edge_rows = edges.into_iter().map(|(waiter, holder)| vec![format_key(waiter), None, format_key(holder)]);
    return_rows(call, pid_rows.chain(edge_rows))
}

/// Returns the process of each local participant, and the pairs of a waiter and a holder.
unsafe fn collect_waits() -> (BTreeMap<Participant, i32>, Vec<(Participant, Participant)>) {
    let node = nodes::hash_name(&nodes::get_own_name());
    let waits = store::run_separately(|storage| block_on(storage.list_lock_waits()));
    let mut pids: BTreeMap<_, _> =
        waits.transactions.iter().map(|&(id, pid)| (Participant::Transaction(id), pid)).collect();
    let mut edges = Vec::new();
    for edge in waits.edges.iter().filter(|edge| matches!(edge.waiter, Participant::Transaction(_))) {
        if matches!(edge.holder, Participant::Row { .. }) {
            let row_edges = waits.edges.iter().filter(|row_edge| row_edge.waiter == edge.holder);
            edges.extend(row_edges.map(|row_edge| (edge.waiter, row_edge.holder)));
        } else {
            edges.push((edge.waiter, edge.holder));
        }
    }
    // A peer session stands for its client on another node.
    let mut register_process = |pid: i32| {
        pids.insert(Participant::Process { node, pid }, pid);
        let entry = get_state().peer_transactions.iter().find(|entry| entry.pid.load(Ordering::SeqCst) == pid);
        entry.map_or(Participant::Process { node, pid }, |entry| Participant::Process {
            node: entry.node_name_hash.load(Ordering::SeqCst),
            pid: entry.client_pid.load(Ordering::SeqCst),
        })
    };
    for process in iter_processes() {
        let (pid, is_waiting) = ((*process).pid, !(*process).waitLock.is_null());
        let waiter = register_process(pid);
        if is_waiting {
            // 0 stands for a holder in storage, which has an edge above.
            let holder_pids = list_blocking_pids(pid).into_iter().filter(|&holder_pid| holder_pid != 0);
            edges.extend(holder_pids.map(|holder_pid| (waiter, register_process(holder_pid))));
        }
    }
    (pids, edges)
}

/// Calls the built-in function `function_name` for the node and the pid in the arguments.
pub unsafe fn signal_session(call: FunctionCallInfo, function_name: &str) -> Datum {
    let arguments = (*call).args.as_slice(2);
    let node_name = String::from_datum(arguments[0].value, false).expect("the function is strict");
    let pid = arguments[1].value.value() as i32;
    prepare_side_effect(SideEffect::Permanent);
    // A node has two processes while it restarts.
    let nodes: Vec<_> = list_nodes().into_iter().filter(|node| get_node_name(&node.name) == node_name).collect();
    if nodes.is_empty() {
        Report::new("42704", format!("compute node \"{node_name}\" is not running"))
            .with_hint("waterline.list_sessions() shows the node of each session.")
            .raise();
    }
    let (query, mut last_error) = (prepend_role_change(&format!("SELECT {function_name}('{pid}')")), None);
    for node in nodes {
        match try_query_node(&node, &query) {
            Ok(rows) if rows == [[Some("t".to_owned())]] => return true.into(),
            Ok(_) => {}
            Err(message) => last_error = Some(message),
        }
    }
    if let Some(message) = last_error {
        Report::new("58000", message).raise();
    }
    pgrx::warning!("PID {pid} is not a PostgreSQL backend process on {node_name}");
    false.into()
}
