use std::collections::BTreeSet;

use waterline_types::{Lsn, SHARD_COUNT, ShardId, ShardSet};

use super::placement::place_shards;
use super::*;

fn build_sites(zones: &[&str]) -> Vec<PageServerSite> {
    let to_site = |(index, zone): (usize, &&str)| PageServerSite {
        name: format!("pageserver-{index}").into(),
        zone: (*zone).into(),
        address: format!("host-{index}:1"),
    };
    zones.iter().enumerate().map(to_site).collect()
}

/// A coordinator whose records commit at once, and nodes that are ready for whatever is placed on them.
struct Fixture {
    coordinator: Coordinator,
    state: ControlState,
    running: BTreeMap<NodeName, (Role, u64)>,
    /// Page servers that report no shard as ready.
    warming_up: BTreeSet<NodeName>,
    /// Keeps every shard from draining.
    has_locks: bool,
    /// The positions of the page servers that have not applied the whole log.
    applied_lsns: BTreeMap<NodeName, Lsn>,
    blocking_sessions: Vec<SessionId>,
    failing_nodes: BTreeSet<NodeName>,
}

impl Fixture {
    fn new(page_server_count: usize) -> Self {
        let mut fixture = Self::with_empty_layout(page_server_count);
        fixture.advance_ms(400);
        fixture
    }

    fn with_empty_layout(page_server_count: usize) -> Self {
        let page_servers = build_sites(&vec![""; page_server_count]);
        let running = page_servers.iter().map(|site| (site.name.clone(), (Role::Pageserver, 1))).collect();
        let coordinator = Coordinator::new(CoordinatorOptions {
            page_servers,
            singleton_nodes: Vec::new(),
            session_timeout_ms: 3000,
            max_open_intent_bytes: u64::MAX,
        });
        Self {
            coordinator,
            state: ControlState::default(),
            running,
            warming_up: BTreeSet::new(),
            has_locks: false,
            applied_lsns: BTreeMap::new(),
            blocking_sessions: Vec::new(),
            failing_nodes: BTreeSet::new(),
        }
    }

    fn advance_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / TICK_MS {
            for (node, &(role, incarnation)) in &self.running {
                let is_ready = |shard: &ShardId| {
                    let (layout, is_warm) = (&self.state.layout, !self.warming_up.contains(node));
                    let placement = &layout.shards[shard.to_index()];
                    let is_owner = placement.owner.as_ref().is_some_and(|owner| owner.node == *node);
                    let is_closed = is_owner && layout.draining_shards.contains(*shard) && !self.has_locks;
                    placement.replicas.contains(node) && is_warm && !is_closed
                };
                self.coordinator.record_heartbeat(NodeHeartbeat {
                    process: ProcessId { node: node.clone(), incarnation },
                    role,
                    applied_lsn: self.applied_lsns.get(node).copied().unwrap_or(self.state.lsn),
                    ready_shards: ShardId::iter_all().filter(is_ready).collect::<ShardSet>(),
                    untiered_bytes: 0,
                    disk_budget_bytes: 0,
                    problem: self.failing_nodes.contains(node).then(|| "the disk is full".to_owned()),
                    blocking_sessions: self.blocking_sessions.clone(),
                    is_repetition: false,
                    is_saturated: false,
                    has_escalated_locks: false,
                });
            }
            self.coordinator.record_committed_lsn(self.state.lsn);
            for record in self.coordinator.tick(&self.state) {
                self.state.apply(self.state.lsn.next(), &record);
                for placement in &self.state.layout.shards {
                    assert!(
                        placement.owner.iter().all(|owner| placement.replicas.contains(&owner.node)),
                        "{placement:?}"
                    );
                }
            }
        }
    }

    /// Stops the replay of `node`, and appends records that it then lacks.
    fn stall_replay(&mut self, node: &str) {
        self.applied_lsns.insert(node.into(), self.state.lsn);
        self.state.lsn.0 += 100;
    }

    fn count_owned_shards(&self, node: &str) -> usize {
        let owners = self.state.layout.shards.iter().filter_map(|placement| placement.owner.as_ref());
        owners.filter(|owner| &*owner.node == node).count()
    }

    fn count_replicas(&self, node: &str) -> usize {
        self.state.layout.shards.iter().filter(|placement| placement.replicas.contains(&node.into())).count()
    }

    fn get_transcoder(&self) -> &str {
        &self.state.layout.singletons[&SingletonRole::Transcoder].0.node
    }
}

