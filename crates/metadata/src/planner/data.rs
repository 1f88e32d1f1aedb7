//! When data files are merged.
//!
//! Three rules, each applied to new keys and to rewrites separately:
//! - Small files are merged in size tiers until they are large. If the tiers together still hold too many files, the
//!   smallest are merged, so the number of small files does not grow with the number of tiers.
//! - Large files of one level that overlap are merged into narrower files of the next level. A key is then within the
//!   bounds of a number of files that is logarithmic in the table's size, and increasing keys are never merged again.
//! - Files with many deleted rows are rewritten.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use waterline_columnar::manifest::rpc::CompactionKind;
use waterline_columnar::{DataFile, TableFiles};

use super::{MAX_INPUT_COUNT, Plan, TIER_FAN_IN, get_size_tier};

const FIRST_TIER_BYTES: u64 = 256 * 1024;
/// With this limit a row is rewritten about as often as by size tiers alone. See journal/decisions/steady-state.md.
const MAX_SMALL_FILE_COUNT: usize = 12;
const MIN_SMALL_FAN_IN: usize = 3;
/// Large files of one level are merged where this many contain one key.
const MAX_LEVEL_OVERLAP: usize = 4;
/// Scans slow down markedly beyond this share of deleted rows.
const MAX_DELETED_FRACTION: f64 = 0.1;
/// The limit for young files. A table whose rows all change every few folds would otherwise be rewritten every fold.
const MAX_YOUNG_DELETED_FRACTION: f64 = 0.5;
const YOUNG_FILE_AGE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
struct Candidate<'a> {
    file: &'a DataFile,
    deleted_fraction: f64,
}

impl Candidate<'_> {
    fn get_live_bytes(&self) -> u64 {
        (self.file.info.size_bytes as f64 * (1.0 - self.deleted_fraction)) as u64
    }

    fn has_excess_deletes(&self, now_unix_ms: u64) -> bool {
        let now = UNIX_EPOCH + Duration::from_millis(now_unix_ms);
        if self.file.get_id().get_creation_time() + YOUNG_FILE_AGE <= now {
            self.deleted_fraction >= MAX_DELETED_FRACTION
        } else {
            self.deleted_fraction >= MAX_YOUNG_DELETED_FRACTION && self.file.info.size_bytes >= FIRST_TIER_BYTES
        }
    }
}

pub(super) fn plan_data_merges(plan: &mut Plan, files: &TableFiles, target_bytes: u64, now_unix_ms: u64) {
    let to_candidate = |file| {
        let file: &DataFile = file;
        Candidate { file, deleted_fraction: files.get_delete_count(file.get_id()) as f64 / file.info.row_count as f64 }
    };
    let mut candidates: Vec<Candidate> = files.get_data_files().values().map(|file| to_candidate(file)).collect();
    candidates.sort_by(|left, right| left.file.min_key.cmp(&right.file.min_key));
    for is_rewrite in [false, true] {
        let (large_files, mut small_files): (Vec<Candidate>, Vec<Candidate>) = candidates
            .iter()
            .filter(|candidate| candidate.file.is_rewrite == is_rewrite)
            .partition(|candidate| candidate.get_live_bytes() >= target_bytes / 4);
        plan_overlap_merges(plan, &large_files);
        for candidate in large_files.iter().filter(|candidate| candidate.has_excess_deletes(now_unix_ms)) {
            if plan.is_available(&candidate.file.info) {
                add_merge(plan, &[*candidate], 0);
            }
        }
        small_files.retain(|candidate| plan.is_available(&candidate.file.info));
        for group in group_small_files(&small_files, &large_files) {
            plan_small_merges(plan, group, target_bytes, now_unix_ms);
        }
    }
}

