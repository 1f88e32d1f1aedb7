//! Passes on the read positions that were taken during the transaction's lock waits.

use waterline_protocol::log::ReadPosition;
use waterline_types::{Lsn, Result};

use super::Transaction;
use super::mode::Access;
use crate::Storage;
use crate::request::{Reply, Request, WaitPosition, expect_reply};

impl<S: Storage> Transaction<S> {
    /// Gives each listed lock wait a position, which stays readable until its transaction ends.
    pub fn enable_wait_positions(&mut self) {
        self.wait_positions.get_or_insert_default();
    }

    /// Returns the positions since the last call, in statement order.
    #[inline]
    pub fn take_wait_positions(&mut self) -> Option<Vec<WaitPosition>> {
        self.wait_positions.as_mut().filter(|positions| !positions.is_empty()).map(std::mem::take)
    }

    /// See [`Request::RenewWaitPositions`].
    pub async fn renew_wait_positions(&mut self, oldest_lsn: Option<Lsn>) -> Result<ReadPosition> {
        let reply = self.execute_request(Access::Independent, |_| Request::RenewWaitPositions { oldest_lsn }).await?;
        expect_reply!(reply, Reply::Position(position) => Ok(position))
    }

    #[inline]
    pub(super) fn detach_wait_positions(&mut self, reply: Result<Reply>) -> Result<Reply> {
        let Ok(Reply::AfterWaits(positions, reply)) = reply else { return reply };
        positions.iter().filter_map(|position| position.check_number).for_each(|number| self.record_check_wait(number));
        self.wait_positions.get_or_insert_default().extend(positions);
        *reply
    }
}
