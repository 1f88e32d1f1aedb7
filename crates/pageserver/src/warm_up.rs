//! A newly served shard is reported as ready only after its rows are recovered, and the tables that are declared or busy
//! on the other page servers are loaded.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use waterline_protocol::page::GetBusyTables;
use waterline_types::{Result, ShardSet};

use crate::node::Node;
use crate::recovery::recover_rows;
use crate::server::Server;

const CHECK_INTERVAL: Duration = Duration::from_millis(20);
const PEER_TIMEOUT: Duration = Duration::from_millis(300);
/// After this long a shard waits only for a copy from a replica that is still answering: cold reads are better than none.
const WARM_UP_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn warm_up_shards(node: Arc<Node>, server: Arc<Server>) -> Result<()> {
    let add_shards = |target: &Mutex<ShardSet>, shards: ShardSet| {
        let mut target = target.lock();
        shards.iter().for_each(|shard| target.insert(shard));
    };
    loop {
        let served_shards = server.store.get_view().get_served_shards();
        let warm_shards = node.warm_shards.lock().intersect(&served_shards);
        *node.warm_shards.lock() = warm_shards;
        let new_shards = served_shards.subtract(&warm_shards);
        if new_shards.is_empty() {
            sleep(CHECK_INTERVAL).await;
            continue;
        }
        let peers = Vec::from_iter(node.peers.list_peers().into_values());
        let deadline = tokio::time::Instant::now() + WARM_UP_TIMEOUT;
        let finished_shards = Mutex::new(ShardSet::EMPTY);
        let publish_finished_shards = async {
            tokio::time::sleep_until(deadline).await;
            loop {
                add_shards(&node.warm_shards, *finished_shards.lock());
                sleep(CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            () = recover_rows(&node, &server, &peers, new_shards, |shards| add_shards(&finished_shards, shards)) => {}
            () = publish_finished_shards => {}
        }
        let calls = peers.iter().map(|peer| peer.call_with_timeout(&GetBusyTables, PEER_TIMEOUT));
        let mut read_counts = server.list_busy_tables();
        read_counts.extend(futures::future::join_all(calls).await.into_iter().flatten().flatten());
        // The load continues after the deadline.
        let _ =
            tokio::time::timeout_at(deadline, server.resident_loader.request_load(served_shards, read_counts)).await;
        add_shards(&node.warm_shards, new_shards);
    }
}
