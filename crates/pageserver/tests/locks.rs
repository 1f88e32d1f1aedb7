//! Scenarios and a seeded model check for the lock table.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use waterline_pageserver::locks::{DeadlockDetector, EdgeCollector, HotRow, LockLimits, LockTable};
use waterline_protocol::page::LockMode::{
    self, Increment, InsertOrDelete, KeyShare, NoKeyUpdate, Probe, Share, Update,
};
use waterline_protocol::page::{
    Contention, Lock, LockTarget, LockWait, Participant, Release, ReleaseLockEarly, Resolution, ValidateReads,
    WaitEdge, WaitGraph, get_commit_lock_table,
};
use waterline_types::{
    Epoch, ErrorKind, KeyBuilder, KeyRange, Lsn, SHARD_COUNT, SessionId, ShardId, ShardSet, SortOrder, TableId,
    TransactionId,
};

const SESSION: SessionId = SessionId(1);
const TABLE: TableId = TableId::FIRST_USER;
const MODES: [LockMode; 4] = [KeyShare, Share, NoKeyUpdate, Update];
const GRANTED: Option<Outcome> = Some(Ok(()));

const MAX_ROW_WAITER_COUNT: usize = 2000;

type Outcome = Result<(), ErrorKind>;

fn build_key(id: i64) -> Bytes {
    KeyBuilder::new().push_int(id, SortOrder::ASCENDING).to_bytes()
}

fn get_transaction(slot: u32) -> TransactionId {
    TransactionId { session: SESSION, slot, sequence: 1 }
}

fn build_request(slot: u32, request_number: u32, ids: impl IntoIterator<Item = i64>, mode: LockMode) -> Lock {
    let targets = ids.into_iter().map(|id| LockTarget { table: TABLE, key: build_key(id), mode, returns_row: true });
    let transaction = get_transaction(slot);
    Lock {
        transaction,
        request_number,
        targets: targets.collect(),
        wait: LockWait::Always,
        accepts_hand_over: false,
        replaced_number: None,
        min_lsn: Lsn::MAX,
    }
}

fn build_range_request(slot: u32, start: i64, end: i64) -> ValidateReads {
    let ranges = vec![(TABLE, KeyRange { start: build_key(start), end: build_key(end) })];
    let transaction = get_transaction(slot);
    ValidateReads {
        transaction,
        request_number: 1,
        shards: ShardSet::ALL,
        ranges,
        snapshot_lsn: Lsn::ZERO,
        min_lsn: Lsn::MAX,
        exempt_sessions: Vec::new(),
    }
}

struct Owner(LockTable<()>);

impl Owner {
    fn with_limits(escalation_row_count: usize, max_key_hash_count: usize) -> Self {
        let mut table = LockTable::new(LockLimits {
            escalation_row_count,
            max_key_hash_count,
            max_row_waiter_count: MAX_ROW_WAITER_COUNT,
        });
        table.open_session(SESSION);
        table.set_epochs(vec![Some(Epoch(2)); SHARD_COUNT]);
        Self(table)
    }

    fn new() -> Self {
        Self::with_limits(100, 1000)
    }

    fn send_request(&mut self, request: Lock) -> Option<Outcome> {
        Some(self.0.acquire_locks(request, ())?.result.map(drop).map_err(|error| error.kind))
    }

    fn lock_row(&mut self, slot: u32, request_number: u32, id: i64, mode: LockMode) -> Option<Outcome> {
        self.send_request(build_request(slot, request_number, [id], mode))
    }

    fn take_outcomes(&mut self) -> Vec<(u32, Outcome)> {
        let completions = self.0.take_completions().into_iter();
        completions
            .map(|done| (done.request.transaction.slot, done.result.map(drop).map_err(|error| error.kind)))
            .collect()
    }

    fn list_wait_edges(&self, session: Option<SessionId>) -> Vec<WaitEdge> {
        let mut collector = EdgeCollector::new(session);
        while !collector.collect_step(&self.0) {}
        collector.into_edges()
    }

    fn build_wait_graph(&self) -> WaitGraph {
        WaitGraph { epochs: self.0.list_owned_epochs(), edges: self.list_wait_edges(None) }
    }

    fn commit_transaction(&mut self, slot: u32) -> Vec<(u32, Outcome)> {
        self.0.apply_outcome(get_transaction(slot));
        self.take_outcomes()
    }

    fn release_requests(&mut self, slot: u32, first: u32, last: u32) -> Vec<(u32, Outcome)> {
        self.0.release_locks(&Release { transaction: get_transaction(slot), request_numbers: Some(first..=last) });
        self.take_outcomes()
    }
}

#[test]
fn modes_conflict_as_in_postgresql() {
    let expected_rows = ["...X", "..XX", ".XXX", "XXXX"];
    for (held_mode, expected_row) in MODES.into_iter().zip(expected_rows) {
        for (mode, expected) in MODES.into_iter().zip(expected_row.chars()) {
            let mut owner = Owner::new();
            owner.lock_row(1, 1, 5, held_mode);
            let outcome = owner.send_request(Lock { wait: LockWait::Never, ..build_request(2, 1, [5], mode) });
            assert_eq!(outcome, if expected == 'X' { Some(Err(ErrorKind::LockNotAvailable)) } else { GRANTED });
        }
    }
}

