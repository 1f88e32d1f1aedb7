//! Caches the roles and databases, so that a login starts no process.
//!
//! Every catalog change moves the log's `schema_lsn`. A cached catalog is therefore current for a login if it includes
//! the `schema_lsn` of a read position that was requested after the connection arrived.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use waterline_client::sessions::LoginCatalog;
use waterline_types::Lsn;

use super::Frontend;

/// After this long without a read position, a login is checked against the node's own catalog, so that an operator
/// can connect while the log is unavailable. DDL updates that catalog before it returns, unless the node is cut off.
const POSITION_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct CatalogCache {
    /// The catalog, and when its read began.
    newest: Mutex<Option<(Arc<LoginCatalog>, Instant)>>,
    /// Makes concurrent logins share a read. Holds the error of the last failed read, and when it ended.
    reader: tokio::sync::Mutex<Option<(Bytes, Instant)>>,
}

impl CatalogCache {
    pub fn get_newest(&self) -> Option<Arc<LoginCatalog>> {
        self.newest.lock().as_ref().map(|(catalog, _)| catalog.clone())
    }

    pub fn clear_catalog(&self) {
        *self.newest.lock() = None;
    }
}

impl Frontend {
    /// Returns a catalog with every change that was acknowledged before the call. The error is an ErrorResponse.
    ///
    /// Another compute node gets the local catalog as it is, because catching up may depend on that node's transaction.
    pub(super) async fn fetch_login_catalog(&self, is_peer: bool) -> Result<Arc<LoginCatalog>, Bytes> {
        let call_time = Instant::now();
        let cache = if is_peer { &self.peer_catalog } else { &self.catalog };
        let schema_lsn = if is_peer { None } else { self.fetch_schema_lsn().await };
        let find_current = || {
            let (catalog, read_time) = cache.newest.lock().clone()?;
            schema_lsn.map_or(read_time > call_time, |lsn| catalog.schema_lsn >= lsn).then_some(catalog)
        };
        if let Some(catalog) = find_current() {
            return Ok(catalog);
        }
        let mut last_failure = cache.reader.lock().await;
        if let Some(catalog) = find_current() {
            return Ok(catalog);
        }
        if let Some((error, _)) = last_failure.as_ref().filter(|(_, end_time)| *end_time > call_time) {
            return Err(error.clone());
        }
        let read_time = Instant::now();
        metrics::counter!("waterline_compute_login_catalog_reads_total").increment(1);
        let result = self.read_login_catalog(schema_lsn.unwrap_or(Lsn::ZERO)).await.map(Arc::new);
        match &result {
            Ok(catalog) => *cache.newest.lock() = Some((catalog.clone(), read_time)),
            Err(error) => *last_failure = Some((error.clone(), Instant::now())),
        }
        result
    }

    async fn fetch_schema_lsn(&self) -> Option<Lsn> {
        let position = self.service.get()?.client.fetch_read_position();
        Some(tokio::time::timeout(POSITION_TIMEOUT, position).await.ok()?.ok()?.schema_lsn)
    }
}
