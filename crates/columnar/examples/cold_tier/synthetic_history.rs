//! Makes a table's manifest as large as that of a 60 TB history, without the data.
//!
//! The added files have negative integer keys. Look-ups of real keys search the whole index but never read them.

use std::sync::Arc;

use anyhow::Context;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use serde_json::{Value, json};
use waterline_columnar::manifest::format::{CheckpointName, encode_object, get_delta_path};
use waterline_columnar::manifest::rpc::DELETE_FILE_TARGET_ROWS;
use waterline_columnar::manifest::{CompactionEdit, Delta, Edit, NewFiles};
use waterline_columnar::{ColumnStatistics, DataFile, DeleteFile, Extent, FileId, FileInfo, FileKind, FileName};
use waterline_types::{KeyBuilder, SortOrder};

use crate::Source;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 100_000)]
    file_count: u64,
    #[arg(long, default_value_t = 60_000_000_000_000)]
    total_bytes: u64,
}

/// Returns a data file like `template`, and a delete file of its own.
fn build_files(template: &DataFile, index: u64, size_bytes: u64) -> (DataFile, DeleteFile) {
    let row_count = size_bytes * template.info.row_count / template.info.size_bytes;
    let min_id = -(((index + 1) * row_count) as i64);
    let encode_key = |id| KeyBuilder::new().push_int(id, SortOrder::ASCENDING).to_bytes();
    let build_info = |kind, size_bytes, row_count| FileInfo {
        name: FileName { kind, id: FileId::generate(), ..template.info.name },
        size_bytes,
        row_count,
        directory: Extent {
            offset: size_bytes - rand::random_range(0..1 << 16),
            length: 4000,
            checksum: rand::random(),
        },
        ..template.info
    };
    // Real bounds differ between files, so they must not compress to nothing here.
    let vary = |value| match value {
        waterline_types::Value::Int(integer) => {
            waterline_types::Value::Int(integer ^ rand::random_range(0..=integer.abs()))
        }
        other => other,
    };
    let statistics = template.statistics.iter().enumerate().map(|(position, column)| match position {
        0 => ColumnStatistics {
            min: waterline_types::Value::Int(min_id),
            max: waterline_types::Value::Int(min_id + row_count as i64 - 1),
            ..column
        },
        _ => ColumnStatistics { min: vary(column.min), max: vary(column.max), ..column },
    });
    let data_file = DataFile {
        info: build_info(FileKind::Data, size_bytes, row_count),
        min_key: encode_key(min_id),
        max_key: encode_key(min_id + row_count as i64 - 1),
        statistics: statistics.collect(),
        is_rewrite: false,
        lookup_sections: waterline_columnar::LookupSections::RowBlocks { size_bytes: 0, index_bytes: 0 },
        ..template.clone()
    };
    // Dense enough that the compactor leaves the file alone.
    let delete_count = (row_count / 25).max(DELETE_FILE_TARGET_ROWS / 4);
    let targets = vec![(data_file.get_id(), delete_count)];
    (
        data_file,
        DeleteFile { info: build_info(FileKind::Delete, 5 * delete_count, delete_count), targets, root_digest: None },
    )
}

pub async fn add_history(source: &Source, options: &Options) -> anyhow::Result<Value> {
    let table = source.table.id;
    let files = source.view.get_table_files(table).into_iter().flat_map(|files| files.get_data_files().values());
    let template = files.max_by_key(|file| file.info.size_bytes).context("the table has no files")?;
    let (row_files, delete_files) = (0..options.file_count)
        .map(|index| build_files(template, index, options.total_bytes / options.file_count))
        .map(|(data_file, delete_file)| (Arc::new(data_file), Arc::new(delete_file)))
        .unzip();
    let edit = CompactionEdit { table, inputs: Vec::new(), outputs: NewFiles { row_files, delete_files } };
    let parent = source.view.get_manifest();
    let delta = Delta {
        cluster: None,
        number: parent.number + 1,
        id: rand::random(),
        parent_id: parent.id,
        epoch: parent.epoch,
        unix_ms: parent.unix_ms,
        min_new_file_id: parent.min_new_file_id,
        edit: Edit::Compactions(vec![Arc::new(edit)]),
    };
    let manifest = parent.apply_delta(&delta)?;
    let store = source.view.get_reader().get_object_store();
    store
        .put_opts(
            &get_delta_path(delta.number),
            encode_object(&delta, Default::default())?.into(),
            PutMode::Create.into(),
        )
        .await?;
    let checkpoint = encode_object(&manifest, Default::default())?;
    store.put(&CheckpointName::for_manifest(&manifest).to_path(), checkpoint.clone().into()).await?;
    Ok(json!({ "file_count": manifest.get_file_count(), "checkpoint_bytes": checkpoint.len() }))
}
