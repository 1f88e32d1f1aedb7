//! Follows the changes to rows at whichever node leads the log.

use std::sync::Arc;

use waterline_types::{Lsn, Result, error};

use crate::LogClient;
use crate::changed_keys::FollowChanges;
use crate::key_scopes::{FollowScopes, ScopeChanges, ScopeKind};
use crate::log::{PositionWithChanges, PositionWithScopes};
use crate::log_client::{RETRY_INTERVAL, STATUS_POLL_INTERVAL};
use crate::transport::ReplyStream;

enum Replies {
    Keys(ReplyStream<PositionWithChanges>),
    Scopes(ReplyStream<PositionWithScopes>),
}

impl Replies {
    async fn receive_reply(&mut self) -> Result<PositionWithScopes> {
        match self {
            Self::Keys(replies) => Ok((replies.receive_reply().await?, ScopeChanges::default())),
            Self::Scopes(replies) => replies.receive_reply().await,
        }
    }
}

pub struct InvalidationFeed {
    client: Arc<LogClient>,
    follower_id: u64,
    position: Lsn,
    /// `None` until `set_kinds`.
    kinds: Option<Vec<ScopeKind>>,
    /// The index of a node that has replied, and its further replies.
    subscription: Option<(usize, Replies)>,
}

impl InvalidationFeed {
    /// No other feed that calls `set_kinds` may have `follower_id`.
    pub fn new(client: Arc<LogClient>, follower_id: u64) -> Self {
        Self { client, follower_id, position: Lsn::ZERO, kinds: None, subscription: None }
    }

    /// Makes the following replies list the changes to the ascending `kinds`. Needs cluster version 6.
    pub fn set_kinds(&mut self, kinds: Vec<ScopeKind>) {
        (self.kinds, self.subscription) = (Some(kinds), None);
    }

    pub fn get_kinds(&self) -> &[ScopeKind] {
        self.kinds.as_deref().unwrap_or_default()
    }

    /// Returns a committed position and the changes since the highest one returned before. Retries without limit.
    /// A cancellation loses no change.
    pub async fn read_changes(&mut self) -> PositionWithScopes {
        loop {
            let was_subscribed = self.subscription.is_some();
            if let Ok(((position, keys), scopes)) = self.receive_reply().await {
                self.position = self.position.max(position.lsn);
                return ((position, keys), scopes);
            }
            if !was_subscribed {
                self.client.directory.poll_statuses();
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// After an error, the next call subscribes again.
    async fn receive_reply(&mut self) -> Result<PositionWithScopes> {
        let directory = &self.client.directory;
        let (node_index, mut replies) = match self.subscription.take() {
            Some(subscription) => subscription,
            None => {
                let (node_index, after, follower_id) = (directory.get_leader_index(), self.position, self.follower_id);
                let peer = &directory.get_node(node_index).peer;
                let replies = match self.kinds.clone() {
                    None => Replies::Keys(peer.call_stream(&FollowChanges { after })?),
                    Some(kinds) => Replies::Scopes(peer.call_stream(&FollowScopes { after, follower_id, kinds })?),
                };
                (node_index, replies)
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
