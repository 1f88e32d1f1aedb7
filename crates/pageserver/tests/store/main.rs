//! Checks the store's reads against a model, and bounds the work of its operations.

mod fixture;

use std::ops::{ControlFlow, Range};
use std::time::SystemTime;

use bytes::Bytes;
use waterline_pageserver::store::{CopiedVersions, DiskAccess, Entry, HistoryLimit, Lookup, ScanBounds};
use waterline_protocol::page::VersionLimits;
use waterline_types::{
    Direction, ErrorKind, KeyRange, Lsn, Replaced, Result, RowBuilder, ShardId, ShardSet, TableId, Value, Write,
};

use crate::fixture::{Fixture, build_key, build_read};

const TABLE: TableId = TableId(0);

/// Writes rows of 128 bytes that do not compress.
fn write_rows(fixture: &mut Fixture, ids: Range<i64>) {
    let uses_intents = ids.end - ids.start > 1000;
    let seed = fixture.lsn.0;
    let hash_word = |id: i64, index: u64| xxhash_rust::xxh3::xxh3_64_with_seed(&id.to_le_bytes(), 16 * seed + index);
    let build_row = |id| (0..16).flat_map(|index| hash_word(id, index).to_le_bytes()).collect();
    fixture.commit_rows(ids.map(|id| ((TABLE, build_key(id)), Some(build_row(id)))).collect(), uses_intents);
    fixture.watermark = fixture.lsn;
}

fn delete_rows(fixture: &mut Fixture, ids: Range<i64>) {
    fixture.commit_rows(ids.map(|id| ((TABLE, build_key(id)), None)).collect(), false);
    fixture.watermark = fixture.lsn;
}

fn count_local_rows(fixture: &Fixture, ids: Range<i64>) -> usize {
    let read_row = |id| fixture.store.get_view().read_row(&build_read(TABLE, &build_key(id), fixture.lsn)).unwrap();
    ids.filter(|&id| matches!(read_row(id), Lookup::Found(Some(_)))).count()
}

fn get_linked_bytes(fixture: &Fixture) -> u64 {
    fixture.store.get_usage(Lsn::MAX).linked_bytes
}

fn flush_all_rows(fixture: &mut Fixture) {
    fixture.store.freeze_memory_table();
    fixture.flush_and_evict();
}

