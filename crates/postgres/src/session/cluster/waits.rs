//! Who blocks whom across compute nodes. Each node describes its participants and their waits, and the caller joins them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use pgrx::pg_sys::{self, Datum, FunctionCallInfo};
use waterline_ipc::block_on;
use waterline_ipc::sessions::{FIRST_SESSION_NUMBER, SessionRequest};
use waterline_transaction::Participant;

use super::{fetch_rows, return_rows, run_on_node};
use crate::ddl::peers::libpq::TextRow;
use crate::ddl::peers::{PEER_WAIT_EVENT, nodes};
use crate::pg::error::OrRaise;
use crate::pg::local::BackendLocal;
use crate::session::client::{PidMap, resolve_pid};
use crate::session::gateway;
use crate::transaction::catalog::shared::get_peer_transactions;
use crate::transaction::catalog::store;
use crate::transaction::waits::local_waits::iter_processes;
use crate::transaction::waits::{REMOTE_PID, are_storage_waits_listed, get_wait_event, list_blocking_pids};

/// A statement that asks about each of thousands of sessions reuses the graph for this long.
const MAX_GRAPH_AGE: Duration = Duration::from_millis(200);

struct WaitGraph {
    statement_time: pg_sys::TimestampTz,
    creation_time: Instant,
    /// By the visible pid of the waiter.
    holder_pids: BTreeMap<i32, BTreeSet<i32>>,
}

static LAST_GRAPH: BackendLocal<RefCell<Option<WaitGraph>>> = BackendLocal::new(RefCell::new(None));

/// Returns the blockers of `visible_pid` on all nodes. `local_pids` are those that this node knows of, and the other nodes
/// are asked only if they are involved.
pub unsafe fn complete_blocking_pids(visible_pid: i32, local_pids: Vec<i32>) -> Vec<i32> {
    let waiter = pg_sys::BackendPidGetProc(resolve_pid(visible_pid));
    let involves_other_node =
        local_pids.iter().any(|&pid| pid == REMOTE_PID || find_client(resolve_pid(pid)).is_some())
            || match waiter.is_null() {
                true => {
                    visible_pid >= FIRST_SESSION_NUMBER
                        && gateway::send_request(SessionRequest::Get(visible_pid)).is_empty()
                }
                false => waiter != pg_sys::MyProc && get_wait_event(waiter).load(Ordering::Relaxed) == PEER_WAIT_EVENT,
            };
    // A peer session's own waits are attributed to its client in the graph.
    if !involves_other_node || find_client(resolve_pid(visible_pid)).is_some() {
        return local_pids;
    }
    let statement_time = pg_sys::GetCurrentStatementStartTimestamp();
    let is_recent =
        |graph: &WaitGraph| graph.statement_time == statement_time && graph.creation_time.elapsed() < MAX_GRAPH_AGE;
    let graph = LAST_GRAPH.take().filter(is_recent).unwrap_or_else(|| {
        let holder_pids = fetch_holder_pids();
        WaitGraph { statement_time, creation_time: Instant::now(), holder_pids }
    });
    let pids = graph.holder_pids.get(&visible_pid).into_iter().flatten().copied().collect();
    LAST_GRAPH.replace(Some(graph));
    pids
}

