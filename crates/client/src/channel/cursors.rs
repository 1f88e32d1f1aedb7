//! The open scans of a transaction. Each reads one batch ahead of its caller, once that is likely to need it.

use std::sync::Arc;

use foldhash::HashMap;
use futures::future::try_join_all;
use smallvec::{SmallVec, smallvec};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;
use waterline_transaction::row_cache::BatchExtent;
use waterline_types::{Result, error};

use crate::cluster::{RangeScan, SharedScan};
use crate::request::{CursorId, Reply, ScanBatch, ScanSpec, SharedScanId};
use crate::{Client, RowBatch};

const MAX_INLINE_ROW_COUNT: u32 = 256;

pub(super) enum Source {
    Own(Box<RangeScan>),
    Shared(Arc<SharedScan>, Client, ScanSpec),
}

/// Rows, and their source unless they are its last.
type Batch = (RowBatch, Option<Source>);
type Prefetch = AbortOnDropHandle<Result<Batch>>;

enum Cursor {
    Idle(Source),
    Prefetching(Prefetch),
}

pub(super) struct Cursors {
    pub runtime: Handle,
    last_id: CursorId,
    cursors: HashMap<CursorId, Cursor>,
    created_scans: Vec<Arc<SharedScan>>,
}

impl Cursors {
    pub fn new(runtime: Handle) -> Self {
        Self { runtime, last_id: 0, cursors: HashMap::default(), created_scans: Vec::new() }
    }

    pub fn clear(&mut self) {
        self.cursors.clear();
        self.created_scans.clear();
    }

    pub fn close_cursors(&mut self, cursors: &[CursorId]) {
        for cursor in cursors {
            self.cursors.remove(cursor);
        }
    }

    pub fn create_shared_scan(&mut self, closed_ids: &[SharedScanId]) -> Reply {
        self.created_scans.retain(|scan| !closed_ids.contains(&scan.id));
        Reply::SharedScan(self.created_scans.push_mut(SharedScan::create()).id)
    }

    pub async fn open_cursors(&mut self, client: &Client, specs: SmallVec<[ScanSpec; 1]>) -> Result<Reply> {
        let starts_prefetch = !matches!(&specs[..], [spec] if spec.options.row_count_hint.is_some());
        let batches =
            try_join_all(specs.into_iter().map(|spec| read_first_batch(&self.runtime, client.clone(), spec))).await?;
        Ok(self.register_batches(batches, starts_prefetch))
    }

    pub fn register_batches(&mut self, batches: impl IntoIterator<Item = Batch>, starts_prefetch: bool) -> Reply {
        let register_batch = |batch| {
            self.last_id = self.last_id.wrapping_add(1);
            self.register_cursor(self.last_id, batch, starts_prefetch)
        };
        Reply::Rows(batches.into_iter().map(register_batch).collect())
    }

    pub async fn continue_cursor(&mut self, cursor: CursorId) -> Result<Reply> {
        let prefetch = match self.cursors.remove(&cursor) {
            None => return Err(error!(Internal, "cursor {cursor} is not open")),
            Some(Cursor::Idle(source)) => spawn_task(&self.runtime, read_batch(source)),
            Some(Cursor::Prefetching(prefetch)) => prefetch,
        };
        let batch = join_task(prefetch).await?;
        Ok(Reply::Rows(smallvec![self.register_cursor(cursor, batch, true)]))
    }

    fn register_cursor(&mut self, id: CursorId, (rows, source): Batch, starts_prefetch: bool) -> ScanBatch {
        let Some(source) = source else { return ScanBatch { rows, cursor: None } };
        let cursor = if starts_prefetch && !matches!(&source, Source::Own(scan) if !scan.can_read_ahead()) {
            Cursor::Prefetching(spawn_task(&self.runtime, read_batch(source)))
        } else {
            Cursor::Idle(source)
        };
        self.cursors.insert(id, cursor);
        ScanBatch { rows, cursor: Some(id) }
    }
}

pub(super) async fn read_first_batch(runtime: &Handle, client: Client, spec: ScanSpec) -> Result<Batch> {
    let is_short = spec.options.row_count_hint.is_some_and(|row_count| row_count <= MAX_INLINE_ROW_COUNT);
    let is_narrow = (is_short || spec.range.get_single_shard().is_some()) && spec.options.shared_id.is_none();
    let first_batch = async move {
        if let Some(id) = spec.options.shared_id {
            return read_batch(Source::Shared(SharedScan::find(id)?, client, spec)).await;
        }
        let mut scan = Box::new(RangeScan::open(client.clone(), spec.clone()).await?);
        let rows = scan.read_batch().await?;
        let extent = BatchExtent { is_last: scan.is_complete(), is_reduced: scan.has_read_column_files() };
        client.0.row_cache.iter().for_each(|cache| cache.insert_scan(&spec, &rows, extent));
        Ok((rows, (!extent.is_last).then_some(Source::Own(scan))))
    };
    // A wide scan can decode many files, which must not delay the requests of other transactions.
    if is_narrow { first_batch.await } else { join_task(spawn_task(runtime, first_batch)).await }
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

fn spawn_task(runtime: &Handle, task: impl Future<Output = Result<Batch>> + Send + 'static) -> Prefetch {
    AbortOnDropHandle::new(runtime.spawn(task))
}
