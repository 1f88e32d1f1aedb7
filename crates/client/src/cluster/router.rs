//! Sends requests to the page servers of their shards, and retries them when those change.
//!
//! Calls have no timeout, since a lock wait has no bound. Instead, the connection to a server is closed when the
//! server loses a shard or fails a probe, which fails its pending calls.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use parking_lot::RwLock;
use smallvec::SmallVec;
use tokio::time::Instant;
use waterline_protocol::log::{GetLayout, ReadPosition};
use waterline_protocol::page::{PageRequest, Read};
use waterline_protocol::transport::{Call, Peer, Transport};
use waterline_protocol::{ClusterConfig, LogClient, Role};
use waterline_types::control::Layout;
use waterline_types::{Epoch, Error, ErrorKind, Lsn, NodeName, Result, SHARD_COUNT, ShardId, ShardSet, TableId, error};

const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Target {
    LockOwner,
    /// The lock owner first, since it caches the cold rows that a lock request may follow.
    AnyReplica,
}

struct Server {
    name: NodeName,
    peer: Peer<PageRequest>,
    is_suspected: AtomicBool,
}

/// Servers are indexes into `Router::servers`.
#[derive(Clone, Default)]
struct Route {
    epoch: Epoch,
    owner: Option<usize>,
    /// The owner is first.
    replicas: SmallVec<[usize; 3]>,
}

struct Routes {
    layout_lsn: Lsn,
    shards: Vec<Route>,
}

pub(crate) struct Router {
    log: Arc<LogClient>,
    servers: Vec<Server>,
    routes: RwLock<Routes>,
    schema_lsn: AtomicU64,
    retry_timeout: Duration,
}

impl Router {
    pub fn new(config: &ClusterConfig, transport: &Transport, log: Arc<LogClient>) -> Self {
        let servers = config.iter_nodes(Role::Pageserver).map(|node| Server {
            name: node.name.clone(),
            peer: Peer::new(transport, &node.address),
            is_suspected: AtomicBool::new(false),
        });
        Self {
            log,
            servers: servers.collect(),
            routes: RwLock::new(Routes { layout_lsn: Lsn::ZERO, shards: vec![Route::default(); SHARD_COUNT] }),
            schema_lsn: AtomicU64::new(0),
            retry_timeout: Duration::from_millis(config.settings.retry_timeout_ms),
        }
    }

    pub fn get_epoch(&self, shard: ShardId) -> Epoch {
        self.routes.read().shards[shard.to_index()].epoch
    }

    /// Returns the last known schema change. A lock owner must apply it before it grants a lock, because the
    /// transaction that creates a table fills it without locks.
    pub fn get_schema_lsn(&self) -> Lsn {
        Lsn(self.schema_lsn.load(Ordering::Relaxed))
    }

    pub fn observe_schema_change(&self, schema_lsn: Lsn) {
        self.schema_lsn.fetch_max(schema_lsn.0, Ordering::Relaxed);
    }

    /// Returns once the routes are those of `position` or newer.
    pub async fn advance_to(&self, position: &ReadPosition) -> Result<()> {
        self.observe_schema_change(position.schema_lsn);
        while self.routes.read().layout_lsn < position.layout_lsn {
            self.install_layout(&self.log.call_leader(&GetLayout).await?);
        }
        Ok(())
    }

    fn install_layout(&self, layout: &Layout) {
        let find_server = |name: &NodeName| self.servers.iter().position(|server| server.name == *name);
        let mut routes = self.routes.write();
        if layout.lsn <= routes.layout_lsn {
            return;
        }
        routes.layout_lsn = layout.lsn;
        for (route, placement) in routes.shards.iter_mut().zip(&layout.shards) {
            let owner = placement.owner.as_ref().and_then(|process| find_server(&process.node));
            if let Some(deposed_owner) = route.owner.filter(|_| route.epoch != placement.epoch) {
                self.servers[deposed_owner].peer.disconnect();
            }
            let others = placement.replicas.iter().filter_map(find_server).filter(|&index| Some(index) != owner);
            *route = Route { epoch: placement.epoch, owner, replicas: owner.into_iter().chain(others).collect() };
        }
    }

