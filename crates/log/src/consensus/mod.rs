//! Raft on the core of `raft-rs`, made safe against disks that return old or empty.
//!
//! Each process start draws an incarnation and is *unconfirmed*: it may have forgotten entries and votes. The leader
//! logs the incarnation in a membership entry, which commits without the node's help. The node is confirmed when it
//! applies that entry. Until then its acknowledgements do not count, and its vote counts only in a unanimous election.
//!
//! A forgotten vote cannot complete a quorum: any majority contains a node that stored the membership entry, and that
//! node votes only for candidates that had the entry, and so started their campaign after the old incarnation ended.
//! `docs/internals/log.md` has the full argument.
//!
//! This is a state machine without I/O or clocks. The caller delivers ticks and messages, performs the disk writes in
//! order, and reports them with [`Consensus::confirm_writes`].

mod election;
mod entry_log;
mod first_election;
mod membership;
mod message;
mod non_members;
mod output;
mod receive;
mod registration;
mod standby;
mod status;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use raft::Raft;
use raft::eraftpb::{self, Message};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};
use waterline_columnar::manifest::registry::MembershipPlan;
use waterline_protocol::log::{ReadQuorum, TermReport};
use waterline_types::{NodeName, Result};

use self::election::Ballot;
pub use self::election::is_election_won;
use self::entry_log::EntryLog;
pub use self::entry_log::EntrySource;
use self::first_election::FirstElection;
use self::membership::{Peer, get_voter_id};
pub use self::message::{EntryId, Envelope, PeerMessage};
pub use self::non_members::NON_MEMBER_CHECK_TICKS;
pub use self::registration::{RESTORED_INDEX, Registration, build_incarnation};
pub use self::status::MemberStatus;
use crate::entry::{Checkpoint, Entry, Incarnation, Membership, Payload};

/// The interval at which the caller ticks.
pub const TICK_MS: u64 = 20;
const HEARTBEAT_TICKS: usize = 3;
/// A follower campaigns after 1 to 1.5 times this silence, and a leader steps down after as long without a quorum.
pub const ELECTION_TICKS: usize = 24;
const MAX_APPEND_BYTES: u64 = 1 << 20;
const MAX_INFLIGHT_APPENDS: usize = 64;
/// A follower that lacks this many committed entries is catching up.
const CATCH_UP_ENTRY_COUNT: u64 = 256;
/// Its appends are full. More of them would queue on the leader's link ahead of the other follower's.
const MAX_INFLIGHT_CATCH_UP_APPENDS: usize = 4;
/// A node accepts no more entries while this much is waiting for its disk.
const MAX_UNSYNCED_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    pub term: u64,
    pub vote: u64,
}

/// What a node found on its disk.
#[derive(Clone, Debug, Default)]
pub struct RecoveredLog {
    pub hard_state: HardState,
    pub checkpoint: Checkpoint,
    /// The first entry of each term above the checkpoint.
    pub term_starts: Vec<EntryId>,
    pub last_index: u64,
    pub commit_index: u64,
}

#[derive(Clone, Debug)]
pub enum DiskWrite {
    SetHardState(HardState),
    /// Replaces the entries after `previous`.
    Append {
        previous: EntryId,
        entries: Vec<Entry>,
        commit_index: u64,
    },
    /// Replaces the whole log.
    InstallCheckpoint(Checkpoint),
    /// Drops the entries that the checkpoint covers.
    Truncate(Checkpoint),
    /// Lets a later truncation delete every current entry, and erases the truncated entries that reused files hold.
    EndSegment,
    /// Whether no other node stores the following appends. Recovery must then never drop one that was confirmed.
    SetSoleCopy(bool),
}

#[derive(Debug, Default)]
pub struct ConsensusOutput {
    pub messages: Vec<(NodeName, Envelope)>,
    pub writes: Vec<DiskWrite>,
}

/// The next step of the committed log.
#[derive(Debug)]
pub enum Committed {
    Checkpoint(Checkpoint),
    Entries(Vec<Entry>),
}

pub struct ConsensusOptions {
    pub name: NodeName,
    /// Also seeds the election timeouts.
    pub incarnation: Incarnation,
    /// The log nodes of the configuration, except standbys. They are the members of a new cluster, and the log overrides them.
    pub initial_members: Vec<NodeName>,
    pub cache_bytes: usize,
}