#[test]
fn replicas_are_balanced_and_in_different_zones() {
    let sites = build_sites(&["a", "a", "b", "b", "c", "c"]);
    let placements = place_shards(&sites);
    let get_zone = |name: &NodeName| &sites.iter().find(|site| site.name == *name).unwrap().zone;
    assert!(placements.iter().all(|replicas| get_zone(&replicas[0]) != get_zone(&replicas[1])));
    for site in &sites {
        assert!(placements.iter().filter(|replicas| replicas[0] == site.name).count() <= SHARD_COUNT.div_ceil(6));
        assert!((80..=90).contains(&placements.iter().filter(|replicas| replicas.contains(&site.name)).count()));
    }
}

#[test]
fn a_new_shard_waits_for_its_preferred_owner_until_the_timeout() {
    let mut fixture = Fixture::with_empty_layout(2);
    fixture.warming_up.insert("pageserver-0".into());
    fixture.advance_ms(2000);
    assert_eq!(fixture.count_owned_shards("pageserver-1"), 128);
    fixture.advance_ms(9000);
    assert_eq!(fixture.count_owned_shards("pageserver-1"), 256);
}

#[test]
fn a_short_silence_moves_nothing_and_a_long_one_moves_the_locks() {
    let mut fixture = Fixture::new(2);
    let (layout_lsn, process) = (fixture.state.layout.lsn, fixture.running.remove("pageserver-0").unwrap());
    fixture.advance_ms(560);
    assert_eq!((fixture.state.layout.lsn, fixture.count_owned_shards("pageserver-0")), (layout_lsn, 128));
    fixture.advance_ms(60);
    assert_eq!(fixture.count_owned_shards("pageserver-1"), 256);
    // The same process may be overloaded, so it gets its shards back only after a while.
    fixture.running.insert("pageserver-0".into(), process);
    fixture.advance_ms(5000);
    assert_eq!(fixture.count_owned_shards("pageserver-0"), 0);
    fixture.advance_ms(6000);
    assert_eq!(fixture.count_owned_shards("pageserver-0"), 128);
}

#[test]
fn a_stalled_owner_loses_its_locks_until_it_has_caught_up() {
    let mut fixture = Fixture::new(2);
    fixture.stall_replay("pageserver-0");
    fixture.advance_ms(1900);
    assert_eq!(fixture.count_owned_shards("pageserver-0"), 128);
    fixture.advance_ms(200);
    assert_eq!(fixture.count_owned_shards("pageserver-0"), 0);
    fixture.advance_ms(20_000);
    assert_eq!(fixture.count_owned_shards("pageserver-0"), 0);
    fixture.applied_lsns.clear();
    fixture.advance_ms(11_000);
    assert_eq!(fixture.count_owned_shards("pageserver-0"), 128);
}

#[test]
fn replicas_that_stall_together_keep_their_locks() {
    let mut fixture = Fixture::new(2);
    let layout_lsn = fixture.state.layout.lsn;
    fixture.stall_replay("pageserver-0");
    fixture.stall_replay("pageserver-1");
    fixture.advance_ms(5000);
    fixture.applied_lsns.remove("pageserver-0");
    fixture.advance_ms(1000);
    fixture.applied_lsns.clear();
    fixture.advance_ms(15_000);
    assert_eq!(fixture.state.layout.lsn, layout_lsn);
}

#[test]
fn a_lagging_owner_keeps_its_locks_while_it_advances() {
    let mut fixture = Fixture::new(2);
    fixture.stall_replay("pageserver-0");
    for second in 1..=32 {
        fixture.advance_ms(1000);
        fixture.applied_lsns.values_mut().for_each(|lsn| *lsn = lsn.next());
        assert_eq!(fixture.count_owned_shards("pageserver-0"), if second <= 30 { 128 } else { 0 }, "{second} s");
    }
}

#[test]
fn an_outage_of_the_leaders_network_moves_nothing() {
    let mut fixture = Fixture::new(2);
    let layout_lsn = fixture.state.layout.lsn;
    let servers = fixture.running.clone();
    for name in servers.keys() {
        fixture.running.remove(name);
        fixture.advance_ms(100);
    }
    fixture.advance_ms(1000);
    for (name, process) in servers {
        fixture.running.insert(name, process);
        fixture.advance_ms(200);
    }
    fixture.advance_ms(15_000);
    assert_eq!(fixture.state.layout.lsn, layout_lsn);
}

