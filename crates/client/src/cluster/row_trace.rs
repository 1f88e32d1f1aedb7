//! Tells a row that was updated from one that was deleted and inserted again.

use std::ops::RangeInclusive;

use bytes::Bytes;
use waterline_protocol::page::TraceVersions;
use waterline_types::{ColumnMask, Lsn, Result, ShardId, ShardSet, TableId};

use super::{Client, Target};
use crate::request::Reply;

pub(super) const MAX_INTERVAL_COUNT: usize = 1024;

/// For keys whose versions had to be read one by one, the positions throughout which they are known to exist. Without it,
/// each waiter of a hot row would repeat those reads under the row's lock.
pub(super) type PresentIntervals = quick_cache::sync::Cache<(TableId, Vec<u8>), RangeInclusive<Lsn>>;

impl Client {
    async fn find_absence(&self, mut request: TraceVersions) -> Result<bool> {
        let shards = ShardSet::from_iter([ShardId::for_key(&request.key)]);
        let cache_key = (request.table, request.key.to_vec());
        let mut known_interval = self.0.present_intervals.get(&cache_key);
        let (mut end_lsn, mut has_read_version, mut was_absent) = (request.lsn, false, false);
        while request.lsn > request.base_lsn && !was_absent {
            if let Some(interval) = known_interval.take_if(|interval| interval.contains(&request.lsn)) {
                (request.lsn, end_lsn) = (*interval.start(), end_lsn.max(*interval.end()));
                continue;
            }
            let mut lsn = request.lsn;
            let accept_reply = |_: &ShardSet, reply| {
                lsn = reply;
                Ok(())
            };
            self.0.router.call_shards(shards, Target::AnyReplica, |_| request.clone(), accept_reply).await?;
            if lsn > request.base_lsn && !known_interval.as_ref().is_some_and(|interval| interval.contains(&lsn)) {
                has_read_version = true;
                match self.read_rows(request.table, std::slice::from_ref(&request.key), Lsn(lsn.0 - 1)).await?.pop() {
                    Some(Some(version)) => lsn = version.lsn,
                    _ => was_absent = true,
                }
            }
            request.lsn = lsn;
        }
        if has_read_version {
            self.0.present_intervals.insert(cache_key, request.lsn..=end_lsn);
        }
        Ok(was_absent)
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
