//! A store together with a model that keeps every version and stands in for the column files.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::time::SystemTime;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use waterline_pageserver::store::{
    CopiedVersions, DiskAccess, Entry, HistoryLimit, IntentIndex, KeyRead, Lineage, Lookup, ReplayPosition, ScanBounds,
    Store, StoreOptions, TransferredRows,
};
use waterline_types::{
    Direction, KeyBuilder, KeyRange, Lsn, Replaced, RowVersion, ShardId, ShardSet, SortOrder, TableId, Write,
    WriteBatch,
};

const TABLE_COUNT: u32 = 2;
const KEY_COUNT: i64 = 400;

type TableKey = (TableId, Bytes);
type Change = (Bytes, Lsn, Option<Bytes>);

pub fn build_key(id: i64) -> Bytes {
    KeyBuilder::new().push_int(id, SortOrder::ASCENDING).to_bytes()
}

pub fn build_read(table: TableId, key: &[u8], lsn: Lsn) -> KeyRead<'_> {
    KeyRead::new(table, key, lsn, DiskAccess::Blocking)
}

pub struct Fixture {
    pub directory: TempDir,
    pub options: StoreOptions,
    pub store: Store,
    random: StdRng,
    pub versions: BTreeMap<TableKey, BTreeMap<Lsn, Option<Bytes>>>,
    pub lsn: Lsn,
    pub watermark: Lsn,
}

impl Fixture {
    pub fn new(seed: u64, disk_budget_bytes: u64) -> Self {
        Self::with_index_budget(seed, disk_budget_bytes, 1 << 30)
    }

    pub fn with_index_budget(seed: u64, disk_budget_bytes: u64, index_budget_bytes: u64) -> Self {
        let directory = TempDir::new().unwrap();
        let options = StoreOptions {
            directory: directory.path().to_owned(),
            disk_budget_bytes,
            eviction_bytes: disk_budget_bytes / 100 * 64,
            max_resident_bytes: disk_budget_bytes / 4,
            memory_table_bytes: 32 * 1024,
            page_cache_bytes: 1 << 20,
            index_budget_bytes,
        };
        let (store, _) = Store::open(options.clone()).unwrap();
        store.serve_shards(&ShardSet::ALL, Lsn::ZERO);
        let random = StdRng::seed_from_u64(seed);
        Self { directory, options, store, random, versions: BTreeMap::new(), lsn: Lsn::ZERO, watermark: Lsn::ZERO }
    }

    /// A tenth of the draws is one hot key, whose versions span pages.
    fn draw_key(&mut self) -> TableKey {
        let id = if self.random.random_ratio(1, 10) { 7 } else { self.random.random_range(0..KEY_COUNT) };
        (TableId(self.random.random_range(0..TABLE_COUNT)), build_key(id))
    }

    pub fn commit_writes(&mut self, write_count: usize, uses_intents: bool) {
        let mut rows = BTreeMap::new();
        for _ in 0..write_count {
            let row: Vec<u8> = (0..self.random.random_range(0..600)).map(|_| self.random.random()).collect();
            rows.insert(self.draw_key(), self.random.random_ratio(4, 5).then(|| Bytes::from(row)));
        }
        self.commit_rows(rows, uses_intents);
    }

    /// Leaves a run of deleted keys that is long enough for scans to record it.
    fn delete_adjacent_keys(&mut self) {
        let table = self.draw_key().0;
        let start = self.random.random_range(0..KEY_COUNT - 150);
        self.commit_rows((start..start + 150).map(|id| ((table, build_key(id)), None)).collect(), false);
    }

