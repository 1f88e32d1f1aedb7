//! Assembles the transactions of the change feed from the log's records.
//!
//! Invariant: a transaction is released only with all of its intents, and [`FeedAssembler::confirm_position`] never returns a
//! restart position above the first intent of a commit that is not confirmed.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waterline_types::record::Attachment;
use waterline_types::replication_slot::SlotPosition;
use waterline_types::{
    Intent, Lsn, Record, Replaced, Result, SessionId, TableId, TransactionId, Write, WriteBatch, error,
};

use crate::CommandId;
use crate::write_set::WriteSet;

/// How many changes get their positions from one record. A transaction uses its intents in order, and then its commit.
pub const CHANGES_PER_RECORD: u64 = (1 << 16) - 2;
/// Holds the blocks of a change list by their index. No table has this id.
const BLOCKS: TableId = TableId(0);
/// For each undecided transaction. The rest is in a temporary file.
const MAX_INTENT_MEMORY_BYTES: usize = 16 << 20;

/// What the feed needs of a log record.
#[derive(Debug, Serialize, Deserialize)]
pub enum FeedRecord {
    Commit { transaction: TransactionId, unix_us: u64, intent_count: u32, changes: Bytes, writes: WriteBatch },
    Intent(Intent),
    Abort(TransactionId),
    FenceSession(SessionId),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct FeedBatch {
    pub records: Vec<(Lsn, FeedRecord)>,
    /// These two include the omitted records. They are 0 if the batch has no such record.
    pub through_lsn: Lsn,
    /// The last commit, intent or file block. All other records are small.
    pub data_lsn: Lsn,
}

impl FeedRecord {
    pub fn from_record(record: Record) -> Option<Self> {
        match record {
            Record::Commit(commit) => {
                let changes = commit.attachments.into_iter().find_map(|attachment| match attachment {
                    Attachment::Changes(block) => Some(block),
                    Attachment::Notification { .. } => None,
                });
                (changes.is_some() || commit.intent_count > 0).then(|| Self::Commit {
                    transaction: commit.transaction,
                    unix_us: commit.unix_us,
                    intent_count: commit.intent_count,
                    changes: changes.unwrap_or_default(),
                    writes: commit.writes,
                })
            }
            Record::Intent(intent) => Some(Self::Intent(intent)),
            Record::Abort { transaction, .. } => Some(Self::Abort(transaction)),
            Record::FenceSession(session) => Some(Self::FenceSession(session)),
            _ => None,
        }
    }
}

/// The directory of the temporary files, and the accounting of their bytes.
pub struct SpillOptions {
    pub directory: PathBuf,
    /// Called with the size of each write, which its error prevents.
    pub reserve_disk_space: fn(usize) -> Result<()>,
    /// Called with the size of each file that is removed.
    pub release_disk_space: fn(usize),
}

struct StoredIntents {
    lsns: Vec<Lsn>,
    block_count: u32,
    writes: WriteSet,
    release_disk_space: fn(usize),
}

impl Drop for StoredIntents {
    fn drop(&mut self) {
        (self.release_disk_space)(self.writes.reserved_disk_bytes);
    }
}

enum Content<'a> {
    Commit { block: &'a Bytes, batch: &'a WriteBatch, writes: Vec<Write<'a>> },
    Intents(Box<StoredIntents>),
}

/// A commit that has a change list.
pub struct FeedTransaction<'a> {
    pub lsn: Lsn,
    pub unix_us: u64,
    pub intent_lsns: Vec<Lsn>,
    content: Content<'a>,
}

impl FeedTransaction<'_> {
    pub fn get_block_count(&self) -> u32 {
        match &self.content {
            Content::Commit { .. } => 1,
            Content::Intents(intents) => intents.block_count,
        }
    }

    pub fn read_block(&mut self, index: u32) -> Result<Bytes> {
        match self.content {
            Content::Commit { block, .. } => Ok(block.clone()),
            Content::Intents(_) => self.read_row(BLOCKS, &index.to_be_bytes()),
        }
    }

    pub fn read_row(&mut self, table: TableId, key: &[u8]) -> Result<Bytes> {
        let row = match &mut self.content {
            Content::Commit { batch, writes, .. } => {
                let index = writes.binary_search_by_key(&(table, key), |write| (write.table, write.key)).ok();
                index.and_then(|index| writes[index].row).map(|row| batch.as_bytes().slice_ref(row))
            }
            Content::Intents(intents) => intents.writes.get(table, key, CommandId::MAX)?.and_then(|write| write.row),
        };
        row.ok_or_else(|| error!(Corrupt, "a change of commit {} refers to no write of table {table}", self.lsn))
    }
}

pub struct FeedAssembler {
    /// The commits at or below it are not released.
    start_lsn: Lsn,
    spill: SpillOptions,
    undecided: BTreeMap<TransactionId, Box<StoredIntents>>,
    /// The LSN of each unconfirmed commit with intents and that of its first intent, in log order.
    unconfirmed: VecDeque<(Lsn, Lsn)>,
}

impl FeedAssembler {
    /// Needs every record above the restart position of a slot whose confirmed position is at most `start_lsn`.
    pub fn new(start_lsn: Lsn, spill: SpillOptions) -> Self {
        let (undecided, unconfirmed) = Default::default();
        Self { start_lsn, spill, undecided, unconfirmed }
    }