/// Returns groups with disjoint key ranges, so the limit on a group's files also limits the files that contain one key.
/// A group spans a large file only if one of its files does, since the output of a merge would overlap that large file.
/// Both parameters and each group are sorted by minimum key.
fn group_small_files<'a>(small_files: &[Candidate<'a>], large_files: &[Candidate]) -> Vec<Vec<Candidate<'a>>> {
    let get_gap_index = |key: &[u8]| large_files.partition_point(|large| *large.file.min_key <= *key);
    let mut groups: Vec<Vec<Candidate>> = Vec::new();
    let mut max_key: &[u8] = &[];
    for &candidate in small_files {
        let file = candidate.file;
        let is_neighbor = *file.min_key <= *max_key || get_gap_index(&file.max_key) == get_gap_index(max_key);
        match groups.last_mut() {
            Some(group) if is_neighbor => group.push(candidate),
            _ => groups.push(vec![candidate]),
        }
        max_key = max_key.max(&file.max_key);
    }
    groups
}

/// `large_files` is sorted by minimum key.
fn plan_overlap_merges(plan: &mut Plan, large_files: &[Candidate]) {
    let mut open_files_by_level: BTreeMap<u8, Vec<Candidate>> = BTreeMap::new();
    for &candidate in large_files {
        if !plan.is_available(&candidate.file.info) {
            continue;
        }
        let open_files = open_files_by_level.entry(candidate.file.level).or_default();
        open_files.retain(|open| open.file.max_key >= candidate.file.min_key);
        open_files.push(candidate);
        if open_files.len() == MAX_LEVEL_OVERLAP {
            add_merge(plan, &std::mem::take(open_files), 1);
        }
    }
}

fn plan_small_merges(plan: &mut Plan, mut group: Vec<Candidate>, target_bytes: u64, now_unix_ms: u64) {
    let mut tiers: BTreeMap<u32, Vec<Candidate>> = BTreeMap::new();
    for &candidate in &group {
        tiers.entry(get_size_tier(candidate.get_live_bytes(), FIRST_TIER_BYTES)).or_default().push(candidate);
    }
    let mut sparse_files = Vec::new();
    for tier in tiers.values() {
        let mut rest = &tier[..];
        while let Some(input_count) = count_tier_inputs(rest, target_bytes) {
            add_merge(plan, rest.split_off(..input_count).expect("the count is within the slice"), 0);
        }
        sparse_files.extend(rest.iter().filter(|candidate| candidate.has_excess_deletes(now_unix_ms)));
    }
    sparse_files.chunks(MAX_INPUT_COUNT).for_each(|inputs| add_merge(plan, inputs, 0));
    group.retain(|candidate| plan.is_available(&candidate.file.info));
    if group.len() > MAX_SMALL_FILE_COUNT {
        plan_smallest_merge(plan, group);
    }
}

/// Merges the smallest files, and each larger one that at most doubles the output.
fn plan_smallest_merge(plan: &mut Plan, mut files: Vec<Candidate>) {
    files.sort_by_key(Candidate::get_live_bytes);
    let (mut input_count, mut live_bytes) = (0, 0);
    for candidate in files.iter().take(MAX_INPUT_COUNT) {
        if input_count >= MIN_SMALL_FAN_IN && candidate.get_live_bytes() > live_bytes {
            break;
        }
        (input_count, live_bytes) = (input_count + 1, live_bytes + candidate.get_live_bytes());
    }
    add_merge(plan, &files[..input_count], 0);
}

/// Returns how many of the leading `files` to merge, if there are enough for a full tier or a large output.
fn count_tier_inputs(files: &[Candidate], target_bytes: u64) -> Option<usize> {
    let (mut input_count, mut live_bytes) = (0, 0);
    for candidate in files.iter().take(MAX_INPUT_COUNT) {
        if live_bytes + candidate.get_live_bytes() > target_bytes {
            return Some(input_count);
        }
        (input_count, live_bytes) = (input_count + 1, live_bytes + candidate.get_live_bytes());
    }
    (input_count >= TIER_FAN_IN).then_some(input_count)
}

fn add_merge(plan: &mut Plan, inputs: &[Candidate], level_increment: u8) {
    let level = inputs.iter().map(|input| input.file.level).min().unwrap_or(0).saturating_add(level_increment);
    let kind = CompactionKind::MergeData { level, is_rewrite: inputs[0].file.is_rewrite };
    plan.add_job(kind, inputs.iter().map(|input| &input.file.info).collect());
}
