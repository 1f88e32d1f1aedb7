//! Leader discovery and retries: how every role talks to the log.
//!
//! A request to a slow leader is not resent. While it waits, the client asks every node who leads, and resends only
//! if that has changed or the connection has failed. So overload causes no duplicates and failover needs no timeout.

mod backup_heartbeat;
mod health_reports;
mod identity;
mod marks;
mod read_position;
mod sequences;

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use waterline_types::{Error, ErrorKind, NodeName, Record, Result, error};

pub use self::backup_heartbeat::BackupHeartbeat;
pub use self::identity::{LogIdentity, list_bound_histories};
use crate::log::{DELAYED_WRITE_MESSAGE, GetLogStatus, LogRequest, LogStatus, Submit, SubmitOnce, SubmitResponse};
use crate::transport::{Call, Peer, Transport};
use crate::{ClusterConfig, Role};

/// How often a client with a waiting request asks who leads.
pub(crate) const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(60);
const MIN_CONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
pub(crate) const MAX_CONNECTION_TIMEOUT: Duration = Duration::from_secs(12);
/// The delay after every node has refused once.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// Counts every log node that a client learns of in its lifetime.
pub(crate) const MAX_NODE_COUNT: usize = 64;

/// Replaces a connection that has stopped answering, since TCP backs off during a partition. The timeout doubles each
/// time in a row, so that a very large message gets through on a slow link.
pub struct ConnectionTimeout(Duration);

impl Default for ConnectionTimeout {
    fn default() -> Self {
        Self(MIN_CONNECTION_TIMEOUT)
    }
}

impl ConnectionTimeout {
    pub async fn request_status(&mut self, peer: &Peer<LogRequest>) -> Option<LogStatus> {
        let start = Instant::now();
        let result = tokio::time::timeout(self.0, peer.call(&GetLogStatus)).await;
        if result.is_err() {
            peer.disconnect();
        }
        // A quick reply may only mean that the large message has not been resent yet.
        self.0 = (2 * start.elapsed()).max(self.0 * 9 / 10).clamp(MIN_CONNECTION_TIMEOUT, MAX_CONNECTION_TIMEOUT);
        result.ok()?.ok()
    }
}

pub(crate) struct LogNode {
    pub name: NodeName,
    pub peer: Peer<LogRequest>,
    /// When the last status request started or ended. The timeout is absent while one is in progress.
    status_poll: Mutex<(Instant, Option<ConnectionTimeout>)>,
    /// Whether the last completed status request failed.
    is_unreachable: AtomicBool,
    /// Nodes are asked to confirm read positions in the order of this number.
    confirmation_rank: AtomicU64,
}

impl LogNode {
    pub fn is_unresponsive(&self) -> bool {
        matches!(*self.status_poll.lock(), (start_time, None) if start_time.elapsed() > 2 * STATUS_POLL_INTERVAL)
    }
}

pub struct LogClient {
    pub(crate) directory: Arc<Directory>,
    retry_timeout: Duration,
    required_follower_count: AtomicUsize,
    /// Whether followers confirmed the last read position to this client.
    has_follower_quorum: AtomicBool,
    identity: OnceLock<LogIdentity>,
}

pub(crate) struct Directory {
    pub transport: Transport,
    /// Filled from the front and never emptied, so calls take no lock.
    nodes: [OnceLock<LogNode>; MAX_NODE_COUNT],
    leader_index: AtomicUsize,
    /// The highest term in which a node reported a leader.
    leader_term: Mutex<u64>,
}

impl Directory {
    pub fn iter_nodes(&self) -> impl Iterator<Item = &LogNode> {
        self.nodes.iter().map_while(OnceLock::get)
    }

    pub fn get_node(&self, index: usize) -> &LogNode {
        self.nodes[index].get().expect("the index is that of a known node")
    }

    /// Returns a further connection to a node, which the current runtime drives.
    pub fn create_peer(&self, index: usize) -> Peer<LogRequest> {
        let node = self.get_node(index);
        Peer::for_node(&self.transport, &node.name, node.peer.get_address())
    }

    pub fn get_leader_index(&self) -> usize {
        self.leader_index.load(Ordering::Relaxed)
    }

    /// A node that is already known is unchanged. Its peer follows the configuration file to a new address.
    fn add_node(&self, name: &NodeName, address: &str) {
        let create_node = || LogNode {
            name: name.clone(),
            peer: Peer::for_node(&self.transport, name, address),
            status_poll: Mutex::new((Instant::now(), Some(ConnectionTimeout::default()))),
            is_unreachable: AtomicBool::new(false),
            confirmation_rank: AtomicU64::new(0),
        };
        self.nodes.iter().find(|slot| slot.get_or_init(create_node).name == *name);
    }

    /// Asks each node for its status in the background, unless it was just asked.
    pub fn poll_statuses(self: &Arc<Self>) {
        let now = Instant::now();
        for (index, node) in self.iter_nodes().enumerate() {
            let (poll_time, timeout) = &mut *node.status_poll.lock();
            if let Some(timeout) = timeout.take_if(|_| now >= *poll_time + STATUS_POLL_INTERVAL / 2) {
                *poll_time = now;
                tokio::spawn(self.clone().poll_status(index, timeout));
            }
        }
    }

