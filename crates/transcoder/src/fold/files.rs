//! Turns partitions into files, in two independent passes. Row files depend only on the log. Position deletes depend
//! on the manifest, so only that pass is repeated if a compaction moves rows before the fold is published.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join3;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use waterline_columnar::manifest::Manifest;
use waterline_columnar::manifest::rpc::MAX_UNPACKED_COUNT;
use waterline_columnar::{
    COLUMN_WRITER_BYTES, DataFile, DataFileWriter, DeleteFile, ENCODED_ROW_COPY_COUNT, FileId, FileInfo, LocatedRows,
    PositionDelete, RowLocation, View, WriterOptions,
};
use waterline_types::{Lsn, Replaced, Result, TableDescriptor, TableId, error};

use super::plan::{Entry, Partition, split_by_key};
use super::{FoldPlan, LocationHints};
use crate::TargetStore;

/// These threads mostly wait for the object store. Together they hold no more than one full partition.
const SMALL_PARTITION_THREAD_COUNT: usize = 32;
/// About the memory of a small partition's three writers for each column. They have no full pages.
const SMALL_PARTITION_COLUMN_BYTES: usize = 32 << 10;
const MAX_PACKED_PARTITION_BYTES: usize = 256 << 10;
/// About the Parquet metadata of a partition's three files for each column.
const COLUMN_METADATA_BYTES: usize = 1 << 10;
/// Files stay in memory until they are packed, so their partitions are written in groups of about this estimated size.
const MAX_PACKED_GROUP_BYTES: usize = 16 << 20;
/// A staged partition needs memory for its writes as well as for their encoding and upload.
const STAGED_MEMORY_FACTOR: usize = 3;

