//! Specific races and failures, most of which have lost or doubled rows in other systems.

use std::collections::BTreeSet;
use std::ops::Range;

use object_store::ObjectStoreExt;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use waterline_columnar::FileId;
use waterline_columnar::manifest::rpc::MAX_DELETES_IN_MEMORY;
use waterline_columnar::manifest::{Edit, ManifestReader};
use waterline_transcoder::TargetStore;
use waterline_transcoder::fold::FoldPlan;
use waterline_types::{ErrorKind, Lsn, Record, Replaced, TableId, Write};

use crate::fixture::Fixture;
use crate::model::{Changes, encode_key};

const TABLE: TableId = TableId(64);

fn build_changes(keys: Range<i64>, value: Option<i64>) -> Changes {
    keys.map(|key| ((TABLE, key), value)).collect()
}

fn commit_and_fold(fixture: &mut Fixture, keys: Range<i64>, value: Option<i64>) {
    fixture.model.commit_changes(&build_changes(keys, value));
    fixture.fold_log();
}

fn create_loaded_fixture(row_count: i64) -> Fixture {
    let mut fixture = Fixture::new(&[TABLE]);
    fixture.fold_options.partition_bytes = 64 << 20;
    commit_and_fold(&mut fixture, 0..row_count, Some(1));
    fixture
}

#[test]
fn one_key_inserted_updated_deleted_and_reinserted_within_a_fold() {
    let mut fixture = create_loaded_fixture(10);
    for value in [Some(2), Some(3), None, Some(4), None, Some(5)] {
        fixture.model.commit_changes(&[((TABLE, 5), value), ((TABLE, 50), value)].into());
    }
    fixture.fold_log();
    fixture.check_positions(TABLE, 0..=fixture.model.get_lsn().0);
    let head = fixture.get_head();
    let bounds: BTreeSet<_> =
        head.tables[&TABLE].get_data_files().values().map(|file| (file.is_rewrite, file.min_key.clone())).collect();
    assert_eq!(bounds, [(false, encode_key(0)), (false, encode_key(50)), (true, encode_key(5))].into());
}

#[test]
fn intents_reach_files_only_with_their_commit() {
    let mut fixture = create_loaded_fixture(10);
    let (stored_files, lsn_before_intents) = (fixture.list_stored_files(), fixture.model.get_lsn().next());
    let committed = fixture.model.stream_intents(build_changes(5..1000, Some(2)), 100);
    let aborted = fixture.model.stream_intents(build_changes(1000..2000, Some(3)), 100);
    let fenced = fixture.model.stream_intents(build_changes(2000..3000, Some(4)), 100);
    fixture.fold_log();
    assert_eq!(fixture.get_head().watermark, fixture.model.get_lsn());
    assert_eq!(fixture.get_head().get_restart_lsn(), lsn_before_intents);
    fixture.model.abort_intents(aborted);
    fixture.model.fence_session(fenced);
    fixture.fold_log();
    assert_eq!(fixture.list_stored_files(), stored_files);

    fixture.restart_transcoder();
    fixture.model.commit_intents(committed);
    fixture.fold_log();
    assert_eq!(fixture.get_head().get_restart_lsn(), fixture.model.get_lsn());
    fixture.check_positions(TABLE, 0..=fixture.model.get_lsn().0);
}

#[test]
fn compaction_that_missed_a_delete_is_refused_until_it_carries_it() {
    let mut fixture = create_loaded_fixture(100);
    let mut job = fixture.start_job(&fixture.plan_full_merge(TABLE));
    let stale_edit = fixture.prepare_compaction(&mut job).unwrap();
    commit_and_fold(&mut fixture, 10..11, Some(2));
    commit_and_fold(&mut fixture, 20..21, None);
    assert_eq!(fixture.commit_edit(stale_edit).unwrap_err().kind, ErrorKind::SerializationFailure);
    fixture.check_watermark(TABLE);
    let edit = fixture.prepare_compaction(&mut job).unwrap();
    fixture.commit_edit(edit.clone()).unwrap();
    fixture.check_watermark(TABLE);
    assert_eq!(fixture.commit_edit(edit).unwrap_err().kind, ErrorKind::SerializationFailure);
}

#[test]
fn fold_prepared_against_compacted_files_is_refused() {
    let mut fixture = create_loaded_fixture(100);
    fixture.model.commit_changes(&build_changes(10..12, Some(2)));
    let input = fixture.take_fold();
    let stale_edit = fixture.prepare_fold(&input);
    fixture.run_job(&fixture.plan_full_merge(TABLE));
    assert_eq!(fixture.commit_edit(stale_edit).unwrap_err().kind, ErrorKind::SerializationFailure);
    let edit = fixture.prepare_fold(&input);
    fixture.commit_edit(edit.clone()).unwrap();
    fixture.check_watermark(TABLE);
    assert_eq!(fixture.commit_edit(edit).unwrap_err().kind, ErrorKind::SerializationFailure);
}

