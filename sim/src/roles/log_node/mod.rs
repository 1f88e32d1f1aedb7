//! The production [`LogNode`] on a simulated disk.

mod client_requests;
mod control_faults;
mod mark_requests;
mod registration;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use futures::StreamExt;
use waterline_log::consensus::{ConsensusOptions, TICK_MS};
use waterline_log::node::{
    CoordinatorOptions, DiskBudget, FeedEvent, LeaderWork, LockFreeOptions, LogNode, NodeOptions, PageServerSite,
    PlainEntry, PlainEntryId, Submissions, SubmitReply,
};
use waterline_log::{Feed, Subscribers};
use waterline_protocol::batch::{Compression, decode_batch};
use waterline_protocol::log::LeaderPosition;
use waterline_types::{ControlState, Lsn, NodeName, Result, TransactionId, error};

use crate::clock::run_at_time;
use crate::disk::Disk;
use crate::message::{Reply, Request};
use crate::world::{Host, Inbox, Responder};
use crate::{PlantedFault, Scenario};

const MAX_FETCH_RECORD_COUNT: usize = 200;

type SubmitCallback = Box<dyn FnOnce(Result<SubmitReply>)>;
type ReadCallback = Box<dyn FnOnce(Result<(&ControlState, LeaderPosition)>)>;

#[derive(Clone)]
pub struct LogSettings {
    pub initial_members: Vec<NodeName>,
    /// A log node that the configuration does not list.
    pub deleted_node: Option<NodeName>,
    pub disk_budget: DiskBudget,
    pub cache_bytes: usize,
    pub max_sync_ms: u64,
    pub lock_free: LockFreeOptions,
}

pub struct LogProcess {
    host: Host,
    pub node: LogNode<SubmitCallback, ReadCallback>,
    subscribers: Subscribers,
    feed: Feed,
    /// Their clients ask the followers for the confirmation.
    unconfirmed_reads: Vec<ReadCallback>,
    disk: Arc<Disk>,
    disk_budget: DiskBudget,
    is_syncing: bool,
    waiting_fetches: Vec<(Lsn, Responder)>,
    /// For a planted fault.
    escalated_transactions: BTreeSet<TransactionId>,
}

pub fn start_log_node(
    host: Host,
    mut inbox: Inbox,
    disk: Arc<Disk>,
    settings: &LogSettings,
) -> Rc<RefCell<LogProcess>> {
    let to_site = |name| PageServerSite { name, zone: String::new(), address: String::new() };
    let options = NodeOptions {
        consensus: ConsensusOptions {
            name: host.name.clone(),
            incarnation: registration::draw_incarnation(&host),
            initial_members: settings.initial_members.clone(),
            cache_bytes: settings.cache_bytes,
        },
        disk_budget: settings.disk_budget,
        admission: Default::default(),
        max_inline_entry_bytes: 300,
        max_entry_record_count: 2,
        lock_free: settings.lock_free,
        coordinator: CoordinatorOptions {
            page_servers: host.world.list_machines("pageserver").into_iter().map(to_site).collect(),
            singleton_nodes: Vec::new(),
            session_timeout_ms: 2000,
            max_open_intent_bytes: settings.disk_budget.0 / 4,
        },
    };
    let mut node = LogNode::new(options, disk.recover_log(), disk.clone());
    if host.world.scenario.has_standby() {
        let mut names = host.world.list_machines("log");
        names.retain(|name| Some(name) != settings.deleted_node.as_ref());
        node.set_configured_nodes(names, true);
    }
    let (disk_budget, max_sync_ms) = (settings.disk_budget, settings.max_sync_ms);
    let feed = Feed::new(disk.clone(), settings.cache_bytes);
    feed.set_availability(true, true);
    let process = LogProcess {
        feed,
        host: host.clone(),
        node,
        subscribers: Subscribers::default(),
        unconfirmed_reads: Vec::new(),
        disk,
        disk_budget,
        is_syncing: false,
        waiting_fetches: Vec::new(),
        escalated_transactions: BTreeSet::new(),
    };
    let process = Rc::new(RefCell::new(process));
    registration::start_registration(&host, &process);
    let (ticked, served, ticking_host) = (process.clone(), process.clone(), host.clone());
    host.spawn_task(async move {
        loop {
            ticking_host.sleep_ms(TICK_MS).await;
            ticked.borrow_mut().tick();
            process_output(&ticked, max_sync_ms);
        }
    });
    host.spawn_task(async move {
        while let Some((request, responder)) = inbox.next().await {
            if let Request::Connect(stream) = request {
                let process = served.clone();
                let mut submissions = Submissions::default();
                served.borrow().host.accept_connection(stream, responder, move |request, has_next_request| {
                    process.borrow_mut().handle_client_request(request, &mut submissions);
                    if !has_next_request {
                        process.borrow_mut().submit_block(&mut submissions);
                    }
                    finish_event(&process, max_sync_ms);
                });
            } else {
                served.borrow_mut().handle_request(request, responder);
                finish_event(&served, max_sync_ms);
            }
        }
    });
    process
}

