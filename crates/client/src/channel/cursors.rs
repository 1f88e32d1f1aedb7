//! The open scans of a transaction. Each reads one batch ahead of its caller.

use foldhash::HashMap;
use tokio_util::task::AbortOnDropHandle;
use waterline_types::{Result, error};

use crate::cluster::RangeScan;
use crate::request::{CursorId, Reply, ScanSpec};
use crate::{Client, RowBatch};

type Prefetch = AbortOnDropHandle<Result<(RangeScan, RowBatch)>>;

pub(super) struct Cursors {
    runtime: tokio::runtime::Handle,
    last_id: CursorId,
    prefetches: HashMap<CursorId, Prefetch>,
}

impl Cursors {
    pub fn new(runtime: tokio::runtime::Handle) -> Self {
        Self { runtime, last_id: 0, prefetches: HashMap::default() }
    }

    pub fn clear(&mut self) {
        self.prefetches.clear();
    }

    pub fn close_cursors(&mut self, cursors: &[CursorId]) {
        for cursor in cursors {
            self.prefetches.remove(cursor);
        }
    }

    pub async fn open_cursor(&mut self, client: Client, spec: ScanSpec) -> Result<Reply> {
        self.last_id = self.last_id.wrapping_add(1);
        let is_narrow = spec.range.get_single_shard().is_some();
        let first_batch = async move { read_batch(RangeScan::open(client, spec).await?).await };
        // A wide scan can decode many files, which must not delay the requests of other transactions.
        let (scan, rows) = if is_narrow { first_batch.await? } else { join_task(self.spawn_task(first_batch)).await? };
        Ok(self.build_reply(self.last_id, scan, rows))
    }

    pub async fn continue_cursor(&mut self, cursor: CursorId) -> Result<Reply> {
        let prefetch =
            self.prefetches.remove(&cursor).ok_or_else(|| error!(Internal, "cursor {cursor} is not open"))?;
        let (scan, rows) = join_task(prefetch).await?;
        Ok(self.build_reply(cursor, scan, rows))
    }

    fn build_reply(&mut self, cursor: CursorId, scan: RangeScan, rows: RowBatch) -> Reply {
        if scan.is_complete() {
            return Reply::Rows { rows, cursor: None };
        }
        self.prefetches.insert(cursor, self.spawn_task(read_batch(scan)));
        Reply::Rows { rows, cursor: Some(cursor) }
    }

    fn spawn_task(&self, task: impl Future<Output = Result<(RangeScan, RowBatch)>> + Send + 'static) -> Prefetch {
        AbortOnDropHandle::new(self.runtime.spawn(task))
    }
}

async fn read_batch(mut scan: RangeScan) -> Result<(RangeScan, RowBatch)> {
    let rows = scan.read_batch().await?;
    Ok((scan, rows))
}

async fn join_task(task: Prefetch) -> Result<(RangeScan, RowBatch)> {
    task.await.map_err(|cause| error!(Internal, "scan task failed: {cause}"))?
}
