//! Connections to the other log nodes, and probes of nodes that have gone silent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::sync::mpsc::UnboundedSender;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::Instant;
use waterline_protocol::ClusterConfig;
use waterline_protocol::log::{LogRequest, Replicate};
use waterline_protocol::log_client::ConnectionTimeout;
use waterline_protocol::transport::{Peer, Transport};
use waterline_types::{Lsn, NodeName};

use super::Event;
use super::cluster_filter::AppliedHistory;
use crate::consensus::{Envelope, PeerMessage};
use crate::entry::{Entry, append_encoded};

/// Enough for most messages without their payloads.
const MESSAGE_BYTES: usize = 256;
const PING_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

struct Link {
    /// Carries heartbeats and votes, which must not wait behind a large entry.
    control_peer: Arc<Peer<LogRequest>>,
    data_peer: Arc<Peer<LogRequest>>,
    /// Aborted with the link.
    _monitors: JoinSet<()>,
}

impl Link {
    fn new(transport: &Transport, address: &str) -> Self {
        let peers = [(); 2].map(|()| Arc::new(Peer::new(transport, address)));
        let monitors = peers.iter().cloned().map(monitor_connection).collect();
        let [control_peer, data_peer] = peers;
        Self { control_peer, data_peer, _monitors: monitors }
    }

    fn select_peer(&self, message: &PeerMessage) -> &Peer<LogRequest> {
        let is_vote = matches!(message, PeerMessage::VoteRequest { .. } | PeerMessage::VoteResponse { .. });
        if is_vote || matches!(message, PeerMessage::Heartbeat { .. }) { &self.control_peer } else { &self.data_peer }
    }
}

fn get_entries(envelope: &mut Envelope) -> &mut [Entry] {
    if let PeerMessage::Append { entries, .. } = &mut envelope.message { entries } else { &mut [] }
}

fn encode_message(history: &AppliedHistory, mut envelope: Envelope) -> Replicate {
    let payloads = get_entries(&mut envelope).iter_mut().map(|entry| std::mem::take(&mut entry.payload)).collect();
    Replicate { message: append_encoded(&(history, envelope), Vec::with_capacity(MESSAGE_BYTES)).into(), payloads }
}

pub(super) fn decode_message(request: Replicate) -> postcard::Result<(AppliedHistory, Envelope)> {
    let (history, mut envelope) = postcard::from_bytes(&request.message)?;
    let entries = get_entries(&mut envelope);
    if entries.len() != request.payloads.len() {
        return Err(postcard::Error::DeserializeBadEncoding);
    }
    entries.iter_mut().zip(request.payloads).for_each(|(entry, payload)| entry.payload = payload);
    Ok((history, envelope))
}

pub(super) struct Peers {
    config: Arc<ClusterConfig>,
    transport: Transport,
    events: UnboundedSender<Event>,
    links: BTreeMap<NodeName, Link>,
    probes: BTreeMap<NodeName, (Instant, JoinHandle<()>)>,
    truncation_query: Option<JoinHandle<()>>,
}

impl Peers {
    pub fn new(config: Arc<ClusterConfig>, transport: Transport, events: UnboundedSender<Event>) -> Self {
        Self { config, transport, events, links: BTreeMap::new(), probes: BTreeMap::new(), truncation_query: None }
    }

    pub fn get_version_refusal(&self) -> Option<String> {
        self.transport.get_version_refusal()
    }

    pub fn set_config(&mut self, config: Arc<ClusterConfig>) {
        self.links.retain(|name, link| {
            config.get_node(name).is_some_and(|node| node.address == link.data_peer.get_address())
        });
        self.config = config;
    }

    /// Drops the message if it cannot be queued. Consensus repeats what it needs.
    pub fn send(&mut self, to: &NodeName, history: &AppliedHistory, envelope: Envelope) {
        if !self.links.contains_key(to)
            && let Some(node) = self.config.get_node(to)
        {
            self.links.insert(to.clone(), Link::new(&self.transport, &node.address));
        }
        let Some(peer) = self.links.get(to).map(|link| link.select_peer(&envelope.message)) else { return };
        let request = encode_message(history, envelope);
        if let Err(error) = peer.send_shared(&request, &request.payloads) {
            tracing::debug!(%to, %error, "dropped a message");
        }
    }

    /// Reports the lowest `truncated_lsn` of `names`. A node that does not answer may have every record.
    pub fn query_truncation(&mut self, names: &[NodeName]) {
        if self.truncation_query.as_ref().is_some_and(|task| !task.is_finished()) {
            return;
        }
        let peers: Option<Vec<_>> = names.iter().map(|name| Some(self.links.get(name)?.control_peer.clone())).collect();
        let (Some(peers), events) = (peers, self.events.clone()) else { return };
        self.truncation_query = Some(tokio::spawn(async move {
            let mut min_lsn = Lsn::MAX;
            for peer in peers {
                let status = ConnectionTimeout::default().request_status(&peer).await;
                min_lsn = min_lsn.min(status.map_or(Lsn::ZERO, |status| status.truncated_lsn));
            }
            // The receiver is gone only while the node restarts.
            let _ = events.send(Event::PeersTruncated(min_lsn));
            tokio::time::sleep(PING_INTERVAL).await;
        }));
    }

    /// Reports `name` as dead if its port refuses or closes a connection. A slow or paused process does neither.
    pub fn probe_node(&mut self, name: NodeName) {
        let is_recent =
            |(start, task): &(Instant, JoinHandle<()>)| !task.is_finished() || start.elapsed() < PROBE_INTERVAL;
        let Some(node) = self.config.get_node(&name).filter(|_| !self.probes.get(&name).is_some_and(is_recent)) else {
            return;
        };
        let (address, events, event) = (node.address.clone(), self.events.clone(), Event::DeadNode(name.clone()));
        let task = tokio::spawn(async move {
            if tokio::time::timeout(PROBE_TIMEOUT, is_connection_rejected(&address)).await == Ok(true) {
                // The receiver is gone only while the node restarts.
                let _ = events.send(event);
            }
        });
        self.probes.insert(name, (Instant::now(), task));
    }
}

/// A proxy or a tunnel accepts a connection on behalf of a dead process, and then closes it.
async fn is_connection_rejected(address: &str) -> bool {
    match TcpStream::connect(address).await {
        Ok(mut stream) => stream.read_u8().await.is_err(),
        Err(error) => error.kind() == std::io::ErrorKind::ConnectionRefused,
    }
}

async fn monitor_connection(peer: Arc<Peer<LogRequest>>) {
    let mut timeout = ConnectionTimeout::default();
    loop {
        tokio::time::sleep(PING_INTERVAL).await;
        timeout.request_status(&peer).await;
    }
}
