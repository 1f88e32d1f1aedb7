//! Checks the store against a model that keeps every version and stands in for the column files.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use waterline_pageserver::store::{DiskAccess, Entry, KeyRead, Lookup, ScanBounds, Store, StoreOptions};
use waterline_types::{
    Direction, ErrorKind, KeyBuilder, KeyRange, Lsn, Replaced, RowVersion, ShardId, ShardSet, SortOrder, TableId, Write,
};

const TABLE_COUNT: u32 = 2;
const KEY_COUNT: i64 = 400;

type TableKey = (TableId, Bytes);
type Change = (Bytes, Lsn, Option<Bytes>);

fn build_key(id: i64) -> Bytes {
    KeyBuilder::new().push_int(id, SortOrder::ASCENDING).to_bytes()
}

fn build_read(table: TableId, key: &[u8], lsn: Lsn) -> KeyRead<'_> {
    KeyRead { table, key, lsn, disk_access: DiskAccess::Blocking }
}

struct Fixture {
    directory: TempDir,
    store: Store,
    random: StdRng,
    versions: BTreeMap<TableKey, BTreeMap<Lsn, Option<Bytes>>>,
    lsn: Lsn,
    watermark: Lsn,
}

impl Fixture {
    fn new(seed: u64, disk_budget_bytes: u64) -> Self {
        Self::with_index_budget(seed, disk_budget_bytes, 1 << 30)
    }

    fn with_index_budget(seed: u64, disk_budget_bytes: u64, index_budget_bytes: u64) -> Self {
        let directory = TempDir::new().unwrap();
        let store = Store::create(StoreOptions {
            directory: directory.path().to_owned(),
            disk_budget_bytes,
            memory_table_bytes: 32 * 1024,
            page_cache_bytes: 1 << 20,
            index_budget_bytes,
        })
        .unwrap();
        store.serve_shards(&ShardSet::ALL, Lsn::ZERO);
        let random = StdRng::seed_from_u64(seed);
        Self { directory, store, random, versions: BTreeMap::new(), lsn: Lsn::ZERO, watermark: Lsn::ZERO }
    }

    /// A tenth of the draws is one hot key, whose versions span pages.
    fn draw_key(&mut self) -> TableKey {
        let id = if self.random.random_ratio(1, 10) { 7 } else { self.random.random_range(0..KEY_COUNT) };
        (TableId(self.random.random_range(0..TABLE_COUNT)), build_key(id))
    }

    fn commit_writes(&mut self, write_count: usize, uses_intents: bool) {
        self.lsn = self.lsn.next();
        let mut rows = BTreeMap::new();
        for _ in 0..write_count {
            let row: Vec<u8> = (0..self.random.random_range(0..600)).map(|_| self.random.random()).collect();
            rows.insert(self.draw_key(), self.random.random_ratio(4, 5).then(|| Bytes::from(row)));
        }
        if uses_intents {
            let mut writer = self.store.create_layer_writer().unwrap();
            for ((table, key), row) in &rows {
                writer.push_entry(*table, Entry { key, lsn: Lsn::ZERO, row: row.as_deref() }).unwrap();
            }
            self.store.commit_intents(writer, self.lsn, ShardSet::ALL).unwrap();
        } else {
            let writes =
                rows.iter().map(|((table, key), row)| Write::new(*table, key, Replaced::Unknown, row.as_deref()));
            self.store.apply_commits(&[(self.lsn, &writes.collect())], &ShardSet::ALL);
        }
        for (key, row) in rows {
            self.versions.entry(key).or_default().insert(self.lsn, row);
        }
    }

    fn get_expected_row(&self, key: &TableKey, lsn: Lsn) -> Option<RowVersion> {
        let (&lsn, row) = self.versions.get(key)?.range(..=lsn).next_back()?;
        Some(RowVersion { lsn, row: row.clone()? })
    }

