//! A REPEATABLE READ transaction can insert a key that another deleted after its snapshot. That snapshot then has two rows
//! with one key, which PostgreSQL shows and a table that is stored by key cannot. So a read of that key fails.

use waterline_types::{Lsn, Replaced, Result, TableId, error};

use super::Transaction;
use crate::Storage;

impl<S: Storage> Transaction<S> {
    /// Must be called before an insert of a transaction whose snapshot is at `lsn` throughout.
    pub fn detect_reinserted_keys(&mut self, lsn: Lsn) {
        self.repeatable_insert_lsn = Some(lsn);
    }

    /// Returns whether an own write of `key` may hide a committed row at `lsn` that it did not replace.
    #[inline]
    pub(super) fn may_be_reinserted(&mut self, table: TableId, key: &[u8], lsn: Lsn) -> Result<bool> {
        Ok(self.repeatable_insert_lsn == Some(lsn)
            && !self.new_tables.contains(&table)
            && self.writes.get_first_replaced(table, key)? == Some(Replaced::Nothing))
    }

    /// Fails a read that found both an own insert and a committed row. An unchecked insert may be a duplicate instead.
    #[cold]
    pub(super) async fn fail_reinserted_read<T>(&mut self) -> Result<T> {
        Box::pin(self.check_inserts()).await?;
        Err(error!(
            SerializationFailure,
            "could not serialize access due to concurrent delete of a key that this transaction inserted"
        ))
    }
}
