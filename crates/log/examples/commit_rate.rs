//! Measures the log alone: three nodes as child processes, and closed-loop clients that commit order-like records.

use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waterline_protocol::log::{FeedFilter, GetLogStatus, LogRequest, SessionHeartbeat};
use waterline_protocol::transport::{Peer, Transport};
use waterline_protocol::{ClusterConfig, LogClient, LogFeed, NodeContext};
use waterline_types::record::Watermark;
use waterline_types::{
    Commit, Epoch, KeyBuilder, Lsn, Record, Replaced, RowBuilder, SessionId, ShardId, SortOrder, TableId,
    TransactionId, Value, Write, WriteBatchBuilder,
};

const LOG_NODE_COUNT: u16 = 3;
const SLOTS_PER_CONNECTION: u32 = 512;
/// The unit of the CPU times in `/proc/PID/stat`.
const CPU_TICK_US: f64 = 10_000.0;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// Where the nodes keep their data for the duration of the run
    #[arg(long)]
    directory: PathBuf,
    /// Concurrent transactions
    #[arg(long, default_value_t = 1024)]
    clients: u32,
    /// Readers of the whole log
    #[arg(long, default_value_t = 3)]
    readers: u32,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    #[arg(long, default_value_t = 11900)]
    base_port: u16,
    /// Runs one node of the cluster in `directory`
    #[arg(long, hide = true)]
    node: Option<String>,
}

struct NodeProcess(Child);

impl NodeProcess {
    fn read_cpu_us(&self) -> Result<f64> {
        let statistics = std::fs::read_to_string(format!("/proc/{}/stat", self.0.id()))?;
        let ticks = statistics.split_whitespace().skip(13).take(2).map(str::parse::<f64>);
        Ok(ticks.sum::<Result<f64, _>>()? * CPU_TICK_US)
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).expect("the child can be ended");
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if let Some(name) = &arguments.node {
        let config = ClusterConfig::load(&arguments.directory.join("cluster.toml"))?;
        let node = config.require_node(name)?.clone();
        return waterline_log::run(NodeContext::new(Arc::new(config), node));
    }
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let config = write_config(directory.path(), arguments.base_port)?;
    let start_node = |index| {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("--directory").arg(directory.path()).arg(format!("--node=log-{index}")).spawn().map(NodeProcess)
    };
    let nodes = (0..LOG_NODE_COUNT).map(start_node).collect::<Result<Vec<_>, _>>()?;
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(6)
        .enable_all()
        .build()?
        .block_on(measure(&arguments, &config, &nodes))
}

fn write_config(directory: &Path, base_port: u16) -> Result<ClusterConfig> {
    let secret = waterline_protocol::config::Secret::generate().0;
    let key = format!("{{ access_key_id = 'writer', secret_access_key = '{secret}-writer' }}");
    let mut text = format!(
        "credentials = {{ cluster_secret = '{secret}', postgres_password = '{secret}1', analytics_token = '{secret}2' }}
         [object_store]\nendpoint = 'http://127.0.0.1:1'\nregion = 'none'\nbucket = 'unused'
         read_write = {key}\nread_only = {}\n",
        key.replace("writer", "reader")
    );
    let log_nodes = (0..LOG_NODE_COUNT).map(|index| (format!("log-{index}"), "log"));
    // A valid configuration has these roles too. They are not started.
    let other_nodes = ["pageserver", "transcoder", "metadata"].map(|role| (format!("{role}-0"), role));
    for ((name, role), port) in log_nodes.chain(other_nodes).zip((base_port..).step_by(3)) {
        text += &format!("[[node]]\nname = '{name}'\nrole = '{role}'\ndata_directory = '{name}'\n");
        text += &format!("address = '127.0.0.1:{port}'\nadmin_address = '127.0.0.1:{}'\n", port + 1);
        if role == "metadata" {
            text += &format!("catalog_address = '127.0.0.1:{}'\n", port + 2);
        }
    }
    std::fs::write(directory.join("cluster.toml"), text)?;
    ClusterConfig::load(&directory.join("cluster.toml"))
}