#[test]
fn waiters_are_granted_in_arrival_order_and_a_retry_keeps_its_position() {
    let mut owner = Owner::new();
    assert_eq!(owner.lock_row(1, 1, 5, Update), GRANTED);
    for (slot, mode) in [(2, Update), (3, Share), (4, Share)] {
        assert_eq!(owner.lock_row(slot, 1, 5, mode), None);
    }
    assert_eq!(owner.lock_row(2, 1, 5, Update), Some(Err(ErrorKind::Unavailable)));
    assert_eq!(owner.commit_transaction(1), [(2, Ok(()))]);
    assert_eq!(owner.commit_transaction(2), [(3, Ok(())), (4, Ok(()))]);
}

#[test]
fn rollback_to_a_savepoint_restores_the_earlier_mode() {
    let mut owner = Owner::new();
    owner.lock_row(1, 1, 5, Share);
    owner.lock_row(1, 2, 5, Update);
    owner.lock_row(2, 1, 5, Update);
    owner.lock_row(3, 1, 5, Share);
    assert_eq!(owner.release_requests(1, 2, 2), [(3, Ok(()))]);
    assert_eq!(owner.release_requests(2, 1, 1), [(2, Err(ErrorKind::Canceled))]);
}

#[test]
fn late_requests_are_rejected() {
    let mut owner = Owner::new();
    owner.commit_transaction(1);
    assert_eq!(owner.lock_row(1, 1, 5, Update), Some(Err(ErrorKind::Canceled)));
    owner.release_requests(2, 1, 3);
    assert_eq!(owner.lock_row(2, 3, 5, Update), Some(Err(ErrorKind::Canceled)));
    assert_eq!(owner.lock_row(2, 4, 5, Update), GRANTED);
    owner.0.fence_session(SESSION);
    assert_eq!(owner.lock_row(3, 1, 5, Update), Some(Err(ErrorKind::SessionFenced)));
    assert_eq!(owner.0.get_row_lock_count(), 0);
}

#[test]
fn submitted_transaction_keeps_its_locks_when_its_successor_gives_up() {
    let mut owner = Owner::new();
    owner.lock_row(1, 1, 5, Update);
    let successor = TransactionId { sequence: 2, ..get_transaction(1) };
    owner.0.release_locks(&Release { transaction: successor, request_numbers: None });
    assert_eq!(owner.lock_row(2, 1, 5, Update), None);
    assert_eq!(owner.commit_transaction(1), [(2, Ok(()))]);
}

#[test]
fn deposed_owner_grants_nothing() {
    let mut owner = Owner::new();
    owner.lock_row(1, 1, 5, Update);
    owner.lock_row(2, 1, 5, Update);
    let mut epochs = vec![Some(Epoch(2)); SHARD_COUNT];
    epochs[ShardId::for_key(&build_key(5)).to_index()] = None;
    owner.0.set_epochs(epochs);
    assert_eq!(owner.take_outcomes(), [(2, Err(ErrorKind::WrongNode))]);
    assert_eq!(owner.lock_row(1, 2, 5, Update), Some(Err(ErrorKind::WrongNode)));
    assert_eq!(owner.0.get_row_lock_count(), 0);
}

#[test]
fn escalated_locks_are_exact_until_the_hash_limit() {
    let mut owner = Owner::new();
    assert_eq!(owner.send_request(build_request(1, 1, (0..500).map(|id| 2 * id), Update)), GRANTED);
    assert_eq!(owner.0.get_row_lock_count(), 0);
    assert_eq!(owner.lock_row(2, 1, 3, Update), GRANTED);
    assert_eq!(owner.lock_row(3, 1, 4, KeyShare), None);

    assert_eq!(owner.send_request(build_request(1, 2, (500..2000).map(|id| 2 * id), Update)), GRANTED);
    assert_eq!(owner.lock_row(4, 1, 5, Update), None);
    assert_eq!(owner.lock_row(5, 1, 4001, Update), GRANTED);
    assert_eq!(owner.lock_row(2, 2, 3, Update), GRANTED);
    assert_eq!(owner.lock_row(1, 3, 3, Update), None);
    assert_eq!(owner.commit_transaction(2), [(1, Ok(()))]);
    assert_eq!(owner.commit_transaction(1), [(3, Ok(())), (4, Ok(()))]);
}

#[test]
fn read_ranges_exclude_committing_writers_in_both_orders() {
    let mut owner = Owner::new();
    let build_commit_request = |slot, id| {
        let mut request = build_request(slot, 1, [id], NoKeyUpdate);
        request.targets[0].table = get_commit_lock_table(TABLE);
        request
    };
    owner.send_request(build_commit_request(1, 5));
    let error = owner.0.lock_read_ranges(&build_range_request(2, 0, 10)).unwrap_err();
    assert_eq!(error.kind, ErrorKind::SerializationFailure);
    owner.lock_row(4, 1, 7, Update);
    owner.0.lock_read_ranges(&build_range_request(3, 6, 10)).unwrap();
    assert_eq!(owner.lock_row(4, 2, 8, Update), GRANTED);
    assert_eq!(owner.send_request(build_commit_request(5, 9)), None);
    assert_eq!(owner.commit_transaction(3), [(5, Ok(()))]);
}

#[test]
fn writer_exclusion_lets_current_writers_finish_and_queues_new_ones() {
    let (mut owner, request) = (Owner::new(), build_range_request(2, 0, 10));
    owner.lock_row(1, 1, 5, Update);
    assert_eq!(owner.0.poll_writer_exclusion(&request), Ok(None));
    assert_eq!(owner.lock_row(1, 2, 6, Update), GRANTED);
    assert_eq!(owner.lock_row(3, 1, 5, Update), None);
    assert_eq!(owner.commit_transaction(1), []);
    assert!(owner.0.poll_writer_exclusion(&request).unwrap().is_some());
    assert_eq!(owner.commit_transaction(2), [(3, Ok(()))]);
}

