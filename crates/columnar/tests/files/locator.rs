//! Compares the row locator with the general search.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use waterline_columnar::manifest::Manifest;
use waterline_columnar::{DataFile, RowLocation, RowLocator, VersionProbe, View, WriterOptions};
use waterline_types::schema::SqlType;
use waterline_types::{ColumnType, KeyBuilder, Lsn, SortOrder, Value};

use crate::database::{Database, TABLE, encode_row};
use crate::histories::get_seed_count;

const MEMORY_BYTES: u64 = 64 << 20;
const DISK_BYTES: u64 = 64 << 20;
const ID_COUNT: i64 = 1500;
/// Makes the first file large enough for its indexes to be on disk.
const ROW_BYTES: usize = 512;
const DESCENDING: SortOrder = SortOrder { is_descending: true, has_nulls_first: false };

#[derive(Clone, Copy, Debug, PartialEq)]
enum KeyKind {
    Consecutive,
    /// Consecutive in some row groups.
    RareGaps,
    /// Spans several containers of a bitmap.
    Sparse,
    /// Spans all 64 bits.
    Wide,
    Descending,
    Composite,
    /// As many keys as their bounds have integers, but not those integers.
    IntegerOrComposite,
    /// Each is a prefix of others, and the first is empty.
    Prefixes,
    Random,
}

use KeyKind::*;
const KEY_KINDS: [KeyKind; 9] =
    [Consecutive, RareGaps, Sparse, Wide, Descending, Composite, IntegerOrComposite, Prefixes, Random];

impl KeyKind {
    fn encode_key(self, id: i64) -> Bytes {
        let (mut key, order, signed_id) = (KeyBuilder::new(), SortOrder::ASCENDING, id - ID_COUNT / 2);
        match self {
            Consecutive => key.push_int(signed_id, order),
            RareGaps => key.push_int(signed_id + id / 700, order),
            Sparse => key.push_int(signed_id * signed_id.abs() * 3, order),
            Wide => key.push_int(signed_id * (i64::MAX / (ID_COUNT / 2)), order),
            Descending => key.push_int(signed_id, DESCENDING),
            Composite => key.push_int(id / 3, order).push_int(id % 3, order),
            IntegerOrComposite if id % 10 == 5 => key.push_int(id - 2, order).push_int(0, order),
            IntegerOrComposite => key.push_int(id, order),
            Prefixes => key.push_encoded(&vec![1 + (id / 300) as u8; (id % 300 + i64::from(id >= 300)) as usize]),
            Random => key.push_bytes(&StdRng::seed_from_u64(id as u64).random::<[u8; 16]>(), order),
        }
        .to_bytes()
    }
}

fn generate_row(random: &mut StdRng) -> Bytes {
    let mut value = [0; ROW_BYTES];
    random.fill(&mut value[..]);
    encode_row(&[Value::Int(0), Value::Bytes(&value)])
}

async fn create_database(kind: KeyKind, random: &mut StdRng) -> Database {
    let options = WriterOptions {
        row_group_row_count: 400,
        page_row_count: 100,
        page_copy_percent: [0, 99][random.random_range(0..2)],
        uses_row_blocks: random.random(),
        ..WriterOptions::default()
    };
    let mut database = Database::new(&[ColumnType::Int64, ColumnType::Binary], options);
    database.table.columns[0].sql_type = Some(SqlType {
        oid: 20,
        modifier: -1,
        name: "int8".into(),
        is_enum: false,
        is_primary_key: matches!(kind, Consecutive | RareGaps | Sparse | Wide),
        was_primary_key: false,
        has_byte_order: true,
        has_byte_equality: true,
        has_default_case_rules: true,
    });
    database.commit((0..ID_COUNT).map(|id| (kind.encode_key(id), Some(generate_row(random)))));
    database.fold().await;
    database
}

fn list_live_versions(database: &Database) -> Arc<[VersionProbe]> {
    database.get_expected_rows(database.lsn).into_iter().map(|(key, version)| (key, Some(version.lsn))).collect()
}

/// Also reads the deletes, so that the result does not depend on the probes' LSNs.
async fn search_files(database: &Database, probes: &[VersionProbe]) -> Vec<Option<RowLocation>> {
    let keys: Vec<_> = probes.iter().map(|(key, _)| (key.clone(), None)).collect();
    database.get_view().locate_rows(TABLE, &keys).await.unwrap()
}

/// Returns a view in which the dead versions of a key are also within the bounds of its live version's LSN.
fn widen_lsn_bounds(database: &Database) -> View {
    let mut manifest = Manifest::clone(&database.manifest);
    let files = Arc::make_mut(manifest.tables.get_mut(&TABLE).unwrap());
    for file in database.get_data_files() {
        let mut file = DataFile::clone(&file);
        (file.info.min_lsn, file.info.max_lsn) = (Lsn::ZERO, database.lsn);
        files.insert_data_file(Arc::new(file));
    }
    View::new(database.store.get_reader().clone(), Arc::new(manifest), Lsn::MAX)
}

