//! The leader's in-memory counters of the sequences whose values ascend across the cluster.
//!
//! **Invariant.** Every granted value is covered by an `AllocateSequence` record of this term, the *reservation*, which
//! commits before the grant is sent. A later leader, and a restored cluster, therefore continue after it.
//! A value that `get_sequence_states` has reported is never returned.

use std::cell::Cell;
use std::collections::BTreeMap;

use waterline_protocol::sequence::{
    GrantId, SequenceGrant, SequenceGrants, SequenceRequest, SequenceReturn, SequenceStates, SequenceStatesVersion,
    TakeSequenceValues,
};
use waterline_types::control::get_sequence_range;
use waterline_types::record::{CatalogChange, SequenceState};
use waterline_types::{ControlState, Lsn, Record, Result, SequenceId, error};

use super::commit_block::RecordHandle;
use super::sequencer::Sequencer;
use super::{Leadership, LogNode};
use crate::consensus::TICK_MS;

/// A reservation is sized to last this long. Its unused values are skipped when the leader changes.
const RESERVATION_TICKS: u64 = 1000 / TICK_MS;
/// A grant has at most this fraction of the values up to the limit, so that its unused ones cannot exhaust the sequence.
const REMAINING_COUNT_DIVISOR: u32 = 16;

#[derive(Clone, Copy)]
struct Reservation {
    lsn: Lsn,
    /// The sequence's state in the log.
    state: SequenceState,
    value_count: u32,
    tick: u64,
}

#[derive(Clone, Copy)]
struct Counter {
    reservation: Reservation,
    state: SequenceState,
    last_grant: GrantId,
}

impl Counter {
    /// Returns false once another record has changed `sequence` in `control`.
    fn is_current(&self, sequence: SequenceId, control: &ControlState) -> bool {
        control.sequences.get(&sequence) == Some(&self.reservation.state)
            && control.sequence_resets.get(&sequence) < Some(&self.reservation.lsn)
    }
}

pub(super) struct SequenceCounters {
    term: u64,
    change_count: u64,
    /// The `change_count` of the last result of `get_sequence_states`.
    reported_change_count: Cell<u64>,
    by_sequence: BTreeMap<SequenceId, Counter>,
}

/// Ignores the bounds of the sequence.
fn get_next_value(state: SequenceState, increment: i64) -> i128 {
    i128::from(state.last_value) + if state.is_called { increment.into() } else { 0 }
}

impl SequenceCounters {
    pub fn new(term: u64) -> Self {
        Self { term, change_count: 0, reported_change_count: Cell::new(0), by_sequence: BTreeMap::new() }
    }

    fn get_current_counter(&self, sequence: SequenceId, control: &ControlState) -> Option<Counter> {
        self.by_sequence.get(&sequence).filter(|counter| counter.is_current(sequence, control)).copied()
    }

    fn is_returnable(&self, grant: GrantId) -> bool {
        grant.number > self.reported_change_count.get()
    }

    fn return_values(&mut self, SequenceReturn { sequence, last_grant, state }: SequenceReturn) {
        if self.is_returnable(last_grant)
            && let Some(counter) =
                self.by_sequence.get_mut(&sequence).filter(|counter| counter.last_grant == last_grant)
        {
            counter.state = state;
            self.change_count += 1;
        }
    }

    /// Fails if a `RequireSequenceState` of `commit` does not hold.
    pub fn check_preconditions(&self, changes: &[CatalogChange], control: &ControlState) -> Result<()> {
        for change in changes {
            let &CatalogChange::RequireSequenceState(sequence, state) = change else { continue };
            let is_unused = match self.get_current_counter(sequence, control) {
                Some(counter) => counter.state == state,
                None => control.sequences.get(&sequence) == Some(&state),
            };
            if !is_unused {
                return Err(error!(SerializationFailure, "sequence {sequence} was used while it was altered"));
            }
        }
        Ok(())
    }

    pub fn remove_dropped_sequences(&mut self, control: &ControlState) {
        self.by_sequence.retain(|sequence, _| control.sequences.contains_key(sequence));
    }
}

