//! The compaction policy: a pure function from a manifest to jobs with disjoint inputs.

mod conversion;
mod data;
mod deletes;
mod purge;

use std::collections::BTreeSet;
use std::time::Duration;

use waterline_columnar::manifest::Manifest;
use waterline_columnar::manifest::rpc::{CompactionJob, CompactionKind};
use waterline_columnar::{FileId, FileInfo, compute_root_digest};
use waterline_protocol::config::Settings;
use waterline_types::schema::MOVED_ROWS;
use waterline_types::{ClusterVersion, TableId};

pub(crate) use self::conversion::iter_unconverted_files;
pub(crate) use self::purge::is_purge_finished;

/// Small files of one size tier are merged once there are this many. It is also the ratio between tiers.
const TIER_FAN_IN: usize = 8;
/// Bounds the number of files that one job reads at once, and so its memory.
const MAX_INPUT_COUNT: usize = 32;
/// A shorter retention period lowers it.
const DEFAULT_MIN_PURGE_DELAY: Duration = Duration::from_secs(2 * 3600);

#[derive(Clone, Debug)]
pub struct Policy {
    pub target_file_bytes: u64,
    pub min_purge_delay: Duration,
    pub max_purge_delay: Duration,
    /// The age at which a fold's file that no merge has taken gets row blocks, or below cluster version 6 page copies.
    pub page_copy_delay: Option<Duration>,
    /// Of the bucket's current URI.
    pub root_digest: u64,
    /// The tables and partitions that an analytics user may read. The catalog refuses such a user a file with a dropped
    /// column's values, so that file is rewritten at once.
    pub granted_tables: BTreeSet<TableId>,
}

/// A job runs only if none of an earlier variant suits the worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobPriority {
    Merge,
    Purge,
    Conversion,
}

#[derive(Clone, Debug)]
pub struct PlannedJob {
    pub job: CompactionJob,
    pub input_bytes: u64,
    pub priority: JobPriority,
}

/// The jobs chosen so far, and the files that they and the running jobs reserve.
struct Plan {
    manifest_number: u64,
    reserved: BTreeSet<FileId>,
    jobs: Vec<PlannedJob>,
}

impl Plan {
    fn is_available(&self, file: &FileInfo) -> bool {
        !self.reserved.contains(&file.name.id)
    }

    fn add_job(&mut self, kind: CompactionKind, inputs: Vec<&FileInfo>) {
        let ids: Vec<FileId> = inputs.iter().map(|file| file.name.id).collect();
        self.reserved.extend(&ids);
        let job =
            CompactionJob { manifest_number: self.manifest_number, table: inputs[0].name.table, inputs: ids, kind };
        self.jobs.push(PlannedJob {
            job,
            input_bytes: inputs.iter().map(|file| file.size_bytes).sum(),
            priority: JobPriority::Merge,
        });
    }
}

/// Returns 0 for sizes below `first_tier_limit`, and 1 more for each factor of [`TIER_FAN_IN`] above it.
fn get_size_tier(size: u64, first_tier_limit: u64) -> u32 {
    (size / first_tier_limit).checked_ilog(TIER_FAN_IN as u64).map_or(0, |tier| tier + 1)
}

pub(crate) fn get_min_purge_delay(settings: &Settings) -> Duration {
    Duration::from_secs(settings.retention_seconds).min(DEFAULT_MIN_PURGE_DELAY)
}

impl Policy {
    pub fn new(settings: &Settings, root_uri: &str) -> Self {
        Self {
            target_file_bytes: settings.target_file_size.as_u64(),
            min_purge_delay: get_min_purge_delay(settings),
            max_purge_delay: Duration::from_secs(settings.max_purge_delay_seconds),
            page_copy_delay: (settings.page_copy_percent > 0)
                .then(|| Duration::from_millis(settings.fold_interval_ms) * (TIER_FAN_IN as u32 + 2)),
            root_digest: compute_root_digest(root_uri),
            granted_tables: BTreeSet::new(),
        }
    }

    /// Returns every job that is worth running and uses no file in `reserved`.
    pub fn plan_jobs(&self, manifest: &Manifest, reserved: &BTreeSet<FileId>, now_unix_ms: u64) -> Vec<PlannedJob> {
        let mut plan = Plan { manifest_number: manifest.number, reserved: reserved.clone(), jobs: Vec::new() };
        let purge_delay = purge::compute_purge_delay(self, manifest);
        let request_lsns = purge::list_request_lsns(manifest);
        for (id, files) in &manifest.tables {
            let Some(table) = manifest.control.tables.get(id) else { continue };
            if *id == MOVED_ROWS {
                // A file is removed once all its entries have expired, so one that has begun to expire gets no newer ones.
                let floor = manifest.control.retention_floor;
                let expiring_files = files.get_data_files().values().filter(|file| file.info.min_lsn <= floor);
                plan.reserved.extend(expiring_files.map(|file| file.get_id()));
            }
            deletes::plan_key_delete_conversions(&mut plan, files);
            data::plan_data_merges(&mut plan, files, self.target_file_bytes, now_unix_ms);
            let request_lsn = request_lsns.get(id).copied();
            deletes::plan_delete_merges(&mut plan, files, request_lsn);
            // System tables are small, and their planner statistics are replaced only after a delay of their own.
            let delay = if *id < TableId::FIRST_USER { purge_delay.min(self.min_purge_delay) } else { purge_delay };
            purge::plan_purges(&mut plan, self, table, files, delay, request_lsn, now_unix_ms);
        }
        if manifest.control.version >= ClusterVersion::V6 && self.page_copy_delay.is_some() {
            conversion::plan_conversions(&mut plan, manifest, now_unix_ms);
        }
        plan.jobs
    }
}
