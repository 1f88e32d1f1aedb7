//! Random interleavings of commits, large transactions, folds, compactions, restarts and collections.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use waterline_columnar::FileId;
use waterline_columnar::manifest::rpc::CompactionJob;
use waterline_types::{ErrorKind, Lsn, TableId};

use crate::fixture::{Fixture, RunningJob};
use crate::model::{Changes, LargeTransaction};

const TABLES: [TableId; 2] = [TableId(64), TableId(65)];
const KEY_COUNT: i64 = 400;

struct History {
    fixture: Fixture,
    random: StdRng,
    transactions: Vec<LargeTransaction>,
    /// Each with a bound below its files' ids, and the watermark that it reads.
    jobs: Vec<(CompactionJob, RunningJob, FileId, Lsn)>,
    retention_floor: Lsn,
    published_job_count: usize,
    refused_fold_count: usize,
}

impl History {
    fn generate_changes(&mut self, count: usize) -> Changes {
        let mut changes = Changes::new();
        for _ in 0..count {
            let key_limit = if self.random.random_bool(0.3) { 5 } else { KEY_COUNT };
            let key = (TABLES[self.random.random_range(0..TABLES.len())], self.random.random_range(0..key_limit));
            changes.insert(key, self.random.random_bool(0.8).then(|| self.random.random()));
        }
        changes.retain(|key, _| self.transactions.iter().all(|transaction| !transaction.changes.contains_key(key)));
        changes
    }

    fn run_step(&mut self) {
        match self.random.random_range(0..100) {
            0..40 => {
                let changes = self.generate_changes(6);
                self.fixture.model.commit_changes(&changes);
            }
            40..44 if self.transactions.len() < 3 => {
                let changes = self.generate_changes(300);
                self.transactions.push(self.fixture.model.stream_intents(changes, 40));
            }
            44..49 if !self.transactions.is_empty() => {
                let transaction = self.transactions.swap_remove(self.random.random_range(0..self.transactions.len()));
                match self.random.random_range(0..4) {
                    0 => self.fixture.model.abort_intents(transaction),
                    1 => self.fixture.model.fence_session(transaction),
                    _ => drop(self.fixture.model.commit_intents(transaction)),
                }
            }
            49..67 => self.fixture.fold_log(),
            67..72 if self.fixture.model.get_lsn() > self.fixture.get_head().watermark => self.fold_across_compaction(),
            72..84 => self.start_job(),
            84..92 => self.finish_job(),
            92..96 => self.fixture.restart_transcoder(),
            96.. => self.collect_garbage(),
            _ => {}
        }
    }

    fn fold_across_compaction(&mut self) {
        let input = self.fixture.take_fold();
        let edit = self.fixture.prepare_fold(&input);
        self.finish_job();
        if let Err(error) = self.fixture.commit_edit(edit) {
            assert_eq!(error.kind, ErrorKind::SerializationFailure, "{error}");
            self.refused_fold_count += 1;
            self.fixture.commit_edit(self.fixture.prepare_fold(&input)).unwrap();
        }
    }

    fn start_job(&mut self) {
        let reserved = self.jobs.iter().flat_map(|job| job.0.inputs.iter().copied()).collect();
        let mut jobs = self.fixture.plan_jobs(&reserved);
        if !jobs.is_empty() {
            let (job, min_file_id) = (jobs.swap_remove(self.random.random_range(0..jobs.len())), FileId::generate());
            let running_job = self.fixture.start_job(&job);
            self.jobs.push((job, running_job, min_file_id, self.fixture.get_head().watermark));
        }
    }

    fn finish_job(&mut self) {
        if self.jobs.is_empty() {
            return;
        }
        let (_, mut job, ..) = self.jobs.swap_remove(self.random.random_range(0..self.jobs.len()));
        let edit = self.fixture.prepare_compaction(&mut job).unwrap();
        match (self.fixture.commit_edit(edit), job) {
            (Ok(_), _) => self.published_job_count += 1,
            // An input is removed when its last target is compacted.
            (Err(error), RunningJob::Deletes(_)) => assert_eq!(error.kind, ErrorKind::SerializationFailure),
            (Err(error), RunningJob::Data(_)) => panic!("{error}"),
        }
        TABLES.into_iter().for_each(|table| self.fixture.check_watermark(table));
    }

    fn check_retained_positions(&self) {
        let pinned_lsns = self.fixture.pinned_lsns.iter().map(|lsn| lsn.0);
        let lsns = pinned_lsns.chain(self.retention_floor.0..=self.fixture.get_head().watermark.0);
        TABLES.into_iter().for_each(|table| self.fixture.check_positions(table, lsns.clone()));
    }

    fn collect_garbage(&mut self) {
        self.check_retained_positions();
        self.fixture.pinned_lsns.retain(|_| self.random.random_bool(0.7));
        let pinned_lsn = self.random.random_range(self.retention_floor.0..=self.fixture.model.get_lsn().0);
        self.fixture.pinned_lsns.push(Lsn(pinned_lsn.min(self.fixture.get_head().watermark.0)));
        self.fixture.min_new_file_id = self.jobs.iter().map(|job| job.2).fold(FileId::generate(), FileId::min);
        let leased_lsn = Lsn(self.random.random_range(self.retention_floor.0..=self.fixture.get_head().watermark.0));
        self.retention_floor =
            self.fixture.collect_garbage(self.jobs.iter().map(|job| job.3).fold(leased_lsn, Lsn::min));
    }
}

#[test]
fn every_retained_position_equals_the_model() {
    let run_history = |seed| {
        let mut history = History {
            fixture: Fixture::new(&TABLES),
            random: StdRng::seed_from_u64(seed),
            transactions: Vec::new(),
            jobs: Vec::new(),
            retention_floor: Lsn::ZERO,
            published_job_count: 0,
            refused_fold_count: 0,
        };
        history.fixture.target_file_bytes = if seed % 2 == 0 { 1 << 30 } else { 6 << 10 };
        (0..400).for_each(|_| history.run_step());
        history.check_retained_positions();
        (history.published_job_count, history.refused_fold_count)
    };
    std::thread::scope(|scope| {
        let spawn_history = |seed| {
            let thread = std::thread::Builder::new().name(format!("seed {seed}"));
            thread.spawn_scoped(scope, move || run_history(seed)).unwrap()
        };
        let threads: Vec<_> = (0..6).map(spawn_history).collect();
        let counts: Vec<_> = threads.into_iter().map(|thread| thread.join().unwrap()).collect();
        assert!(counts.iter().all(|&(published_job_count, _)| published_job_count > 5), "{counts:?}");
        assert!(counts.iter().any(|&(_, refused_fold_count)| refused_fold_count > 0), "{counts:?}");
    });
}
