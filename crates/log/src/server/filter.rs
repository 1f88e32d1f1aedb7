//! Reduces batches to what a reader of some shards, or of notifications, needs.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use waterline_protocol::batch::{BatchEncoder, Compression};
use waterline_protocol::log::{FeedFilter, Fetch};
use waterline_types::job::FileBlock;
use waterline_types::record::{Attachment, CatalogChange};
use waterline_types::{ClusterVersion, Commit, Intent, Lsn, Record, Result, SHARD_COUNT, ShardSet, error};

use super::feed::StoredBatch;
use super::split_batch::{SplitBatch, SplitRecord};

/// A reader of more shards than this gets the stored batches, since filtering would cost more than it saves.
const MAX_FILTERED_SHARD_COUNT: usize = SHARD_COUNT * 3 / 8;
/// The newest batches stay decoded up to this plain size, so that the readers share one decoding.
const MAX_DECODED_BYTES: usize = 4 << 20;
/// Batches of this plain size are filtered by a task of their own.
const MIN_TASK_BYTES: usize = 32 << 10;

/// The records of a batch, once the first reader has decoded them.
type DecodedBatch = Arc<OnceLock<Result<SplitBatch>>>;

#[derive(Default)]
struct DecodedBatches {
    /// By the position at which they start, with their plain sizes.
    by_position: BTreeMap<Lsn, (DecodedBatch, usize)>,
    byte_count: usize,
}

#[derive(Default)]
pub(super) struct BatchFilter {
    decoded_batches: Mutex<DecodedBatches>,
}

/// Returns whether the replies to `request` are reduced.
pub(super) fn is_filtered(request: &Fetch) -> bool {
    match &request.filter {
        FeedFilter::All => false,
        FeedFilter::Shards(shards) => shards.len() <= MAX_FILTERED_SHARD_COUNT,
        FeedFilter::Notifications => true,
    }
}

impl BatchFilter {
    /// Returns the batches of one reply. Large ones are filtered in parallel, on the current runtime.
    pub async fn filter_batches(self: &Arc<Self>, request: &Fetch, batches: Vec<StoredBatch>) -> Result<Vec<Bytes>> {
        if !is_filtered(request) || batches.is_empty() {
            return Ok(batches.into_iter().map(|batch| batch.payload).collect());
        }
        let (mut tasks, mut group, mut group_bytes) = (Vec::new(), Vec::new(), 0);
        for batch in batches {
            if group_bytes >= MIN_TASK_BYTES {
                let (batch_filter, request, group) = (self.clone(), request.clone(), std::mem::take(&mut group));
                tasks.push(tokio::spawn(async move { batch_filter.filter_group(&request, &group) }));
                group_bytes = 0;
            }
            group_bytes += batch.header.body_bytes;
            group.push(batch);
        }
        // The last group is a task too, since a worker keeps the task that it spawned last from the other workers.
        if tasks.is_empty() {
            return Ok(vec![self.filter_group(request, &group)?]);
        }
        let (batch_filter, request) = (self.clone(), request.clone());
        tasks.push(tokio::spawn(async move { batch_filter.filter_group(&request, &group) }));
        let mut filtered_batches = Vec::new();
        for task in tasks {
            filtered_batches.push(task.await.map_err(|cause| error!(Unavailable, "{cause}"))??);
        }
        Ok(filtered_batches)
    }

    /// Returns one batch for `batches`, which is not empty.
    fn filter_group(&self, request: &Fetch, batches: &[StoredBatch]) -> Result<Bytes> {
        let (after, last_header) = (request.after.max(batches[0].header.after), batches[batches.len() - 1].header);
        let mut encoder = BatchEncoder::new(after, ClusterVersion(last_header.version).max(ClusterVersion::FIRST));
        for batch in batches {
            let decoded_batch = self.get_decoded_batch(batch);
            let result = decoded_batch.get_or_init(|| SplitBatch::decode(&batch.payload, batch.header.body_bytes));
            let (split_batch, lsns) = (result.as_ref().map_err(Clone::clone)?, (batch.header.after.0 + 1..).map(Lsn));
            for (lsn, record) in lsns.zip(&split_batch.records).filter(|(lsn, _)| *lsn > after) {
                let record = match (&request.filter, record) {
                    (FeedFilter::All, _) => unreachable!("the stored batches need no filter"),
                    (FeedFilter::Shards(shards), SplitRecord::Commit(commit)) => {
                        if let Some(encode) = split_batch.filter_commit(commit, shards) {
                            encoder.push_encoded(lsn, encode);
                        }
                        continue;
                    }
                    (FeedFilter::Shards(shards), SplitRecord::Other(record)) => filter_record(record, shards),
                    (FeedFilter::Notifications, SplitRecord::Commit(_)) => None,
                    (FeedFilter::Notifications, SplitRecord::Other(record)) => extract_notifications(record),
                };
                record.into_iter().for_each(|record| _ = encoder.push_record(lsn, &record));
            }
        }
        Ok(encoder.finish_batch(last_header.get_through_lsn(), 0).compress(Compression::Dense))
    }

    fn get_decoded_batch(&self, batch: &StoredBatch) -> DecodedBatch {
        let mut evicted_batches = Vec::new();
        let mut guard = self.decoded_batches.lock();
        let DecodedBatches { by_position, byte_count } = &mut *guard;
        let (decoded_batch, _) = by_position.entry(batch.header.after).or_insert_with(|| {
            *byte_count += batch.header.body_bytes;
            (DecodedBatch::default(), batch.header.body_bytes)
        });
        let decoded_batch = decoded_batch.clone();
        while *byte_count > MAX_DECODED_BYTES
            && let Some((_, (evicted_batch, evicted_bytes))) = by_position.pop_first()
        {
            *byte_count -= evicted_bytes;
            evicted_batches.push(evicted_batch);
        }
        // Their records are freed without the lock.
        drop(guard);
        decoded_batch
    }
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
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use waterline_protocol::batch::{BatchHeader, decode_batch};
    use waterline_types::{Epoch, Replaced, SessionId, ShardId, TableId, TransactionId, Write};

