//! Keeps declared tables, busy ones and the catalog wholly on the page server, so that no read of them is cold. A compute
//! node reads the whole catalog when it starts, also in an outage of the object store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::block_in_place;
use waterline_columnar::View;
use waterline_types::{ControlState, ErrorKind, Lsn, Result, SHARD_COUNT, ShardSet, TableDescriptor, TableId};

use crate::node::Node;
use crate::resident_load::ResidentLoad;
use crate::resident_transfer::ResidentTransfer;
use crate::server::Server;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
const FAILURE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A table that did not fit may have shrunk after this long.
const SIZE_RETRY_INTERVAL: Duration = Duration::from_secs(3600);
/// A table is busy if its recent reads reach this count, and one for each `ROWS_PER_READ` rows.
const MIN_READ_COUNT: u64 = 32;
const ROWS_PER_READ: u64 = 2000;
/// The assumed size of row pages relative to column files, for a table that is not declared.
const ROW_PAGE_EXPANSION: u64 = 4;
/// A table with smaller column files is read from them faster than its replicas are found.
const MIN_TRANSFER_BYTES: u64 = 4 << 20;
/// A transfer is repeated if a shard moves or a layer is evicted during it.
const MAX_TRANSFER_ATTEMPT_COUNT: usize = 4;

/// The recent reads of each table.
type ReadCounts = Vec<(TableId, u64)>;

struct LoadRequest {
    /// `None` keeps the shards of the previous request.
    shards: Option<ShardSet>,
    read_counts: ReadCounts,
    /// Dropped when the load has ended.
    _completion: oneshot::Sender<()>,
}

#[derive(Default)]
pub struct ResidentLoader {
    requests: Mutex<Vec<LoadRequest>>,
    /// An interrupted load whose file has a lower id is discarded.
    min_file_id: AtomicU64,
}

impl ResidentLoader {
    /// Makes the copies cover `shards`, whose layers have been recovered. The result resolves once the declared tables
    /// and those that are busy by `read_counts` are loaded, or the attempt has failed.
    pub fn request_load(&self, shards: ShardSet, read_counts: ReadCounts) -> oneshot::Receiver<()> {
        self.push_request(Some(shards), read_counts)
    }

    pub fn request_catalog_load(&self) -> oneshot::Receiver<()> {
        self.push_request(None, Vec::new())
    }

    /// A purge waits for the removal of every unlinked file below `end_file_id`, and a load may fail indefinitely.
    pub fn discard_interrupted_loads(&self, end_file_id: u64) {
        self.min_file_id.fetch_max(end_file_id, Ordering::Relaxed);
    }

    fn push_request(&self, shards: Option<ShardSet>, read_counts: ReadCounts) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.requests.lock().push(LoadRequest { shards, read_counts, _completion: sender });
        receiver
    }
}

