//! Folds the standard mix onto a cluster's computed history, without hints from page servers, and times each phase.
//!
//! It writes files to the bucket and publishes none, so garbage collection deletes them. `cargo xtask bench-fold` runs it.

mod compaction;
mod workload;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Parser;
use tokio::runtime::Runtime;
use waterline_columnar::manifest::{Delta, Edit, Manifest, NewFiles};
use waterline_columnar::{DeleteFile, RowLocator, View};
use waterline_protocol::ClusterConfig;
use waterline_protocol::batch::{BatchEncoder, Compression, decode_batch};
use waterline_transcoder::TargetStore;
use waterline_transcoder::fold::{Accumulator, FoldOptions, FoldPlan};
use waterline_types::{Lsn, Record, Replaced, TableId};

use workload::Workload;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCH_COMMIT_COUNT: usize = 500;
const CHECKED_ROW_COUNT: usize = 200;
const DISK_BYTES: u64 = 3 << 30;
const CLOCK_TICKS_PER_SECOND: f64 = 100.0;

#[derive(Parser)]
struct Options {
    /// The cluster's configuration file.
    #[arg(long)]
    config: PathBuf,
    /// The transactions in each fold.
    #[arg(long, default_value_t = 400_000)]
    transactions: usize,
    /// The key indexes start empty, and the transcoder restarts before the last fold.
    #[arg(long, default_value_t = 6)]
    folds: usize,
    /// The most refunds of old orders in each fold. Reading their LSNs is slow, and is not timed.
    #[arg(long, default_value_t = 1200)]
    old_refunds: usize,
    /// A fifth of a transcoder's memory budget.
    #[arg(long, default_value_t = 378)]
    memory_share_mib: usize,
    /// Builds key indexes for consecutive keys too, as if the history's ids had gaps.
    #[arg(long)]
    index_consecutive_keys: bool,
    /// Runs the planner's jobs after each fold.
    #[arg(long)]
    compact: bool,
}

/// The elapsed time and the process's CPU time of one phase, in seconds.
#[derive(Clone, Copy)]
struct Timing {
    wall: f64,
    cpu: f64,
}

fn read_cpu_seconds() -> Result<f64> {
    let status = std::fs::read_to_string("/proc/self/stat")?;
    let fields = status.rsplit_once(") ").context("/proc/self/stat has no process name")?.1.split(' ');
    Ok(fields.skip(11).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()? / CLOCK_TICKS_PER_SECOND)
}

fn time_phase<T, E: Into<anyhow::Error>>(run_phase: impl FnOnce() -> Result<T, E>) -> Result<(T, Timing)> {
    let (start_time, start_cpu) = (Instant::now(), read_cpu_seconds()?);
    let result = run_phase().map_err(Into::into)?;
    Ok((result, Timing { wall: start_time.elapsed().as_secs_f64(), cpu: read_cpu_seconds()? - start_cpu }))
}

fn apply_edit(manifest: &Manifest, edit: Edit) -> Result<Arc<Manifest>> {
    manifest.validate_edit(&edit)?;
    let Manifest { number, id, epoch, unix_ms, min_new_file_id, ref cluster, .. } = *manifest;
    let delta = Delta {
        number: number + 1,
        id,
        parent_id: id,
        epoch,
        unix_ms,
        min_new_file_id,
        edit,
        cluster: cluster.clone(),
    };
    Ok(Arc::new(manifest.apply_delta(&delta)?))
}

fn encode_batches(records: &[(Lsn, Record)], manifest: &Manifest) -> Vec<Bytes> {
    let encode_batch = |records: &[(Lsn, Record)]| {
        let mut encoder = BatchEncoder::new(Lsn(records[0].0.0 - 1), manifest.control.version);
        records.iter().for_each(|(lsn, record)| _ = encoder.push_record(*lsn, record));
        encoder.finish_batch(records[records.len() - 1].0, 0).compress(Compression::Transposed)
    };
    records.chunks(BATCH_COMMIT_COUNT).map(encode_batch).collect()
}

/// Checks that the general search finds a sample of the replaced versions at positions that `files` delete.
async fn check_deletes(
    view: &View,
    records: &[(Lsn, Record)],
    files: &[Arc<DeleteFile>],
    table: TableId,
) -> Result<()> {
    let commits =
        records.iter().filter_map(|(_, record)| if let Record::Commit(commit) = record { Some(commit) } else { None });
    let writes = commits.flat_map(|commit| commit.writes.iter()).filter(|write| write.table == table);
    let keys: Vec<_> = writes
        .filter(|write| matches!(write.replaced, Replaced::Version(lsn) if lsn <= view.get_lsn()))
        .map(|write| (Bytes::copy_from_slice(write.key), None))
        .collect();
    let mut locations = Vec::new();
    for file in files.iter().filter(|file| file.info.name.table == table) {
        locations.extend(view.read_deletes(file).await?.into_iter().map(|delete| delete.location));
    }
    ensure!(locations.len() == keys.len(), "table {table} has {} deletes, expected {}", locations.len(), keys.len());
    locations.sort_unstable();
    let sample: Vec<_> = keys.iter().step_by(keys.len().div_ceil(CHECKED_ROW_COUNT).max(1)).cloned().collect();
    for location in view.locate_rows(table, &sample).await? {
        let is_deleted = location.is_some_and(|location| locations.binary_search(&location).is_ok());
        ensure!(is_deleted, "the fold does not delete {location:?} of table {table}");
    }
    Ok(())
}

