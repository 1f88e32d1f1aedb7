//! The scenario of lock-free commits: an upgrade, a queue of lock holders, two elections, and then random faults.

use waterline_log::consensus::{DiskWrite, RESTORED_INDEX};
use waterline_log::entry::Checkpoint;
use waterline_types::TableDescriptor;
use waterline_types::record::CatalogChange;
use waterline_types::{ClusterId, ClusterVersion, Commit, Record, Replaced, SessionId, TransactionId, Write};

use super::Cluster;
use crate::lock_free::{ROW_COUNT, Workload, encode_counter};
use crate::model::{TABLE, encode_key};

const FAULT_COUNT: usize = 12;
const MAX_REPLAY_INTERVAL_MS: u64 = 12;

impl Cluster {
    pub async fn run_lock_free_scenario(&mut self) {
        let (host, world) = (self.operator.clone(), self.world.clone());
        self.seed_disks();
        self.start_machines("");
        let replaying_host = host.clone();
        host.spawn_task(async move {
            let world = &replaying_host.world;
            loop {
                replaying_host.sleep_ms(world.draw_number(1..MAX_REPLAY_INTERVAL_MS)).await;
                if let owner = &mut *world.lock_owner.borrow_mut()
                    && !owner.is_stalled
                {
                    owner.replay_log(&world.model.borrow().log);
                }
            }
        });
        self.wait_for_events("commits that had to take locks", 3).await;
        host.submit_record(Record::RaiseClusterVersion(ClusterVersion::V6)).await.expect("the build has version 6");
        self.wait_for_events("lock-free commits", 20).await;
        world.is_healthy.set(true);
        host.sleep_ms(2500).await;
        self.require_progress_beside_a_queue().await;
        world.is_healthy.set(false);
        self.depose_leader().await;
        self.crash_leader_during_a_stall().await;
        for _ in 0..FAULT_COUNT {
            host.sleep_ms(world.draw_number(0..*world.choose_item(&[20, 500, 1500]))).await;
            self.inject_fault();
        }
        self.heal_faults();
        self.wait_for_events("lock-free commits", 100).await;
        self.require_no_marks().await;
    }

    /// A new log would start at the build's highest version.
    fn seed_disks(&self) {
        let (keys, row) = (Vec::from_iter((0..ROW_COUNT).map(encode_key)), encode_counter(0));
        let commit = Commit {
            transaction: TransactionId { session: SessionId(3), slot: 0, sequence: 1 },
            catalog_changes: vec![CatalogChange::PutTable(TableDescriptor { id: TABLE, ..Default::default() })],
            writes: keys.iter().map(|key| Write::new(TABLE, key, Replaced::Nothing, Some(&row))).collect(),
            ..Commit::default()
        };
        let model = &mut *self.world.model.borrow_mut();
        for record in [
            Record::AssignClusterId(ClusterId(1)),
            Record::RaiseClusterVersion(ClusterVersion(5)),
            Record::OpenSession { client_name: "operator".into() },
            Record::Commit(commit),
            Record::FenceSession(SessionId(3)),
        ] {
            model.check_committed_record(model.get_lsn().next(), &record);
        }
        let members = &self.log_settings.initial_members;
        let (membership, state) = (
            members.iter().map(|name| (name.clone(), None)).collect(),
            Checkpoint::encode_state(model.get_control_state()),
        );
        let checkpoint = Checkpoint { index: RESTORED_INDEX, term: 1, membership, state };
        for name in members {
            self.disks[name].queue_writes(vec![DiskWrite::InstallCheckpoint(checkpoint.clone())]);
            self.disks[name].sync_writes(1);
        }
    }

    fn get_event_count(&self, name: &str) -> u64 {
        self.world.model.borrow().get_event_count(name)
    }

    async fn wait_for_events(&self, name: &str, count: u64) {
        let expected_count = self.get_event_count(name) + count;
        self.wait_until(name, 20_000, |cluster| cluster.get_event_count(name) >= expected_count).await;
    }

    async fn require_progress_beside_a_queue(&self) {
        self.world.workload.set(Workload::Queue);
        // The marks of the first queue are stored.
        self.operator.sleep_ms(1500).await;
        let count_outcomes = || ["lock-free commits", "commits that met a mark"].map(|name| self.get_event_count(name));
        let [old_commit_count, old_timeout_count] = count_outcomes();
        self.operator.sleep_ms(1000).await;
        let [commit_count, timeout_count] = count_outcomes();
        let (commit_count, timeout_count) = (commit_count - old_commit_count, timeout_count - old_timeout_count);
        assert!(
            commit_count > 10 * timeout_count,
            "starved increments: {commit_count} commits and {timeout_count} timeouts"
        );
        self.world.workload.set(Workload::Random);
        self.operator.sleep_ms(500).await;
    }

    /// A client stays silent across the election, and the old leader returns without having heard of its successor.
    async fn depose_leader(&mut self) {
        let (world, leader) = (self.world.clone(), self.find_leader().expect("a leader is elected without faults"));
        let refusal_count = self.get_event_count("commits that had to take locks");
        [&leader, &"client-0".into()].into_iter().for_each(|name| world.machines[name].set_paused(true));
        self.isolate_machine(&leader, "log");
        self.operator.sleep_ms(100).await;
        self.wait_until("a lock-free commit of the next leader", 10_000, {
            let commit_count = self.get_event_count("lock-free commits");
            move |cluster| {
                let is_refused = cluster.get_event_count("commits that had to take locks") > refusal_count;
                assert!(!is_refused, "silent session: lock-free commits were refused after an election");
                cluster.get_event_count("lock-free commits") > commit_count + 20
            }
        })
        .await;
        world.machines.values().for_each(|machine| machine.set_paused(false));
        self.operator.sleep_ms(1000).await;
        self.heal_faults();
    }

    /// The next leader's clients meet an owner that lacks the last commits of the previous term.
    async fn crash_leader_during_a_stall(&mut self) {
        self.wait_for_events("lock-free commits", 20).await;
        self.world.lock_owner.borrow_mut().is_stalled = true;
        self.wait_for_events("lock-free commits", 30).await;
        self.crash_machine(&self.find_leader().expect("the leader has just committed"));
        self.operator.sleep_ms(2000).await;
        self.world.lock_owner.borrow_mut().is_stalled = false;
        self.heal_faults();
    }

    async fn require_no_marks(&self) {
        self.world.is_load_stopped.set(true);
        let is_clean = |cluster: &Self| {
            cluster.log_processes.values().all(|process| process.borrow().node.get_marked_row_count() == 0)
        };
        // The network may still hold marks.
        self.operator.sleep_ms(4000).await;
        assert!(is_clean(self), "leaked marks: the leader has marks without an open transaction");
    }
}
