//! Runs the sequencer with marks while backpressure delays its commits.

use waterline_protocol::changed_keys::RecentChanges;
use waterline_protocol::marks::{Conditions, SubmitConditional};
use waterline_types::control::ValidationOutcome;
use waterline_types::{Commit, Replaced, Result, TableId, Write};

use super::*;
use crate::node::Submissions;
use crate::node::admission::DiskUsage;
use crate::node::fold_meter::FoldMeter;
use crate::node::pacing::Observation;
use crate::node::sequencer::Sequencer;

const SESSION: SessionId = SessionId(2);
const LOCK: RowLock = RowLock { table: TableId(100), key_hash: 7, mode: LockMode::Update };
const LIMIT_BYTES: u64 = 1 << 20;
/// The allowance of several ticks.
const ROW_BYTES: usize = 20_000;

fn build_id(slot: u32) -> TransactionId {
    TransactionId { session: SESSION, slot, sequence: 1 }
}

fn build_commit(slot: u32) -> Commit {
    let writes = [Write::new(LOCK.table, b"a", Replaced::Unknown, Some(&[0; ROW_BYTES]))].into_iter().collect();
    Commit { transaction: build_id(slot), writes, ..Commit::default() }
}

struct Fixture(Sequencer<()>);

impl Fixture {
    /// The commit of slot 0 uses up the allowance.
    fn new() -> Self {
        let mut state = ControlState::default();
        state.apply(Lsn(1), &Record::RaiseClusterVersion(ClusterVersion::V6));
        state.apply(Lsn(SESSION.0), &Record::OpenSession { client_name: String::new() });
        let changes = RecentChanges::new(state.lsn, 100);
        let mut fixture =
            Self(Sequencer::new(state, changes, 1, LockFreeOptions { is_enabled: true, row_cache_bytes: 1 << 16 }));
        fixture.0.lock_free.finish_report(SESSION);
        fixture.update_admission(0);
        fixture.submit_commit(build_commit(0), &[]);
        fixture
    }

    fn update_admission(&mut self, untiered_bytes: u64) {
        let observation = Observation {
            disks: &[DiskUsage { node: "node".into(), untiered_bytes, limit_bytes: LIMIT_BYTES }],
            folds: FoldMeter::default().get_estimate(),
            record_bytes: 0,
            stored_bytes: 0,
            pinned_bytes: 0,
            have_folds_stopped: false,
            max_lag_seconds: None,
        };
        self.0.admission.update(&observation, &self.0.state, 60_000, "");
    }

    fn submit_commit(&mut self, commit: Commit, locks: &[RowLock]) {
        let conditions = Conditions { locks: locks.into(), max_wait_ms: MAX_MARK_WAIT_MS, ..Conditions::default() };
        let mut submissions = Submissions::default();
        submissions.push_conditional((), SubmitConditional { commit, conditions, is_first_attempt: true });
        submissions.block.into_records().for_each(|record| self.0.submit((), record));
    }

    fn mark_row(&mut self, slot: u32) {
        self.0.lock_free.marks.add_marks(build_id(slot), &Marks { rows: [LOCK][..].into(), ..Marks::default() });
    }

    fn submit_unblocked_commits(&mut self) {
        while let Some(Submission { token, record }) = self.0.lock_free.take_unblocked_commit() {
            self.0.submit(token, record);
        }
    }

    fn tick_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        for _ in 0..1000 {
            if is_done(self) {
                return;
            }
            self.update_admission(0);
            self.0.tick();
            self.submit_unblocked_commits();
        }
        panic!("the condition is false after 1000 ticks");
    }

    fn get_outcome(&self, slot: u32) -> Option<Result<Lsn>> {
        match self.0.state.validate(&Record::Commit(build_commit(slot))) {
            ValidationOutcome::Reply(result) => Some(result),
            _ => None,
        }
    }

    /// Slot 1 marks the row while the lock-free commit of slot 2 is delayed. Returns once that commit waits for the mark.
    fn block_delayed_commit(&mut self) {
        self.submit_commit(build_commit(2), &[LOCK]);
        assert_eq!(self.get_outcome(2), None);
        self.mark_row(1);
        self.tick_until(|fixture| !fixture.0.lock_free.waiting.is_empty());
    }
}

#[test]
fn a_delayed_commit_meets_a_later_mark_and_times_out_without_a_second_delay() {
    let mut fixture = Fixture::new();
    fixture.block_delayed_commit();
    (3..20).for_each(|slot| fixture.submit_commit(build_commit(slot), &[]));
    fixture.tick_until(|fixture| fixture.0.lock_free.waiting.is_empty());
    assert_eq!(fixture.get_outcome(2), Some(Err(Verdict::RowMarked.to_error())));
}

#[test]
fn an_unblocked_commit_precedes_the_next_holder_unless_the_disk_is_full() {
    for (untiered_bytes, is_committed) in [(0, true), (LIMIT_BYTES, false)] {
        let mut fixture = Fixture::new();
        fixture.block_delayed_commit();
        (3..20).for_each(|slot| fixture.submit_commit(build_commit(slot), &[]));
        fixture.update_admission(untiered_bytes);
        _ = fixture.0.append(Record::Abort { transaction: build_id(1), reason: error!(Canceled, "rolled back") });
        fixture.submit_unblocked_commits();
        fixture.mark_row(20);
        fixture.tick_until(|fixture| fixture.get_outcome(2).is_some());
        assert_eq!(fixture.get_outcome(2).unwrap().is_ok(), is_committed);
    }
}

#[test]
fn the_successors_of_a_delayed_commit_follow_it() {
    let mut fixture = Fixture::new();
    for slot in 1..5 {
        fixture.submit_commit(Commit { predecessor: Some(build_id(slot - 1)), ..build_commit(slot) }, &[]);
        assert_eq!(fixture.get_outcome(slot), None);
    }
    fixture.tick_until(|fixture| fixture.get_outcome(4).is_some());
    let expected_outcomes = [1, 2, 3, 4].map(|slot| Some(Ok(Lsn(SESSION.0 + 1 + slot))));
    assert_eq!([1, 2, 3, 4].map(|slot| fixture.get_outcome(slot)), expected_outcomes);
}