fn forget_primary_keys(manifest: &mut Manifest) {
    for table in Arc::make_mut(&mut manifest.control).tables.values_mut() {
        let sql_types = Arc::make_mut(table).columns.iter_mut().filter_map(|column| column.sql_type.as_mut());
        sql_types.for_each(|sql_type| sql_type.is_primary_key = false);
    }
}

fn main() -> Result<()> {
    let options = Options::parse();
    let (config, runtime, directory) = (ClusterConfig::load(&options.config)?, Runtime::new()?, tempfile::tempdir()?);
    let (_runtime_guard, memory_bytes) = (runtime.enter(), options.memory_share_mib << 20);
    let open_target = || {
        let mut target = TargetStore::open(&config.object_store, memory_bytes as u64 / 2)?;
        target.locator = RowLocator::open(memory_bytes as u64 / 2, directory.path().into(), DISK_BYTES)?;
        anyhow::Ok(target)
    };
    let (mut target, untimed_target) = (open_target()?, TargetStore::open(&config.object_store, 1 << 30)?);
    let mut manifest = runtime.block_on(target.manifests.load_latest())?;
    if options.index_consecutive_keys {
        forget_primary_keys(Arc::make_mut(&mut manifest));
    }
    let (mut workload, mut accumulator) =
        (Workload::new(&manifest)?, Accumulator::new(&manifest, std::env::temp_dir()));
    println!(
        "{} orders, {} customers. Each phase: seconds, and µs of CPU for a transaction",
        workload.order_count, workload.customer_count
    );
    for fold_index in 1..=options.folds {
        if fold_index == options.folds {
            target = open_target()?;
        }
        let view = untimed_target.open_view(&manifest);
        runtime.block_on(workload.choose_old_orders(&view, options.old_refunds))?;
        let records: Vec<_> = (0..options.transactions).map(|_| workload.generate_record()).collect();
        let batches = encode_batches(&records, &manifest);
        let mut decoded_records = Vec::with_capacity(records.len());
        let decode = |batch: &Bytes| decode_batch(batch, |lsn, record| decoded_records.push((lsn, record))).map(drop);
        let ((), decoding) = time_phase(|| batches.iter().try_for_each(decode))?;
        let apply_record = |(lsn, record)| accumulator.apply_record(lsn, &record);
        let ((), collection) = time_phase(|| decoded_records.into_iter().try_for_each(apply_record))?;
        let input = accumulator.take_fold();
        let (plan, sort) = time_phase(|| FoldPlan::new(&input, FoldOptions::for_memory(memory_bytes)))?;
        let (row_files, rows) = time_phase(|| plan.write_row_files(&target, runtime.handle()))?;
        let old_get_count = target.files.get_request_totals().0;
        let (delete_files, deletes) = time_phase(|| plan.write_delete_files(&target, &manifest, runtime.handle()))?;
        let get_count = (target.files.get_request_totals().0 - old_get_count) as f64;
        let row_count = delete_files.iter().map(|file| file.info.row_count).sum::<u64>() as f64;
        for table in [workload.tables.customers, workload.tables.orders] {
            runtime.block_on(check_deletes(&view, &records, &delete_files, table))?;
        }
        let edit = input.to_edit(NewFiles { row_files, delete_files });
        let written_bytes: u64 = edit.iter_new_files().map(|file| file.size_bytes).sum();
        manifest = apply_edit(&manifest, Edit::Fold(Arc::new(edit)))?;
        let phases =
            [("decode", decoding), ("collect", collection), ("sort", sort), ("rows", rows), ("deletes", deletes)];
        let format_phase =
            |(name, Timing { wall, cpu })| format!("{name} {wall:.2} {:.2}", cpu * 1e6 / options.transactions as f64);
        println!("fold {fold_index}: {}", phases.map(format_phase).join(", "));
        println!(
            "  {row_count} replaced rows: {:.0} a second, {:.2} µs of CPU and {:.4} GETs each; {} MB of key indexes on disk; \
             a transaction has {} bytes of log and {} of files",
            row_count / deletes.wall,
            deletes.cpu * 1e6 / row_count,
            get_count / row_count,
            target.locator.get_disk_bytes() / 1_000_000,
            batches.iter().map(Bytes::len).sum::<usize>() / options.transactions,
            written_bytes / options.transactions as u64,
        );
        if options.compact {
            manifest = compaction::run_planned_jobs(&config, &runtime, manifest, fold_index * options.transactions)?;
        }
        target.locator.sweep_indexes(&manifest);
    }
    Ok(())
}
