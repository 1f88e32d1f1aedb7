//! Every way of reading, at every LSN of random histories, against the reference model.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use futures::TryStreamExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use waterline_columnar::{ColumnRange, ColumnStore, Projection, Row, Scalar, ScanOptions, View, WriterOptions};
use waterline_types::{ColumnType, Direction, KeyRange, Lsn, RowReader, RowVersion, Value};

use crate::database::{Database, TABLE, encode_key, encode_row};

const COLUMN_TYPES: [ColumnType; 4] =
    [ColumnType::Int64, ColumnType::Text, ColumnType::Binary, ColumnType::Decimal { precision: 12, scale: 2 }];

type Rows = BTreeMap<Bytes, RowVersion>;

struct Shape {
    key_count: i64,
    commit_count: usize,
    max_write_count: usize,
    max_payload_bytes: usize,
}

/// Column 0 is unique to the version, so it identifies a row in a batch.
fn generate_row(random: &mut StdRng, shape: &Shape, id: i64, lsn: Lsn) -> Bytes {
    let mut payload = vec![0; random.random_range(0..=shape.max_payload_bytes)];
    random.fill(&mut payload[..]);
    let amount = match random.random_range(0..200) {
        0 => Value::Exceptional(b"NaN"),
        1..20 => Value::Null,
        _ => Value::Int(random.random_range(-500..500)),
    };
    let status = ["placed", "paid", "delivered to the customer"].choose(random).unwrap();
    encode_row(&[Value::Int(id * 1000 + lsn.0 as i64), Value::Bytes(status.as_bytes()), Value::Bytes(&payload), amount])
}

async fn generate_history(random: &mut StdRng, shape: &Shape, options: WriterOptions) -> Database {
    let mut database = Database::new(&COLUMN_TYPES, options);
    for commit_index in 1..=shape.commit_count {
        let first_id = random.random_range(0..shape.key_count);
        let write_count = random.random_range(1..=shape.max_write_count);
        let ids: BTreeSet<i64> = match random.random_range(0..3) {
            0 => (first_id..shape.key_count).take(write_count).collect(),
            1 => (0..write_count.min(3) as i64).collect(),
            _ => (0..write_count).map(|_| random.random_range(0..shape.key_count)).collect(),
        };
        let delete_probability = *[0.0, 0.0, 0.2, 1.0].choose(random).unwrap();
        let lsn = database.lsn.next();
        let generate_write = |id| {
            (encode_key(id), (!random.random_bool(delete_probability)).then(|| generate_row(random, shape, id, lsn)))
        };
        database.commit(ids.into_iter().map(generate_write));
        if random.random_bool(0.2) || commit_index == shape.commit_count {
            database.fold().await;
            let inputs: Vec<_> = database.get_data_files().into_iter().filter(|_| random.random_bool(0.5)).collect();
            if random.random_bool(0.3) && !inputs.is_empty() {
                database.compact(inputs).await;
            }
        }
    }
    database
}

fn generate_range(random: &mut StdRng, shape: &Shape) -> KeyRange {
    let start = random.random_range(-2..shape.key_count);
    match random.random_range(0..4) {
        0 => KeyRange::ALL,
        1 => KeyRange::for_key(&encode_key(start)),
        _ => {
            KeyRange { start: encode_key(start), end: encode_key(random.random_range(start - 1..shape.key_count + 2)) }
        }
    }
}

fn to_pairs(rows: Vec<Row>) -> Vec<(Bytes, RowVersion)> {
    rows.into_iter().map(|row| (row.key, RowVersion { lsn: row.lsn, row: row.row })).collect()
}

fn select_rows(rows: &Rows, predicate: impl Fn(&Bytes) -> bool) -> Vec<(Bytes, RowVersion)> {
    rows.iter().filter(|(key, _)| predicate(key)).map(|(key, row)| (key.clone(), row.clone())).collect()
}

