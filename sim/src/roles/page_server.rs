//! A lock owner: the production [`LockTable`] over the newest version of each account.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use tempfile::TempDir;
use waterline_pageserver::get_required_lsn;
use waterline_pageserver::locks::{Completion, ConflictPolls, EdgeCollector, LockLimits, LockTable};
use waterline_protocol::Role;
use waterline_protocol::change_batch::Change;
use waterline_protocol::page::{Changes, LockReply, LockTarget, PageRequest, Resolution};
use waterline_protocol::transport::Responder;
use waterline_types::{ControlState, Lsn, ProcessId, Record, RowVersion, SessionId, ShardId};

use super::row_store::RowStore;
use crate::PlantedFault;
use crate::message::{HEARTBEAT_INTERVAL_MS, Request};
use crate::model::{Account, Accounts, Replica};
use crate::world::{Host, Inbox};

struct PageServer {
    host: Host,
    process: ProcessId,
    replica: Replica,
    locks: LockTable<Responder<LockReply>>,
    conflict_polls: ConflictPolls,
    /// These wait for replay, until the next heartbeat at most.
    deferred_requests: Vec<PageRequest>,
    /// See `World::delayed_page_server`.
    delayed_requests: Vec<PageRequest>,
    /// `None` until a manifest is loaded, and in a run with a planted fault.
    row_store: Option<RowStore>,
}

pub fn start_page_server(host: Host, mut inbox: Inbox, layer_directory: Rc<TempDir>) {
    let server = Rc::new(RefCell::new(PageServer::new(&host, ControlState::default(), Accounts::new())));
    let (heartbeat_host, heartbeat_server) = (host.clone(), server.clone());
    host.spawn_task(async move {
        loop {
            let process = heartbeat_server.borrow().process.clone();
            let closed_shards = heartbeat_server.borrow_mut().locks.close_idle_shards();
            let ready_shards = ShardId::iter_all().filter(|&shard| !closed_shards.contains(shard)).collect();
            let applied_lsn = heartbeat_server.borrow().replica.control.lsn;
            let blocking_sessions = heartbeat_server.borrow().locks.list_blocking_sessions();
            heartbeat_host
                .send_heartbeat(&process, Role::Pageserver, applied_lsn, ready_shards, blocking_sessions)
                .await;
            heartbeat_server.borrow_mut().deferred_requests.clear();
            let requests = std::mem::take(&mut heartbeat_server.borrow_mut().delayed_requests);
            requests.into_iter().for_each(|request| heartbeat_server.borrow_mut().receive_request(request));
            heartbeat_server.borrow().report_remaining_locks();
            heartbeat_server.borrow_mut().locks.expire_recoveries(Duration::from_millis(HEARTBEAT_INTERVAL_MS));
        }
    });
    host.spawn_task(replay_log(host.clone(), server.clone(), layer_directory));
    host.clone().spawn_task(async move {
        while let Some((request, responder)) = inbox.next().await {
            let Request::Connect(stream) = request else { unreachable!("only clients call a page server") };
            let server = server.clone();
            host.accept_connection(stream, responder, move |request, _| server.borrow_mut().receive_request(request));
        }
    });
}

/// Starts from the manifest, and again whenever the log was truncated.
async fn replay_log(host: Host, server: Rc<RefCell<PageServer>>, layer_directory: Rc<TempDir>) {
    loop {
        let (manifest, accounts) = host.load_manifest().await;
        server.replace(PageServer::new(&host, ControlState::clone(&manifest.control), accounts));
        // Its file I/O would double the time of the search for a planted fault.
        if host.world.planted_fault.is_none() {
            let directory = layer_directory.path().join(&*host.name);
            let row_store = RowStore::open(&directory, &manifest.control, &mut host.world.model.borrow_mut());
            server.borrow_mut().row_store = Some(row_store.expect("the saved layers can be recovered"));
        }
        let mut after = manifest.get_restart_lsn();
        while let Some(records) = host.fetch_records(after).await {
            for (lsn, record) in records {
                server.borrow_mut().apply_record(lsn, &record);
                after = lsn;
            }
            let requests = std::mem::take(&mut server.borrow_mut().deferred_requests);
            requests.into_iter().for_each(|request| server.borrow_mut().handle_request(request));
        }
    }
}

