//! What each kind of read fetches from the object store.

use std::collections::HashSet;
use std::ops::Bound;

use futures::TryStreamExt;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use waterline_columnar::{ColumnRange, Projection, Scalar, ScanOptions, View, WriterOptions};
use waterline_types::{ColumnType, Direction, KeyRange, Lsn, Value};

use crate::database::{Database, TABLE, encode_key, encode_row};

const ROW_COUNT: i64 = 400_000;

/// Returns one file of even ids, in four row groups.
async fn create_database() -> Database {
    create_database_with_copies(0).await
}

async fn create_database_with_copies(page_copy_percent: u8) -> Database {
    let options = WriterOptions { row_group_row_count: 100_000, page_copy_percent, ..Default::default() };
    let mut database = Database::new(&[ColumnType::Int64, ColumnType::Int64, ColumnType::Uuid], options);
    let mut random = StdRng::seed_from_u64(0);
    database.commit((0..ROW_COUNT).map(|index| {
        let row =
            encode_row(&[Value::Int(index), Value::Int(random.random()), Value::Bytes(&random.random::<[u8; 16]>())]);
        (encode_key(2 * index), Some(row))
    }));
    database.fold().await;
    database
}

/// Returns the number of requests since the last call, and the share of the data that they fetched.
fn take_cost(database: &Database) -> (usize, f64) {
    let (request_count, read_bytes) = take_read_totals(database);
    (request_count, read_bytes as f64 / database.manifest.tables[&TABLE].get_data_bytes() as f64)
}

#[tokio::test]
async fn point_read_fetches_one_page_of_each_column_once() {
    let database = create_database().await;
    let view = database.get_cold_view();
    view.get_rows(TABLE, &[encode_key(0)]).await.unwrap();
    take_cost(&database);
    assert!(view.get_rows(TABLE, &[encode_key(100_000)]).await.unwrap()[0].is_some());
    let (request_count, share) = take_cost(&database);
    assert!(request_count <= 4 && share < 0.02, "{request_count} requests for {share} of the file");
    assert!(view.get_rows(TABLE, &[encode_key(100_002)]).await.unwrap()[0].is_some());
    assert!(!view.may_contain_key(TABLE, &encode_key(100_001)));
    assert_eq!(take_cost(&database).0, 0);
}

#[tokio::test]
async fn concurrent_reads_of_one_row_share_their_requests() {
    let database = create_database().await;
    let keys = [encode_key(100_000)];
    let mut request_counts = Vec::new();
    for reader_count in [1, 8] {
        let view = database.get_cold_view();
        take_cost(&database);
        let results = futures::future::join_all((0..reader_count).map(|_| view.get_rows(TABLE, &keys))).await;
        assert!(results.into_iter().all(|rows| rows.unwrap()[0].is_some()));
        request_counts.push(take_cost(&database).0);
    }
    assert_eq!(request_counts[0], request_counts[1]);
}

/// Returns one file with 12 columns of random integers and one of `payload_bytes` random bytes.
async fn create_wide_database(row_count: i64, payload_bytes: usize, page_copy_percent: u8) -> Database {
    let column_types = [&[ColumnType::Int64; 12][..], &[ColumnType::Binary]].concat();
    let mut database = Database::new(&column_types, WriterOptions { page_copy_percent, ..Default::default() });
    let mut random = StdRng::seed_from_u64(0);
    let mut payload = vec![0; payload_bytes];
    database.commit((0..row_count).map(|id| {
        random.fill(&mut payload[..]);
        let mut values: Vec<_> = (1..=12).map(|width| Value::Int(random.random_range(0..4i64.pow(width)))).collect();
        values.push(Value::Bytes(&payload));
        (encode_key(id), Some(encode_row(&values)))
    }));
    database.fold().await;
    database
}

fn take_read_totals(database: &Database) -> (usize, u64) {
    let reads = database.objects.take_reads();
    (reads.len(), reads.iter().map(|(_, range)| range.end - range.start).sum())
}

