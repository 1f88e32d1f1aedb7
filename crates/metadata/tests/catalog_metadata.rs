//! The cost of Iceberg metadata for a 60 TB table follows the fold, not the history.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use waterline_columnar::manifest::Manifest;
use waterline_columnar::{ColumnStatistics, DataFile, FileId, FileInfo, FileKind, FileName};
use waterline_metadata::catalog::{ClientLibrary, Publisher, TableSource};
use waterline_types::{Column, ColumnType, Lsn, TableDescriptor, TableId, Value};

const TABLE: TableId = TableId(100);
const COLUMN_COUNT: usize = 14;
const FILE_COUNT: u64 = 100_000;
const MAX_SCAN_DURATION: Duration = Duration::from_secs(7200);

fn add_file(manifest: &mut Manifest, random: &mut StdRng) {
    manifest.number += 1;
    manifest.watermark = Lsn(manifest.number);
    let id = FileId(u128::from(manifest.number) << 64 | u128::from(random.random::<u64>()));
    let key = bytes::Bytes::copy_from_slice(&manifest.number.to_be_bytes());
    let draw_statistics = |_| {
        let min = i64::from(random.random::<u32>());
        ColumnStatistics { min: Value::Int(min), max: Value::Int(2 * min), null_count: 0 }
    };
    let info = FileInfo {
        name: FileName { table: TABLE, kind: FileKind::Data, id },
        size_bytes: 600 << 20,
        row_count: 2_000_000,
        min_lsn: manifest.watermark,
        max_lsn: manifest.watermark,
        directory: Default::default(),
        pack: None,
        checksum: None,
    };
    let file = DataFile {
        info,
        min_key: key.clone(),
        max_key: key,
        statistics: (0..COLUMN_COUNT).map(draw_statistics).collect(),
        has_exceptional_values: false,
        level: 0,
        is_rewrite: false,
        lookup_sections: Default::default(),
        iceberg_columns: Some([Default::default(); COLUMN_COUNT].into()),
    };
    Arc::make_mut(manifest.tables.entry(TABLE).or_default()).insert_data_file(Arc::new(file));
}

/// Returns the number of objects and their total size.
async fn measure_store(store: &dyn ObjectStore) -> (usize, u64) {
    let objects: Vec<_> = store.list(None).try_collect().await.unwrap();
    (objects.len(), objects.iter().map(|object| object.size).sum())
}

/// Returns the number of objects and bytes that the request wrote.
async fn load_table(publisher: &Publisher, store: &dyn ObjectStore, manifest: &Manifest) -> (usize, u64) {
    let (old_count, old_bytes) = measure_store(store).await;
    let started_at = Instant::now();
    let source = TableSource::new(manifest, TABLE, ClientLibrary::Other, &Default::default()).unwrap();
    publisher.publish_table(&source, manifest.number).await.unwrap();
    let elapsed = started_at.elapsed();
    let (count, bytes) = measure_store(store).await;
    println!("{elapsed:?}, {} objects, {} bytes", count - old_count, bytes - old_bytes);
    (count - old_count, bytes - old_bytes)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_writes_only_the_manifests_that_changed() {
    let (mut manifest, mut random) = (Manifest::default(), StdRng::seed_from_u64(1));
    let columns = (0..COLUMN_COUNT).map(|index| Column::new(format!("c{index}"), ColumnType::Int64)).collect();
    let descriptor = TableDescriptor { id: TABLE, columns, ..Default::default() };
    Arc::make_mut(&mut manifest.control).tables.insert(TABLE, Arc::new(descriptor));
    (0..FILE_COUNT).for_each(|_| add_file(&mut manifest, &mut random));
    let store = Arc::new(InMemory::new());
    let publisher = Publisher::new(store.clone(), "s3://bucket".to_owned(), MAX_SCAN_DURATION);

    let (_, history_bytes) = load_table(&publisher, &*store, &manifest).await;
    assert_eq!(load_table(&publisher, &*store, &manifest).await, (0, 0));
    for _ in 0..5 {
        // As a compaction does, replace a file from the middle of the history.
        let files = Arc::make_mut(manifest.tables.get_mut(&TABLE).unwrap());
        let old_id = *files.get_data_files().keys().nth(random.random_range(0..FILE_COUNT as usize)).unwrap();
        files.remove_file(old_id);
        add_file(&mut manifest, &mut random);
        let (object_count, bytes) = load_table(&publisher, &*store, &manifest).await;
        assert!(object_count <= 6 && bytes < history_bytes / 30, "wrote {bytes} bytes in {object_count} objects");
    }

    let published = measure_store(&*store).await;
    publisher.collect_garbage(SystemTime::now() + MAX_SCAN_DURATION).await.unwrap();
    assert_eq!(measure_store(&*store).await, published);
    publisher.collect_garbage(SystemTime::now() + 2 * MAX_SCAN_DURATION).await.unwrap();
    assert_eq!(measure_store(&*store).await, (0, 0));
}

#[tokio::test]
async fn collection_keeps_the_objects_of_other_applications() {
    const UUID: &str = "f79c3e09-677c-4bbd-a479-3f349cb785e7";
    let store = Arc::new(InMemory::new());
    let paths = [
        format!("iceberg/sales/orders/metadata/00001-{UUID}.metadata.json"),
        format!("iceberg/sales/00001-{UUID}.metadata.json"),
        format!("iceberg/2024/data-{UUID}.parquet"),
        "iceberg/2024/snap-1.avro".to_owned(),
    ];
    for path in &paths {
        store.put(&path.as_str().into(), "x".into()).await.unwrap();
    }
    let publisher = Publisher::new(store.clone(), "s3://bucket".to_owned(), MAX_SCAN_DURATION);
    publisher.collect_garbage(SystemTime::now() + 2 * MAX_SCAN_DURATION).await.unwrap();
    assert_eq!(measure_store(&*store).await.0, paths.len());
}
