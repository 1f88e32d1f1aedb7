//! Requests about sequences. They take effect whether or not the transaction commits.

use std::collections::BTreeMap;

use waterline_protocol::sequence::{SequenceGrant, SequenceRequest, SequenceReturn, SequenceStates};
use waterline_types::record::SequenceState;
use waterline_types::{Lsn, Result, SequenceId, error};

use super::Transaction;
use super::mode::Access;
use crate::Storage;
use crate::request::{Reply, Request, expect_reply};

/// The last value of `sequence` that the caller used while checks were pending.
pub(super) struct EarlyValue {
    sequence: SequenceId,
    /// The number of checks that precede it.
    check_count: u64,
    /// The sequence's `last_value` until another client takes one.
    expected_last_value: i64,
    /// One of those checks has waited for another transaction.
    precedes_wait: bool,
}

impl<S: Storage> Transaction<S> {
    /// Must be called when a value is used from a grant that ends at `last_value`. A check that is pending now fails with
    /// `SerializationFailure` if it waits, and another client has taken a later value by then.
    #[inline]
    pub fn record_sequence_value(&mut self, sequence: SequenceId, last_value: i64) {
        if self.has_pending_checks() {
            let first_number = self.get_first_pending_number();
            self.early_values.retain(|value| {
                value.check_count > first_number && (value.sequence != sequence || value.precedes_wait)
            });
            let check_count = self.check_count;
            self.early_values.push(EarlyValue {
                sequence,
                check_count,
                expected_last_value: last_value,
                precedes_wait: false,
            });
        }
    }

    /// Must be called when `unused` is sent.
    pub fn record_sequence_return(&mut self, unused: &SequenceReturn) {
        for value in self.early_values.iter_mut().filter(|value| value.sequence == unused.sequence) {
            value.expected_last_value = unused.state.last_value;
        }
    }

    fn get_first_pending_number(&self) -> u64 {
        self.check_count - self.pending_checks.len() as u64
    }

    pub(super) fn has_early_values(&self) -> bool {
        self.early_values.iter().any(|value| value.check_count > self.get_first_pending_number())
    }

    pub(super) fn record_check_wait(&mut self, check_number: u64) {
        self.early_values.iter_mut().for_each(|value| value.precedes_wait |= value.check_count > check_number);
    }

    /// Must run when the pending checks have passed, before they are cleared.
    pub(super) async fn check_early_values(&mut self) -> Result<()> {
        let first_number = self.get_first_pending_number();
        self.early_values.retain(|value| value.check_count > first_number && value.precedes_wait);
        if self.early_values.is_empty() {
            return Ok(());
        }
        let states = self.fetch_sequence_states().await?.states;
        let is_overtaken = |value: &&EarlyValue| {
            states.get(&value.sequence).is_some_and(|state| state.last_value != value.expected_last_value)
        };
        self.early_values.iter().find(is_overtaken).map_or(Ok(()), |EarlyValue { sequence, .. }| {
            Err(error!(
                SerializationFailure,
                "another transaction held a generated key of this statement while sequence {sequence} advanced"
            ))
        })
    }

    /// See [`crate::Client::take_sequence_values`].
    pub async fn take_sequence_values(
        &mut self,
        returns: Vec<SequenceReturn>,
        request: Option<SequenceRequest>,
    ) -> Result<Option<SequenceGrant>> {
        let reply =
            self.execute_request(Access::Independent, |_| Request::TakeSequenceValues(returns, request)).await?;
        expect_reply!(reply, Reply::SequenceGrant(grant) => Ok(grant.map(|grant| *grant)))
    }

    pub async fn fetch_sequence_states(&mut self) -> Result<SequenceStates> {
        let reply = self.execute_request(Access::Independent, |_| Request::GetSequenceStates).await?;
        expect_reply!(reply, Reply::SequenceStates(states) => Ok(states))
    }

    /// Returns, for each sequence that was set or replaced above `lsn`, a state that is past every value allocated by then.
    pub async fn fetch_replaced_sequences(&mut self, lsn: Lsn) -> Result<BTreeMap<SequenceId, SequenceState>> {
        let reply = self.execute_request(Access::Independent, |_| Request::GetReplacedSequences(lsn)).await?;
        expect_reply!(reply, Reply::ReplacedSequences(states) => Ok(states))
    }
}
