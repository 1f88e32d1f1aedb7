//! Applies the log to the store and the lock table.
//!
//! Replay starts at a manifest. A shard that is assigned later is replayed from then on, and is served as soon as the
//! watermark passes that point, so no shard needs a second pass over the log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use waterline_protocol::log::{ReadPosition, RecordBatch};
use waterline_types::assembler::CommitAssembler;
use waterline_types::control::Layout;
use waterline_types::record::{CatalogChange, LeaseHolder};
use waterline_types::{Commit, ControlState, Lsn, ProcessId, Record, ShardId, ShardSet, WriteBatch};

use crate::intent_reader::IntentReader;
use crate::pending_intents::PendingIntents;
use crate::server::{Locks, Server};
use crate::store::ReplayPosition;

/// Rows are published in steps of about this size, which bounds how long replay blocks reads.
const STEP_BYTES: usize = 16 * 1024;
const WATERMARK_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub struct Replayer {
    server: Arc<Server>,
    intent_reader: Arc<IntentReader>,
    process: ProcessId,
    pub control: ControlState,
    /// Layouts before this position are outdated and are ignored.
    initial_layout_lsn: Lsn,
    /// The shards that the newest layout places here, which the next batch must include.
    pub assigned_shards: ShardSet,
    /// The assigned shards that the current batch includes.
    fetched_shards: ShardSet,
    /// The fetched shards whose writes go to the store.
    replayed_shards: ShardSet,
    /// Replayed shards that are not served yet, each with the position above which it is complete.
    joining_shards: BTreeMap<ShardId, Lsn>,
    assembler: CommitAssembler<PendingIntents>,
}

pub fn get_assigned_shards(layout: &Layout, process: &ProcessId) -> ShardSet {
    ShardId::iter_all().filter(|shard| layout.shards[shard.to_index()].replicas.contains(&process.node)).collect()
}

impl Replayer {
    /// `control` is the state at the manifest's watermark, and `layout` the newest known. The first batch must start
    /// at the manifest's restart position.
    pub fn new(
        server: Arc<Server>,
        intent_reader: Arc<IntentReader>,
        process: ProcessId,
        control: ControlState,
        layout: &Layout,
    ) -> Self {
        let layout = if layout.lsn > control.layout.lsn { layout } else { &control.layout };
        let shards = get_assigned_shards(layout, &process);
        server.store.set_replay_position(ReplayPosition::from_control(&control, control.lsn));
        server.store.freeze_memory_table();
        server.store.record_attachments(&control);
        server.store.serve_shards(&shards, control.lsn);
        server.update_locks(|locks| control.sessions.keys().for_each(|&session| locks.open_session(session)));
        let replayer = Self {
            server,
            intent_reader,
            process,
            initial_layout_lsn: layout.lsn,
            assembler: CommitAssembler::from_control(&control),
            control,
            assigned_shards: shards,
            fetched_shards: shards,
            replayed_shards: shards,
            joining_shards: BTreeMap::new(),
        };
        replayer.publish_oldest_snapshot();
        replayer.update_ownership();
        replayer
    }

    /// Applies a batch that was fetched with `assigned_shards`.
    pub async fn apply_batch(&mut self, batch: &RecordBatch) {
        self.fetched_shards = self.assigned_shards;
        let tiered_count = batch.records.partition_point(|(lsn, _)| *lsn <= self.control.lsn);
        let (tiered_records, mut records) = batch.records.split_at(tiered_count);
        for (lsn, record) in tiered_records {
            self.apply_intents(*lsn, record).await;
        }
        while !records.is_empty() {
            let (step, rest) = records.split_at(self.apply_step(records).await);
            if step.iter().any(|(_, record)| matches!(record, Record::Commit(commit) if commit.attaches_files())) {
                self.server.store.record_attachments(&self.control);
            }
            let lsn = if rest.is_empty() { batch.through_lsn } else { self.control.lsn };
            self.server.publish_applied_lsn(lsn, |locks| {
                step.iter().for_each(|(lsn, record)| update_locks(locks, *lsn, record, &self.fetched_shards))
            });
            if self.control.layout.lsn == self.control.lsn {
                self.update_ownership();
            }
            records = rest;
            if !records.is_empty() {
                tokio::task::yield_now().await;
            }
        }
        if self.server.get_applied_lsn() < batch.through_lsn {
            self.server.publish_applied_lsn(batch.through_lsn, |_| {});
        }
        let lsn = batch.through_lsn.max(self.control.lsn);
        self.server.store.set_replay_position(ReplayPosition::from_control(&self.control, lsn));
        if self.replayed_shards != self.fetched_shards {
            self.start_new_shards(batch.through_lsn);
        }
    }

    /// Applies a run of plain commits, or one other record, to the store. Returns the number of records.
    async fn apply_step(&mut self, records: &[(Lsn, Record)]) -> usize {
        let mut commits: Vec<(Lsn, &WriteBatch)> = Vec::with_capacity(records.len().min(64));
        let mut byte_count = 0;
        for (lsn, record) in records {
            let Record::Commit(commit) = record else { break };
            if commit.intent_count > 0 || byte_count >= STEP_BYTES {
                break;
            }
            byte_count += commit.writes.as_bytes().len();
            commits.push((*lsn, &commit.writes));
            if commit.is_plain() {
                // Such a commit changes only parts of the control state that a filtered feed leaves incomplete anyway.
                self.control.lsn = *lsn;
            } else {
                self.apply_catalog_changes(commit);
                self.control.apply(*lsn, record);
            }
        }
        if !commits.is_empty() {
            self.server.store.apply_commits(&commits, &self.replayed_shards);
            return commits.len();
        }
        let (lsn, record) = &records[0];
        if let Record::AssignShards(assignments) = record {
            let layout = &self.control.layout;
            self.server.update_locks(|locks| locks.begin_recovery(&self.process, layout, *lsn, assignments));
        }
        self.control.apply(*lsn, record);
        if let Record::Commit(commit) = record {
            self.apply_catalog_changes(commit);
        }
        self.apply_intents(*lsn, record).await;
        if matches!(record, Record::AssignShards(_)) && *lsn > self.initial_layout_lsn {
            self.update_assigned_shards();
        }
        self.publish_oldest_snapshot();
        1
    }

