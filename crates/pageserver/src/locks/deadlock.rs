//! Deadlock detection on the wait-for graph of all page servers.
//!
//! The servers' edges are not collected at one instant, so one collection can show a cycle that never existed. An edge
//! of one request that is in two consecutive collections existed between them, so a cycle of such edges is real.

use std::collections::{BTreeMap, BTreeSet};

use waterline_protocol::page::WaitEdge;
use waterline_types::TransactionId;

#[derive(Debug, Default)]
pub struct DeadlockDetector {
    previous_edges: BTreeSet<WaitEdge>,
}

impl DeadlockDetector {
    /// Takes a collection that began after the previous one ended. Returns a waiting request of each victim.
    ///
    /// The victim of a cycle is its greatest transaction, so all servers choose the same one.
    pub fn find_victims(&mut self, edges: impl IntoIterator<Item = WaitEdge>) -> Vec<WaitEdge> {
        let edges: BTreeSet<WaitEdge> = edges.into_iter().collect();
        let mut graph = BTreeMap::<TransactionId, Vec<WaitEdge>>::new();
        for edge in edges.intersection(&self.previous_edges) {
            graph.entry(edge.waiter).or_default().push(*edge);
        }
        self.previous_edges = edges;
        // Transactions join in ascending order, so a cycle is found when its greatest member joins.
        let mut acyclic_graph = BTreeMap::new();
        let mut victims = Vec::new();
        for (waiter, edges) in graph {
            match edges.iter().find(|edge| is_reachable(&acyclic_graph, edge.holder, waiter)) {
                Some(edge) => victims.push(*edge),
                None => drop(acyclic_graph.insert(waiter, edges)),
            }
        }
        victims
    }
}

fn is_reachable(graph: &BTreeMap<TransactionId, Vec<WaitEdge>>, source: TransactionId, target: TransactionId) -> bool {
    let mut visited = BTreeSet::from([source]);
    let mut pending = vec![source];
    while let Some(transaction) = pending.pop() {
        let holders = graph.get(&transaction).into_iter().flatten().map(|edge| edge.holder);
        pending.extend(holders.filter(|&holder| visited.insert(holder)));
    }
    visited.contains(&target)
}
