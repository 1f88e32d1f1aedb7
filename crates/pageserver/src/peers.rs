//! Connections to the other page servers: those that the log's layout places shards on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use waterline_protocol::NodeContext;
use waterline_protocol::page::PageRequest;
use waterline_protocol::transport::{Peer, Transport};
use waterline_types::control::Layout;
use waterline_types::{Lsn, NodeName};

pub type PagePeer = Arc<Peer<PageRequest>>;

pub struct Peers {
    context: NodeContext,
    transport: Transport,
    /// Drives the connections, so that they do not burden the replay thread.
    runtime: Handle,
    /// With the position of their layout.
    peers: Mutex<(Lsn, BTreeMap<NodeName, PagePeer>)>,
}

impl Peers {
    /// Must be called on the background runtime.
    pub fn new(context: &NodeContext, transport: &Transport) -> Self {
        Self {
            context: context.clone(),
            transport: transport.clone(),
            runtime: Handle::current(),
            peers: Mutex::default(),
        }
    }

    pub fn list_peers(&self) -> BTreeMap<NodeName, PagePeer> {
        self.peers.lock().1.clone()
    }

    /// An address in the configuration takes precedence over the layout's.
    pub fn follow_layout(&self, layout: &Layout) {
        let (layout_lsn, peers) = &mut *self.peers.lock();
        if layout.lsn <= *layout_lsn {
            return;
        }
        let (config, _guard) = (&self.context.config, self.runtime.enter());
        let names: BTreeSet<_> = layout.shards.iter().flat_map(|placement| &placement.replicas).collect();
        let connect_to_peer = |name: &NodeName| {
            let address = config.get_node(name).map(|node| &node.address).or(layout.addresses.get(name))?;
            let peer = peers.remove(name).filter(|peer| peer.get_address() == address);
            Some((name.clone(), peer.unwrap_or_else(|| Arc::new(Peer::for_node(&self.transport, name, address)))))
        };
        *peers =
            names.into_iter().filter(|name| **name != self.context.node.name).filter_map(connect_to_peer).collect();
        *layout_lsn = layout.lsn;
    }
}
