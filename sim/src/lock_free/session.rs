//! A client's session: its generation, the marks that it would report, and its requests to the leader.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use futures::future::{join_all, select};
use waterline_protocol::marks::{Generation, MarkReply, MarkRows, Marks, SyncMarks};
use waterline_types::{ErrorKind, Lsn, Record, Result, SessionId, TransactionId};

use super::MarkFault;
use super::transaction::run_slot;
use crate::message::{MarkRequest, Reply, Request};
use crate::world::Host;

const SLOT_COUNT: u32 = 4;

pub struct Session {
    pub host: Host,
    pub id: SessionId,
    pub generation: Cell<Generation>,
    pub first_lsn: Cell<Lsn>,
    pub open_marks: RefCell<BTreeMap<TransactionId, Marks>>,
    last_report: RefCell<Option<SyncMarks>>,
}

pub fn start_client(host: Host) {
    host.clone().spawn_task(async move {
        loop {
            let response = host.submit_record(Record::OpenSession { client_name: host.name.to_string() }).await;
            let id = SessionId(response.expect("a session always opens").lsn.0);
            let (generation, first_lsn, open_marks, last_report) = Default::default();
            let session = Session { host: host.clone(), id, generation, first_lsn, open_marks, last_report };
            if session.sync_marks().await.is_ok() {
                let sync_until_fenced = Box::pin(async {
                    while session.sync_marks().await.is_ok() {
                        host.sleep_ms(100).await;
                    }
                });
                select(sync_until_fenced, join_all((0..SLOT_COUNT).map(|slot| run_slot(&session, slot)))).await;
            }
        }
    });
}

impl Session {
    /// Sometimes starts at a random log node, which may be a deposed leader.
    pub async fn call_leader(&self, build_request: impl Fn(bool) -> MarkRequest) -> Result<Reply> {
        if self.host.world.draw_chance(0.1) {
            self.host.forget_leader();
        }
        self.host.call_log(|is_first| Request::Marks(Box::new(build_request(is_first)))).await
    }

    async fn sync_marks(&self) -> Result<()> {
        let mut report = None;
        loop {
            let request = SyncMarks { session: self.id, report: report.take() };
            // The network may deliver the previous report to the next leader first.
            if let Some(late_report) =
                request.report.as_ref().and_then(|_| self.last_report.replace(Some(request.clone())))
            {
                self.call_leader(|_| MarkRequest::Sync(late_report.clone())).await?;
            }
            let Reply::MarkStatus(status) = self.call_leader(|_| MarkRequest::Sync(request.clone())).await? else {
                unreachable!("the reply does not match the request")
            };
            if status.generation < self.generation.get() {
                continue;
            }
            self.generation.set(status.generation);
            self.first_lsn.set(status.first_lsn);
            if !status.needs_report {
                return Ok(());
            }
            report = Some((status.generation, self.open_marks.borrow().clone().into_iter().collect()));
            self.host.world.count_event("reports of marks");
        }
    }

    fn is_current(&self, generation: Generation) -> bool {
        let is_current = generation >= self.generation.get();
        if !is_current {
            self.host.world.count_event("replies of an earlier generation");
        }
        is_current || self.host.world.has_mark_fault(MarkFault::AcceptEarlierGeneration)
    }

    pub async fn mark_rows(&self, request: MarkRows) -> Result<MarkReply> {
        if self.host.world.draw_chance(0.1) {
            let (host, request) = (self.host.clone(), request.clone());
            self.host.spawn_task(async move {
                host.sleep_ms(host.world.draw_number(0..50)).await;
                _ = host.call_log(|_| Request::Marks(Box::new(MarkRequest::Mark(request.clone())))).await;
            });
        }
        loop {
            let result = self.call_leader(|_| MarkRequest::Mark(request.clone())).await;
            let model = self.host.world.model.borrow();
            let is_open = model.get_control_state().is_undecided(request.transaction);
            let committed_lsn = model.get_lsn();
            drop(model);
            match result {
                Ok(Reply::Marks(reply)) if reply.lsn > committed_lsn => {
                    panic!("wrong reply: LSN {} is not committed", reply.lsn)
                }
                Ok(Reply::Marks(reply)) if self.is_current(reply.generation) => return Ok(reply),
                Ok(_) => {}
                Err(error) if is_open && error.kind == ErrorKind::SessionFenced => panic!("wrong reply: {error}"),
                Err(error) => return Err(error),
            }
        }
    }

    pub async fn release_marks(&self, transaction: TransactionId) {
        while !matches!(
            self.call_leader(|_| MarkRequest::Release(transaction)).await,
            Ok(Reply::Generation(generation)) if self.is_current(generation)
        ) {}
    }
}
