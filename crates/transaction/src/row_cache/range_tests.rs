//! Compares cached ranges with a model that keeps every version of a table.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use waterline_protocol::changed_keys::{ChangedKeys, RecentChanges, iter_changed_keys};
use waterline_protocol::key_scopes::{ScopeKind, ScopeLog};
use waterline_protocol::log::ReadPosition;
use waterline_types::key::get_prefix_end;
use waterline_types::{Commit, Direction, KeyBuilder, KeyRange, Replaced, SortOrder, Write};

use super::tests::StopOnDrop;
use super::*;
use crate::request::ScanSpec;
use crate::row_batch::RowBatchBuilder;
use crate::{Origin, RowRef, ScanOptions};

/// Both are in one table group.
const TABLES: [TableId; 2] = [TableId(TableId::FIRST_USER.0 + 1), TableId(TableId::FIRST_USER.0 + 65)];

fn encode_key(values: &[i64]) -> Bytes {
    let mut key = KeyBuilder::new();
    values.iter().fold(&mut key, |key, &value| key.push_int(value, SortOrder::ASCENDING)).to_bytes()
}

/// The values cross zero, block boundaries and changes of the encoded length.
fn draw_values(random: &mut StdRng) -> [i64; 2] {
    let first_value = [-40, 0, 230, i64::MAX - 70][random.random_range(0..4)] + random.random_range(0..=70);
    [first_value, random.random_range(30..34)]
}

fn draw_range(random: &mut StdRng) -> KeyRange {
    let (values, depth) = (draw_values(random), random.random_range(1..=2));
    let mut end_values = values;
    end_values[depth - 1] = values[depth - 1].saturating_add([0, 0, 1, 40][random.random_range(0..4)]);
    let mut draw_bound = |values: [i64; 2], open_bound, inclusive_probability| match encode_key(&values[..depth]) {
        _ if random.random_bool(0.1) => open_bound,
        key if random.random_bool(inclusive_probability) => key,
        key => get_prefix_end(&key),
    };
    KeyRange {
        start: draw_bound(values, KeyRange::ALL.start, 0.8),
        end: draw_bound(end_values, KeyRange::ALL.end, 0.2),
    }
}

fn draw_scan(random: &mut StdRng, lsn: u64) -> ScanSpec {
    let options = ScanOptions {
        direction: if random.random_bool(0.3) { Direction::Backward } else { Direction::Forward },
        row_count_hint: random.random_bool(0.6).then(|| random.random_range(1..30)),
        columns: random.random_bool(0.2).then(|| vec![random.random_range(0..2)]),
        ..ScanOptions::default()
    };
    let range = std::iter::repeat_with(|| draw_range(random)).find(|range| !range.is_empty()).unwrap();
    ScanSpec { table: TABLES[usize::from(random.random_bool(0.1))], range, lsn: Lsn(lsn), options }
}

/// One byte for each of two columns.
fn build_row(lsn: Lsn) -> [u8; 2] {
    [1 + (lsn.0 % 250) as u8, 1 + (lsn.0 / 250) as u8]
}

struct Model {
    /// The commit at index `i` has the LSN `i + 1`.
    commits: Vec<Commit>,
    /// Each key's writes, and whether they left a row.
    versions: BTreeMap<(TableId, Bytes), Vec<(Lsn, bool)>>,
}

impl Model {
    fn generate(random: &mut StdRng, commit_count: u64) -> Self {
        let mut model = Self { commits: Vec::new(), versions: BTreeMap::new() };
        for lsn in (1..=commit_count).map(Lsn) {
            let (table, row) = (TABLES[usize::from(random.random_bool(0.3))], build_row(lsn));
            let draw_write = |_| (encode_key(&draw_values(random)), random.random_bool(0.6));
            let writes: BTreeMap<_, _> = (0..2).map(draw_write).collect();
            let mut commit = Commit { tables: [table][..].into(), ..Commit::default() };
            // A large commit lists no key.
            if random.random_bool(0.005) {
                commit.intent_count = 1;
            } else {
                let writes = writes.iter().map(|(key, has_row)| (key, has_row.then_some(&row[..])));
                commit.writes = writes.map(|(key, row)| Write::new(table, key, Replaced::Nothing, row)).collect();
            }
            model.commits.push(commit);
            writes
                .into_iter()
                .for_each(|(key, has_row)| model.versions.entry((table, key)).or_default().push((lsn, has_row)));
        }
        model
    }

