//! Bounds the replay lag, and names what limits the server's rate.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::runtime::Handle;
use waterline_protocol::utilization::UtilizationMeter;
use waterline_types::key::describe_key;
use waterline_types::{Lsn, Result};

use crate::locks::HotRow;
use crate::node::Node;
use crate::server::Server;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A lock request waits until replay has reached the log's position of this many samples ago. That slows new work
/// to the rate of replay, and never delays a commit.
const MAX_LAG_SAMPLE_COUNT: usize = 5;
/// Shorter queues are not reported.
const HOT_ROW_WAITER_COUNT: usize = 16;
const COLD_READ_COUNT: usize = 32;

pub async fn monitor_load(node: Arc<Node>, server: Arc<Server>, replay_runtime: Handle) -> Result<()> {
    let mut log_lsns = VecDeque::from([Lsn::ZERO; MAX_LAG_SAMPLE_COUNT]);
    let mut meters = [
        UtilizationMeter::new("request threads", &server.request_runtime),
        UtilizationMeter::new("replay thread", &replay_runtime),
        UtilizationMeter::new("threads for cold reads and merges", &server.background_runtime),
    ];
    loop {
        log_lsns.push_back(node.log_position.borrow().lsn);
        let min_lock_lsn = log_lsns.pop_front().expect("a position was just added");
        server.min_lock_lsn.store(min_lock_lsn.0, Ordering::Relaxed);
        let saturation = meters.each_mut().map(UtilizationMeter::describe_saturation).into_iter().flatten().next();
        node.is_saturated.store(saturation.is_some(), Ordering::Relaxed);
        let is_lagging = server.is_caught_up.load(Ordering::Relaxed) && server.get_applied_lsn() < min_lock_lsn;
        let lag = is_lagging.then(|| "replay is behind the log, so reads and locks wait".to_owned());
        let hot_row = server.update_locks(|locks| locks.find_hot_row());
        let hot_row = hot_row.filter(|row| row.waiter_count >= HOT_ROW_WAITER_COUNT);
        let overload = saturation.or(lag).map(|cause| format!("{cause}. Add page servers"));
        let cold_read_count = server.cold_read_limit.get_pending_count();
        let cold_reads = (cold_read_count >= COLD_READ_COUNT).then(|| {
            format!("{cold_read_count} reads wait for the object store. Raise disk_budget, or set resident_tables")
        });
        node.context.status.lock().bottleneck =
            overload.or(cold_reads).or_else(|| hot_row.map(|row| describe_hot_row(&server, &row)));
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}

fn describe_hot_row(server: &Server, HotRow { table, key, waiter_count }: &HotRow) -> String {
    let name = match server.cold.get_newest_view().get_manifest().control.tables.get(table) {
        Some(descriptor) => format!("{}.{}", descriptor.namespace, descriptor.name),
        None => format!("table {table}"),
    };
    format!("{waiter_count} transactions wait for the row ({}) of {name}", describe_key(key))
}
