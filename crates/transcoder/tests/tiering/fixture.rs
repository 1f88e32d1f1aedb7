//! The cold tier on an in-memory object store, with each step under the test's control.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryStreamExt;
use object_store::ObjectStore;
use object_store::memory::InMemory;
use tokio::runtime::Runtime;
use waterline_columnar::manifest::rpc::{CompactionJob, CompactionKind};
use waterline_columnar::manifest::{CompactionEdit, Edit, Manifest, ManifestReader, NewFiles};
use waterline_columnar::{FileId, FileName, FileReader, Projection, TABLES_PREFIX, View, WriterOptions};
use waterline_metadata::collector::Collector;
use waterline_metadata::planner::Policy;
use waterline_metadata::writer::{ManifestWriter, get_unix_ms};
use waterline_transcoder::TargetStore;
use waterline_transcoder::compaction::{DataMerge, MergeOptions, merge_delete_files};
use waterline_transcoder::fold::{Accumulator, FoldInput, FoldOptions, FoldPlan};
use waterline_types::{Direction, Epoch, KeyRange, Lsn, Result, TableId};

use crate::model::{Model, Rows};

const CACHE_BYTES: u64 = 64 << 20;

pub enum RunningJob {
    Data(Box<DataMerge>),
    Deletes(CompactionEdit),
}

pub struct Fixture {
    pub model: Model,
    pub target: TargetStore,
    pub runtime: Runtime,
    pub target_file_bytes: u64,
    pub fold_options: FoldOptions,
    /// The `min_new_file_id` of the next manifest.
    pub min_new_file_id: FileId,
    pub pinned_lsns: Vec<Lsn>,
    writer: ManifestWriter,
    accumulator: Accumulator,
    feed_lsn: Lsn,
    retention_floor: Lsn,
}

