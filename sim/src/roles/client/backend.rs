//! Random READ COMMITTED transactions, through the calls that the PostgreSQL extension makes.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use waterline_client::request::FirstRead;
use waterline_client::{Channel, Client, LockMode, Origin, Row, Snapshot, Transaction, WaitPolicy};
use waterline_types::{ColumnMask, ErrorKind, Lsn, Result, error};

use super::block::BlockStatement;
use super::gateway::SimulatedGateway;
use super::sales::{FreeIds, insert_in_block, run_sale};
use crate::model::{Attempt, Read, ReadKind, TABLE, encode_key, encode_row};
use crate::world::{DirectedTransaction, World};
use crate::{PlantedFault, Scenario};

const ACCOUNT_COUNT: u64 = 24;
/// Keys are locked in ascending order, so this one is last.
const HOT_ACCOUNT: u64 = ACCOUNT_COUNT - 1;
const TRANSACTION_TIMEOUT: Duration = Duration::from_millis(600);

pub struct Backend<'a> {
    world: &'a World,
    client: &'a Client,
    transaction: Transaction<SimulatedGateway>,
    free_ids: &'a FreeIds,
    attempt: Attempt,
    has_position: bool,
}

impl<'a> Backend<'a> {
    pub fn new(world: &'a World, client: &'a Client, free_ids: &'a FreeIds) -> Self {
        let gateway = SimulatedGateway {
            channel: Channel::new(client.clone(), tokio::runtime::Handle::current()),
            uses_intents: false,
            skips_epoch_confirmation: world.planted_fault == Some(PlantedFault::ReadFromDeposedOwner),
        };
        Self {
            world,
            client,
            transaction: Transaction::new(gateway),
            free_ids,
            attempt: Attempt::default(),
            has_position: false,
        }
    }

    pub async fn run_transactions(mut self) {
        let world = self.world;
        loop {
            let max_delay_ms = if world.scenario == Scenario::HotRow { 2 } else { 60 };
            tokio::time::sleep(Duration::from_millis(world.draw_number(1..max_delay_ms))).await;
            if !world.is_load_stopped.get() {
                let long_transaction = world.long_transactions.borrow_mut().pop();
                self.run_and_check_transaction(long_transaction).await;
            }
        }
    }

    pub async fn run_directed_transaction(&mut self, transaction: DirectedTransaction) {
        use DirectedTransaction::{Insert, Lock, Update};
        let duration = match transaction {
            Update(account, duration) => return self.run_and_check_transaction(Some((account, duration))).await,
            Lock(_, duration) | Insert(duration) => duration,
        };
        let hold_lock = async {
            let _ = match transaction {
                Lock(account, _) => self.lock_account(&encode_key(account), LockMode::Update).await.map(drop),
                _ => insert_in_block(self.world, self.client, &mut self.transaction, self.free_ids).await,
            };
            std::future::pending::<()>().await;
        };
        let _ = tokio::time::timeout(duration, hold_lock).await;
        self.transaction.rollback().await.expect("a rollback continues in the background");
    }

    /// `long_transaction` is the account to update and the time until the commit. `None` runs a random transaction.
    async fn run_and_check_transaction(&mut self, long_transaction: Option<(u64, Duration)>) {
        let world = self.world;
        self.attempt = Attempt { start_lsn: world.model.borrow().get_lsn(), ..Attempt::default() };
        self.has_position = false;
        // The timeout cancels the transaction at any point, its commit included.
        let result = match long_transaction {
            Some((account, duration)) => {
                tokio::select! {
                    biased;
                    result = self.run_long_transaction(account, duration) => Some(result),
                    () = sleep_unstalled(world, duration + TRANSACTION_TIMEOUT) => None,
                }
            }
            None => tokio::time::timeout(TRANSACTION_TIMEOUT, self.run_transaction()).await.ok(),
        };
        let result = result.unwrap_or_else(|| Err(error!(OutcomeUnknown, "timeout of {TRANSACTION_TIMEOUT:?}")));
        world.model.borrow_mut().check_outcome(&self.attempt, &result);
        if result.is_err() {
            self.transaction.rollback().await.expect("a rollback continues in the background");
        }
    }

    async fn run_long_transaction(&mut self, account_number: u64, duration: Duration) -> Result<Option<Lsn>> {
        self.change_account(&encode_key(account_number), false).await?;
        sleep_unstalled(self.world, duration).await;
        self.world.model.borrow_mut().register_commit(&self.attempt);
        let lsn = self.transaction.commit(Lsn::MAX).await?;
        self.world.model.borrow_mut().count_event("commits of long transactions");
        Ok(lsn)
    }

    async fn run_transaction(&mut self) -> Result<Option<Lsn>> {
        let world = self.world;
        let is_hot_row = world.scenario == Scenario::HotRow;
        self.transaction.get_storage_mut().uses_intents = false;
        if !is_hot_row && world.draw_chance(0.3) {
            let row = self.create_row();
            run_sale(world, self.client, &mut self.transaction, self.free_ids, row).await?;
            world.model.borrow_mut().register_commit(&self.attempt);
            return self.transaction.commit(Lsn::MAX).await;
        }
        let is_block = !is_hot_row && world.draw_chance(0.25);
        if is_block {
            world.model.borrow_mut().count_event("transaction blocks");
        } else if world.draw_chance(0.5) {
            self.has_position = self.transaction.begin_speculation().is_some();
        } else if is_hot_row || world.draw_chance(0.3) {
            self.transaction.speculate_without_cache().await?;
        }
        if is_hot_row {
            self.change_account(&encode_key(HOT_ACCOUNT), false).await?;
        } else {
            self.run_random_statements(is_block).await?;
        }
        self.transaction.get_storage_mut().uses_intents = !is_hot_row && world.draw_chance(0.2);
        world.model.borrow_mut().register_commit(&self.attempt);
        self.transaction.commit(Lsn::MAX).await
    }