#[test]
fn positions_stay_correct_after_whole_pages_are_deleted() {
    let mut fixture = create_loaded_fixture(30_000);
    commit_and_fold(&mut fixture, 4000..20_000, None);
    let mut job = fixture.start_job(&fixture.plan_full_merge(TABLE));
    commit_and_fold(&mut fixture, 20_000..20_001, None);
    commit_and_fold(&mut fixture, 29_999..30_000, Some(2));
    let edit = fixture.prepare_compaction(&mut job).unwrap();
    fixture.commit_edit(edit).unwrap();
    fixture.check_watermark(TABLE);
}

#[test]
fn collection_with_no_grace_period_spares_leased_and_unpublished_files() {
    let mut fixture = create_loaded_fixture(100);
    let leased_lsn = fixture.model.get_lsn();
    commit_and_fold(&mut fixture, 0..50, Some(2));
    fixture.run_job(&fixture.plan_full_merge(TABLE));
    let abandoned_edit = fixture.prepare_compaction(&mut fixture.start_job(&fixture.plan_full_merge(TABLE))).unwrap();
    fixture.min_new_file_id = FileId::generate();
    let mut running_job = fixture.start_job(&fixture.plan_full_merge(TABLE));
    commit_and_fold(&mut fixture, 100..101, Some(3));
    fixture.collect_garbage(leased_lsn);
    fixture.check_positions(TABLE, leased_lsn.0..=fixture.model.get_lsn().0);

    fixture.collect_garbage(Lsn::MAX);
    let reader = ManifestReader::new(fixture.target.store.clone());
    assert_eq!(fixture.runtime.block_on(reader.load_for_lsn(leased_lsn)).unwrap_err().kind, ErrorKind::SnapshotTooOld);
    assert_eq!(fixture.commit_edit(abandoned_edit).unwrap_err().kind, ErrorKind::SnapshotTooOld);
    let edit = fixture.prepare_compaction(&mut running_job).unwrap();
    fixture.commit_edit(edit).unwrap();
    fixture.check_watermark(TABLE);

    fixture.min_new_file_id = FileId::generate();
    commit_and_fold(&mut fixture, 101..102, Some(3));
    fixture.collect_garbage(Lsn::MAX);
    assert_eq!(fixture.list_stored_files(), fixture.get_head().iter_files().map(|file| file.name.id).collect());
}

#[test]
fn dropped_table_is_readable_before_the_drop_and_then_collected() {
    let mut fixture = create_loaded_fixture(100);
    fixture.model.commit_changes(&build_changes(0..10, Some(2)));
    fixture.model.drop_table(TABLE);
    fixture.fold_log();
    fixture.min_new_file_id = FileId::generate();
    fixture.commit_edit(Edit::Fence).unwrap();
    fixture.check_positions(TABLE, 0..=fixture.model.get_lsn().0);
    fixture.model.create_table(TableId(65));
    fixture.fold_log();
    fixture.collect_garbage(Lsn::MAX);
    assert_eq!(fixture.list_stored_files(), BTreeSet::new());
}

#[test]
fn overlap_and_delete_files_stay_bounded_for_random_keys() {
    let mut fixture = create_loaded_fixture(1);
    fixture.target_file_bytes = 48 << 10;
    let mut random = StdRng::seed_from_u64(1);
    let mut keys = vec![0];
    for _ in 0..200 {
        let mut changes: Changes =
            (0..10).map(|_| ((TABLE, keys[random.random_range(0..keys.len())]), Some(2))).collect();
        keys.extend((0..500).map(|_| random.random::<i64>()));
        changes.extend(keys[keys.len() - 500..].iter().map(|&key| ((TABLE, key), Some(key))));
        fixture.model.commit_changes(&changes);
        fixture.fold_log();
        fixture.compact_until_idle();
    }
    fixture.check_watermark(TABLE);
    let files = fixture.get_head().tables[&TABLE].clone();
    let count_overlap = |&key: &i64| {
        let mut file_count = 0;
        files.visit_files_containing(&encode_key(key), |file| file_count += usize::from(!file.is_rewrite));
        file_count
    };
    let max_overlap = keys.iter().step_by(100).map(count_overlap).max().unwrap();
    let data_file_count = files.get_data_files().len();
    assert!(data_file_count > 60 && max_overlap <= 16, "{max_overlap} of {data_file_count} files contain one key");
    assert!(files.get_data_files().keys().all(|&id| files.iter_delete_files_for(id).count() <= 8));
}

