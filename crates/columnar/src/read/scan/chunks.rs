//! Reads a scan in chunks, and skips those for which the caller has a cached result.
//!
//! Invariant: chunks with equal [`ChunkId`] and [`ChunkVersion`] have the same visible rows, in any view. A file is
//! immutable, and the version lists everything that hides one of its committed rows.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use waterline_types::{KeyRange, Result, TableDescriptor};

use super::{Plan, Scan};
use crate::read::block::{Block, MAX_BLOCK_BYTES, MAX_BLOCK_ROW_COUNT};
use crate::read::row_group::RowGroupReader;
use crate::{FileId, FileKind};

const CHUNK_BLOCK_COUNT: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ChunkId {
    pub file: FileId,
    positions: Range<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChunkVersion {
    /// From the chunk's first row.
    deleted_offsets: Vec<u16>,
    masked_keys: Vec<Bytes>,
}

impl ChunkVersion {
    pub fn estimate_memory_bytes(&self) -> usize {
        let key_bytes: usize = self.masked_keys.iter().map(|key| 2 * size_of::<Bytes>() + key.len()).sum();
        size_of_val(&self.deleted_offsets[..]) + key_bytes
    }
}

pub enum Chunk<Cached, Rows = RecordBatch> {
    Cached(Cached),
    /// `key` is `None` if the visibility of the rows also depends on their LSNs.
    Read {
        key: Option<(ChunkId, ChunkVersion)>,
        batches: Vec<Rows>,
    },
}

pub type ChunkLookup<Cached> = Arc<dyn Fn(&ChunkId, &ChunkVersion) -> Option<Cached> + Send + Sync>;
type Chunks<Cached> = Box<dyn Iterator<Item = Result<Chunk<Cached, Block>>> + Send>;

struct PlannedChunk {
    rows: Range<usize>,
    key: Option<(ChunkId, ChunkVersion)>,
}

impl Scan {
    /// Covers the rows of [`Self::read_batches`].
    pub fn read_chunks<Cached: Send + 'static>(
        &self,
        partition: usize,
        table: &TableDescriptor,
        find_cached: ChunkLookup<Cached>,
    ) -> Result<BoxStream<'static, Result<Chunk<Cached>>>> {
        let convert_block = self.build_converter(table)?;
        let fetch_rows =
            move |plan: Arc<Plan>, group, rows| plan.fetch_chunks(group, rows, find_cached.clone()).boxed();
        let convert_chunk = move |chunk: Result<Chunk<Cached, Block>>| {
            Ok(match chunk? {
                Chunk::Cached(cached) => Chunk::Cached(cached),
                Chunk::Read { key, batches } => {
                    Chunk::Read { key, batches: batches.into_iter().map(&convert_block).collect::<Result<_>>()? }
                }
            })
        };
        Ok(self.read_partition(partition, Arc::new(fetch_rows)).map(convert_chunk).boxed())
    }
}

impl Plan {
    /// Chunks end at multiples of `max_row_count` in the file, so that scans with other partitions have the same ones.
    async fn plan_chunks(
        &self,
        group: &RowGroupReader,
        rows: Range<usize>,
        max_row_count: usize,
    ) -> Result<Vec<PlannedChunk>> {
        let (view, row_group) = (&self.selection.view, group.get_row_group());
        let is_committed = group.file.name.kind == FileKind::Data && group.file.max_lsn <= view.get_lsn();
        let deleted_positions = view.read_deleted_positions(group.file.name, &[group.to_positions(&rows)]).await?;
        let masked_keys = self.selection.get_masked_keys(&row_group.min_key, &row_group.max_key);
        let find_rows = |key: &Bytes| group.find_candidate_rows(&KeyRange::for_key(key));
        let masked_rows: Vec<_> = masked_keys.iter().map(find_rows).collect();
        let describe_rows = |rows: &Range<usize>| {
            let positions = group.to_positions(rows);
            let deleted = deleted_positions.iter().filter(|position| positions.contains(position));
            let to_offset =
                |position| u16::try_from(position - positions.start).expect("a chunk has at most 2^16 rows");
            let masked = masked_keys.iter().zip(&masked_rows);
            let masked = masked.filter(|(_, key_rows)| key_rows.start < rows.end && rows.start < key_rows.end);
            let version = ChunkVersion {
                deleted_offsets: deleted.map(to_offset).collect(),
                masked_keys: masked.map(|(key, _)| key.clone()).collect(),
            };
            (ChunkId { file: group.file.name.id, positions }, version)
        };
        let first_position = row_group.first_position as usize;
        let (mut chunks, mut start) = (Vec::new(), rows.start);
        while start < rows.end {
            let end = rows.end.min((first_position + start + 1).next_multiple_of(max_row_count) - first_position);
            chunks.push(PlannedChunk { rows: start..end, key: is_committed.then(|| describe_rows(&(start..end))) });
            start = end;
        }
        Ok(chunks)
    }

    async fn fetch_chunks<Cached: Send + 'static>(
        self: Arc<Self>,
        group: RowGroupReader,
        rows: Range<usize>,
        find_cached: ChunkLookup<Cached>,
    ) -> Result<Chunks<Cached>> {
        let block_row_count = group.count_rows_within(MAX_BLOCK_BYTES).min(MAX_BLOCK_ROW_COUNT);
        let mut missing = self.plan_chunks(&group, rows, CHUNK_BLOCK_COUNT * block_row_count).await?;
        let mut cached = Vec::new();
        missing.retain(|chunk| {
            let found = chunk.key.as_ref().and_then(|(id, version)| find_cached(id, version));
            found.map(|found| cached.push(Ok(Chunk::Cached(found)))).is_none()
        });
        // Adjacent chunks share their requests, if no block would span two of them.
        let runs = missing.chunk_by(|left, right| {
            left.rows.end == right.rows.start && left.rows.len().is_multiple_of(block_row_count)
        });
        let fetches: Vec<_> = runs
            .map(|run| self.clone().fetch_blocks(group.clone(), run[0].rows.start..run[run.len() - 1].rows.end))
            .collect();
        let mut blocks = try_join_all(fetches).await?.into_iter().flatten();
        let decode_chunk = move |chunk: PlannedChunk| {
            let block_count = chunk.rows.len().div_ceil(block_row_count);
            let batches: Vec<_> = blocks.by_ref().take(block_count).collect::<Result<_>>()?;
            assert_eq!(batches.iter().map(Block::count_stored_rows).sum::<usize>(), chunk.rows.len());
            Ok(Chunk::Read { key: chunk.key, batches })
        };
        Ok(Box::new(cached.into_iter().chain(missing.into_iter().map(decode_chunk))))
    }
}