    pub fn commit_rows(&mut self, rows: BTreeMap<TableKey, Option<Bytes>>, uses_intents: bool) {
        self.lsn = self.lsn.next();
        if uses_intents {
            let mut writer = self.store.create_split_writer().unwrap();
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
        self.store.set_replay_position(ReplayPosition { lsn: self.lsn, restart_lsn: self.lsn });
    }

    fn get_expected_row(&self, key: &TableKey, lsn: Lsn) -> Option<RowVersion> {
        let (&lsn, row) = self.versions.get(key)?.range(..=lsn).next_back()?;
        Some(RowVersion { lsn, row: row.clone()? })
    }

    fn draw_readable_lsn(&mut self) -> Lsn {
        let view = self.store.get_view();
        let horizon = view.get_horizon(&ShardSet::ALL).unwrap().max(view.get_limits().history_lsn);
        if self.random.random() { self.lsn } else { Lsn(self.random.random_range(horizon.0..=self.lsn.0)) }
    }

    /// A cold read is completed only after more commits, as it would be with a slow object store.
    pub fn check_point_read(&mut self) {
        let (key, lsn, view) = (self.draw_key(), self.draw_readable_lsn(), self.store.get_view());
        let expected = self.get_expected_row(&key, lsn);
        match view.read_row(&build_read(key.0, &key.1, lsn)).unwrap() {
            Lookup::Found(version) => assert_eq!(version, expected, "{key:?} at {lsn}"),
            Lookup::Cold { horizon, is_newest } => {
                let tiered_version = self.get_expected_row(&key, lsn.min(self.watermark));
                assert_eq!(tiered_version.filter(|version| version.lsn <= horizon), expected);
                if self.random.random() {
                    self.commit_writes(40, false);
                }
                if is_newest {
                    view.get_row_cache_writer().cache_row(key.0, &key.1, horizon, expected.as_ref());
                }
            }
        }
    }

    /// Only a resident copy may answer it.
    fn check_read_below_horizon(&mut self) {
        let (key, view) = (self.draw_key(), self.store.get_view());
        let lsn = Lsn(view.get_max_horizon().0.saturating_sub(self.random.random_range(0..4)));
        if let Ok(Lookup::Found(version)) = view.read_row(&build_read(key.0, &key.1, lsn)) {
            assert_eq!(version, self.get_expected_row(&key, lsn), "{key:?} at {lsn}");
        }
    }

    /// Commits intents that stay in a mock log, each with up to 20 writes.
    fn commit_skipped_intents(&mut self) {
        let mut rows = BTreeMap::new();
        for _ in 0..self.random.random_range(1..150) {
            let row = Bytes::from(self.random.random::<[u8; 8]>().to_vec());
            rows.insert(self.draw_key(), self.random.random_ratio(2, 3).then_some(row));
        }
        let writes = rows.iter().map(|((table, key), row)| Write::new(*table, key, Replaced::Unknown, row.as_deref()));
        let (mut index, mut intents) = (IntentIndex::default(), BTreeMap::new());
        for chunk in Vec::from_iter(writes).chunks(20) {
            self.lsn = self.lsn.next();
            index.add_intent(self.lsn, chunk.iter().copied());
            intents.insert(self.lsn, WriteBatch::from_iter(chunk.iter().copied()));
        }
        self.lsn = self.lsn.next();
        self.store.skip_commit(self.lsn, ShardSet::ALL, index, Box::new(move |lsn| Ok(intents[&lsn].clone())));
        for (key, row) in rows {
            self.versions.entry(key).or_default().insert(self.lsn, row);
        }
    }

    /// Skips commits, whose rows must be readable while other work continues.
    fn skip_commit(&mut self) {
        for _ in 0..self.random.random_range(1..4) {
            self.commit_skipped_intents();
            for _ in 0..3 {
                (0..20).for_each(|_| self.check_point_read());
                self.check_range_read();
                self.check_row_scan();
                match self.random.random_range(0..3) {
                    0 => self.delete_adjacent_keys(),
                    choice => self.commit_writes(40, choice == 1),
                }
                self.store.evict_skipped_commits(self.watermark);
                self.flush_and_evict();
            }
        }
        self.watermark = self.lsn;
        self.save_checkpoint();
        if self.random.random_ratio(1, 3) {
            self.restart_store();
        }
        self.store.evict_skipped_commits(self.watermark);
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
        // A cached absence is a deletion at the horizon of its time.
        let is_cached_absence = |(key, lsn, row): &Change| {
            row.is_none()
                && !self.versions.get(&(table, key.clone())).is_some_and(|versions| versions.contains_key(lsn))
        };
        for (key, ..) in actual.extract_if(.., |change| is_cached_absence(change)) {
            assert_eq!(self.get_expected_row(&(table, key.clone()), lsn), None);
            expected.retain(|change| change.0 != key);
        }
        assert_eq!(actual, expected, "{bounds:?}");
    }

    /// Merges a scan of rows with the column files, as a client does.
    fn check_row_scan(&mut self) {
        let table = self.draw_key().0;
        let lsn = self.draw_readable_lsn();
        let view = self.store.get_view();
        let is_resident = view.get_resident_lsn(table, &ShardSet::ALL).is_some_and(|min_lsn| min_lsn <= lsn);
        let base_lsn = if is_resident { Lsn::ZERO } else { view.get_horizon(&ShardSet::ALL).unwrap() };
        let tiered_lsn = self.watermark.min(lsn);
        let start = self.random.random_range(0..KEY_COUNT / 2);
        let ids = start..start + self.random.random_range(1..KEY_COUNT);
        let bounds = ScanBounds {
            range: KeyRange { start: build_key(ids.start), end: build_key(ids.end) },
            direction: if self.random.random() { Direction::Forward } else { Direction::Backward },
            base_lsn,
            ..ScanBounds::for_table(table, ShardSet::ALL, lsn, lsn)
        };
        let list_rows = |lsn| -> BTreeMap<Bytes, RowVersion> {
            let keys = ids.clone().map(build_key);
            keys.filter_map(|key| Some((key.clone(), self.get_expected_row(&(table, key), lsn)?))).collect()
        };
        let mut rows = list_rows(tiered_lsn);
        rows.retain(|_, version| version.lsn <= base_lsn);
        let result = view.scan_rows(&bounds, tiered_lsn, |Entry { key, lsn, row }| {
            match row.map(Bytes::copy_from_slice) {
                Some(row) => rows.insert(Bytes::copy_from_slice(key), RowVersion { lsn, row }),
                None => rows.remove(key),
            };
            ControlFlow::Continue(())
        });
        assert!(result.unwrap().is_complete && rows == list_rows(lsn), "{bounds:?}");
    }

    pub fn get_history_limit(&self) -> HistoryLimit {
        HistoryLimit {
            lsn: self.watermark,
            tables: self.versions.keys().map(|key| (key.0, Vec::new())).collect(),
            retention_floor: Lsn::ZERO,
        }
    }

    pub fn save_checkpoint(&self) {
        let watermark = ReplayPosition { lsn: self.watermark, restart_lsn: self.watermark };
        self.store.save_checkpoint(|| Lineage { watermark, ..Lineage::default() }).unwrap();
        self.store.delete_unused_files();
    }

    pub fn list_layer_files(&self) -> Vec<PathBuf> {
        let paths = std::fs::read_dir(self.directory.path()).unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension().is_some_and(|extension| extension == "layer")).collect()
    }

