//! Random transactions, each of whose locks is granted by the owner or deferred to the leader.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::{OptionFuture, join};
use waterline_protocol::marks::{
    Conditions, MAX_MARK_WAIT_MS, MAX_ROW_MARK_COUNT, MarkRows, Marks, RowLock, SubmitConditional, Verdict,
};
use waterline_protocol::page::LockMode;
use waterline_types::increment::{ColumnChange, Increment};
use waterline_types::key::hash_table_key;
use waterline_types::validation_set::{CachedRead, CachedReads};
use waterline_types::{
    ColumnMask, Commit, ErrorKind, Intent, Lsn, Record, Replaced, Result, RowBuilder, TransactionId, ValidationSet,
    Value, Write, WriteBatchBuilder, error,
};

use super::owner::Grant;
use super::session::Session;
use super::{MarkFault, ROW_COUNT, Workload};
use crate::message::{MarkRequest, Reply};
use crate::model::{TABLE, decode_counter, encode_key};
use crate::world::World;

const HOT_ROW: u64 = ROW_COUNT - 1;
const GRANTED_MODES: [LockMode; 4] = [LockMode::KeyShare, LockMode::Share, LockMode::NoKeyUpdate, LockMode::Update];
/// Without faults, a commit takes at most this much longer than its wait for marks.
const MAX_COMMIT_MS: u64 = 150;

pub fn encode_counter(value: i64) -> Bytes {
    RowBuilder::new().push(Value::Int(value)).to_bytes()
}

fn build_lock(row: u64, mode: LockMode) -> RowLock {
    RowLock { table: TABLE, key_hash: hash_table_key(TABLE, &encode_key(row)), mode }
}

fn build_marks(rows: impl IntoIterator<Item = RowLock>) -> Marks {
    Marks { rows: rows.into_iter().collect(), ..Marks::default() }
}

struct Transaction<'a> {
    session: &'a Session,
    world: &'a World,
    id: TransactionId,
    lock_timeout_ms: u64,
    /// By ascending row.
    writes: Vec<(u64, Replaced, Bytes)>,
    reads: CachedReads,
    validation_set: ValidationSet,
    conditions: Conditions,
    predecessor: Option<TransactionId>,
    is_submitted: bool,
}

pub async fn run_slot(session: &Session, slot: u32) {
    let world = &*session.host.world;
    for sequence in 1.. {
        session.host.sleep_ms(world.draw_number(1..5)).await;
        while world.is_load_stopped.get() {
            session.host.sleep_ms(100).await;
        }
        let id = TransactionId { session: session.id, slot, sequence };
        let schema_lsn = world.model.borrow().get_control_state().schema_lsn;
        let mut transaction = Transaction {
            session,
            world,
            id,
            lock_timeout_ms: 40,
            writes: Vec::new(),
            reads: CachedReads { schema_lsn, ..CachedReads::default() },
            validation_set: ValidationSet::default(),
            conditions: Conditions { max_wait_ms: *world.choose_item(&[0, 40, u32::MAX]), ..Conditions::default() },
            predecessor: None,
            is_submitted: false,
        };
        _ = match world.workload.get() {
            Workload::Queue => transaction.run_queue_transaction().await,
            Workload::Random if slot == 0 => transaction.run_long_transaction().await,
            Workload::Random => transaction.run_random_transaction().await,
        };
        world.model.borrow_mut().locks.remove_held_locks(id);
        let has_marks = session.open_marks.borrow_mut().remove(&id).is_some();
        if has_marks && !transaction.is_submitted {
            world.lock_owner.borrow_mut().release_locks(id);
            session.release_marks(id).await;
        }
    }
}

