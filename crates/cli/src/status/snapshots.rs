//! The holders of the snapshots that keep files from garbage collection.

use futures::future::select_ok;
use serde::Serialize;
use waterline_columnar::clock::get_unix_ms;
use waterline_protocol::log::{GetControlState, LogRequest};
use waterline_protocol::transport::{Peer, Transport};
use waterline_protocol::{ClusterConfig, Role};
use waterline_types::Lsn;
use waterline_types::record::{Lease, LeaseHolder};

use super::client::REQUEST_TIMEOUT;

#[derive(Serialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct SnapshotLease {
    pub lsn: Lsn,
    /// The name of a node or a command, or a description of a catalog client.
    pub holder: String,
}

/// Returns no leases if the log has no leader.
pub async fn list_snapshot_leases(config: &ClusterConfig, transport: &Transport) -> Vec<SnapshotLease> {
    let calls = config.iter_nodes(Role::Log).map(|node| {
        let peer = Peer::<LogRequest>::new(transport, &node.address);
        Box::pin(async move { peer.call_with_timeout(&GetControlState, REQUEST_TIMEOUT).await })
    });
    let Ok((control, _)) = select_ok(calls).await else { return Vec::new() };
    let describe_lease = |(holder, lease): (&LeaseHolder, &Lease)| {
        let holder = match holder {
            // A compute node's session is called NODE@ADDRESS.
            LeaseHolder::Session(id) | LeaseHolder::PinReader(id, _) => {
                control.sessions.get(id)?.client_name.split('@').next()?
            }
            LeaseHolder::Catalog(_) if lease.expiry_unix_ms > Some(get_unix_ms()) => "a client of the catalog",
            LeaseHolder::Catalog(_) | LeaseHolder::Pin(_) | LeaseHolder::Job(_) => return None,
        };
        Some(SnapshotLease { lsn: lease.lsn, holder: holder.to_owned() })
    };
    let mut leases: Vec<_> = control.leases.iter().filter_map(describe_lease).collect();
    leases.sort_unstable();
    leases
}