#[test]
fn reads_match_the_model_through_maintenance_restarts_and_copies() {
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
        fixture.store.merge_layers(&HistoryLimit::default()).unwrap();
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
    let mut writer = store.create_split_writer().unwrap();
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
    while store.merge_layers(&HistoryLimit::default()).unwrap() {}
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

    fixture.watermark = fixture.lsn;
    while fixture.store.evict_oldest_layer(fixture.watermark) {}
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

#[test]
fn eviction_drops_only_the_excess_while_readers_hold_the_evicted_files() {
    const BUDGET_BYTES: u64 = 4 << 20;
    const HOT_ROW_COUNT: i64 = 2000;
    let mut fixture = Fixture::new(6, BUDGET_BYTES);
    let mut eviction_count = 0;
    for step in 0..1000 {
        write_rows(&mut fixture, 50 * step..50 * (step + 1));
        while fixture.store.flush_memory_table().unwrap() {}
        fixture.store.merge_layers(&HistoryLimit::default()).unwrap();
        let reader_view = fixture.store.get_view();
        let old_bytes = get_linked_bytes(&fixture);
        fixture.flush_and_evict();
        let evicted_bytes = old_bytes - get_linked_bytes(&fixture);
        assert!(evicted_bytes <= old_bytes.saturating_sub(fixture.options.eviction_bytes) + BUDGET_BYTES / 16);
        eviction_count += u32::from(evicted_bytes > 0);
        drop(reader_view);
        // The hot rows are never written again, and each is read in every tenth step.
        let first_id = step % 10 * HOT_ROW_COUNT / 10;
        count_local_rows(&fixture, first_id..first_id + HOT_ROW_COUNT / 10);
    }
    assert!(eviction_count >= 20, "{eviction_count} evictions");
    assert_eq!(count_local_rows(&fixture, 0..HOT_ROW_COUNT), HOT_ROW_COUNT as usize);
    assert_eq!(count_local_rows(&fixture, HOT_ROW_COUNT..2 * HOT_ROW_COUNT), 0);
}

#[test]
fn large_transaction_is_evicted_in_parts() {
    const BUDGET_BYTES: u64 = 4 << 20;
    let mut fixture = Fixture::new(11, BUDGET_BYTES);
    write_rows(&mut fixture, 0..22_000);
    fixture.flush_and_evict();
    assert!(get_linked_bytes(&fixture) > fixture.options.eviction_bytes - BUDGET_BYTES / 15);
    assert_eq!(count_local_rows(&fixture, 0..1000), 0);
    assert_eq!(count_local_rows(&fixture, 6000..22_000), 16_000);
}

#[test]
fn ordered_limit_reads_only_the_layers_that_it_reaches() {
    let mut fixture = Fixture::new(12, 1 << 30);
    for step in 0..40 {
        write_rows(&mut fixture, 100 * step..100 * (step + 1));
        flush_all_rows(&mut fixture);
    }
    for (direction, expected_id) in [(Direction::Forward, 0), (Direction::Backward, 3999)] {
        let bounds = ScanBounds { direction, ..ScanBounds::for_table(TABLE, ShardSet::ALL, fixture.lsn, fixture.lsn) };
        let result = fixture.store.get_view().scan_versions(&bounds, |entry| {
            assert_eq!(entry.key, build_key(expected_id));
            Ok(ControlFlow::Break(()))
        });
        assert!(result.unwrap().is_break());
    }
    // The first page that a scan reads from a layer is cached, and takes about 9 KiB.
    assert!(fixture.store.get_usage(Lsn::MAX).page_cache_bytes < 20 * 1024);
}

#[test]
fn merges_drop_the_versions_below_the_history_limit() {
    let mut fixture = Fixture::new(7, 1 << 30);
    for _ in 0..500 {
        write_rows(&mut fixture, 0..100);
        fixture.flush_and_evict();
        while fixture.store.merge_layers(&fixture.get_history_limit()).unwrap() {}
    }
    // All versions would take 7 MB.
    assert!(get_linked_bytes(&fixture) < 200_000);
    assert_eq!(count_local_rows(&fixture, 0..100), 100);
    let old_read = fixture.store.get_view().read_row(&build_read(TABLE, &build_key(0), Lsn(10)));
    assert_eq!(old_read.unwrap_err().kind, ErrorKind::BelowHorizon);
}

#[test]
fn purge_removes_deleted_rows_their_keys_and_dropped_tables_from_the_files() {
    let mut fixture = Fixture::new(8, 1 << 30);
    let texts: [&[u8]; 3] = [b"deleted-key", b"jumpy-row-value", b"of-a-table-now-gone"];
    let [key, row, dropped_row] = texts.map(Bytes::from_static);
    let key = (TABLE, Bytes::from([&build_key(5)[..], &key].concat()));
    fixture.commit_rows([(key.clone(), Some(row)), ((TableId(1), build_key(0)), Some(dropped_row))].into(), true);
    write_rows(&mut fixture, 0..10);
    fixture.load_resident_table(TABLE);
    fixture.commit_rows([(key, None)].into(), true);
    let count_stored_texts = |fixture: &Fixture| {
        let bytes: Vec<u8> = fixture.list_layer_files().iter().flat_map(|path| std::fs::read(path).unwrap()).collect();
        texts.iter().filter(|text| bytes.windows(text.len()).any(|window| window == **text)).count()
    };
    assert_eq!(count_stored_texts(&fixture), 3);

    let start_time = SystemTime::now();
    let limit = HistoryLimit { lsn: fixture.lsn, tables: [(TABLE, Vec::new())].into(), ..HistoryLimit::default() };
    while fixture.store.purge_layer(&limit, start_time).unwrap() {}
    fixture.store.delete_unused_files();
    assert_eq!(count_stored_texts(&fixture), 0);
    assert_eq!(count_local_rows(&fixture, 0..10), 10);
    assert!(fixture.store.get_view().get_resident_lsn(TABLE, &ShardSet::ALL).is_some());
}

#[test]
fn purge_without_a_history_limit_leaves_the_layers_due() {
    let mut fixture = Fixture::new(11, 1 << 30);
    write_rows(&mut fixture, 0..10);
    flush_all_rows(&mut fixture);
    let start_time = SystemTime::now();
    assert!(!fixture.store.purge_layer(&HistoryLimit::default(), start_time).unwrap());
    assert!(fixture.store.purge_layer(&fixture.get_history_limit(), start_time).unwrap());
}

#[test]
fn requested_purge_waits_for_a_flush_and_rewrites_each_earlier_layer_once() {
    let mut fixture = Fixture::new(12, 1 << 30);
    write_rows(&mut fixture, 0..100);
    flush_all_rows(&mut fixture);
    delete_rows(&mut fixture, 1..100);
    fixture.store.begin_purge(fixture.lsn);
    let limit = fixture.get_history_limit();
    assert!(fixture.store.continue_purge(&limit).unwrap());
    assert!(!fixture.store.continue_purge(&limit).unwrap() && !fixture.store.is_purge_complete(limit.lsn));

    write_rows(&mut fixture, 0..1);
    flush_all_rows(&mut fixture);
    assert!(fixture.store.continue_purge(&limit).unwrap());
    assert!(!fixture.store.continue_purge(&limit).unwrap() && fixture.store.is_purge_complete(limit.lsn));
    assert!(get_linked_bytes(&fixture) < 2000);
    assert_eq!(count_local_rows(&fixture, 0..100), 1);
}

#[test]
fn purged_file_counts_as_unlinked_until_it_is_deleted() {
    let mut fixture = Fixture::new(16, 1 << 30);
    write_rows(&mut fixture, 0..100);
    flush_all_rows(&mut fixture);
    let (store, reader_view) = (&fixture.store, fixture.store.get_view());
    store.begin_purge(fixture.lsn);
    while store.continue_purge(&fixture.get_history_limit()).unwrap() {}
    let end_file_id = store.get_next_file_id();
    let _later_writer = store.create_layer_writer().unwrap();
    store.delete_unused_files();
    assert!(store.is_purge_complete(fixture.lsn) && store.has_unlinked_file(end_file_id));
    drop(reader_view);
    assert!(store.has_unlinked_file(end_file_id));
    store.delete_unused_files();
    assert!(!store.has_unlinked_file(end_file_id));
}

/// Writes `row_count` rows of 8 KiB that do not compress.
fn push_wide_rows(row_count: i64, mut push_entry: impl FnMut(Entry<'_>) -> Result<()>) -> Result<()> {
    let row: Vec<u8> =
        (0..1024u64).flat_map(|index| xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes()).to_le_bytes()).collect();
    (0..row_count).try_for_each(|id| push_entry(Entry { key: &build_key(id), lsn: Lsn::ZERO, row: Some(&row) }))
}

#[test]
fn large_transaction_gets_the_space_of_a_failed_rewrite() {
    let store = &Fixture::new(17, 4 << 20).store;
    let mut rewrite = store.create_layer_writer().unwrap();
    assert_eq!(push_wide_rows(1000, |entry| rewrite.push_entry(TABLE, entry)).unwrap_err().kind, ErrorKind::DiskFull);
    drop(rewrite);
    let mut intents = store.create_split_writer().unwrap();
    push_wide_rows(400, |entry| intents.push_entry(TABLE, entry)).unwrap();
}

#[test]
fn purge_without_space_keeps_a_resident_table() {
    let mut fixture = Fixture::new(18, 8 << 20);
    write_rows(&mut fixture, 0..5000);
    fixture.store.evict_through(fixture.lsn);
    fixture.load_resident_table(TABLE);
    delete_rows(&mut fixture, 0..1);
    flush_all_rows(&mut fixture);
    let (store, limit) = (&fixture.store, fixture.get_history_limit());
    let mut other_writer = store.create_layer_writer().unwrap();
    push_wide_rows(2000, |entry| other_writer.push_entry(TABLE, entry)).unwrap_err();
    store.begin_purge(fixture.lsn);
    assert_eq!(store.continue_purge(&limit).unwrap_err().kind, ErrorKind::DiskFull);
    drop(other_writer);
    store.delete_unused_files();
    while store.continue_purge(&limit).unwrap() {}
    assert!(store.is_purge_complete(limit.lsn) && store.get_view().get_resident_lsn(TABLE, &ShardSet::ALL).is_some());
}

#[test]
fn purge_removes_a_dropped_column_from_layers_and_resident_copies() {
    const SECRET: &[u8] = b"jumpy-dropped-value";
    let mut fixture = Fixture::new(10, 1 << 30);
    let build_row = |value| RowBuilder::new().push(Value::Int(1)).push(value).push(Value::Bytes(b"kept")).to_bytes();
    fixture.commit_rows([((TABLE, build_key(1)), Some(build_row(Value::Bytes(SECRET))))].into(), true);
    fixture.watermark = fixture.lsn;
    fixture.load_resident_table(TABLE);
    let count_marked_files = |fixture: &Fixture| {
        let contents = fixture.list_layer_files().into_iter().map(|path| std::fs::read(path).unwrap());
        contents.filter(|bytes| bytes.windows(SECRET.len()).any(|window| window == SECRET)).count()
    };
    assert_eq!(count_marked_files(&fixture), 2);

    let start_time = SystemTime::now();
    let limit = HistoryLimit { lsn: fixture.lsn, tables: [(TABLE, vec![1])].into(), ..HistoryLimit::default() };
    while fixture.store.purge_layer(&limit, start_time).unwrap() {}
    fixture.store.delete_unused_files();
    assert_eq!(count_marked_files(&fixture), 0);
    assert!(fixture.store.evict_oldest_layer(fixture.lsn));
    let mut rows = Vec::new();
    let bounds = ScanBounds::for_table(TABLE, ShardSet::ALL, fixture.lsn, fixture.lsn);
    let collect_row = |entry: Entry<'_>| {
        rows.extend(entry.row.map(Bytes::copy_from_slice));
        ControlFlow::Continue(())
    };
    fixture.store.get_view().scan_rows(&bounds, Lsn::ZERO, collect_row).unwrap();
    assert_eq!(rows, [build_row(Value::Null)]);
}

