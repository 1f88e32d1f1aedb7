//! Matches intents to their commits, for every reader that applies the rows of the log.
//!
//! Invariant (F2): the intents of a transaction are released only with its commit record, and only if all of them were
//! stored. An abort or a session fence discards them.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Commit, ControlState, Intent, Lsn, Record, Result, TransactionId, WriteBatch, error};

/// Holds the writes of one undecided transaction. Dropping it discards them.
pub trait IntentStorage {
    /// `lsn` is the position of the intent record.
    fn append_writes(&mut self, lsn: Lsn, writes: &WriteBatch) -> Result<()>;
}

pub struct AssembledCommit<'a, S> {
    pub commit: &'a Commit,
    /// `None` if the transaction's writes are those of `commit`.
    pub intents: Option<S>,
}

pub struct CommitAssembler<S> {
    /// The reader already has the commits at or below this position.
    start_lsn: Lsn,
    /// The transactions that have intents and are undecided at `start_lsn`, if the reader knows them.
    undecided_at_start: Option<BTreeSet<TransactionId>>,
    /// Each undecided transaction's storage, and the number of intents in it.
    pending: BTreeMap<TransactionId, (S, u32)>,
}

impl<S: IntentStorage> CommitAssembler<S> {
    /// Assembles the commits above `start_lsn`. It needs every record above the restart position of `start_lsn`.
    pub fn new(start_lsn: Lsn) -> Self {
        Self { start_lsn, undecided_at_start: None, pending: BTreeMap::new() }
    }

    /// Like [`Self::new`] at `control.lsn`, but stores no intent of a transaction that is decided by then.
    pub fn from_control(control: &ControlState) -> Self {
        Self { undecided_at_start: Some(control.open_intents.keys().copied().collect()), ..Self::new(control.lsn) }
    }

    pub fn iter_pending(&self) -> impl Iterator<Item = &S> {
        self.pending.values().map(|(storage, _)| storage)
    }

    pub fn iter_pending_mut(&mut self) -> impl Iterator<Item = &mut S> {
        self.pending.values_mut().map(|(storage, _)| storage)
    }

    /// Returns the transaction that `record` commits. Fails if a storage fails, or if a commit lacks some of its intents.
    pub fn push_record<'a>(
        &mut self,
        lsn: Lsn,
        record: &'a Record,
        create_storage: impl FnOnce() -> Result<S>,
    ) -> Result<Option<AssembledCommit<'a, S>>> {
        match record {
            Record::Commit(commit) => return self.assemble_commit(lsn, commit),
            Record::Intent(intent) => self.store_intent(lsn, intent, create_storage)?,
            Record::Abort { transaction, .. } => drop(self.pending.remove(transaction)),
            Record::FenceSession(session) => self.pending.retain(|transaction, _| transaction.session != *session),
            Record::OpenSession { .. }
            | Record::AssignShards(_)
            | Record::Activate { .. }
            | Record::AllocateSequence { .. }
            | Record::SetSequence { .. }
            | Record::Watermark(_)
            | Record::SetLease { .. }
            | Record::ReleaseLease(_)
            | Record::RaiseRetentionFloor { .. }
            | Record::SetAddresses(_)
            | Record::DrainShards(_)
            | Record::AssignClusterId(_)
            | Record::FenceCluster(_)
            | Record::ChangeLease(_)
            | Record::RequestPurge(_)
            | Record::FinishPurge(_)
            | Record::BeginTimeline(_)
            | Record::FileBlock(_)
            | Record::ChangeSlot(_)
            | Record::RaiseClusterVersion(_) => {}
        }
        Ok(None)
    }

    fn store_intent(&mut self, lsn: Lsn, intent: &Intent, create_storage: impl FnOnce() -> Result<S>) -> Result<()> {
        let is_needed = lsn > self.start_lsn
            || self.undecided_at_start.as_ref().is_none_or(|undecided| undecided.contains(&intent.transaction));
        // A transaction whose first intent is below the restart position was decided at or below `start_lsn`.
        if is_needed && intent.index == 0 {
            self.pending.insert(intent.transaction, (create_storage()?, 0));
        }
        if let Some((storage, stored_count)) = self.pending.get_mut(&intent.transaction) {
            storage.append_writes(lsn, &intent.writes)?;
            *stored_count += 1;
        }
        Ok(())
    }

    fn assemble_commit<'a>(&mut self, lsn: Lsn, commit: &'a Commit) -> Result<Option<AssembledCommit<'a, S>>> {
        let (intents, stored_count) = self.pending.remove(&commit.transaction).unzip();
        if lsn <= self.start_lsn {
            return Ok(None);
        }
        let (expected_count, stored_count) = (commit.intent_count, stored_count.unwrap_or(0));
        if stored_count != expected_count {
            return Err(error!(Internal, "commit {lsn} has {expected_count} intents, but {stored_count} are staged"));
        }
        Ok(Some(AssembledCommit { commit, intents }))
    }
}