    /// Applies the model's commits in (`base_lsn`, `end_lsn`].
    fn replay_commits(&self, store: &Store, base_lsn: Lsn, end_lsn: Lsn) {
        let mut commits = BTreeMap::<Lsn, Vec<Write<'_>>>::new();
        for ((table, key), versions) in &self.versions {
            for (&lsn, row) in versions.range(base_lsn.next()..).take_while(|(lsn, _)| **lsn <= end_lsn) {
                commits.entry(lsn).or_default().push(Write::new(*table, key, Replaced::Unknown, row.as_deref()));
            }
        }
        for (lsn, writes) in commits {
            store.apply_commits(&[(lsn, &writes.into_iter().collect())], &ShardSet::ALL);
            store.set_replay_position(ReplayPosition { lsn, restart_lsn: lsn });
        }
    }

    /// Makes `store` the fixture's, starting from the watermark. Returns the previous one.
    fn start_store(&mut self, store: Store) -> Store {
        store.set_replay_position(ReplayPosition { lsn: self.watermark, restart_lsn: self.watermark });
        store.freeze_memory_table();
        store.serve_shards(&ShardSet::ALL, self.watermark);
        self.replay_commits(&store, self.watermark, self.lsn);
        std::mem::replace(&mut self.store, store)
    }

    pub fn restart_store(&mut self) {
        let (store, saved) = Store::open(self.options.clone()).unwrap();
        self.start_store(store);
        if let Some(saved) = saved {
            self.replay_commits(&saved.store, saved.position.lsn, self.watermark);
            saved.store.freeze_memory_table();
            while saved.store.flush_memory_table().unwrap() {}
            (0..20).for_each(|_| self.check_point_read());
            self.store.link_older_store(&saved.store, ShardSet::ALL, self.watermark);
        }
    }