    async fn run_random_statements(&mut self, is_block: bool) -> Result<()> {
        let world = self.world;
        let draw_key = || encode_key(world.draw_number(0..ACCOUNT_COUNT));
        let mut keys: BTreeSet<Bytes> = (0..world.draw_number(1..4)).map(|_| draw_key()).collect();
        keys.extend(world.draw_chance(0.5).then(|| encode_key(HOT_ACCOUNT)));
        if world.draw_chance(0.15) {
            self.lock_ahead(&Vec::from_iter(keys.iter().cloned())).await?;
        }
        for key in &keys {
            let statement = is_block.then(|| BlockStatement::begin(self.client, &mut self.transaction));
            if is_block {
                self.has_position = self.transaction.is_reading_cache();
            }
            match world.draw_number(0..20) {
                0..5 => self.read_account(key).await?,
                5..8 => drop(self.lock_account(key, LockMode::Update).await?),
                8 => self.insert_account(key).await?,
                number => self.change_account(key, number == 9).await?,
            }
            if let Some(statement) = statement {
                statement.end(world, &mut self.transaction).await?;
            }
            if self.transaction.is_speculating() && world.draw_chance(0.15) {
                self.transaction.validate_speculation().await?;
                world.model.borrow_mut().count_event("validations before the commit");
            }
            // Outside a speculation, the user sees each result at once.
            if !self.transaction.is_speculating() {
                world.model.borrow().check_visible_reads(&self.attempt);
            }
        }
        if world.draw_chance(0.1) { Err(error!(Canceled, "rolled back")) } else { Ok(()) }
    }

    /// Takes overlapping batches of provisional locks, and leaves other transactions time to take them.
    async fn lock_ahead(&mut self, keys: &[Bytes]) -> Result<()> {
        self.transaction.validate_speculation().await?;
        for start in 0..keys.len() {
            let mode = *self.world.choose_item(&[LockMode::NoKeyUpdate, LockMode::InsertOrDelete]);
            let mark = self.transaction.create_lock_mark();
            match self.transaction.lock_provisionally(TABLE, &keys[start..], mode).await {
                Err(error) if error.kind == ErrorKind::LockNotAvailable => {
                    return self.transaction.release_locks_since(mark).await;
                }
                result => drop(result?),
            }
            tokio::time::sleep(Duration::from_millis(self.world.draw_number(0..20))).await;
            if self.world.draw_chance(0.3) {
                self.transaction.clear_cached_locks();
            }
        }
        Ok(())
    }

    fn record_read(&mut self, key: &Bytes, row: Option<&Row>, kind: ReadKind) {
        self.attempt.reads.push(Read { key: key.clone(), row: row.map(|row| row.row.clone()), kind });
    }

    fn create_row(&mut self) -> Bytes {
        let row = encode_row(self.world.draw_number(0..u64::MAX));
        self.attempt.first_row.get_or_insert_with(|| row.clone());
        row
    }

    async fn read_account(&mut self, key: &Bytes) -> Result<()> {
        if !std::mem::replace(&mut self.has_position, true) {
            let read = FirstRead::Keys(TABLE, vec![key.clone()]);
            self.transaction.fetch_position_for_read(read, ColumnMask::ALL).await?;
        }
        let snapshot = Snapshot::at(self.transaction.get_next_snapshot_lsn().await?);
        let row = self.transaction.get(TABLE, key, snapshot).await?;
        let kind = if self.transaction.is_reading_cache() { ReadKind::Cached } else { ReadKind::Snapshot };
        self.record_read(key, row.as_ref(), kind);
        Ok(())
    }

    async fn lock_account(&mut self, key: &Bytes, mode: LockMode) -> Result<Option<Row>> {
        let row = self.transaction.lock(TABLE, key, mode, WaitPolicy::Block, false).await?;
        let is_handed_over = row.as_ref().is_some_and(|row| row.origin == Origin::Committed(Lsn::MAX));
        self.record_read(key, row.as_ref(), if is_handed_over { ReadKind::HandedOver } else { ReadKind::Locked });
        Ok(row)
    }

    /// Inserts without a lock, which defers the check for a duplicate.
    async fn insert_account(&mut self, key: &Bytes) -> Result<()> {
        let row = self.create_row();
        self.transaction.insert(TABLE, key, &row, 0).await
    }

    async fn change_account(&mut self, key: &Bytes, is_deletion: bool) -> Result<()> {
        let mode = if is_deletion { LockMode::InsertOrDelete } else { LockMode::NoKeyUpdate };
        let Some(Row { origin, .. }) = self.lock_account(key, mode).await? else {
            return self.insert_account(key).await;
        };
        let row = (!is_deletion).then(|| self.create_row());
        self.transaction.update(TABLE, key, origin, row.as_ref(), 0)
    }
}

/// Sleeps by the clock of [`World::get_unstalled_us`].
async fn sleep_unstalled(world: &World, duration: Duration) {
    let end_us = world.get_unstalled_us() + duration.as_micros() as u64;
    while world.get_unstalled_us() < end_us {
        tokio::time::sleep(Duration::from_micros(end_us - world.get_unstalled_us())).await;
    }
}
