//! Requests that the active metadata service and the active transcoder serve. Standbys refuse them;
//! `waterline_protocol::singleton::SingletonClient` finds the active node.
//!
//! Leases and the publication lock only avoid repeated work. Correctness rests on [`Manifest::validate_edit`](super::Manifest).

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use waterline_protocol::define_service;
use waterline_protocol::singleton::CheckActive;
use waterline_types::record::Watermark;
use waterline_types::{Lsn, TableId};

use super::{CompactionEdit, FoldEdit};
use crate::FileId;

/// How often a worker repeats `BeginFold` or `RenewCompaction` while it works.
pub const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// The size at which a merge of delete files starts a new file, once it reaches the next data file.
pub const DELETE_FILE_TARGET_ROWS: u64 = 256 * 1024;
/// The most position deletes that one compaction holds in memory.
pub const MAX_DELETES_IN_MEMORY: u64 = 4 * 1024 * 1024;
/// A fold or a batch of compactions packs its small files if it has more than this many tables or jobs.
pub const MAX_UNPACKED_COUNT: usize = 32;

define_service! {
    pub enum MetadataRequest {
        CheckActive -> (),
        BeginFold -> Watermark,
        PublishFold -> Watermark,
        ClaimCompaction -> Option<CompactionBatch>,
        RenewCompaction -> (),
        BeginCompactionCommit -> Watermark,
        PublishCompaction -> Watermark,
        CancelCompaction -> (),
        GetTieringState -> TieringState,
        EndHistory -> Option<String>,
    }
}

/// Waits for the publication lock, during which no compaction is published, and returns the newest manifest.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BeginFold {
    /// Below the id of every file of the fold.
    pub min_file_id: FileId,
}

/// Commits a fold and ends the publication lock. `Unavailable` means that the outcome is unknown.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PublishFold(pub Arc<FoldEdit>);

/// Reserves the inputs of the most useful compaction, if there is one, or of many small ones.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClaimCompaction {
    /// Below the id of every file that the job will write. It also identifies the job.
    pub job_id: FileId,
    /// Excludes jobs that read more, so that a compactor can keep a worker free for short jobs.
    pub max_input_bytes: u64,
}

/// Jobs that share one reservation and one publication.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactionBatch {
    pub jobs: Vec<CompactionJob>,
    /// Whether the outputs go into packs.
    pub is_packed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactionJob {
    /// The manifest to read the inputs from.
    pub manifest_number: u64,
    pub table: TableId,
    pub inputs: Vec<FileId>,
    pub kind: CompactionKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CompactionKind {
    /// Merges data files and drops their deleted rows. The outputs get these attributes.
    MergeData {
        level: u8,
        is_rewrite: bool,
    },
    MergeDeletes,
}

/// Keeps a job's reservation, or fails with `Canceled` if it has lapsed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RenewCompaction(pub FileId);

/// Waits for the publication lock, during which no fold is published, and returns the newest manifest.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BeginCompactionCommit(pub FileId);

/// Commits a compaction and ends the publication lock. After `SerializationFailure` the job stays reserved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PublishCompaction {
    pub job_id: FileId,
    pub edits: Vec<Arc<CompactionEdit>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CancelCompaction(pub FileId);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetTieringState;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TieringState {
    pub watermark: Watermark,
    /// Whether a compaction is running or waits for a compactor.
    pub has_pending_compaction: bool,
}

/// Collects garbage once, with the shortest safe retention. Returns what still keeps a position below `lsn`, or a replaced
/// file below `max_file_id`. It needs cluster version 6.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndHistory {
    pub lsn: Lsn,
    pub max_file_id: FileId,
}

define_service! {
    pub enum TranscoderRequest {
        CheckActive -> (),
        FoldThrough -> Watermark,
    }
}

/// Folds without waiting for the interval, and replies once W reaches the given position.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FoldThrough(pub Lsn);
