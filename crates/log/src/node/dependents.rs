//! Holds a commit that has overtaken its predecessor.
//!
//! A hot row is handed over when its holder submits, so the two commits race on different connections. Aborting the
//! early one would also abort every later link of the chain. Holding it is safe: it is as if the network were slower.

use std::collections::BTreeMap;

use waterline_types::{ControlState, Record, TransactionId};

use super::commit_block::RecordHandle;
use crate::consensus::TICK_MS;

/// After this many ticks the commit is validated anyway, and fails unless its predecessor has committed.
const MAX_HOLD_TICKS: u64 = 500 / TICK_MS;

pub(super) struct Submission<S> {
    pub token: S,
    pub record: RecordHandle,
}

pub(super) struct Dependents<S> {
    /// By predecessor, with the ticks spent waiting.
    held: BTreeMap<TransactionId, (u64, Submission<S>)>,
}

impl<S> Dependents<S> {
    pub fn new() -> Self {
        Self { held: BTreeMap::new() }
    }

    /// Returns `submission` unless it now waits for its predecessor.
    pub fn hold_if_early(&mut self, submission: Submission<S>, state: &ControlState) -> Option<Submission<S>> {
        if let Some(predecessor) = submission.record.get_commit_head().and_then(|head| head.predecessor)
            && state.is_undecided(predecessor)
            && !self.held.contains_key(&predecessor)
        {
            self.held.insert(predecessor, (0, submission));
            return None;
        }
        Some(submission)
    }

    /// Returns the commit that waits for the transaction that `record` ends.
    pub fn take_successor(&mut self, record: &RecordHandle) -> Option<Submission<S>> {
        let transaction = match record.get_commit_head() {
            Some(head) => &head.transaction,
            None if let Record::Abort { transaction, .. } = record.get_record() => transaction,
            None => return None,
        };
        self.held.remove(transaction).map(|(_, submission)| submission)
    }

    /// Called once per tick.
    pub fn take_expired(&mut self) -> Vec<Submission<S>> {
        self.held.values_mut().for_each(|(tick_count, _)| *tick_count += 1);
        let expired = self.held.extract_if(.., |_, (tick_count, _)| *tick_count >= MAX_HOLD_TICKS);
        expired.map(|(_, (_, submission))| submission).collect()
    }

    pub fn into_tokens(self) -> impl Iterator<Item = S> {
        self.held.into_values().map(|(_, submission)| submission.token)
    }
}
