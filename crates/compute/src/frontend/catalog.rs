//! Caches the roles and databases, so that a login starts no process.
//!
//! Every catalog change moves the log's `schema_lsn`. A cached catalog is therefore current for a login if it includes
//! the `schema_lsn` of a read position that was requested after the connection arrived.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use waterline_ipc::sessions::LoginCatalog;
use waterline_types::Lsn;

use super::Frontend;
use super::startup::PEER_ROLE;
use super::wire::ErrorResponse;

/// A login is refused after this long without a read position, which outlasts an election.
const LOGIN_POSITION_TIMEOUT: Duration = Duration::from_secs(10);
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(100);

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
    /// Returns the catalog that a login of `user` is checked against. It has every change that was acknowledged before the
    /// call, unless `user` is a peer. The error is an ErrorResponse.
    pub(super) async fn fetch_login_catalog(&self, user: &[u8]) -> Result<Arc<LoginCatalog>, Bytes> {
        if user == PEER_ROLE {
            // Catching up may depend on the transaction of the node that is logging in.
            return self.fetch_catalog(&self.peer_catalog, None).await;
        }
        let schema_lsn = self.fetch_schema_lsn().await;
        if schema_lsn.is_none() {
            let message = "the password cannot be verified because the compute node cannot reach the log";
            return Err(ErrorResponse::fatal("57P03", message).into());
        }
        if let Some(service) = self.service.get()
            && let Some(problem) = service.client.describe_broken_links().await
        {
            return Err(ErrorResponse::fatal("57P03", problem).into());
        }
        self.fetch_catalog(&self.catalog, schema_lsn).await
    }

    /// Returns once PostgreSQL's catalog includes the commit at `schema_lsn`.
    pub(crate) async fn wait_for_catalog(&self, schema_lsn: Lsn) {
        while self.fetch_catalog(&self.catalog, Some(schema_lsn)).await.is_err() {
            tokio::time::sleep(READ_RETRY_INTERVAL).await;
        }
    }

    /// Without `schema_lsn`, returns the local catalog as it is.
    async fn fetch_catalog(&self, cache: &CatalogCache, schema_lsn: Option<Lsn>) -> Result<Arc<LoginCatalog>, Bytes> {
        let call_time = Instant::now();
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
        Some(tokio::time::timeout(LOGIN_POSITION_TIMEOUT, position).await.ok()?.ok()?.schema_lsn)
    }
}
