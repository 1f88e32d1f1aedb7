//! Passes wait-for graphs between page servers that cannot reach each other.
//!
//! A page server owns shards only while its heartbeats reach the leader, so no other node is sure to reach every owner.

use waterline_protocol::log::RelayWaitGraph;
use waterline_protocol::page::{GetWaitGraph, PageRequest, WaitGraph};
use waterline_protocol::transport::{Peer, Responder, Transport};
use waterline_types::control::Layout;

pub(super) fn relay_wait_graph(
    transport: &Transport,
    layout: &Layout,
    RelayWaitGraph { server, timeout }: RelayWaitGraph,
    responder: Responder<Option<WaitGraph>>,
) {
    let is_owner = layout.shards.iter().flat_map(|placement| &placement.owner).any(|owner| owner.node == server);
    let Some(address) = layout.addresses.get(&server).filter(|_| is_owner) else { return responder.send(Ok(None)) };
    let peer = Peer::<PageRequest>::for_node(transport, &server, address);
    tokio::spawn(async move { responder.send(Ok(peer.call_with_timeout(&GetWaitGraph, timeout).await.ok())) });
}
