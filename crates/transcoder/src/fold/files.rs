//! Turns partitions into files, in two independent passes. Row files depend only on the log. Position deletes depend
//! on the manifest, so only that pass is repeated if a compaction moves rows before the fold is published.

use std::sync::Arc;

use futures::future::try_join3;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use waterline_columnar::manifest::Manifest;
use waterline_columnar::manifest::rpc::MAX_UNPACKED_COUNT;
use waterline_columnar::{
    COLUMN_WRITER_BYTES, DataFile, DataFileWriter, DeleteFile, ENCODED_ROW_COPY_COUNT, FileId, FileInfo, WriterOptions,
};
use waterline_types::{Replaced, Result, TableDescriptor};

use super::FoldPlan;
use super::deletes::write_deletes;
use super::plan::{Entry, Partition, split_by_key};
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
            write_deletes(target, &view, table, entries, self.options.accept_missing_versions_through_lsn).await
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