    pub async fn probe_servers(self: Arc<Self>) {
        let probe = &Read { table: TableId(0), keys: Vec::new(), lsn: Lsn::ZERO };
        let probe_server = async |server: &Server| {
            loop {
                let reply = tokio::time::timeout(PROBE_TIMEOUT, server.peer.call(probe)).await;
                if reply.is_err() {
                    server.peer.disconnect();
                }
                server.is_suspected.store(!matches!(reply, Ok(Ok(_))), Ordering::Relaxed);
                tokio::time::sleep(PROBE_INTERVAL).await;
            }
        };
        join_all(self.servers.iter().map(probe_server).collect::<Vec<_>>()).await;
    }

    fn choose_server(&self, route: &Route, target: Target, attempt: u32) -> Option<usize> {
        if target == Target::LockOwner {
            return route.owner;
        }
        let candidates = route.replicas.iter().copied().cycle().skip(attempt as usize).take(route.replicas.len());
        candidates.min_by_key(|&index| self.servers[index].is_suspected.load(Ordering::Relaxed))
    }

    fn group_shards(&self, shards: ShardSet, target: Target, attempt: u32) -> SmallVec<[(Option<usize>, ShardSet); 2]> {
        let routes = self.routes.read();
        let mut groups = SmallVec::<[(Option<usize>, ShardSet); 2]>::new();
        for shard in shards.iter() {
            let server = self.choose_server(&routes.shards[shard.to_index()], target, attempt);
            match groups.iter_mut().find(|(group_server, _)| *group_server == server) {
                Some((_, group)) => group.insert(shard),
                None => groups.push((server, ShardSet::from_iter([shard]))),
            }
        }
        groups
    }

    /// Sends `build_request(group)` to the server of each group of `shards`, in parallel, and passes each reply to
    /// `accept_reply`. A group is retried if its call or `accept_reply` fails with `Unavailable` or `WrongNode`.
    pub async fn call_shards<C: Call<PageRequest>>(
        &self,
        mut shards: ShardSet,
        target: Target,
        build_request: impl Fn(&ShardSet) -> C,
        mut accept_reply: impl FnMut(&ShardSet, C::Reply) -> Result<()>,
    ) -> Result<()> {
        let (mut attempt, mut first_failure) = (0, None);
        loop {
            let attempt_start = first_failure.map(|_| Instant::now());
            let groups = self.group_shards(shards, target, attempt);
            let calls = groups.iter().map(|(server, group)| {
                let call = server.map(|index| self.servers[index].peer.call(&build_request(group)));
                async move {
                    let Some(call) = call else { return Ok(Err(error!(Unavailable, "a shard has no page server"))) };
                    separate_retryable_error(call.await)
                }
            });
            let replies = try_join_all(calls.collect::<SmallVec<[_; 2]>>()).await?;
            let mut last_error = None;
            for ((_, group), reply) in groups.iter().zip(replies) {
                match separate_retryable_error(reply.and_then(|reply| accept_reply(group, reply)))? {
                    Ok(()) => group.iter().for_each(|shard| shards.remove(shard)),
                    Err(error) => last_error = Some(error),
                }
            }
            let Some(error) = last_error else { return Ok(()) };
            // An attempt that outlasted the timeout was a lock wait, so this failure is a new one.
            if attempt_start.is_none_or(|start| start.elapsed() > self.retry_timeout) {
                first_failure = Some(Instant::now());
            }
            if first_failure.is_some_and(|time| time.elapsed() > self.retry_timeout) {
                return Err(error!(Unavailable, "no page server answered within {:?}: {error}", self.retry_timeout));
            }
            tokio::time::sleep((RETRY_INTERVAL * attempt).min(MAX_RETRY_INTERVAL)).await;
            attempt += 1;
        }
    }
}

/// The outer error is final, and the inner one calls for a retry.
fn separate_retryable_error<T>(result: Result<T>) -> Result<Result<T, Error>> {
    match result {
        Err(error) if !matches!(error.kind, ErrorKind::Unavailable | ErrorKind::WrongNode) => Err(error),
        result => Ok(result),
    }
}
