//! Statements that a query server runs for the transaction.

use waterline_protocol::offload::{OffloadReply, OffloadRequest};
use waterline_types::{Result, TableId};

use super::Transaction;
use super::mode::Access;
use crate::Storage;
use crate::request::{Reply, Request, expect_reply};

impl<S: Storage> Transaction<S> {
    pub fn has_table_writes(&self, table: TableId) -> bool {
        self.writes.iter_tables().any(|id| id == table)
    }

    /// The statement sees no own write, and its reads are not validated. The transaction must not be speculating.
    pub async fn start_offload(&mut self, mut request: OffloadRequest) -> Result<OffloadReply> {
        request.lsn = request.lsn.max(self.min_snapshot_lsn);
        self.request_offload_reply(Some(Box::new(request))).await
    }

    /// May follow `OffloadReply::Rows`.
    pub async fn continue_offload(&mut self) -> Result<OffloadReply> {
        self.request_offload_reply(None).await
    }

    /// Ends the running statement, if there is one, by replacing it with an empty one.
    pub async fn cancel_offload(&mut self) {
        let request = OffloadRequest::default();
        // This fails only without the gateway, which then has dropped the statement.
        let _ = self.execute_request(Access::Independent, |_| Request::Offload(Some(Box::new(request)))).await;
    }

    async fn request_offload_reply(&mut self, request: Option<Box<OffloadRequest>>) -> Result<OffloadReply> {
        let reply = self.execute_request(Access::Pessimistic, |_| Request::Offload(request)).await?;
        expect_reply!(reply, Reply::Offload(reply) => Ok(reply))
    }
}
