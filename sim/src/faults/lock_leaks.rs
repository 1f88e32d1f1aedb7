//! Faults after which a lock could outlast its transaction, and the check that none does.

use std::time::Duration;

use waterline_types::NodeName;

use super::Cluster;
use crate::world::DirectedTransaction;

const STARTUP_MS: u64 = 3000;
/// Covers a failover and the timeout of a recovery.
const HOLD_MS: u64 = 6000;
const STEP_MS: u64 = 300;
/// Covers a probation and a drain.
const RETURN_TIMEOUT_MS: u64 = 25_000;
/// Covers the life of a key reservation. It is below the clients' `retry_timeout_ms`.
const RELEASE_TIMEOUT_MS: u64 = 20_000;
/// The first few inserts make the client reserve its keys.
const BLOCK_COUNT: usize = 20;
/// Exceeds the life of a key reservation.
const BLOCK_MS: u64 = 12_000;

impl Cluster {
    /// Transactions end while their shards are away from a page server, which gets their requests after its shards have
    /// returned. The load is stopped, since a later commit in the same slot would release what they have left.
    pub async fn delay_lock_requests(&mut self) {
        let world = self.world.clone();
        let (victim, clients) = (self.choose_victim("pageserver"), world.list_machines("client"));
        let is_balanced = |cluster: &Self| cluster.count_owned_shards(&victim) == 128;
        self.start_machines("");
        self.operator.sleep_ms(STARTUP_MS).await;
        self.wait_until("balanced shards", RETURN_TIMEOUT_MS, is_balanced).await;
        let mut accounts = self.iter_unused_accounts(&victim);
        let mut start_transactions = |cluster: &Self, build_transaction: fn(u64, Duration) -> DirectedTransaction| {
            for (client, account) in clients.iter().zip(&mut accounts) {
                cluster.start_transaction(client, build_transaction(account, Duration::from_millis(HOLD_MS)));
            }
        };
        start_transactions(self, DirectedTransaction::Lock);
        self.operator.sleep_ms(STEP_MS).await;
        world.delayed_page_server.replace(Some(victim.clone()));
        start_transactions(self, DirectedTransaction::Lock);
        self.operator.sleep_ms(STEP_MS).await;
        world.is_load_stopped.set(true);
        self.isolate_machine(&victim, "");
        self.operator.sleep_ms(HOLD_MS + 2000).await;
        assert_eq!(self.count_owned_shards(&victim), 0, "no failover");
        self.heal_faults();
        self.wait_until("returned locks", RETURN_TIMEOUT_MS, is_balanced).await;
        // The clients' reports end the recovery, during which no lock is granted.
        self.operator.sleep_ms(3000).await;
        world.delayed_page_server.take();
        self.operator.sleep_ms(STEP_MS).await;
        self.require_no_locks().await;
        self.cut_link_under_claims(&clients[0], &victim).await;
    }

    /// The key reservation of `client` must end with its blocks, although `page_server` never gets their claims.
    async fn cut_link_under_claims(&mut self, client: &NodeName, page_server: &NodeName) {
        self.world.is_load_stopped.set(true);
        for _ in 0..BLOCK_COUNT {
            self.start_transaction(client, DirectedTransaction::Insert(Duration::from_millis(BLOCK_MS)));
            self.operator.sleep_unstalled_ms(100).await;
        }
        self.isolate_machine(client, page_server);
        self.require_no_locks().await;
        self.heal_faults();
    }

    /// Stops the load until every lock table and every client's lock registry is empty.
    pub async fn require_no_locks(&self) {
        let world = &self.world;
        let names = [world.list_machines("client"), world.list_machines("pageserver")].concat();
        world.is_load_stopped.set(true);
        world.remaining_locks.replace(names.into_iter().map(|name| (name, "no report".into())).collect());
        let deadline_us = world.get_now_us() + RELEASE_TIMEOUT_MS * 1000;
        while world.remaining_locks.borrow().values().any(|locks| !locks.is_empty()) {
            assert!(world.get_now_us() < deadline_us, "leaked locks: {:?}", world.remaining_locks.borrow());
            self.operator.sleep_ms(100).await;
        }
        world.is_load_stopped.set(false);
    }
}
