//! A batch whose plain commits are encoded once and split at their writes, so that filtering one for a reader only copies bytes.

use std::ops::Range;

use waterline_protocol::batch::decode_batch;
use waterline_types::record::Attachment;
use waterline_types::{Commit, Record, Result, ShardId, ShardSet, varint};

/// The fields are indexes into the arrays of a [`SplitBatch`].
pub(super) struct SplitCommit {
    /// The encoded record before and after its writes.
    head: Range<usize>,
    tail: Range<usize>,
    writes: Range<usize>,
    lock_shards: Range<usize>,
}

pub(super) enum SplitRecord {
    /// A plain commit without notifications. Its attachments are omitted.
    Commit(SplitCommit),
    Other(Box<Record>),
}

#[derive(Default)]
pub(super) struct SplitBatch {
    pub records: Vec<SplitRecord>,
    bytes: Vec<u8>,
    /// With their ranges in `bytes`.
    writes: Vec<(ShardId, Range<usize>)>,
    lock_shards: Vec<ShardId>,
}

impl SplitBatch {
    /// `body_bytes` is that of the batch's header.
    pub fn decode(payload: &[u8], body_bytes: usize) -> Result<Self> {
        let mut batch = Self { bytes: Vec::with_capacity(body_bytes.min(1 << 20)), ..Self::default() };
        let is_notification = |attachment: &Attachment| matches!(attachment, Attachment::Notification { .. });
        decode_batch(payload, |_, record| {
            let record = match record {
                Record::Commit(commit) if commit.is_plain() && !commit.attachments.iter().any(is_notification) => {
                    SplitRecord::Commit(batch.split_commit(commit))
                }
                record => SplitRecord::Other(Box::new(record)),
            };
            batch.records.push(record);
        })?;
        Ok(batch)
    }

    fn split_commit(&mut self, mut commit: Commit) -> SplitCommit {
        let (first_write, first_lock) = (self.writes.len(), self.lock_shards.len());
        let writes = std::mem::take(&mut commit.writes);
        for (shard, bytes) in writes.iter_encoded() {
            self.writes.push((shard, self.bytes.len()..self.bytes.len() + bytes.len()));
            self.bytes.extend_from_slice(bytes);
        }
        self.lock_shards.extend(commit.lock_epochs.iter().map(|&(shard, _)| shard));
        commit.attachments.clear();
        // The record's variant, and the fields that precede `writes`.
        let head_fields = (0u8, commit.transaction, &commit.lock_epochs, &commit.tables, commit.schema_lsn);
        let head_bytes = postcard::experimental::serialized_size(&head_fields).expect("a record can be encoded");
        let head = self.bytes.len()..self.bytes.len() + head_bytes;
        postcard::to_io(&Record::Commit(commit), &mut self.bytes).expect("encoding into a vector cannot fail");
        SplitCommit {
            // The empty writes take one byte.
            tail: head.end + 1..self.bytes.len(),
            head,
            writes: first_write..self.writes.len(),
            lock_shards: first_lock..self.lock_shards.len(),
        }
    }

    /// Returns a function that appends the record for a reader of `shards`, unless the commit has no write or lock in them.
    pub fn filter_commit(&self, commit: &SplitCommit, shards: &ShardSet) -> Option<impl FnOnce(&mut Vec<u8>)> {
        let writes = self.writes[commit.writes.clone()].iter().filter(|(shard, _)| shards.contains(*shard));
        let write_bytes: usize = writes.clone().map(|(_, range)| range.len()).sum();
        let has_lock = || self.lock_shards[commit.lock_shards.clone()].iter().any(|&shard| shards.contains(shard));
        (write_bytes > 0 || has_lock()).then_some(move |output: &mut Vec<u8>| {
            output.extend_from_slice(&self.bytes[commit.head.clone()]);
            varint::write_u64(output, write_bytes as u64);
            writes.for_each(|(_, range)| output.extend_from_slice(&self.bytes[range.clone()]));
            output.extend_from_slice(&self.bytes[commit.tail.clone()]);
        })
    }
}
