//! Detects an outage of the object store even while no other request is sent to it.

use std::sync::Arc;
use std::time::Duration;

use object_store::{ObjectStore, ObjectStoreExt};

use crate::status::OBJECT_STORE_REACHABLE_METRIC;

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// No object has this key, so the expected answer is 404.
const PROBE_KEY: &str = "probe";

pub async fn probe_object_store(store: Arc<dyn ObjectStore>) {
    loop {
        let result = tokio::time::timeout(PROBE_TIMEOUT, store.head(&PROBE_KEY.into())).await;
        let is_reachable = matches!(result, Ok(Ok(_) | Err(object_store::Error::NotFound { .. })));
        metrics::gauge!(OBJECT_STORE_REACHABLE_METRIC).set(u8::from(is_reachable));
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
}
