//! Applies the rows of log records to a store that serves no requests, such as one whose saved layers are catching up.

use std::collections::BTreeMap;

use waterline_types::{Lsn, Record, Result, ShardSet, TransactionId, error};

use super::{ReplayPosition, SplitWriter, Store};

pub struct RecordApplier {
    start_position: ReplayPosition,
    shards: ShardSet,
    /// Each undecided transaction's writer and its number of intent records.
    intents: BTreeMap<TransactionId, (SplitWriter, u32)>,
}

impl RecordApplier {
    /// It must be given every record above `start_position.restart_lsn`.
    pub fn new(start_position: ReplayPosition, shards: ShardSet) -> Self {
        Self { start_position, shards, intents: BTreeMap::new() }
    }

    pub fn apply_record(&mut self, store: &Store, lsn: Lsn, record: &Record) -> Result<()> {
        let Self { start_position, shards, ref mut intents } = *self;
        match record {
            Record::Intent(intent) => {
                if intent.index == 0 {
                    intents.insert(intent.transaction, (store.create_split_writer()?, 0));
                }
                if let Some((writer, intent_count)) = intents.get_mut(&intent.transaction) {
                    writer.push_intent(&intent.writes, &shards)?;
                    *intent_count += 1;
                }
            }
            Record::Commit(commit) => match intents.remove(&commit.transaction) {
                _ if lsn <= start_position.lsn => {}
                _ if commit.intent_count == 0 => store.apply_commits(&[(lsn, &commit.writes)], &shards),
                Some((writer, count)) if count == commit.intent_count => store.commit_intents(writer, lsn, shards)?,
                _ => return Err(error!(Internal, "the commit at LSN {lsn} has intents below {start_position:?}")),
            },
            Record::Abort { transaction, .. } => drop(intents.remove(transaction)),
            Record::FenceSession(session) => intents.retain(|transaction, _| transaction.session != *session),
            _ => {}
        }
        Ok(())
    }
}