#[test]
fn a_late_repetition_of_an_old_heartbeat_moves_nothing() {
    let mut fixture = Fixture::new(2);
    let layout_lsn = fixture.state.layout.lsn;
    fixture.running.remove("pageserver-0");
    let heartbeat = fixture.coordinator.nodes["pageserver-0"].heartbeat.clone();
    let repetition = NodeHeartbeat { ready_shards: ShardSet::EMPTY, is_repetition: true, ..heartbeat };
    for _ in 0..15 {
        fixture.coordinator.record_heartbeat(repetition.clone());
        fixture.advance_ms(100);
    }
    assert_eq!(fixture.state.layout.lsn, layout_lsn);
}

#[test]
fn a_session_that_blocks_others_is_fenced_sooner() {
    let mut fixture = Fixture::new(1);
    let [blocking_session, other_session] = [(); 2].map(|()| {
        fixture.state.apply(fixture.state.lsn.next(), &Record::OpenSession { client_name: String::new() });
        fixture.coordinator.renew_session(SessionId(fixture.state.lsn.0));
        SessionId(fixture.state.lsn.0)
    });
    fixture.blocking_sessions.push(blocking_session);
    fixture.advance_ms(560);
    assert_eq!(fixture.state.sessions.len(), 2);
    fixture.advance_ms(100);
    assert_eq!(fixture.state.sessions.keys().collect::<Vec<_>>(), [&other_session]);
}

#[test]
fn a_refused_connection_fences_only_a_silent_blocking_session() {
    let mut fixture = Fixture::new(1);
    let client_names = ["compute-0", "compute-1", "compute-2"];
    let [dead_session, renewed_session, nonblocking_session] = client_names.map(|name| {
        fixture.state.apply(fixture.state.lsn.next(), &Record::OpenSession { client_name: format!("{name}@host:1") });
        SessionId(fixture.state.lsn.0)
    });
    let refuse_connections = |fixture: &mut Fixture| {
        client_names.iter().for_each(|&name| fixture.coordinator.report_dead_node(&name.into()));
        fixture.advance_ms(TICK_MS);
    };
    fixture.blocking_sessions = vec![dead_session, renewed_session];
    fixture.advance_ms(200);
    refuse_connections(&mut fixture);
    assert_eq!((fixture.state.sessions.len(), fixture.coordinator.iter_suspected_clients().count()), (3, 0));
    fixture.advance_ms(140);
    assert_eq!(fixture.coordinator.iter_suspected_clients().count(), 2);
    fixture.coordinator.renew_session(renewed_session);
    refuse_connections(&mut fixture);
    assert_eq!(fixture.state.sessions.keys().collect::<Vec<_>>(), [&renewed_session, &nonblocking_session]);
}

#[test]
fn a_refused_connection_ends_the_wait() {
    let mut fixture = Fixture::new(2);
    fixture.running.remove("pageserver-0");
    fixture.advance_ms(300);
    assert_eq!(fixture.coordinator.list_suspected_page_servers(), ["pageserver-0".into()]);
    fixture.coordinator.report_dead_node(&"pageserver-0".into());
    fixture.advance_ms(TICK_MS);
    assert_eq!(fixture.count_owned_shards("pageserver-1"), 256);
}

#[test]
fn a_hand_over_waits_for_held_locks_but_not_forever() {
    let mut fixture = Fixture::new(2);
    fixture.has_locks = true;
    assert!(fixture.coordinator.hand_over(&"pageserver-0".into(), &fixture.state).is_err());
    fixture.advance_ms(9000);
    assert_eq!((fixture.count_owned_shards("pageserver-0"), fixture.state.layout.draining_shards.len()), (128, 128));
    fixture.advance_ms(1100);
    assert_eq!((fixture.count_owned_shards("pageserver-0"), fixture.state.layout.draining_shards.len()), (0, 0));
}

#[test]
fn a_new_leader_changes_nothing() {
    let mut fixture = Fixture::new(3);
    let (lsn, running) = (fixture.state.lsn, std::mem::take(&mut fixture.running));
    fixture.coordinator = Coordinator::new(fixture.coordinator.options.clone());
    fixture.advance_ms(2500);
    fixture.running = running;
    fixture.advance_ms(5000);
    assert_eq!(fixture.state.lsn, lsn);
}

