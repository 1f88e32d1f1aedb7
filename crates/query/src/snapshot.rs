//! The tables and column files at one position, held readable while a statement runs.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use waterline_client::{Client, ScanOptions, SnapshotGuard};
use waterline_columnar::View;
use waterline_columnar::postgres_catalog::{RowSource, add_sql_types, correct_visibility, may_predate_upgrade};
use waterline_protocol::LogFeed;
use waterline_protocol::analytics::Tables;
use waterline_protocol::log::FeedFilter;
use waterline_types::{ControlState, ErrorKind, KeyRange, Lsn, Result, ShardSet, TableId};

use crate::scan::ChangeCache;

pub struct Snapshot {
    pub client: Client,
    pub change_cache: Arc<ChangeCache>,
    pub lsn: Lsn,
    /// The position of the last schema change. `None` in a read of the past.
    pub schema_lsn: Option<Lsn>,
    pub tables: Arc<Tables>,
    /// The column files at `lsn`, or at a watermark below it.
    pub view: View,
    _guard: SnapshotGuard,
}

impl Snapshot {
    /// Returns the rows at a recent `lsn` with the newest view of it, and with the descriptors of `self`.
    pub async fn reopen_at(&self, lsn: Lsn) -> Result<Self> {
        let view = self.client.get_column_store().view_at(lsn).await?;
        let guard = self.client.hold_snapshot(view.get_lsn());
        let (client, change_cache, tables) = (self.client.clone(), self.change_cache.clone(), self.tables.clone());
        Ok(Self { client, change_cache, lsn, schema_lsn: None, tables, view, _guard: guard })
    }

    /// At a watermark, the source needs no page server.
    pub fn get_row_source(&self) -> &dyn RowSource {
        if self.view.get_lsn() == self.lsn { &self.view } else { self }
    }
}

impl std::fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Snapshot({})", self.lsn)
    }
}

#[tonic::async_trait]
impl RowSource for Snapshot {
    async fn fetch_rows(&self, table: TableId, range: KeyRange) -> Result<Vec<Bytes>> {
        let mut transaction = self.client.open_transaction();
        let snapshot = waterline_client::Snapshot::at(self.lsn);
        let mut scan = transaction.open_scan(table, range, snapshot, ScanOptions::default());
        let mut rows = Vec::new();
        while let Some(mut batch) = transaction.next_batch(&mut scan).await? {
            while let Some(row) = batch.next_row() {
                rows.push(Bytes::copy_from_slice(row.row));
            }
        }
        Ok(rows)
    }
}

pub struct SnapshotSource {
    pub client: Client,
    change_cache: Arc<ChangeCache>,
    /// The tables at the schema position that was seen last.
    cached_tables: Mutex<(Lsn, Arc<Tables>)>,
}

impl SnapshotSource {
    pub fn new(client: Client, change_cache: Arc<ChangeCache>) -> Self {
        Self { client, change_cache, cached_tables: Mutex::default() }
    }

    pub fn drop_cached_pages(&self) {
        self.client.get_column_store().drop_caches();
        self.change_cache.drop_segments_through(Lsn::MAX);
    }

    /// Sends one request each to the log and the object store.
    pub async fn probe_storage(&self) -> Result<()> {
        futures::try_join!(self.client.fetch_read_position(), self.client.get_column_store().refresh()).map(drop)
    }

    /// `None` opens a position that covers every commit acknowledged before the call.
    pub async fn open_snapshot(&self, lsn: Option<Lsn>) -> Result<Snapshot> {
        let (lsn, schema_lsn, tables, view, _history_guard) = match lsn {
            None => {
                let (lsn, schema_lsn, tables) = self.fetch_newest_tables().await?;
                (lsn, Some(schema_lsn), tables, self.client.get_column_store().view_at(lsn).await?, None)
            }
            Some(lsn) => {
                let guard = self.client.lease_history(lsn).await?;
                let (tables, view) = self.open_history(lsn).await?;
                (lsn, None, Arc::new(tables), view, Some(guard))
            }
        };
        self.build_snapshot(lsn, schema_lsn, tables, view).await
    }

