//! The control state: everything in the log except rows.
//!
//! It is a deterministic function of the log prefix. The leader calls [`ControlState::validate`] before it appends a
//! record; every reader calls [`ControlState::apply`]. A reader of a filtered feed misses commits, so its
//! `commit_lsn`, `commit_unix_us` and transaction outcomes are incomplete; the rest is exact.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::job::BulkState;
use crate::record::{
    CatalogChange, Lease, LeaseHolder, SequenceDefinition, SequenceRange, SequenceState, SingletonRole, Watermark,
};
use crate::replication_slot::{ReplicationSlots, SlotChange};
use crate::schema::IndexCoverage;
pub use crate::session::{FencedSessions, Session, SlotOutcome};
use crate::versions::{check_readable_version, deserialize_since};
use crate::{
    ClusterIdentity, ClusterVersion, Column, Commit, CommitSummary, Epoch, Intent, Lsn, NodeName, ProcessId, Record,
    Result, SHARD_COUNT, SequenceId, SessionId, ShardSet, TableDescriptor, TableId, TransactionId, error,
};

const MAX_SLOT_COUNT: u32 = 1 << 17;
/// Every node holds the descriptors, and receives them in one message of at most 384 MiB.
const MAX_DESCRIPTOR_BYTES: usize = 128 << 20;
/// The encoded size of a column's type and field id.
const COLUMN_OVERHEAD_BYTES: usize = 16;
/// The fence of [`Record::BeginTimeline`].
pub const UNCHECKED_TIMELINE_MESSAGE: &str = "after `waterline log accept-data-loss-risk` the cluster is fenced until \
    a metadata service has compared the bucket with the log; start one, and the object store";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlState {
    /// The last record applied.
    pub lsn: Lsn,
    /// The last commit.
    pub commit_lsn: Lsn,
    /// The last catalog change or `setval`.
    pub schema_lsn: Lsn,
    pub layout: Layout,
    pub tables: BTreeMap<TableId, Arc<TableDescriptor>>,
    pub sessions: BTreeMap<SessionId, Session>,
    /// Undecided transactions that have intents in the log.
    pub open_intents: BTreeMap<TransactionId, OpenIntents>,
    pub sequences: BTreeMap<SequenceId, SequenceState>,
    /// The position at which each sequence was last set. Ranges that were allocated below it are invalid.
    pub sequence_resets: BTreeMap<SequenceId, Lsn>,
    /// The last commit that wrote each table. Incomplete for a reader of a filtered feed.
    pub write_lsns: BTreeMap<TableId, Lsn>,
    pub watermark: Watermark,
    pub leases: BTreeMap<LeaseHolder, Lease>,
    /// Positions below this one are not readable, unless they are pinned.
    pub retention_floor: Lsn,
    /// `None` only until the log's first leader has assigned it.
    #[serde(deserialize_with = "deserialize_since::<3, _, _>")]
    pub cluster: Option<ClusterIdentity>,
    /// Set by [`Record::FenceCluster`].
    #[serde(deserialize_with = "deserialize_since::<3, _, _>")]
    pub fence_message: Option<String>,
    /// The positions that restores in place have skipped. A lost log may have assigned them, so they are not readable.
    #[serde(deserialize_with = "deserialize_since::<3, _, _>")]
    pub skipped_ranges: Vec<Range<Lsn>>,
    /// See [`crate::LeaseChange::version`]. `None` is the key of the pins.
    #[serde(deserialize_with = "deserialize_since::<3, _, _>")]
    pub lease_versions: BTreeMap<Option<SessionId>, u64>,
    /// The tables of each [`Record::RequestPurge`] whose column files are still being rewritten.
    #[serde(deserialize_with = "deserialize_since::<3, _, _>")]
    pub purge_requests: BTreeMap<Lsn, Vec<TableId>>,
    /// The last [`Record::FinishPurge`]. No page server may keep data that was deleted below it.
    #[serde(deserialize_with = "deserialize_since::<3, _, _>")]
    pub layer_purge_lsn: Lsn,
    #[serde(deserialize_with = "deserialize_since::<4, _, _>")]
    pub version: ClusterVersion,
    /// [`Commit::unix_us`] of the commit at `commit_lsn`.
    #[serde(deserialize_with = "deserialize_since::<4, _, _>")]
    pub commit_unix_us: u64,
    #[serde(deserialize_with = "deserialize_since::<4, _, _>")]
    pub fenced_sessions: FencedSessions,
    #[serde(deserialize_with = "deserialize_since::<4, _, _>")]
    pub bulk: BulkState,
    #[serde(deserialize_with = "deserialize_since::<4, _, _>")]
    pub replication_slots: ReplicationSlots,
}

