//! Moves the layout toward the ideal placement, one safe step at a time.
//!
//! A new replica is added beside the old ones, and those are dropped only when it reports the shard as ready.

use waterline_types::control::{Layout, ShardPlacement};
use waterline_types::record::ShardAssignment;
use waterline_types::{NodeName, ProcessId, Record, ShardId};

use super::placement::place_shards;
use super::{Coordinator, NodeRecord, PageServerSite};
use crate::consensus::TICK_MS;

/// The silence after which a page server's shards are copied elsewhere. A restart takes less.
const REPLACEMENT_TICKS: u64 = 30_000 / TICK_MS;

impl Coordinator {
    pub(super) fn assign_shards(&mut self, layout: &Layout) -> Option<Record> {
        self.update_ideal_replicas();
        let shards = ShardId::iter_all().zip(&layout.shards).zip(&self.ideal_replicas);
        let assignments: Vec<ShardAssignment> =
            shards.filter_map(|((shard, placement), ideal)| self.assign_shard(shard, placement, ideal)).collect();
        if assignments.is_empty() {
            return None;
        }
        tracing::info!(shard_count = assignments.len(), "reassigning shards");
        Some(Record::AssignShards(assignments))
    }

    /// Addresses are never withdrawn, since a removed server keeps its shards until they have moved.
    pub(super) fn publish_addresses(&self, layout: &Layout) -> Option<Record> {
        let servers = self.options.page_servers.iter();
        let mut changes =
            servers.filter(|server| layout.addresses.get(&server.name) != Some(&server.address)).peekable();
        changes.peek()?;
        let mut addresses = layout.addresses.clone();
        addresses.extend(changes.map(|server| (server.name.clone(), server.address.clone())));
        Some(Record::SetAddresses(addresses))
    }

    fn update_ideal_replicas(&mut self) {
        let is_present = |server: &&PageServerSite| self.get_silent_ticks(&server.name) < REPLACEMENT_TICKS;
        let servers = self.options.page_servers.iter().filter(is_present);
        if servers.clone().next().is_some() && !servers.clone().eq(&self.placed_servers) {
            self.placed_servers = servers.cloned().collect();
            self.ideal_replicas = place_shards(&self.placed_servers);
        }
    }

    fn assign_shard(&self, shard: ShardId, placement: &ShardPlacement, ideal: &[NodeName]) -> Option<ShardAssignment> {
        let owner = self.choose_owner(shard, placement, &ideal[0]);
        if placement.replicas == ideal && owner == placement.owner.as_ref() {
            // The common case, unless every replica is dead.
            if ideal.iter().any(|node| self.is_alive(node)) {
                return None;
            }
        }
        let is_move_complete = ideal.iter().all(|node| self.get_ready_record(node, shard).is_some());
        let is_needed = |node: &&NodeName| {
            let is_owner = owner.is_some_and(|owner| owner.node == **node);
            !ideal.contains(node) && self.is_alive(node) && (is_owner || !is_move_complete)
        };
        let mut replicas: Vec<NodeName> =
            ideal.iter().chain(placement.replicas.iter().filter(is_needed)).cloned().collect();
        if !replicas.iter().any(|node| self.is_alive(node)) {
            replicas.extend(self.choose_substitute(shard));
        }
        let is_changed = replicas != placement.replicas || owner != placement.owner.as_ref();
        is_changed.then(|| ShardAssignment { shard, replicas, owner: owner.cloned() })
    }

    /// A change of owner fails the transactions that hold locks in the shard, so a working owner yields only to the
    /// preferred one.
    fn choose_owner<'a>(
        &'a self,
        shard: ShardId,
        placement: &'a ShardPlacement,
        preferred: &NodeName,
    ) -> Option<&'a ProcessId> {
        let get_candidate = |node: &NodeName| {
            let record = self.get_ready_record(node, shard).filter(|_| placement.replicas.contains(node));
            record.filter(|record| !self.is_draining(record))
        };
        let is_working = |owner: &&ProcessId| {
            self.can_keep_duty(owner)
                && self.get_record(owner).is_none_or(|record| record.heartbeat.ready_shards.contains(shard))
        };
        let successor = match placement.owner.as_ref().filter(is_working) {
            Some(_) => get_candidate(preferred).filter(|record| record.probation_end_tick <= self.tick_count),
            None => placement.replicas.iter().find_map(get_candidate),
        };
        successor.map(|record| &record.heartbeat.process).or(placement.owner.as_ref())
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
