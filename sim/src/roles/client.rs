//! A client that locks a few accounts, reads them, and rewrites or deletes them, in one record or through intents.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use waterline_protocol::changed_keys::RecentChanges;
use waterline_protocol::page::{HandOverRow, Lock, LockMode, LockTarget, LockWait, Release};
use waterline_types::control::Layout;
use waterline_types::footprint::{CachedRead, CachedReads, Footprint};
use waterline_types::key::hash_table_key;
use waterline_types::record::CatalogChange;
use waterline_types::{
    Column, ColumnMask, ColumnType, Commit, ErrorKind, Intent, Lsn, NodeName, Record, Replaced, Result, SessionId,
    ShardId, TableDescriptor, TransactionId, Write, WriteBatch, error,
};

use crate::PlantedFault;
use crate::message::{Reply, Request, expect_reply};
use crate::model::{TABLE, encode_key, encode_row};
use crate::world::Host;

const ACCOUNT_COUNT: u64 = 24;
const SLOT_COUNT: u32 = 5;
const RECENT_CHANGE_COUNT: usize = 64;
const LOCK_TIMEOUT_MS: u64 = 200;

struct Client {
    host: Host,
    session: Cell<SessionId>,
    /// Every layout seen so far. Requests sometimes go by an old one, as if they had been delayed.
    layouts: RefCell<Vec<Rc<Layout>>>,
}

/// What a transaction has sent so far.
struct Progress {
    commit: Commit,
    owners: BTreeSet<NodeName>,
    is_submitted: bool,
}

async fn open_session(host: &Host) -> SessionId {
    let record = Record::OpenSession { client_name: host.name.to_string() };
    SessionId(host.submit_record(record).await.expect("a session always opens").lsn.0)
}

/// Must finish before a client starts.
pub async fn create_table(host: &Host) {
    let table =
        TableDescriptor { id: TABLE, columns: vec![Column::new("value", ColumnType::Binary)], ..Default::default() };
    let transaction = TransactionId { session: open_session(host).await, slot: 0, sequence: 1 };
    let commit = Commit { transaction, catalog_changes: vec![CatalogChange::PutTable(table)], ..Default::default() };
    host.submit_record(Record::Commit(commit)).await.expect("no fault is injected yet");
}

pub fn start_client(host: Host) {
    host.clone().spawn_task(async move {
        let session = Cell::new(open_session(&host).await);
        let client = Rc::new(Client { host: host.clone(), session, layouts: RefCell::new(vec![Rc::default()]) });
        (0..SLOT_COUNT).for_each(|slot| host.spawn_task(client.clone().run_slot(slot)));
        host.spawn_task(follow_changes(host.clone()));
        let reader = host.clone();
        host.spawn_task(async move {
            loop {
                futures::join!(reader.check_read_position(), reader.sleep_ms(30));
            }
        });
        loop {
            if host.call_log(|_| Request::SessionHeartbeat(client.session.get())).await.is_err() {
                host.world.model.borrow_mut().count_event("fenced sessions");
                client.session.set(open_session(&host).await);
            }
            host.sleep_ms(200).await;
        }
    });
}

/// Follows the changes as a row cache does, across changes of leader, and checks that none is missing.
async fn follow_changes(host: Host) {
    let (mut after, mut recent) = (Lsn::ZERO, RecentChanges::new(Lsn::ZERO, RECENT_CHANGE_COUNT));
    loop {
        host.sleep_ms(host.world.draw_number(1..100)).await;
        let reply = host.call_log(|_| Request::FollowChanges(after)).await;
        let (position, changes) = expect_reply!(reply, Ok(Reply::Changes(reply)) => reply);
        match changes {
            _ if position.lsn <= after => continue,
            Some(changes) => changes.iter().for_each(|(lsn, item)| recent.push_item(lsn, item)),
            None if host.world.planted_fault == Some(PlantedFault::IgnoreLostChanges) => {}
            None => recent = RecentChanges::new(position.lsn, RECENT_CHANGE_COUNT),
        }
        let mut model = host.world.model.borrow_mut();
        for key in (0..ACCOUNT_COUNT).map(encode_key) {
            if model.is_replaced_between(&key, after, position.lsn) {
                let columns = recent.get_changed_columns(TABLE, hash_table_key(TABLE, &key), after);
                assert_ne!(columns, ColumnMask::EMPTY, "lost change: {key:?} in ({after}, {}]", position.lsn);
                model.count_event("changes followed");
            }
        }
        after = position.lsn;
    }
}

