//! Restarts a process when `waterline log accept-data-loss-risk` has started another timeline in the log.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rustix::process::Signal;
use waterline_protocol::log::GetHistory;
use waterline_protocol::log_client::list_bound_histories;
use waterline_protocol::transport::Transport;
use waterline_protocol::{LogClient, NodeContext};
use waterline_types::{HistoryId, Result};

use crate::process::{Process, execute_again};

const HISTORY_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Must be called inside a Tokio runtime.
pub fn spawn_history_watch(context: &NodeContext) -> Result<()> {
    // It is bound to no history, so that the log answers it on any timeline.
    let log = LogClient::new(&context.config, &Transport::new(&context.config)?);
    // The path of a running program changes when an upgrade replaces its file.
    tokio::spawn(follow_log_history(log, std::env::current_exe()?));
    Ok(())
}

async fn follow_log_history(log: Arc<LogClient>, program: PathBuf) {
    loop {
        // Read first, so that none of them is newer than the reply.
        let bound_histories = list_bound_histories();
        if let Ok(Some(history)) = log.call_leader(&GetHistory).await
            && bound_histories.iter().any(|bound| bound.cluster == history.cluster && *bound != history)
        {
            restart_process(&program, history).await;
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
