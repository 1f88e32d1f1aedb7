//! What the local disk saves a process whose memory holds almost nothing.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use waterline_columnar::{ColumnStore, FileReader, View, WriterOptions};
use waterline_types::{ColumnType, Lsn, ShardId, ShardSet, Value};

use crate::database::{Database, TABLE, encode_key, encode_row};

const ROW_COUNT: i64 = 400_000;
const MEMORY_BYTES: u64 = 512 << 10;
const FILTER_BYTES: u64 = ROW_COUNT as u64 * 16 / 8;

/// Returns one file of even ids, and one of rewrites of every fourth row.
async fn create_database() -> Database {
    let options = WriterOptions { page_copy_percent: 99, requires_key_filters: true, ..Default::default() };
    let mut database = Database::new(&[ColumnType::Int64; 2], options);
    let mut random = StdRng::seed_from_u64(0);
    for step in [2, 8] {
        let build_write = |id| (encode_key(id), Some(encode_row(&[Value::Int(id), Value::Int(random.random())])));
        database.commit((0..2 * ROW_COUNT).step_by(step).map(build_write));
        database.fold().await;
    }
    database
}

async fn start_process(database: &Database, directory: &Path, disk_bytes: u64) -> View {
    let store =
        ColumnStore::with_disk_cache(database.objects.clone(), MEMORY_BYTES, directory.into(), disk_bytes).unwrap();
    store.refresh().await.unwrap();
    database.objects.take_reads();
    store.view_at(Lsn::MAX).await.unwrap()
}

fn measure_disk_bytes(directory: &Path) -> u64 {
    directory.read_dir().unwrap().map(|entry| entry.unwrap().metadata().unwrap().blocks() * 512).sum()
}

#[tokio::test]
async fn restart_needs_no_request_and_a_damaged_disk_costs_only_requests() {
    let database = create_database().await;
    let directory = tempfile::tempdir().unwrap();
    let expected_rows = database.get_expected_rows(database.lsn);
    let count_requests = async |view: &View, ids: &[i64]| {
        for key in ids.iter().map(|&id| encode_key(id)) {
            let rows = view.get_rows(TABLE, std::slice::from_ref(&key)).await.unwrap();
            assert_eq!(rows[0].as_ref(), expected_rows.get(&key));
        }
        database.objects.take_reads().iter().filter(|(path, _)| path.to_string().contains("/data/")).count()
    };
    let ids = [2, 8, 300_002, 700_000];
    assert!(count_requests(&start_process(&database, directory.path(), 1 << 30).await, &ids).await > 0);
    let view = start_process(&database, directory.path(), 1 << 30).await;
    assert_eq!(count_requests(&view, &ids).await, 0);
    view.get_reader().drop_pages();
    // A rewritten row costs no more than another.
    let get_shard = |id| ShardId::for_key(&encode_key(id));
    let rewritten_id = (500_000..).step_by(8).find(|&id| get_shard(id) == get_shard(8)).unwrap();
    assert_eq!(count_requests(&view, &[rewritten_id, 100_002]).await, 4);

    for entry in directory.path().read_dir().unwrap().map(Result::unwrap) {
        std::fs::write(entry.path(), vec![0; entry.metadata().unwrap().len() as usize]).unwrap();
    }
    assert!(count_requests(&start_process(&database, directory.path(), 1 << 30).await, &ids).await > 0);

    let view = start_process(&database, directory.path(), 4 << 20).await;
    count_requests(&view, &Vec::from_iter((0..2 * ROW_COUNT).step_by(4002))).await;
    assert!(measure_disk_bytes(directory.path()) <= 4 << 20);
}

#[tokio::test]
async fn disk_holds_the_filters_of_only_the_probed_shards() {
    let database = create_database().await;
    let directory = tempfile::tempdir().unwrap();
    let list_keys = |first_id: i64| -> Vec<Bytes> {
        let keys = (first_id..2 * ROW_COUNT).step_by(202).map(encode_key);
        keys.filter(|key| ShardId::for_key(key).0 < 16).collect()
    };
    let view = start_process(&database, directory.path(), 1 << 30).await;
    view.get_versions(TABLE, &list_keys(1)).await.unwrap();
    assert!(measure_disk_bytes(directory.path()) < FILTER_BYTES / 4);

    let view = start_process(&database, directory.path(), 1 << 30).await;
    let absent_keys = list_keys(3);
    for key in absent_keys.chunks(1) {
        assert_eq!(view.get_versions(TABLE, key).await.unwrap(), [None]);
    }
    let reads = database.objects.take_reads();
    assert!(reads.len() < absent_keys.len() / 20 && reads.iter().all(|(_, range)| range.end - range.start < 64 << 10));
    assert!(view.get_versions(TABLE, &list_keys(0)).await.unwrap().iter().all(Option::is_some));
}

#[tokio::test]
async fn filters_of_expected_shards_are_not_fetched_again() {
    let database = create_database().await;
    let directory = tempfile::tempdir().unwrap();
    let view = start_process(&database, directory.path(), 1 << 30).await;
    view.get_reader().add_expected_shards(&ShardSet::ALL);
    view.get_versions(TABLE, &[encode_key(1)]).await.unwrap();
    database.objects.take_reads();
    assert_eq!(view.get_versions(TABLE, &[3, 5, 7].map(encode_key)).await.unwrap(), [None; 3]);
    assert_eq!(database.objects.take_reads(), []);
}

#[tokio::test]
async fn filters_on_the_disk_exclude_keys_without_blocking() {
    let database = create_database().await;
    // Not every file system of temporary directories supports reads that never block.
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let list_keys = |first_id: i64| Vec::from_iter((first_id..2 * ROW_COUNT).step_by(202).map(encode_key));
    let view = start_process(&database, directory.path(), 1 << 30).await;
    for first_id in [1, 3] {
        view.get_versions(TABLE, &list_keys(first_id)).await.unwrap();
    }
    let count_candidates = |keys: Vec<Bytes>| keys.iter().filter(|key| view.may_contain_key(TABLE, key)).count();
    assert!(count_candidates(list_keys(5)) < 20);
    assert_eq!(count_candidates(list_keys(0)), list_keys(0).len());
}

#[tokio::test]
async fn folds_fetch_the_pages_of_random_keys_once() {
    let mut database = Database::new(&[ColumnType::Int64], WriterOptions::default());
    let mut random = StdRng::seed_from_u64(0);
    let mut keys: Vec<_> = (0..100_000).map(|_| Bytes::copy_from_slice(&random.random::<[u8; 16]>())).collect();
    keys.sort();
    database.commit(keys.iter().map(|key| (key.clone(), Some(encode_row(&[Value::Int(0)])))));
    database.fold().await;
    let directory = tempfile::tempdir().unwrap();
    let reader =
        FileReader::for_folds(database.objects.clone(), MEMORY_BYTES, directory.path().into(), 1 << 30).unwrap();
    let view = View::new(reader, database.get_cold_view().get_manifest().clone(), Lsn::MAX);
    for first_index in [0, 1] {
        database.objects.take_reads();
        let probes: Vec<_> = keys[first_index..].iter().step_by(100).map(|key| (key.clone(), None)).collect();
        let locations = view.locate_rows(TABLE, &probes).await.unwrap();
        let positions = locations.into_iter().map(|location| location.unwrap().position as usize);
        assert!(positions.eq((first_index..keys.len()).step_by(100)));
        assert_eq!(database.objects.take_reads().is_empty(), first_index > 0);
    }
    view.get_reader().sweep_disk_cache(&Default::default());
    assert_eq!(measure_disk_bytes(directory.path()), 0);
}
