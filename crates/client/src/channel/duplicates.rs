//! Confirms that an inserted key is a duplicate. As in PostgreSQL, that waits for the transactions that have written the
//! existing row, which may still delete it, and not for those that have only locked it.

use waterline_protocol::page::{LockMode, LockTarget};
use waterline_types::{Result, RowReader, TableId, Value, error};

use super::OpenTransaction;
use super::locks::{Grant, LockCall};
use crate::WaitPolicy;

impl OpenTransaction {
    /// Returns the reply that shows the key of `check` after its row's writers have ended, or `None` if it is absent.
    pub(super) async fn find_duplicate(
        &mut self,
        call: LockCall<'_>,
        check: &LockTarget,
        indexed_tables: &[(TableId, TableId)],
        wait_policy: WaitPolicy,
    ) -> Result<Option<Grant>> {
        let mode = LockMode::WriterProbe;
        let table = indexed_tables.iter().find(|(index, _)| *index == check.table).map(|&(_, table)| table);
        let probe = [LockTarget { mode, returns_row: table.is_some(), ..check.clone() }];
        let mut awaited_lsn = None;
        loop {
            let reply = call.lock_targets(&probe, wait_policy).await?;
            let Some(entry) = &reply.versions[0] else { return Ok(None) };
            // An update that keeps the entry locks only the row.
            let Some(table) = table.filter(|_| awaited_lsn.replace(entry.lsn) != Some(entry.lsn)) else {
                return Ok(Some(reply));
            };
            let Some(Ok(Value::Bytes(row_key))) = RowReader::new(&entry.row).next() else {
                return Err(error!(Corrupt, "entry {:?} of index {} has no row key", check.key, check.table));
            };
            let row_probe = [LockTarget { table, key: entry.row.slice_ref(row_key), mode, returns_row: false }];
            let row_call = self.create_lock_call(call.client, call.request_number, &row_probe);
            LockCall { min_lsn: entry.lsn, ..row_call }.lock_targets(&row_probe, wait_policy).await?;
        }
    }
}
