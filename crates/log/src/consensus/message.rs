//! Messages between log nodes, and their translation to and from those of the Raft library.

use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};
use waterline_protocol::health::HealthReport;
use waterline_types::NodeName;

use crate::entry::{Checkpoint, Entry, Incarnation};

/// A message from one incarnation to another. Any other incarnation of the receiver discards it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub from: NodeName,
    pub from_incarnation: Incarnation,
    /// 0 if the sender has not heard from the receiver yet.
    pub to_incarnation: Incarnation,
    /// Whether the sender was confirmed when it made the message.
    pub is_confirmed: bool,
    /// Whether the sender's registration in the member registry was complete.
    pub is_registered: bool,
    /// Whether the sender's file system has no space for another segment.
    pub is_disk_full: bool,
    /// The size of the entries that it can take at once.
    pub free_bytes: u64,
    /// The sender's own. That in a leader's message stops at what the receiver has acknowledged.
    pub commit_index: u64,
    pub term: u64,
    pub message: PeerMessage,
}

/// The index and term of an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryId {
    pub index: u64,
    pub term: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    /// Announces the sender's incarnation.
    Hello,
    VoteRequest {
        is_pre_vote: bool,
        is_transfer: bool,
        last: EntryId,
        committed: EntryId,
    },
    VoteResponse {
        is_pre_vote: bool,
        is_granted: bool,
        committed: EntryId,
    },
    Append {
        previous: EntryId,
        entries: Vec<Entry>,
        commit_index: u64,
    },
    AppendAccepted {
        index: u64,
    },
    AppendRejected {
        index: u64,
        hint: EntryId,
    },
    /// Announces a commit. Unlike an empty `Append`, it has no response.
    Committed(EntryId),
    InstallCheckpoint(Checkpoint),
    Heartbeat {
        commit_index: u64,
    },
    HeartbeatResponse,
    /// Asks the receiver to campaign at once.
    TimeoutNow,
    ReadProbe {
        round: u64,
    },
    ReadProbeResponse {
        round: u64,
    },
    /// Asks for a `Hello`.
    Ping,
    /// The leader's reply to a vote request of a node that has missed its removal. It changes only that node's status.
    NotMember,
    /// From a client that may not reach the leader itself. Consensus ignores it.
    RelayedHealthReport(HealthReport),
}

impl PeerMessage {
    /// Whether the message vouches for the sender's disk, and so waits for the writes that precede it.
    pub(super) fn needs_sync(&self) -> bool {
        matches!(
            self,
            Self::VoteRequest { is_pre_vote: false, .. }
                | Self::VoteResponse { is_pre_vote: false, .. }
                | Self::AppendAccepted { .. }
        )
    }

    /// `checkpoint` is the one that a snapshot message refers to.
    pub(super) fn from_raft(mut message: eraftpb::Message, checkpoint: &Checkpoint) -> Option<Self> {
        let entry_id = EntryId { index: message.index, term: message.log_term };
        let committed = EntryId { index: message.commit, term: message.commit_term };
        let kind = message.get_msg_type();
        let is_pre_vote = matches!(kind, MessageType::MsgRequestPreVote | MessageType::MsgRequestPreVoteResponse);
        Some(match kind {
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => {
                let is_transfer = message.context == raft::CAMPAIGN_TRANSFER;
                Self::VoteRequest { is_pre_vote, is_transfer, last: entry_id, committed }
            }
            MessageType::MsgRequestVoteResponse | MessageType::MsgRequestPreVoteResponse => {
                Self::VoteResponse { is_pre_vote, is_granted: !message.reject, committed }
            }
            MessageType::MsgAppend => {
                let entries = message.take_entries().into_iter().map(convert_from_raft_entry).collect();
                Self::Append { previous: entry_id, entries, commit_index: message.commit }
            }
            MessageType::MsgAppendResponse if message.reject => {
                let hint = EntryId { index: message.reject_hint, term: message.log_term };
                Self::AppendRejected { index: message.index, hint }
            }
            MessageType::MsgAppendResponse => Self::AppendAccepted { index: message.index },
            MessageType::MsgSnapshot => Self::InstallCheckpoint(checkpoint.clone()),
            MessageType::MsgHeartbeat => Self::Heartbeat { commit_index: message.commit },
            MessageType::MsgHeartbeatResponse => Self::HeartbeatResponse,
            MessageType::MsgTimeoutNow => Self::TimeoutNow,
            _ => return None,
        })
    }

    /// Returns `None` for the messages that the library does not handle. A snapshot's metadata is left to the caller.
    pub(super) fn into_raft(self, from: u64, term: u64) -> Option<eraftpb::Message> {
        let mut message = eraftpb::Message { from, term, ..Default::default() };
        message.msg_type = match self {
            Self::VoteRequest { is_pre_vote, is_transfer, last, .. } => {
                (message.index, message.log_term) = (last.index, last.term);
                if is_transfer {
                    message.context = raft::CAMPAIGN_TRANSFER.into();
                }
                if is_pre_vote { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote }
            }
            Self::VoteResponse { is_pre_vote, is_granted, .. } => {
                message.reject = !is_granted;
                if is_pre_vote { MessageType::MsgRequestPreVoteResponse } else { MessageType::MsgRequestVoteResponse }
            }
            Self::Append { previous, entries, commit_index } => {
                (message.index, message.log_term, message.commit) = (previous.index, previous.term, commit_index);
                message.entries = entries.into_iter().map(convert_to_raft_entry).collect();
                MessageType::MsgAppend
            }
            Self::AppendAccepted { index } => {
                message.index = index;
                MessageType::MsgAppendResponse
            }
            Self::AppendRejected { index, hint } => {
                (message.index, message.reject) = (index, true);
                (message.reject_hint, message.log_term) = (hint.index, hint.term);
                MessageType::MsgAppendResponse
            }
            Self::InstallCheckpoint(_) => MessageType::MsgSnapshot,
            Self::Heartbeat { commit_index } => {
                message.commit = commit_index;
                MessageType::MsgHeartbeat
            }
            Self::HeartbeatResponse => MessageType::MsgHeartbeatResponse,
            Self::TimeoutNow => MessageType::MsgTimeoutNow,
            Self::Hello
            | Self::Ping
            | Self::NotMember
            | Self::RelayedHealthReport(_)
            | Self::Committed(_)
            | Self::ReadProbe { .. }
            | Self::ReadProbeResponse { .. } => {
                return None;
            }
        };
        Some(message)
    }
}

pub(super) fn convert_to_raft_entry(entry: Entry) -> eraftpb::Entry {
    eraftpb::Entry { index: entry.index, term: entry.term, data: entry.payload, ..Default::default() }
}

pub(super) fn convert_from_raft_entry(entry: eraftpb::Entry) -> Entry {
    Entry { index: entry.index, term: entry.term, payload: entry.data }
}
