//! Random delays around requests, so that tests reach the orders that parallel requests take only under load.

use std::hash::BuildHasher;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use waterline_protocol::ClusterConfig;

/// Most requests are not delayed, so that a delayed one is overtaken by several.
const DELAY_PROBABILITY: f64 = 0.25;

pub(crate) struct DelayInjector {
    max_delay_ms: u64,
    random: Mutex<StdRng>,
}

impl DelayInjector {
    /// Each node gets its own sequence of delays from `settings.injected_delay_seed`.
    pub fn new(config: &ClusterConfig, client_name: &str) -> Self {
        let node_name = waterline_types::process_name::get_node_name(client_name);
        let seed = foldhash::fast::FixedState::with_seed(config.settings.injected_delay_seed).hash_one(node_name);
        Self { max_delay_ms: config.settings.injected_delay_ms, random: Mutex::new(StdRng::seed_from_u64(seed)) }
    }

    #[inline]
    pub async fn inject_delay(&self) {
        if self.max_delay_ms > 0
            && let Some(delay) = self.draw_delay()
        {
            Box::pin(tokio::time::sleep(delay)).await;
        }
    }

    #[cold]
    fn draw_delay(&self) -> Option<Duration> {
        let mut random = self.random.lock();
        random.random_bool(DELAY_PROBABILITY).then(|| Duration::from_millis(random.random_range(1..=self.max_delay_ms)))
    }
}
