//! Reads from row blocks: their requests, their fallbacks and their integrity.

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::try_join_all;
use object_store::ObjectStoreExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use waterline_columnar::{ColumnStore, LookupSections, Projection, View, WriterOptions};
use waterline_types::{ColumnType, Direction, ErrorKind, KeyRange, Lsn, RowVersion, Value};

use crate::database::{CACHE_BYTES, Database, TABLE, encode_key, encode_row};
use crate::histories::get_seed_count;

const ROW_COUNT: i64 = 60_000;
/// Its row is too large for a block.
const LARGE_ROW_ID: i64 = 50_000;

/// Returns one file of even ids, in two row groups. The first has two index pages.
async fn create_database() -> Database {
    let options = WriterOptions {
        row_group_row_count: 40_000,
        page_copy_percent: 99,
        uses_row_blocks: true,
        ..Default::default()
    };
    let mut database = Database::new(&[ColumnType::Int64, ColumnType::Binary], options);
    let mut random = StdRng::seed_from_u64(0);
    database.commit((0..2 * ROW_COUNT).step_by(2).map(|id| {
        let mut payload = vec![0; if id == LARGE_ROW_ID { 70_000 } else { 40 }];
        random.fill(&mut payload[..]);
        (encode_key(id), Some(encode_row(&[Value::Int(id), Value::Bytes(&payload)])))
    }));
    database.fold().await;
    database
}

async fn start_process(database: &Database, directory: &Path, disk_bytes: u64) -> View {
    let store = ColumnStore::with_disk_cache(database.objects.clone(), CACHE_BYTES, directory.into(), disk_bytes);
    let view = View::new(store.unwrap().get_reader().clone(), database.manifest.clone(), Lsn::MAX);
    database.objects.take_reads();
    assert_eq!(view.get_reader().preload_tables(&database.manifest, &[TABLE]).await, 0);
    view
}

/// Reads each of `ids` by itself, and returns the size of each request.
async fn check_rows(
    database: &Database,
    view: &View,
    expected_rows: &BTreeMap<Bytes, RowVersion>,
    ids: impl IntoIterator<Item = i64>,
) -> Vec<u64> {
    database.objects.take_reads();
    for key in ids.into_iter().map(encode_key) {
        assert_eq!(
            view.get_rows(TABLE, std::slice::from_ref(&key)).await.unwrap()[0].as_ref(),
            expected_rows.get(&key)
        );
    }
    database.objects.take_reads().into_iter().map(|(_, range)| range.end - range.start).collect()
}

#[tokio::test]
async fn preloaded_row_takes_one_small_request_also_beside_deletes_and_rewrites() {
    let (mut database, directory) = (create_database().await, tempfile::tempdir().unwrap());
    database.commit((0..400).map(|index| (encode_key(300 * index), None)));
    database.fold().await;
    let (old_view, old_lsn) = (start_process(&database, directory.path(), 1 << 30).await, database.lsn);
    database.commit((0..400).map(|index| (encode_key(300 * index + 2), Some(encode_row(&[Value::Null; 2])))));
    database.commit([(encode_key(4), None)]);
    database.fold().await;
    let reader = old_view.get_reader();
    reader.preload_new_files(old_view.get_manifest(), &database.manifest, &[TABLE]).await;
    reader.drop_pages();

    let view = View::new(reader.clone(), database.manifest.clone(), Lsn::MAX);
    let expected_rows = database.get_expected_rows(database.lsn);
    let sizes = check_rows(&database, &view, &expected_rows, (0..100).map(|index| 1200 * index + 10)).await;
    assert!(sizes.len() == 100 && sizes.iter().all(|&size| size < 16 << 10), "{sizes:?}");
    check_rows(&database, &view, &expected_rows, (0..2 * ROW_COUNT).step_by(300).flat_map(|id| id..id + 5)).await;
    // The newer delete file applies only in part.
    for lsn in [old_lsn, old_lsn.next()] {
        let view = View::new(reader.clone(), database.manifest.clone(), lsn);
        check_rows(&database, &view, &database.get_expected_rows(lsn), 0..6).await;
    }
}