/// A write that the caller has not confirmed yet.
#[derive(Debug, Default)]
struct PendingWrite {
    last_entry: Option<EntryId>,
    /// The commit index that the write stores, or 0.
    commit_index: u64,
    byte_count: usize,
    /// Sent once this write is durable.
    messages: Vec<(NodeName, Envelope)>,
}

pub struct Consensus {
    name: NodeName,
    incarnation: Incarnation,
    is_confirmed: bool,
    has_accepted_data_loss_risk: bool,
    registration: Registration,
    has_peer_had_leader: bool,
    is_campaign_permitted: bool,
    is_disk_full: bool,
    free_bytes: u64,
    raft: Raft<EntryLog>,
    /// As of `applied_index`.
    membership: Membership,
    /// A unanimous election needs these too, members or not.
    configured_nodes: Vec<NodeName>,
    has_standby: bool,
    peers: Vec<Peer>,
    /// The last entry that was handed to the caller as committed.
    applied_index: u64,
    /// On the leader: the last membership entry that it proposed.
    last_membership_index: u64,
    /// The last applied entry that has added or removed a member.
    member_change_index: u64,
    /// On the leader: the memberships for the member registry, with the committed one first.
    plan: MembershipPlan,
    is_plan_recorded: bool,
    ballot: Ballot,
    first_election: FirstElection,
    random: SmallRng,
    /// The current timeouts in ticks: without a live leader, and with one.
    election_timeouts: (usize, usize),
    is_leader_presumed_dead: bool,
    /// Whether a campaign of this node has timed out since it last knew a leader.
    has_failed_campaign: bool,
    /// The ticks for which the last [`PeerMessage::NotMember`] is still reported.
    non_member_ticks: usize,
    /// A leadership transfer that waits until this node can campaign.
    deferred_timeout: Option<Message>,
    /// On a follower: an index that its leader has committed, and the ticks for which this node has lacked it.
    awaited_commit: Option<(u64, u64)>,
    /// The last read round that this node started.
    read_round: u64,
    written_hard_state: HardState,
    /// That of the last [`DiskWrite::Append`].
    written_commit_index: u64,
    /// That of the last confirmed one.
    synced_commit_index: u64,
    /// The last [`DiskWrite::SetSoleCopy`].
    is_sole_copy: Option<bool>,
    pending_writes: VecDeque<PendingWrite>,
    unsynced_bytes: usize,
    cache_bytes: usize,
    output: ConsensusOutput,
}

impl Consensus {
    pub fn new(options: ConsensusOptions, mut recovered: RecoveredLog, source: Arc<dyn EntrySource>) -> Self {
        if recovered.checkpoint.index == 0 {
            recovered.checkpoint.membership = options.initial_members.iter().map(|name| (name.clone(), None)).collect();
        }
        let last_term = recovered.term_starts.last().map_or(recovered.checkpoint.term, |start| start.term);
        if recovered.hard_state.term < last_term {
            recovered.hard_state = HardState { term: last_term, vote: get_voter_id(&options.name) };
        }
        let config = raft::Config {
            election_tick: ELECTION_TICKS,
            heartbeat_tick: HEARTBEAT_TICKS,
            max_size_per_msg: MAX_APPEND_BYTES,
            max_inflight_msgs: MAX_INFLIGHT_APPENDS,
            check_quorum: true,
            pre_vote: true,
            ..raft::Config::new(get_voter_id(&options.name))
        };
        let (hard_state, commit_index) = (recovered.hard_state, recovered.commit_index);
        let membership = recovered.checkpoint.membership.clone();
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut raft = Raft::new(&config, EntryLog::new(recovered, source), &logger).expect("the constants are valid");
        raft.raft_log.commit_to(commit_index);
        let mut consensus = Self {
            name: options.name,
            incarnation: options.incarnation,
            is_confirmed: false,
            has_accepted_data_loss_risk: false,
            registration: Registration::Pending,
            has_peer_had_leader: false,
            is_campaign_permitted: true,
            is_disk_full: false,
            free_bytes: u64::MAX,
            raft,
            membership,
            configured_nodes: options.initial_members,
            has_standby: false,
            peers: Vec::new(),
            applied_index: 0,
            last_membership_index: 0,
            member_change_index: 0,
            plan: MembershipPlan::default(),
            is_plan_recorded: false,
            ballot: Ballot::default(),
            first_election: FirstElection::default(),
            random: SmallRng::seed_from_u64(options.incarnation),
            election_timeouts: (0, 0),
            is_leader_presumed_dead: true,
            has_failed_campaign: false,
            non_member_ticks: 0,
            deferred_timeout: None,
            awaited_commit: None,
            read_round: 0,
            written_hard_state: hard_state,
            written_commit_index: commit_index,
            synced_commit_index: commit_index,
            is_sole_copy: None,
            pending_writes: VecDeque::new(),
            unsynced_bytes: 0,
            cache_bytes: options.cache_bytes,
            output: ConsensusOutput::default(),
        };
        consensus.randomize_election_timeouts();
        consensus.register_members();
        (0..consensus.peers.len()).for_each(|peer_index| consensus.send(peer_index, PeerMessage::Hello));
        consensus.collect_raft_output();
        consensus
    }

