//! The requests that add, release and report marks.

use waterline_protocol::marks::{Generation, MarkReply, MarkRows, MarkStatus, SyncMarks};
use waterline_types::{ControlState, Result, TransactionId, error};

use super::LockFreeState;
use crate::node::{Leadership, LogNode};

impl<S> LockFreeState<S> {
    fn mark_rows(&mut self, request: &MarkRows, state: &ControlState) -> Result<MarkReply> {
        let MarkRows { transaction, ref marks, is_granted } = *request;
        if !self.admit_transaction(transaction, state) {
            return Err(match state.sessions.contains_key(&transaction.session) {
                true => error!(Canceled, "transaction {transaction} has ended"),
                false => error!(SessionFenced, "session {} is fenced", transaction.session),
            });
        }
        let is_stored = !marks.rows.iter().any(|&row| self.track_queue(transaction, row, is_granted));
        if is_stored {
            self.marks.add_marks(transaction, marks);
        }
        Ok(MarkReply { generation: self.generation, is_stored, lsn: self.find_last_conflict(marks) })
    }
}

impl<S, R> LogNode<S, R> {
    /// `build_token` receives the reply. Its token is output as a confirmed read once the records that the reply depends on
    /// are committed, or as a failed one. The leadership is not confirmed: the client compares generations instead.
    pub fn mark_rows(&mut self, request: &MarkRows, build_token: impl FnOnce(Result<MarkReply>) -> R) {
        let committed_lsn = self.state.lsn;
        let checked = self.check_session_opened(request.transaction.session);
        let Leadership { sequencer, uncommitted_grants, .. } = match checked.and_then(|()| self.get_leadership()) {
            Ok(leadership) => leadership,
            Err(error) => return self.output.failed_reads.push((build_token(Err(error.clone())), error)),
        };
        let result = sequencer.lock_free.mark_rows(request, &sequencer.state);
        match result.as_ref().map_or(sequencer.state.lsn, |reply| reply.lsn) {
            lsn if lsn > committed_lsn => uncommitted_grants.push((lsn, build_token(result))),
            _ => self.output.confirmed_reads.push(build_token(result)),
        }
        self.sequence_chain(None);
    }

    pub fn release_marks(&mut self, transactions: &[TransactionId]) -> Result<Generation> {
        transactions.iter().try_for_each(|transaction| self.check_session_opened(transaction.session))?;
        let sequencer = &mut self.get_leadership()?.sequencer;
        for &transaction in transactions.iter().filter(|&&transaction| sequencer.state.is_undecided(transaction)) {
            sequencer.lock_free.end_transaction(transaction);
            sequencer.lock_free.marks.record_release(transaction);
        }
        let generation = sequencer.lock_free.generation;
        self.sequence_chain(None);
        Ok(generation)
    }

    /// Also renews the session.
    pub fn sync_marks(&mut self, request: &SyncMarks) -> Result<MarkStatus> {
        self.renew_session(request.session)?;
        let sequencer = &mut self.get_leadership()?.sequencer;
        let (increment_floor, lock_free) = (sequencer.increments.get_floor(), &mut sequencer.lock_free);
        if let Some((generation, transactions)) = &request.report
            && *generation == lock_free.generation
            && lock_free.unreported_sessions.contains(&request.session)
        {
            for (transaction, marks) in transactions {
                if lock_free.admit_transaction(*transaction, &sequencer.state) {
                    lock_free.marks.add_marks(*transaction, marks);
                }
            }
            lock_free.finish_report(request.session);
        }
        let status = MarkStatus {
            generation: lock_free.generation,
            first_lsn: lock_free.first_lsn,
            needs_report: lock_free.unreported_sessions.contains(&request.session),
            increment_floor,
        };
        self.sequence_chain(None);
        Ok(status)
    }

    /// Returns the number of rows with a mark of their own, which is 0 on a follower.
    pub fn get_marked_row_count(&self) -> usize {
        self.leadership.as_ref().map_or(0, |leadership| leadership.sequencer.lock_free.marks.get_marked_row_count())
    }
}
