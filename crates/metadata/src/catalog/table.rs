//! One table of one manifest in Iceberg's terms: its files, grouped into manifests, and its metadata document.

use std::sync::Arc;

use serde_json::{Value as Json, json};
use waterline_columnar::manifest::Manifest;
use waterline_columnar::{DELETE_FILE_PATH_FIELD_ID, DataFile, DeleteFile, FileId, FileInfo, FileKind, FileName};
use waterline_columnar::{TableFiles, get_field_id};
use waterline_protocol::analytics::collect_partitions;
use waterline_types::{Column, Lsn, Result, TableDescriptor, TableId, error};

use super::avro::{Content, FileEntry, SEQUENCE_NUMBER};
use super::schema::{build_schema, encode_bound};

/// The mean number of files in an Iceberg manifest. A fold rewrites about one manifest of each kind.
const MEAN_GROUP_SIZE: u64 = 256;
const MAX_GROUP_SIZE: usize = 1024;
/// DuckDB refuses a snapshot that is newer than its own clock, so the real time is only in the snapshot's summary.
const BACKDATED_UNIX_MS: u64 = 946_684_800_000;

pub struct TableSource {
    pub descriptor: Arc<TableDescriptor>,
    pub watermark: Lsn,
    published_unix_ms: u64,
    /// The table itself and its partitions, if they have files.
    partitions: Vec<(TableId, Arc<TableFiles>)>,
}

pub struct PublishedTable {
    pub metadata_location: String,
    pub metadata: Json,
}

/// Holds the ids beside the files, so that finding an unchanged group reads no file's descriptor.
type Files<'a, F> = Vec<(&'a FileId, &'a Arc<F>)>;

pub(super) enum FileGroup<'a> {
    Data(Files<'a, DataFile>),
    Deletes(Files<'a, DeleteFile>),
}

impl TableSource {
    /// Fails if a partition's files would be misread under the table's field ids.
    pub fn new(manifest: &Manifest, descriptor: &Arc<TableDescriptor>) -> Result<Self> {
        let mut partitions = Vec::new();
        for partition in collect_partitions(&manifest.control.tables, descriptor) {
            let Some(files) = manifest.tables.get(&partition.id) else { continue };
            if let Some(column) = find_mismatched_column(descriptor, partition, files) {
                return Err(error!(
                    Unsupported,
                    "column {:?} has another position or initial default in partition {:?} than in {:?}; read the \
                     partitions one by one, or use the query server",
                    column.name,
                    partition.name,
                    descriptor.name
                ));
            }
            partitions.push((partition.id, files.clone()));
        }
        let (watermark, published_unix_ms) = (manifest.watermark, manifest.unix_ms);
        Ok(Self { descriptor: descriptor.clone(), watermark, published_unix_ms, partitions })
    }

    pub fn iter_partition_ids(&self) -> impl Iterator<Item = TableId> {
        self.partitions.iter().map(|(id, _)| *id)
    }

    /// A group ends at a file whose random id says so. So adding or removing a file changes only its own group,
    /// and every node draws the same boundaries.
    pub(super) fn group_files(&self) -> Vec<FileGroup<'_>> {
        fn split_files<'a, F: 'a>(files: impl Iterator<Item = (&'a FileId, &'a Arc<F>)>) -> Vec<Files<'a, F>> {
            let mut groups = vec![Vec::new()];
            for (id, file) in files {
                let group = groups.last_mut().expect("groups is never empty");
                group.push((id, file));
                if (id.0 as u64).is_multiple_of(MEAN_GROUP_SIZE) || group.len() == MAX_GROUP_SIZE {
                    groups.push(Vec::new());
                }
            }
            groups.pop_if(|group| group.is_empty());
            groups
        }
        let all_files = || self.partitions.iter().map(|(_, files)| files);
        let data_groups = split_files(all_files().flat_map(|files| files.get_data_files()));
        let delete_groups = split_files(all_files().flat_map(|files| files.get_delete_files()));
        let data_groups = data_groups.into_iter().map(FileGroup::Data);
        data_groups.chain(delete_groups.into_iter().map(FileGroup::Deletes)).collect()
    }

    /// `stored_column_count` is the least number of columns that any data file has.
    pub(super) fn build_metadata(
        &self,
        location: &str,
        manifest_list: &str,
        stored_column_count: usize,
    ) -> Result<Json> {
        let schema = build_schema(&self.descriptor, stored_column_count)?;
        let has_defaults =
            schema["fields"].as_array().into_iter().flatten().any(|field| field.get("initial-default").is_some());
        let snapshot_id = self.get_snapshot_id();
        let summary = json!({
            "operation": "overwrite",
            "waterline.lsn": self.watermark.to_string(),
            "waterline.published-unix-ms": self.published_unix_ms.to_string(),
        });
        let identity = format!("{location}/{}/{}", self.descriptor.id, self.descriptor.version);
        let mut metadata = json!({
            "format-version": 2,
            // Engines cache schemas by table UUID and schema id, so each version of a descriptor is another table.
            "table-uuid": uuid::Uuid::new_v5(&uuid::Uuid::NAMESPACE_URL, identity.as_bytes()).to_string(),
            "location": location,
            "last-sequence-number": SEQUENCE_NUMBER,
            "last-updated-ms": BACKDATED_UNIX_MS,
            "last-column-id": self.descriptor.columns.len(),
            "current-schema-id": 0,
            "schemas": [schema],
            "default-spec-id": 0,
            "partition-specs": [{ "spec-id": 0, "fields": [] }],
            "last-partition-id": 999,
            "default-sort-order-id": 0,
            "sort-orders": [{ "order-id": 0, "fields": [] }],
            "properties": { "waterline.lsn": self.watermark.to_string() },
            "current-snapshot-id": snapshot_id,
            "refs": { "main": { "snapshot-id": snapshot_id, "type": "branch" } },
            "snapshots": [{
                "snapshot-id": snapshot_id,
                "sequence-number": SEQUENCE_NUMBER,
                "timestamp-ms": BACKDATED_UNIX_MS,
                "manifest-list": manifest_list,
                "summary": summary,
                "schema-id": 0,
            }],
            "snapshot-log": [{ "snapshot-id": snapshot_id, "timestamp-ms": BACKDATED_UNIX_MS }],
            "metadata-log": [],
        });
        // Only version 3 has `initial-default`. This is what a version 2 table looks like right after an upgrade.
        if has_defaults {
            metadata["format-version"] = 3.into();
            metadata["next-row-id"] = 0.into();
        }
        Ok(metadata)
    }

    pub(super) fn get_snapshot_id(&self) -> u64 {
        self.watermark.0
    }
}

