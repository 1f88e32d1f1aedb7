//! The plan of a SELECT by primary key, which a backend certifies and the gateway executes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waterline_types::{Lsn, SortOrder, TableId};

use crate::dispatch::DetachedBlock;

/// Applies to sessions with the login and the settings of the one that requested it.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadPlan {
    /// The analysis and the privilege checks saw every catalog change at or below this position.
    pub schema_lsn: Lsn,
    /// The proxy holds ACCESS SHARE on the table while the block table has this generation.
    pub lock_generation: u64,
    pub database_oid: u32,
    pub relation_oid: u32,
    /// The primary key, unless `track_counts` is off.
    pub counted_index_oid: Option<u32>,
    pub table: TableId,
    /// The parameters of a Bind message, or the literals of a simple query. Each is an operand of `key` or `limit`.
    pub argument_count: usize,
    pub key: Vec<(Operand, SortOrder)>,
    pub limit: Option<Operand>,
    pub columns: Vec<ResultColumn>,
    /// The session's time zone, if a column needs it: ascending Unix times, each with the seconds east of UTC from then on.
    /// The last time only ends the range.
    pub zone_offsets: Vec<(i64, i32)>,
    /// The state of a block after this read as its first statement. `None` if the session's blocks do not detach.
    pub initial_block: Option<DetachedBlock>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Operand {
    Constant(i64),
    Argument { index: usize, value_type: ValueType },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ResultColumn {
    /// In the stored row.
    pub position: usize,
    pub value_type: ValueType,
    /// See `waterline_types::Column::missing_value`.
    pub missing_value: Bytes,
    /// The column's fields of a RowDescription message, without the format code.
    pub description: Bytes,
}

/// The built-in types whose output the gateway can produce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ValueType {
    Boolean,
    Integer {
        byte_count: usize,
    },
    Float32,
    Float64,
    /// `scale` applies to a value that is stored as an integer.
    Numeric {
        scale: u8,
    },
    Date,
    Time,
    Timestamp,
    TimestampTz,
    Uuid,
    Text,
    Jsonb,
    Bytea,
}
