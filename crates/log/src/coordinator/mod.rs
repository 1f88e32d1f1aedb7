//! Failure detection and failover, run by the log leader.
//!
//! Its decisions affect only availability: each is a log record, and the log rejects the work of whoever it replaced.
//! It keeps nothing across terms. Time is counted in ticks that the leader has processed, so a leader that stalls does
//! not blame the others for the heartbeats that it missed.

pub(crate) mod health;
mod placement;
mod replay_lag;
mod sessions;
mod shards;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

use waterline_protocol::Role;
use waterline_protocol::log::{HEARTBEAT_INTERVAL, NodeHeartbeat, UNTIERED_LIMIT_PERCENT};
use waterline_types::record::SingletonRole;
use waterline_types::{ControlState, Lsn, NodeName, ProcessId, Record, Result, SessionId, error};

use self::health::{Activity, HealthPolicy};
pub use self::placement::PageServerSite;
use self::replay_lag::ReplayState;
use self::sessions::SessionContact;
use crate::consensus::TICK_MS;
use crate::node::DiskUsage;

/// The time without a heartbeat after which a node is replaced. One whose port refuses connections is replaced at once.
const NODE_TIMEOUT_TICKS: u64 = 1800 / TICK_MS;
/// A page server loses its locks sooner, if the heartbeats of the other replica have kept arriving.
const OWNER_TIMEOUT_TICKS: u64 = 600 / TICK_MS;
/// The time without a heartbeat after which a node's port is probed.
const SUSPICION_TICKS: u64 = HEARTBEAT_INTERVAL.as_millis() as u64 * 2 / TICK_MS;
/// A longer gap between two heartbeats is not explained by a slow packet.
const MAX_HEARTBEAT_GAP_TICKS: u64 = 300 / TICK_MS;
/// A page server whose request threads have sent no heartbeat for this long is busy or stalled.
const BUSY_TICKS: u64 = 500 / TICK_MS;
/// The time that others get to find a new leader.
const DISCOVERY_TICKS: u64 = 300 / TICK_MS;
/// How long a process that timed out or stalled must work again before it gets its shards back.
const PROBATION_TICKS: u64 = 10_000 / TICK_MS;
/// How long a hand-over keeps duties from a process that does not restart after all.
const HAND_OVER_TICKS: u64 = 60_000 / TICK_MS;
/// A process that is still running this long after its hand-over may take the duties of one that hands over later.
const HAND_OVER_GRACE_TICKS: u64 = 10_000 / TICK_MS;
/// How long an active transcoder or metadata service may report a problem before a standby is tried. If the cause is
/// shared, as in an outage of the object store, they take turns at this interval.
const PROBLEM_TIMEOUT_TICKS: u64 = 15_000 / TICK_MS;

#[derive(Clone, Debug)]
pub struct CoordinatorOptions {
    pub page_servers: Vec<PageServerSite>,
    /// The transcoders and metadata services of the configuration. Other nodes look for an active one only among them.
    pub singleton_nodes: Vec<NodeName>,
    pub session_timeout_ms: u64,
    /// The room on a transcoder's disk for the intents of undecided transactions.
    pub max_open_intent_bytes: u64,
}

struct NodeRecord {
    heartbeat: NodeHeartbeat,
    heartbeat_tick: u64,
    /// When the last heartbeat arrived that was not a repetition.
    original_heartbeat_tick: u64,
    /// Since this tick no gap between heartbeats has exceeded [`MAX_HEARTBEAT_GAP_TICKS`].
    contact_start_tick: u64,
    /// Since this tick every heartbeat has reported a problem.
    problem_start_tick: Option<u64>,
    is_refusing_connections: bool,
    replay: ReplayState,
    /// Until this tick the process takes duties only from dead ones.
    probation_end_tick: u64,
    /// Until this tick the process gives up its duties.
    hand_over_end_tick: u64,
}

/// What a new leader knows of a node before its first heartbeat.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FirstContact {
    /// A repeated heartbeat arrived at this tick, so the process runs but is busy.
    Repetition(u64),
    RefusedConnection,
}

