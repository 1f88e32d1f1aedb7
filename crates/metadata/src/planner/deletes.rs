//! When delete files are merged.
//!
//! A fold writes one small delete file for all the data files that it touches. Small files are merged in size tiers.
//! A merge cuts its output between data files, so each further merge yields files with fewer targets and more rows
//! for each, until a data file has one of its own. `journal/decisions/costs-that-grow-with-history.md` has the number
//! of times that a delete is rewritten.

use std::collections::BTreeMap;

use waterline_columnar::manifest::rpc::{CompactionKind, DELETE_FILE_TARGET_ROWS, MAX_DELETES_IN_MEMORY};
use waterline_columnar::{DeleteFile, TableFiles};
use waterline_types::Lsn;

use super::{MAX_INPUT_COUNT, Plan, TIER_FAN_IN, get_size_tier};

const FIRST_TIER_ROWS: u64 = 4096;
/// A data file's delete files are merged when it has more than this many.
const MAX_FILES_PER_TARGET: usize = 8;

/// Reserves the key delete files and their targets. A conversion fails until its targets are repaired, so each file has
/// a job of its own, and the jobs for one set of targets are limited.
pub(super) fn plan_key_delete_conversions(plan: &mut Plan, files: &TableFiles) {
    let mut job_counts = BTreeMap::<_, usize>::new();
    for file in files.iter_key_delete_files() {
        let job_count = job_counts.entry(&file.targets).or_default();
        *job_count += 1;
        if *job_count <= MAX_INPUT_COUNT && plan.is_available(&file.info) {
            add_merge(plan, &[file]);
        }
        plan.reserved.extend(file.targets.iter().map(|&(id, _)| id).chain([file.get_id()]));
    }
}

/// A purge at `purge_lsn` rewrites all targets of each delete file that begins at or below it. Such a file is not merged
/// with a later one, whose targets the purge may have rewritten already.
pub(super) fn plan_delete_merges(plan: &mut Plan, files: &TableFiles, purge_lsn: Option<Lsn>) {
    let Some(purge_lsn) = purge_lsn else { return plan_selected_merges(plan, files, |_| true) };
    plan_selected_merges(plan, files, |file| file.info.min_lsn <= purge_lsn);
    plan_selected_merges(plan, files, |file| file.info.min_lsn > purge_lsn);
}

fn plan_selected_merges(plan: &mut Plan, files: &TableFiles, is_selected: impl Fn(&DeleteFile) -> bool) {
    plan_small_merges(plan, files, &is_selected);
    for &target in files.get_data_files().keys() {
        let iter_files = || files.iter_delete_files_for(target).map(|file| &**file).filter(|file| is_selected(file));
        if !plan.reserved.contains(&target) && iter_files().nth(MAX_FILES_PER_TARGET).is_some() {
            plan_target_merge(plan, iter_files().collect());
        }
    }
}

fn plan_small_merges(plan: &mut Plan, files: &TableFiles, is_selected: impl Fn(&DeleteFile) -> bool) {
    let mut tiers: BTreeMap<u32, Vec<&DeleteFile>> = BTreeMap::new();
    for file in files.get_delete_files().values() {
        if !plan.is_available(&file.info) || !is_selected(file) {
            continue;
        }
        let live_targets = file.targets.iter().filter(|(id, _)| files.get_data_files().contains_key(id));
        let live_row_count: u64 = live_targets.map(|&(_, row_count)| row_count).sum();
        if file.info.row_count >= FIRST_TIER_ROWS && live_row_count < file.info.row_count / 4 {
            add_merge(plan, &[file]);
        } else if file.info.row_count < DELETE_FILE_TARGET_ROWS / 4 {
            tiers.entry(get_size_tier(live_row_count, FIRST_TIER_ROWS)).or_default().push(file);
        }
    }
    for tier in tiers.values() {
        for inputs in tier.chunks(MAX_INPUT_COUNT).filter(|inputs| inputs.len() >= TIER_FAN_IN) {
            add_merge(plan, inputs);
        }
    }
}

/// Merges those of one data file's delete files that are most alike in deletes per target. Merging the sparsest ones
/// instead would rewrite the same large file for each few new ones.
fn plan_target_merge(plan: &mut Plan, mut delete_files: Vec<&DeleteFile>) {
    let get_density = |file: &DeleteFile| file.info.row_count / file.targets.len() as u64;
    delete_files.retain(|file| plan.is_available(&file.info));
    if delete_files.len() <= MAX_FILES_PER_TARGET {
        return;
    }
    delete_files.sort_by_key(|file| get_density(file));
    // The output's density over that of the densest input.
    let (mut best_growth, mut best_range) = (1.0, None);
    for start in 0..delete_files.len() {
        let (mut density, mut row_count) = (0, 0);
        for (index, file) in delete_files.iter().enumerate().skip(start).take(MAX_INPUT_COUNT) {
            (density, row_count) = (density + get_density(file), row_count + file.info.row_count);
            let growth = density as f64 / get_density(file) as f64;
            if row_count <= MAX_DELETES_IN_MEMORY && growth > best_growth {
                (best_growth, best_range) = (growth, Some(start..=index));
            }
        }
    }
    if let Some(range) = best_range {
        add_merge(plan, &delete_files[range]);
    }
}

fn add_merge(plan: &mut Plan, inputs: &[&DeleteFile]) {
    plan.add_job(CompactionKind::MergeDeletes, inputs.iter().map(|file| &file.info).collect());
}
