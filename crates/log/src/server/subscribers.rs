//! Streams the changes to rows to the clients that have a row cache.
//!
//! The changed keys are encoded once for all subscribers, and travel in the packets of their receipts, read positions and
//! heartbeat replies. So a read position arrives after every change that it covers. See journal/decisions/leader-packets.md.
//! Each subscriber also gets the changed [scopes](waterline_protocol::key_scopes) of the kinds that it has named.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use waterline_protocol::key_scopes::{FollowScopes, ScopeKind};
use waterline_protocol::log::{PositionWithChanges, PositionWithScopes};
use waterline_protocol::transport::Responder;
use waterline_types::{Lsn, Result};

use crate::node::LogNode;

/// Bounds what is buffered for a client that does not read, and sent to one that has dropped its subscription.
const SUBSCRIPTION_DURATION: Duration = Duration::from_secs(5);

struct ScopeFollower {
    kinds: Vec<ScopeKind>,
    expiry_time: Instant,
    /// The kinds stay watched for another `SUBSCRIPTION_DURATION` after it is dropped, so that a renewal misses no scope.
    responder: Option<Responder<PositionWithScopes>>,
}

#[derive(Default)]
pub struct Subscribers {
    /// With their expiry times.
    responders: Vec<(Instant, Responder<PositionWithChanges>)>,
    /// By `follower_id`.
    scope_followers: BTreeMap<u64, ScopeFollower>,
    /// Every subscriber has the changes through this position.
    published_lsn: Lsn,
}

fn add_scope_changes<S, R>(
    node: &mut LogNode<S, R>,
    changes: Result<PositionWithChanges>,
    kinds: &[ScopeKind],
    after: Lsn,
) -> Result<PositionWithScopes> {
    Ok((changes?, node.get_scope_changes(kinds, after)?))
}

impl Subscribers {
    pub fn add_subscriber<S, R>(
        &mut self,
        node: &mut LogNode<S, R>,
        after: Lsn,
        responder: Responder<PositionWithChanges>,
    ) {
        match node.get_recent_changes(after).and_then(|reply| responder.send_partial(&reply)) {
            Ok(()) => self.responders.push((Instant::now() + SUBSCRIPTION_DURATION, responder)),
            Err(error) => responder.send(Err(error)),
        }
    }

    pub fn add_scope_follower<S, R>(
        &mut self,
        node: &mut LogNode<S, R>,
        FollowScopes { after, follower_id, kinds }: FollowScopes,
        responder: Responder<PositionWithScopes>,
    ) {
        let changes = node.get_recent_changes(after);
        match add_scope_changes(node, changes, &kinds, after).and_then(|reply| responder.send_partial(&reply)) {
            Ok(()) => {
                let expiry_time = Instant::now() + SUBSCRIPTION_DURATION;
                self.scope_followers
                    .insert(follower_id, ScopeFollower { kinds, expiry_time, responder: Some(responder) });
                self.update_watched_kinds(node);
            }
            Err(error) => responder.send(Err(error)),
        }
    }

    fn update_watched_kinds<S, R>(&self, node: &mut LogNode<S, R>) {
        let kinds: BTreeSet<_> = self.scope_followers.values().flat_map(|follower| &follower.kinds).collect();
        node.set_watched_kinds(kinds.into_iter().copied());
    }

    /// Must follow each [`LogNode::take_output`], before any reply that depends on it.
    pub fn publish_changes<S, R>(&mut self, node: &mut LogNode<S, R>) {
        let after = std::mem::replace(&mut self.published_lsn, node.get_state().lsn);
        if after >= self.published_lsn || self.responders.is_empty() && self.scope_followers.is_empty() {
            return;
        }
        let (changes, now) = (node.get_recent_changes(after), Instant::now());
        // Dropping a responder replies `Unavailable`, on which the client subscribes again.
        self.responders.retain(|(expiry_time, responder)| {
            changes.as_ref().is_ok_and(|reply| responder.defer_partial(reply).is_ok()) && now < *expiry_time
        });
        let follower_count = self.scope_followers.len();
        self.scope_followers.retain(|_, ScopeFollower { kinds, expiry_time, responder }| {
            responder.take_if(|responder| {
                let reply = add_scope_changes(node, changes.clone(), kinds, after);
                reply.and_then(|reply| responder.defer_partial(&reply)).is_err() || now >= *expiry_time
            });
            now < *expiry_time + SUBSCRIPTION_DURATION
        });
        if self.scope_followers.len() < follower_count {
            self.update_watched_kinds(node);
        }
    }
}
