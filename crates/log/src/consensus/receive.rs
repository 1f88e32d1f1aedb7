//! Filters incoming messages before the library sees them.

use raft::StateRole;
use waterline_protocol::log::get_timeline;
use waterline_types::{Result, error};

use super::entry_log::build_snapshot;
use super::{Consensus, DiskWrite, ELECTION_TICKS, EntryId, Envelope, PeerMessage, PendingWrite};
use crate::entry::{Checkpoint, Entry};

/// Covers several campaigns, each of which renews it.
const NON_MEMBER_REPORT_TICKS: usize = 6 * ELECTION_TICKS;

impl Consensus {
    /// Fails only if the leader's log contradicts this node's committed entries, which an override can cause.
    pub fn receive(&mut self, envelope: Envelope) -> Result<()> {
        if envelope.from == self.name || !self.can_receive_messages() {
            return Ok(());
        }
        let peer_index = self.register_peer(&envelope.from);
        if self.peers[peer_index].incarnation != envelope.from_incarnation {
            self.clear_leader(peer_index);
            self.replace_incarnation(peer_index, envelope.from_incarnation);
        }
        self.observe_peer_log(&envelope);
        let peer = &mut self.peers[peer_index];
        (peer.is_registered, peer.commit_index) = (envelope.is_registered, envelope.commit_index);
        (peer.ticks_since_message, peer.reports_confirmed) = (0, envelope.is_confirmed);
        (peer.is_disk_full, peer.free_bytes) = (envelope.is_disk_full, envelope.free_bytes);
        if self.raft.leader_id == peer.voter_id {
            self.awaited_commit.get_or_insert((envelope.commit_index, 0));
        }
        if envelope.to_incarnation == self.incarnation {
            self.dispatch_message(peer_index, envelope)?;
        } else {
            self.send(peer_index, PeerMessage::Hello);
        }
        self.collect_raft_output();
        Ok(())
    }

    /// Receives the vote request of a node that may get no vote. It must still learn that it is not a member.
    pub fn refuse_candidate(&mut self, envelope: Envelope) -> Result<()> {
        if !self.is_established_leader() || self.membership.contains_key(&envelope.from) {
            return Ok(());
        }
        let peer_index = self.register_peer(&envelope.from);
        self.receive(Envelope { message: PeerMessage::Hello, ..envelope })?;
        self.notify_if_non_member(peer_index);
        Ok(())
    }

    fn notify_if_non_member(&mut self, peer_index: usize) {
        if self.is_established_leader() && !self.membership.contains_key(&self.peers[peer_index].name) {
            self.send(peer_index, PeerMessage::NotMember);
        }
    }

    fn dispatch_message(&mut self, peer_index: usize, envelope: Envelope) -> Result<()> {
        let is_current_term = envelope.term == self.raft.term;
        let mut from = self.peers[peer_index].voter_id;
        match envelope.message {
            PeerMessage::VoteRequest { is_pre_vote, last, committed, .. } => {
                self.learn_commit(committed);
                self.first_election.record_candidacy(last);
                self.notify_if_non_member(peer_index);
                if !self.can_vote() || !self.is_log_electable(last) {
                    self.send(peer_index, PeerMessage::Hello);
                    return Ok(());
                }
                // The library would repeat a vote for the same node, which may now be another incarnation.
                if !is_pre_vote && is_current_term && self.raft.vote != raft::INVALID_ID {
                    return Ok(());
                }
            }
            PeerMessage::VoteResponse { is_pre_vote, is_granted: true, .. } => {
                self.record_vote(peer_index, &envelope, is_pre_vote);
                return Ok(());
            }
            PeerMessage::VoteResponse { committed, .. } | PeerMessage::Committed(committed) => {
                self.learn_commit(committed)
            }
            PeerMessage::Append { ref entries, .. } if self.is_disk_stalled() && !entries.is_empty() => return Ok(()),
            PeerMessage::Append { previous, ref entries, .. } if envelope.term >= self.raft.term => {
                self.check_committed_prefix(envelope.term, previous, entries)?;
            }
            PeerMessage::InstallCheckpoint(checkpoint) => {
                if self.raft.leader_id == from || checkpoint.membership.contains_key(&self.name) {
                    self.receive_checkpoint(from, envelope.term, checkpoint);
                } else {
                    self.receive_log_reset(from, envelope.term, checkpoint);
                }
                return Ok(());
            }
            PeerMessage::AppendAccepted { .. }
            | PeerMessage::AppendRejected { .. }
            | PeerMessage::HeartbeatResponse => {
                from = self.peers[peer_index].get_replication_id();
            }
            PeerMessage::Ping => self.send(peer_index, PeerMessage::Hello),
            PeerMessage::NotMember => self.non_member_ticks = NON_MEMBER_REPORT_TICKS,
            PeerMessage::TimeoutNow => {
                self.deferred_timeout = envelope.message.into_raft(from, envelope.term);
                return Ok(());
            }
            PeerMessage::ReadProbe { round } if is_current_term => {
                self.send(peer_index, PeerMessage::ReadProbeResponse { round });
            }
            PeerMessage::ReadProbeResponse { round } if is_current_term => {
                let peer = &mut self.peers[peer_index];
                peer.acknowledged_read_round = peer.acknowledged_read_round.max(round);
            }
            _ => {}
        }
        if let Some(message) = envelope.message.into_raft(from, envelope.term) {
            self.step_raft(message);
        }
        Ok(())
    }

