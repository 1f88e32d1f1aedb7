//! The change list of a transaction: see [`waterline_types::change`]. Its entries spill and roll back as writes do.
//!
//! Invariant: the list is either one attachment of a commit with no writes in intents, or its transaction's first intents. So a
//! reader stores the intents only of the transactions that have a list. [`Transaction::send_changes`] enforces it.

use waterline_types::change::{Change, RowOperation, RowSource};
use waterline_types::key::get_successor;
use waterline_types::record::Attachment;
use waterline_types::{Direction, KeyRange, Replaced, Result, TableId, error};

use super::Transaction;
use super::commit::{INTENT_BYTES, send_writes};
use crate::change_feed::CHANGES_PER_RECORD;
use crate::request::Request;
use crate::write_set::WrittenKey;
use crate::{CommandId, Origin, Storage};

/// Holds the entries in the write set, by write number. No table has this id.
pub(super) const CHANGES: TableId = TableId(TableId::FIRST_USER.0 - 1);
/// The writes of a smaller write set are certain to fit in the commit record.
const MAX_ATTACHING_WRITE_SET_BYTES: usize = INTENT_BYTES / 2;

impl<S: Storage> Transaction<S> {
    /// A [`RowSource::Write`] in `change` names the newest write of its key at the time of this call.
    pub fn record_change(&mut self, change: &Change<'_>) -> Result<()> {
        if let Some((job, _)) = self.bulk_options.task {
            // The commit that attaches the job's files has a `Change::Load` for its rows.
            let is_insert = matches!(change, Change::Row { operation: RowOperation::Insert, .. });
            return is_insert
                .then_some(())
                .ok_or_else(|| error!(Unsupported, "a task of job {job} can only insert rows"));
        }
        let mut entry = Vec::with_capacity(64);
        change.append_to_block(&mut entry);
        self.write(CHANGES, &self.writes.get_write_count().to_be_bytes()[..], Replaced::Nothing, Some(&entry), 0)
    }

    /// Returns the list as an attachment, or `None` after it has sent the list as intents. `tables` are those whose writes
    /// the commit keeps, ascending.
    pub(super) async fn send_changes(&mut self, tables: &[TableId]) -> Result<Option<Attachment>> {
        let uses_intents = self.writes.exceeds_byte_count(MAX_ATTACHING_WRITE_SET_BYTES);
        let (mut block, mut unread_keys, mut change_count) = (Vec::new(), KeyRange::ALL, 0);
        while let entries @ [_, ..] = &self.read_entries(&mut unread_keys)?[..] {
            change_count += entries.len() as u64;
            for (number, entry) in entries {
                if uses_intents && block.len() >= INTENT_BYTES {
                    send_writes(&mut self.storage, Request::WriteChanges(std::mem::take(&mut block).into())).await?;
                }
                self.append_entry(*number, entry, tables, &mut block)?;
            }
        }
        if uses_intents {
            send_writes(&mut self.storage, Request::WriteChanges(block.into())).await?;
            return self.reserve_change_positions(change_count).await.map(|()| None);
        }
        Ok(Some(Attachment::Changes(block.into())))
    }

    /// Logs empty intents, so that each of `change_count` changes has its own position in the feed. The commit must follow.
    pub async fn reserve_change_positions(&mut self, change_count: u64) -> Result<()> {
        for _ in 1..change_count.div_ceil(CHANGES_PER_RECORD) {
            self.storage.execute(Request::WriteChanges(Default::default())).await?;
        }
        Ok(())
    }

    /// Returns whether the list has an entry that was not rolled back.
    #[inline]
    pub(super) fn has_changes(&mut self) -> Result<bool> {
        if !self.writes.iter_tables().any(|table| table == CHANGES) {
            return Ok(false);
        }
        let all_keys = KeyRange::ALL;
        Ok(self.writes.open_cursor(CHANGES, &all_keys, Direction::Forward)?.next_key(0)?.is_some())
    }

    /// Returns the write numbers and the bytes of the first entries in `unread_keys`, and removes them from that range.
    fn read_entries(&mut self, unread_keys: &mut KeyRange) -> Result<Vec<(u64, Vec<u8>)>> {
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        let mut cursor = self.writes.open_cursor(CHANGES, unread_keys, Direction::Forward)?;
        while byte_count < INTENT_BYTES
            && let Some(WrittenKey { visible_write, .. }) = cursor.next_key(CommandId::MAX)?
        {
            let Some((Origin::Own { number, .. }, Some(entry))) = visible_write else {
                unreachable!("an entry is an own write with a row");
            };
            byte_count += entry.len();
            entries.push((number, entry.to_vec()));
        }
        drop(cursor);
        entries.last().iter().for_each(|(number, _)| unread_keys.start = get_successor(&number.to_be_bytes()));
        Ok(entries)
    }

    /// Replaces a reference to a write by its row, unless the commit has that very write.
    fn append_entry(&mut self, number: u64, entry: &[u8], tables: &[TableId], block: &mut Vec<u8>) -> Result<()> {
        if let Change::Row { description, operation, old_row, new_row: Some(RowSource::Write { table, key }) } =
            postcard::from_bytes(entry)?
            && (tables.binary_search(&table).is_err() || self.writes.find_in_numbers(table, key, number..)?.is_some())
        {
            let row = self.writes.find_in_numbers(table, key, ..number)?.and_then(|write| write.row);
            let row = row.ok_or_else(|| error!(Internal, "change {number} refers to no write of table {table}"))?;
            let new_row = Some(RowSource::Inline(&row));
            Change::Row { description, operation, old_row, new_row }.append_to_block(block);
        } else {
            block.extend_from_slice(entry);
        }
        Ok(())
    }
}
