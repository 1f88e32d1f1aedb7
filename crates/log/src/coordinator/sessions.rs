//! Decides when the session of a silent client is fenced.
//!
//! A refused connection shortens the timeout only of a session that is both silent and blocking, since a node that
//! drains, or a firewall, also refuses connections.

use waterline_types::process_name::get_node_name;
use waterline_types::{ControlState, NodeName, Record, SessionId};

use super::{Coordinator, DISCOVERY_TICKS, MAX_HEARTBEAT_GAP_TICKS};
use crate::consensus::TICK_MS;

/// A session for whose row locks or report of marks others wait gets this fraction of the session timeout.
const BLOCKING_SESSION_TIMEOUT_DIVISOR: u64 = 5;

#[derive(Default)]
pub(super) struct SessionContact {
    /// The tick of the last heartbeat, or else the first tick in which this leader had the session.
    start_tick: u64,
    /// Extends the timeout of a client that may not have found this leader yet.
    discovery_ticks: u64,
    /// The client's node, while the session blocks others and has missed its heartbeats.
    suspected_node: Option<NodeName>,
    is_refusing_connections: bool,
}

impl Coordinator {
    pub fn renew_session(&mut self, session: SessionId) {
        self.session_contacts.insert(session, SessionContact { start_tick: self.tick_count, ..Default::default() });
    }

    pub fn iter_suspected_clients(&self) -> impl Iterator<Item = &NodeName> {
        self.session_contacts.values().flat_map(|contact| &contact.suspected_node)
    }

    pub(super) fn record_refusing_client(&mut self, node: &NodeName) {
        for contact in self.session_contacts.values_mut() {
            contact.is_refusing_connections |= contact.suspected_node.as_ref() == Some(node);
        }
    }

    pub(super) fn fence_expired_sessions(&mut self, state: &ControlState) -> Vec<Record> {
        self.session_contacts.retain(|session, _| state.sessions.contains_key(session));
        let mut records = Vec::new();
        for (&session, details) in &state.sessions {
            let mut blocked_nodes =
                self.nodes.values().filter(|record| record.heartbeat.blocking_sessions.contains(&session)).peekable();
            let is_unreported = self.unreported_sessions.contains(&session);
            let is_blocking = is_unreported || blocked_nodes.peek().is_some();
            let has_short_timeout = is_unreported || blocked_nodes.any(|record| self.has_stable_contact(record));
            let divisor = if has_short_timeout { BLOCKING_SESSION_TIMEOUT_DIVISOR } else { 1 };
            let contact = self.session_contacts.entry(session).or_insert(SessionContact {
                start_tick: self.tick_count,
                discovery_ticks: DISCOVERY_TICKS,
                ..Default::default()
            });
            let silent_ticks = self.tick_count - contact.start_tick;
            let is_suspected = is_blocking && silent_ticks >= MAX_HEARTBEAT_GAP_TICKS;
            contact.suspected_node = is_suspected.then(|| get_node_name(&details.client_name).into());
            let silent_ms = silent_ticks.saturating_sub(contact.discovery_ticks) * TICK_MS;
            let is_refusing = contact.is_refusing_connections;
            if is_refusing || silent_ms > self.options.session_timeout_ms / divisor {
                tracing::info!(%session, client = details.client_name, is_refusing, "fencing a silent session");
                records.push(Record::FenceSession(session));
            }
        }
        records
    }
}
