//! SIGTERM stops a node after it has handed over its duties, and SIGINT stops it at once.

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};
use waterline_protocol::log::DrainNode;
use waterline_protocol::transport::Transport;
use waterline_protocol::{LogClient, NodeContext, Role};

use crate::membership::HAND_OVER_TIMEOUT;

/// Installs the signal handlers on the current runtime. The compute role has its own, which stop PostgreSQL.
pub fn install_handlers(context: NodeContext) -> Result<()> {
    if context.node.role == Role::Compute {
        return Ok(());
    }
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    tokio::spawn(async move {
        let stop_gracefully = async {
            terminate.recv().await;
            if let Err(error) = drain_node(&context).await {
                tracing::warn!("stopping without a hand-over: {error:#}");
            }
        };
        tokio::select! {
            () = stop_gracefully => {}
            _ = interrupt.recv() => {}
        }
        std::process::exit(0)
    });
    Ok(())
}

async fn drain_node(context: &NodeContext) -> Result<()> {
    if matches!(context.node.role, Role::Log | Role::Pageserver | Role::Transcoder | Role::Metadata) {
        let config = context.reload_config();
        let log = LogClient::new(&config, &Transport::new(&config)?);
        log.call_leader_with_timeout(&DrainNode(context.node.name.clone()), HAND_OVER_TIMEOUT).await?;
    }
    Ok(())
}
