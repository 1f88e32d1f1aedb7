//! Erases the entries of a configured node that is no longer a member.
//!
//! It receives no watermark, so it never truncates its log, and would keep deleted rows. The leader therefore sends it a
//! checkpoint beyond its last entry, which replaces the whole log. The node may become a member again, so the checkpoint must
//! satisfy the conditions of any other base of the log.

use waterline_protocol::log::get_timeline;

use super::membership::{Peer, get_learner_id};
use super::{Consensus, PeerMessage, RESTORED_INDEX, TICK_MS};
use crate::entry::Checkpoint;

pub const NON_MEMBER_CHECK_TICKS: u64 = 10_000 / TICK_MS;

impl Consensus {
    /// On the leader: requests the commit index of each non-member.
    pub fn ping_non_members(&mut self) {
        for name in self.list_non_members() {
            let peer_index = self.register_peer(&name);
            self.send(peer_index, PeerMessage::Ping);
        }
    }

    /// Returns whether `peer` is a running non-member with entries that a checkpoint at `index` would replace.
    fn can_reset_log(&self, peer: &Peer, index: u64) -> bool {
        let is_replicated = self.raft.prs().get(get_learner_id(peer.voter_id)).is_some();
        !is_replicated
            && self.configured_nodes.contains(&peer.name)
            && peer.ticks_since_message <= NON_MEMBER_CHECK_TICKS
            && peer.commit_index > RESTORED_INDEX
            && peer.commit_index != peer.reset_index
            && peer.commit_index.max(peer.removal_index) < index
    }

    /// On the leader: whether a checkpoint of the applied state would replace the entries of a non-member.
    pub fn needs_non_member_checkpoint(&self) -> bool {
        self.peers.iter().any(|peer| self.can_reset_log(peer, self.applied_index))
    }

    pub fn reset_non_member_logs(&mut self, checkpoint: &Checkpoint) {
        for peer_index in 0..self.peers.len() {
            let peer = &self.peers[peer_index];
            if self.can_reset_log(peer, checkpoint.index) && !checkpoint.membership.contains_key(&peer.name) {
                self.peers[peer_index].reset_index = checkpoint.index;
                self.send(peer_index, PeerMessage::InstallCheckpoint(checkpoint.clone()));
            }
        }
    }

    /// Handles a checkpoint from a leader that does not replicate to this node.
    pub(super) fn receive_log_reset(&mut self, from: u64, term: u64, checkpoint: Checkpoint) {
        // After an override, the entries may be the only copy of acknowledged commits.
        if get_timeline(self.get_entry_term(self.get_last_index())) == get_timeline(checkpoint.term) {
            self.receive_checkpoint(from, term, checkpoint);
            self.end_segment();
        }
    }
}