/// Returns the victims after two identical collections, while every shard has `current_epoch`.
fn find_victims(graphs: &[WaitGraph], current_epoch: Epoch) -> Vec<WaitEdge> {
    let mut detector = DeadlockDetector::default();
    detector.add_collection(graphs.to_vec());
    assert_eq!(detector.find_victims(|_, _| true), []);
    detector.add_collection(graphs.to_vec());
    detector.find_victims(|_, epoch| epoch == current_epoch)
}

#[test]
fn edges_of_a_deposed_owner_form_no_deadlock() {
    let mut deposed_owner = Owner::new();
    deposed_owner.lock_row(1, 1, 5, Update);
    deposed_owner.lock_row(2, 1, 5, Update);
    let mut new_owner = Owner::new();
    new_owner.0.set_epochs(vec![Some(Epoch(3)); SHARD_COUNT]);
    new_owner.lock_row(2, 1, 5, Update);
    new_owner.lock_row(1, 2, 5, Update);
    let mut graphs = [deposed_owner.build_wait_graph(), new_owner.build_wait_graph()];
    assert_eq!(find_victims(&graphs, Epoch(3)), []);
    graphs[0].epochs.clear();
    assert_ne!(find_victims(&graphs, Epoch(3)), [], "the edges alone form a cycle");
}

#[test]
fn wait_for_writers_ends_with_its_epoch() {
    let mut owner = Owner::new();
    owner.lock_row(1, 1, 5, Update);
    assert_eq!(owner.0.poll_writer_exclusion(&build_range_request(2, 0, 10)), Ok(None));
    assert_eq!(owner.lock_row(3, 1, 6, Update), None);
    let mut epochs = vec![Some(Epoch(2)); SHARD_COUNT];
    epochs[ShardId::for_key(&build_key(5)).to_index()] = None;
    owner.0.set_epochs(epochs);
    assert_eq!(owner.take_outcomes(), [(3, Ok(()))]);
    assert_eq!(owner.list_wait_edges(None), []);
}

#[test]
fn upgrades_of_a_shared_lock_deadlock_only_with_each_other() {
    let mut owner = Owner::new();
    (1..=4).for_each(|slot| assert_eq!(owner.lock_row(slot, 1, 5, Share), GRANTED));
    owner.lock_row(9, 1, 5, Update);
    owner.lock_row(2, 2, 5, Update);
    assert_eq!(find_victims(&[owner.build_wait_graph()], Epoch(2)), []);
    owner.lock_row(3, 2, 5, Update);
    owner.lock_row(1, 2, 5, Update);
    find_victims(&[owner.build_wait_graph()], Epoch(2)).iter().for_each(|victim| owner.0.fail_deadlock_victim(victim));
    assert_eq!(owner.take_outcomes(), [2, 3].map(|slot| (slot, Err(ErrorKind::Deadlock))));
    assert_eq!([2, 3, 4].map(|slot| owner.commit_transaction(slot)), [vec![], vec![], vec![(1, Ok(()))]]);
}

#[test]
fn deadlock_across_servers_has_one_victim_after_two_collections() {
    let (mut first, mut second) = (Owner::new(), Owner::new());
    first.lock_row(1, 1, 5, Update);
    second.lock_row(2, 1, 6, Update);
    second.lock_row(1, 2, 6, Update);
    first.lock_row(2, 2, 5, Update);
    first.lock_row(3, 1, 5, Update);
    for victim in find_victims(&[first.build_wait_graph(), second.build_wait_graph()], Epoch(2)) {
        first.0.fail_deadlock_victim(&victim);
        second.0.fail_deadlock_victim(&victim);
    }
    assert_eq!((first.take_outcomes(), second.take_outcomes()), (vec![(2, Err(ErrorKind::Deadlock))], vec![]));
}

#[test]
fn deadlock_through_a_process_fails_a_wait_that_can_fail() {
    let (process, transaction) =
        (Participant::Process { node: 1, pid: 1 }, |slot| Participant::Transaction(get_transaction(slot)));
    let storage_wait =
        WaitEdge { waiter: transaction(1), request_number: 1, holder: transaction(2), can_fail: true, is_soft: false };
    let link = |waiter, holder| WaitEdge { waiter, request_number: 0, holder, can_fail: false, is_soft: false };
    let edges = vec![storage_wait, link(transaction(2), process), link(process, transaction(1))];
    assert_eq!(find_victims(&[WaitGraph { edges, ..WaitGraph::default() }], Epoch(2)), [storage_wait]);
}

#[test]
fn writer_probe_waits_once_a_lock_holder_announces_its_update() {
    let mut owner = Owner::new();
    owner.lock_row(1, 1, 5, LockMode::ForUpdate);
    assert_eq!(owner.lock_row(2, 1, 5, LockMode::WriterProbe), GRANTED);
    assert_eq!(owner.lock_row(3, 1, 5, LockMode::HolderProbe), None);
    assert_eq!(owner.lock_row(1, 2, 5, NoKeyUpdate), GRANTED);
    assert_eq!(owner.lock_row(2, 2, 5, LockMode::WriterProbe), None);
    assert_eq!(owner.commit_transaction(1), [(3, Ok(())), (2, Ok(()))]);
    assert_eq!(owner.0.get_row_lock_count(), 0);
}

