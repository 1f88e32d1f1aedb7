//! Relays the replies of the channel's offloaded statement.

use waterline_protocol::offload::{OffloadReply, OffloadRequest};
use waterline_types::{Result, error};

use super::Channel;
use crate::request::Reply;

impl Channel {
    /// Starts `request`, or continues the running statement if it is `None`. A request without SQL only ends that statement.
    pub(super) async fn fetch_offload_reply(&mut self, request: Option<Box<OffloadRequest>>) -> Result<Reply> {
        let (reply, statement) = match (request, self.offloaded_statement.take()) {
            (Some(request), _) if request.sql.is_empty() => return Ok(Reply::Done),
            (Some(request), abandoned_statement) => {
                drop(abandoned_statement);
                self.snapshot_guard.hold(request.lsn);
                self.client.0.query_servers.start_statement(*request).await?
            }
            (None, Some(statement)) => statement.fetch_reply().await,
            (None, None) => return Err(error!(Internal, "no offloaded statement is running")),
        };
        self.offloaded_statement = statement;
        if self.offloaded_statement.is_none() {
            let outcome = match reply {
                OffloadReply::Failed(_) => "failed",
                OffloadReply::Unavailable | OffloadReply::NotConfigured => "unavailable",
                OffloadReply::NotAdmitted => "not_admitted",
                _ => "ok",
            };
            metrics::counter!("waterline_client_offloaded_statements_total", "outcome" => outcome).increment(1);
        }
        Ok(Reply::Offload(reply))
    }
}