    /// Opens a position that another node keeps readable. Unless the schema has changed since, that takes one request.
    pub async fn open_leased_snapshot(&self, lsn: Lsn) -> Result<Snapshot> {
        let (newest_lsn, schema_lsn, tables) = self.fetch_newest_tables().await?;
        if lsn < schema_lsn {
            return self.open_snapshot(Some(lsn)).await;
        }
        // If `newest_lsn` is the lower one, no commit lies between the two.
        let lsn = lsn.min(newest_lsn);
        self.build_snapshot(lsn, None, tables, self.client.get_column_store().view_at(lsn).await?).await
    }

    async fn build_snapshot(
        &self,
        lsn: Lsn,
        schema_lsn: Option<Lsn>,
        tables: Arc<Tables>,
        view: View,
    ) -> Result<Snapshot> {
        let guard = self.client.hold_snapshot(view.get_lsn());
        let (client, change_cache) = (self.client.clone(), self.change_cache.clone());
        let mut snapshot = Snapshot { client, change_cache, lsn, schema_lsn, tables, view, _guard: guard };
        if may_predate_upgrade(&snapshot.view) {
            snapshot.tables = Arc::new(correct_visibility(&snapshot, &snapshot.tables).boxed().await?);
        }
        if snapshot.tables.values().any(|table| !table.is_hidden && table.lacks_sql_types()) {
            let (.., newest_tables) = self.fetch_newest_tables().await?;
            snapshot.tables = Arc::new(add_sql_types(&snapshot, &snapshot.tables, &newest_tables).boxed().await?);
        }
        Ok(snapshot)
    }

    /// Returns the position to read, its schema position and its tables.
    async fn fetch_newest_tables(&self) -> Result<(Lsn, Lsn, Arc<Tables>)> {
        let position = self.client.fetch_read_position().await?;
        let (schema_lsn, tables) = self.cached_tables.lock().clone();
        // With no commit above the watermark, reading at the watermark spares the page servers.
        let choose_lsn = |commit_lsn: Lsn, lsn| match self.client.get_column_store().get_watermark() {
            watermark if (commit_lsn..=lsn).contains(&watermark) => watermark,
            _ => lsn,
        };
        if schema_lsn == position.schema_lsn {
            return Ok((choose_lsn(position.commit_lsn, position.lsn), schema_lsn, tables));
        }
        let mut state = self.client.fetch_control_state().await?;
        // A deposed leader may answer with an older state, which a read position cannot be.
        while state.lsn < position.lsn {
            state = self.client.fetch_control_state().await?;
        }
        let tables = Arc::new(state.tables);
        *self.cached_tables.lock() = (state.schema_lsn, tables.clone());
        Ok((choose_lsn(state.commit_lsn, state.lsn), state.schema_lsn, tables))
    }

    async fn open_history(&self, lsn: Lsn) -> Result<(Tables, View)> {
        loop {
            let view = self.client.open_view(lsn).await?;
            let manifest = view.get_manifest();
            if lsn <= manifest.watermark {
                return Ok((manifest.get_descriptors_at(lsn), view));
            }
            let state = self.client.fetch_control_state().await?;
            if (state.schema_lsn..=state.lsn).contains(&lsn) {
                return Ok((state.tables, view));
            }
            match self.replay_control_state(ControlState::clone(&manifest.control), lsn).await {
                // The log is truncated only below a published watermark, so the next view is newer.
                Err(error) if error.kind == ErrorKind::LogTruncated => {}
                state => return Ok((state?.tables, view)),
            }
        }
    }

    async fn replay_control_state(&self, mut state: ControlState, lsn: Lsn) -> Result<ControlState> {
        let filter = FeedFilter::Shards(ShardSet::default());
        let mut feed = LogFeed::new(self.client.get_log().clone(), state.lsn, filter);
        while feed.get_position() < lsn {
            for (record_lsn, record) in feed.read_batch().await?.records.iter().filter(|entry| entry.0 <= lsn) {
                state.apply(*record_lsn, record);
            }
        }
        Ok(state)
    }
}
