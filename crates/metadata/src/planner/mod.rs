//! The compaction policy: a pure function from a manifest to jobs with disjoint inputs.

mod data;
mod deletes;

use std::collections::BTreeSet;

use waterline_columnar::manifest::Manifest;
use waterline_columnar::manifest::rpc::{CompactionJob, CompactionKind};
use waterline_columnar::{FileId, FileInfo};

/// Small files of one size tier are merged once there are this many. It is also the ratio between tiers.
const TIER_FAN_IN: usize = 8;
/// Bounds the number of files that one job reads at once, and so its memory.
const MAX_INPUT_COUNT: usize = 32;

#[derive(Clone, Copy, Debug)]
pub struct Policy {
    pub target_file_bytes: u64,
}

#[derive(Clone, Debug)]
pub struct PlannedJob {
    pub job: CompactionJob,
    pub input_bytes: u64,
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
        self.jobs.push(PlannedJob { job, input_bytes: inputs.iter().map(|file| file.size_bytes).sum() });
    }
}

/// Returns 0 for sizes below `first_tier_limit`, and 1 more for each factor of [`TIER_FAN_IN`] above it.
fn get_size_tier(size: u64, first_tier_limit: u64) -> u32 {
    (size / first_tier_limit).checked_ilog(TIER_FAN_IN as u64).map_or(0, |tier| tier + 1)
}

impl Policy {
    /// Returns every job that is worth running and uses no file in `reserved`.
    pub fn plan_jobs(&self, manifest: &Manifest, reserved: &BTreeSet<FileId>, now_unix_ms: u64) -> Vec<PlannedJob> {
        let mut plan = Plan { manifest_number: manifest.number, reserved: reserved.clone(), jobs: Vec::new() };
        for (_, files) in manifest.tables.iter().filter(|(table, _)| manifest.control.tables.contains_key(table)) {
            data::plan_data_merges(&mut plan, files, self.target_file_bytes, now_unix_ms);
            deletes::plan_delete_merges(&mut plan, files);
        }
        plan.jobs
    }
}
