//! Detects that a node is cut off from the log, without which no role can serve, or a compute node from a lock owner.

use std::time::Duration;

use waterline_protocol::log::GetLeaderPosition;
use waterline_protocol::transport::Transport;
use waterline_protocol::{LogClient, NodeContext, Role};
use waterline_types::Result;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Far above the duration of an election.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Must be called inside a Tokio runtime.
pub fn spawn_log_probe(context: NodeContext) -> Result<()> {
    let log = LogClient::new(&context.config, &Transport::new(&context.config)?);
    tokio::spawn(async move {
        // The role reports why it cannot start.
        log.wait_for_identity(drop).await;
        let mut has_failed = false;
        loop {
            let request = GetLeaderPosition { is_read_index: false };
            let failure = log.call_leader_with_timeout(&request, PROBE_TIMEOUT).await.err();
            // One failure may only mean that this process was paused.
            let had_failed = std::mem::replace(&mut has_failed, failure.is_some());
            let problem = failure.filter(|_| had_failed).map(|error| format!("the log does not serve it: {error}"));
            context.status.lock().log_problem = problem;
            if context.node.role == Role::Compute
                && !has_failed
                && let Ok(problem) = log.describe_broken_links(context.node.name.clone()).await
            {
                context.status.lock().link_problem = problem;
            }
            tokio::time::sleep(if has_failed { RETRY_INTERVAL } else { PROBE_INTERVAL }).await;
        }
    });
    Ok(())
}