impl PageServer {
    fn new(host: &Host, control: ControlState, accounts: Accounts) -> Self {
        // Most transactions of three rows escalate, and some then lose their exact key sets.
        let mut locks =
            LockTable::new(LockLimits { escalation_row_count: 3, max_key_hash_count: 4, max_row_waiter_count: 64 });
        control.sessions.keys().for_each(|&session| locks.open_session(session));
        Self {
            host: host.clone(),
            deferred_requests: Vec::new(),
            delayed_requests: Vec::new(),
            process: host.draw_process_id(),
            replica: Replica::new(control, accounts),
            locks,
            conflict_polls: ConflictPolls::default(),
            row_store: None,
        }
    }

    fn apply_record(&mut self, lsn: Lsn, record: &Record) {
        let is_tiered = lsn <= self.replica.control.lsn;
        if let (Record::AssignShards(assignments), false) = (record, is_tiered) {
            self.locks.begin_recovery(&self.process, &self.replica.control.layout, lsn, assignments);
        }
        self.replica.apply_record(lsn, record);
        if let Some(row_store) = &mut self.row_store {
            row_store.apply_record(lsn, record, &self.replica.control).expect("the row store applies every record");
        }
        match record {
            _ if is_tiered => {}
            Record::Commit(commit) => self.locks.apply_outcome(commit.transaction),
            Record::Abort { transaction, .. } => self.locks.apply_abort(*transaction),
            Record::OpenSession { .. } => self.locks.open_session(SessionId(lsn.0)),
            Record::FenceSession(session) => self.locks.fence_session(*session),
            Record::AssignShards(_) | Record::DrainShards(_) => {
                let placements = self.replica.control.layout.shards.iter();
                let epochs = placements.map(|shard| {
                    let is_replica = shard.replicas.contains(&self.process.node);
                    (is_replica && shard.owner.as_ref() == Some(&self.process)).then_some(shard.epoch)
                });
                self.locks.set_epochs(epochs.collect());
                self.locks.set_draining_shards(self.replica.control.layout.draining_shards);
            }
            _ => {}
        }
        self.answer_waiters();
    }

    fn receive_request(&mut self, request: PageRequest) {
        let is_delayed = self.host.world.delayed_page_server.borrow().as_ref() == Some(&self.host.name);
        match request {
            PageRequest::Lock(..) if is_delayed => self.delayed_requests.push(request),
            _ => self.handle_request(request),
        }
    }

    fn report_remaining_locks(&self) {
        if self.host.world.is_load_stopped.get() {
            let holders = self.locks.list_active_transactions().into_iter().map(|id| format!("{id} ")).collect();
            self.host.world.remaining_locks.borrow_mut().insert(self.host.name.clone(), holders);
        }
    }

