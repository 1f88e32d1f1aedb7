//! Measures the manifest of a 60 TB database against small ones. The object store is in memory, with 30 ms for each
//! request, and every fold deletes from up to 1,200 old files, as 400 refunds a second do.
//!
//! `cargo run --release -p waterline-metadata --example manifest_scale`

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use waterline_columnar::manifest::format::encode_object;
use waterline_columnar::manifest::{CatalogEdit, Edit, FoldEdit, Manifest, ManifestReader};
use waterline_columnar::{ColumnStatistics, DataFile, DeleteFile, Extent, FileId, FileInfo, FileKind, FileName};
use waterline_metadata::planner::Policy;
use waterline_metadata::writer::{ManifestWriter, get_unix_ms, write_checkpoint};
use waterline_types::{Epoch, KeyBuilder, Lsn, SortOrder, TableDescriptor, TableId, Value};

const TABLE: TableId = TableId(64);
const FILE_BYTES: u64 = 600_000_000;
const ROWS_PER_FILE: u64 = 2_000_000;
const COLUMN_COUNT: usize = 14;
const DELETES_PER_FOLD: usize = 1200;
const FOLD_COUNT: u32 = 60;
const LATENCY: Duration = Duration::from_millis(30);

fn describe_file(kind: FileKind, row_count: u64, lsn: Lsn) -> FileInfo {
    let directory = Extent { offset: FILE_BYTES, length: 4096, checksum: rand::random() };
    let name = FileName { table: TABLE, kind, id: FileId::generate() };
    FileInfo {
        name,
        size_bytes: FILE_BYTES,
        row_count,
        min_lsn: lsn,
        max_lsn: lsn,
        directory,
        pack: None,
        checksum: None,
    }
}

fn describe_data_file(index: u64, lsn: Lsn) -> Arc<DataFile> {
    let encode_key = |key: u64| KeyBuilder::new().push_int(key as i64, SortOrder::ASCENDING).to_bytes();
    let generate_bound = || Value::Int(rand::random::<i64>() >> 24);
    let generate_column = |_| ColumnStatistics { min: generate_bound(), max: generate_bound(), null_count: 0 };
    Arc::new(DataFile {
        info: describe_file(FileKind::Data, ROWS_PER_FILE, lsn),
        min_key: encode_key(index * ROWS_PER_FILE),
        max_key: encode_key((index + 1) * ROWS_PER_FILE - 1),
        statistics: (0..COLUMN_COUNT).map(generate_column).collect(),
        has_exceptional_values: false,
        level: 0,
        is_rewrite: false,
        lookup_sections: waterline_columnar::LookupSections::RowBlocks { size_bytes: 0, index_bytes: 0 },
        iceberg_columns: Some((0..COLUMN_COUNT).map(|_| Default::default()).collect()),
    })
}

fn build_fold(base: &Manifest, data_file_count: u64, old_files: &[FileId]) -> FoldEdit {
    let mut edit = FoldEdit { base_watermark: base.watermark, ..Default::default() };
    let (lsn, first_index) = (Lsn(base.watermark.0 + 100_000), base.get_file_count() as u64);
    edit.control.lsn = lsn;
    edit.files.row_files = (0..data_file_count).map(|index| describe_data_file(first_index + index, lsn)).collect();
    if old_files.is_empty() {
        let descriptor = Some(Arc::new(TableDescriptor { id: TABLE, ..Default::default() }));
        edit.catalog_edits.push(CatalogEdit { lsn, table: TABLE, descriptor });
    } else {
        let targets: BTreeSet<_> =
            (0..DELETES_PER_FOLD).map(|_| (old_files[rand::random_range(0..old_files.len())], 1)).collect();
        let info = describe_file(FileKind::Delete, targets.len() as u64, lsn);
        edit.files.delete_files.push(Arc::new(DeleteFile {
            info,
            targets: targets.into_iter().collect(),
            root_digest: Some(waterline_columnar::compute_root_digest("")),
        }));
    }
    edit
}

async fn measure_manifest(file_count: u64) -> anyhow::Result<()> {
    let latencies = ThrottleConfig {
        wait_get_per_call: LATENCY,
        wait_put_per_call: LATENCY,
        wait_list_per_call: LATENCY,
        ..Default::default()
    };
    let store = Arc::new(ThrottledStore::new(InMemory::new(), latencies));
    let create_reader = || Arc::new(ManifestReader::new(store.clone()));
    let mut writer = ManifestWriter::take_over(store.clone(), create_reader(), Epoch(1), Box::new(|_| {})).await?;
    let history = build_fold(writer.get_head(), file_count, &[]);
    let old_files: Vec<_> = history.files.row_files.iter().map(|file| file.get_id()).collect();
    let checkpoint = writer.commit_edit(Edit::Fold(Arc::new(history)), FileId::default()).await?;
    write_checkpoint(&*store, checkpoint.clone()).await?;

    let (mut commit_time, mut delta_bytes) = (Duration::ZERO, 0);
    for _ in 0..FOLD_COUNT {
        let edit = Edit::Fold(Arc::new(build_fold(writer.get_head(), 10, &old_files)));
        delta_bytes = encode_object(&edit, Default::default())?.len();
        let start_time = Instant::now();
        writer.commit_edit(edit, FileId::default()).await?;
        commit_time += start_time.elapsed() / FOLD_COUNT;
    }
    let start_time = Instant::now();
    let manifest = create_reader().load_latest().await?;
    let load_time = start_time.elapsed();
    Policy { target_file_bytes: FILE_BYTES, ..Policy::new(&Default::default(), "") }.plan_jobs(
        &manifest,
        &BTreeSet::new(),
        get_unix_ms(),
    );
    let plan_time = start_time.elapsed() - load_time;
    anyhow::ensure!(manifest == *writer.get_head(), "the loaded manifest differs from the writer's");
    println!(
        "{file_count} files: commit {commit_time:.1?}, delta {delta_bytes} bytes, checkpoint {} bytes, \
         first load {load_time:.1?}, compaction plan {plan_time:.1?}",
        encode_object(&*checkpoint, Default::default())?.len()
    );
    Ok(())
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    for file_count in [1000, 10_000, 100_000] {
        measure_manifest(file_count).await?;
    }
    Ok(())
}
