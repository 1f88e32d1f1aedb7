//! Runs of `waterline restore` on log nodes' machines, among random faults and membership changes.
//!
//! A run is the machine's only process, so any fault can pause it, cut it off or kill it. The log node then returns with
//! its former disk, as if the operator had moved that back.

use std::collections::BTreeMap;

use futures::future::select;
use waterline_log::node::{Attempt, Submissions};
use waterline_protocol::log::ChangeMembership;
use waterline_types::{ClusterId, NodeName, Record};

use super::Cluster;
use crate::message::Request;

const PROBE_INTERVAL_MS: u64 = 50;
const RESTORE_TIMEOUT_MS: u64 = 10_000;

impl Cluster {
    pub fn is_log_replaced(&self) -> bool {
        self.world.registry.borrow().successor_id.is_some()
    }

    /// Starts a run or a membership change, or neither, and then waits for `duration_ms`.
    pub async fn attempt_restores(&mut self, duration_ms: u64) {
        match self.world.draw_number(0..8) {
            0 | 1 => self.start_restore_run(&self.choose_victim("log"), self.world.draw_number(0..3000)),
            2 | 3 if !self.optional_members.is_empty() => self.start_membership_change(),
            _ => {}
        }
        self.probe_replaced_log(duration_ms).await;
    }

    /// Outlasts the timeout of each run and the delay of its last put.
    pub async fn wait_for_restore_runs(&mut self) {
        self.heal_faults();
        self.probe_replaced_log(4000).await;
    }

    /// Requires that runs on a majority of each membership succeed, and that no log node commits afterwards.
    pub async fn replace_log(&mut self) {
        let (world, mut names) = (self.world.clone(), self.world.list_machines("log"));
        let event = if self.is_log_replaced() { "restores under faults" } else { "restores after a recovery" };
        world.model.borrow_mut().count_event(event);
        self.heal_faults();
        names.rotate_left(world.draw_number(0..3) as usize);
        let has_majority =
            |count: &usize| world.registry.borrow().has_retired_majority(|name| names[..*count].contains(name));
        let run_count = (0..=names.len()).find(has_majority).expect("a leader has recorded its members");
        names[..run_count].iter().for_each(|name| self.start_restore_run(name, RESTORE_TIMEOUT_MS));
        self.probe_replaced_log(RESTORE_TIMEOUT_MS).await;
        assert!(self.is_log_replaced(), "a restore on {:?} was refused: {:?}", &names[..run_count], world.registry);

        names.iter().for_each(|name| self.isolate_machine(name, "store"));
        self.start_machines("log");
        self.probe_replaced_log(3000).await;
        self.heal_faults();
        self.probe_replaced_log(3000).await;
    }

    fn start_restore_run(&mut self, name: &NodeName, timeout_ms: u64) {
        self.crash_machine(name);
        let (world, host) = (self.world.clone(), self.world.boot_machine(name).0);
        let (run_id, deadline_us) = (ClusterId(world.draw_number(1..u64::MAX)), world.get_now_us() + timeout_ms * 1000);
        let held_locations = BTreeMap::from([(name.clone(), host.get_location())]);
        host.clone().spawn_task(async move {
            loop {
                let registry = host.update_registry(|registry| registry.advance_restore(run_id, &held_locations)).await;
                if registry.is_some_and(|registry| registry.successor_id.is_some()) {
                    break;
                }
                if world.get_now_us() >= deadline_us {
                    world.model.borrow_mut().count_event("refused restores");
                    break;
                }
                host.sleep_ms(world.draw_number(1..200)).await;
            }
            world.machines[&host.name].crash();
        });
    }

    fn start_membership_change(&self) {
        let (operator, name) = (self.operator.clone(), self.world.choose_item(&self.optional_members).clone());
        let change =
            if self.world.draw_chance(0.7) { ChangeMembership::Add(name) } else { ChangeMembership::Remove(name) };
        self.operator.spawn_task(async move {
            let request = operator.call_log(|_| Request::ChangeMembership(change.clone()));
            select(Box::pin(request), Box::pin(operator.sleep_ms(3000))).await;
        });
    }

    /// For `duration_ms`, checks that no request succeeds that was made after the log was replaced.
    async fn probe_replaced_log(&self, duration_ms: u64) {
        for elapsed_ms in (0..duration_ms).step_by(PROBE_INTERVAL_MS as usize) {
            self.operator.sleep_ms(PROBE_INTERVAL_MS.min(duration_ms - elapsed_ms)).await;
            for process in self.log_processes.values().filter(|_| self.is_log_replaced()) {
                let (node, record) =
                    (&mut process.borrow_mut().node, Record::OpenSession { client_name: "probe".into() });
                let callback =
                    Box::new(|result: waterline_types::Result<_>| assert!(result.is_err(), "replaced log commits"));
                node.submit_block(Submissions::from_record(callback, record, Attempt::First));
                node.request_read(Box::new(|result| assert!(result.is_err(), "replaced log gives a read position")));
            }
        }
    }
}