/// A holder that is no session of a node that answers, nor a process of this node, is `REMOTE_PID`.
unsafe fn fetch_holder_pids() -> BTreeMap<i32, BTreeSet<i32>> {
    let (mut pids, mut edges) = (BTreeMap::new(), Vec::new());
    let mut add_rows = |rows: Vec<TextRow>, min_pid: i32| {
        for row in rows {
            match <[_; 3]>::try_from(row) {
                Ok([Some(participant), Some(pid), None]) => {
                    pids.extend(pid.parse::<i32>().ok().filter(|&pid| pid >= min_pid).map(|pid| (participant, pid)));
                }
                Ok([Some(waiter), None, Some(holder)]) => edges.push((waiter, holder)),
                row => unreachable!("describe_waits returned {row:?}"),
            }
        }
    };
    add_rows(list_local_rows(), 0);
    for node in nodes::list_other_nodes().or_raise() {
        let rows = run_on_node(&node, |connection| fetch_rows(connection, "SELECT * FROM waterline.describe_waits()"));
        add_rows(rows.unwrap_or_default(), FIRST_SESSION_NUMBER);
    }
    let mut holder_pids = BTreeMap::<_, BTreeSet<_>>::new();
    for (waiter, holder) in edges {
        let holder_pid = pids.get(&holder).copied().unwrap_or(REMOTE_PID);
        if let Some(&waiter_pid) = pids.get(&waiter).filter(|&&pid| pid != holder_pid) {
            holder_pids.entry(waiter_pid).or_default().insert(holder_pid);
        }
    }
    holder_pids
}

pub unsafe fn describe_waits(call: FunctionCallInfo) -> Datum {
    return_rows(call, list_local_rows())
}

/// Returns the visible pid of each participant on this node, and a row for each of the node's waits.
unsafe fn list_local_rows() -> Vec<TextRow> {
    let (pid_map, (pids, edges)) = PidMap::capture_around(|| collect_waits());
    let format_key = |participant: Participant| Some(format!("{participant:?}"));
    let pid_rows = pids.into_iter().filter_map(|(participant, pid)| {
        Some(vec![format_key(participant), Some(pid_map.to_visible_pid(pid)?.to_string()), None])
    });
    pid_rows
        .chain(edges.into_iter().map(|(waiter, holder)| vec![format_key(waiter), None, format_key(holder)]))
        .collect()
}

/// Returns the process of another node for which the process `pid` holds locks.
unsafe fn find_client(pid: i32) -> Option<Participant> {
    let entry = get_peer_transactions().iter().find(|entry| pid != 0 && entry.pid.load(Ordering::SeqCst) == pid)?;
    let (node, pid) = (entry.node_name_hash.load(Ordering::SeqCst), entry.client_pid.load(Ordering::SeqCst));
    (node != 0).then_some(Participant::Process { node, pid })
}

/// Returns the process of each local participant, and the pairs of a waiter and a holder.
unsafe fn collect_waits() -> (BTreeMap<Participant, i32>, Vec<(Participant, Participant)>) {
    let node = nodes::hash_name(&nodes::get_own_name());
    let waits = store::run_separately(|storage| block_on(storage.list_lock_waits()));
    let mut pids: BTreeMap<_, _> =
        waits.transactions.iter().map(|&(id, pid)| (Participant::Transaction(id), pid)).collect();
    let mut row_holders = BTreeMap::<_, Vec<_>>::new();
    for edge in waits.edges.iter().filter(|edge| matches!(edge.waiter, Participant::Row { .. })) {
        row_holders.entry(edge.waiter).or_default().push(edge.holder);
    }
    let mut edges = Vec::new();
    let is_listed = |waiter| pids.get(waiter).is_some_and(|&pid| are_storage_waits_listed(pid));
    for edge in waits.edges.iter().filter(|edge| is_listed(&edge.waiter)) {
        match edge.holder {
            row @ Participant::Row { .. } => {
                edges.extend(row_holders.get(&row).into_iter().flatten().map(|&holder| (edge.waiter, holder)));
            }
            holder => edges.push((edge.waiter, holder)),
        }
    }
    let mut register_process = |pid: i32| {
        pids.insert(Participant::Process { node, pid }, pid);
        find_client(pid).unwrap_or(Participant::Process { node, pid })
    };
    for process in iter_processes() {
        let (pid, is_waiting) = ((*process).pid, !(*process).waitLock.is_null());
        let waiter = register_process(pid);
        if is_waiting {
            // A holder in storage has an edge above.
            let holder_pids = list_blocking_pids(pid).into_iter().filter(|&holder_pid| holder_pid != REMOTE_PID);
            edges.extend(holder_pids.map(|holder_pid| (waiter, register_process(holder_pid))));
        }
    }
    (pids, edges)
}
