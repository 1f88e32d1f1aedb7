use std::sync::atomic::AtomicBool;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use waterline_protocol::changed_keys::ChangedItem;
use waterline_protocol::log::ReadPosition;

use super::*;

const TABLE: TableId = TableId(100);
const KEY_COUNT: u32 = 300;

const COLUMN_COUNT: usize = 3;

/// The record at `lsn` changes only this column.
fn get_changed_column(lsn: u64) -> ColumnMask {
    ColumnMask(1 << (lsn as usize % COLUMN_COUNT))
}

fn build_row(key: u32, version_lsn: Lsn) -> Vec<u8> {
    [key as u8, version_lsn.0 as u8].repeat(1 + version_lsn.0 as usize % 150)
}

/// The record at each LSN changes one key; all keys exist at LSN 0.
struct History(Vec<u32>);

impl History {
    fn get_version_lsn(&self, key: u32, lsn: u64) -> Lsn {
        Lsn(self.0[..lsn as usize]
            .iter()
            .rposition(|&changed_key| changed_key == key)
            .map_or(0, |index| index as u64 + 1))
    }
}

/// Fills arrive late and early, the ring wraps, and readers run on another mapping throughout.
#[test]
fn every_hit_has_the_columns_at_the_requested_position() {
    let mut random = StdRng::seed_from_u64(1);
    let history = History((0..60_000).map(|_| random.random_range(0..KEY_COUNT)).collect());
    let writer = RowCacheWriter::create(0, None).unwrap();
    let check_read = |cache: &RowCache, random: &mut StdRng| {
        let lsn = (cache.get_position().0 + random.random_range(0..25)).saturating_sub(20);
        let key = random.random_range(0..KEY_COUNT);
        let columns = ColumnMask(random.random_range(1..1 << COLUMN_COUNT));
        let version = cache.get_version_at(TABLE, &key.to_be_bytes(), columns, Lsn(lsn))?;
        assert!(version.lsn.0 <= lsn);
        let mut later_changes = (version.lsn.0 + 1..=lsn).filter(|&lsn| history.0[lsn as usize - 1] == key);
        assert!(later_changes.all(|lsn| !get_changed_column(lsn).intersects(columns)));
        assert_eq!(version.row, build_row(key, version.lsn));
        Some(())
    };
    let is_done = AtomicBool::new(false);
    let mut hit_count = 0;
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let (cache, mut random) = (RowCache::map_file(&writer.file).unwrap(), StdRng::seed_from_u64(2));
            while !is_done.load(Ordering::Relaxed) {
                check_read(&cache, &mut random);
            }
        });
        let _stop_reader = StopOnDrop(&is_done);
        for lsn in (10..59_000).step_by(10) {
            let position = ReadPosition { lsn: Lsn(lsn), ..ReadPosition::default() };
            // Pipelined replies overlap.
            let changes = (lsn.saturating_sub(random.random_range(9..30)).max(1)..=lsn).map(|lsn| {
                let hash = hash_table_key(TABLE, &history.0[lsn as usize - 1].to_be_bytes());
                (Lsn(lsn), ChangedItem::Key(hash, get_changed_column(lsn)))
            });
            writer.advance_to(
                &position,
                (random.random_range(0..200) > 0).then_some(changes),
                (&[], &Default::default()),
            );
            for _ in 0..20 {
                let (key, read_lsn) =
                    (random.random_range(0..KEY_COUNT), (lsn + random.random_range(0..100)).saturating_sub(70));
                let version_lsn = history.get_version_lsn(key, read_lsn);
                writer.insert_read(TABLE, &key.to_be_bytes(), version_lsn, &build_row(key, version_lsn), Lsn(read_lsn));
                hit_count += check_read(&writer.cache, &mut random).iter().count();
            }
        }
    });
    assert!(hit_count > 10_000, "only {hit_count} reads hit the cache");
}

#[test]
fn rows_stay_cached_exactly_while_they_are_read() {
    const HOT_KEY_COUNT: u32 = 100;
    let writer = RowCacheWriter::create(1 << 20, None).unwrap();
    let insert_row = |key: u32| writer.insert_read(TABLE, &key.to_be_bytes(), Lsn(1), &[key as u8; 1000], Lsn(1));
    let read_row = |key: u32| Some(writer.cache.get_newest_version(TABLE, &key.to_be_bytes(), ColumnMask::ALL)?.0.row);
    (0..HOT_KEY_COUNT).for_each(insert_row);
    for key in HOT_KEY_COUNT..10_000 {
        insert_row(key);
        for hot_key in (0..8).map(|index| (8 * key + index) % HOT_KEY_COUNT) {
            assert_eq!(read_row(hot_key).as_deref(), Some(&[hot_key as u8; 1000][..]), "after key {key}");
        }
    }
    (10_000..12_000).for_each(insert_row);
    assert_eq!((0..HOT_KEY_COUNT).filter_map(read_row).count(), 0);
}

pub(super) struct StopOnDrop<'a>(pub &'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