pub(crate) struct Coordinator {
    pub options: CoordinatorOptions,
    pub health: HealthPolicy,
    /// Set while a fault of the leader may be why sessions are silent.
    pub is_fencing_suspended: bool,
    /// Lock-free commits wait for the marks of these.
    pub unreported_sessions: Vec<SessionId>,
    tick_count: u64,
    nodes: BTreeMap<NodeName, NodeRecord>,
    /// Has no key of `nodes`.
    first_contacts: BTreeMap<NodeName, FirstContact>,
    session_contacts: BTreeMap<SessionId, SessionContact>,
    /// The servers that `ideal_replicas` was computed for.
    placed_servers: Vec<PageServerSite>,
    ideal_replicas: Vec<Vec<NodeName>>,
    /// When a shard last began to drain.
    drain_start_tick: u64,
    /// The committed position at each recent tick, newest first.
    committed_lsns: VecDeque<Lsn>,
}

impl Coordinator {
    pub fn new(options: CoordinatorOptions) -> Self {
        Self {
            options,
            health: HealthPolicy::default(),
            is_fencing_suspended: false,
            unreported_sessions: Vec::new(),
            tick_count: 0,
            nodes: BTreeMap::new(),
            first_contacts: BTreeMap::new(),
            session_contacts: BTreeMap::new(),
            placed_servers: Vec::new(),
            ideal_replicas: Vec::new(),
            drain_start_tick: 0,
            committed_lsns: VecDeque::new(),
        }
    }

    pub fn record_heartbeat(&mut self, heartbeat: NodeHeartbeat) {
        let name = heartbeat.process.node.clone();
        let previous = self.get_record(&heartbeat.process);
        let repeated = previous.filter(|_| heartbeat.is_repetition);
        let original_heartbeat_tick = repeated.map_or(self.tick_count, |record| record.original_heartbeat_tick);
        let heartbeat = match (heartbeat.is_repetition, previous) {
            (false, _) => heartbeat,
            (true, Some(record)) => record.heartbeat.clone(),
            (true, None) => {
                if !self.nodes.contains_key(&name) {
                    self.first_contacts.insert(name, FirstContact::Repetition(self.tick_count));
                }
                return;
            }
        };
        // A server that is still starting has no shards to be late for.
        let is_serving = !heartbeat.ready_shards.is_empty();
        let replay =
            if is_serving { self.assess_replay(heartbeat.applied_lsn, previous) } else { ReplayState::default() };
        let (probation_end_tick, hand_over_end_tick) = match previous {
            Some(record) if self.is_responsive(&name) && !replay.is_stalled => {
                (record.probation_end_tick, record.hand_over_end_tick)
            }
            Some(record) => (self.tick_count + PROBATION_TICKS, record.hand_over_end_tick),
            None => (0, 0),
        };
        let heartbeat_tick = self.tick_count;
        let continued = previous.filter(|record| heartbeat_tick - record.heartbeat_tick <= MAX_HEARTBEAT_GAP_TICKS);
        let problem_start_tick = previous.and_then(|record| record.problem_start_tick).unwrap_or(heartbeat_tick);
        let record = NodeRecord {
            problem_start_tick: heartbeat.problem.as_ref().map(|_| problem_start_tick),
            heartbeat,
            heartbeat_tick,
            original_heartbeat_tick,
            contact_start_tick: continued.map_or(heartbeat_tick, |record| record.contact_start_tick),
            is_refusing_connections: false,
            replay,
            probation_end_tick,
            hand_over_end_tick,
        };
        self.first_contacts.remove(&name);
        self.nodes.insert(name, record);
    }

    pub fn report_dead_node(&mut self, node: &NodeName) {
        let is_suspected = self.has_missed_heartbeat(node);
        if let Some(record) = self.nodes.get_mut(node) {
            record.is_refusing_connections = is_suspected;
        } else if !self.options.page_servers.iter().any(|server| server.name == *node) {
            self.record_refusing_client(node);
        } else if is_suspected {
            self.first_contacts.entry(node.clone()).or_insert(FirstContact::RefusedConnection);
        }
    }

    pub fn list_suspected_page_servers(&self) -> Vec<NodeName> {
        let names = self.iter_live_nodes(Role::Pageserver).map(|record| &record.heartbeat.process.node);
        let unknown_names = self.options.page_servers.iter().map(|server| &server.name).filter(|name| {
            !self.nodes.contains_key(*name) && !self.first_contacts.contains_key(*name) && self.is_alive(name)
        });
        names.chain(unknown_names).filter(|name| self.has_missed_heartbeat(name)).cloned().collect()
    }

    fn has_missed_heartbeat(&self, node: &NodeName) -> bool {
        self.tick_count - self.nodes.get(node).map_or(0, |record| record.heartbeat_tick) >= SUSPICION_TICKS
    }

