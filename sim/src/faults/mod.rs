//! Starts machines and injects faults.
//!
//! The one limit is that of the design: at most a minority of log nodes have a damaged disk that is not repaired yet.

mod degraded_links;
mod lock_free;
mod lock_leaks;
mod lock_recovery;
mod restore;
mod sequences;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use waterline_protocol::log::ChangeMembership;
use waterline_transcoder::TargetStore;
use waterline_types::NodeName;

use crate::disk::Disk;
use crate::message::Request;
use crate::roles::log_node::{LogProcess, LogSettings, start_log_node};
use crate::roles::{client, page_server, tiering};
use crate::world::{Host, Network, World};
use crate::{PlantedFault, Scenario};

pub struct Cluster {
    world: Rc<World>,
    /// Runs the scenario, and is never subject to a fault.
    pub operator: Host,
    log_settings: LogSettings,
    files: Rc<TargetStore>,
    disks: BTreeMap<NodeName, Arc<Disk>>,
    /// Has a directory of layer files for each page server.
    layer_directory: Rc<tempfile::TempDir>,
    log_processes: BTreeMap<NodeName, Rc<RefCell<LogProcess>>>,
    damaged_nodes: BTreeSet<NodeName>,
    /// The log nodes beyond the initial members, which the operator adds and removes.
    optional_members: Vec<NodeName>,
}

impl Cluster {
    pub fn new(world: &Rc<World>, log_settings: LogSettings) -> Self {
        let log_names = world.list_machines("log");
        Self {
            world: world.clone(),
            operator: world.boot_machine(&"operator".into()).0,
            files: tiering::create_file_store(),
            disks: log_names.iter().map(|name| (name.clone(), Arc::default())).collect(),
            layer_directory: Rc::new(tempfile::tempdir().expect("the temporary directory is writable")),
            log_processes: BTreeMap::new(),
            damaged_nodes: BTreeSet::new(),
            optional_members: match world.scenario {
                scenario if scenario.has_standby() => Vec::new(),
                _ => log_names[log_settings.initial_members.len()..].to_vec(),
            },
            log_settings,
        }
    }

    /// Starts the stopped machines whose name starts with `prefix`.
    pub fn start_machines(&mut self, prefix: &str) {
        for name in self.world.list_machines(prefix) {
            if self.world.machines[&name].is_running() {
                continue;
            }
            let (host, inbox) = self.world.boot_machine(&name);
            match name.split('-').next() {
                Some("log") => {
                    let process = start_log_node(host, inbox, self.disks[&name].clone(), &self.log_settings);
                    let trusts_old_disk = self.world.planted_fault == Some(PlantedFault::VoteWithOldDisk);
                    if trusts_old_disk && self.damaged_nodes.contains(&name) {
                        process.borrow_mut().node.accept_data_loss_risk(0).expect("a new process knows no leader");
                    }
                    self.log_processes.insert(name, process);
                }
                Some("pageserver") => page_server::start_page_server(host, inbox, self.layer_directory.clone()),
                Some("tiering") => tiering::start_tiering(host, self.files.clone()),
                Some("store") => tiering::start_object_store(host, inbox, &self.files),
                _ if self.world.scenario == Scenario::LockFree => crate::lock_free::start_client(host),
                _ => client::start_client(host),
            }
        }
    }

    fn crash_machine(&mut self, name: &NodeName) {
        self.world.machines[name].crash();
        self.log_processes.remove(name);
        if let Some(disk) = self.disks.get(name) {
            disk.lose_power(&self.world);
        }
    }

    fn is_confirmed(&self, name: &NodeName) -> bool {
        self.log_processes.get(name).is_some_and(|process| process.borrow().node.get_consensus().is_confirmed())
    }

    pub fn are_members_confirmed(&self) -> bool {
        if self.world.scenario.has_standby() {
            let members = self.find_leader().map(|name| self.log_processes[&name].borrow().node.get_status().members);
            return members.is_some_and(|members| members.iter().all(|name| self.is_confirmed(name)));
        }
        self.log_settings.initial_members.iter().all(|name| self.is_confirmed(name))
    }

