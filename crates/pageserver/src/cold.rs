//! Reads of keys that the layers do not answer, from the column files.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Semaphore;
use waterline_columnar::{ColumnStore, GET_COUNTER, ReserveMemory, View};
use waterline_protocol::page::{LocateVersions, VersionLocation};
use waterline_types::{Lsn, Result, RowVersion, TableId, error};

use crate::key_prefetch::KeyPrefetcher;
use crate::row_locations::RowLocationCache;

/// A cold read that takes longer fails, so that an object-store outage does not hold locks and clients.
const COLD_READ_TIMEOUT: Duration = Duration::from_secs(8);
/// The same after a wait for memory, which can take 3 s in an outage.
const RESTARTED_READ_TIMEOUT: Duration = Duration::from_secs(6);
/// An existence check holds only a page of keys and one of LSNs, and usually finds them cached.
const MAX_CONCURRENT_CHECK_COUNT: usize = 2048;
/// Bounds the time for which an unreadable file delays a new manifest, and with it eviction.
const MAX_PREFETCH_ATTEMPT_COUNT: usize = 4;
/// The same for the preload of its files, which then continues in the background.
const PRELOAD_TIMEOUT: Duration = Duration::from_millis(500);

/// Keys of one table that have not changed between `horizon` and `lsn`.
pub struct ColdRead {
    pub table: TableId,
    pub keys: Vec<Bytes>,
    pub horizon: Lsn,
    pub lsn: Lsn,
    /// If false, the versions in the result have empty rows.
    pub returns_rows: bool,
}

pub struct ColdReader {
    pub column_store: ColumnStore,
    /// The files at the newest loaded watermark.
    newest_view: RwLock<Arc<View>>,
    /// Set while the files of a later manifest than that of `newest_view` are preloaded.
    is_preloading: AtomicBool,
    /// The tables whose rows this process has read from the column files.
    read_tables: RwLock<BTreeSet<TableId>>,
    row_permits: Semaphore,
    /// Separate, so that inserts do not queue behind reads that wait for the object store.
    check_permits: Semaphore,
    key_prefetcher: KeyPrefetcher,
    row_locations: Mutex<RowLocationCache>,
}

impl ColdReader {
    /// `column_store` must have loaded a manifest.
    pub async fn new(column_store: ColumnStore, max_row_read_count: usize) -> Result<Self> {
        let newest_view = RwLock::new(Arc::new(column_store.view_at(column_store.get_watermark()).await?));
        let [row_permits, check_permits] = [max_row_read_count, MAX_CONCURRENT_CHECK_COUNT].map(Semaphore::new);
        let row_locations = Mutex::new(RowLocationCache::new(column_store.get_reader().get_index_cache_capacity() / 4));
        Ok(Self {
            column_store,
            newest_view,
            is_preloading: AtomicBool::new(false),
            read_tables: RwLock::default(),
            row_permits,
            check_permits,
            key_prefetcher: KeyPrefetcher::default(),
            row_locations,
        })
    }

    pub fn get_newest_view(&self) -> Arc<View> {
        Arc::clone(&self.newest_view.read())
    }

    /// Returns the watermark of the newest loaded manifest. Nothing above it is evicted, so reads never depend on
    /// loading a manifest.
    pub fn get_watermark(&self) -> Lsn {
        self.newest_view.read().get_lsn()
    }

    pub fn has_read_table(&self, table: TableId) -> bool {
        self.read_tables.read().contains(&table)
    }

    /// Loads a manifest whose number and watermark are at least those given, which have been published.
    ///
    /// Insert checks stay on the previous manifest until the filters at `horizon` are cached, and reads of rows until the
    /// new files of `preloaded_tables` are preloaded.
    pub async fn advance_manifest(
        &self,
        number: u64,
        watermark: Lsn,
        horizon: Lsn,
        preloaded_tables: Vec<TableId>,
    ) -> Result<()> {
        self.column_store.advance_to_number(number).await?;
        self.column_store.advance_to(watermark).await?;
        let view = Arc::new(self.column_store.view_at(self.column_store.get_watermark()).await?);
        let prefetch_keys = async {
            for _ in 0..MAX_PREFETCH_ATTEMPT_COUNT {
                if self.key_prefetcher.prefetch_greatest_keys(&view, horizon).await {
                    break;
                }
            }
        };
        tokio::join!(self.preload_new_files(Arc::clone(&view), preloaded_tables), prefetch_keys);
        self.read_tables.write().retain(|table| view.get_table_files(*table).is_some());
        *self.newest_view.write() = view;
        Ok(())
    }

