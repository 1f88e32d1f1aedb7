//! Merges delete files, without their entries for data files that are gone.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use waterline_columnar::manifest::rpc::DELETE_FILE_TARGET_ROWS;
use waterline_columnar::manifest::{CompactionEdit, Manifest, NewFiles};
use waterline_columnar::{FileId, PositionDelete};
use waterline_types::{Result, TableId};

use super::{CONCURRENT_READ_COUNT, get_inputs, get_table_files};
use crate::TargetStore;

/// Writes the merged files and returns the edit that publishes them. One data file's deletes stay in one output.
pub async fn merge_delete_files(
    target: &TargetStore,
    manifest: &Arc<Manifest>,
    table: TableId,
    inputs: &[FileId],
) -> Result<CompactionEdit> {
    let files = get_table_files(manifest, table)?;
    let input_files = get_inputs(files.get_delete_files(), inputs)?;
    let view = target.open_view(manifest);
    let reads = futures::stream::iter(&input_files).map(|file| view.read_deletes(file));
    let mut reads = reads.buffer_unordered(CONCURRENT_READ_COUNT);
    let mut deletes: Vec<PositionDelete> = Vec::new();
    while let Some(input_deletes) = reads.try_next().await? {
        let runs = input_deletes.chunk_by(|left, right| left.location.file == right.location.file);
        deletes.extend(runs.filter(|run| files.get_data_files().contains_key(&run[0].location.file)).flatten());
    }
    deletes.sort_unstable();
    let output_count = deletes.len().div_ceil(DELETE_FILE_TARGET_ROWS as usize);
    let (mut rest, mut outputs) = (&deletes[..], NewFiles::default());
    while !rest.is_empty() {
        let last_target = rest[deletes.len().div_ceil(output_count).min(rest.len()) - 1].location.file;
        let output_deletes;
        (output_deletes, rest) = rest.split_at(rest.partition_point(|delete| delete.location.file <= last_target));
        outputs.delete_files.extend(target.write_deletes(table, output_deletes).await?);
    }
    Ok(CompactionEdit { table, inputs: inputs.to_vec(), outputs })
}