#[test]
fn probe_waits_only_for_inserts_and_deletes_and_holds_nothing() {
    let mut owner = Owner::new();
    owner.lock_row(1, 1, 5, Update);
    assert_eq!(owner.lock_row(2, 1, 5, Probe), GRANTED);
    assert_eq!(owner.lock_row(1, 2, 5, InsertOrDelete), GRANTED);
    assert_eq!(owner.lock_row(2, 2, 5, Probe), None);
    assert_eq!(owner.commit_transaction(1), [(2, Ok(()))]);
    assert_eq!(owner.0.get_row_lock_count(), 0);
}

#[test]
fn wait_for_a_stable_key_ends_when_its_holder_deletes_it() {
    let mut owner = Owner::new();
    let build_update = |slot| Lock { wait: LockWait::WhileKeyIsStable, ..build_request(slot, 1, [5], NoKeyUpdate) };
    owner.lock_row(1, 1, 5, Update);
    assert_eq!(owner.send_request(build_update(2)), None);
    owner.lock_row(1, 2, 5, InsertOrDelete);
    assert_eq!(owner.take_outcomes(), [(2, Err(ErrorKind::KeyInTransition))]);
    assert_eq!(owner.send_request(build_update(3)), Some(Err(ErrorKind::KeyInTransition)));
}

impl Owner {
    fn request_hot_row(&mut self, slot: u32) -> Option<Option<u32>> {
        let request = Lock { accepts_hand_over: true, ..build_request(slot, 1, [5], NoKeyUpdate) };
        Some(self.0.acquire_locks(request, ())?.result.unwrap().predecessor.map(|link| link.transaction.slot))
    }

    /// Returns the slot and the row of the grant that results.
    fn hand_over_hot_row(&mut self, slot: u32, row: &'static str) -> Option<(u32, Bytes)> {
        let transaction = get_transaction(slot);
        self.0.hand_over_row(ReleaseLockEarly { transaction, table: TABLE, key: build_key(5), row: row.into() });
        let completion = self.0.take_completions().pop()?;
        Some((completion.request.transaction.slot, completion.result.unwrap().predecessor.unwrap().row))
    }
}

#[test]
fn hand_over_passes_the_last_submitted_row_and_survives_a_rollback() {
    let mut owner = Owner::new();
    assert_eq!([1, 2].map(|slot| owner.request_hot_row(slot)), [Some(None), None]);
    assert_eq!(owner.hand_over_hot_row(2, "not the holder"), None);
    assert_eq!(owner.hand_over_hot_row(1, "first"), Some((2, "first".into())));
    assert_eq!(owner.request_hot_row(3), None);
    assert_eq!(owner.request_hot_row(2), Some(Some(1)), "a retry is still dependent");
    assert_eq!(owner.release_requests(2, 1, 1), [(3, Ok(()))]);
    assert_eq!(owner.request_hot_row(3), Some(Some(1)));
    owner.commit_transaction(1);
    assert_eq!(owner.request_hot_row(3), Some(None));
}

fn build_replacing_request(slot: u32) -> Lock {
    Lock { replaced_number: Some(1), ..build_request(slot, 2, [5], NoKeyUpdate) }
}

#[test]
fn replacing_request_keeps_the_position_of_a_waiter() {
    let mut owner = Owner::new();
    assert_eq!([1, 2, 3].map(|slot| owner.request_hot_row(slot)), [Some(None), None, None]);
    assert_eq!(owner.send_request(build_replacing_request(2)), None);
    assert_eq!(owner.commit_transaction(1), [(2, Err(ErrorKind::Canceled)), (2, Ok(()))]);
    assert_eq!(owner.lock_row(2, 1, 5, NoKeyUpdate), Some(Err(ErrorKind::Canceled)));
}

#[test]
fn replacing_request_takes_over_a_granted_lock() {
    let mut owner = Owner::new();
    assert_eq!([1, 2].map(|slot| owner.request_hot_row(slot)), [Some(None), None]);
    assert_eq!([1, 1].map(|slot| owner.send_request(build_replacing_request(slot))), [GRANTED; 2]);
    assert_eq!(owner.take_outcomes(), []);
    assert_eq!(owner.release_requests(1, 2, 2), [(2, Ok(()))]);
}

#[test]
fn replacing_request_waits_for_the_predecessor_of_a_hand_over() {
    let mut owner = Owner::new();
    assert_eq!([1, 2].map(|slot| owner.request_hot_row(slot)), [Some(None), None]);
    assert_eq!(owner.lock_row(3, 1, 5, NoKeyUpdate), None);
    assert_eq!(owner.hand_over_hot_row(1, "first"), Some((2, "first".into())));
    assert_eq!(owner.send_request(build_replacing_request(2)), None);
    assert_eq!(owner.commit_transaction(1), [(2, Ok(()))]);
}

#[test]
fn increments_share_a_row_and_do_not_overtake_its_writers() {
    let mut owner = Owner::new();
    assert_eq!([1, 2].map(|slot| owner.lock_row(slot, 1, 5, Increment)), [GRANTED; 2]);
    assert_eq!(owner.lock_row(3, 1, 5, KeyShare), GRANTED);
    for (slot, mode) in [(4, Update), (5, Increment), (6, Share), (7, Increment)] {
        assert_eq!(owner.lock_row(slot, 1, 5, mode), None);
    }
    assert_eq!(owner.lock_row(1, 2, 5, Increment), GRANTED);
    assert_eq!(owner.release_requests(4, 1, 1), [(4, Err(ErrorKind::Canceled)), (5, Ok(()))]);
    assert_eq!([1, 2, 5].map(|slot| owner.commit_transaction(slot)), [vec![], vec![], vec![(6, Ok(()))]]);
    assert_eq!(owner.commit_transaction(6), [(7, Ok(()))]);
    assert_eq!(owner.lock_row(8, 1, 5, Update), None);
    assert_eq!(owner.lock_row(3, 2, 5, Increment), GRANTED, "the writer waits for this transaction anyway");
    assert_eq!(owner.lock_row(7, 2, 5, Share), None);
}