impl Client {
    async fn run_slot(self: Rc<Self>, slot: u32) {
        for sequence in 1.. {
            self.host.sleep_ms(self.host.world.draw_number(1..60)).await;
            let transaction = TransactionId { session: self.session.get(), slot, sequence };
            let commit = Commit { transaction, tables: [TABLE][..].into(), schema_lsn: Lsn::MAX, ..Default::default() };
            let mut progress = Progress { commit, owners: BTreeSet::new(), is_submitted: false };
            let result = self.run_transaction(&mut progress).await;
            match &result {
                // The fence has discarded the outcome.
                Err(error) if error.kind == ErrorKind::SessionFenced => {}
                _ => self.host.world.model.borrow_mut().check_outcome(transaction, result.clone().ok()),
            }
            if let Err(error) = result {
                if error.kind == ErrorKind::DiskFull {
                    self.host.world.model.borrow_mut().count_event("refused writes");
                    progress.is_submitted = progress.commit.intent_count > 0;
                }
                self.roll_back(&progress).await;
                self.refresh_layout().await;
            }
        }
    }

    fn choose_layout(&self) -> Rc<Layout> {
        let layouts = self.layouts.borrow();
        let choice_count = if self.host.world.draw_chance(0.1) { 4 } else { 1 };
        self.host.world.choose_item(&layouts[layouts.len().saturating_sub(choice_count)..]).clone()
    }

    async fn refresh_layout(&self) -> Rc<Layout> {
        let layout = self.host.fetch_layout().await;
        let mut layouts = self.layouts.borrow_mut();
        if layouts.last().is_none_or(|last| last.lsn < layout.lsn) {
            layouts.push(layout.clone());
        }
        layout
    }

    async fn run_transaction(&self, progress: &mut Progress) -> Result<Lsn> {
        let (world, transaction) = (&self.host.world, progress.commit.transaction);
        let mut keys: BTreeSet<Bytes> =
            (0..world.draw_number(1..4)).map(|_| encode_key(world.draw_number(0..ACCOUNT_COUNT))).collect();
        // A hot account, which is locked last.
        keys.extend(world.draw_chance(0.5).then(|| encode_key(ACCOUNT_COUNT - 1)));
        if world.draw_chance(0.2) {
            self.read_without_lock(&mut progress.commit, encode_key(world.draw_number(0..ACCOUNT_COUNT)));
        }
        let mut batches: Vec<WriteBatch> = Vec::new();
        let uses_intents = world.draw_chance(0.2);
        for key in &keys {
            let replaced = self.lock_account(progress, key, !uses_intents && Some(key) == keys.last()).await?;
            let is_deletion = replaced != Replaced::Nothing && world.draw_chance(0.1);
            let row = (!is_deletion).then(|| encode_row(world.draw_number(0..u64::MAX)));
            batches.push([Write::new(TABLE, key, replaced, row.as_deref())].into_iter().collect());
        }
        if !uses_intents {
            progress.commit.writes = batches.iter().flat_map(WriteBatch::iter).collect();
        } else {
            for writes in batches {
                let intent = Intent { transaction, index: progress.commit.intent_count, writes };
                (progress.is_submitted, progress.commit.intent_count) = (true, intent.index + 1);
                self.host.submit_record(Record::Intent(intent)).await?;
                self.host.sleep_ms(world.draw_number(0..40)).await;
            }
        }
        if world.draw_chance(0.1) {
            return Err(error!(Canceled, "rolled back"));
        }
        progress.is_submitted = true;
        self.hand_over_rows(&progress.commit);
        Ok(self.host.submit_record(Record::Commit(progress.commit.clone())).await?.lsn)
    }

