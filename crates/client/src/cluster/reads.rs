//! Point reads at a position, and the changes above a base position.

use bytes::Bytes;
use futures::{Stream, stream};
use smallvec::SmallVec;
use waterline_protocol::change_batch::{Change, ChangeBatch};
use waterline_protocol::page::{Changes, GetChanges, Read};
use waterline_types::{Direction, ErrorKind, KeyRange, Lsn, Result, RowVersion, ShardId, ShardSet, TableId};

use super::{Client, Target};

pub(super) const MAX_CHANGES_PER_REQUEST: u32 = 8192;
/// A read of this many keys needs no permit, whatever the size of their rows.
const MAX_SHORT_READ_KEY_COUNT: usize = 16;

impl Client {
    /// Returns the live version of each key at `lsn`.
    pub async fn read_rows(&self, table: TableId, keys: &[Bytes], lsn: Lsn) -> Result<Vec<Option<RowVersion>>> {
        let mut versions = self.read_leading_rows(table, keys, lsn).await?;
        while versions.len() < keys.len() {
            versions.extend(Box::pin(self.read_leading_rows(table, &keys[versions.len()..], lsn)).await?);
        }
        Ok(versions)
    }

    /// Like `read_rows` for as many leading keys as fit in the process's budget and in one reply of each page server, and at least one.
    pub async fn read_leading_rows(&self, table: TableId, keys: &[Bytes], lsn: Lsn) -> Result<Vec<Option<RowVersion>>> {
        let versions = if keys.len() <= MAX_SHORT_READ_KEY_COUNT {
            self.fetch_rows(table, keys, lsn).await?
        } else {
            Box::pin(self.fetch_rows_within_budget(table, keys, lsn)).await?
        };
        if let Some(cache) = &self.0.row_cache {
            for (key, version) in keys.iter().zip(&versions) {
                match version {
                    Some(version) => cache.insert_read(table, key, version.lsn, &version.row, lsn),
                    None => cache.insert_absent_key(table, key, lsn),
                }
            }
        }
        Ok(versions)
    }

    async fn fetch_rows_within_budget(
        &self,
        table: TableId,
        keys: &[Bytes],
        lsn: Lsn,
    ) -> Result<Vec<Option<RowVersion>>> {
        let (key_count, _permit) = self.0.scan_limits.reserve_key_read(table, keys.len());
        let versions = self.fetch_rows(table, &keys[..key_count], lsn).await?;
        let byte_count: usize = versions.iter().flatten().map(|version| version.row.len()).sum();
        self.0.scan_limits.record_row_size(table, byte_count / versions.len());
        Ok(versions)
    }

    async fn fetch_rows(&self, table: TableId, keys: &[Bytes], lsn: Lsn) -> Result<Vec<Option<RowVersion>>> {
        let shards: SmallVec<[ShardId; 8]> = keys.iter().map(|key| ShardId::for_key(key)).collect();
        let select_indexes = |group: ShardSet| {
            let shards = &shards;
            (0..keys.len()).filter(move |&index| group.contains(shards[index]))
        };
        let mut versions = vec![None; keys.len()];
        let call = self.0.router.call_shards(
            shards.iter().copied().collect(),
            Target::AnyReplica,
            |group| Read { table, keys: select_indexes(*group).map(|index| keys[index].clone()).collect(), lsn },
            |group, reply| {
                select_indexes(*group).zip(reply).for_each(|(index, version)| versions[index] = version);
                Ok(())
            },
        );
        match call.await {
            Err(error) if error.kind == ErrorKind::BelowHorizon => {
                let store = self.get_column_store();
                let read = async {
                    store.advance_to(lsn).await?;
                    store.view_at(lsn).await?.get_rows(table, keys).await
                };
                Box::pin(store.get_outage_limit().run_read(read)).await
            }
            Err(error) if error.kind == ErrorKind::LimitExceeded && keys.len() > 1 => {
                drop(versions);
                Box::pin(self.fetch_rows(table, &keys[..keys.len() / 2], lsn)).await
            }
            result => result.map(|()| versions),
        }
    }

