//! The requests of [`crate::marks`] that a leader of b3081022 does not know. It would close the connection.

use tokio::time::Instant;
use waterline_types::{ClusterVersion, Result};

use super::LogClient;
use crate::log::SessionHeartbeat;
use crate::marks::{MarkStatus, Receipt, SubmitConditional, SyncMarks};

impl LogClient {
    /// Returns `None` if the leader's build lacks version 6, so that lock-free commits are disabled. The other requests of
    /// [`crate::marks`] may be sent once a generation has been enabled.
    pub async fn sync_marks(&self, request: &SyncMarks) -> Result<Option<MarkStatus>> {
        let supports_marks = |index| {
            self.directory.get_node(index).peer.get_connection_version().map(|version| version >= ClusterVersion::V6.0)
        };
        loop {
            let index = self.directory.get_leader_index();
            if supports_marks(index) == Some(true) {
                match self.call_node(index, request, Instant::now() + self.retry_timeout).await {
                    Err(error) if error.is_retryable() => {}
                    result => return result.map(Some),
                }
            }
            self.call_leader(&SessionHeartbeat(request.session)).await?;
            if supports_marks(self.directory.get_leader_index()) == Some(false) {
                return Ok(None);
            }
        }
    }

    /// Like [`Self::submit`]. It sets `request.is_first_attempt`.
    pub async fn submit_commit(&self, request: &mut SubmitConditional) -> Result<Receipt> {
        let deadline = Instant::now() + self.retry_timeout;
        request.is_first_attempt = true;
        match self.call_node(self.directory.get_leader_index(), &*request, deadline).await {
            Err(error) if error.is_retryable() => {
                request.is_first_attempt = false;
                self.call_leader_with_timeout(&*request, self.get_remaining_timeout(deadline, &error)).await
            }
            result => result,
        }
    }
}
