//! Sends a listening session its notifications between two transactions, without a backend.
//!
//! As in PostgreSQL, the notifications of an acknowledged commit precede the reply to the next statement outside a block, and the next
//! ReadyForQuery that ends a transaction. They reach this node later than the acknowledgement, so the session waits for them.

use std::sync::Arc;

use super::{End, PooledSession, READY_FOR_QUERY};
use crate::notifications::Listener;

impl PooledSession {
    #[inline]
    pub(super) fn can_send_notifications(&self) -> bool {
        self.session.listener.get().is_some() && !self.state.is_in_transaction
    }

    /// Sends the queued notifications, or ends the session if it has lost one.
    pub(super) async fn send_queued_notifications(&mut self) -> Result<(), End> {
        self.drain_notifications().await?;
        Ok(self.session.listener.get().map_or(Ok(()), Listener::check_error)?)
    }

    /// Must run before a batch that may begin a transaction or remove a channel. A signal during the wait stays pending for the batch.
    pub(super) async fn send_earlier_notifications(&mut self) -> Result<(), End> {
        if let Some(listener) = self.session.listener.get() {
            listener.wait_for_acknowledged_commits().await;
        }
        self.send_queued_notifications().await
    }

    /// Sends the `output` of a batch. The error of a lost notification follows it, so that the client learns the outcome of its commit.
    pub(super) async fn send_output_with_notifications(&mut self, output: &[u8]) -> Result<(), End> {
        let (Some(replies), Some(listener)) = (output.strip_suffix(READY_FOR_QUERY), self.session.listener.get())
        else {
            return self.send_output(output).await;
        };
        listener.wait_for_acknowledged_commits().await;
        self.send_output(replies).await?;
        self.drain_notifications().await?;
        self.send_output(READY_FOR_QUERY).await
    }

    async fn drain_notifications(&mut self) -> Result<(), End> {
        let session = Arc::clone(&self.session);
        let Some(listener) = session.listener.get() else { return Ok(()) };
        for chunk in listener.drain_output() {
            self.send_output(&chunk).await?;
        }
        Ok(())
    }
}