/// Changes some bytes of each local file's first row group.
fn damage_indexes(directory: &Path, random: &mut StdRng) {
    for entry in std::fs::read_dir(directory).unwrap() {
        let file = std::fs::File::options().write(true).open(entry.unwrap().path()).unwrap();
        let max_offset = 1 << random.random_range(4..12);
        file.write_all_at(&random.random::<[u8; 2]>(), random.random_range(0..max_offset)).unwrap();
    }
}

async fn run_history(kind: KeyKind, seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let directory = tempfile::tempdir().unwrap();
    let open_locator = || RowLocator::open(MEMORY_BYTES, directory.path().into(), DISK_BYTES).unwrap();
    let (mut database, mut locator) = (create_database(kind, &mut random).await, open_locator());
    for step in 0..8 {
        let context = format!("{kind:?}, seed {seed}, step {step}");
        let versions = list_live_versions(&database);
        let sample_rate = [0.005, 0.1, 1.0][random.random_range(0..3)];
        let probes: Arc<[_]> = versions.iter().filter(|_| random.random_bool(sample_rate)).cloned().collect();
        let expected_locations = search_files(&database, &probes).await;
        let small_locator = RowLocator::new(1 << random.random_range(10..18));
        for (locator, view) in [(&small_locator, database.get_view()), (&locator, widen_lsn_bounds(&database))] {
            let locations =
                locator.locate_versions(&view, &database.table, probes.clone(), random.random_range(1..50)).await;
            for (location, expected_location) in locations.iter().zip(&expected_locations) {
                assert!(location.is_none() || location == expected_location, "{context}: {location:?}");
            }
        }
        let locations = locator.locate_versions(&database.get_view(), &database.table, probes, 1).await;
        for (location, expected_location) in locations.into_iter().zip(expected_locations) {
            // A row group that has integer bounds and other keys between them gets no index.
            let is_skipped = kind == IntegerOrComposite && location.is_none();
            assert!(location == expected_location || is_skipped, "{context}: {location:?}");
        }

        for _ in 0..random.random_range(1..4) {
            let (first_id, id_count) = (random.random_range(0..ID_COUNT), 1 << random.random_range(0..9));
            let id_step = random.random_range(1..4);
            let ids = (0..id_count).map(|index| (first_id + index * id_step) % ID_COUNT);
            let writes: BTreeMap<_, _> = ids
                .map(|id| (kind.encode_key(id), random.random_bool(0.95).then(|| generate_row(&mut random))))
                .collect();
            database.commit(writes);
        }
        database.fold().await;
        match random.random_range(0..6) {
            0..3 => database.compact(database.get_data_files().into_iter().choose_multiple(&mut random, 2)).await,
            3 => locator = open_locator(),
            4 => damage_indexes(directory.path(), &mut random),
            _ => locator.sweep_indexes(&database.manifest),
        }
    }
}

#[tokio::test]
async fn locations_equal_those_of_the_general_search() {
    for (seed, kind) in (0..get_seed_count(3) * KEY_KINDS.len() as u64).zip(KEY_KINDS.into_iter().cycle()) {
        run_history(kind, seed).await;
    }
}

#[tokio::test]
async fn missing_keys_and_versions_have_no_location() {
    for kind in KEY_KINDS {
        let database = create_database(kind, &mut StdRng::seed_from_u64(0)).await;
        let change_probe = |(index, (key, lsn)): (usize, &VersionProbe)| match index % 3 {
            0 => (key.clone(), None),
            1 => (key.clone(), lsn.map(Lsn::next)),
            _ => ([key, &[0][..]].concat().into(), *lsn),
        };
        let probes = list_live_versions(&database).iter().enumerate().map(change_probe).collect();
        let locations =
            RowLocator::new(MEMORY_BYTES).locate_versions(&database.get_view(), &database.table, probes, 1).await;
        assert!(locations.iter().all(Option::is_none), "{kind:?}");
    }
}

#[tokio::test]
async fn indexes_outlast_a_restart_but_not_their_file() {
    for kind in [Consecutive, Sparse, Random] {
        let directory = tempfile::tempdir().unwrap();
        let mut database = create_database(kind, &mut StdRng::seed_from_u64(0)).await;
        let probes = list_live_versions(&database);
        let expected_locations = search_files(&database, &probes).await;
        let mut request_counts = Vec::new();
        for _ in 0..2 {
            let locator = RowLocator::open(MEMORY_BYTES, directory.path().into(), DISK_BYTES).unwrap();
            let view = database.get_cold_view();
            assert_eq!(locator.locate_versions(&view, &database.table, probes.clone(), 1).await, expected_locations);
            request_counts.push(view.get_reader().get_request_totals().0);
        }
        // The directory, and at first the page index and the keys of each of the four row groups.
        assert_eq!(request_counts, if kind == Consecutive { [0, 0] } else { [9, 1] }, "{kind:?}");
        database.compact(database.get_data_files()).await;
        RowLocator::open(MEMORY_BYTES, directory.path().into(), DISK_BYTES).unwrap().sweep_indexes(&database.manifest);
        assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 0);
    }
}
