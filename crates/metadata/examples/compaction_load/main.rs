//! Simulates the compaction of the standard mix on 48 billion orders: the real planner and scheduler, on descriptors.
//!
//! The costs of rows are those that `cargo xtask bench-fold --compact` measures.
//!
//! `cargo run --release -p waterline-metadata --example compaction_load [TRANSACTIONS_PER_SECOND] [SECONDS] [CORES] [WORKERS] [SHORT_WORKERS]`

mod model;

use std::collections::BTreeMap;
use std::time::Duration;

use waterline_columnar::manifest::rpc::{ClaimCompaction, CompactionJob, CompactionKind};
use waterline_columnar::{FileId, LookupSections, TableFiles};
use waterline_metadata::planner::Policy;
use waterline_metadata::scheduler::Scheduler;
use waterline_types::{KeyBuilder, SortOrder};

use model::{Merge, Model, START_TIME, Table, get_table_id};

const TICK: Duration = Duration::from_millis(250);
const FOLD_INTERVAL_SECONDS: f64 = 3.0;
/// A fold's memory is then full.
const MAX_FOLD_TRANSACTION_COUNT: f64 = 400_000.0;
const SHORT_JOB_BYTES: u64 = 64 << 20;
/// A batch waits this long for its first requests, the publication lock and the manifest.
const BATCH_WAIT_SECONDS: f64 = 2.0;
/// The share of the remaining time in which a worker does not wait for the object store.
const WORKER_UTILIZATION: f64 = 0.8;
const REPORT_COUNT: u32 = 5;

const ORDERS: Table = Table {
    name: "orders",
    history_row_count: 48e9,
    history_runs: &[(0, 1.0)],
    insert_count: 0.7,
    update_count: 0.01,
    has_random_keys: false,
    is_skewed: false,
    partition_row_count: 70e3,
    row_bytes: [48.0, 98.0],
    cpu_seconds: 2.5e-6,
};
const TABLES: &[Table] = &[
    ORDERS,
    Table {
        name: "order_lines",
        history_row_count: 144e9,
        insert_count: 2.1,
        update_count: 0.0,
        partition_row_count: 210e3,
        row_bytes: [6.0, 12.0],
        cpu_seconds: 0.75e-6,
        ..ORDERS
    },
    Table {
        name: "index",
        history_runs: &[(4, 0.25), (4, 0.25), (4, 0.25), (3, 0.12), (3, 0.12), (1, 0.004), (0, 0.002), (0, 0.002)],
        update_count: 0.0,
        has_random_keys: true,
        partition_row_count: 280e3,
        row_bytes: [9.5, 14.0],
        cpu_seconds: 0.6e-6,
        ..ORDERS
    },
    Table {
        name: "customers",
        history_row_count: 500e6,
        insert_count: 0.0,
        update_count: 0.75,
        is_skewed: true,
        partition_row_count: 100e3,
        row_bytes: [36.0, 74.0],
        cpu_seconds: 2.2e-6,
        ..ORDERS
    },
];

struct Batch {
    id: FileId,
    merges: Vec<Merge>,
    wait_seconds: f64,
    cpu_seconds: f64,
}

fn describe_files(files: &TableFiles, table: &Table) -> String {
    let data_files = files.get_data_files();
    let mut overlap_count = 0;
    let key = KeyBuilder::new().push_int(table.history_row_count as i64 / 3, SortOrder::ASCENDING).to_bytes();
    files.visit_files_containing(&key, |_| overlap_count += 1);
    format!(
        "{:<12}{:>6} data files, {:>5} of them a fold's, {overlap_count:>4} for one key; {:>5} delete files, up to {:>4} for a data file",
        table.name,
        data_files.len(),
        data_files.values().filter(|file| file.lookup_sections == LookupSections::None).count(),
        files.get_delete_files().len(),
        data_files.keys().map(|&id| files.iter_delete_files_for(id).count()).max().unwrap_or(0),
    )
}