    async fn preload_new_files(&self, view: Arc<View>, tables: Vec<TableId>) {
        let previous_view = self.get_newest_view();
        self.is_preloading.store(true, Ordering::Relaxed);
        let preload = tokio::spawn(async move {
            view.get_reader().preload_new_files(previous_view.get_manifest(), view.get_manifest(), &tables).await;
        });
        drop(tokio::time::timeout(PRELOAD_TIMEOUT, preload).await);
        self.is_preloading.store(false, Ordering::Relaxed);
    }

    /// The keys of `read` have the same versions in any manifest that covers a position from its horizon to its LSN.
    async fn select_view(&self, read: &ColdRead) -> Result<View> {
        let previous_view = self.is_preloading.load(Ordering::Relaxed).then(|| self.get_newest_view());
        Ok(match previous_view.filter(|view| (read.horizon..=read.lsn).contains(&view.get_lsn())) {
            Some(view) => view.with_max_commit_lsn(read.horizon),
            None => self.column_store.view_at(read.lsn).await?.with_max_commit_lsn(read.horizon),
        })
    }

    /// Returns true if key bounds and filters in memory show that a key, unchanged between `horizon` and `lsn`, does
    /// not exist. This is what keeps inserts from waiting for object storage.
    pub fn is_key_absent(&self, table: TableId, key: &[u8], horizon: Lsn, lsn: Lsn) -> bool {
        let view = self.newest_view.read();
        view.get_lsn() <= lsn && !view.with_max_commit_lsn(horizon).may_contain_key(table, key)
    }

    /// See [`View::get_rows_with_locations`] for `reserve_memory`.
    pub async fn read_rows(
        &self,
        read: &ColdRead,
        has_waited_for_memory: bool,
        reserve_memory: ReserveMemory<'_>,
    ) -> Result<Vec<Option<RowVersion>>> {
        let timeout = if has_waited_for_memory { RESTARTED_READ_TIMEOUT } else { COLD_READ_TIMEOUT };
        let start = std::time::Instant::now();
        let get_counter = metrics::counter!("waterline_pageserver_cold_gets_total");
        let counted_read = GET_COUNTER.scope(get_counter, self.read_column_files(read, reserve_memory));
        let timed_read = async {
            self.column_store.get_reader().wait_for_store(timeout, std::pin::pin!(counted_read)).await.ok_or_else(
                || {
                    metrics::counter!("waterline_pageserver_cold_read_timeouts_total").increment(1);
                    error!(
                        ObjectStore,
                        "the object store did not answer a read of table {} within {timeout:?}", read.table
                    )
                },
            )?
        };
        let rows = self.column_store.get_outage_limit().run_read(timed_read).await?;
        metrics::histogram!("waterline_pageserver_cold_read_seconds").record(start.elapsed());
        metrics::counter!("waterline_pageserver_cold_keys_total").increment(rows.len() as u64);
        Ok(rows)
    }

    pub fn locate_versions(&self, request: LocateVersions) -> Vec<Option<VersionLocation>> {
        let row_locations = self.row_locations.lock();
        let locate_version = |(key, lsn)| {
            let location = row_locations.get_location(request.table, key, lsn)?;
            Some(VersionLocation { file_id: location.file.0, position: location.position })
        };
        request.versions.into_iter().map(locate_version).collect()
    }

    pub async fn prefetch_greatest_keys(&self, horizon: Lsn) {
        self.key_prefetcher.prefetch_greatest_keys(&self.get_newest_view(), horizon).await;
    }

    async fn read_column_files(
        &self,
        read: &ColdRead,
        reserve_memory: ReserveMemory<'_>,
    ) -> Result<Vec<Option<RowVersion>>> {
        let _permit = if read.returns_rows { &self.row_permits } else { &self.check_permits }.acquire().await;
        let view = self.select_view(read).await?;
        if read.returns_rows {
            if !self.has_read_table(read.table) {
                self.read_tables.write().insert(read.table);
            }
            let rows = view.get_rows_with_locations(read.table, &read.keys, reserve_memory).await?;
            let mut row_locations = self.row_locations.lock();
            let versions = read.keys.iter().zip(rows).map(|(key, row)| {
                let (version, location) = row?;
                row_locations.insert_location(read.table, key, version.lsn, location);
                Some(version)
            });
            return Ok(versions.collect());
        }
        let lsns = view.get_versions(read.table, &read.keys).await?;
        Ok(lsns.into_iter().map(|lsn| Some(RowVersion { lsn: lsn?, row: Bytes::new() })).collect())
    }
}
