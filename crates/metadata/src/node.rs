//! The metadata process: it follows the manifest while it stands by, writes it while it is active, and always serves
//! the catalog.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{mpsc, watch};
use waterline_columnar::manifest::ManifestReader;
use waterline_columnar::manifest::rpc::MetadataRequest;
use waterline_columnar::open_object_store;
use waterline_protocol::singleton::{Assignment, send_heartbeats};
use waterline_protocol::transport::{Listener, Transport};
use waterline_protocol::{LogClient, NodeContext};
use waterline_types::record::SingletonRole;
use waterline_types::{Epoch, ErrorKind, Record, error};

use crate::catalog::serve_catalog;
use crate::expiry_clock::{ExpiryClock, load_samples, save_samples};
use crate::service::{Node, serve_epoch};

const WORKER_THREAD_COUNT: usize = 4;
const REQUEST_QUEUE_LENGTH: usize = 1024;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Runs the metadata role until the process ends.
pub fn run(context: NodeContext) -> anyhow::Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(WORKER_THREAD_COUNT).enable_all().build()?;
    // Engines read through the catalog, and their scans must not delay the commit of a fold.
    let catalog_runtime = tokio::runtime::Runtime::new()?;
    runtime.block_on(serve_node(context, catalog_runtime.handle()))
}

async fn serve_node(context: NodeContext, catalog_runtime: &tokio::runtime::Handle) -> anyhow::Result<()> {
    let transport = Transport::new(&context.config)?;
    let listener = Listener::bind(&transport, context.node.get_listen_address()).await?;
    let store = open_object_store(&context.config.object_store)?;
    let log = LogClient::new(&context.config, &transport);
    let reader = Arc::new(ManifestReader::new(store.clone()));
    let settings = &context.config.settings;
    // A catalog's lease is a sixteenth longer than a scan.
    let step_delay = Duration::from_secs(settings.retention_seconds.max(settings.max_scan_seconds.saturating_mul(2)));
    let node = Arc::new(Node {
        context: context.clone(),
        store,
        reader,
        log,
        latest: watch::Sender::new(None),
        expiry_clock: ExpiryClock::new(Instant::now(), step_delay, load_samples(&context.node.data_directory)).into(),
        collection_problem: Default::default(),
    });
    tokio::spawn(save_samples(node.clone()));

    let (assignment_sender, assignment) = watch::channel(Assignment::default());
    let (request_sender, requests) = mpsc::channel(REQUEST_QUEUE_LENGTH);
    let handler_assignment = assignment.clone();
    // A request that is dropped gets the reply `Unavailable`.
    tokio::spawn(listener.serve(move |request| match (request, handler_assignment.borrow().epoch) {
        (MetadataRequest::CheckActive(_, responder), epoch) => {
            responder.send(epoch.map(drop).ok_or_else(|| error!(WrongNode, "the metadata node is a standby")));
        }
        (request, Some(_)) => drop(request_sender.try_send(request)),
        (_, None) => {}
    }));
    let catalog_store = open_object_store(&context.config.object_store)?;
    let catalog = serve_catalog(context, catalog_store, node.reader.clone(), node.log.clone(), node.latest.subscribe());
    let catalog = async { catalog_runtime.spawn(catalog).await? };
    let manifest_work = async {
        node.reader.bind_to_log(node.log.wait_for_identity(|problem| node.context.set_problem(problem)).await);
        let role = SingletonRole::Metadata;
        tokio::spawn(send_heartbeats(node.context.clone(), node.log.clone(), role, assignment_sender));
        run_assignments(node.clone(), assignment, requests).await
    };
    tokio::try_join!(catalog, manifest_work).map(drop)
}

async fn run_assignments(
    node: Arc<Node>,
    mut assignment: watch::Receiver<Assignment>,
    mut requests: mpsc::Receiver<MetadataRequest>,
) -> anyhow::Result<()> {
    loop {
        let epoch = assignment.borrow().epoch;
        let work = run_assignment(&node, epoch, assignment.clone(), &mut requests);
        tokio::select! {
            () = work => {}
            result = assignment.wait_for(|assignment| assignment.epoch != epoch) => drop(result?),
        }
        while requests.try_recv().is_ok() {}
        node.set_collection_problem(None);
    }
}

async fn run_assignment(
    node: &Arc<Node>,
    epoch: Option<Epoch>,
    assignment: watch::Receiver<Assignment>,
    requests: &mut mpsc::Receiver<MetadataRequest>,
) {
    let result = match epoch {
        Some(epoch) => serve_epoch(node.clone(), epoch, requests).await,
        None => follow_manifests(node, assignment).await,
    };
    if let Err(error) = result {
        node.report_error(&error);
        if epoch.is_some() && error.kind == ErrorKind::ClusterFenced {
            // If this fails, the next attempt to take over repeats it.
            let _ = node.log.submit(Record::FenceCluster(Some(error.message))).await;
        }
    }
    tokio::time::sleep(RETRY_INTERVAL).await;
}

/// Loads the newest manifest whenever a heartbeat's reply shows a higher watermark.
async fn follow_manifests(node: &Node, mut assignment: watch::Receiver<Assignment>) -> waterline_types::Result<()> {
    loop {
        let manifest = node.reader.load_latest().await?;
        let watermark = manifest.watermark;
        node.set_latest(manifest);
        assignment.mark_unchanged();
        if assignment.changed().await.is_err()
            || assignment.wait_for(|assignment| assignment.position.watermark_lsn > watermark).await.is_err()
        {
            return Ok(());
        }
    }
}
