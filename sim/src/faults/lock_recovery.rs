//! Changes of lock owner under open transactions, each followed by a conflicting transaction.

use std::time::Duration;

use waterline_types::{NodeName, ShardId};

use super::Cluster;
use crate::model::encode_key;
use crate::world::DirectedTransaction;

const STARTUP_MS: u64 = 3000;
/// Covers a failover and the timeout of a recovery.
const FAILOVER_MS: u64 = 4000;
/// Covers the timeout of a transaction that waits for a lock.
const STEP_MS: u64 = 1000;
const HOLD_MS: u64 = FAILOVER_MS + 5 * STEP_MS;
/// Covers a probation and a drain.
const RETURN_TIMEOUT_MS: u64 = 25_000;
/// No random transaction uses the accounts from this number on.
const FIRST_ACCOUNT: u64 = 1 << 40;

impl Cluster {
    /// The first failover must keep every lock. In the second, the report of one client comes after the first grants.
    pub async fn fail_lock_owners(&mut self) {
        let world = self.world.clone();
        let victim = self.choose_victim("pageserver");
        let is_balanced = |cluster: &Self| cluster.count_owned_shards(&victim) == 128;
        let count_commits = || world.model.borrow().get_event_count("commits of long transactions");
        self.start_machines("");
        self.operator.sleep_unstalled_ms(STARTUP_MS).await;
        self.wait_until("balanced shards", RETURN_TIMEOUT_MS, is_balanced).await;
        let holders: Vec<_> =
            world.list_machines("client").into_iter().zip(self.iter_unused_accounts(&victim)).collect();
        let contenders: Vec<_> = holders.iter().map(|&(_, account)| (holders[1].0.clone(), account)).collect();

        self.start_updates(&holders, HOLD_MS).await;
        match world.draw_number(0..3) {
            0 => self.crash_machine(&victim),
            1 => world.machines[&victim].set_paused(true),
            _ => self.isolate_machine(&victim, "log"),
        }
        self.operator.sleep_unstalled_ms(FAILOVER_MS).await;
        assert_eq!(self.count_owned_shards(&victim), 0, "no failover");
        self.start_updates(&contenders, 0).await;
        assert_eq!(count_commits(), 0, "two holders: a contender has committed under a recovered lock");
        self.operator.sleep_unstalled_ms(HOLD_MS - FAILOVER_MS).await;
        assert_eq!(count_commits(), 3, "expected the commits of all holders, and of no contender");
        self.heal_faults();
        self.wait_until("returned locks", RETURN_TIMEOUT_MS, is_balanced).await;
        self.operator.sleep_unstalled_ms(STEP_MS).await;

        self.start_updates(&holders, HOLD_MS).await;
        self.crash_machine(&victim);
        self.isolate_machine(&holders[0].0, "pageserver");
        self.operator.sleep_unstalled_ms(FAILOVER_MS).await;
        self.start_updates(&contenders, 0).await;
        world.network.borrow_mut().cut_links.clear();
        self.operator.sleep_unstalled_ms(HOLD_MS - FAILOVER_MS).await;
        assert_eq!(count_commits(), 6, "expected the commits of two holders, and of the contender of the late one");
    }

    /// Returns the accounts that no random transaction uses, and whose locks `owner` holds.
    pub(super) fn iter_unused_accounts(&self, owner: &NodeName) -> impl Iterator<Item = u64> + use<> {
        let (owners, owner) = (self.list_lock_owners(), owner.clone());
        (FIRST_ACCOUNT..).filter(move |&account| owners[ShardId::for_key(&encode_key(account)).to_index()] == owner)
    }

    pub(super) fn start_transaction(&self, client: &NodeName, transaction: DirectedTransaction) {
        self.world.directed_transactions.borrow_mut().entry(client.clone()).or_default().push(transaction);
    }

    /// Each client updates its account and commits after `duration_ms`.
    async fn start_updates(&self, updates: &[(NodeName, u64)], duration_ms: u64) {
        for (client, account) in updates {
            self.start_transaction(client, DirectedTransaction::Update(*account, Duration::from_millis(duration_ms)));
        }
        self.operator.sleep_unstalled_ms(STEP_MS).await;
    }
}
