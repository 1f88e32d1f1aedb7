//! Takes sequence values from the leader, and rejects those of a deposed one.
//!
//! **Invariant.** A grant is accepted only if no leader of a later term had been elected when it was requested. Each leader
//! continues after everything that earlier ones reserved, so the grant follows every value that a client had by then.

use waterline_types::Result;

use super::LogClient;
use crate::sequence::{SequenceGrant, TakeSequenceValues};

impl LogClient {
    /// Returns one result for each of `request.requests`. The term is confirmed in the same round trip.
    pub async fn take_sequence_values(&self, request: &TakeSequenceValues) -> Result<Vec<Result<SequenceGrant>>> {
        if request.requests.is_empty() {
            return Ok(self.call_leader(request).await?.grants);
        }
        let (mut reply, min_term) = tokio::try_join!(self.call_leader(request), self.fetch_confirmed_term())?;
        while reply.term < min_term {
            self.directory.poll_statuses();
            reply = self.call_leader(request).await?;
        }
        Ok(reply.grants)
    }
}
