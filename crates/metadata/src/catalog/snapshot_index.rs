//! Which objects each published Iceberg snapshot consists of, and so which objects a token may read.
//!
//! Invariant, enforced by [`SnapshotIndex::can_read_object`]: a token reads an object only if it belongs to a snapshot
//! that `loadTable` would return to that token under its current grants. A snapshot is immutable, so its credentials
//! read nothing that a table gains later.
//!
//! The index is a cache of the Iceberg metadata in the bucket, so any metadata node can answer any request.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use uuid::Uuid;
use waterline_columnar::{ICEBERG_PREFIX, convert_store_error};
use waterline_protocol::analytics::Principal;
use waterline_types::{ErrorKind, Result, TableDescriptor, TableId, error};

use super::avro::{decode_file_uris, decode_manifest_uris};
use super::publisher::{MANIFEST_LIST_NAME, METADATA_NAME};

/// The table property that holds an [`AccessRule`] as JSON.
pub const ACCESS_RULE_PROPERTY: &str = "waterline.access-rule";
const CACHED_SNAPSHOT_COUNT: usize = 16 * 1024;
const CACHED_MANIFEST_COUNT: usize = 32 * 1024;
const CONCURRENT_MANIFEST_COUNT: usize = 32;
const CONCURRENT_SNAPSHOT_COUNT: usize = 8;

/// A snapshot's metadata file and manifest list have `uuid` in their names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SnapshotName {
    pub table: TableId,
    pub uuid: Uuid,
}

/// Who may read a snapshot. The names are those at its position.
#[derive(Clone, Serialize, Deserialize)]
pub struct AccessRule {
    pub database: String,
    pub namespace: String,
    pub name: String,
    /// Whether a file holds values of a column that was dropped before the position.
    pub has_dropped_values: bool,
}

impl AccessRule {
    /// The column may have been dropped before the table got a granted name, or before the grant existed.
    pub fn permits_principal(&self, principal: &Principal) -> bool {
        let Self { database, namespace, name, has_dropped_values } = self.clone();
        let table = TableDescriptor { database, namespace, name, ..Default::default() };
        principal.can_read_table(&table) && (!has_dropped_values || principal.can_read_all_tables())
    }
}

/// A set of object keys, which are relative to the cluster's prefix.
pub struct KeySet {
    /// Sorted. A client cannot create an object, so it cannot exploit a collision.
    digests: Box<[u128]>,
    tables: BTreeSet<TableId>,
}

fn compute_key_digest(key: &str) -> u128 {
    xxhash_rust::xxh3::xxh3_128(key.as_bytes())
}

/// Returns `ID` of `tables/ID/...` or `iceberg/ID/...`.
fn parse_table_id(key: &str) -> Option<TableId> {
    key.split('/').nth(1)?.parse().ok().map(TableId)
}

impl KeySet {
    pub fn from_uris<'a>(root_uri: &str, uris: impl Iterator<Item = &'a String>) -> Self {
        let keys: Vec<_> = uris.filter_map(|uri| uri.strip_prefix(root_uri)?.strip_prefix('/')).collect();
        let mut digests: Box<[_]> = keys.iter().map(|key| compute_key_digest(key)).collect();
        digests.sort_unstable();
        Self { digests, tables: keys.into_iter().filter_map(parse_table_id).collect() }
    }
}

pub struct Snapshot {
    pub name: SnapshotName,
    rule: AccessRule,
    /// One set for each manifest and its files, which snapshots share, and one for the two objects above them.
    key_sets: Vec<Arc<KeySet>>,
    tables: BTreeSet<TableId>,
    created_at: Instant,
}

impl Snapshot {
    pub fn new(name: SnapshotName, rule: AccessRule, root_uri: &str, mut key_sets: Vec<Arc<KeySet>>) -> Self {
        let uris =
            [METADATA_NAME, MANIFEST_LIST_NAME].map(|pattern| format!("{root_uri}/{}", pattern.format_path(name)));
        key_sets.push(Arc::new(KeySet::from_uris(root_uri, uris.iter())));
        let tables = key_sets.iter().flat_map(|keys| &keys.tables).copied().collect();
        Self { name, rule, key_sets, tables, created_at: Instant::now() }
    }
}

pub struct SnapshotIndex {
    store: Arc<dyn ObjectStore>,
    root_uri: String,
    snapshots: Cache<SnapshotName, Arc<Snapshot>>,
    /// By URI.
    manifests: Cache<String, Arc<KeySet>>,
}

impl SnapshotIndex {
    pub fn new(store: Arc<dyn ObjectStore>, root_uri: String) -> Self {
        let (snapshots, manifests) = (Cache::new(CACHED_SNAPSHOT_COUNT), Cache::new(CACHED_MANIFEST_COUNT));
        Self { store, root_uri, snapshots, manifests }
    }

    /// Saves the first read on this node from loading `snapshot`.
    pub fn insert_snapshot(&self, snapshot: Arc<Snapshot>) {
        self.snapshots.insert(snapshot.name, snapshot);
    }