#[test]
fn a_new_leader_probes_a_page_server_that_has_sent_no_heartbeat() {
    let mut fixture = Fixture::new(2);
    fixture.running.remove("pageserver-0");
    fixture.coordinator = Coordinator::new(fixture.coordinator.options.clone());
    fixture.advance_ms(200);
    assert_eq!(fixture.coordinator.list_suspected_page_servers(), ["pageserver-0".into()]);
    fixture.coordinator.report_dead_node(&"pageserver-0".into());
    fixture.advance_ms(TICK_MS);
    assert_eq!((fixture.count_owned_shards("pageserver-0"), fixture.count_replicas("pageserver-0")), (0, 256));
}

#[test]
fn a_new_leader_counts_the_repeated_heartbeats_of_a_busy_page_server() {
    let mut fixture = Fixture::new(2);
    let (layout_lsn, process) = (fixture.state.layout.lsn, fixture.running.remove("pageserver-0").unwrap());
    let heartbeat = fixture.coordinator.nodes["pageserver-0"].heartbeat.clone();
    fixture.coordinator = Coordinator::new(fixture.coordinator.options.clone());
    for _ in 0..15 {
        fixture.coordinator.record_heartbeat(NodeHeartbeat { is_repetition: true, ..heartbeat.clone() });
        fixture.advance_ms(100);
    }
    fixture.running.insert("pageserver-0".into(), process);
    fixture.advance_ms(1000);
    assert_eq!(fixture.state.layout.lsn, layout_lsn);
}

#[test]
fn an_added_server_warms_up_before_any_replica_is_dropped() {
    let mut fixture = Fixture::new(2);
    fixture.coordinator.options.page_servers = build_sites(&[""; 3]);
    fixture.running.insert("pageserver-2".into(), (Role::Pageserver, 1));
    fixture.warming_up.insert("pageserver-2".into());
    fixture.advance_ms(1000);
    assert_eq!([0, 1].map(|index| fixture.count_replicas(&format!("pageserver-{index}"))), [256, 256]);
    assert_eq!(fixture.count_owned_shards("pageserver-2"), 0);
    fixture.warming_up.clear();
    fixture.advance_ms(200);
    assert!(fixture.count_owned_shards("pageserver-2") >= 84);
    assert!(fixture.state.layout.shards.iter().all(|placement| placement.replicas.len() == 2));
    assert_eq!(fixture.state.layout.addresses["pageserver-2"], "host-2:1");
}

#[test]
fn the_shards_of_a_removed_or_lost_server_are_copied_elsewhere() {
    let mut fixture = Fixture::new(4);
    fixture.coordinator.options.page_servers.pop();
    fixture.advance_ms(200);
    assert_eq!(fixture.count_replicas("pageserver-3"), 0);
    fixture.running.remove("pageserver-2");
    fixture.advance_ms(31_000);
    assert_eq!([0, 1, 2].map(|index| fixture.count_replicas(&format!("pageserver-{index}"))), [256, 256, 0]);
}

#[test]
fn a_shard_without_live_replicas_moves_at_once() {
    let mut fixture = Fixture::new(3);
    fixture.running.retain(|name, _| &**name == "pageserver-2");
    fixture.advance_ms(2000);
    assert_eq!(fixture.count_owned_shards("pageserver-2"), 256);
}

#[test]
fn a_standby_takes_over_on_a_timeout_or_a_hand_over() {
    let mut fixture = Fixture::new(1);
    fixture.running.extend(["transcoder-0", "transcoder-1"].map(|name| (name.into(), (Role::Transcoder, 1))));
    fixture.advance_ms(100);
    assert_eq!(fixture.get_transcoder(), "transcoder-0");
    assert!(fixture.coordinator.hand_over(&"transcoder-0".into(), &fixture.state).is_err());
    fixture.advance_ms(100);
    fixture.coordinator.hand_over(&"transcoder-0".into(), &fixture.state).unwrap();
    fixture.running.insert("transcoder-0".into(), (Role::Transcoder, 2));
    fixture.running.remove("transcoder-1");
    fixture.advance_ms(1500);
    assert_eq!(fixture.get_transcoder(), "transcoder-1");
    fixture.advance_ms(400);
    assert_eq!(fixture.get_transcoder(), "transcoder-0");
}

