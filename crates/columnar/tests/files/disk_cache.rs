//! What the local disk saves a process whose memory holds almost nothing.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use waterline_columnar::{ColumnStore, View, WriterOptions};
use waterline_types::{ColumnType, Lsn, ShardId, Value};

use crate::database::{Database, TABLE, encode_key, encode_row};

const ROW_COUNT: i64 = 400_000;
const MEMORY_BYTES: u64 = 512 << 10;
const FILTER_BYTES: u64 = ROW_COUNT as u64 * 12 / 8;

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