    fn publish_oldest_snapshot(&self) {
        let leases = self.control.leases.iter().filter(|(holder, _)| matches!(holder, LeaseHolder::Session(_)));
        *self.server.oldest_snapshot_lsn.lock() = leases.map(|(_, lease)| lease.lsn).min();
    }

    fn apply_catalog_changes(&self, commit: &Commit) {
        for change in &commit.catalog_changes {
            if let CatalogChange::DropTable(table) = change {
                self.server.store.remove_resident_table(*table);
            }
        }
    }

    /// Stores, discards or commits the intents that `record` concerns. If a commit lacks some of its intents, their tables
    /// are unknown, so this waits until the column files have them and evicts everything below.
    async fn apply_intents(&mut self, lsn: Lsn, record: &Record) {
        let create_storage = || Ok(PendingIntents::new(Arc::clone(&self.server), self.fetched_shards));
        let result = self.assembler.push_record(lsn, record, create_storage);
        self.server.store.set_intent_bytes(self.assembler.iter_pending().map(PendingIntents::get_byte_count).sum());
        match result.map(|assembled| assembled?.intents) {
            Ok(None) => {}
            Ok(Some(pending)) => pending.apply_commit(lsn, self.replayed_shards, &self.intent_reader),
            Err(error) => {
                tracing::warn!(%lsn, %error, "cannot assemble a large transaction; replay waits until it is tiered");
                while self.server.cold.get_watermark() < lsn {
                    tokio::time::sleep(WATERMARK_POLL_INTERVAL).await;
                }
                self.server.store.evict_through(lsn);
            }
        }
    }

    fn update_assigned_shards(&mut self) {
        self.assigned_shards = get_assigned_shards(&self.control.layout, &self.process);
        let lost_shards: ShardSet =
            self.fetched_shards.iter().filter(|&shard| !self.assigned_shards.contains(shard)).collect();
        for shard in lost_shards.iter() {
            self.fetched_shards.remove(shard);
            self.replayed_shards.remove(shard);
            self.joining_shards.remove(&shard);
            self.assembler.iter_pending_mut().for_each(|pending| pending.shards.remove(shard));
        }
        if !lost_shards.is_empty() {
            self.server.store.remove_shards(&lost_shards);
        }
    }

    /// Starts to replay the fetched shards of which no undecided intent was missed.
    fn start_new_shards(&mut self, lsn: Lsn) {
        let mut shards = self.fetched_shards.subtract(&self.replayed_shards);
        shards = self.assembler.iter_pending().fold(shards, |shards, pending| shards.intersect(&pending.shards));
        if shards.is_empty() {
            return;
        }
        // Evicting an existing layer then leaves the horizon of these shards alone.
        self.server.store.remove_shards(&shards);
        for shard in shards.iter() {
            self.replayed_shards.insert(shard);
            self.joining_shards.insert(shard, lsn.max(self.control.lsn));
        }
    }

    /// Serves the joining shards that the column files cover. `position` is any committed position.
    pub fn serve_joined_shards(&mut self, position: &ReadPosition) {
        if self.joining_shards.is_empty() {
            return;
        }
        let watermark = self.server.get_evictable_lsn();
        // An idle database is not folded, but then nothing was committed above the watermark.
        let is_covered =
            |start_lsn: Lsn| start_lsn <= watermark || (start_lsn <= position.lsn && position.commit_lsn <= watermark);
        let joined = self.joining_shards.extract_if(.., |_, start_lsn| is_covered(*start_lsn));
        let shards: ShardSet = joined.map(|(shard, _)| shard).collect();
        if !shards.is_empty() {
            self.server.store.serve_shards(&shards, watermark);
            self.update_ownership();
        }
    }

    /// Grants locks in the served shards whose current epoch names this process.
    fn update_ownership(&self) {
        let served_shards = self.server.store.get_view().get_served_shards();
        let epochs = ShardId::iter_all().zip(&self.control.layout.shards).map(|(shard, placement)| {
            let is_owner = placement.owner.as_ref() == Some(&self.process) && served_shards.contains(shard);
            is_owner.then_some(placement.epoch)
        });
        self.server.update_locks(|locks| {
            locks.set_epochs(epochs.collect());
            locks.set_draining_shards(self.control.layout.draining_shards);
        });
    }
}

fn update_locks(locks: &mut Locks, lsn: Lsn, record: &Record, shards: &ShardSet) {
    match record {
        Record::Commit(commit) if commit.has_lock_in(shards) => locks.apply_outcome(commit.transaction),
        Record::Abort { transaction, .. } => locks.apply_abort(*transaction),
        Record::OpenSession { .. } => locks.open_session(waterline_types::SessionId(lsn.0)),
        Record::FenceSession(session) => locks.fence_session(*session),
        _ => {}
    }
}