#[test]
fn only_a_silent_session_is_fenced() {
    let mut fixture = Fixture::new(1);
    let [renewed, _silent] = [(); 2].map(|()| {
        fixture.state.apply(fixture.state.lsn.next(), &Record::OpenSession { client_name: String::new() });
        SessionId(fixture.state.lsn.0)
    });
    for _ in 0..5 {
        fixture.coordinator.renew_session(renewed);
        fixture.advance_ms(1000);
    }
    assert_eq!(fixture.state.sessions.keys().collect::<Vec<_>>(), [&renewed]);
}

#[test]
fn a_silent_owner_without_a_successor_stays_a_replica() {
    let mut fixture = Fixture::new(3);
    fixture.running.remove("pageserver-0");
    fixture.warming_up.extend(fixture.running.keys().cloned());
    fixture.advance_ms(31_000);
    assert_ne!(fixture.count_owned_shards("pageserver-0"), 0);
    assert_eq!(fixture.count_replicas("pageserver-0"), fixture.count_owned_shards("pageserver-0"));
    fixture.warming_up.clear();
    fixture.advance_ms(200);
    assert_eq!(fixture.count_replicas("pageserver-0"), 0);
}

#[test]
fn a_draining_owner_stays_a_replica_while_every_server_stalls() {
    let mut fixture = Fixture::new(2);
    fixture.has_locks = true;
    fixture.coordinator.options.page_servers = build_sites(&[""; 4]);
    fixture.running.extend(["pageserver-2", "pageserver-3"].map(|name| (name.into(), (Role::Pageserver, 1))));
    fixture.advance_ms(1000);
    fixture.running.clear();
    fixture.advance_ms(2200);
    assert_eq!(fixture.count_owned_shards("pageserver-0"), 128);
}

#[test]
fn a_standby_without_a_problem_takes_over_from_a_node_with_a_lasting_one() {
    let mut fixture = Fixture::new(1);
    let names = ["transcoder-0", "transcoder-1"].map(NodeName::from);
    fixture.running.extend(names.clone().map(|name| (name, (Role::Transcoder, 1))));
    fixture.failing_nodes.insert(names[0].clone());
    fixture.advance_ms(100);
    fixture.failing_nodes = [names[1].clone()].into();
    fixture.advance_ms(14_000);
    assert_eq!(fixture.get_transcoder(), "transcoder-1");
    fixture.failing_nodes.insert(names[0].clone());
    fixture.advance_ms(2000);
    assert_eq!(fixture.get_transcoder(), "transcoder-1");
    fixture.failing_nodes.remove(&names[0]);
    fixture.advance_ms(100);
    assert_eq!(fixture.get_transcoder(), "transcoder-0");
}

#[test]
fn a_node_that_has_handed_over_replaces_a_dead_one() {
    let mut fixture = Fixture::new(2);
    fixture.running.extend(["transcoder-0", "transcoder-1"].map(|name| (name.into(), (Role::Transcoder, 1))));
    fixture.advance_ms(100);
    for name in ["pageserver-0", "transcoder-0"] {
        assert!(fixture.coordinator.hand_over(&name.into(), &fixture.state).is_err());
    }
    fixture.advance_ms(200);
    assert_eq!((fixture.count_owned_shards("pageserver-0"), fixture.get_transcoder()), (0, "transcoder-1"));
    fixture.running.retain(|name, _| name.ends_with('0'));
    fixture.advance_ms(2000);
    assert_eq!((fixture.count_owned_shards("pageserver-0"), fixture.get_transcoder()), (256, "transcoder-0"));
    let lsn = fixture.state.lsn;
    fixture.advance_ms(2000);
    assert_eq!(fixture.state.lsn, lsn);
}

#[test]
fn a_node_that_keeps_running_after_its_hand_over_accepts_a_later_one() {
    let mut fixture = Fixture::new(2);
    for (name, expected_count) in [("pageserver-0", 0), ("pageserver-1", 256)] {
        assert!(fixture.coordinator.hand_over(&name.into(), &fixture.state).is_err());
        fixture.advance_ms(10_000);
        assert_eq!(fixture.count_owned_shards("pageserver-0"), expected_count);
    }
}
