//! Sequences of faults that random choice rarely or never reaches.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use waterline_protocol::log::ChangeMembership;
use waterline_types::NodeName;

use super::Cluster;
use crate::message::Request;
use crate::roles::log_node::LogProcess;

/// Longer than the silence after which a page server's shards are copied elsewhere.
const LONG_OUTAGE_MS: u64 = 33_000;
/// In a single round, the old leader may have used up its reserved values.
const DEPOSED_LEADER_ROUND_COUNT: usize = 3;
const LONG_TRANSACTION_COUNT: u64 = 10;

impl Cluster {
    /// Isolates a page server and a client until the server is deposed, and then lets them reach only each other. Random
    /// cuts rarely get here: an owner that clients can reach throughout ends up with every key locked, since it sees no
    /// commit, and a client that reaches the log learns the new owner.
    pub async fn expose_deposed_owner(&self) {
        let world = &self.world;
        let victims = [self.choose_victim("pageserver"), self.choose_victim("client")];
        victims.iter().for_each(|victim| self.isolate_machine(victim, ""));
        self.operator.sleep_ms(2500).await;
        world.network.borrow_mut().cut_links.retain(|(from, to)| !(victims.contains(from) && victims.contains(to)));
        self.operator.sleep_ms(2000).await;
    }

    /// Pauses the leader and all clients but one, until that one has used sequence values of the next leader. On their
    /// return the clients still address the old leader, which has not heard of its successor.
    pub async fn expose_deposed_leader(&mut self) {
        let world = self.world.clone();
        self.start_machines("");
        for _ in 0..DEPOSED_LEADER_ROUND_COUNT {
            self.operator.sleep_ms(3000).await;
            let leader = self.find_leader().expect("a leader is elected without faults");
            let mut victims = world.list_machines("client");
            victims[0] = leader.clone();
            victims.iter().for_each(|name| world.machines[name].set_paused(true));
            self.isolate_machine(&leader, "log");
            self.isolate_machine(&leader, "client-0");
            let expected_count = world.model.borrow().get_event_count("sequence grants") + 10;
            let has_grants = |_: &Self| world.model.borrow().get_event_count("sequence grants") >= expected_count;
            self.wait_until("sequence grants of the next leader", 10_000, has_grants).await;
            victims.iter().for_each(|name| world.machines[name].set_paused(false));
            self.operator.sleep_ms(1000).await;
            self.heal_faults();
        }
    }

    /// A member dies, and another restarts 15 s later. Without a standby that would stop the log.
    pub async fn restart_after_loss_of_member(&mut self) {
        self.start_machines("");
        self.operator.sleep_ms(3000).await;
        let mut members = self.log_settings.initial_members.clone();
        members.rotate_left(self.world.draw_number(0..3) as usize);
        self.crash_machine(&members[0]);
        self.operator.sleep_ms(15_000).await;
        self.crash_machine(&members[1]);
        self.start_machines(&members[1]);
        self.operator.sleep_ms(1000).await;
        self.require_commits().await;
    }

    /// All members lose power once one has applied the removal of a replaced node, and one disk may be damaged. The replaced
    /// node is deleted from the configuration, and may run again.
    pub async fn restart_during_removal(&mut self) {
        let world = self.world.clone();
        self.start_machines("");
        self.operator.sleep_ms(3000).await;
        let replaced_name = world.choose_item(&self.log_settings.initial_members).clone();
        self.crash_machine(&replaced_name);
        self.operator.sleep_ms(7000).await;
        // Without commits, no later entry records the commit of the removal.
        world.list_machines("client").iter().for_each(|name| self.crash_machine(name));
        let deadline_us = world.get_now_us() + 30_000_000;
        let has_removed = |process: &Rc<RefCell<LogProcess>>| {
            !process.borrow().node.get_consensus().get_membership().contains_key(&replaced_name)
        };
        while !self.log_processes.values().any(has_removed) {
            assert!(world.get_now_us() < deadline_us, "{replaced_name} was not removed");
            self.operator.sleep_ms(1).await;
        }
        let member_names: Vec<_> = self.log_processes.keys().cloned().collect();
        member_names.iter().for_each(|name| self.crash_machine(name));
        if world.draw_chance(0.5) {
            let victim = world.choose_item(&member_names);
            self.disks[victim].damage_contents(&world);
            self.damaged_nodes.insert(victim.clone());
        }
        self.log_settings.deleted_node = Some(replaced_name.clone());
        member_names.iter().for_each(|name| self.start_machines(name));
        if world.draw_chance(0.3) {
            self.start_machines(&replaced_name);
        }
        self.start_machines("client");
        self.operator.sleep_ms(3000).await;
        self.require_commits().await;
        self.log_settings.deleted_node = None;
        for process in self.log_processes.values() {
            process.borrow_mut().node.set_configured_nodes(world.list_machines("log"), true);
        }
    }

