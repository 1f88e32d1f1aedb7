//! Deadlock detection on the wait-for graph of all page servers and compute nodes.
//!
//! The servers' edges are not collected at one instant, so one collection can show a cycle that never existed. An edge
//! of one request that is in two consecutive collections existed between them, so a cycle of such edges is real.

use std::collections::{BTreeMap, BTreeSet};

use waterline_protocol::page::{Participant, WaitEdge};

type Graph = BTreeMap<Participant, Vec<WaitEdge>>;

#[derive(Debug, Default)]
pub struct DeadlockDetector {
    previous_edges: BTreeSet<WaitEdge>,
}

impl DeadlockDetector {
    /// Takes a collection that began after the previous one ended. Returns a waiting request of each victim.
    ///
    /// The victim of a cycle is its greatest member whose wait can fail, so all servers choose the same one.
    pub fn find_victims(&mut self, edges: impl IntoIterator<Item = WaitEdge>) -> Vec<WaitEdge> {
        let edges: BTreeSet<WaitEdge> = edges.into_iter().collect();
        let (mut graph, mut kept_graph) = (Graph::new(), Graph::new());
        for edge in edges.intersection(&self.previous_edges) {
            if edge.can_fail { &mut graph } else { &mut kept_graph }.entry(edge.waiter).or_default().push(*edge);
        }
        self.previous_edges = edges;
        // Waiters join in ascending order, so a cycle is found when its greatest member joins.
        let mut victims = Vec::new();
        for (waiter, edges) in graph {
            match edges.iter().find(|edge| is_reachable(&kept_graph, edge.holder, waiter)) {
                Some(edge) => victims.push(*edge),
                None => kept_graph.entry(waiter).or_default().extend(edges),
            }
        }
        victims
    }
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