    /// Half of the time returns the log leader, if there is one.
    fn choose_victim(&self, prefix: &str) -> NodeName {
        let mut processes = self.log_processes.iter().filter(|(name, _)| name.starts_with(prefix));
        let leader = processes.find(|(_, process)| process.borrow().node.get_consensus().is_leader());
        let mut names = self.world.list_machines(prefix);
        names.retain(|name| &**name != "operator" && &**name != "store");
        leader
            .filter(|_| self.world.draw_chance(0.4))
            .map_or_else(|| self.world.choose_item(&names), |(name, _)| name)
            .clone()
    }

    pub fn inject_fault(&mut self) {
        let world = self.world.clone();
        self.damaged_nodes = self.damaged_nodes.iter().filter(|name| !self.is_confirmed(name)).cloned().collect();
        self.disks.values().for_each(|disk| disk.take_backup());
        let victim = self.choose_victim("");
        match world.draw_number(0..20) {
            0 | 1 => self.crash_machine(&victim),
            2 => {
                self.crash_machine(&victim);
                self.start_machines(&victim);
            }
            3 => {
                world.list_machines("log").iter().for_each(|name| self.crash_machine(name));
                self.start_machines("log");
            }
            4 | 5 => self.damage_disk(),
            6 | 7 => world.machines[&victim].set_paused(true),
            8..=10 => self.cut_links(&victim),
            11 => {
                let mut network = world.network.borrow_mut();
                network.loss_probability = *world.choose_item(&[0.01, 0.05, 0.3]);
                network.long_delay_probability = *world.choose_item(&[0.0, 0.01, 0.1]);
            }
            12 => world.machines[&victim].clock_skew_percent.set(world.draw_number(0..300) as i64 - 70),
            13 => world.machines["store"].set_paused(true),
            14 | 15 => self.send_operator_request(victim),
            16 => self.start_machines(""),
            _ => self.heal_faults(),
        }
    }

    fn damage_disk(&mut self) {
        let victim = self.choose_victim("log");
        let max_damaged_count = self.log_settings.initial_members.len() / 2;
        if self.damaged_nodes.len() < max_damaged_count || self.damaged_nodes.contains(&victim) {
            self.crash_machine(&victim);
            self.disks[&victim].damage_contents(&self.world);
            self.damaged_nodes.insert(victim.clone());
            self.world.model.borrow_mut().count_event("damaged disks");
            self.start_machines(&victim);
        }
    }

    /// Cuts `victim` off from all machines, from the log nodes or from a random set, in one or both directions.
    fn cut_links(&self, victim: &NodeName) {
        let (world, scope, direction) = (&self.world, self.world.draw_number(0..3), self.world.draw_number(0..4));
        let is_cut = |other: &&NodeName| {
            scope == 0 || if scope == 1 { other.starts_with("log") } else { world.draw_chance(0.5) }
        };
        for other in world.machines.keys().filter(is_cut) {
            let links = &mut world.network.borrow_mut().cut_links;
            links.extend((direction != 0).then(|| (victim.clone(), other.clone())));
            links.extend((direction != 1).then(|| (other.clone(), victim.clone())));
        }
    }

    fn send_operator_request(&self, victim: NodeName) {
        let change = (!self.optional_members.is_empty()).then(|| {
            let name = self.world.choose_item(&self.optional_members).clone();
            if self.world.draw_chance(0.7) { ChangeMembership::Add(name) } else { ChangeMembership::Remove(name) }
        });
        for name in self.disks.keys() {
            let hand_over = || Request::DrainNode(self.choose_victim(""));
            let request =
                change.clone().filter(|_| !victim.starts_with("log")).map_or_else(hand_over, Request::ChangeMembership);
            drop(self.operator.send_request(name, request));
        }
    }

    pub fn heal_faults(&mut self) {
        self.world.network.replace(Network::default());
        for machine in self.world.machines.values() {
            machine.set_paused(false);
            machine.clock_skew_percent.set(0);
        }
        self.start_machines("");
    }
}