async fn measure(arguments: &Arguments, config: &ClusterConfig, nodes: &[NodeProcess]) -> Result<()> {
    let transport = Transport::new(config)?;
    let log = LogClient::new(config, &transport);
    let session = SessionId(log.submit(Record::OpenSession { client_name: "benchmark".into() }).await?.lsn.0);
    tokio::spawn(advance_watermark(log.clone(), session));
    for _ in 0..arguments.readers {
        let mut feed = LogFeed::new(LogClient::new(config, &transport), Lsn::ZERO, FeedFilter::All);
        tokio::spawn(async move { while feed.read_batch().await.is_ok() {} });
    }
    let (start, mut clients, mut connection) = (Instant::now(), tokio::task::JoinSet::new(), log.clone());
    for slot in 0..arguments.clients {
        if slot % SLOTS_PER_CONNECTION == 0 {
            connection = LogClient::new(config, &transport);
        }
        let end = start + Duration::from_secs(arguments.seconds);
        clients.spawn(run_client(connection.clone(), TransactionId { session, slot, sequence: 0 }, end));
    }
    let mut latencies = clients.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
    let (count, seconds) = (latencies.len(), start.elapsed().as_secs_f64());
    let status = Peer::<LogRequest>::new(&transport, &config.nodes[0].address).call(&GetLogStatus).await?;
    anyhow::ensure!(log.get_read_position().await?.lsn.0 > count as u64, "the log has fewer than {count} records");
    for (node, process) in config.nodes.iter().zip(nodes) {
        let role = if status.leader.as_ref() == Some(&node.name) { "leader" } else { "follower" };
        println!("{role}: {:.2} us of CPU per commit", process.read_cpu_us()? / count as f64);
    }
    latencies.sort_unstable();
    let (median, p99) = (latencies[count / 2], latencies[count * 99 / 100]);
    println!("{:.0} commits/s, p50 {median:.2?}, p99 {p99:.2?}", count as f64 / seconds);
    Ok(())
}

/// Stands in for the transcoder, so that the log is truncated.
async fn advance_watermark(log: Arc<LogClient>, session: SessionId) -> Result<()> {
    for manifest_number in 1.. {
        let lsn = log.call_leader(&SessionHeartbeat(session)).await?.lsn;
        log.submit(Record::Watermark(Watermark { lsn, restart_lsn: lsn, manifest_number })).await?;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}

/// Returns the latency of each commit.
async fn run_client(log: Arc<LogClient>, mut transaction: TransactionId, end: Instant) -> Result<Vec<Duration>> {
    let mut random = SmallRng::seed_from_u64(transaction.slot.into());
    // More distinct records than fit in a batch, so that compression finds no repeats.
    let commits: Vec<Commit> = (0..32).map(|_| generate_order(&mut random)).collect();
    let mut latencies = Vec::new();
    for commit in commits.iter().cycle() {
        let start = Instant::now();
        if start >= end {
            break;
        }
        transaction.sequence += 1;
        log.submit(Record::Commit(Commit { transaction, ..commit.clone() })).await?;
        latencies.push(start.elapsed());
    }
    Ok(latencies)
}

/// Writes a customer, an order, its index entry and two lines, as `place_order` does.
fn generate_order(random: &mut SmallRng) -> Commit {
    let mut draw_int = |limit: i64| random.random_range(0..limit);
    let (customer_id, order_id, time) = (draw_int(1_000_000), 5_000_000 + draw_int(10_000), (1 << 50) + draw_int(1000));
    let address = format!("{} Nettlefield Road, Town {}", draw_int(1000), draw_int(5000));
    let (email, reference) = (format!("customer{customer_id}@example.com"), format!("pay_{:016x}", draw_int(i64::MAX)));
    let customer = (
        [customer_id, draw_int(50), draw_int(900_000), draw_int(9000)].to_vec(),
        vec!["EUR", "europe", &email, &address],
    );
    let amounts = [draw_int(90_000), draw_int(9000), draw_int(99_000), 0];
    let order = (
        [&[order_id, customer_id, time, time, 2], &amounts[..]].concat(),
        vec!["placed", "EUR", "europe", &address, &reference],
    );
    let mut build_line =
        |number| (vec![order_id, number, draw_int(4), draw_int(100_000), 0, draw_int(20_000)], Vec::new());
    let rows = [
        (vec![customer_id], customer),
        (vec![order_id], order),
        (vec![customer_id, order_id], (Vec::new(), Vec::new())),
        (vec![order_id, 1], build_line(1)),
        (vec![order_id, 2], build_line(2)),
    ];
    let mut writes = WriteBatchBuilder::default();
    for (table, (key_values, (numbers, texts))) in (100..).zip(rows) {
        let (mut key, mut row) = (KeyBuilder::new(), RowBuilder::new());
        key_values.into_iter().for_each(|value| _ = key.push_int(value, SortOrder::ASCENDING));
        numbers.into_iter().for_each(|value| _ = row.push(Value::Int(value)));
        texts.into_iter().for_each(|text: &str| _ = row.push(Value::Bytes(text.as_bytes())));
        let replaced = if table == 100 { Replaced::Version(Lsn(customer_id as u64 * 7)) } else { Replaced::Nothing };
        writes.push(Write::new(TableId(table), &key.to_bytes(), replaced, Some(&row.to_bytes())));
    }
    let lock_epochs = [customer_id, order_id].map(|id| (ShardId(id as u8), Epoch(0))).into_iter().collect();
    Commit { lock_epochs, writes: writes.finish(), ..Default::default() }
}