fn main() -> anyhow::Result<()> {
    let get_argument = |index, default: u32| std::env::args().nth(index).map_or(Ok(default), |text| text.parse());
    let (rate, duration) = (f64::from(get_argument(1, 300_000)?), Duration::from_secs(get_argument(2, 600)?.into()));
    let (core_count, worker_count, short_worker_count) =
        (f64::from(get_argument(3, 8)?), get_argument(4, 16)?, get_argument(5, 5)?);
    let policy = Policy::new(&Default::default(), "");
    let (mut model, mut scheduler) = (Model::new(TABLES, policy.target_file_bytes), Scheduler::default());
    let mut batches: Vec<Option<Batch>> = (0..worker_count).map(|_| None).collect();
    let (mut unfolded_count, mut cpu_seconds) = (0.0, BTreeMap::<_, f64>::new());
    let tick_count = duration.div_duration_f64(TICK) as u32;
    for tick in 1..=tick_count {
        let now = TICK * tick;
        model.time = START_TIME + now;
        unfolded_count += rate * TICK.as_secs_f64();
        if unfolded_count >= MAX_FOLD_TRANSACTION_COUNT.min(rate * FOLD_INTERVAL_SECONDS) {
            model.fold_transactions(std::mem::take(&mut unfolded_count));
        }
        let active_count = batches.iter().flatten().filter(|batch| batch.wait_seconds <= 0.0).count();
        let cpu_share = WORKER_UTILIZATION.min(core_count / active_count as f64);
        for (index, slot) in batches.iter_mut().enumerate() {
            if let Some(batch) = slot {
                scheduler.renew_job(batch.id, now)?;
                batch.cpu_seconds -= if batch.wait_seconds > 0.0 { 0.0 } else { cpu_share * TICK.as_secs_f64() };
                batch.wait_seconds -= TICK.as_secs_f64();
                if let Some(batch) = slot.take_if(|batch| batch.wait_seconds <= 0.0 && batch.cpu_seconds <= 0.0) {
                    batch.merges.into_iter().for_each(|merge| model.publish_merge(merge));
                    scheduler.finish_job(batch.id);
                }
                continue;
            }
            if let Some(reserved) = scheduler.begin_plan(&model.manifest, now) {
                scheduler.finish_plan(policy.plan_jobs(&model.manifest, &reserved, model.time.as_millis() as u64));
            }
            let (id, max_input_bytes) =
                (FileId(rand::random()), if index < short_worker_count as usize { SHORT_JOB_BYTES } else { u64::MAX });
            let Some(claim) =
                scheduler.claim_job(ClaimCompaction { job_id: id, max_input_bytes }, &model.manifest, now)
            else {
                continue;
            };
            let start_merge = |job: CompactionJob| {
                let (key, merge) = ((job.table, job.kind == CompactionKind::MergeDeletes), model.start_merge(job));
                *cpu_seconds.entry(key).or_default() += merge.cpu_seconds;
                merge
            };
            let merges: Vec<_> = claim.jobs.into_iter().map(start_merge).collect();
            *slot = Some(Batch {
                id,
                cpu_seconds: merges.iter().map(|merge| merge.cpu_seconds).sum(),
                merges,
                wait_seconds: BATCH_WAIT_SECONDS,
            });
        }
        if tick.is_multiple_of(tick_count / REPORT_COUNT) {
            println!("after {now:?}, with the average cores for merging data and deletes:");
            for (index, table) in TABLES.iter().enumerate() {
                let id = get_table_id(index);
                let [data, deletes] = [false, true].map(|is_delete| {
                    cpu_seconds.get(&(id, is_delete)).map_or(0.0, |seconds| seconds / now.as_secs_f64())
                });
                println!("  {}; {data:.2}, {deletes:.2}", describe_files(&model.manifest.tables[&id], table));
            }
        }
    }
    Ok(())
}
