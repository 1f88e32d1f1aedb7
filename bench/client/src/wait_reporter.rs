//! Sends the requests of a compute node's wait reporter, which load the lock tables when transactions are slow.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use waterline_client::{Client, Participant, WaitEdge};

const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// 0 while a client is idle. Otherwise 1 plus the report intervals that have ended during its transaction.
pub type TransactionAge = Arc<AtomicU32>;

pub async fn report_waits(client: Client, node: u32, ages: Vec<TransactionAge>) {
    let mut transaction = client.open_transaction();
    loop {
        tokio::time::sleep(REPORT_INTERVAL).await;
        let increment_age = |age: &TransactionAge| {
            age.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |age| (age > 0).then_some(age + 1)).ok()
        };
        if ages.iter().filter_map(increment_age).max() > Some(1)
            && let Ok(waits) = transaction.list_lock_waits().await
        {
            let blocked: BTreeSet<_> =
                waits.edges.iter().filter(|edge| edge.can_fail).map(|edge| edge.waiter).collect();
            let edges = blocked.into_iter().zip(1..).map(|(holder, pid)| WaitEdge {
                waiter: Participant::Process { node, pid },
                request_number: 0,
                holder,
                can_fail: false,
                is_soft: false,
            });
            _ = transaction.report_waits(node, edges.collect()).await;
        }
    }
}