    async fn poll_status(self: Arc<Self>, index: usize, mut timeout: ConnectionTimeout) {
        let node = self.get_node(index);
        let status = timeout.request_status(&node.peer).await;
        node.is_unreachable.store(status.is_none(), Ordering::Relaxed);
        if let Some(status) = status {
            self.observe_status(&status);
        } else if self.iter_nodes().all(|node| node.is_unreachable.load(Ordering::Relaxed)) {
            // All may have been replaced. The configuration file is only a fallback: after a restore it may list the
            // nodes of another cluster, which a client that is bound to no history would accept.
            for node in self.transport.list_nodes().iter().filter(|node| node.role == Role::Log) {
                self.add_node(&node.name, &node.address);
            }
        }
        *node.status_poll.lock() = (Instant::now(), Some(timeout));
    }

    pub fn observe_status(&self, status: &LogStatus) {
        status.addresses.iter().for_each(|(name, address)| self.add_node(name, address));
        let mut leader_term = self.leader_term.lock();
        if let Some(index) = self.iter_nodes().position(|node| Some(&node.name) == status.leader.as_ref())
            && status.term >= *leader_term
        {
            *leader_term = status.term;
            self.leader_index.store(index, Ordering::Relaxed);
        }
    }
}

impl LogClient {
    /// Must be called inside a Tokio runtime.
    pub fn new(config: &ClusterConfig, transport: &Transport) -> Arc<Self> {
        let directory = Directory {
            transport: transport.clone(),
            nodes: [const { OnceLock::new() }; MAX_NODE_COUNT],
            leader_index: AtomicUsize::new(0),
            leader_term: Mutex::new(0),
        };
        config.iter_nodes(Role::Log).for_each(|node| directory.add_node(&node.name, &node.address));
        let retry_timeout = Duration::from_millis(config.settings.retry_timeout_ms);
        let (required_follower_count, has_follower_quorum, identity) = Default::default();
        Arc::new(Self {
            directory: Arc::new(directory),
            retry_timeout,
            required_follower_count,
            has_follower_quorum,
            identity,
        })
    }

    /// If a commit with writes fails with `DiskFull`, the log may have no record of it. It can never commit, but the
    /// caller must release its locks, and must not submit it again.
    pub async fn submit(&self, record: Record) -> Result<SubmitResponse> {
        self.submit_and_return_record(record).await.0
    }

    /// Like `submit`, for a caller that may change the record and submit it again.
    pub async fn submit_and_return_record(&self, record: Record) -> (Result<SubmitResponse>, Record) {
        let (request, deadline) = (SubmitOnce(record), Instant::now() + self.retry_timeout);
        match self.call_node(self.directory.get_leader_index(), &request, deadline).await {
            Err(error) if error.is_retryable() => {
                let (request, timeout) = (Submit(request.0), self.get_remaining_timeout(deadline, &error));
                (self.call_leader_with_timeout(&request, timeout).await, request.0)
            }
            result => (result, request.0),
        }
    }

    /// Returns the timeout for the attempts that follow `error`.
    fn get_remaining_timeout(&self, deadline: Instant, error: &Error) -> Duration {
        match error.message == DELAYED_WRITE_MESSAGE {
            true => self.retry_timeout,
            false => deadline.saturating_duration_since(Instant::now()),
        }
    }

    /// Resends `request` until a leader answers it, or fails with `Unavailable` after the retry timeout. Fails
    /// with `Unauthorized` at once if every node refuses the secret.
    pub async fn call_leader<C: Call<LogRequest>>(&self, request: &C) -> Result<C::Reply> {
        self.call_leader_with_timeout(request, self.retry_timeout).await
    }

    pub async fn call_leader_with_timeout<C: Call<LogRequest>>(
        &self,
        request: &C,
        timeout: Duration,
    ) -> Result<C::Reply> {
        let (directory, mut deadline) = (&self.directory, Instant::now() + timeout);
        loop {
            let (first_index, node_count) = (directory.get_leader_index(), directory.iter_nodes().count());
            let mut causes = Vec::new();
            for index in (first_index..node_count).chain(0..first_index) {
                match self.call_node(index, request, deadline).await {
                    Err(error) if error.message == DELAYED_WRITE_MESSAGE => {
                        deadline = Instant::now() + timeout.max(self.retry_timeout);
                        causes.push(error);
                        break;
                    }
                    Err(error) if error.is_retryable() => causes.push(error),
                    result => {
                        if index != first_index {
                            directory.leader_index.store(index, Ordering::Relaxed);
                        }
                        return result;
                    }
                }
            }
            if causes.iter().all(|cause| cause.kind == ErrorKind::Unauthorized) {
                return Err(causes.swap_remove(0));
            }
            directory.poll_statuses();
            if Instant::now() >= deadline {
                let causes: Vec<_> = causes.into_iter().map(|cause| cause.message).collect();
                return Err(error!(Unavailable, "no log leader answered within {timeout:.1?}: {}", causes.join("; ")));
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// Waits for one node's reply for as long as it is believed to lead.
    async fn call_node<C: Call<LogRequest>>(&self, index: usize, request: &C, deadline: Instant) -> Result<C::Reply> {
        let node = self.directory.get_node(index);
        let mut reply = std::pin::pin!(node.peer.call(request));
        loop {
            if let Ok(result) = tokio::time::timeout(STATUS_POLL_INTERVAL, &mut reply).await {
                return result;
            }
            self.directory.poll_statuses();
            if self.directory.get_leader_index() != index || Instant::now() >= deadline {
                return Err(error!(Unavailable, "{} did not reply", node.name));
            }
        }
    }
}
