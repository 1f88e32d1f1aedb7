//! The nodes that the configuration file lists now, so that a running process finds added and moved ones.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::{ClusterConfig, NodeConfig};

/// Connections to a node that is down are attempted far more often.
const RELOAD_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct NodeList {
    path: Option<PathBuf>,
    /// With the time of the last reload.
    nodes: Mutex<(Arc<[NodeConfig]>, Option<Instant>)>,
}

impl NodeList {
    pub fn new(config: &ClusterConfig) -> Self {
        Self { path: config.path.clone(), nodes: Mutex::new((config.nodes.clone().into(), None)) }
    }

    /// Keeps the previous nodes while the file is invalid.
    pub fn get_nodes(&self) -> Arc<[NodeConfig]> {
        let (nodes, reload_time) = &mut *self.nodes.lock();
        if let Some(path) =
            self.path.as_ref().filter(|_| reload_time.is_none_or(|time| time.elapsed() >= RELOAD_INTERVAL))
        {
            *reload_time = Some(Instant::now());
            if let Ok(config) = ClusterConfig::load(path) {
                *nodes = config.nodes.into();
            }
        }
        nodes.clone()
    }
}
