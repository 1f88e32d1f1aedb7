//! Simulated requests and replies, and the calls that several roles make.

use std::rc::Rc;
use std::sync::Arc;

use tokio::io::DuplexStream;
use waterline_columnar::manifest::Manifest;
use waterline_columnar::manifest::registry::MemberRegistry;
use waterline_log::consensus::Envelope;
use waterline_log::node::Attempt;
use waterline_metadata::writer::{StoreRequest, StoreResponse};
use waterline_protocol::Role;
use waterline_protocol::log::{ChangeMembership, NodeHeartbeat, SubmitResponse};
use waterline_protocol::marks::{Generation, MarkReply, MarkRows, MarkStatus, Receipt, SubmitConditional, SyncMarks};
use waterline_types::control::Layout;
use waterline_types::{ErrorKind, Lsn, NodeName, ProcessId, Record, Result, SessionId, ShardSet, TransactionId};

use crate::model::Accounts;
use crate::world::Host;

pub const HEARTBEAT_INTERVAL_MS: u64 = 200;

pub enum Request {
    /// Opens a connection on which a client sends production requests.
    Connect(DuplexStream),
    Replicate(Envelope),
    Submit(Record, Attempt),
    Marks(Box<MarkRequest>),
    /// A read index.
    GetLayout,
    NodeHeartbeat(NodeHeartbeat),
    Fetch(Lsn),
    ChangeMembership(ChangeMembership),
    DrainNode(NodeName),
    LoadManifest,
    /// One step of the commit of a manifest, with the id of its parent.
    Store(StoreRequest, Arc<Manifest>, u128),
    LoadRegistry,
    PutRegistry(MemberRegistry),
}

/// A request of a model client in [`crate::lock_free`].
#[allow(clippy::large_enum_variant)]
pub enum MarkRequest {
    Submit(SubmitConditional),
    Mark(MarkRows),
    Release(TransactionId),
    Sync(SyncMarks),
}

pub enum Reply {
    Done,
    Receipt(Receipt),
    Marks(MarkReply),
    Generation(Generation),
    MarkStatus(MarkStatus),
    SubmitResponse(SubmitResponse),
    Layout(Lsn, Rc<Layout>),
    Records(Vec<(Lsn, Record)>),
    /// With the rows in its files.
    Manifest(Arc<Manifest>, Accounts),
    Store(StoreResponse),
    Registry(MemberRegistry),
}

/// Evaluates to `$value` for a reply that matches `$pattern`.
macro_rules! expect_reply {
    ($reply:expr, $pattern:pat => $value:expr) => {
        match $reply {
            $pattern => $value,
            _ => unreachable!("the reply does not match the request"),
        }
    };
}

impl Host {
    pub fn draw_process_id(&self) -> ProcessId {
        ProcessId { node: self.name.clone(), incarnation: self.world.draw_number(1..u64::MAX) }
    }

    pub async fn submit_record(&self, record: Record) -> Result<SubmitResponse> {
        let to_attempt = |is_first| if is_first { Attempt::First } else { Attempt::Repeated };
        let reply = self.call_log(|is_first| Request::Submit(record.clone(), to_attempt(is_first))).await?;
        Ok(expect_reply!(reply, Reply::SubmitResponse(response) => response))
    }

    /// Also checks the read position against the model.
    pub async fn fetch_layout(&self) -> Rc<Layout> {
        let committed_lsn = self.world.model.borrow().get_lsn();
        let reply = self.call_log(|_| Request::GetLayout).await;
        let (lsn, layout) = expect_reply!(reply, Ok(Reply::Layout(lsn, layout)) => (lsn, layout));
        assert!(lsn >= committed_lsn, "stale read position: {lsn}, requested after {committed_lsn} was committed");
        layout
    }

    /// Returns `None` if a log node has truncated the records above `after`.
    pub async fn fetch_records(&self, after: Lsn) -> Option<Vec<(Lsn, Record)>> {
        let names = self.world.list_machines("log");
        loop {
            match self.call_node(self.world.choose_item(&names), Request::Fetch(after), 30).await {
                Ok(reply) => return Some(expect_reply!(reply, Reply::Records(records) => records)),
                Err(error) if error.kind == ErrorKind::LogTruncated => return None,
                Err(_) => self.sleep_ms(1).await,
            }
        }
    }

    pub async fn load_manifest(&self) -> (Arc<Manifest>, Accounts) {
        loop {
            if let Ok(Reply::Manifest(manifest, accounts)) =
                self.call_node(&"store".into(), Request::LoadManifest, 200).await
            {
                return (manifest, accounts);
            }
            self.sleep_ms(10).await;
        }
    }

    pub async fn send_heartbeat(
        &self,
        process: &ProcessId,
        role: Role,
        applied_lsn: Lsn,
        ready_shards: ShardSet,
        blocking_sessions: Vec<SessionId>,
    ) {
        let heartbeat = NodeHeartbeat {
            process: process.clone(),
            role,
            applied_lsn,
            ready_shards,
            untiered_bytes: 0,
            disk_budget_bytes: 0,
            problem: None,
            blocking_sessions,
            is_repetition: false,
            is_saturated: false,
            has_escalated_locks: false,
        };
        self.call_log(|_| Request::NodeHeartbeat(heartbeat.clone())).await.expect("a heartbeat is never rejected");
        self.sleep_ms(HEARTBEAT_INTERVAL_MS).await;
    }
}
