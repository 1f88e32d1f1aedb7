//! Raft entries. One entry holds a batch of records or a membership.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waterline_protocol::batch::BatchHeader;
use waterline_types::versions::{check_readable_version, decode_payload};
use waterline_types::{ControlState, NodeName, Result};

use crate::control_section::split_payload;

const TAG_MEMBERSHIP: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub index: u64,
    pub term: u64,
    /// An encoded [`Payload`].
    pub payload: Bytes,
}

/// Identifies one run of a log node's process. A hash of its location and random bits, and never 0.
pub type Incarnation = u64;

/// The voting log nodes, each with its last confirmed incarnation.
pub type Membership = BTreeMap<NodeName, Option<Incarnation>>;

/// The state that replaces the entries up to and including `index`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub index: u64,
    pub term: u64,
    pub membership: Membership,
    /// A format version and a `ControlState` in that format. Empty at index 0.
    pub state: Bytes,
}

impl Checkpoint {
    pub fn encode_state(state: &ControlState) -> Bytes {
        append_encoded(&(state.version, state), Vec::new()).into()
    }

    pub fn decode_state(&self) -> Result<ControlState> {
        if self.index == 0 {
            return Ok(ControlState::default());
        }
        let (version, payload) = postcard::take_from_bytes(&self.state)?;
        check_readable_version("the log's checkpoint", version)?;
        Ok(decode_payload(version, payload)?)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Payload {
    /// The first entry of a leader's term, or the one after a change of the members.
    Empty,
    Membership(Membership),
    /// Records with consecutive LSNs, in the format of [`waterline_protocol::batch`]. A
    /// [control section](crate::control_section) may precede them.
    Batch(BatchHeader),
}

impl Payload {
    pub fn decode(payload: &[u8]) -> Result<Self> {
        Ok(match payload.split_first() {
            None => Self::Empty,
            Some((&TAG_MEMBERSHIP, body)) => Self::Membership(postcard::from_bytes(body)?),
            Some(_) => Self::Batch(BatchHeader::decode(split_payload(payload)?.1)?.0),
        })
    }

    pub fn encode_membership(membership: &Membership) -> Bytes {
        append_encoded(membership, vec![TAG_MEMBERSHIP]).into()
    }
}

pub(crate) fn append_encoded(value: &impl Serialize, mut buffer: Vec<u8>) -> Vec<u8> {
    postcard::to_io(value, &mut buffer).expect("encoding into a vector cannot fail");
    buffer
}
