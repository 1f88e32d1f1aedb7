//! A lock owner: the production [`LockTable`] over the newest version of each account.

use std::cell::RefCell;
use std::rc::Rc;

use futures::StreamExt;
use waterline_pageserver::locks::{Completion, LockLimits, LockTable};
use waterline_protocol::Role;
use waterline_types::{ControlState, Lsn, ProcessId, Record, SessionId, ShardId};

use crate::message::{Reply, Request};
use crate::model::{Accounts, Replica};
use crate::world::{Host, Inbox, Responder};

struct PageServer {
    process: ProcessId,
    replica: Replica,
    locks: LockTable<Responder>,
}

pub fn start_page_server(host: Host, mut inbox: Inbox) {
    let server = Rc::new(RefCell::new(PageServer::new(&host, ControlState::default(), Accounts::new())));
    let (heartbeat_host, heartbeat_server) = (host.clone(), server.clone());
    host.spawn_task(async move {
        loop {
            let process = heartbeat_server.borrow().process.clone();
            let closed_shards = heartbeat_server.borrow_mut().locks.close_idle_shards();
            let ready_shards = ShardId::iter_all().filter(|&shard| !closed_shards.contains(shard)).collect();
            let applied_lsn = heartbeat_server.borrow().replica.control.lsn;
            heartbeat_host.send_heartbeat(&process, Role::Pageserver, applied_lsn, ready_shards).await;
        }
    });
    host.spawn_task(replay_log(host.clone(), server.clone()));
    host.spawn_task(async move {
        while let Some((request, responder)) = inbox.next().await {
            server.borrow_mut().handle_request(request, responder);
        }
    });
}

/// Starts from the manifest, and again whenever the log was truncated.
async fn replay_log(host: Host, server: Rc<RefCell<PageServer>>) {
    loop {
        let (manifest, accounts) = host.load_manifest().await;
        server.replace(PageServer::new(&host, ControlState::clone(&manifest.control), accounts));
        let mut after = manifest.get_restart_lsn();
        while let Some(records) = host.fetch_records(after).await {
            for (lsn, record) in records {
                server.borrow_mut().apply_record(lsn, &record);
                after = lsn;
            }
        }
    }
}

impl PageServer {
    fn new(host: &Host, control: ControlState, accounts: Accounts) -> Self {
        // Most transactions of three rows escalate, and some then lose their exact key sets.
        let mut locks =
            LockTable::new(LockLimits { escalation_row_count: 3, max_key_hash_count: 4, max_row_waiter_count: 64 });
        control.sessions.keys().for_each(|&session| locks.open_session(session));
        Self { process: host.draw_process_id(), replica: Replica::new(control, accounts), locks }
    }

    fn apply_record(&mut self, lsn: Lsn, record: &Record) {
        let is_tiered = lsn <= self.replica.control.lsn;
        self.replica.apply_record(lsn, record);
        match record {
            _ if is_tiered => {}
            Record::Commit(commit) => self.locks.apply_outcome(commit.transaction),
            Record::Abort { transaction, .. } => self.locks.apply_abort(*transaction),
            Record::OpenSession { .. } => self.locks.open_session(SessionId(lsn.0)),
            Record::FenceSession(session) => self.locks.fence_session(*session),
            Record::AssignShards(_) | Record::DrainShards(_) => {
                let placements = self.replica.control.layout.shards.iter();
                let epochs =
                    placements.map(|shard| (shard.owner.as_ref() == Some(&self.process)).then_some(shard.epoch));
                self.locks.set_epochs(epochs.collect());
                self.locks.set_draining_shards(self.replica.control.layout.draining_shards);
            }
            _ => {}
        }
        self.answer_waiters();
    }

    fn handle_request(&mut self, request: Request, responder: Responder) {
        match request {
            Request::Lock(lock) => {
                if let Some(completion) = self.locks.acquire_locks(lock, responder) {
                    self.answer_request(completion);
                }
            }
            Request::Release(release) => {
                self.locks.release_locks(&release);
                responder.send(Ok(Reply::Done));
            }
            Request::HandOverRow(request) => {
                self.locks.hand_over_row(request);
                responder.send(Ok(Reply::Done));
            }
            _ => unreachable!("not a request for a page server"),
        }
        self.answer_waiters();
    }

    fn answer_waiters(&mut self) {
        self.locks.take_completions().into_iter().for_each(|completion| self.answer_request(completion));
    }

    fn answer_request(&self, Completion { token, request, result }: Completion<Responder>) {
        let account = self.replica.accounts.get(&request.targets[0].key).cloned();
        token.send(result.map(|grant| match grant.predecessor {
            Some(predecessor) => Reply::HandedOver(grant.epochs[0].1, predecessor),
            None => Reply::Locked(grant.epochs[0].1, account),
        }));
    }
}
