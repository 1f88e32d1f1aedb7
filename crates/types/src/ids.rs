//! Identifiers and log positions.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id! {
    /// A position in the log. Records have consecutive LSNs from 1, and 0 is the empty log.
    Lsn(u64)
}
define_id! {
    /// A term of ownership. It is the LSN of the record that assigned the owner.
    Epoch(u64)
}
define_id! {
    /// A client process. It is the LSN of the record that opened the session.
    SessionId(u64)
}
define_id! {
    /// A bulk job. It is the LSN of the commit that opened the job.
    JobId(u64)
}
define_id! {
    /// A table or index in storage. Never reused: TRUNCATE and table rewrites allocate a new one.
    TableId(u32)
}
define_id! {
    /// A sequence in storage. A transactional restart allocates a new one.
    SequenceId(u32)
}

impl Lsn {
    pub const ZERO: Lsn = Lsn(0);
    pub const MAX: Lsn = Lsn(u64::MAX);

    #[must_use]
    pub fn next(self) -> Lsn {
        Lsn(self.0 + 1)
    }
}

impl SequenceId {
    /// The sequence that table and sequence ids are allocated from.
    pub const OBJECT_IDS: SequenceId = SequenceId(0);
}

/// A slot runs one transaction at a time with increasing `sequence`, so remembering the last outcome of each slot
/// makes commits idempotent in bounded memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransactionId {
    pub session: SessionId,
    pub slot: u32,
    pub sequence: u64,
}

impl fmt::Display for TransactionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}/{}", self.session, self.slot, self.sequence)
    }
}

/// The name of a node in the cluster configuration, such as `pageserver-1`.
pub type NodeName = Arc<str>;

/// One run of a node's process.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProcessId {
    pub node: NodeName,
    /// Drawn at random when the process starts.
    pub incarnation: u64,
}

impl TableId {
    /// PostgreSQL's `FirstNormalObjectId`. Lower ids are those of system tables.
    pub const FIRST_USER: TableId = TableId(16_384);
    /// PostgreSQL's catalog rows, their history and the compute nodes, which a compute node reads when it starts.
    pub const CATALOG_TABLES: std::ops::Range<TableId> = TableId(1)..TableId(4);
    /// Has the locks that stand for no row, such as those of DDL. They are released one by one and in any order, so
    /// they are never escalated. PostgreSQL's own lock table bounds their number.
    pub const OBJECT_LOCKS: TableId = TableId(4);
    /// Like `OBJECT_LOCKS`, but a shared request queues behind a waiting exclusive one.
    pub const ADVISORY_LOCKS: TableId = TableId(5);
}

impl Epoch {
    /// Marks a shard of a commit in which the transaction relies on no lock. A real epoch is the LSN of a record.
    pub const NO_GRANT: Epoch = Epoch(0);
}