#[tokio::test]
async fn concurrent_reads_of_a_block_share_a_request_and_a_short_range_takes_one() {
    let (database, directory) = (create_database().await, tempfile::tempdir().unwrap());
    let view = start_process(&database, directory.path(), 1 << 30).await;
    assert_eq!(database.objects.take_reads().len(), 1);
    let keys = [10, 12, 14].map(|id| [encode_key(id)]);
    try_join_all(keys.iter().map(|keys| view.get_rows(TABLE, keys))).await.unwrap();
    assert_eq!(database.objects.take_reads().len(), 1);
    for (direction, first_id) in [(Direction::Forward, 20_400), (Direction::Backward, 90_400)] {
        let range = KeyRange { start: encode_key(first_id), end: encode_key(first_id + 200) };
        let rows = view.scan_rows(TABLE, range, direction, Projection::All).try_concat().await.unwrap();
        assert_eq!((rows.len(), database.objects.take_reads().len()), (100, 1));
    }
}

#[tokio::test]
async fn read_during_a_preload_shares_its_requests() {
    let (mut database, directory) = (create_database().await, tempfile::tempdir().unwrap());
    database.commit([(encode_key(12), None)]);
    database.fold().await;
    let store = ColumnStore::with_disk_cache(database.objects.clone(), CACHE_BYTES, directory.path().into(), 1 << 30);
    let view = View::new(store.unwrap().get_reader().clone(), database.manifest.clone(), Lsn::MAX);
    database.objects.take_reads();
    let keys = [10, 12].map(encode_key);
    let (missing_count, rows) =
        futures::join!(view.get_reader().preload_tables(&database.manifest, &[TABLE]), view.get_rows(TABLE, &keys));
    assert_eq!(Vec::from_iter(rows.unwrap().iter().map(Option::is_some)), [true, false]);
    // The block index with the directory, the delete file, and the block.
    assert_eq!((missing_count, database.objects.take_reads().len()), (0, 3));
}

#[tokio::test]
async fn cached_row_and_insert_check_do_not_depend_on_a_queued_preload() {
    let (mut database, directory) = (create_database().await, tempfile::tempdir().unwrap());
    database.commit([(encode_key(12), None)]);
    database.fold().await;
    let store = ColumnStore::with_disk_cache(database.objects.clone(), CACHE_BYTES, directory.path().into(), 1 << 30);
    let view = View::new(store.unwrap().get_reader().clone(), database.manifest.clone(), Lsn::MAX);
    let keys = [10, 11, 12].map(encode_key);
    let read_keys = || futures::future::try_join(view.get_rows(TABLE, &keys), view.get_versions(TABLE, &keys));
    let expected = read_keys().await.unwrap();
    for file in database.manifest.iter_files() {
        database.objects.delete(&file.name.to_path()).await.unwrap();
    }
    let (missing_count, result) =
        futures::join!(view.get_reader().preload_tables(&database.manifest, &[TABLE]), read_keys());
    // The small delete file is loaded from the cache.
    assert_eq!((missing_count, result), (1, Ok(expected)));
}

/// Keys share long prefixes, extend each other with zeros, and lie on both sides of 32 bytes.
fn generate_irregular_key(random: &mut StdRng, max_padding_length: usize) -> Bytes {
    let mut key = Vec::new();
    for _ in 0..random.random_range(0..4) {
        let padding_length = *[0, 1, 8, 9, max_padding_length].choose(random).unwrap();
        key.extend(std::iter::repeat_n(*[0, 0x7f, 0xfe].choose(random).unwrap(), padding_length));
        key.extend((0..random.random_range(0..3)).map(|_| random.random_range(0..0xffu8)));
    }
    key.into()
}

