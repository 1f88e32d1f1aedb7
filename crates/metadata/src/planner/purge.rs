//! When a file is rewritten for its content, whatever that gains for reads.
//!
//! A file with a deleted row or a dropped column is rewritten once it is older than the purge delay. It was created
//! before the deletion, so the data is gone within that delay, and no row is rewritten more than once in it.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use waterline_columnar::manifest::Manifest;
use waterline_columnar::manifest::rpc::CompactionKind;
use waterline_columnar::{DataFile, FileInfo, LookupSections, MAX_WHOLE_FILE_BYTES, TableFiles};
use waterline_types::{Lsn, TableDescriptor, TableId};

use super::{JobPriority, Plan, Policy};
use crate::catalog::defects::{Defect, DefectFinder, has_column_values, list_dropped_positions};

/// The rate at which purges rewrite a database whose delay is within the policy's bounds.
const PURGE_BYTES_PER_SECOND: u64 = 1 << 20;
/// A pack keeps its replaced files for as long as one is live, so the last ones are rewritten at this age.
const MAX_PACK_AGE: Duration = Duration::from_secs(900);

pub(super) fn compute_purge_delay(policy: &Policy, manifest: &Manifest) -> Duration {
    let data_bytes: u64 = manifest.tables.values().map(|files| files.get_data_bytes()).sum();
    Duration::from_secs(data_bytes / PURGE_BYTES_PER_SECOND).max(policy.min_purge_delay).min(policy.max_purge_delay)
}

/// Returns the tables that `waterline purge` has named, each with the position of its last unfinished request.
pub(super) fn list_request_lsns(manifest: &Manifest) -> BTreeMap<TableId, Lsn> {
    let requests = manifest.control.purge_requests.iter();
    requests.flat_map(|(&lsn, tables)| tables.iter().map(move |&table| (table, lsn))).collect()
}

/// Returns whether the request at `lsn` has no file of `tables` left to rewrite.
pub fn is_purge_finished(manifest: &Manifest, tables: &[TableId], lsn: Lsn) -> bool {
    tables.iter().filter_map(|id| manifest.control.tables.get(id).zip(manifest.tables.get(id))).all(|(table, files)| {
        let rules = PurgeRules::new(table, files);
        !files.get_data_files().values().any(|file| rules.is_purged_on_request(file, lsn))
    })
}

struct PurgeRules<'a> {
    files: &'a TableFiles,
    dropped_positions: Vec<usize>,
    defect_finder: DefectFinder,
    is_hidden: bool,
}

impl<'a> PurgeRules<'a> {
    fn new(table: &TableDescriptor, files: &'a TableFiles) -> Self {
        let dropped_positions = list_dropped_positions(table);
        Self { files, dropped_positions, defect_finder: DefectFinder::new(table), is_hidden: table.is_hidden }
    }

    fn has_defect(&self, file: &DataFile, is_relevant: fn(Defect) -> bool) -> bool {
        !self.is_hidden && self.defect_finder.find_defects(file).into_iter().any(|(_, defect)| is_relevant(defect))
    }

    /// Returns whether `file` may have a dropped column, or a row that was deleted at or below `lsn`. Format version 1
    /// does not tell which columns have exceptional values.
    fn has_obsolete_data(&self, file: &DataFile, lsn: Lsn) -> bool {
        file.iceberg_columns.is_none()
            || self.files.iter_delete_files_for(file.get_id()).any(|deletes| deletes.info.min_lsn <= lsn)
            || has_column_values(file, &self.dropped_positions)
    }

    /// Returns whether `waterline purge` at `lsn` rewrites `file`.
    fn is_purged_on_request(&self, file: &DataFile, lsn: Lsn) -> bool {
        self.has_obsolete_data(file, lsn) || self.has_defect(file, Defect::is_repairable)
    }
}

pub(super) fn plan_purges(
    plan: &mut Plan,
    policy: &Policy,
    table: &TableDescriptor,
    files: &TableFiles,
    purge_delay: Duration,
    request_lsn: Option<Lsn>,
    now_unix_ms: u64,
) {
    let first_job_index = plan.jobs.len();
    let rules = PurgeRules::new(table, files);
    let is_granted = policy.granted_tables.contains(&table.id);
    let now = UNIX_EPOCH + Duration::from_millis(now_unix_ms);
    let is_in_old_pack = |file: &FileInfo| {
        file.pack.is_some_and(|pack| pack.id.get_creation_time() + MAX_PACK_AGE.min(purge_delay) <= now)
    };
    for file in files.get_data_files().values() {
        let age = now.duration_since(file.get_id().get_creation_time()).unwrap_or_default();
        let lacks_page_copies =
            file.info.size_bytes > MAX_WHOLE_FILE_BYTES && file.lookup_sections == LookupSections::None;
        let is_due = is_in_old_pack(&file.info)
            || lacks_page_copies && policy.page_copy_delay.is_some_and(|delay| age >= delay)
            || age >= purge_delay && rules.has_obsolete_data(file, Lsn::MAX)
            || is_granted && has_column_values(file, &rules.dropped_positions)
            || request_lsn.is_some_and(|lsn| rules.is_purged_on_request(file, lsn))
            || rules.has_defect(file, Defect::is_repaired_automatically);
        if is_due && plan.is_available(&file.info) {
            plan.add_job(
                CompactionKind::MergeData { level: file.level, is_rewrite: file.is_rewrite },
                vec![&file.info],
            );
        }
    }
    for file in files.get_delete_files().values() {
        let has_wrong_paths = !table.is_hidden && file.root_digest != Some(policy.root_digest);
        if (has_wrong_paths || is_in_old_pack(&file.info)) && plan.is_available(&file.info) {
            plan.add_job(CompactionKind::MergeDeletes, vec![&file.info]);
        }
    }
    plan.jobs[first_job_index..].iter_mut().for_each(|job| job.priority = JobPriority::Purge);
}
