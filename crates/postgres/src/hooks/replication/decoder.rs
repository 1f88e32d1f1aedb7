//! Reads the transactions above a slot's confirmed position, in commit order.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use waterline_transaction::change_feed::{FeedAssembler, FeedTransaction};
use waterline_transaction::request::{FeedRequest, Reply};
use waterline_types::Lsn;
use waterline_types::replication_slot::SlotPosition;

use super::slots::OwnedSlot;
use crate::pg::error::OrRaise;
use crate::transaction::spill;

/// A slot retains up to this many confirmed records without data. They include its own confirmations.
const MAX_IDLE_RECORD_COUNT: u64 = 1000;
const MAX_IDLE_RANGE_COUNT: usize = 4096;

pub struct Decoder {
    pub slot: OwnedSlot,
    assembler: FeedAssembler,
    /// Every transaction through this position has been visited.
    pub through_lsn: Lsn,
    /// The last commit, intent or file block that was read.
    data_lsn: Lsn,
    /// Ascending. No record after the first one of a range has data.
    idle_ranges: VecDeque<RangeInclusive<Lsn>>,
}

impl Decoder {
    /// Also skips the commits through `start_lsn`.
    pub unsafe fn new(mut slot: OwnedSlot, start_lsn: Lsn) -> Self {
        let position = slot.get_position();
        slot.execute_request(FeedRequest::Start { after: position.restart_lsn });
        let assembler = FeedAssembler::new(start_lsn.max(position.confirmed_lsn), spill::get_feed_options());
        let (through_lsn, idle_ranges) = (position.restart_lsn, VecDeque::new());
        Self { slot, assembler, through_lsn, data_lsn: through_lsn, idle_ranges }
    }

    /// Visits the transactions of the next batch. Returns false once `visit` does or `end_lsn` is reached, and must then not be
    /// called again.
    pub unsafe fn read_batch(&mut self, end_lsn: Lsn, mut visit: impl FnMut(&mut FeedTransaction<'_>) -> bool) -> bool {
        let Reply::FeedBatch(batch) = self.slot.execute_request(FeedRequest::Read) else {
            unreachable!("the gateway replies with a batch");
        };
        self.data_lsn = self.data_lsn.max(batch.data_lsn);
        self.record_idle_range(batch.through_lsn);
        for (lsn, record) in batch.records.iter().take_while(|(lsn, _)| *lsn <= end_lsn) {
            pgrx::check_for_interrupts!();
            let transaction = self.assembler.push_record(*lsn, record).or_raise();
            if transaction.is_some_and(|mut transaction| !visit(&mut transaction)) {
                self.through_lsn = *lsn;
                return false;
            }
        }
        self.through_lsn = self.through_lsn.max(batch.through_lsn.min(end_lsn));
        self.through_lsn < end_lsn
    }

    fn record_idle_range(&mut self, through_lsn: Lsn) {
        if through_lsn > self.data_lsn {
            self.idle_ranges.pop_back_if(|range| *range.start() == self.data_lsn);
            self.idle_ranges.push_back(self.data_lsn..=through_lsn);
            self.idle_ranges.drain(..self.idle_ranges.len().saturating_sub(MAX_IDLE_RANGE_COUNT));
        }
    }

    /// Returns whether a confirmation of `lsn` is worth a log record, which would itself have to be confirmed.
    pub fn should_store_confirmation(&self, lsn: Lsn) -> bool {
        let confirmed_lsn = self.slot.get_position().confirmed_lsn;
        self.data_lsn > confirmed_lsn || lsn.0 > confirmed_lsn.0 + MAX_IDLE_RECORD_COUNT
    }

    /// Returns the slot's position once the consumer has the commits through `lsn`, or `None` if that is no advance. The
    /// restart position is known only for what was read.
    ///
    /// As in PostgreSQL, the restart position of an idle cluster stays at the last commit. Debezium takes a later one for a
    /// gap after its stored offset.
    pub fn confirm_position(&mut self, lsn: Lsn) -> Option<SlotPosition> {
        let (lsn, previous) = (lsn.min(self.through_lsn), self.slot.get_position());
        if lsn <= previous.confirmed_lsn {
            return None;
        }
        let mut position = self.assembler.confirm_position(lsn);
        while self.idle_ranges.pop_front_if(|range| *range.end() < lsn).is_some() {}
        if let Some(range) = self.idle_ranges.front()
            && lsn.0 <= range.start().0 + MAX_IDLE_RECORD_COUNT
        {
            position.restart_lsn = position.restart_lsn.min(*range.start()).max(previous.restart_lsn);
        }
        Some(position)
    }
}
