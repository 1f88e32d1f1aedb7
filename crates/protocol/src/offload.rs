//! The statements that a compute node sends to a query server, and the encoding of their rows.
//!
//! The request is the body of a Flight action whose bearer token is the cluster secret. Each result of the action has whole
//! rows. A value is a little-endian `u32` length, or `NULL_LENGTH`, and then one of:
//!
//! - the 8 little-endian bytes of the datum, for a type that PostgreSQL passes by value;
//! - the text of a `numeric` or the label of an enum;
//! - the bytes that PostgreSQL holds in memory, without a length header.

use serde::{Deserialize, Serialize};
use waterline_types::{Lsn, TableId};

/// A change of the request or of the row encoding needs another name.
pub const RUN_ACTION: &str = "run-offloaded-statement";
/// Succeeds if the query server reaches the log, the object store and a page server of every shard.
pub const PROBE_ACTION: &str = "probe";
/// In the SQL of a request, the tables of this schema are named by their ids.
pub const TABLE_ID_SCHEMA: &str = "storage";

const NULL_LENGTH: u32 = u32::MAX;

/// PostgreSQL has checked the privileges, and `sql` includes the conditions of row security.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OffloadRequest {
    pub sql: String,
    pub lsn: Lsn,
    pub database: String,
    pub time_zone: String,
    /// The tables in PostgreSQL's plan. Other partitions are not read.
    pub tables: Vec<PlannedTable>,
    /// The base type of each result column.
    pub result_type_oids: Vec<u32>,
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
    /// Every query server is down, so the caller must run the statement itself.
    Unavailable,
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
