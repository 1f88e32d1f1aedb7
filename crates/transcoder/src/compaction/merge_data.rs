//! Merges data files in key order, without their deleted rows.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use waterline_columnar::manifest::rpc::MAX_DELETES_IN_MEMORY;
use waterline_columnar::manifest::{CompactionEdit, Manifest, NewFiles};
use waterline_columnar::{
    DataFile, DataFileWriter, DeleteFile, FileId, PositionDelete, RowLocation, TableFiles, WriterOptions,
};
use waterline_types::{KeyRange, Lsn, Result, TableId, error};

use super::position_map::PositionMap;
use super::{CONCURRENT_READ_COUNT, get_inputs, get_table_files};
use crate::TargetStore;

#[derive(Clone, Debug)]
pub struct MergeOptions {
    pub target_file_bytes: u64,
    pub level: u8,
    pub is_rewrite: bool,
    pub writer: WriterOptions,
    pub temporary_directory: PathBuf,
}

/// A merge whose data files are written, and which keeps up with deletes until it is published.
pub struct DataMerge {
    table: TableId,
    /// Sorted.
    inputs: Vec<FileId>,
    /// Each with the position of its first row in `positions`.
    outputs: Vec<(u64, Arc<DataFile>)>,
    positions: PositionMap,
    /// These two hold the deletes of output rows, and are complete through `carried_watermark`.
    carried_deletes: Vec<PositionDelete>,
    carried_delete_files: Vec<Arc<DeleteFile>>,
    carried_watermark: Lsn,
}

/// Returns the number of rows for each output that makes them equal in size and no larger than about `target_bytes`.
fn get_rows_per_output(files: &TableFiles, inputs: &[Arc<DataFile>], target_bytes: u64) -> u64 {
    let (mut live_row_count, mut live_bytes) = (0, 0.0);
    for input in inputs {
        let row_count = input.info.row_count - files.get_delete_count(input.get_id());
        live_row_count += row_count;
        live_bytes += input.info.size_bytes as f64 * row_count as f64 / input.info.row_count as f64;
    }
    live_row_count.div_ceil((live_bytes as u64).div_ceil(target_bytes).max(1))
}

impl DataMerge {
    /// Writes the rows of `inputs` that are live at the watermark of `manifest`.
    pub async fn write_outputs(
        target: &TargetStore,
        manifest: &Arc<Manifest>,
        table: TableId,
        inputs: &[FileId],
        options: &MergeOptions,
    ) -> Result<Self> {
        let files = get_table_files(manifest, table)?;
        let input_files = get_inputs(files.get_data_files(), inputs)?;
        let rows_per_output = get_rows_per_output(files, &input_files, options.target_file_bytes);
        let mut merge = Self {
            table,
            inputs: inputs.to_vec(),
            outputs: Vec::new(),
            positions: PositionMap::new(inputs.len(), &options.temporary_directory),
            carried_deletes: Vec::new(),
            carried_delete_files: Vec::new(),
            carried_watermark: manifest.watermark,
        };
        merge.inputs.sort_unstable();
        let descriptor = &manifest.control.tables[&table];
        let create_writer =
            || DataFileWriter::new(target.store.clone(), descriptor, FileId::generate(), options.writer);
        let (mut writer, mut row_count) = (create_writer(), 0);
        let mut batches = target.open_view(manifest).merge_files(table, input_files, KeyRange::ALL);
        while let Some(rows) = batches.try_next().await? {
            for row in rows {
                let input_index = merge.inputs.binary_search(&row.location.file).expect("rows come from the inputs");
                merge.positions.insert_row(input_index, row.location.position, row_count)?;
                row_count += 1;
                if writer.append(&row.key, row.lsn, &row.row).await? + 1 == rows_per_output {
                    merge.finish_output(std::mem::replace(&mut writer, create_writer()), row_count, options).await?;
                }
            }
            // Lets the caller's other futures, such as a cancellation, run between batches.
            tokio::task::yield_now().await;
        }
        merge.finish_output(writer, row_count, options).await?;
        Ok(merge)
    }

    async fn finish_output(&mut self, writer: DataFileWriter, end_position: u64, options: &MergeOptions) -> Result<()> {
        if let Some(file) = writer.finish().await? {
            let file = DataFile { level: options.level, is_rewrite: options.is_rewrite, ..file };
            self.outputs.push((end_position - file.info.row_count, Arc::new(file)));
        }
        Ok(())
    }

    /// Maps the inputs' deletes that `manifest` has gained since the last call to the outputs.
    pub async fn remap_deletes(&mut self, target: &TargetStore, manifest: &Manifest) -> Result<()> {
        let files = get_table_files(manifest, self.table)?;
        get_inputs(files.get_data_files(), &self.inputs)?;
        if let Some(id) = self.inputs.iter().find(|&&id| files.has_key_deletes(id)) {
            return Err(error!(Canceled, "input file {id} has key deletes"));
        }
        let delete_files = self.inputs.iter().flat_map(|&input| files.iter_delete_files_for(input));
        let new_files = delete_files.filter(|file| file.info.max_lsn > self.carried_watermark);
        let new_files: BTreeMap<_, _> = new_files.map(|file| (file.get_id(), file)).collect();
        let reads = futures::stream::iter(new_files.into_values()).map(|file| target.files.read_deletes(file));
        let mut reads = reads.buffer_unordered(CONCURRENT_READ_COUNT);
        while let Some(deletes) = reads.try_next().await? {
            for delete in deletes {
                if delete.lsn > self.carried_watermark
                    && let Ok(input_index) = self.inputs.binary_search(&delete.location.file)
                {
                    let location = self.find_output_location(input_index, delete.location)?;
                    self.carried_deletes.push(PositionDelete { location, ..delete });
                }
            }
            if self.carried_deletes.len() as u64 > MAX_DELETES_IN_MEMORY {
                let mut deletes = std::mem::take(&mut self.carried_deletes);
                deletes.sort_unstable();
                self.carried_delete_files.extend(target.write_deletes(self.table, &deletes).await?);
            }
        }
        self.carried_watermark = manifest.watermark;
        Ok(())
    }

    fn find_output_location(&mut self, input_index: usize, input: RowLocation) -> Result<RowLocation> {
        let position = self.positions.find_output_position(input_index, input.position)?;
        let position = position.ok_or_else(|| error!(Corrupt, "{input:?} is deleted twice or does not exist"))?;
        let (first_position, file) = &self.outputs[self.outputs.partition_point(|output| output.0 <= position) - 1];
        Ok(RowLocation { file: file.get_id(), position: position - first_position })
    }

    /// Writes the deletes that were carried so far, and returns the edit that publishes the merge.
    pub async fn build_edit(&mut self, target: &TargetStore) -> Result<CompactionEdit> {
        self.carried_deletes.sort_unstable();
        let mut delete_files = self.carried_delete_files.clone();
        delete_files.extend(target.write_deletes(self.table, &self.carried_deletes).await?);
        let row_files = self.outputs.iter().map(|(_, file)| file.clone()).collect();
        Ok(CompactionEdit {
            table: self.table,
            inputs: self.inputs.clone(),
            outputs: NewFiles { row_files, delete_files },
        })
    }
}
