//! Applies the rows of log records to a store that serves no requests, such as one whose saved layers are catching up.

use waterline_types::assembler::{AssembledCommit, CommitAssembler, IntentStorage};
use waterline_types::{Lsn, Record, Result, ShardSet, WriteBatch};

use super::{ReplayPosition, SplitWriter, Store};

struct IntentWriter {
    writer: SplitWriter,
    shards: ShardSet,
}

impl IntentStorage for IntentWriter {
    fn append_writes(&mut self, _: Lsn, writes: &WriteBatch) -> Result<()> {
        self.writer.push_intent(writes, &self.shards)
    }
}

pub struct RecordApplier {
    shards: ShardSet,
    assembler: CommitAssembler<IntentWriter>,
}

impl RecordApplier {
    /// It must be given every record above `start_position.restart_lsn`.
    pub fn new(start_position: ReplayPosition, shards: ShardSet) -> Self {
        Self { shards, assembler: CommitAssembler::new(start_position.lsn) }
    }

    pub fn apply_record(&mut self, store: &Store, lsn: Lsn, record: &Record) -> Result<()> {
        let shards = self.shards;
        let create_storage = || Ok(IntentWriter { writer: store.create_split_writer()?, shards });
        match self.assembler.push_record(lsn, record, create_storage)? {
            Some(AssembledCommit { intents: Some(intents), .. }) => {
                store.commit_intents(intents.writer, lsn, shards)?
            }
            Some(AssembledCommit { commit, intents: None }) => store.apply_commits(&[(lsn, &commit.writes)], &shards),
            None => {}
        }
        Ok(())
    }
}
