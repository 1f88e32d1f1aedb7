//! A log node's requests to the member registry. Only the scenario with restores has one.

use std::cell::RefCell;
use std::rc::Rc;

use waterline_log::consensus::{Registration, TICK_MS, build_incarnation};
use waterline_protocol::log::ChangeMembership;
use waterline_types::Result;

use super::LogProcess;
use crate::world::Host;
use crate::{PlantedFault, Scenario};

/// With a registry, some incarnations have another location hash than their predecessor, as after an upgrade.
pub(super) fn draw_incarnation(host: &Host) -> u64 {
    let random_bits = host.draw_process_id().incarnation;
    match host.world.scenario == Scenario::Restore && host.world.draw_chance(0.9) {
        true => build_incarnation(&host.get_location(), random_bits),
        false => random_bits,
    }
}

pub(super) fn start_registration(host: &Host, process: &Rc<RefCell<LogProcess>>) {
    let world = &host.world;
    let registration =
        if world.scenario != Scenario::Restore || world.planted_fault == Some(PlantedFault::VoteBeforeRegistration) {
            Registration::Complete
        } else {
            Registration::Pending
        };
    process.borrow_mut().node.set_registration(registration);
    if world.scenario == Scenario::Restore {
        host.spawn_task(maintain_registry(host.clone(), process.clone()));
    }
}

async fn maintain_registry(host: Host, process: Rc<RefCell<LogProcess>>) {
    let mut registered_state = None;
    loop {
        host.sleep_ms(TICK_MS).await;
        let mut plan = process.borrow().node.get_consensus().get_unrecorded_plan().cloned();
        if host.world.planted_fault == Some(PlantedFault::ProposeUnrecordedMembership) {
            plan.take_if(|_| !host.world.registry.borrow().plan.memberships.is_empty());
        }
        let member_state = process.borrow().node.get_consensus().get_member_state();
        if registered_state == Some(member_state) && plan.is_none() {
            continue;
        }
        let update = host.update_registry(|registry| {
            registry.register_node(&host.name, &host.get_location(), member_state);
            registry.record_plan(&plan.unwrap_or_default());
        });
        let Some(registry) = update.await else { continue };
        let node = &mut process.borrow_mut().node;
        if registry.successor_id.is_some() {
            return node.set_registration(Registration::Refused);
        }
        registered_state = Some(member_state);
        node.set_registration(Registration::Complete);
        node.confirm_plan(&registry.plan);
    }
}

impl LogProcess {
    /// Without a registry, the plan counts as recorded at once.
    pub(super) fn change_membership(&mut self, change: &ChangeMembership) -> Result<()> {
        let (result, world) = (self.node.change_membership(change), &self.host.world);
        let skips_registry = world.scenario != Scenario::Restore
            || world.planted_fault == Some(PlantedFault::ProposeUnrecordedMembership);
        match self.node.get_consensus().get_unrecorded_plan().cloned() {
            Some(plan) if skips_registry && plan.memberships.len() > 1 => {
                self.node.confirm_plan(&plan);
                self.node.change_membership(change)
            }
            _ => result,
        }
    }
}