    /// Such a node loses its locks at once, but keeps its replicas until the timeout, because it may be about to start.
    fn has_refused_first_contact(&self, node: &NodeName) -> bool {
        self.first_contacts.get(node) == Some(&FirstContact::RefusedConnection)
    }

    /// Succeeds once `state` gives `node` no duty.
    pub fn hand_over(&mut self, node: &NodeName, state: &ControlState) -> Result<()> {
        if let Some(record) = self.nodes.get_mut(node) {
            record.hand_over_end_tick = self.tick_count + HAND_OVER_TICKS;
        }
        let owners = state.layout.shards.iter().filter_map(|placement| placement.owner.as_ref());
        let mut processes = owners.chain(state.layout.singletons.values().map(|(process, _)| process));
        if processes.any(|process| process.node == *node) {
            return Err(error!(Unavailable, "no other node has taken over from {node} yet"));
        }
        Ok(())
    }

    /// Returns the records to append. `state` must include those of earlier ticks.
    pub fn tick(&mut self, state: &ControlState) -> Vec<Record> {
        self.tick_count += 1;
        self.health.tick();
        self.assess_page_servers();
        let mut records = if self.is_fencing_suspended { Vec::new() } else { self.fence_expired_sessions(state) };
        records.extend(self.publish_addresses(&state.layout));
        records.extend(self.assign_shards(&state.layout));
        records.extend(self.activate_singleton(state, SingletonRole::Transcoder, Role::Transcoder));
        records.extend(self.activate_singleton(state, SingletonRole::Metadata, Role::Metadata));
        records
    }

    fn assess_page_servers(&mut self) {
        let is_any_saturated = self.iter_live_nodes(Role::Pageserver).any(|record| record.heartbeat.is_saturated);
        for (name, _) in self.nodes.iter().filter(|(_, record)| record.heartbeat.role == Role::Pageserver) {
            let activity = match self.is_serving(name) {
                false => Activity::NotServing,
                true if is_any_saturated => Activity::Saturated,
                true => Activity::Normal,
            };
            self.health.assess_node(name, activity);
        }
    }

    /// Whether `node` is a page server that has shards and whose request threads run.
    pub fn is_serving(&self, node: &NodeName) -> bool {
        self.nodes.get(node).is_some_and(|record| {
            !record.heartbeat.ready_shards.is_empty() && self.tick_count - record.original_heartbeat_tick <= BUSY_TICKS
        })
    }

    fn activate_singleton(&self, state: &ControlState, singleton: SingletonRole, role: Role) -> Option<Record> {
        let current = state.layout.singletons.get(&singleton).map(|(process, _)| process);
        let working_process = current.filter(|process| self.can_keep_duty(process));
        let is_configured = |process: &ProcessId| self.options.singleton_nodes.contains(&process.node);
        let is_candidate = |record: &&NodeRecord| {
            let is_better = |holder| {
                let holder_rank = (is_configured(holder), !self.has_lasting_problem(holder));
                record.heartbeat.problem.is_none() && (is_configured(&record.heartbeat.process), true) > holder_rank
            };
            self.can_take_duty(record, current) && working_process.is_none_or(is_better)
        };
        let candidates = self.iter_live_nodes(role).filter(is_candidate);
        let process = candidates
            .min_by_key(|record| {
                (
                    !is_configured(&record.heartbeat.process),
                    self.is_handing_over(record),
                    record.heartbeat.problem.is_some(),
                )
            })?
            .heartbeat
            .process
            .clone();
        tracing::info!(?singleton, node = %process.node, "activating");
        Some(Record::Activate { role: singleton, process })
    }

    pub fn list_page_server_disks(&self) -> Vec<DiskUsage> {
        let describe = |NodeRecord { heartbeat, .. }: &NodeRecord| DiskUsage {
            node: heartbeat.process.node.clone(),
            untiered_bytes: heartbeat.untiered_bytes,
            limit_bytes: heartbeat.disk_budget_bytes / 100 * UNTIERED_LIMIT_PERCENT,
        };
        let disks = self.iter_live_nodes(Role::Pageserver).map(describe);
        disks.filter(|disk| disk.limit_bytes > 0).collect()
    }

    /// Returns whether the transcoders or the metadata services are all down or report a problem.
    pub fn is_tiering_stopped(&self) -> bool {
        let is_stopped =
            |role| self.iter_live_nodes(role).all(|record| record.heartbeat.get_tiering_problem().is_some());
        is_stopped(Role::Transcoder) || is_stopped(Role::Metadata)
    }