    fn list_rows(&self, ScanSpec { table, range, lsn, options }: &ScanSpec) -> Vec<(&[u8], Lsn)> {
        let keys = self.versions.range((*table, range.start.clone())..(*table, range.end.clone()));
        let rows = keys.filter_map(|((_, key), versions)| {
            let &(version_lsn, has_row) = versions.iter().rfind(|(version_lsn, _)| version_lsn <= lsn)?;
            has_row.then_some((&key[..], version_lsn))
        });
        if options.direction == Direction::Forward { rows.collect() } else { rows.rev().collect() }
    }

    fn fill_cache(&self, writer: &RowCacheWriter, spec: &ScanSpec, is_reduced: bool) {
        let (rows, mut builder) = (self.list_rows(spec), RowBatchBuilder::default());
        let max_count = spec.options.row_count_hint.map_or(100, |count| count as usize);
        for &(key, lsn) in rows.iter().take(max_count) {
            let mut row = build_row(lsn);
            if let (true, Some(columns)) = (is_reduced, &spec.options.columns) {
                row[usize::from(1 - columns[0])] = 0;
            }
            builder.push(RowRef { key, origin: Origin::Committed(lsn), row: &row });
        }
        writer.insert_scan(spec, &builder.finish(), BatchExtent { is_last: rows.len() <= max_count, is_reduced });
    }

    /// Returns the part of the scan that `cached` answers, at `lsn`.
    fn list_answered_rows(&self, spec: &ScanSpec, cached: &CachedRows, lsn: Lsn) -> Vec<(&[u8], Lsn)> {
        let mut rows = self.list_rows(&ScanSpec { lsn, ..spec.clone() });
        rows.retain(|(key, _)| !cached.remaining_range.contains(key));
        rows
    }

    /// Returns the cache's answer to the scan.
    fn check_scan(&self, cache: &RowCache, spec: &ScanSpec) -> Option<CachedRows> {
        let cached = cache.read_range(spec.table, &spec.range, &spec.options, spec.lsn)?;
        let expected_rows = self.list_answered_rows(spec, &cached, spec.lsn);
        let rows: Vec<_> = RowRef::decode_all(cached.rows.as_bytes()).collect();
        assert_eq!(rows.len(), expected_rows.len(), "{spec:?}");
        for (row, (key, lsn)) in rows.into_iter().zip(expected_rows) {
            assert_eq!((row.key, row.origin), (key, Origin::Committed(lsn)), "{spec:?}");
            for &column in spec.options.columns.as_deref().unwrap_or(&[0, 1]) {
                assert_eq!(row.row[usize::from(column)], build_row(lsn)[usize::from(column)], "{spec:?}");
            }
        }
        Some(cached)
    }
}

/// The log leader's histories.
struct Leader {
    lsn: Lsn,
    changes: RecentChanges,
    scopes: ScopeLog,
}

impl Leader {
    fn new(lsn: Lsn) -> Self {
        Self { lsn, changes: RecentChanges::new(lsn, 64), scopes: ScopeLog::new(64) }
    }

    fn append_commit(&mut self, commit: &Commit) {
        self.lsn = self.lsn.next();
        self.changes.push_commit(self.lsn, &commit.get_summary(), iter_changed_keys(&commit.writes, &[]));
        self.scopes.push_commit(self.lsn, commit);
    }

    fn send_changes(&self, writer: &RowCacheWriter, kinds: &[ScopeKind], after: Lsn, through: Lsn) {
        let keys = self.changes.get_changes(after, through);
        let scopes = self.scopes.get_changes(kinds, after, through, &self.changes);
        let position = ReadPosition { lsn: through, ..ReadPosition::default() };
        writer.advance_to(&position, keys.as_ref().map(ChangedKeys::iter), (kinds, &scopes));
    }
}