fn get_version_id(row: &[u8]) -> i64 {
    let Some(Ok(Value::Int(id))) = RowReader::new(row).next() else { panic!("column 0 is not an integer") };
    id
}

async fn check_lookups(view: &View, expected: &Rows, random: &mut StdRng, shape: &Shape) {
    let keys: Vec<_> = (0..100).map(|_| encode_key(random.random_range(-1..=shape.key_count))).collect();
    let expected_rows: Vec<_> = keys.iter().map(|key| expected.get(key).cloned()).collect();
    let expected_lsns: Vec<_> = expected_rows.iter().map(|row| Some(row.as_ref()?.lsn)).collect();
    assert_eq!(view.get_versions(TABLE, &keys).await.unwrap(), expected_lsns);
    assert_eq!(view.get_rows(TABLE, &keys).await.unwrap(), expected_rows);
    assert!(expected.keys().all(|key| view.may_contain_key(TABLE, key)));
}

async fn check_ordered_scans(view: &View, expected: &Rows, range: KeyRange, random: &mut StdRng) {
    let scan = |view: &View, direction| view.scan_rows(TABLE, range.clone(), direction, Projection::All).try_concat();
    let mut expected_rows = select_rows(expected, |key| range.contains(key));
    assert!(to_pairs(scan(view, Direction::Forward).await.unwrap()) == expected_rows, "forward in {range:?}");

    let max_commit_lsn = Lsn(random.random_range(0..=view.get_lsn().0));
    let old_rows = to_pairs(scan(&view.with_max_commit_lsn(max_commit_lsn), Direction::Forward).await.unwrap());
    assert!(old_rows.iter().all(|(key, row)| expected.get(key) == Some(row)));
    let count_old = |rows: &[(Bytes, RowVersion)]| rows.iter().filter(|(_, row)| row.lsn <= max_commit_lsn).count();
    assert_eq!(count_old(&old_rows), count_old(&expected_rows));

    expected_rows.reverse();
    assert!(to_pairs(scan(view, Direction::Backward).await.unwrap()) == expected_rows, "backward in {range:?}");
}

async fn check_unordered_scans(database: &Database, view: &View, expected: &Rows, options: ScanOptions) {
    let is_selected = |key: &Bytes| options.key_range.contains(key) && !options.masked_keys.contains(key);
    let expected_rows = select_rows(expected, is_selected);
    let bounds = (options.ranges[0].lower.clone(), options.ranges[0].upper.clone());
    let is_in_bounds = |id: &i64| std::ops::RangeBounds::contains(&bounds, &Scalar::Int((*id).into()));
    let scan = view.plan_scan(TABLE, ScanOptions { projection: Projection::Columns([3, 0].into()), ..options.clone() });
    let mut ids = Vec::new();
    for partition in 0..scan.get_partition_count() {
        for batch in scan.read_batches(partition, &database.table).try_collect::<Vec<_>>().await.unwrap() {
            ids.extend(batch.column(1).as_primitive::<Int64Type>().values().iter().copied().filter(is_in_bounds));
        }
    }
    ids.sort_unstable();
    let expected_ids: Vec<_> =
        expected_rows.iter().map(|(_, row)| get_version_id(&row.row)).filter(is_in_bounds).collect();
    assert!(ids == expected_ids, "batches with {options:?}");
}

fn generate_scan_options(random: &mut StdRng, shape: &Shape, expected: &Rows) -> ScanOptions {
    let masked_ids: BTreeSet<_> =
        (0..random.random_range(0..8)).map(|_| random.random_range(0..shape.key_count)).collect();
    let version_ids: Vec<_> = expected.values().map(|row| get_version_id(&row.row)).collect();
    let mut generate_bound = || match (random.random_range(0..4), version_ids.choose(random)) {
        (0, Some(&id)) => Bound::Included(Scalar::Int(id.into())),
        (1, Some(&id)) => Bound::Excluded(Scalar::Int(id.into())),
        _ => Bound::Unbounded,
    };
    ScanOptions {
        substitute: None,
        projection: Projection::All,
        ranges: vec![ColumnRange { position: 0, lower: generate_bound(), upper: generate_bound() }],
        key_range: generate_range(random, shape),
        masked_keys: masked_ids.into_iter().map(encode_key).collect(),
        partition_count: random.random_range(1..5),
    }
}

