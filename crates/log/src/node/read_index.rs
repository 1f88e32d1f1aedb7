//! Batches read requests into rounds that confirm the leadership.
//!
//! A request is answered by a round that started after it arrived, so no later leader had acknowledged anything when
//! the request was sent. No clock is involved.

use std::collections::VecDeque;

use crate::consensus::Consensus;

/// Requests that arrive while this many rounds are open share the next one.
const MAX_OPEN_ROUNDS: usize = 32;

pub(super) struct ReadIndex<R> {
    waiting: Vec<R>,
    rounds: VecDeque<(u64, Vec<R>)>,
}

impl<R> ReadIndex<R> {
    pub fn new() -> Self {
        Self { waiting: Vec::new(), rounds: VecDeque::new() }
    }

    pub fn add_request(&mut self, token: R) {
        self.waiting.push(token);
    }

    pub fn has_waiting_requests(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Starts a round if one is due and not held back, and moves the requests of the confirmed rounds to `confirmed`.
    pub fn advance(&mut self, consensus: &mut Consensus, is_held: bool, confirmed: &mut Vec<R>) {
        loop {
            if !is_held && self.has_waiting_requests() && self.rounds.len() < MAX_OPEN_ROUNDS {
                self.rounds.push_back((consensus.start_read_round(), std::mem::take(&mut self.waiting)));
            }
            match self.rounds.pop_front_if(|(round, _)| *round <= consensus.get_confirmed_read_round()) {
                Some((_, tokens)) => confirmed.extend(tokens),
                None => return,
            }
        }
    }

    pub fn into_requests(self) -> impl Iterator<Item = R> {
        self.rounds.into_iter().flat_map(|(_, tokens)| tokens).chain(self.waiting)
    }
}
