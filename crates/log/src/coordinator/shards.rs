//! Moves the layout toward the ideal placement, one safe step at a time.
//!
//! A new replica is added beside the old ones, and those are dropped only when it reports the shard as ready. A
//! working lock owner is replaced only after it has drained the shard, unless it is degraded. Its successor
//! then recovers the locks.
//!
//! **Invariant.** The owner is one of the replicas, however long it is silent. A server drops the locks of a shard that
//! it loses, and only a change of owner ends their epoch.

use waterline_types::control::{Layout, ShardPlacement};
use waterline_types::record::ShardAssignment;
use waterline_types::{NodeName, ProcessId, Record, ShardId, ShardSet};

use super::health::Condition;
use super::placement::place_shards;
use super::{Coordinator, NodeRecord, PageServerSite};
use crate::consensus::TICK_MS;
use crate::node::EXPIRY_PERIOD_TICKS;

/// The silence after which a page server's shards are copied elsewhere. A restart takes less.
const REPLACEMENT_TICKS: u64 = 30_000 / TICK_MS;
/// How long a planned move waits for a shard to have no locks. Then the successor recovers them.
const MAX_DRAIN_TICKS: u64 = 10_000 / TICK_MS;
/// How long a new leader keeps a shard that has never had an owner for its preferred server, which is still starting.
const FIRST_OWNER_TICKS: u64 = 10_000 / TICK_MS;

impl Coordinator {
    pub(super) fn assign_shards(&mut self, layout: &Layout) -> Vec<Record> {
        self.update_ideal_replicas();
        let is_drain_overdue = self.tick_count - self.drain_start_tick > MAX_DRAIN_TICKS;
        let (mut assignments, mut draining_shards) = (Vec::new(), ShardSet::EMPTY);
        for ((shard, placement), ideal) in ShardId::iter_all().zip(&layout.shards).zip(&self.ideal_replicas) {
            let mut owner = self.choose_owner(shard, placement, &ideal[0]);
            let is_planned_move = owner != placement.owner.as_ref()
                && self.is_owner_working(shard, placement)
                && placement.owner.as_ref().is_some_and(|owner| self.needs_drain(owner));
            if is_planned_move && !(is_drain_overdue && layout.draining_shards.contains(shard)) {
                draining_shards.insert(shard);
                owner = placement.owner.as_ref();
            }
            assignments.extend(self.assign_shard(shard, placement, owner, ideal));
        }
        if !draining_shards.is_subset(&layout.draining_shards) {
            self.drain_start_tick = self.tick_count;
        }
        let mut records = Vec::new();
        if !assignments.is_empty() {
            let is_move = |new: &&ShardAssignment| new.owner != layout.shards[new.shard.to_index()].owner;
            metrics::counter!("waterline_log_owner_changes_total")
                .increment(assignments.iter().filter(is_move).count() as u64);
            let names = || self.options.page_servers.iter().map(|server| &server.name);
            let unresponsive: Vec<_> = names().filter(|name| !self.is_responsive(name)).collect();
            let stalled: Vec<_> =
                names().filter(|name| self.nodes.get(*name).is_some_and(|record| record.replay.is_stalled)).collect();
            tracing::info!(shard_count = assignments.len(), ?unresponsive, ?stalled, "reassigning shards");
            records.push(Record::AssignShards(assignments));
        }
        records.extend((draining_shards != layout.draining_shards).then_some(Record::DrainShards(draining_shards)));
        records
    }

    /// Addresses are never withdrawn, since a removed server keeps its shards until they have moved.
    ///
    /// The record is repeated once per expiry period. It causes a fold, without which an idle log cannot be truncated.
    pub(super) fn publish_addresses(&self, layout: &Layout) -> Option<Record> {
        let servers = self.options.page_servers.iter();
        let mut changes =
            servers.filter(|server| layout.addresses.get(&server.name) != Some(&server.address)).peekable();
        if changes.peek().is_none() && !self.tick_count.is_multiple_of(EXPIRY_PERIOD_TICKS) {
            return None;
        }
        let mut addresses = layout.addresses.clone();
        addresses.extend(changes.map(|server| (server.name.clone(), server.address.clone())));
        Some(Record::SetAddresses(addresses))
    }

    fn update_ideal_replicas(&mut self) {
        let is_present = |server: &&PageServerSite| self.get_ticks_since_heartbeat(&server.name) < REPLACEMENT_TICKS;
        let servers = self.options.page_servers.iter().filter(is_present);
        if servers.clone().next().is_some() && !servers.clone().eq(&self.placed_servers) {
            self.placed_servers = servers.cloned().collect();
            self.ideal_replicas = place_shards(&self.placed_servers);
        }
    }

