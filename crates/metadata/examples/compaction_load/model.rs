//! The descriptors of the order workload's files, with the expected number of live rows in each.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use waterline_columnar::manifest::rpc::{CompactionJob, CompactionKind, DELETE_FILE_TARGET_ROWS};
use waterline_columnar::manifest::{CompactionEdit, Delta, Edit, Manifest, NewFiles};
use waterline_columnar::{
    DataFile, DeleteFile, FileId, FileInfo, FileKind, FileName, LookupSections, TableFiles, compute_root_digest,
};
use waterline_types::{KeyBuilder, Lsn, SortOrder, TableDescriptor, TableId};

/// The rows of a table are divided into bands, each of which gets an equal share of the updates.
const BAND_COUNT: usize = 16;
const DELETE_BYTES: u64 = 6;
const DELETE_CPU_SECONDS: f64 = 1e-6;
pub const START_TIME: Duration = Duration::from_secs(1_800_000_000);

type Bands = [f64; BAND_COUNT];

pub struct Table {
    pub name: &'static str,
    pub history_row_count: f64,
    /// The level and the share of each sorted run of the history.
    pub history_runs: &'static [(u8, f64)],
    /// For each transaction.
    pub insert_count: f64,
    pub update_count: f64,
    pub has_random_keys: bool,
    /// Updates follow the Zipf-Mandelbrot distribution of the workload's customers. Otherwise they are uniform.
    pub is_skewed: bool,
    pub partition_row_count: f64,
    /// In a fold's file, and with the sections that compaction adds.
    pub row_bytes: [f64; 2],
    /// For merging one row.
    pub cpu_seconds: f64,
}

impl Table {
    fn compute_band_sizes(&self) -> Bands {
        let get_rank = |band: usize| match band as f64 / BAND_COUNT as f64 {
            fraction if self.is_skewed => 100.0 * (1.0 + self.history_row_count / 100.0).powf(fraction) - 100.0,
            fraction => self.history_row_count * fraction,
        };
        std::array::from_fn(|band| get_rank(band + 1) - get_rank(band))
    }
}

#[derive(Clone)]
struct Rows {
    keys: Range<f64>,
    live_counts: Bands,
}

/// A job with the state that it has read.
pub struct Merge {
    job: CompactionJob,
    files: Arc<TableFiles>,
    pub row_count: u64,
    pub cpu_seconds: f64,
}

pub struct Model {
    pub tables: &'static [Table],
    pub manifest: Manifest,
    pub time: Duration,
    target_file_bytes: f64,
    rows: BTreeMap<FileId, Rows>,
    /// By table, the end of the keys.
    end_keys: Vec<f64>,
}

pub fn get_table_id(index: usize) -> TableId {
    TableId(TableId::FIRST_USER.0 + index as u32)
}

fn split_range(range: &Range<f64>, part_count: usize) -> impl Iterator<Item = Range<f64>> + use<> {
    let (start, width) = (range.start, (range.end - range.start) / part_count as f64);
    (0..part_count).map(move |part| start + width * part as f64..start + width * (part + 1) as f64)
}

impl Model {
    pub fn new(tables: &'static [Table], target_file_bytes: u64) -> Self {
        let mut model = Self {
            tables,
            manifest: Manifest::default(),
            time: START_TIME - Duration::from_secs(3600),
            target_file_bytes: target_file_bytes as f64,
            rows: BTreeMap::new(),
            end_keys: tables.iter().map(|table| table.history_row_count).collect(),
        };
        for (index, table) in tables.iter().enumerate() {
            let id = get_table_id(index);
            Arc::make_mut(&mut model.manifest.control)
                .tables
                .insert(id, Arc::new(TableDescriptor { id, ..Default::default() }));
            for &(level, share) in table.history_runs {
                let rows = Rows {
                    keys: 0.0..table.history_row_count,
                    live_counts: table.compute_band_sizes().map(|size| size * share),
                };
                let row_files = model.create_merged_files(index, &rows, level, false);
                model.apply_edit(CompactionEdit {
                    table: id,
                    inputs: Vec::new(),
                    outputs: NewFiles { row_files, delete_files: Vec::new() },
                });
            }
        }
        model.time = START_TIME;
        model
    }

    fn apply_edit(&mut self, edit: CompactionEdit) {
        edit.inputs.iter().for_each(|id| _ = self.rows.remove(id));
        let Manifest { number, id, epoch, unix_ms, min_new_file_id, .. } = self.manifest;
        let edit = Edit::Compactions(vec![Arc::new(edit)]);
        let delta =
            Delta { number: number + 1, id, parent_id: id, epoch, unix_ms, min_new_file_id, edit, cluster: None };
        self.manifest = self.manifest.apply_delta(&delta).expect("the delta follows the manifest");
    }