    /// Votes carry the commit too, so that a node becomes confirmed even if the leader died before announcing it.
    fn learn_commit(&mut self, committed: EntryId) {
        if committed.term != 0 && self.raft.state != StateRole::Leader {
            self.raft.raft_log.maybe_commit(committed.index, committed.term);
        }
    }

    /// The library assumes that committed entries match the leader's, and would acknowledge them unchecked.
    fn check_committed_prefix(&self, leader_term: u64, previous: EntryId, entries: &[Entry]) -> Result<()> {
        let committed_range = self.raft.store().get_checkpoint().index..=self.raft.raft_log.committed;
        let entry_ids = entries.iter().map(|entry| EntryId { index: entry.index, term: entry.term });
        let is_conflict = |id: &EntryId| {
            id.term != 0 && committed_range.contains(&id.index) && self.get_entry_term(id.index) != id.term
        };
        match std::iter::once(previous).chain(entry_ids).find(is_conflict) {
            None => Ok(()),
            Some(id) if get_timeline(leader_term) > get_timeline(self.get_entry_term(id.index)) => Err(error!(
                Internal,
                "committed entry {} differs from the leader's: `waterline log accept-data-loss-risk` dropped commits \
                 that only this data directory has; keep it, and start the node with an empty one",
                id.index
            )),
            Some(id) => Err(error!(
                Internal,
                "committed entry {} differs from that of the leader of term {leader_term}: this data directory may have \
                 the only copy of acknowledged commits; keep it, and check which log nodes had old or empty disks",
                id.index
            )),
        }
    }

    pub(super) fn receive_checkpoint(&mut self, from: u64, term: u64, checkpoint: Checkpoint) {
        let mut snapshot = build_snapshot(&checkpoint);
        if !checkpoint.membership.contains_key(&self.name) {
            // This node joined after the checkpoint, and the library refuses a configuration that omits it.
            snapshot.mut_metadata().mut_conf_state().learners.push(self.raft.id);
        }
        let mut message = PeerMessage::InstallCheckpoint(Checkpoint::default())
            .into_raft(from, term)
            .expect("a checkpoint is a Raft message");
        message.set_snapshot(snapshot);
        self.raft.step(message).expect("the message is not a proposal");
        if self.raft.snap().is_some() {
            self.raft.raft_log.stable_snap(checkpoint.index);
            self.raft.mut_store().install_checkpoint(checkpoint.clone());
            self.membership = checkpoint.membership.clone();
            self.register_members();
            self.write_hard_state();
            let last_entry = Some(EntryId { index: checkpoint.index, term: checkpoint.term });
            self.push_write(
                DiskWrite::InstallCheckpoint(checkpoint),
                PendingWrite { last_entry, ..Default::default() },
            );
        }
    }
}
