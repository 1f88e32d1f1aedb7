//! Follows the changes to rows at whichever node leads the log.

use std::sync::Arc;

use waterline_types::{Lsn, Result, error};

use crate::LogClient;
use crate::changed_keys::FollowChanges;
use crate::log::PositionWithChanges;
use crate::log_client::{RETRY_INTERVAL, STATUS_POLL_INTERVAL};
use crate::transport::ReplyStream;

pub struct InvalidationFeed {
    client: Arc<LogClient>,
    position: Lsn,
    /// The index of a node that has replied, and its further replies.
    subscription: Option<(usize, ReplyStream<PositionWithChanges>)>,
}

impl InvalidationFeed {
    pub fn new(client: Arc<LogClient>) -> Self {
        Self { client, position: Lsn::ZERO, subscription: None }
    }

    /// Returns a committed position and the changes since the highest one returned before. Retries without limit.
    pub async fn read_changes(&mut self) -> PositionWithChanges {
        loop {
            let was_subscribed = self.subscription.is_some();
            if let Ok(reply) = self.receive_reply().await {
                self.position = self.position.max(reply.0.lsn);
                return reply;
            }
            if !was_subscribed {
                self.client.directory.poll_statuses();
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// After an error, the next call subscribes again.
    async fn receive_reply(&mut self) -> Result<PositionWithChanges> {
        let directory = &self.client.directory;
        let (node_index, mut replies) = match self.subscription.take() {
            Some(subscription) => subscription,
            None => {
                let node_index = directory.get_leader_index();
                (node_index, directory.get_node(node_index).peer.call_stream(&FollowChanges { after: self.position })?)
            }
        };
        // The client's other requests detect a silent leader.
        while directory.get_leader_index() == node_index {
            if let Ok(reply) = tokio::time::timeout(STATUS_POLL_INTERVAL, replies.receive_reply()).await {
                return reply.inspect(|_| self.subscription = Some((node_index, replies)));
            }
        }
        Err(error!(WrongNode, "the log leader has changed"))
    }
}
