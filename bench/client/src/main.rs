//! Runs the reference workload through the Rust client, on a history that `workload/load.sql` has loaded.
//! `workload/invariants.sql` holds during and after a run.

mod mix;
mod timeline;
mod transactions;
mod wait_reporter;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use clap::Parser;
use hdrhistogram::Histogram;
use rand::Rng;
use tokio::task::JoinSet;
use tokio::time::Instant;
use waterline_client::Client;
use waterline_protocol::ClusterConfig;
use waterline_types::ErrorKind;

use crate::mix::{Kind, Mix, SimulatedClient};
use crate::timeline::Timeline;
use crate::transactions::{FreeIds, OrderSystem, Tables};
use crate::wait_reporter::{TransactionAge, report_waits};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CACHE_BYTES: u64 = 64 * 1024 * 1024;

#[derive(Clone, Parser)]
#[command(about)]
struct Options {
    /// The cluster's configuration file.
    #[arg(long)]
    config: PathBuf,
    /// The `order_count` of the loaded history.
    #[arg(long)]
    orders: i64,
    /// The number of customers in the loaded history.
    #[arg(long)]
    customers: i64,
    #[arg(long, value_enum, default_value = "standard")]
    mix: Mix,
    /// Each thread has its own session.
    #[arg(long, default_value_t = 4)]
    threads: u64,
    /// Concurrent transactions per thread.
    #[arg(long, default_value_t = 128)]
    concurrency: u64,
    /// Transactions per second, with Poisson arrivals. Latency is then measured from the scheduled start.
    #[arg(long)]
    rate: Option<f64>,
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    #[arg(long, default_value_t = 3)]
    warmup_seconds: u64,
    #[arg(long, default_value_t = rand::random::<u32>().into())]
    seed: u64,
    /// Updates counters under exclusive locks.
    #[arg(long)]
    no_increments: bool,
}

#[derive(Default)]
struct Measurements {
    latencies_us: BTreeMap<Kind, Histogram<u64>>,
    /// Includes the warm-up.
    acknowledged_counts: BTreeMap<Kind, u64>,
    /// By SQLSTATE.
    failure_counts: BTreeMap<&'static str, u64>,
    rerun_count: u64,
}

fn create_histogram() -> Histogram<u64> {
    Histogram::new(2).expect("2 is a valid precision")
}

impl Measurements {
    fn merge_from(&mut self, other: Self) {
        for (kind, latencies) in other.latencies_us {
            *self.latencies_us.entry(kind).or_insert_with(create_histogram) += latencies;
        }
        for (kind, count) in other.acknowledged_counts {
            *self.acknowledged_counts.entry(kind).or_default() += count;
        }
        for (sqlstate, count) in other.failure_counts {
            *self.failure_counts.entry(sqlstate).or_default() += count;
        }
        self.rerun_count += other.rerun_count;
    }
}

async fn run_client(
    mut client: SimulatedClient,
    options: Options,
    start: Instant,
    timeline: Arc<Timeline>,
    age: TransactionAge,
) -> anyhow::Result<Measurements> {
    let measurement_start = start + Duration::from_secs(options.warmup_seconds);
    let end = measurement_start + Duration::from_secs(options.seconds);
    let mean_interval = options.rate.map(|rate| (options.threads * options.concurrency) as f64 / rate);
    let (mut measurements, mut scheduled_start) = (Measurements::default(), Instant::now());
    loop {
        if let Some(mean_interval) = mean_interval {
            scheduled_start +=
                Duration::from_secs_f64(mean_interval * client.random.sample::<f64, _>(rand_distr::Exp1));
            tokio::time::sleep_until(scheduled_start.min(end)).await;
        }
        let kind = client.choose_kind();
        age.store(1, Ordering::Relaxed);
        let result = client.run_transaction(kind).await;
        age.store(0, Ordering::Relaxed);
        let now = Instant::now();
        *measurements.acknowledged_counts.entry(kind).or_default() += u64::from(result.is_ok());
        match result {
            Ok(()) if (measurement_start..end).contains(&now) => {
                let latency_us = now.saturating_duration_since(scheduled_start).as_micros() as u64;
                measurements.latencies_us.entry(kind).or_insert_with(create_histogram).record(latency_us)?;
                timeline.count_commit(now - measurement_start);
            }
            Ok(()) => {}
            // A failover or a full queue aborts transactions, and so does an outage of the object store.
            Err(error) if error.kind.get_sqlstate() == "40001" || error.kind == ErrorKind::ObjectStore => {
                *measurements.failure_counts.entry(error.kind.get_sqlstate()).or_default() += 1;
                client.system.transaction.rollback().await?;
            }
            Err(error) => return Err(error.into()),
        }
        if now >= end {
            return Ok(Measurements { rerun_count: client.rerun_count, ..measurements });
        }
        if mean_interval.is_none() {
            scheduled_start = now;
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run_thread(
    options: &Options,
    thread_index: u64,
    start: Instant,
    timeline: &Arc<Timeline>,
) -> anyhow::Result<Measurements> {
    let config = ClusterConfig::load(&options.config)?;
    let client = Client::connect_with_row_cache(&config, "client-bench", CACHE_BYTES, CACHE_BYTES).await?;
    let tables = Tables::find_in(&client.fetch_control_state().await?)?;
    let mut tasks = JoinSet::new();
    let free_ids = FreeIds::default();
    let ages: Vec<TransactionAge> = (0..options.concurrency).map(|_| Arc::default()).collect();
    tokio::spawn(report_waits(client.clone(), thread_index as u32 + 1, ages.clone()));
    for (index, age) in (0..).zip(ages) {
        let system = OrderSystem::new(client.open_transaction(), tables, free_ids.clone(), !options.no_increments);
        let seed = options.seed << 32 | (thread_index * options.concurrency + index);
        tasks.spawn(run_client(
            SimulatedClient::new(system, options.mix, options.orders, options.customers, seed),
            options.clone(),
            start,
            timeline.clone(),
            age,
        ));
    }
    let mut total = Measurements::default();
    while let Some(measurements) = tasks.join_next().await {
        total.merge_from(measurements??);
    }
    Ok(total)
}

fn main() -> anyhow::Result<()> {
    let (options, start) = (&Options::parse(), Instant::now());
    let mut total = Measurements::default();
    let timeline = &Arc::new(Timeline::new(options.seconds));
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..options.threads)
            .map(|index| scope.spawn(move || run_thread(options, index, start, timeline)))
            .collect();
        threads.into_iter().try_for_each(|thread| {
            thread.join().expect("a client thread panicked").map(|measurements| total.merge_from(measurements))
        })
    })?;
    let get_milliseconds = |latencies: &Histogram<u64>, quantile| latencies.value_at_quantile(quantile) as f64 / 1000.0;
    let mut all_latencies = create_histogram();
    for (kind, latencies) in &total.latencies_us {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|quantile| get_milliseconds(latencies, quantile));
        println!(
            "{}: count={} p50_ms={p50:.2} p99_ms={p99:.2} p999_ms={p999:.2} max_ms={max:.2}",
            kind.get_script_name(),
            latencies.len()
        );
        all_latencies += latencies;
    }
    println!("{}", timeline.format_summary());
    println!("failures={:?} speculation_reruns={}", total.failure_counts, total.rerun_count);
    let counts = total.acknowledged_counts.iter().map(|(kind, count)| format!("{}={count}", kind.get_script_name()));
    println!("{}", counts.collect::<Vec<_>>().join(" "));
    println!("tps={} p99_ms={:.2}", all_latencies.len() / options.seconds, get_milliseconds(&all_latencies, 0.99));
    Ok(())
}
