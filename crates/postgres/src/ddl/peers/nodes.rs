//! The registry of compute nodes. A node adds itself, and any node removes one whose session the log has fenced.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::Ordering;

use bytes::Bytes;
use pgrx::pg_sys;
use serde::{Deserialize, Serialize};
use waterline_ipc::block_on;
use waterline_transaction::{LockMode, WaitPolicy};
use waterline_types::process_name::{format_process_name, get_node_name};
use waterline_types::record::CatalogChange;
use waterline_types::{ClusterId, KeyBuilder, KeyRange, Result, SortOrder, error};

use crate::transaction::catalog::freshness::LEASE_DURATION;
use crate::transaction::catalog::shared::{PeerTransaction, get_peer_transactions, get_setting, get_state};
use crate::transaction::catalog::store::{self, NODES, Storage, try_run_separately};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// See `process_name`.
    pub name: String,
    /// The `host:port` of its PostgreSQL.
    pub address: String,
}

pub unsafe fn get_own_name() -> String {
    format_process_name(&get_setting(c"waterline.node_name"), &get_setting(c"waterline.node_address"))
}

pub unsafe fn describe_own_node() -> Node {
    Node { name: get_own_name(), address: get_setting(c"waterline.node_address") }
}

pub unsafe fn get_cluster_id() -> Result<ClusterId> {
    let cached_id = &get_state().cluster_id;
    if cached_id.load(Ordering::Relaxed) == 0 {
        let state = try_run_separately(|storage| block_on(storage.fetch_control_state()))?;
        let cluster = state.cluster.ok_or_else(|| error!(Unavailable, "the log has no cluster id yet"))?;
        cached_id.store(cluster.id.0, Ordering::Relaxed);
    }
    Ok(ClusterId(cached_id.load(Ordering::Relaxed)))
}

pub unsafe fn check_own_identity(expected_id: ClusterId, expected_name: &str) -> Result<()> {
    let (id, name) = (get_cluster_id()?, get_own_name());
    if (id, &*name) != (expected_id, expected_name) {
        return Err(error!(
            WrongCluster,
            "its address is that of {name} in cluster {id}, not of {expected_name} in cluster {expected_id}"
        ));
    }
    Ok(())
}

fn get_node_key(name: &str) -> Bytes {
    KeyBuilder::new().push_int(0, SortOrder::ASCENDING).push_bytes(name.as_bytes(), SortOrder::ASCENDING).to_bytes()
}

fn write_node(storage: &mut Storage, name: &str, node: Option<&Node>) -> Result<()> {
    let key = get_node_key(name);
    block_on(storage.lock(NODES, &key, LockMode::Update, WaitPolicy::Block, false))?;
    match node {
        Some(node) => store::put_value(storage, NODES, key, node)?,
        None => {
            // Table locks no longer reach the node. Its next session inherits this change as missed.
            storage.add_catalog_change(CatalogChange::Touch);
            store::delete_value(storage, NODES, key)?;
        }
    }
    store::commit(storage).map(drop)
}

pub unsafe fn register_node() -> Result<()> {
    // Spares the first peer session a request to the log.
    get_cluster_id()?;
    let node = describe_own_node();
    try_run_separately(|storage| {
        let lsn = block_on(storage.fetch_read_position())?.lsn;
        if store::get_value(storage, NODES, &get_node_key(&node.name), lsn)?.as_ref() != Some(&node) {
            write_node(storage, &node.name, Some(&node))?;
        }
        Ok(())
    })
}

pub unsafe fn list_other_nodes() -> Result<Vec<Node>> {
    let own_name = get_own_name();
    try_run_separately(|storage| {
        let lsn = block_on(storage.fetch_read_position())?.lsn;
        let range = KeyRange::for_prefix(&store::encode_key(&[0]));
        let nodes = store::scan_values::<Node>(storage, NODES, range, lsn, None)?.into_iter().map(|(_, node)| node);
        Ok(nodes.filter(|node| node.name != own_name).collect())
    })
}

fn has_session(storage: &mut Storage, name: &str) -> Result<bool> {
    Ok(block_on(storage.fetch_control_state())?.sessions.values().any(|session| session.client_name == name))
}

/// Removes the node if it has no session. Returns whether it did.
///
/// DDL waits only for the leases of registered nodes, and the log can fence a session before its lease has expired.
pub unsafe fn remove_if_fenced(name: &str) -> Result<bool> {
    try_run_separately(|storage| {
        if has_session(storage, name)? {
            return Ok(false);
        }
        std::thread::sleep(LEASE_DURATION);
        if has_session(storage, name)? {
            return Ok(false);
        }
        write_node(storage, name, None).map(|()| true)
    })
}

/// Removes the earlier processes of this node that have no session.
pub unsafe fn remove_earlier_processes() -> Result<()> {
    let own_name = get_own_name();
    let mut nodes =
        list_other_nodes()?.into_iter().filter(|node| get_node_name(&node.name) == get_node_name(&own_name));
    nodes.try_for_each(|node| remove_if_fenced(&node.name).map(drop))
}

pub fn hash_name(name: &str) -> u32 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(name) as u32
}

/// Makes the launcher terminate this session if `token` is released before `end_peer_transaction`.
pub unsafe fn register_token(token: u64) -> &'static PeerTransaction {
    let entry = &get_peer_transactions()[pg_sys::MyProcNumber as usize];
    entry.pid.store(pg_sys::MyProcPid, Ordering::SeqCst);
    entry.token.store(token, Ordering::SeqCst);
    entry
}

/// Records that the current transaction holds locks for the process `client_pid` of the node `name`.
pub unsafe fn begin_peer_transaction(name: &str, client_pid: i32, token: u64) {
    let entry = register_token(token);
    entry.client_pid.store(client_pid, Ordering::SeqCst);
    entry.node_name_hash.store(hash_name(name), Ordering::SeqCst);
}

pub unsafe fn find_peer_transaction() -> Option<&'static PeerTransaction> {
    let entry = get_peer_transactions().get(pg_sys::MyProcNumber as usize);
    entry.filter(|entry| entry.pid.load(Ordering::SeqCst) == pg_sys::MyProcPid)
}

pub unsafe fn set_can_yield(can_yield: bool) {
    find_peer_transaction().inspect(|entry| entry.can_yield.store(can_yield, Ordering::SeqCst));
}

pub unsafe fn end_peer_transaction() {
    if let Some(entry) = find_peer_transaction() {
        entry.can_yield.store(false, Ordering::SeqCst);
        entry.is_waiting_for_commits.store(false, Ordering::SeqCst);
        entry.token.store(0, Ordering::SeqCst);
        entry.node_name_hash.store(0, Ordering::SeqCst);
        entry.pid.store(0, Ordering::SeqCst);
    }
}