    fn describe_file(&self, table_index: usize, kind: FileKind, row_count: u64, size_bytes: u64) -> FileInfo {
        let id = FileId(self.time.as_micros() << 64 | u128::from(rand::random::<u64>()));
        let (name, lsn) = (FileName { table: get_table_id(table_index), kind, id }, Lsn::ZERO);
        FileInfo {
            name,
            size_bytes,
            row_count,
            min_lsn: lsn,
            max_lsn: lsn,
            directory: Default::default(),
            pack: None,
            checksum: None,
        }
    }

    /// Divides `rows` into `file_count` equal files. `level` is `None` for a fold.
    fn create_files(
        &mut self,
        table_index: usize,
        rows: &Rows,
        file_count: usize,
        level: Option<u8>,
        is_rewrite: bool,
    ) -> Vec<Arc<DataFile>> {
        let live_counts = rows.live_counts.map(|count| count / file_count as f64);
        let row_count = live_counts.iter().sum::<f64>().ceil();
        let size_bytes = row_count * self.tables[table_index].row_bytes[usize::from(level.is_some())];
        let encode_key = |key: f64| KeyBuilder::new().push_int(key as i64, SortOrder::ASCENDING).to_bytes();
        let create_file = |keys: Range<f64>| {
            let file = DataFile {
                info: self.describe_file(table_index, FileKind::Data, row_count as u64, size_bytes as u64),
                min_key: encode_key(keys.start.ceil()),
                max_key: encode_key(keys.end.ceil() - 1.0),
                statistics: Default::default(),
                has_exceptional_values: false,
                level: level.unwrap_or(0),
                is_rewrite,
                iceberg_columns: Some(Box::default()),
                lookup_sections: level
                    .map_or(LookupSections::None, |_| LookupSections::RowBlocks { size_bytes: 0, index_bytes: 0 }),
            };
            self.rows.insert(file.get_id(), Rows { keys, live_counts });
            Arc::new(file)
        };
        split_range(&rows.keys, file_count).map(create_file).collect()
    }

    fn create_merged_files(
        &mut self,
        table_index: usize,
        rows: &Rows,
        level: u8,
        is_rewrite: bool,
    ) -> Vec<Arc<DataFile>> {
        let size_bytes = rows.live_counts.iter().sum::<f64>() * self.tables[table_index].row_bytes[1];
        self.create_files(
            table_index,
            rows,
            (size_bytes / self.target_file_bytes).ceil() as usize,
            Some(level),
            is_rewrite,
        )
    }

    fn create_delete_file(&self, table_index: usize, mut targets: Vec<(FileId, u64)>) -> Option<Arc<DeleteFile>> {
        targets.retain(|&(_, count)| count > 0);
        targets.sort_unstable();
        let row_count = targets.iter().map(|(_, count)| count).sum();
        let info = self.describe_file(table_index, FileKind::Delete, row_count, row_count * DELETE_BYTES);
        (row_count > 0).then(|| Arc::new(DeleteFile { info, targets, root_digest: Some(compute_root_digest("")) }))
    }

    pub fn fold_transactions(&mut self, transaction_count: f64) {
        for (index, table) in self.tables.iter().enumerate() {
            let (mut outputs, band_sizes) = (NewFiles::default(), table.compute_band_sizes());
            let all_keys = 0.0..self.end_keys[index];
            let probabilities =
                band_sizes.map(|size| -(-transaction_count * table.update_count / BAND_COUNT as f64 / size).exp_m1());
            let rewrites = Rows {
                keys: all_keys.clone(),
                live_counts: std::array::from_fn(|band| band_sizes[band] * probabilities[band]),
            };
            let partition_count =
                (rewrites.live_counts.iter().sum::<f64>() / table.partition_row_count).ceil() as usize;
            let mut targets_by_partition = vec![Vec::new(); partition_count];
            for id in self.manifest.tables[&get_table_id(index)].get_data_files().keys().filter(|_| partition_count > 0)
            {
                let Rows { keys, live_counts } = self.rows.get_mut(id).expect("each file has rows");
                let deleted_counts: Bands = std::array::from_fn(|band| live_counts[band] * probabilities[band]);
                live_counts.iter_mut().zip(deleted_counts).for_each(|(count, deleted_count)| *count -= deleted_count);
                for (partition, targets) in split_range(&all_keys, partition_count).zip(&mut targets_by_partition) {
                    let share = (keys.end.min(partition.end) - keys.start.max(partition.start)).max(0.0)
                        / (keys.end - keys.start);
                    targets.push((*id, (deleted_counts.iter().sum::<f64>() * share + rand::random::<f64>()) as u64));
                }
            }
            outputs
                .delete_files
                .extend(targets_by_partition.into_iter().filter_map(|targets| self.create_delete_file(index, targets)));
            outputs.row_files = self.create_files(index, &rewrites, partition_count, None, true);

            let row_count = transaction_count * table.insert_count;
            let keys = if table.has_random_keys { all_keys } else { all_keys.end..all_keys.end + row_count };
            self.end_keys[index] = keys.end;
            let inserts = Rows { keys, live_counts: [row_count / BAND_COUNT as f64; BAND_COUNT] };
            outputs.row_files.extend(self.create_files(
                index,
                &inserts,
                (row_count / table.partition_row_count).ceil() as usize,
                None,
                false,
            ));
            self.apply_edit(CompactionEdit { table: get_table_id(index), inputs: Vec::new(), outputs });
        }
    }