#[test]
fn head_of_a_queue_costs_the_same_after_any_number_of_deletions() {
    let mut fixture = Fixture::new(9, 1 << 30);
    let find_head = |fixture: &Fixture, lsn: Lsn, expected_id: i64| {
        let bounds = ScanBounds::for_table(TABLE, ShardSet::ALL, lsn, lsn);
        let result = fixture.store.get_view().scan_rows(&bounds, Lsn::ZERO, |entry| {
            assert_eq!(entry.key, build_key(expected_id));
            ControlFlow::Break(())
        });
        assert!(!result.as_ref().unwrap().is_complete);
        result.unwrap().examined_deletion_count
    };
    write_rows(&mut fixture, 0..200);
    for id in 0..5000 {
        assert!(find_head(&fixture, fixture.lsn, id) <= 32, "job {id}");
        // A snapshot from 100 jobs ago cannot use the newest range, but it can use an earlier one.
        if id % 1000 == 999 {
            assert!(find_head(&fixture, Lsn(fixture.lsn.0 - 200), id - 100) <= 400, "job {id}");
        }
        delete_rows(&mut fixture, id..id + 1);
        write_rows(&mut fixture, id + 200..id + 201);
        fixture.flush_and_evict();
    }
    write_rows(&mut fixture, 1234..1235);
    assert_eq!(find_head(&fixture, fixture.lsn, 1234), 0);
}