    pub fn tick(&mut self) {
        self.raft.mut_store().reset_disk_read_budget();
        for peer in &mut self.peers {
            peer.ticks_since_message = peer.ticks_since_message.saturating_add(1);
            peer.joining_target.iter_mut().for_each(|(_, tick_count)| *tick_count += 1);
        }
        self.first_election.tick();
        self.non_member_ticks = self.non_member_ticks.saturating_sub(1);
        self.has_failed_campaign &= self.raft.leader_id == raft::INVALID_ID;
        let awaited_commit =
            self.awaited_commit.filter(|&(index, _)| index > self.raft.raft_log.committed && !self.is_leader());
        self.awaited_commit = awaited_commit.map(|(index, tick_count)| (index, tick_count + 1));
        self.count_unreachable_ticks();
        if !self.is_leader() {
            return self.tick_election();
        }
        self.limit_inflight_appends();
        self.raft.tick();
        self.collect_raft_output();
        self.prune_plan();
        self.propose_confirmations();
        self.persist_member_change();
        self.replace_dead_member();
        if self.is_leader() && (self.is_disk_full || self.is_disk_stalled()) {
            // Without a healthy follower, this node remains the best leader.
            let _ = self.transfer_leadership();
        }
        if self.is_leader() && self.get_confirmed_read_round() < self.read_round {
            self.broadcast_read_probe();
        }
    }

    fn limit_inflight_appends(&mut self) {
        let committed_index = self.raft.raft_log.committed;
        for (_, progress) in self.raft.mut_prs().iter_mut() {
            let is_catching_up = progress.matched + CATCH_UP_ENTRY_COUNT < committed_index;
            progress.ins.set_cap(if is_catching_up { MAX_INFLIGHT_CATCH_UP_APPENDS } else { MAX_INFLIGHT_APPENDS });
        }
    }

    /// Appends an entry and returns its index. Requires [`Self::can_propose`].
    pub fn propose(&mut self, payload: Bytes) -> u64 {
        self.propose_entries([payload])
    }

    /// The entries share a message and a sync. Returns the index of the last.
    pub fn propose_entries(&mut self, payloads: impl IntoIterator<Item = Bytes>) -> u64 {
        assert!(self.is_leader(), "only a leader proposes");
        let entries = payloads.into_iter().map(|data| eraftpb::Entry { data, ..Default::default() });
        let is_appended = self.raft.append_entry(&mut entries.collect::<Vec<_>>());
        assert!(is_appended, "the library has no limit on uncommitted entries");
        self.raft.bcast_append();
        self.collect_raft_output();
        self.get_last_index()
    }

    /// Reports that the oldest `write_count` unconfirmed writes are durable.
    pub fn confirm_writes(&mut self, write_count: usize) {
        for write in self.pending_writes.drain(..write_count) {
            self.unsynced_bytes -= write.byte_count;
            self.synced_commit_index = self.synced_commit_index.max(write.commit_index);
            self.output.messages.extend(write.messages);
            if let Some(entry) = write.last_entry {
                self.raft.on_persist_entries(entry.index, entry.term);
            }
        }
        self.collect_raft_output();
    }

    pub fn has_committed_entries(&self) -> bool {
        self.applied_index < self.raft.raft_log.committed
    }