#[test]
fn row_is_reported_as_contended_for_a_few_grants_after_a_conflict() {
    let mut owner = Owner::new();
    assert_eq!([1, 2].map(|slot| owner.request_hot_row(slot)), [Some(None), None]);
    owner.commit_transaction(1);
    owner.commit_transaction(2);
    let mut get_contention = |slot, id| {
        let request = Lock { accepts_hand_over: true, ..build_request(slot, 1, [id], NoKeyUpdate) };
        let grant = owner.0.acquire_locks(request, ()).unwrap().result.unwrap();
        owner.commit_transaction(slot);
        grant.contention
    };
    assert_eq!(get_contention(3, 6), Contention::None);
    assert!((4..20).all(|slot| get_contention(slot, 5) == Contention::Recent));
    assert_eq!(get_contention(20, 5), Contention::None);
}

#[test]
fn chain_drains_for_a_waiter_that_needs_a_committed_row() {
    let mut owner = Owner::new();
    owner.request_hot_row(1);
    owner.request_hot_row(2);
    owner.lock_row(3, 1, 5, Share);
    assert!(owner.hand_over_hot_row(1, "first").is_some());
    owner.request_hot_row(4);
    assert_eq!(owner.hand_over_hot_row(2, "second"), None);
    assert_eq!(owner.commit_transaction(1), []);
    assert_eq!(owner.commit_transaction(2), [(3, Ok(()))]);
}

#[test]
fn chain_drains_after_a_link_aborts() {
    let mut owner = Owner::new();
    owner.request_hot_row(1);
    owner.hand_over_hot_row(1, "first");
    assert_eq!(owner.request_hot_row(2), Some(Some(1)));
    owner.hand_over_hot_row(2, "second");
    owner.0.apply_abort(get_transaction(1));
    assert_eq!(owner.request_hot_row(3), None);
    assert_eq!(owner.commit_transaction(2), [(3, Ok(()))]);
    assert_eq!(owner.request_hot_row(3), Some(None));
}

/// Returns an owner whose row 5 has `count` foreign-key holders, `chain_length` links, one more holder and `count`
/// waiters.
fn build_convoy(chain_length: u32, count: u32) -> Owner {
    let mut owner = Owner::new();
    (10_000..10_000 + count).for_each(|slot| assert_eq!(owner.lock_row(slot, 1, 5, KeyShare), GRANTED));
    for slot in 0..chain_length {
        assert!(owner.request_hot_row(slot).is_some());
        owner.hand_over_hot_row(slot, "row");
    }
    assert!(owner.request_hot_row(100).is_some());
    (101..=100 + count).for_each(|slot| assert_eq!(owner.request_hot_row(slot), None));
    owner
}

fn measure_work<R>(owner: &mut Owner, operation: impl FnOnce(&mut Owner) -> R) -> u64 {
    let initial_count = owner.0.get_examined_count();
    operation(owner);
    owner.0.get_examined_count() - initial_count
}

#[test]
fn work_of_an_operation_does_not_depend_on_the_queue_the_chain_or_the_holders() {
    let [short, long] = [(2, 20), (50, 1500)].map(|(chain_length, count)| {
        let owner = &mut build_convoy(chain_length, count);
        (20_000..20_000 + count).for_each(|slot| _ = owner.lock_row(slot, 1, 6, InsertOrDelete));
        [
            measure_work(owner, |owner| assert_eq!(owner.request_hot_row(5000), None)),
            measure_work(owner, |owner| assert_eq!(owner.lock_row(5001, 1, 5, Update), None)),
            measure_work(owner, |owner| assert_eq!(owner.lock_row(5002, 1, 5, KeyShare), GRANTED)),
            measure_work(owner, |owner| assert_eq!(owner.commit_transaction(0), [])),
            measure_work(owner, |owner| assert_eq!(owner.commit_transaction(10_000), [])),
            measure_work(owner, |owner| assert_eq!(owner.commit_transaction(20_000), [(20_001, Ok(()))])),
            measure_work(owner, |owner| assert_eq!(owner.release_requests(100, 1, 1), [(101, Ok(()))])),
            measure_work(owner, |owner| assert_eq!(owner.hand_over_hot_row(101, "row"), Some((102, "row".into())))),
            measure_work(owner, |owner| owner.0.apply_abort(get_transaction(1))),
        ]
    });
    assert_eq!(short, long);
    assert!(long.iter().all(|&examined_count| examined_count <= 32), "{long:?}");
}

#[test]
fn wait_edges_are_linear_in_number_and_collected_in_bounded_steps() {
    let owner = &mut build_convoy(50, 500);
    (1000..2000).for_each(|slot| assert_eq!(owner.lock_row(slot, 1, 5, Update), None));
    assert_eq!(owner.list_wait_edges(None).len(), (500 + 1) + (1000 + 551));
    assert_eq!(measure_work(owner, |owner| assert_eq!(owner.list_wait_edges(Some(SessionId(2))), [])), 0);
    let mut collector = EdgeCollector::new(Some(SESSION));
    assert!((0..10).all(|_| !collector.collect_step(&owner.0)));
}

