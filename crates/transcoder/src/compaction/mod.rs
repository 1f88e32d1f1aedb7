//! Compaction: jobs that the metadata service plans and stateless workers run.
//!
//! Invariant: a data merge reads its inputs at one watermark, and carries every delete above that watermark onto its
//! outputs. The manifest refuses an edit that changes a table's live row count, so a missed delete cannot be published.

mod failures;
mod merge_data;
mod merge_deletes;
mod node;
mod position_map;

pub use merge_data::{DataMerge, MergeOptions};
pub use merge_deletes::merge_delete_files;
pub use node::run_compactor;

use std::sync::Arc;

use imbl::OrdMap;
use waterline_columnar::manifest::{CompactionEdit, Manifest};
use waterline_columnar::{FileId, TableFiles};
use waterline_types::{Result, TableId, error};

use crate::TargetStore;

/// The number of delete files that a job reads at once.
const CONCURRENT_READ_COUNT: usize = 16;

/// A job whose outputs are written, and not yet published.
enum Merge {
    Data(DataMerge),
    Deletes(CompactionEdit),
}

impl Merge {
    /// Fails with `Canceled` if `manifest` lacks an input.
    async fn rebase_onto(mut self, target: &TargetStore, manifest: &Manifest) -> Result<Self> {
        match &mut self {
            Self::Data(merge) => merge.remap_deletes(target, manifest).await?,
            Self::Deletes(edit) => {
                drop(get_inputs(get_table_files(manifest, edit.table)?.get_delete_files(), &edit.inputs)?)
            }
        }
        Ok(self)
    }

    async fn build_edit(&mut self, target: &TargetStore) -> Result<CompactionEdit> {
        match self {
            Self::Data(merge) => merge.build_edit(target).await,
            Self::Deletes(edit) => Ok(edit.clone()),
        }
    }
}

fn get_table_files(manifest: &Manifest, table: TableId) -> Result<&TableFiles> {
    let files = manifest.tables.get(&table).filter(|_| manifest.control.tables.contains_key(&table));
    files.map(|files| &**files).ok_or_else(|| error!(Canceled, "table {table} was dropped"))
}

fn get_inputs<T>(files: &OrdMap<FileId, Arc<T>>, ids: &[FileId]) -> Result<Vec<Arc<T>>> {
    ids.iter().map(|id| files.get(id).cloned().ok_or_else(|| error!(Canceled, "input file {id} was removed"))).collect()
}
