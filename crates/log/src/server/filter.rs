//! Reduces batches to what a reader of some shards, or of notifications, needs.

use bytes::Bytes;
use waterline_protocol::batch::{BatchEncoder, Compression, decode_batch};
use waterline_protocol::log::{FeedFilter, Fetch};
use waterline_types::job::FileBlock;
use waterline_types::record::{Attachment, CatalogChange};
use waterline_types::{ClusterVersion, Commit, Intent, Lsn, Record, Result, SHARD_COUNT, ShardSet};

use super::feed::StoredBatch;

/// A reader of more shards than this gets the stored batches, since filtering would cost more than it saves.
const MAX_FILTERED_SHARD_COUNT: usize = SHARD_COUNT * 3 / 8;

/// Returns whether the replies to `request` are reduced.
pub(super) fn is_filtered(request: &Fetch) -> bool {
    match &request.filter {
        FeedFilter::All => false,
        FeedFilter::Shards(shards) => shards.len() <= MAX_FILTERED_SHARD_COUNT,
        FeedFilter::Notifications => true,
    }
}

pub(super) fn filter_batches(request: &Fetch, batches: Vec<StoredBatch>) -> Result<Vec<Bytes>> {
    let Some(last) = batches.last().filter(|_| is_filtered(request)) else {
        return Ok(batches.into_iter().map(|batch| batch.payload).collect());
    };
    let mut encoder = BatchEncoder::new(request.after, ClusterVersion(last.header.version).max(ClusterVersion::FIRST));
    for batch in &batches {
        let mut add_record = |lsn: Lsn, record: &Record| {
            let record = match &request.filter {
                FeedFilter::All => Some(record.clone()),
                FeedFilter::Shards(shards) => filter_record(record, shards),
                FeedFilter::Notifications => extract_notifications(record),
            };
            if let Some(record) = record.filter(|_| lsn > request.after) {
                encoder.push_record(lsn, &record);
            }
        };
        match batch.records.upgrade() {
            Some(records) => {
                (batch.header.after.0 + 1..).zip(&*records).for_each(|(lsn, record)| add_record(Lsn(lsn), record))
            }
            None => drop(decode_batch(&batch.payload, |lsn, record| add_record(lsn, &record))?),
        }
    }
    Ok(vec![encoder.finish_batch(last.header.get_through_lsn(), 0).compress(Compression::Dense)])
}

fn extract_notifications(record: &Record) -> Option<Record> {
    let Record::Commit(Commit { attachments, catalog_changes, .. }) = record else { return None };
    let is_notification = |attachment: &&Attachment| matches!(attachment, Attachment::Notification { .. });
    let attachments: Vec<_> = attachments.iter().filter(is_notification).cloned().collect();
    (!attachments.is_empty()).then(|| {
        let changes_schema = catalog_changes.iter().any(CatalogChange::advances_schema_lsn);
        let catalog_changes = Vec::from_iter(changes_schema.then_some(CatalogChange::Touch));
        Record::Commit(Commit { attachments, catalog_changes, ..Commit::default() })
    })
}

/// Returns what the reader of `shards` needs of `record`.
fn filter_record(record: &Record, shards: &ShardSet) -> Option<Record> {
    match record {
        Record::Commit(commit) => {
            let writes = commit.writes.filter_by_shard(shards);
            let is_needed = !writes.is_empty() || commit.has_lock_in(shards) || !commit.is_plain();
            is_needed.then(|| Record::Commit(Commit { writes, attachments: Vec::new(), ..commit.clone() }))
        }
        Record::Intent(intent) => {
            Some(Record::Intent(Intent::new(intent.transaction, intent.index, intent.writes.filter_by_shard(shards))))
        }
        Record::FileBlock(block) => Some(Record::FileBlock(FileBlock { bytes: Bytes::new(), ..*block })),
        Record::Abort { .. }
        | Record::OpenSession { .. }
        | Record::FenceSession(_)
        | Record::AssignShards(_)
        | Record::Activate { .. }
        | Record::AllocateSequence { .. }
        | Record::SetSequence { .. }
        | Record::Watermark(_)
        | Record::SetLease { .. }
        | Record::ReleaseLease(_)
        | Record::RaiseRetentionFloor { .. }
        | Record::SetAddresses(_)
        | Record::DrainShards(_)
        | Record::AssignClusterId(_)
        | Record::FenceCluster(_)
        | Record::ChangeLease(_)
        | Record::RequestPurge(_)
        | Record::FinishPurge(_)
        | Record::BeginTimeline(_)
        | Record::ChangeSlot(_)
        | Record::RaiseClusterVersion(_) => Some(record.clone()),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Weak};

    use waterline_protocol::batch::BatchHeader;
    use waterline_types::{Epoch, Replaced, ShardId, TableId, Write};

    use super::*;

    #[test]
    fn a_reader_gets_its_writes_its_locks_and_all_control_records() {
        let build_write =
            |shard| Write { shard: ShardId(shard), ..Write::new(TableId(100), b"a", Replaced::Nothing, None) };
        let build_commit =
            |shards: &[u8]| Commit { writes: shards.iter().copied().map(build_write).collect(), ..Commit::default() };
        let lock_epochs = [(ShardId(1), Epoch(1))][..].into();
        let (locking_commit, large_commit) =
            (Commit { lock_epochs, ..Commit::default() }, Commit { intent_count: 1, ..Commit::default() });
        let commits = [
            build_commit(&[1]),
            build_commit(&[1, 2]),
            locking_commit.clone(),
            large_commit.clone(),
            build_commit(&[2]),
        ];
        let mut encoder = BatchEncoder::new(Lsn::ZERO, ClusterVersion::FIRST);
        let all_records = Arc::new(commits.map(Record::Commit).to_vec());
        for (lsn, record) in (1..).zip(&*all_records) {
            encoder.push_record(Lsn(lsn), record);
        }
        let payload = encoder.finish_batch(Lsn(5), 0).compress(Compression::Fast);
        let filter = FeedFilter::Shards([ShardId(1)].into_iter().collect());
        let expected: Vec<_> =
            (2..).zip([build_commit(&[1]), locking_commit, large_commit].map(Record::Commit)).collect();
        for records in [Arc::downgrade(&all_records), Weak::new()] {
            let batch =
                StoredBatch { header: BatchHeader::decode(&payload).unwrap().0, payload: payload.clone(), records };
            let request = Fetch { after: Lsn(1), filter, max_bytes: 0, pause_ms: 0 };
            let filtered = filter_batches(&request, vec![batch]).unwrap();
            let mut records = Vec::new();
            let header = decode_batch(&filtered[0], |lsn, record| records.push((lsn.0, record))).unwrap();
            assert_eq!((header.after, header.get_through_lsn(), &records), (Lsn(1), Lsn(5), &expected));
        }
    }
}
