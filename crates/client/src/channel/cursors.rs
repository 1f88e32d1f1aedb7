//! The open scans of a transaction. Each reads one batch ahead of its caller.

use std::sync::Arc;

use foldhash::HashMap;
use futures::future::try_join_all;
use smallvec::{SmallVec, smallvec};
use tokio_util::task::AbortOnDropHandle;
use waterline_types::{Result, error};

use crate::cluster::{RangeScan, SharedScan};
use crate::request::{CursorId, Reply, ScanBatch, ScanSpec, SharedScanId};
use crate::{Client, RowBatch};

const MAX_INLINE_ROW_COUNT: u32 = 256;

enum Source {
    Own(Box<RangeScan>),
    Shared(Arc<SharedScan>, Client, ScanSpec),
}

/// Rows, and their source unless they are its last.
type Batch = (RowBatch, Option<Source>);
type Prefetch = AbortOnDropHandle<Result<Batch>>;

pub(super) struct Cursors {
    runtime: tokio::runtime::Handle,
    last_id: CursorId,
    prefetches: HashMap<CursorId, Prefetch>,
    created_scans: Vec<Arc<SharedScan>>,
}

impl Cursors {
    pub fn new(runtime: tokio::runtime::Handle) -> Self {
        Self { runtime, last_id: 0, prefetches: HashMap::default(), created_scans: Vec::new() }
    }

    pub fn clear(&mut self) {
        self.prefetches.clear();
        self.created_scans.clear();
    }

    pub fn close_cursors(&mut self, cursors: &[CursorId]) {
        for cursor in cursors {
            self.prefetches.remove(cursor);
        }
    }

    pub fn create_shared_scan(&mut self, closed_ids: &[SharedScanId]) -> Reply {
        self.created_scans.retain(|scan| !closed_ids.contains(&scan.id));
        Reply::SharedScan(self.created_scans.push_mut(SharedScan::create()).id)
    }

    pub async fn open_cursors(&mut self, client: &Client, specs: SmallVec<[ScanSpec; 1]>) -> Result<Reply> {
        let batches = try_join_all(specs.into_iter().map(|spec| self.read_first_batch(client.clone(), spec))).await?;
        let register_batch = |batch| {
            self.last_id = self.last_id.wrapping_add(1);
            self.start_prefetch(self.last_id, batch)
        };
        Ok(Reply::Rows(batches.into_iter().map(register_batch).collect()))
    }

    async fn read_first_batch(&self, client: Client, spec: ScanSpec) -> Result<Batch> {
        let is_short = spec.options.row_count_hint.is_some_and(|row_count| row_count <= MAX_INLINE_ROW_COUNT);
        let is_narrow = (is_short || spec.range.get_single_shard().is_some()) && spec.options.shared_id.is_none();
        let first_batch = async move {
            let source = match spec.options.shared_id {
                Some(id) => Source::Shared(SharedScan::find(id)?, client, spec),
                None => Source::Own(Box::new(RangeScan::open(client, spec).await?)),
            };
            read_batch(source).await
        };
        // A wide scan can decode many files, which must not delay the requests of other transactions.
        if is_narrow { first_batch.await } else { join_task(self.spawn_task(first_batch)).await }
    }

    pub async fn continue_cursor(&mut self, cursor: CursorId) -> Result<Reply> {
        let prefetch =
            self.prefetches.remove(&cursor).ok_or_else(|| error!(Internal, "cursor {cursor} is not open"))?;
        let batch = join_task(prefetch).await?;
        Ok(Reply::Rows(smallvec![self.start_prefetch(cursor, batch)]))
    }

    fn start_prefetch(&mut self, cursor: CursorId, (rows, source): Batch) -> ScanBatch {
        let Some(source) = source else { return ScanBatch { rows, cursor: None } };
        self.prefetches.insert(cursor, self.spawn_task(read_batch(source)));
        ScanBatch { rows, cursor: Some(cursor) }
    }

    fn spawn_task(&self, task: impl Future<Output = Result<Batch>> + Send + 'static) -> Prefetch {
        AbortOnDropHandle::new(self.runtime.spawn(task))
    }
}

async fn read_batch(mut source: Source) -> Result<Batch> {
    let (rows, is_complete) = match &mut source {
        Source::Own(scan) => (scan.read_batch().await?, scan.is_complete()),
        Source::Shared(scan, client, spec) => scan.clone().read_batch(client.clone(), spec.clone()).await?,
    };
    Ok((rows, (!is_complete).then_some(source)))
}

async fn join_task(task: Prefetch) -> Result<Batch> {
    task.await.map_err(|cause| error!(Internal, "scan task failed: {cause}"))?
}
