//! Binds a process to the cluster whose log it reaches first.

use std::ops::Range;

use parking_lot::Mutex;
use waterline_types::record::Watermark;
use waterline_types::{ClusterIdentity, ControlState, HistoryId, Lsn, Result};

use super::{LogClient, RETRY_INTERVAL};
use crate::log::GetControlState;

static BOUND_HISTORIES: Mutex<Vec<HistoryId>> = Mutex::new(Vec::new());

/// Returns the distinct histories that the clients of this process have bound to.
pub fn list_bound_histories() -> Vec<HistoryId> {
    BOUND_HISTORIES.lock().clone()
}

fn register_history(history: HistoryId) {
    let mut histories = BOUND_HISTORIES.lock();
    if !histories.contains(&history) {
        histories.push(history);
    }
}

/// What the log knew of its bucket when the process started.
#[derive(Clone, Debug)]
pub struct LogIdentity {
    pub cluster: ClusterIdentity,
    pub watermark: Watermark,
    /// See [`ControlState::skipped_ranges`].
    pub skipped_ranges: Vec<Range<Lsn>>,
}

impl LogClient {
    /// Afterwards the client's transport, and each of its clones, refuses the processes of any other history.
    pub async fn bind_to_cluster(&self) -> Result<&LogIdentity> {
        loop {
            if let Some(identity) = self.identity.get() {
                self.directory.transport.bind_to_history(identity.cluster.get_history());
                return Ok(identity);
            }
            let ControlState { cluster, watermark, skipped_ranges, version, .. } =
                self.call_leader(&GetControlState).await?;
            version.check_supported()?;
            match cluster {
                Some(cluster) => {
                    register_history(cluster.get_history());
                    drop(self.identity.set(LogIdentity { cluster, watermark, skipped_ranges }));
                }
                // The leader has appended the id, but not committed it yet.
                None => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        }
    }

    /// Repeats [`Self::bind_to_cluster`] until it succeeds. `set_problem` receives the outcome of each attempt.
    pub async fn wait_for_identity(&self, set_problem: impl Fn(Option<String>)) -> &LogIdentity {
        loop {
            let result = self.bind_to_cluster().await;
            set_problem(result.as_ref().err().map(ToString::to_string));
            match result {
                Ok(identity) => return identity,
                Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        }
    }
}
