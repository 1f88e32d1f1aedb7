//! Rewrites the files that have page copies with row blocks, once the cluster has version 6.
//!
//! A replaced file stays for the retention, so the rate of conversions bounds the growth of the bucket.

use std::time::{Duration, UNIX_EPOCH};

use waterline_columnar::manifest::Manifest;
use waterline_columnar::manifest::rpc::CompactionKind;
use waterline_columnar::{DataFile, LookupSections, MAX_WHOLE_FILE_BYTES};

use super::{JobPriority, Plan};

const RATE_WINDOW: Duration = Duration::from_secs(600);
/// About 100 MiB a second. Every live file with row blocks counts, whichever job wrote it.
const MAX_WINDOW_BYTES: u64 = 60 << 30;

fn iter_data_files(manifest: &Manifest) -> impl Iterator<Item = &DataFile> {
    let tables = manifest.tables.iter().filter(|(table, _)| manifest.control.tables.contains_key(table));
    tables.flat_map(|(_, files)| files.get_data_files().values().map(|file| &**file))
}

pub(crate) fn iter_unconverted_files(manifest: &Manifest) -> impl Iterator<Item = &DataFile> {
    iter_data_files(manifest).filter(|file| {
        matches!(file.lookup_sections, LookupSections::PageCopies { .. }) && file.info.size_bytes > MAX_WHOLE_FILE_BYTES
    })
}

pub(super) fn plan_conversions(plan: &mut Plan, manifest: &Manifest, now_unix_ms: u64) {
    let now = UNIX_EPOCH + Duration::from_millis(now_unix_ms);
    let is_recent_output = |file: &&DataFile| {
        matches!(file.lookup_sections, LookupSections::RowBlocks { .. })
            && file.get_id().get_creation_time() + RATE_WINDOW > now
    };
    let mut window_bytes: u64 =
        iter_data_files(manifest).filter(is_recent_output).map(|file| file.info.size_bytes).sum();
    for file in iter_unconverted_files(manifest) {
        if window_bytes >= MAX_WINDOW_BYTES {
            break;
        }
        if plan.is_available(&file.info) {
            let kind = CompactionKind::MergeData { level: file.level, is_rewrite: file.is_rewrite };
            plan.add_job(kind, vec![&file.info]);
            plan.jobs.last_mut().expect("a job was added").priority = JobPriority::Conversion;
            window_bytes += file.info.size_bytes;
        }
    }
}
