//! Finds the followers through which commits would reach a reader later than through another follower.
//!
//! Each round asks the followers for their committed positions twice. A follower is timely if its second reply arrives
//! in time and covers the highest position of the first replies. So one test covers the link from the leader, the
//! follower's process and the link to the reader. The leader is never asked, and never gains a reader by this.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use waterline_types::Lsn;

use crate::log::GetLogStatus;
use crate::log_client::{Directory, MAX_NODE_COUNT};

const REPLY_TIMEOUT: Duration = Duration::from_millis(25);
const ROUND_INTERVAL: Duration = Duration::from_millis(110);
/// A follower is slow from this score until its score is 0 again.
const SLOW_SCORE: u32 = 16;
/// A timely round subtracts 1, so a follower that is late in over a fifth of the rounds becomes slow.
const LATE_ROUND_SCORE: u32 = 4;
/// A slow follower needs at most this many timely rounds, which take about 10 s.
const MAX_SCORE: u32 = 72;

/// Has one bit for each node index.
type NodeMask = u64;
const _: () = assert!(MAX_NODE_COUNT <= NodeMask::BITS as usize);

#[derive(Default)]
struct Findings {
    slow_nodes: AtomicU64,
    /// In the last round.
    timely_nodes: AtomicU64,
}

pub(super) struct FollowerMonitor {
    findings: Arc<Findings>,
    /// Aborted with the monitor.
    _task: JoinSet<()>,
}

impl FollowerMonitor {
    pub fn spawn_task(directory: Arc<Directory>) -> Self {
        let findings = Arc::<Findings>::default();
        Self { _task: JoinSet::from_iter([compare_followers(directory, findings.clone())]), findings }
    }

    pub fn is_slow(&self, node_index: usize) -> bool {
        self.findings.slow_nodes.load(Ordering::Relaxed) & (1 << node_index) != 0
    }

    pub fn was_timely(&self, node_index: usize) -> bool {
        self.findings.timely_nodes.load(Ordering::Relaxed) & (1 << node_index) != 0
    }
}

async fn compare_followers(directory: Arc<Directory>, findings: Arc<Findings>) {
    let mut scores = LatenessScores::default();
    loop {
        sleep(ROUND_INTERVAL).await;
        let (leader_index, node_count) = (directory.get_leader_index(), directory.iter_nodes().count());
        let followers: Vec<usize> = (0..node_count).filter(|&index| index != leader_index).collect();
        let second_request_time = Instant::now() + REPLY_TIMEOUT;
        let required_lsn = fetch_positions(&directory, &followers).await.into_iter().flatten().max();
        sleep_until(second_request_time).await;
        let positions = fetch_positions(&directory, &followers).await;
        let timeliness = positions.into_iter().map(|lsn| lsn.is_some() && lsn >= required_lsn);
        let results: Vec<_> = followers.into_iter().zip(timeliness).collect();
        scores.record_round(&results);
        let timely_nodes =
            results.iter().fold(0, |mask, &(index, is_timely)| mask | NodeMask::from(is_timely) << index);
        findings.slow_nodes.store(scores.slow_nodes, Ordering::Relaxed);
        findings.timely_nodes.store(timely_nodes, Ordering::Relaxed);
    }
}

/// Returns the committed position of each of `followers`, if it replies within [`REPLY_TIMEOUT`] and follows a leader.
async fn fetch_positions(directory: &Arc<Directory>, followers: &[usize]) -> Vec<Option<Lsn>> {
    let deadline = Instant::now() + REPLY_TIMEOUT;
    let nodes = followers.iter().map(|&index| directory.get_node(index));
    let calls: Vec<_> = nodes.map(|node| (node, node.peer.call(&GetLogStatus))).collect();
    let mut positions = Vec::new();
    for (node, call) in calls {
        let status = timeout_at(deadline, call).await.ok().and_then(Result::ok);
        let status = status.inspect(|status| directory.observe_status(status));
        let status = status
            .filter(|status| status.is_confirmed && status.leader.as_ref().is_some_and(|name| *name != node.name));
        positions.push(status.map(|status| status.committed_lsn));
    }
    positions
}

struct LatenessScores {
    by_node_index: [u32; MAX_NODE_COUNT],
    slow_nodes: NodeMask,
}

impl Default for LatenessScores {
    fn default() -> Self {
        Self { by_node_index: [0; MAX_NODE_COUNT], slow_nodes: 0 }
    }
}

impl LatenessScores {
    /// `results` has each follower's node index and whether it was timely. A round without a timely follower is ignored.
    fn record_round(&mut self, results: &[(usize, bool)]) {
        if !results.iter().any(|&(_, is_timely)| is_timely) {
            return;
        }
        for &(node_index, is_timely) in results {
            let score = &mut self.by_node_index[node_index];
            *score = if is_timely { score.saturating_sub(1) } else { (*score + LATE_ROUND_SCORE).min(MAX_SCORE) };
            match *score {
                0 => self.slow_nodes &= !(1 << node_index),
                SLOW_SCORE.. => self.slow_nodes |= 1 << node_index,
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_rounds(scores: &mut LatenessScores, round_count: u32, timeliness: [bool; 2]) -> NodeMask {
        (0..round_count).for_each(|_| scores.record_round(&[(0, timeliness[0]), (1, timeliness[1])]));
        scores.slow_nodes
    }

    #[test]
    fn a_follower_is_slow_after_four_late_rounds_and_until_many_timely_ones() {
        let mut scores = LatenessScores::default();
        assert_eq!(record_rounds(&mut scores, 3, [false, true]), 0);
        assert_eq!(record_rounds(&mut scores, 1, [false, true]), 1);
        record_rounds(&mut scores, 1000, [false, true]);
        assert_eq!(record_rounds(&mut scores, MAX_SCORE - 1, [true, true]), 1);
        assert_eq!(record_rounds(&mut scores, 1, [true, true]), 0);
    }

    #[test]
    fn followers_that_are_all_late_are_not_slow() {
        assert_eq!(record_rounds(&mut LatenessScores::default(), 1000, [false, false]), 0);
    }
}
