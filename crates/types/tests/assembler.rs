//! Random logs, read from random positions, give exactly the commits above the position, each with all its intents.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use waterline_types::assembler::{CommitAssembler, IntentStorage};
use waterline_types::control::ValidationOutcome;
use waterline_types::record::Attachment;
use waterline_types::{
    ClusterVersion, Commit, ControlState, Intent, Lsn, Record, Replaced, Result, SessionId, TableId, TransactionId,
    Write, WriteBatch, error,
};

#[derive(Default)]
struct MemoryStorage(Vec<WriteBatch>);

impl IntentStorage for MemoryStorage {
    fn append_writes(&mut self, _: Lsn, writes: &WriteBatch) -> Result<()> {
        self.0.push(writes.clone());
        Ok(())
    }
}

/// Each commit's LSN and the writes of its intents.
type Commits = Vec<(Lsn, Vec<WriteBatch>)>;

/// A step is a slot and an action. Slots 0 and 1 belong to one session, and 2 and 3 to another.
fn build_log(steps: &[(usize, u8)]) -> (Vec<(Lsn, Record)>, Commits) {
    let (mut log, mut commits) = (Vec::new(), Vec::new());
    let mut slots: [(u64, Vec<WriteBatch>); 4] = Default::default();
    for (lsn, &(slot, action)) in (1..).map(Lsn).zip(steps) {
        let session = SessionId(slot as u64 / 2);
        let transaction = TransactionId { session, slot: slot as u32, sequence: slots[slot].0 };
        let intent_count = slots[slot].1.len() as u32;
        let mut end_transaction = |slot: usize| std::mem::replace(&mut slots[slot], (lsn.0, Vec::new())).1;
        let record = match action {
            0 | 1 => {
                commits.push((lsn, end_transaction(slot)));
                Record::Commit(Commit { transaction, intent_count, ..Commit::default() })
            }
            2 => {
                end_transaction(slot);
                Record::Abort { transaction, reason: error!(Canceled, "rolled back") }
            }
            3 => {
                drop([slot, slot ^ 1].map(end_transaction));
                Record::FenceSession(session)
            }
            _ => {
                let key = lsn.0.to_be_bytes();
                let writes = WriteBatch::from_iter([Write::new(TableId(1), &key, Replaced::Nothing, None)]);
                slots[slot].1.push(writes.clone());
                Record::Intent(Intent::new(transaction, intent_count, writes))
            }
        };
        log.push((lsn, record));
    }
    (log, commits)
}

fn assemble_commits(assembler: &mut CommitAssembler<MemoryStorage>, records: &[(Lsn, Record)]) -> Result<Commits> {
    let mut commits = Vec::new();
    for (lsn, record) in records {
        let assembled = assembler.push_record(*lsn, record, || Ok(MemoryStorage::default()))?;
        commits.extend(assembled.map(|assembled| (*lsn, assembled.intents.unwrap_or_default().0)));
    }
    Ok(commits)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 500, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn a_reader_gets_the_commits_above_its_start_position(
        steps in proptest::collection::vec((0..4usize, 0..10u8), 1..80),
        start in any::<prop::sample::Index>(),
    ) {
        let (log, mut expected_commits) = build_log(&steps);
        let build_state = |record_count: usize| {
            let mut state = ControlState::default();
            log[..record_count].iter().for_each(|(lsn, record)| _ = state.apply(*lsn, record));
            state
        };
        let state = build_state(start.index(log.len()));
        expected_commits.retain(|(lsn, _)| *lsn > state.lsn);
        for mut assembler in [CommitAssembler::new(state.lsn), CommitAssembler::from_control(&state)] {
            let commits = assemble_commits(&mut assembler, &log[state.get_restart_lsn().0 as usize..]).unwrap();
            prop_assert_eq!(&commits, &expected_commits);
            prop_assert_eq!(assembler.iter_pending().count(), build_state(log.len()).open_intents.len());
        }
    }
}

#[test]
fn a_commit_that_lacks_an_intent_is_an_error() {
    for omitted_index in 0..2 {
        let (mut log, _) = build_log(&[(0, 9), (0, 9), (0, 0)]);
        log.remove(omitted_index);
        let error = assemble_commits(&mut CommitAssembler::new(Lsn::ZERO), &log).unwrap_err();
        assert_eq!(error.message, format!("commit 3 has 2 intents, but {omitted_index} are staged"));
    }
}

#[test]
fn a_commit_of_a_later_version_is_aborted_until_the_cluster_version_is_raised() {
    let mut state = ControlState { version: ClusterVersion(3), ..ControlState::default() };
    state.apply(Lsn(1), &Record::OpenSession { client_name: String::new() });
    let (channel, payload) = Default::default();
    let attachments = vec![Attachment::Notification { database_oid: 5, sender_pid: 9, channel, payload }];
    let transaction = TransactionId { session: SessionId(1), ..TransactionId::default() };
    let record = Record::Commit(Commit { transaction, attachments, ..Commit::default() });
    let ValidationOutcome::Abort(_, error) = state.validate(&record) else { panic!("the commit was not aborted") };
    assert!(error.message.contains("requires cluster version 4, and the cluster has version 3"), "{error}");
    state.apply(Lsn(2), &Record::RaiseClusterVersion(ClusterVersion(4)));
    assert_eq!(state.validate(&record), ValidationOutcome::Append);
}
