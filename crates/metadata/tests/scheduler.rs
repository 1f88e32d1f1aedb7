//! The policy, reservations and publication lock of the compaction scheduler.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use waterline_columnar::manifest::Manifest;
use waterline_columnar::manifest::rpc::ClaimCompaction;
use waterline_columnar::{DataFile, DeleteFile, FileId, FileInfo, FileKind, FileName, LookupSections, TableFiles};
use waterline_metadata::planner::Policy;
use waterline_metadata::scheduler::Scheduler;
use waterline_types::{ClusterVersion, ErrorKind, Lsn, TableId};

const FOLD: FileId = FileId(1000);
const JOBS: [FileId; 3] = [FileId(2001), FileId(2002), FileId(2003)];
const START: Duration = Duration::ZERO;

fn create_policy() -> Policy {
    Policy::new(&Default::default(), "s3://bucket")
}

fn build_file(table: TableId, id: FileId, size_bytes: u64) -> Arc<DataFile> {
    let name = FileName { table, kind: FileKind::Data, id };
    let (min_lsn, max_lsn, directory, min_key, max_key, statistics) = Default::default();
    let info = FileInfo { name, size_bytes, row_count: 1, min_lsn, max_lsn, directory, pack: None, checksum: None };
    let (has_exceptional_values, level, is_rewrite) = Default::default();
    Arc::new(DataFile {
        info,
        min_key,
        max_key,
        statistics,
        has_exceptional_values,
        level,
        is_rewrite,
        lookup_sections: LookupSections::RowBlocks { size_bytes: 0, index_bytes: 0 },
        iceberg_columns: Some([].into()),
    })
}

/// Two tables that each need one merge.
fn build_manifest() -> Manifest {
    let mut manifest = Manifest { number: 1, watermark: Lsn(5), ..Default::default() };
    for table in [TableId(20_001), TableId(20_002)] {
        let mut files = TableFiles::default();
        for index in 0..8 {
            files.insert_data_file(build_file(table, FileId(u128::from(table.0) * 100 + index), 100_000));
        }
        manifest.tables.insert(table, Arc::new(files));
        Arc::make_mut(&mut manifest.control).tables.insert(table, Arc::default());
    }
    manifest
}

fn claim_job(scheduler: &mut Scheduler, job_id: FileId, now: Duration) -> bool {
    let (manifest, claim) = (build_manifest(), ClaimCompaction { job_id, max_input_bytes: u64::MAX });
    if let Some(reserved) = scheduler.begin_plan(&manifest, now) {
        assert!(scheduler.claim_job(claim, &manifest, now).is_none() && scheduler.has_pending_compaction(&manifest));
        scheduler.finish_plan(create_policy().plan_jobs(&manifest, &reserved, 0));
    }
    scheduler.claim_job(claim, &manifest, now).is_some()
}

fn create_scheduler_with_two_jobs() -> Scheduler {
    let mut scheduler = Scheduler::default();
    assert_eq!(JOBS.map(|job_id| claim_job(&mut scheduler, job_id, START)), [true, true, false]);
    scheduler
}

#[test]
fn inputs_of_an_unresponsive_compactor_are_given_to_another() {
    let mut scheduler = create_scheduler_with_two_jobs();
    assert_eq!(
        (scheduler.get_min_unpublished_file_id(START), scheduler.get_min_job_watermark(START)),
        (JOBS[0], Lsn(5))
    );
    scheduler.renew_job(JOBS[1], Duration::from_secs(4)).unwrap();
    let now = Duration::from_secs(6);
    assert_eq!(scheduler.renew_job(JOBS[0], now).unwrap_err().kind, ErrorKind::Canceled);
    assert_eq!(scheduler.get_min_unpublished_file_id(now), JOBS[1]);
    assert!(claim_job(&mut scheduler, JOBS[2], now));
    assert!(!claim_job(&mut scheduler, JOBS[0], now));
}

