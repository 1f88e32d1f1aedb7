//! Follows a wait for a row through the wait-for graph of the whole cluster.
//!
//! Another node's request for a table lock must leave its queue if a holder of the table waits, directly or not, for a
//! process behind it. Such a chain contains a process that waits for something other than a lock in storage.

use std::collections::{BTreeMap, BTreeSet};

use waterline_ipc::block_on;
use waterline_transaction::Participant;
use waterline_types::Result;

use crate::transaction::catalog::nodes;
use crate::transaction::catalog::store;

pub struct WaitChains {
    own_node: u32,
    holders_by_waiter: BTreeMap<Participant, Vec<Participant>>,
}

impl WaitChains {
    pub unsafe fn fetch_graph() -> Result<Self> {
        let mut holders_by_waiter = BTreeMap::<_, Vec<_>>::new();
        for edge in store::try_run_separately(|storage| block_on(storage.fetch_wait_graph()))? {
            holders_by_waiter.entry(edge.waiter).or_default().push(edge.holder);
        }
        Ok(Self { own_node: nodes::hash_name(&nodes::get_own_name()), holders_by_waiter })
    }

    /// Returns whether the local process `pid`, and every process that it waits for, waits only for locks in storage.
    /// The graph links a transaction to its process only while that process waits.
    pub fn has_only_row_waits(&self, pid: i32) -> bool {
        let start = Participant::Process { node: self.own_node, pid };
        let (mut visited, mut pending) = (BTreeSet::from([start]), vec![start]);
        let is_process = |vertex: &Participant| matches!(vertex, Participant::Process { .. });
        while let Some(waiter) = pending.pop() {
            let holders = self.holders_by_waiter.get(&waiter).map_or(&[][..], Vec::as_slice);
            if is_process(&waiter) && (holders.is_empty() || holders.iter().any(is_process)) {
                return false;
            }
            pending.extend(holders.iter().filter(|&&holder| visited.insert(holder)));
        }
        true
    }
}