#[test]
fn request_beyond_the_waiter_limit_is_refused_and_can_be_repeated() {
    let mut owner = build_convoy(0, MAX_ROW_WAITER_COUNT as u32);
    let expected_row = HotRow { table: TABLE, key: build_key(5), waiter_count: MAX_ROW_WAITER_COUNT };
    assert_eq!(owner.0.find_hot_row(), Some(expected_row));
    assert_eq!(owner.0.list_blocking_sessions(), [SESSION]);
    assert_eq!(owner.lock_row(1, 1, 5, Update), Some(Err(ErrorKind::Overloaded)));
    assert_eq!(owner.lock_row(1, 2, 6, Update), GRANTED);
    owner.commit_transaction(100);
    assert_eq!(owner.lock_row(1, 3, 5, Update), None);
}

#[derive(Default)]
struct Client {
    sequence: u64,
    request_count: u32,
    pending_request: Option<Lock>,
    granted_requests: Vec<Lock>,
}

fn check_mutual_exclusion(clients: &[Client]) {
    let mut holders = BTreeMap::<&Bytes, Vec<(usize, LockMode)>>::new();
    for (slot, client) in clients.iter().enumerate() {
        for target in client.granted_requests.iter().flat_map(|request| &request.targets) {
            let holders = holders.entry(&target.key).or_default();
            assert!(holders.iter().all(|&(other, mode)| other == slot || !mode.conflicts_with(target.mode)));
            holders.push((slot, target.mode));
        }
    }
}

#[test]
fn random_histories_keep_mutual_exclusion_and_lose_no_waiter() {
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut owner = Owner::with_limits(random.random_range(2..12), random.random_range(0..12));
        let mut clients: Vec<Client> = (0..6).map(|_| Client::default()).collect();
        for _ in 0..1000 {
            let slot = random.random_range(0..clients.len());
            let client = &mut clients[slot];
            let transaction = TransactionId { sequence: client.sequence, ..get_transaction(slot as u32) };
            let mut completions = Vec::new();
            match random.random_range(0..10) {
                0 => {
                    owner.0.apply_outcome(transaction);
                    *client = Client { sequence: client.sequence + 1, ..Client::default() };
                }
                1 if client.request_count > 0 => {
                    let first = random.random_range(1..=client.request_count);
                    owner
                        .0
                        .release_locks(&Release { transaction, request_numbers: Some(first..=client.request_count) });
                    client.granted_requests.retain(|request| request.request_number < first);
                    client.pending_request = None;
                }
                _ if client.pending_request.is_none() => {
                    client.request_count += 1;
                    let ids: Vec<i64> = (0..random.random_range(1..4)).map(|_| random.random_range(0..20)).collect();
                    let request = build_request(
                        0,
                        client.request_count,
                        ids,
                        *[KeyShare, Share, Increment, NoKeyUpdate, Update].choose(&mut random).unwrap(),
                    );
                    let request = client.pending_request.insert(Lock { transaction, ..request });
                    completions.extend(owner.0.acquire_locks(request.clone(), ()));
                }
                _ => {}
            }
            completions.extend(owner.0.take_completions());
            for completion in completions.into_iter().filter(|completion| completion.result.is_ok()) {
                let client = &mut clients[completion.request.transaction.slot as usize];
                client.granted_requests.push(client.pending_request.take().unwrap());
            }
            check_mutual_exclusion(&clients);
            let edges = owner.list_wait_edges(None);
            let is_blocker = |holder| {
                matches!(holder, Participant::Transaction(_)) || edges.iter().any(|edge| edge.waiter == holder)
            };
            for request in clients.iter().filter_map(|client| client.pending_request.as_ref()) {
                assert!(
                    edges
                        .iter()
                        .any(|edge| edge.waiter == Participant::Transaction(request.transaction)
                            && is_blocker(edge.holder)),
                    "seed {seed}: nothing blocks {request:?}"
                );
            }
        }
    }
}

#[test]
fn no_lock_is_granted_under_an_epoch_whose_locks_were_dropped() {
    let mut owner = Owner::with_limits(100, 100);
    for (epoch, expected) in
        [(None, Err(ErrorKind::WrongNode)), (Some(2), Err(ErrorKind::WrongNode)), (Some(3), Ok(()))]
    {
        owner.0.set_epochs(vec![epoch.map(Epoch); SHARD_COUNT]);
        assert_eq!(owner.send_request(build_request(1, 1, [1], Update)), Some(expected));
    }
}

#[test]
fn escalated_rows_do_not_join_a_table_lock() {
    let mut owner = Owner::new();
    let table_lock = ValidateReads { exempt_sessions: vec![SESSION], ..build_range_request(1, 0, 1000) };
    assert!(owner.0.poll_writer_exclusion(&table_lock).unwrap().is_some());
    assert_eq!(owner.send_request(build_request(1, 2, 0..200, Share)), GRANTED);
    assert_eq!([(2, 5), (3, 500)].map(|(slot, id)| owner.lock_row(slot, 1, id, Update)), [None, GRANTED]);
    assert_eq!(owner.0.list_blocking_sessions(), [SESSION]);
}

