//! The compute node: a supervised stock PostgreSQL with the Waterline extension, and the gateway of its backends.

mod postgres;

use std::time::Duration;

use anyhow::Context;
use tokio::signal::unix::{SignalKind, signal};
use waterline_protocol::NodeContext;

pub use postgres::Installation;

const RESTART_DELAY: Duration = Duration::from_millis(500);

/// Runs the compute role until SIGTERM or SIGINT.
pub fn run(context: NodeContext) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    // The kernel sends the parent-death signal when the spawning thread ends, so PostgreSQL is spawned from this
    // thread and never from a runtime worker.
    runtime.block_on(async {
        let instance = postgres::Instance::new(&context)?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        loop {
            let mut server = instance.start_server().await.context("cannot start PostgreSQL")?;
            tokio::select! {
                exit_status = server.supervise() => tracing::warn!("PostgreSQL exited with {}; rebuilding it", exit_status?),
                _ = terminate.recv() => return server.stop().await,
                _ = interrupt.recv() => return server.stop().await,
            }
            metrics::counter!("waterline_compute_postgres_restarts_total").increment(1);
            tokio::time::sleep(RESTART_DELAY).await;
        }
    })
}