    fn draw_readable_lsn(&mut self) -> Lsn {
        let horizon = self.store.get_view().get_horizon(&ShardSet::ALL).unwrap();
        if self.random.random() { self.lsn } else { Lsn(self.random.random_range(horizon.0..=self.lsn.0)) }
    }

    /// A cold read is completed only after more commits, as it would be with a slow object store.
    fn check_point_read(&mut self) {
        let (key, lsn, view) = (self.draw_key(), self.draw_readable_lsn(), self.store.get_view());
        let expected = self.get_expected_row(&key, lsn);
        match view.read_row(&build_read(key.0, &key.1, lsn)).unwrap() {
            Lookup::Found(version) => assert_eq!(version, expected, "{key:?} at {lsn}"),
            Lookup::Cold { horizon, is_newest } => {
                assert_eq!(self.get_expected_row(&key, horizon), expected);
                if self.random.random() {
                    self.commit_writes(40, false);
                }
                if is_newest {
                    view.cache_row(key.0, &key.1, expected.as_ref());
                }
            }
        }
    }

    fn check_range_read(&mut self) {
        let (first_lsn, second_lsn) = (self.draw_readable_lsn(), self.draw_readable_lsn());
        let (base_lsn, lsn) = (first_lsn.min(second_lsn), first_lsn.max(second_lsn));
        let (table, start) = (self.draw_key().0, self.random.random_range(0..KEY_COUNT / 4));
        let range =
            KeyRange { start: build_key(start), end: build_key(start + self.random.random_range(1..KEY_COUNT)) };
        let direction = if self.random.random() { Direction::Forward } else { Direction::Backward };
        let shards: ShardSet = ShardId::iter_all().filter(|_| self.random.random_ratio(9, 10)).collect();
        let mut expected: Vec<Change> = Vec::new();
        for ((_, key), versions) in self.versions.range((table, range.start.clone())..(table, range.end.clone())) {
            let newest = versions.range(..=lsn).next_back().filter(|(version_lsn, _)| **version_lsn > base_lsn);
            let newest = newest.filter(|_| shards.contains(ShardId::for_key(key)));
            expected.extend(newest.map(|(lsn, row)| (key.clone(), *lsn, row.clone())));
        }
        expected.sort_by(|left, right| direction.compare_keys(&left.0, &right.0));
        let bounds = ScanBounds {
            table,
            range,
            direction,
            shards,
            base_lsn,
            lsn,
            retained_lsn: lsn,
            disk_access: DiskAccess::Blocking,
        };
        let mut actual: Vec<Change> = Vec::new();
        let result = self.store.get_view().scan_versions(&bounds, |entry| {
            actual.push((Bytes::copy_from_slice(entry.key), entry.lsn, entry.row.map(Bytes::copy_from_slice)));
            Ok(ControlFlow::Continue(()))
        });
        assert!(result.unwrap().is_continue());
        // A cached absence is a deletion at the horizon of its time, which no later base is below.
        assert_eq!(actual, expected, "{bounds:?}");
    }

    fn load_resident_table(&mut self, table: TableId) {
        let mut writer = self.store.create_layer_writer().unwrap();
        for key in self.versions.keys().filter(|key| key.0 == table) {
            if let Some(RowVersion { lsn, row }) = self.get_expected_row(key, self.watermark) {
                writer.push_entry(table, Entry { key: &key.1, lsn, row: Some(&row) }).unwrap();
            }
        }
        assert!(self.store.add_resident_table(table, writer, self.watermark, ShardSet::ALL).unwrap());
    }

    /// Moves some shards away, misses a commit, and takes them back at the next watermark.
    fn reassign_shards(&mut self) {
        let shards: ShardSet = ShardId::iter_all().filter(|_| self.random.random()).collect();
        self.store.remove_shards(&shards);
        self.lsn = self.lsn.next();
        for (_, versions) in self.versions.iter_mut().filter(|(key, _)| shards.contains(ShardId::for_key(&key.1))) {
            versions.insert(self.lsn, Some(Bytes::from_static(b"missed")));
        }
        self.watermark = self.lsn;
        self.store.serve_shards(&shards, self.watermark);
    }

