//! Requests to the log leader for the values of sequences that ascend across the cluster.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use waterline_types::record::{SequenceDefinition, SequenceRange, SequenceState};
use waterline_types::{Lsn, Result, SequenceId};

/// Applies `returns`, and then answers each of `requests` in order. A deposed leader may answer too, so clients use
/// [`crate::LogClient::take_sequence_values`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TakeSequenceValues {
    pub returns: Vec<SequenceReturn>,
    pub requests: Vec<SequenceRequest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SequenceGrants {
    /// The term of the node that answered.
    pub term: u64,
    pub grants: Vec<Result<SequenceGrant>>,
}

/// Requests up to `count` consecutive values. Fails with `SerializationFailure` if `sequence` does not exist.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SequenceRequest {
    pub sequence: SequenceId,
    pub definition: SequenceDefinition,
    pub count: u32,
}

/// Unique among the grants of all leaders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantId {
    pub term: u64,
    pub number: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SequenceGrant {
    pub id: GrantId,
    /// The sequence's previous grant, if `range` continues it.
    pub previous_id: Option<GrantId>,
    /// A state in which `range.first` is the next value.
    pub initial_state: SequenceState,
    pub range: SequenceRange,
    /// Every transaction that committed at or below this position took its values before the grant.
    pub lsn: Lsn,
}

/// Sets `sequence` back to `state`, unless another grant has followed `last_grant`.
///
/// All values after `state` must have been granted to the sender, which must never use them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SequenceReturn {
    pub sequence: SequenceId,
    pub last_grant: GrantId,
    pub state: SequenceState,
}

/// Read index: returns the state of every sequence, without the values that the leader has only reserved.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetSequenceStates;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SequenceStates {
    pub version: SequenceStatesVersion,
    pub states: BTreeMap<SequenceId, SequenceState>,
}

/// Orders the replies to [`GetSequenceStates`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SequenceStatesVersion {
    pub term: u64,
    pub lsn: Lsn,
    /// The number of grants and returns in `term`.
    pub change_count: u64,
}
