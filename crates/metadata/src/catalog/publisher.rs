//! Writes Iceberg metadata to the object store when a client asks for it, and deletes it by age.
//!
//! The objects are a cache that nothing else refers to. Each has a random name and is handed out for at most the
//! reuse period after it was written, so any node may delete it one reuse period plus one scan later.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use quick_cache::sync::Cache;
use tokio::sync::Semaphore;
use uuid::Uuid;
use waterline_columnar::manifest::Manifest;
use waterline_columnar::manifest::format::DELTAS_PREFIX;
use waterline_columnar::postgres_catalog::{add_sql_types, correct_visibility, may_predate_upgrade};
use waterline_columnar::{
    DeleteFile, FileId, FileInfo, FileName, FileReader, ICEBERG_PREFIX, View, compute_root_digest, convert_store_error,
    write_delete_file,
};
use waterline_protocol::analytics::{AnalyticsConfig, Tables, collect_partitions};
use waterline_types::{ControlState, Lsn, Result, TableDescriptor, TableId, error};

use super::ClientLibrary;
use super::avro::{FileEntry, ManifestEntry, encode_manifest, encode_manifest_list};
use super::copies::{Copies, needs_copies};
use super::positions::ResolvedPosition;
use super::snapshot_index::{KeySet, Snapshot, SnapshotIndex, SnapshotName};
use super::table::{FileGroup, PublishedTable, TableSource, build_delete_entry, get_copy_prefix};

const CACHED_TABLE_COUNT: usize = 1024;
const CACHED_MANIFEST_COUNT: usize = 32 * 1024;
const CACHED_STATE_COUNT: usize = 16;
const CONCURRENT_WRITE_COUNT: usize = 32;
const CONCURRENT_COPY_COUNT: usize = 8;
const CONCURRENT_UNPACKING_COUNT: usize = 128;
const CACHED_UNPACKING_COUNT: usize = 64 * 1024;
const COPY_CACHE_BYTES: u64 = 8 << 20;
/// Allows for a difference between this machine's clock and the object store's.
const CLOCK_SKEW_ALLOWANCE: Duration = Duration::from_secs(60);

const MANIFEST_NAME: NamePattern = NamePattern { prefix: "manifest-", suffix: ".avro" };
pub(super) const MANIFEST_LIST_NAME: NamePattern = NamePattern { prefix: "snap-", suffix: ".avro" };
/// ClickHouse parses a version number from the start of the name.
pub(super) const METADATA_NAME: NamePattern = NamePattern { prefix: "00001-", suffix: ".metadata.json" };

/// The text around the UUID in an object's name.
pub(super) struct NamePattern {
    prefix: &'static str,
    suffix: &'static str,
}

impl NamePattern {
    pub(super) fn format_path(&self, name: SnapshotName) -> Path {
        format!("{ICEBERG_PREFIX}/{}/{}{}{}", name.table, self.prefix, name.uuid, self.suffix).into()
    }

    pub(super) fn parse_path(&self, path: &Path) -> Option<SnapshotName> {
        let [ICEBERG_PREFIX, table, name] = path.as_ref().split('/').collect::<Vec<_>>()[..] else { return None };
        let uuid = name.strip_prefix(self.prefix)?.strip_suffix(self.suffix)?;
        Some(SnapshotName { table: TableId(table.parse().ok()?), uuid: Uuid::try_parse(uuid).ok()? })
    }
}

fn generate_name(table: TableId) -> SnapshotName {
    SnapshotName { table, uuid: Uuid::from_u128(rand::random()) }
}

#[derive(Clone)]
struct Expiring<T> {
    value: T,
    expires_at: Instant,
}

/// With the keys of the manifest and its files.
type PublishedManifest = (ManifestEntry, Arc<KeySet>);

/// The table, the schema id, the manifest number, the position, the id of the first copy, whether the table's UUID
/// depends on the schema, and whether some null counts are omitted.
type TableKey = (TableId, u64, u64, Lsn, Option<FileId>, bool, bool);

pub struct Publisher {
    store: Arc<dyn ObjectStore>,
    root_uri: String,
    max_scan_duration: Duration,
    reader: FileReader,
    copy_permits: Semaphore,
    unpacking_permits: Semaphore,
    unpacked_files: Cache<FileId, ()>,
    corrected_states: Cache<Lsn, Arc<ControlState>>,
    /// By table, manifest number and position.
    copies: Cache<(TableId, u64, Lsn), Expiring<Arc<Copies>>>,
    tables: Cache<TableKey, Expiring<Arc<PublishedTable>>>,
    /// By table, schema id, the digest of the files, and whether some null counts are omitted.
    manifests: Cache<(TableId, u64, u128, bool), Expiring<PublishedManifest>>,
}

