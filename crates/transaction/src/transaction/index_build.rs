//! The reads of column files and of changes that an index build needs. See [`waterline_types::job::IndexSource`].

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waterline_types::{JobId, KeyRange, Lsn, Result, TableId};

use super::Transaction;
use super::mode::Access;
use crate::Storage;
use crate::request::{FileRequest, KeySample, Reply, Request, expect_reply};

#[derive(Debug, Serialize, Deserialize)]
pub enum IndexBuildRequest {
    SplitTable { table: TableId, lsn: Lsn, min_row_count: u64 },
    WaitForFold(Lsn),
    FindDuplicate { job: JobId, index: TableId },
    ListChangedKeys { table: TableId, range: KeyRange, after: Lsn, through: Lsn, source: ChangeSource },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ChangeSource {
    /// Fails with `BelowHorizon` if they have evicted a part of the interval.
    PageServers,
    /// The interval must end at or below the watermark.
    ColumnFiles,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ChangedKeyPage {
    /// Ascending. Empty if the range has no more.
    pub keys: Vec<Bytes>,
}

impl<S: Storage> Transaction<S> {
    async fn request_for_index_build(&mut self, request: IndexBuildRequest) -> Result<Reply> {
        self.execute_request(Access::Independent, |_| Request::Files(FileRequest::IndexBuild(request))).await
    }

    /// Returns the start keys of the tasks that scan `table`. There is one if it has fewer than `min_row_count` tiered rows.
    pub async fn split_table(&mut self, table: TableId, lsn: Lsn, min_row_count: u64) -> Result<KeySample> {
        let reply = self.request_for_index_build(IndexBuildRequest::SplitTable { table, lsn, min_row_count }).await?;
        expect_reply!(reply, Reply::KeySample(sample) => Ok(sample))
    }

    /// Returns the watermark once it has reached the commit at `lsn`.
    pub async fn wait_for_fold(&mut self, lsn: Lsn) -> Result<Lsn> {
        let reply = self.request_for_index_build(IndexBuildRequest::WaitForFold(lsn)).await?;
        expect_reply!(reply, Reply::Position(position) => Ok(position.watermark_lsn))
    }

    /// Returns an entry of `index` whose key two finished tasks of `job` have.
    pub async fn find_duplicate_entry(&mut self, job: JobId, index: TableId) -> Result<Option<(Bytes, Bytes)>> {
        let reply = self.request_for_index_build(IndexBuildRequest::FindDuplicate { job, index }).await?;
        expect_reply!(reply, Reply::Duplicate(entry) => Ok(entry))
    }

    /// Returns the first keys in `range` that were written in `(after, through]`.
    pub async fn list_changed_keys(
        &mut self,
        (table, range): (TableId, KeyRange),
        (after, through): (Lsn, Lsn),
        source: ChangeSource,
    ) -> Result<Vec<Bytes>> {
        let request = IndexBuildRequest::ListChangedKeys { table, range, after, through, source };
        expect_reply!(self.request_for_index_build(request).await?, Reply::ChangedKeys(page) => Ok(page.keys))
    }
}
