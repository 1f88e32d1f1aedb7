//! `waterline files`. It reads only the bucket, so it works while the other nodes are down.

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use serde::Serialize;
use waterline_columnar::manifest::Manifest;
use waterline_columnar::{FileInfo, TableFiles, open_object_store};
use waterline_metadata::verify::{format_table_name, has_table_name};
use waterline_types::{Lsn, TableDescriptor};

use crate::position::Position;
use crate::table::format_table;
use crate::target::Target;

#[derive(Args)]
pub struct FilesArguments {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    position: Position,
    /// List only this index, or this table and its partitions: NAME, SCHEMA.NAME or DATABASE.SCHEMA.NAME
    #[arg(long, value_name = "NAME")]
    table: Option<String>,
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct FileEntry {
    table: String,
    /// `data`, `rewrites`, `history` or `deletes`.
    kind: &'static str,
    min_lsn: Lsn,
    max_lsn: Lsn,
    row_count: u64,
    deleted_row_count: u64,
    delete_file_count: usize,
    size_bytes: u64,
    /// Of the object that holds the file, which may be a pack.
    path: String,
}

fn list_entries(descriptor: &TableDescriptor, files: &TableFiles) -> Vec<FileEntry> {
    let build_entry = |file: &FileInfo, is_rewrite: bool| FileEntry {
        table: format_table_name(descriptor),
        kind: if is_rewrite { "rewrites" } else { file.name.kind.get_name() },
        min_lsn: file.min_lsn,
        max_lsn: file.max_lsn,
        row_count: file.row_count,
        deleted_row_count: files.get_delete_count(file.name.id),
        delete_file_count: files.iter_delete_files_for(file.name.id).count(),
        size_bytes: file.size_bytes,
        path: file.get_object().0.to_string(),
    };
    let row_files = files.get_data_files().values().chain(files.get_history_files().values());
    let mut entries: Vec<_> = row_files.map(|file| build_entry(&file.info, file.is_rewrite)).collect();
    entries.extend(files.get_delete_files().values().map(|file| build_entry(&file.info, false)));
    entries.sort_by_key(|entry| (entry.kind, entry.min_lsn));
    entries
}

pub async fn print_files(arguments: &FilesArguments) -> Result<()> {
    let store = open_object_store(&arguments.target.load_config()?.object_store)?;
    let (lsn, manifest) = arguments.position.load_manifest(&store).await?;
    let mut descriptors = manifest.get_descriptors_at(lsn);
    if let Some(name) = &arguments.table {
        let all_tables = descriptors.clone();
        descriptors.retain(|id, _| {
            std::iter::successors(all_tables.get(id), |table| all_tables.get(&table.parent?))
                .any(|table| has_table_name(table, name))
        });
        ensure!(!descriptors.is_empty(), "no table is named {name:?} at LSN {lsn}");
    }
    let tables = descriptors.values().filter_map(|descriptor| Some((descriptor, manifest.tables.get(&descriptor.id)?)));
    let entries: Vec<_> = tables.flat_map(|(descriptor, files)| list_entries(descriptor, files)).collect();
    let text = if arguments.json {
        let listing =
            serde_json::json!({ "manifest": manifest.number, "watermark_lsn": manifest.watermark, "files": entries });
        serde_json::to_string_pretty(&listing)?
    } else {
        format_entries(&manifest, &entries)
    };
    println!("{text}");
    Ok(())
}

fn format_entries(manifest: &Manifest, entries: &[FileEntry]) -> String {
    let rows = entries.iter().map(|entry| {
        [
            entry.table.clone(),
            entry.kind.to_owned(),
            format!("{}-{}", entry.min_lsn, entry.max_lsn),
            entry.row_count.to_string(),
            entry.deleted_row_count.to_string(),
            ByteSize(entry.size_bytes).to_string(),
            entry.path.clone(),
        ]
    });
    let table = format_table(["TABLE", "KIND", "LSN RANGE", "ROWS", "DELETED", "SIZE", "PATH"], rows);
    let total_size = ByteSize(entries.iter().map(|entry| entry.size_bytes).sum());
    let (file_count, Manifest { number, watermark, .. }) = (entries.len(), manifest);
    format!("{table}\n\n{file_count} files, {total_size}, in manifest {number} at watermark {watermark}")
}
