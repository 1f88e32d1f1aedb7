//! The statements that a compute node sends to a query server, and the encoding of their rows.
//!
//! The request is the body of a Flight action whose bearer token is the cluster secret. Each result of the action has whole
//! rows. A value is a little-endian `u32` length, or `NULL_LENGTH`, and then one of:
//!
//! - the 8 little-endian bytes of the datum, for a type that PostgreSQL passes by value;
//! - the text of a `numeric` or of a JSON value, or the label of an enum;
//! - the bytes that PostgreSQL holds in memory, without a length header.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use waterline_types::{Lsn, TableId};

/// A change of the row encoding needs another name. So does one of the request, except for a new last field that a server may ignore.
pub const RUN_ACTION: &str = "run-offloaded-statement";
/// Succeeds if the query server reaches the log, the object store and a page server of every shard.
pub const PROBE_ACTION: &str = "probe";
/// In the SQL of a request, the tables of this schema are named by their ids.
pub const TABLE_ID_SCHEMA: &str = "storage";

/// A reply has this header if its server keeps the statement's partial aggregates, or would on a repetition.
pub const INCREMENTAL_HEADER: &str = "is-incremental";

/// Starts the message of a statement that has reached its `max_wait`.
pub const NOT_ADMITTED_MESSAGE: &str = "the statement was not admitted";

const NULL_LENGTH: u32 = u32::MAX;

/// PostgreSQL has checked the privileges, and `sql` includes the conditions of row security.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OffloadRequest {
    pub sql: String,
    pub lsn: Lsn,
    pub database: String,
    pub time_zone: String,
    /// The tables in PostgreSQL's plan. Other partitions are not read.
    pub tables: Vec<PlannedTable>,
    /// The base type of each result column.
    pub result_type_oids: Vec<u32>,
    /// Nodes of format 5 neither send nor read it. They use the default.
    pub queueing: Option<Queueing>,
}

impl OffloadRequest {
    pub fn decode(body: &[u8]) -> postcard::Result<Self> {
        // A zero byte encodes `None`, and trailing bytes are ignored.
        postcard::from_bytes(&[body, &[0]].concat())
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Queueing {
    /// The query server divides its capacity among the roles.
    pub role_oid: u32,
    /// Limits the sum of the statement's waits for admission.
    pub max_wait: Duration,
}

impl Default for Queueing {
    fn default() -> Self {
        Self { role_oid: 0, max_wait: Duration::from_secs(10) }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PlannedTable {
    pub id: TableId,
    pub is_partition: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum OffloadReply {
    Rows(bytes::Bytes),
    Finished {
        node_name: String,
    },
    /// The cluster has no query server.
    NotConfigured,
    /// Every query server is down or, after `Rows`, the one that ran the statement. The caller must discard those rows.
    Unavailable,
    /// The statement has waited for its `max_wait`, or for the default on a server of format 5.
    NotAdmitted,
    /// The caller must discard the rows so far, and run the statement itself. The message may contain values of any row.
    Failed(String),
}

pub fn append_value(output: &mut Vec<u8>, value: Option<&[u8]>) {
    output.extend(value.map_or(NULL_LENGTH, |bytes| bytes.len() as u32).to_le_bytes());
    output.extend_from_slice(value.unwrap_or_default());
}

/// Removes the first value from `input`. Returns `None` if `input` is truncated.
pub fn take_value<'a>(input: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match u32::from_le_bytes(input.split_off(..size_of::<u32>())?.try_into().ok()?) {
        NULL_LENGTH => Some(None),
        length => input.split_off(..length as usize).map(Some),
    }
}
