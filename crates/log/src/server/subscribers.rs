//! Streams the changes to rows to the clients that have a row cache.
//!
//! The changes are encoded once for all subscribers, and travel in the packets of their receipts, read positions and
//! heartbeat replies. So a read position arrives after every change that it covers. See journal/decisions/leader-packets.md.

use std::time::{Duration, Instant};

use waterline_protocol::log::PositionWithChanges;
use waterline_protocol::transport::Responder;
use waterline_types::Lsn;

use crate::node::LogNode;

/// Bounds what is buffered for a client that does not read, and sent to one that has dropped its subscription.
const SUBSCRIPTION_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Subscribers {
    /// With their expiry times.
    responders: Vec<(Instant, Responder<PositionWithChanges>)>,
    /// Every subscriber has the changes through this position.
    published_lsn: Lsn,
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

    /// Must follow each [`LogNode::take_output`], before any reply that depends on it.
    pub fn publish_changes<S, R>(&mut self, node: &mut LogNode<S, R>) {
        let after = std::mem::replace(&mut self.published_lsn, node.get_state().lsn);
        if after < self.published_lsn && !self.responders.is_empty() {
            let (reply, now) = (node.get_recent_changes(after), Instant::now());
            // Dropping a responder replies `Unavailable`, on which the client subscribes again.
            self.responders.retain(|(expiry_time, responder)| {
                reply.as_ref().is_ok_and(|reply| responder.defer_partial(reply).is_ok()) && now < *expiry_time
            });
        }
    }
}