impl Fixture {
    pub fn new(tables: &[TableId]) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let store: Arc<dyn ObjectStore> = Arc::new(InMemory::new());
        let reader = Arc::new(ManifestReader::new(store.clone()));
        let writer = runtime.block_on(ManifestWriter::take_over(store.clone(), reader, Epoch(1), Box::new(|_| {})));
        let mut model = Model::default();
        tables.iter().for_each(|&table| model.create_table(table));
        Self {
            model,
            target: TargetStore::new(store, "s3://bucket".into(), CACHE_BYTES),
            runtime,
            target_file_bytes: 1 << 30,
            fold_options: FoldOptions {
                partition_bytes: 16 << 10,
                concurrent_partition_count: 64,
                writer_bytes: 1 << 30,
                accept_missing_versions_through_lsn: Lsn::ZERO,
            },
            min_new_file_id: FileId::default(),
            pinned_lsns: Vec::new(),
            writer: writer.unwrap(),
            accumulator: Accumulator::new(&Manifest::default(), std::env::temp_dir()),
            feed_lsn: Lsn::ZERO,
            retention_floor: Lsn::ZERO,
        }
    }

    pub fn get_head(&self) -> Arc<Manifest> {
        self.writer.get_head().clone()
    }

    pub fn commit_edit(&mut self, edit: Edit) -> Result<Arc<Manifest>> {
        self.runtime.block_on(self.writer.commit_edit(edit, self.min_new_file_id))
    }

    /// Discards the transcoder's memory and disk. It gets no record at or below the manifest's restart position.
    pub fn restart_transcoder(&mut self) {
        let manifest = self.runtime.block_on(ManifestReader::new(self.target.store.clone()).load_latest()).unwrap();
        self.accumulator = Accumulator::new(&manifest, std::env::temp_dir());
        self.feed_lsn = manifest.get_restart_lsn();
    }

    pub fn take_fold(&mut self) -> FoldInput {
        for record in &self.model.log[self.feed_lsn.0 as usize..] {
            self.feed_lsn = self.feed_lsn.next();
            self.accumulator.apply_record(self.feed_lsn, record).unwrap();
        }
        self.accumulator.take_fold()
    }

    /// Writes the files of `input` against the current manifest.
    pub fn prepare_fold(&self, input: &FoldInput) -> Edit {
        let (plan, handle) = (FoldPlan::new(input, self.fold_options).unwrap(), self.runtime.handle());
        let row_files = plan.write_row_files(&self.target, handle).unwrap();
        let delete_files = plan.write_delete_files(&self.target, &self.get_head(), handle).unwrap();
        let mut edit = input.to_edit(NewFiles { row_files, delete_files });
        edit.staging.files = self.runtime.block_on(input.upload_job_files(&self.target)).unwrap();
        Edit::Fold(Arc::new(edit))
    }

    pub fn fold_log(&mut self) {
        if self.model.get_lsn() > self.get_head().watermark {
            let input = self.take_fold();
            self.commit_edit(self.prepare_fold(&input)).unwrap();
        }
    }

    pub fn plan_jobs(&self, reserved: &BTreeSet<FileId>) -> Vec<CompactionJob> {
        let policy =
            Policy { target_file_bytes: self.target_file_bytes, ..Policy::new(&Default::default(), "s3://bucket") };
        // The files count as old, so the stricter limit on deleted rows applies.
        let jobs = policy.plan_jobs(&self.get_head(), reserved, get_unix_ms() + 3_600_000);
        jobs.into_iter().map(|planned| planned.job).collect()
    }

    /// Returns a job that merges all the data files of `table`.
    pub fn plan_full_merge(&self, table: TableId) -> CompactionJob {
        let head = self.get_head();
        let inputs = head.tables[&table].get_data_files().keys().copied().collect();
        let kind = CompactionKind::MergeData { level: 0, is_rewrite: false };
        CompactionJob { manifest_number: head.number, table, inputs, kind }
    }

    pub fn start_job(&self, job: &CompactionJob) -> RunningJob {
        let head = self.get_head();
        let CompactionKind::MergeData { level, is_rewrite } = job.kind else {
            let merge = merge_delete_files(&self.target, &head, job.table, &job.inputs);
            return RunningJob::Deletes(self.runtime.block_on(merge).unwrap());
        };
        let options = MergeOptions {
            target_file_bytes: self.target_file_bytes,
            level,
            is_rewrite,
            writer: WriterOptions::default(),
            temporary_directory: std::env::temp_dir(),
        };
        let merge = DataMerge::write_outputs(&self.target, &head, job.table, &job.inputs, &options);
        RunningJob::Data(Box::new(self.runtime.block_on(merge).unwrap()))
    }

    /// Returns the job's edit, with the deletes of the current manifest carried over.
    pub fn prepare_compaction(&self, job: &mut RunningJob) -> Result<Edit> {
        let edit = match job {
            RunningJob::Deletes(edit) => edit.clone(),
            RunningJob::Data(merge) => {
                self.runtime.block_on(merge.remap_deletes(&self.target, &self.get_head()))?;
                self.runtime.block_on(merge.build_edit(&self.target))?
            }
        };
        Ok(Edit::Compactions(vec![Arc::new(edit)]))
    }

    pub fn run_job(&mut self, job: &CompactionJob) {
        let edit = self.prepare_compaction(&mut self.start_job(job)).unwrap();
        self.commit_edit(edit).unwrap();
    }

    pub fn compact_until_idle(&mut self) {
        while let Some(job) = self.plan_jobs(&BTreeSet::new()).pop() {
            self.run_job(&job);
        }
    }

    /// Collects with no retention period, so that only `min_leased_lsn` keeps anything. Returns the new floor.
    pub fn collect_garbage(&mut self, min_leased_lsn: Lsn) -> Lsn {
        let store = self.target.store.clone();
        let collector = Collector::new(store.clone(), Arc::new(ManifestReader::new(store)));
        let search = collector.find_oldest_needed(self.retention_floor, u64::MAX, min_leased_lsn);
        let oldest = self.runtime.block_on(search).unwrap();
        self.retention_floor = self.retention_floor.max(oldest.watermark.min(min_leased_lsn));
        if self.retention_floor > oldest.min_readable_lsn {
            self.runtime.block_on(collector.collect_below(&oldest, &self.pinned_lsns)).unwrap();
        }
        self.retention_floor
    }

    pub fn list_stored_files(&self) -> BTreeSet<FileId> {
        let objects = self.target.store.list(Some(&TABLES_PREFIX.into()));
        let ids = objects.map_ok(|object| FileName::parse_path(&object.location).unwrap().id);
        self.runtime.block_on(ids.try_collect()).unwrap()
    }

    /// Reads with empty caches, so that a deleted file is noticed.
    pub fn read_rows(&self, manifest: Arc<Manifest>, table: TableId, lsn: Lsn) -> Rows {
        if manifest.get_descriptor_at(table, lsn).is_none() {
            return Vec::new();
        }
        let view = View::new(FileReader::new(self.target.store.clone(), CACHE_BYTES), manifest, lsn);
        let scan =
            async { view.scan_rows(table, KeyRange::ALL, Direction::Forward, Projection::All).try_concat().await };
        self.runtime.block_on(scan).unwrap().into_iter().map(|row| (row.key, row.lsn, row.row)).collect()
    }

    /// Compares `table` with the model at each of `lsns`, using only what is in the object store.
    pub fn check_positions(&self, table: TableId, lsns: impl IntoIterator<Item = u64>) {
        let reader = ManifestReader::new(self.target.store.clone());
        for lsn in lsns.into_iter().map(Lsn) {
            let manifest = self.runtime.block_on(reader.load_for_lsn(lsn)).unwrap();
            let (actual, expected) = (self.read_rows(manifest, table, lsn), self.model.get_rows(table, lsn));
            assert!(
                actual == expected,
                "table {table} at LSN {lsn}: {} rows, expected {}",
                actual.len(),
                expected.len()
            );
        }
    }

    pub fn check_watermark(&self, table: TableId) {
        self.check_positions(table, [self.get_head().watermark.0]);
    }
}
