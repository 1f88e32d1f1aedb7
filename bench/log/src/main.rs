//! Measures the log alone: three log nodes as child processes, with the settings that they use between machines.
//!
//! Threads of this process stand in for the gateways, the page servers and the transcoder. The readers check what the
//! log delivers against what it acknowledged.

mod customers;
mod faults;
mod gateway;
mod nodes;
mod readers;
mod records;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use tokio::task::{JoinHandle, LocalSet};
use waterline_protocol::log::GetLogStatus;
use waterline_protocol::transport::Transport;
use waterline_protocol::{ClusterConfig, LogClient};
use waterline_types::{Commit, Lsn, Record, SessionId, TransactionId};

use crate::customers::Customers;
use crate::faults::{Fault, FaultInjector};
use crate::gateway::{Measurements, Schedule};
use crate::nodes::LogNodes;
use crate::readers::Readers;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about, bin_name = "cargo xtask bench-log")]
struct Options {
    /// The parent of the nodes' temporary data directory.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    /// Each has a thread, a session and a subscription to the changed keys.
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u32).range(1..))]
    gateways: u32,
    /// Concurrent transactions of each gateway.
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(u32).range(1..))]
    concurrency: u32,
    /// Each shard has two of these readers.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(2..))]
    page_servers: u8,
    #[arg(long, default_value_t = 2_000_000, value_parser = clap::value_parser!(u32).range(1..))]
    customers: u32,
    /// The percentage of transactions that mark their rows first, as a holder of locks does. The others commit lock-free.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(..=100))]
    marked_percent: u8,
    /// Commits per second, with Poisson arrivals. Latency is then measured from the scheduled start.
    #[arg(long)]
    rate: Option<f64>,
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    #[arg(long, default_value_t = 2)]
    warmup_seconds: u64,
    /// Adds a line to the nodes' `[settings]`, such as `log_threads = 4`.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// Injects these in order, among proposals of several entries, and prints no figures. The load lasts until they have ended.
    #[arg(long, value_delimiter = ',', conflicts_with = "rate")]
    faults: Vec<Fault>,
    /// The first of 18 ports.
    #[arg(long, default_value_t = 15500)]
    base_port: u16,
    #[arg(long, default_value_t = rand::random::<u32>().into())]
    seed: u64,
    /// Runs one node of the cluster in `directory`.
    #[arg(long, hide = true)]
    node: Option<String>,
}

fn main() -> Result<()> {
    let options = Options::parse();
    match &options.node {
        Some(name) => nodes::run_node(&options.directory, name),
        None => run_benchmark(&options, LogNodes::start(&options.directory, options.base_port, &options.settings)?),
    }
}

fn connect_to_log(config: &ClusterConfig) -> Result<Arc<LogClient>> {
    Ok(LogClient::new(config, &Transport::new(config)?))
}

async fn open_session(log: &LogClient) -> Result<SessionId> {
    Ok(SessionId(log.submit(Record::OpenSession { client_name: "benchmark".into() }).await?.lsn.0))
}

/// Runs `task` on a thread and a runtime of its own, and returns at once.
fn spawn_thread<T: Send + 'static>(task: impl AsyncFnOnce() -> Result<T> + Send + 'static) -> JoinHandle<Result<T>> {
    tokio::task::spawn_blocking(|| {
        LocalSet::new().block_on(&tokio::runtime::Builder::new_current_thread().enable_all().build()?, task())
    })
}

/// Returns the schema position.
async fn create_tables(log: &LogClient) -> Result<Lsn> {
    let transaction = TransactionId { session: open_session(log).await?, slot: 0, sequence: 1 };
    let commit = Commit { transaction, catalog_changes: records::list_table_creations(), ..Commit::default() };
    Ok(log.submit(Record::Commit(commit)).await?.lsn)
}

#[tokio::main(flavor = "current_thread")]
async fn run_benchmark(options: &Options, mut nodes: LogNodes) -> Result<()> {
    let log = connect_to_log(&nodes.config)?;
    let schema_lsn = create_tables(&log).await?;
    let customers = Arc::new(Customers::new(options.customers, options.page_servers, schema_lsn));
    let readers = Readers::start(&nodes.config, &log, &customers, schema_lsn);
    let start = Instant::now() + Duration::from_secs(options.warmup_seconds);
    let schedule = Schedule {
        period: start..start + Duration::from_secs(options.seconds),
        has_pending_faults: Arc::new(AtomicBool::new(!options.faults.is_empty())),
        concurrency: options.concurrency,
        marked_fraction: f64::from(options.marked_percent) / 100.0,
        mean_interval: options.rate.map(|rate| f64::from(options.gateways * options.concurrency) / rate),
    };
    let spawn_gateway = |index| {
        let generator = records::Generator::new(customers.clone(), schema_lsn, options.seed, index, options.gateways);
        let (config, schedule) = (nodes.config.clone(), schedule.clone());
        spawn_thread(async || gateway::run_gateway(config, schedule, generator).await)
    };
    let gateways: Vec<_> = (0..options.gateways).map(spawn_gateway).collect();

    if !options.faults.is_empty() {
        let injector = FaultInjector { nodes: &mut nodes, log: &log, divided_lsn: readers.divided_lsn.clone() };
        let result = injector.inject_faults(&options.faults).await;
        schedule.has_pending_faults.store(false, Ordering::Relaxed);
        result?;
    }
    tokio::time::sleep_until(schedule.period.start.into()).await;
    let old_usages = nodes.read_cpu_usages()?;
    tokio::time::sleep_until(schedule.period.end.into()).await;
    let new_usages = nodes.read_cpu_usages()?;
    let mut total = Measurements::default();
    for gateway in gateways {
        total.merge_from(gateway.await??);
    }
    let delivered = readers.finish_at(log.get_read_position().await?.lsn).await?;
    let catch_up_seconds = schedule.period.end.elapsed().as_secs_f64();
    ensure!(
        delivered == total.acknowledged,
        "the log delivered {delivered:?}, but acknowledged {:?}",
        total.acknowledged
    );
    if !options.faults.is_empty() {
        println!("the log delivered what it acknowledged: {delivered:?}");
        return Ok(());
    }

    let commit_count = total.latencies_us.len() as f64;
    let leader = log.call_leader(&GetLogStatus).await?.leader;
    for ((node, old_usage), new_usage) in nodes.config.nodes.iter().zip(old_usages).zip(new_usages) {
        let role = if leader.as_ref() == Some(&node.name) { "leader" } else { "follower" };
        println!("{role}: {}", new_usage.format_since(&old_usage, commit_count));
    }
    let [p50, p99] = [0.5, 0.99].map(|quantile| total.latencies_us.value_at_quantile(quantile) as f64 / 1000.0);
    println!("p50 {p50:.2} ms, p99 {p99:.2} ms; {} commits failed validation", total.rejected_count);
    let seconds = options.seconds as f64;
    println!("{:.0} acknowledged/s; the readers ended {catch_up_seconds:.2} s later", commit_count / seconds);
    println!("{:.0} delivered/s", commit_count / (seconds + catch_up_seconds));
    Ok(())
}
