//! One table of one manifest in Iceberg's terms: its files, grouped into manifests, and its metadata document.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde_json::{Value as Json, json};
use waterline_columnar::TableFiles;
use waterline_columnar::manifest::Manifest;
use waterline_columnar::{
    DELETE_FILE_PATH_FIELD_ID, DataFile, DeleteFile, Derivation, FileId, FileInfo, FileKind, FileName, ICEBERG_PREFIX,
};
use waterline_protocol::analytics::{AnalyticsConfig, collect_partitions};
use waterline_types::{Lsn, Result, TableDescriptor, TableId, error};

use super::avro::{Content, FileEntry, SEQUENCE_NUMBER};
use super::client::ClientLibrary;
use super::defects::{Defect, DefectFinder, find_type_defect, has_column_values, list_dropped_positions};
use super::schema::{build_schema, encode_bound};
use super::snapshot_index::{ACCESS_RULE_PROPERTY, AccessRule, Snapshot};

/// The mean number of files in an Iceberg manifest. A fold rewrites about one manifest of each kind.
const MEAN_GROUP_SIZE: u64 = 256;
const MAX_GROUP_SIZE: usize = 1024;
/// DuckDB refuses a snapshot that is newer than its own clock, so the real time is only in the snapshot's summary.
const BACKDATED_UNIX_MS: u64 = 946_684_800_000;

type Partition = (Arc<TableDescriptor>, Arc<TableFiles>);

pub struct TableSource {
    pub descriptor: TableDescriptor,
    pub(super) schema: Json,
    pub(super) client: ClientLibrary,
    pub watermark: Lsn,
    pub(super) manifest: Manifest,
    /// The table itself and its partitions, if they have files.
    partitions: Vec<Partition>,
    /// The files that are under [`get_copy_prefix`].
    pub(super) copy_ids: BTreeSet<FileId>,
    /// By name.
    pub(super) omitted_columns: BTreeMap<String, Defect>,
}

pub struct PublishedTable {
    pub metadata_location: String,
    pub metadata: Json,
    pub(super) snapshot: Arc<Snapshot>,
}

/// Holds the ids beside the files, so that finding an unchanged group reads no file's descriptor.
type Files<'a, F> = Vec<(&'a FileId, &'a Arc<F>)>;

