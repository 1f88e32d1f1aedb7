//! Measures the transcoder's three stages on the standard mix: decoding, collecting and folding. They overlap in a
//! running transcoder, so the slowest sets its rate. The object store is in memory, with 30 ms for each request.
//!
//! `cargo run --release -p waterline-transcoder --example fold_rate [TRANSACTIONS_PER_FOLD] [FOLD_COUNT]`

mod workload;

use std::sync::Arc;
use std::time::{Duration, Instant};

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tokio::runtime::Runtime;
use waterline_columnar::FileId;
use waterline_columnar::manifest::{Edit, Manifest, ManifestReader, NewFiles};
use waterline_metadata::writer::ManifestWriter;
use waterline_transcoder::TargetStore;
use waterline_transcoder::fold::{Accumulator, FoldOptions, FoldPlan};
use waterline_types::{Epoch, Lsn, Record};

use workload::{CUSTOMERS, ORDERS, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const HISTORY_ORDER_COUNT: usize = 5_000_000;
const LATENCY: Duration = Duration::from_millis(30);
/// One share of the default memory budget.
const MEMORY_BYTES: usize = 400 << 20;

fn main() -> anyhow::Result<()> {
    let get_argument = |index, default| std::env::args().nth(index).map_or(Ok(default), |text| text.parse());
    let (transaction_count, fold_count): (usize, usize) = (get_argument(1, 500_000)?, get_argument(2, 10)?);
    let runtime = Runtime::new()?;
    let latencies = ThrottleConfig {
        wait_get_per_call: LATENCY,
        wait_put_per_call: LATENCY,
        wait_list_per_call: LATENCY,
        ..Default::default()
    };
    let store = Arc::new(ThrottledStore::new(InMemory::new(), latencies));
    let target = TargetStore::new(store.clone(), "s3://bucket".into(), MEMORY_BYTES as u64);
    let reader = Arc::new(ManifestReader::new(store.clone()));
    let mut writer = runtime.block_on(ManifestWriter::take_over(store, reader, Epoch(1), Box::new(|_| {})))?;
    let mut accumulator = Accumulator::new(&Manifest::default(), std::env::temp_dir());
    let mut workload = Workload::new(HISTORY_ORDER_COUNT);
    let mut rates = Vec::new();
    while rates.len() < fold_count {
        let is_measured = !workload.is_loading();
        let record_count = if is_measured { transaction_count } else { 100_001 };
        let records = (0..record_count).map(|_| postcard::to_stdvec(&workload.generate_record()));
        let encoded_records = records.collect::<Result<Vec<_>, _>>()?;
        let mut times = vec![Instant::now()];
        let records = encoded_records.iter().map(|bytes| postcard::from_bytes::<Arc<Record>>(bytes));
        let records = records.collect::<Result<Vec<_>, _>>()?;
        times.push(Instant::now());
        for (lsn, record) in (accumulator.get_lsn().0 + 1..).zip(records) {
            accumulator.apply_record(Lsn(lsn), &record)?;
        }
        times.push(Instant::now());
        let input = accumulator.take_fold();
        let plan = FoldPlan::new(&input, FoldOptions::for_memory(MEMORY_BYTES))?;
        let sort_duration = times[2].elapsed();
        let (row_files, (delete_files, delete_duration)) = std::thread::scope(|scope| {
            let rows = scope.spawn(|| plan.write_row_files(&target, runtime.handle()));
            let deletes = plan.write_delete_files(&target, writer.get_head(), runtime.handle());
            let delete_duration = times[2].elapsed() - sort_duration;
            (rows.join().expect("the row pass does not panic"), (deletes, delete_duration))
        });
        let edit = input.to_edit(NewFiles { row_files: row_files?, delete_files: delete_files? });
        let written_bytes: u64 = edit.files.iter_files().map(|file| file.size_bytes).sum();
        let manifest = runtime.block_on(writer.commit_edit(Edit::Fold(Arc::new(edit)), FileId::default()))?;
        drop(plan);
        drop(input);
        times.push(Instant::now());
        for (table, lsns) in [(CUSTOMERS, &workload.customer_lsns), (ORDERS, &workload.order_lsns)] {
            let row_count = manifest.tables.get(&table).map_or(0, |files| files.get_live_row_count());
            anyhow::ensure!(row_count == lsns.len() as u64, "table {table} has {row_count} rows, not {}", lsns.len());
        }
        if is_measured {
            let [decode, collect, fold] = [0, 1, 2].map(|index| times[index + 1] - times[index]);
            rates.push(transaction_count as f64 / decode.max(collect).max(fold).as_secs_f64());
            println!(
                "decode {decode:.0?}, collect {collect:.0?}, fold {fold:.2?} (sort {sort_duration:.2?}, deletes \
                 {delete_duration:.0?}), {} bytes for each transaction",
                written_bytes / transaction_count as u64
            );
        }
    }
    rates.sort_by(f64::total_cmp);
    println!("worst fold {:.0}, median fold {:.0} transactions/s", rates[0], rates[rates.len() / 2]);
    Ok(())
}