    fn handle_request(&mut self, request: PageRequest) {
        if get_required_lsn(&request) > self.replica.control.lsn {
            return self.deferred_requests.push(request);
        }
        match request {
            // The model has checked that its history equals the log that this server applied.
            PageRequest::Read(read, responder) => {
                let model = self.host.world.model.borrow();
                read.keys
                    .iter()
                    .for_each(|key| self.check_stored_row(key, read.lsn, model.get_account_at(key, read.lsn)));
                let accounts = read.keys.iter().map(|key| model.get_account_at(key, read.lsn));
                responder
                    .send(Ok(accounts.map(|account| account.map(|account| build_version(account, true))).collect()));
            }
            PageRequest::Lock(mut lock, responder) => {
                if self.host.world.planted_fault == Some(PlantedFault::GrantRequestOfEarlierEpoch) {
                    lock.min_lsn = Lsn::MAX;
                }
                if let Some(completion) = self.locks.acquire_locks(lock, responder) {
                    self.answer_request(completion);
                }
            }
            PageRequest::Release(release, responder) => {
                self.locks.release_locks(&release);
                responder.send(Ok(()));
            }
            PageRequest::RecoverLocks(mut request, responder) => {
                if self.host.world.planted_fault == Some(PlantedFault::OmitRecoveredLocks) {
                    request.transactions.clear();
                }
                let mut reply = self.locks.recover_locks(&request);
                if self.host.world.planted_fault == Some(PlantedFault::AcceptLateLockReport) {
                    reply.recovered_shards = reply.epochs.iter().map(|&(shard, _)| shard).collect();
                }
                if !request.transactions.is_empty() && !reply.recovered_shards.is_empty() {
                    self.host.world.model.borrow_mut().count_event("recovered locks");
                }
                responder.send(Ok(reply));
            }
            PageRequest::EndTransactions(request, responder) => {
                request.transactions.iter().for_each(|&id| self.locks.apply_outcome(id));
                responder.send(Ok(()));
            }
            PageRequest::ReserveKeys(request, responder) => responder.send(self.locks.reserve_keys(&request)),
            PageRequest::RecallReservation(request, responder) => {
                self.locks.recall_reservation(request.holder);
                responder.send(Ok(()));
            }
            PageRequest::InstallClaims(request, responder) => {
                if self.host.world.planted_fault != Some(PlantedFault::OmitInstalledClaims) {
                    self.locks.install_claims(&request);
                }
                self.host.world.model.borrow_mut().count_event("installed claims");
                responder.send(Ok(()));
            }
            PageRequest::GetChanges(request, responder) => {
                let model = self.host.world.model.borrow();
                let keys = self.replica.accounts.range(request.range.start..request.range.end).map(|(key, _)| key);
                // Only a key reservation scans, and its rows are never deleted.
                let changes = keys.filter(|key| request.shards.contains(ShardId::for_key(key))).filter_map(|key| {
                    model.get_account_at(key, request.lsn).map(|(lsn, row)| Change { key, lsn: *lsn, row: Some(row) })
                });
                responder.send(Ok(Changes { changes: changes.collect(), is_complete: true, ..Changes::default() }));
            }
            PageRequest::PollLockConflicts(request, responder) => {
                for (conflict, resolution) in &request.resolutions {
                    self.locks.resolve_conflict(*conflict, resolution);
                    self.host.world.model.borrow_mut().count_event(match resolution {
                        Resolution::Confirmed => "confirmed provisional locks",
                        Resolution::Revoked(_) => "revoked provisional locks",
                    });
                }
                self.conflict_polls.insert_poll(request.session, responder);
            }
            PageRequest::ReleaseLockEarly(request, _) => self.locks.hand_over_row(request),
            PageRequest::GetWaitEdges(request, responder) => {
                let mut collector = EdgeCollector::new(Some(request.session));
                while !collector.collect_step(&self.locks) {}
                responder.send(Ok(collector.into_edges()));
            }
            _ => unreachable!("the simulated backends only read and lock by key"),
        }
        self.answer_waiters();
    }

    fn check_stored_row(&self, key: &Bytes, lsn: Lsn, expected: Option<&Account>) {
        if let Some(row_store) = &self.row_store {
            row_store.check_row(key, lsn, expected);
        }
    }

    fn answer_waiters(&mut self) {
        self.conflict_polls.answer_polls(&self.locks);
        self.locks.take_completions().into_iter().for_each(|completion| self.answer_request(completion));
    }

    fn answer_request(&self, Completion { token, request, result }: Completion<Responder<LockReply>>) {
        for LockTarget { key, .. } in &request.targets {
            self.check_stored_row(key, self.replica.control.lsn, self.replica.accounts.get(key));
        }
        let read_target =
            |target: &LockTarget| Some(build_version(self.replica.accounts.get(&target.key)?, target.returns_row));
        let versions = request.targets.iter().map(read_target).collect();
        token.send(result.map(|grant| grant.into_reply(self.replica.control.lsn, versions)));
    }
}

fn build_version((lsn, row): &Account, has_row: bool) -> RowVersion {
    RowVersion { lsn: *lsn, row: if has_row { row.clone() } else { Bytes::new() } }
}