impl Transaction<'_> {
    async fn run_queue_transaction(&mut self) -> Result<()> {
        if self.id.slot == 0 {
            self.conditions.max_wait_ms = MAX_MARK_WAIT_MS;
            self.defer_lock(HOT_ROW, LockMode::Increment);
        } else {
            self.lock_timeout_ms = 1000;
            self.take_lock(HOT_ROW, LockMode::NoKeyUpdate, false).await?;
            self.session.host.sleep_ms(self.world.draw_number(0..5)).await;
        }
        self.commit().await
    }

    /// Holds its lock across the timeouts of waiting commits, and across elections.
    async fn run_long_transaction(&mut self) -> Result<()> {
        let world = self.world;
        if world.draw_chance(0.1) {
            let other_rows =
                (0..MAX_ROW_MARK_COUNT as u32).map(|key_hash| RowLock { key_hash, ..build_lock(0, LockMode::Share) });
            let marks = build_marks(other_rows);
            self.session.open_marks.borrow_mut().entry(self.id).or_default().add_marks(&marks);
            self.session.mark_rows(MarkRows { transaction: self.id, marks, is_granted: true }).await?;
            world.count_event("escalated marks");
        }
        for row in BTreeSet::from([(); 2].map(|()| world.draw_number(0..ROW_COUNT / 2))) {
            self.take_lock(row, *world.choose_item(&GRANTED_MODES), false).await?;
        }
        self.session.host.sleep_ms(world.draw_number(0..1500)).await;
        self.commit().await
    }

    async fn run_random_transaction(&mut self) -> Result<()> {
        let world = self.world;
        let draw_row = || world.draw_number(*world.choose_item(&[0, ROW_COUNT - 4])..ROW_COUNT);
        let rows: BTreeSet<u64> = (0..world.draw_number(1..4)).map(|_| draw_row()).collect();
        let deferral_probability = match self.session.generation.get().is_enabled {
            true => *world.choose_item(&[0.0, 0.5, 1.0, 1.0]),
            false => 0.1,
        };
        for row in rows {
            let mode = *world.choose_item(&GRANTED_MODES);
            if world.draw_chance(deferral_probability) {
                if world.draw_chance(0.1) {
                    self.take_lock(row, LockMode::KeyShare, false).await?;
                }
                self.defer_lock(row, if world.draw_chance(0.5) { LockMode::Increment } else { mode });
            } else if world.draw_chance(0.1) {
                self.probe_row(row).await?;
            } else {
                self.take_lock(row, mode, mode.is_for_write() && self.predecessor.is_none() && world.draw_chance(0.5))
                    .await?;
                if world.has_mark_fault(MarkFault::ReleaseAtSavepoint) && world.draw_chance(0.1) {
                    self.session.release_marks(self.id).await;
                }
            }
        }
        if world.draw_chance(0.1) { Ok(()) } else { self.commit().await }
    }

    fn add_write(&mut self, row: u64, replaced: Replaced, old_row: &[u8], columns: ColumnMask) {
        self.writes.push((row, replaced, encode_counter(decode_counter(old_row).expect("the row is a counter") + 1)));
        self.validation_set.changed_columns.push(columns);
    }

    fn update_row(&mut self, row: u64, mode: LockMode, read_lsn: Lsn) {
        let version = self.world.model.borrow().get_account_at(&encode_key(row), read_lsn).cloned();
        let (version_lsn, old_row) = version.expect("no row is deleted");
        let columns = if mode == LockMode::Update { ColumnMask::ALL } else { ColumnMask::for_updated_columns([0]) };
        self.add_write(row, Replaced::Version(version_lsn), &old_row, columns);
    }

    /// Reads the row from a cache that lags.
    fn defer_lock(&mut self, row: u64, mode: LockMode) {
        let (lock, committed_lsn) = (build_lock(row, mode), self.world.model.borrow().get_lsn());
        let max_lag =
            if mode == LockMode::Increment && self.world.workload.get() == Workload::Random { 200 } else { 3 };
        let valid_lsn =
            Lsn(committed_lsn.0.saturating_sub(self.world.draw_number(0..max_lag))).max(self.reads.schema_lsn);
        let columns = match mode {
            LockMode::Increment => {
                let changes = [(0, ColumnChange::Add { delta: 1, min: 0, max: i64::MAX })][..].into();
                self.validation_set.increments.push(Increment {
                    write_index: self.writes.len() as u32,
                    valid_lsn,
                    changes,
                });
                // No row is deleted, and a read of its existence would hide the faults of the leader's cache.
                None
            }
            LockMode::KeyShare => Some(ColumnMask::for_columns([])),
            _ => Some(ColumnMask::ALL),
        };
        self.reads.rows.extend(columns.map(|columns| CachedRead {
            table: TABLE,
            key_hash: lock.key_hash,
            columns,
            valid_lsn,
        }));
        self.conditions.locks.push(lock);
        if mode.is_for_write() {
            self.update_row(row, mode, valid_lsn);
        }
    }

    async fn request_lock(&self, row: u64, mode: LockMode, accepts_hand_over: bool, min_lsn: Lsn) -> Result<Grant> {
        let (host, world) = (&self.session.host, self.world);
        for _ in 0..self.lock_timeout_ms {
            host.sleep_ms(1).await;
            let grant = match &mut *world.lock_owner.borrow_mut() {
                owner if owner.get_applied_lsn() < min_lsn.max(self.reads.schema_lsn) => None,
                owner if mode.is_probe() => Some(Grant { applied_lsn: owner.get_applied_lsn(), hand_over: None }),
                owner => owner.poll_lock(self.id, row, mode, accepts_hand_over),
            };
            if let Some(grant) = grant {
                return Ok(grant);
            }
        }
        Err(error!(LockNotAvailable, "the lock timeout of {} ms has passed", self.lock_timeout_ms))
    }

    /// Follows the client's rules. A transaction that accepts a hand-over marks only a row that was not handed over.
    async fn acquire_lock(&self, row: u64, mode: LockMode, accepts_hand_over: bool) -> Result<Grant> {
        let (session, world) = (self.session, self.world);
        let marks = match mode == LockMode::Share && self.id.slot > 0 && world.draw_chance(0.2) {
            true => Marks { tables: vec![(TABLE, mode)], ..Marks::default() },
            false => build_marks([build_lock(row, mode)]),
        };
        session.open_marks.borrow_mut().entry(self.id).or_default().add_marks(&marks);
        if !session.generation.get().is_enabled {
            return self.request_lock(row, mode, accepts_hand_over, session.first_lsn.get()).await;
        }
        let mark_rows =
            |is_granted| session.mark_rows(MarkRows { transaction: self.id, marks: marks.clone(), is_granted });
        let first_mark = OptionFuture::from((!accepts_hand_over).then(|| mark_rows(false)));
        let (reply, grant) = join(first_mark, self.request_lock(row, mode, accepts_hand_over, Lsn::ZERO)).await;
        let (reply, grant) = (reply.transpose()?, grant?);
        let reply = match reply {
            _ if grant.hand_over.is_some() => return Ok(grant),
            Some(reply) if reply.is_stored || world.has_mark_fault(MarkFault::SkipMarkAfterGrant) => reply,
            reply => {
                reply.inspect(|_| world.count_event("marks that were not stored"));
                mark_rows(true).await?
            }
        };
        if reply.lsn <= grant.applied_lsn || world.has_mark_fault(MarkFault::UseEarlyGrant) {
            return Ok(grant);
        }
        world.count_event("repeated lock requests");
        self.request_lock(row, mode, false, reply.lsn).await
    }

    /// A duplicate check must see the commits that were acknowledged before it.
    async fn probe_row(&self, row: u64) -> Result<()> {
        let start_lsn = self.world.model.borrow().get_lsn();
        let grant = self.acquire_lock(row, LockMode::WriterProbe, false).await?;
        let model = self.world.model.borrow();
        if model.get_control_state().is_undecided(self.id) {
            model.locks.check_grant(build_lock(row, LockMode::WriterProbe), grant.applied_lsn, start_lsn);
        }
        Ok(())
    }

    async fn take_lock(&mut self, row: u64, mode: LockMode, accepts_hand_over: bool) -> Result<()> {
        let (Grant { applied_lsn, hand_over }, lock) =
            (self.acquire_lock(row, mode, accepts_hand_over).await?, build_lock(row, mode));
        if let Some((predecessor, old_row)) = hand_over {
            self.predecessor = Some(predecessor);
            self.conditions.unmarked_locks.push((lock, applied_lsn));
            self.add_write(row, Replaced::Unknown, &old_row, ColumnMask::ALL);
            return Ok(());
        }
        if let model = &mut *self.world.model.borrow_mut()
            && model.get_control_state().is_undecided(self.id)
        {
            model.locks.check_grant(lock, applied_lsn, Lsn::MAX);
            model.locks.add_held_lock(self.id, lock);
        }
        if mode.is_for_write() {
            self.update_row(row, mode, applied_lsn);
        }
        Ok(())
    }

    fn build_commit(&mut self) -> Commit {
        let mut writes = WriteBatchBuilder::default();
        for (row, replaced, value) in &self.writes {
            writes.push(Write::new(TABLE, &encode_key(*row), *replaced, Some(value)));
            self.world.lock_owner.borrow_mut().offer_row(self.id, *row, value.clone());
        }
        let validation_set = ValidationSet { cached_reads: Some(self.reads.clone()), ..self.validation_set.clone() };
        Commit {
            transaction: self.id,
            tables: [TABLE][..].into(),
            schema_lsn: self.reads.schema_lsn,
            writes: writes.finish(),
            predecessor: self.predecessor,
            validation_set: Some(Box::new(validation_set)),
            ..Commit::default()
        }
    }

    async fn commit(&mut self) -> Result<()> {
        let (world, host, mut commit) = (self.world, &self.session.host, self.build_commit());
        let is_lock_free = !self.conditions.locks.is_empty();
        self.is_submitted = true;
        if !is_lock_free
            && !self.writes.is_empty()
            && world.workload.get() == Workload::Random
            && world.draw_chance(0.05)
        {
            host.submit_record(Record::Intent(Intent::new(self.id, 0, std::mem::take(&mut commit.writes)))).await?;
            commit.intent_count = 1;
        }
        // So that successors overtake it.
        if world.draw_chance(0.1) {
            host.sleep_ms(10).await;
        }
        world.model.borrow_mut().locks.register_deferred_locks(self.id, &self.conditions.locks);
        let (start_us, was_healthy) = (world.get_now_us(), world.is_healthy.get());
        let request = SubmitConditional { commit, conditions: self.conditions.clone(), is_first_attempt: true };
        let build_request =
            |is_first_attempt| MarkRequest::Submit(SubmitConditional { is_first_attempt, ..request.clone() });
        let result = self.session.call_leader(build_request).await;
        let duration_ms = (world.get_now_us() - start_us) / 1000;
        assert!(
            !was_healthy
                || !world.is_healthy.get()
                || self.predecessor.is_some()
                || duration_ms <= u64::from(MAX_MARK_WAIT_MS) + MAX_COMMIT_MS,
            "unbounded wait: {} took {duration_ms} ms",
            self.id
        );
        match &result {
            Ok(Reply::Receipt(receipt)) => {
                let Record::Commit(logged) = world.model.borrow().log[receipt.lsn.0 as usize - 1].clone() else {
                    panic!("wrong receipt: LSN {} is no commit", receipt.lsn)
                };
                let is_exact = logged.writes == request.commit.writes;
                assert!(
                    logged.transaction == self.id && (is_exact || receipt.is_rebased),
                    "wrong receipt: {receipt:?}"
                );
                let events = [
                    ("lock-free commits", is_lock_free),
                    ("rebased commits", !is_exact),
                    ("commits after a hand-over", self.predecessor.is_some()),
                ];
                events.into_iter().filter(|event| event.1).for_each(|(name, _)| world.count_event(name));
            }
            Err(error) => world.count_event(match Verdict::from_error(error) {
                Some(Verdict::RowMarked) => "commits that met a mark",
                Some(Verdict::RowMissing) => "increments of a missing row",
                Some(Verdict::Disabled) => "commits that had to take locks",
                None if matches!(error.kind, ErrorKind::SerializationFailure | ErrorKind::SessionFenced) => "aborts",
                None => panic!("wrong outcome: {error:?}"),
            }),
            Ok(_) => unreachable!("the reply does not match the request"),
        }
        result.map(drop)
    }
}
