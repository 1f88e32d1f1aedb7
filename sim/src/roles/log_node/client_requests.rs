//! The requests of the production client. A planted fault of the client is a change to one of these messages.

use waterline_log::node::{Attempt, Submissions, SubmitReply};
use waterline_protocol::log::{LogRequest, ReadQuorum};
use waterline_types::{Commit, Lsn, Record};

use super::{LogProcess, ReadCallback, SubmitCallback};
use crate::PlantedFault;
use crate::clock::run_at_time;

/// The changed keys of this many records before each subscription are checked too.
const CHECKED_RECORD_COUNT: u64 = 50;

impl LogProcess {
    /// A submission joins `submissions`, the open block of its connection.
    pub(super) fn handle_client_request(&mut self, request: LogRequest, submissions: &mut Submissions<SubmitCallback>) {
        let (mut record, attempt, responder) = match request {
            LogRequest::Submit(request, responder) => (request.0, Attempt::Repeated, responder),
            LogRequest::SubmitOnce(request, responder) => (request.0, Attempt::First, responder),
            LogRequest::SubmitConditional(mut request, responder) => {
                self.plant_fault(&mut request.commit);
                let callback: SubmitCallback = Box::new(|result| responder.send(result.map(SubmitReply::to_receipt)));
                return submissions.push_conditional(callback, request);
            }
            request => {
                self.submit_block(submissions);
                return self.answer_request(request);
            }
        };
        if let Record::Commit(commit) = &mut record {
            self.plant_fault(commit);
        }
        submissions.push_record(Box::new(|result| responder.send(result.map(|reply| reply.response))), record, attempt);
    }

    pub(super) fn submit_block(&mut self, submissions: &mut Submissions<SubmitCallback>) {
        if submissions.get_record_count() > 1 {
            self.host.world.model.borrow_mut().count_event("blocks of several records");
        }
        self.node.submit_block(std::mem::take(submissions));
    }

    fn answer_request(&mut self, request: LogRequest) {
        let world = &self.host.world;
        let node = &mut self.node;
        match request {
            LogRequest::GetReadPosition(_, responder) => {
                node.request_read(Box::new(|result| responder.send(result.map(|(state, _)| state.into()))));
            }
            LogRequest::GetLayout(_, responder) => {
                node.request_read(Box::new(|result| responder.send(result.map(|(state, _)| state.layout.clone()))));
            }
            LogRequest::GetControlState(_, responder) => {
                node.request_read(Box::new(|result| responder.send(result.map(|(state, _)| state.clone()))));
            }
            LogRequest::GetLeaderPosition(request, responder) => {
                let skips_quorum = world.planted_fault == Some(PlantedFault::ReadFromDeposedLeader);
                let plant_fault =
                    move |quorum| if skips_quorum { ReadQuorum { required_count: 0, ..quorum } } else { quorum };
                let callback: ReadCallback = Box::new(move |result| {
                    responder.send(result.map(|(_, (position, quorum))| (position, quorum.map(plant_fault))));
                });
                if request.is_read_index {
                    node.request_read(callback);
                } else {
                    world.model.borrow_mut().count_event("positions without a read index");
                    self.unconfirmed_reads.push(callback);
                }
            }
            LogRequest::TakeSequenceValues(request, responder) => node.take_sequence_values(request, |mut grants| {
                if world.planted_fault == Some(PlantedFault::TakeValuesFromDeposedLeader) {
                    grants.term = u64::MAX;
                }
                Box::new(|result| responder.send(result.map(|_| grants)))
            }),
            LogRequest::FollowChanges(request, responder) => {
                let checked_lsn = Lsn(request.after.0.saturating_sub(CHECKED_RECORD_COUNT));
                if let Ok((position, Some(changes))) = node.get_recent_changes(checked_lsn) {
                    world.model.borrow().check_changed_keys(checked_lsn, position.lsn, &changes);
                }
                let skips_changes = world.planted_fault == Some(PlantedFault::IgnoreLostChanges);
                let after = if skips_changes { node.get_state().lsn } else { request.after };
                run_at_time(world.get_now_us(), || self.subscribers.add_subscriber(node, after, responder));
            }
            LogRequest::MarkRows(request, responder) => {
                node.mark_rows(&request, |reply| Box::new(|result| responder.send(result.and(reply))));
            }
            LogRequest::ReleaseMarks(request, responder) => responder.send(node.release_marks(&request.0)),
            LogRequest::SyncMarks(request, responder) => responder.send(node.sync_marks(&request)),
            LogRequest::FollowScopes(mut request, responder) => {
                world.model.borrow_mut().count_event("subscriptions to scopes");
                if world.planted_fault == Some(PlantedFault::IgnoreLostChanges) {
                    request.after = node.get_state().lsn;
                }
                run_at_time(world.get_now_us(), || self.subscribers.add_scope_follower(node, request, responder));
            }
            LogRequest::GetTerm(_, responder) => responder.send(Ok(node.get_consensus().get_term_report())),
            LogRequest::SessionHeartbeat(heartbeat, responder) => responder.send(node.renew_session(heartbeat.0)),
            LogRequest::HealthReport(report, responder) => {
                node.record_health_report(report);
                responder.send(Ok(()));
            }
            LogRequest::GetLogStatus(_, responder) => responder.send(Ok(node.get_status())),
            _ => unreachable!("not a request of a simulated client"),
        }
    }

    fn plant_fault(&self, commit: &mut Commit) {
        match self.host.world.planted_fault {
            Some(PlantedFault::IgnorePredecessor) => commit.predecessor = None,
            Some(PlantedFault::IgnoreRevocation) => {
                commit.validation_set.iter_mut().for_each(|validation_set| validation_set.reservations.clear());
            }
            Some(PlantedFault::SkipIncrementRebase) => {
                commit.validation_set.iter_mut().for_each(|validation_set| validation_set.increments.clear());
            }
            Some(PlantedFault::OmitCachedRead) => {
                commit.validation_set.iter_mut().for_each(|validation_set| validation_set.cached_reads = None);
            }
            _ => {}
        }
    }
}