#[tokio::test]
async fn row_with_page_copies_takes_two_requests_and_64_kib() {
    for (row_count, payload_bytes, percent, expected_request_count) in
        [(100_000, 10, 99, 2), (100_000, 10, 100, 1), (2000, 3000, 99, 2)]
    {
        let database = create_wide_database(row_count, payload_bytes, percent).await;
        let expected_rows = database.get_expected_rows(database.lsn);
        let view = database.get_cold_view();
        view.get_rows(TABLE, &[encode_key(0)]).await.unwrap();
        take_read_totals(&database);
        let key = encode_key(row_count / 2);
        assert_eq!(
            view.get_rows(TABLE, std::slice::from_ref(&key)).await.unwrap()[0].as_ref(),
            expected_rows.get(&key)
        );
        let point_cost = take_read_totals(&database);
        let range = KeyRange::for_key(&encode_key(row_count / 4));
        let rows = view.scan_rows(TABLE, range, Direction::Forward, Projection::All).try_concat().await.unwrap();
        assert_eq!(rows[0].row, expected_rows[&encode_key(row_count / 4)].row);
        for (request_count, read_bytes) in [point_cost, take_read_totals(&database)] {
            assert!(request_count == expected_request_count && read_bytes <= 64 << 10, "{request_count}, {read_bytes}");
        }
    }
}

#[tokio::test]
async fn row_in_the_smaller_of_two_interleaved_files_takes_one_request() {
    let options = WriterOptions { page_copy_percent: 100, ..Default::default() };
    let mut database = Database::new(&[ColumnType::Int64], options);
    let mut random = StdRng::seed_from_u64(0);
    for ids in [(0..100_000).chain(200_000..300_000), (100_000..200_000).chain(0..0)] {
        database.commit(ids.map(|id| (encode_key(id), Some(encode_row(&[Value::Int(random.random())])))));
        database.fold().await;
    }
    let view = database.get_cold_view();
    view.get_rows(TABLE, &[encode_key(100_001)]).await.unwrap();
    take_read_totals(&database);
    assert!(view.get_rows(TABLE, &[encode_key(150_000)]).await.unwrap()[0].is_some());
    assert_eq!(take_read_totals(&database).0, 1);
}

#[tokio::test]
async fn first_of_many_wide_rows_is_read_without_the_others() {
    for percent in [0, 99] {
        let database = create_wide_database(400, 100_000, percent).await;
        for direction in [Direction::Forward, Direction::Backward] {
            take_read_totals(&database);
            let mut batches = database.get_cold_view().scan_rows(TABLE, KeyRange::ALL, direction, Projection::All);
            let mut row_counts = vec![batches.try_next().await.unwrap().unwrap().len()];
            assert!(take_read_totals(&database).1 < 3 << 20);
            row_counts.extend(batches.map_ok(|rows| rows.len()).try_collect::<Vec<_>>().await.unwrap());
            assert!(
                row_counts.iter().sum::<usize>() == 400 && row_counts.iter().all(|&count| count <= 42),
                "{row_counts:?}"
            );
        }
    }
}

#[tokio::test]
async fn files_of_rewrites_are_read_only_for_a_row_that_was_rewritten() {
    let mut database = create_database().await;
    for offset in 1..=6 {
        database.commit(
            (0..ROW_COUNT / 1000)
                .map(|index| (encode_key(2000 * index + 2 * offset), Some(encode_row(&[Value::Null; 3])))),
        );
        database.fold().await;
    }
    let expected_rows = database.get_expected_rows(database.lsn);
    for (id, expected_file_count) in [(100_000, 1), (100_002, 7)] {
        take_cost(&database);
        let version = database.get_cold_view().get_rows(TABLE, &[encode_key(id)]).await.unwrap().remove(0);
        assert_eq!(version.as_ref(), expected_rows.get(&encode_key(id)));
        let paths: HashSet<_> = database.objects.take_reads().into_iter().map(|(path, _)| path.to_string()).collect();
        assert_eq!(paths.iter().filter(|path| path.contains("/data/")).count(), expected_file_count, "id {id}");
    }
}