#[test]
fn wait_for_a_stable_key_ends_behind_an_escalated_lock_too() {
    let mut owner = Owner::new();
    owner.send_request(build_request(1, 1, 0..200, NoKeyUpdate));
    for slot in [2, 3] {
        let update = build_request(slot, 1, [slot.into()], NoKeyUpdate);
        assert_eq!(owner.send_request(Lock { wait: LockWait::WhileKeyIsStable, ..update }), None);
    }
    owner.lock_row(1, 2, 2, InsertOrDelete);
    assert_eq!(owner.take_outcomes(), [(2, Err(ErrorKind::KeyInTransition))]);
    assert_eq!(owner.commit_transaction(1), [(3, Ok(()))]);
}

#[test]
fn object_locks_are_released_one_by_one_however_many_they_are() {
    let mut owner = Owner::new();
    let build_object_request = |slot, number: u32| {
        let mut request = build_request(slot, number, [number.into()], Update);
        request.targets[0].table = TableId::OBJECT_LOCKS;
        request
    };
    (1..=300).for_each(|number| assert_eq!(owner.send_request(build_object_request(1, number)), GRANTED));
    owner.release_requests(1, 7, 7);
    assert_eq!([7, 8].map(|number| owner.send_request(build_object_request(2, number))), [GRANTED, None]);
}

#[test]
fn retry_with_other_targets_locks_them() {
    let mut owner = Owner::new();
    owner.lock_row(1, 1, 5, Update);
    assert_eq!(owner.lock_row(2, 1, 5, Update), None);
    assert_eq!(owner.send_request(build_request(2, 1, [5, 6], Update)), None);
    assert_eq!(owner.take_outcomes(), [(2, Err(ErrorKind::Unavailable))]);
    assert_eq!(owner.commit_transaction(1), [(2, Ok(()))]);
    assert_eq!(owner.lock_row(3, 1, 6, Update), None);
}

#[test]
fn late_probe_does_not_answer_the_lock_request_that_followed_it() {
    let mut owner = Owner::new();
    owner.lock_row(1, 1, 5, InsertOrDelete);
    assert_eq!([Probe, InsertOrDelete].map(|mode| owner.lock_row(2, 1, 5, mode)), [None, None]);
    owner.commit_transaction(1);
    assert_eq!(owner.lock_row(3, 1, 5, InsertOrDelete), None);
}

#[test]
fn late_release_keeps_a_row_that_was_locked_again() {
    for row_count in [1, 200] {
        let mut owner = Owner::new();
        owner.send_request(build_request(1, 1, 0..row_count.min(99), Update));
        owner.send_request(build_request(1, 2, [0], Update));
        owner.send_request(build_request(1, 1, 0..row_count, Update));
        owner.release_requests(1, 1, 1);
        assert_eq!(owner.lock_row(2, 1, 0, Update), None);
        assert_eq!(owner.release_requests(1, 1, 2), [(2, Ok(()))]);
    }
}

#[test]
fn late_duplicate_report_keeps_the_locks_of_a_retry() {
    let mut owner = Owner::new();
    let check = Lock { wait: LockWait::NeverAndOnlyIfAbsent, ..build_request(1, 1, [5], InsertOrDelete) };
    let grants = [(); 2].map(|()| owner.0.acquire_locks(check.clone(), ()).unwrap().result.unwrap());
    for (grant, expected_lock_count) in grants.into_iter().zip([1, 0]) {
        owner.0.release_insert_check(check.transaction, 1, grant.arrival_number);
        assert_eq!(owner.0.get_row_lock_count(), expected_lock_count);
    }
}

#[test]
fn escalated_rows_are_released_with_their_own_requests() {
    let mut owner = Owner::new();
    owner.send_request(build_request(1, 1, 0..60, Update));
    owner.send_request(build_request(1, 2, 50..120, Update));
    owner.send_request(build_request(1, 3, 110..220, Update));
    assert_eq!(owner.0.get_row_lock_count(), 0);
    for (slot, id) in [(2, 55), (3, 70), (4, 115), (5, 130)] {
        assert_eq!(owner.lock_row(slot, 1, id, Update), None);
    }
    assert_eq!(owner.release_requests(1, 2, 2), [(3, Ok(()))]);
    assert_eq!(owner.release_requests(1, 2, 3), [(4, Ok(())), (5, Ok(()))]);
    assert_eq!(owner.commit_transaction(1), [(2, Ok(()))]);
}

#[test]
fn rollback_to_a_savepoint_releases_all_later_escalated_rows() {
    // The lower limit is exceeded after the savepoint.
    for max_key_hash_count in [1_000_000, 30_000] {
        let mut owner = Owner::with_limits(1000, max_key_hash_count);
        owner.send_request(build_request(1, 1, [0, 99_999], Update));
        for number in 2..100 {
            let start = i64::from(number - 2) * 1000;
            owner.send_request(build_request(1, number, start..start + 1000, Update));
        }
        owner.release_requests(1, 2, 99);
        assert_eq!(owner.send_request(build_request(2, 1, (1..99_999).step_by(997), Update)), GRANTED);
        assert_eq!([owner.lock_row(3, 1, 0, Update), owner.lock_row(4, 1, 99_999, Update)], [None, None]);
    }
}

