//! Checks a manifest, its files and its indexes against each other, by reading every row in bounded memory.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::{ObjectStore, ObjectStoreExt};
use waterline_columnar::manifest::Manifest;
use waterline_columnar::{
    FileId, FileInfo, FileKind, FileName, FileReader, Projection, Row, TableFiles, View, convert_store_error,
};
use waterline_types::key::skip_components;
use waterline_types::schema::{IndexCoverage, IndexDescriptor, REVERSE_ENTRY_PREFIX};
use waterline_types::{Direction, KeyRange, Result, RowReader, TableDescriptor, TableId, Value, error};

const CACHE_BYTES: u64 = 256 << 20;
const CONCURRENT_REQUEST_COUNT: usize = 32;
const CONCURRENT_TABLE_COUNT: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub table_count: usize,
    pub index_count: usize,
    pub file_count: usize,
    pub row_count: u64,
    pub errors: Vec<String>,
}

/// A digest of a multiset of row keys. It does not depend on their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct KeyDigest {
    count: u64,
    hash_sum: u64,
}

pub fn format_table_name(descriptor: &TableDescriptor) -> String {
    let parts = [&descriptor.database, &descriptor.namespace, &descriptor.name];
    parts.into_iter().filter(|part| !part.is_empty()).map(String::as_str).collect::<Vec<_>>().join(".")
}

/// `name` is `NAME`, `SCHEMA.NAME` or `DATABASE.SCHEMA.NAME`.
pub fn has_table_name(descriptor: &TableDescriptor, name: &str) -> bool {
    format!(".{}", format_table_name(descriptor)).ends_with(&format!(".{name}"))
}

/// Checks that every file exists with its recorded size.
pub async fn verify_objects(store: &dyn ObjectStore, manifest: &Manifest) -> Report {
    let check_object = async |(name, size_bytes): (FileName, u64)| match store.head(&name.to_path()).await {
        Ok(object) if object.size == size_bytes => None,
        Ok(object) => Some(format!("{name} has {} bytes; the manifest says {size_bytes}", object.size)),
        Err(object_store::Error::NotFound { .. }) => Some(format!("{name} is missing")),
        Err(cause) => Some(convert_store_error(format_args!("checking {name}"), &cause).message),
    };
    let objects: HashSet<_> = manifest.iter_files().map(FileInfo::get_object).collect();
    let checks = futures::stream::iter(objects).map(check_object).buffered(CONCURRENT_REQUEST_COUNT);
    let errors = checks.filter_map(std::future::ready).collect().await;
    Report {
        table_count: manifest.control.tables.len(),
        file_count: manifest.get_file_count(),
        errors,
        ..Default::default()
    }
}

/// Checks the checksums of `file`, and of the copy that the catalog makes of a packed file for Iceberg engines.
async fn verify_bytes(reader: &FileReader, manifest: &Manifest, file: &FileInfo) -> Result<()> {
    reader.verify_file(manifest, file).await?;
    if file.pack.is_none() {
        return Ok(());
    }
    match reader.get_object_store().head(&file.name.to_path()).await {
        Ok(_) => reader.verify_file(manifest, &FileInfo { pack: None, ..*file }).await,
        Err(object_store::Error::NotFound { .. }) => Ok(()),
        Err(cause) => Err(convert_store_error(format_args!("checking {}", file.name), &cause)),
    }
}

/// Does what [`verify_objects`] does, and checks the bytes of every file, which covers all positions of the manifest.
/// Then reads the rows and deletes that are in effect at the watermark.
pub async fn verify_rows(store: Arc<dyn ObjectStore>, manifest: Arc<Manifest>) -> Report {
    let mut report = verify_objects(&*store, &manifest).await;
    let reader = FileReader::new(store, CACHE_BYTES);
    let checks = futures::stream::iter(manifest.iter_files()).map(|file| verify_bytes(&reader, &manifest, file));
    let results: Vec<_> = checks.buffered(CONCURRENT_TABLE_COUNT).collect().await;
    report.errors.extend(results.into_iter().filter_map(|result| Some(result.err()?.message)));
    let view = View::new(reader, manifest.clone(), manifest.watermark);
    let checks = futures::stream::iter(manifest.control.tables.values()).map(async |table| {
        let task = tokio::spawn(verify_table(view.clone(), table.clone()));
        (table, task.await.unwrap_or_else(|cause| Err(error!(Internal, "the check panicked: {cause}"))))
    });
    let mut checks = checks.buffer_unordered(CONCURRENT_TABLE_COUNT);
    let mut digests: BTreeMap<TableId, KeyDigest> = BTreeMap::new();
    while let Some((table, result)) = checks.next().await {
        match result {
            Ok(digest) => drop(digests.insert(table.id, digest)),
            Err(error) => report.errors.push(format!("table {} ({}): {error}", format_table_name(table), table.id)),
        }
    }
    report.row_count = digests.values().map(|digest| digest.count).sum();
    for (id, entries) in &digests {
        let descriptor = &manifest.control.tables[id];
        let Some((index, rows)) = descriptor.index.and_then(|index| Some((index, digests.get(&index.table)?))) else {
            continue;
        };
        let is_consistent = match index.coverage {
            _ if index.is_inverted() => continue,
            IndexCoverage::Complete => entries == rows,
            IndexCoverage::Partial => entries.count <= rows.count,
            IndexCoverage::Invalid | IndexCoverage::Unmaintained => continue,
        };
        report.index_count += 1;
        if !is_consistent {
            let (name, entry_count, row_count) = (format_table_name(descriptor), entries.count, rows.count);
            report.errors.push(format!(
                "index {name} ({id}): its {entry_count} entries do not match the {row_count} rows of its table; \
                 rebuild it with REINDEX"
            ));
        }
    }
    report
}

