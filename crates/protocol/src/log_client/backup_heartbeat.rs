//! Tells a busy process from one that is paused or cut off, so that the leader's timeouts can be short.
//!
//! A process sends its heartbeats from the threads and over the connection that serve its requests, where a large
//! message can hold them up. A separate thread then repeats the last one for a limited time, over its own connections.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use waterline_types::Result;

use super::{Directory, LogClient};
use crate::log::{HEARTBEAT_INTERVAL, LogRequest};
use crate::priority::raise_thread_priority;
use crate::transport::Call;

/// The ages of the last heartbeat at which it is repeated. Beyond them the process counts as hung.
const REPEATED_AGES: std::ops::Range<Duration> = Duration::from_millis(150)..Duration::from_millis(1500);

type LastHeartbeat<C> = Mutex<Option<(Instant, C)>>;

/// The thread ends when this is dropped.
pub struct BackupHeartbeat<C>(Arc<LastHeartbeat<C>>);

impl<C: Call<LogRequest> + 'static> BackupHeartbeat<C> {
    pub fn spawn_thread(client: &LogClient) -> Result<Self> {
        let last_heartbeat = Arc::default();
        if client.directory.transport.is_simulated() {
            return Ok(Self(last_heartbeat));
        }
        let task = repeat_heartbeats(client.directory.clone(), Arc::downgrade(&last_heartbeat));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::Builder::new().name("heartbeat".into()).spawn(move || {
            raise_thread_priority();
            runtime.block_on(task);
        })?;
        Ok(Self(last_heartbeat))
    }

    /// Called whenever the process sends `heartbeat` itself.
    pub fn record_heartbeat(&self, heartbeat: C) {
        *self.0.lock() = Some((Instant::now(), heartbeat));
    }
}

async fn repeat_heartbeats<C: Call<LogRequest>>(directory: Arc<Directory>, last_heartbeat: Weak<LastHeartbeat<C>>) {
    let mut peers = Vec::new();
    while let Some(last_heartbeat) = last_heartbeat.upgrade() {
        match &*last_heartbeat.lock() {
            Some((time, heartbeat)) if REPEATED_AGES.contains(&time.elapsed()) => {
                peers.extend((peers.len()..directory.iter_nodes().count()).map(|index| directory.create_peer(index)));
                // The busy threads are also those that would discover a new leader.
                peers.iter().for_each(|peer| _ = peer.send(heartbeat));
            }
            _ => peers.clear(),
        }
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
    }
}