impl<S> Sequencer<S> {
    /// Also returns the position of the reservation that covers the grant.
    fn grant_sequence_values(
        &mut self,
        SequenceRequest { sequence, definition, count }: SequenceRequest,
        tick: u64,
    ) -> Result<(SequenceGrant, Lsn)> {
        let Some(&logged_state) = self.state.sequences.get(&sequence) else {
            return Err(error!(SerializationFailure, "sequence {sequence} was altered or dropped"));
        };
        let counter = self.counters.get_current_counter(sequence, &self.state);
        let old_state = counter.map_or(logged_state, |counter| counter.state);
        let mut range = get_sequence_range(Some(&old_state), &definition, u32::MAX)
            .ok_or_else(|| error!(SequenceExhausted, "sequence {sequence} has reached its limit"))?;
        range.count = count.min(range.count / REMAINING_COUNT_DIVISOR).max(1);
        let restarts_cycle = get_next_value(old_state, definition.increment) != range.first.into();
        let reserved_count = match restarts_cycle {
            true => 0,
            false => {
                (get_next_value(logged_state, definition.increment) - i128::from(range.first))
                    / i128::from(definition.increment)
            }
        };
        let reservation = match counter.map(|counter| counter.reservation) {
            Some(reservation) if reserved_count >= range.count.into() => reservation,
            previous => {
                let extra_count = previous.map_or(0, |previous| {
                    u64::from(previous.value_count) * RESERVATION_TICKS
                        / (tick - previous.tick).max(RESERVATION_TICKS / 2)
                });
                let extra_count = extra_count.min(definition.get_max_preallocated_count().into()) as u32;
                let value_count = (range.count - reserved_count as u32).max(extra_count);
                let record = RecordHandle::new(Record::AllocateSequence { sequence, definition, count: value_count });
                self.check_capacity(&record)?;
                let lsn = self.append_record(record)?.response.lsn;
                Reservation { lsn, state: self.state.sequences[&sequence], value_count, tick }
            }
        };
        self.counters.change_count += 1;
        let id = GrantId { term: self.counters.term, number: self.counters.change_count };
        let last_value = range.first.wrapping_add(definition.increment.wrapping_mul((range.count - 1).into()));
        let state = SequenceState { last_value, is_called: true };
        self.counters.by_sequence.insert(sequence, Counter { reservation, state, last_grant: id });
        // A return must not cross the restart of a cycle, because the reservation has passed it.
        let (previous_id, initial_state) = match restarts_cycle {
            true => (None, SequenceState { last_value: range.first, is_called: false }),
            false => {
                (counter.map(|counter| counter.last_grant).filter(|&id| self.counters.is_returnable(id)), old_state)
            }
        };
        Ok((SequenceGrant { id, previous_id, initial_state, range, lsn: self.state.lsn }, reservation.lsn))
    }
}

impl<S, R> LogNode<S, R> {
    /// `build_token` receives the reply. Its token is output as a confirmed read once the records that the reply depends on
    /// are committed, or as a failed one. The leadership is not confirmed.
    pub fn take_sequence_values(&mut self, request: TakeSequenceValues, build_token: impl FnOnce(SequenceGrants) -> R) {
        let (tick, mut required_lsn) = (self.tick_count, Lsn::ZERO);
        let mut reply = SequenceGrants { term: self.consensus.get_term(), grants: Vec::new() };
        let leadership = self.get_leadership().and_then(|term| term.sequencer.state.check_unfenced().map(|()| term));
        let Leadership { sequencer, uncommitted_grants, .. } = match leadership {
            Ok(leadership) => leadership,
            Err(error) => return self.output.failed_reads.push((build_token(reply), error)),
        };
        request.returns.into_iter().for_each(|unused| sequencer.counters.return_values(unused));
        for request in request.requests {
            let result = sequencer.grant_sequence_values(request, tick);
            required_lsn = required_lsn.max(result.as_ref().map_or(sequencer.state.lsn, |&(_, lsn)| lsn));
            reply.grants.push(result.map(|(grant, _)| grant));
        }
        uncommitted_grants.push((required_lsn, build_token(reply)));
    }

    /// Answers a confirmed read.
    pub fn get_sequence_states(&self) -> SequenceStates {
        let sequencer = &self.leadership.as_ref().expect("only a leader confirms reads").sequencer;
        let counters = &sequencer.counters;
        counters.reported_change_count.set(counters.change_count);
        let get_state = |(&sequence, &logged_state): (&SequenceId, &SequenceState)| {
            let counter = [&sequencer.state, &self.state]
                .into_iter()
                .find_map(|each| counters.get_current_counter(sequence, each));
            (sequence, counter.map_or(logged_state, |counter| counter.state))
        };
        let version =
            SequenceStatesVersion { term: counters.term, lsn: self.state.lsn, change_count: counters.change_count };
        SequenceStates { version, states: self.state.sequences.iter().map(get_state).collect() }
    }
}
