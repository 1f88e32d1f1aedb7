//! The change list of a transaction that writes published tables: what the change feed cannot derive from its writes.
//!
//! The writes of a commit are sorted, and have only the last version of each key. The list has the SQL operations in their
//! order. It refers to a new row that is among the writes, so no row is logged twice.

use serde::{Deserialize, Serialize};

use crate::{Result, TableId};

/// Names an immutable description of a published table, which compute nodes store with the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DescriptionId(pub u32);

/// Stored by variant index: append only.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change<'a> {
    /// `old_row` has the replica identity, with nulls in the other columns.
    Row {
        description: DescriptionId,
        operation: RowOperation,
        old_row: Option<&'a [u8]>,
        new_row: Option<RowSource<'a>>,
    },
    Truncate {
        descriptions: Vec<DescriptionId>,
        is_cascade: bool,
        restarts_identity: bool,
    },
    /// `pg_logical_emit_message`. One that is not transactional is the only change of its commit.
    Message {
        database_oid: u32,
        is_transactional: bool,
        prefix: &'a [u8],
        content: &'a [u8],
    },
    /// Inserts every row that `table` has at the commit, which attaches the files of a bulk job.
    Load {
        description: DescriptionId,
        table: TableId,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowOperation {
    Insert,
    Update,
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowSource<'a> {
    /// The row that the commit writes, which for an increment the log leader has computed.
    Write { table: TableId, key: &'a [u8] },
    /// A version that the same transaction has replaced, deleted or truncated.
    Inline(&'a [u8]),
}

impl Change<'_> {
    /// A block is a sequence of whole changes.
    pub fn append_to_block(&self, block: &mut Vec<u8>) {
        *block = postcard::to_extend(self, std::mem::take(block)).expect("a vector accepts any change");
    }
}

pub fn iter_changes(mut block: &[u8]) -> impl Iterator<Item = Result<Change<'_>>> {
    std::iter::from_fn(move || {
        let input = Some(std::mem::take(&mut block)).filter(|input| !input.is_empty())?;
        Some(postcard::take_from_bytes(input).map_err(Into::into).map(|(change, rest)| {
            block = rest;
            change
        }))
    })
}