    fn flush_and_evict(&mut self) {
        while self.store.flush_memory_table().unwrap() {}
        while self.store.needs_eviction() && self.store.evict_oldest_layer(self.watermark) {}
    }

    fn run_random_step(&mut self) {
        match self.random.random_range(0..1000) {
            0..300 => self.commit_writes(8, false),
            300..305 => self.commit_writes(100, true),
            305..345 => self.flush_and_evict(),
            345..365 => drop(self.store.merge_layers().unwrap()),
            365..385 => self.watermark = Lsn(self.random.random_range(self.watermark.0..=self.lsn.0)),
            385..397 => drop(self.store.evict_oldest_layer(self.watermark)),
            397..400 => self.load_resident_table(TableId(0)),
            400 => self.store.evict_through(self.watermark),
            401 => self.reassign_shards(),
            402..450 => self.check_range_read(),
            _ => self.check_point_read(),
        }
    }
}

#[test]
fn reads_match_the_model_through_flushes_merges_and_evictions() {
    for seed in 0..12 {
        let mut fixture = Fixture::with_index_budget(seed, 1 << 30, [1 << 30, 16 * 1024][seed as usize % 2]);
        (0..5000).for_each(|_| fixture.run_random_step());
    }
}

#[test]
fn eviction_keeps_the_disk_budget_and_the_rows_in_use() {
    let disk_budget_bytes = 1 << 20;
    let mut fixture = Fixture::new(1, disk_budget_bytes);
    let (table, read_key, unread_key) = (TableId(9), build_key(1), build_key(2));
    let writes = [&read_key, &unread_key].map(|key| Write::new(table, key, Replaced::Nothing, Some(b"row")));
    fixture.lsn = Lsn(1);
    fixture.store.apply_commits(&[(fixture.lsn, &writes.into_iter().collect())], &ShardSet::ALL);
    let read_row =
        |fixture: &Fixture, key: &[u8]| fixture.store.get_view().read_row(&build_read(table, key, fixture.lsn));
    for _ in 0..2000 {
        fixture.commit_writes(8, false);
        fixture.watermark = fixture.lsn;
        fixture.flush_and_evict();
        fixture.store.merge_layers().unwrap();
        assert!(matches!(read_row(&fixture, &read_key), Ok(Lookup::Found(Some(_)))));
        let files = std::fs::read_dir(fixture.directory.path()).unwrap();
        assert!(files.map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>() <= disk_budget_bytes);
    }
    assert!(matches!(read_row(&fixture, &unread_key), Ok(Lookup::Cold { is_newest: true, .. })));
}