/// The real driver takes output once per batch of events.
fn finish_event(process: &Rc<RefCell<LogProcess>>, max_sync_ms: u64) {
    if process.borrow().host.world.draw_chance(0.9) {
        process_output(process, max_sync_ms);
    }
}

/// Carries out the node's output, and starts a sync if the disk is idle.
fn process_output(shared_process: &Rc<RefCell<LogProcess>>, max_sync_ms: u64) {
    let mut process = shared_process.borrow_mut();
    for (id, entry) in process.deliver_output() {
        let (host, shared_process) = (process.host.clone(), shared_process.clone());
        process.host.spawn_task(async move {
            host.sleep_ms(host.world.draw_number(0..5)).await;
            let payload = control_faults::plant_fault(entry.encode(Compression::Transposed), host.world.planted_fault);
            shared_process.borrow_mut().node.finish_encoding(id, payload);
            process_output(&shared_process, max_sync_ms);
        });
    }
    let write_count = process.disk.get_unsynced_count();
    if write_count == 0 || std::mem::replace(&mut process.is_syncing, true) {
        return;
    }
    let (host, shared_process) = (process.host.clone(), shared_process.clone());
    process.host.spawn_task(async move {
        let is_stalled =
            !matches!(host.world.scenario, Scenario::HotRow | Scenario::LockFree) && host.world.draw_chance(0.002);
        let max_sync_ms = if is_stalled { 1500 } else { max_sync_ms };
        let stall_token = is_stalled.then(|| host.world.sync_stall_token.clone());
        host.sleep_ms(host.world.draw_number(0..max_sync_ms + 1)).await;
        drop(stall_token);
        shared_process.borrow_mut().finish_sync(write_count);
        process_output(&shared_process, max_sync_ms.min(50));
    });
}

impl LogProcess {
    fn tick(&mut self) {
        self.node.tick(Lsn::MAX);
        // That scenario has no member registry.
        if self.host.world.scenario.has_standby()
            && let Some(plan) = self.node.get_consensus().get_unrecorded_plan().cloned()
        {
            self.node.confirm_plan(&plan);
        }
        let (log_bytes, budget) = (self.node.get_log_bytes(), self.disk_budget.0);
        assert!(
            log_bytes <= budget || !self.node.get_consensus().is_leader(),
            "{log_bytes} bytes exceed the budget {budget}"
        );
        for name in self.node.list_suspected_nodes() {
            if !self.host.world.machines[&name].is_running() && self.host.world.draw_chance(0.1) {
                self.node.report_dead_node(&name);
            }
        }
    }

    fn acknowledges_before_sync(&self) -> bool {
        self.host.world.planted_fault == Some(PlantedFault::AcknowledgeBeforeSync)
    }

    fn finish_sync(&mut self, write_count: usize) {
        self.is_syncing = false;
        self.disk.sync_writes(write_count);
        if !self.acknowledges_before_sync() {
            self.node.confirm_writes(write_count);
        }
    }