    /// Returns the transaction that `record` commits, if that has a change list.
    pub fn push_record<'a>(&mut self, lsn: Lsn, record: &'a FeedRecord) -> Result<Option<FeedTransaction<'a>>> {
        match record {
            FeedRecord::Intent(intent) => self.store_intent(lsn, intent)?,
            FeedRecord::Abort(transaction) => drop(self.undecided.remove(transaction)),
            FeedRecord::FenceSession(session) => self.undecided.retain(|id, _| id.session != *session),
            FeedRecord::Commit { transaction, unix_us, intent_count, changes, writes } => {
                let intents = self.undecided.remove(transaction);
                let intent_lsns = intents.as_ref().map(|intents| intents.lsns.clone()).unwrap_or_default();
                self.unconfirmed.extend(intent_lsns.first().map(|&first_lsn| (lsn, first_lsn)));
                let stored_count = intent_lsns.len() as u32;
                if lsn <= self.start_lsn {
                    return Ok(None);
                }
                if stored_count != *intent_count {
                    return Err(error!(
                        Internal,
                        "commit {lsn} has {intent_count} intents, but {stored_count} were read"
                    ));
                }
                let content = match intents {
                    Some(intents) if intents.block_count > 0 => Content::Intents(intents),
                    _ if changes.is_empty() => return Ok(None),
                    _ => Content::Commit { block: changes, batch: writes, writes: writes.iter().collect() },
                };
                return Ok(Some(FeedTransaction { lsn, unix_us: *unix_us, intent_lsns, content }));
            }
        }
        Ok(None)
    }

    fn store_intent(&mut self, lsn: Lsn, intent: &Intent) -> Result<()> {
        if intent.index == 0 {
            let mut writes = WriteSet::new();
            writes.memory_limit_bytes = MAX_INTENT_MEMORY_BYTES;
            writes.spill_directory.clone_from(&self.spill.directory);
            writes.reserve_disk_space = self.spill.reserve_disk_space;
            let release_disk_space = self.spill.release_disk_space;
            let intents = StoredIntents { lsns: Vec::new(), block_count: 0, writes, release_disk_space };
            self.undecided.insert(intent.transaction, Box::new(intents));
        }
        // A transaction whose first intent is below the restart position was decided at or below the confirmed one.
        let Some(intents) = self.undecided.get_mut(&intent.transaction) else { return Ok(()) };
        intents.lsns.push(lsn);
        if !intent.changes.is_empty() {
            let key = intents.block_count.to_be_bytes();
            intents.writes.push(BLOCKS, &key, Replaced::Nothing, Some(&intent.changes), 0)?;
            intents.block_count += 1;
        }
        for write in intent.writes.iter().take_while(|_| intents.block_count > 0).filter(|write| write.row.is_some()) {
            intents.writes.push(write.table, write.key, Replaced::Nothing, write.row, 0)?;
        }
        Ok(())
    }

    /// `confirmed_lsn` must not decrease between calls, and every record through it must have been pushed.
    pub fn confirm_position(&mut self, confirmed_lsn: Lsn) -> SlotPosition {
        while self.unconfirmed.pop_front_if(|(commit_lsn, _)| *commit_lsn <= confirmed_lsn).is_some() {}
        let undecided_lsns = self.undecided.values().map(|intents| intents.lsns[0]);
        let first_lsns = self.unconfirmed.iter().map(|&(_, first_lsn)| first_lsn).chain(undecided_lsns);
        SlotPosition { confirmed_lsn, restart_lsn: first_lsns.map(|lsn| Lsn(lsn.0 - 1)).fold(confirmed_lsn, Lsn::min) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns two interleaved transactions with two intents each, which commit at LSN 5 and 6.
    fn build_records() -> Vec<(Lsn, FeedRecord)> {
        let get_id = |slot| TransactionId { slot, ..TransactionId::default() };
        let build_intent = |slot: u32, index| {
            let row = [slot as u8];
            let write = Write::new(TableId(20_000), b"key", Replaced::Nothing, Some(&row));
            let (changes, writes) = if index == 0 { ("block", None) } else { ("", Some(write)) };
            let (changes, writes) = (changes.into(), writes.into_iter().collect());
            FeedRecord::Intent(Intent { transaction: get_id(slot), index, writes, changes })
        };
        let build_commit = |slot| {
            let (changes, writes) = Default::default();
            FeedRecord::Commit { transaction: get_id(slot), unix_us: 0, intent_count: 2, changes, writes }
        };
        let intents = [(1, 0), (2, 0), (2, 1), (1, 1)].map(|(slot, index)| build_intent(slot, index));
        (1..).map(Lsn).zip(intents.into_iter().chain([1, 2].map(build_commit))).collect()
    }

    fn read_rows(assembler: &mut FeedAssembler, after: Lsn) -> Result<Vec<u8>> {
        let mut rows = Vec::new();
        for (lsn, record) in &build_records()[after.0 as usize..] {
            if let Some(mut transaction) = assembler.push_record(*lsn, record)? {
                assert_eq!((transaction.get_block_count(), transaction.read_block(0)?), (1, "block".into()));
                rows.extend(transaction.read_row(TableId(20_000), b"key")?);
            }
        }
        Ok(rows)
    }

    #[test]
    fn restart_at_any_confirmed_position_releases_exactly_the_later_commits() {
        let create_assembler = |lsn| {
            let directory = std::env::temp_dir();
            let spill = SpillOptions { directory, reserve_disk_space: |_| Ok(()), release_disk_space: |_| {} };
            FeedAssembler::new(Lsn(lsn), spill)
        };
        let mut first_assembler = create_assembler(0);
        assert_eq!(read_rows(&mut first_assembler, Lsn::ZERO).unwrap(), [1, 2]);
        for lsn in 0..=6 {
            let restart_lsn = first_assembler.confirm_position(Lsn(lsn)).restart_lsn;
            let expected_rows = &[1, 2][lsn.saturating_sub(4) as usize..];
            assert_eq!(read_rows(&mut create_assembler(lsn), restart_lsn).unwrap(), expected_rows);
        }
        assert!(read_rows(&mut create_assembler(5), Lsn(2)).is_err());
    }
}
