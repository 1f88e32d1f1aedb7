//! Requests about sequences. They take effect whether or not the transaction commits.

use waterline_protocol::sequence::{SequenceGrant, SequenceRequest, SequenceReturn, SequenceStates};
use waterline_types::Result;

use super::Transaction;
use super::mode::Access;
use crate::Storage;
use crate::request::{Reply, Request, expect_reply};

impl<S: Storage> Transaction<S> {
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
}
