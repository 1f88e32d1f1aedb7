//! One run: start a cluster, inject faults under load, heal them, and require that service returns.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

use futures::executor::LocalPool;
use waterline_log::node::{DiskBudget, LockFreeOptions};
use waterline_types::{NodeName, Record};

use crate::faults::Cluster;
use crate::lock_free::MarkFault;
use crate::roles::client::create_table;
use crate::roles::log_node::LogSettings;
use crate::world::World;

const FAULT_COUNT: usize = 40;
const STARTUP_MS: u64 = 2000;
const HOT_ROW_DURATION_MS: u64 = 3000;
const RECOVERY_TIMEOUT_MS: u64 = 20_000;

/// A deliberate bug, to show that the checks can fail. Each is planted outside the production code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum PlantedFault {
    AcknowledgeBeforeSync,
    VoteWithOldDisk,
    FoldAbortedIntent,
    DropPositionDelete,
    ReadFromDeposedOwner,
    ReadFromDeposedLeader,
    TakeValuesFromDeposedLeader,
    IgnorePredecessor,
    IgnoreRevocation,
    OmitInstalledClaims,
    SkipIncrementRebase,
    OmitCachedRead,
    OmitLoggedKeys,
    OmitLoggedTables,
    IgnoreLostChanges,
    VoteBeforeRegistration,
    ProposeUnrecordedMembership,
    OmitRecoveredLocks,
    AcceptLateLockReport,
    GrantRequestOfEarlierEpoch,
    /// For [`Scenario::LockFree`].
    #[value(skip)]
    Marks(MarkFault),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Random transactions under random faults.
    Faults,
    /// Every transaction updates the same row, and nothing fails.
    HotRow,
    /// Before the random faults, all page servers are cut off for longer than every timeout, under open transactions.
    LongOutage,
    /// Before the random faults, all page servers stall during a move of shards, under open transactions.
    StalledRebalance,
    /// Before the random faults, the log grows from one node to three, and the first returns with its disk from before.
    GrownLog,
    /// Restores in place are attempted during the random faults. If none succeeds, one follows the recovery.
    Restore,
    /// Before the random faults, links are slow or cut while all heartbeats continue. Only the right roles may move.
    DegradedLinks,
    /// Before the random faults, lock owners fail under open transactions, which must keep their locks.
    LockRecovery,
    /// Before the random faults, lock requests are delayed across two changes of owner, and then a link is cut under open claims.
    LateLockRequests,
    /// Before the random faults, clients return from a pause together with a leader that was deposed during it.
    DeposedLeader,
    /// The log has a standby. Before the random faults, a member dies and another restarts 15 s later.
    Standby,
    /// The log has a standby. Before the random faults, all members stop during the removal of a replaced one, which is then
    /// deleted from the configuration.
    InterruptedRemoval,
    /// Model clients commit with and without locks, across an upgrade, elections and random faults.
    LockFree,
}

impl Scenario {
    pub(crate) fn has_standby(self) -> bool {
        matches!(self, Self::Standby | Self::InterruptedRemoval)
    }
}

/// Equal for equal seeds.
#[derive(Debug, PartialEq, Eq)]
pub struct Report {
    pub log: Vec<Record>,
    pub duration_us: u64,
    pub event_counts: BTreeMap<&'static str, u64>,
}

#[derive(Debug)]
pub struct Failure {
    pub seed: u64,
    pub time_us: u64,
    pub message: String,
}

pub fn run_simulation(seed: u64, scenario: Scenario, planted_fault: Option<PlantedFault>) -> Result<Report, Failure> {
    // The log nodes that exist, and those that are members at the start.
    let (log_count, member_count) = match scenario {
        Scenario::GrownLog => (3, 1),
        Scenario::Standby | Scenario::InterruptedRemoval => (4, 3),
        _ => [(3, 3), (5, 5), (3, 3), (5, 3)][seed as usize % 4],
    };
    let page_server_count = if matches!(scenario, Scenario::LongOutage | Scenario::StalledRebalance) { 3 } else { 2 };
    let (page_server_count, tiering_count) =
        if scenario == Scenario::LockFree { (0, 0) } else { (page_server_count, 2) };
    let groups = [("log", log_count), ("pageserver", page_server_count), ("tiering", tiering_count), ("client", 3)];
    let numbered_names =
        groups.into_iter().flat_map(|(role, count)| (0..count).map(move |index| format!("{role}-{index}")));
    let names: Vec<NodeName> = numbered_names.map(NodeName::from).chain(["store".into(), "operator".into()]).collect();
    let mut pool = LocalPool::new();
    let world = World::new(seed, &names, scenario, planted_fault, &pool);
    world.tolerated_stall_count.set((member_count - 1) / 2);
    let disk_budgets: &[u64] = if matches!(
        scenario,
        Scenario::HotRow
            | Scenario::DegradedLinks
            | Scenario::LockRecovery
            | Scenario::LateLockRequests
            | Scenario::DeposedLeader
            | Scenario::Standby
            | Scenario::InterruptedRemoval
    ) {
        &[4 << 20]
    } else {
        &[128 << 10, 256 << 10, 4 << 20]
    };
    let mut settings = LogSettings {
        initial_members: names[..member_count].to_vec(),
        deleted_node: None,
        disk_budget: DiskBudget(*world.choose_item(disk_budgets)),
        cache_bytes: *world.choose_item(&[0, 4 << 10, 1 << 20]),
        max_sync_ms: *world.choose_item(&[1, 5, 30]),
        // A marked lock is usually repeated at a position that a deposed owner has not reached, which hides that fault.
        lock_free: LockFreeOptions {
            is_enabled: planted_fault != Some(PlantedFault::ReadFromDeposedOwner),
            row_cache_bytes: 64 << 10,
        },
    };
    if planted_fault == Some(PlantedFault::AcknowledgeBeforeSync) {
        // A smaller cache fails on a read of an unsynced entry, before any is lost.
        settings = LogSettings { cache_bytes: 1 << 20, max_sync_ms: 30, ..settings };
    }
    if scenario == Scenario::LockFree {
        // Nothing is folded. The small cache of rows evicts, and its history of locks has collisions.
        (settings.disk_budget, settings.max_sync_ms) = (DiskBudget(1 << 30), settings.max_sync_ms.min(5));
        settings.lock_free =
            LockFreeOptions { is_enabled: true, row_cache_bytes: [1 << 10, 64 << 10][seed as usize % 2] };
    }
    let (cluster, is_done) = (Cluster::new(&world, settings), Rc::new(Cell::new(false)));
    cluster.operator.clone().spawn_task(run_scenario(cluster, is_done.clone()));
    let outcome = catch_unwind(AssertUnwindSafe(|| world.run_until(&mut pool, || is_done.get())));
    world.shut_down();
    let (model, time_us) = (world.model.take(), world.get_now_us());
    match outcome {
        Ok(()) => Ok(Report { log: model.log, duration_us: time_us, event_counts: model.event_counts }),
        Err(panic) => {
            let message =
                panic.downcast_ref::<String>().cloned().or(panic.downcast_ref::<&str>().map(|text| (*text).into()));
            Err(Failure { seed, time_us, message: message.unwrap_or_default() })
        }
    }
}