#[test]
fn rows_stay_local_when_their_index_exceeds_its_memory() {
    const ROW_COUNT: i64 = 400_000;
    let fixture = Fixture::with_index_budget(5, 1 << 30, 600 * 1024);
    let (store, table) = (&fixture.store, TableId(1));
    let mut writer = store.create_layer_writer().unwrap();
    for id in 0..ROW_COUNT {
        writer.push_entry(table, Entry { key: &build_key(2 * id), lsn: Lsn::ZERO, row: Some(&[1; 50]) }).unwrap();
    }
    store.commit_intents(writer, Lsn(1), ShardSet::ALL).unwrap();
    // The later layers get no block in memory, and the versions of this key span several blocks.
    let (hot_key, lsns) = (build_key(0), (2..3000).map(Lsn));
    for lsn in lsns.clone() {
        let row = [lsn.0 as u8; 1000];
        let writes = [Write::new(table, &hot_key, Replaced::Unknown, Some(&row))].into_iter().collect();
        store.apply_commits(&[(lsn, &writes)], &ShardSet::ALL);
    }
    while store.flush_memory_table().unwrap() {}
    while store.merge_layers().unwrap() {}
    assert!(!store.needs_eviction());

    let read_lsn = |key: &[u8], lsn| match store.get_view().read_row(&build_read(table, key, lsn)).unwrap() {
        Lookup::Found(version) => version.map(|version| version.lsn),
        lookup => panic!("{lookup:?}"),
    };
    lsns.for_each(|lsn| assert_eq!(read_lsn(&hot_key, lsn), Some(lsn)));
    for id in (1..2 * ROW_COUNT).step_by(7) {
        assert_eq!(read_lsn(&build_key(id), Lsn(1)), (id % 2 == 0).then_some(Lsn(1)));
    }
    for (direction, lsn) in [(Direction::Forward, Lsn(1500)), (Direction::Backward, Lsn(2500))] {
        let range = KeyRange { start: build_key(0), end: build_key(2 * ROW_COUNT - 12_345) };
        let (shards, base_lsn, disk_access) = (ShardSet::ALL, Lsn::ZERO, DiskAccess::Blocking);
        let bounds = ScanBounds { table, range, direction, shards, base_lsn, lsn, retained_lsn: lsn, disk_access };
        let mut expected: Vec<_> = (2..2 * ROW_COUNT - 12_345).step_by(2).map(|id| (build_key(id), Lsn(1))).collect();
        expected.push((hot_key.clone(), lsn));
        expected.sort_by(|left, right| direction.compare_keys(&left.0, &right.0));
        let mut actual = Vec::new();
        let result = store.get_view().scan_versions(&bounds, |entry| {
            actual.push((Bytes::copy_from_slice(entry.key), entry.lsn));
            Ok(ControlFlow::Continue(()))
        });
        assert!(result.unwrap().is_continue() && actual == expected, "{direction:?}");
    }
}

#[test]
fn versions_above_the_watermark_survive_a_full_disk() {
    let mut fixture = Fixture::new(2, 64 * 1024);
    (0..200).for_each(|_| fixture.commit_writes(8, false));
    let error = std::iter::repeat_with(|| fixture.store.flush_memory_table()).take(100).find_map(Result::err);
    assert_eq!(error.unwrap().kind, ErrorKind::DiskFull);
    assert!(!fixture.store.evict_oldest_layer(Lsn::ZERO));
    (0..500).for_each(|_| fixture.check_point_read());

    while fixture.store.evict_oldest_layer(fixture.lsn) {}
    assert_eq!(fixture.store.get_unflushed_bytes(), 0);
    (0..500).for_each(|_| fixture.check_point_read());
}

#[test]
fn corrupt_page_gives_an_error_until_its_layer_is_evicted() {
    let mut fixture = Fixture::new(3, 1 << 30);
    fixture.commit_writes(20, true);
    let path = std::fs::read_dir(fixture.directory.path()).unwrap().next().unwrap().unwrap().path();
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[40] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    let (table, key) = fixture.versions.keys().next().unwrap();
    let read_row = || fixture.store.get_view().read_row(&build_read(*table, key, fixture.lsn));

    assert_eq!(read_row().unwrap_err().kind, ErrorKind::Corrupt);
    assert!(fixture.store.needs_eviction());
    assert!(!fixture.store.evict_oldest_layer(Lsn::ZERO));
    assert!(fixture.store.evict_oldest_layer(fixture.lsn));
    assert!(matches!(read_row(), Ok(Lookup::Cold { is_newest: true, .. })));
}

#[test]
fn unsorted_intents_are_refused() {
    let mut writer = Fixture::new(4, 1 << 30).store.create_layer_writer().unwrap();
    let entry = Entry { key: b"b", lsn: Lsn::ZERO, row: None };
    writer.push_entry(TableId(1), entry).unwrap();
    assert!(writer.push_entry(TableId(1), entry).is_err());
    assert!(writer.push_entry(TableId(1), Entry { key: b"a", ..entry }).is_err());
}
