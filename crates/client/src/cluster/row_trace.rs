//! Tells a row that was updated from one that was deleted and inserted again.

use bytes::Bytes;
use waterline_protocol::page::TraceVersions;
use waterline_types::{ColumnMask, Lsn, Result, ShardId, ShardSet, TableId};

use super::{Client, Target};
use crate::request::Reply;

impl Client {
    async fn find_absence(&self, mut request: TraceVersions) -> Result<bool> {
        let shards = ShardSet::from_iter([ShardId::for_key(&request.key)]);
        while request.lsn > request.base_lsn {
            let mut lsn = request.lsn;
            let accept_reply = |_: &ShardSet, reply| {
                lsn = reply;
                Ok(())
            };
            self.0.router.call_shards(shards, Target::AnyReplica, |_| request.clone(), accept_reply).await?;
            if lsn > request.base_lsn {
                match self.read_rows(request.table, std::slice::from_ref(&request.key), Lsn(lsn.0 - 1)).await?.pop() {
                    Some(Some(version)) => lsn = version.lsn,
                    _ => return Ok(true),
                }
            }
            request.lsn = lsn;
        }
        Ok(false)
    }

    /// Returns `ColumnMask::ALL` if the row cache does not know the changes above `after`.
    pub(crate) async fn fetch_changed_columns(
        &self,
        table: TableId,
        key: &[u8],
        after: Lsn,
        through: Lsn,
    ) -> Result<ColumnMask> {
        let Some(writer) = &self.0.row_cache else { return Ok(ColumnMask::ALL) };
        while writer.cache.get_position() < through {
            self.fetch_read_position().await?;
        }
        Ok(writer.get_changed_columns(table, key, after))
    }

    pub(crate) async fn trace_row(
        &self,
        versions: TraceVersions,
        (table, key): (TableId, Bytes),
        lsn: Lsn,
    ) -> Result<Reply> {
        let keys = [key];
        let (was_absent, mut rows) = tokio::try_join!(self.find_absence(versions), self.read_rows(table, &keys, lsn))?;
        Ok(Reply::RowTrace { was_absent, version: rows.pop().flatten() })
    }
}