#[test]
fn nothing_outlasts_its_epoch() {
    let mut owner = Owner::new();
    let build_routed_request = |slot, ids, lsn| Lock { min_lsn: Lsn(lsn), ..build_request(slot, 1, ids, Increment) };
    assert_eq!(owner.send_request(build_routed_request(1, 0..1, 2)), GRANTED);
    assert_eq!(owner.send_request(build_routed_request(2, 1..200, 2)), GRANTED);
    assert_eq!(owner.0.list_active_transactions().len(), 2);
    owner.0.set_epochs(vec![Some(Epoch(4)); SHARD_COUNT]);
    assert_eq!(owner.send_request(build_routed_request(3, 0..1, 3)), Some(Err(ErrorKind::WrongNode)));
    assert!(owner.0.list_active_transactions().is_empty());
    let request = Lock { min_lsn: Lsn(4), ..build_request(3, 1, [0], Update) };
    assert!(owner.0.acquire_locks(request, ()).unwrap().result.unwrap().reservations.is_empty());
}

#[test]
fn shared_advisory_request_overtakes_a_waiter_only_to_end_a_cycle() {
    let mut owner = Owner::new();
    let lock_key = |owner: &mut Owner, slot, number, id, mode| {
        let mut request = build_request(slot, number, [id], mode);
        request.targets[0].table = TableId::ADVISORY_LOCKS;
        owner.send_request(request)
    };
    lock_key(&mut owner, 1, 1, 5, Share);
    lock_key(&mut owner, 2, 1, 6, Update);
    for (slot, mode) in [(3, Update), (2, Share), (4, Share)] {
        assert_eq!(lock_key(&mut owner, slot, 2, 5, mode), None);
    }
    assert_eq!(find_victims(&[owner.build_wait_graph()], Epoch(2)), []);
    assert_eq!(lock_key(&mut owner, 1, 2, 6, Update), None);
    find_victims(&[owner.build_wait_graph()], Epoch(2)).iter().for_each(|victim| owner.0.fail_deadlock_victim(victim));
    assert_eq!(owner.take_outcomes(), [(2, Ok(()))]);
    assert_eq!(owner.release_requests(3, 2, 2), [(3, Err(ErrorKind::Canceled)), (4, Ok(()))]);
}

fn build_provisional_request(number: u32, ids: impl IntoIterator<Item = i64>, mode: LockMode) -> Lock {
    Lock { wait: LockWait::Provisional { min_number: 0 }, ..build_request(1, number, ids, mode) }
}

impl Owner {
    fn try_lock_row(&mut self, slot: u32, id: i64) -> Option<Outcome> {
        self.send_request(Lock { wait: LockWait::Never, ..build_request(slot, 1, [id], Update) })
    }

    fn resolve_conflict(&mut self, resolution: &Resolution) -> Vec<(u32, Outcome)> {
        let [conflict] = self.0.list_conflicts(SESSION)[..] else { panic!("expected exactly one conflict") };
        self.0.resolve_conflict(conflict, resolution);
        self.take_outcomes()
    }
}

#[test]
fn a_provisional_lock_is_revoked_or_confirmed_despite_escalation() {
    let mut owner = Owner::with_limits(2, 1000);
    assert_eq!(owner.send_request(build_provisional_request(1, 1..=3, Update)), GRANTED);
    assert_eq!(owner.try_lock_row(2, 1), None);
    assert_eq!(owner.list_wait_edges(None), []);
    assert_eq!(owner.resolve_conflict(&Resolution::Confirmed), [(2, Err(ErrorKind::LockNotAvailable))]);
    assert_eq!(owner.try_lock_row(3, 1), Some(Err(ErrorKind::LockNotAvailable)));
    assert_eq!([owner.try_lock_row(4, 2), owner.try_lock_row(5, 2)], [None, None]);
    assert_eq!(
        owner.resolve_conflict(&Resolution::Revoked(0..=1)),
        [(4, Ok(())), (5, Err(ErrorKind::LockNotAvailable))]
    );
    assert_eq!(owner.lock_row(1, 2, 2, Update), None);
}

#[test]
fn a_revocation_spares_a_lock_that_another_request_relies_on() {
    let mut owner = Owner::new();
    owner.send_request(build_provisional_request(1, [1], Update));
    assert_eq!(owner.lock_row(2, 1, 1, Update), None);
    owner.send_request(build_provisional_request(2, [1], Update));
    assert_eq!(owner.resolve_conflict(&Resolution::Revoked(0..=1)), []);
    assert_eq!(owner.lock_row(1, 3, 1, Update), GRANTED);
    owner.send_request(build_provisional_request(4, [1], Update));
    assert_eq!(owner.resolve_conflict(&Resolution::Revoked(0..=4)), []);
    assert!(!owner.0.has_conflicts());
}

#[test]
fn a_provisional_lock_conflicts_once_the_other_holders_have_ended() {
    let mut owner = Owner::new();
    owner.lock_row(0, 1, 1, KeyShare);
    assert_eq!(owner.lock_row(2, 1, 1, Update), None);
    assert_eq!(owner.send_request(build_provisional_request(1, [1], NoKeyUpdate)), GRANTED);
    assert_eq!(owner.commit_transaction(0), []);
    assert_eq!(owner.resolve_conflict(&Resolution::Revoked(0..=1)), [(2, Ok(()))]);
}

#[test]
fn an_unresolved_conflict_confirms_all_locks_of_its_holder() {
    let mut owner = Owner::new();
    owner.send_request(build_provisional_request(1, 1..=2, Update));
    assert_eq!(owner.try_lock_row(2, 1), None);
    owner.0.expire_conflicts(std::time::Duration::from_secs(3));
    assert_eq!(owner.take_outcomes(), [(2, Err(ErrorKind::LockNotAvailable))]);
    assert_eq!(owner.try_lock_row(3, 2), Some(Err(ErrorKind::LockNotAvailable)));
}
