//! Runs the compactions that the folds' files need, one at a time.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use tokio::runtime::Runtime;
use waterline_columnar::manifest::rpc::{CompactionJob, CompactionKind};
use waterline_columnar::manifest::{CompactionEdit, Edit, Manifest};
use waterline_columnar::{WriterOptions, get_root_uri};
use waterline_metadata::planner::Policy;
use waterline_protocol::ClusterConfig;
use waterline_transcoder::TargetStore;
use waterline_transcoder::compaction::{DataMerge, MergeOptions, merge_delete_files};

use crate::{apply_edit, time_phase};

const CACHE_BYTES: u64 = 64 << 20;

async fn run_job(config: &ClusterConfig, manifest: &Arc<Manifest>, job: &CompactionJob) -> Result<CompactionEdit> {
    let target = TargetStore::open(&config.object_store, CACHE_BYTES)?;
    let CompactionKind::MergeData { level, is_rewrite } = job.kind else {
        return Ok(merge_delete_files(&target, manifest, job.table, &job.inputs).await?);
    };
    let page_copy_percent = config.settings.page_copy_percent;
    let options = MergeOptions {
        target_file_bytes: config.settings.target_file_size.as_u64(),
        level,
        is_rewrite,
        writer: WriterOptions {
            requires_key_filters: is_rewrite,
            page_copy_percent,
            uses_row_blocks: true,
            ..WriterOptions::default()
        },
        temporary_directory: std::env::temp_dir(),
    };
    Ok(DataMerge::write_outputs(&target, manifest, job.table, &job.inputs, &options).await?.build_edit(&target).await?)
}

/// Returns the manifest for which the planner has no job left. `transaction_count` is that of all folds so far.
pub fn run_planned_jobs(
    config: &ClusterConfig,
    runtime: &Runtime,
    mut manifest: Arc<Manifest>,
    transaction_count: usize,
) -> Result<Arc<Manifest>> {
    let policy = Policy::new(&config.settings, &get_root_uri(&config.object_store));
    while let Some(planned) = policy.plan_jobs(&manifest, &BTreeSet::new(), manifest.unix_ms).pop() {
        let (edit, timing) = time_phase(|| runtime.block_on(run_job(config, &manifest, &planned.job)))?;
        let row_count: u64 = edit.outputs.iter_files().map(|file| file.row_count).sum();
        println!(
            "  {:?} of {}: {} files, {} kB to {} kB, {row_count} rows in {:.2} s, {:.2} µs of CPU for a row and {:.2} for a transaction",
            planned.job.kind,
            manifest.control.tables[&edit.table].name,
            edit.inputs.len(),
            planned.input_bytes / 1000,
            edit.outputs.iter_files().map(|file| file.size_bytes).sum::<u64>() / 1000,
            timing.wall,
            timing.cpu * 1e6 / row_count.max(1) as f64,
            timing.cpu * 1e6 / transaction_count as f64,
        );
        manifest = apply_edit(&manifest, Edit::Compactions(vec![Arc::new(edit)]))?;
    }
    Ok(manifest)
}