    /// Cuts off every page server. The first to go is the first to return, and so was left without a successor.
    pub async fn cut_off_page_servers(&mut self) {
        self.start_machines("");
        self.operator.sleep_ms(2000).await;
        self.open_long_transactions(LONG_OUTAGE_MS + 7000).await;
        let mut names = self.world.list_machines("pageserver");
        names.rotate_left(self.world.draw_number(0..3) as usize);
        self.isolate_machine(&names[0], "");
        self.operator.sleep_ms(200).await;
        names[1..].iter().for_each(|name| self.isolate_machine(name, ""));
        self.operator.sleep_ms(LONG_OUTAGE_MS).await;
        self.heal_faults();
        names[1..].iter().for_each(|name| self.isolate_machine(name, ""));
        self.operator.sleep_ms(2000).await;
        self.heal_faults();
        self.operator.sleep_ms(6000).await;
    }

    /// Pauses every page server while locked shards drain toward a new one, and resumes an old one first.
    pub async fn stall_rebalance(&mut self) {
        let names = self.world.list_machines("pageserver");
        self.start_machines("");
        self.crash_machine(&names[2]);
        self.operator.sleep_ms(LONG_OUTAGE_MS).await;
        self.open_long_transactions(9000).await;
        self.start_machines("");
        self.operator.sleep_ms(1000).await;
        names.iter().for_each(|name| self.world.machines[name].set_paused(true));
        self.operator.sleep_ms(2200).await;
        self.world.machines[self.world.choose_item(&names[..2])].set_paused(false);
        self.operator.sleep_ms(2000).await;
        self.heal_faults();
        self.operator.sleep_ms(5000).await;
    }

    /// Adds every log node to a log of one, and restarts that one out of their reach with its disk from before.
    pub async fn roll_back_first_log_node(&mut self) {
        let names = self.world.list_machines("log");
        ["store", "pageserver", "tiering", "client"].into_iter().for_each(|prefix| self.start_machines(prefix));
        self.operator.sleep_ms(2000).await;
        self.disks[&names[0]].take_backup();
        self.log_settings.initial_members.clone_from(&names);
        self.log_processes[&names[0]].borrow_mut().node.set_configured_nodes(names.clone(), false);
        self.start_machines("log");
        for name in std::mem::take(&mut self.optional_members) {
            let request = |_| Request::ChangeMembership(ChangeMembership::Add(name.clone()));
            self.operator.call_log(request).await.expect("a running node can be added");
        }
        while !self.are_members_confirmed() {
            self.operator.sleep_ms(500).await;
        }
        self.crash_machine(&names[0]);
        self.disks[&names[0]].restore_last_backup();
        self.damaged_nodes.insert(names[0].clone());
        self.isolate_machine(&names[0], "log");
        self.start_machines("log");
        self.operator.sleep_ms(3000).await;
        self.heal_faults();
    }

    /// Returns when the transactions have had time to lock their rows.
    async fn open_long_transactions(&self, duration_ms: u64) {
        let accounts = 0..LONG_TRANSACTION_COUNT;
        self.world
            .long_transactions
            .replace(accounts.map(|account| (account, Duration::from_millis(duration_ms))).collect());
        self.operator.sleep_ms(1000).await;
    }

    /// Cuts both directions between `victim` and the machines whose name starts with `prefix`.
    pub(super) fn isolate_machine(&self, victim: &NodeName, prefix: &str) {
        for other in self.world.list_machines(prefix) {
            self.world
                .network
                .borrow_mut()
                .cut_links
                .extend([(victim.clone(), other.clone()), (other, victim.clone())]);
        }
    }
}