#[test]
fn restart_keeps_the_layers_unless_the_checkpoint_or_a_footer_is_damaged() {
    let damage_functions: [fn(&Fixture); 5] = [
        |_| (),
        |fixture| std::fs::remove_file(&fixture.list_layer_files()[0]).unwrap(),
        |fixture| assert!(std::fs::copy(&fixture.list_layer_files()[0], &fixture.list_layer_files()[1]).is_ok()),
        |fixture| {
            let file = std::fs::File::options().write(true).open(&fixture.list_layer_files()[0]).unwrap();
            file.set_len(file.metadata().unwrap().len() - 1).unwrap();
        },
        |fixture| {
            let path = fixture.directory.path().join("checkpoint");
            let mut bytes = std::fs::read(&path).unwrap();
            bytes[20] ^= 1;
            std::fs::write(path, bytes).unwrap();
        },
    ];
    for (index, damage_disk) in damage_functions.into_iter().enumerate() {
        let mut fixture = Fixture::new(10, 1 << 30);
        (10..30).for_each(|step| write_rows(&mut fixture, 100 * step..100 * (step + 1)));
        flush_all_rows(&mut fixture);
        write_rows(&mut fixture, 3000..3100);
        fixture.save_checkpoint();
        damage_disk(&fixture);
        fixture.restart_store();
        assert_eq!(count_local_rows(&fixture, 1000..3100), if index == 0 { 2100 } else { 0 });
        assert_eq!(fixture.list_layer_files().is_empty(), index > 0);
    }
}

