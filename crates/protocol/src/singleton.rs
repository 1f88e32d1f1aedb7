//! Roles with one active instance and standbys: how an instance learns that it is active, and how callers find it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use waterline_types::record::SingletonRole;
use waterline_types::{Epoch, Lsn, NodeName, Result, error};

use crate::log::{GetLayout, HEARTBEAT_INTERVAL, NodeHeartbeat, ReadPosition};
use crate::transport::{Call, Peer, Service, Transport};
use crate::{ClusterConfig, LogClient, NodeConfig, NodeContext, Role};

const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a caller waits for one node's liveness probe before it tries the next node.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// The liveness probe that every singleton service includes. The active node replies at once, a standby `WrongNode`.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct CheckActive;

/// What the last heartbeat told a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Assignment {
    /// Set while the log names this process as the active instance. It may be out of date, so it fences nothing.
    pub epoch: Option<Epoch>,
    pub position: ReadPosition,
}

/// Sends heartbeats, with the problem in the node's status, until the future is dropped.
pub async fn send_heartbeats(
    context: NodeContext,
    log: Arc<LogClient>,
    role: SingletonRole,
    assignment: watch::Sender<Assignment>,
) {
    let (mut layout_lsn, mut epoch) = (Lsn::ZERO, None);
    loop {
        let heartbeat = NodeHeartbeat {
            process: context.process.clone(),
            role: context.node.role,
            applied_lsn: assignment.borrow().position.watermark_lsn,
            ready_shards: Default::default(),
            untiered_bytes: 0,
            disk_budget_bytes: context.node.disk_budget.as_u64(),
            problem: context.status.lock().problem.clone(),
            blocking_sessions: Vec::new(),
            is_repetition: false,
            is_saturated: false,
            has_escalated_locks: false,
        };
        if let Ok(position) = log.call_leader_with_timeout(&heartbeat, HEARTBEAT_TIMEOUT).await {
            if position.layout_lsn > layout_lsn
                && let Ok(layout) = log.call_leader_with_timeout(&GetLayout, HEARTBEAT_TIMEOUT).await
                && layout.lsn > layout_lsn
            {
                layout_lsn = layout.lsn;
                let active = layout.singletons.get(&role).filter(|(process, _)| *process == context.process);
                epoch = active.map(|&(_, epoch)| epoch);
            }
            let mut status = context.status.lock();
            (status.is_ready, status.is_leader) = (true, epoch.is_some());
            assignment.send_replace(Assignment { epoch, position });
        }
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
    }
}

/// Calls the active instance of a role.
pub struct SingletonClient<S> {
    role: Role,
    transport: Transport,
    runtime: tokio::runtime::Handle,
    /// The node that answered last is first.
    peers: Mutex<Vec<(NodeName, Arc<Peer<S>>)>>,
}

impl<S: Service> SingletonClient<S>
where
    CheckActive: Call<S>,
{
    /// Must be called inside a Tokio runtime.
    pub fn new(config: &ClusterConfig, transport: &Transport, role: Role) -> Self {
        let runtime = tokio::runtime::Handle::current();
        let client = Self { role, transport: transport.clone(), runtime, peers: Mutex::default() };
        client.set_nodes(&config.nodes);
        client
    }

    fn set_nodes(&self, nodes: &[NodeConfig]) {
        let (_runtime_guard, mut peers) = (self.runtime.enter(), self.peers.lock());
        let nodes = nodes.iter().filter(|node| node.role == self.role);
        peers.retain(|(name, _)| nodes.clone().any(|node| node.name == *name));
        for node in nodes {
            if peers.iter().all(|(name, _)| *name != node.name) {
                peers.push((node.name.clone(), Arc::new(Peer::for_node(&self.transport, &node.name, &node.address))));
            }
        }
    }

    /// Tries each node once, and waits for as long as the one that took the request stays active and responsive.
    /// `Unavailable` means that the request may or may not have been executed.
    pub async fn call_active<C: Call<S>>(&self, request: &C) -> Result<C::Reply> {
        let (peers, mut causes) = (self.peers.lock().clone(), Vec::new());
        for (name, peer) in &peers {
            let result = tokio::select! {
                result = peer.call(request) => result,
                error = wait_for_probe_failure(peer) => Err(error),
            };
            match result {
                Err(error) if error.is_retryable() => {
                    causes.push(error.message);
                }
                result => {
                    self.peers.lock().sort_by_key(|(other_name, _)| other_name != name);
                    return result;
                }
            }
        }
        // The active node may have been added since the last attempt.
        self.set_nodes(&self.transport.list_nodes());
        Err(error!(Unavailable, "no {:?} node is active: {}", self.role, causes.join("; ")))
    }
}

async fn wait_for_probe_failure<S: Service>(peer: &Peer<S>) -> waterline_types::Error
where
    CheckActive: Call<S>,
{
    loop {
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        if let Err(error) = peer.call_with_timeout(&CheckActive, PROBE_TIMEOUT).await {
            return error;
        }
    }
}
