//! The requests that wait for one row. Every operation is logarithmic in their number.

use std::collections::BTreeMap;

use waterline_protocol::page::LockMode;
use waterline_types::TransactionId;

use super::RequestId;

/// Waiters of one class conflict with the same holders, so the first one stands for all.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct WaitClass {
    pub mode: LockMode,
    pub accepts_hand_over: bool,
    pub held_mode: Option<LockMode>,
    pub keeps_arrival_order: bool,
}

/// The waiters of one class, by arrival number.
pub(super) type ClassQueue = BTreeMap<u64, RequestId>;

/// No class is empty.
#[derive(Default)]
pub(super) struct RowQueue(BTreeMap<WaitClass, ClassQueue>);

impl RowQueue {
    pub fn insert_waiter(&mut self, class: WaitClass, arrival_number: u64, id: RequestId) {
        self.0.entry(class).or_default().insert(arrival_number, id);
    }

    pub fn remove_waiter(&mut self, class: WaitClass, arrival_number: u64) {
        let queue = self.0.get_mut(&class).expect("a waiter is in the queue of its class");
        queue.remove(&arrival_number);
        if queue.is_empty() {
            self.0.remove(&class);
        }
    }

    pub fn get_waiter_count(&self) -> usize {
        self.0.values().map(BTreeMap::len).sum()
    }

    pub fn iter_classes(&self) -> impl Iterator<Item = (WaitClass, &ClassQueue)> {
        self.0.iter().map(|(&class, queue)| (class, queue))
    }

    /// Returns the first waiter of each class, with its arrival number.
    pub fn iter_heads(&self) -> impl Iterator<Item = (u64, RequestId)> {
        self.0.values().filter_map(BTreeMap::first_key_value).map(|(&arrival_number, &id)| (arrival_number, id))
    }

    /// Returns the earlier waiters that a request may not overtake. It overtakes the waiters that it already blocks.
    pub fn iter_prior_waiters(&self, class: WaitClass, arrival_number: u64) -> impl Iterator<Item = TransactionId> {
        let has_priority = move |mode: LockMode| {
            class.keeps_arrival_order
                && mode.conflicts_with(class.mode)
                && !class.held_mode.is_some_and(|held_mode| held_mode.conflicts_with(mode))
        };
        let queues = self.iter_classes().filter(move |(other, _)| has_priority(other.mode));
        queues.filter_map(move |(_, queue)| Some(queue.range(..arrival_number).next()?.1.transaction))
    }

    pub fn get_first_waiter(&self) -> RequestId {
        self.iter_heads().min().expect("an empty queue is removed").1
    }
}
