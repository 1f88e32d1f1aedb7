//! Log records. Each has its own LSN.
//!
//! The leader validates a record before it appends it, so readers apply every record as it stands.
//! Enums are stored by variant index: append only. A reader fails on a variant that it does not know.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::job::{FileBlock, JobChange};
use crate::replication_slot::SlotChange;
use crate::versions::deserialize_since;
use crate::{
    ClusterId, ClusterVersion, Epoch, Error, LeaseChange, Lsn, NodeName, ProcessId, SequenceId, SessionId, ShardId,
    ShardSet, TableDescriptor, TableId, TransactionId, ValidationSet, WriteBatch,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    Commit(Commit),
    Intent(Intent),
    /// Ends a transaction without effect. The first commit or abort of a transaction decides it.
    Abort {
        transaction: TransactionId,
        reason: Error,
    },
    /// Opens the session whose id is this record's LSN.
    OpenSession {
        client_name: String,
    },
    /// Ends a session: aborts its undecided transactions and releases its locks and its lease.
    FenceSession(SessionId),
    /// Replaces the placement of shards. A shard whose owner changes gets this record's LSN as its epoch.
    AssignShards(Vec<ShardAssignment>),
    /// Makes `process` the one active instance of `role`, with this record's LSN as its epoch.
    Activate {
        role: SingletonRole,
        process: ProcessId,
    },
    /// Takes up to `count` values from a sequence, which is created on first use.
    AllocateSequence {
        sequence: SequenceId,
        definition: SequenceDefinition,
        count: u32,
    },
    /// `setval`. Advances the schema position, which invalidates the ranges that compute nodes hold.
    SetSequence {
        sequence: SequenceId,
        state: SequenceState,
    },
    /// Announces a committed manifest.
    Watermark(Watermark),
    /// Creates or renews a catalog's lease, and in formats 1 and 2 any other. Rejected below the retention floor.
    SetLease {
        holder: LeaseHolder,
        lease: Lease,
    },
    /// Revokes a catalog's lease, and in formats 1 and 2 releases any other.
    ReleaseLease(LeaseHolder),
    /// Removes the leases that have expired at `now_unix_ms`, then raises the retention floor toward `floor`,
    /// but not past any lease other than a pin.
    RaiseRetentionFloor {
        floor: Lsn,
        now_unix_ms: u64,
    },
    /// Replaces the page servers' addresses.
    SetAddresses(BTreeMap<NodeName, String>),
    /// Replaces the set of shards that are about to get another owner.
    DrainShards(ShardSet),
    /// The first record of a new log, and the first after an upgrade from a format without an id.
    AssignClusterId(ClusterId),
    /// Makes the log refuse commits, sequence changes and read positions with this message. `None` lifts the fence.
    FenceCluster(Option<String>),
    ChangeLease(LeaseChange),
    /// Asks for the column files of these tables to be rewritten without what is deleted at this record's LSN.
    RequestPurge(Vec<TableId>),
    /// No column file is left for the request at this LSN, so the page servers purge their layers.
    FinishPurge(Lsn),
    /// The first record after `waterline log accept-data-loss-risk`. It fences the cluster until a metadata service has
    /// taken over the manifest, and so has seen that no lost record was folded.
    BeginTimeline(u64),
    /// Finalizes an upgrade. The records that follow it, also in its own batch, are encoded in this version.
    RaiseClusterVersion(ClusterVersion),
    FileBlock(FileBlock),
    ChangeSlot(SlotChange),
}

impl Record {
    /// Returns the lowest cluster version in which the leader may append the record.
    pub fn get_required_version(&self) -> u32 {
        match self {
            Self::Commit(commit) => commit.get_required_version(),
            Self::Intent(intent) if !intent.changes.is_empty() => 4,
            Self::Intent(_)
            | Self::Abort { .. }
            | Self::OpenSession { .. }
            | Self::FenceSession(_)
            | Self::AssignShards(_)
            | Self::Activate { .. }
            | Self::AllocateSequence { .. }
            | Self::SetSequence { .. }
            | Self::Watermark(_)
            | Self::SetLease { .. }
            | Self::ReleaseLease(_)
            | Self::RaiseRetentionFloor { .. }
            | Self::SetAddresses(_)
            | Self::DrainShards(_)
            | Self::AssignClusterId(_)
            | Self::FenceCluster(_)
            | Self::ChangeLease(_)
            | Self::RequestPurge(_)
            | Self::FinishPurge(_)
            | Self::BeginTimeline(_) => 3,
            Self::RaiseClusterVersion(_) | Self::FileBlock(_) | Self::ChangeSlot(_) => 4,
        }
    }