pub async fn load_resident_tables(node: Arc<Node>, server: Arc<Server>, load_runtime: Handle) -> Result<()> {
    let mut residency = Residency {
        node: Arc::clone(&node),
        server: Arc::clone(&server),
        declared_tables: BTreeMap::new(),
        min_shard_bytes: BTreeMap::new(),
        load_runtime,
        interrupted_load: None,
    };
    let mut manifest_number = 0;
    let mut shards = ShardSet::EMPTY;
    loop {
        let manifest = Arc::clone(server.cold.get_newest_view().get_manifest());
        if std::mem::replace(&mut manifest_number, manifest.number) != manifest.number {
            let tables = manifest.control.tables.values().filter(|table| is_declared(&node, &manifest.control, table));
            residency.declared_tables = tables.map(|table| (table.id, get_qualified_name(table))).collect();
            // Replay does not remove a copy that is linked after it has applied the drop.
            let resident_tables = server.store.get_view().list_resident_tables().into_keys();
            let dropped_tables = resident_tables.filter(|table| !manifest.control.tables.contains_key(table));
            dropped_tables.for_each(|table| server.store.remove_resident_table(table));
        }
        drop(manifest);
        let requests = std::mem::take(&mut *server.resident_loader.requests.lock());
        shards = requests.iter().rev().find_map(|request| request.shards).unwrap_or(shards);
        shards = shards.intersect(&server.store.get_view().get_served_shards());
        let cold_counts =
            server.usage.get_recent_usage().into_iter().map(|(table, usage)| (table, usage.cold_read_count));
        let read_counts = cold_counts.chain(requests.iter().flat_map(|request| request.read_counts.clone()));
        let busy_tables = read_counts.filter(|&(table, count)| residency.is_busy(table, count));
        let busy_tables = busy_tables.map(|(table, _)| table).collect();
        let result = residency.load_tables(busy_tables, shards).await;
        drop(requests);
        if let Err(error) = result {
            tracing::warn!(%error, "cannot load a resident table");
            tokio::time::sleep(FAILURE_RETRY_INTERVAL).await;
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

impl Server {
    /// Returns the tables in use, each with its recent reads. A resident table is always busy.
    pub fn list_busy_tables(&self) -> ReadCounts {
        let usage = self.usage.get_recent_usage().into_iter().map(|(table, usage)| (table, usage.read_count));
        usage.chain(self.store.get_view().list_resident_tables().into_keys().map(|table| (table, u64::MAX))).collect()
    }
}

fn get_qualified_name(table: &TableDescriptor) -> String {
    format!("{}.{}", table.namespace, table.name)
}

/// A table's declaration covers its indexes and partitions.
fn is_declared(node: &Node, control: &ControlState, table: &TableDescriptor) -> bool {
    let owner = table.index.map(|index| index.table).or(table.parent).and_then(|id| control.tables.get(&id));
    let mut names = node.context.config.settings.resident_tables.iter();
    names.any(|name| *name == table.name || *name == get_qualified_name(table))
        || owner.is_some_and(|owner| is_declared(node, control, owner))
}

struct Residency {
    node: Arc<Node>,
    server: Arc<Server>,
    /// With their qualified names.
    declared_tables: BTreeMap<TableId, String>,
    /// For each table whose load ran out of space, the bytes for each shard that it needed, and when.
    min_shard_bytes: BTreeMap<TableId, (u64, Instant)>,
    load_runtime: Handle,
    /// Kept until it cannot be resumed, or a pass over the tables ends without an error.
    interrupted_load: Option<ResidentLoad>,
}

impl Residency {
    fn is_busy(&self, table: TableId, read_count: u64) -> bool {
        let files = self.server.cold.get_newest_view();
        let row_count = files.get_table_files(table).map_or(0, |files| files.get_live_row_count());
        files.get_manifest().control.tables.contains_key(&table)
            && read_count >= MIN_READ_COUNT.max(row_count / ROWS_PER_READ)
            && row_count.max(1) <= self.node.context.config.settings.max_resident_table_rows
    }

    /// Reports the declared tables that do not fit in the node's status.
    async fn load_tables(&mut self, busy_tables: BTreeSet<TableId>, shards: ShardSet) -> Result<()> {
        self.min_shard_bytes.retain(|_, (_, time)| time.elapsed() < SIZE_RETRY_INTERVAL);
        self.enforce_budget();
        self.discard_outdated_load();
        let mut oversized_names = Vec::new();
        let files = self.server.cold.get_newest_view();
        let mut declared_tables = Vec::from_iter(self.declared_tables.clone());
        declared_tables.sort_by_key(|&(table, _)| files.get_table_files(table).map(|files| files.get_data_bytes()));
        drop(files);
        for (table, name) in declared_tables {
            if !self.make_table_local(table, shards).await? {
                oversized_names.push(name);
            }
        }
        let describe_fault = || {
            format!(
                "resident_tables: {} cannot be kept resident in {} bytes; increase disk_budget or resident_disk_percent",
                oversized_names.join(", "),
                self.server.store.get_max_resident_bytes()
            )
        };
        self.node.problems.lock().residency = (!oversized_names.is_empty()).then(describe_fault);
        let control = Arc::clone(&self.server.cold.get_newest_view().get_manifest().control);
        let catalog_tables = control.tables.range(TableId::CATALOG_TABLES).map(|(&table, _)| table);
        for table in busy_tables.into_iter().chain(catalog_tables).collect::<Vec<_>>() {
            self.make_table_local(table, shards).await?;
        }
        self.interrupted_load = None;
        Ok(())
    }

    /// Its file may have deleted rows, and the failures of a smaller table may keep a pass from reaching it.
    fn discard_outdated_load(&mut self) {
        let Server { store, cold, resident_loader, .. } = &*self.server;
        self.interrupted_load.take_if(|load| {
            load.min_file_id < resident_loader.min_file_id.load(Ordering::Relaxed)
                || !cold.get_newest_view().get_manifest().control.tables.contains_key(&load.table)
                || !load.can_resume(store)
        });
    }

    /// Copies grow with their tables. Those that are not declared are dropped first, the largest before the others.
    fn enforce_budget(&mut self) {
        let view = self.server.store.get_view();
        let mut tables: Vec<_> = view.list_resident_tables().into_iter().collect();
        tables.sort_by_key(|(table, byte_count)| (!self.declared_tables.contains_key(table), *byte_count));
        let shard_count = view.get_served_shards().len().max(1) as u64;
        let mut free_bytes = self.server.store.get_max_resident_bytes();
        for (table, byte_count) in tables {
            if byte_count <= free_bytes {
                free_bytes -= byte_count;
            } else {
                self.min_shard_bytes.insert(table, (byte_count.div_ceil(shard_count), Instant::now()));
                self.server.store.remove_resident_table(table);
            }
        }
    }

    /// Returns false if the table does not fit the budget. A declared table may use the space of the others.
    async fn make_table_local(&mut self, table: TableId, shards: ShardSet) -> Result<bool> {
        let view = self.server.store.get_view();
        let is_declared = self.declared_tables.contains_key(&table);
        if shards.is_empty()
            || view.get_resident_lsn(table, &shards).is_some()
            || view.check_table_complete(table, Lsn::MAX).is_err()
            || view.get_attachment_lsn(table) > self.server.get_evictable_lsn()
        {
            return Ok(true);
        }
        if !is_declared
            && !TableId::CATALOG_TABLES.contains(&table)
            && view.get_table_horizon(table, &shards)? == Lsn::ZERO
        {
            return Ok(true);
        }
        if view.get_min_base_lsn(table, &shards)? == Lsn::ZERO {
            // The table is empty at LSN 0. The first eviction then builds its copy from the layers, so no read is cold.
            let store = &self.server.store;
            store.add_resident_table(table, store.create_layer_writer()?, Lsn::ZERO, shards)?;
            return Ok(true);
        }
        let mut other_tables = view.list_resident_tables();
        drop(view);
        other_tables.retain(|other, _| *other != table && (!is_declared || self.declared_tables.contains_key(other)));
        let max_bytes = self.server.store.get_max_resident_bytes().saturating_sub(other_tables.values().sum());
        let files = self.server.cold.column_store.view_at(self.server.get_evictable_lsn()).await?;
        // An empty copy of a dropped table would hide its rows from older snapshots.
        if files.get_manifest().get_descriptor_at(table, files.get_lsn()).is_none() {
            return Ok(true);
        }
        let data_bytes = files.get_table_files(table).map_or(0, |files| files.get_data_bytes());
        let shard_count = shards.len() as u64;
        // A declared table is refused only after its size has been measured.
        let estimated_bytes =
            if is_declared { 0 } else { ROW_PAGE_EXPANSION * data_bytes * shard_count / SHARD_COUNT as u64 };
        if estimated_bytes.max(self.min_shard_bytes.get(&table).map_or(0, |(bytes, _)| bytes * shard_count)) > max_bytes
        {
            return Ok(false);
        }
        let load = self.interrupted_load.take_if(|load| load.table == table);
        let load = load.filter(|load| load.can_resume(&self.server.store));
        let is_progressing = load.as_ref().is_some_and(|load| load.has_progressed);
        let transfer_result = if !is_progressing && data_bytes > MIN_TRANSFER_BYTES {
            self.transfer_table(table, shards, max_bytes).await
        } else {
            None
        };
        let has_fit = match transfer_result {
            Some(has_fit) => has_fit,
            None => {
                let load =
                    load.map_or_else(|| ResidentLoad::start(&self.server.store, table, shards, files.get_lsn()), Ok)?;
                self.finish_load(load, &files, max_bytes).await?
            }
        };
        if !has_fit {
            self.min_shard_bytes.insert(table, (max_bytes / shard_count + 1, Instant::now()));
        }
        self.enforce_budget();
        Ok(has_fit)
    }

    /// Returns whether the copy fits in `max_bytes`.
    async fn finish_load(&mut self, mut load: ResidentLoad, files: &View, max_bytes: u64) -> Result<bool> {
        match load.read_rows(files, &self.load_runtime, max_bytes).await {
            Ok(true) => block_in_place(|| load.link_copy(&self.server.store)).map(|()| true),
            Ok(false) => Ok(false),
            Err(error) => {
                tracing::info!(table = %load.table, lsn = %files.get_lsn(), "the load of a resident table was interrupted");
                // A small table that fails in the same outage must not displace a large one's progress.
                self.interrupted_load.get_or_insert(load);
                Err(error)
            }
        }
    }

    /// Returns whether the copy fits in `max_bytes`, or `None` if the other replicas cannot supply it.
    async fn transfer_table(&self, table: TableId, shards: ShardSet, max_bytes: u64) -> Option<bool> {
        let transfer = ResidentTransfer { server: &self.server, table, max_bytes };
        for _ in 0..MAX_TRANSFER_ATTEMPT_COUNT {
            let peers = Vec::from_iter(self.node.peers.list_peers().into_values());
            let shards = shards.intersect(&self.server.store.get_view().get_served_shards());
            match transfer.complete_copy(&peers, shards).await {
                Ok(()) => return Some(true),
                Err(error) if error.kind == ErrorKind::LimitExceeded => return Some(false),
                Err(error) => {
                    tracing::info!(%table, %error, "cannot transfer a resident table from other replicas");
                    if !matches!(error.kind, ErrorKind::WrongNode | ErrorKind::BelowHorizon) {
                        break;
                    }
                }
            }
        }
        None
    }
}