/// Returns the digest of the table's keys, or of the row keys that an index refers to.
async fn verify_table(view: View, table: Arc<TableDescriptor>) -> Result<KeyDigest> {
    let Some(files) = view.get_table_files(table.id) else { return Ok(KeyDigest::default()) };
    let delete_counts = verify_deletes(&view, files).await?;
    let mut digest = KeyDigest::default();
    let mut live_row_counts: HashMap<FileId, u64> = HashMap::new();
    let mut previous_key: Option<Bytes> = None;
    let mut batches = view.scan_rows(table.id, KeyRange::ALL, Direction::Forward, Projection::All);
    while let Some(rows) = batches.try_next().await? {
        for row in rows {
            let file = &files.get_data_files()[&row.location.file];
            let (name, position) = (file.info.name, row.location.position);
            if previous_key.is_some_and(|previous_key| previous_key >= row.key) {
                return Err(error!(Corrupt, "row {position} of {name} repeats a live key or is out of order"));
            }
            let is_within_bounds = (&file.min_key..=&file.max_key).contains(&&row.key)
                && (file.info.min_lsn..=file.info.max_lsn).contains(&row.lsn);
            if !is_within_bounds {
                return Err(error!(Corrupt, "row {position} of {name} is outside the file's key or LSN bounds"));
            }
            let row_key = table.index.map_or(Some(&row.key[..]), |index| get_indexed_row_key(&row, index));
            let row_key = row_key.ok_or_else(|| error!(Corrupt, "row {position} of {name} is not an index entry"))?;
            if table.index.is_none() || row.key.first() != Some(&REVERSE_ENTRY_PREFIX) {
                digest.count += 1;
                digest.hash_sum = digest.hash_sum.wrapping_add(xxhash_rust::xxh3::xxh3_64(row_key));
            }
            *live_row_counts.entry(row.location.file).or_default() += 1;
            previous_key = Some(row.key);
        }
    }
    // This also detects a position that is deleted twice, and a row above the watermark.
    for (id, file) in files.get_data_files() {
        let [live_count, deleted_count] =
            [&live_row_counts, &delete_counts].map(|counts| counts.get(id).copied().unwrap_or(0));
        if live_count + deleted_count != file.info.row_count {
            let FileInfo { name, row_count, .. } = file.info;
            return Err(error!(
                Corrupt,
                "{name} has {live_count} live and {deleted_count} deleted rows, not {row_count}"
            ));
        }
    }
    Ok(digest)
}

fn get_indexed_row_key(entry: &Row, index: IndexDescriptor) -> Option<&[u8]> {
    match RowReader::new(&entry.row).next() {
        Some(Ok(Value::Bytes(row_key))) => Some(row_key),
        _ => skip_components(&entry.key, index.column_count.into()),
    }
}

/// Returns the number of deletes for each data file.
async fn verify_deletes(view: &View, files: &TableFiles) -> Result<HashMap<FileId, u64>> {
    let mut counts = HashMap::new();
    for file in files.get_delete_files().values() {
        let deletes = view.read_deletes(file).await?;
        let runs = deletes.chunk_by(|left, right| left.location.file == right.location.file);
        let targets: Vec<_> = runs.map(|run| (run[0].location.file, run.len() as u64)).collect();
        targets.iter().for_each(|&(id, count)| *counts.entry(id).or_default() += count);
        if file.info.name.kind == FileKind::Delete && targets != file.targets {
            return Err(error!(Corrupt, "{} does not have the deletes that the manifest says", file.info.name));
        }
        if deletes.iter().any(|delete| delete.lsn > view.get_lsn().min(file.info.max_lsn)) {
            return Err(error!(Corrupt, "{} has a delete above its log range or the watermark", file.info.name));
        }
    }
    Ok(counts)
}