    /// A snapshot holds 16 bytes for each file of its table, so the cache's entry count does not bound its memory.
    pub fn evict_snapshots(&self, max_age: Duration) {
        self.snapshots.retain(|_, snapshot| snapshot.created_at.elapsed() < max_age);
        metrics::gauge!("waterline_catalog_cached_snapshots").set(self.snapshots.len() as f64);
    }

    /// Returns whether credentials that `principal` got with the snapshot `name` may read `key`.
    ///
    /// They also read other snapshots of the same table or partitions, because DuckDB selects credentials by key
    /// prefix, and one process may read several positions at once.
    pub async fn can_read_object(&self, principal: &Principal, name: SnapshotName, key: &str) -> Result<bool> {
        let (Some(table), Some(own_snapshot)) = (parse_table_id(key), self.get_snapshot(name).await?) else {
            return Ok(false);
        };
        let digest = compute_key_digest(key);
        let permits_read = |snapshot: &Snapshot| {
            snapshot.tables.contains(&table)
                && snapshot.key_sets.iter().any(|keys| keys.digests.binary_search(&digest).is_ok())
                && snapshot.rule.permits_principal(principal)
        };
        if !own_snapshot.tables.contains(&table) {
            return Ok(false);
        }
        if permits_read(&own_snapshot) || self.snapshots.iter().any(|(_, snapshot)| permits_read(&snapshot)) {
            return Ok(true);
        }
        let names = self.list_uncached_snapshots(BTreeSet::from([name.table, table])).await?;
        let snapshots = stream::iter(names).map(|name| self.get_snapshot(name)).buffered(CONCURRENT_SNAPSHOT_COUNT);
        snapshots.try_any(|snapshot| future::ready(snapshot.is_some_and(|snapshot| permits_read(&snapshot)))).await
    }

    /// Returns the newest first.
    async fn list_uncached_snapshots(&self, tables: BTreeSet<TableId>) -> Result<Vec<SnapshotName>> {
        let mut objects = Vec::new();
        for table in tables {
            let listing = self.store.list(Some(&format!("{ICEBERG_PREFIX}/{table}").into())).try_collect::<Vec<_>>();
            objects.extend(listing.await.map_err(|cause| convert_store_error("listing Iceberg metadata", &cause))?);
        }
        objects.sort_by_key(|object| std::cmp::Reverse(object.last_modified));
        let names = objects.iter().filter_map(|object| METADATA_NAME.parse_path(&object.location));
        Ok(names.filter(|name| !self.snapshots.contains_key(name)).collect())
    }

    /// Returns `None` if the snapshot has expired, or an earlier release has published it.
    async fn get_snapshot(&self, name: SnapshotName) -> Result<Option<Arc<Snapshot>>> {
        match self.snapshots.get_or_insert_async(&name, self.load_snapshot(name)).await {
            Err(error) if error.kind == ErrorKind::SnapshotTooOld => Ok(None),
            result => result.map(Some),
        }
    }

    async fn load_snapshot(&self, name: SnapshotName) -> Result<Arc<Snapshot>> {
        let (metadata, manifest_list) = tokio::try_join!(
            self.read_object(METADATA_NAME.format_path(name)),
            self.read_object(MANIFEST_LIST_NAME.format_path(name))
        )?;
        let rule = serde_json::from_slice::<serde_json::Value>(&metadata)
            .ok()
            .and_then(|metadata| serde_json::from_str(metadata["properties"][ACCESS_RULE_PROPERTY].as_str()?).ok())
            .ok_or_else(|| error!(SnapshotTooOld, "snapshot {name:?} has no property {ACCESS_RULE_PROPERTY}"))?;
        let key_sets = stream::iter(decode_manifest_uris(&manifest_list)?)
            .map(|uri| async move { self.manifests.get_or_insert_async(&uri, self.load_manifest(&uri)).await })
            .buffer_unordered(CONCURRENT_MANIFEST_COUNT);
        Ok(Arc::new(Snapshot::new(name, rule, &self.root_uri, key_sets.try_collect().await?)))
    }

    async fn load_manifest(&self, uri: &str) -> Result<Arc<KeySet>> {
        // A copy of a bucket has metadata that names the original.
        let key =
            uri.strip_prefix(&self.root_uri).ok_or_else(|| error!(SnapshotTooOld, "{uri} is in another bucket"))?;
        let mut uris = decode_file_uris(&self.read_object(key.into()).await?)?;
        uris.push(uri.to_owned());
        Ok(Arc::new(KeySet::from_uris(&self.root_uri, uris.iter())))
    }

    async fn read_object(&self, path: Path) -> Result<Bytes> {
        let result = async { self.store.get(&path).await?.bytes().await }.await;
        result.map_err(|cause| match cause {
            object_store::Error::NotFound { .. } => error!(SnapshotTooOld, "{path} has expired"),
            _ => convert_store_error("reading Iceberg metadata", &cause),
        })
    }
}
