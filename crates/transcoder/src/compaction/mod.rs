//! Compaction: jobs that the metadata service plans and stateless workers run.
//!
//! Invariant: a data merge reads its inputs at one watermark, and carries every delete above that watermark onto its
//! outputs. The manifest refuses an edit that changes a table's live row count, so a missed delete cannot be published.

mod merge_data;
mod merge_deletes;
mod node;
mod position_map;

pub use merge_data::{DataMerge, MergeOptions};
pub use merge_deletes::merge_delete_files;
pub use node::run_compactor;

use std::sync::Arc;

use imbl::OrdMap;
use waterline_columnar::manifest::Manifest;
use waterline_columnar::{FileId, TableFiles};
use waterline_types::{Result, TableId, error};

/// The number of delete files that a job reads at once.
const CONCURRENT_READ_COUNT: usize = 16;

fn get_table_files(manifest: &Manifest, table: TableId) -> Result<&TableFiles> {
    let files = manifest.tables.get(&table).filter(|_| manifest.control.tables.contains_key(&table));
    files.map(|files| &**files).ok_or_else(|| error!(Canceled, "table {table} was dropped"))
}

fn get_inputs<T>(files: &OrdMap<FileId, Arc<T>>, ids: &[FileId]) -> Result<Vec<Arc<T>>> {
    ids.iter().map(|id| files.get(id).cloned().ok_or_else(|| error!(Canceled, "input file {id} was removed"))).collect()
}