async fn check_irregular_keys(view: &View, expected_rows: &BTreeMap<Bytes, RowVersion>, keys: &[Bytes]) {
    let rows = view.get_rows(TABLE, keys).await.unwrap();
    assert!(rows.iter().map(Option::as_ref).eq(keys.iter().map(|key| expected_rows.get(key))));
    for (start, row_count) in keys.iter().zip([0, 1, 3, 30, 300, 3000].repeat(2)) {
        let end = expected_rows.range(start.clone()..).nth(row_count).map_or(KeyRange::ALL.end, |row| row.0.clone());
        let range = KeyRange { start: start.clone(), end };
        for direction in [Direction::Forward, Direction::Backward] {
            let mut rows = view.scan_rows(TABLE, range.clone(), direction, Projection::All).try_concat().await.unwrap();
            if direction == Direction::Backward {
                rows.reverse();
            }
            let expected = expected_rows.range(range.start.clone()..range.end.clone());
            let expected = expected.map(|(key, version)| (key, version.lsn, &version.row));
            assert!(rows.iter().map(|row| (&row.key, row.lsn, &row.row)).eq(expected), "{direction:?} in {range:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn irregular_keys_omitted_blocks_and_preloaded_deletes_equal_the_model_at_every_lsn() {
    for seed in 0..get_seed_count(2) {
        let random = &mut StdRng::seed_from_u64(seed);
        let options = WriterOptions {
            row_group_row_count: *[1500, 100_000].choose(random).unwrap(),
            page_row_count: *[100, 4096].choose(random).unwrap(),
            page_copy_percent: 99,
            uses_row_blocks: true,
            ..Default::default()
        };
        let (mut database, max_padding_length) =
            (Database::new(&[ColumnType::Binary], options), [10, 300][seed as usize % 2]);
        let keys: Vec<_> = (0..8000).map(|_| generate_irregular_key(random, max_padding_length)).collect();
        for (index, (write_count, delete_probability)) in
            [(8000, 0.0), (300, 0.5), (4000, 0.5), (50, 1.0)].into_iter().enumerate()
        {
            let generate_write = |_| {
                let mut payload = vec![0; if random.random_bool(0.002) { 70_000 } else { random.random_range(0..600) }];
                random.fill(&mut payload[..]);
                let row = (!random.random_bool(delete_probability)).then(|| encode_row(&[Value::Bytes(&payload)]));
                (keys.choose(random).unwrap().clone(), row)
            };
            database.commit((0..write_count).map(generate_write).collect::<BTreeMap<_, _>>());
            if index != 1 {
                database.fold().await;
            }
        }
        let reader = database.get_cold_view().get_reader().clone();
        assert_eq!(reader.preload_tables(&database.manifest, &[TABLE]).await, 0);
        for lsn in (1..=database.lsn.0).map(Lsn) {
            println!("seed {seed}, LSN {lsn}");
            let view =
                View::new(reader.clone(), database.store.view_at(lsn).await.unwrap().get_manifest().clone(), lsn);
            let probes: Vec<_> = keys.choose_multiple(random, 1000).cloned().collect();
            check_irregular_keys(&view, &database.get_expected_rows(lsn), &probes).await;
        }
    }
}

#[tokio::test]
async fn rows_of_an_omitted_block_are_read_from_the_pages() {
    let database = create_database().await;
    let (view, expected_rows) = (database.get_cold_view(), database.get_expected_rows(database.lsn));
    check_rows(&database, &view, &expected_rows, LARGE_ROW_ID - 300..LARGE_ROW_ID + 300).await;
    for direction in [Direction::Forward, Direction::Backward] {
        let range = KeyRange { start: encode_key(LARGE_ROW_ID - 1500), end: encode_key(LARGE_ROW_ID + 1500) };
        let mut rows = view.scan_rows(TABLE, range.clone(), direction, Projection::All).try_concat().await.unwrap();
        if direction == Direction::Backward {
            rows.reverse();
        }
        let expected = expected_rows.range(range.start..range.end).map(|(key, version)| (key, &version.row));
        assert!(rows.iter().map(|row| (&row.key, &row.row)).eq(expected));
    }
}

#[tokio::test]
async fn local_index_survives_a_restart_and_its_damage_or_absence_costs_only_requests() {
    let (database, directory) = (create_database().await, tempfile::tempdir().unwrap());
    let expected_rows = database.get_expected_rows(database.lsn);
    start_process(&database, directory.path(), 1 << 30).await;
    let view = start_process(&database, directory.path(), 1 << 30).await;
    assert_eq!(database.objects.take_reads(), []);
    for entry in directory.path().read_dir().unwrap().map(Result::unwrap) {
        std::fs::write(entry.path(), vec![0; entry.metadata().unwrap().len() as usize]).unwrap();
    }
    assert_eq!(check_rows(&database, &view, &expected_rows, [10]).await.len(), 2);
    let view = start_process(&database, directory.path(), 1 << 30).await;
    assert_eq!(check_rows(&database, &view, &expected_rows, [100_010]).await.len(), 1);

    let small_directory = tempfile::tempdir().unwrap();
    let view = start_process(&database, small_directory.path(), 4096).await;
    assert_eq!(database.objects.take_reads(), []);
    assert_eq!(check_rows(&database, &view, &expected_rows, [10]).await.len(), 3);

    // Without a disk cache the index is in memory.
    let view = database.get_cold_view();
    assert_eq!(view.get_reader().preload_tables(&database.manifest, &[TABLE]).await, 0);
    assert_eq!(check_rows(&database, &view, &expected_rows, [10, 70_010, 100_010]).await.len(), 3);
}

#[tokio::test]
async fn full_disk_cache_keeps_the_preloaded_index() {
    let (database, directory) = (create_database().await, tempfile::tempdir().unwrap());
    let (view, expected_rows) =
        (start_process(&database, directory.path(), 64 << 10).await, database.get_expected_rows(database.lsn));
    // Each of these stores a page index and a filter.
    for id in [11, 100_011] {
        assert_eq!(
            view.get_versions(TABLE, &[encode_key(id), encode_key(id + 1)]).await.unwrap(),
            [None, Some(database.lsn)]
        );
    }
    assert_eq!(check_rows(&database, &view, &expected_rows, [10, 70_010, 100_010]).await.len(), 3);
}

#[tokio::test]
async fn damaged_block_or_index_fails_the_read_and_the_verification() {
    let database = create_database().await;
    let (file, keys) = (database.get_data_files().remove(0), [encode_key(100_010)]);
    let LookupSections::RowBlocks { index_bytes, .. } = file.lookup_sections else { panic!("{file:?}") };
    database.objects.take_reads();
    database.get_cold_view().get_rows(TABLE, &keys).await.unwrap();
    let [_, (_, index_page), (_, block)] = &database.objects.take_reads()[..] else { panic!("expected 3 requests") };
    assert!(index_page.start >= file.info.directory.offset - index_bytes && block.end < index_page.start);
    let path = file.info.name.to_path();
    let bytes = database.objects.get_range(&path, 0..file.info.size_bytes).await.unwrap();
    for offset in [block, index_page].into_iter().flat_map(|range| [range.start, range.start + 4, range.end - 1]) {
        let mut damaged = bytes.to_vec();
        damaged[offset as usize] ^= 1;
        database.objects.put(&path, damaged.into()).await.unwrap();
        let view = database.get_cold_view();
        assert_eq!(view.get_rows(TABLE, &keys).await.unwrap_err().kind, ErrorKind::Corrupt);
        let verification = view.get_reader().verify_file(&database.manifest, &file.info).await;
        assert_eq!(verification.unwrap_err().kind, ErrorKind::Corrupt);
    }
}