/// Concurrent callers share one call of `create`.
async fn get_or_create<K: Clone + Eq + std::hash::Hash, T: Clone>(
    cache: &Cache<K, Expiring<T>>,
    key: K,
    create: impl Future<Output = Result<Expiring<T>>>,
) -> Result<Expiring<T>> {
    cache.remove_if(&key, |entry| entry.expires_at <= Instant::now());
    cache.get_or_insert_async(&key, create).await
}

impl Publisher {
    pub fn new(store: Arc<dyn ObjectStore>, root_uri: String, max_scan_duration: Duration) -> Self {
        Self {
            reader: FileReader::new(store.clone(), COPY_CACHE_BYTES),
            unpacking_permits: Semaphore::new(CONCURRENT_UNPACKING_COUNT),
            unpacked_files: Cache::new(CACHED_UNPACKING_COUNT),
            corrected_states: Cache::new(CACHED_STATE_COUNT),
            store,
            root_uri,
            max_scan_duration,
            copy_permits: Semaphore::new(CONCURRENT_COPY_COUNT),
            copies: Cache::new(CACHED_TABLE_COUNT),
            tables: Cache::new(CACHED_TABLE_COUNT),
            manifests: Cache::new(CACHED_MANIFEST_COUNT),
        }
    }

    fn get_reuse_period(&self) -> Duration {
        self.max_scan_duration / 4
    }

    /// The expiry is spread, so that no single request rewrites the manifests of the whole history.
    fn draw_expiry(&self) -> Instant {
        Instant::now() + self.get_reuse_period().mul_f64(rand::random_range(0.5..1.0))
    }

    /// Returns the control state of `position`, after [`correct_visibility`] if it needs that.
    pub(super) async fn correct_state(&self, position: &ResolvedPosition) -> Result<Arc<ControlState>> {
        let view = View::new(self.reader.clone(), position.manifest.clone(), position.lsn);
        if !may_predate_upgrade(&view) {
            return Ok(position.control.clone());
        }
        let correct_tables = async {
            let tables = correct_visibility(&view, &position.control.tables).await?;
            Ok(Arc::new(ControlState { tables, ..ControlState::default() }))
        };
        self.corrected_states.get_or_insert_async(&position.lsn, correct_tables.boxed()).await
    }

    /// Adds the SQL types that descriptors of format version 1 lack, and the [`Copies`] that the position needs.
    pub(super) async fn prepare_source(
        &self,
        position: &ResolvedPosition,
        table: &Arc<TableDescriptor>,
        client: ClientLibrary,
        config: &AnalyticsConfig,
    ) -> Result<TableSource> {
        let view = View::new(self.reader.clone(), position.manifest.clone(), position.lsn);
        let partitions = collect_partitions(&position.control.tables, table);
        let tables = partitions.into_iter().map(|partition| (partition.id, partition.clone())).collect();
        let tables = add_sql_types(&view, &tables, &Tables::new()).await?;
        let write_copies = async {
            let _permit = self.copy_permits.acquire().await;
            let (mut copies, expires_at) = (Copies::default(), self.draw_expiry());
            let store: Arc<dyn ObjectStore> = Arc::new(PrefixStore::new(self.store.clone(), get_copy_prefix(table.id)));
            for partition in tables.values() {
                if needs_copies(&view, partition.id) {
                    copies.add_table(&view, partition, &store, &self.root_uri).await?;
                }
            }
            Ok(Expiring { value: Arc::new(copies), expires_at })
        };
        let copies = if tables.keys().any(|&id| needs_copies(&view, id)) {
            let key = (table.id, position.manifest.number, position.lsn);
            get_or_create(&self.copies, key, write_copies.boxed()).await?.value
        } else {
            drop(write_copies);
            Arc::default()
        };
        let control = Arc::new(ControlState { tables, ..ControlState::default() });
        let mut manifest = Manifest { watermark: position.lsn, control, ..Manifest::clone(&position.manifest) };
        manifest.tables.extend(copies.tables.iter().cloned());
        let mut source = TableSource::new(&manifest, table.id, client, config)?;
        source.copy_ids.clone_from(&copies.ids);
        Ok(source)
    }

