//! Turns what the library produces into disk writes and envelopes.

use raft::ProgressState;
use raft::eraftpb::{Message, MessageType};
use waterline_protocol::health::{HealthReport, MIN_SLOW_LATENCY_MS};

use super::membership::Peer;
use super::message::convert_from_raft_entry;
use super::{Consensus, DiskWrite, EntryId, Envelope, HardState, PeerMessage, PendingWrite};
use crate::entry::Entry;

impl Consensus {
    pub(super) fn step_raft(&mut self, message: Message) {
        // The library returns errors only for proposals, which do not pass through here.
        self.raft.step(message).expect("the message is not a proposal");
        self.collect_raft_output();
    }

    pub(super) fn collect_raft_output(&mut self) {
        self.write_hard_state();
        // The library scans unapplied entries for configuration changes. `can_campaign` covers that.
        self.raft.raft_log.applied = self.raft.raft_log.committed;
        self.write_new_entries();
        for message in std::mem::take(&mut self.raft.msgs) {
            self.send_raft_message(message);
        }
    }

    pub(super) fn write_hard_state(&mut self) {
        // Following a leader uses up the vote, which an earlier incarnation may have given in this term.
        if self.raft.vote == raft::INVALID_ID {
            self.raft.vote = self.raft.leader_id;
        }
        let hard_state = HardState { term: self.raft.term, vote: self.raft.vote };
        if hard_state != self.written_hard_state {
            self.written_hard_state = hard_state;
            self.push_write(DiskWrite::SetHardState(hard_state), PendingWrite::default());
            self.is_leader_presumed_dead &= hard_state.vote == raft::INVALID_ID;
        }
    }

    fn write_new_entries(&mut self) {
        let unstable_entries = self.raft.raft_log.unstable_entries().iter().cloned();
        let entries: Vec<Entry> = unstable_entries.map(convert_from_raft_entry).collect();
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else { return };
        let previous = EntryId { index: first.index - 1, term: self.get_entry_term(first.index - 1) };
        self.raft.raft_log.stable_entries(last.index, last.term);
        let commit_index = self.raft.raft_log.committed;
        let pending_write = PendingWrite {
            commit_index,
            last_entry: Some(EntryId { index: last.index, term: last.term }),
            byte_count: entries.iter().map(|entry| entry.payload.len()).sum(),
            messages: Vec::new(),
        };
        entries.iter().for_each(|entry| self.raft.mut_store().append(entry.clone()));
        let is_sole_copy = self.is_leader() && self.membership.len() == 1;
        if self.is_sole_copy.replace(is_sole_copy) != Some(is_sole_copy) {
            self.push_write(DiskWrite::SetSoleCopy(is_sole_copy), PendingWrite::default());
        }
        self.written_commit_index = commit_index;
        self.push_write(DiskWrite::Append { previous, entries, commit_index }, pending_write);
    }

    pub(super) fn push_write(&mut self, write: DiskWrite, pending_write: PendingWrite) {
        self.unsynced_bytes += pending_write.byte_count;
        self.output.writes.push(write);
        self.pending_writes.push_back(pending_write);
    }

    fn send_raft_message(&mut self, message: Message) {
        let (kind, to, term) = (message.get_msg_type(), message.to, message.term);
        let is_replication =
            matches!(kind, MessageType::MsgAppend | MessageType::MsgHeartbeat | MessageType::MsgSnapshot);
        let is_receiver = |peer: &Peer| to == if is_replication { peer.get_replication_id() } else { peer.voter_id };
        let Some(peer_index) = self.peers.iter().position(is_receiver) else { return };
        if kind == MessageType::MsgAppend {
            let announced_index = std::mem::replace(&mut self.peers[peer_index].announced_commit_index, message.commit);
            let is_replicating = self.raft.prs().get(to).is_some_and(|peer| peer.state == ProgressState::Replicate);
            if message.entries.is_empty() && is_replicating && message.commit > announced_index {
                let committed = EntryId { index: message.commit, term: self.get_entry_term(message.commit) };
                return self.send_in_term(peer_index, term, PeerMessage::Committed(committed));
            }
        }
        if let Some(message) = PeerMessage::from_raft(message, self.raft.store().get_checkpoint()) {
            self.send_in_term(peer_index, term, message);
        }
        if kind == MessageType::MsgSnapshot {
            // Probing resumes at the next heartbeat, and sends the checkpoint again if it was lost.
            self.step_raft(Message { msg_type: MessageType::MsgSnapStatus, from: to, ..Default::default() });
        }
    }

    /// On a follower: passes `report` to the leader, if the leader may be slow in it.
    pub fn relay_health_report(&mut self, report: HealthReport) {
        let Some(peer_index) = self.peers.iter().position(|peer| peer.voter_id == self.raft.leader_id) else { return };
        let leader = &self.peers[peer_index].name;
        if report.log_nodes.iter().any(|(name, latency_ms)| name == leader && *latency_ms >= MIN_SLOW_LATENCY_MS) {
            self.send(peer_index, PeerMessage::RelayedHealthReport(report));
        }
    }

    pub(super) fn send(&mut self, peer_index: usize, message: PeerMessage) {
        self.send_in_term(peer_index, self.raft.term, message);
    }

    pub(super) fn send_in_term(&mut self, peer_index: usize, term: u64, message: PeerMessage) {
        let peer = &self.peers[peer_index];
        let queue = match self.pending_writes.back_mut() {
            Some(write) if message.needs_sync() => &mut write.messages,
            _ => &mut self.output.messages,
        };
        let envelope = Envelope {
            from: self.name.clone(),
            from_incarnation: self.incarnation,
            to_incarnation: peer.incarnation,
            is_confirmed: self.is_confirmed,
            is_registered: self.registration == super::Registration::Complete,
            is_disk_full: self.is_disk_full,
            free_bytes: self.free_bytes,
            commit_index: self.raft.raft_log.committed,
            term,
            message,
        };
        queue.push((peer.name.clone(), envelope));
    }
}