pub(super) enum FileGroup<'a> {
    Data(Files<'a, DataFile>),
    Deletes(Files<'a, DeleteFile>),
}

impl TableSource {
    /// Leaves out the columns that `client` would read wrongly. Fails if a partition's files would be misread under the
    /// table's schema.
    pub fn new(manifest: &Manifest, table: TableId, client: ClientLibrary, config: &AnalyticsConfig) -> Result<Self> {
        let descriptor = &manifest.control.tables[&table];
        let partitions: Vec<_> = collect_partitions(&manifest.control.tables, descriptor)
            .into_iter()
            .filter_map(|partition| Some((partition.clone(), manifest.tables.get(&partition.id)?.clone())))
            .collect();
        let is_allowed = |defect| match defect {
            Defect::NondeterministicText => config.allow_plain_text_comparison,
            Defect::WideScale => config.allow_decimal_rescaling,
            _ => false,
        };
        let omitted_columns = find_defective_columns(descriptor, &partitions, |defect| {
            client.is_affected_by(defect) && !is_allowed(defect)
        });
        let mut descriptor = TableDescriptor::clone(descriptor);
        descriptor
            .columns
            .iter_mut()
            .for_each(|column| column.is_dropped |= omitted_columns.contains_key(&column.name));
        let first_defaulted_position = if partitions.iter().any(|(partition, _)| partition.id != descriptor.id) {
            descriptor = describe_partitioned_table(&descriptor, &partitions)?;
            0
        } else {
            let files = partitions.iter().flat_map(|(_, files)| files.get_data_files().values());
            files.map(|file| file.get_column_count()).min().unwrap_or(usize::MAX)
        };
        Ok(Self {
            schema: build_schema(&descriptor, first_defaulted_position, client)?,
            client,
            descriptor,
            watermark: manifest.watermark,
            manifest: manifest.clone(),
            partitions,
            copy_ids: BTreeSet::new(),
            omitted_columns,
        })
    }

    pub(super) fn get_schema_id(&self) -> u64 {
        self.schema["schema-id"].as_u64().expect("a schema has an id")
    }

    /// Returns the table's id, followed by those of its partitions that have files.
    pub(super) fn list_storage_ids(&self) -> Vec<TableId> {
        let partition_ids = self.partitions.iter().map(|(partition, _)| partition.id);
        [self.descriptor.id].into_iter().chain(partition_ids.filter(|&id| id != self.descriptor.id)).collect()
    }

    pub(super) fn build_access_rule(&self) -> AccessRule {
        let TableDescriptor { database, namespace, name, .. } = self.descriptor.clone();
        let has_dropped_values = self.partitions.iter().any(|(partition, files)| {
            let positions = list_dropped_positions(partition);
            !positions.is_empty() && files.get_data_files().values().any(|file| has_column_values(file, &positions))
        });
        AccessRule { database, namespace, name, has_dropped_values }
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

    pub(super) fn build_metadata(&self, location: &str, manifest_list: &str, rule: &AccessRule) -> Json {
        let schema = &self.schema;
        let has_defaults =
            schema["fields"].as_array().into_iter().flatten().any(|field| field.get("initial-default").is_some());
        let snapshot_id = self.get_snapshot_id();
        let summary = json!({
            "operation": "overwrite",
            "waterline.lsn": self.watermark.to_string(),
            "waterline.published-unix-ms": self.manifest.unix_ms.to_string(),
        });
        // Iceberg's Java library refuses a table whose UUID has changed, and TRUNCATE changes the id in storage.
        let TableDescriptor { database, namespace, name, .. } = &self.descriptor;
        let mut identity = json!([location, database, namespace, name]).to_string();
        if self.client.needs_uuid_per_schema() {
            identity += &schema.to_string();
        }
        let mut metadata = json!({
            "format-version": 2,
            "table-uuid": uuid::Uuid::new_v5(&uuid::Uuid::NAMESPACE_URL, identity.as_bytes()).to_string(),
            "location": location,
            "last-sequence-number": SEQUENCE_NUMBER,
            "last-updated-ms": BACKDATED_UNIX_MS,
            "last-column-id": self.descriptor.iter_field_ids().max().unwrap_or(0),
            "current-schema-id": self.get_schema_id(),
            "schemas": [schema],
            "default-spec-id": 0,
            "partition-specs": [{ "spec-id": 0, "fields": [] }],
            "last-partition-id": 999,
            "default-sort-order-id": 0,
            "sort-orders": [{ "order-id": 0, "fields": [] }],
            "properties": {
                "waterline.lsn": self.watermark.to_string(),
                ACCESS_RULE_PROPERTY: json!(rule).to_string(),
                // Before Iceberg 1.11, Spark's vectorized reader rejects the delta encodings.
                "read.parquet.vectorization.enabled": "false",
            },
            "current-snapshot-id": snapshot_id,
            "refs": { "main": { "snapshot-id": snapshot_id, "type": "branch" } },
            "snapshots": [{
                "snapshot-id": snapshot_id,
                "sequence-number": SEQUENCE_NUMBER,
                "timestamp-ms": BACKDATED_UNIX_MS,
                "manifest-list": manifest_list,
                "summary": summary,
                "schema-id": self.get_schema_id(),
            }],
            "snapshot-log": [{ "snapshot-id": snapshot_id, "timestamp-ms": BACKDATED_UNIX_MS }],
            "metadata-log": [],
        });
        // Only version 3 has `initial-default`. This is what a version 2 table looks like right after an upgrade.
        if has_defaults {
            metadata["format-version"] = 3.into();
            metadata["next-row-id"] = 0.into();
        }
        metadata
    }

    pub(super) fn get_snapshot_id(&self) -> u64 {
        self.watermark.0
    }
}

fn find_defective_columns(
    table: &TableDescriptor,
    partitions: &[Partition],
    is_refused: impl Fn(Defect) -> bool,
) -> BTreeMap<String, Defect> {
    let mut columns = BTreeMap::new();
    let mut names_by_lowercase = BTreeMap::new();
    for column in table.columns.iter().filter(|column| !column.is_dropped) {
        if let Some(defect) = find_type_defect(column).filter(|&defect| is_refused(defect)) {
            columns.insert(column.name.clone(), defect);
        }
        if let Some(other_name) = names_by_lowercase.insert(column.name.to_lowercase(), &column.name)
            && is_refused(Defect::AmbiguousName)
        {
            columns.extend([other_name, &column.name].map(|name| (name.clone(), Defect::AmbiguousName)));
        }
    }
    for (partition, files) in partitions {
        let finder = DefectFinder::new(partition);
        let defects = files.get_data_files().values().flat_map(|file| finder.find_defects(file));
        for (position, defect) in defects.filter(|&(_, defect)| is_refused(defect)) {
            let reported_defect = columns.entry(partition.columns[position].name.clone()).or_insert(defect);
            *reported_defect = defect.min(*reported_defect);
        }
    }
    columns
}

/// Gives each column of `table` its field id in the partitions, and the initial default of those whose files lack it.
fn describe_partitioned_table(table: &TableDescriptor, partitions: &[Partition]) -> Result<TableDescriptor> {
    let mut described = TableDescriptor { field_ids: table.iter_field_ids().collect(), ..table.clone() };
    let columns = described.columns.iter_mut().zip(&mut described.field_ids);
    for (column, described_field_id) in columns.filter(|(column, _)| !column.is_dropped) {
        let has_default = |(partition, _): &Partition| {
            partition.columns.iter().any(|own| own.name == column.name && !own.missing_value.is_empty())
        };
        let (needs_default, mut default, mut field_id) = (partitions.iter().any(has_default), None, None);
        for (partition, files) in partitions {
            let own_position = partition.columns.iter().position(|own| !own.is_dropped && own.name == column.name);
            let is_match = own_position.is_some_and(|own_position| {
                let (own, own_field_id) = (&partition.columns[own_position], partition.get_field_id(own_position));
                let is_stored = || files.get_data_files().values().all(|file| own_position < file.get_column_count());
                own.column_type == column.column_type
                    && *field_id.get_or_insert(own_field_id) == own_field_id
                    && (!needs_default
                        || is_stored()
                        || **default.get_or_insert(&own.missing_value) == own.missing_value)
            });
            if !is_match {
                return Err(error!(
                    Unsupported,
                    "column {:?} has another field id or initial default in partition {:?} than in the other partitions; \
                     run VACUUM FULL on {:?}, or use the query server",
                    column.name,
                    partition.name,
                    table.name
                ));
            }
        }
        *described_field_id = field_id.expect("a partition has files");
        column.missing_value = default.cloned().unwrap_or_default();
    }
    Ok(described)
}

impl FileGroup<'_> {
    pub fn get_content(&self) -> Content {
        if matches!(self, Self::Data(_)) { Content::Data } else { Content::PositionDeletes }
    }

    pub fn list_files(&self) -> Vec<&FileInfo> {
        match self {
            Self::Data(files) => files.iter().map(|(_, file)| &file.info).collect(),
            Self::Deletes(files) => files.iter().map(|(_, file)| &file.info).collect(),
        }
    }

    pub fn compute_digest(&self) -> u128 {
        let ids: Vec<_> = match self {
            Self::Data(files) => files.iter().map(|(id, _)| id.0.to_le_bytes()).collect(),
            Self::Deletes(files) => files.iter().map(|(id, _)| id.0.to_le_bytes()).collect(),
        };
        xxhash_rust::xxh3::xxh3_128(ids.as_flattened())
    }

    pub fn build_entries(&self, source: &TableSource, root_uri: &str) -> Vec<FileEntry> {
        let get_partition = |file: &DataFile| {
            let partition = source.partitions.iter().find(|(partition, _)| partition.id == file.info.name.table);
            &partition.expect("a group has the files of its source").0
        };
        let mut entries: Vec<FileEntry> = match self {
            Self::Data(files) => {
                files.iter().map(|(_, file)| build_data_entry(file, get_partition(file), source, root_uri)).collect()
            }
            Self::Deletes(files) => files.iter().map(|(_, file)| build_delete_entry(file, root_uri)).collect(),
        };
        for (entry, file) in entries.iter_mut().zip(self.list_files()) {
            if source.copy_ids.contains(&file.name.id) {
                entry.uri = file.name.to_uri(&format!("{root_uri}/{}", get_copy_prefix(source.descriptor.id)));
            }
        }
        if source.client.needs_unknown_null_counts()
            && let Some(smallest_entry) = entries.iter_mut().min_by_key(|entry| entry.size_bytes)
        {
            smallest_entry.null_counts.clear();
        }
        entries
    }
}

pub(super) fn get_copy_prefix(table: TableId) -> String {
    format!("{ICEBERG_PREFIX}/{table}")
}

fn build_entry(file: &FileInfo, root_uri: &str) -> FileEntry {
    let (row_count, size_bytes) = (file.row_count, file.size_bytes);
    FileEntry { uri: file.name.to_uri(root_uri), row_count, size_bytes, ..Default::default() }
}

fn build_data_entry(file: &DataFile, table: &TableDescriptor, source: &TableSource, root_uri: &str) -> FileEntry {
    let mut entry = build_entry(&file.info, root_uri);
    let columns = table.columns.iter().zip(file.statistics.iter()).enumerate();
    for (position, (column, statistics)) in columns {
        if column.is_dropped || source.omitted_columns.contains_key(&column.name) {
            continue;
        }
        let field_id = table.get_field_id(position);
        entry.null_counts.push((field_id, statistics.null_count));
        let [lower, upper] = [statistics.min, statistics.max]
            .map(|bound| encode_bound(column.column_type, source.client.adapt_value(column.column_type, bound)));
        // The bounds are those of the stored column.
        if let (Some(lower), Some(upper), None) = (lower, upper, Derivation::for_column(column)) {
            entry.lower_bounds.push((field_id, lower));
            entry.upper_bounds.push((field_id, upper));
        }
    }
    entry
}

/// The bounds on the data file's path let an engine skip the delete file for data files outside them.
pub(super) fn build_delete_entry(file: &DeleteFile, root_uri: &str) -> FileEntry {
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