async fn check_history(seed: u64, shape: &Shape, options: WriterOptions) {
    let random = &mut StdRng::seed_from_u64(seed);
    let database = generate_history(random, shape, options).await;
    // Reads must be right when the cache keeps nothing, too.
    let store = ColumnStore::new(database.objects.clone(), *[0, 200 << 10, 64 << 20].choose(random).unwrap());
    store.advance_to(database.lsn).await.unwrap();
    for lsn in (0..=database.lsn.0 + 1).map(Lsn) {
        println!("seed {seed}, LSN {lsn}");
        let (view, expected) = (store.view_at(lsn).await.unwrap(), database.get_expected_rows(lsn));
        assert_eq!(view.get_lsn(), lsn.min(database.lsn));
        check_lookups(&view, &expected, random, shape).await;
        check_ordered_scans(&view, &expected, generate_range(random, shape), random).await;
        check_unordered_scans(&database, &view, &expected, generate_scan_options(random, shape, &expected)).await;
    }
}

/// `WATERLINE_SEED_COUNT` raises the number of seeds for a long run.
pub fn get_seed_count(default_count: u64) -> u64 {
    std::env::var("WATERLINE_SEED_COUNT").map_or(default_count, |count| count.parse().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_of_tiny_pages_equal_the_model_at_every_lsn() {
    let shape = Shape { key_count: 300, commit_count: 80, max_write_count: 120, max_payload_bytes: 20 };
    for seed in 0..get_seed_count(6) {
        let page_row_count = [1, 2, 7, 16][seed as usize % 4];
        let row_group_row_count = [16, 64, 1000][seed as usize % 3];
        check_history(seed, &shape, WriterOptions { page_row_count, row_group_row_count, ..Default::default() }).await;
    }
}

/// Pages of the wide column end before those of the key, and files are too large to be fetched whole.
#[tokio::test(flavor = "multi_thread")]
async fn reads_of_wide_rows_equal_the_model_at_every_lsn() {
    let shape = Shape { key_count: 6000, commit_count: 20, max_write_count: 5000, max_payload_bytes: 1500 };
    for seed in 0..get_seed_count(3) {
        check_history(
            seed,
            &shape,
            WriterOptions { page_copy_percent: [0, 100, 99][seed as usize % 3], ..Default::default() },
        )
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_of_long_files_equal_the_model_at_every_lsn() {
    let shape = Shape { key_count: 200_000, commit_count: 8, max_write_count: 200_000, max_payload_bytes: 8 };
    let options = WriterOptions {
        row_group_row_count: 100_000,
        page_row_count: 1000,
        page_copy_percent: 50,
        ..Default::default()
    };
    for seed in 0..get_seed_count(2) {
        check_history(seed, &shape, options).await;
    }
}

/// The first shape has blocks of a few rows, and the second several index pages in a row group.
#[tokio::test(flavor = "multi_thread")]
async fn reads_of_row_blocks_equal_the_model_at_every_lsn() {
    let options = WriterOptions {
        row_group_row_count: 30_000,
        page_copy_percent: 99,
        uses_row_blocks: true,
        ..Default::default()
    };
    for seed in 0..get_seed_count(1) {
        for (key_count, commit_count, max_payload_bytes) in [(6000, 20, 1500), (60_000, 8, 200)] {
            let shape = Shape { key_count, commit_count, max_write_count: key_count as _, max_payload_bytes };
            check_history(seed, &shape, options).await;
        }
    }
}