    use super::*;

    #[tokio::test]
    async fn a_reader_gets_its_writes_its_locks_and_all_control_records() {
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
        let all_records = commits.map(Record::Commit);
        for (lsn, record) in (1..).zip(&all_records) {
            encoder.push_record(Lsn(lsn), record);
        }
        let payload = encoder.finish_batch(Lsn(5), 0).compress(Compression::Fast);
        let filter = FeedFilter::Shards([ShardId(1)].into_iter().collect());
        let expected: Vec<_> =
            (2..).zip([build_commit(&[1]), locking_commit, large_commit].map(Record::Commit)).collect();
        let batch_filter = Arc::<BatchFilter>::default();
        // The second pass finds the batch decoded.
        for _ in 0..2 {
            let batch = StoredBatch { header: BatchHeader::decode(&payload).unwrap().0, payload: payload.clone() };
            let request = Fetch { after: Lsn(1), filter, max_bytes: 0, pause_ms: 0 };
            let filtered = batch_filter.filter_batches(&request, vec![batch]).await.unwrap();
            let mut records = Vec::new();
            let header = decode_batch(&filtered[0], |lsn, record| records.push((lsn.0, record))).unwrap();
            assert_eq!((header.after, header.get_through_lsn(), &records), (Lsn(1), Lsn(5), &expected));
        }
    }

    #[tokio::test]
    async fn a_split_commit_is_filtered_as_its_record_is() {
        let mut random = StdRng::seed_from_u64(1);
        let draw_commit = |_| {
            let draw_shards = |random: &mut StdRng| {
                Vec::from_iter((0..random.random_range(0..4)).map(|_| ShardId(random.random_range(0..4))))
            };
            let row = vec![7; random.random_range(0..200)];
            let build_write = |shard| Write { shard, ..Write::new(TableId(100), b"a", Replaced::Unknown, Some(&row)) };
            let transaction =
                TransactionId { session: SessionId(random.random()), slot: random.random(), sequence: random.random() };
            Record::Commit(Commit {
                transaction,
                lock_epochs: draw_shards(&mut random).into_iter().map(|shard| (shard, Epoch(300))).collect(),
                tables: (0..random.random_range(0..200)).map(TableId).collect(),
                schema_lsn: Lsn(random.random()),
                writes: draw_shards(&mut random).into_iter().map(build_write).collect(),
                predecessor: random.random_bool(0.5).then_some(transaction),
                attachments: Vec::from_iter(random.random_bool(0.5).then(|| Attachment::Changes(row.clone().into()))),
                ..Commit::default()
            })
        };
        let all_records: Vec<_> = (1..=300).map(Lsn).zip((0..).map(draw_commit)).collect();
        let mut encoder = BatchEncoder::new(Lsn::ZERO, ClusterVersion::V6);
        all_records.iter().for_each(|(lsn, record)| _ = encoder.push_record(*lsn, record));
        let payload = encoder.finish_batch(Lsn(300), 0).compress(Compression::Fast);
        let shards = [ShardId(1), ShardId(3)].into_iter().collect();
        let request = Fetch { after: Lsn::ZERO, filter: FeedFilter::Shards(shards), max_bytes: 0, pause_ms: 0 };
        let batch = StoredBatch { header: BatchHeader::decode(&payload).unwrap().0, payload };
        let (filtered, mut records) =
            (Arc::<BatchFilter>::default().filter_batches(&request, vec![batch]).await.unwrap(), Vec::new());
        decode_batch(&filtered[0], |lsn, record| records.push((lsn, record))).unwrap();
        let expected = all_records.iter().filter_map(|(lsn, record)| Some((*lsn, filter_record(record, &shards)?)));
        assert_eq!(records, Vec::from_iter(expected));
    }

    #[tokio::test]
    async fn large_batches_are_filtered_separately_and_stay_consecutive() {
        let build_record = |lsn: u64| Record::OpenSession { client_name: lsn.to_string().repeat(MIN_TASK_BYTES / 3) };
        let build_batch = |after: u64| {
            let mut encoder = BatchEncoder::new(Lsn(after), ClusterVersion::FIRST);
            (after + 1..=after + 2).for_each(|lsn| _ = encoder.push_record(Lsn(lsn), &build_record(lsn)));
            let payload = encoder.finish_batch(Lsn(after + 2), 0).compress(Compression::Fast);
            StoredBatch { header: BatchHeader::decode(&payload).unwrap().0, payload }
        };
        let request = Fetch { after: Lsn(1), filter: FeedFilter::Shards(ShardSet::EMPTY), max_bytes: 0, pause_ms: 0 };
        let batches = (0..14).step_by(2).map(build_batch).collect();
        let (mut records, mut ranges) = (Vec::new(), Vec::new());
        for batch in Arc::<BatchFilter>::default().filter_batches(&request, batches).await.unwrap() {
            let header = decode_batch(&batch, |lsn, record| records.push((lsn.0, record))).unwrap();
            ranges.push((header.after.0, header.get_through_lsn().0));
        }
        assert_eq!(ranges, [(1, 4), (4, 8), (8, 10), (10, 12), (12, 14)]);
        assert!(records.into_iter().eq((2..=14).map(|lsn| (lsn, build_record(lsn)))));
    }
}