#[tokio::test]
async fn keys_outside_the_bounds_or_the_commit_limit_need_no_request() {
    let database = create_database().await;
    let view = database.get_cold_view();
    assert!(!view.may_contain_key(TABLE, &encode_key(2 * ROW_COUNT)));
    assert_eq!(view.get_versions(TABLE, &[encode_key(-1), encode_key(2 * ROW_COUNT)]).await, Ok(vec![None, None]));
    assert_eq!(view.with_max_commit_lsn(Lsn::ZERO).get_rows(TABLE, &[encode_key(2)]).await, Ok(vec![None]));
    assert_eq!(take_cost(&database).0, 0);
}

#[tokio::test]
async fn scans_fetch_only_the_columns_and_row_groups_that_they_need() {
    let database = create_database().await;
    let run_scan = async |options| {
        let batches = database.get_cold_view().plan_scan(TABLE, options).read_batches(0, &database.table);
        batches.try_collect::<Vec<_>>().await.unwrap();
        take_cost(&database).1
    };
    assert!(run_scan(ScanOptions { projection: Projection::Columns([1].into()), ..Default::default() }).await < 0.4);
    let ranges = vec![ColumnRange { position: 0, lower: Bound::Unbounded, upper: Bound::Excluded(Scalar::Int(10)) }];
    assert!(run_scan(ScanOptions { ranges, ..Default::default() }).await < 0.3);
}

#[tokio::test]
async fn ordered_scan_reads_in_proportion_to_what_is_consumed() {
    let database = create_database().await;
    for direction in [Direction::Forward, Direction::Backward] {
        let mut batches = database.get_cold_view().scan_rows(TABLE, KeyRange::ALL, direction, Projection::All);
        batches.try_next().await.unwrap().unwrap();
        assert!(take_cost(&database).1 < 0.02);
        batches.try_concat().await.unwrap();
        let (request_count, share) = take_cost(&database);
        assert!(request_count < 80 && share < 1.2, "{request_count} requests for {share} of the file");
    }
}

#[tokio::test]
async fn inserts_into_gaps_need_no_request_after_a_prefetch() {
    let mut database = create_database().await;
    database.commit([(encode_key(10), None), (encode_key(2 * ROW_COUNT - 2), Some(encode_row(&[])))]);
    database.fold().await;
    database.get_view().prefetch_greatest_keys(TABLE).await.unwrap();
    database.store.drop_caches();
    take_cost(&database);
    let keys: Vec<_> = (0..ROW_COUNT).map(|index| encode_key(2 * index + 1)).collect();
    assert!(database.get_view().get_versions(TABLE, &keys).await.unwrap().iter().all(Option::is_none));
    database.get_view().prefetch_greatest_keys(TABLE).await.unwrap();
    assert_eq!(take_cost(&database).0, 0);
}

#[tokio::test]
async fn sweep_evicts_only_the_entries_of_replaced_files() {
    let mut database = create_database().await;
    let old_view = database.get_cold_view();
    let (reader, keys) = (old_view.get_reader(), [encode_key(100_000)]);
    let expected_rows = old_view.get_rows(TABLE, &keys).await.unwrap();
    let (old_entry_count, _) = reader.get_cache_totals();
    database.compact(database.get_data_files()).await;
    let new_view = View::new(reader.clone(), database.manifest.clone(), Lsn::MAX);
    new_view.get_rows(TABLE, &keys).await.unwrap();
    let (total_entry_count, _) = reader.get_cache_totals();

    reader.sweep_caches(&database.manifest);
    assert!(old_entry_count > 0);
    assert_eq!(reader.get_cache_totals().0, total_entry_count - old_entry_count);
    take_cost(&database);
    assert_eq!(new_view.get_rows(TABLE, &keys).await.unwrap(), expected_rows);
    assert_eq!(take_cost(&database).0, 0);
    assert_eq!(old_view.get_rows(TABLE, &keys).await.unwrap(), expected_rows);
}