    /// Reads a committed row as a row cache would, and leaves it to the log leader to notice a later change.
    fn read_without_lock(&self, commit: &mut Commit, key: Bytes) {
        let mut model = self.host.world.model.borrow_mut();
        let Some((_, row)) = model.get_replica().accounts.get(&key).cloned() else { return };
        let (key_hash, valid_lsn) = (hash_table_key(TABLE, &key), model.get_lsn());
        let rows = [CachedRead { table: TABLE, key_hash, columns: ColumnMask::for_columns([0]), valid_lsn }];
        let reads = CachedReads { schema_lsn: model.get_replica().control.schema_lsn, rows: rows[..].into() };
        if self.host.world.planted_fault != Some(PlantedFault::OmitCachedRead) {
            commit.footprint = Some(Footprint { cached_reads: Some(reads), ..Default::default() }.into());
        }
        model.cached_rows.insert(commit.transaction, (key, row));
    }

    /// The messages race with the commit, and may be lost.
    fn hand_over_rows(&self, commit: &Commit) {
        for write in commit.writes.iter() {
            let owner = self.choose_layout().shards[write.shard.to_index()].owner.clone();
            let Some((owner, row)) = owner.zip(write.row) else { continue };
            let (key, row) = (Bytes::copy_from_slice(write.key), Bytes::copy_from_slice(row));
            let request = Request::HandOverRow(HandOverRow { transaction: commit.transaction, table: TABLE, key, row });
            let host = self.host.clone();
            self.host.spawn_task(async move { drop(host.call_node(&owner.node, request, LOCK_TIMEOUT_MS).await) });
        }
    }

    /// One statement: locks `key`, and shows its value to the user.
    async fn lock_account(&self, progress: &mut Progress, key: &Bytes, accepts_hand_over: bool) -> Result<Replaced> {
        let (world, shard) = (&self.host.world, ShardId::for_key(key));
        let start_lsn = world.model.borrow().get_lsn();
        let owner = self.choose_layout().shards[shard.to_index()].owner.clone();
        let owner = owner.ok_or_else(|| error!(Unavailable, "shard {shard} has no owner"))?.node;
        let lock = Lock {
            transaction: progress.commit.transaction,
            request_number: progress.commit.lock_epochs.len() as u32 + 1,
            targets: vec![LockTarget { table: TABLE, key: key.clone(), mode: LockMode::Update, returns_row: true }],
            wait: LockWait::Always,
            accepts_hand_over,
            min_lsn: Lsn::ZERO,
        };
        progress.owners.insert(owner.clone());
        let reply = self.host.call_node(&owner, Request::Lock(lock), LOCK_TIMEOUT_MS).await?;
        if let Reply::HandedOver(epoch, predecessor) = reply {
            let ignores_predecessor = world.planted_fault == Some(PlantedFault::IgnorePredecessor);
            progress.commit.lock_epochs.push((shard, epoch));
            progress.commit.predecessor = (!ignores_predecessor).then_some(predecessor.transaction);
            world.model.borrow_mut().handed_rows.insert(progress.commit.transaction, (key.clone(), predecessor.row));
            return Ok(Replaced::Unknown);
        }
        let (epoch, account) = expect_reply!(reply, Reply::Locked(epoch, account) => (epoch, account));
        progress.commit.lock_epochs.push((shard, epoch));
        // A value that only feeds a write needs no confirmation, since the commit checks the epoch.
        if world.draw_chance(0.5) {
            let skips_confirmation = world.planted_fault == Some(PlantedFault::ReadFromDeposedOwner);
            if !skips_confirmation && self.refresh_layout().await.shards[shard.to_index()].epoch != epoch {
                return Err(error!(SerializationFailure, "the owner of shard {shard} has changed"));
            }
            world.model.borrow().check_read(key, &account, start_lsn);
        }
        Ok(account.map_or(Replaced::Nothing, |(lsn, _)| Replaced::Version(lsn)))
    }

    async fn roll_back(&self, progress: &Progress) {
        let transaction = progress.commit.transaction;
        let mut is_released = !progress.is_submitted;
        for owner in progress.owners.iter().filter(|_| !progress.is_submitted) {
            let release = Request::Release(Release { transaction, request_numbers: None });
            is_released &= self.host.call_node(owner, release, LOCK_TIMEOUT_MS).await.is_ok();
        }
        if !is_released {
            let abort = Record::Abort { transaction, reason: error!(Canceled, "rolled back") };
            self.host.submit_record(abort).await.ok();
        }
    }
}
