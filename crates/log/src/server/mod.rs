//! The log node's process: a listener, the driver task and a disk thread.
//!
//! After a disk error the node starts over from its directory as a new incarnation, exactly as after a crash. So a
//! failed sync is never retried, and damaged entries are copied from the leader.

mod driver;
mod feed;
mod peers;

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Context;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use waterline_protocol::log::LogRequest;
use waterline_protocol::node::NodeStatus;
use waterline_protocol::transport::{Listener, Transport};
use waterline_protocol::{ClusterConfig, NodeContext, Role};
use waterline_types::{Error, ErrorKind, Lsn, NodeName, Result};

use self::driver::Driver;
use self::feed::Feed;
use self::peers::Peers;
use crate::consensus::{ConsensusOptions, DiskWrite};
use crate::node::{CoordinatorOptions, DiskBudget, LogNode, NodeOptions, PageServerSite};
use crate::storage::{LogWriter, StorageOptions};

const WORKER_THREAD_COUNT: usize = 2;
const RESTART_DELAY: Duration = Duration::from_secs(1);
const MAX_CACHE_BYTES: u64 = 64 << 20;

enum Event {
    Request(LogRequest),
    WritesSynced(Result<usize>),
    DeadNode(NodeName),
}

/// Runs a log node until the process ends. Returns only errors that a restart cannot clear.
pub fn run(context: NodeContext) -> anyhow::Result<()> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(WORKER_THREAD_COUNT).thread_name("log").enable_all().build()?;
    runtime.block_on(runtime.spawn(serve(context)))?
}

async fn serve(context: NodeContext) -> anyhow::Result<()> {
    let transport = Transport::new(&context.config)?;
    loop {
        let Err(error) = serve_incarnation(&context, &transport).await else { return Ok(()) };
        let is_disk_error =
            |error: &Error| matches!(error.kind, ErrorKind::Io | ErrorKind::DiskFull | ErrorKind::Corrupt);
        if !error.downcast_ref().is_some_and(is_disk_error) {
            return Err(error);
        }
        tracing::error!("{error:#}; recovering from the data directory");
        *context.status.lock() = NodeStatus { problem: Some(format!("{error:#}")), ..Default::default() };
        tokio::time::sleep(RESTART_DELAY).await;
    }
}

async fn serve_incarnation(context: &NodeContext, transport: &Transport) -> anyhow::Result<()> {
    let options = build_node_options(context);
    let storage_options = StorageOptions {
        segment_bytes: options.disk_budget.get_segment_bytes(),
        max_spare_count: options.disk_budget.get_max_spare_count(),
        can_drop_damaged_entries: options.consensus.initial_members.len() > 1,
    };
    let directory = &context.node.data_directory;
    let (writer, recovered) = tokio::task::block_in_place(|| LogWriter::open(directory, storage_options))
        .map_err(|cause| match cause.kind() {
            std::io::ErrorKind::StorageFull => anyhow::Error::from(Error::from(cause)),
            _ => cause.into(),
        })
        .with_context(|| format!("cannot open the log in {}", directory.display()))?;
    tracing::info!(checkpoint_index = recovered.checkpoint.index, last_index = recovered.last_index, "opened the log");
    let listener = Listener::bind(transport, context.node.get_listen_address()).await.map_err(anyhow::Error::msg)?;

    let (event_sender, event_receiver) = unbounded_channel();
    let (disk_sender, disk_receiver) = mpsc::channel();
    let feed = Arc::new(Feed::new(writer.get_catalog(), options.consensus.cache_bytes));
    let mut driver = Driver {
        context: context.clone(),
        node: LogNode::new(options, recovered, writer.get_catalog()),
        feed: feed.clone(),
        peers: Peers::new(context.config.clone(), transport.clone(), event_sender.clone()),
        disk: disk_sender,
        spares: writer.get_spare_pool(),
        reader_lsns: [Lsn::MAX; 2],
        recent_changes: Default::default(),
        tick_count: 0,
    };
    let disk_events = event_sender.clone();
    let disk_thread = std::thread::Builder::new()
        .name("log-disk".into())
        .spawn(move || perform_writes(writer, &disk_receiver, &disk_events))?;
    let handle_request = move |request| match request {
        LogRequest::Fetch(fetch, responder) => {
            let reply = feed.clone().fetch(fetch);
            tokio::spawn(async move { responder.send(reply.await) });
        }
        // If the driver has ended, dropping the request replies `Unavailable`.
        request => drop(event_sender.send(Event::Request(request))),
    };
    let result = tokio::select! {
        result = driver.run(event_receiver) => result,
        () = listener.serve(handle_request) => Ok(()),
    };
    drop(driver);
    tokio::task::block_in_place(|| disk_thread.join()).map_err(|_| anyhow::anyhow!("the disk thread panicked"))?;
    Ok(result?)
}

/// Writes that arrive during a sync share the next one.
fn perform_writes(mut writer: LogWriter, receiver: &mpsc::Receiver<Vec<DiskWrite>>, events: &UnboundedSender<Event>) {
    let sync_seconds = metrics::histogram!("waterline_log_sync_seconds");
    while let Ok(mut writes) = receiver.recv() {
        writes.extend(receiver.try_iter().flatten());
        let start = Instant::now();
        let result = writer.write_all(&writes).map(|()| writes.len()).map_err(Error::from);
        sync_seconds.record(start.elapsed());
        let has_failed = result.is_err();
        if events.send(Event::WritesSynced(result)).is_err() || has_failed {
            return;
        }
    }
}

fn build_node_options(context: &NodeContext) -> NodeOptions {
    let log_nodes = || context.config.iter_nodes(Role::Log);
    let disk_budget = log_nodes().map(|node| node.disk_budget).fold(context.node.disk_budget, Ord::min);
    NodeOptions {
        consensus: ConsensusOptions {
            name: context.node.name.clone(),
            incarnation: rand::random_range(1..=u64::MAX),
            initial_members: log_nodes().map(|node| node.name.clone()).collect(),
            cache_bytes: (context.node.memory_budget.as_u64() / 8).min(MAX_CACHE_BYTES) as usize,
        },
        disk_budget: DiskBudget(disk_budget.as_u64()),
        coordinator: build_coordinator_options(&context.config),
    }
}

fn build_coordinator_options(config: &ClusterConfig) -> CoordinatorOptions {
    let nodes = config.iter_nodes(Role::Pageserver);
    CoordinatorOptions {
        page_servers: nodes.map(|node| PageServerSite { name: node.name.clone(), zone: node.zone.clone() }).collect(),
        session_timeout_ms: config.settings.session_timeout_ms,
    }
}