    /// Returns the likeliest reason why data is not being tiered.
    pub fn describe_tiering_delay(&self, state: &ControlState) -> String {
        for (role, role_name) in [(Role::Transcoder, "transcoder"), (Role::Metadata, "metadata service")] {
            if self.iter_live_nodes(role).next().is_none() {
                return format!("no {role_name} is running");
            }
        }
        let roles = [Role::Transcoder, Role::Metadata, Role::Pageserver];
        for NodeRecord { heartbeat, .. } in roles.into_iter().flat_map(|role| self.iter_live_nodes(role)) {
            if let Some(problem) = heartbeat.get_tiering_problem() {
                return format!("{} reports: {problem}", heartbeat.process.node);
            }
        }
        if state.get_restart_lsn() <= state.watermark.lsn && !state.open_intents.is_empty() {
            return "a large transaction is still being written".to_owned();
        }
        "the transcoder is slower than the writes".to_owned()
    }

    fn iter_live_nodes(&self, role: Role) -> impl Iterator<Item = &NodeRecord> {
        let live_nodes = self.nodes.iter().filter(|(name, _)| self.is_alive(name));
        live_nodes.map(|(_, record)| record).filter(move |record| record.heartbeat.role == role)
    }

    /// Returns the record of the node only if `process` is its latest run.
    fn get_record(&self, process: &ProcessId) -> Option<&NodeRecord> {
        self.nodes.get(&process.node).filter(|record| record.heartbeat.process == *process)
    }

    fn get_ticks_since_heartbeat(&self, node: &NodeName) -> u64 {
        let get_first_contact_tick = || match self.first_contacts.get(node) {
            Some(&FirstContact::Repetition(tick)) => tick.max(DISCOVERY_TICKS),
            _ => DISCOVERY_TICKS,
        };
        let heartbeat_tick = self.nodes.get(node).map_or_else(get_first_contact_tick, |record| record.heartbeat_tick);
        self.tick_count.saturating_sub(heartbeat_tick)
    }

    /// A node that a new leader has not heard from yet is presumed alive.
    fn is_alive(&self, node: &NodeName) -> bool {
        self.get_ticks_since_heartbeat(node) <= NODE_TIMEOUT_TICKS
            && self.nodes.get(node).is_none_or(|record| !record.is_refusing_connections)
    }

    fn is_responsive(&self, node: &NodeName) -> bool {
        self.is_alive(node)
            && self.get_ticks_since_heartbeat(node) <= OWNER_TIMEOUT_TICKS
            && !self.has_refused_first_contact(node)
    }

    /// Shows that the heartbeats that another process has missed were not lost to a fault of the leader's own network.
    fn has_stable_contact(&self, record: &NodeRecord) -> bool {
        self.tick_count - record.heartbeat_tick <= MAX_HEARTBEAT_GAP_TICKS
            && record.heartbeat_tick - record.contact_start_tick >= MAX_HEARTBEAT_GAP_TICKS
    }

    fn has_lasting_problem(&self, process: &ProcessId) -> bool {
        let start_tick = self.get_record(process).and_then(|record| record.problem_start_tick);
        start_tick.is_some_and(|tick| self.tick_count - tick >= PROBLEM_TIMEOUT_TICKS)
    }

    fn is_handing_over(&self, record: &NodeRecord) -> bool {
        self.tick_count < record.hand_over_end_tick
    }

    /// A process that has handed over takes a duty only if its `holder` has failed, or has asked to hand over much later.
    fn can_take_duty(&self, record: &NodeRecord, holder: Option<&ProcessId>) -> bool {
        let is_replaceable = |holder: &ProcessId| match self.nodes.get(&holder.node) {
            _ if *holder == record.heartbeat.process => false,
            _ if !self.is_responsive(&holder.node) => true,
            None => false,
            Some(other) => {
                other.heartbeat.process != *holder
                    || other.replay.is_stalled
                    || record.hand_over_end_tick + HAND_OVER_GRACE_TICKS <= other.hand_over_end_tick
            }
        };
        !self.is_handing_over(record) || holder.is_none_or(is_replaceable)
    }

    fn can_keep_duty(&self, process: &ProcessId) -> bool {
        let is_current = |record: &NodeRecord| record.heartbeat.process == *process && !self.is_handing_over(record);
        self.is_alive(&process.node)
            && !self.has_refused_first_contact(&process.node)
            && self.nodes.get(&process.node).is_none_or(is_current)
    }
}