/// Fills arrive late and early, subscriptions and leaders change, replies overlap and have gaps, the ring wraps, and a reader
/// runs on another mapping throughout. Earlier hits are validated at the leader and at the cache.
#[test]
fn every_hit_has_the_rows_at_the_requested_position() {
    let mut random = StdRng::seed_from_u64(1);
    let model = Model::generate(&mut random, 6000);
    let writer = RowCacheWriter::create(0, Some(1)).unwrap();
    let draw_recent_scan = |random: &mut StdRng, position: Lsn| {
        let lsn = (position.0 + [0, 0, 0, 0, 2][random.random_range(0..5)])
            .saturating_sub(random.random_range(0..20) / 16 * random.random_range(0..30));
        draw_scan(random, lsn)
    };
    let (mut leader, mut kinds, is_done) = (Leader::new(Lsn::ZERO), Vec::new(), AtomicBool::new(false));
    let (mut hits, mut validation_count) = (Vec::new(), 0);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let (cache, mut random) = (RowCache::map_file(&writer.file).unwrap(), StdRng::seed_from_u64(2));
            while !is_done.load(Ordering::Relaxed) {
                model.check_scan(&cache, &draw_recent_scan(&mut random, cache.get_position()));
            }
        });
        let _stop_reader = StopOnDrop(&is_done);
        for commit in &model.commits {
            leader.append_commit(commit);
            if random.random_bool(0.5) {
                let inexact_indexes = Vec::from_iter(random.random_bool(0.2).then_some(0));
                let writes =
                    (0..).zip(commit.writes.iter()).map(|(index, write)| match inexact_indexes.contains(&index) {
                        true => Write { row: Some(&[0, 0]), ..write },
                        false => write,
                    });
                writer.insert_writes(&writes.collect(), inexact_indexes.into(), leader.lsn);
            }
            match random.random_range(0..500) {
                0 => leader = Leader::new(leader.lsn),
                1..30 => {
                    kinds = writer.review_subscriptions();
                    kinds.retain(|_| random.random_bool(0.9));
                }
                30..130 => leader.scopes.set_watched_kinds(kinds.iter().copied(), leader.lsn),
                _ => {}
            }
            if random.random_bool(0.6) {
                let after = Lsn(writer.cache.get_position().0.saturating_sub(random.random_range(0..3)));
                leader.send_changes(&writer, &kinds, after, Lsn(leader.lsn.0 - random.random_range(0..2)));
            }
            for _ in 0..8 {
                let spec = draw_recent_scan(&mut random, writer.cache.get_position());
                match model.check_scan(&writer.cache, &spec) {
                    Some(cached) => hits.push((spec, cached)),
                    None => model.fill_cache(&writer, &spec, random.random()),
                }
            }
            for (spec, cached) in hits.iter().rev().step_by(7).take(4) {
                let is_valid_at_leader =
                    cached.reads.iter().all(|read| leader.scopes.is_read_current(read, &leader.changes));
                let results = [
                    (is_valid_at_leader, leader.lsn),
                    (writer.validate_reads(&cached.reads), writer.cache.get_position()),
                ];
                for (_, lsn) in results.into_iter().filter(|&(is_valid, lsn)| is_valid && lsn > spec.lsn) {
                    assert_eq!(
                        model.list_answered_rows(spec, cached, lsn),
                        model.list_answered_rows(spec, cached, spec.lsn)
                    );
                    validation_count += 1;
                }
            }
        }
    });
    assert!(writer.cache.get_age(0) > 10 * writer.cache.get_ring().len() as u64, "the ring has not wrapped");
    assert!(hits.len() > 3000, "only {} scans hit the cache", hits.len());
    assert!(validation_count > 3000, "only {validation_count} validations passed");
}

#[test]
fn write_invalidates_only_its_scope_unless_it_is_an_own_write() {
    let (table, writer) = (TABLES[0], RowCacheWriter::create(1 << 20, Some(1)).unwrap());
    let mut leader = Leader::new(Lsn::ZERO);
    (1..=3).for_each(|value| writer.insert_absent_key(table, &encode_key(&[value]), Lsn::ZERO));
    let kinds = writer.review_subscriptions();
    leader.scopes.set_watched_kinds(kinds.iter().copied(), leader.lsn);
    let mut commit_insert = |value| {
        let writes = [Write::new(table, &encode_key(&[value]), Replaced::Nothing, Some(b"row"))].into_iter().collect();
        let (commit, after) = (Commit { writes, tables: [table][..].into(), ..Commit::default() }, leader.lsn);
        leader.append_commit(&commit);
        leader.send_changes(&writer, &kinds, after, leader.lsn);
        commit.writes
    };
    commit_insert(1);
    writer.insert_writes(&commit_insert(2), Default::default(), Lsn(2));
    let count_rows = |value, lsn| {
        let range = KeyRange::for_key(&encode_key(&[value]));
        let cached = writer.cache.read_range(table, &range, &ScanOptions::default(), Lsn(lsn))?;
        Some(RowRef::decode_all(cached.rows.as_bytes()).count())
    };
    assert_eq!([1, 2, 3].map(|value| count_rows(value, 2)), [None, Some(1), Some(0)]);
    assert_eq!([count_rows(1, 0), count_rows(3, 3)], [Some(0), None]);
}
