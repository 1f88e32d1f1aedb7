//! Reads the transactions above a slot's confirmed position, in commit order.

use waterline_transaction::change_feed::{FeedAssembler, FeedTransaction};
use waterline_transaction::request::{FeedRequest, Reply};
use waterline_types::Lsn;

use super::slots::OwnedSlot;
use crate::pg::error::OrRaise;
use crate::transaction::spill;

pub struct Decoder {
    pub slot: OwnedSlot,
    assembler: FeedAssembler,
    /// Every transaction through this position has been visited.
    pub through_lsn: Lsn,
    /// The last commit that was read, with or without changes.
    pub commit_lsn: Lsn,
}

impl Decoder {
    /// Also skips the commits through `start_lsn`.
    pub fn new(mut slot: OwnedSlot, start_lsn: Lsn) -> Self {
        let position = slot.get_position();
        slot.execute_request(FeedRequest::Start { after: position.restart_lsn });
        let assembler = FeedAssembler::new(start_lsn.max(position.confirmed_lsn), spill::get_feed_options());
        Self { slot, assembler, through_lsn: position.restart_lsn, commit_lsn: Lsn::ZERO }
    }

    /// Visits the transactions of the next batch. Returns false once `visit` does or `end_lsn` is reached, and must then not be
    /// called again.
    pub fn read_batch(&mut self, end_lsn: Lsn, mut visit: impl FnMut(&mut FeedTransaction<'_>) -> bool) -> bool {
        let Reply::FeedBatch(batch) = self.slot.execute_request(FeedRequest::Read) else {
            unreachable!("the gateway replies with a batch");
        };
        self.commit_lsn = self.commit_lsn.max(batch.commit_lsn);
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

    /// Stores that the consumer has the commits through `lsn`. The restart position is known only for what was read.
    pub fn confirm_position(&mut self, lsn: Lsn) {
        let lsn = lsn.min(self.through_lsn);
        if lsn > self.slot.get_position().confirmed_lsn {
            self.slot.advance_position(self.assembler.confirm_position(lsn));
        }
    }
}