impl FoldPlan<'_> {
    /// Writes the data files and history files. Blocks the calling thread.
    pub fn write_row_files(&self, target: &TargetStore, runtime: &Handle) -> Result<Vec<Arc<DataFile>>> {
        let write_partition = async |target: &TargetStore, table: &TableDescriptor, entries: &[Entry<'_>]| {
            write_rows(target, table, entries).await
        };
        self.write_files(self.list_partitions(), target, runtime, write_partition, |file| &mut file.info)
    }

    /// Writes the deletes of the versions in `manifest` that the fold replaces. Blocks the calling thread.
    pub fn write_delete_files(
        &self,
        target: &TargetStore,
        manifest: &Arc<Manifest>,
        runtime: &Handle,
    ) -> Result<Vec<Arc<DeleteFile>>> {
        let view = target.open_view(manifest);
        let mut partitions = self.list_partitions();
        partitions.retain(Partition::has_replacements);
        let write_partition = async |target: &TargetStore, table: &TableDescriptor, entries: &[Entry<'_>]| {
            let max_accepted_lsn = self.options.accept_missing_versions_through_lsn;
            let deletes =
                locate_replaced_rows(&view, target.location_hints.as_deref(), table.id, entries, max_accepted_lsn)
                    .await?;
            let position_file = target.write_deletes(table.id, &deletes.positions).await?;
            Ok(position_file.into_iter().chain(write_key_deletes(target, table.id, deletes).await?).collect())
        };
        self.write_files(partitions, target, runtime, write_partition, |file| &mut file.info)
    }

    /// Runs `write_partition` for each partition. If many are small, their files go into packs.
    fn write_files<F: Clone + Send + Sync>(
        &self,
        partitions: Vec<Partition<'_>>,
        target: &TargetStore,
        runtime: &Handle,
        write_partition: impl AsyncFn(&TargetStore, &TableDescriptor, &[Entry<'_>]) -> Result<Vec<Arc<F>>> + Sync,
        get_info: fn(&mut F) -> &mut FileInfo,
    ) -> Result<Vec<Arc<F>>> {
        let write_to = |target: &TargetStore, partitions| {
            self.process_partitions(partitions, runtime, async |table: &TableDescriptor, entries: &[Entry<'_>]| {
                write_partition(target, table, entries).await
            })
        };
        let is_small = |partition: &Partition<'_>| partition.memory_bytes <= MAX_PACKED_PARTITION_BYTES;
        if partitions.iter().filter(|partition| is_small(partition)).count() <= MAX_UNPACKED_COUNT {
            return write_to(target, partitions);
        }
        let (small_partitions, large_partitions): (Vec<_>, _) = partitions.into_iter().partition(is_small);
        let (mut small_partitions, mut files) = (small_partitions.into_iter().peekable(), Vec::new());
        while small_partitions.peek().is_some() {
            let mut group_bytes = 0;
            let group = std::iter::from_fn(|| {
                let partition = small_partitions.next_if(|_| group_bytes < MAX_PACKED_GROUP_BYTES)?;
                group_bytes += partition.memory_bytes + partition.descriptor.columns.len() * COLUMN_METADATA_BYTES;
                Some(partition)
            });
            let staging = target.create_staging();
            let mut group_files = write_to(&staging, group.collect())?;
            let infos = group_files.iter_mut().map(|file| get_info(Arc::make_mut(file))).collect();
            runtime.block_on(staging.pack_files(infos))?;
            files.append(&mut group_files);
        }
        files.extend(write_to(target, large_partitions)?);
        Ok(files)
    }

    /// Runs `process` for each partition, on threads of its own so that encoding never delays the runtime's tasks.
    fn process_partitions<T: Send>(
        &self,
        mut partitions: Vec<Partition<'_>>,
        runtime: &Handle,
        process: impl AsyncFn(&TableDescriptor, &[Entry<'_>]) -> Result<Vec<T>> + Sync,
    ) -> Result<Vec<T>> {
        let process_partition = |partition: Partition<'_>| {
            let staged_batches = partition.read_staged_batches()?;
            runtime.block_on(process(partition.descriptor, &partition.merge_entries(&staged_batches)))
        };
        // The allocator keeps freed memory with its thread, so the number of threads is what bounds the memory.
        let has_staged_writes = partitions.iter().any(Partition::has_staged_writes);
        let memory_factor = if has_staged_writes { STAGED_MEMORY_FACTOR } else { 1 };
        let large_thread_count = (self.options.concurrent_partition_count / memory_factor).max(1);
        partitions.sort_by_key(|partition| partition.memory_bytes);
        let small_partition_bytes = self.options.partition_bytes / SMALL_PARTITION_THREAD_COUNT;
        let large_partitions = partitions
            .split_off(partitions.partition_point(|partition| partition.memory_bytes <= small_partition_bytes));
        // Wide tables and large rows get fewer threads. Small partitions of wide tables do not slow the other small ones.
        let count_threads = |partition: &Partition<'_>, column_bytes: usize| {
            let row_bytes = partition.estimate_max_row_bytes() * ENCODED_ROW_COPY_COUNT;
            (self.options.writer_bytes / (partition.descriptor.columns.len() * column_bytes).max(row_bytes).max(1))
                .max(1)
        };
        let (wide_partitions, narrow_partitions) = partitions.into_iter().partition(|partition| {
            count_threads(partition, SMALL_PARTITION_COLUMN_BYTES) < SMALL_PARTITION_THREAD_COUNT
        });
        let pools = [
            (large_partitions, large_thread_count, COLUMN_WRITER_BYTES),
            (wide_partitions, SMALL_PARTITION_THREAD_COUNT, SMALL_PARTITION_COLUMN_BYTES),
            (narrow_partitions, SMALL_PARTITION_THREAD_COUNT, SMALL_PARTITION_COLUMN_BYTES),
        ];
        let pools = pools.map(|(queue, max_thread_count, column_bytes)| {
            let thread_counts = queue.iter().map(|partition| count_threads(partition, column_bytes));
            (thread_counts.fold(queue.len().min(max_thread_count), usize::min), Mutex::new(queue))
        });
        let run_worker = |queue: &Mutex<Vec<Partition<'_>>>| {
            let mut outputs = Vec::new();
            for partition in std::iter::from_fn(|| queue.lock().pop()) {
                outputs.extend(process_partition(partition).inspect_err(|_| queue.lock().clear())?);
            }
            Ok(outputs)
        };
        std::thread::scope(|scope| {
            let queues = pools.iter().flat_map(|(thread_count, queue)| std::iter::repeat_n(queue, *thread_count));
            let workers: Vec<_> = queues.map(|queue| scope.spawn(|| run_worker(queue))).collect();
            let results = workers
                .into_iter()
                .map(|worker| worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
            Ok(results.collect::<Result<Vec<Vec<T>>>>()?.into_iter().flatten().collect())
        })
    }
}

/// Rewrites get a file apart from new keys, or one update of an old row would stretch the new keys' bounds.
async fn write_rows(
    target: &TargetStore,
    table: &TableDescriptor,
    entries: &[Entry<'_>],
) -> Result<Vec<Arc<DataFile>>> {
    let options = WriterOptions::default();
    let create_writer = || DataFileWriter::new(target.store.clone(), table, FileId::generate(), options);
    let (mut new_key_writer, mut rewrite_writer) = (create_writer(), create_writer());
    let mut history_writer = DataFileWriter::new_history(target.store.clone(), table, FileId::generate(), options);
    for writes in split_by_key(entries) {
        for [write, next_write] in writes.array_windows() {
            if let Some(row) = write.row {
                history_writer.append_history(write.key, write.lsn, next_write.lsn, row).await?;
            }
        }
        let last_write = &writes[writes.len() - 1];
        if let Some(row) = last_write.row {
            let is_rewrite = matches!(writes[0].replaced, Replaced::Version(_));
            let writer = if is_rewrite { &mut rewrite_writer } else { &mut new_key_writer };
            writer.append(last_write.key, last_write.lsn, row).await?;
        }
    }
    let (new_key_file, rewrite_file, history_file) =
        try_join3(new_key_writer.finish(), rewrite_writer.finish(), history_writer.finish()).await?;
    let rewrite_file = rewrite_file.map(|file| DataFile { is_rewrite: true, ..file });
    Ok([new_key_file, rewrite_file, history_file].into_iter().flatten().map(Arc::new).collect())
}

#[derive(Default)]
struct PartitionDeletes<'a> {
    positions: Vec<PositionDelete>,
    /// The deletes whose rows may be in `damaged_files`.
    lsns_by_key: BTreeMap<&'a [u8], Lsn>,
    damaged_files: BTreeSet<FileId>,
}

impl<'a> PartitionDeletes<'a> {
    /// Appends a delete for each of `writes` that has a location, and returns those with neither that nor a key delete.
    fn append_positions<'b>(
        &mut self,
        writes: Vec<&'b Entry<'a>>,
        locations: Vec<Option<RowLocation>>,
    ) -> Vec<&'b Entry<'a>> {
        let mut unmatched_writes = Vec::new();
        for (write, location) in writes.into_iter().zip(locations) {
            match location {
                Some(location) => self.positions.push(PositionDelete { location, lsn: write.lsn }),
                None if self.lsns_by_key.contains_key(write.key) => {}
                None => unmatched_writes.push(write),
            }
        }
        unmatched_writes
    }
}