    fn assign_shard(
        &self,
        shard: ShardId,
        placement: &ShardPlacement,
        owner: Option<&ProcessId>,
        ideal: &[NodeName],
    ) -> Option<ShardAssignment> {
        let is_ideal = placement.replicas == ideal && owner == placement.owner.as_ref();
        if is_ideal && ideal.iter().any(|node| self.is_alive(node)) {
            return None;
        }
        let is_move_complete = ideal.iter().all(|node| self.get_ready_record(node, shard).is_some());
        let is_needed = |node: &&NodeName| {
            let is_owner = owner.is_some_and(|owner| owner.node == **node);
            !ideal.contains(node) && (is_owner || self.is_alive(node) && !is_move_complete)
        };
        let mut replicas: Vec<NodeName> =
            ideal.iter().chain(placement.replicas.iter().filter(is_needed)).cloned().collect();
        if !replicas.iter().any(|node| self.is_alive(node)) {
            replicas.extend(self.choose_substitute(shard));
        }
        let is_changed = replicas != placement.replicas || owner != placement.owner.as_ref();
        is_changed.then(|| ShardAssignment { shard, replicas, owner: owner.cloned() })
    }

    /// A working owner yields only to the preferred one, unless it is degraded or was asked to hand over.
    fn choose_owner<'a>(
        &'a self,
        shard: ShardId,
        placement: &'a ShardPlacement,
        preferred: &NodeName,
    ) -> Option<&'a ProcessId> {
        let get_candidate = |node: &NodeName| {
            let record = self.get_ready_record(node, shard).filter(|_| placement.replicas.contains(node));
            record.filter(|record| self.is_responsive(node) && self.can_take_duty(record, placement.owner.as_ref()))
        };
        let can_keep_shard = |owner: &&ProcessId| self.can_keep_duty(owner) && self.is_owner_working(shard, placement);
        let is_proven = |record: &&NodeRecord| record.probation_end_tick <= self.tick_count && !record.replay.is_slow;
        let candidates = placement.replicas.iter().filter_map(get_candidate);
        let successor = match placement.owner.as_ref() {
            Some(owner) if can_keep_shard(&owner) => match self.health.get_verdict(&owner.node) {
                Condition::Healthy => {
                    get_candidate(preferred).filter(is_proven).filter(|_| self.health.can_regain_duties(preferred))
                }
                _ => candidates
                    .filter(is_proven)
                    .find(|record| self.health.should_replace(&owner.node, &record.heartbeat.process.node)),
            },
            Some(owner) if self.can_keep_duty(owner) && !self.is_responsive(&owner.node) => {
                { candidates }.find(|record| self.has_stable_contact(record) && !record.replay.is_stalled)
            }
            // Replicas often stall for one reason, and the first to recover must not take every shard.
            Some(owner) if self.is_stalled(owner) && self.can_keep_duty(owner) => { candidates }.find(is_proven),
            None if self.tick_count < FIRST_OWNER_TICKS && self.is_alive(preferred) => get_candidate(preferred),
            _ => candidates.min_by_key(|record| {
                let condition = self.health.get_verdict(&record.heartbeat.process.node);
                (record.replay.is_stalled, condition, self.is_handing_over(record))
            }),
        };
        successor.map(|record| &record.heartbeat.process).or(placement.owner.as_ref())
    }

    /// Whether transactions may hold locks at the owner.
    fn is_owner_working(&self, shard: ShardId, placement: &ShardPlacement) -> bool {
        placement.owner.as_ref().is_some_and(|owner| {
            let is_ready = |NodeRecord { heartbeat, replay, .. }: &NodeRecord| {
                heartbeat.process == *owner && heartbeat.ready_shards.contains(shard) && !replay.is_stalled
            };
            self.is_responsive(&owner.node) && self.nodes.get(&owner.node).is_none_or(is_ready)
        })
    }

    /// A degraded owner would delay every transaction during a drain, and clients cannot end those of an unreachable one.
    fn needs_drain(&self, owner: &ProcessId) -> bool {
        match self.health.get_verdict(&owner.node) {
            Condition::Healthy => true,
            Condition::Slow => self.get_record(owner).is_some_and(|record| record.heartbeat.has_escalated_locks),
            Condition::Unreachable => false,
        }
    }

    fn is_stalled(&self, process: &ProcessId) -> bool {
        self.get_record(process).is_some_and(|record| record.replay.is_stalled)
    }

    /// Returns a live server for a shard that has lost all its replicas.
    fn choose_substitute(&self, shard: ShardId) -> Option<NodeName> {
        let names = self.options.page_servers.iter().map(|server| &server.name);
        let live_names: Vec<&NodeName> = names.filter(|name| self.is_alive(name)).collect();
        Some(live_names[shard.to_index().checked_rem(live_names.len())?].clone())
    }

    fn get_ready_record(&self, node: &NodeName, shard: ShardId) -> Option<&NodeRecord> {
        self.nodes.get(node).filter(|record| record.heartbeat.ready_shards.contains(shard) && self.is_alive(node))
    }
}