    /// Streams, in key order, the newest version in `(base_lsn, lsn]` of each key that has one. Fails with
    /// `BelowHorizon` once a page server has evicted past `base_lsn`.
    pub fn scan_changes(
        &self,
        table: TableId,
        range: KeyRange,
        direction: Direction,
        base_lsn: Lsn,
        lsn: Lsn,
    ) -> impl Stream<Item = Result<ChangeBatch>> + Send + use<> {
        let shards = get_range_shards(&range);
        let request = GetChanges {
            table,
            range,
            shards,
            base_lsn: Some(base_lsn),
            lsn,
            tiered_lsn: None,
            direction,
            max_count: MAX_CHANGES_PER_REQUEST,
        };
        stream::try_unfold((self.clone(), request, base_lsn >= lsn), async |(client, mut request, is_complete)| {
            if is_complete {
                return Ok(None);
            }
            let page = client.read_changes(&mut request).await?;
            Ok(Some((page.changes, (client, request, page.is_complete))))
        })
    }

    /// Returns the next page of changes of all shards in `request`, and advances `request` past it.
    ///
    /// Without a base position each server uses its own horizon. The highest is a valid base for the whole page: a
    /// change below it is still its key's newest version.
    pub(super) async fn read_changes(&self, request: &mut GetChanges) -> Result<Changes> {
        let mut replies = self.fetch_changes(request).await?;
        let base_lsn = replies.iter().map(|reply| reply.base_lsn).max().unwrap_or_default();
        if base_lsn > Lsn::ZERO && replies.iter().any(|reply| reply.lacks_deletions) {
            replies = self.fetch_changes(&GetChanges { base_lsn: Some(base_lsn), ..request.clone() }).await?;
        }
        let page = merge_changes(replies, base_lsn, request.direction);
        request.base_lsn = Some(page.base_lsn);
        if let Some(last_change) = page.changes.get_last() {
            request.range.advance_past(last_change.key, request.direction);
        }
        Ok(page)
    }

    async fn fetch_changes(&self, request: &GetChanges) -> Result<SmallVec<[Changes; 1]>> {
        let mut replies = SmallVec::new();
        let build_request = |group: &ShardSet| GetChanges { shards: *group, ..request.clone() };
        let accept_reply = |_: &ShardSet, reply| {
            replies.push(reply);
            Ok(())
        };
        self.0.router.call_shards(request.shards, Target::AnyReplica, build_request, accept_reply).await?;
        Ok(replies)
    }
}

pub(super) fn get_range_shards(range: &KeyRange) -> ShardSet {
    range.get_single_shard().map_or(ShardSet::ALL, |shard| ShardSet::from_iter([shard]))
}

/// Merges the replies of disjoint shards, up to the first key after which one of them continues.
fn merge_changes(mut replies: SmallVec<[Changes; 1]>, base_lsn: Lsn, direction: Direction) -> Changes {
    if replies.len() == 1 {
        return replies.remove(0);
    }
    let lacks_deletions = replies.iter().any(|reply| reply.lacks_deletions);
    let lacks_cold_rows = replies.iter().any(|reply| reply.lacks_cold_rows && reply.base_lsn == base_lsn);
    let last_changes = replies.iter().filter(|reply| !reply.is_complete).filter_map(|reply| reply.changes.get_last());
    let bound = last_changes.map(|change| change.key).min_by(|left, right| direction.compare_keys(left, right));
    let is_before = |left: &Change<'_>, right: &Change<'_>| direction.compare_keys(left.key, right.key).is_lt();
    let changes = itertools::kmerge_by(replies.iter().map(|reply| reply.changes.iter()), is_before)
        .take_while(|change| bound.is_none_or(|bound| direction.compare_keys(change.key, bound).is_le()))
        .collect();
    Changes { base_lsn, changes, is_complete: bound.is_none(), lacks_deletions, lacks_cold_rows }
}
