//! Slow nodes and partial partitions, with checks of progress and of which roles move.

use waterline_types::NodeName;

use super::Cluster;

const STARTUP_MS: u64 = 4000;
/// The time in which a degraded leader or page server must lose its role.
const FAILOVER_TIMEOUT_MS: u64 = 3000;
/// Covers a probation and a drain.
const RETURN_TIMEOUT_MS: u64 = 25_000;
const OBSERVATION_MS: u64 = 4000;
const ADDED_DELAY_US: u64 = 50_000;
const POLL_INTERVAL_MS: u64 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LinkFault {
    Delay,
    LostRequests,
    LostReplies,
}

impl Cluster {
    pub async fn degrade_links(&mut self) {
        let world = self.world.clone();
        let [clients, log_nodes, page_servers] = ["client", "log", "pageserver"].map(|role| world.list_machines(role));
        let fault = *world.choose_item(&[LinkFault::Delay, LinkFault::LostRequests, LinkFault::LostReplies]);
        let page_server = world.choose_item(&page_servers).clone();
        let is_balanced = |cluster: &Self| cluster.count_owned_shards(&page_server) == 128;
        self.start_machines("");
        self.operator.sleep_ms(STARTUP_MS).await;
        self.wait_until("balanced shards", RETURN_TIMEOUT_MS, is_balanced).await;
        let leader = self.find_leader().expect("a leader is elected without faults");

        self.inject_link_fault(fault, &clients[..1], &[leader.clone(), page_server.clone()]);
        self.require_stable_roles("the links of one client").await;
        self.inject_link_fault(LinkFault::Delay, &clients, &[log_nodes, page_servers].concat());
        self.require_stable_roles("equally slow nodes").await;

        self.inject_link_fault(fault, &clients, std::slice::from_ref(&page_server));
        self.wait_until("moved locks", FAILOVER_TIMEOUT_MS, |cluster| cluster.count_owned_shards(&page_server) == 0)
            .await;
        self.require_commits().await;
        self.require_stable_roles("a degraded page server without locks").await;
        self.wait_until("returned locks", RETURN_TIMEOUT_MS, is_balanced).await;

        self.inject_link_fault(fault, &clients, std::slice::from_ref(&leader));
        let has_new_leader = |cluster: &Self| cluster.find_leader().is_some_and(|name| name != leader);
        self.wait_until("a new leader", FAILOVER_TIMEOUT_MS, has_new_leader).await;
        self.require_commits().await;
        self.require_stable_roles("a degraded follower").await;
    }

    fn inject_link_fault(&self, fault: LinkFault, clients: &[NodeName], servers: &[NodeName]) {
        let mut network = self.world.network.borrow_mut();
        for (client, server) in clients.iter().flat_map(|client| servers.iter().map(move |server| (client, server))) {
            let [request_link, reply_link] = [(client.clone(), server.clone()), (server.clone(), client.clone())];
            match fault {
                LinkFault::Delay => {
                    network.added_delays_us.extend([request_link, reply_link].map(|link| (link, ADDED_DELAY_US)))
                }
                LinkFault::LostRequests => network.cut_links.extend([request_link]),
                LinkFault::LostReplies => network.cut_links.extend([reply_link]),
            }
        }
    }

    /// Requires that the leader and the lock owners stay the same under the current faults, and then heals those.
    async fn require_stable_roles(&mut self, cause: &str) {
        let roles = (self.find_leader(), self.list_lock_owners());
        for _ in 0..OBSERVATION_MS / POLL_INTERVAL_MS {
            self.operator.sleep_ms(POLL_INTERVAL_MS).await;
            assert!(roles == (self.find_leader(), self.list_lock_owners()), "a role moved because of {cause}");
        }
        self.heal_faults();
        self.operator.sleep_ms(1000).await;
    }

    pub(super) async fn require_commits(&self) {
        let count_commits = |cluster: &Self| cluster.world.model.borrow().get_event_count("commits");
        let expected_count = count_commits(self) + 10;
        self.wait_until("commits", FAILOVER_TIMEOUT_MS, |cluster| count_commits(cluster) >= expected_count).await;
    }

    pub(super) async fn wait_until(&self, description: &str, timeout_ms: u64, predicate: impl Fn(&Self) -> bool) {
        let deadline_us = self.world.get_now_us() + timeout_ms * 1000;
        while !predicate(self) {
            assert!(self.world.get_now_us() < deadline_us, "timeout after {timeout_ms} ms waiting for {description}");
            self.operator.sleep_ms(POLL_INTERVAL_MS).await;
        }
    }

    pub(super) fn find_leader(&self) -> Option<NodeName> {
        let mut processes = self.log_processes.iter();
        processes.find(|(_, process)| process.borrow().node.get_consensus().is_leader()).map(|(name, _)| name.clone())
    }

    pub(super) fn list_lock_owners(&self) -> Vec<NodeName> {
        let model = self.world.model.borrow();
        let placements = model.get_control_state().layout.shards.iter();
        placements.filter_map(|placement| Some(placement.owner.as_ref()?.node.clone())).collect()
    }

    pub(super) fn count_owned_shards(&self, node: &NodeName) -> usize {
        self.list_lock_owners().iter().filter(|owner| *owner == node).count()
    }
}