#[test]
fn folds_and_compactions_alternate() {
    let mut scheduler = create_scheduler_with_two_jobs();
    assert!(scheduler.request_fold_lock(FOLD, START));
    assert_eq!(scheduler.request_compaction_lock(JOBS[0], START), Ok(false));
    scheduler.finish_fold(START);
    // The job that waited goes before the next fold, and a job that asks later goes after it.
    assert!(!scheduler.request_fold_lock(FOLD, START));
    assert_eq!(scheduler.request_compaction_lock(JOBS[0], START), Ok(true));
    assert_eq!(scheduler.request_compaction_lock(JOBS[1], START), Ok(false));
    scheduler.finish_job(JOBS[0]);
    assert!(scheduler.request_fold_lock(FOLD, START));
}

#[test]
fn lock_of_a_paused_worker_expires() {
    let mut scheduler = create_scheduler_with_two_jobs();
    assert_eq!(scheduler.request_compaction_lock(JOBS[0], START), Ok(true));
    assert!(!scheduler.request_fold_lock(FOLD, Duration::from_secs(1)));
    assert!(scheduler.request_fold_lock(FOLD, Duration::from_secs(2)));
    assert_eq!(scheduler.request_compaction_lock(JOBS[1], Duration::from_secs(3)), Ok(false));
    assert_eq!(scheduler.request_compaction_lock(JOBS[1], Duration::from_secs(4)), Ok(true));
}

#[test]
fn small_files_stay_few_at_a_logarithmic_cost() {
    const FOLD_BYTES: u64 = 30_000;
    const FOLD_COUNT: u64 = 4000;
    let table = TableId(20_001);
    let policy = create_policy();
    let (mut manifest, mut files) = (build_manifest(), TableFiles::default());
    manifest.tables.clear();
    let (mut ids, mut written_bytes) = ((0..).map(FileId), 0);
    for _ in 0..FOLD_COUNT {
        files.insert_data_file(build_file(table, ids.next().unwrap(), FOLD_BYTES));
        manifest.tables.insert(table, Arc::new(files.clone()));
        for planned in policy.plan_jobs(&manifest, &BTreeSet::new(), 0) {
            assert!(planned.job.inputs.iter().all(|&id| files.remove_file(id)));
            files.insert_data_file(build_file(table, ids.next().unwrap(), planned.input_bytes));
            written_bytes += planned.input_bytes;
        }
        assert!(files.get_data_files().len() <= 12);
    }
    assert!(written_bytes < 6 * FOLD_COUNT * FOLD_BYTES, "{written_bytes} bytes were written");
}

#[test]
fn purge_delay_grows_with_the_database_up_to_28_days() {
    const HOUR_MS: u64 = 3_600_000;
    let table = TableId(20_001);
    let policy = create_policy();
    for (size_bytes, expected_delay_ms) in
        [(1 << 20, 2 * HOUR_MS), (36_000 << 20, 10 * HOUR_MS), (60 << 40, 672 * HOUR_MS)]
    {
        let mut data_file = Arc::unwrap_or_clone(build_file(table, FileId(1), size_bytes));
        let info = FileInfo { name: FileName { table, kind: FileKind::Delete, id: FileId(2) }, ..data_file.info };
        data_file.info.row_count = 200_000;
        let mut files = TableFiles::default();
        files.insert_data_file(Arc::new(data_file));
        let count_jobs = |files: &TableFiles, now_unix_ms| {
            let manifest =
                Manifest { tables: [(table, Arc::new(files.clone()))].into_iter().collect(), ..build_manifest() };
            policy.plan_jobs(&manifest, &BTreeSet::new(), now_unix_ms).len()
        };
        assert_eq!(count_jobs(&files, expected_delay_ms), 0);
        let root_digest = Some(policy.root_digest);
        files.insert_delete_file(Arc::new(DeleteFile { info, targets: vec![(FileId(1), 1)], root_digest }));
        assert_eq!([expected_delay_ms - 1, expected_delay_ms].map(|now| count_jobs(&files, now)), [0, 1]);
    }
}

const CONVERSION_TABLE: TableId = TableId(20_001);
const CONVERSION_UNIX_MS: u64 = 3_600_000;

