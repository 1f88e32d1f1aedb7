//! Random interleavings of a job's tasks with aborts, folds, restarts of the transcoder and garbage collection.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use waterline_columnar::{FileId, MemoryFileWriter};
use waterline_types::control::ValidationOutcome;
use waterline_types::job::{FileBlock, FileSource, JobChange, JobDefinition};
use waterline_types::record::CatalogChange;
use waterline_types::{Commit, ControlState, JobId, Lsn, Record, SessionId, TableId, TransactionId, error};

use crate::fixture::Fixture;
use crate::model::{encode_key, encode_row};

const TABLE: TableId = TableId(64);
const TASK_COUNT: u32 = 4;
const FILE_ROW_COUNT: i64 = 50;
const FILES_PER_TASK: i64 = 2;

struct History {
    fixture: Fixture,
    control: ControlState,
}

fn build_commit(transaction: TransactionId, change: JobChange) -> Commit {
    Commit { transaction, catalog_changes: vec![CatalogChange::Job(change)], ..Commit::default() }
}

impl History {
    fn validate_record(&mut self, record: &Record) -> ValidationOutcome {
        for logged in &self.fixture.model.log[self.control.lsn.0 as usize..] {
            self.control.apply(self.control.lsn.next(), logged);
        }
        self.control.validate(record)
    }

    /// Acts as the log leader. Returns whether `record` was appended.
    fn submit_record(&mut self, record: Record) -> bool {
        let outcome = self.validate_record(&record);
        self.fixture.model.log.extend(match outcome.clone() {
            ValidationOutcome::Append => Some(record),
            ValidationOutcome::Abort(transaction, reason) => Some(Record::Abort { transaction, reason }),
            ValidationOutcome::Reply(_) => None,
        });
        outcome == ValidationOutcome::Append
    }

    fn begin_transaction(&mut self) -> TransactionId {
        self.submit_record(Record::OpenSession { client_name: "test".into() });
        TransactionId { session: SessionId(self.fixture.model.get_lsn().0), slot: 0, sequence: 1 }
    }

    fn encode_file(&self, transaction: TransactionId, keys: Range<i64>, records: &mut VecDeque<Record>) {
        let (descriptor, content) = self.fixture.runtime.block_on(async {
            let mut writer = MemoryFileWriter::new(&self.control.tables[&TABLE]);
            for key in keys {
                writer.append_row(&encode_key(key), &encode_row(key, 1)).await.unwrap();
            }
            writer.finish().await.unwrap()
        });
        let descriptor = postcard::to_stdvec(&descriptor).unwrap();
        let mut remaining_bytes = (descriptor.len() + content.len()) as u64;
        for bytes in [&descriptor[..]].into_iter().chain(content.chunks(400)).map(Bytes::copy_from_slice) {
            remaining_bytes -= bytes.len() as u64;
            let index = records.len() as u32;
            records.push_back(Record::FileBlock(FileBlock { transaction, index, remaining_bytes, bytes }));
        }
    }

    fn prepare_attempt(&mut self, job: JobId, task: u32) -> VecDeque<Record> {
        let (transaction, mut records) = (self.begin_transaction(), VecDeque::new());
        for file in (0..FILES_PER_TASK).map(|index| i64::from(task) * FILES_PER_TASK + index) {
            self.encode_file(transaction, file * FILE_ROW_COUNT..(file + 1) * FILE_ROW_COUNT, &mut records);
        }
        let change = JobChange::FinishTask { job, task, block_count: records.len() as u32 };
        records.push_back(Record::Commit(build_commit(transaction, change)));
        records
    }

    /// Returns a job whose tasks are all finished. Attempts of the same task race, and records are resent.
    fn run_tasks(&mut self, random: &mut StdRng) -> JobId {
        let definition = JobDefinition { tables: [TABLE].into(), schema_lsn: Lsn(1), input_digest: 0, source: None };
        let transaction = self.begin_transaction();
        assert!(self.submit_record(Record::Commit(build_commit(transaction, JobChange::Begin(definition)))));
        let job = JobId(self.fixture.model.get_lsn().0);
        let (mut attempts, mut finished_count) = ([const { VecDeque::new() }; 3], 0);
        while finished_count < TASK_COUNT {
            let attempt = &mut attempts[random.random_range(0..3)];
            match (attempt.pop_front(), random.random_range(0..50)) {
                (None, _) => *attempt = self.prepare_attempt(job, random.random_range(0..TASK_COUNT)),
                (Some(Record::FileBlock(block)), 0) => {
                    _ = self.submit_record(Record::FenceSession(block.transaction.session))
                }
                (Some(Record::FileBlock(FileBlock { transaction, .. })), 1) => {
                    self.submit_record(Record::Abort { transaction, reason: error!(Canceled, "rolled back") });
                }
                (Some(record), _) => {
                    finished_count +=
                        u32::from(self.submit_record(record.clone()) && matches!(record, Record::Commit(_)));
                    assert!(!self.submit_record(record));
                }
            }
            match random.random_range(0..20) {
                0..3 => self.fold_and_collect(),
                3 => self.fixture.restart_transcoder(),
                _ => {}
            }
        }
        // The remaining attempts lose to the finished ones, and so are aborted.
        attempts.into_iter().flatten().for_each(|record| _ = self.submit_record(record));
        job
    }

    fn fold_and_collect(&mut self) {
        self.begin_transaction();
        self.fixture.min_new_file_id = FileId(FileId::generate().0 >> 64 << 64);
        self.fixture.fold_log();
        self.fixture.collect_garbage(Lsn::MAX);
        self.fixture.check_watermark(TABLE);
    }
}

#[test]
fn a_job_appears_whole_at_its_attachment_or_leaves_no_file() {
    for seed in 0..20 {
        let mut history = History { fixture: Fixture::new(&[TABLE]), control: ControlState::default() };
        let job = history.run_tasks(&mut StdRng::seed_from_u64(seed));
        let transaction = history.begin_transaction();
        let file_count = if seed % 4 == 0 { 0 } else { i64::from(TASK_COUNT) * FILES_PER_TASK };
        if file_count == 0 {
            assert!(history.submit_record(Record::Commit(build_commit(transaction, JobChange::Abort(job)))));
            let second_abort = Record::Commit(build_commit(history.begin_transaction(), JobChange::Abort(job)));
            assert!(matches!(history.validate_record(&second_abort), ValidationOutcome::Abort(..)));
        } else {
            let source = FileSource::Job { job, task_count: TASK_COUNT };
            let commit = build_commit(transaction, JobChange::Attach { source, tables: vec![TABLE] });
            assert_eq!(history.validate_record(&Record::Commit(commit.clone())), ValidationOutcome::Append);
            let changes = (0..file_count * FILE_ROW_COUNT).map(|key| ((TABLE, key), Some(1))).collect();
            let lsn = history.fixture.model.append_commit(commit, &changes);
            history.fixture.fold_log();
            history.fixture.check_positions(TABLE, [lsn.0 - 1, lsn.0]);
            history.fixture.model.commit_changes(&[((TABLE, 3), None), ((TABLE, 5), None)].into());
        }
        (0..3).for_each(|_| history.fold_and_collect());
        assert_eq!(history.fixture.get_head().staged_files.iter_files().count(), 0);
        let delete_file_count = file_count.min(1);
        assert_eq!(history.fixture.list_stored_files().len() as i64, file_count + delete_file_count, "seed {seed}");
    }
}