    pub async fn publish_table(&self, source: &TableSource, manifest_number: u64) -> Result<Arc<PublishedTable>> {
        let key = (
            source.descriptor.id,
            source.get_schema_id(),
            manifest_number,
            source.watermark,
            source.copy_ids.first().copied(),
            source.client.needs_uuid_per_schema(),
            source.client.needs_unknown_null_counts(),
        );
        Ok(get_or_create(&self.tables, key, self.write_table(source)).await?.value)
    }

    async fn write_table(&self, source: &TableSource) -> Result<Expiring<Arc<PublishedTable>>> {
        let table = &source.descriptor;
        let mut writes = Vec::new();
        for group in source.group_files() {
            let key =
                (table.id, source.get_schema_id(), group.compute_digest(), source.client.needs_unknown_null_counts());
            writes.push(get_or_create(&self.manifests, key, self.write_manifest(source, group)));
        }
        let manifests: Vec<_> = stream::iter(writes).buffer_unordered(CONCURRENT_WRITE_COUNT).try_collect().await?;
        let expires_at = manifests.iter().map(|manifest| manifest.expires_at).fold(self.draw_expiry(), Instant::min);
        let (entries, key_sets): (Vec<_>, Vec<_>) = manifests.into_iter().map(|manifest| manifest.value).unzip();

        let (name, rule) = (generate_name(table.id), source.build_access_rule());
        let (list_path, metadata_path) = (MANIFEST_LIST_NAME.format_path(name), METADATA_NAME.format_path(name));
        let list_uri = format!("{}/{list_path}", self.root_uri);
        let metadata = source.build_metadata(&self.root_uri, &list_uri, &rule);
        tokio::try_join!(
            self.write_object(&list_path, encode_manifest_list(source.get_snapshot_id(), &entries)?),
            self.write_object(&metadata_path, metadata.to_string().into_bytes()),
        )?;
        let metadata_location = format!("{}/{metadata_path}", self.root_uri);
        let snapshot = Arc::new(Snapshot::new(name, rule, &self.root_uri, key_sets));
        Ok(Expiring { value: Arc::new(PublishedTable { metadata_location, metadata, snapshot }), expires_at })
    }

    async fn write_manifest(&self, source: &TableSource, group: FileGroup<'_>) -> Result<Expiring<PublishedManifest>> {
        let table = source.descriptor.id;
        let expires_at = self.draw_expiry();
        let mut files = group.build_entries(source, &self.root_uri);
        let packed_files = group.list_files().into_iter().filter(|file| file.pack.is_some());
        let unpackings: Vec<_> = packed_files.map(|file| self.unpack_file(&source.manifest, file).boxed()).collect();
        future::try_join_all(unpackings).await?;
        if let FileGroup::Deletes(delete_files) = &group {
            let root_digest = Some(compute_root_digest(&self.root_uri));
            let mut copies = Vec::new();
            for (entry, (_, file)) in files.iter_mut().zip(delete_files) {
                if file.root_digest != root_digest {
                    copies.push(self.replace_with_copy(table, file, entry).boxed());
                }
            }
            future::try_join_all(copies).await?;
        }
        let content = group.get_content();
        let file_count = files.len();
        let row_count = files.iter().map(|file| file.row_count).sum();
        let path = MANIFEST_NAME.format_path(generate_name(table));
        let uri = format!("{}/{path}", self.root_uri);
        let keys = KeySet::from_uris(&self.root_uri, files.iter().map(|file| &file.uri).chain([&uri]));
        let schema = source.schema.clone();
        let encoded = tokio::task::spawn_blocking(move || encode_manifest(content, &schema, files)).await;
        let bytes = encoded.map_err(|cause| error!(Internal, "encoding a manifest failed: {cause}"))??;
        let entry = ManifestEntry { uri, content, size_bytes: bytes.len() as u64, file_count, row_count };
        self.write_object(&path, bytes).await?;
        Ok(Expiring { value: (entry, Arc::new(keys)), expires_at })
    }

    /// Stores a packed file under its own name. The collector deletes that object once no manifest names the file.
    async fn unpack_file(&self, manifest: &Manifest, file: &FileInfo) -> Result<()> {
        let copy_file = async {
            let _permit = self.unpacking_permits.acquire().await;
            let bytes = self.reader.fetch_file(manifest, file).await?;
            self.write_object(&file.name.to_path(), bytes.into()).await
        };
        self.unpacked_files.get_or_insert_async(&file.name.id, copy_file).await
    }

