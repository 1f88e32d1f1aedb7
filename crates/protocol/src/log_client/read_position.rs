//! Gets a read position in one round trip, by asking the leader and enough followers at the same time.

use std::sync::atomic::Ordering;
use std::time::Duration;

use smallvec::SmallVec;
use tokio::time::{Instant, timeout_at};
use waterline_types::Result;

use super::{LogClient, LogNode};
use crate::log::{GetLeaderPosition, GetReadPosition, GetTerm, LeaderPosition, ReadPosition, TermReport};

/// How long after the leader's reply a follower may take, before the leader is asked to confirm its position itself.
const FOLLOWER_TIMEOUT: Duration = Duration::from_millis(10);

impl LogClient {
    /// Returns a position that covers every record acknowledged before the call.
    pub async fn get_read_position(&self) -> Result<ReadPosition> {
        match self.try_confirm_position().await? {
            Some((position, _)) => Ok(position),
            None => self.call_leader(&GetReadPosition).await,
        }
    }

    /// Returns a term above which no leader had been elected before the call.
    pub(super) async fn fetch_confirmed_term(&self) -> Result<u64> {
        let mut reply = self.try_confirm_position().await?;
        loop {
            if let Some((_, Some(quorum))) = reply {
                return Ok(quorum.term);
            }
            reply = Some(self.call_leader(&GetLeaderPosition { is_read_index: true }).await?);
        }
    }

    /// Returns `None` if no quorum has confirmed the leader's reply.
    ///
    /// After a failure to reach a quorum the leader confirms each position in a second round trip, until followers
    /// have answered in time again. So a client that cannot reach them waits for `FOLLOWER_TIMEOUT` only once.
    async fn try_confirm_position(&self) -> Result<Option<LeaderPosition>> {
        let is_read_index = !self.has_follower_quorum.load(Ordering::Relaxed);
        let calls: SmallVec<[_; 2]> = self.choose_followers().map(|node| (node, node.peer.call(&GetTerm))).collect();
        let (position, quorum) = self.call_leader(&GetLeaderPosition { is_read_index }).await?;
        let mut has_quorum = false;
        if let Some(quorum) = &quorum {
            let deadline = Instant::now() + if is_read_index { Duration::ZERO } else { FOLLOWER_TIMEOUT };
            let mut reports = SmallVec::<[TermReport; 2]>::new();
            for (node, call) in calls {
                match timeout_at(deadline, call).await {
                    Ok(Ok(report)) if quorum.includes(&report) => reports.push(report),
                    _ => self.demote_follower(node),
                }
            }
            has_quorum = quorum.is_reached(&reports);
            self.required_follower_count.store(quorum.required_count, Ordering::Relaxed);
            self.has_follower_quorum.store(has_quorum, Ordering::Relaxed);
        }
        Ok((has_quorum || is_read_index).then_some((position, quorum)))
    }

    fn choose_followers(&self) -> impl Iterator<Item = &LogNode> {
        let leader_index = self.directory.get_leader_index();
        let followers = self.directory.iter_nodes().enumerate().filter(|&(index, _)| index != leader_index);
        let mut ranked_followers: SmallVec<[_; 4]> =
            followers.map(|(_, node)| (node.confirmation_rank.load(Ordering::Relaxed), node)).collect();
        ranked_followers.sort_by_key(|&(rank, _)| rank);
        ranked_followers.into_iter().map(|(_, node)| node).take(self.required_follower_count.load(Ordering::Relaxed))
    }

    fn demote_follower(&self, follower: &LogNode) {
        let ranks = self.directory.iter_nodes().map(|node| node.confirmation_rank.load(Ordering::Relaxed));
        follower.confirmation_rank.store(ranks.max().unwrap_or(0) + 1, Ordering::Relaxed);
    }
}