/// Returns 200 disjoint files of 1 GiB with page copies, and `other_file`.
fn build_unconverted_manifest(version: ClusterVersion, other_file: DataFile) -> Manifest {
    let mut files = TableFiles::default();
    for index in 1..=200 {
        let mut file = Arc::unwrap_or_clone(build_file(CONVERSION_TABLE, FileId(index.into()), 1 << 30));
        (file.min_key, file.max_key) = (vec![index].into(), vec![index].into());
        file.lookup_sections = LookupSections::PageCopies { size_bytes: 1 };
        files.insert_data_file(Arc::new(file));
    }
    files.insert_data_file(Arc::new(other_file));
    let mut manifest =
        Manifest { tables: [(CONVERSION_TABLE, Arc::new(files))].into_iter().collect(), ..build_manifest() };
    Arc::make_mut(&mut manifest.control).version = version;
    manifest
}

#[test]
fn conversion_to_row_blocks_writes_60_gib_in_ten_minutes() {
    let output_id = FileId(u128::from(CONVERSION_UNIX_MS * 1000) << 64);
    let count_jobs = |version, output_age_ms| {
        let output = Arc::unwrap_or_clone(build_file(CONVERSION_TABLE, output_id, 50 << 30));
        let manifest = build_unconverted_manifest(version, output);
        create_policy().plan_jobs(&manifest, &BTreeSet::new(), CONVERSION_UNIX_MS + output_age_ms).len()
    };
    assert_eq!([0, 599_999, 600_000].map(|age_ms| count_jobs(ClusterVersion::V6, age_ms)), [10, 10, 60]);
    assert_eq!(count_jobs(ClusterVersion(5), 600_000), 0);
}

#[test]
fn requested_purge_precedes_the_conversion_of_larger_files() {
    let purged_id = FileId(1000);
    // A file of format version 1 may have obsolete data.
    let purged_file =
        DataFile { iceberg_columns: None, ..Arc::unwrap_or_clone(build_file(CONVERSION_TABLE, purged_id, 100 << 20)) };
    let mut manifest = build_unconverted_manifest(ClusterVersion::V6, purged_file);
    Arc::make_mut(&mut manifest.control).purge_requests.insert(Lsn(5), [CONVERSION_TABLE].into());
    let mut scheduler = Scheduler::default();
    scheduler.finish_plan(create_policy().plan_jobs(&manifest, &BTreeSet::new(), CONVERSION_UNIX_MS));
    let inputs = [JOBS[0], JOBS[1]].map(|job_id| {
        let claim = ClaimCompaction { job_id, max_input_bytes: u64::MAX };
        scheduler.claim_job(claim, &manifest, START).unwrap().jobs.remove(0).inputs
    });
    assert_eq!(inputs, [[purged_id], [FileId(1)]]);
}

#[test]
fn delete_files_of_similar_size_are_merged_first() {
    let (table, policy, mut files) = (TableId(20_001), create_policy(), TableFiles::default());
    let mut data_file = Arc::unwrap_or_clone(build_file(table, FileId(1), 1 << 30));
    data_file.info.row_count = 1 << 40;
    files.insert_data_file(Arc::new(data_file.clone()));
    let row_counts = [1, 50, 5000, 100_000, 300_000, 301_000, 302_000, 1_200_000, 3_900_000];
    for row_count in row_counts {
        let name = FileName { table, kind: FileKind::Delete, id: FileId(u128::from(row_count) + 1) };
        let (info, root_digest) = (FileInfo { name, row_count, ..data_file.info }, Some(policy.root_digest));
        files.insert_delete_file(Arc::new(DeleteFile { info, targets: vec![(FileId(1), row_count)], root_digest }));
    }
    let manifest = Manifest { tables: [(table, Arc::new(files))].into_iter().collect(), ..build_manifest() };
    let jobs = policy.plan_jobs(&manifest, &BTreeSet::new(), 0);
    let inputs: Vec<_> = jobs.iter().flat_map(|planned| &planned.job.inputs).map(|id| id.0 as u64 - 1).collect();
    assert_eq!(inputs, row_counts[..7]);
}