/// Makes `fixture` a new replica of the shard of row 1000, which it copies while a memory table is frozen.
fn copy_first_row(fixture: &mut Fixture, purged_lsn: Lsn) -> ShardId {
    let key = build_key(1000);
    let shards = ShardSet::from_iter([ShardId::for_key(&key)]);
    write_rows(fixture, 1000..1001);
    flush_all_rows(fixture);
    write_rows(fixture, 1001..1020);
    fixture.store.remove_shards(&shards);
    fixture.store.serve_shards(&shards, fixture.lsn);
    let mut writer = fixture.store.create_split_writer().unwrap();
    let row = fixture.versions[&(TABLE, key.clone())][&Lsn(1)].as_deref();
    writer.push_entry(TABLE, Entry { key: &key, lsn: Lsn(1), row }).unwrap();
    let limits = VersionLimits { history_lsn: purged_lsn, purged_lsn };
    let versions = CopiedVersions { shards, base_lsn: Some(Lsn::ZERO), lsn: fixture.lsn, limits };
    fixture.store.link_copied_layers(writer, versions).unwrap();
    ShardId::for_key(&key)
}

#[test]
fn checkpoint_has_the_layers_that_were_copied_while_a_memory_table_was_frozen() {
    let mut fixture = Fixture::new(13, 1 << 30);
    copy_first_row(&mut fixture, Lsn::ZERO);
    fixture.save_checkpoint();
    fixture.restart_store();
    assert_eq!(count_local_rows(&fixture, 1000..1020), 20);
}

/// Without layers, versions 2 and 3 have the same body.
#[test]
fn checkpoint_of_format_version_2_is_not_trusted() {
    for version in [2, 3] {
        let fixture = Fixture::new(15, 1 << 30);
        fixture.save_checkpoint();
        let path = fixture.directory.path().join("checkpoint");
        let mut bytes = std::fs::read(&path).unwrap();
        bytes.truncate(bytes.len() - 4);
        bytes["WLSTACK".len()] = version;
        bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
        std::fs::write(path, bytes).unwrap();
        assert_eq!(
            waterline_pageserver::store::Store::open(fixture.options.clone()).unwrap().1.is_some(),
            version == 3
        );
    }
}

#[test]
fn no_second_source_is_linked_below_a_purged_deletion() {
    let mut fixture = Fixture::new(14, 1 << 30);
    let shard = copy_first_row(&mut fixture, Lsn(2));
    assert_eq!([1, 2].map(|lsn| fixture.store.get_view().can_link_older_versions(shard, Lsn(lsn))), [false, true]);
}

#[test]
fn resident_copy_is_exact_after_a_transfer_beside_writes() {
    let mut outcome_counts = [0; 2];
    for seed in 0..4 {
        let mut fixture = Fixture::new(seed, 1 << 30);
        for _ in 0..30 {
            fixture.reassign_shards();
            let min_lsn = fixture.watermark;
            (0..80).for_each(|_| fixture.run_random_step());
            let is_accepted = fixture.extend_resident_table(TABLE, min_lsn);
            assert!(!is_accepted || fixture.store.get_view().get_resident_shards(TABLE) == ShardSet::ALL);
            outcome_counts[usize::from(is_accepted)] += 1;
            (0..300).for_each(|_| fixture.run_random_step());
        }
    }
    assert!(outcome_counts.iter().all(|&count| count >= 10), "refused and accepted: {outcome_counts:?}");
}

#[test]
fn resident_copy_is_linked_although_a_shard_has_moved_away() {
    let fixture = Fixture::new(0, 1 << 30);
    let moved_shards = ShardSet::from_iter(ShardId::iter_all().take(1));
    let writer = fixture.store.create_layer_writer().unwrap();
    fixture.store.remove_shards(&moved_shards);
    assert!(fixture.store.add_resident_table(TABLE, writer, fixture.watermark, ShardSet::ALL).unwrap());
    assert_eq!(fixture.store.get_view().get_resident_shards(TABLE), ShardSet::ALL.subtract(&moved_shards));
}
