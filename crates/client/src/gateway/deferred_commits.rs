//! Tracks the commits that backends have left to the gateway.
//!
//! Such a backend releases PostgreSQL's table locks before the outcome is known. So whoever gets a lock that excludes
//! writers must also wait for these commits.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Is dropped when the commit is decided.
pub struct DeferredCommitGuard {
    _generation: Arc<()>,
}

#[derive(Default)]
pub(super) struct DeferredCommits(Mutex<Generations>);

#[derive(Default)]
struct Generations {
    current: Arc<()>,
    earlier: Vec<Weak<()>>,
}

impl DeferredCommits {
    pub fn register_commit(&self) -> DeferredCommitGuard {
        DeferredCommitGuard { _generation: self.0.lock().current.clone() }
    }

    /// Does not delay later commits, or wait for them.
    pub async fn wait_for_registered_commits(&self) {
        let earlier = {
            let mut generations = self.0.lock();
            let ended = Arc::downgrade(&std::mem::take(&mut generations.current));
            generations.earlier.push(ended);
            generations.earlier.retain(|generation| generation.strong_count() > 0);
            generations.earlier.clone()
        };
        while earlier.iter().any(|generation| generation.strong_count() > 0) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
