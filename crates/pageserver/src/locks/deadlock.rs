//! Deadlock detection on the wait-for graph of all page servers and compute nodes.
//!
//! The servers' edges are not collected at one instant, so one collection can show a cycle that never existed. An edge
//! of one request that is in two consecutive collections existed between them, so a cycle of such edges is real.
//!
//! A deposed owner keeps its locks until it replays the change, although they block nobody. So the edges of a server
//! count only if its epochs are still current after both collections.

use std::collections::{BTreeMap, BTreeSet};

use waterline_protocol::page::{Participant, WaitEdge, WaitGraph};
use waterline_types::{Epoch, ShardId};

type Graph = BTreeMap<Participant, Vec<WaitEdge>>;

#[derive(Debug, Default)]
pub struct DeadlockDetector {
    previous_collection: Vec<WaitGraph>,
    last_collection: Vec<WaitGraph>,
}

impl DeadlockDetector {
    /// Takes the servers' graphs from a collection that began after the previous one ended.
    pub fn add_collection(&mut self, graphs: Vec<WaitGraph>) {
        self.previous_collection = std::mem::replace(&mut self.last_collection, graphs);
    }

    /// Returns a waiting request of each victim. `is_current` must reflect a layout read after the last collection.
    ///
    /// The victim of a cycle is its greatest soft edge, or else its greatest member whose wait can fail, so all servers choose the same one.
    pub fn find_victims(&self, is_current: impl Fn(ShardId, Epoch) -> bool) -> Vec<WaitEdge> {
        let collect_edges = |graphs: &[WaitGraph]| -> BTreeSet<WaitEdge> {
            let is_valid = |graph: &&WaitGraph| graph.epochs.iter().all(|&(shard, epoch)| is_current(shard, epoch));
            graphs.iter().filter(is_valid).flat_map(|graph| &graph.edges).copied().collect()
        };
        let edges = &collect_edges(&self.previous_collection) & &collect_edges(&self.last_collection);
        let deadlocked = find_deadlocked_vertices(&edges);
        let mut graph = Graph::new();
        let mut kept_graph = Graph::new();
        let (soft_edges, hard_edges): (Vec<_>, Vec<_>) =
            edges.into_iter().filter(|edge| deadlocked.contains(&edge.holder)).partition(|edge| edge.is_soft);
        for edge in hard_edges {
            if edge.can_fail { &mut graph } else { &mut kept_graph }.entry(edge.waiter).or_default().push(edge);
        }
        // Waiters join in ascending order, so a cycle is found when its greatest member joins.
        let mut victims = Vec::new();
        for (waiter, edges) in graph.into_iter().chain(soft_edges.into_iter().map(|edge| (edge.waiter, vec![edge]))) {
            match edges.iter().find(|edge| is_reachable(&kept_graph, edge.holder, waiter)) {
                Some(edge) => victims.push(*edge),
                None => kept_graph.entry(waiter).or_default().extend(edges),
            }
        }
        victims
    }
}

/// Returns the vertices from which a cycle is reachable, by removing those that wait for nothing until none is left.
fn find_deadlocked_vertices(edges: &BTreeSet<WaitEdge>) -> BTreeSet<Participant> {
    let mut edge_counts = BTreeMap::<Participant, usize>::new();
    let mut waiters_by_holder = BTreeMap::<Participant, Vec<Participant>>::new();
    for edge in edges {
        *edge_counts.entry(edge.waiter).or_default() += 1;
        waiters_by_holder.entry(edge.holder).or_default().push(edge.waiter);
    }
    let mut removed: Vec<_> = waiters_by_holder.keys().filter(|holder| !edge_counts.contains_key(holder)).collect();
    while let Some(holder) = removed.pop() {
        for waiter in waiters_by_holder.get(holder).into_iter().flatten() {
            let edge_count = edge_counts.get_mut(waiter).expect("every waiter was counted");
            *edge_count -= 1;
            removed.extend((*edge_count == 0).then_some(waiter));
        }
    }
    edge_counts.into_iter().filter(|&(_, edge_count)| edge_count > 0).map(|(waiter, _)| waiter).collect()
}

fn is_reachable(graph: &Graph, source: Participant, target: Participant) -> bool {
    let mut visited = BTreeSet::from([source]);
    let mut pending = vec![source];
    while let Some(waiter) = pending.pop() {
        let holders = graph.get(&waiter).into_iter().flatten().map(|edge| edge.holder);
        pending.extend(holders.filter(|&holder| visited.insert(holder)));
    }
    visited.contains(&target)
}
