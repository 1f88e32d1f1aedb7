//! Connections to the other log nodes, and probes of nodes that have gone silent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::mpsc::UnboundedSender;
use tokio::task::JoinHandle;
use tokio::time::Instant;
use waterline_protocol::ClusterConfig;
use waterline_protocol::log::{GetLogStatus, LogRequest, Replicate};
use waterline_protocol::transport::{Peer, Transport};
use waterline_types::NodeName;

use super::Event;
use crate::consensus::Envelope;
use crate::entry::append_encoded;

/// A connection that has answered no ping for this long is replaced, since TCP backs off during a partition.
const PING_TIMEOUT: Duration = Duration::from_secs(3);
const PING_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

struct Link {
    peer: Arc<Peer<LogRequest>>,
    monitor: JoinHandle<()>,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.monitor.abort();
    }
}

pub(super) struct Peers {
    config: Arc<ClusterConfig>,
    transport: Transport,
    events: UnboundedSender<Event>,
    links: BTreeMap<NodeName, Link>,
    probes: BTreeMap<NodeName, (Instant, JoinHandle<()>)>,
}

impl Peers {
    pub fn new(config: Arc<ClusterConfig>, transport: Transport, events: UnboundedSender<Event>) -> Self {
        Self { config, transport, events, links: BTreeMap::new(), probes: BTreeMap::new() }
    }

    pub fn set_config(&mut self, config: Arc<ClusterConfig>) {
        self.links
            .retain(|name, link| config.get_node(name).is_some_and(|node| node.address == link.peer.get_address()));
        self.config = config;
    }

    /// Drops the message if it cannot be queued. Consensus repeats what it needs.
    pub fn send(&mut self, to: &NodeName, envelope: &Envelope) {
        if !self.links.contains_key(to)
            && let Some(node) = self.config.get_node(to)
        {
            let peer = Arc::new(Peer::new(&self.transport, &node.address));
            self.links.insert(to.clone(), Link { monitor: tokio::spawn(monitor_connection(peer.clone())), peer });
        }
        if let Some(link) = self.links.get(to)
            && let Err(error) = link.peer.send(&Replicate(append_encoded(envelope, Vec::new()).into()))
        {
            tracing::debug!(%to, %error, "dropped a message");
        }
    }

    /// Reports `name` as dead if its port refuses a connection. A slow or paused process still accepts one.
    pub fn probe_node(&mut self, name: NodeName) {
        let is_recent =
            |(start, task): &(Instant, JoinHandle<()>)| !task.is_finished() || start.elapsed() < PROBE_INTERVAL;
        let Some(node) = self.config.get_node(&name).filter(|_| !self.probes.get(&name).is_some_and(is_recent)) else {
            return;
        };
        let (address, events, event) = (node.address.clone(), self.events.clone(), Event::DeadNode(name.clone()));
        let task = tokio::spawn(async move {
            if let Ok(Err(error)) = tokio::time::timeout(PROBE_TIMEOUT, TcpStream::connect(address)).await
                && error.kind() == std::io::ErrorKind::ConnectionRefused
            {
                // The receiver is gone only while the node restarts.
                let _ = events.send(event);
            }
        });
        self.probes.insert(name, (Instant::now(), task));
    }
}

async fn monitor_connection(peer: Arc<Peer<LogRequest>>) {
    loop {
        tokio::time::sleep(PING_INTERVAL).await;
        if tokio::time::timeout(PING_TIMEOUT, peer.call(&GetLogStatus)).await.is_err() {
            peer.disconnect();
        }
    }
}
