//! Caches what is read from PostgreSQL's catalog. Every change of that catalog advances the schema position.

use std::collections::HashMap;

use parking_lot::Mutex;
use waterline_types::{Lsn, Result};

use crate::snapshot::Snapshot;

const MAX_CACHED_DATABASE_COUNT: usize = 1024;

/// A value for each database, at one schema position.
pub struct SchemaCache<T>(Mutex<(Option<Lsn>, HashMap<String, T>)>);

impl<T> Default for SchemaCache<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone> SchemaCache<T> {
    /// `fetch_value` must read `snapshot`. A read of the past has no schema position, and is not cached.
    pub async fn get_or_fetch(
        &self,
        snapshot: &Snapshot,
        database: &str,
        fetch_value: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if snapshot.schema_lsn.is_none() {
            return fetch_value.await;
        }
        if let (cached_lsn, databases) = &*self.0.lock()
            && let Some(value) = databases.get(database).filter(|_| *cached_lsn == snapshot.schema_lsn)
        {
            return Ok(value.clone());
        }
        let value = fetch_value.await?;
        let mut cache = self.0.lock();
        if cache.0 != snapshot.schema_lsn || cache.1.len() >= MAX_CACHED_DATABASE_COUNT {
            *cache = (snapshot.schema_lsn, HashMap::new());
        }
        cache.1.insert(database.to_owned(), value.clone());
        Ok(value)
    }
}