    /// Replaces the store with an empty one that copies it.
    fn replace_with_copy(&mut self) {
        let directory = TempDir::new().unwrap();
        self.options.directory = directory.path().to_owned();
        let source = self.start_store(Store::open(self.options.clone()).unwrap().0).get_view();
        let horizon = source.get_horizon(&ShardSet::ALL).unwrap();
        let middle_lsn = Lsn(self.random.random_range(horizon.0..=self.watermark.0));
        for (base_lsn, lsn) in [(None, horizon), (Some(middle_lsn), self.watermark), (Some(horizon), middle_lsn)] {
            let mut writer = self.store.create_split_writer().unwrap();
            for table in source.summarize_layers(ShardSet::ALL, self.watermark).tables {
                let all_keys = ScanBounds::for_table(table, ShardSet::ALL, lsn, base_lsn.unwrap_or(lsn));
                let push_entry = |entry: Entry<'_>| {
                    writer.push_entry(table, entry).unwrap();
                    ControlFlow::Continue(())
                };
                let result = match base_lsn {
                    Some(base_lsn) => source.export_versions(&ScanBounds { base_lsn, ..all_keys }, push_entry),
                    None => source.export_cached_rows(&all_keys, push_entry),
                };
                assert!(result.unwrap().is_continue());
            }
            let lsn = base_lsn.map_or(self.watermark, |_| lsn);
            let versions = CopiedVersions { shards: ShardSet::ALL, base_lsn, lsn, limits: source.get_limits() };
            self.store.link_copied_layers(writer, versions).unwrap();
            (0..20).for_each(|_| self.check_point_read());
        }
        assert_eq!(self.store.get_view().get_max_horizon(), horizon);
        self.directory = directory;
    }

    pub fn load_resident_table(&mut self, table: TableId) {
        let mut writer = self.store.create_layer_writer().unwrap();
        for key in self.versions.keys().filter(|key| key.0 == table) {
            if let Some(RowVersion { lsn, row }) = self.get_expected_row(key, self.watermark) {
                writer.push_entry(table, Entry { key: &key.1, lsn, row: Some(&row) }).unwrap();
            }
        }
        assert!(self.store.add_resident_table(table, writer, self.watermark, ShardSet::ALL).unwrap());
    }

    /// Supplies the shards that the copy of `table` lacks, each row from a random LSN between `min_lsn` and the watermark.
    /// Returns whether the store accepts them.
    pub fn extend_resident_table(&mut self, table: TableId, min_lsn: Lsn) -> bool {
        let shards = ShardSet::ALL.subtract(&self.store.get_view().get_resident_shards(table));
        let mut writer = self.store.create_layer_writer().unwrap();
        for key in self.versions.keys().filter(|key| key.0 == table && shards.contains(ShardId::for_key(&key.1))) {
            let read_lsn = Lsn(self.random.random_range(min_lsn.0..=self.watermark.0));
            if let Some(RowVersion { lsn, row }) = self.get_expected_row(key, read_lsn) {
                writer.push_entry(table, Entry { key: &key.1, lsn, row: Some(&row) }).unwrap();
            }
        }
        let parts = vec![TransferredRows { writer, shards, min_lsn }];
        self.store.extend_resident_table(table, parts, self.watermark, ShardSet::ALL).is_ok()
    }

    /// Moves some shards away, misses a commit, and takes them back at the next watermark.
    pub fn reassign_shards(&mut self) {
        let shards: ShardSet = ShardId::iter_all().filter(|_| self.random.random()).collect();
        self.store.remove_shards(&shards);
        self.lsn = self.lsn.next();
        for (_, versions) in self.versions.iter_mut().filter(|(key, _)| shards.contains(ShardId::for_key(&key.1))) {
            versions.insert(self.lsn, Some(Bytes::from_static(b"missed")));
        }
        self.watermark = self.lsn;
        self.store.set_replay_position(ReplayPosition { lsn: self.lsn, restart_lsn: self.lsn });
        self.store.serve_shards(&shards, self.watermark);
    }

    pub fn flush_and_evict(&mut self) {
        while self.store.flush_memory_table().unwrap() {}
        while self.store.needs_eviction() && self.store.evict_oldest_layer(self.watermark) {}
        self.store.delete_unused_files();
    }

    pub fn run_random_step(&mut self) {
        match self.random.random_range(0..1000) {
            0..300 => self.commit_writes(8, false),
            300..305 => self.commit_writes(100, true),
            305..345 => self.flush_and_evict(),
            345..365 => drop(self.store.merge_layers(&self.get_history_limit()).unwrap()),
            365..385 => self.watermark = Lsn(self.random.random_range(self.watermark.0..=self.lsn.0)),
            385..397 => drop(self.store.evict_oldest_layer(self.watermark)),
            397..400 => self.load_resident_table(TableId(0)),
            400 => self.store.evict_through(self.watermark),
            401 => self.reassign_shards(),
            402..450 => self.check_range_read(),
            450..520 => self.check_row_scan(),
            520..530 => self.delete_adjacent_keys(),
            530..545 => drop(self.store.purge_layer(&self.get_history_limit(), SystemTime::now()).unwrap()),
            545..548 => {
                let start_time = SystemTime::now();
                while self.store.purge_layer(&self.get_history_limit(), start_time).unwrap() {}
            }
            548..560 => self.save_checkpoint(),
            560..564 => self.restart_store(),
            564..566 => self.replace_with_copy(),
            566..572 => drop(self.store.evict_nonresident_rows(self.watermark).unwrap()),
            572..574 => self.store.begin_purge(self.watermark),
            574..586 => drop(self.store.continue_purge(&self.get_history_limit()).unwrap()),
            586 => self.skip_commit(),
            587..640 => self.check_read_below_horizon(),
            _ => self.check_point_read(),
        }
    }
}