    pub fn is_sequence_change(&self) -> bool {
        matches!(self, Self::AllocateSequence { .. } | Self::SetSequence { .. })
    }

    /// Returns the writes of a commit or intent.
    pub fn get_writes(&self) -> Option<&WriteBatch> {
        match self {
            Self::Commit(Commit { writes, .. }) | Self::Intent(Intent { writes, .. }) => Some(writes),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub transaction: TransactionId,
    /// Every shard in which the transaction holds locks, with the epoch of their grant.
    pub lock_epochs: SmallVec<[(ShardId, Epoch); 4]>,
    /// The commit is rejected if one of these tables was dropped or has a version above `schema_lsn`.
    pub tables: SmallVec<[TableId; 6]>,
    /// The schema position under which the writes were made.
    pub schema_lsn: Lsn,
    /// At most one write per key, in ascending (table, key) order. Empty if `intent_count` is not 0.
    pub writes: WriteBatch,
    /// The number of intent records that take effect at this commit.
    pub intent_count: u32,
    /// Applied before the writes. Any change advances the schema position.
    pub catalog_changes: Vec<CatalogChange>,
    /// The transaction that handed over a row. The commit is rejected unless that one has committed.
    pub predecessor: Option<TransactionId>,
    /// The leader removes it before it appends the record.
    pub validation_set: Option<Box<ValidationSet>>,
    /// A feed that is filtered by shard omits them.
    #[serde(deserialize_with = "deserialize_since::<4, _, _>")]
    pub attachments: Vec<Attachment>,
    /// The leader's clock at an instant between the submission and the acknowledgement. It can decrease from one commit
    /// to the next. It is stored once for each batch, and is 0 in a filtered feed and in a log of format 1 to 3.
    #[serde(skip)]
    pub unix_us: u64,
}

/// Data that a commit publishes to the readers of the log. It changes neither rows nor the schema position.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Attachment {
    /// The fields of PostgreSQL's `NotificationResponse`, for the listeners in one database.
    Notification { database_oid: u32, sender_pid: i32, channel: String, payload: String },
    /// The whole [change list](crate::change) of a commit without intents.
    Changes(Bytes),
}

impl Attachment {
    /// Is at least the encoded size.
    pub fn get_memory_size(&self) -> usize {
        match self {
            Self::Notification { channel, payload, .. } => size_of::<Self>() + channel.len() + payload.len(),
            Self::Changes(block) => size_of::<Self>() + block.len(),
        }
    }
}

impl Commit {
    pub(crate) fn get_required_version(&self) -> u32 {
        if self.get_job_change().is_some() {
            return 4;
        }
        let get_version = |attachment: &Attachment| match attachment {
            Attachment::Notification { .. } | Attachment::Changes(_) => 4,
        };
        let validates_index = |change: &CatalogChange| matches!(change, CatalogChange::ValidateIndex { .. });
        let min_version = if self.catalog_changes.iter().any(validates_index) { 5 } else { 3 };
        self.attachments.iter().map(get_version).fold(min_version, u32::max)
    }

    pub fn has_lock_in(&self, shards: &ShardSet) -> bool {
        self.lock_epochs.iter().any(|&(shard, _)| shards.contains(shard))
    }

    /// Returns whether `writes` is all that the commit changes.
    pub fn is_plain(&self) -> bool {
        self.intent_count == 0 && self.catalog_changes.is_empty()
    }
}

/// Part of the writes of a large transaction. They take effect at the LSN of its commit, or never.
/// Across a transaction's intents, (table, key) is strictly ascending.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intent {
    pub transaction: TransactionId,
    /// Consecutive from 0.
    pub index: u32,
    pub writes: WriteBatch,
    /// A block of the transaction's [change list](crate::change). A feed that is filtered by shard omits it.
    #[serde(deserialize_with = "deserialize_since::<4, _, _>")]
    pub changes: Bytes,
}