    /// Engines ignore a delete whose path is not exactly that of a data file, as in a bucket that was copied under
    /// another name. Compaction replaces such a delete file, but not in the manifests of earlier positions.
    async fn replace_with_copy(&self, table: TableId, file: &DeleteFile, entry: &mut FileEntry) -> Result<()> {
        let _permit = self.copy_permits.acquire().await;
        let deletes = self.reader.read_deletes(file).await?;
        let prefix = get_copy_prefix(table);
        let store = Arc::new(PrefixStore::new(self.store.clone(), prefix.as_str()));
        let copy = write_delete_file(store, &self.root_uri, file.info.name.table, FileId::generate(), &deletes).await?;
        let copy = copy.expect("a delete file has rows");
        let uri = copy.info.name.to_uri(&format!("{}/{prefix}", self.root_uri));
        *entry = FileEntry { uri, ..build_delete_entry(&copy, &self.root_uri) };
        Ok(())
    }

    async fn write_object(&self, path: &Path, bytes: Vec<u8>) -> Result<()> {
        metrics::counter!("waterline_catalog_metadata_bytes_total").increment(bytes.len() as u64);
        let result = self.store.put(path, bytes.into()).await;
        result.map(drop).map_err(|cause| convert_store_error("writing Iceberg metadata", &cause))
    }

    /// `check_bucket` fails unless the bucket is this cluster's, since another may allow longer scans.
    pub(super) async fn collect_garbage_periodically<F: Future<Output = Result<()>>>(
        &self,
        snapshots: &SnapshotIndex,
        check_bucket: impl Fn() -> F,
    ) -> Infallible {
        loop {
            tokio::time::sleep(self.get_reuse_period().max(Duration::from_secs(1))).await;
            self.tables.retain(|_, table| table.expires_at > Instant::now());
            snapshots.evict_snapshots(self.get_reuse_period() + self.max_scan_duration);
            if let Err(error) = async {
                check_bucket().await?;
                self.collect_garbage(SystemTime::now()).await
            }
            .await
            {
                tracing::warn!(%error, "cannot collect Iceberg metadata");
            }
        }
    }

    /// Deletes the objects that no scan can need at `now`. Other applications may have objects under the same prefix.
    pub async fn collect_garbage(&self, now: SystemTime) -> Result<()> {
        let cutoff = now - (self.get_reuse_period() + self.max_scan_duration + CLOCK_SKEW_ALLOWANCE);
        let objects = self.store.list(Some(&ICEBERG_PREFIX.into()));
        let (store, nested_clusters) = (self.store.clone(), Arc::new(Cache::new(CACHED_TABLE_COUNT)));
        let expired = objects.try_filter(move |object| future::ready(SystemTime::from(object.last_modified) < cutoff));
        let own_paths =
            expired.try_filter_map(move |object| {
                let (store, nested_clusters) = (store.clone(), nested_clusters.clone());
                async move {
                    Ok(is_own_object(&*store, &nested_clusters, &object.location).await?.then_some(object.location))
                }
            });
        let result = self.store.delete_stream(own_paths.boxed()).try_for_each(|_| future::ok(())).await;
        result.map_err(|cause| convert_store_error("deleting Iceberg metadata", &cause))
    }
}

/// Returns whether this catalog has written `path`. A cluster whose prefix is a [`get_copy_prefix`] has column files
/// with the names of copies, but also a manifest beside them. `nested_clusters` caches which prefixes have one.
async fn is_own_object(
    store: &dyn ObjectStore,
    nested_clusters: &Cache<TableId, bool>,
    path: &Path,
) -> object_store::Result<bool> {
    let Some(table) = path.parts().nth(1).and_then(|part| part.as_ref().parse().ok()).map(TableId) else {
        return Ok(false);
    };
    let copy_prefix = Path::from(get_copy_prefix(table));
    if path.prefix_match(&copy_prefix).and_then(|rest| FileName::parse_path(&rest.collect())).is_none() {
        return Ok([MANIFEST_NAME, MANIFEST_LIST_NAME, METADATA_NAME]
            .iter()
            .any(|pattern| pattern.parse_path(path).is_some()));
    }
    let deltas_prefix = Path::from(format!("{copy_prefix}/{DELTAS_PREFIX}"));
    let has_manifest = async { store.list(Some(&deltas_prefix)).try_next().await.map(|delta| delta.is_some()) };
    Ok(!nested_clusters.get_or_insert_async(&table, has_manifest).await?)
}
