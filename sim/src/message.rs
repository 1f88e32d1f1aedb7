//! Simulated requests and replies, and the calls that several roles make.

use std::rc::Rc;
use std::sync::Arc;

use futures::future::{join, join_all};
use waterline_columnar::manifest::Manifest;
use waterline_log::consensus::Envelope;
use waterline_log::node::Attempt;
use waterline_metadata::writer::{StoreRequest, StoreResponse};
use waterline_pageserver::locks::Predecessor;
use waterline_protocol::Role;
use waterline_protocol::log::{ChangeMembership, NodeHeartbeat, PositionWithChanges, ReadQuorum, Receipt, TermReport};
use waterline_protocol::page::{HandOverRow, Lock, Release};
use waterline_types::control::Layout;
use waterline_types::{Epoch, ErrorKind, Lsn, NodeName, ProcessId, Record, Result, SessionId, ShardSet};

use crate::PlantedFault;
use crate::model::{Account, Accounts};
use crate::world::Host;

pub enum Request {
    Replicate(Envelope),
    Submit(Record, Attempt),
    /// A read index.
    GetLayout,
    /// A node's committed position, which the client confirms with `GetTerm`.
    GetPosition,
    GetTerm,
    /// One reply of a subscription to the changes above a position.
    FollowChanges(Lsn),
    SessionHeartbeat(SessionId),
    NodeHeartbeat(NodeHeartbeat),
    Fetch(Lsn),
    ChangeMembership(ChangeMembership),
    HandOver(NodeName),
    Lock(Lock),
    Release(Release),
    HandOverRow(HandOverRow),
    LoadManifest,
    /// One step of the commit of a manifest, with the id of its parent.
    Store(StoreRequest, Arc<Manifest>, u128),
}

pub enum Reply {
    Done,
    Receipt(Receipt),
    Layout(Lsn, Rc<Layout>),
    Position(Lsn, Option<ReadQuorum>),
    Term(TermReport),
    Changes(PositionWithChanges),
    Records(Vec<(Lsn, Record)>),
    Locked(Epoch, Option<Account>),
    /// A grant with the uncommitted row of its predecessor.
    HandedOver(Epoch, Predecessor),
    /// With the rows in its files.
    Manifest(Arc<Manifest>, Accounts),
    Store(StoreResponse),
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
pub(crate) use expect_reply;

impl Host {
    pub fn draw_process_id(&self) -> ProcessId {
        ProcessId { node: self.name.clone(), incarnation: self.world.draw_number(1..u64::MAX) }
    }

    pub async fn submit_record(&self, record: Record) -> Result<Receipt> {
        let to_attempt = |is_first| if is_first { Attempt::First } else { Attempt::Repeated };
        let reply = self.call_log(|is_first| Request::Submit(record.clone(), to_attempt(is_first))).await?;
        Ok(expect_reply!(reply, Reply::Receipt(receipt) => receipt))
    }

    /// Also checks the read position against the model.
    pub async fn fetch_layout(&self) -> Rc<Layout> {
        let committed_lsn = self.world.model.borrow().get_lsn();
        let reply = self.call_log(|_| Request::GetLayout).await;
        let (lsn, layout) = expect_reply!(reply, Ok(Reply::Layout(lsn, layout)) => (lsn, layout));
        assert!(lsn >= committed_lsn, "stale read position: {lsn}, requested after {committed_lsn} was committed");
        layout
    }

    /// Asks one log node for its position and the others for their terms, and checks a confirmed position against the model.
    pub async fn check_read_position(&self) {
        let (committed_lsn, names) = (self.world.model.borrow().get_lsn(), self.world.list_machines("log"));
        let leader = self.world.choose_item(&names);
        let followers = names.iter().filter(|&name| name != leader);
        let term_calls = join_all(followers.map(|name| self.call_node(name, Request::GetTerm, 150)));
        let (position, replies) = join(self.call_node(leader, Request::GetPosition, 150), term_calls).await;
        let Ok(Reply::Position(lsn, Some(quorum))) = position else { return };
        let reports: Vec<_> =
            replies.into_iter().flatten().map(|reply| expect_reply!(reply, Reply::Term(report) => report)).collect();
        if quorum.is_reached(&reports) || self.world.planted_fault == Some(PlantedFault::ReadFromDeposedLeader) {
            self.world.model.borrow_mut().count_event("positions confirmed by a client");
            assert!(lsn >= committed_lsn, "stale read position: {lsn}, requested after {committed_lsn} was committed");
        }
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

    pub async fn send_heartbeat(&self, process: &ProcessId, role: Role, applied_lsn: Lsn, ready_shards: ShardSet) {
        let heartbeat = NodeHeartbeat {
            process: process.clone(),
            role,
            applied_lsn,
            ready_shards,
            untiered_bytes: 0,
            disk_budget_bytes: 0,
            problem: None,
        };
        self.call_log(|_| Request::NodeHeartbeat(heartbeat.clone())).await.expect("a heartbeat is never rejected");
        self.sleep_ms(200).await;
    }
}
