//! The requests of the model clients in [`crate::lock_free`], and the faults that are planted in the leader's handling of them.

use waterline_log::node::Submissions;
use waterline_protocol::marks::{MarkReply, MarkRows, RowLock, SubmitConditional, SyncMarks};
use waterline_protocol::page::LockMode;
use waterline_types::key::hash_table_key;
use waterline_types::{ErrorKind, Lsn, TransactionId};

use super::{LogProcess, SubmitCallback};
use crate::lock_free::{MarkFault, ROW_COUNT};
use crate::message::{MarkRequest, Reply};
use crate::model::{TABLE, encode_key};
use crate::world::{Responder, World};

/// No client uses these slots.
const UNUSED_SLOT_OFFSET: u32 = 1000;

impl LogProcess {
    pub(super) fn handle_mark_request(&mut self, request: MarkRequest, responder: Responder) {
        self.plant_report_fault();
        match request {
            _ if self.is_waiting_without_timeout(&request) => {}
            MarkRequest::Submit(mut request) => {
                self.plant_commit_fault(&mut request);
                let callback: SubmitCallback =
                    Box::new(|result| responder.send(result.map(|reply| Reply::Receipt(reply.to_receipt()))));
                let mut submissions = Submissions::default();
                submissions.push_conditional(callback, request);
                self.node.submit_block(submissions);
            }
            MarkRequest::Mark(request) => self.mark_rows(request, responder),
            MarkRequest::Release(transaction) => {
                responder.send(self.node.release_marks(&[transaction]).map(Reply::Generation))
            }
            MarkRequest::Sync(request) => responder.send(self.node.sync_marks(&request).map(Reply::MarkStatus)),
        }
    }

    fn mark_rows(&mut self, mut request: MarkRows, responder: Responder) {
        let world = self.host.world.clone();
        match world.get_mark_fault() {
            Some(MarkFault::StoreQueuedMarks) => request.is_granted = true,
            Some(MarkFault::IgnoreTableMarks) => request.marks.tables.clear(),
            _ => {}
        }
        let is_escalated = request.marks.rows.len() > 1;
        self.escalated_transactions.extend(is_escalated.then_some(request.transaction));
        if world.has_mark_fault(MarkFault::IgnoreEscalatedRows)
            && self.escalated_transactions.contains(&request.transaction)
        {
            request.marks.rows.iter_mut().for_each(|row| row.mode = LockMode::Probe);
        }
        let first_lsn = match world.has_mark_fault(MarkFault::OmitEarlierTerms) {
            true => self.node.sync_marks(&SyncMarks { session: request.transaction.session, report: None }).ok(),
            false => None,
        }
        .map(|status| status.first_lsn);
        let (rows, mut is_late) = (request.marks.rows.clone(), false);
        self.node.mark_rows(&request, |reply| {
            is_late = reply.as_ref().is_err_and(|error| error.kind == ErrorKind::Canceled);
            Box::new(move |result| {
                let plant_fault = |reply: MarkReply| match world.get_mark_fault() {
                    Some(MarkFault::OmitLockingCommits) => {
                        MarkReply { lsn: reply.lsn.min(find_last_write(&world, &rows)), ..reply }
                    }
                    _ if first_lsn == Some(reply.lsn) => MarkReply { lsn: Lsn::ZERO, ..reply },
                    _ => reply,
                };
                responder.send(result.and(reply).map(plant_fault).map(Reply::Marks));
            })
        });
        if is_late {
            self.host.world.count_event("late marks");
            // Under load, the leaked marks would fail another check first.
            if self.host.world.has_mark_fault(MarkFault::StoreLateMarks) && self.host.world.is_load_stopped.get() {
                request.transaction.slot += UNUSED_SLOT_OFFSET;
                self.node.mark_rows(&MarkRows { is_granted: true, ..request }, |_| Box::new(|_| {}));
            }
        }
    }

    fn plant_commit_fault(&mut self, SubmitConditional { commit, conditions, .. }: &mut SubmitConditional) {
        let (world, transaction) = (&self.host.world, commit.transaction);
        let model = world.model.borrow();
        let list_holders = |lock: &RowLock| Vec::from_iter(model.locks.iter_holders(transaction, *lock));
        let is_own = |holder: &TransactionId| holder.session == transaction.session;
        match world.get_mark_fault() {
            Some(MarkFault::IgnoreMarks) => conditions.locks.retain(|lock| list_holders(lock).is_empty()),
            Some(MarkFault::ExemptOwnSession) => conditions.locks.retain(|lock| !list_holders(lock).iter().any(is_own)),
            Some(MarkFault::CheckMarksOnArrival) if commit.predecessor.is_some() => {
                conditions.locks.retain(|lock| !list_holders(lock).is_empty());
            }
            Some(MarkFault::ReleaseOnArrival) => _ = self.node.release_marks(&[transaction]),
            Some(MarkFault::IgnoreUnmarkedLocks) => conditions.unmarked_locks.clear(),
            Some(MarkFault::KeepRowsAfterIntents) if commit.intent_count > 0 => commit.tables.clear(),
            _ => {}
        }
    }

    /// Returns whether the planted fault keeps `request` from the sequencer.
    fn is_waiting_without_timeout(&self, request: &MarkRequest) -> bool {
        let (MarkRequest::Submit(request), world) = (request, &self.host.world) else { return false };
        let is_held = |&lock: &RowLock| {
            world.model.borrow().locks.iter_holders(request.commit.transaction, lock).next().is_some()
        };
        world.has_mark_fault(MarkFault::WaitWithoutTimeout) && request.conditions.locks.iter().any(is_held)
    }

    fn plant_report_fault(&mut self) {
        let (world, term) = (&self.host.world, self.node.get_consensus().get_term());
        let Some(fault) = world.get_mark_fault() else { return };
        let is_first_term = term == *self.host.world.first_leader_term.get_or_init(|| term);
        for session in Vec::from_iter(self.node.get_state().sessions.keys().copied()) {
            let skips_report = match fault {
                MarkFault::SkipReportsAfterElection => !is_first_term,
                MarkFault::SkipReportsAfterUpgrade => is_first_term,
                MarkFault::KeepSilentSessions if !is_first_term => false,
                _ => return,
            };
            if let Ok(status) = self.node.sync_marks(&SyncMarks { session, report: None })
                && skips_report
            {
                _ = self.node.sync_marks(&SyncMarks { session, report: Some((status.generation, Vec::new())) });
            }
        }
    }
}

/// Returns `Lsn::MAX` for marks of other rows or of tables.
fn find_last_write(world: &World, rows: &[RowLock]) -> Lsn {
    let is_marked = |key: &_| rows.iter().any(|row| row.key_hash == hash_table_key(TABLE, key));
    let (model, keys) = (world.model.borrow(), (0..ROW_COUNT).map(encode_key).filter(|key| is_marked(key.as_ref())));
    keys.filter_map(|key| Some(model.get_account_at(&key, Lsn::MAX)?.0)).max().unwrap_or(Lsn::MAX)
}
