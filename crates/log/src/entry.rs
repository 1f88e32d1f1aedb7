//! Raft entries. One entry holds a batch of records or a membership.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waterline_types::{Lsn, NodeName, Record, Result, error};

const TAG_MEMBERSHIP: u8 = 1;
const TAG_RECORDS: u8 = 2;
const TAG_RECORDS_LZ4: u8 = 3;

/// Batches below this size gain too little from compression.
const MIN_COMPRESSED_BYTES: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub index: u64,
    pub term: u64,
    /// An encoded [`Payload`].
    pub payload: Bytes,
}

/// Identifies one run of a log node's process. Drawn at random, and never 0.
pub type Incarnation = u64;

/// The voting log nodes, each with its last confirmed incarnation.
pub type Membership = BTreeMap<NodeName, Option<Incarnation>>;

/// The state that replaces the entries up to and including `index`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub index: u64,
    pub term: u64,
    pub membership: Membership,
    /// An encoded `ControlState`. Empty at index 0.
    pub state: Bytes,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Payload {
    /// The first entry of a leader's term.
    Empty,
    Membership(Membership),
    /// Records with consecutive LSNs.
    Records {
        first_lsn: Lsn,
        records: Vec<Record>,
    },
}

impl Payload {
    pub fn decode(payload: &[u8]) -> Result<Self> {
        let Some((&tag, body)) = payload.split_first() else { return Ok(Self::Empty) };
        if tag == TAG_MEMBERSHIP {
            return Ok(Self::Membership(postcard::from_bytes(body)?));
        }
        let ((first_lsn, record_count), body) = postcard::take_from_bytes::<(Lsn, usize)>(body)?;
        let records = match tag {
            TAG_RECORDS => decode_records(body, record_count)?,
            TAG_RECORDS_LZ4 => {
                let decompressed = lz4_flex::decompress_size_prepended(body)
                    .map_err(|cause| error!(Corrupt, "batch at LSN {first_lsn} does not decompress: {cause}"))?;
                decode_records(&decompressed, record_count)?
            }
            _ => return Err(error!(Corrupt, "entry has the unknown payload tag {tag}")),
        };
        Ok(Self::Records { first_lsn, records })
    }

    /// Decodes `payload` only if it is a membership.
    pub fn decode_membership(payload: &[u8]) -> Result<Option<Membership>> {
        match payload.split_first() {
            Some((&TAG_MEMBERSHIP, body)) => Ok(Some(postcard::from_bytes(body)?)),
            _ => Ok(None),
        }
    }

    pub fn encode_membership(membership: &Membership) -> Bytes {
        append_encoded(membership, vec![TAG_MEMBERSHIP]).into()
    }
}

fn decode_records(mut body: &[u8], record_count: usize) -> Result<Vec<Record>> {
    let mut records = Vec::with_capacity(record_count.min(body.len()));
    for _ in 0..record_count {
        let (record, rest) = postcard::take_from_bytes(body)?;
        records.push(record);
        body = rest;
    }
    Ok(records)
}

pub(crate) fn append_encoded(value: &impl Serialize, buffer: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, buffer).expect("encoding into a vector cannot fail")
}

/// Builds the payload of a batch of records.
#[derive(Debug, Default)]
pub struct BatchEncoder {
    body: Vec<u8>,
    record_count: usize,
}

impl BatchEncoder {
    /// Appends `record` and returns its encoded size.
    pub fn push(&mut self, record: &Record) -> usize {
        let previous_size = self.body.len();
        self.body = append_encoded(record, std::mem::take(&mut self.body));
        self.record_count += 1;
        self.body.len() - previous_size
    }

    pub fn get_byte_count(&self) -> usize {
        self.body.len()
    }

    /// Returns the payload and leaves the encoder empty.
    pub fn finish(&mut self, first_lsn: Lsn) -> Bytes {
        let compressed = (self.body.len() >= MIN_COMPRESSED_BYTES)
            .then(|| lz4_flex::compress_prepend_size(&self.body))
            .filter(|compressed| compressed.len() < self.body.len());
        let (tag, body) = compressed.as_ref().map_or((TAG_RECORDS, &self.body), |body| (TAG_RECORDS_LZ4, body));
        let mut payload = append_encoded(&(tag, first_lsn, self.record_count), Vec::with_capacity(body.len() + 16));
        payload.extend_from_slice(body);
        self.body.clear();
        self.record_count = 0;
        payload.into()
    }
}