    /// Returns the next part of the committed log, of about `max_bytes` at most. The caller must apply it.
    pub fn take_committed(&mut self, max_bytes: usize) -> Result<Option<Committed>> {
        if !self.has_committed_entries() {
            return Ok(None);
        }
        let log = self.raft.store();
        if self.applied_index < log.get_checkpoint().index {
            self.applied_index = log.get_checkpoint().index;
            return Ok(Some(Committed::Checkpoint(log.get_checkpoint().clone())));
        }
        let entries = log.read_entries(self.applied_index + 1, self.raft.raft_log.committed + 1, max_bytes)?;
        for entry in &entries {
            self.applied_index = entry.index;
            if let Payload::Membership(membership) = Payload::decode(&entry.payload)? {
                if membership.len() < self.membership.len() {
                    waterline_types::fail_points::pause_if_enabled("log_member_removal");
                }
                if !membership.keys().eq(self.membership.keys()) {
                    self.member_change_index = entry.index;
                }
                self.apply_membership(membership);
            }
        }
        self.collect_raft_output();
        Ok(Some(Committed::Entries(entries)))
    }

    /// Returns a checkpoint of `state`, which must reflect every entry taken so far.
    pub fn build_checkpoint(&self, state: Bytes) -> Checkpoint {
        let (index, term) = (self.applied_index, self.get_entry_term(self.applied_index));
        Checkpoint { index, term, membership: self.membership.clone(), state }
    }

    /// Drops the entries that `checkpoint` covers. Returns false if a later one was installed in the meantime.
    pub fn truncate_log(&mut self, checkpoint: &Checkpoint) -> bool {
        let is_newer = checkpoint.index > self.raft.store().get_checkpoint().index;
        if is_newer {
            self.raft.mut_store().truncate(checkpoint.clone());
            self.push_write(DiskWrite::Truncate(checkpoint.clone()), PendingWrite::default());
        }
        is_newer
    }

    pub fn end_segment(&mut self) {
        self.push_write(DiskWrite::EndSegment, PendingWrite::default());
    }

    pub fn set_campaign_permission(&mut self, is_permitted: bool) {
        self.is_campaign_permitted = is_permitted;
    }

    pub fn set_disk_space(&mut self, is_disk_full: bool, free_bytes: u64) {
        (self.is_disk_full, self.free_bytes) = (is_disk_full, free_bytes);
    }

    /// Returns the messages to send and the writes to perform. Fails if the disk could not be read.
    pub fn take_output(&mut self) -> Result<ConsensusOutput> {
        if self.can_campaign()
            && let Some(message) = self.deferred_timeout.take()
        {
            self.step_raft(message);
        }
        let (evictable_index, cache_bytes) = (self.applied_index.min(self.raft.raft_log.persisted), self.cache_bytes);
        self.raft.mut_store().evict_cache(evictable_index, cache_bytes);
        self.raft.mut_store().take_read_error().map_or_else(|| Ok(std::mem::take(&mut self.output)), Err)
    }

    /// Starts a round that proves this node was still the leader at some time after this call.
    pub fn start_read_round(&mut self) -> u64 {
        self.read_round += 1;
        self.broadcast_read_probe();
        self.read_round
    }

    /// Returns the last read round that a majority has acknowledged.
    pub fn get_confirmed_read_round(&self) -> u64 {
        let counted_peers = self.peers.iter().filter(|peer| peer.is_counted);
        let rounds = counted_peers.map(|peer| peer.acknowledged_read_round).chain([self.read_round]);
        let majority = raft::majority(self.membership.len());
        let is_confirmed = |&round: &u64| rounds.clone().filter(|&other| other >= round).count() >= majority;
        rounds.clone().filter(is_confirmed).max().unwrap_or(0)
    }

    /// Returns what confirms the applied position as a read position, if it is the committed position of a leader.
    pub fn get_read_quorum(&self) -> Option<ReadQuorum> {
        (self.is_established_leader() && !self.has_committed_entries()).then(|| ReadQuorum {
            term: self.raft.term,
            incarnations: self.peers.iter().filter(|peer| peer.is_counted).map(|peer| peer.incarnation).collect(),
            required_count: raft::majority(self.membership.len()) - 1,
        })
    }

    pub fn get_term_report(&self) -> TermReport {
        TermReport { incarnation: self.incarnation, term: self.raft.term }
    }

    fn broadcast_read_probe(&mut self) {
        for peer_index in 0..self.peers.len() {
            if self.peers[peer_index].is_counted {
                self.send(peer_index, PeerMessage::ReadProbe { round: self.read_round });
            }
        }
    }
}