    pub fn start_merge(&self, job: CompactionJob) -> Merge {
        let files = self.manifest.tables[&job.table].clone();
        let count_rows = |id: &FileId| match files.get_data_files().get(id) {
            Some(file) => file.info.row_count.saturating_sub(files.get_delete_count(*id)),
            None => files.get_delete_files().get(id).map_or(0, |file| file.info.row_count),
        };
        let row_count = job.inputs.iter().map(count_rows).sum();
        let table = &self.tables[(job.table.0 - TableId::FIRST_USER.0) as usize];
        let row_seconds = if job.kind == CompactionKind::MergeDeletes { DELETE_CPU_SECONDS } else { table.cpu_seconds };
        Merge { job, files, row_count, cpu_seconds: row_count as f64 * row_seconds }
    }

    /// Does nothing if an input is gone.
    pub fn publish_merge(&mut self, Merge { job, files: old_files, row_count, .. }: Merge) {
        let (index, files) = ((job.table.0 - TableId::FIRST_USER.0) as usize, &self.manifest.tables[&job.table]);
        if !job
            .inputs
            .iter()
            .all(|id| files.get_data_files().contains_key(id) || files.get_delete_files().contains_key(id))
        {
            return;
        }
        let mut outputs = NewFiles::default();
        if let CompactionKind::MergeData { level, is_rewrite } = job.kind {
            let mut rows = Rows { keys: f64::MAX..0.0, live_counts: [0.0; BAND_COUNT] };
            for input in job.inputs.iter().map(|id| &self.rows[id]) {
                rows.keys = rows.keys.start.min(input.keys.start)..rows.keys.end.max(input.keys.end);
                rows.live_counts.iter_mut().zip(input.live_counts).for_each(|(sum, count)| *sum += count);
            }
            outputs.row_files = self.create_merged_files(index, &rows, level, is_rewrite);
            // The outputs also have the rows that were deleted during the merge.
            let mut targets = Vec::new();
            let output_row_count = row_count / outputs.row_files.len().max(1) as u64;
            for DataFile { info, .. } in outputs.row_files.iter_mut().map(Arc::make_mut) {
                let carried_count = output_row_count.saturating_sub(info.row_count);
                info.size_bytes += info.size_bytes * carried_count / info.row_count;
                info.row_count += carried_count;
                targets.push((info.name.id, carried_count));
            }
            outputs.delete_files.extend(self.create_delete_file(index, targets));
        } else {
            let mut counts = BTreeMap::<FileId, u64>::new();
            let targets = job.inputs.iter().flat_map(|id| &old_files.get_delete_files()[id].targets);
            targets
                .filter(|(id, _)| old_files.get_data_files().contains_key(id))
                .for_each(|&(id, count)| *counts.entry(id).or_default() += count);
            let total_count: u64 = counts.values().sum();
            let output_row_count = total_count.div_ceil(total_count.div_ceil(DELETE_FILE_TARGET_ROWS).max(1));
            let mut counts = counts.into_iter().peekable();
            while counts.peek().is_some() {
                let mut sum = 0;
                let targets = std::iter::from_fn(|| {
                    counts.next_if(|_| sum < output_row_count).inspect(|(_, count)| sum += count)
                });
                outputs.delete_files.extend(self.create_delete_file(index, targets.collect()));
            }
        }
        self.apply_edit(CompactionEdit { table: job.table, inputs: job.inputs, outputs });
    }
}