async fn write_key_deletes(
    target: &TargetStore,
    table: TableId,
    deletes: PartitionDeletes<'_>,
) -> Result<Option<Arc<DeleteFile>>> {
    let mut writer = DataFileWriter::new_key_deletes(target.store.clone(), table, FileId::generate());
    for (key, lsn) in deletes.lsns_by_key {
        writer.append(key, lsn, &[]).await?;
    }
    let targets = deletes.damaged_files.into_iter().map(|id| (id, 0)).collect();
    Ok(writer.finish().await?.map(|file| Arc::new(DeleteFile { info: file.info, targets, root_digest: None })))
}

/// Returns, sorted, a delete for each version in `view` that a key's first write in the fold replaces.
async fn locate_replaced_rows<'a>(
    view: &View,
    hints: Option<&LocationHints>,
    table: TableId,
    entries: &[Entry<'a>],
    max_accepted_lsn: Lsn,
) -> Result<PartitionDeletes<'a>> {
    let first_writes = split_by_key(entries).map(|writes| &writes[0]);
    let mut writes: Vec<&Entry> = first_writes.filter(|write| write.replaced != Replaced::Nothing).collect();
    let get_replaced_lsn = |write: &Entry| match write.replaced {
        Replaced::Version(lsn) => Some(lsn),
        _ => None,
    };
    let mut deletes = PartitionDeletes { positions: Vec::with_capacity(writes.len()), ..Default::default() };
    if let Some(hints) = hints {
        let locations = hints.fetch_locations(view, table, &build_probes(&writes, get_replaced_lsn)).await;
        writes = deletes.append_positions(writes, locations);
    }
    writes = locate_writes(view, table, writes, get_replaced_lsn, &mut deletes).await?;
    writes.retain(|write| get_replaced_lsn(write).is_some());
    if let Some(write) = writes.iter().max_by_key(|write| write.lsn) {
        let Entry { lsn, replaced, .. } = **write;
        let count = writes.len();
        // Either the files have lost a row or the log has lost an update. Folding on would truncate the evidence.
        if lsn > max_accepted_lsn {
            return Err(error!(
                Corrupt,
                "{count} writes to table {table} replace versions that no column file holds, the last at LSN {lsn} \
                 ({replaced:?}); run `waterline verify`, then set settings.accept_missing_versions_through_lsn = {lsn} \
                 and restart the transcoder"
            ));
        }
        metrics::counter!("waterline_fold_unmatched_versions_total").increment(count as u64);
        // A write replaces whichever version is live, so a wrong LSN must not leave a duplicate.
        locate_writes(view, table, writes, |_| None, &mut deletes).await?;
    }
    deletes.positions.sort_unstable();
    Ok(deletes)
}

/// Appends a delete for each of `writes` whose replaced row is found or may be in a damaged file, and returns the others.
async fn locate_writes<'b, 'a>(
    view: &View,
    table: TableId,
    writes: Vec<&'b Entry<'a>>,
    get_replaced_lsn: impl Fn(&Entry) -> Option<Lsn>,
    deletes: &mut PartitionDeletes<'a>,
) -> Result<Vec<&'b Entry<'a>>> {
    let probes = build_probes(&writes, get_replaced_lsn);
    let LocatedRows { locations, damaged_candidates } = view.locate_readable_rows(table, &probes).await?;
    for (index, file) in damaged_candidates {
        deletes.lsns_by_key.insert(writes[index].key, writes[index].lsn);
        deletes.damaged_files.insert(file);
    }
    Ok(deletes.append_positions(writes, locations))
}

fn build_probes(writes: &[&Entry], get_replaced_lsn: impl Fn(&Entry) -> Option<Lsn>) -> Vec<(Bytes, Option<Lsn>)> {
    let mut keys = Bytes::from(writes.iter().flat_map(|write| write.key).copied().collect::<Vec<u8>>());
    writes.iter().map(|write| (keys.split_to(write.key.len()), get_replaced_lsn(write))).collect()
}