/// Which process serves what.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The last record that changed the layout.
    pub lsn: Lsn,
    /// Indexed by shard.
    pub shards: Vec<ShardPlacement>,
    pub singletons: BTreeMap<SingletonRole, (ProcessId, Epoch)>,
    /// The `host:port` of each page server, for processes whose configuration predates it.
    pub addresses: BTreeMap<NodeName, String>,
    /// The owner of such a shard closes it when nothing is locked in it, and then reports it as not ready.
    pub draining_shards: ShardSet,
}

impl Default for Layout {
    fn default() -> Self {
        let shards = vec![ShardPlacement::default(); SHARD_COUNT];
        Self {
            lsn: Lsn::ZERO,
            shards,
            singletons: BTreeMap::new(),
            addresses: BTreeMap::new(),
            draining_shards: ShardSet::EMPTY,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPlacement {
    pub replicas: Vec<NodeName>,
    pub owner: Option<ProcessId>,
    pub epoch: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenIntents {
    pub first_lsn: Lsn,
    pub count: u32,
    /// The size of their writes.
    pub byte_count: u64,
}

/// What the leader does with a proposed record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ValidationOutcome {
    Append,
    /// Append an abort record for the transaction instead, so that its locks and intents are released.
    Abort(TransactionId, crate::Error),
    /// Append nothing. Reply with this result once the records that it was derived from are committed.
    Reply(Result<Lsn>),
}

impl ControlState {
    pub fn validate(&self, record: &Record) -> ValidationOutcome {
        let reject = |error| ValidationOutcome::Reply(Err(error));
        if let Record::Commit(commit) = record {
            return self.validate_commit(&commit.get_summary());
        }
        if let Err(error) = self.check_record_version(record.get_required_version()) {
            return reject(error);
        }
        if record.is_sequence_change()
            && let Err(error) = self.check_unfenced()
        {
            return reject(error);
        }
        match record {
            Record::Commit(_) => unreachable!("a commit is validated by its summary"),
            Record::Intent(intent) => self.validate_transaction(intent.transaction, || self.validate_intent(intent)),
            Record::FileBlock(block) => {
                self.validate_transaction(block.transaction, || self.bulk.validate_block(block))
            }
            Record::Abort { transaction, .. } => self.validate_transaction(*transaction, || ValidationOutcome::Append),
            Record::AllocateSequence { sequence, definition, count } => {
                match get_sequence_range(self.sequences.get(sequence), definition, *count) {
                    Some(_) => ValidationOutcome::Append,
                    None => reject(error!(SequenceExhausted, "sequence {sequence} has reached its limit")),
                }
            }
            Record::SetLease { holder, lease } => self.validate_renewal(holder, lease),
            Record::ChangeLease(change) => self.check_lease_change(change).into(),
            Record::ChangeSlot(change) => self.check_slot_change(change).into(),
            Record::AssignClusterId(_) if self.cluster.is_some() => ValidationOutcome::Reply(Ok(self.lsn)),
            Record::FenceCluster(message) if *message == self.fence_message => ValidationOutcome::Reply(Ok(self.lsn)),
            Record::FinishPurge(lsn) if !self.purge_requests.contains_key(lsn) => {
                ValidationOutcome::Reply(Ok(self.lsn))
            }
            Record::Watermark(watermark) if watermark.lsn > self.lsn => reject(error!(
                InvalidInput,
                "watermark {} is beyond the end of the log at {}: the bucket belongs to another log",
                watermark.lsn,
                self.lsn
            )),
            Record::RaiseClusterVersion(version) if *version <= self.version => ValidationOutcome::Reply(Ok(self.lsn)),
            Record::RaiseClusterVersion(version) => check_readable_version("the upgrade", version.0).into(),
            Record::OpenSession { .. }
            | Record::FenceSession(_)
            | Record::AssignShards(_)
            | Record::Activate { .. }
            | Record::SetSequence { .. }
            | Record::Watermark(_)
            | Record::ReleaseLease(_)
            | Record::RaiseRetentionFloor { .. }
            | Record::SetAddresses(_)
            | Record::DrainShards(_)
            | Record::AssignClusterId(_)
            | Record::FenceCluster(_)
            | Record::RequestPurge(_)
            | Record::FinishPurge(_)
            | Record::BeginTimeline(_) => ValidationOutcome::Append,
        }
    }

    fn check_record_version(&self, required_version: u32) -> Result<()> {
        self.version.require_version(required_version, "the log record")
    }

    pub fn validate_commit(&self, commit: &CommitSummary<'_>) -> ValidationOutcome {
        let transaction = commit.head.transaction;
        match self.sessions.get(&transaction.session) {
            Some(session) => validate_slot(session, transaction, || self.validate_undecided_commit(commit, session)),
            None => ValidationOutcome::Reply(self.fenced_sessions.get_outcome(transaction)),
        }
    }

    fn validate_transaction(
        &self,
        transaction: TransactionId,
        validate_record: impl FnOnce() -> ValidationOutcome,
    ) -> ValidationOutcome {
        match self.sessions.get(&transaction.session) {
            Some(session) => validate_slot(session, transaction, validate_record),
            None => ValidationOutcome::Reply(Err(error!(SessionFenced, "session {} is fenced", transaction.session))),
        }
    }

    fn validate_undecided_commit(&self, commit: &CommitSummary<'_>, session: &Session) -> ValidationOutcome {
        let head = &commit.head;
        let abort = |error| ValidationOutcome::Abort(head.transaction, error);
        if let Err(error) = self.check_record_version(head.required_version).and_then(|()| self.check_unfenced()) {
            return abort(error);
        }
        for &(shard, epoch) in commit.lock_epochs {
            if epoch != Epoch::NO_GRANT && self.layout.shards[shard.to_index()].epoch != epoch {
                if head.can_renew_epochs {
                    return ValidationOutcome::Reply(Err(error!(
                        StaleEpoch,
                        "epoch {epoch} of shard {shard} has ended"
                    )));
                }
                return abort(error!(SerializationFailure, "locks were lost: the owner of shard {shard} changed"));
            }
        }
        if let Some(predecessor) = head.predecessor.filter(|&predecessor| !self.has_committed(predecessor)) {
            return abort(error!(SerializationFailure, "the preceding transaction {predecessor} has not committed"));
        }
        if !commit.reservations.iter().all(|&holder| self.is_undecided(holder)) {
            return abort(error!(SerializationFailure, "{}", crate::validation_set::REVOKED_RESERVATION_MESSAGE));
        }
        if head.catalog_lsn.is_some_and(|lsn| lsn < session.missed_change_lsn) {
            let Session { client_name, missed_change_lsn, .. } = session;
            return abort(error!(
                SerializationFailure,
                "{client_name} missed a schema change or table lock at LSN {missed_change_lsn} during the transaction"
            ));
        }
        for table in commit.tables {
            let is_created =
                |change: &CatalogChange| matches!(change, CatalogChange::PutTable(put) if put.id == *table);
            let is_current = match self.tables.get(table) {
                Some(descriptor) => descriptor.version <= head.schema_lsn,
                None => commit.catalog_changes.iter().any(is_created),
            };
            if !is_current {
                return abort(error!(SerializationFailure, "table {table} was altered or dropped concurrently"));
            }
        }
        if let Some(error) = commit.catalog_changes.iter().find_map(|change| self.check_precondition(change)) {
            return abort(error);
        }
        if let Err(error) =
            self.check_descriptor_bytes(commit.catalog_changes).and_then(|()| self.check_job_changes(commit))
        {
            return abort(error);
        }
        let logged_count = self.get_intent_count(head.transaction);
        if logged_count != head.intent_count {
            return abort(error!(Internal, "commit names {} intents, the log has {logged_count}", head.intent_count));
        }
        ValidationOutcome::Append
    }

    /// A commit that does not increase the total passes, so that tables can always be dropped.
    fn check_descriptor_bytes(&self, changes: &[CatalogChange]) -> Result<()> {
        if changes.is_empty() {
            return Ok(());
        }
        let mut changed_bytes = BTreeMap::new();
        for change in changes {
            match change {
                CatalogChange::PutTable(table) => {
                    let old_columns = self.tables.get(&table.id).map_or(&[][..], |old_table| &old_table.columns);
                    // `put_table` keeps the previous definition of a dropped column.
                    let columns = table.columns.iter().enumerate().map(|(position, column)| {
                        old_columns.get(position).filter(|_| column.is_dropped).unwrap_or(column)
                    });
                    changed_bytes.insert(table.id, columns.map(estimate_column_bytes).sum());
                }
                CatalogChange::DropTable(table) => drop(changed_bytes.insert(*table, 0)),
                _ => {}
            }
        }
        let get_table_bytes =
            |table: &Arc<TableDescriptor>| table.columns.iter().map(estimate_column_bytes).sum::<usize>();
        let old_bytes: usize = changed_bytes.keys().filter_map(|id| self.tables.get(id)).map(get_table_bytes).sum();
        let new_bytes: usize = changed_bytes.values().sum();
        if new_bytes <= old_bytes {
            return Ok(());
        }
        match self.tables.values().map(get_table_bytes).sum::<usize>() - old_bytes + new_bytes {
            ..=MAX_DESCRIPTOR_BYTES => Ok(()),
            total_bytes => Err(error!(
                LimitExceeded,
                "the column definitions of all tables would take {total_bytes} bytes, and the limit is \
                 {MAX_DESCRIPTOR_BYTES}. The default of an added column counts once for each partition, until VACUUM FULL"
            )),
        }
    }

    fn check_precondition(&self, change: &CatalogChange) -> Option<crate::Error> {
        match change {
            CatalogChange::RequireUnwritten(table, lsn) if self.write_lsns.get(table) > Some(lsn) => {
                Some(error!(SerializationFailure, "table {table} was written while it was locked"))
            }
            _ => None,
        }
    }

    /// Returns whether a commit of `transaction` could still be appended.
    pub fn is_undecided(&self, transaction: TransactionId) -> bool {
        matches!(self.validate_transaction(transaction, || ValidationOutcome::Append), ValidationOutcome::Append)
    }

    /// Brings the slots of `transactions`, which should be of one session, into the CPU's cache.
    pub fn prefetch_outcomes(&self, transactions: impl Iterator<Item = TransactionId>) {
        let mut transactions = transactions.peekable();
        let Some(session) = transactions.peek().and_then(|first| self.sessions.get(&first.session)) else { return };
        let outcomes = transactions.filter_map(|transaction| session.get_outcome(transaction.slot));
        std::hint::black_box(outcomes.fold(0, |bits, outcome| bits ^ outcome.sequence));
    }

    /// Also returns false if the outcome is no longer known.
    fn has_committed(&self, transaction: TransactionId) -> bool {
        let outcome = self.sessions.get(&transaction.session).and_then(|session| session.get_outcome(transaction.slot));
        outcome.is_some_and(|outcome| {
            let age = outcome.sequence.checked_sub(transaction.sequence);
            age.is_some_and(|age| age < u64::BITS.into() && outcome.commit_bits >> age & 1 == 1)
        })
    }

    fn validate_intent(&self, intent: &Intent) -> ValidationOutcome {
        let expected_index = self.get_intent_count(intent.transaction);
        match intent.index.cmp(&expected_index) {
            std::cmp::Ordering::Less => ValidationOutcome::Reply(Ok(self.lsn)),
            std::cmp::Ordering::Equal => ValidationOutcome::Append,
            std::cmp::Ordering::Greater => ValidationOutcome::Reply(Err(error!(
                Unavailable,
                "intent {} precedes intent {expected_index}", intent.index
            ))),
        }
    }

    fn get_intent_count(&self, transaction: TransactionId) -> u32 {
        self.open_intents.get(&transaction).map_or(0, |intents| intents.count)
    }

    pub fn check_unfenced(&self) -> Result<()> {
        self.fence_message.as_ref().map_or(Ok(()), |message| Err(error!(ClusterFenced, "{message}")))
    }

    /// Fails with `SnapshotTooOld` if a restore has skipped `lsn`.
    pub fn check_not_skipped(&self, lsn: Lsn) -> Result<()> {
        if let Some(range) = self.skipped_ranges.iter().find(|range| range.contains(&lsn)) {
            let first_lsn = range.start;
            return Err(error!(
                SnapshotTooOld,
                "snapshot too old: LSN {lsn} is not in this cluster, whose restore dropped the log from LSN {first_lsn}"
            ));
        }
        Ok(())
    }

    /// Fails with `SnapshotTooOld` unless `lsn` is readable. Below the floor, only pinned positions are. The pin of a
    /// branch keeps files for that branch alone.
    pub fn check_retained(&self, lsn: Lsn) -> Result<()> {
        self.check_not_skipped(lsn)?;
        let keeps_position =
            |(holder, lease): (&LeaseHolder, &Lease)| lease.lsn == lsn && holder.get_branch_name().is_none();
        if lsn < self.retention_floor && !self.leases.iter().any(keeps_position) {
            return Err(self.build_floor_error(lsn));
        }
        Ok(())
    }

    pub(crate) fn build_floor_error(&self, lsn: Lsn) -> crate::Error {
        error!(SnapshotTooOld, "snapshot too old: LSN {lsn} is below the retention floor {}", self.retention_floor)
    }

    /// Returns the position that the retention floor may not pass. A pin keeps only its own position, so the floor
    /// passes it.
    pub fn get_min_leased_lsn(&self, now_unix_ms: u64) -> Lsn {
        let leases = self.leases.iter().filter(|(holder, lease)| {
            !matches!(holder, LeaseHolder::Pin(_) | LeaseHolder::PinReader(..) | LeaseHolder::Job(_))
                && lease.expiry_unix_ms.is_none_or(|expiry| expiry > now_unix_ms)
        });
        leases.map(|(_, lease)| lease.lsn).min().unwrap_or(Lsn::MAX)
    }

    /// Returns the position above which the log is needed to continue from this state.
    pub fn get_restart_lsn(&self) -> Lsn {
        let file_lsns = self.bulk.iter_incomplete_files().map(|file| file.first_lsn);
        let first_lsns = self.open_intents.values().map(|intents| intents.first_lsn).chain(file_lsns);
        first_lsns.min().map_or(self.lsn, |lsn| Lsn(lsn.0 - 1))
    }

    /// Applies the record at `lsn`. Returns the range that an `AllocateSequence` record takes.
    pub fn apply(&mut self, lsn: Lsn, record: &Record) -> Option<SequenceRange> {
        self.lsn = lsn;
        match record {
            Record::Commit(commit) => self.apply_commit(commit),
            Record::Intent(intent) => {
                let first_intent = OpenIntents { first_lsn: lsn, count: 0, byte_count: 0 };
                let intents = self.open_intents.entry(intent.transaction).or_insert(first_intent);
                intents.count = intent.index + 1;
                intents.byte_count += intent.writes.as_bytes().len() as u64;
            }
            Record::FileBlock(block) => self.bulk.apply_block(lsn, block),
            Record::Abort { transaction, reason } => self.decide_transaction(*transaction, Err(reason.clone())),
            Record::OpenSession { client_name } => {
                let session = Session {
                    client_name: client_name.clone(),
                    missed_change_lsn: self.schema_lsn,
                    outcomes: Vec::new(),
                };
                self.sessions.insert(SessionId(lsn.0), session);
            }
            Record::FenceSession(session) => {
                if let Some(state) = self.sessions.remove(session) {
                    self.fenced_sessions.insert_session(*session, &state);
                }
                self.open_intents.retain(|transaction, _| transaction.session != *session);
                self.bulk.transfers.retain(|transaction, _| transaction.session != *session);
                self.leases.retain(|holder, _| holder.get_session() != Some(*session));
                self.lease_versions.remove(&Some(*session));
                self.replication_slots.release_slots(|owner| owner.session == *session);
            }
            Record::AssignShards(assignments) => {
                self.layout.lsn = lsn;
                for assignment in assignments {
                    let placement = &mut self.layout.shards[assignment.shard.to_index()];
                    placement.replicas.clone_from(&assignment.replicas);
                    if placement.owner != assignment.owner {
                        (placement.owner, placement.epoch) = (assignment.owner.clone(), Epoch(lsn.0));
                        self.layout.draining_shards.remove(assignment.shard);
                    }
                }
            }
            Record::DrainShards(shards) => (self.layout.lsn, self.layout.draining_shards) = (lsn, *shards),
            Record::SetAddresses(addresses) => (self.layout.lsn, self.layout.addresses) = (lsn, addresses.clone()),
            Record::Activate { role, process } => {
                self.layout.lsn = lsn;
                self.layout.singletons.insert(*role, (process.clone(), Epoch(lsn.0)));
            }
            Record::AllocateSequence { sequence, definition, count } => {
                let range = get_sequence_range(self.sequences.get(sequence), definition, *count)?;
                let last_value = range.first.wrapping_add(definition.increment.wrapping_mul((range.count - 1).into()));
                self.sequences.insert(*sequence, SequenceState { last_value, is_called: true });
                return Some(range);
            }
            Record::SetSequence { sequence, state } => self.set_sequence(*sequence, *state),
            Record::Watermark(watermark) if watermark.manifest_number > self.watermark.manifest_number => {
                self.watermark = *watermark;
            }
            Record::Watermark(_) => {}
            Record::AssignClusterId(id) => {
                let (ancestor_ids, timeline_starts) = Default::default();
                self.cluster = Some(ClusterIdentity { id: *id, first_lsn: lsn, ancestor_ids, timeline_starts });
            }
            Record::BeginTimeline(timeline) => {
                self.cluster.iter_mut().for_each(|cluster| cluster.timeline_starts.push((lsn, *timeline)));
                self.fence_message = Some(UNCHECKED_TIMELINE_MESSAGE.to_owned());
                // A consumer may have received commits that are now lost.
                self.replication_slots.apply_change(&SlotChange::InvalidateThrough(lsn));
            }
            Record::RaiseClusterVersion(version) => self.version = *version,
            Record::FenceCluster(message) => self.fence_message.clone_from(message),
            Record::RequestPurge(tables) => drop(self.purge_requests.insert(lsn, tables.clone())),
            Record::FinishPurge(request_lsn) => {
                self.purge_requests.remove(request_lsn);
                self.layer_purge_lsn = lsn;
            }
            Record::SetLease { holder, lease } => drop(self.leases.insert(holder.clone(), *lease)),
            Record::ChangeLease(change) => self.apply_lease_change(change),
            Record::ChangeSlot(change) => self.replication_slots.apply_change(change),
            Record::ReleaseLease(holder) => drop(self.leases.remove(holder)),
            Record::RaiseRetentionFloor { floor, now_unix_ms } => {
                self.leases.retain(|_, lease| lease.expiry_unix_ms.is_none_or(|expiry| expiry > *now_unix_ms));
                let allowed_floor = self.get_min_leased_lsn(*now_unix_ms).min(*floor);
                self.retention_floor = self.retention_floor.max(allowed_floor);
                self.remove_unreadable_attachments();
            }
        }
        None
    }

    /// Applies a commit without catalog changes at `lsn`. Its tables must also be passed to [`Self::record_table_write`].
    pub fn apply_commit_outcome(&mut self, lsn: Lsn, transaction: TransactionId, unix_us: u64) {
        (self.lsn, self.commit_lsn, self.commit_unix_us) = (lsn, lsn, unix_us);
        self.decide_transaction(transaction, Ok(lsn));
    }

    pub fn record_table_write(&mut self, table: TableId, lsn: Lsn) {
        self.write_lsns.insert(table, lsn);
    }

    fn apply_commit(&mut self, commit: &Commit) {
        self.apply_commit_outcome(self.lsn, commit.transaction, commit.unix_us);
        commit.tables.iter().for_each(|&table| self.record_table_write(table, self.lsn));
        for change in &commit.catalog_changes {
            match change {
                CatalogChange::PutTable(table) => self.put_table(table.clone()),
                CatalogChange::DropTable(table) => drop((self.tables.remove(table), self.write_lsns.remove(table))),
                CatalogChange::DropSequence(sequence) => {
                    self.sequences.remove(sequence);
                    self.sequence_resets.remove(sequence);
                }
                CatalogChange::SetSequence(sequence, state) => self.set_sequence(*sequence, *state),
                CatalogChange::Touch => {}
                CatalogChange::UnlinkPartition(table) => self.edit_table(*table, |table| table.parent = None),
                CatalogChange::InvalidateIndex(table) => self.set_coverage(*table, IndexCoverage::Invalid),
                CatalogChange::EndIndexMaintenance(table) => self.set_coverage(*table, IndexCoverage::Unmaintained),
                CatalogChange::ValidateIndex { index, is_partial } => {
                    let coverage = if *is_partial { IndexCoverage::Partial } else { IndexCoverage::Complete };
                    self.edit_table(*index, |table| table.index.iter_mut().for_each(|index| index.coverage = coverage));
                }
                CatalogChange::InvalidateCatalogs { exempt_clients } => {
                    let sessions =
                        self.sessions.values_mut().filter(|each| !exempt_clients.contains(&each.client_name));
                    sessions.for_each(|session| session.missed_change_lsn = self.lsn);
                }
                CatalogChange::RequireUnwritten(..)
                | CatalogChange::RequireSequenceState(..)
                | CatalogChange::Job(_) => {}
            }
            if change.advances_schema_lsn() {
                self.schema_lsn = self.lsn;
            }
        }
        self.apply_job_changes(commit);
    }

    fn edit_table(&mut self, id: TableId, edit: impl FnOnce(&mut TableDescriptor)) {
        self.tables.get_mut(&id).map(Arc::make_mut).map(edit);
    }

    fn set_coverage(&mut self, id: TableId, coverage: IndexCoverage) {
        self.edit_table(id, |table| {
            let index = table.index.as_mut().filter(|index| index.coverage != IndexCoverage::Unmaintained);
            index.into_iter().for_each(|index| index.coverage = coverage);
        });
    }

    /// Stores `table` as a commit at the current position would.
    pub fn put_table(&mut self, mut table: TableDescriptor) {
        table.version = self.lsn;
        if let Some(old_table) = self.tables.get(&table.id) {
            table.keep_field_ids(old_table);
            table.mark_former_key_columns(old_table);
            // PostgreSQL's catalog does not tell an unmaintained index from one whose build has not begun.
            if let Some(index) = table.index.as_mut().filter(|index| index.coverage == IndexCoverage::Invalid)
                && old_table.is_unmaintained_index()
            {
                index.coverage = IndexCoverage::Unmaintained;
            }
        }
        // PostgreSQL forgets the type of a dropped column, but reads at earlier positions need it.
        let old_columns = self.tables.get(&table.id).into_iter().flat_map(|old_table| &old_table.columns);
        for (column, old_column) in table.columns.iter_mut().zip(old_columns).filter(|(column, _)| column.is_dropped) {
            *column = Column { is_dropped: true, ..old_column.clone() };
        }
        self.tables.insert(table.id, Arc::new(table));
    }

    fn set_sequence(&mut self, sequence: SequenceId, state: SequenceState) {
        self.schema_lsn = self.lsn;
        self.sequences.insert(sequence, state);
        self.sequence_resets.insert(sequence, self.lsn);
    }

    fn decide_transaction(&mut self, transaction: TransactionId, result: Result<Lsn>) {
        self.open_intents.remove(&transaction);
        self.bulk.transfers.remove(&transaction);
        if let Some(session) = self.sessions.get_mut(&transaction.session) {
            let TransactionId { slot, sequence, .. } = transaction;
            if session.outcomes.len() <= slot as usize {
                session.outcomes.resize(slot as usize + 1, None);
            }
            let earlier_bits = session.get_outcome(slot).and_then(|previous| {
                previous.commit_bits.checked_shl(sequence.checked_sub(previous.sequence)?.try_into().ok()?)
            });
            let commit_bits = earlier_bits.unwrap_or(0) | u64::from(result.is_ok());
            session.outcomes[slot as usize] = Some(SlotOutcome { sequence, result, commit_bits });
        }
    }
}

/// Calls `validate_record` if `transaction` is undecided.
#[inline]
fn validate_slot(
    session: &Session,
    transaction: TransactionId,
    validate_record: impl FnOnce() -> ValidationOutcome,
) -> ValidationOutcome {
    match session.get_outcome(transaction.slot) {
        None if transaction.slot >= MAX_SLOT_COUNT => ValidationOutcome::Reply(Err(error!(
            LimitExceeded,
            "a session runs at most {MAX_SLOT_COUNT} transactions at once"
        ))),
        Some(outcome) if outcome.sequence == transaction.sequence => ValidationOutcome::Reply(outcome.result.clone()),
        Some(outcome) if outcome.sequence > transaction.sequence => ValidationOutcome::Reply(Err(error!(
            OutcomeUnknown,
            "transaction {transaction} was superseded in its slot"
        ))),
        _ => validate_record(),
    }
}

fn estimate_column_bytes(column: &Column) -> usize {
    COLUMN_OVERHEAD_BYTES + column.name.len() + column.missing_value.len()
}

/// Returns the next range of at most `count` values, or `None` if the sequence is exhausted.
pub fn get_sequence_range(
    state: Option<&SequenceState>,
    definition: &SequenceDefinition,
    count: u32,
) -> Option<SequenceRange> {
    let increment = i128::from(definition.increment);
    let (min_value, max_value) = (i128::from(definition.min_value), i128::from(definition.max_value));
    let (cycle_start, limit) = if increment > 0 { (min_value, max_value) } else { (max_value, min_value) };
    let mut first = match state {
        None => i128::from(definition.start),
        Some(state) => i128::from(state.last_value) + if state.is_called { increment } else { 0 },
    };
    if !(min_value..=max_value).contains(&first) {
        first = definition.is_cyclic.then_some(cycle_start)?;
    }
    let available_count = (limit - first).checked_div(increment)? + 1;
    let count = u32::try_from(available_count.min(count.into())).ok().filter(|&count| count > 0)?;
    Some(SequenceRange { first: first as i64, count })
}