fn find_mismatched_column<'a>(
    table: &'a TableDescriptor,
    partition: &TableDescriptor,
    files: &TableFiles,
) -> Option<&'a Column> {
    let is_stored =
        |position| files.get_data_files().values().all(|file| file.statistics.get_column(position).is_some());
    let matches = |position: usize, column: &Column| {
        partition.columns.get(position).is_some_and(|other| {
            (&other.name, other.column_type, other.is_dropped) == (&column.name, column.column_type, false)
                && (other.missing_value == column.missing_value || is_stored(position))
        })
    };
    let mut columns = table.columns.iter().enumerate();
    columns.find(|&(position, column)| !column.is_dropped && !matches(position, column)).map(|(_, column)| column)
}

impl FileGroup<'_> {
    pub fn get_content(&self) -> Content {
        if matches!(self, Self::Data(_)) { Content::Data } else { Content::PositionDeletes }
    }

    pub fn compute_digest(&self) -> u128 {
        let ids: Vec<_> = match self {
            Self::Data(files) => files.iter().map(|(id, _)| id.0.to_le_bytes()).collect(),
            Self::Deletes(files) => files.iter().map(|(id, _)| id.0.to_le_bytes()).collect(),
        };
        xxhash_rust::xxh3::xxh3_128(ids.as_flattened())
    }

    /// Returns the least number of columns that a data file of the group has.
    pub fn count_stored_columns(&self) -> usize {
        let Self::Data(files) = self else { return usize::MAX };
        files.iter().map(|(_, file)| file.statistics.iter().count()).min().unwrap_or(usize::MAX)
    }

    pub fn build_entries(&self, table: &TableDescriptor, root_uri: &str) -> Vec<FileEntry> {
        match self {
            Self::Data(files) => files.iter().map(|(_, file)| build_data_entry(file, table, root_uri)).collect(),
            Self::Deletes(files) => files.iter().map(|(_, file)| build_delete_entry(file, root_uri)).collect(),
        }
    }
}

fn build_entry(file: &FileInfo, root_uri: &str) -> FileEntry {
    let (row_count, size_bytes) = (file.row_count, file.size_bytes);
    FileEntry { uri: file.name.to_uri(root_uri), row_count, size_bytes, ..Default::default() }
}

fn build_data_entry(file: &DataFile, table: &TableDescriptor, root_uri: &str) -> FileEntry {
    let mut entry = build_entry(&file.info, root_uri);
    let columns = table.columns.iter().zip(file.statistics.iter()).enumerate();
    for (position, (column, statistics)) in columns.filter(|(_, (column, _))| !column.is_dropped) {
        let field_id = get_field_id(position);
        entry.null_counts.push((field_id, statistics.null_count));
        let [lower, upper] = [statistics.min, statistics.max].map(|bound| encode_bound(column.column_type, bound));
        if let (Some(lower), Some(upper)) = (lower, upper) {
            entry.lower_bounds.push((field_id, lower));
            entry.upper_bounds.push((field_id, upper));
        }
    }
    entry
}

/// The bounds on the data file's path let an engine skip the delete file for data files outside them.
fn build_delete_entry(file: &DeleteFile, root_uri: &str) -> FileEntry {
    let build_bound = |&(id, _): &(FileId, u64)| {
        let name = FileName { table: file.info.name.table, kind: FileKind::Data, id };
        (DELETE_FILE_PATH_FIELD_ID, name.to_uri(root_uri).into_bytes())
    };
    FileEntry {
        lower_bounds: file.targets.first().map(build_bound).into_iter().collect(),
        upper_bounds: file.targets.last().map(build_bound).into_iter().collect(),
        ..build_entry(&file.info, root_uri)
    }
}