async fn run_scenario(mut cluster: Cluster, is_done: Rc<Cell<bool>>) {
    let (host, world) = (cluster.operator.clone(), cluster.operator.world.clone());
    if world.scenario == Scenario::LockFree {
        cluster.run_lock_free_scenario().await;
        return is_done.set(true);
    }
    cluster.start_machines(if world.scenario == Scenario::GrownLog { "log-0" } else { "log" });
    if world.scenario == Scenario::Restore {
        cluster.start_machines("store");
    }
    create_table(&host).await;
    match world.scenario {
        Scenario::Faults | Scenario::HotRow | Scenario::Restore | Scenario::LockFree => {}
        Scenario::LongOutage => cluster.cut_off_page_servers().await,
        Scenario::StalledRebalance => cluster.stall_rebalance().await,
        Scenario::DegradedLinks => cluster.degrade_links().await,
        Scenario::LockRecovery => cluster.fail_lock_owners().await,
        Scenario::LateLockRequests => cluster.delay_lock_requests().await,
        Scenario::DeposedLeader => cluster.expose_deposed_leader().await,
        Scenario::Standby => cluster.restart_after_loss_of_member().await,
        Scenario::InterruptedRemoval => cluster.restart_during_removal().await,
        Scenario::GrownLog => cluster.roll_back_first_log_node().await,
    }
    cluster.start_machines("");
    if world.scenario == Scenario::HotRow {
        host.sleep_ms(STARTUP_MS).await;
        world.model.borrow_mut().event_counts.clear();
        host.sleep_ms(HOT_ROW_DURATION_MS).await;
        return is_done.set(true);
    }
    if world.draw_chance(0.3) {
        // An object store outage that is long enough to use up a small disk budget.
        host.sleep_ms(1000).await;
        world.machines["store"].set_paused(true);
        host.sleep_ms(15_000).await;
    }
    for _ in 0..FAULT_COUNT {
        // Short gaps let faults overlap with the recovery from earlier ones.
        let gap_ms = world.draw_number(0..*world.choose_item(&[20, 500, 3000]));
        match world.scenario {
            Scenario::Restore => cluster.attempt_restores(gap_ms).await,
            _ => host.sleep_ms(gap_ms).await,
        }
        cluster.inject_fault();
    }
    if world.scenario == Scenario::Restore {
        cluster.wait_for_restore_runs().await;
    }
    if !cluster.is_log_replaced() {
        require_recovery(&mut cluster).await;
        // The search for a planted fault runs many seeds, and this would lengthen each.
        if world.planted_fault.is_none() {
            cluster.require_no_locks().await;
        }
    }
    match world.scenario {
        Scenario::Restore => cluster.replace_log().await,
        _ => cluster.expose_deposed_owner().await,
    }
    is_done.set(true);
}

async fn require_recovery(cluster: &mut Cluster) {
    let (host, world) = (cluster.operator.clone(), cluster.operator.world.clone());
    cluster.heal_faults();
    let (healed_lsn, commit_count) = (world.model.borrow().get_lsn(), world.model.borrow().get_event_count("commits"));
    let describe_recovery = || {
        let model = world.model.borrow();
        let has_commits = model.get_event_count("commits") > commit_count + 100;
        [
            ("commits", has_commits),
            ("folds", model.watermark > healed_lsn),
            ("members", cluster.are_members_confirmed()),
        ]
    };
    let deadline_us = world.get_now_us() + RECOVERY_TIMEOUT_MS * 1000;
    while describe_recovery().iter().any(|(_, has_recovered)| !has_recovered) {
        assert!(
            world.get_now_us() < deadline_us,
            "no recovery after the faults were healed: {:?}",
            describe_recovery()
        );
        host.sleep_ms(100).await;
    }
}