#[test]
fn large_files_of_increasing_keys_are_not_rewritten() {
    let mut fixture = create_loaded_fixture(1);
    fixture.target_file_bytes = 64 << 10;
    let mut large_files = BTreeSet::new();
    for index in 0..100 {
        let keys: Range<i64> = index * 300 + 1..(index + 1) * 300 + 1;
        fixture.model.commit_changes(&keys.map(|key| ((TABLE, key), Some(key.wrapping_mul(key << 40)))).collect());
        fixture.fold_log();
        fixture.compact_until_idle();
        let files = fixture.get_head().tables[&TABLE].get_data_files().clone();
        assert!(large_files.iter().all(|id| files.contains_key(id)));
        large_files.extend(files.values().filter(|file| file.info.size_bytes >= 16 << 10).map(|file| file.get_id()));
        assert!(files.len() < large_files.len() + 8);
    }
    assert!(large_files.len() > 1);
}

#[test]
fn write_that_replaces_a_missing_version_stops_the_fold_until_it_is_accepted() {
    let mut fixture = create_loaded_fixture(10);
    let lsn = fixture.model.commit_changes(&build_changes(9..11, Some(2)));
    let Some(Record::Commit(commit)) = fixture.model.log.last_mut() else { unreachable!() };
    commit.writes = commit.writes.iter().map(|write| Write { replaced: Replaced::Version(Lsn(1)), ..write }).collect();
    let input = fixture.take_fold();
    let plan = FoldPlan::new(&input, fixture.fold_options).unwrap();
    let error = plan.write_delete_files(&fixture.target, &fixture.get_head(), fixture.runtime.handle()).unwrap_err();
    assert!(error.kind == ErrorKind::Corrupt && error.message.contains(&format!("through_lsn = {lsn}")), "{error}");
    fixture.fold_options.accept_missing_versions_through_lsn = lsn;
    fixture.commit_edit(fixture.prepare_fold(&input)).unwrap();
    fixture.check_watermark(TABLE);
}

#[test]
fn merge_carries_more_deletes_than_fit_in_memory() {
    let delete_count = MAX_DELETES_IN_MEMORY as i64 + 1;
    let mut fixture = create_loaded_fixture(delete_count + 10);
    let mut job = fixture.start_job(&fixture.plan_full_merge(TABLE));
    commit_and_fold(&mut fixture, 0..delete_count, None);
    fixture.prepare_compaction(&mut job).unwrap();
    commit_and_fold(&mut fixture, delete_count..delete_count + 5, None);
    fixture.commit_edit(fixture.prepare_compaction(&mut job).unwrap()).unwrap();
    fixture.check_watermark(TABLE);
}

#[test]
fn folds_over_damaged_files_give_every_position_after_a_repair() {
    let mut key_delete_file_count = 0;
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut fixture = create_loaded_fixture(60);
        let (store, mut originals) = (fixture.target.store.clone(), Vec::new());
        for _ in 0..12 {
            let head = fixture.get_head();
            let file = head.iter_files().nth(random.random_range(0..head.get_file_count())).unwrap();
            let path = file.name.to_path();
            if originals.iter().all(|(damaged_path, _)| *damaged_path != path) {
                let bytes = fixture.runtime.block_on(store.get_range(&path, 0..file.size_bytes)).unwrap();
                fixture.runtime.block_on(store.delete(&path)).unwrap();
                if random.random() {
                    fixture.runtime.block_on(store.put(&path, vec![0; bytes.len()].into())).unwrap();
                }
                originals.push((path, bytes));
            }
            fixture.target = TargetStore::new(store.clone(), "s3://bucket".into(), 1 << 20);
            for _ in 0..3 {
                let draw_change =
                    |value| ((TABLE, random.random_range(0..80)), random.random_bool(0.6).then_some(value));
                fixture.model.commit_changes(&(0..8).map(draw_change).collect());
            }
            fixture.fold_log();
            key_delete_file_count += fixture.get_head().tables[&TABLE].iter_key_delete_files().count();
            if random.random_bool(0.4) {
                for (path, bytes) in originals.drain(..) {
                    fixture.runtime.block_on(store.put(&path, bytes.into())).unwrap();
                }
                if random.random() {
                    fixture.compact_until_idle();
                    assert_eq!(fixture.get_head().tables[&TABLE].iter_key_delete_files().count(), 0);
                }
                fixture.check_positions(TABLE, 0..=fixture.model.get_lsn().0);
            }
        }
    }
    assert!(key_delete_file_count > 0);
}

#[test]
fn merge_is_refused_once_an_input_has_key_deletes() {
    let mut fixture = create_loaded_fixture(100);
    let mut job = fixture.start_job(&fixture.plan_full_merge(TABLE));
    let stale_edit = fixture.prepare_compaction(&mut job).unwrap();
    let path = fixture.get_head().iter_files().next().unwrap().name.to_path();
    fixture.runtime.block_on(fixture.target.store.delete(&path)).unwrap();
    fixture.target.files.drop_pages();
    commit_and_fold(&mut fixture, 10..11, None);
    assert_eq!(fixture.commit_edit(stale_edit).unwrap_err().kind, ErrorKind::SerializationFailure);
    assert_eq!(fixture.prepare_compaction(&mut job).unwrap_err().kind, ErrorKind::Canceled);
}
