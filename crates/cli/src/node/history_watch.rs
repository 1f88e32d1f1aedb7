//! Notices that the history which a node serves has been replaced: by `waterline log accept-data-loss-risk`, which
//! starts a timeline in the log, or by a restore in place, which leaves a marker in the bucket.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use object_store::{ObjectStore, ObjectStoreExt};
use rustix::process::Signal;
use tokio::sync::watch;
use waterline_metadata::restore::{REPLACEMENT_POLL_INTERVAL, get_replacement_path};
use waterline_protocol::log::{GetControlState, GetHistory};
use waterline_protocol::log_client::list_bound_histories;
use waterline_protocol::node::ReplacementMarker;
use waterline_protocol::transport::Transport;
use waterline_protocol::{LogClient, NodeContext};
use waterline_types::{HistoryId, Record, Result};

use crate::process::{Process, execute_again};

const HISTORY_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Must be called inside a Tokio runtime.
pub fn spawn_history_watch(context: &NodeContext) -> Result<()> {
    // It is bound to no history, so that the log answers it on any timeline.
    let log = LogClient::new(&context.config, &Transport::new(&context.config)?);
    let (sender, receiver) = watch::channel(None);
    // The path of a running program changes when an upgrade replaces its file.
    tokio::spawn(follow_log_history(log, sender, std::env::current_exe()?));
    match waterline_columnar::open_object_store(&context.config.object_store) {
        Ok(store) => {
            context.status.lock().replacement_marker = Some(ReplacementMarker::AbsentAt(SystemTime::UNIX_EPOCH));
            tokio::spawn(watch_replacement_marker(context.clone(), store, receiver));
        }
        Err(error) => tracing::warn!(%error, "this node will not notice a restore in place"),
    }
    Ok(())
}

async fn follow_log_history(log: Arc<LogClient>, sender: watch::Sender<Option<HistoryId>>, program: PathBuf) {
    loop {
        // Read first, so that none of them is newer than the reply.
        let bound_histories = list_bound_histories();
        if let Ok(Some(history)) = log.call_leader(&GetHistory).await {
            sender.send_replace(Some(history));
            if bound_histories.iter().any(|bound| bound.cluster == history.cluster && *bound != history) {
                restart_process(&program, history).await;
            }
        }
        tokio::time::sleep(HISTORY_POLL_INTERVAL).await;
    }
}

/// Any cache, position or lock of the process may stem from a record that the log has lost.
async fn restart_process(program: &Path, history: HistoryId) -> ! {
    tracing::warn!("restarting, because the log continues as {history} and may have lost commits");
    // SIGQUIT is PostgreSQL's immediate shutdown.
    if let Err(error) = async { Process::from_pid(std::process::id())?.stop_children(Signal::QUIT).await }.await {
        tracing::warn!("cannot stop the child processes: {error:#}");
    }
    let error = execute_again(program, &[]);
    tracing::error!(%error, "cannot execute {}", program.display());
    std::process::exit(1)
}

/// Every node does this, since any one of them may be the only one that reaches the bucket.
async fn watch_replacement_marker(
    context: NodeContext,
    store: Arc<dyn ObjectStore>,
    mut histories: watch::Receiver<Option<HistoryId>>,
) {
    let set_marker = |marker| context.status.lock().replacement_marker = Some(marker);
    while let Ok(Some(history)) = histories.wait_for(Option::is_some).await.map(|history| *history) {
        let start_time = SystemTime::now();
        match store.head(&get_replacement_path(history.cluster)).await {
            Ok(_) => {
                set_marker(ReplacementMarker::Present);
                if let Err(error) = fence_cluster(&context, history).await {
                    tracing::debug!(%error, "no fence was logged");
                }
            }
            Err(object_store::Error::NotFound { .. }) => set_marker(ReplacementMarker::AbsentAt(start_time)),
            Err(_) => {}
        }
        tokio::time::sleep(REPLACEMENT_POLL_INTERVAL).await;
    }
}

async fn fence_cluster(context: &NodeContext, history: HistoryId) -> Result<()> {
    let config = context.reload_config();
    let transport = Transport::new(&config)?;
    // The restored cluster may have the same addresses.
    transport.bind_to_history(history);
    let log = LogClient::new(&config, &transport);
    // A leader that has seen the marker gives no read position until the fence is logged.
    log.call_leader(&GetControlState).await?.check_unfenced()?;
    let (id, path) = (history.cluster, get_replacement_path(history.cluster));
    let message = format!("cluster {id} is fenced: a restore has replaced it, as {path} records; stop its nodes");
    log.submit(Record::FenceCluster(Some(message))).await.map(drop)
}