    fn handle_request(&mut self, request: Request, responder: Responder) {
        let node = &mut self.node;
        match request {
            Request::Replicate(envelope) => {
                node.receive(envelope).unwrap_or_else(|cause| panic!("lost record: {cause}"))
            }
            Request::Submit(record, attempt) => {
                let callback: SubmitCallback =
                    Box::new(|result| responder.send(result.map(|reply| Reply::SubmitResponse(reply.response))));
                node.submit_block(Submissions::from_record(callback, record, attempt));
            }
            Request::Marks(request) => self.handle_mark_request(*request, responder),
            Request::GetLayout => node.request_read(Box::new(|result| {
                responder.send(result.map(|(state, _)| Reply::Layout(state.lsn, Rc::new(state.layout.clone()))));
            })),
            Request::NodeHeartbeat(heartbeat) => responder.send(node.record_heartbeat(heartbeat).map(|_| Reply::Done)),
            Request::ChangeMembership(change) => responder.send(self.change_membership(&change).map(|()| Reply::Done)),
            Request::DrainNode(name) => responder.send(node.hand_over(&name).map(|()| Reply::Done)),
            Request::Fetch(after) => self.waiting_fetches.push((after, responder)),
            _ => unreachable!("not a request for a log node"),
        }
    }

    /// Returns the entries to encode.
    fn deliver_output(&mut self) -> Vec<(PlainEntryId, PlainEntry)> {
        // The real driver paces entries and read rounds by the clock.
        let [has_entry, has_read_round] = [(); 2].map(|()| self.host.world.draw_chance(0.2));
        self.node.hold_work(LeaderWork { has_entry, has_read_round });
        let (output, world) = (self.node.take_output().expect("the disk is readable"), self.host.world.clone());
        if self.acknowledges_before_sync() {
            self.node.confirm_writes(output.writes.len());
        }
        self.disk.queue_writes(output.writes);
        for event in &output.feed_events {
            let mut model = world.model.borrow_mut();
            match event {
                FeedEvent::Append(batch) => {
                    decode_batch(&batch.payload, |lsn, record| model.check_committed_record(lsn, &record))
                        .expect("a committed batch is intact");
                }
                FeedEvent::Truncate { .. } => model.count_event("truncations"),
            }
        }
        if !output.feed_events.is_empty() {
            world.model.borrow().check_control_state(self.node.get_state());
        }
        self.check_feed(&output.feed_events);
        for (to, envelope) in output.messages {
            if world.draw_chance(world.network.borrow().loss_probability) {
                drop(self.host.send_request(&to, Request::Replicate(envelope.clone())));
            }
            drop(self.host.send_request(&to, Request::Replicate(envelope)));
        }
        run_at_time(world.get_now_us(), || self.subscribers.publish_changes(&mut self.node));
        output.responses.into_iter().for_each(|(callback, result)| callback(result));
        output.failed_reads.into_iter().for_each(|(callback, error)| callback(Err(error)));
        let leadership = if self.unconfirmed_reads.is_empty() { Ok(()) } else { self.node.check_leadership() };
        let node = &self.node;
        let read_state = || (node.get_state(), node.get_leader_position());
        output.confirmed_reads.into_iter().for_each(|callback| callback(Ok(read_state())));
        self.unconfirmed_reads.drain(..).for_each(|callback| callback(leadership.clone().map(|()| read_state())));
        self.answer_fetches();
        output.plain_entries
    }

    /// Reads the new records as a waiting reader would. They may have left the feed's memory before the disk has them.
    fn check_feed(&self, events: &[FeedEvent]) {
        self.feed.publish_events(events);
        let Some(FeedEvent::Append(first_batch)) = events.first() else { return };
        for batch in self.feed.read_batches(first_batch.header.after).unwrap_or_default() {
            let mut model = self.host.world.model.borrow_mut();
            decode_batch(&batch.payload, |lsn, record| model.check_committed_record(lsn, &record))
                .expect("the feed serves intact batches");
        }
    }

    /// The records come from the model, which has checked that they equal this node's.
    fn answer_fetches(&mut self) {
        let (status, model) = (self.node.get_status(), self.host.world.model.borrow());
        for (after, responder) in self.waiting_fetches.extract_if(.., |(after, _)| *after < status.committed_lsn) {
            if after < status.truncated_lsn {
                responder.send(Err(error!(LogTruncated, "the log starts above {}", status.truncated_lsn)));
                continue;
            }
            let lsns = (after.0 + 1..=status.committed_lsn.0).take(MAX_FETCH_RECORD_COUNT);
            let records = lsns.map(|lsn| (Lsn(lsn), model.log[lsn as usize - 1].clone())).collect();
            responder.send(Ok(Reply::Records(records)));
        }
    }
}