impl Intent {
    pub fn new(transaction: TransactionId, index: u32, writes: WriteBatch) -> Self {
        Self { transaction, index, writes, changes: Bytes::new() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CatalogChange {
    /// Creates or alters a table.
    PutTable(TableDescriptor),
    DropTable(TableId),
    DropSequence(SequenceId),
    /// Advances the schema position for a change that only compute nodes interpret, such as CREATE FUNCTION.
    Touch,
    /// Has the effect of [`Record::SetSequence`], at the commit.
    SetSequence(SequenceId, SequenceState),
    /// Changes nothing. The commit is rejected if the table was written above this position.
    RequireUnwritten(TableId, Lsn),
    /// Changes nothing. The leader rejects the commit if a value of the sequence was taken after this state.
    RequireSequenceState(SequenceId, SequenceState),
    /// Rejects the open transactions of every client but these, which hold the commit's locks and have its changes.
    /// See [`ValidationSet::catalog_lsn`].
    InvalidateCatalogs {
        exempt_clients: Vec<String>,
    },
    /// Clears the table's `parent`. Its `version` stays, because its writers were not excluded and are not affected.
    UnlinkPartition(TableId),
    /// Likewise sets `IndexCoverage::Invalid`, for an index that writers may stop maintaining.
    InvalidateIndex(TableId),
    /// Like `InvalidateIndex`, but sets `IndexCoverage::Unmaintained`.
    EndIndexMaintenance(TableId),
    /// Does not advance the schema position.
    Job(JobChange),
    /// Like `InvalidateIndex`, but sets `IndexCoverage::Partial` or `Complete`, for an index that is valid in PostgreSQL's
    /// catalog. Writers maintain such an index, so this also replaces `Unmaintained`.
    ValidateIndex {
        index: TableId,
        is_partial: bool,
    },
}

impl CatalogChange {
    /// Returns whether the position of a commit with this change becomes the `schema_lsn`.
    pub fn advances_schema_lsn(&self) -> bool {
        !matches!(
            self,
            Self::InvalidateCatalogs { .. }
                | Self::RequireUnwritten(..)
                | Self::RequireSequenceState(..)
                | Self::Job(_)
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardAssignment {
    pub shard: ShardId,
    pub replicas: Vec<NodeName>,
    pub owner: Option<ProcessId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SingletonRole {
    Transcoder,
    Metadata,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequenceDefinition {
    pub start: i64,
    pub increment: i64,
    pub min_value: i64,
    pub max_value: i64,
    pub is_cyclic: bool,
}

impl SequenceDefinition {
    /// Returns how many values may be allocated ahead of their use, and so be skipped after a failure.
    pub fn get_max_preallocated_count(&self) -> u32 {
        const MAX_COUNT: i128 = 1 << 16;
        const VALUE_COUNT_DIVISOR: i128 = 4096;
        let span = i128::from(self.max_value) - i128::from(self.min_value);
        (span / i128::from(self.increment).abs() / VALUE_COUNT_DIVISOR).min(MAX_COUNT) as u32
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequenceState {
    pub last_value: i64,
    /// If false, `last_value` is the next value to return.
    pub is_called: bool,
}

/// The values `first + i * increment` for `i` in `0..count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequenceRange {
    pub first: i64,
    pub count: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    /// W: the column files hold every commit at or below it.
    pub lsn: Lsn,
    /// Replay from the manifest reads the records above this position. It is `lsn`, or just below the first intent
    /// of any transaction that is undecided at `lsn`.
    pub restart_lsn: Lsn,
    pub manifest_number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LeaseHolder {
    /// The oldest snapshot in use by a session.
    Session(SessionId),
    /// A position that the catalog has served.
    Catalog(Lsn),
    /// A pin that a user created.
    Pin(String),
    /// A position below the retention floor that a session reads. It outlasts the pin that made it readable.
    PinReader(SessionId, Lsn),
    /// The position that an index build has reached. Like a pin, it keeps only its own.
    Job(crate::JobId),
}

/// Keeps `lsn` readable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub lsn: Lsn,
    pub expiry_unix_ms: Option<u64>,
}
